//! Lookups in the cluster metadata.

use std::collections::BTreeMap;

use crate::v1::{ClusterMetadata, GroupPlacement, NodeDescriptor, RetentionPolicy};

/// What a command takes in place of a leader rack, to balance the preferred leaders over both racks.
pub const BOTH_RACKS: &str = "both";

impl ClusterMetadata {
    /// Returns the group of `key`, or `None` if the metadata has no hash range for it.
    pub fn find_group(&self, key: &[u8]) -> Option<u32> {
        self.hash_ranges.as_ref()?.find_group(key)
    }

    /// Returns the descriptor of `node_id`.
    pub fn find_node(&self, node_id: u32) -> Option<&NodeDescriptor> {
        let has_id = |node: &&NodeDescriptor| node.node_id == node_id;
        // Every edit keeps the nodes in ascending order.
        let search_sorted = || Some(&self.nodes[self.nodes.binary_search_by_key(&node_id, |node| node.node_id).ok()?]);
        self.nodes
            .get(node_id as usize)
            .filter(has_id)
            .or_else(search_sorted)
            .or_else(|| self.nodes.iter().find(has_id))
    }

    /// Returns whether `node_ids` are in more than one rack.
    pub fn spans_racks(&self, node_ids: &[u32]) -> bool {
        let get_rack = |node_id| self.find_node(node_id).map(|node| &node.rack);
        node_ids.windows(2).any(|pair| get_rack(pair[0]) != get_rack(pair[1]))
    }

    /// Returns the rack that has all preferred leaders, or `None` if both racks have half of them.
    pub fn get_leader_rack(&self) -> Option<&str> {
        self.leader_rack.as_ref().map(|setting| setting.name.as_str()).filter(|name| !name.is_empty())
    }

    /// Returns the number of groups. Their IDs start at 0.
    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    /// Returns the placement of `group`, or `None` if the cluster has no such group.
    pub fn find_placement(&self, group: u32) -> Option<GroupPlacement> {
        self.groups.get(group as usize).copied()
    }

    /// Like [`Self::find_placement`], for an edit.
    pub fn find_placement_mut(&mut self, group: u32) -> Option<&mut GroupPlacement> {
        self.groups.get_mut(group as usize)
    }

    /// Returns the ID and the placement of every group, in ascending order.
    pub fn list_placements(&self) -> impl Iterator<Item = (u32, GroupPlacement)> + Clone {
        (0..).zip(self.groups.iter().copied())
    }

    /// Returns the nodes of the placement of `group`, and none for an unknown group.
    pub fn list_placed_nodes(&self, group: u32) -> impl Iterator<Item = u32> + Clone + use<> {
        self.find_placement(group).into_iter().flat_map(|placement| placement.list_node_ids())
    }

    /// Returns the retention policy that `twinlog cluster retention` sets.
    pub fn get_retention(&self) -> RetentionPolicy {
        self.retention.unwrap_or_default()
    }

    /// Returns the retention policy of `group`. An unknown group has no limits, so nothing of it is deleted.
    pub fn get_group_retention(&self, group: u32) -> RetentionPolicy {
        self.find_placement(group).and(self.retention).unwrap_or_default()
    }

    /// Returns the newest generation of `group` that has been recorded. The group can be in a later one.
    pub fn get_generation(&self, group: u32) -> u64 {
        self.generations.get(&group).copied().unwrap_or(1)
    }

    /// Records those of `generations` that are newer than the recorded ones. Returns whether there was one.
    pub fn raise_generations(&mut self, generations: &BTreeMap<u32, u64>) -> bool {
        let mut newer_generations = generations.clone();
        newer_generations.retain(|group, generation| *generation > self.get_generation(*group));
        self.generations.extend(&newer_generations);
        !newer_generations.is_empty()
    }
}

impl GroupPlacement {
    /// Returns the nodes that may hold a replica: the primary, the secondary and the leaving node.
    pub fn list_node_ids(&self) -> impl Iterator<Item = u32> + Clone + use<> {
        [self.primary_node_id, self.secondary_node_id].into_iter().chain(self.leaving_node_id)
    }
}
