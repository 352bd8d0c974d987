//! The disk space that each node will have once it holds the groups of a placement.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_proto::v1::{ClusterMetadata, NodeStatus, ReplicaStatus};

use super::{GroupReplicas, NodeReports, find_leader};

/// A destination needs this fraction more than a group's size, which grows and varies between replicas.
const HEADROOM_DIVISOR: i64 = 4;
/// A node that takes the replicas of a lost rack keeps this fraction of its space free. A full disk would stop its
/// groups, which is worse than a missing copy.
const GROWTH_RESERVE_DIVISOR: i64 = 4;

/// Returns whether the node refuses appends for lack of space.
fn is_disk_full(status: &NodeStatus) -> bool {
    status.disk_space.is_some_and(|space| space.full)
}

/// Returns whether the node is full, or has refused the data of a replica.
pub(super) fn is_short_of_space(status: &NodeStatus) -> bool {
    is_disk_full(status) || status.disk_space.is_some_and(|space| space.refused_replica_count > 0)
}

#[derive(Clone, Copy)]
struct DiskUsage {
    /// The spare bytes after the disk's nodes have received their groups.
    spare_bytes: i64,
    /// The size of the replicas that those nodes will delete, because they are placed elsewhere.
    leaving_bytes: i64,
    growth_reserve_bytes: i64,
}

/// Accounts for the space of the nodes while a placement changes. A node that reports no space has no limit, and the
/// nodes on one file system share theirs.
pub(crate) struct SpaceLedger<'a> {
    replicas_by_group: &'a [GroupReplicas<'a>],
    disks: Vec<DiskUsage>,
    /// The index in `disks` of each node that reports its space.
    disk_indexes: BTreeMap<u32, usize>,
    /// The nodes that are full, or have refused the data of a replica.
    short_node_ids: BTreeSet<u32>,
    /// The nodes and groups for which the sizes have proved too low recently.
    pub refused_moves: BTreeSet<(u32, u32)>,
}

impl<'a> SpaceLedger<'a> {
    /// Returns the ledger of the placement in `metadata`.
    pub fn new(metadata: &ClusterMetadata, reports: &NodeReports, replicas_by_group: &'a [GroupReplicas<'a>]) -> Self {
        let mut ledger = Self {
            replicas_by_group,
            disks: Vec::new(),
            disk_indexes: BTreeMap::new(),
            short_node_ids: BTreeSet::new(),
            refused_moves: BTreeSet::new(),
        };
        let mut shared_indexes = BTreeMap::new();
        for (&node_id, report) in reports {
            let Ok(status) = report else { continue };
            if is_short_of_space(status) {
                ledger.short_node_ids.insert(node_id);
            }
            if let Some(space) = status.disk_space {
                // A quota can fill one directory of a file system. Its groups then move to the others.
                let key = (space.file_system_id, space.full, (space.file_system_id == 0).then_some(node_id));
                let index = *shared_indexes.entry(key).or_insert_with(|| {
                    ledger.disks.push(DiskUsage { spare_bytes: i64::MAX, leaving_bytes: 0, growth_reserve_bytes: 0 });
                    ledger.disks.len() - 1
                });
                ledger.disk_indexes.insert(node_id, index);
                let disk = &mut ledger.disks[index];
                disk.spare_bytes = disk.spare_bytes.min(space.spare_bytes);
                disk.leaving_bytes += status.replicas.iter().map(get_size).sum::<i64>();
                disk.growth_reserve_bytes =
                    disk.spare_bytes.saturating_add(disk.leaving_bytes) / GROWTH_RESERVE_DIVISOR;
            }
        }
        for (group, placement) in metadata.list_placements() {
            ledger.add_group(placement.primary_node_id, group as usize);
            ledger.add_group(placement.secondary_node_id, group as usize);
        }
        ledger
    }

    /// Accounts for a placement of `group` on `node_id`.
    pub fn add_group(&mut self, node_id: u32, group: usize) {
        self.charge_group(node_id, group, 1);
    }

    /// Undoes [`Self::add_group`].
    pub fn remove_group(&mut self, node_id: u32, group: usize) {
        self.charge_group(node_id, group, -1);
    }

    fn charge_group(&mut self, node_id: u32, group: usize, sign: i64) {
        let (stored_bytes, missing_bytes) =
            (self.get_stored_bytes(node_id, group), self.get_missing_bytes(node_id, group));
        if let Some(disk) = self.disk_indexes.get(&node_id).map(|index| &mut self.disks[*index]) {
            disk.spare_bytes = disk.spare_bytes.saturating_sub(sign * missing_bytes);
            disk.leaving_bytes -= sign * stored_bytes;
        }
    }

    fn find_disk(&self, node_id: u32) -> Option<&DiskUsage> {
        self.disk_indexes.get(&node_id).map(|index| &self.disks[*index])
    }

    /// Returns whether the node is full, or has refused the data of a replica.
    pub fn is_short(&self, node_id: u32) -> bool {
        self.short_node_ids.contains(&node_id)
    }

    /// Returns whether the node has space for the groups that are placed on it, once it has deleted the others.
    pub fn is_sufficient(&self, node_id: u32) -> bool {
        self.find_disk(node_id).is_none_or(|disk| disk.spare_bytes.saturating_add(disk.leaving_bytes) >= 0)
    }

    /// Returns whether `group` can be added to `node_id` now.
    pub fn can_add_group(&self, node_id: u32, group: usize) -> bool {
        let missing_bytes = self.get_missing_bytes(node_id, group);
        let needed_bytes = missing_bytes + missing_bytes / HEADROOM_DIVISOR;
        !self.is_short(node_id)
            && !self.refused_moves.contains(&(node_id, group as u32))
            && self.find_disk(node_id).is_none_or(|disk| disk.spare_bytes >= needed_bytes)
    }

    /// Returns whether `node_id` has space for its groups to grow after it has received `group`.
    pub fn keeps_growth_reserve(&self, node_id: u32, group: usize) -> bool {
        self.find_disk(node_id).is_none_or(|disk| {
            disk.spare_bytes.saturating_sub(self.get_missing_bytes(node_id, group)) >= disk.growth_reserve_bytes
        })
    }

    /// Returns the space that `group` takes on `node_id` when that replica is complete.
    pub fn get_final_bytes(&self, node_id: u32, group: usize) -> i64 {
        self.get_stored_bytes(node_id, group) + self.get_missing_bytes(node_id, group)
    }

    fn get_stored_bytes(&self, node_id: u32, group: usize) -> i64 {
        self.replicas_by_group[group].get(&node_id).map_or(0, |replica| get_size(replica))
    }

    fn get_missing_bytes(&self, node_id: u32, group: usize) -> i64 {
        let replicas = &self.replicas_by_group[group];
        let Some((_, leader)) = find_leader(replicas) else { return 0 };
        match replicas.get(&node_id) {
            // The snapshot cannot continue this replica, and must be complete before it replaces it.
            Some(replica) if replica.lacks_disk_space && replica.end_offset < leader.start_offset => get_size(leader),
            Some(replica) => (get_size(leader) - get_size(replica)).max(0),
            None => get_size(leader),
        }
    }
}

fn get_size(replica: &ReplicaStatus) -> i64 {
    // The limit keeps sums of sizes from overflowing.
    replica.stored_bytes.min(1 << 46) as i64
}

/// Returns what a lack of disk space has to do with the missing second copy of `group`.
pub(crate) fn list_space_remarks(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    ledger: &SpaceLedger,
    leader_node_id: u32,
    group: usize,
) -> Vec<String> {
    let get_status = |node_id| reports.get(&node_id).and_then(|report| report.as_ref().ok());
    let mut remarks = Vec::new();
    for (&node_id, replica) in &ledger.replicas_by_group[group] {
        if replica.lacks_disk_space || get_status(node_id).is_some_and(is_disk_full) {
            remarks.push(format!("node {node_id}: disk full"));
        }
    }
    let Some(placement) = metadata.find_placement(group as u32) else { return remarks };
    let second_node_id = if placement.primary_node_id == leader_node_id {
        placement.secondary_node_id
    } else {
        placement.primary_node_id
    };
    if get_status(second_node_id).is_some() && !ledger.is_short(second_node_id) {
        return remarks;
    }
    let rack = metadata.find_node(second_node_id).map(|node| &node.rack);
    let other_node_ids: Vec<u32> = (metadata.nodes.iter())
        .filter(|node| Some(&node.rack) == rack && node.node_id != second_node_id && get_status(node.node_id).is_some())
        .map(|node| node.node_id)
        .collect();
    if !other_node_ids.is_empty() && !other_node_ids.iter().any(|node_id| ledger.can_add_group(*node_id, group)) {
        remarks.push(format!("no other node in the rack of node {second_node_id} has disk space for the group"));
    }
    remarks
}
