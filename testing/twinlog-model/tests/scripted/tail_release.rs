//! A pair that leaves its tails without the witness (T7).

use twinlog_consensus::{CommitMode, DiskCheckResult, PeerHealth, TailUse::Repair};
use twinlog_model::{Action, HolderAction, RestartKind};

use crate::test_group::*;

const CLOSE: Action = Action::Holder(HOLDER, HolderAction::Close);
const PAIR: Action = Action::PairWith { leader: A, follower: B };

fn start_witness_outage(group: &mut TestGroup) {
    [A, B].into_iter().for_each(|node| group.hold(Hold::Requests(node)));
}

/// Lets both replicas campaign, and lets the holder answer the request of A that follows the vote.
fn campaign_without_witness(group: &mut TestGroup) {
    group.campaign_together();
    group.run(Action::Campaign(A, PeerHealth::Healthy));
}

/// Returns a group in which a vote for B has deposed A in a tail epoch. B does not know of that vote.
fn start_failed_fence() -> TestGroup {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::Disconnect(A, B));
    group.hold(Hold::Replies(B));
    group.campaign_alone(B);
    group.run(Action::DeliverReply(B));
    group.run(Action::Fence(A));
    assert!(!group.is_leader(A) && group.get_replica(A).is_tail_bound());
    start_witness_outage(&mut group);
    group
}

#[test]
fn closed_tail_is_released_and_then_supports_no_restored_survivor() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(CLOSE);
    start_witness_outage(&mut group);
    group.connect_and_pair(A, B);
    group.assert_commits(A);
    group.restart_holder(RestartKind::Reboot);
    group.restart(A, RestartKind::OldDisk);
    group.release(Hold::Requests(A));
    group.campaign_alone(A);
    assert!(!group.is_leader(A));
}

#[test]
fn release_creates_a_tail_that_no_append_has_reached() {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.hold(Hold::MessagesBetween { source: A, destination: HOLDER });
    group.run(Action::Fence(A));
    group.run(Action::BackUpDisk(A));
    start_witness_outage(&mut group);
    group.run(Action::SetHolder { node: A, holder: None });
    group.run(PAIR);
    group.run(group.list_held_actions(Hold::MessagesBetween { source: A, destination: HOLDER }).pop().unwrap());
    group.run(PAIR);
    group.assert_commits(A);
    group.restart(A, RestartKind::OldDisk);
    group.release(Hold::Requests(A));
    group.campaign_alone(A);
    assert!(!group.is_leader(A));
}

#[test]
fn leader_whose_fence_has_failed_is_elected_by_its_peer_after_the_release() {
    let mut group = start_failed_fence();
    group.hold(Hold::MessagesFrom(HOLDER));
    campaign_without_witness(&mut group);
    assert!(!group.is_leader(A));
    group.release(Hold::MessagesFrom(HOLDER));
    assert_eq!(group.get_status(A).commit_mode, Some(CommitMode::Paired));
    group.assert_commits(A);
}

#[test]
fn restarted_survivor_or_holder_waits_for_the_witness() {
    let restart_holder = HolderAction::Restart { kind: RestartKind::Crash, kept_write_count: 0 };
    for restart in [
        Action::Restart { node: A, kind: RestartKind::Crash, kept_write_count: 0 },
        Action::Holder(HOLDER, restart_holder),
    ] {
        let mut group = start_failed_fence();
        group.run(restart);
        campaign_without_witness(&mut group);
        assert!(!group.is_leader(A) && !group.is_leader(B), "{restart:?}");
    }
}

#[test]
fn tail_that_the_peer_has_read_is_released() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.campaign_alone(B);
    assert!(group.get_replica(A).get_holder_progress().unwrap().is_rejected);
    start_witness_outage(&mut group);
    group.connect_and_pair(A, B);
    group.assert_commits(A);
}

#[test]
fn tail_that_an_earlier_process_of_the_peer_has_read_is_not_released() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.campaign_alone(B);
    group.restart(B, RestartKind::Crash);
    start_witness_outage(&mut group);
    group.connect_and_pair(A, B);
    group.assert_serves_nothing(A);
}

#[test]
fn missing_tail_is_released_unless_an_earlier_process_of_the_peer_has_asked_for_it() {
    for restarts_peer in [false, true] {
        let mut group = TestGroup::start_with_holders(2, Repair);
        let to_holder = Hold::MessagesBetween { source: A, destination: HOLDER };
        group.hold(to_holder);
        group.cut_and_fence(A, B);
        group.campaign_alone(B);
        group.release(to_holder);
        if restarts_peer {
            group.restart(B, RestartKind::Crash);
        }
        start_witness_outage(&mut group);
        group.connect_and_pair(A, B);
        assert_eq!(group.try_commit(A), !restarts_peer);
    }
}

#[test]
fn leader_that_the_witness_elects_needs_no_fence_unless_the_register_names_a_tail() {
    for is_fenced in [false, true] {
        let mut group = TestGroup::start_with_holders(2, Repair);
        if !is_fenced {
            group.hold(Hold::Requests(A));
        }
        group.cut_and_fence(A, B);
        group.restart(A, RestartKind::Crash);
        group.hold(Hold::Requests(A));
        group.campaign_alone(A);
        while !group.is_leader(A) {
            group.run(Action::ExecuteCall(A));
        }
        group.connect_and_pair(A, B);
        assert_eq!(group.try_commit(A), !is_fenced);
    }
}

#[test]
fn original_gets_no_release_of_a_tail_that_its_clone_has_read() {
    const ORIGINAL: usize = C;
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::Fence(A));
    group.run(Action::BackUpDisk(A));
    group.run(Action::StartClone(A));
    group.run(Action::SetHolder { node: A, holder: Some(SECOND_HOLDER) });
    group.campaign_alone(A);
    group.assert_solo(A);
    assert!(group.get_replica(ORIGINAL).get_holder_progress().unwrap().is_rejected);
    group.connect_and_pair(ORIGINAL, B);
    assert_eq!(group.get_status(ORIGINAL).commit_mode, Some(CommitMode::Solo));
}

#[test]
fn reverted_leader_does_not_pair_after_a_release() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.run(Action::BackUpMemory(A));
    group.assert_commits(A);
    group.hold(Hold::MessagesFrom(HOLDER));
    group.run(Action::RevertMemory(A));
    start_witness_outage(&mut group);
    // The leader then ignores the acknowledgements of that tail.
    group.run(Action::SetHolder { node: A, holder: None });
    group.release(Hold::MessagesFrom(HOLDER));
    group.connect_and_pair(A, B);
    assert!(group.world.get_holder(HOLDER).disk.values().all(|tail| tail.stored.state.is_released));
    group.run(PAIR);
    assert_eq!(group.get_status(A).commit_mode, Some(CommitMode::Fencing));
}

/// A verified tail in its place would let the peer's vote elect a restored survivor.
#[test]
fn release_does_not_replace_a_tail_that_a_reverted_holder_has_lost() {
    let mut group = TestGroup::start_with_holders(2, Repair);
    group.run(Action::Holder(HOLDER, HolderAction::BackUpMemory));
    group.run(Action::Fence(A));
    start_witness_outage(&mut group);
    group.run(Action::SetHolder { node: A, holder: None });
    group.run(Action::Holder(HOLDER, HolderAction::SwapMemory));
    group.run(Action::Holder(HOLDER, HolderAction::InvalidateDisk(DiskCheckResult::RolledBack)));
    group.run(PAIR);
    assert!(group.world.get_holder(HOLDER).disk.is_empty());
}

#[test]
#[ignore = "expected failure: only the process that has started a tail can have it released"]
fn tail_failover_that_a_witness_outage_interrupts_ends_with_the_return_of_the_survivor() {
    let mut group = TestGroup::start_tail_epoch(Repair);
    group.campaign_alone(B);
    start_witness_outage(&mut group);
    group.run(Action::AllowTailFailover(B));
    while !group.is_leader(B) {
        group.run(Action::ExecuteCall(B));
    }
    group.connect_and_pair(B, A);
    group.assert_commits(B);
}
