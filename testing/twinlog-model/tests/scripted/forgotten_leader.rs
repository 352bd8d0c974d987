//! F3: a leader that keeps running after it has been replaced (R2, R8).

use twinlog_consensus::PeerHealth;
use twinlog_model::{Action, RestartKind};

use crate::test_group::{A, B, Hold, TestGroup};

/// Returns a group in which B commits alone in term 2, and A still believes that it leads term 1.
fn start_with_forgotten_leader() -> TestGroup {
    let mut group = TestGroup::start_paired();
    group.run(Action::Disconnect(A, B));
    group.campaign_alone(B);
    group.assert_solo(B);
    assert!(group.is_leader(A));
    group
}

#[test]
fn forgotten_leader_serves_nothing_from_its_cached_register() {
    let mut group = start_with_forgotten_leader();
    group.assert_serves_nothing(A);
    group.hold(Hold::Requests(A));
    group.run(Action::Fence(A));
    group.assert_serves_nothing(A);
    group.release(Hold::Requests(A));
    assert_eq!((group.is_leader(A), group.get_term(A)), (false, 2));
    group.assert_solo(B);
}

#[test]
fn uncommitted_entries_of_a_forgotten_leader_are_replaced() {
    let mut group = start_with_forgotten_leader();
    for _ in 0..5 {
        assert!(!group.try_commit(A));
    }
    group.connect_and_pair(B, A);
    group.assert_paired(B);
}

#[test]
fn paired_commit_needs_both_flushes() {
    for node in [A, B] {
        let mut group = TestGroup::start_paired();
        group.hold(Hold::Flushes(node));
        let expected_commit_index = group.get_replica(A).get_commit_index();
        group.run(Action::Append(A));
        assert!(group.try_read(A));
        assert_eq!(group.get_replica(A).get_commit_index(), expected_commit_index);
        group.release(Hold::Flushes(node));
        assert_eq!(group.get_replica(A).get_two_copy_index(), group.get_replica(A).get_log().get_last_index());
    }
}

#[test]
fn delayed_confirmation_does_not_confirm_a_later_read() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::MessagesFrom(B));
    assert!(!group.try_read(A));
    group.campaign_alone(B);
    group.assert_solo(B);
    assert!(!group.try_read(A));
    // B's oldest message confirms the first read only.
    group.run(Action::Deliver(0));
    assert_eq!(group.world.get_node(A).get_waiting_read_count(), 1);
}

#[test]
fn fence_proves_no_read_once_a_paired_subterm_has_started() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Connect(A, B));
    group.hold(Hold::AcknowledgementsFrom(B));
    group.run(Action::PairWith { leader: A, follower: B });
    group.run(Action::Disconnect(A, B));
    group.campaign_alone(B);
    group.assert_solo(B);
    assert!(!group.try_read(A));
}

#[test]
fn new_leader_reads_only_after_it_has_committed_an_entry_of_its_term() {
    let mut group = TestGroup::start_paired();
    group.restart(A, RestartKind::Crash);
    group.restart(B, RestartKind::Crash);
    group.run(Action::Connect(A, B));
    group.hold(Hold::Flushes(B));
    group.run(Action::Campaign(B, PeerHealth::Healthy));
    group.run(Action::Flush(B));
    assert!(group.is_leader(B));
    assert!(!group.try_read(B));
    group.release(Hold::Flushes(B));
    assert_eq!(group.world.get_node(B).get_waiting_read_count(), 0);
}

#[test]
fn follower_replaces_a_leader_whose_disk_has_stalled() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Flushes(A));
    group.hold(Hold::Requests(B));
    group.campaign_alone(B);
    assert!(!group.try_commit(A));
    group.release(Hold::Requests(B));
    group.assert_solo(B);
    group.release(Hold::Flushes(A));
    group.run(Action::PairWith { leader: B, follower: A });
    group.assert_paired(B);
}

#[test]
fn one_way_cut_leaves_one_leader() {
    for muted_node in [A, B] {
        let mut group = TestGroup::start_paired();
        group.hold(Hold::MessagesFrom(muted_node));
        group.run(Action::Fence(A));
        group.campaign_alone(B);
        group.assert_solo(A);
        group.release(Hold::MessagesFrom(muted_node));
        group.connect_and_pair(A, B);
        group.assert_paired(A);
        assert_eq!(group.get_term(A), 1);
    }
}

#[test]
fn solo_leader_commits_only_after_its_node_record() {
    let mut group = TestGroup::start_paired();
    let commit_index = group.get_replica(A).get_commit_index();
    group.hold(Hold::Records(A));
    for action in [Action::Disconnect(A, B), Action::Append(A), Action::Fence(A), Action::Append(A)] {
        group.run(action);
    }
    assert_eq!(group.get_replica(A).get_commit_index(), commit_index);
    group.release(Hold::Records(A));
    assert_eq!(group.get_replica(A).get_commit_index().0, commit_index.0 + 3);
}
