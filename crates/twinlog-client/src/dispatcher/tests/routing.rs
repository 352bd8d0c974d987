//! Finding the leader, hedging and backoff.

use super::*;

fn create_probe_success(leader_node_id: u32, term: u64) -> CallResult {
    CallResult::GetLeader(GetLeaderReply { header: Some(create_header(leader_node_id, term)) })
}

#[test]
fn leader_hint_moves_all_calls_and_is_remembered() {
    let mut client = TestClient::new();
    client.submit_appends(3);
    let calls = client.receive_calls(NODE_A);
    calls.iter().for_each(|call| client.send_reply(NODE_A, call, create_redirect(NODE_B)));
    client.submit_appends(1);
    assert_eq!(list_sequences(&client.receive_calls(NODE_B)), [(1, 0, 0), (2, 1, 0), (3, 2, 0), (4, 3, 0)]);
    assert_eq!(client.receive_calls(NODE_A), []);
}

#[test]
fn leader_that_answers_within_the_hedge_delay_causes_no_probe() {
    let mut client = TestClient::new();
    for _ in 0..5 {
        client.submit_appends(1);
        let call = client.receive_one_call(NODE_A);
        for _ in 0..5 {
            client.advance_time(58);
            client.submit(create_append(1));
            let other_call = client.receive_one_call(NODE_A);
            client.send_reply(NODE_A, &other_call, create_success(NODE_A, 1));
        }
        client.send_reply(NODE_A, &call, create_success(NODE_A, 1));
    }
    client.advance_time(1000);
    assert_eq!(client.receive_calls(NODE_B), []);
    assert_eq!(client.dispatcher.handle_timers(), None);
}

#[test]
fn node_that_answers_no_group_is_probed_after_a_sixth_of_the_hedge_delay() {
    let mut client = TestClient::new();
    client.submit_appends(1);
    client.receive_one_call(NODE_A);
    client.advance_time(49);
    assert_eq!(client.receive_calls(NODE_B), []);
    client.advance_time(10);
    client.receive_one_call(NODE_B);
}

#[test]
fn silent_leader_is_left_when_the_other_replica_leads() {
    let mut client = TestClient::new();
    client.submit_appends(100);
    client.receive_calls(NODE_A);
    client.advance_time(300);
    let probe = client.receive_one_call(NODE_B);
    client.send_reply(NODE_B, &probe, create_redirect(NODE_A));
    client.advance_time(100);
    let probe = client.receive_one_call(NODE_B);
    client.advance_time(100);
    client.send_reply(NODE_B, &probe, create_probe_success(NODE_B, 2));
    assert_eq!(client.receive_calls(NODE_B).len(), 100);

    // The other groups of the silent node need no probe.
    client.submit(create_append(1));
    assert!(
        matches!(client.receive_one_call(NODE_B).request, Some(Request::Append(append)) if append.group == Some(1))
    );
}

#[test]
fn probe_reports_a_silent_leader_only_after_its_wait_and_from_format_version_7() {
    for (format_version, timeout_ms, expected) in [(7, 1000, true), (7, 20, false), (6, 1000, false)] {
        let mut client = TestClient::new();
        let metadata = Arc::new(ClusterMetadata { format_version, ..(*create_metadata(1, 2)).clone() });
        client.dispatcher = Dispatcher::new(metadata, &ClientConfig::default(), [7; _]);
        client.submit_with(None, create_append(0).into(), timeout_ms);
        client.receive_calls(NODE_A);
        client.advance_time(80);
        let probe = client.receive_one_call(NODE_B).request;
        assert!(matches!(&probe, Some(Request::GetLeader(query)) if query.is_leader_silent == expected), "{probe:?}");
    }
}

#[test]
fn each_further_follower_of_a_silent_node_is_told_once_after_the_first_has_taken_over() {
    const NODE_C: u32 = 2;
    for (format_version, has_contact, expected_count) in [(7, false, 1), (7, true, 0), (6, false, 0)] {
        let mut metadata = ClusterMetadata { format_version, ..(*create_metadata(1, 3)).clone() };
        let placement = GroupPlacement { secondary_node_id: NODE_C, ..metadata.groups[0] };
        metadata.groups.extend([placement; 2]);
        let mut client = TestClient::new();
        client.dispatcher = Dispatcher::new(Arc::new(metadata), &ClientConfig::default(), [7; _]);
        client.submit_appends(1);
        client.receive_calls(NODE_A);
        client.silent_nodes.extend((!has_contact).then_some(NODE_A));
        client.advance_time(80);
        let probe = client.receive_one_call(NODE_B);
        client.send_reply(NODE_B, &probe, create_probe_success(NODE_B, 2));
        assert!(matches!(client.receive_one_call(NODE_B).request, Some(Request::Append(_))));
        let calls = client.receive_calls(NODE_C);
        assert_eq!(calls.len(), expected_count);
        assert!(
            calls.iter().all(|call| matches!(&call.request, Some(Request::GetLeader(query)) if query.is_leader_silent))
        );
    }
}

#[test]
fn confirmed_leader_delays_the_probes_of_other_groups_only_if_it_answers_its_ping() {
    for is_silent in [true, false] {
        let mut client = TestClient::new();
        client.submit_appends(1);
        client.receive_calls(NODE_A);
        client.silent_nodes.extend(is_silent.then_some(NODE_A));
        client.advance_time(20);
        client.submit(create_append(1));
        client.advance_time(40);
        let probe = client.receive_one_call(NODE_B);
        client.send_reply(NODE_B, &probe, create_redirect(NODE_A));
        client.advance_time(20);
        assert_eq!(client.receive_calls(NODE_B).len(), usize::from(is_silent));
    }
}

#[test]
fn probe_says_whether_only_reads_wait() {
    for (has_append, expected) in [(false, true), (true, false)] {
        let mut client = TestClient::new();
        client.submit(crate::GetRequest { group: Some(0), ..crate::GetRequest::new(["key"]) });
        client.submit_appends(has_append.into());
        client.receive_calls(NODE_A);
        client.advance_time(80);
        let probe = client.receive_one_call(NODE_B).request;
        assert!(matches!(&probe, Some(Request::GetLeader(query)) if query.for_reads == expected), "{probe:?}");
    }
}

#[test]
fn probe_is_a_get_leader_call() {
    let mut client = TestClient::new();
    client.submit_appends(3);
    client.receive_calls(NODE_A);
    client.advance_time(80);
    let probe = client.receive_one_call(NODE_B);
    assert_eq!(probe.request, Some(GetLeaderRequest { group: 0, no_forward: true, ..Default::default() }.into()));
    client.send_reply(NODE_B, &probe, CallResult::GetLeader(GetLeaderReply { header: Some(create_header(NODE_B, 2)) }));
    assert_eq!(client.receive_calls(NODE_B).len(), 3);
}

#[test]
fn unanswered_probe_does_not_keep_the_group_on_the_probed_node() {
    let mut client = TestClient::new();
    client.submit_appends(1);
    let call = client.receive_one_call(NODE_A);
    client.advance_time(80);
    client.receive_one_call(NODE_B);
    client.send_reply(NODE_A, &call, create_redirect(NODE_B));
    client.receive_one_call(NODE_B);
    client.advance_time(80);
    assert!(matches!(client.receive_one_call(NODE_A).request, Some(Request::GetLeader(_))));
}

#[test]
fn late_success_of_the_old_leader_completes_the_call_and_keeps_the_new_leader() {
    let mut client = TestClient::new();
    let index = client.submit(create_append(0));
    let call = client.receive_one_call(NODE_A);
    client.advance_time(300);
    let probe = client.receive_one_call(NODE_B);
    client.send_reply(NODE_B, &probe, create_probe_success(NODE_B, 2));
    client.send_reply(NODE_A, &call, create_success(NODE_A, 1));
    assert_eq!(client.get_result(index), Some(create_success(NODE_A, 1)));
    client.submit_appends(1);
    assert_eq!(list_sequences(&client.receive_calls(NODE_B)), [(2, 0, 1)]);
}

#[test]
fn waiting_read_is_hedged_only_after_its_wait() {
    let mut client = TestClient::new();
    client.submit(ReadRequest { wait_ms: 1000, ..Default::default() });
    client.receive_one_call(NODE_A);
    client.advance_time(1299);
    assert_eq!(client.receive_calls(NODE_B), []);
    client.advance_time(1);
    client.receive_one_call(NODE_B);
}

#[test]
fn timeout_below_the_hedge_delay_causes_a_probe() {
    let mut client = TestClient::new();
    client.submit_with(None, create_append(0).into(), 20);
    client.receive_one_call(NODE_A);
    client.advance_time(21);
    client.receive_one_call(NODE_B);
}

#[test]
fn retry_traffic_does_not_grow_with_the_waiting_calls() {
    for code in [ErrorCode::Unavailable, ErrorCode::Overloaded] {
        let mut client = TestClient::new();
        let mut late_attempt_count = 0;
        for time_ms in 0..4000 {
            client.submit_appends(1);
            for node_id in [NODE_A, NODE_B] {
                for call in client.receive_calls(node_id) {
                    late_attempt_count += usize::from(time_ms >= 1000);
                    client.send_reply(node_id, &call, create_refusal(code));
                }
            }
            client.advance_time(1);
        }
        assert!((10..=50).contains(&late_attempt_count), "{code:?}: {late_attempt_count} attempts in 3 s");
        client.advance_time(1001);
        let error = client.get_error(0);
        assert!(error.message.contains(code.get_short_name()), "{error}");
    }
}

#[test]
fn unreachable_group_fails_with_the_connection_error_and_recovers() {
    let mut client = TestClient::new();
    client.stopped_nodes.extend([NODE_A, NODE_B]);
    let index = client.submit(create_append(0));
    client.advance_time(TIMEOUT_MS + 1);
    client.assert_error(index, ErrorCode::DeadlineExceeded, Outcome::NotApplied);
    assert!(client.get_error(index).message.contains("connection refused"));
    assert!(client.needs_metadata);

    client.stopped_nodes.remove(&NODE_B);
    client.submit_appends(1);
    client.advance_time(600);
    assert_eq!(list_sequences(&client.receive_calls(NODE_B)), [(2, 0, 1)]);
}

#[test]
fn other_replica_forwards_while_only_this_client_cannot_reach_the_leader() {
    let mut client = TestClient::new();
    client.stop_node(NODE_A);
    let index = client.submit(create_append(0));
    while client.get_result(index).is_none() {
        for call in client.receive_calls(NODE_B) {
            let result = if get_append(&call).no_forward { create_redirect(NODE_A) } else { create_success(NODE_A, 1) };
            client.send_reply(NODE_B, &call, result);
        }
        client.advance_time(1);
    }
    assert_eq!(client.get_result(index), Some(create_success(NODE_A, 1)));

    client.stopped_nodes.clear();
    client.advance_time(200);
    client.submit_appends(1);
    assert!(get_append(&client.receive_one_call(NODE_A)).no_forward);
}

#[test]
fn hint_to_an_unknown_node_is_followed_after_a_metadata_update() {
    let mut client = TestClient::new();
    client.submit_appends(1);
    let call = client.receive_one_call(NODE_A);
    client.send_reply(NODE_A, &call, create_redirect(NODE_C));
    assert!(client.needs_metadata);
    client.dispatcher.update_metadata(create_metadata(2, 3));
    client.advance_time(2);
    let call = client.receive_one_call(NODE_A);
    client.send_reply(NODE_A, &call, create_redirect(NODE_C));
    client.advance_time(4);
    client.receive_one_call(NODE_C);
}

#[test]
fn metadata_of_another_cluster_or_an_older_version_is_ignored() {
    let mut client = TestClient::new();
    client.dispatcher.update_metadata(create_metadata(0, 3));
    client.dispatcher.update_metadata(Arc::new(ClusterMetadata { cluster_id: 9, ..(*create_metadata(5, 3)).clone() }));
    assert_eq!(client.dispatcher.get_metadata(), create_metadata(1, 2));
}

#[test]
fn direct_call_is_sent_once_and_unchanged() {
    let mut client = TestClient::new();
    let index = client.submit_with(Some(NODE_B), AppendRequest::default().into(), TIMEOUT_MS);
    let call = client.receive_one_call(NODE_B);
    assert_eq!(get_append(&call), &AppendRequest { no_forward: true, ..Default::default() });
    client.send_reply(NODE_B, &call, create_redirect(NODE_A));
    client.assert_error(index, ErrorCode::NotLeader, Outcome::NotApplied);

    client.stop_node(NODE_B);
    let index = client.submit_with(Some(NODE_B), create_append(0).into(), TIMEOUT_MS);
    client.advance_time(1);
    client.assert_error(index, ErrorCode::Unavailable, Outcome::NotApplied);
    let index = client.submit_with(Some(NODE_C), create_append(0).into(), TIMEOUT_MS);
    client.assert_error(index, ErrorCode::InvalidArgument, Outcome::NotApplied);
}

#[test]
fn only_a_lasting_stall_requests_metadata() {
    let mut client = TestClient::new();
    client.stopped_nodes.insert(NODE_B);
    client.submit_appends(1);
    client.receive_one_call(NODE_A);
    let requests = [500, 200, 700, 400].map(|duration_ms| {
        client.advance_time(duration_ms);
        std::mem::take(&mut client.needs_metadata)
    });
    assert_eq!(requests, [false, true, false, true]);
}
