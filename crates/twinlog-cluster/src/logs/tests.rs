use std::sync::Arc;

use prost::Message;
use twinlog_proto::limits::{MAX_LOG_NAME_BYTES, MAX_MESSAGE_BYTES, MAX_WRITER_BYTES};
use twinlog_proto::v1::{
    Access, ClusterMetadata, Cursor, GroupPlacement, HashRangeMap, LogDescriptor, LogRouting, LogState, NodeInfo,
    NodeState, RetentionPolicy,
};
use twinlog_witness::{MemoryStore, Witness};

use super::edits::{MAX_GRANT_COUNT, MAX_GROUP_ID_COUNT, MAX_LOG_COUNT, set_grant};
use super::procedures::check_archived;
use super::*;
use crate::status::tests::{create_healthy_reports, create_metadata, get_node};
use crate::{ClusterError, MAX_GROUP_COUNT, MetadataChange, MoveGoal, MoveLimits, NodeReports, plan_moves};

/// Returns a cluster of the nodes 0 and 1 in one rack, and 2 and 3 in the other, with 4 groups.
fn create_cluster() -> ClusterMetadata {
    ClusterMetadata { format_version: 3, ..create_metadata(2, 4) }
}

fn create_reports(metadata: &ClusterMetadata) -> NodeReports {
    let mut reports = create_healthy_reports(metadata);
    for (&node_id, status) in &mut reports {
        status.as_mut().unwrap().info = Some(NodeInfo { node_id, storage_id: 7, ..NodeInfo::default() });
    }
    reports
}

fn describe_new_log(name: &str, group_count: u32) -> NewLog {
    NewLog { name: name.into(), group_count, routing: LogRouting::Key, retention: RetentionPolicy::default() }
}

fn reserve_test_log(metadata: &mut ClusterMetadata, name: &str, group_count: u32) -> Result<u32, ClusterError> {
    reserve_log(metadata, &create_reports(metadata), &describe_new_log(name, group_count))
}

fn add_active_log(metadata: &mut ClusterMetadata, name: &str, group_count: u32) -> u32 {
    let log_id = reserve_test_log(metadata, name, group_count).unwrap();
    start_log(metadata, log_id, metadata.store_id).unwrap();
    activate_log(metadata, log_id).unwrap();
    log_id
}

#[test]
fn invalid_or_excessive_log_is_refused() {
    let mut metadata = create_cluster();
    add_active_log(&mut metadata, "orders", 2);
    let exhausted = ClusterMetadata { next_group_id: MAX_GROUP_ID_COUNT as u32, ..metadata.clone() };
    let unfinalized = ClusterMetadata { format_version: 2, ..create_cluster() };
    let cases = [
        (&metadata, "orders", 1, "already exists"),
        (&metadata, "default", 1, "already exists"),
        (&metadata, "../orders", 1, "is invalid"),
        (&metadata, "orders@4", 1, "is invalid"),
        (&metadata, "refunds", 0, "outside the range"),
        (&metadata, "refunds", MAX_GROUP_COUNT - 5, "groups of all logs would be 100001"),
        (&exhausted, "refunds", 1, "groups ever created"),
        (&unfinalized, "refunds", 1, "finalize-upgrade"),
    ];
    for (metadata, name, group_count, expected_text) in cases {
        let message = reserve_test_log(&mut metadata.clone(), name, group_count).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn repeated_creation_replaces_an_incomplete_log_under_new_group_ids() {
    let mut metadata = create_cluster();
    let first_id = reserve_test_log(&mut metadata, "orders", 3).unwrap();
    start_log(&mut metadata, first_id, 0).unwrap();
    assert_eq!((first_id, add_active_log(&mut metadata, "orders", 2)), (4, 7));
    assert!(matches!(activate_log(&mut metadata, first_id), Err(LogError::CreationInterrupted { .. })));
    assert!(metadata.list_placements().map(|(group_id, _)| group_id).eq([0, 1, 2, 3, 7, 8]));
}

#[test]
fn reserved_log_does_not_start_after_a_store_rebuild_or_the_removal_of_its_node() {
    let mut metadata = create_cluster();
    let log_id = reserve_test_log(&mut metadata, "orders", 4).unwrap();
    assert!(start_log(&mut metadata, log_id, 1).unwrap_err().to_string().contains("store was rebuilt"));
    metadata.nodes.pop();
    assert!(start_log(&mut metadata, log_id, 0).unwrap_err().to_string().contains("nodes was removed"));
}

#[test]
fn logs_of_one_group_spread_over_all_nodes_and_both_racks() {
    let mut metadata = create_cluster();
    for index in 0..8 {
        add_active_log(&mut metadata, &format!("log-{index}"), 1);
    }
    let placements: Vec<_> = metadata.list_placements().map(|(_, placement)| placement).collect();
    for node_id in 0..4 {
        assert_eq!(placements.iter().flat_map(GroupPlacement::list_node_ids).filter(|id| *id == node_id).count(), 6);
    }
    assert_eq!(placements.iter().filter(|placement| placement.primary_node_id < 2).count(), 6);
}

#[test]
fn new_log_avoids_unreachable_and_draining_nodes() {
    let mut metadata = create_cluster();
    metadata.nodes[0].set_state(NodeState::Draining);
    let mut reports = create_reports(&metadata);
    reports.insert(3, Err("no answer".into()));
    reserve_log(&mut metadata, &reports, &describe_new_log("orders", 8)).unwrap();
    assert!(metadata.logs[0].initial_storage_ids.keys().eq(&[1, 2]));
    reports.insert(2, Err("no answer".into()));
    let result = reserve_log(&mut metadata, &reports, &describe_new_log("refunds", 8));
    assert!(matches!(result, Err(ClusterError::Log(LogError::NoUsableNode { .. }))), "{result:?}");
}

#[test]
fn drain_moves_the_groups_of_a_log_after_a_gap_in_the_group_ids() {
    let mut metadata = ClusterMetadata { next_group_id: 100, ..create_cluster() };
    add_active_log(&mut metadata, "orders", 4);
    let removal = MetadataChange::RemoveNode { node_id: 0 }.apply_to(&mut metadata);
    assert!(matches!(removal, Err(ClusterError::NodeNotEmpty { group_count: 4, .. })), "{removal:?}");
    MetadataChange::DrainNode { node_id: 0 }.apply_to(&mut metadata).unwrap();
    let plan = plan_moves(&metadata, &create_reports(&metadata), &MoveGoal::default(), MoveLimits::UNLIMITED).unwrap();
    plan.apply_to(&mut metadata);
    assert_eq!(metadata.logs[0].groups.iter().filter(|placement| placement.leaving_node_id == Some(0)).count(), 2);
}

#[test]
fn deletion_needs_a_holding_cursor_at_the_end_of_every_group() {
    let mut metadata = create_cluster();
    let log_id = add_active_log(&mut metadata, "orders", 1);
    let leader_node_id = metadata.logs[0].groups[0].primary_node_id;
    let mut reports = create_reports(&metadata);
    for (holding, offset, is_allowed) in [(true, 5, true), (true, 4, false), (false, 5, false)] {
        let leader = get_node(&mut reports, leader_node_id).replicas.last_mut().unwrap();
        (leader.end_offset, leader.cursors) = (5, vec![Cursor { holding, offset, ..Cursor::default() }]);
        assert_eq!(check_archived(&metadata, &reports, log_id).is_ok(), is_allowed, "{holding} {offset}");
    }
    reports.insert(leader_node_id, Err("no answer".into()));
    assert!(matches!(check_archived(&metadata, &reports, log_id), Err(LogError::ArchiveStateUnknown { .. })));
}

#[tokio::test]
async fn metadata_at_every_limit_fits_in_a_grpc_message_and_in_the_store() {
    let mut metadata = ClusterMetadata { format_version: 3, ..create_metadata(1000, 1) };
    for node in &mut metadata.nodes {
        node.client_address = format!("storage-node-{}.datacenter.example.net:7400", node.node_id);
        node.peer_address.clone_from(&node.client_address);
    }
    let placement = GroupPlacement { primary_node_id: 999, secondary_node_id: 1999, moved: true, ..Default::default() };
    metadata.groups = vec![placement; MAX_GROUP_COUNT as usize - MAX_LOG_COUNT];
    metadata.hash_ranges = Some(HashRangeMap::create_even(metadata.groups.len() as u32));
    for log_id in (3_000_000..).take(MAX_LOG_COUNT) {
        let (name, state) = (format!("{log_id:0MAX_LOG_NAME_BYTES$}"), LogState::Active.into());
        metadata.logs.push(LogDescriptor { name, log_id, state, groups: vec![placement], ..Default::default() });
    }
    let names = (0..MAX_GRANT_COUNT).map(|index| format!("{index:0MAX_WRITER_BYTES$}"));
    metadata.access_list.get_or_insert_default().grants = names.map(|name| (name, Access::Write.into())).collect();
    assert!(metadata.encoded_len() <= MAX_MESSAGE_BYTES, "{} bytes", metadata.encoded_len());
    assert!(set_grant(&mut metadata.clone(), "default", "another", Access::Read).is_err());

    let witness = Witness::new(Arc::new(MemoryStore::default()));
    witness.create_metadata(metadata.clone()).await.unwrap();
    assert!(witness.get_metadata().await.unwrap().unwrap().metadata == metadata);
}
