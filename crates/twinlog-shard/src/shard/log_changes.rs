//! Creates the first replicas of a new log, and removes those of a deleted one (R18).

use std::collections::VecDeque;

use twinlog_consensus::{GroupId, HardState, LogIndex, LogSummary, NodeId, Pair, ReplicaId, StorageId, Verification};
use twinlog_storage::{DiskStatus, RecoveredReplica};

use crate::Shard;
use crate::hard_state::encode_hard_state;

/// Bounds the time that the groups of one log take from the calls of the others.
const CHANGES_PER_TICK: usize = 64;
const FIBONACCI_HASH_FACTOR: u32 = 0x9e37_79b9;

/// The groups whose replica may have to be created or removed.
#[derive(Default)]
pub(super) struct LogChanges {
    group_ids: VecDeque<GroupId>,
}

impl Shard {
    /// Compares the node's replicas with its metadata.
    pub(super) fn plan_log_changes(&mut self) {
        let metadata = &self.context.metadata;
        let placed_ids = metadata.list_placements().map(|(group_id, _)| GroupId(group_id));
        let mut missing_ids: Vec<_> = placed_ids.filter(|id| self.find_initial_pair(*id).is_some()).collect();
        // Each node has other ranges of IDs. In the order of a hash, both nodes of a group reach it at about one time.
        missing_ids.sort_by_key(|id| id.0.wrapping_mul(FIBONACCI_HASH_FACTOR));
        let deleted_ids: Vec<_> = self.list_group_ids().filter(|id| metadata.is_deleted_group(id.0)).collect();
        if let Some(first_id) = deleted_ids.first() {
            tracing::info!(
                count = deleted_ids.len(),
                first_group = first_id.0,
                "removing the replicas of deleted logs"
            );
        }
        self.log_changes.group_ids = missing_ids.into_iter().chain(deleted_ids).collect();
    }

    /// Makes every change at once, for a process that starts on a disk with `disk_status`.
    pub(super) fn complete_log_changes(&mut self, disk_status: DiskStatus) {
        self.plan_log_changes();
        self.log_changes.group_ids.make_contiguous().sort_unstable();
        self.apply_log_changes(usize::MAX, disk_status);
    }

    /// Makes the changes of one tick.
    pub(super) fn advance_log_changes(&mut self) {
        if self.context.lifecycle.is_serving() {
            self.apply_log_changes(CHANGES_PER_TICK, DiskStatus::Unverified);
        }
        let (storage, metadata) = (&mut self.context.storage, &self.context.metadata);
        let deleted_id = storage.list_quarantined_groups().find(|group_id| metadata.is_deleted_group(group_id.0));
        if let Some(group_id) = deleted_id {
            storage.delete_quarantined_replicas(group_id);
        }
    }

    fn apply_log_changes(&mut self, max_count: usize, disk_status: DiskStatus) {
        for _ in 0..max_count {
            let Some(group_id) = self.log_changes.group_ids.pop_front() else { return };
            if self.context.metadata.is_deleted_group(group_id.0) {
                self.discard_replica(group_id);
            } else if let Some(pair) = self.find_initial_pair(group_id) {
                self.create_initial_replica(group_id, pair, disk_status);
            }
        }
    }

    /// Returns the pair of the group's initial register, if it names this disk and the replica does not exist yet. Any
    /// other replica starts as a learner.
    fn find_initial_pair(&self, group_id: GroupId) -> Option<Pair> {
        if self.groups.get(group_id).is_some() || !self.context.is_placed_here(group_id) {
            return None;
        }
        let metadata = &self.context.metadata;
        let log_id = metadata.find_log_of_group(group_id.0)?.log_id;
        let placement = self.context.get_placement(group_id).filter(|placement| !placement.moved)?;
        let get_member = |node_id| {
            let storage_id = StorageId(metadata.get_initial_storage_id(log_id, node_id)?);
            Some(ReplicaId { node_id: NodeId(node_id), storage_id })
        };
        let pair = Pair::new(get_member(placement.primary_node_id)?, get_member(placement.secondary_node_id)?);
        pair.contains(self.context.process_id.replica_id).then_some(pair)
    }

    fn create_initial_replica(&mut self, group_id: GroupId, pair: Pair, disk_status: DiskStatus) {
        let mut hard_state = HardState::new_member(pair);
        if disk_status == DiskStatus::RolledBack {
            hard_state.verification = Verification::RolledBack;
        }
        let hard_state = encode_hard_state(&hard_state);
        let result = self.context.storage.create_replica(group_id, hard_state.clone());
        if self.context.require_success(group_id, result).is_some() {
            let (summary, applied_index) = (LogSummary::default(), LogIndex(0));
            self.restore_replica(RecoveredReplica { group_id, hard_state, summary, applied_index, disk_status });
        }
    }

    /// Removes the replica without a quarantine.
    fn discard_replica(&mut self, group_id: GroupId) {
        if let Some(replica) = self.get_replica(group_id) {
            self.remove_replica(group_id, replica.get_generation());
        }
    }
}
