//! Defects that the random walks and the simulation found. `journal/bugs/failover/twinlog-consensus.md` describes each.

use twinlog_consensus::{BlockedReason, PeerHealth, StopReason, TailUse::Repair};
use twinlog_model::{Action, RestartKind};

use crate::test_group::{A, B, C, HOLDER, Hold, TestGroup};

#[test]
fn restart_after_a_forced_recovery_reports_no_second_copy() {
    let mut group = TestGroup::start_paired();
    group.run(Action::Wipe(A));
    group.hold(Hold::Requests(B));
    for action in [Action::ForceRecovery(B), Action::ExecuteCall(B), Action::ExecuteCall(B)] {
        group.run(action);
    }
    group.restart(B, RestartKind::Crash);
    assert_eq!((group.get_status(B).generation.0, group.get_replica(B).get_two_copy_index().0), (2, 0));
}

#[test]
fn new_link_reports_no_commit_while_a_snapshot_is_being_installed() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Compact(A));
    group.run(Action::Connect(A, B));
    group.hold(Hold::Flushes(B));
    group.run(Action::SendSnapshot { leader: A, follower: B });
    group.run(Action::Wipe(A));
    assert_eq!(group.world.apply_action(Action::Connect(A, B)), Ok(()));
}

#[test]
fn retired_replica_is_not_recovered_after_a_later_generation() {
    let mut group = TestGroup::start_solo();
    for action in [Action::Retire(A), Action::ForceRecovery(B), Action::Retire(B), Action::EmptyStore] {
        group.run(action);
    }
    group.run(Action::ForceRecovery(A));
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::Stopped(StopReason::Retired)));
}

#[test]
fn reordered_synchronization_requests_are_answered() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Flushes(B));
    group.run(Action::Append(A));
    group.hold(Hold::MessagesFrom(A));
    group.run(Action::Connect(A, B));
    group.deliver_newest_message(A);
    group.release(Hold::MessagesFrom(A));
    group.release(Hold::Flushes(B));
    group.assert_paired(A);
}

#[test]
fn late_unavailable_message_does_not_end_replication() {
    let mut group = TestGroup::start_solo();
    group.hold(Hold::Requests(B));
    group.hold(Hold::MessagesFrom(B));
    group.restart(B, RestartKind::Reboot);
    group.run(Action::Connect(A, B));
    group.release(Hold::Requests(B));
    group.deliver_newest_message(B);
    group.deliver_newest_message(B);
    group.release(Hold::MessagesFrom(B));
    group.run(Action::PairWith { leader: A, follower: B });
    group.assert_paired(A);
}

#[test]
fn verification_that_overtakes_a_synchronization_is_repeated() {
    let mut group = TestGroup::start_paired();
    group.restart(B, RestartKind::Reboot);
    group.run(Action::Append(A));
    group.hold(Hold::Flushes(B));
    group.run(Action::Connect(A, B));
    group.run(Action::Connect(A, B));
    group.hold(Hold::MessagesFrom(B));
    group.release(Hold::Flushes(B));
    group.deliver_newest_message(B);
    group.release(Hold::MessagesFrom(B));
    group.assert_paired(A);
}

#[test]
fn acknowledgement_that_overtakes_a_synchronization_is_repeated() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::AppendsFrom(A));
    group.run(Action::Append(A));
    group.hold(Hold::MessagesFrom(B));
    group.hold(Hold::MessagesFrom(A));
    group.run(Action::Connect(A, B));
    group.deliver_newest_message(B);
    group.release(Hold::MessagesFrom(A));
    group.release(Hold::AppendsFrom(A));
    group.deliver_newest_message(B);
    group.release(Hold::MessagesFrom(B));
    assert_eq!(group.get_replica(A).get_commit_index(), group.get_replica(A).get_log().get_last_index());
}

#[test]
fn new_subterm_does_not_end_the_rereading_of_an_invalid_register() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpStore);

    group.run(Action::EmptyStore);
    group.cut_and_fence(A, B);
    group.run(Action::RestoreStore);
    group.connect_and_pair(A, B);
    group.assert_paired(A);
}

#[test]
fn campaign_against_a_failed_leader_ends_when_it_is_healthy_again() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Requests(B));
    group.campaign_alone(B);
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    assert_eq!(group.get_status(B).leader, group.get_status(A).leader);
}

#[test]
fn candidate_turns_to_the_witness_if_its_peer_is_in_an_older_generation() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(A));
    group.run(Action::Wipe(B));
    group.run(Action::ForceRecovery(A));
    group.replace_peer(A, B);
    group.restart(A, RestartKind::DetectedOldDisk);
    group.run(Action::Connect(A, B));
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    group.assert_solo(B);
}

#[test]
fn old_replica_keeps_acknowledging_a_leader_that_it_has_suspected() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(B));
    group.assert_commits(A);
    group.restart(B, RestartKind::DetectedOldDisk);
    group.hold(Hold::Flushes(B));
    group.run(Action::Connect(A, B));
    group.campaign_alone(B);
    group.release(Hold::Flushes(B));
    group.assert_paired(A);
}

#[test]
fn rebooted_leader_notices_that_its_fence_has_landed_late() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Requests(A));
    group.cut_and_fence(A, B);
    group.restart(A, RestartKind::Reboot);
    group.release(Hold::Requests(A));
    group.campaign_alone(A);
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::Unverified));
    group.run(Action::ExecuteAbandonedWrite(0));
    group.run(Action::ExpireDeadline(A));
    group.assert_solo(A);
}

#[test]
fn late_messages_of_an_ended_process_do_not_confirm_it_as_leader() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::MessagesFrom(A));
    group.run(Action::Append(A));
    group.run(Action::Connect(A, B));
    group.restart(A, RestartKind::Crash);
    group.run(Action::Connect(A, B));
    group.deliver_newest_message(A);
    group.release(Hold::MessagesFrom(A));
    assert_eq!(group.get_status(B).leader, None);
}

#[test]
fn repeated_vote_request_is_answered_without_another_flush() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Flushes(A));
    group.run(Action::Handover(A));
    group.run(Action::Disconnect(A, B));
    group.run(Action::Flush(A));
    assert!(!group.is_leader(A) && !group.is_leader(B));
    group.run(Action::Connect(A, B));
    assert!(group.is_leader(B));
}

#[test]
fn crash_in_a_tail_recovery_does_not_count_its_entries_as_replicated() {
    for is_flushed in [false, true] {
        let mut group = TestGroup::start_with_holders(2, Repair);
        let peer_index = group.get_replica(B).get_log().get_last_index();
        for action in
            [Action::Disconnect(A, B), Action::Append(A), Action::BackUpDisk(A), Action::Fence(A), Action::Append(A)]
        {
            group.run(action);
        }
        group.restart(A, RestartKind::DetectedOldDisk);
        group.hold(Hold::MessagesFrom(HOLDER));
        group.campaign_alone(A);
        group.hold(Hold::Flushes(A));
        (0..2).for_each(|_| group.deliver_newest_message(HOLDER));
        if is_flushed {
            group.run(Action::Flush(A));
            assert!(group.get_replica(A).get_commit_index() > peer_index);
        }
        group.restart(A, RestartKind::Crash);
        assert!(group.get_replica(A).get_replicated_index() <= peer_index);
    }
}

/// Returns a group that has committed in term 2, after which a fence has landed that A had forgotten in a restore.
/// `backup_step` is the step before which A's disk is copied again.
fn start_forgotten_fence(backup_step: usize) -> TestGroup {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::BackUpDisk(A));
    group.hold(Hold::Requests(A));
    group.cut_and_fence(A, B);
    group.restart(A, RestartKind::OldDisk);
    group.release(Hold::Requests(A));
    for (step, run_step) in
        [TestGroup::campaign_together, |group: &mut TestGroup| group.assert_paired(A)].into_iter().enumerate()
    {
        if step == backup_step {
            group.run(Action::BackUpDisk(A));
        }
        run_step(&mut group);
    }
    group.run(Action::ExecuteAbandonedWrite(0));
    group.assert_holder(Some(HOLDER));
    group
}

#[test]
fn tail_of_a_forgotten_fence_does_not_elect_its_leader_after_a_second_restore() {
    for backup_step in [0, 1] {
        let mut group = start_forgotten_fence(backup_step);
        group.restart(A, RestartKind::OldDisk);
        group.campaign_alone(A);
        group.run(Action::ExpireDeadline(A));
        assert!(!group.is_leader(A), "backup_step {backup_step}");
        group.campaign_together();
        group.assert_commits(B);
    }
}

#[test]
fn tail_recovery_can_replace_entries_that_a_later_leader_has_sent() {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::BackUpDisk(B));
    group.run(Action::Disconnect(A, B));
    (0..4).for_each(|_| group.run(Action::Append(A)));
    group.hold(Hold::Requests(B));
    group.campaign_alone(B);
    (0..2).for_each(|_| group.run(Action::ExecuteCall(B)));
    group.restart(B, RestartKind::OldDisk);
    group.release(Hold::Requests(B));
    group.hold(Hold::AppendsFrom(A));
    group.hold(Hold::Requests(A));
    group.campaign_together();
    (0..3).for_each(|_| group.run(group.list_held_actions(Hold::AppendsFrom(A))[0]));
    group.run(Action::ExecuteAbandonedWrite(0));
    (0..2).for_each(|_| group.campaign_alone(B));
    assert_eq!(group.get_replica(B).get_log().get_last_position().epoch, group.get_register().last_epoch);
}

#[test]
fn survivor_of_a_released_tail_asks_again_for_a_vote_that_it_could_not_use_without_a_register() {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.hold(Hold::Requests(A));
    group.run(Action::Fence(A));
    group.hold(Hold::Flushes(A));
    group.hold(Hold::AppendsFrom(A));
    group.run(Action::PairWith { leader: A, follower: B });
    group.restart(A, RestartKind::Crash);
    group.release(Hold::Requests(A));
    group.campaign_alone(A);
    for action in [Action::StartNewStore, Action::SwitchStore(A), Action::SwitchStore(B), Action::Connect(A, B)] {
        group.run(action);
    }
    group.release(Hold::Flushes(A));
    for action in
        [Action::ReportLog(A), Action::ReportLog(B), Action::CreateRegister(B, A), Action::ExecuteAbandonedWrite(0)]
    {
        group.run(action);
    }
    (0..2).for_each(|_| group.run(Action::ExpireDeadline(A)));
    group.assert_solo(A);
}

#[test]
fn learner_whose_disk_is_invalidated_before_its_reply_arrives_synchronizes_again() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::MessagesFrom(C));
    group.run(Action::SetLearner { leader: A, learner: Some(C) });
    // The learner has read its register, and asks for the synchronization that it had refused.
    (0..2).for_each(|_| group.run(group.list_held_actions(Hold::MessagesFrom(C))[0]));
    group.run(Action::InvalidateDisk(C, twinlog_consensus::DiskCheckResult::RolledBack));
    // Every later message overtakes the reply.
    let held_actions = group.list_held_actions(Hold::MessagesFrom(C));
    held_actions.into_iter().rev().for_each(|action| group.world.apply_action(action).unwrap());
    group.release(Hold::MessagesFrom(C));
    assert_eq!(group.get_status(C).verification, twinlog_consensus::Verification::Verified);
}
