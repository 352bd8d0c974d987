//! The leader of a tail epoch: its commits, its changes of holder, and its return to a pair (T1, T2, T6 to T8).

use twinlog_consensus::{CommitMode, TailUse::Repair, TwoCopyStatus, Verification};
use twinlog_model::{Action, HolderAction, RestartKind};

use crate::test_group::*;

#[test]
fn entry_commits_only_after_both_flushes_and_a_later_probe() {
    for hold in [Hold::Flushes(A), Hold::Flushes(HOLDER), Hold::Probes(A)] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.hold(hold);
        assert!(!group.try_commit(A), "{hold:?}");
        group.release(hold);
        assert_eq!(group.get_replica(A).get_commit_index(), group.get_replica(A).get_log().get_last_index());
    }
}

#[test]
fn only_the_first_entry_needs_the_fence_and_a_record() {
    for hold in [Hold::Requests(A), Hold::Records(A)] {
        let mut group = TestGroup::start_with_holders(3, Repair);
        group.hold(hold);
        group.cut_and_fence(A, B);
        assert!(!group.try_commit(A), "{hold:?}");
        group.release(hold);
        group.hold(hold);
        group.assert_solo(A);
        assert_eq!(group.take_call_count(), 1);
    }
}

#[test]
fn first_commit_needs_no_round_trip_after_the_fence() {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.hold(Hold::Replies(A));
    group.cut_and_fence(A, B);
    group.run(Action::Append(A));
    [Hold::Records(A), Hold::Probes(A), Hold::MessagesFrom(HOLDER)].into_iter().for_each(|hold| group.hold(hold));
    group.release(Hold::Replies(A));
    assert_eq!(group.get_replica(A).get_commit_index(), group.get_replica(A).get_log().get_last_index());
}

#[test]
fn new_holder_counts_only_after_its_own_fence() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::Requests(A));
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.assert_serves_nothing(A);
    group.release(Hold::Requests(A));
    group.assert_holder(Some(SECOND_HOLDER));
    group.assert_solo(A);
}

#[test]
fn leader_without_a_holder_records_every_entry_again() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::SetHolder { node: A, holder: None });
    group.assert_holder(None);
    group.assert_solo(A);
    group.hold(Hold::Records(A));
    assert!(!group.try_commit(A));
}

#[test]
fn restarted_holder_does_not_continue_or_reopen_a_tail() {
    for kind in [RestartKind::Crash, RestartKind::OldDisk] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.restart_holder(kind);
        group.assert_serves_nothing(A);
        assert!(group.get_replica(A).get_holder_progress().unwrap().is_rejected);
        group.run(Action::SetHolder { node: A, holder: Some(HOLDER) });
        group.assert_solo(A);
    }
}

#[test]
fn rejoin_waits_for_the_durable_release_and_clears_the_holder() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::Flushes(HOLDER));
    group.connect_and_pair(A, B);
    assert_eq!(group.get_status(A).commit_mode, Some(CommitMode::Solo));
    group.release(Hold::Flushes(HOLDER));
    group.assert_paired(A);
    group.assert_holder(None);
    group.run(Action::Holder(HOLDER, HolderAction::ReadRegister));
    assert!(group.world.get_holder(HOLDER).disk.is_empty());
}

#[test]
fn first_tail_epoch_returns_to_the_pair_without_the_witness() {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.hold(Hold::Requests(A));
    group.cut_and_fence(A, B);
    group.connect_and_pair(A, B);
    group.assert_commits(A);
}

#[test]
fn leader_does_not_pair_while_the_register_can_name_an_earlier_tail() {
    for holder in [Some(SECOND_HOLDER), None] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.hold(Hold::Requests(A));
        group.run(Action::SetHolder { node: A, holder });
        group.connect_and_pair(A, B);
        group.assert_serves_nothing(A);
        group.release(Hold::Requests(A));
        group.connect_and_pair(A, B);
        group.assert_paired(A);
    }
}

#[test]
fn tail_is_not_released_before_the_peer_has_its_epoch() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::AppendsFrom(A));
    group.connect_and_pair(A, B);
    group.restart(A, RestartKind::Reboot);
    group.campaign_alone(A);
    group.assert_solo(A);
}

#[test]
fn learner_replaces_the_peer_behind_a_fence_without_a_holder() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::Requests(A));
    group.replace_peer(A, C);
    group.run(Action::SetHolder { node: A, holder: Some(HOLDER) });
    group.assert_serves_nothing(A);
    group.run(Action::ExecuteCall(A));
    group.assert_holder(None);
    let status = group.get_replica(A).get_two_copy_status();
    assert!(matches!(status, TwoCopyStatus::AwaitingRegister { move_ended_at: Some(_), .. }), "{status:?}");
    group.release(Hold::Requests(A));
    group.assert_paired(A);
}

#[test]
fn leader_that_was_reverted_with_its_memory_finds_out_from_the_holder() {
    for (new_entry_count, is_closed) in [(0, false), (1, false), (2, false), (1, true)] {
        let mut group = TestGroup::start_tail_epoch(Repair);
        let expected_log = group.get_replica(A).get_log().clone();
        group.run(Action::BackUpMemory(A));
        group.assert_commits(A);
        if is_closed {
            group.run(Action::Holder(HOLDER, HolderAction::Close));
        }
        group.hold(Hold::MessagesFrom(HOLDER));
        group.run(Action::RevertMemory(A));
        (0..new_entry_count).for_each(|_| group.run(Action::Append(A)));
        assert!(!group.try_read(A));
        group.run(Action::Connect(A, B));
        group.release(Hold::MessagesFrom(HOLDER));
        assert_eq!((group.is_leader(A), group.get_status(A).verification), (false, Verification::RolledBack));
        assert_eq!([A, B].map(|node| group.get_replica(node).get_log()), [&expected_log; 2]);
    }
}

#[test]
fn rebuilt_register_names_the_holder_of_a_verified_pair() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::StartNewStore);
    for node in [A, B] {
        group.run(Action::SwitchStore(node));
        group.run(Action::ReportLog(node));
    }
    group.run(Action::CreateRegister(A, B));
    group.run(Action::ExecuteAbandonedWrite(0));
    group.assert_holder(Some(HOLDER));
    group.restart(A, RestartKind::Reboot);
    group.campaign_alone(A);
    group.assert_solo(A);
}

#[test]
fn follower_reports_no_unflushed_entry_for_a_rebuilt_register() {
    let mut group = TestGroup::start_solo();
    group.run(Action::Connect(A, B));
    group.run(Action::StartNewStore);
    [A, B].into_iter().for_each(|node| group.run(Action::SwitchStore(node)));
    group.hold(Hold::Flushes(B));
    group.run(Action::Append(A));
    let last_position = group.get_replica(A).get_log().get_last_position();
    assert_eq!(group.get_replica(B).get_log().get_last_position(), last_position);
    assert_eq!(group.get_replica(B).create_log_report(), None);
    group.release(Hold::Flushes(B));
    assert_eq!(group.get_replica(B).create_log_report().unwrap().last_position, last_position);
}

#[test]
fn survivor_without_a_register_keeps_committing_instead_of_promoting_its_learner() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::SetLearner { leader: A, learner: Some(C) });
    group.run(Action::StartNewStore);
    [A, C].into_iter().for_each(|node| group.run(Action::SwitchStore(node)));
    group.connect_and_pair(A, C);
    group.assert_commits(A);
}
