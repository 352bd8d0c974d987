use twinlog_proto::v1::NodeInfo;

use super::*;
use crate::metadata::write::complete_edit;
use crate::test_support::{assert_balanced, create_healthy_reports, create_metadata};
use crate::{CachedMetadata, MetadataChange, MoveGoal, MoveLimits, build_rebuilt_metadata, merge_metadata, plan_moves};

/// The nodes below this ID are in rack-a, and as many in rack-b.
const RACK_SIZE: u32 = 3;
const GROUP_COUNT: usize = 24;

fn create_cluster() -> ClusterMetadata {
    ClusterMetadata {
        version: 1,
        edit_history: Some(Default::default()),
        ..create_metadata(RACK_SIZE, GROUP_COUNT as u32)
    }
}

fn apply_change(predecessor: &ClusterMetadata, change: &MetadataChange) -> ClusterMetadata {
    let mut metadata = predecessor.clone();
    change.apply_to(&mut metadata).unwrap();
    complete_edit(&mut metadata, predecessor);
    metadata
}

fn set_rack(predecessor: &ClusterMetadata, rack: &str) -> ClusterMetadata {
    apply_change(predecessor, &MetadataChange::SetLeaderRack(rack.to_owned()))
}

fn count_leaders(metadata: &ClusterMetadata, rack: &str) -> usize {
    metadata
        .groups
        .iter()
        .filter(|placement| metadata.find_node(placement.primary_node_id).unwrap().rack == rack)
        .count()
}

/// Runs the planner until it has no work, with moves that complete at once. Returns the number of moves.
fn complete_moves(metadata: &mut ClusterMetadata, goal: &MoveGoal) -> usize {
    let mut move_count = 0;
    loop {
        let plan = plan_moves(metadata, &create_healthy_reports(metadata), goal, MoveLimits::UNLIMITED).unwrap();
        move_count += plan.started_moves.len();
        metadata.groups = plan.groups;
        if plan.running_count == 0 {
            return move_count;
        }
    }
}

#[test]
fn setting_moves_every_leader_and_no_replica() {
    let mut metadata = create_cluster();
    let list_pairs = |metadata: &ClusterMetadata| {
        Vec::from_iter(metadata.groups.iter().map(|group| std::collections::BTreeSet::from_iter(group.list_node_ids())))
    };
    for (rack, expected_count) in [("rack-a", GROUP_COUNT), ("rack-b", 0), (BOTH_RACKS, GROUP_COUNT / 2)] {
        let previous = metadata;
        metadata = set_rack(&previous, rack);
        assert_eq!(count_leaders(&metadata, "rack-a"), expected_count, "{rack}");
        assert_eq!(metadata.get_leader_rack().unwrap_or(BOTH_RACKS), rack);
        assert_eq!(list_pairs(&metadata), list_pairs(&previous));
        assert_eq!(ClusterMetadata { version: metadata.version, ..set_rack(&metadata, rack) }, metadata);
        let delta = metadata.create_delta(previous.version, metadata.compute_checksum());
        assert_eq!(previous.apply_delta(&delta).as_ref(), Some(&metadata));
    }
    assert_balanced(&metadata.nodes, &metadata.groups);
}

#[test]
fn unknown_rack_and_old_format_are_refused() {
    let error = set_leader_rack(&mut create_cluster(), "rack-c").unwrap_err();
    assert!(matches!(error, ClusterError::UnknownLeaderRack { rack_names, .. } if rack_names == ["rack-a", "rack-b"]));
    let mut old_metadata = ClusterMetadata { format_version: 6, ..create_cluster() };
    let error = set_leader_rack(&mut old_metadata, "rack-a").unwrap_err();
    assert!(matches!(error, ClusterError::LeaderRackNeedsUpgrade { format_version: 6 }));
    set_leader_rack(&mut old_metadata, BOTH_RACKS).unwrap();
    assert_eq!(old_metadata.leader_rack, None);
}

#[test]
fn leaders_return_to_the_rack_after_a_drain_and_a_rebalance() {
    for node_id in [0, RACK_SIZE] {
        let mut metadata = apply_change(&set_rack(&create_cluster(), "rack-a"), &MetadataChange::DrainNode { node_id });
        assert_eq!(complete_moves(&mut metadata, &MoveGoal::default()), GROUP_COUNT / RACK_SIZE as usize);
        assert_eq!(count_leaders(&metadata, "rack-a"), GROUP_COUNT);

        let node_id = metadata.groups[0].secondary_node_id;
        metadata = apply_change(&metadata, &MetadataChange::PreferLeader { group: 0, node_id });
        complete_moves(&mut metadata, &MoveGoal::default());
        assert_eq!(count_leaders(&metadata, "rack-b"), 1, "the operator's choice stays until a move or a rebalance");
        complete_moves(&mut metadata, &MoveGoal { rebalance: true, ..MoveGoal::default() });
        assert_eq!(count_leaders(&metadata, "rack-b"), 0);
    }
}

#[test]
fn moving_group_keeps_its_destination_until_the_move_ends() {
    let mut metadata = apply_change(&create_cluster(), &MetadataChange::DrainNode { node_id: 0 });
    let reports = create_healthy_reports(&metadata);
    metadata.groups = plan_moves(&metadata, &reports, &MoveGoal::default(), MoveLimits::UNLIMITED).unwrap().groups;
    let mut metadata = set_rack(&metadata, "rack-a");
    assert_eq!(count_leaders(&metadata, "rack-b"), GROUP_COUNT / RACK_SIZE as usize);
    complete_moves(&mut metadata, &MoveGoal::default());
    assert_eq!(count_leaders(&metadata, "rack-b"), 0);
}

#[test]
fn displaced_leader_returns_only_to_the_leader_rack() {
    let metadata = set_rack(&create_cluster(), "rack-a");
    let node_id = metadata.groups[0].secondary_node_id;
    let displaced =
        apply_change(&metadata, &MetadataChange::DisplaceLeader { group: 0, node_id, controller_node_id: 1 });
    let unchanged = set_rack(&displaced, "rack-a");
    assert_eq!((unchanged.groups[0].primary_node_id, unchanged.displaced_leaders.len()), (node_id, 1));
    let changed = set_rack(&displaced, "rack-b");
    assert_eq!((count_leaders(&changed, "rack-b"), changed.displaced_leaders.len()), (GROUP_COUNT, 0));
}

#[test]
fn replacement_of_the_leader_rack_leads_under_its_new_name() {
    let info = NodeInfo { node_id: 9, rack: "rack-c".into(), newest_format_version: 7, ..NodeInfo::default() };
    let change = MetadataChange::ReplaceRack { rack: "rack-a".into(), new_nodes: vec![info] };
    let mut metadata = apply_change(&set_rack(&create_cluster(), "rack-a"), &change);
    assert_eq!(complete_moves(&mut metadata, &MoveGoal::default()), GROUP_COUNT);
    assert_eq!(metadata.get_leader_rack(), Some("rack-c"));
    assert!(metadata.groups.iter().all(|placement| placement.primary_node_id == 9));
}

#[test]
fn later_setting_wins_after_a_rebuild_of_the_store() {
    let source = create_cluster();
    let cached = set_rack(&source, "rack-a");
    let merge_cache =
        |stored| merge_metadata(CachedMetadata { metadata: &cached, node_id: 0, peer_address: "" }, stored);
    let rebuilt = build_rebuilt_metadata(&source, 7);
    let merged = merge_cache(&rebuilt).unwrap();
    assert_eq!((merged.get_leader_rack(), count_leaders(&merged, "rack-a")), (Some("rack-a"), GROUP_COUNT));
    let edited = set_rack(&rebuilt, "rack-b");
    assert_eq!(merge_cache(&edited).as_ref().unwrap_or(&edited).get_leader_rack(), Some("rack-b"));
}
