//! The writes to the logs of the replicas, and to the state of the node.

use bytes::Bytes;
use twinlog_consensus::{Entry, EntryPayload, GroupId, LogIndex};
use twinlog_core::MonotonicTime;

use crate::disk::detached_entries::{FIRST_GENERATION, get_generation_at};
use crate::disk::manifest::StoredReplica;
use crate::wal::format::{NO_GROUP, WalRecord};
use crate::{GroupLog, Storage, StorageError, WriteSequence};

impl Storage {
    /// Creates a replica with an empty log.
    pub fn create_replica(&mut self, group_id: GroupId, hard_state: Bytes) -> Result<WriteSequence, StorageError> {
        if self.context.replicas.get_log(group_id).is_ok() {
            return Err(StorageError::ReplicaExists(group_id));
        }
        self.wal.replace_replica(
            &mut self.context,
            StoredReplica::new_empty(group_id, self.wal.get_next_sequence(), hard_state),
        )
    }

    /// Deletes a replica and all its data.
    pub fn remove_replica(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        self.context.replicas.remove_replica(group_id)?;
        Ok(self.finish_removal(group_id, &WalRecord::Remove))
    }

    /// Removes a replica but keeps its data on disk for `twinlog dump --archived` (R12).
    pub fn quarantine_replica(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        self.context.replicas.quarantine_replica(group_id, self.wal.get_next_sequence())?;
        // Until that manifest, only one WAL record keeps the log from being deleted.
        self.context.requests.request_urgent_manifest();
        Ok(self.finish_removal(group_id, &WalRecord::Archive))
    }

    pub(super) fn finish_removal(&mut self, group_id: GroupId, record: &WalRecord<&[Entry]>) -> WriteSequence {
        self.sender.cancel_state_sync(&mut self.context, group_id);
        self.fetcher.discard_snapshot(&mut self.context, group_id);
        self.context.trim_limits.forget_offers(group_id);
        self.sender.forget_failures(group_id);
        self.fetcher.cancel_probe(group_id);
        self.repair.watch_replica(&mut self.context, group_id);
        self.context.requests.request_manifest();
        self.wal.write_record(&mut self.context, group_id, record)
    }

    /// Replaces the replica's hard state, which is opaque to storage.
    pub fn save_hard_state(&mut self, group_id: GroupId, hard_state: Bytes) -> Result<WriteSequence, StorageError> {
        self.context.replicas.set_hard_state(group_id, Bytes::copy_from_slice(&hard_state))?;
        Ok(self.wal.write_record(&mut self.context, group_id, &WalRecord::HardState(hard_state)))
    }

    /// Reports that another copy of this disk has run (R17). From the next flush on, the restart marker does not take
    /// that copy for an earlier state of this disk.
    pub fn mark_superseded(&mut self) {
        self.context.disk.is_superseded.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Replaces the state of the node, which is opaque to storage.
    pub fn save_node_state(&mut self, state: Bytes) -> WriteSequence {
        self.context.replicas.node_state = state.clone();
        // Its loss would make every replica old (R17), so it is written twice.
        let record = WalRecord::NodeState(state);
        self.wal.write_record(&mut self.context, NO_GROUP, &record);
        self.wal.write_record(&mut self.context, NO_GROUP, &record)
    }

    /// Returns the bytes of the latest `save_node_state`, or none.
    pub fn get_node_state(&self) -> &Bytes {
        &self.context.replicas.node_state
    }

    /// Appends consecutive entries at the end of the log. Verifies each command's checksum and
    /// first offset, and copies the payloads, so they pin no buffer of the caller.
    pub fn append_entries(&mut self, group_id: GroupId, entries: &[Entry]) -> Result<WriteSequence, StorageError> {
        let applied_index = self.context.replicas.append_entries(group_id, entries)?;
        let (mut previous_position, mut previous_generation) = (None, None);
        // If the previous records are corrupt, nothing else shows which entry these follow.
        if let Some(first) = entries.first() {
            let (summary, index) = (self.context.replicas.get_log(group_id)?.get_summary(), first.index.get_previous());
            previous_position =
                summary.get_position(index).filter(|_| matches!(first.payload, EntryPayload::EpochStart(_)));
            previous_generation = Some(get_generation_at(summary, index)).filter(|value| *value > FIRST_GENERATION);
        }
        if let Some(position) = previous_position {
            self.wal.write_record(&mut self.context, group_id, &WalRecord::LogEnd(position));
        }
        self.context.counters.appended_entries += entries.len() as u64;
        let record = WalRecord::Append { applied_index, previous_generation, previous_position, entries };
        Ok(self.wal.write_record(&mut self.context, group_id, &record))
    }

    /// Removes the entries after `last_kept_index`, which must not be below the applied index.
    pub fn truncate_log(
        &mut self,
        group_id: GroupId,
        last_kept_index: LogIndex,
    ) -> Result<WriteSequence, StorageError> {
        self.context.replicas.truncate_log(group_id, last_kept_index)?;
        Ok(self.wal.write_record(&mut self.context, group_id, &WalRecord::Truncate { last_kept_index }))
    }

    /// Applies the entries up to `commit_index`. A lower index than the applied one has no effect.
    pub fn commit(&mut self, group_id: GroupId, commit_index: LogIndex) -> Result<(), StorageError> {
        self.context.timers.request_poll();
        self.context.replicas.apply_entries(group_id, commit_index)
    }

    /// Returns a view of a replica's log and applied state.
    pub fn get_log(&self, group_id: GroupId) -> Option<&GroupLog> {
        self.context.get_log(group_id)
    }

    /// Returns the sequence of the latest write.
    pub fn get_last_sequence(&self) -> WriteSequence {
        self.wal.get_last_sequence()
    }

    /// While this is set, a write may wait a few milliseconds for the flush of a later one.
    pub fn set_writes_deferrable(&mut self, is_deferrable: bool) {
        self.wal.deferral.set_deferring(is_deferrable);
    }

    /// Returns whether writes have followed the last `poll_jobs`, and all of them are deferrable.
    pub fn are_new_writes_deferrable(&self) -> bool {
        self.wal.deferral.are_new_writes_deferrable()
    }

    /// Returns [`Self::are_new_writes_deferrable`] as of the last `poll_jobs`.
    pub fn were_polled_writes_deferrable(&self) -> bool {
        self.wal.deferral.were_polled_writes_deferrable()
    }

    /// Returns the sequence up to which writes are durable.
    pub fn get_durable_sequence(&self) -> WriteSequence {
        self.wal.get_durable_sequence()
    }

    /// Returns since when the WAL has been working on its current batch, for the detection of a stalled or full disk.
    pub fn get_flush_start_time(&self) -> Option<MonotonicTime> {
        self.wal.get_flush_start_time()
    }
}
