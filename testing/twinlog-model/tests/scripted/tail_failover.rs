//! Replicas that an intact tail makes electable (T4, T5). The model checks that each has every committed entry.

use twinlog_consensus::{
    BlockedReason, DiskCheckResult, TailCheckResult,
    TailUse::{Repair, TailFailover},
};
use twinlog_model::{Action, HolderAction, RestartKind};

use crate::test_group::*;

#[test]
fn peer_takes_over_from_a_lost_survivor() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    group.assert_commits(A);
    group.run(Action::Wipe(A));
    group.restart_holder(RestartKind::Crash);
    group.campaign_alone(B);
    group.assert_solo(B);
}

#[test]
fn survivor_serves_nothing_after_a_tail_failover() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    group.campaign_alone(B);
    group.assert_solo(B);
    group.assert_serves_nothing(A);
}

#[test]
fn survivor_repairs_itself_on_a_copy_from_before_its_epoch() {
    for kind in [RestartKind::OldDisk, RestartKind::DetectedOldDisk] {
        let mut group = TestGroup::start_with_holders(3, TailFailover);
        group.run(Action::BackUpDisk(A));
        group.cut_and_fence(A, B);
        (0..2).for_each(|_| group.assert_commits(A));
        group.restart(A, kind);
        group.campaign_alone(A);
        group.assert_solo(A);
    }
}

#[test]
fn peer_takes_over_without_consent_only_if_it_has_every_command() {
    for (tail_use, has_solo_command, expected) in [(Repair, false, true), (Repair, true, false)] {
        let mut group = TestGroup::start_with_holders(3, tail_use);
        group.cut_and_fence(A, B);
        assert!(group.try_read(A) && (!has_solo_command || group.try_commit(A)));
        group.run(Action::Wipe(A));
        group.campaign_alone(B);
        assert_eq!(group.is_leader(B), expected, "{tail_use:?}, has_solo_command {has_solo_command}");
    }
}

#[test]
fn unverified_or_missing_tail_elects_no_peer() {
    for (kind, has_backup) in
        [(RestartKind::Reboot, false), (RestartKind::OldDisk, true), (RestartKind::OldDisk, false)]
    {
        let mut group = TestGroup::start_with_holders(3, TailFailover);
        group.run(Action::Fence(A));
        group.run(Action::Disconnect(A, B));
        if has_backup {
            group.run(Action::Holder(HOLDER, HolderAction::BackUpDisk));
        }
        group.assert_commits(A);
        group.restart_holder(kind);
        group.restart_holder(RestartKind::Crash);
        group.campaign_alone(B);
        assert!(matches!(group.get_blocked_reason(B), Some(BlockedReason::Fenced { .. })), "{kind:?}");
    }
}

#[test]
fn tail_that_starts_after_the_peers_log_does_not_elect_it() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    let to_peer = Hold::MessagesBetween { source: HOLDER, destination: B };
    group.hold(to_peer);
    group.campaign_alone(B);
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.assert_commits(A);
    group.run(Action::SetHolder { node: A, holder: Some(HOLDER) });
    group.release(to_peer);
    assert!(matches!(group.get_blocked_reason(B), Some(BlockedReason::Fenced { .. })));
}

#[test]
fn backfill_lets_the_peer_take_over_from_a_new_holder() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.assert_commits(A);
    (0..2).for_each(|_| group.run(Action::Backfill(A)));
    let leader = group.get_replica(A);
    assert_eq!(leader.get_holder_progress().unwrap().base_index, leader.get_replicated_index());
    group.run(Action::Wipe(A));
    group.run(Action::Holder(SECOND_HOLDER, HolderAction::Restart { kind: RestartKind::Crash, kept_write_count: 0 }));
    group.campaign_alone(B);
    group.assert_solo(B);
}

#[test]
fn prefill_lets_the_peer_take_over_from_a_new_holder_without_a_backfill() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    group.run(Action::Holder(SECOND_HOLDER, HolderAction::Prefill(A)));
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.run(Action::Wipe(A));
    group.campaign_alone(B);
    group.assert_solo(B);
}

#[test]
fn prefill_of_a_returned_holder_continues_its_earlier_tail() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    for action in [Action::Append(A), Action::SetHolder { node: A, holder: None }, Action::Append(A)] {
        group.run(action);
    }
    group.run(Action::Holder(HOLDER, HolderAction::Prefill(A)));
    group.run(Action::SetHolder { node: A, holder: Some(HOLDER) });
    group.run(Action::Wipe(A));
    group.campaign_alone(B);
    group.assert_solo(B);
}

#[test]
fn partly_filled_tail_does_not_elect_the_peer() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    let to_new_holder = Hold::MessagesBetween { source: A, destination: SECOND_HOLDER };
    group.hold(to_new_holder);
    group.restart(A, RestartKind::Reboot);
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.campaign_alone(A);
    group.assert_holder(Some(SECOND_HOLDER));
    group.run(group.list_held_actions(to_new_holder)[0]);
    group.campaign_alone(B);
    group.run(Action::ExpireDeadline(B));
    assert!(matches!(group.get_blocked_reason(B), Some(BlockedReason::Fenced { .. })));
}

#[test]
fn rolled_back_replica_does_not_use_its_peers_vote() {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.run(Action::Fence(A));
    group.hold(Hold::Requests(A));
    group.run(Action::PairWith { leader: A, follower: B });
    group.run(Action::BackUpDisk(A));
    group.restart(A, RestartKind::DetectedOldDisk);
    group.release(Hold::Requests(A));
    group.campaign_together();
    group.assert_solo(B);
}

#[test]
fn forced_recovery_of_the_peer_keeps_the_entries_of_the_tail() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    group.assert_commits(A);
    let expected_entries = group.world.get_node(A).disk.entries.clone();
    group.run(Action::Wipe(A));
    group.restart_holder(RestartKind::Reboot);
    group.run(Action::ForceRecovery(B));
    group.assert_solo(B);
    assert!(group.world.get_node(B).disk.entries.starts_with(&expected_entries));
}

#[test]
fn late_fence_of_a_restored_leader_does_not_elect_its_restored_peer() {
    for tail_use in [Repair, TailFailover] {
        let mut group = TestGroup::start_with_holders(3, tail_use);
        group.run(Action::BackUpDisk(A));
        group.run(Action::BackUpDisk(B));
        group.hold(Hold::Requests(A));
        group.cut_and_fence(A, B);
        group.restart(A, RestartKind::OldDisk);
        group.release(Hold::Requests(A));
        group.campaign_together();
        group.assert_paired(A);
        // The register now names an unreleased tail that lacks the commits of term 2.
        group.run(Action::ExecuteAbandonedWrite(0));
        group.assert_holder(Some(HOLDER));
        group.restart(B, RestartKind::OldDisk);
        group.campaign_alone(B);
        group.run(Action::ExpireDeadline(B));
        assert!(!group.is_leader(B), "{tail_use:?}");
    }
}

fn get_tail_result(group: &TestGroup) -> Option<TailCheckResult> {
    group.get_replica(B).get_tail_check()?.result
}

/// Returns a group whose holder has a backup of its memory from a tail without a command.
fn start_idle_tail_with_holder_backup() -> TestGroup {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.cut_and_fence(A, B);
    group.run(Action::Holder(HOLDER, HolderAction::BackUpMemory));
    group
}

#[test]
fn rebooted_or_restored_peer_takes_over_with_consent_and_in_the_same_generation() {
    for kind in [RestartKind::Crash, RestartKind::Reboot, RestartKind::DetectedOldDisk] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.run(Action::BackUpDisk(B));
        group.assert_commits(A);
        group.run(Action::Wipe(A));
        group.restart(B, kind);
        group.campaign_alone(B);
        assert_eq!((group.is_leader(B), get_tail_result(&group)), (false, Some(TailCheckResult::Complete)));
        group.run(Action::AllowTailFailover(B));
        group.assert_solo(B);
        assert_eq!(group.get_status(B).generation.0, 1);
    }
}

#[test]
fn consent_does_not_elect_the_peer_of_an_incomplete_tail() {
    let restart = |kind| HolderAction::Restart { kind, kept_write_count: 0 };
    for (fault, expected) in [
        (restart(RestartKind::Reboot), TailCheckResult::Unverified),
        (restart(RestartKind::OldDisk), TailCheckResult::Missing),
        (HolderAction::InvalidateDisk(DiskCheckResult::RolledBack), TailCheckResult::RolledBack),
        (HolderAction::InvalidateDisk(DiskCheckResult::Displaced), TailCheckResult::Unverified),
    ] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.assert_commits(A);
        group.run(Action::Wipe(A));
        group.run(Action::Holder(HOLDER, fault));
        group.campaign_alone(B);
        group.run(Action::AllowTailFailover(B));
        assert_eq!((group.is_leader(B), get_tail_result(&group)), (false, Some(expected)));
    }
}

#[test]
fn forced_recovery_appends_the_tail_that_the_campaign_has_left() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    let expected_entries = group.world.get_node(A).disk.entries.clone();
    group.run(Action::Wipe(A));
    group.restart_holder(RestartKind::Reboot);
    group.campaign_alone(B);
    group.run(Action::ForceRecovery(B));
    assert!(group.world.get_node(B).disk.entries.starts_with(&expected_entries));
}

#[test]
fn candidate_commits_only_the_committed_part_of_the_tail_before_its_election() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.assert_commits(A);
    let expected_index = group.get_replica(A).get_commit_index();
    group.hold(Hold::Flushes(A));
    group.run(Action::Append(A));
    group.run(Action::Wipe(A));
    group.campaign_alone(B);
    group.hold(Hold::Requests(B));
    group.run(Action::AllowTailFailover(B));
    assert_eq!((group.is_leader(B), group.get_replica(B).get_commit_index()), (false, expected_index));
}

#[test]
fn holder_that_is_reverted_to_a_tail_without_commands_elects_no_peer() {
    for is_restarted in [false, true] {
        let mut group = start_idle_tail_with_holder_backup();
        group.assert_commits(A);
        group.run(Action::Wipe(A));
        group.run(Action::Holder(HOLDER, HolderAction::SwapMemory));
        if is_restarted {
            group.restart_holder(RestartKind::Crash);
        }
        group.campaign_alone(B);
        group.run(Action::Holder(HOLDER, HolderAction::ResetLink(B)));
        assert_eq!((group.is_leader(B), get_tail_result(&group)), (false, Some(TailCheckResult::RolledBack)));
    }
}

#[test]
fn survivor_serves_nothing_once_a_clone_of_its_holder_has_elected_the_peer() {
    for call in [Action::Read(A), Action::Append(A)] {
        let mut group = start_idle_tail_with_holder_backup();
        let to_survivor = Hold::MessagesBetween { source: HOLDER, destination: A };
        group.hold(to_survivor);
        group.run(Action::Holder(HOLDER, HolderAction::SwapMemory));
        group.run(Action::SetHolder { node: B, holder: Some(SECOND_HOLDER) });
        group.campaign_alone(B);
        group.assert_solo(B);
        let get_progress =
            |group: &TestGroup| (group.get_replica(A).get_commit_index(), group.world.get_served_read_count());
        let (expected, clone_message_count) = (get_progress(&group), group.list_held_actions(to_survivor).len());
        group.run(Action::Holder(HOLDER, HolderAction::SwapMemory));
        group.run(call);
        while let Some(&delivery) = group.list_held_actions(to_survivor).get(clone_message_count) {
            group.run(delivery);
        }
        assert_eq!(get_progress(&group), expected);
        assert!(group.get_replica(A).get_holder_progress().unwrap().is_rejected);
    }
}

#[test]
fn survivor_that_restarts_during_its_repair_counts_no_second_copy() {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.run(Action::BackUpDisk(A));
    group.run(Action::Disconnect(A, B));
    group.run(Action::Append(A));
    group.run(Action::Fence(A));
    group.assert_commits(A);
    group.restart(A, RestartKind::OldDisk);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.campaign_alone(A);
    let peer_index = group.get_replica(B).get_log().get_last_index();
    while group.get_replica(A).get_log().get_last_index() == peer_index {
        group.deliver_newest_message(HOLDER);
    }
    // The entries of the paired epoch would otherwise stay in memory.
    assert!(group.get_replica(A).get_commit_index() > peer_index);
    group.restart(A, RestartKind::Crash);
    group.release(Hold::MessagesFrom(HOLDER));
    group.campaign_alone(A);
    group.assert_solo(A);
    assert!(group.get_replica(A).get_replicated_index() <= peer_index);
}

#[test]
fn reboot_of_the_holder_leaves_a_tail_complete_only_if_its_disk_has_the_close() {
    let [back_up, close] = [HolderAction::BackUpDisk, HolderAction::Close].map(|action| Action::Holder(HOLDER, action));
    for (actions, expects_tail_failover) in
        [([Action::Append(A), close, back_up], true), ([back_up, Action::Append(A), close], false)]
    {
        let mut group = TestGroup::start_tail_epoch(Repair);
        actions.into_iter().for_each(|action| group.run(action));
        group.restart_holder(RestartKind::OldDisk);
        group.run(Action::Wipe(A));
        group.campaign_alone(B);
        group.run(Action::AllowTailFailover(B));
        assert_eq!(group.is_leader(B), expects_tail_failover);
    }
}

#[test]
fn time_mark_needs_no_consent_unless_a_command_precedes_it_or_the_holder_is_reverted() {
    let (mark, fence) = (Action::AppendTimeMark(A), Action::Fence(A));
    let [back_up, revert] =
        [HolderAction::BackUpMemory, HolderAction::SwapMemory].map(|action| Action::Holder(HOLDER, action));
    for (actions, expects_tail_failover) in [
        (&[mark, fence][..], true),
        (&[fence, mark], true),
        (&[fence, mark, mark], true),
        (&[fence, back_up, mark, revert], false),
        (&[fence, mark, back_up, mark, revert], false),
        (&[fence, mark, Action::Append(A)], false),
        (&[fence, Action::Append(A), mark], false),
        (&[Action::Append(A), mark, fence], false),
    ] {
        let mut group = TestGroup::start_with_holders(2, Repair);
        group.run(Action::Disconnect(A, B));
        actions.iter().for_each(|action| group.run(*action));
        group.run(Action::Wipe(A));
        group.campaign_alone(B);
        assert_eq!(group.is_leader(B), expects_tail_failover, "{actions:?}");
    }
}

#[test]
fn first_command_waits_only_for_its_own_call_on_the_holders_record() {
    for earlier_action in [Action::Read(A), Action::AppendTimeMark(A)] {
        for (confirmed_call_index, expects_commit) in [(0, false), (1, true)] {
            let mut group = start_idle_tail_with_holder_backup();
            group.hold(Hold::Records(HOLDER));
            group.run(earlier_action);
            assert!(!group.try_commit(A));
            let calls = group.list_held_actions(Hold::Records(HOLDER));
            assert_eq!(calls.len(), 2, "after {earlier_action:?}");
            group.run(calls[confirmed_call_index]);
            let leader = group.get_replica(A);
            let has_committed = leader.get_commit_index() == leader.get_log().get_last_index();
            assert_eq!(has_committed, expects_commit, "call {confirmed_call_index} after {earlier_action:?}");
        }
    }
}

#[test]
fn read_does_not_wait_for_the_record_write_of_a_background_command() {
    let mut group = start_idle_tail_with_holder_backup();
    group.hold(Hold::Records(HOLDER));
    group.run(Action::AppendTimeMark(A));
    assert!(!group.try_read(A));
    let (expected_count, expected_index) =
        (group.world.get_served_read_count() + 1, group.get_replica(A).get_commit_index());
    group.run(group.list_held_actions(Hold::Records(HOLDER))[1]);
    assert_eq!(
        (group.world.get_served_read_count(), group.get_replica(A).get_commit_index()),
        (expected_count, expected_index)
    );
}

#[test]
fn reverted_survivor_that_a_tail_failover_deposes_replaces_its_unconfirmed_entry() {
    let mut group = TestGroup::start_tail_epoch(TailFailover);
    group.run(Action::BackUpMemory(A));
    group.assert_commits(A);
    group.hold(Hold::MessagesBetween { source: HOLDER, destination: A });
    group.run(Action::RevertMemory(A));
    group.run(Action::Append(A));
    group.campaign_alone(B);
    group.connect_and_pair(B, A);
    group.assert_paired(B);
}

/// The survivor keeps the first reply for its whole campaign, so only the peer can be elected.
#[test]
fn group_elects_a_leader_after_its_holder_has_started_on_an_old_copy_and_then_on_a_current_one() {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::Fence(A));
    group.run(Action::Disconnect(A, B));
    group.hold(Hold::Replies(B));
    group.campaign_alone(B);
    (0..2).for_each(|_| group.run(group.list_held_actions(Hold::Replies(B))[0]));
    group.run(Action::Holder(HOLDER, HolderAction::BackUpDisk));
    group.restart_holder(RestartKind::DetectedOldDisk);
    group.run(Action::Connect(A, B));
    group.release(Hold::Replies(B));
    group.campaign_alone(A);
    group.restart_holder(RestartKind::OldDisk);
    group.run(Action::CheckLiveness);
}
