//! Records which edit has last changed each node, each group, each retention limit and the leader rack.

use std::collections::BTreeMap;

use twinlog_proto::v1::{ClusterMetadata, EditHistory, NodeDescriptor};

use super::{leader_rack::record_leader_rack_edit, limits::record_limit_edits};

/// Gives the version of `metadata` to each item that differs from `predecessor`.
pub(super) fn record_edit(metadata: &mut ClusterMetadata, predecessor: &ClusterMetadata) {
    let mut history = metadata.edit_history.take().unwrap_or_default();
    record_placement_edits(&mut history, metadata, predecessor);
    metadata.edit_history = Some(history);
    record_limit_edits(metadata, predecessor);
    record_leader_rack_edit(metadata, predecessor);
}

fn record_placement_edits(history: &mut EditHistory, metadata: &ClusterMetadata, predecessor: &ClusterMetadata) {
    let [nodes, previous_nodes] = [metadata, predecessor].map(index_nodes);
    for &node_id in nodes.keys().chain(previous_nodes.keys()) {
        if nodes.get(&node_id) != previous_nodes.get(&node_id) {
            history.node_versions.insert(node_id, metadata.version);
        }
    }
    for (group, placement) in metadata.list_placements() {
        if Some(placement) != predecessor.find_placement(group)
            || metadata.displaced_leaders.get(&group) != predecessor.displaced_leaders.get(&group)
            || metadata.get_generation(group) != predecessor.get_generation(group)
        {
            history.set_group_version(group, metadata.version);
        }
    }
}

pub(super) fn index_nodes(metadata: &ClusterMetadata) -> BTreeMap<u32, &NodeDescriptor> {
    metadata.nodes.iter().map(|node| (node.node_id, node)).collect()
}

pub(super) fn get_node_version(history: &EditHistory, node_id: u32) -> u64 {
    history.node_versions.get(&node_id).copied().unwrap_or(0)
}

pub(super) fn get_group_version(history: &EditHistory, group: u32) -> u64 {
    history.group_versions.get(group as usize).copied().unwrap_or(0)
}
