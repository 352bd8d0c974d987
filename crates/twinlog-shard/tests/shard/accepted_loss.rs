//! A hold that returns after the acceptance of its loss pays nothing (X22).

use twinlog_proto::v1::{AppendRequest, NewHold, Payer, RestoreRequest, RestoreStep, ScanScope};
use twinlog_state_machine::{CommandEncoder, RestoreStream};
use twinlog_storage::StorageConfig;

use crate::*;

fn start_group() -> ShardPair {
    let mut pair = ShardPair::new(1, Duration::ZERO, &StorageConfig::default(), |_| {});
    pair.run_for(Duration::from_secs(2));
    pair
}

/// Restores the log of `source`, followed by the acceptance of the loss of its offsets below `end_offset`.
fn restore_with_acceptance(source: &mut ShardPair, end_offset: u64) -> ShardPair {
    let request = api::ReadEntriesRequest {
        max_bytes: 1 << 20,
        max_format_version: twinlog_core::ClusterVersion::NEWEST.get_number(),
        ..Default::default()
    };
    let call_id = source.start_call(LEADER, request);
    let Some(Reply::ReadEntries(page)) = source.find_reply(call_id) else { panic!("the read of entries has failed") };
    let mut encoder = CommandEncoder::default();
    let mut stream = RestoreStream::new(1 << 20, 0, |_| false, None);
    let acceptance = encoder.encode_loss_acceptance(&(0..end_offset), true);
    for (index, command) in (1..).zip(page.commands.iter().chain([&acceptance])) {
        stream.add_entry(&mut encoder, index, command).unwrap();
    }
    stream.finish_entries(&mut encoder).unwrap();
    let create_step = |step: RestoreStep| RestoreRequest { step: step.into(), ..Default::default() };
    let mut requests = vec![create_step(RestoreStep::Begin)];
    requests.extend(std::iter::from_fn(|| stream.pop_request()));
    requests.push(create_step(RestoreStep::Open));
    let restore_source = api::RestoreSource { logical_time: page.logical_time, generation: 2, ..Default::default() };
    let mut target = start_group();
    for request in requests {
        let call_id =
            target.start_call(LEADER, Request::Restore(RestoreRequest { source: Some(restore_source), ..request }));
        assert!(matches!(target.find_reply(call_id), Some(Reply::Restore(_))), "a step of the restore has failed");
    }
    target
}

/// Returns the number of open holds that a scan lists.
fn count_listed_holds(pair: &mut ShardPair) -> usize {
    let call_id = pair.start_call(LEADER, api::ScanRequest { scope: ScanScope::Holds.into(), ..Default::default() });
    let Some(Reply::Scan(reply)) = pair.find_reply(call_id) else { panic!("the scan has failed") };
    reply.records.len()
}

#[test]
fn holds_that_return_after_an_accepted_loss_are_closed_without_their_amounts() {
    let (mut source, mut last_offset) = (start_group(), 0);
    for (id, timeout_s) in [("expires", 1), ("voided", 1000), ("voided-later", 1000), ("intact", 1000)] {
        let hold = NewHold::new(id, 10, Duration::from_secs(timeout_s));
        let request = AppendRequest::new_hold(Payer::new_external("alice"), hold).with_idempotency_key(id);
        let call_id = source.start_call(LEADER, request);
        last_offset = source.get_append_reply(call_id).first_offset;
    }
    let mut target = restore_with_acceptance(&mut source, last_offset);
    for id in ["voided", "voided-later"] {
        assert_eq!(count_listed_holds(&mut target), 1, "before the void of {id}");
        let call_id =
            target.start_call(LEADER, AppendRequest::new_void(0, id).with_idempotency_key(format!("void-{id}")));
        assert_eq!(target.get_error(call_id).code(), api::ErrorCode::HoldNotOpen);
        target.run_for(Duration::from_secs(20));
    }
    // Only the acceptance hides a hold from a scan, and a get shows it until it is closed.
    let get = api::GetRequest { group: Some(0), hold_ids: vec!["voided".into()], ..Default::default() };
    let call_id = target.start_call(LEADER, get);
    let Some(Reply::Get(reply)) = target.find_reply(call_id) else { panic!("the get has failed") };
    assert_eq!(reply.results[0].record, None);

    target.start_call(LEADER, AppendRequest::new_void(0, "intact").with_idempotency_key("void-intact"));
    let hold = NewHold::new("next", 1, Duration::from_secs(1));
    let call_id = target
        .start_call(LEADER, AppendRequest::new_hold(Payer::new_external("alice"), hold).with_idempotency_key("next"));
    assert_eq!(target.get_append_reply(call_id).payer_balance, Some(-31));
}
