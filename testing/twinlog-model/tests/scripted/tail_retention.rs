//! What a holder may drop (T8). Every step also checks that no protected entry is left on one disk.

use twinlog_consensus::{LogIndex, TailCheckResult, TailSpace, TailUse::Repair};
use twinlog_model::{Action, HolderAction};

use crate::test_group::*;

/// Takes every step that can free space on [`HOLDER`], and returns the number of its tails.
fn free_space(group: &mut TestGroup) -> usize {
    for action in [HolderAction::Trim, HolderAction::RequestDeletion(A), HolderAction::ReadRegister] {
        group.run(Action::Holder(HOLDER, action));
    }
    group.world.get_holder(HOLDER).disk.len()
}

#[test]
fn forced_recovery_appends_a_tail_that_has_reached_its_budget() {
    for next_holder in [Some(HOLDER), Some(SECOND_HOLDER), None] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        let protected = group.get_replica(A).get_log().get_last_position();
        assert_eq!(group.get_replica(A).get_tail_index(), protected.index);
        group.run(Action::Holder(HOLDER, HolderAction::SetSpace(TailSpace::Exhausted)));
        free_space(&mut group);
        assert!(!group.try_commit(A));
        group.run(Action::SetHolder { node: A, holder: next_holder });
        group.assert_commits(A);
        assert_eq!(group.get_replica(A).get_tail_index(), LogIndex(0));
        free_space(&mut group);

        group.run(Action::Wipe(A));
        group.hold(Hold::MessagesFrom(HOLDER));
        group.run(Action::ForceRecovery(B));
        group.run(Action::ReportHolderFailure(B));
        group.release(Hold::MessagesFrom(HOLDER));
        assert!(group.is_leader(B) && group.get_replica(B).get_log().contains(protected), "{next_holder:?}");
    }
}

#[test]
fn former_holder_keeps_its_tail_until_the_backfill_has_ended() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    for _ in 0..2 {
        assert_eq!(free_space(&mut group), 1);
        group.run(Action::Backfill(A));
    }
    assert_eq!(free_space(&mut group), 0);
}

#[test]
fn tail_that_is_not_retained_is_trimmed_only_while_its_leader_runs() {
    let (trim, wipe) = (Action::Holder(HOLDER, HolderAction::Trim), Action::Wipe(A));
    for (actions, expected) in [([trim, wipe], TailCheckResult::Gap), ([wipe, trim], TailCheckResult::Complete)] {
        let mut group = TestGroup::start_tail_epoch_with_space(Repair, TailSpace::Low);
        group.assert_commits(A);
        actions.into_iter().for_each(|action| group.run(action));
        group.campaign_alone(B);
        assert_eq!(group.get_replica(B).get_tail_check().and_then(|check| check.result), Some(expected));
        group.run(Action::AllowTailFailover(B));
        assert_eq!(group.is_leader(B), expected == TailCheckResult::Complete);
    }
}

#[test]
fn holder_that_hears_the_leader_answers_the_peer_only_after_a_retirement() {
    for is_retired in [false, true] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.world.holders_hear_leaders = true;
        // The register keeps naming the first holder.
        group.hold(Hold::Requests(A));
        group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
        if is_retired {
            group.run(Action::Retire(A));
        }
        group.campaign_alone(B);
        // This repeats the request.
        group.run(Action::Holder(HOLDER, HolderAction::ResetLink(B)));
        assert_eq!(group.get_replica(B).get_awaited_holder().is_none(), is_retired);
    }
}

#[test]
fn leader_approves_the_deletion_of_a_tail_only_after_its_entries_are_on_two_disks() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    let holder = group.world.get_holder(HOLDER).holder.clone();
    let tail = holder.iterate_tails().next().unwrap();
    let is_approved = |group: &TestGroup| {
        group.get_replica(A).approve_tail_deletion(tail.key.tail_id, tail.stored.get_last_position()).is_some()
    };
    assert!(!is_approved(&group));
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    for _ in 0..2 {
        assert!(!is_approved(&group));
        group.run(Action::Backfill(A));
    }
    assert!(is_approved(&group));
}

#[test]
fn forced_recovery_does_not_wait_for_a_tail_of_an_earlier_epoch_than_its_log() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    assert!(group.world.get_holder(HOLDER).disk.values().all(|tail| tail.stored.state.is_retained));
    group.hold(Hold::MessagesFrom(HOLDER));
    group.run(Action::Retire(B));
    group.run(Action::ForceRecovery(A));
    group.assert_solo(A);
}

#[test]
fn query_deletes_a_tail_after_a_forced_recovery_only_if_that_has_kept_its_commands() {
    for (is_tail_appended, expected_tail_count) in [(true, 0), (false, 1)] {
        // No recovery waits for a tail that is not retained.
        let mut group = TestGroup::start_tail_epoch_with_space(Repair, TailSpace::Low);
        group.run(Action::Append(A));
        group.run(Action::Wipe(A));
        group.run(Action::SetHolder { node: B, holder: None });
        if !is_tail_appended {
            group.hold(Hold::MessagesFrom(HOLDER));
        }
        group.run(Action::ForceRecovery(B));
        group.run(Action::ReportHolderFailure(B));
        group.release(Hold::MessagesFrom(HOLDER));
        group.run(Action::Holder(HOLDER, HolderAction::ReadRegister));
        assert_eq!(group.world.get_holder(HOLDER).disk.len(), 1, "the group has one copy");
        group.replace_peer(B, C);
        group.assert_paired(B);
        group.run(Action::Holder(HOLDER, HolderAction::ReadRegister));
        assert_eq!(group.world.get_holder(HOLDER).disk.len(), expected_tail_count);
    }
}

#[test]
fn retained_tail_outlives_a_rejoin_until_the_leader_has_answered_its_query() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.connect_and_pair(A, B);
    group.assert_paired(A);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.run(Action::Holder(HOLDER, HolderAction::ReadRegister));
    assert_eq!(group.world.get_holder(HOLDER).disk.len(), 1);
    group.release(Hold::MessagesFrom(HOLDER));
    assert_eq!(group.world.get_holder(HOLDER).disk.len(), 0);
}
