//! Merges a node's cached metadata into the stored one.
//!
//! The store lacks edits of a cache after a rebuild from the cache of a node that had missed them, and after a restore
//! from a backup that was edited before any node saw it. journal/cluster/metadata-merge.md has the design.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_proto::v1::{ClusterMetadata, EditHistory, GroupPlacement, NodeDescriptor, NodeState};

use super::history::{get_group_version, get_node_version, index_nodes};
use super::leader_rack::merge_leader_rack;
use super::limits::merge_limits;
use super::rebuild::{copy_placement, is_later_rebuild_source};

/// A node's copy of the metadata, and the process that holds it.
#[derive(Clone, Copy, Debug)]
pub struct CachedMetadata<'a> {
    pub metadata: &'a ClusterMetadata,
    pub node_id: u32,
    pub peer_address: &'a str,
}

/// Returns `stored` with the edits of `cache` that it lacks, or `None` if there is none. A node must write those with
/// [`crate::update_metadata`] before it replaces its cache.
pub fn merge_metadata(cache: CachedMetadata, stored: &ClusterMetadata) -> Option<ClusterMetadata> {
    let cached = cache.metadata;
    if stored.cluster_id != cached.cluster_id || stored.version <= cached.version {
        return None;
    }
    let merged_items = match cached.edit_history.as_ref().zip(stored.edit_history.as_ref()) {
        Some((cached_history, stored_history)) if is_same_installation(cache, stored) => {
            ItemMerge::select_newer_items(cached, cached_history, stored, stored_history).resolve_conflicts()
        }
        // Before format version 5 all nodes and groups have one version, so the later history wins as a whole.
        None if is_later_rebuild_source(cached, stored) && has_same_addresses(cached, stored) => {
            let mut merged = stored.clone();
            copy_placement(&mut merged, cached);
            Some(merged)
        }
        _ => None,
    };
    if merged_items.is_none() && !lacks_cached_settings(cache, stored) {
        return None;
    }
    let mut merged = merged_items.unwrap_or_else(|| stored.clone());
    merge_settings(&mut merged, cache);
    (merged != *stored).then_some(merged)
}

/// Merges all but the nodes and the placement. Of those, it reads only the node of `cache`.
fn merge_settings(merged: &mut ClusterMetadata, cache: CachedMetadata) {
    let cached = cache.metadata;
    merged.format_version = merged.format_version.max(cached.format_version);
    merged.merge_access_lists(cached);
    merge_limits(merged, cached, cache.node_id);
    merge_leader_rack(merged, cached);
    merged.raise_generations(&cached.generations);
}

/// Every node checks this for every edit, so it copies no placement.
fn lacks_cached_settings(cache: CachedMetadata, stored: &ClusterMetadata) -> bool {
    let nodes = stored.find_node(cache.node_id).into_iter().cloned().collect();
    let settings = ClusterMetadata { nodes, generations: stored.generations.clone(), ..stored.copy_settings() };
    let mut merged = settings.clone();
    merge_settings(&mut merged, cache);
    merged != settings
}

/// A copy of a cluster has the same identities at other addresses, and must not replace the nodes of the original.
fn is_same_installation(cache: CachedMetadata, stored: &ClusterMetadata) -> bool {
    match stored.find_node(cache.node_id) {
        Some(listed) => listed.peer_address == cache.peer_address,
        None => has_same_addresses(cache.metadata, stored),
    }
}

fn has_same_addresses(cached: &ClusterMetadata, stored: &ClusterMetadata) -> bool {
    let stored_nodes = index_nodes(stored);
    cached.nodes.iter().all(|node| {
        stored_nodes.get(&node.node_id).is_none_or(|listed| {
            (&listed.client_address, &listed.peer_address) == (&node.client_address, &node.peer_address)
        })
    })
}

/// The nodes and groups that a merge takes from the cache. Each is a last-writer-wins register.
struct ItemMerge<'a> {
    cached: &'a ClusterMetadata,
    cached_history: &'a EditHistory,
    stored: &'a ClusterMetadata,
    /// Includes the nodes that the cache has removed.
    node_ids: BTreeSet<u32>,
    groups: BTreeSet<u32>,
}

impl<'a> ItemMerge<'a> {
    fn select_newer_items(
        cached: &'a ClusterMetadata,
        cached_history: &'a EditHistory,
        stored: &'a ClusterMetadata,
        stored_history: &EditHistory,
    ) -> Self {
        let is_newer_node =
            |&node_id: &u32| get_node_version(cached_history, node_id) > get_node_version(stored_history, node_id);
        // A forced recovery places its leader, and no call would reach that under a placement of an earlier generation.
        let is_newer_group = |&group: &u32| {
            (cached.get_generation(group), get_group_version(cached_history, group))
                > (stored.get_generation(group), get_group_version(stored_history, group))
        };
        let node_ids = cached_history.node_versions.keys().copied().filter(is_newer_node).collect();
        let groups = cached.list_placements().map(|(group, _)| group).filter(is_newer_group).collect();
        Self { cached, cached_history, stored, node_ids, groups }
    }

    /// Returns the merged metadata, without the cached items that contradict stored ones. For example, one history has
    /// removed a node to which the other has moved a group. Returns `None` if no item remains.
    fn resolve_conflicts(mut self) -> Option<ClusterMetadata> {
        loop {
            let item_count = self.count_items();
            if item_count == 0 {
                return None;
            }
            let merged = self.apply_items();
            self.deselect_conflicting_items(&merged);
            if self.count_items() == item_count {
                return Some(merged);
            }
        }
    }

    fn count_items(&self) -> usize {
        self.node_ids.len() + self.groups.len()
    }

    fn apply_items(&self) -> ClusterMetadata {
        let mut merged = self.stored.clone();
        let mut history = merged.edit_history.take().unwrap_or_default();
        let mut nodes: BTreeMap<u32, _> = merged.nodes.drain(..).map(|node| (node.node_id, node)).collect();
        for &node_id in &self.node_ids {
            // A rebuild has cleared it, so that no node creates a group again.
            let initial_storage_id = nodes.remove(&node_id).map_or(0, |node| node.initial_storage_id);
            if let Some(node) = self.cached.find_node(node_id) {
                nodes.insert(node_id, NodeDescriptor { initial_storage_id, ..node.clone() });
            }
            history.node_versions.insert(node_id, get_node_version(self.cached_history, node_id));
        }
        merged.nodes = nodes.into_values().collect();
        for &group in &self.groups {
            let Some((placement, cached)) = merged.find_placement_mut(group).zip(self.cached.find_placement(group))
            else {
                continue;
            };
            *placement = GroupPlacement { moved: placement.moved || cached.moved, ..cached };
            merged.displaced_leaders.remove(&group);
            merged.displaced_leaders.extend(self.cached.displaced_leaders.get_key_value(&group));
            history.set_group_version(group, get_group_version(self.cached_history, group));
        }
        merged.edit_history = Some(history);
        // The mounts of the nodes are now as recent as the cache, which a node's check of its mount relies on.
        for source in merged.rebuild_sources.iter_mut().filter(|source| source.store_id == self.cached.store_id) {
            source.version = source.version.max(self.cached.version);
        }
        merged
    }

    /// The cluster needs two racks, each rack an active node, and each group listed nodes. Those may share a rack only if
    /// they do so in the history that has placed the group.
    fn deselect_conflicting_items(&mut self, merged: &ClusterMetadata) {
        let nodes = index_nodes(merged);
        let list_racks =
            |metadata: &ClusterMetadata| BTreeSet::from_iter(metadata.nodes.iter().map(|node| node.rack.clone()));
        if list_racks(merged).len() > 2 {
            let stored_racks = list_racks(self.stored);
            self.node_ids.retain(|node_id| nodes.get(node_id).is_none_or(|node| stored_racks.contains(&node.rack)));
            return;
        }
        for (group, placement) in merged.list_placements() {
            let source = if self.groups.contains(&group) { self.cached } else { self.stored };
            let pair = [placement.primary_node_id, placement.secondary_node_id];
            let is_valid = placement.list_node_ids().all(|node_id| nodes.contains_key(&node_id))
                && (merged.spans_racks(&pair) || !source.spans_racks(&pair));
            if !is_valid && !self.groups.remove(&group) {
                for node_id in placement.list_node_ids() {
                    if nodes.get(&node_id).map(|node| &node.rack)
                        != self.stored.find_node(node_id).map(|node| &node.rack)
                    {
                        self.node_ids.remove(&node_id);
                    }
                }
            }
        }
        let is_active = |node: &&NodeDescriptor| node.state() == NodeState::Active;
        let active_racks: BTreeSet<&String> = merged.nodes.iter().filter(is_active).map(|node| &node.rack).collect();
        // With two active racks, the cache has renamed one.
        let is_in_inactive_rack = |node: &&NodeDescriptor| active_racks.len() < 2 && !active_racks.contains(&node.rack);
        for node in self.stored.nodes.iter().filter(is_active).filter(is_in_inactive_rack) {
            self.node_ids.remove(&node.node_id);
        }
    }
}

#[cfg(test)]
mod tests;
