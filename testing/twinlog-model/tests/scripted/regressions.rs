//! Defects that the random walks and the simulation found. `journal/bugs/twinlog-consensus.md` describes each.

use twinlog_consensus::{BlockedReason, PeerHealth, StopReason};
use twinlog_model::{Action, RestartKind};

use crate::test_group::{A, B, HOLDER, Hold, TestGroup};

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
    group.run(Action::Transfer(A));
    group.run(Action::Disconnect(A, B));
    group.run(Action::Flush(A));
    assert!(!group.is_leader(A) && !group.is_leader(B));
    group.run(Action::Connect(A, B));
    assert!(group.is_leader(B));
}

#[test]
fn crash_in_a_tail_recovery_does_not_count_its_entries_as_replicated() {
    let mut group = TestGroup::start_with_holders(2, twinlog_consensus::TailUse::Repair);
    let peer_index = group.get_replica(B).get_log().get_last_index();
    for action in
        [Action::BackUpDisk(A), Action::Disconnect(A, B), Action::Append(A), Action::Fence(A), Action::Append(A)]
    {
        group.run(action);
    }
    group.restart(A, RestartKind::DetectedOldDisk);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.campaign_alone(A);
    group.hold(Hold::Flushes(A));
    group.deliver_newest_message(HOLDER);
    group.run(Action::Flush(A));
    group.restart(A, RestartKind::Crash);
    let replica = group.get_replica(A);
    assert!(replica.get_commit_index() > peer_index && replica.get_replicated_index() <= peer_index);
}
