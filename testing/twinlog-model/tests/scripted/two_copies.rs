//! When a leader reports two copies (R7).

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, PeerHealth, TwoCopyStatus};
use twinlog_model::{Action, NodeIndex, RestartKind};

use crate::test_group::*;

/// Commits an entry at `leader`, and returns its number of copies.
#[track_caller]
fn commit_entry(group: &mut TestGroup, leader: NodeIndex) -> u32 {
    assert!(group.try_commit(leader));
    let replica = group.get_replica(leader);
    if replica.get_two_copy_index() == replica.get_commit_index() { 2 } else { 1 }
}

/// Crashes A, and elects B by A's vote while neither reaches the store.
fn elect_peer_without_store(group: &mut TestGroup) {
    group.hold(Hold::Requests(A));
    group.hold(Hold::Requests(B));
    group.restart(A, RestartKind::Crash);
    group.run(Action::Connect(A, B));
    group.run(Action::Campaign(B, PeerHealth::Healthy));
}

#[test]
fn rejoin_has_two_copies_once_the_register_names_the_pair() {
    let mut group = TestGroup::start_solo();
    group.hold(Hold::Requests(A));
    group.connect_and_pair(A, B);
    assert_eq!(commit_entry(&mut group, A), 1);
    group.release(Hold::Requests(A));
    assert_eq!(commit_entry(&mut group, A), 2);
}

#[test]
fn successor_of_an_unrecorded_rejoin_has_one_copy() {
    let mut group = TestGroup::start_solo();
    group.hold(Hold::Requests(A));
    group.connect_and_pair(A, B);
    elect_peer_without_store(&mut group);
    assert_eq!(commit_entry(&mut group, B), 1);
    group.release(Hold::Requests(B));
    assert_eq!(commit_entry(&mut group, B), 2);
}

#[test]
fn successor_of_a_recorded_rejoin_has_two_copies_without_the_store() {
    let mut group = TestGroup::start_solo();
    group.connect_and_pair(A, B);
    group.assert_paired(A);
    group.run(Action::Compact(B));
    elect_peer_without_store(&mut group);
    assert_eq!(commit_entry(&mut group, B), 2);
}

#[test]
fn move_fences_only_directly_after_a_reply_of_the_store() {
    let mut group = TestGroup::start();
    group.world.now = MonotonicTime(0);
    group.run(Action::Campaign(A, PeerHealth::Healthy));
    let now = MonotonicTime(0) + Duration::from_secs(1);
    group.world.now = now;
    group.hold(Hold::Requests(A));
    group.replace_peer(A, C);
    assert_eq!(commit_entry(&mut group, A), 2);

    group.release(Hold::Requests(A));
    group.hold(Hold::Replies(A));
    group.run(Action::PairWith { leader: A, follower: C });
    group.hold(Hold::AcknowledgementsFrom(C));
    group.release(Hold::Replies(A));
    let expected_status = TwoCopyStatus::AwaitingRegister { move_ended_at: Some(now), fence_cancelled_at: None };
    assert_eq!(group.get_replica(A).get_two_copy_status(), expected_status);
}

#[test]
fn restarted_leader_remembers_that_its_peer_has_lost_entries() {
    let old_disk = Action::Restart { node: B, kind: RestartKind::DetectedOldDisk, kept_write_count: 0 };
    for (loss, expected_index) in [(Action::Wipe(B), 0), (old_disk, 1)] {
        let mut group = TestGroup::start();
        group.run(Action::Campaign(A, PeerHealth::Healthy));
        group.run(Action::BackUpDisk(B));
        assert_eq!(commit_entry(&mut group, A), 2);
        group.cut_and_fence(A, B);
        group.run(loss);
        group.hold(Hold::AppendsFrom(A));
        group.run(Action::Connect(A, B));
        for _ in 0..2 {
            group.restart(A, RestartKind::Crash);
            group.campaign_alone(A);
            group.assert_solo(A);
            assert_eq!(group.get_replica(A).get_two_copy_index().0, expected_index);
        }
    }
}

#[test]
fn repeated_cancellations_do_not_prolong_the_wait_of_replies() {
    let mut group = TestGroup::start_paired();
    for first_time in [10, 20] {
        group.hold(Hold::Requests(A));
        for time in first_time..first_time + 2 {
            group.world.now = MonotonicTime(time);
            group.run(Action::Fence(A));
            group.run(Action::PairWith { leader: A, follower: B });
            let fence_cancelled_at = Some(MonotonicTime(first_time));
            let expected_status = TwoCopyStatus::AwaitingRegister { move_ended_at: None, fence_cancelled_at };
            assert_eq!(group.get_replica(A).get_two_copy_status(), expected_status);
        }
        group.release(Hold::Requests(A));
    }
}
