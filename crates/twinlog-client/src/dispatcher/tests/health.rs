//! Silent nodes, and connection attempts.

use super::*;

/// Lets `NODE_B` answer as the follower of `NODE_A` until the call `index` has a result, and returns how long that took.
fn serve_as_follower(client: &mut TestClient, index: usize) -> u64 {
    let start_ms = client.now_ms;
    while client.get_result(index).is_none() {
        for call in client.receive_calls(NODE_B) {
            let is_forwarded = !call.request.as_ref().unwrap().get_no_forward();
            let result = if is_forwarded { create_success(NODE_A, 1) } else { create_redirect(NODE_A) };
            client.send_reply(NODE_B, &call, result);
        }
        client.advance_time(1);
    }
    assert_eq!(client.get_result(index), Some(create_success(NODE_A, 1)));
    client.now_ms - start_ms
}

#[test]
fn cut_between_client_and_leader_is_bypassed_until_the_leader_answers() {
    let mut client = TestClient::new();
    let index = client.submit(create_append(0));
    client.receive_one_call(NODE_A);
    client.silent_nodes.insert(NODE_A);
    assert!(serve_as_follower(&mut client, index) <= 160);
    let index = client.submit(create_append(1));
    assert_eq!(serve_as_follower(&mut client, index), 2, "another group needs no timeout");

    client.dispatcher.handle_pong(NODE_A);
    client.submit_appends(1);
    assert!(get_append(&client.receive_one_call(NODE_A)).no_forward);
}

#[test]
fn cut_before_the_first_connection_is_bypassed() {
    let mut client = TestClient::new();
    client.silent_nodes.insert(NODE_A);
    let index = client.submit(GetRequest::new(["key"]));
    assert!(serve_as_follower(&mut client, index) <= 160);
}

#[test]
fn waiting_read_bypasses_a_cut_after_its_wait() {
    let mut client = TestClient::new();
    let index = client.submit(ReadRequest { wait_ms: 1000, ..Default::default() });
    client.receive_one_call(NODE_A);
    client.silent_nodes.insert(NODE_A);
    assert!(serve_as_follower(&mut client, index) <= 1400);
}

#[test]
fn append_is_sent_once_to_each_replica_while_both_are_silent() {
    let mut client = TestClient::new();
    client.submit_with(Some(NODE_B), GetRequest::new(["key"]).into(), TIMEOUT_MS);
    client.submit_appends(1);
    client.silent_nodes.extend([NODE_A, NODE_B]);
    let mut append_counts = [0; 2];
    for _ in 0..2000 {
        for node_id in [NODE_A, NODE_B] {
            let calls = client.receive_calls(node_id);
            append_counts[node_id as usize] +=
                calls.iter().filter(|call| call.request.as_ref().unwrap().is_write()).count();
        }
        client.advance_time(1);
    }
    assert_eq!((append_counts, client.ping_count), ([1, 1], 2));
}

#[test]
fn large_append_on_a_slow_link_is_not_sent_again() {
    let mut client = TestClient::new();
    client.submit(AppendRequest { records: vec![NewRecord::put("", vec![0; 1_000_000])], ..create_append(0) });
    client.receive_one_call(NODE_A);
    client.silent_nodes.insert(NODE_A);
    client.advance_time(1000);
    assert!(matches!(client.receive_one_call(NODE_B).request, Some(Request::GetLeader(_))));
    client.advance_time(100);
    assert_eq!(get_append(&client.receive_one_call(NODE_B)).sequence, 1);
}

#[test]
fn healthy_cluster_of_600_nodes_gets_one_connection_each_and_no_ping() {
    let mut client = TestClient::new();
    let place_group =
        |node_id| GroupPlacement { primary_node_id: node_id, secondary_node_id: node_id ^ 1, ..Default::default() };
    let mut metadata = (*create_metadata(2, 600)).clone();
    metadata.groups.extend((0..600).map(place_group));
    client.dispatcher.update_metadata(Arc::new(metadata));
    for node_id in (0..600).chain(0..600) {
        client.submit(create_append(2 + node_id));
        let call = client.receive_one_call(node_id);
        client.advance_time(20);
        client.send_reply(node_id, &call, create_success(node_id, 1));
    }
    assert_eq!(client.connections, (0..600).map(|node_id| (node_id, 0)).collect());
    assert_eq!((client.ping_count, client.needs_metadata), (0, false));
}

#[test]
fn failed_handshakes_are_repeated_after_random_delays_of_up_to_a_second() {
    let mut client = TestClient::new();
    client.silent_nodes.insert(NODE_A);
    let mut fail_handshake = |_| {
        client.submit_with(Some(NODE_A), GetRequest::new(["key"]).into(), TIMEOUT_MS);
        let delay_ms = client.delayed_connections.remove(&NODE_A).unwrap().1 - client.now_ms;
        client.advance_time(delay_ms);
        client.dispatcher.handle_connection_accepted(NODE_A);
        client.dispatcher.handle_connection_failure(NODE_A, "connection reset");
        delay_ms
    };
    let delays_ms: Vec<u64> = (0..21).map(&mut fail_handshake).collect();
    let last_delays_ms: BTreeSet<_> = delays_ms[11..].iter().copied().collect();
    assert!(last_delays_ms.len() > 5 && last_delays_ms.iter().all(|ms| (512..=1024).contains(ms)), "{delays_ms:?}");
}

#[test]
fn cluster_in_which_every_node_stalls_often_gets_few_additional_calls() {
    let mut client = TestClient::new();
    let place_group = |group: u32| GroupPlacement {
        primary_node_id: group % 8,
        secondary_node_id: (group + 1) % 8,
        ..Default::default()
    };
    let groups = (0..4000).map(place_group).collect();
    client.dispatcher.update_metadata(Arc::new(ClusterMetadata { groups, ..(*create_metadata(2, 8)).clone() }));
    let mut sent_count = 0;
    for group in 0..4000 {
        client.submit(create_append(group));
        client.silent_nodes.insert(group % 8);
        client.advance_time(2);
        // Each node runs once in 400 ms.
        if group % 25 == 0 {
            let node_id = group / 25 % 8;
            client.dispatcher.handle_pong(node_id);
            for call in client.receive_calls(node_id) {
                sent_count += 1;
                let request = call.request.as_ref().unwrap();
                let leader_node_id = request.validate_and_resolve_group(&client.dispatcher.get_metadata()).unwrap() % 8;
                let is_served = leader_node_id == node_id || !request.get_no_forward();
                let result =
                    if is_served { create_success(leader_node_id, 1) } else { create_redirect(leader_node_id) };
                client.send_reply(node_id, &call, result);
            }
        }
    }
    assert!(client.ping_count > 100 && (3800..4800).contains(&sent_count), "4000 appends caused {sent_count} calls");
}

#[test]
fn only_an_idle_timeout_restarts_while_replies_arrive() {
    let mut client = TestClient::new();
    let call_indexes = [false, true].map(|uses_idle_timeout| {
        client.uses_idle_timeout = uses_idle_timeout;
        client.submit_with(Some(NODE_A), ReadRequest::default().into(), 700)
    });
    assert_eq!(client.receive_calls(NODE_A).len(), 2);
    for _ in 0..10 {
        client.advance_time(500);
        client.dispatcher.handle_receive_progress(NODE_A, client.connections[&NODE_A]);
        client.dispatcher.handle_replies(NODE_A, vec![CallReply::default()]);
    }
    client.advance_time(700);
    assert_eq!(call_indexes.map(|index| client.get_result(index).is_some()), [true, false]);
    client.advance_time(1);
    assert_eq!(client.get_error(call_indexes[1]).code(), ErrorCode::DeadlineExceeded);
}

#[test]
fn gaps_within_a_reply_extend_the_timeouts_of_a_consumer_for_a_while() {
    check_receive_gaps(&[50, 50, 150, 400, 1000, 2500, 4000, 4000]);
    check_receive_gaps(&[50, 50, 50, 150, 150, 400, 400, 1000, 1000, 2500, 2500, 4000, 4000]);
    check_receive_gaps(&[50, 1, 50, 1, 150, 1, 400, 1, 1000, 1, 2500, 1, 4000, 1, 4000]);
}

fn check_receive_gaps(gaps_ms: &[u64]) {
    let mut client = TestClient::new();
    client.uses_idle_timeout = true;
    let index = client.submit_with(None, ReadRequest::default().into(), 700);
    client.receive_one_call(NODE_A);
    client.silent_nodes.insert(NODE_A);
    for &gap_ms in gaps_ms {
        client.advance_time(gap_ms);
        client.dispatcher.handle_receive_progress(NODE_A, client.connections[&NODE_A]);
        let is_repeated = |call: &Call| matches!(&call.request, Some(Request::Read(read)) if read.from_offset == 0);
        assert!(!client.receive_calls(NODE_B).iter().any(is_repeated), "the read is repeated after {gap_ms} ms");
        assert_eq!(client.get_result(index), None, "gap_ms {gap_ms}");
    }
    client.advance_time(20_000);
    assert_eq!(client.get_error(index).code(), ErrorCode::DeadlineExceeded);
    client.advance_time(44_000);
    assert_eq!(client.dispatcher.get_silence_margin_ms(), 0);
}

#[test]
fn gap_in_which_a_call_is_sent_counts_only_after_a_fragment_of_a_reply() {
    for has_fragment in [false, true] {
        let mut client = TestClient::new();
        client.uses_idle_timeout = true;
        for _ in 0..4 {
            client.submit_with(Some(NODE_A), ReadRequest::default().into(), 60_000);
            client.receive_one_call(NODE_A);
            client.advance_time(500);
            client.dispatcher.handle_receive_progress(NODE_A, client.connections[&NODE_A]);
            if has_fragment {
                client.dispatcher.handle_reply_fragment(NODE_A);
            }
        }
        assert_eq!(client.dispatcher.get_silence_margin_ms() >= 2000, has_fragment);
    }
}

#[test]
fn single_pause_within_a_reply_extends_no_timeout() {
    let mut client = TestClient::new();
    client.uses_idle_timeout = true;
    client.submit_with(Some(NODE_A), ReadRequest::default().into(), 60_000);
    client.receive_one_call(NODE_A);
    for gap_ms in [10, 10, 8000, 10] {
        client.advance_time(gap_ms);
        client.dispatcher.handle_receive_progress(NODE_A, client.connections[&NODE_A]);
        assert!(client.dispatcher.get_silence_margin_ms() <= 40, "gap_ms {gap_ms}");
    }
}

/// Returns the pings and the further calls for each append of a client with 30 appends/s, which is one of a thousand. Each
/// of four nodes answers a ping after 20 ms, and a call after `call_delay_ms`.
fn measure_overhead_of_slow_cluster(call_delay_ms: u64) -> f64 {
    let mut client = TestClient::new();
    let place_group = |group: u32| GroupPlacement {
        primary_node_id: group % 4,
        secondary_node_id: (group + 1) % 4,
        ..Default::default()
    };
    let groups = (0..400).map(place_group).collect();
    client.dispatcher.update_metadata(Arc::new(ClusterMetadata { groups, ..(*create_metadata(2, 4)).clone() }));
    (0..4).for_each(|node_id| _ = client.dispatcher.check_reachable(node_id));
    client.perform_effects();
    client.silent_nodes.extend(0..4);
    let (append_count, mut call_count, mut replies) = (300, 0, std::collections::VecDeque::new());
    for time_ms in 0..append_count * 33 {
        if time_ms % 33 == 0 {
            client.submit_with(None, create_append(2 + time_ms as u32 / 33).into(), 1000);
        }
        for node_id in 0..4 {
            for call in client.receive_calls(node_id) {
                call_count += 1;
                replies.push_back((time_ms + call_delay_ms, node_id, call));
            }
            if time_ms % 20 == 0 && client.dispatcher.links[&node_id].health.get_ping_deadline_ms().is_some() {
                client.dispatcher.handle_pong(node_id);
            }
        }
        while let Some((_, node_id, call)) = replies.pop_front_if(|(due_time_ms, ..)| *due_time_ms <= time_ms) {
            let group = call.request.as_ref().unwrap().validate_and_resolve_group(&client.dispatcher.get_metadata());
            let leader = group.unwrap() % 4;
            let result = if leader == node_id { create_success(leader, 1) } else { create_redirect(leader) };
            client.send_reply(node_id, &call, result);
        }
        client.advance_time(1);
    }
    (call_count - append_count + client.ping_count as u64) as f64 / append_count as f64
}

#[test]
fn client_with_few_calls_does_not_multiply_its_load_on_a_slow_cluster() {
    let overheads = [30, 100, 400, 1500].map(measure_overhead_of_slow_cluster);
    assert!(overheads[0] == 0.0 && overheads.iter().all(|overhead| *overhead < 0.5), "{overheads:?}");
}

#[test]
fn probes_about_a_node_that_has_sent_nothing_do_not_become_rarer() {
    let mut client = TestClient::new();
    // The ping waits behind the large batch, so it does not time out.
    client.submit(AppendRequest { records: vec![NewRecord::put("", vec![0; 1_000_000])], ..create_append(0) });
    client.receive_one_call(NODE_A);
    client.silent_nodes.insert(NODE_A);
    client.advance_time(800);
    let probe = client.receive_one_call(NODE_B);
    client.send_reply(NODE_B, &probe, create_redirect(NODE_A));
    client.submit(create_append(1));
    client.advance_time(100);
    assert_eq!(client.receive_calls(NODE_B).len(), 2, "one probe for each group");
}
