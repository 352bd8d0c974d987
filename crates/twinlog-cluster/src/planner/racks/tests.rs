use twinlog_proto::v1::{DiskSpace, GroupState, ReplicaRole};

use super::*;
use crate::test_support::{assert_balanced, create_healthy_reports, create_metadata, get_node};
use crate::{Move, MoveLimits, MovePlan, NodeReports, plan_moves};

/// Returns the reports while `failed_node_ids` are down, and their peers commit alone.
fn create_reports(metadata: &ClusterMetadata, failed_node_ids: &[u32]) -> NodeReports {
    let mut reports = create_healthy_reports(metadata);
    reports.extend(failed_node_ids.iter().map(|node_id| (*node_id, Err("timeout".to_owned()))));
    for replica in reports.values_mut().flatten().flat_map(|status| &mut status.replicas) {
        if replica.pair_node_ids.iter().any(|node_id| failed_node_ids.contains(node_id)) {
            replica.set_role(ReplicaRole::Leader);
            replica.set_state(GroupState::Solo);
        }
    }
    reports
}

fn plan_with_lost_nodes(metadata: &ClusterMetadata, reports: &NodeReports, lost_node_ids: &[u32]) -> MovePlan {
    let goal = MoveGoal { lost_node_ids: lost_node_ids.iter().copied().collect(), ..MoveGoal::default() };
    plan_moves(metadata, reports, &goal, MoveLimits::default()).unwrap()
}

/// Applies plans until one changes nothing, as if each move completed at once.
fn complete_moves(metadata: &mut ClusterMetadata, lost_node_ids: &[u32]) {
    for _ in 0..100 {
        let plan = plan_with_lost_nodes(metadata, &create_reports(metadata, lost_node_ids), lost_node_ids);
        if std::mem::replace(&mut metadata.groups, plan.groups) == metadata.groups {
            return;
        }
    }
    panic!("the plans do not converge");
}

fn count_replicas(metadata: &ClusterMetadata, node_id: u32) -> usize {
    metadata.groups.iter().flat_map(GroupPlacement::list_node_ids).filter(|id| *id == node_id).count()
}

#[test]
fn groups_of_a_lost_rack_are_colocated_evenly_and_return_with_it() {
    let mut metadata = create_metadata(3, 60);
    complete_moves(&mut metadata, &[3, 4, 5]);
    assert!((0..3).all(|node_id| count_replicas(&metadata, node_id).abs_diff(40) <= 5), "{:?}", metadata.groups);
    assert!((3..6).all(|node_id| count_replicas(&metadata, node_id) == 0));
    assert!(metadata.groups.iter().all(|placement| placement.primary_node_id != placement.secondary_node_id));
    complete_moves(&mut metadata, &[]);
    assert!((3..6).all(|node_id| count_replicas(&metadata, node_id) == 20));
    assert_balanced(&metadata.nodes, &metadata.groups);
}

#[test]
fn groups_return_to_the_nodes_that_have_their_outdated_replicas() {
    let mut metadata = create_metadata(5, 20);
    let (original_groups, outdated_reports) = (metadata.groups.clone(), create_healthy_reports(&metadata));
    complete_moves(&mut metadata, &[5, 6, 7, 8, 9]);
    let mut reports = create_healthy_reports(&metadata);
    reports.extend(outdated_reports.into_iter().filter(|(node_id, _)| *node_id >= 5));
    (5..10).for_each(|node_id| {
        get_node(&mut reports, node_id).replicas.iter_mut().for_each(|replica| replica.set_role(ReplicaRole::Follower))
    });
    let plan = plan_with_lost_nodes(&metadata, &reports, &[]);
    let list_returned_nodes = |groups: &[GroupPlacement]| {
        Vec::from_iter(groups.iter().map(|placement| placement.primary_node_id.max(placement.secondary_node_id)))
    };
    assert_eq!(list_returned_nodes(&plan.groups), list_returned_nodes(&original_groups));
}

#[test]
fn colocation_needs_the_loss_of_most_of_the_rack() {
    for (failed_node_ids, lost_node_ids, expected_node_id) in
        [(&[2, 3][..], &[2, 3][..], 1), (&[2, 3], &[], 2), (&[2], &[2], 3)]
    {
        let metadata = create_metadata(2, 1);
        let plan = plan_with_lost_nodes(&metadata, &create_reports(&metadata, failed_node_ids), lost_node_ids);
        assert_eq!(plan.groups[0].secondary_node_id, expected_node_id, "{lost_node_ids:?}");
    }
}

#[test]
fn colocation_leaves_a_quarter_of_a_shared_disk_free() {
    for (spare_bytes, expected_move_count) in [(400, 1), (800, 4)] {
        let metadata = create_metadata(2, 8);
        let mut reports = create_reports(&metadata, &[2, 3]);
        for node_id in 0..2 {
            let status = get_node(&mut reports, node_id);
            status.disk_space = Some(DiskSpace { spare_bytes, file_system_id: 7, ..DiskSpace::default() });
            status.replicas.iter_mut().for_each(|replica| replica.stored_bytes = 100);
        }
        assert_eq!(plan_with_lost_nodes(&metadata, &reports, &[2, 3]).started_moves.len(), expected_move_count);
    }
}

#[test]
fn colocation_leaves_a_quarter_of_each_disk_free() {
    let metadata = create_metadata(2, 8);
    let mut reports = create_reports(&metadata, &[2, 3]);
    for node_id in 0..2 {
        let status = get_node(&mut reports, node_id);
        status.disk_space = Some(DiskSpace { spare_bytes: 400, ..DiskSpace::default() });
        status.replicas.iter_mut().for_each(|replica| replica.stored_bytes = 100);
    }
    let plan = plan_with_lost_nodes(&metadata, &reports, &[2, 3]);
    assert_eq!((plan.started_moves.len(), plan.groups_without_space.len()), (4, 4));
}

#[test]
fn unfinished_move_between_the_racks_is_reversed_when_the_rack_returns_or_fails_again() {
    for (member_node_id, destination_id, lost_node_ids) in [(4, 1, &[][..]), (2, 3, &[3, 4, 5])] {
        let mut metadata = create_metadata(3, 1);
        metadata.groups[0] = GroupPlacement {
            primary_node_id: 0,
            secondary_node_id: member_node_id,
            moved: true,
            leaving_node_id: None,
        };
        let (reports, expected) = (create_reports(&metadata, lost_node_ids), metadata.groups[0]);
        (metadata.groups[0].secondary_node_id, metadata.groups[0].leaving_node_id) =
            (destination_id, Some(member_node_id));
        assert_eq!(plan_with_lost_nodes(&metadata, &reports, lost_node_ids).groups, [expected]);
    }
}

#[test]
fn recovered_leader_of_a_colocated_group_is_placed() {
    let mut metadata = create_metadata(3, 1);
    (metadata.groups[0].primary_node_id, metadata.groups[0].secondary_node_id) = (0, 1);
    crate::record_recoveries(&mut metadata, 2, &[(0, 2)].into());
    assert_eq!(Vec::from_iter(metadata.list_placed_nodes(0)), [2, 0]);
}

#[test]
fn dead_node_of_a_colocated_group_is_replaced_in_the_surviving_rack() {
    let mut metadata = create_metadata(3, 1);
    (metadata.groups[0].primary_node_id, metadata.groups[0].secondary_node_id) = (0, 1);
    let goal = MoveGoal { dead_node_ids: [0].into(), ..MoveGoal::default() };
    let plan = plan_moves(&metadata, &create_reports(&metadata, &[0, 3, 4, 5]), &goal, MoveLimits::default());
    assert_eq!(plan.unwrap().started_moves, [Move { group: 0, from_node_id: 0, to_node_id: 2 }]);
}

/// Returns the metadata of two racks with two machines of two nodes each.
fn create_machine_metadata(group_count: u32) -> ClusterMetadata {
    let mut metadata = create_metadata(4, group_count);
    for node in &mut metadata.nodes {
        node.peer_address = format!("machine-{}:{}", node.node_id / 2, 7400 + node.node_id);
    }
    metadata
}

#[track_caller]
fn assert_separate_machines_of_first_rack(metadata: &ClusterMetadata) {
    for placement in &metadata.groups {
        let mut machines = Vec::from_iter(placement.list_node_ids().map(|node_id| node_id / 2));
        machines.sort_unstable();
        assert_eq!(machines, [0, 1], "{placement:?}");
    }
}

#[test]
fn colocated_replicas_are_on_separate_machines_also_after_a_further_loss() {
    let mut metadata = create_machine_metadata(24);
    for lost_node_ids in [&[4, 5, 6, 7][..], &[0, 4, 5, 6, 7]] {
        complete_moves(&mut metadata, lost_node_ids);
        assert_separate_machines_of_first_rack(&metadata);
    }
}

#[test]
fn replicas_that_share_a_machine_are_separated() {
    let mut metadata = create_machine_metadata(4);
    metadata.groups.fill(GroupPlacement {
        primary_node_id: 0,
        secondary_node_id: 1,
        moved: true,
        leaving_node_id: None,
    });
    complete_moves(&mut metadata, &[4, 5, 6, 7]);
    assert_separate_machines_of_first_rack(&metadata);
}

#[test]
fn requested_move_of_a_colocated_group_replaces_the_replica_on_the_same_machine() {
    let mut metadata = create_machine_metadata(1);
    metadata.groups.fill(GroupPlacement {
        primary_node_id: 0,
        secondary_node_id: 2,
        moved: true,
        leaving_node_id: None,
    });
    let reports = create_reports(&metadata, &[4, 5, 6, 7]);
    for (to_node_id, from_node_id) in [(1, 0), (3, 2)] {
        let goal =
            MoveGoal { requested_move: Some(crate::RequestedMove { group: 0, to_node_id }), ..MoveGoal::default() };
        let plan = plan_moves(&metadata, &reports, &goal, MoveLimits::default()).unwrap();
        assert_eq!(plan.started_moves, [Move { group: 0, from_node_id, to_node_id }]);
    }
}
