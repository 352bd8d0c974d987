//! The records of the nodes in the store (R17), and what they let a node detect.

use std::collections::BTreeMap;

use twinlog_consensus::{
    InactiveReason, NodeId, NodeRecord, RecordKey, RecordReading, RecordRequest, RegisterVersion, ReplicaId,
    RollbackGuard, StoreId, VersionedRecord,
};
use twinlog_storage::{DiskImage, FileSystem};

use crate::{Simulation, Violation, violation::require};

/// The part of the store's contents that R17 uses.
#[derive(Clone, Default)]
pub(crate) struct RecordTable {
    /// The version of each identity.
    identities: BTreeMap<StoreId, u64>,
    records: BTreeMap<RecordKey, VersionedRecord>,
}

impl RecordTable {
    pub fn create_identity(&mut self, store_id: StoreId) {
        self.identities.insert(store_id, store_id.0);
    }

    pub fn announce_recovery(&mut self) {
        self.identities.values_mut().for_each(|version| *version = version.wrapping_add(1));
    }

    pub fn read_record(&self, key: RecordKey) -> RecordReading {
        let identity_version =
            self.identities.get(&key.store_id).map(|version| RegisterVersion(version.to_string().into()));
        RecordReading {
            stored: self.records.get(&key).cloned(),
            identity_version,
            service_time: Default::default(),
            is_relayed: false,
        }
    }

    /// Returns false for a write whose condition does not hold.
    pub fn execute_request(&mut self, key: RecordKey, request: RecordRequest) -> bool {
        let (expected_version, record) = match request {
            RecordRequest::Read => return true,
            RecordRequest::RevokeStore => {
                self.identities.remove(&key.store_id);
                return true;
            }
            RecordRequest::Write { expected_version, record }
            | RecordRequest::DeferrableWrite { expected_version, record } => (expected_version, record),
        };
        if expected_version.as_ref() != self.records.get(&key).map(|stored| &stored.version) {
            return false;
        }
        self.records.insert(key, VersionedRecord { version: compute_version(&record), record });
        true
    }

    fn get_counter(&self, key: RecordKey) -> u64 {
        self.records.get(&key).map_or(0, |stored| stored.record.stamp.counter)
    }
}

fn compute_version(record: &NodeRecord) -> RegisterVersion {
    RegisterVersion(format!("{:?} {}", record.stamp, record.previous_counter).into())
}

/// How far the processes of one disk have come with its record.
#[derive(Default)]
pub(crate) struct RecordProgress {
    /// The highest counter that any of them has proposed.
    highest_counter: u64,
    /// The last counter whose confirmation is known to be durable.
    confirmed: Option<(RecordKey, u64)>,
}

/// A copy of a disk.
#[derive(Clone)]
pub(crate) struct DiskBackup {
    pub image: DiskImage,
    /// The copy knows of no higher counter.
    highest_counter: u64,
}

impl RecordProgress {
    pub fn create_backup(&self, image: DiskImage) -> DiskBackup {
        DiskBackup { image, highest_counter: self.highest_counter }
    }

    /// Returns whether the node has confirmed a record of `store_id` that `backup` lacks.
    pub fn detects_restore(&self, backup: &RecordTable, store_id: StoreId) -> bool {
        self.confirmed.is_some_and(|(key, counter)| key.store_id == store_id && counter > backup.get_counter(key))
    }
}

impl Simulation {
    /// Returns the state of R17 on a node whose process runs.
    pub fn get_rollback_guard(&self, node_id: u32) -> Option<&RollbackGuard> {
        Some(self.get_process(node_id)?.shard.get_rollback_guard())
    }

    /// Returns the node's restart marker.
    pub fn read_restart_marker(&self, node_id: u32) -> std::io::Result<Vec<u8>> {
        self.nodes[node_id as usize].file_system.read_restart_marker()
    }

    /// Overwrites the restart marker of a node that is down.
    pub fn write_restart_marker(&mut self, node_id: u32, marker: &[u8]) -> std::io::Result<()> {
        self.nodes[node_id as usize].file_system.write_restart_marker(marker)
    }

    /// Returns whether the node has a backup, and the store a record that shows that backup to be old.
    pub fn is_backup_outdated(&self, node_id: u32) -> bool {
        let node = &self.nodes[node_id as usize];
        let replica_id = ReplicaId { node_id: NodeId(node_id), storage_id: node.storage_id };
        let key = RecordKey { store_id: StoreId(self.get_metadata().store_id), replica_id };
        let (Some(backup), Some(stored)) = (&node.backup, self.store.contents.records.records.get(&key)) else {
            return false;
        };
        let stamps = stored.record.displaced_stamps.iter().chain([&stored.record.stamp]);
        self.store.loss_count == 0 && stamps.map(|stamp| stamp.counter).min() > Some(backup.highest_counter)
    }

    /// Tracks the record of the node's process, and requires that it raises no false alarm.
    pub(crate) fn observe_rollback_guard(&mut self, node_id: u32) -> Result<(), Violation> {
        let node = &mut self.nodes[node_id as usize];
        let Some(shard) = node.process.as_ref().map(|process| &process.shard) else { return Ok(()) };
        let (writer, storage) = (shard.get_rollback_guard(), shard.get_storage());
        let progress = &mut node.record_progress;
        progress.highest_counter = progress.highest_counter.max(writer.get_highest_counter());
        if storage.get_durable_sequence() == storage.get_last_sequence() {
            progress.confirmed = Some((writer.get_key(), writer.get_confirmed_counter()));
        }
        if let Some(loss) = writer.get_store_loss() {
            require!(self.store.loss_count > 0, Stability, "node {node_id} raises a false alarm: {loss}");
        }
        if let Some(reason @ (InactiveReason::Superseded { .. } | InactiveReason::Duplicate)) =
            writer.get_inactive_reason()
        {
            let has_cause = node.backup.is_some() || node.is_corrupted;
            require!(has_cause, Stability, "node {node_id} raises a false alarm: {reason}");
            node.damaged_groups.extend(node.hosted_groups.iter());
        }
        Ok(())
    }
}
