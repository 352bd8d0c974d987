//! F2: register replies that arrive late or never (R3, R4, R7).

use twinlog_consensus::{CommitMode, GroupState, ReplicationSet};
use twinlog_model::{Action, RestartKind};

use crate::test_group::{A, B, C, Hold, TestGroup};

#[test]
fn solo_subterm_commits_nothing_before_its_fence() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Replies(A));
    group.cut_and_fence(A, B);
    group.assert_serves_nothing(A);
    group.release(Hold::Replies(A));
    group.assert_solo(A);
}

#[test]
fn fence_waits_until_its_first_entry_is_durable() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Flushes(A));
    group.cut_and_fence(A, B);
    assert_eq!(group.take_call_count(), 0);
    group.release(Hold::Flushes(A));
    group.assert_solo(A);
}

#[test]
fn solo_leader_commits_only_what_it_has_flushed() {
    let mut group = TestGroup::start_solo();
    group.hold(Hold::Flushes(A));
    assert!(!group.try_commit(A));
}

#[test]
fn vote_success_that_arrives_after_the_peers_write_commits_nothing() {
    let mut group = TestGroup::start_paired();
    group.restart(A, RestartKind::Crash);
    group.hold(Hold::Replies(B));
    group.campaign_alone(B);
    group.run(Action::DeliverReply(B));
    assert_eq!(group.get_register().term.0, 2);

    group.campaign_alone(A);
    group.run(Action::ExpireDeadline(A));
    group.assert_solo(A);

    group.run(Action::DeliverReply(B));
    assert_eq!(group.get_status(B).commit_mode, Some(CommitMode::Fencing));
    group.assert_serves_nothing(B);
    group.release(Hold::Replies(B));
    assert_eq!((group.is_leader(B), group.get_term(B)), (false, 3));
    group.assert_solo(A);
}

#[test]
fn fence_success_that_arrives_after_the_peers_fence_commits_nothing() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Replies(A));
    group.cut_and_fence(A, B);
    group.connect_and_pair(A, B);
    group.cut_and_fence(A, B);
    // B holds epoch 1.2, so A's fence of 1.1 does not rule it out.
    group.campaign_alone(B);
    group.assert_solo(B);

    group.run(Action::DeliverReply(A));
    group.assert_serves_nothing(A);
    group.release(Hold::Replies(A));
    assert!(!group.is_leader(A));
}

#[test]
fn fence_success_that_arrives_in_a_later_subterm_commits_nothing() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Replies(A));
    group.cut_and_fence(A, B);
    group.connect_and_pair(A, B);
    group.cut_and_fence(A, B);

    group.hold(Hold::Requests(A));
    group.release(Hold::Replies(A));
    group.assert_serves_nothing(A);
    group.release(Hold::Requests(A));
    group.assert_solo(A);
    assert_eq!(group.get_register().last_epoch.subterm.0, 3);
}

#[test]
fn lost_reply_is_recognized_by_reading_the_register() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Replies(A));
    group.cut_and_fence(A, B);
    group.time_out_call(A);
    group.release(Hold::Replies(A));
    group.assert_solo(A);
    assert_eq!(group.take_call_count(), 2);
}

#[test]
fn retried_fence_that_conflicts_with_its_own_late_original_succeeds() {
    for returns_value_on_conflict in [false, true] {
        let mut group = TestGroup::start_paired();
        group.world.returns_value_on_conflict = returns_value_on_conflict;
        group.hold(Hold::Requests(A));
        group.cut_and_fence(A, B);
        group.time_out_call(A);
        group.run(Action::ExecuteCall(A));
        group.run(Action::ExecuteAbandonedWrite(0));
        group.release(Hold::Requests(A));
        group.assert_solo(A);
    }
}

#[test]
fn rejoin_invalidates_a_fence_that_may_still_land() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Requests(A));
    group.cut_and_fence(A, B);
    group.time_out_call(A);
    group.connect_and_pair(A, B);
    assert_eq!(group.get_status(A).group_state, GroupState::CatchingUp);
    group.release(Hold::Requests(A));
    group.assert_paired(A);
    assert_eq!(group.get_register().last_epoch.subterm.0, 2);
}

#[test]
fn register_names_both_replicas_only_after_a_paired_commit() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Connect(A, B));
    group.hold(Hold::Flushes(B));
    group.run(Action::PairWith { leader: A, follower: B });
    assert!(!group.try_commit(A));
    assert!(matches!(group.get_register().replication_set, ReplicationSet::Alone(_)));
    group.release(Hold::Flushes(B));
    group.assert_paired(A);
}

#[test]
fn acknowledgements_of_a_returning_replica_commit_nothing() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::Requests(A));
    group.cut_and_fence(A, B);
    group.run(Action::Connect(A, B));
    group.assert_serves_nothing(A);
    assert_eq!(group.world.get_node(B).disk.entries, group.world.get_node(A).disk.entries);
}

#[test]
fn earlier_witness_vote_is_not_taken_for_the_success_of_a_timed_out_one() {
    let mut group = TestGroup::start_paired();
    group.run(Action::Disconnect(A, B));
    group.campaign_alone(B);
    group.connect_and_pair(B, A);
    group.run(Action::Handover(B));
    group.run(Action::Disconnect(A, B));
    group.hold(Hold::Requests(B));
    group.campaign_alone(B);
    group.run(Action::ExecuteCall(B));
    assert_eq!((group.get_term(A), group.get_term(B)), (3, 3));

    // A move epoch would wait for the old peer.
    group.run(Action::Fence(A));
    group.replace_peer(A, C);
    group.run(Action::Handover(A));
    group.cut_and_fence(C, A);
    assert_eq!((group.get_register().term.0, group.get_register().voted_for), (4, None));
    group.time_out_call(B);
    group.release(Hold::Requests(B));
    assert!(!group.is_leader(B));
}
