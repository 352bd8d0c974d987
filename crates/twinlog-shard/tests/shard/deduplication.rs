//! Repeats of a payment, and payments that depend on uncommitted ones.

use crate::*;

#[test]
fn repeat_of_an_uncommitted_payment_waits_for_its_commit_and_has_its_result() {
    let mut pair = ShardPair::start(1);
    pair.nodes[FOLLOWER].is_wal_stalled = true;
    let call_ids = ["a", "a", "b"].map(|key| pair.start_call(LEADER, create_payment(key, 5)));
    assert_eq!(pair.replies, []);
    pair.nodes[FOLLOWER].is_wal_stalled = false;
    pair.run_for(COMMIT_TIME);
    let results = call_ids.map(|call_id| {
        let reply = pair.get_append_reply(call_id);
        (reply.first_offset, reply.balances[0], reply.deduplicated)
    });
    assert_eq!(results, [(0, 5, false), (0, 5, true), (2, 10, false)]);
}

#[test]
fn refusal_is_repeated_although_the_balance_has_risen() {
    let mut pair = ShardPair::start(1);
    let payments = [("debit", -5), ("credit", 10), ("debit", -5)];
    let [first_id, credit_id, repeat_id] =
        payments.map(|(key, delta)| pair.start_call(LEADER, create_payment(key, delta)));
    assert_eq!(pair.get_append_reply(credit_id).balances, [10]);
    for call_id in [first_id, repeat_id] {
        assert_eq!(pair.get_error(call_id).code(), api::ErrorCode::Overdraft);
    }
}

#[test]
fn decline_is_final_only_if_the_peer_can_have_no_other_attempt() {
    for node_index in [LEADER, FOLLOWER] {
        let mut pair = ShardPair::start(1);
        pair.fail_over_to(node_index);
        let get_flags = |pair: &mut ShardPair, node_index| {
            let call_id = pair.start_call(node_index, create_payment("debit", -500));
            let error = pair.get_error(call_id);
            assert_eq!(error.code(), api::ErrorCode::Overdraft);
            (error.logged, error.logged_on_one_copy)
        };
        for _ in 0..2 {
            assert_eq!(get_flags(&mut pair, node_index), (node_index == LEADER, node_index != LEADER));
        }
        pair.is_link_cut = false;
        pair.run_for(Duration::from_secs(30));
        assert_eq!(get_flags(&mut pair, LEADER), (true, false));
    }
}

#[test]
fn new_leader_knows_the_idempotency_keys_of_the_previous_one() {
    let mut pair = ShardPair::start(1);
    pair.start_call(LEADER, create_payment("a", 5));
    pair.fail_over_to(FOLLOWER);
    let [repeat_id, other_id] = [5, 6].map(|delta| pair.start_call(FOLLOWER, create_payment("a", delta)));
    assert!(pair.get_append_reply(repeat_id).deduplicated);
    assert_eq!(pair.get_error(other_id).code(), api::ErrorCode::IdempotencyMismatch);
}

#[test]
fn repeat_has_its_result_although_the_values_of_its_keys_exceed_the_lookup_limit() {
    let mut pair = ShardPair::start(1);
    let deposits = api::AppendRequest::new(vec![api::NewRecord::add_to_balance("account", 1, None); 1000]);
    pair.start_call(LEADER, deposits.clone().with_idempotency_key("a"));
    pair.start_call(LEADER, api::AppendRequest::new([api::NewRecord::put("account", vec![7; 40_000])]));
    let [repeat_id, other_id] =
        ["a", "b"].map(|key| pair.start_call(LEADER, deposits.clone().with_idempotency_key(key)));
    let reply = pair.get_append_reply(repeat_id);
    assert_eq!((reply.first_offset, reply.balances[999], reply.deduplicated), (0, 1000, true));
    assert_eq!(pair.get_error(other_id).code(), api::ErrorCode::InvalidArgument);
}

#[test]
fn deposed_leader_reports_no_gap_for_a_sequence_that_its_successor_has_acknowledged() {
    let mut pair = ShardPair::start(1);
    let create_append = |sequence: u64| api::AppendRequest {
        producer_id: "producer".into(),
        sequence,
        after_sequence: sequence - 1,
        ..api::AppendRequest::new([api::NewRecord::put("key", "value")])
    };
    let gap_id = pair.start_call(LEADER, create_append(2));
    assert_eq!(pair.get_error(gap_id).code(), api::ErrorCode::SequenceGap);

    pair.nodes[LEADER].reaches_witness = false;
    pair.fail_over_to(FOLLOWER);
    let first_id = pair.start_call(FOLLOWER, create_append(1));
    assert_eq!(pair.get_commit_mode(LEADER, GROUP), Some(CommitMode::Paired));
    let second_id = pair.start_call(LEADER, create_append(2));
    pair.run_for(2 * CALL_TIMEOUT);
    assert_eq!(pair.get_append_reply(first_id).copies, 1);
    assert_eq!(pair.get_error(second_id).code(), api::ErrorCode::Unavailable);
}

#[test]
fn lack_of_copies_is_final_only_if_the_peer_can_have_no_other_attempt() {
    for node_index in [LEADER, FOLLOWER] {
        let mut pair = ShardPair::start(1);
        pair.fail_over_to(node_index);
        let request = api::AppendRequest {
            min_copies: 2,
            producer_id: "terminal".into(),
            sequence: 1,
            idempotency_key: "".into(),
            ..create_payment("a", 5)
        };
        for min_copies in [2, 1] {
            let call_id = pair.start_call(node_index, api::AppendRequest { min_copies, ..request.clone() });
            let error = pair.get_error(call_id);
            assert_eq!((error.code(), error.logged), (api::ErrorCode::InsufficientCopies, node_index == LEADER));
        }
        pair.is_link_cut = false;
        pair.run_for(Duration::from_secs(30));
        let call_id = pair.start_call(LEADER, request);
        assert!(pair.get_error(call_id).logged);
    }
}

#[test]
fn new_producers_do_not_displace_one_with_an_append_after_an_unconfirmed_lack_of_copies() {
    let create_request = |producer_id: &str, sequence, min_copies| api::AppendRequest {
        min_copies,
        producer_id: producer_id.into(),
        sequence,
        idempotency_key: "".into(),
        ..create_payment("a", 5)
    };
    let config = twinlog_shard::ShardConfig { max_producers_per_group: 1024, ..Default::default() };
    let mut pair = ShardPair::with_shard_config(1, Duration::ZERO, &Default::default(), &config, |_| {});
    pair.run_for(Duration::from_secs(2));
    pair.fail_over_to(FOLLOWER);
    // More than half of `max_producers_per_group` are refused, so the oldest of them expire.
    for index in 0..2000 {
        pair.start_call(FOLLOWER, create_request(&index.to_string(), 1, if index < 600 { 2 } else { 1 }));
        let call_id = pair.start_call(FOLLOWER, create_request(&index.to_string(), 2, 1));
        assert_eq!(pair.get_append_reply(call_id).copies, 1);
    }
    for (producer_id, is_expired) in [("0", true), ("100", false), ("599", false), ("600", true)] {
        let call_id = pair.start_call(FOLLOWER, create_request(producer_id, 1, 2));
        let expected = if is_expired { api::ErrorCode::ProducerExpired } else { api::ErrorCode::InsufficientCopies };
        assert_eq!(pair.get_error(call_id).code(), expected, "producer {producer_id}");
    }
}

#[test]
fn decline_of_a_write_that_needs_two_copies_waits_for_them() {
    let mut pair = ShardPair::start(1);
    pair.is_link_cut = true;
    let call_id = pair.start_call(LEADER, api::AppendRequest { min_copies: 2, ..create_payment("a", -5) });
    pair.fail_over_to(LEADER);
    assert_eq!(pair.find_reply(call_id), None);
    pair.is_link_cut = false;
    pair.run_for(FAILOVER_TIME);
    assert_eq!(pair.get_error(call_id).code(), api::ErrorCode::Overdraft);
}
