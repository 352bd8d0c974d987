//! The time between a backup and its restore ages no hold and no idempotency key.

use twinlog_proto::v1::{AppendRequest, Credit, NewHold, NewRecord, Payer, RestoreRequest, RestoreStep};
use twinlog_shard::Input;
use twinlog_state_machine::{CommandEncoder, RestoreStream};
use twinlog_storage::StorageConfig;

use crate::*;

const WINDOW: Duration = Duration::from_secs(40);
const OUTAGE_MS: u64 = 30 * 86_400_000;

fn start_pair(clock_error_ms: u64) -> ShardPair {
    start_pair_with_flag(clock_error_ms, false)
}

fn start_pair_with_flag(clock_error_ms: u64, created_for_restore: bool) -> ShardPair {
    let config = StorageConfig { checkpoint_bytes: 8 << 10, ..StorageConfig::default() };
    let mut pair = ShardPair::new(1, Duration::ZERO, &config, |metadata| {
        metadata.retention.get_or_insert_default().idempotency_window_ms = WINDOW.as_millis() as u64;
        metadata.created_for_restore = created_for_restore;
    });
    pair.clock_error_ms = clock_error_ms;
    pair.run_for(Duration::from_secs(2));
    pair
}

/// Returns a pair that has restored the log of `source` after [`OUTAGE_MS`].
fn restore_after_outage(source: &mut ShardPair) -> ShardPair {
    restore_into(source, start_pair(OUTAGE_MS))
}

fn restore_into(source: &mut ShardPair, mut target: ShardPair) -> ShardPair {
    let call_id = source.start_call(
        LEADER,
        api::ReadEntriesRequest {
            max_bytes: 1 << 20,
            max_format_version: twinlog_core::ClusterVersion::NEWEST.get_number(),
            ..Default::default()
        },
    );
    let Some(Reply::ReadEntries(page)) = source.find_reply(call_id) else { panic!("the read of entries has failed") };
    let (mut stream, encoder) = (RestoreStream::new(1 << 20, 0, |_| false, None), &mut CommandEncoder::default());
    for (index, command) in page.indexes.iter().zip(&page.commands) {
        stream.add_entry(encoder, *index, command).unwrap();
    }
    stream.finish_entries(encoder).unwrap();
    let [begin, open] =
        [RestoreStep::Begin, RestoreStep::Open].map(|step| RestoreRequest { step: step.into(), ..Default::default() });
    let source = Some(api::RestoreSource { logical_time: page.logical_time, generation: 2, ..Default::default() });
    for request in [begin].into_iter().chain(std::iter::from_fn(|| stream.pop_request())).chain([open]) {
        let call_id = target.start_call(LEADER, Request::Restore(RestoreRequest { source, ..request }));
        let reply = target.find_reply(call_id);
        assert!(matches!(reply, Some(Reply::Restore(_))), "the reply is {reply:?}");
    }
    target
}

#[test]
fn restored_hold_keeps_its_remaining_time() {
    check_remaining_time(restore_after_outage);
}

#[test]
fn restored_hold_has_aged_up_to_the_last_entry_of_its_group() {
    let mut source = start_pair(0);
    for id in ["first", "second"] {
        let hold = NewHold::new(id, 60, Duration::from_secs(20));
        source.start_call(LEADER, AppendRequest::new_hold(Payer::new_external("alice"), hold).with_idempotency_key(id));
    }
    source.run_for(Duration::from_secs(15));
    source.start_call(LEADER, create_payment("payment", 1));
    let mut target = restore_after_outage(&mut source);
    for (id, delay_s, expected_result) in [("first", 4, Ok(())), ("second", 2, Err(api::ErrorCode::HoldNotOpen))] {
        target.run_for(Duration::from_secs(delay_s));
        let capture = AppendRequest::new_capture(0, id, [Credit::new("shop", 60)]);
        assert_eq!(append_with_retries(&mut target, &id[1..], capture), expected_result, "{id}");
    }
}

#[test]
fn restored_hold_keeps_its_remaining_time_until_all_groups_are_open() {
    check_remaining_time(|source| {
        let mut target = restore_into(source, start_pair_with_flag(OUTAGE_MS, true));
        target.run_for(Duration::from_secs(15));
        record_end_of_restore(&mut target);
        target
    });
}

#[test]
#[ignore = "expected failure: without created_for_restore, nothing tells a group that others are still locked"]
fn restored_hold_keeps_its_remaining_time_in_a_cluster_that_was_not_created_for_it() {
    check_remaining_time(|source| {
        let mut target = restore_after_outage(source);
        target.run_for(Duration::from_secs(15));
        record_end_of_restore(&mut target);
        target
    });
}

fn record_end_of_restore(target: &mut ShardPair) {
    let metadata = target.runtime.block_on(target.witness.get_metadata()).unwrap().unwrap().metadata;
    let metadata = api::ClusterMetadata { version: 2, created_for_restore: false, ..metadata };
    target.nodes.iter_mut().for_each(|node| node.inputs.push(Input::Metadata(metadata.clone().into())));
}

#[test]
fn new_hold_waits_until_the_time_of_a_restored_group_runs() {
    let mut source = start_pair(0);
    source.start_call(LEADER, create_payment("payment", 1));
    let mut target = restore_into(&mut source, start_pair_with_flag(OUTAGE_MS, true));
    let hold = AppendRequest::new_hold(Payer::new_external("bob"), NewHold::new("order", 1, Duration::from_secs(2)));
    assert_eq!(append_with_retries(&mut target, "hold", hold.clone()), Err(api::ErrorCode::Overloaded));
    record_end_of_restore(&mut target);
    assert_eq!(append_with_retries(&mut target, "hold", hold), Ok(()));
    target.run_for(Duration::from_secs(3));
    let capture = AppendRequest::new_capture(0, "order", [Credit::new("shop", 1)]);
    assert_eq!(append_with_retries(&mut target, "capture", capture), Err(api::ErrorCode::HoldNotOpen));
}

fn check_remaining_time(restore_group: impl FnOnce(&mut ShardPair) -> ShardPair) {
    let mut source = start_pair(0);
    for id in ["first", "second", "expired"] {
        let request = AppendRequest::new_transfer(Payer::new_external("alice"), []).with_idempotency_key(id);
        source.start_call(LEADER, request.with_hold(NewHold::new(id, 60, Duration::from_secs(10))));
    }
    let mut target = restore_group(&mut source);
    for (id, delay_s, is_open) in [("first", 0, true), ("second", 9, true), ("expired", 1, false)] {
        target.run_for(Duration::from_secs(delay_s));
        let capture = AppendRequest::new_capture(0, id, [Credit::new("shop", 60)]);
        let call_id = target.start_call(LEADER, capture.with_idempotency_key(format!("capture-{id}")));
        if is_open {
            assert_eq!(
                target.get_append_reply(call_id).credit_states().collect::<Vec<_>>(),
                [api::CreditState::Applied]
            );
        } else {
            assert_eq!(target.get_error(call_id).code(), api::ErrorCode::HoldNotOpen);
        }
    }
}

/// Returns a restored pair in which alice has 0, and holds of 20 with the IDs and timeouts in seconds of `holds`.
fn restore_holds(holds: &[(&'static str, u64)]) -> ShardPair {
    let mut source = start_pair(0);
    source.start_call(LEADER, AppendRequest::new([NewRecord::add_to_balance("alice", 20 * holds.len() as i64, None)]));
    for &(id, timeout_s) in holds {
        let request =
            AppendRequest::new_hold(Payer::new("alice"), NewHold::new(id, 20, Duration::from_secs(timeout_s)));
        let call_id = source.start_call(LEADER, request.with_idempotency_key(id));
        source.get_append_reply(call_id);
    }
    restore_after_outage(&mut source)
}

/// Repeats `request` for up to a second while it fails with a retryable error, as a client does.
fn append_with_retries(pair: &mut ShardPair, key: &'static str, request: AppendRequest) -> Result<(), api::ErrorCode> {
    for _ in 0..20 {
        let call_id = pair.start_call(LEADER, request.clone().with_idempotency_key(key));
        match pair.find_reply(call_id) {
            Some(Reply::Error(error)) if error.code() == api::ErrorCode::Overloaded => assert!(!error.logged),
            Some(Reply::Error(error)) => return Err(error.code()),
            _ => return Ok(()).inspect(|()| assert!(!pair.get_append_reply(call_id).deduplicated)),
        }
        pair.run_for(Duration::from_millis(50));
    }
    Err(api::ErrorCode::Overloaded)
}

#[test]
fn repeated_payment_expires_only_the_earliest_overdue_holds_that_it_needs() {
    use api::ErrorCode::{HoldExists, HoldNotOpen, Overdraft};
    let create_debit = |payer, amount| AppendRequest::new_transfer(Payer::new(payer), [Credit::new("shop", amount)]);
    let create_capture = |id| AppendRequest::new_capture(0, id, [Credit::new("shop", 20)]);
    let create_hold = |id| AppendRequest::new_hold(Payer::new_external("bob"), NewHold::new(id, 1, WINDOW));
    let current = ("current", OUTAGE_MS / 1000 + 3600);
    let mut target =
        restore_holds(&[("fourth", 400), ("second", 200), current, ("first", 100), ("third", 300), ("last", 500)]);
    for (key, request, expected) in [
        ("spends-first", create_debit("alice", 15), Ok(())),
        ("needs-current", create_debit("alice", 86), Err(Overdraft)),
        ("other-payer", create_debit("bob", 1), Err(Overdraft)),
        ("captures-first", create_capture("first"), Err(HoldNotOpen)),
        ("captures-second", create_capture("second"), Ok(())),
        ("spends-third", AppendRequest::new([NewRecord::add_to_balance("alice", -25, Some(0))]), Ok(())),
        ("captures-fourth", create_capture("fourth"), Ok(())),
        ("reuses-last", create_hold("last"), Ok(())),
        ("reuses-current", create_hold("current"), Err(HoldExists)),
        ("spends-last", create_debit("alice", 20), Ok(())),
        ("overdraws", create_debit("alice", 1), Err(Overdraft)),
        ("captures-current", create_capture("current"), Ok(())),
    ] {
        assert_eq!(append_with_retries(&mut target, key, request), expected, "the request is {key}");
    }
}

#[test]
#[ignore = "expected failure: the repeat of a hold does not say when the lost cluster created it"]
fn repeated_payment_spends_the_amount_of_a_repeated_hold_that_had_expired() {
    let mut target = restore_holds(&[("restored", 100)]);
    let deposit = AppendRequest::new([NewRecord::add_to_balance("bob", 20, None)]);
    let hold = AppendRequest::new_hold(Payer::new("bob"), NewHold::new("repeated", 20, WINDOW));
    let payment = AppendRequest::new_transfer(Payer::new("bob"), [Credit::new("shop", 20)]);
    for (key, request) in [("deposit", deposit), ("hold", hold), ("payment", payment)] {
        assert_eq!(append_with_retries(&mut target, key, request), Ok(()), "the request is {key}");
    }
}

#[test]
fn successor_expires_more_overdue_holds_than_fit_into_one_entry() {
    let ids = Vec::from_iter((0..100).map(|number| (&*format!("hold-{number}").leak(), 100)));
    let mut target = restore_holds(&ids);
    target.run_for(Duration::from_secs(1));
    target.fail_over_to(FOLLOWER);
    let payment = AppendRequest::new_transfer(Payer::new("alice"), [Credit::new("shop", 2000)]);
    let call_ids = [(); 2].map(|()| {
        target.run_for(Duration::from_millis(20));
        target.start_call(FOLLOWER, payment.clone().with_idempotency_key("payment"))
    });
    assert_eq!(target.get_append_reply(call_ids[1]).payer_balance, Some(0));
}

#[test]
fn restored_idempotency_key_keeps_the_rest_of_its_window() {
    let mut source = start_pair(0);
    for key in ["repeated", "expired"] {
        source.start_call(LEADER, create_payment(key, 1));
    }
    let mut target = restore_after_outage(&mut source);
    let call_id = target.start_call(LEADER, AppendRequest::new([NewRecord::put("filler", vec![0; 20 << 10])]));
    let before_offset = target.get_append_reply(call_id).first_offset + 1;
    target.start_call(LEADER, api::TrimRequest { before_offset, generation: 2, ..Default::default() });
    for (key, delay, is_known) in [("repeated", WINDOW * 7 / 8, true), ("expired", WINDOW / 2, false)] {
        target.run_for(delay);
        let call_id = target.start_call(LEADER, create_payment(key, 1));
        assert_eq!(target.get_append_reply(call_id).deduplicated, is_known, "the key is {key}");
    }
}

#[test]
fn new_hold_expires_no_overdue_hold_outside_its_prefixes() {
    let mut target = restore_holds(&[("order", 100)]);
    for (prefix, expected) in [("bob", Err(api::ErrorCode::HoldExists)), ("alice", Ok(()))] {
        let mut request = AppendRequest::new_hold(Payer::new_external("bob"), NewHold::new("order", 1, WINDOW));
        request.transfer.as_mut().unwrap().hold_key_prefixes = vec![prefix.into()];
        assert_eq!(append_with_retries(&mut target, prefix, request), expected);
    }
}
