//! A survivor that restarts without its holder (T11).

use twinlog_consensus::{BlockedReason, TailUse::Repair};
use twinlog_model::{Action, HolderAction, RestartKind};

use crate::test_group::*;

fn campaign_without_holder(group: &mut TestGroup) {
    group.hold(Hold::MessagesFrom(HOLDER));
    group.campaign_alone(A);
}

#[test]
fn survivor_that_has_resigned_needs_neither_its_holder_nor_its_peer() {
    for kind in [RestartKind::Crash, RestartKind::Reboot] {
        for is_closed in [false, true] {
            let mut group = TestGroup::start_tail_epoch(Repair);
            if is_closed {
                group.run(Action::Holder(HOLDER, HolderAction::Close));
            }
            group.run(Action::Resign(A));
            group.restart(A, kind);
            campaign_without_holder(&mut group);
            group.run(Action::SetHolder { node: A, holder: None });
            group.assert_solo(A);
        }
    }
}

#[test]
fn peer_takes_over_from_a_survivor_that_has_resigned() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::Resign(A));
    group.restart_holder(RestartKind::Reboot);
    group.campaign_alone(B);
    group.run(Action::AllowTailFailover(B));
    group.assert_solo(B);
}

#[test]
fn reverted_leader_does_not_resign() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::BackUpMemory(A));
    group.assert_commits(A);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.run(Action::RevertMemory(A));
    group.run(Action::Resign(A));
    group.release(Hold::MessagesFrom(HOLDER));
    assert_eq!(group.get_replica(A).get_hard_state().resigned_at, None);
    assert_eq!(group.get_blocked_reason(A), Some(BlockedReason::RolledBack));
}

#[test]
fn resignation_does_not_count_behind_the_fence_of_an_earlier_epoch() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.hold(Hold::Requests(A));
    group.connect_and_pair(A, B);
    group.cut_and_fence(A, B);
    group.run(Action::Resign(A));
    assert!(group.get_replica(A).get_hard_state().resigned_at.is_some());
    group.restart(A, RestartKind::Reboot);
    group.release(Hold::Requests(A));
    campaign_without_holder(&mut group);
    assert!(!group.is_leader(A));
}

/// A copy of the disk from after the resignation would lack the commits of that pair.
#[test]
fn replica_that_has_resigned_does_not_pair_without_the_witness() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::Resign(A));
    [A, B].into_iter().for_each(|node| group.hold(Hold::Requests(node)));
    group.campaign_together();
    group.campaign_alone(A);
    assert!(!group.is_leader(A));
}

/// A rule that elects the first without the holder loses the write of the second.
#[test]
fn only_the_holder_tells_a_crashed_survivor_from_one_that_is_restored_with_its_marker() {
    let [crashed, restored] = [RestartKind::Crash, RestartKind::OldDiskWithMarker].map(|kind| {
        let mut group = TestGroup::start_tail_epoch(Repair);
        group.run(Action::BackUpDisk(A));
        if kind == RestartKind::OldDiskWithMarker {
            group.assert_commits(A);
        }
        group.restart(A, kind);
        group
    });
    for node in [A, B] {
        assert_eq!(crashed.world.get_node(node).disk, restored.world.get_node(node).disk);
        assert_eq!(crashed.get_status(node), restored.get_status(node));
    }
    assert_eq!(crashed.get_register(), restored.get_register());
    assert_ne!(crashed.world.get_holder(HOLDER).disk, restored.world.get_holder(HOLDER).disk);
}
