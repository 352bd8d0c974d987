//! All replicas of a node, and their memory. Calls and the replay of the WAL change them through the same methods.

mod archives;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use twinlog_consensus::{Entry, GroupId, LogIndex};
use twinlog_state_machine::AppliedState;

use super::memtable::Slot;
use super::{Arena, GroupLog};
use crate::disk::detached_entries::DetachedEntries;
use crate::disk::key_cache::CacheId;
use crate::disk::key_run::KeyHasher;
use crate::disk::layout::{Layout, LayoutExtension};
use crate::disk::manifest::{ArchivedReplica, Checkpoint, Manifest, StoredReplica, WalStart};
use crate::disk::trimmed_prefix::TrimmedPrefix;
use crate::tails::TailTable;
use crate::{DecodeError, DiskStatus, StorageError, WriteSequence};

/// Values that take long to drop. A background job drops them.
pub(crate) type Garbage = Vec<Box<dyn Send>>;

pub(crate) struct ReplicaTable {
    logs: HashMap<GroupId, Box<GroupLog>, FixedState>,
    archived: Vec<Arc<ArchivedReplica>>,
    detached: BTreeMap<GroupId, Arc<DetachedEntries>>,
    /// The groups whose detached entries a replay finds again for as long as their checkpoint has this sequence.
    replayable_detached: BTreeMap<GroupId, WriteSequence>,
    /// The state that belongs to no replica.
    pub node_state: Bytes,
    pub tails: TailTable,
    /// The groups that the next checkpoint must capture. A removed group can remain.
    dirty_group_ids: Vec<GroupId>,
    garbage: Garbage,
    memtable_bytes: u64,
    /// The part of `memtable_bytes` that is applied, and that a checkpoint can therefore free.
    applied_memtable_bytes: u64,
    last_cache_id: CacheId,
    producer_bytes: u64,
    outbox_bytes: u64,
    applied_bytes: u64,
    has_new_trim: bool,
    arena: Arena,
    key_hasher: KeyHasher,
}

impl StoredReplica {
    /// Returns a replica with an empty log, which the write `sequence` creates.
    pub fn new_empty(group_id: GroupId, sequence: WriteSequence, hard_state: Bytes) -> Self {
        let checkpoint =
            Checkpoint { sequence, hard_state, state: AppliedState::default().encode(), ..Checkpoint::default() };
        Self { group_id, checkpoint: Arc::new(checkpoint), layout: Arc::default(), staged: None }
    }
}

impl ReplicaTable {
    pub fn new(key_hasher: KeyHasher) -> Self {
        Self {
            logs: HashMap::default(),
            archived: Vec::new(),
            detached: BTreeMap::new(),
            replayable_detached: BTreeMap::new(),
            node_state: Bytes::new(),
            tails: TailTable::default(),
            dirty_group_ids: Vec::new(),
            garbage: Vec::new(),
            memtable_bytes: 0,
            applied_memtable_bytes: 0,
            last_cache_id: CacheId::default(),
            producer_bytes: 0,
            outbox_bytes: 0,
            applied_bytes: 0,
            has_new_trim: false,
            arena: Arena::default(),
            key_hasher,
        }
    }

    pub fn get_log(&self, group_id: GroupId) -> Result<&GroupLog, StorageError> {
        self.logs.get(&group_id).map(Box::as_ref).ok_or(StorageError::UnknownGroup(group_id))
    }

    pub fn get_log_mut(&mut self, group_id: GroupId) -> Result<&mut GroupLog, StorageError> {
        self.logs.get_mut(&group_id).map(Box::as_mut).ok_or(StorageError::UnknownGroup(group_id))
    }

    /// Returns the replica, unless it was removed or replaced after a job started on `incarnation`.
    pub fn get_incarnation(&mut self, group_id: GroupId, incarnation: WriteSequence) -> Option<&mut GroupLog> {
        self.logs.get_mut(&group_id).map(Box::as_mut).filter(|log| log.incarnation == incarnation)
    }

    pub fn get_logs(&self) -> impl ExactSizeIterator<Item = &GroupLog> {
        self.logs.values().map(Box::as_ref)
    }

    pub fn get_memtable_bytes(&self) -> u64 {
        self.memtable_bytes
    }

    /// Returns the memory of the entries that were applied since the last checkpoint started.
    pub fn get_newly_applied_bytes(&self) -> u64 {
        self.applied_bytes
    }

    /// Returns whether a trim or an expiry of idempotency keys was applied since the last call.
    pub fn take_new_trim(&mut self) -> bool {
        std::mem::take(&mut self.has_new_trim)
    }

    pub fn add_garbage(&mut self, value: impl Send + 'static) {
        self.garbage.push(Box::new(value));
    }

    /// Returns the size of the memtable and of the entries that tails have in memory, which share its limit.
    pub fn get_entry_memory_bytes(&self) -> u64 {
        self.get_memtable_bytes() + self.tails.get_memory_bytes()
    }

    pub fn take_garbage(&mut self) -> Option<Garbage> {
        (!self.garbage.is_empty()).then(|| std::mem::take(&mut self.garbage))
    }

    /// Returns the memory of the entries that a checkpoint can free.
    pub fn get_applied_memtable_bytes(&self) -> u64 {
        self.applied_memtable_bytes
    }

    /// Returns the memory of the producers in the applied states.
    pub fn get_producer_bytes(&self) -> u64 {
        self.producer_bytes
    }

    /// Returns about the size of the outboxes in the encoding of the applied states.
    pub fn get_outbox_bytes(&self) -> u64 {
        self.outbox_bytes
    }

    /// Like [`Self::get_outbox_bytes`], for the states of the last checkpoints.
    pub fn count_checkpoint_outbox_bytes(&self) -> u64 {
        self.get_logs().map(|log| log.checkpoint_outbox_bytes).sum()
    }

    /// Returns the IDs of all groups in ascending order.
    pub fn list_group_ids(&self) -> Vec<GroupId> {
        let mut group_ids: Vec<_> = self.logs.keys().copied().collect();
        group_ids.sort_unstable();
        group_ids
    }

    /// Runs `change` on a replica that the next checkpoint must then capture, and accounts for its memory.
    fn change_log<T>(
        &mut self,
        group_id: GroupId,
        change: impl FnOnce(&mut GroupLog, &mut Arena) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let log = self.logs.get_mut(&group_id).ok_or(StorageError::UnknownGroup(group_id))?;
        if !std::mem::replace(&mut log.is_dirty, true) {
            self.dirty_group_ids.push(group_id);
        }
        let previous_bytes = log.get_memtable_bytes();
        self.producer_bytes -= count_producer_bytes(log);
        let result = change(log, &mut self.arena);
        self.producer_bytes += count_producer_bytes(log);
        self.memtable_bytes = self.memtable_bytes + log.get_memtable_bytes() - previous_bytes;
        result
    }

    /// Creates or replaces a replica.
    pub fn insert_replica(&mut self, stored: StoredReplica) -> Result<(), DecodeError> {
        let log = GroupLog::load(stored, self.allocate_cache_id(), &mut self.arena)?;
        let _ = self.remove_replica(log.get_group_id());
        self.memtable_bytes += log.get_memtable_bytes();
        self.producer_bytes += count_producer_bytes(&log);
        self.outbox_bytes += log.estimate_outbox_bytes();
        self.logs.insert(log.get_group_id(), Box::new(log));
        Ok(())
    }

    pub fn remove_replica(&mut self, group_id: GroupId) -> Result<(), StorageError> {
        let log = self.logs.remove(&group_id).ok_or(StorageError::UnknownGroup(group_id))?;
        self.memtable_bytes -= log.get_memtable_bytes();
        self.applied_memtable_bytes -= count_applied_bytes(&log);
        self.producer_bytes -= count_producer_bytes(&log);
        self.outbox_bytes -= log.estimate_outbox_bytes();
        self.garbage.push(log);
        Ok(())
    }

    /// Also resets the disk status, which the new hard state reflects.
    pub fn set_hard_state(&mut self, group_id: GroupId, hard_state: Bytes) -> Result<(), StorageError> {
        self.change_log(group_id, |log, _| {
            (log.hard_state, log.disk_status) = (hard_state, DiskStatus::Intact);
            Ok(())
        })
    }

    /// Returns the resulting status, which is never less severe than before.
    pub fn raise_disk_status(
        &mut self,
        group_id: GroupId,
        disk_status: DiskStatus,
    ) -> Result<DiskStatus, StorageError> {
        self.change_log(group_id, |log, _| {
            log.disk_status = log.disk_status.max(disk_status);
            Ok(log.disk_status)
        })
    }

    /// Returns the applied index.
    pub fn append_entries(&mut self, group_id: GroupId, entries: &[Entry]) -> Result<LogIndex, StorageError> {
        self.change_log(group_id, |log, arena| log.append_entries(entries, arena).map(|()| log.get_applied_index()))
    }

    pub fn truncate_log(&mut self, group_id: GroupId, last_kept_index: LogIndex) -> Result<(), StorageError> {
        self.change_log(group_id, |log, _| log.truncate_log(last_kept_index))
    }

    pub fn apply_entries(&mut self, group_id: GroupId, commit_index: LogIndex) -> Result<(), StorageError> {
        let log = self.get_log(group_id)?;
        if commit_index <= log.get_applied_index() {
            return Ok(());
        }
        let (key_hasher, trim_point) = (self.key_hasher, log.get_state().get_trim_point());
        let previous_outbox_bytes = log.estimate_outbox_bytes();
        let (result, new_trim_point, outbox_bytes) = self.change_log(group_id, |log, _| {
            let result = log.apply_entries(commit_index, &key_hasher);
            Ok((result, log.get_state().get_trim_point(), log.estimate_outbox_bytes()))
        })?;
        self.outbox_bytes = self.outbox_bytes + outbox_bytes - previous_outbox_bytes;
        let applied_bytes = result?;
        self.applied_bytes += applied_bytes;
        self.applied_memtable_bytes += applied_bytes;
        self.has_new_trim |= new_trim_point != trim_point;
        Ok(())
    }

    /// Starts a checkpoint, and returns the groups that it must capture.
    pub fn start_checkpoint(&mut self) -> Vec<GroupId> {
        self.arena.checkpoint_number = self.arena.checkpoint_number.wrapping_add(1);
        self.applied_bytes = 0;
        std::mem::take(&mut self.dirty_group_ids)
    }

    /// Freezes a replica's applied entries after the write `sequence`, unless it is gone or unchanged.
    pub fn capture_replica(&mut self, group_id: GroupId, sequence: WriteSequence) -> Option<Capture> {
        let log = self.logs.get_mut(&group_id).filter(|log| log.is_dirty)?;
        log.is_dirty = false;
        let start = log.memtable.get_start();
        let (checkpoint, slots) = log.capture_checkpoint(sequence, &mut self.arena);
        let byte_count = log.memtable.get_end_at(log.get_applied_index()).byte_count - start.byte_count;
        Some(Capture {
            group_id,
            incarnation: log.incarnation,
            cache_id: log.cache_id,
            checkpoint: Arc::new(checkpoint),
            slots,
            byte_count,
            outbox_bytes: log.estimate_outbox_bytes(),
            trimmed_prefix: None,
        })
    }

    /// Takes an unwritten `capture` again if it has unapplied entries, and its replica has changed since.
    pub fn refresh_capture(&mut self, capture: Capture, sequence: WriteSequence) -> Option<Capture> {
        let group_id = capture.group_id;
        let log = self.get_incarnation(group_id, capture.incarnation)?;
        if !log.is_dirty || capture.checkpoint.unapplied_entries.is_empty() {
            return Some(capture);
        }
        drop(capture);
        log.memtable.unfreeze();
        log.keys = Default::default();
        self.capture_replica(group_id, sequence)
    }

    /// Replaces the frozen entries of a replica by the segments that hold them.
    pub fn release_capture(&mut self, capture: Capture, extension: LayoutExtension) {
        let Some(log) = self.logs.get_mut(&capture.group_id).filter(|log| log.incarnation == capture.incarnation)
        else {
            return self.garbage.push(Box::new(capture));
        };
        self.memtable_bytes -= log.get_memtable_bytes();
        self.applied_memtable_bytes -= count_applied_bytes(log);
        drop(log.memtable.release_frozen());
        self.applied_memtable_bytes += count_applied_bytes(log);
        self.memtable_bytes += log.get_memtable_bytes();
        let frozen_index = log.get_checkpoint_index();
        let frozen_keys = log.keys.release_frozen(frozen_index);
        log.keys.checkpoint_watch = log.keys.checkpoint_watch.take().and_then(|watch| {
            watch.record_checkpoint(log.stored.layout.last_index, extension.last_index, extension.run.as_ref())
        });
        log.update_layout(|layout| layout.apply_extension(extension));
        log.checkpoint_outbox_bytes = capture.outbox_bytes;
        let previous_checkpoint = std::mem::replace(&mut log.stored.checkpoint, capture.checkpoint);
        self.garbage.push(Box::new((capture.slots, frozen_keys, previous_checkpoint)));
    }

    /// Evicts all cached keys of a group.
    pub fn clear_cache(&mut self, group_id: GroupId) {
        let cache_id = self.allocate_cache_id();
        if let Some(log) = self.logs.get_mut(&group_id) {
            log.cache_id = cache_id;
        }
    }

    /// Returns an ID that nothing else uses, whose cached keys are right for `layout`. If that is the group's own layout
    /// and no checkpoint is updating its keys, those move to the result.
    pub fn take_cache_id(&mut self, group_id: GroupId, layout: &Layout) -> CacheId {
        let new_id = self.allocate_cache_id();
        let Some(log) = self.logs.get_mut(&group_id) else { return new_id };
        let is_captured = log.memtable.get_frozen_index() > log.get_checkpoint_index();
        let own_layout = &log.stored.layout;
        let is_own = own_layout.last_index == layout.last_index && own_layout.segments == layout.segments;
        if !is_own || is_captured || !own_layout.losses.is_empty() {
            return new_id;
        }
        std::mem::replace(&mut log.cache_id, new_id)
    }

    fn allocate_cache_id(&mut self) -> CacheId {
        self.last_cache_id = self.last_cache_id.get_next();
        self.last_cache_id
    }

    pub fn create_manifest(&self, wal_start: WalStart, durable_sequence: WriteSequence) -> Manifest {
        let replicas = self.logs.values().map(|log| log.stored.clone()).collect();
        let mut detached_entries = self.detached.clone();
        detached_entries.retain(|group_id, _| !self.are_detached_entries_replayable(*group_id));
        Manifest {
            wal_start,
            durable_sequence,
            replicas,
            archived_replicas: self.archived.clone(),
            node_state: self.node_state.clone(),
            tails: self.tails.get_manifest().clone(),
            detached_entries,
        }
    }
}

fn count_producer_bytes(log: &GroupLog) -> u64 {
    log.get_state().get_producer_bytes() as u64
}

fn count_applied_bytes(log: &GroupLog) -> u64 {
    log.memtable.get_end_at(log.get_applied_index()).get_memory_since(log.memtable.get_start())
}

/// The frozen entries of one replica, and its state after them.
pub(crate) struct Capture {
    pub group_id: GroupId,
    pub incarnation: WriteSequence,
    pub cache_id: CacheId,
    pub checkpoint: Arc<Checkpoint>,
    pub slots: Arc<Vec<Slot>>,
    pub byte_count: u64,
    /// About the size of the outbox in the state of `checkpoint`.
    pub outbox_bytes: u64,
    /// Set if the checkpoint omits the trimmed records.
    pub trimmed_prefix: Option<TrimmedPrefix>,
}
