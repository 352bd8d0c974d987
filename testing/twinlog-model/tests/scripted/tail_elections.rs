//! Elections after a tail epoch, on intact, restored and cloned disks (T3 to T5).

use twinlog_consensus::{BlockedReason, CommitMode, DiskCheckResult, PeerHealth, Role, TailSpace, TailUse::Repair};
use twinlog_model::{Action, HolderAction, NodeIndex, RestartKind};

use crate::test_group::*;

/// The process that keeps running after [`Action::StartClone`].
const ORIGINAL: NodeIndex = C;

/// Returns a group whose register still names the released tail, after a paired commit.
fn start_unrecorded_rejoin() -> TestGroup {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::BackUpDisk(A));
    group.hold(Hold::Requests(A));
    group.connect_and_pair(A, B);
    assert_eq!(group.get_status(A).commit_mode, Some(CommitMode::Paired));
    group.assert_commits(A);
    group
}

/// Returns a group in which a clone of the survivor leads, while the original has not heard of the close.
fn start_elected_clone() -> TestGroup {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::Fence(A));
    group.run(Action::BackUpDisk(A));
    group.run(Action::StartClone(A));
    group.hold(Hold::MessagesBetween { source: HOLDER, destination: ORIGINAL });
    group.campaign_alone(A);
    group.assert_solo(A);
    group
}

#[test]
fn rebooted_survivor_waits_for_its_holder_and_takes_the_entries_that_it_had_not_flushed() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::Flushes(A));
    (0..2).for_each(|_| group.run(Action::Append(A)));
    let expected_position = group.get_replica(A).get_log().get_last_position();
    group.restart(A, RestartKind::Reboot);
    group.release(Hold::Flushes(A));
    group.restart_holder(RestartKind::Reboot);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.campaign_together();
    group.run(Action::ReportHolderFailure(A));
    assert!(matches!(group.get_blocked_reason(A), Some(BlockedReason::AwaitingHolder { .. })));
    group.release(Hold::MessagesFrom(HOLDER));
    group.assert_solo(A);
    assert!(group.get_replica(A).get_log().contains(expected_position));
}

#[test]
fn restored_survivor_is_not_elected_alone_or_by_its_peer_if_its_tail_is_trimmed() {
    for kind in [RestartKind::OldDisk, RestartKind::OldDiskWithMarker] {
        for campaign in [TestGroup::campaign_together, |group: &mut TestGroup| group.campaign_alone(A)] {
            let mut group = TestGroup::start_tail_epoch_with_space(Repair, TailSpace::Low);
            group.assert_commits(A);
            group.run(Action::Holder(HOLDER, HolderAction::Trim));
            group.restart(A, kind);
            campaign(&mut group);
            assert_eq!((group.get_blocked_reason(A), group.is_leader(B)), (Some(BlockedReason::RolledBack), false));
        }
    }
}

#[test]
fn clone_with_a_restart_marker_is_not_elected_without_the_holder() {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.cut_and_fence(A, B);
    group.run(Action::BackUpDisk(A));
    group.assert_commits(A);
    group.run(Action::StartClone(A));
    group.hold(Hold::MessagesBetween { source: A, destination: HOLDER });
    group.campaign_alone(A);
    group.run(Action::ReportHolderFailure(A));
    assert!(matches!(group.get_blocked_reason(A), Some(BlockedReason::AwaitingHolder { .. })));
    group.assert_commits(ORIGINAL);
}

#[test]
fn released_tail_does_not_support_a_copy_with_a_restart_marker() {
    let mut group = start_unrecorded_rejoin();
    group.restart(A, RestartKind::OldDiskWithMarker);
    group.release(Hold::Requests(A));
    group.campaign_alone(A);
    assert!(!group.is_leader(A));
    group.campaign_together();
    group.assert_paired(B);
}

#[test]
fn holder_that_is_known_to_have_lost_its_tail_supports_no_unverified_survivor() {
    let restore = HolderAction::Restart { kind: RestartKind::DetectedOldDisk, kept_write_count: 0 };
    for fault in [HolderAction::Wipe, restore] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.restart(A, RestartKind::OldDisk);
        group.run(Action::Holder(HOLDER, fault));
        group.campaign_alone(A);
        group.campaign_together();
        assert!(!group.is_leader(A));
    }
}

#[test]
fn displaced_holder_supports_the_survivor_and_a_rolled_back_one_does_not() {
    for (verdict, expected) in [(DiskCheckResult::Displaced, true), (DiskCheckResult::RolledBack, false)] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.restart(A, RestartKind::Reboot);
        group.run(Action::Holder(HOLDER, HolderAction::InvalidateDisk(verdict)));
        group.campaign_alone(A);
        assert_eq!(group.try_commit(A), expected, "{verdict:?}");
    }
}

#[test]
fn term_of_a_tail_bound_leader_starts_solo() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.restart(A, RestartKind::Crash);
    group.campaign_together();
    group.assert_solo(A);
    let runs = group.get_replica(B).get_log().get_runs();
    assert!(runs.iter().find(|run| run.epoch.term.0 > 1).unwrap().start.is_solo);
}

#[test]
fn epoch_without_a_holder_stays_tail_bound() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::Requests(A));
    group.run(Action::SetHolder { node: A, holder: None });
    group.restart(A, RestartKind::Crash);
    group.campaign_together();
    assert!(!group.is_leader(A));
    group.release(Hold::Requests(A));
    group.assert_solo(A);
}

#[test]
fn released_tail_does_not_support_a_restored_survivor_and_the_peer_takes_over() {
    let mut group = start_unrecorded_rejoin();
    group.run(Action::Holder(HOLDER, HolderAction::ReadRegister));
    group.restart_holder(RestartKind::Crash);
    group.restart(A, RestartKind::OldDisk);
    group.release(Hold::Requests(A));
    group.campaign_alone(A);
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::Unverified));
    group.campaign_together();
    group.assert_paired(B);
}

#[test]
fn survivor_of_a_released_tail_gets_the_vote_of_a_peer_with_a_longer_log() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::Connect(A, B));
    let to_holder = Hold::MessagesBetween { source: A, destination: HOLDER };
    [Hold::Flushes(A), Hold::Flushes(B), Hold::MessagesFrom(HOLDER)].into_iter().for_each(|hold| group.hold(hold));
    group.run(Action::PairWith { leader: A, follower: B });
    group.hold(to_holder);
    group.run(Action::Append(A));
    group.release(Hold::MessagesFrom(HOLDER));
    group.restart(A, RestartKind::Reboot);
    group.run(Action::Restart { node: B, kind: RestartKind::Reboot, kept_write_count: 1 });
    group.restart_holder(RestartKind::Reboot);
    [Hold::Flushes(A), Hold::Flushes(B), to_holder].into_iter().for_each(|hold| group.release(hold));
    assert!(group.get_replica(A).get_log().get_last_index() < group.get_replica(B).get_log().get_last_index());
    group.campaign_together();
    group.assert_solo(A);
}

#[test]
fn original_neither_commits_nor_releases_beside_its_elected_clone() {
    for deletes_tail in [false, true] {
        let mut group = start_elected_clone();
        if deletes_tail {
            group.run(Action::Holder(HOLDER, HolderAction::ReadRegister));
        }
        group.run(Action::Append(ORIGINAL));
        group.run(Action::PairWith { leader: ORIGINAL, follower: B });
        group.release(Hold::MessagesBetween { source: HOLDER, destination: ORIGINAL });
        group.assert_serves_nothing(ORIGINAL);
        assert_eq!(group.get_status(ORIGINAL).commit_mode, Some(CommitMode::Solo));
    }
}

#[test]
fn forced_recovery_goes_on_without_a_failed_holder() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::Wipe(A));
    group.run(Action::Holder(HOLDER, HolderAction::Wipe));
    group.run(Action::ForceRecovery(B));
    assert_eq!(group.get_blocked_reason(B), Some(BlockedReason::RecoveryInProgress));
    group.run(Action::ReportHolderFailure(B));
    group.assert_solo(B);
}

#[test]
fn peer_backs_off_while_the_survivor_has_its_vote_and_waits_for_the_holder() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.restart(A, RestartKind::Reboot);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.campaign_together();
    group.take_call_count();
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    assert_eq!((group.take_call_count(), group.get_status(B).role), (0, Role::Candidate));
    group.release(Hold::MessagesFrom(HOLDER));
    group.assert_solo(A);
}
