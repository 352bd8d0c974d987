//! Replacement (R11), forced recovery (R12), loss of the store (R13), snapshots (R14) and handover (R15).

use twinlog_consensus::{
    BlockedReason, CommitMode, Generation, GroupState, PeerHealth, RegisterError, Role, StopReason, StoreId,
};
use twinlog_model::{Action, RestartKind};

use crate::test_group::{A, B, C, Hold, TestGroup};

const ADD_LEARNER: Action = Action::SetLearner { leader: A, learner: Some(C) };
const PROMOTE_LEARNER: Action = Action::PairWith { leader: A, follower: C };

#[test]
fn planned_move_commits_nothing_alone() {
    let mut group = TestGroup::start_paired();
    group.run(ADD_LEARNER);
    group.hold(Hold::Replies(A));
    group.run(PROMOTE_LEARNER);
    assert!(!group.try_commit(A));
    let expected_commit_index = group.get_replica(A).get_commit_index();
    group.hold(Hold::Flushes(C));
    group.release(Hold::Replies(A));
    assert_eq!(group.get_replica(A).get_commit_index(), expected_commit_index);
    group.release(Hold::Flushes(C));
    group.assert_paired(A);

    group.campaign_alone(B);
    assert!(matches!(group.get_blocked_reason(B), Some(BlockedReason::Fenced { .. })));
    assert_eq!(group.get_term(A), 1);
}

#[test]
fn planned_move_returns_to_the_old_peer_until_the_witness_is_back() {
    let mut group = TestGroup::start_paired();
    group.run(ADD_LEARNER);
    group.hold(Hold::Requests(A));
    group.run(PROMOTE_LEARNER);
    group.time_out_call(A);
    group.run(PROMOTE_LEARNER);
    group.assert_commits(A);
    group.release(Hold::Requests(A));
    group.run(PROMOTE_LEARNER);
    group.assert_paired(A);
    assert_eq!(group.get_replica(A).get_peer(), Some(group.world.get_node(C).get_replica_id()));
}

#[test]
fn peer_is_not_replaced_before_its_fence_has_succeeded() {
    let mut group = TestGroup::start_paired();
    group.run(ADD_LEARNER);
    group.hold(Hold::Requests(A));
    group.cut_and_fence(A, B);
    group.run(PROMOTE_LEARNER);
    assert_eq!(group.get_status(A).commit_mode, Some(CommitMode::Fencing));
}

#[test]
fn new_pair_is_durable_on_the_leader_before_it_is_sent() {
    let mut group = TestGroup::start_solo();
    group.run(ADD_LEARNER);
    group.hold(Hold::Flushes(A));
    group.run(PROMOTE_LEARNER);
    assert_eq!(group.get_status(C).role, Role::Learner);
    group.release(Hold::Flushes(A));
    assert_eq!(group.get_status(C).role, Role::Follower);
}

#[test]
fn learner_neither_commits_nor_confirms_nor_campaigns() {
    let mut group = TestGroup::start_paired();
    group.run(ADD_LEARNER);
    group.run(Action::Disconnect(A, B));
    assert!(!group.try_read(A) && !group.try_commit(A));
    assert_eq!(group.world.get_node(A).get_waiting_read_count(), 1);
    group.campaign_alone(C);
    assert_eq!((group.get_status(C).role, group.get_term(C)), (Role::Learner, 1));
}

#[test]
fn group_moves_back_to_a_node_that_an_old_part_of_the_log_names() {
    let mut group = TestGroup::start_paired();
    group.replace_peer(A, C);
    group.run(Action::RemoveReplica(B));
    group.hold(Hold::AppendsFrom(A));
    group.run(Action::SetLearner { leader: A, learner: Some(B) });
    group.run(Action::Deliver(0));
    assert_eq!(group.get_status(B).role, Role::Follower);
    group.campaign_alone(B);
    assert_eq!(group.get_blocked_reason(B), Some(BlockedReason::RolledBack));
    group.release(Hold::AppendsFrom(A));
    group.run(Action::PairWith { leader: A, follower: B });
    group.assert_paired(A);
}

#[test]
fn forced_recovery_restores_a_group_whose_survivor_is_lost() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Wipe(A));
    group.campaign_alone(B);
    group.assert_serves_nothing(B);
    group.run(Action::ForceRecovery(B));
    group.assert_solo(B);
    assert_eq!(group.get_register().generation, Generation(2));
    group.replace_peer(B, A);
    group.assert_paired(B);
}

#[test]
fn retired_leader_stays_stopped_after_a_restart() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Retire(A));
    group.assert_serves_nothing(A);
    group.restart(A, RestartKind::Crash);
    group.campaign_alone(A);
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::Stopped(StopReason::Retired)));
}

#[test]
fn replica_of_an_older_generation_stops_and_keeps_its_data() {
    let superseded = Some(BlockedReason::Stopped(StopReason::Superseded { generation: Generation(2) }));
    for action in [Action::Campaign(A, PeerHealth::Failed), Action::Connect(A, B)] {
        let mut group = TestGroup::start_solo();
        group.restart(A, RestartKind::Crash);
        let expected_entries = group.world.get_node(A).disk.entries.clone();
        group.run(Action::ForceRecovery(B));
        group.run(action);
        assert_eq!(group.get_blocked_reason(A), superseded);
        group.run(Action::Retire(B));
        group.run(Action::ForceRecovery(A));
        assert_eq!(group.get_blocked_reason(A), superseded);
        assert_eq!(group.world.get_node(A).disk.entries, expected_entries);
    }
}

#[test]
fn interrupted_forced_recovery_is_reported_and_can_be_repeated() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Retire(A));
    group.hold(Hold::Replies(B));
    group.run(Action::ForceRecovery(B));
    group.run(Action::DeliverReply(B));
    group.restart(B, RestartKind::Crash);
    group.release(Hold::Replies(B));
    group.campaign_alone(B);
    let expected_error = RegisterError::RecoveryInterrupted { generation: Generation(2) };
    assert_eq!(group.get_blocked_reason(B), Some(BlockedReason::InvalidRegister(expected_error)));
    group.run(Action::ForceRecovery(B));
    group.assert_solo(B);
}

#[test]
fn missing_register_is_an_error_and_never_an_initial_state() {
    let mut group = TestGroup::start_paired();
    group.run(Action::EmptyStore);
    group.assert_commits(A);
    group.cut_and_fence(A, B);
    group.campaign_alone(B);
    for node in [A, B] {
        assert_eq!(group.get_blocked_reason(node), Some(BlockedReason::InvalidRegister(RegisterError::Missing)));
        group.assert_serves_nothing(node);
    }
    group.connect_and_pair(A, B);
    group.run(Action::ExpireDeadline(A));
    group.assert_commits(A);
    assert_eq!(group.world.get_register(), None);
}

#[test]
fn restored_register_elects_no_second_leader() {
    let mut group = TestGroup::start_paired();
    group.run(Action::BackUpStore);
    group.cut_and_fence(A, B);
    group.campaign_alone(B);
    group.assert_solo(A);
    group.run(Action::RestoreStore);
    group.restart(B, RestartKind::Crash);
    group.campaign_alone(B);
    assert!(matches!(group.get_status(B).register_error, Some(RegisterError::RolledBack { .. })));
    group.assert_serves_nothing(B);
}

#[test]
fn register_is_rebuilt_only_after_both_replicas_commit_in_the_new_store() {
    let mut group = TestGroup::start_paired();
    group.run(Action::StartNewStore);
    group.run(Action::SwitchStore(A));
    group.assert_commits(A);
    assert_eq!(group.world.get_register(), None);
    group.hold(Hold::Flushes(B));
    group.run(Action::SwitchStore(B));
    assert_eq!(group.world.get_register(), None);
    group.release(Hold::Flushes(B));
    group.assert_paired(A);
    assert_eq!(group.get_register().store_id, StoreId(1));
}

#[test]
fn forgotten_leader_does_not_rebuild_the_register() {
    let mut group = TestGroup::start_paired();
    group.run(Action::Disconnect(A, B));
    group.campaign_alone(B);
    group.run(Action::StartNewStore);
    group.run(Action::SwitchStore(A));
    group.run(Action::SwitchStore(B));
    group.assert_commits(B);
    assert_eq!(group.world.get_register(), None);
    group.connect_and_pair(B, A);
    group.assert_paired(B);
}

#[test]
fn forced_recovery_creates_the_register_of_a_lone_replica_in_a_new_store() {
    let mut group = TestGroup::start_paired();
    group.run(Action::Wipe(B));
    group.run(Action::StartNewStore);
    group.run(Action::SwitchStore(A));
    group.run(Action::Fence(A));
    group.assert_serves_nothing(A);
    group.run(Action::ForceRecovery(A));
    group.assert_solo(A);
}

#[test]
fn snapshot_counts_only_once_it_is_installed() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Compact(A));
    group.assert_solo(A);
    group.run(Action::Connect(A, B));
    let expected_two_copy_index = group.get_replica(A).get_two_copy_index();
    group.hold(Hold::Flushes(B));
    group.run(Action::SendSnapshot { leader: A, follower: B });
    assert_eq!(group.get_replica(A).get_two_copy_index(), expected_two_copy_index);
    group.release(Hold::Flushes(B));
    group.run(Action::PairWith { leader: A, follower: B });
    group.assert_paired(A);
}

#[test]
fn late_snapshot_does_not_remove_acknowledged_entries() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::AcknowledgementsFrom(B));
    assert!(!group.try_commit(A) && !group.try_commit(A));
    group.run(Action::Deliver(0));
    group.run(Action::SendSnapshot { leader: A, follower: B });
    assert_eq!(group.get_replica(B).get_log(), group.get_replica(A).get_log());
}

#[test]
fn handover_waits_until_the_peer_holds_the_whole_log() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::AppendsFrom(A));
    group.run(Action::Append(A));
    group.run(Action::Handover(A));
    let expected_last_index = group.get_replica(A).get_log().get_last_index();
    group.run(Action::Append(A));
    assert_eq!((group.get_term(B), group.get_replica(A).get_log().get_last_index()), (1, expected_last_index));
    group.release(Hold::AppendsFrom(A));
    group.assert_paired(B);
    assert_eq!(group.get_term(B), 2);
}

#[test]
fn handover_is_refused_until_the_register_names_both_replicas() {
    let mut group = TestGroup::start_solo();
    group.hold(Hold::Requests(A));
    group.connect_and_pair(A, B);
    group.run(Action::Handover(A));
    assert_eq!(group.get_status(A).group_state, GroupState::CatchingUp);
    group.assert_commits(A);
}

#[test]
fn cancelled_handover_accepts_commands_again() {
    let mut group = TestGroup::start_paired();
    group.hold(Hold::AcknowledgementsFrom(B));
    group.run(Action::Append(A));
    group.run(Action::Handover(A));
    group.run(Action::CancelHandover(A));
    group.release(Hold::AcknowledgementsFrom(B));
    group.assert_paired(A);
}
