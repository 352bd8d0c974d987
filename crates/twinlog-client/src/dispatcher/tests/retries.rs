//! Sequences, outcomes and generations (R16).

use super::*;

#[test]
fn pipelined_appends_are_chained_and_confirmed() {
    let mut client = TestClient::new();
    client.submit_appends(3);
    let calls = client.receive_calls(NODE_A);
    assert_eq!(list_sequences(&calls), [(1, 0, 0), (2, 1, 0), (3, 2, 0)]);
    client.send_reply(NODE_A, &calls[0], create_success(NODE_A, 1));
    client.send_reply(NODE_A, &calls[2], create_success(NODE_A, 1));
    client.submit_appends(1);
    client.submit(create_append(1));
    assert_eq!(list_sequences(&client.receive_calls(NODE_A)), [(4, 2, 1), (1, 0, 0)]);
}

#[test]
fn connection_loss_resends_the_same_requests_to_the_other_replica_at_once() {
    let mut client = TestClient::new();
    client.submit_appends(3);
    let requests = |calls: Vec<Call>| calls.into_iter().map(|call| call.request).collect::<Vec<_>>();
    let expected_requests = requests(client.receive_calls(NODE_A));
    client.stop_node(NODE_A);
    assert_eq!(requests(client.receive_calls(NODE_B)), expected_requests);
}

#[test]
fn unlogged_refusal_after_an_unknown_attempt_stays_unknown() {
    for (logged, expected_outcome) in [(false, Outcome::Unknown), (true, Outcome::NotApplied)] {
        let mut client = TestClient::new();
        let index = client.submit(create_append(0));
        client.receive_one_call(NODE_A);
        client.stop_node(NODE_A);
        let retry = client.receive_one_call(NODE_B);
        let error = Error { logged, ..Error::not_applied(ErrorCode::InsufficientCopies, "solo") };
        client.send_reply(NODE_B, &retry, CallResult::Error(error));
        client.assert_error(index, ErrorCode::InsufficientCopies, expected_outcome);
    }
}

#[test]
fn timeout_is_unknown_only_for_a_write_that_was_sent() {
    let mut client = TestClient::new();
    let sent_append = client.submit(create_append(0));
    let sent_get = client.submit(GetRequest::new(["key"]));
    assert_eq!(client.receive_calls(NODE_A).len(), 2);
    let unsent_append = client.submit(create_append(0));
    client.advance_time(TIMEOUT_MS);
    assert_eq!(client.get_result(sent_append), None);
    client.advance_time(1);
    client.assert_error(sent_append, ErrorCode::DeadlineExceeded, Outcome::Unknown);
    client.assert_error(sent_get, ErrorCode::DeadlineExceeded, Outcome::NotApplied);
    client.assert_error(unsent_append, ErrorCode::DeadlineExceeded, Outcome::NotApplied);
    assert_eq!(client.receive_calls(NODE_A), []);
}

#[test]
fn refusal_at_the_deadline_of_the_node_is_not_retried() {
    let mut client = TestClient::new();
    let index = client.submit(create_append(0));
    let call = client.receive_one_call(NODE_A);
    client.advance_time(call.timeout_ms.into());
    client.send_reply(NODE_A, &call, create_refusal(ErrorCode::Unavailable));
    client.assert_error(index, ErrorCode::DeadlineExceeded, Outcome::NotApplied);
}

#[test]
fn append_without_a_producer_is_not_resent_after_an_unknown_attempt() {
    let mut client = TestClient::with_config(&ClientConfig { assign_producer: false, ..Default::default() });
    let index = client.submit(create_append(0));
    let call = client.receive_one_call(NODE_A);
    assert_eq!(get_append(&call), &AppendRequest { no_forward: true, ..create_append(0) });
    client.send_reply(NODE_A, &call, create_redirect(NODE_B));
    client.receive_one_call(NODE_B);
    client.stop_node(NODE_B);
    client.assert_error(index, ErrorCode::Unavailable, Outcome::Unknown);
    assert_eq!(client.receive_calls(NODE_A), []);
}

#[test]
fn own_producer_fields_pass_through_and_their_errors_are_final() {
    let mut client = TestClient::new();
    let request = AppendRequest {
        producer_id: "own".into(),
        sequence: 9,
        after_sequence: 8,
        confirmed_sequence: 3,
        ..create_append(0)
    };
    let index = client.submit(request.clone());
    let call = client.receive_one_call(NODE_A);
    assert_eq!(get_append(&call), &AppendRequest { no_forward: true, generation: 1, ..request });
    client.send_reply(NODE_A, &call, create_refusal(ErrorCode::SequenceGap));
    client.assert_error(index, ErrorCode::SequenceGap, Outcome::NotApplied);
}

fn create_generation_mismatch(generation: u64) -> CallResult {
    let header = ReplyHeader { generation, ..create_header(NODE_B, 5) };
    CallResult::Error(Error::not_applied(ErrorCode::GenerationMismatch, "recovered").with_header(header))
}

#[test]
fn payment_without_a_generation_names_none_in_any_attempt() {
    for assign_producer in [true, false] {
        let mut client = TestClient::with_config(&ClientConfig { assign_producer, ..Default::default() });
        client.submit(create_append(0).with_idempotency_key("order-17"));
        assert_eq!(get_append(&client.receive_one_call(NODE_A)).get_required_generation(), None);
        client.stop_node(NODE_A);
        assert_eq!(get_append(&client.receive_one_call(NODE_B)).get_required_generation(), None);
    }
}

#[test]
fn append_with_an_assigned_producer_keeps_its_sequence_and_adopts_the_generation() {
    let mut client = TestClient::new();
    let index = client.submit(create_append(0));
    let first_attempt = client.receive_one_call(NODE_A);
    client.stop_node(NODE_A);
    let retry = client.receive_one_call(NODE_B);
    client.send_reply(NODE_B, &retry, create_generation_mismatch(2));
    client.advance_time(10);
    let retry = client.receive_one_call(NODE_B);
    assert_eq!(get_append(&retry), &AppendRequest { generation: 2, ..get_append(&first_attempt).clone() });
    client.send_reply(NODE_B, &retry, create_success(NODE_B, 5));
    assert_eq!(client.get_result(index), Some(create_success(NODE_B, 5)));
}

#[test]
fn generation_of_the_caller_never_changes() {
    for request in [create_append(0), create_append(0).with_idempotency_key("order-17")] {
        let mut client = TestClient::new();
        let index = client.submit(AppendRequest { generation: 1, ..request });
        client.receive_one_call(NODE_A);
        client.stop_node(NODE_A);
        let retry = client.receive_one_call(NODE_B);
        client.send_reply(NODE_B, &retry, create_generation_mismatch(2));
        client.assert_error(index, ErrorCode::GenerationMismatch, Outcome::Unknown);
    }
}

#[test]
fn generation_of_a_condition_never_changes() {
    let mut client = TestClient::new();
    let index =
        client.submit(AppendRequest { conditions: vec![Condition::require_next_offset(4)], ..create_append(0) });
    let call = client.receive_one_call(NODE_A);
    client.send_reply(NODE_A, &call, create_generation_mismatch(2));
    client.assert_error(index, ErrorCode::GenerationMismatch, Outcome::NotApplied);
}

#[test]
fn expiry_moves_only_calls_without_an_unknown_attempt_to_a_new_producer() {
    let mut client = TestClient::new();
    let unknown_index = client.submit(create_append(0));
    let expired_id = get_append(&client.receive_one_call(NODE_A)).producer_id.clone();
    client.stop_node(NODE_A);
    client.submit_appends(2);
    for call in client.receive_calls(NODE_B) {
        assert_eq!(client.receive_calls(NODE_B), []);
        client.send_reply(
            NODE_B,
            &call,
            CallResult::Error(Error::outcome_unknown(ErrorCode::ProducerExpired, "expired")),
        );
    }
    client.assert_error(unknown_index, ErrorCode::ProducerExpired, Outcome::Unknown);
    client.advance_time(10);
    let calls = client.receive_calls(NODE_B);
    assert_eq!(list_sequences(&calls), [(1, 0, 0), (2, 1, 0)]);
    assert_ne!(get_append(&calls[0]).producer_id, expired_id);
}

#[test]
fn expiry_before_the_pending_sequences_moves_calls_with_unknown_attempts_too() {
    let mut client = TestClient::new();
    client.submit_appends(2);
    let expired_id = get_append(&client.receive_calls(NODE_A)[0]).producer_id.clone();
    client.stop_node(NODE_A);
    for call in client.receive_calls(NODE_B) {
        client.send_reply(NODE_B, &call, create_refusal(ErrorCode::ProducerExpired));
    }
    client.advance_time(10);
    let calls = client.receive_calls(NODE_B);
    assert_eq!(list_sequences(&calls), [(1, 0, 0), (2, 1, 0)]);
    assert_ne!(get_append(&calls[0]).producer_id, expired_id);

    client.send_reply(NODE_B, &calls[0], create_generation_mismatch(2));
    client.assert_error(0, ErrorCode::GenerationMismatch, Outcome::Unknown);
}

#[test]
fn new_appends_wait_behind_a_sequence_gap() {
    let mut client = TestClient::new();
    client.submit_appends(3);
    let calls = client.receive_calls(NODE_A);
    client.send_reply(NODE_A, &calls[0], create_refusal(ErrorCode::Overloaded));
    client.submit_appends(1);
    client.advance_time(10);
    calls[1..].iter().for_each(|call| client.send_reply(NODE_A, call, create_refusal(ErrorCode::SequenceGap)));
    // The window doubles in each round trip.
    for expected_sequences in [&[(1, 0, 0)][..], &[(2, 0, 1), (3, 2, 1)], &[(4, 3, 2)]] {
        let calls = client.receive_calls(NODE_A);
        assert_eq!(list_sequences(&calls), expected_sequences);
        calls.iter().for_each(|call| client.send_reply(NODE_A, call, create_success(NODE_A, 1)));
    }
}

#[test]
fn unconfirmed_sequences_stay_below_the_limit() {
    let mut client = TestClient::new();
    client.submit_appends(limits::MAX_UNCONFIRMED_RESULTS + 1);
    let calls = client.receive_calls(NODE_A);
    assert_eq!(calls.len(), limits::MAX_UNCONFIRMED_RESULTS / 2);
    client.send_reply(NODE_A, &calls[1], create_success(NODE_A, 1));
    assert_eq!(client.receive_calls(NODE_A), []);
    client.send_reply(NODE_A, &calls[0], create_success(NODE_A, 1));
    assert_eq!(client.receive_calls(NODE_A).len(), 2);
}

#[test]
fn largest_appends_are_split_into_messages_within_the_limit() {
    let mut client = TestClient::new();
    let record = NewRecord::put("", vec![0; limits::MAX_VALUE_BYTES]);
    for _ in 0..3 {
        client.submit(AppendRequest { records: vec![record.clone(); 2], ..create_append(0) });
    }
    assert_eq!(client.receive_calls(NODE_A).len(), 3);
}

#[test]
fn append_that_waits_for_its_second_copy_does_not_block_later_ones() {
    for (append_count, is_refused) in [(8191, false), (3, true)] {
        let mut client = TestClient::new();
        client.submit(AppendRequest { min_copies: 2, ..create_append(0) });
        let held_call = client.receive_one_call(NODE_A);
        for index in 0..append_count + usize::from(is_refused) {
            client.submit_appends(1);
            let call = client.receive_one_call(NODE_A);
            assert_eq!(get_append(&call).producer_id, get_append(&held_call).producer_id);
            let result = if index < append_count {
                create_success(NODE_A, 1)
            } else {
                create_refusal(ErrorCode::TooManyUnconfirmed)
            };
            client.send_reply(NODE_A, &call, result);
        }
        client.submit_appends(usize::from(!is_refused));
        client.advance_time(200);
        let call = client.receive_one_call(NODE_A);
        assert_ne!(get_append(&call).producer_id, get_append(&held_call).producer_id);
        assert_eq!(list_sequences(std::slice::from_ref(&call)), [(1, 0, 0)]);
        client.send_reply(NODE_A, &call, create_success(NODE_A, 1));

        client.send_reply(NODE_A, &held_call, create_refusal(ErrorCode::Overloaded));
        client.advance_time(10);
        assert_eq!(get_append(&client.receive_one_call(NODE_A)), get_append(&held_call));
    }
}

#[test]
fn held_append_of_a_replaced_producer_goes_first_after_a_forced_recovery() {
    let mut client = TestClient::new();
    client.submit_appends(1);
    let held_index = client.submit(AppendRequest { min_copies: 2, ..create_append(0) });
    client.submit_appends(2);
    let calls = client.receive_calls(NODE_A);
    client.send_reply(NODE_A, &calls[0], create_success(NODE_A, 1));
    client.send_reply(NODE_A, &calls[2], create_success(NODE_A, 1));
    client.send_reply(NODE_A, &calls[3], create_refusal(ErrorCode::TooManyUnconfirmed));
    client.advance_time(200);
    let later_call = client.receive_one_call(NODE_A);
    assert_ne!(get_append(&later_call).producer_id, get_append(&calls[1]).producer_id);

    client.send_reply(NODE_A, &later_call, create_generation_mismatch(2));
    client.advance_time(10);
    assert_eq!(client.receive_calls(NODE_A), []);
    client.send_reply(NODE_A, &calls[1], create_generation_mismatch(2));
    client.advance_time(10);
    let held_call = client.receive_one_call(NODE_A);
    let expected_request = AppendRequest { generation: 2, after_sequence: 0, ..get_append(&calls[1]).clone() };
    assert_eq!(get_append(&held_call), &expected_request);
    client.send_reply(NODE_A, &held_call, create_success(NODE_A, 1));
    assert!(matches!(client.get_result(held_index), Some(CallResult::Append(_))));
    assert_eq!(get_append(&client.receive_one_call(NODE_A)).generation, 2);
}

#[test]
fn refused_append_is_not_applied_after_its_successor_under_a_new_producer() {
    let mut client = TestClient::new();
    let refused_index = client.submit(AppendRequest { min_copies: 2, ..create_append(0) });
    client.submit_appends(2);
    let calls = client.receive_calls(NODE_A);
    client.send_reply(NODE_A, &calls[2], create_redirect(NODE_B));
    client.advance_time(10);
    client.send_reply(NODE_A, &calls[0], create_refusal(ErrorCode::InsufficientCopies));
    client.send_reply(NODE_A, &calls[1], create_success(NODE_A, 0));
    for call in client.receive_calls(NODE_B) {
        client.send_reply(
            NODE_B,
            &call,
            CallResult::Error(Error::outcome_unknown(ErrorCode::ProducerExpired, "expired")),
        );
    }
    client.assert_error(refused_index, ErrorCode::InsufficientCopies, Outcome::NotApplied);
}
