//! Which nodes may be stopped together.

use std::{collections::BTreeSet, num::NonZeroUsize};

use twinlog_proto::v1::ClusterMetadata;

use crate::{ClusterError, ClusterStatus, metadata::placement::split_into_racks};

/// By default a wave has this fraction of a rack, so that few groups are on one copy at a time.
const WAVES_PER_RACK: usize = 10;

/// Returns the nodes that `selectors` name. Each is a node ID, or else the name of a rack.
pub fn select_nodes(metadata: &ClusterMetadata, selectors: &[String]) -> Result<BTreeSet<u32>, ClusterError> {
    let mut node_ids = BTreeSet::new();
    for selector in selectors.iter().map(|selector| selector.trim()) {
        if let Ok(node_id) = selector.parse() {
            metadata.find_node(node_id).ok_or(ClusterError::UnknownNode { node_id })?;
            node_ids.insert(node_id);
            continue;
        }
        let mut rack = metadata.nodes.iter().filter(|node| node.rack == selector).peekable();
        rack.peek().ok_or_else(|| ClusterError::UnknownRack { rack: selector.to_owned() })?;
        node_ids.extend(rack.map(|node| node.node_id));
    }
    Ok(node_ids)
}

/// Divides all nodes into waves of at most `wave_size`. A wave lies in one rack, and takes one replica of a group.
pub fn plan_restart_waves(
    metadata: &ClusterMetadata,
    wave_size: Option<NonZeroUsize>,
) -> Result<Vec<Vec<u32>>, ClusterError> {
    let mut peer_pairs = BTreeSet::new();
    for (_, placement) in metadata.list_placements() {
        for node_id in placement.list_node_ids() {
            peer_pairs.extend(placement.list_node_ids().map(|peer_id| (node_id, peer_id)));
        }
    }
    let mut waves: Vec<Vec<u32>> = Vec::new();
    for rack in split_into_racks(&metadata.nodes)? {
        let wave_size = wave_size.map_or(rack.len().div_ceil(WAVES_PER_RACK), NonZeroUsize::get);
        let first_index = waves.len();
        for node_id in rack {
            let accepts_node = |wave: &&mut Vec<u32>| {
                wave.len() < wave_size && wave.iter().all(|other_id| !peer_pairs.contains(&(node_id, *other_id)))
            };
            match waves[first_index..].iter_mut().find(accepts_node) {
                Some(wave) => wave.push(node_id),
                None => waves.push(vec![node_id]),
            }
        }
    }
    Ok(waves)
}

impl ClusterStatus {
    /// Returns the groups that would be unavailable, or lack records, while all of `node_ids` are stopped.
    pub fn find_dependent_groups(&self, node_ids: &BTreeSet<u32>) -> Vec<u32> {
        let stopped_nodes = self.nodes.iter().filter(|node| node_ids.contains(&node.node_id));
        let mut groups: BTreeSet<u32> = stopped_nodes.flat_map(|node| node.dependent_groups.clone()).collect();
        let loses_both_replicas = |pair: &[u32]| pair.iter().all(|node_id| node_ids.contains(node_id));
        let stopped_groups = self.available_groups.iter().filter(|group| loses_both_replicas(&group.node_ids));
        groups.extend(stopped_groups.map(|group| group.group));
        groups.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::summarize_reports;
    use crate::test_support::{create_healthy_reports, create_metadata};

    #[test]
    fn nodes_of_a_colocated_group_never_stop_together() {
        let mut metadata = create_metadata(3, 1);
        (metadata.groups[0].primary_node_id, metadata.groups[0].secondary_node_id) = (0, 1);
        assert_eq!(plan_restart_waves(&metadata, NonZeroUsize::new(3)).unwrap(), [&[0, 2][..], &[1], &[3, 4, 5]]);
        let status = crate::summarize_reports(&metadata, &create_healthy_reports(&metadata));
        assert_eq!(status.find_dependent_groups(&[0, 1, 2].into()), [0]);
        assert_eq!((status.colocated_group_count, status.groups_without_rack_redundancy), (1, 1));
    }

    #[test]
    fn waves_cover_every_node_once_and_stop_no_group() {
        let metadata = create_metadata(25, 200);
        let status = summarize_reports(&metadata, &create_healthy_reports(&metadata));
        let waves = plan_restart_waves(&metadata, None).unwrap();
        assert_eq!((waves.len(), waves.concat()), (18, (0..50).collect()));
        for wave in waves {
            assert_eq!(status.find_dependent_groups(&wave.into_iter().collect()), [0; 0]);
        }
    }

    #[test]
    fn rack_may_stop_but_not_together_with_a_node_of_the_other() {
        let metadata = create_metadata(2, 8);
        let status = summarize_reports(&metadata, &create_healthy_reports(&metadata));
        let count_dependent_groups = |selectors: &str| {
            let selectors: Vec<String> = selectors.split(',').map(str::to_owned).collect();
            select_nodes(&metadata, &selectors).map(|node_ids| status.find_dependent_groups(&node_ids).len()).ok()
        };
        let counts = ["rack-a", "rack-a, 3", "rack-c", "4"].map(count_dependent_groups);
        assert_eq!(counts, [Some(0), Some(4), None, None]);
    }
}
