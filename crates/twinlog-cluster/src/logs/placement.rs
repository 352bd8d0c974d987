//! Chooses the nodes of a new log.

use std::collections::BTreeMap;

use twinlog_proto::v1::{ClusterMetadata, GroupPlacement, NodeDescriptor, NodeState};

use crate::disk_space::is_short_of_space;
use crate::node_health::find_node_faults;
use crate::placement::{split_into_racks, swap_leader};
use crate::slow_nodes::find_slow_nodes;
use crate::{ClusterError, LogError, NodeReports, create_placement};

/// Places `group_count` groups on the nodes that work. A log with few groups gets the nodes with the fewest replicas.
pub(super) fn place_groups(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    group_count: u32,
) -> Result<Vec<GroupPlacement>, ClusterError> {
    let mut replica_counts = BTreeMap::<u32, usize>::new();
    for node_id in metadata.list_placements().flat_map(|(_, placement)| placement.list_node_ids()) {
        *replica_counts.entry(node_id).or_default() += 1;
    }
    let (faults, slow_nodes) = (find_node_faults(metadata, reports), find_slow_nodes(reports));
    let is_usable = |node: &&NodeDescriptor| {
        let has_space = matches!(reports.get(&node.node_id), Some(Ok(status)) if !is_short_of_space(status));
        has_space && node.state() == NodeState::Active && !faults.contains_key(&node.node_id)
    };
    let racks = split_into_racks(&metadata.nodes)?;
    let mut selected_nodes = Vec::new();
    for node_ids in &racks {
        let mut nodes: Vec<_> = node_ids.iter().filter_map(|node_id| metadata.find_node(*node_id)).collect();
        let rack = nodes[0].rack.clone();
        nodes.retain(is_usable);
        if nodes.is_empty() {
            return Err(LogError::NoUsableNode { rack }.into());
        }
        if nodes.iter().any(|node| !slow_nodes.contains_key(&node.node_id)) {
            nodes.retain(|node| !slow_nodes.contains_key(&node.node_id));
        }
        nodes.sort_by_key(|node| replica_counts.get(&node.node_id));
        selected_nodes.extend(nodes.into_iter().take(group_count as usize).cloned());
    }

    let mut placements = create_placement(&selected_nodes, group_count)?;
    // Otherwise the first rack would lead every log of one group.
    let get_sign =
        |placement: &GroupPlacement| if racks[0].binary_search(&placement.primary_node_id).is_ok() { 1 } else { -1 };
    let cluster_surplus: i64 = metadata.list_placements().map(|(_, placement)| get_sign(&placement)).sum();
    let log_surplus: i64 = placements.iter().map(get_sign).sum();
    if cluster_surplus * log_surplus > 0 {
        placements.iter_mut().for_each(swap_leader);
    }
    Ok(placements)
}
