//! A cluster that was created for a restore keeps its empty groups locked until the last group is open.

use twinlog_proto::v1::RestoreStep::{self, Begin, Complete, Inspect, Open};

use crate::*;

fn execute_step(pair: &mut ShardPair, group: u32, step: RestoreStep) -> api::RestoreReply {
    let source = Some(api::RestoreSource { generation: 2, ..Default::default() });
    let request = api::RestoreRequest { group, step: step.into(), source, ..Default::default() };
    let call_id = pair.start_call(LEADER, Request::Restore(request));
    api::RestoreReply::try_from(pair.find_reply(call_id).unwrap().clone()).unwrap()
}

#[test]
fn restore_is_recorded_only_after_the_opening_of_group_0() {
    let mut pair =
        ShardPair::new(2, Duration::ZERO, &Default::default(), |metadata| metadata.created_for_restore = true);
    pair.run_for(Duration::from_secs(2));
    for (group, expected) in [(1, false), (0, true)] {
        // Group 0 has the state of a group that has restarted empty, for which the restore must continue.
        assert!(execute_step(&mut pair, group, Inspect).unfinished);
        let replies = [Begin, Complete, Open].map(|step| execute_step(&mut pair, group, step));
        assert_eq!(replies.map(|reply| reply.unfinished), [true, true, false]);
        pair.run_for(Duration::from_secs(2));
        assert_eq!(pair.nodes[LEADER].shard.has_unrecorded_restore(), expected, "group {group}");
    }
}

#[test]
fn empty_group_accepts_a_credit_only_after_its_restore() {
    let mut pair =
        ShardPair::new(2, Duration::ZERO, &Default::default(), |metadata| metadata.created_for_restore = true);
    pair.run_for(Duration::from_secs(2));
    for step in [Begin, Complete, Open] {
        execute_step(&mut pair, 1, step);
    }
    // Group 0 has the state of a group that has restarted empty.
    let credit = api::Credit::new("shop", 1).with_group(0);
    let transfer = api::AppendRequest::new_transfer(api::Payer::new_external("bank"), [credit]);
    let transfer =
        api::AppendRequest { group: Some(1), credit_wait_ms: 100, ..transfer.with_idempotency_key("transfer") };
    let call_id = pair.start_call(LEADER, transfer.clone());
    pair.run_for(Duration::from_secs(2));
    let payment_call_id = pair.start_call(LEADER, create_payment("order", -1));
    assert_eq!(pair.get_error(payment_call_id).code(), api::ErrorCode::RestoreInProgress);
    assert_eq!(pair.get_append_reply(call_id).credit_states().collect::<Vec<_>>(), [api::CreditState::Pending]);

    for step in [Begin, Complete] {
        assert_eq!(execute_step(&mut pair, 0, step).end_offset, 0, "step {step:?}");
    }
    execute_step(&mut pair, 0, Open);
    pair.run_for(Duration::from_secs(10));
    let call_id = pair.start_call(LEADER, transfer);
    pair.run_for(Duration::from_secs(1));
    let reply = pair.get_append_reply(call_id);
    assert!(reply.deduplicated);
    assert_eq!(reply.credit_states().collect::<Vec<_>>(), [api::CreditState::Applied]);
}
