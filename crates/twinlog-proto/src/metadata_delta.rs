//! Deltas of the cluster metadata, so that the bytes for an edit do not depend on the size of the cluster.
//!
//! They derive from the item versions in [`EditHistory`], so their sender keeps no earlier metadata. Each is verified by a
//! checksum, and a receiver falls back to the whole metadata (journal/cluster/metadata-deltas.md).

use std::collections::BTreeMap;

use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use crate::v1::{ClusterMetadata, EditHistory, MetadataDelta};

impl ClusterMetadata {
    /// Returns the checksum that the witness and a [`MetadataDelta`] have for this metadata.
    pub fn compute_checksum(&self) -> u64 {
        xxh3_64(&self.encode_to_vec())
    }

    /// Returns the fields that describe no single node or group. Every delta has them whole.
    pub fn copy_settings(&self) -> Self {
        Self {
            nodes: Vec::new(),
            groups: Vec::new(),
            hash_ranges: None,
            generations: BTreeMap::new(),
            displaced_leaders: BTreeMap::new(),
            revoked_store_ids: self.revoked_store_ids.clone(),
            rebuild_sources: self.rebuild_sources.clone(),
            access_lists: self.access_lists.clone(),
            leader_rack: self.leader_rack.clone(),
            edit_history: self.edit_history.as_ref().map(|history| EditHistory {
                node_versions: BTreeMap::new(),
                group_versions: Vec::new(),
                max_age_edit_ids: history.max_age_edit_ids.clone(),
                max_bytes_edit_ids: history.max_bytes_edit_ids.clone(),
                idempotency_window_edit_ids: history.idempotency_window_edit_ids.clone(),
                former_retentions: history.former_retentions.clone(),
            }),
            ..*self
        }
    }

    /// Returns whether each node and group that differs from `predecessor` has a version above `base_version`, so that the
    /// delta from that version holds it. A merge keeps the old versions of its items.
    pub fn lists_changes_after(&self, base_version: u64, predecessor: &Self) -> bool {
        let Some((history, previous_history)) = self.edit_history.as_ref().zip(predecessor.edit_history.as_ref())
        else {
            return false;
        };
        let is_listed_or_equal = |version: Option<&u64>, previous_version: Option<&u64>, is_equal: bool| {
            let [version, previous_version] = [version, previous_version].map(|version| *version.unwrap_or(&0));
            version > base_version || (is_equal && version == previous_version)
        };
        let covers_node = |node_id: u32| {
            let is_equal = self.find_node(node_id) == predecessor.find_node(node_id);
            is_listed_or_equal(
                history.node_versions.get(&node_id),
                previous_history.node_versions.get(&node_id),
                is_equal,
            )
        };
        let covers_group = |(group, placement)| {
            let is_equal = Some(placement) == predecessor.find_placement(group)
                && self.displaced_leaders.get(&group) == predecessor.displaced_leaders.get(&group)
                && self.generations.get(&group) == predecessor.generations.get(&group);
            let index = group as usize;
            is_listed_or_equal(history.group_versions.get(index), previous_history.group_versions.get(index), is_equal)
        };
        let node_ids = self.nodes.iter().chain(&predecessor.nodes).map(|node| node.node_id);
        (self.groups.len(), &self.hash_ranges) == (predecessor.groups.len(), &predecessor.hash_ranges)
            && node_ids
                .chain(history.node_versions.keys().chain(previous_history.node_versions.keys()).copied())
                .all(covers_node)
            && self.list_placements().all(covers_group)
    }

    /// Returns the changes after `base_version`. `checksum` is the result of [`Self::compute_checksum`].
    pub fn create_delta(&self, base_version: u64, checksum: u64) -> MetadataDelta {
        let empty_history = EditHistory::default();
        let history = self.edit_history.as_ref().unwrap_or(&empty_history);
        let group_versions = (0..).zip(history.group_versions.iter().copied()).take(self.groups.len());
        let (groups, group_versions): (Vec<u32>, _) =
            group_versions.filter(|(_, version)| *version > base_version).unzip();
        let node_versions = history.node_versions.iter().filter(|(_, version)| **version > base_version);
        let node_versions = BTreeMap::from_iter(node_versions.map(|(node_id, version)| (*node_id, *version)));
        let settings = self.copy_settings();
        let changes = Self {
            nodes: node_versions.keys().filter_map(|node_id| self.find_node(*node_id)).cloned().collect(),
            groups: groups.iter().map(|group| self.groups[*group as usize]).collect(),
            generations: select_entries(&self.generations, &groups),
            displaced_leaders: select_entries(&self.displaced_leaders, &groups),
            edit_history: settings.edit_history.map(|history| EditHistory { node_versions, group_versions, ..history }),
            ..settings
        };
        MetadataDelta { base_version, checksum, changes: Some(changes), groups }
    }

    /// Returns the metadata from which `delta` was created, or `None` if this one lacks anything that `delta` omits.
    pub fn apply_delta(&self, delta: &MetadataDelta) -> Option<Self> {
        self.apply_unverified_delta(delta).filter(|metadata| metadata.compute_checksum() == delta.checksum)
    }

    /// Like [`Self::apply_delta`], for a caller that compares the result itself.
    pub fn apply_unverified_delta(&self, delta: &MetadataDelta) -> Option<Self> {
        let changes = delta.changes.as_ref().filter(|_| delta.base_version <= self.version)?;
        let mut metadata = Self {
            nodes: self.nodes.clone(),
            groups: self.groups.clone(),
            hash_ranges: self.hash_ranges.clone(),
            generations: self.generations.clone(),
            displaced_leaders: self.displaced_leaders.clone(),
            ..changes.clone()
        };
        let Some((history, changed_history)) = metadata.edit_history.as_mut().zip(changes.edit_history.as_ref()) else {
            return Some(metadata);
        };
        let EditHistory { node_versions, group_versions, .. } = self.edit_history.clone().unwrap_or_default();
        (history.node_versions, history.group_versions) = (node_versions, group_versions);

        history.node_versions.extend(&changed_history.node_versions);
        metadata.nodes.retain(|node| !changed_history.node_versions.contains_key(&node.node_id));
        metadata.nodes.extend_from_slice(&changes.nodes);
        metadata.nodes.sort_by_key(|node| node.node_id);

        for ((&group, placement), version) in
            delta.groups.iter().zip(&changes.groups).zip(&changed_history.group_versions)
        {
            *metadata.groups.get_mut(group as usize)? = *placement;
            history.set_group_version(group, *version);
            metadata.displaced_leaders.remove(&group);
        }
        metadata.displaced_leaders.extend(&changes.displaced_leaders);
        metadata.generations.extend(&changes.generations);
        Some(metadata)
    }

    /// Returns whether this metadata has the store identity of `delta`, and a later version.
    pub fn supersedes_delta(&self, delta: &MetadataDelta) -> bool {
        delta.changes.as_ref().is_some_and(|changes| {
            (changes.cluster_id, changes.store_id) == (self.cluster_id, self.store_id) && changes.version < self.version
        })
    }
}

impl EditHistory {
    pub fn set_group_version(&mut self, group: u32, version: u64) {
        self.group_versions.resize(self.group_versions.len().max(group as usize + 1), 0);
        self.group_versions[group as usize] = version;
    }
}

fn select_entries<T: Copy>(entries: &BTreeMap<u32, T>, groups: &[u32]) -> BTreeMap<u32, T> {
    groups.iter().filter_map(|group| Some((*group, *entries.get(group)?))).collect()
}
