//! Work that no write waits for takes short turns.

use twinlog_proto::v1::{AppendRequest, NewHold, Payer};

use crate::*;

const POLL_COUNT: usize = 1000;

fn start_long_polls(pair: &mut ShardPair, wait_ms: u32) {
    let request = api::ReadRequest { wait_ms, ..Default::default() };
    let create_call =
        |number| api::Call { id: u64::MAX - number as u64, timeout_ms: 5000, request: Some(request.into()) };
    pair.submit_calls(LEADER, (0..POLL_COUNT).map(create_call).collect());
    pair.run_for(COMMIT_TIME);
}

/// Returns the largest growth of `count_work` in one of `duration_ms` milliseconds, and its final value.
fn measure_work(pair: &mut ShardPair, duration_ms: u32, count_work: impl Fn(&ShardPair) -> usize) -> (usize, usize) {
    let mut max_growth = 0;
    for _ in 0..duration_ms {
        let previous_count = count_work(pair);
        pair.run_for(Duration::from_millis(1));
        max_growth = max_growth.max(count_work(pair) - previous_count);
    }
    (max_growth, count_work(pair))
}

fn count_read_replies(pair: &ShardPair, record_count: usize) -> usize {
    let has_records = |reply: &&api::CallReply| matches!(&reply.result, Some(Reply::Read(page)) if page.records.len() >= record_count);
    pair.replies.iter().filter(has_records).count()
}

#[test]
fn append_wakes_its_long_polls_in_turns() {
    let mut pair = ShardPair::start(1);
    start_long_polls(&mut pair, 1000);
    pair.submit_calls(LEADER, vec![api::Call { id: 1, request: Some(create_payment("a", 5).into()), timeout_ms: 0 }]);
    let (max_growth, reply_count) = measure_work(&mut pair, 60, |pair| count_read_replies(pair, 1));
    assert!(max_growth <= 64 && reply_count == POLL_COUNT, "{max_growth} of {reply_count} replies in one millisecond");
}

#[test]
fn idle_long_polls_end_in_turns() {
    let mut pair = ShardPair::start(1);
    start_long_polls(&mut pair, 100);
    let (max_growth, reply_count) = measure_work(&mut pair, 250, |pair| count_read_replies(pair, 0));
    assert!(max_growth <= 64 && reply_count == POLL_COUNT, "{max_growth} of {reply_count} replies in one millisecond");
}

#[test]
fn holds_of_many_groups_with_one_deadline_expire_in_turns() {
    const GROUP_COUNT: u32 = 32;
    const HOLD_COUNT: usize = 500 * GROUP_COUNT as usize;
    let mut pair = ShardPair::start(GROUP_COUNT);
    for number in 0..HOLD_COUNT {
        let (id, group) = (format!("hold-{number}"), number as u32 % GROUP_COUNT);
        let hold = NewHold::new(id.clone(), 1, Duration::from_secs(2));
        let request = AppendRequest::new_hold(Payer::new_external("alice"), hold).with_idempotency_key(id);
        let request = Some(AppendRequest { group: Some(group), ..request }.into());
        pair.submit_calls(LEADER, vec![api::Call { id: number as u64, request, timeout_ms: 0 }]);
    }
    pair.run_for(Duration::from_millis(500));
    let count_closed_holds = |pair: &ShardPair| {
        let logs = (0..GROUP_COUNT).filter_map(|group| pair.nodes[LEADER].shard.get_storage().get_log(GroupId(group)));
        HOLD_COUNT - logs.map(|log| log.get_state().get_ledger().get_open_hold_count() as usize).sum::<usize>()
    };
    assert_eq!(count_closed_holds(&pair), 0);
    let (max_growth, expired_count) = measure_work(&mut pair, 3000, count_closed_holds);
    // Several turns of 32 timers share a flush.
    assert!(
        max_growth <= 800 && expired_count == HOLD_COUNT,
        "{max_growth} of {expired_count} holds in one millisecond"
    );
}
