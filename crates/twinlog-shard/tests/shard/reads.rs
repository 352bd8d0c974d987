//! Reads are linearizable.

use crate::*;

fn start_balance_read(pair: &mut ShardPair, node_index: usize) -> u64 {
    pair.start_call(node_index, api::GetRequest::new(["account"]))
}

fn read_balance(pair: &mut ShardPair, node_index: usize) -> Option<i64> {
    let call_id = start_balance_read(pair, node_index);
    match pair.find_reply(call_id) {
        Some(Reply::Get(reply)) => reply.results[0].record.as_ref()?.parse_balance(),
        reply => panic!("the reply is {reply:?}, expected that of a get"),
    }
}

#[test]
fn read_omits_an_uncommitted_payment() {
    let mut pair = ShardPair::start(1);
    pair.start_call(LEADER, create_payment("a", 5));
    pair.nodes[LEADER].is_wal_stalled = true;
    pair.start_call(LEADER, create_payment("b", 5));
    assert_eq!(read_balance(&mut pair, LEADER), Some(5));
    pair.nodes[LEADER].is_wal_stalled = false;
    pair.run_for(COMMIT_TIME);
    assert_eq!(read_balance(&mut pair, LEADER), Some(10));
}

#[test]
fn follower_refuses_a_read() {
    let mut pair = ShardPair::start(1);
    let call_id = start_balance_read(&mut pair, FOLLOWER);
    assert_eq!(pair.get_error(call_id).code(), api::ErrorCode::NotLeader);
}

#[test]
fn replaced_leader_answers_no_read() {
    let mut pair = ShardPair::start(1);
    pair.nodes[LEADER].reaches_witness = false;
    pair.fail_over_to(FOLLOWER);
    assert_eq!(pair.get_commit_mode(LEADER, GROUP), Some(CommitMode::Paired));
    let call_id = start_balance_read(&mut pair, LEADER);
    assert_eq!(read_balance(&mut pair, FOLLOWER), Some(100));
    pair.run_for(CALL_TIMEOUT + FAILOVER_TIME);
    assert_eq!(pair.get_error(call_id).code(), api::ErrorCode::Unavailable);
}

#[test]
fn cursor_list_has_the_earlier_ends_of_the_log_after_a_step_of_the_clocks() {
    let mut pair = ShardPair::start(1);
    let list_samples = |pair: &mut ShardPair| {
        let call_id = pair.start_call(LEADER, api::ListCursorsRequest::default());
        let Some(Reply::ListCursors(reply)) = pair.find_reply(call_id) else { panic!("the call has failed") };
        Vec::from_iter(reply.end_samples.iter().map(|sample| (sample.end_offset, sample.age_ms / 1000)))
    };
    for idempotency_key in ["first", "second"] {
        pair.start_call(LEADER, create_payment(idempotency_key, 1));
        pair.run_for(Duration::from_secs(2));
    }
    assert_eq!(list_samples(&mut pair), []);
    pair.clock_error_ms = 60_000;
    pair.run_for(Duration::from_secs(3));
    assert!(list_samples(&mut pair).ends_with(&[(2, 7), (4, 5)]), "{:?}", list_samples(&mut pair));
}
