//! Crashes, reboots and disks that come back old (R10).

use twinlog_consensus::{BlockedReason, DiskCheckResult, PeerHealth, Verification};
use twinlog_model::{Action, RestartKind};

use crate::test_group::{A, B, C, Hold, TestGroup};

#[test]
fn process_restart_needs_no_witness() {
    let mut group = TestGroup::start_paired();
    for node in [A, B] {
        group.hold(Hold::Requests(node));
        group.restart(node, RestartKind::Crash);
    }
    group.run(Action::Connect(A, B));
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    group.assert_commits(B);
}

#[test]
fn lone_survivor_returns_by_itself_after_a_power_loss() {
    let mut group = TestGroup::start_solo();
    group.restart(A, RestartKind::Reboot);
    group.restart(B, RestartKind::Reboot);
    group.campaign_alone(B);
    group.assert_serves_nothing(B);
    group.campaign_alone(A);
    group.assert_solo(A);
    group.connect_and_pair(A, B);
    group.assert_paired(A);
}

#[test]
fn rebooted_member_of_a_pair_waits_for_its_peer_and_the_witness() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Requests(B));
    group.restart(A, RestartKind::Reboot);
    group.restart(B, RestartKind::Reboot);
    group.campaign_alone(A);
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::Unverified));
    group.run(Action::Connect(A, B));
    assert_eq!(group.get_blocked_reason(B), Some(BlockedReason::RegisterNotRead));
    group.assert_serves_nothing(A);
    group.release(Hold::Requests(B));
    group.assert_paired(A);
}

#[test]
fn process_restart_does_not_verify_a_rebooted_replica() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Requests(B));
    group.restart(B, RestartKind::Reboot);
    group.restart(B, RestartKind::Crash);
    assert_eq!(group.get_status(B).verification, Verification::Unverified);
}

#[test]
fn survivor_on_a_copy_from_before_its_fence_neither_votes_nor_campaigns() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(A));
    group.run(Action::Fence(A));
    group.run(Action::Disconnect(A, B));
    group.assert_solo(A);
    group.restart(A, RestartKind::OldDisk);
    group.run(Action::Connect(A, B));
    for node in [A, B] {
        group.campaign_alone(node);
        group.assert_serves_nothing(node);
    }
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::RolledBack));
}

#[test]
fn old_copy_and_replaced_peer_do_not_elect_each_other() {
    for candidate in [A, B] {
        let mut group = TestGroup::start_paired();
        group.run(Action::BackUpDisk(A));
        group.cut_and_fence(A, B);
        group.replace_peer(A, C);
        group.assert_paired(A);
        group.restart(A, RestartKind::OldDisk);
        group.run(Action::Connect(A, B));
        group.run(Action::Campaign(candidate, PeerHealth::Healthy));
        assert!(!group.is_leader(A) && !group.is_leader(B));
    }
}

#[test]
fn winner_of_a_term_that_comes_back_old_grants_no_vote_in_that_term() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(A));
    // Term 2 gets no leader, so both replicas vote for themselves before they ask the witness.
    group.restart(A, RestartKind::Crash);
    group.run(Action::Connect(A, B));
    group.hold(Hold::Flushes(B));
    group.run(Action::Campaign(A, PeerHealth::Healthy));
    group.restart(A, RestartKind::Crash);
    group.release(Hold::Flushes(B));
    for node in [B, A] {
        group.hold(Hold::Requests(node));
        group.campaign_alone(node);
        group.run(Action::ExecuteCall(node));
    }
    group.hold(Hold::Flushes(A));
    group.run(Action::ExecuteCall(A));
    assert_eq!((group.is_leader(A), group.get_term(A), group.get_term(B)), (true, 3, 3));

    group.restart(A, RestartKind::OldDisk);
    group.release(Hold::Flushes(A));
    group.release(Hold::Requests(A));
    group.run(Action::Connect(A, B));
    assert!(!group.is_leader(B));
}

#[test]
fn unflushed_entries_win_no_election() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(B));
    group.assert_commits(A);
    group.restart(B, RestartKind::OldDisk);
    group.hold(Hold::Flushes(B));
    group.run(Action::Connect(A, B));
    assert_eq!(group.get_replica(B).get_log(), group.get_replica(A).get_log());
    group.restart(A, RestartKind::Crash);
    group.run(Action::Connect(A, B));
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    assert!(!group.is_leader(B));

    group.restart(B, RestartKind::Crash);
    group.release(Hold::Flushes(B));
    group.campaign_alone(B);
    assert_eq!(group.get_blocked_reason(B), Some(BlockedReason::Unverified));
}

#[test]
fn replica_is_not_verified_without_an_entry_that_it_acknowledged_before_the_rollback() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(B));
    group.hold(Hold::AcknowledgementsFrom(B));
    assert!(!group.try_commit(A));
    group.restart(B, RestartKind::OldDisk);
    group.hold(Hold::AppendsFrom(A));
    group.run(Action::Connect(A, B));
    assert_eq!(group.get_status(B).verification, Verification::Unverified);
    group.campaign_alone(B);
    assert!(!group.is_leader(B));

    let expected_commit_index = group.get_replica(A).get_commit_index();
    group.release(Hold::AcknowledgementsFrom(B));
    assert_eq!(group.get_replica(A).get_commit_index(), expected_commit_index);
}

#[test]
fn leader_refills_a_follower_that_comes_back_old() {
    for kind in [RestartKind::OldDisk, RestartKind::DetectedOldDisk] {
        let mut group = TestGroup::start_paired();
        group.run(Action::BackUpDisk(B));
        group.assert_commits(A);
        group.restart(B, kind);
        group.campaign_alone(B);
        group.assert_serves_nothing(B);
        group.run(Action::Connect(A, B));
        group.assert_paired(A);
        assert_eq!(group.get_status(B).verification, Verification::Verified);
    }
}

#[test]
fn follower_replaces_a_leader_that_comes_back_old() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpDisk(A));
    group.assert_commits(A);
    group.restart(A, RestartKind::OldDisk);
    group.run(Action::Connect(A, B));
    group.run(Action::Campaign(A, PeerHealth::Healthy));
    group.assert_paired(B);
}

#[test]
fn follower_stops_following_a_leader_that_comes_back_with_a_lower_term() {
    let mut group = TestGroup::start();
    group.run(Action::BackUpDisk(A));
    group.run(Action::Campaign(A, PeerHealth::Healthy));
    group.restart(A, RestartKind::DetectedOldDisk);
    group.run(Action::Connect(A, B));
    assert_eq!(group.get_status(B).leader, None);
}

#[test]
fn empty_disk_does_not_inherit_the_progress_of_its_predecessor() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Connect(A, B));
    group.hold(Hold::AcknowledgementsFrom(B));
    group.assert_solo(A);
    group.run(Action::Wipe(B));
    group.run(Action::Connect(A, B));
    group.release(Hold::AcknowledgementsFrom(B));
    assert_eq!(group.get_replica(A).get_two_copy_index().0, 0);

    group.hold(Hold::AppendsFrom(A));
    group.run(Action::SetLearner { leader: A, learner: Some(B) });
    group.restart(A, RestartKind::Crash);
    group.campaign_alone(B);
    group.assert_serves_nothing(B);
    group.campaign_alone(A);
    group.release(Hold::AppendsFrom(A));
    group.replace_peer(A, B);
    group.assert_paired(A);
}

/// R10's first limit. It shows that the model has to exclude this fault, and that its checks notice the loss.
#[test]
fn survivor_on_a_copy_from_within_its_solo_epoch_is_not_detected() {
    let mut group = TestGroup::start_solo();
    group.run(Action::BackUpDisk(A));
    group.run(Action::Connect(A, B));
    group.assert_solo(A);
    group.assert_solo(A);
    group.restart(A, RestartKind::OldDisk);

    group.world.apply_action(Action::Campaign(A, PeerHealth::Failed)).unwrap();
    let violation = group.world.settle(|_, _| true).unwrap_err();
    assert!(violation.starts_with("leader completeness"), "{violation}");
}

#[test]
#[ignore = "expected failure: survivor_reverted_after_unrecorded_rejoin"]
fn survivor_on_a_copy_from_before_its_vote_does_not_win_the_same_term() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Connect(A, B));
    group.run(Action::BackUpDisk(A));
    group.restart(A, RestartKind::Crash);
    group.hold(Hold::Requests(B));
    group.run(Action::Connect(A, B));
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    group.assert_commits(B);
    group.restart(A, RestartKind::OldDisk);
    group.campaign_alone(A);
    assert!(!group.is_leader(A));
}

/// The disk that returns is the original, which had voted when an old copy took its place and followed the winner.
#[test]
fn displaced_survivor_resumes_only_if_it_has_not_voted_for_its_peer() {
    for has_voted in [false, true] {
        let mut group = TestGroup::start_solo();
        group.run(Action::Connect(A, B));
        group.restart(A, RestartKind::Crash);
        group.hold(Hold::Requests(B));
        if has_voted {
            group.hold(Hold::AppendsFrom(B));
            group.run(Action::Connect(A, B));
            group.run(Action::Campaign(B, PeerHealth::Healthy));
            group.run(Action::BackUpDisk(A));
            group.release(Hold::AppendsFrom(B));
            group.assert_commits(B);
            group.restart(A, RestartKind::OldDisk);
        }
        group.run(Action::InvalidateDisk(A, DiskCheckResult::Displaced));
        group.campaign_alone(A);
        assert_eq!(group.is_leader(A), !has_voted);
    }
}

/// This is why a group waits for the witness after a reboot, even if both replicas reach each other.
#[test]
fn only_the_register_tells_a_rebooted_follower_from_a_restored_survivor() {
    let [rebooted, restored] = [RestartKind::Reboot, RestartKind::OldDisk].map(|kind| {
        let mut group = TestGroup::start_paired();
        group.hold(Hold::Requests(A));
        group.run(Action::Disconnect(A, B));
        group.run(Action::BackUpDisk(B));
        if kind == RestartKind::OldDisk {
            group.campaign_alone(B);
            group.assert_solo(B);
        }
        group.hold(Hold::Requests(B));
        group.restart(B, kind);
        group.connect_and_pair(A, B);
        group.assert_serves_nothing(A);
        [A, B].map(|node| (group.get_replica(node).clone(), group.world.get_node(node).disk.clone()))
    });
    assert_eq!(rebooted, restored);
}
