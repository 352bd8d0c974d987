//! Bypass epochs, in which the slow peer B follows A, and a holder commits in its place (B1 to B5).

use twinlog_consensus::{CommitMode, TailCheckResult, TailUse::Repair};
use twinlog_model::{Action, HolderAction, RestartKind};

use crate::test_group::*;

/// Returns a group in a fenced bypass epoch whose peer no longer flushes. The backups are from before its only command.
fn start_bypass() -> TestGroup {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.run(Action::BackUpStore);
    group.run(Action::Bypass(A));
    [A, B].into_iter().for_each(|node| group.run(Action::BackUpDisk(node)));
    group.run(Action::Holder(HOLDER, HolderAction::BackUpMemory));
    group.hold(Hold::Flushes(B));
    group.assert_solo(A);
    assert!(group.get_replica(A).is_bypassing_peer());
    group
}

/// Ends the process of A for good, and lets B campaign.
fn fail_over(group: &mut TestGroup) {
    group.run(Action::Wipe(A));
    group.release(Hold::Flushes(B));
    group.campaign_alone(B);
}

#[test]
fn entry_commits_without_the_peers_flush_and_has_two_copies_after_it() {
    let mut group = start_bypass();
    let commit_index = group.get_replica(A).get_commit_index();
    assert_eq!(group.get_replica(A).get_two_copy_index(), commit_index.get_previous());
    assert_eq!(group.get_replica(A).get_tail_index(), commit_index);
    group.release(Hold::Flushes(B));
    assert_eq!(group.get_replica(A).get_two_copy_index(), commit_index);
}

#[test]
fn entry_commits_after_either_a_probe_or_an_echo() {
    let (probes, echoes) = (Hold::Probes(A), Hold::MessagesFrom(B));
    for (holds, expects_commit) in [(&[probes][..], true), (&[echoes], true), (&[probes, echoes], false)] {
        let mut group = start_bypass();
        [Hold::Records(A), Hold::Records(HOLDER)].iter().chain(holds).for_each(|hold| group.hold(*hold));
        assert_eq!(group.try_commit(A), expects_commit, "{holds:?}");
    }
}

#[test]
fn echo_does_not_cover_an_entry_that_was_appended_after_its_round() {
    let mut group = start_bypass();
    let first_index = group.get_replica(A).get_commit_index().get_next();
    [Hold::Probes(A), Hold::MessagesFrom(B)].into_iter().for_each(|hold| group.hold(hold));
    (0..2).for_each(|_| group.run(Action::Append(A)));
    group.run(group.list_held_actions(Hold::MessagesFrom(B))[0]);
    assert_eq!(group.get_replica(A).get_commit_index(), first_index);
}

#[test]
fn first_command_needs_no_call_on_the_holders_record() {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.hold(Hold::Records(HOLDER));
    group.run(Action::Bypass(A));
    group.assert_solo(A);
}

#[test]
fn fence_waits_until_the_peer_has_flushed_the_first_entry() {
    let mut group = TestGroup::start_with_holders(3, Repair);
    group.hold(Hold::Flushes(B));
    group.run(Action::Bypass(A));
    group.assert_holder(None);
    group.release(Hold::Flushes(B));
    group.assert_holder(Some(HOLDER));
}

#[test]
fn peer_gets_the_first_entry_only_after_the_leader_and_the_holder_have_flushed_it() {
    for node in [A, HOLDER] {
        let mut group = TestGroup::start_with_holders(3, Repair);
        let expected_epoch = group.get_replica(B).get_epoch();
        group.hold(Hold::Flushes(node));
        group.run(Action::Bypass(A));
        assert_eq!(group.get_replica(B).get_epoch(), expected_epoch, "node {node}");
    }
}

#[test]
fn bypass_needs_a_holder_and_a_connected_peer() {
    for action in [Action::SetHolder { node: A, holder: None }, Action::Disconnect(A, B)] {
        let mut group = TestGroup::start_with_holders(3, Repair);
        group.run(action);
        group.run(Action::Bypass(A));
        assert_eq!(group.get_status(A).commit_mode, Some(CommitMode::Paired), "{action:?}");
    }
}

#[test]
fn peer_takes_over_without_consent_also_after_a_restart() {
    for kind in [None, Some(RestartKind::Crash), Some(RestartKind::Reboot), Some(RestartKind::OldDisk)] {
        let mut group = start_bypass();
        group.hold(Hold::MessagesBetween { source: A, destination: B });
        group.assert_commits(A);
        group.run(Action::Wipe(A));
        kind.into_iter().for_each(|kind| group.restart(B, kind));
        fail_over(&mut group);
        group.assert_solo(B);
    }
}

#[test]
fn peer_that_has_left_needs_consent() {
    let mut group = start_bypass();
    group.cut_and_fence(A, B);
    group.assert_solo(A);
    fail_over(&mut group);
    assert!(!group.is_leader(B));
    group.run(Action::AllowTailFailover(B));
    group.assert_solo(B);
}

#[test]
fn change_of_holder_continues_the_bypass_without_a_backfill() {
    let mut group = start_bypass();
    group.release(Hold::Flushes(B));
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.assert_holder(Some(SECOND_HOLDER));
    group.hold(Hold::MessagesBetween { source: A, destination: B });
    group.assert_commits(A);
    fail_over(&mut group);
    group.assert_solo(B);
}

#[test]
fn renewed_fence_lets_the_holder_delete_the_entries_that_the_peer_has() {
    let mut group = start_bypass();
    group.release(Hold::Flushes(B));
    let expected_base_index = group.get_replica(A).get_commit_index();
    group.run(Action::RenewFence(A));
    group.run(Action::Holder(HOLDER, HolderAction::RequestDeletion(A)));
    let base_indexes = Vec::from_iter(group.world.get_holder(HOLDER).disk.values().map(|tail| tail.stored.base.index));
    assert_eq!(base_indexes, [expected_base_index]);
    assert!(group.get_replica(A).is_bypassing_peer());
}

#[test]
fn released_tail_elects_the_peer_unless_that_has_rebooted() {
    for (kind, expects_tail_failover) in [(RestartKind::Crash, true), (RestartKind::Reboot, false)] {
        let mut group = start_bypass();
        group.release(Hold::Flushes(B));
        group.hold(Hold::MessagesFrom(HOLDER));
        group.run(Action::PairWith { leader: A, follower: B });
        group.run(Action::Wipe(A));
        group.release(Hold::MessagesFrom(HOLDER));
        group.restart(B, kind);
        group.campaign_alone(B);
        assert_eq!(group.is_leader(B), expects_tail_failover, "{kind:?}");
    }
}

#[test]
fn peer_that_is_restored_after_a_rejoin_is_not_elected_by_the_released_tail() {
    let mut group = start_bypass();
    group.release(Hold::Flushes(B));
    group.hold(Hold::Requests(A));
    group.run(Action::PairWith { leader: A, follower: B });
    assert!(group.try_commit(A));
    group.restart(B, RestartKind::OldDisk);
    group.campaign_alone(B);
    assert_eq!(group.get_replica(B).get_tail_check().unwrap().result, Some(TailCheckResult::Released));
}

#[test]
fn restored_or_cloned_leader_keeps_the_entries_with_two_copies() {
    for kind in [RestartKind::OldDisk, RestartKind::OldDiskWithMarker] {
        let mut group = start_bypass();
        group.release(Hold::Flushes(B));
        let expected_entries = group.world.get_node(B).disk.entries.clone();
        group.restart(A, kind);
        group.campaign_alone(A);
        assert!(group.is_leader(A) && group.world.get_node(A).disk.entries.starts_with(&expected_entries), "{kind:?}");
    }
}

#[test]
fn holder_that_is_reverted_past_a_record_elects_no_peer() {
    let mut group = start_bypass();
    group.run(Action::Holder(HOLDER, HolderAction::WriteRecord));
    group.run(Action::Holder(HOLDER, HolderAction::SwapMemory));
    group.run(Action::Wipe(A));
    group.restart(B, RestartKind::Crash);
    fail_over(&mut group);
    group.run(Action::Holder(HOLDER, HolderAction::ResetLink(B)));
    assert_eq!(group.get_replica(B).get_tail_check().unwrap().result, Some(TailCheckResult::RolledBack));
}

#[test]
fn store_that_is_restored_from_before_the_fence_elects_the_peer_only_with_the_tail() {
    let mut group = start_bypass();
    group.run(Action::RestoreStore);
    group.hold(Hold::AppendsFrom(A));
    assert!(group.try_commit(A));
    group.release(Hold::Flushes(B));
    group.campaign_alone(B);
    group.assert_solo(B);
    group.assert_serves_nothing(A);
}
