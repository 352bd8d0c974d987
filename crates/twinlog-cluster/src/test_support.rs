//! Metadata and reports for the unit tests.

use std::sync::Arc;

use twinlog_net::Network;
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{
    ClusterMetadata, GroupPlacement, GroupState, NodeDescriptor, NodeStatus, ReplicaRole, ReplicaStatus, RetainedTail,
    TailCheck, TailCheckState,
};
use twinlog_witness::{MemoryStore, Witness};

use crate::{AdminClient, ClusterEditor, NodeReports, create_placement, metadata::placement::split_into_racks};

/// Returns nodes `0..first_count` in rack-a, followed by `second_count` nodes in rack-b.
pub(crate) fn create_nodes(first_count: u32, second_count: u32) -> Vec<NodeDescriptor> {
    (0..first_count + second_count)
        .map(|node_id| NodeDescriptor {
            node_id,
            rack: if node_id < first_count { "rack-a" } else { "rack-b" }.to_owned(),
            ..NodeDescriptor::default()
        })
        .collect()
}

/// Asserts one replica per rack, even replica counts within each rack, and even leader counts.
pub(crate) fn assert_balanced(nodes: &[NodeDescriptor], groups: &[GroupPlacement]) {
    for rack in split_into_racks(nodes).unwrap() {
        let mut replica_counts = Vec::new();
        for &node_id in &rack {
            let leader_count = groups.iter().filter(|group| group.primary_node_id == node_id).count();
            let follower_count = groups.iter().filter(|group| group.secondary_node_id == node_id).count();
            assert!(leader_count.abs_diff(follower_count) <= 1, "node {node_id}: {leader_count}, {follower_count}");
            replica_counts.push(leader_count + follower_count);
        }
        assert!(replica_counts.iter().max().unwrap() - replica_counts.iter().min().unwrap() <= 1);
        for group in groups {
            assert_ne!(rack.contains(&group.primary_node_id), rack.contains(&group.secondary_node_id));
        }
    }
}

pub(crate) fn create_metadata(rack_size: u32, group_count: u32) -> ClusterMetadata {
    let nodes = create_nodes(rack_size, rack_size);
    ClusterMetadata {
        format_version: ClusterVersion::NEWEST.get_number(),
        groups: create_placement(&nodes, group_count).unwrap(),
        nodes,
        ..ClusterMetadata::default()
    }
}

/// Returns the reports of a cluster in which every group is paired on its placement.
pub(crate) fn create_healthy_reports(metadata: &ClusterMetadata) -> NodeReports {
    let mut reports: NodeReports =
        metadata.nodes.iter().map(|node| (node.node_id, Ok(NodeStatus::default()))).collect();
    for (group, placement) in metadata.list_placements() {
        let pair_node_ids = vec![placement.primary_node_id, placement.secondary_node_id];
        for (&node_id, role) in pair_node_ids.iter().zip([ReplicaRole::Leader, ReplicaRole::Follower]) {
            get_node(&mut reports, node_id).replicas.push(ReplicaStatus {
                group,
                role: role.into(),
                state: GroupState::Paired.into(),
                generation: 1,
                term: 1,
                last_index: 1,
                pair_node_ids: pair_node_ids.clone(),
                ..ReplicaStatus::default()
            });
        }
    }
    reports
}

/// Makes `node_id` report a retained tail of generation 1 of group 0.
pub(crate) fn add_retained_tail(reports: &mut NodeReports, node_id: u32) {
    let holder = get_node(reports, node_id);
    holder.held_tail_groups = vec![0];
    holder.retained_tails = vec![RetainedTail { generation: 1, holder_node_id: node_id, ..RetainedTail::default() }];
}

/// Returns two racks of four nodes. Node 0, the survivor of group 0, is silent. Node 4 has found the tail on node 1 complete.
pub(crate) fn create_lost_survivor() -> (ClusterMetadata, NodeReports) {
    let metadata = create_metadata(4, 1);
    let mut reports = create_healthy_reports(&metadata);
    reports.insert(0, Err("timeout".to_owned()));
    add_retained_tail(&mut reports, 1);
    let peer = &mut get_node(&mut reports, 4).replicas[0];
    let description = "the tail on node 1 has every acknowledged write".to_owned();
    peer.tail_check = Some(TailCheck { holder_node_id: 1, state: TailCheckState::Complete.into(), description });
    peer.blocked_reason = "fenced by node 0".to_owned();
    (metadata, reports)
}

pub(crate) fn get_node(reports: &mut NodeReports, node_id: u32) -> &mut NodeStatus {
    reports.get_mut(&node_id).unwrap().as_mut().unwrap()
}

/// Returns an editor with an empty store.
pub(crate) fn create_editor() -> ClusterEditor {
    ClusterEditor::new(AdminClient::new(Network::default()), Witness::new(Arc::new(MemoryStore::default())))
}
