//! What metadata must satisfy before a node adopts it.

use foldhash::HashSet;
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::ClusterMetadata;

pub(super) fn check_cluster_id(expected: u64, actual: u64) -> Result<(), String> {
    if actual == expected {
        return Ok(());
    }
    Err(format!("the metadata is of cluster {actual:016x}, but the data directory belongs to cluster {expected:016x}"))
}

pub(super) fn check_successor(current: &ClusterMetadata, successor: &ClusterMetadata) -> Result<(), String> {
    check_cluster_id(current.cluster_id, successor.cluster_id)?;
    let (current_count, successor_count) = (current.groups.len(), successor.groups.len());
    if successor_count < current_count {
        return Err(format!("the metadata has {successor_count} groups, but the cluster has {current_count}"));
    }
    Ok(())
}

/// Checks the invariants on which the shard and the routing rely, and returns the format version.
pub(super) fn validate_metadata(metadata: &ClusterMetadata) -> Result<ClusterVersion, String> {
    let format_version = metadata.get_format_version().map_err(|error| error.to_string())?;
    if metadata.cluster_id == 0 || metadata.version == 0 {
        return Err("cluster_id and version must not be 0".into());
    }
    let mut node_ids = HashSet::default();
    if let Some(node) = metadata.nodes.iter().find(|node| !node_ids.insert(node.node_id)) {
        return Err(format!("node {} is listed twice", node.node_id));
    }
    for (group, placement) in metadata.groups.iter().enumerate() {
        let (primary, secondary) = (placement.primary_node_id, placement.secondary_node_id);
        if primary == secondary || !node_ids.contains(&primary) || !node_ids.contains(&secondary) {
            return Err(format!(
                "group {group} is placed on nodes {primary} and {secondary}, expected two listed nodes"
            ));
        }
    }
    let has_valid_ranges = metadata.hash_ranges.as_ref().is_some_and(|ranges| {
        ranges.range_starts.first() == Some(&0)
            && ranges.range_starts.is_sorted()
            && ranges.range_starts.len() == ranges.range_groups.len()
            && ranges.range_groups.iter().all(|group| (*group as usize) < metadata.groups.len())
    });
    if !has_valid_ranges {
        return Err("hash_ranges must ascend from 0, and name one existing group for each range".into());
    }
    Ok(format_version)
}
