//! Many producers, and producers that a group forgets.

use twinlog_shard::ShardConfig;

use crate::pair::START_UNIX_MS;
use crate::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns an append that confirms all lower sequences, and was first sent `attempt_s` seconds after the pair's start.
fn create_append(producer_id: &str, sequence: u64, attempt_s: u64) -> api::AppendRequest {
    api::AppendRequest {
        producer_id: producer_id.into(),
        sequence,
        confirmed_sequence: sequence - 1,
        first_attempt_ms: START_UNIX_MS + attempt_s * 1000,
        ..api::AppendRequest::new([api::NewRecord::add_to_balance("account", 1, None)])
    }
}

/// Returns the number of producers in the leader's memory, and that of the expired IDs in its key index.
fn count_producers(pair: &ShardPair) -> (usize, u64) {
    let state = pair.nodes[LEADER].shard.get_storage().get_log(GROUP).unwrap().get_state();
    (state.get_producers().len(), state.get_expired_producer_count())
}

/// Applies `request` at 2 s, and runs until its producer is gone at 22 s.
fn start_with_idle_producer(request: api::AppendRequest) -> ShardPair {
    let config = ShardConfig { producer_idle_timeout: IDLE_TIMEOUT, ..Default::default() };
    let mut pair = ShardPair::with_shard_config(1, Duration::ZERO, &Default::default(), &config, |_| {});
    pair.run_for(Duration::from_secs(2));
    let call_id = pair.start_call(LEADER, request);
    assert_eq!(pair.get_append_reply(call_id).balances, [1]);
    pair.run_for(2 * IDLE_TIMEOUT);
    pair
}

#[test]
fn ten_thousand_producers_of_one_group_do_not_expire() {
    let mut pair = ShardPair::start(1);
    for sequence in 1..=2 {
        let create_call = |id: u64| api::Call {
            id,
            request: Some(create_append(&id.to_string(), sequence, 2).into()),
            ..Default::default()
        };
        pair.submit_calls(LEADER, (0..10_000).map(create_call).collect());
        pair.run_for(Duration::from_secs(1));
    }
    assert_eq!(pair.replies.iter().filter(|reply| matches!(reply.result, Some(Reply::Append(_)))).count(), 20_000);
    assert_eq!(count_producers(&pair), (10_000, 0));
}

#[test]
fn forgotten_producer_leaves_no_state_and_continues_without_a_second_outcome() {
    let mut pair = start_with_idle_producer(create_append("a", 1, 3));
    assert_eq!(count_producers(&pair), (0, 0));
    for request in [create_append("a", 1, 3), api::AppendRequest { confirmed_sequence: 0, ..create_append("a", 2, 22) }]
    {
        let call_id = pair.start_call(LEADER, request);
        let error = pair.get_error(call_id);
        assert_eq!((error.code(), error.outcome()), (api::ErrorCode::ProducerExpired, api::Outcome::Unknown));
        assert!(error.min_first_attempt_ms > START_UNIX_MS + 3000);
    }
    let call_id = pair.start_call(LEADER, create_append("a", 2, 22));
    assert_eq!(pair.get_append_reply(call_id).balances, [2]);
    let call_id = pair.start_call(LEADER, create_append("a", 1, 3));
    assert_eq!(pair.get_error(call_id).code(), api::ErrorCode::ResultDiscarded);
}

#[test]
fn producer_expires_permanently_without_a_time_or_with_a_future_time() {
    let untimed_request = api::AppendRequest { first_attempt_ms: 0, ..create_append("a", 1, 2) };
    for request in [untimed_request, create_append("a", 1, 4)] {
        let mut pair = start_with_idle_producer(request.clone());
        assert_eq!(count_producers(&pair), (0, 2));
        let call_id = pair.start_call(LEADER, request);
        assert_eq!(pair.get_error(call_id).code(), api::ErrorCode::ProducerExpired);
    }
}
