//! The entries that expire holds.

use twinlog_proto::limits::MAX_APPEND_RECORDS;
use twinlog_proto::v1::{AppendRequest, NewHold, NewRecord, Payer};
use twinlog_state_machine::Command;

use crate::*;

#[test]
fn expiry_of_many_holds_of_a_closed_account_leaves_room_for_the_other_records_of_its_entry() {
    let mut pair = ShardPair::start(1);
    let create_hold = |number: u64| {
        let (id, payer) = (format!("hold-{number}"), Payer::new_external("alice"));
        // A batch takes 32 timers of each queue, so only several timeouts fill it.
        let timeout = Duration::from_secs(20 + number % 7);
        AppendRequest::new_hold(payer, NewHold::new(id.clone(), 1, timeout)).with_idempotency_key(id)
    };
    (0..700).for_each(|number| _ = pair.start_call(LEADER, create_hold(number)));
    pair.start_call(LEADER, AppendRequest::new([NewRecord::delete("alice")]));
    pair.advance_time(Duration::from_secs(30));
    pair.run_for(Duration::from_secs(3));
    let call_id = pair.start_call(
        LEADER,
        api::ReadEntriesRequest {
            max_bytes: 1 << 20,
            max_format_version: twinlog_core::ClusterVersion::NEWEST.get_number(),
            ..Default::default()
        },
    );
    let Some(Reply::ReadEntries(page)) = pair.find_reply(call_id) else { panic!("the read of entries has failed") };
    let count_records = |bytes| match Command::parse(bytes) {
        Ok(Command::Append { records, .. }) => records.count(),
        _ => 0,
    };
    let max_count = page.commands.iter().map(|bytes| count_records(bytes)).max().unwrap();
    // The same entry can have 32 restored holds with four records each, and the timer of an overdue one.
    assert!(
        (MAX_APPEND_RECORDS / 2..MAX_APPEND_RECORDS - 4 * 32).contains(&max_count),
        "an entry has {max_count} records"
    );
}
