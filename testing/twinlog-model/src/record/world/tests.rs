//! The mutation "a reply from an earlier transaction". A search needs two reads beside a copy, and would take too long.

use super::{RecordAction::*, RecordWorld};

/// Machine 0 reads before and after its copy has committed an entry. Returns the violation, if there is one.
fn run_batched_reads(reuses_earlier_reply: bool) -> Result<(), String> {
    let mut world = RecordWorld::new(false);
    let first_read = [TakeSnapshot, ResumeSnapshot(1), StartRead(0), StartDueProbe(0), ExecuteCall(0)];
    let commit = [LogEntry(1), StartDueWork(1), Flush(1), StartDueWork(1), ExecuteCall(1), DeliverReply(1)];
    for action in first_read.into_iter().chain(commit).chain([StartRead(0), StartDueProbe(0), ExecuteCall(1)]) {
        world.apply_action(action).and_then(|()| world.answer_solo_calls())?;
    }
    assert!(world.committed_entries != 0 && world.calls.iter().all(|call| call.call_id.is_probe()));
    if reuses_earlier_reply {
        world.calls[1].outcome = world.calls[0].outcome.clone();
    }
    world.apply_action(DeliverReply(1)).and_then(|()| world.answer_solo_calls())
}

#[test]
fn reply_from_an_earlier_transaction_serves_a_stale_read() {
    assert_eq!(run_batched_reads(false), Ok(()));
    assert!(run_batched_reads(true).unwrap_err().starts_with("one copy"));
}
