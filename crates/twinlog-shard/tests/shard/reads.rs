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

fn finish_call(pair: &mut ShardPair, request: impl Into<api::call::Request>) -> Reply {
    let call_id = pair.start_call(LEADER, request.into());
    pair.run_for(FAILOVER_TIME);
    pair.find_reply(call_id).expect("the call has no reply").clone()
}

/// Pays once with each of `clock_errors_ms`, 6 s apart, and calls `reboot_nodes` while the clocks step by
/// `step_ms`. Checks where a consumer starts that was started 1 s before each payment.
fn check_late_starts_across_reboot(clock_errors_ms: [u64; 3], step_ms: u64, reboot_nodes: fn(&mut ShardPair)) {
    let (mut pair, mut start_times) = (ShardPair::start(1), Vec::new());
    for (clock_error_ms, idempotency_key) in clock_errors_ms.into_iter().zip(["a", "b", "c"]) {
        pair.clock_error_ms = clock_error_ms;
        pair.run_for(Duration::from_secs(5));
        start_times.push(pair.get_monotonic_ms());
        pair.run_for(Duration::from_secs(1));
        pair.start_call(LEADER, create_payment(idempotency_key, 1));
    }
    pair.clock_error_ms += step_ms;
    reboot_nodes(&mut pair);
    // The first status precedes the mark with the jump.
    for idempotency_key in ["d", "e"] {
        let now_ms = pair.get_monotonic_ms();
        let Reply::ListCursors(status) = finish_call(&mut pair, api::ListCursorsRequest::default()) else { panic!() };
        let find_start_offset = |start_ms: &u64| {
            let from_time = status.find_min_timestamp_ms(now_ms - start_ms, false);
            let Reply::Read(page) = finish_call(&mut pair, api::ReadRequest { from_time, ..Default::default() }) else {
                panic!("the read from {from_time} has no page")
            };
            page.records.first().map(|record| record.offset)
        };
        let offsets = Vec::from_iter(start_times.iter().map(find_start_offset));
        // A leader without a second clock has not measured the time around its reboot, which exceeds 5 s.
        let is_paired = pair.get_commit_mode(LEADER, GROUP) == Some(CommitMode::Paired);
        assert!(offsets == [0, 2, 4].map(Some) || (!is_paired && offsets == [0, 0, 2].map(Some)), "{offsets:?}");
        pair.start_call(LEADER, create_payment(idempotency_key, 1));
    }
}

fn reboot_both_replicas(pair: &mut ShardPair) {
    pair.reboot_both_nodes();
    pair.run_for(Duration::from_secs(5));
    assert_eq!(pair.get_commit_mode(LEADER, GROUP), Some(CommitMode::Paired));
}

fn reboot_solo_leader(pair: &mut ShardPair) {
    (pair.is_link_cut, pair.nodes[FOLLOWER].reaches_witness) = (true, false);
    pair.run_for(Duration::from_secs(2));
    pair.reboot_first_node();
    pair.run_for(Duration::from_secs(2));
}

#[test]
fn late_start_is_found_across_a_step_of_the_clocks_and_a_reboot() {
    check_late_starts_across_reboot([0, 60_000, 60_000], 0, reboot_both_replicas);
    check_late_starts_across_reboot([0, 60_000, 60_000], 0, reboot_solo_leader);
}

#[test]
fn late_start_is_found_across_a_step_during_a_reboot_of_both_replicas() {
    check_late_starts_across_reboot([0; 3], 60_000, reboot_both_replicas);
}

#[test]
fn consumer_that_starts_while_rebooted_replicas_wait_repeats_no_record() {
    let mut pair = ShardPair::start(1);
    pair.run_for(Duration::from_secs(5));
    pair.start_call(LEADER, create_payment("old", 1));
    pair.run_for(Duration::from_secs(5));
    pair.is_link_cut = true;
    pair.reboot_both_nodes();
    pair.run_for(Duration::from_secs(1));
    let start_ms = pair.get_monotonic_ms();
    pair.run_for(Duration::from_secs(4));
    pair.is_link_cut = false;
    pair.replace_links();
    pair.run_for(Duration::from_secs(2));
    pair.start_call(LEADER, create_payment("new", 1));
    let delay_ms = pair.get_monotonic_ms() - start_ms;
    let Reply::ListCursors(status) = finish_call(&mut pair, api::ListCursorsRequest::default()) else { panic!() };
    let request = api::ReadRequest { from_time: status.find_min_timestamp_ms(delay_ms, false), ..Default::default() };
    let Reply::Read(page) = finish_call(&mut pair, request) else { panic!("the read has no page") };
    assert_eq!(page.records[0].offset, 2);
}

#[test]
fn successor_dates_the_records_whose_timestamps_are_in_the_future() {
    check_age_bound_of_successor(Duration::from_secs(15));
}

#[test]
#[ignore = "expected failure: only a later time mark dates a record whose timestamp is in the future"]
fn successor_dates_such_records_exactly() {
    check_age_bound_of_successor(Duration::from_secs(2));
}

/// Checks that the bound for the age of 4 s is between a payment of about 2.5 s ago and one that is `gap` older.
fn check_age_bound_of_successor(gap: Duration) {
    let mut pair = ShardPair::start(1);
    for (clock_error_ms, idempotency_key) in [(3_600_000, "ahead"), (0, "old")] {
        pair.clock_error_ms = clock_error_ms;
        pair.run_for(Duration::from_secs(6));
        pair.start_call(LEADER, create_payment(idempotency_key, 1));
    }
    pair.run_for(gap);
    pair.start_call(LEADER, create_payment("new", 1));
    pair.run_for(Duration::from_secs(2));
    pair.fail_over_to(FOLLOWER);
    let call_id = pair.start_call(FOLLOWER, api::ListCursorsRequest::default());
    pair.run_for(FAILOVER_TIME);
    let Some(Reply::ListCursors(status)) = pair.find_reply(call_id) else { panic!("the status has failed") };
    let bound = *status.age_bounds.iter().find(|bound| bound.age_ms >= 4000).expect("the status has age_bounds");
    let call_id = pair.start_call(FOLLOWER, api::ReadRequest { from_time: bound.timestamp_ms, ..Default::default() });
    pair.run_for(FAILOVER_TIME);
    let Some(Reply::Read(page)) = pair.find_reply(call_id) else { panic!("the read has no page") };
    assert_eq!(page.records[0].offset, 4);
}

fn start_read_after_last_record(pair: &mut ShardPair, delay_ms: u64) -> u64 {
    let call_id = pair.start_call(LEADER, api::ListCursorsRequest::default());
    let Some(Reply::ListCursors(status)) = pair.find_reply(call_id) else { panic!("the status has failed") };
    let from_time = status.unix_ms + delay_ms;
    pair.start_call(LEADER, api::ReadRequest { from_time, wait_ms: 1500, ..Default::default() })
}

#[test]
fn read_from_a_time_waits_for_the_first_record_from_that_time() {
    let mut pair = ShardPair::start(1);
    pair.start_call(LEADER, create_payment("before the call", 1));
    let call_id = start_read_after_last_record(&mut pair, 300);
    pair.start_call(LEADER, create_payment("before from_time", 1));
    pair.run_for(Duration::from_millis(500));
    assert_eq!(pair.find_reply(call_id), None);
    pair.start_call(LEADER, create_payment("after from_time", 1));
    let Some(Reply::Read(page)) = pair.find_reply(call_id) else { panic!("the read has no page") };
    assert_eq!(Vec::from_iter(page.records.iter().map(|record| record.offset)), [4, 5]);

    let call_id = start_read_after_last_record(&mut pair, 300);
    pair.run_for(Duration::from_millis(1400));
    assert_eq!(pair.find_reply(call_id), None);
    pair.run_for(Duration::from_millis(300));
    assert!(matches!(pair.find_reply(call_id), Some(Reply::Read(page)) if page.records.is_empty()));
}

/// Watches the group at its end, and returns after how many polls of 200 ms the leader reports it as lost.
fn count_polls_until_lost(pair: &mut ShardPair, end_offset: u64) -> Option<usize> {
    let watches = vec![api::GroupPosition { group: GROUP.0, offset: end_offset, generation: 1 }];
    pair.start_call(LEADER, api::FetchRequest { opens_session: true, watches, ..Default::default() });
    (0..25).position(|_| {
        let call_id = pair.start_call(LEADER, api::FetchRequest { wait_ms: 100, ..Default::default() });
        pair.run_for(Duration::from_millis(200) - COMMIT_TIME);
        let Some(Reply::Fetch(reply)) = pair.find_reply(call_id) else { panic!("the poll has no reply") };
        reply.lost_groups == [GROUP.0]
    })
}

#[test]
fn idle_watch_ends_only_at_a_solo_leader() {
    assert_eq!(count_polls_until_lost(&mut ShardPair::start(1), 0), None);
    let mut pair = ShardPair::start(1);
    pair.fail_over_to(LEADER);
    let poll_count = count_polls_until_lost(&mut pair, 2);
    assert!(matches!(poll_count, Some(14..=20)), "the watch ends after {poll_count:?} polls, expected 3 to 4 s");
}
