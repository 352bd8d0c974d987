//! Damage that may destroy the only copy of records, and what the end of a simulation requires after it.
//!
//! The checker verifies every answer as usual. A lost record may only make a call fail.

use std::ops::Range;

use rand::seq::IndexedRandom;
use twinlog_consensus::{GroupId, Role};
use twinlog_proto::v1::{AppendRequest, NewRecord, call::Request};
use twinlog_storage::FileSystem;

use crate::Simulation;

impl Simulation {
    /// Deletes a random file of the node whose name contains `file_name_part`.
    pub(crate) fn delete_file(&mut self, node_id: u32, file_name_part: &str) {
        self.restorable_offsets.clear();
        let node = &mut self.nodes[node_id as usize];
        let mut files = node.file_system.list_files().unwrap_or_default();
        files.retain(|(name, _)| name.contains(file_name_part));
        if let Some((name, _)) = files.choose(&mut self.random) {
            tracing::info!(name, "a file disappears");
            node.is_corrupted |= node.file_system.remove_file(name).is_ok();
        }
    }

    /// Returns the number of the node's files whose names contain `file_name_part`.
    pub fn count_files(&self, node_id: u32, file_name_part: &str) -> usize {
        let files = self.nodes[node_id as usize].file_system.list_files().unwrap_or_default();
        files.iter().filter(|(name, _)| name.contains(file_name_part)).count()
    }

    /// Lets the final checks accept records that both replicas report as lost. Otherwise every record must be there.
    pub fn allow_lost_records(&mut self) {
        self.config.allows_lost_records = true;
    }

    /// Returns the appends that overwrite or delete each key of `group`, after which none may fail any more.
    pub(crate) fn create_overwrites(&self, group: u32) -> Vec<Request> {
        let (generation, history) = self.checker.get_history(group as usize);
        let create_record = |(number, key): (usize, &bytes::Bytes)| match number % 2 {
            0 => NewRecord::put(key.clone(), "0"),
            _ => NewRecord::delete(key.clone()),
        };
        let records: Vec<_> = history.list_keys().enumerate().map(create_record).collect();
        let create_append = |records: &[NewRecord]| {
            // The client replaces the value of the first record by the ID of the call.
            let request = AppendRequest::new([NewRecord::put("", "")].into_iter().chain(records.iter().cloned()));
            Request::Append(AppendRequest { group: Some(group), generation: generation.0, ..request })
        };
        self.create_ledger_removals(group).into_iter().chain(records.chunks(20).map(create_append)).collect()
    }

    /// Returns the offsets that the replica on a running node has given up.
    pub fn list_lost_offsets(&self, node_id: u32, group: u32) -> Vec<Range<u64>> {
        let storage = self.get_process(node_id).map(|process| process.shard.get_storage());
        storage.map_or_else(Vec::new, |storage| storage.list_lost_offsets(GroupId(group)))
    }

    /// Returns the offsets whose loss the node's applied state accepts.
    pub fn list_accepted_losses(&self, node_id: u32, group: u32) -> Vec<Range<u64>> {
        let log = self.get_process(node_id).and_then(|process| process.shard.get_storage().get_log(GroupId(group)));
        log.map_or_else(Vec::new, |log| log.get_state().get_accepted_losses().to_vec())
    }

    /// Returns the offsets of the committed records that the node's replica has, unless they are lost or damaged.
    fn get_stored_offsets(&self, node_id: u32, group: u32) -> Option<Range<u64>> {
        let generation = self.checker.get_history(group as usize).0;
        let replica = self.get_replica(node_id, group).filter(|replica| replica.get_status().role != Role::Stopped)?;
        let log = self.get_process(node_id)?.shard.get_storage().get_log(GroupId(group))?;
        let is_current = replica.get_log().get_last_epoch_start()?.generation == generation;
        (is_current && !replica.has_pending_writes())
            .then(|| log.get_compacted_offset()..log.get_state().get_next_offset())
    }

    /// Notes the records that another replica has lost, and that this node has on a disk without damage.
    pub(crate) fn record_restorable_offsets(&mut self, node_id: u32) {
        let is_member = self.get_metadata().find_node(node_id).is_some();
        if !self.config.allows_lost_records || self.nodes[node_id as usize].is_corrupted || !is_member {
            return;
        }
        for group in 0..self.config.group_count {
            let Some(stored_offsets) = self.get_stored_offsets(node_id, group) else { continue };
            let (generation, own_losses) =
                (self.checker.get_history(group as usize).0, self.list_lost_offsets(node_id, group));
            let losses: Vec<_> = (0..self.config.node_count).flat_map(|id| self.list_lost_offsets(id, group)).collect();
            for offset in losses.into_iter().filter(|offsets| !own_losses.contains(offsets)).flatten() {
                if stored_offsets.contains(&offset) && !own_losses.iter().any(|offsets| offsets.contains(&offset)) {
                    self.restorable_offsets.insert((group, generation, offset), node_id);
                }
            }
        }
    }

    /// Returns whether a member has had the record at `offset` since the last fault of a disk.
    pub(crate) fn is_record_restorable(&self, group: u32, offset: u64) -> bool {
        let has_record = |other_id: &u32| {
            self.get_stored_offsets(*other_id, group).is_some_and(|offsets| offsets.contains(&offset))
                && self.find_lost_range(*other_id, group, offset).is_none()
        };
        let earlier_id = self.restorable_offsets.get(&(group, self.checker.get_history(group as usize).0, offset));
        let mut member_ids = self.get_metadata().nodes.iter().map(|node| node.node_id);
        member_ids.any(|node_id| Some(&node_id) == earlier_id || has_record(&node_id))
    }

    /// Returns the lost range of the node's replica that holds `offset`, if the simulation allows one.
    pub(crate) fn find_lost_range(&self, node_id: u32, group: u32, offset: u64) -> Option<Range<u64>> {
        let ranges = self.list_lost_offsets(node_id, group);
        ranges.into_iter().find(|offsets| self.config.allows_lost_records && offsets.contains(&offset))
    }
}
