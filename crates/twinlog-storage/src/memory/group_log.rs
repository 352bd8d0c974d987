//! The log and the applied state of one replica.

use std::sync::Arc;

use bytes::Bytes;
use twinlog_consensus::{Entry, Generation, GroupId, LogIndex, LogSummary, prefetch_value};
use twinlog_state_machine::{
    AppliedState, LogView, OutboxCredit, TrimPoint, get_command, get_command_bytes, verify_entry,
};

use super::Arena;
use super::key_table::KeyTable;
use super::memtable::{LogEnd, Memtable, Slot};
use crate::collector::RecordCollector;
use crate::disk::key_cache::CacheId;
use crate::disk::key_run::KeyHasher;
use crate::disk::layout::Layout;
use crate::disk::layout::losses::LostRange;
use crate::disk::manifest::{Checkpoint, StoredReplica};
use crate::{DecodeError, DiskStatus, RetentionLimits, StorageError, WriteSequence};

/// The most applied entries that a key lookup may have to index first.
const MAX_UNINDEXED_ENTRY_COUNT: u64 = 2048;
/// The most records in those entries. One entry can have a thousand.
const MAX_UNINDEXED_RECORD_COUNT: u64 = 4 * MAX_UNINDEXED_ENTRY_COUNT;

/// About the size of a payment's command up to its last key.
const COMMAND_PREFIX_BYTES: usize = 128;
/// About the size of the balances and system records that end a state sync's command.
const COMMAND_SUFFIX_BYTES: usize = 160;

/// The steps of [`GroupLog::prefetch_for_commit`], in order.
#[derive(Clone, Copy, Debug)]
pub enum CommitPrefetchStep {
    /// The first unapplied entry and the producers.
    Tables,
    /// The command of that entry.
    Command,
    /// The results of that command's producer.
    Results,
}

/// The log and the applied state of one replica.
pub struct GroupLog {
    pub(crate) memtable: Memtable,
    summary: LogSummary,
    state: AppliedState,
    applied: LogEnd,
    /// True if the replica has changed since its state was last captured for a checkpoint.
    pub(super) is_dirty: bool,
    pub(crate) keys: KeyTable,
    /// Derived from the layout, which the commit path thus need not load.
    compacted_offset: u64,
    last_lost_index: LogIndex,
    /// The highest timestamp of the log when `last_lost_index` last changed, or 0. No lost entry has a higher one.
    max_lost_timestamp_ms: u64,
    pub(crate) cache_id: CacheId,
    pub(crate) hard_state: Bytes,
    pub(crate) disk_status: DiskStatus,
    /// The write that created the replica or installed its snapshot. Results of jobs for an earlier one are void.
    pub(crate) incarnation: WriteSequence,
    pub(crate) stored: StoredReplica,
    /// The result of [`Self::estimate_outbox_bytes`] for the state of `stored.checkpoint`.
    pub(crate) checkpoint_outbox_bytes: u64,
}

impl GroupLog {
    pub(super) fn load(stored: StoredReplica, cache_id: CacheId, arena: &mut Arena) -> Result<Self, DecodeError> {
        let checkpoint = stored.checkpoint.clone();
        let state = AppliedState::decode(&checkpoint.state)?;
        if checkpoint.summary.validate().is_err() || checkpoint.summary.get_last_index() != stored.layout.last_index {
            return Err(DecodeError("the summary of a checkpoint does not match its segments"));
        }
        if stored.layout.segments.iter().any(|segment| segment.record_count > segment.end_offset) {
            return Err(DecodeError("a segment has more records than offsets"));
        }
        let applied = LogEnd { index: stored.layout.last_index, offset: state.get_next_offset(), ..LogEnd::default() };
        let mut log = Self {
            memtable: Memtable::new(applied),
            summary: checkpoint.summary.clone(),
            state,
            applied,
            is_dirty: false,
            keys: KeyTable::default(),
            compacted_offset: 0,
            last_lost_index: LogIndex(0),
            max_lost_timestamp_ms: 0,
            cache_id,
            hard_state: checkpoint.hard_state.clone(),
            disk_status: checkpoint.disk_status,
            incarnation: checkpoint.sequence,
            stored,
            checkpoint_outbox_bytes: 0,
        };
        log.checkpoint_outbox_bytes = log.estimate_outbox_bytes();
        log.handle_layout_change();
        log.append_entries(&checkpoint.unapplied_entries, arena)
            .map_err(|_| DecodeError("an unapplied entry of a checkpoint is invalid"))?;
        Ok(log)
    }

    /// Returns about the size of the outbox in the encoding of the applied state.
    pub(crate) fn estimate_outbox_bytes(&self) -> u64 {
        /// The numbers of a credit, and a body that takes no memory beyond its `OutboxCredit`.
        const ENCODED_CREDIT_BYTES: usize = 40;
        let ledger = self.state.get_ledger();
        let unencoded_bytes = ledger.get_outbox().len() * (size_of::<OutboxCredit>() - ENCODED_CREDIT_BYTES);
        (ledger.get_outbox_bytes() - unencoded_bytes) as u64
    }

    /// Starts to load the heap memory that the next append needs.
    #[inline]
    pub fn prefetch_for_append(&self) {
        self.summary.get_runs().last().inspect(|run| prefetch_value(*run));
        self.memtable.prefetch_slot_after(self.get_last_index());
    }

    /// Starts to load what the next commit needs. Each `step` follows the pointers that the one before has loaded.
    #[inline]
    pub fn prefetch_for_commit(&self, step: CommitPrefetchStep) {
        if self.applied.index == self.get_last_index() {
            return;
        }
        match step {
            CommitPrefetchStep::Tables => {
                self.memtable.prefetch_slot_after(self.applied.index);
                self.state.prefetch_producers();
            }
            CommitPrefetchStep::Command => self.prefetch_command(self.applied.index.get_next()),
            CommitPrefetchStep::Results if self.state.get_producers().len() == 0 && !self.state.has_ledger() => {}
            CommitPrefetchStep::Results => {
                if let Some(entry) = self.get_unapplied_entries().next() {
                    self.state.prefetch_for_entry(entry);
                }
            }
        }
    }

    /// Starts to load the header and the keys of the command at `index`, which is in the memtable.
    #[inline]
    pub(crate) fn prefetch_command(&self, index: LogIndex) {
        if let Some(command) = self.memtable.get_entries_after(index.get_previous()).next().and_then(get_command_bytes)
        {
            let (prefix, rest) = command.split_at(command.len().min(COMMAND_PREFIX_BYTES));
            prefetch_value(prefix);
            if self.state.has_ledger() {
                prefetch_value(&rest[rest.len().saturating_sub(COMMAND_SUFFIX_BYTES)..]);
            }
        }
    }

    /// Returns the state at the applied index.
    pub fn get_state(&self) -> &AppliedState {
        &self.state
    }

    /// Returns the bounds and epochs of the whole log.
    pub fn get_summary(&self) -> &LogSummary {
        &self.summary
    }

    /// Returns the index up to which entries are applied.
    pub fn get_applied_index(&self) -> LogIndex {
        self.applied.index
    }

    /// Returns the index of the last entry, durable or not.
    pub fn get_last_index(&self) -> LogIndex {
        self.memtable.get_end().index
    }

    /// Returns the lowest index that compaction has not changed.
    pub fn get_first_index(&self) -> LogIndex {
        self.summary.get_compacted_index().get_next()
    }

    /// Returns the lowest index from which every entry can be read. A peer that needs an earlier one needs a state sync.
    pub fn get_first_sendable_index(&self) -> LogIndex {
        self.get_first_index().max(self.last_lost_index.get_next())
    }

    /// Returns the last index at which corruption may have destroyed the expiry of a producer that nothing names, or 0.
    pub fn get_unknown_expiry_index(&self) -> LogIndex {
        self.stored.layout.losses.get_unknown_expiry_index()
    }

    /// Returns the offset below which compaction has dropped records. It exceeds the start offset if the replica has
    /// acted on a trim that is not in its log.
    pub fn get_compacted_offset(&self) -> u64 {
        self.compacted_offset
    }

    fn compute_compacted_offset(&self) -> u64 {
        let layout = &self.stored.layout;
        let mut whole_segments = layout.segments[layout.find_segment_after(layout.compacted_index)..].iter();
        let (end_offset, record_count, last_index) = match whole_segments.find(|segment| segment.record_count > 0) {
            Some(segment) => (segment.end_offset, segment.record_count, segment.last_index),
            None => (self.memtable.get_start().offset, 0, layout.last_index),
        };
        let mut first_offset = end_offset - record_count;
        for range in layout.losses.get_ranges() {
            if range.last_index > layout.compacted_index && range.first_index <= last_index {
                // Lost records are missing from the segments, but were not dropped.
                first_offset = first_offset.saturating_sub(range.offsets.end - range.offsets.start);
            }
        }
        first_offset
    }

    /// Returns the last index in segments. Later entries are in memory.
    pub fn get_checkpoint_index(&self) -> LogIndex {
        self.memtable.get_start().index
    }

    /// Returns the last index that compaction has changed. The compacted index of the summary can be higher.
    pub fn get_last_sparse_index(&self) -> LogIndex {
        self.stored.layout.compacted_index
    }

    /// Returns whether compaction must keep the entries after the last trimmed record. No trim passes a holding cursor,
    /// so it then holds every entry after the record before its offset, also those without records.
    pub(crate) fn has_holding_cursor(&self) -> bool {
        self.state.get_cursors().find_lowest_holding_cursor().is_some()
    }

    /// Returns the encoded state at the checkpoint index.
    pub fn get_checkpoint_state(&self) -> &Bytes {
        &self.stored.checkpoint.state
    }

    /// Returns values that change whenever compaction drops a tombstone.
    pub fn get_tombstone_compaction_state(&self) -> [u64; 2] {
        [self.stored.layout.dropped_tombstone_index.0, self.stored.layout.full_compaction_offset]
    }

    /// Iterates over the entries after the applied index.
    pub fn get_unapplied_entries(&self) -> impl Iterator<Item = &Entry> {
        self.memtable.get_entries_after(self.applied.index)
    }

    /// Returns whether a stored entry has an idempotency key.
    pub fn has_idempotency_key(&self) -> bool {
        let mut commands = self.memtable.get_entries_after(self.get_checkpoint_index()).filter_map(get_command);
        self.stored.layout.segments.iter().any(|segment| segment.idempotency_keys.count > 0)
            || commands.any(|command| command.get_header().is_some_and(|header| header.get_idempotency_key().is_some()))
    }

    /// Returns the approximate size of the entries after `index`.
    pub fn get_bytes_after(&self, index: LogIndex) -> u64 {
        let memory_bytes = self.memtable.get_end().byte_count - self.memtable.get_end_at(index).byte_count;
        if index >= self.get_checkpoint_index() {
            return memory_bytes;
        }
        let layout = &self.stored.layout;
        let segment_bytes = layout.segments[layout.find_segment_after(index)..].iter().map(|segment| {
            let entry_count = segment.last_index.0 - segment.first_index.0 + 1;
            let later_count = entry_count.min(segment.last_index.0 - index.0);
            (u128::from(segment.extent.length) * u128::from(later_count) / u128::from(entry_count)) as u64
        });
        memory_bytes + segment_bytes.sum::<u64>()
    }

    /// Returns the next offset after the entry at `index`: exact from the checkpoint index on, and a lower bound before.
    pub fn get_end_offset_at(&self, index: LogIndex) -> u64 {
        if index >= self.get_checkpoint_index() {
            return self.memtable.get_end_at(index).offset;
        }
        self.stored.layout.get_offset_before(self.stored.layout.find_segment_after(index))
    }

    /// Returns the offset to trim to, if `limits` allow dropping a whole segment or more.
    pub fn get_retention_offset(&self, limits: RetentionLimits) -> Option<u64> {
        let layout = &self.stored.layout;
        let start_offset = self.state.get_start_offset();
        let segments =
            &layout.segments[layout.segments.partition_point(|segment| segment.end_offset <= start_offset)..];
        let mut remaining_bytes = segments.iter().map(|segment| segment.extent.length).sum::<u64>()
            + (self.applied.byte_count - self.memtable.get_start().byte_count);
        let mut trim_offset = None;
        for segment in segments {
            remaining_bytes -= segment.extent.length;
            let is_too_old = segment.timestamps_ms.is_some_and(|(_, last)| last < limits.min_timestamp_ms.unwrap_or(0));
            // A segment without timestamps does not expire by itself: its end offset can be that of a recent lost range.
            if is_too_old || limits.max_bytes.is_some_and(|max_bytes| remaining_bytes >= max_bytes) {
                trim_offset = Some(segment.end_offset);
            } else if segment.timestamps_ms.is_some() {
                return trim_offset;
            }
        }
        // Segments omit lost entries, so only the group's last timestamp gives the age of those at the end. That
        // timestamp is 0 if the state has format version 1 and no entry was applied since it was decoded.
        let is_log_expired = (1..limits.min_timestamp_ms.unwrap_or(0)).contains(&self.state.get_last_timestamp_ms());
        if is_log_expired {
            let end_offset = self.get_end_offset_at(self.get_checkpoint_index());
            return (end_offset > start_offset).then_some(end_offset);
        }
        trim_offset
    }

    /// Returns the index below which every idempotency key is trimmed and has a timestamp below `min_timestamp_ms`, if
    /// that includes lost ranges or whole segments with keys that are not forgotten at `trim_point`.
    pub fn find_idempotency_expiry_index(&self, trim_point: TrimPoint, min_timestamp_ms: u64) -> Option<LogIndex> {
        // A refusal has no offset. It counts as trimmed once a trim has dropped all records before it.
        if trim_point.start_offset == 0 {
            return None;
        }
        let layout = &self.stored.layout;
        let segments = layout.segments
            [layout.segments.partition_point(|segment| segment.last_index < trim_point.idempotency_start_index)..]
            .iter();
        let expired = segments
            .take_while(|segment| segment.end_offset <= trim_point.start_offset)
            .filter(|segment| segment.idempotency_keys.count > 0)
            .take_while(|segment| segment.idempotency_keys.max_timestamp_ms < min_timestamp_ms);
        // The offsets and timestamps of a segment omit its lost entries, so only a later segment vouches for those.
        let has_lost_entries = |last_index: LogIndex| {
            let earlier_segments = &layout.segments[..layout.find_segment_after(last_index.get_previous())];
            let previous_index = earlier_segments.last().map_or(LogIndex(0), |segment| segment.last_index);
            let mut ranges = layout.losses.get_ranges().iter();
            ranges.any(|range| range.first_index <= last_index && range.last_index > previous_index)
        };
        let last_indexes = expired.map(|segment| segment.last_index);
        let segment_index = last_indexes.filter(|last_index| !has_lost_entries(*last_index)).last();
        // While the keys of a lost range are unknown, no later segment gets a key.
        let are_ranges_old = (1..min_timestamp_ms).contains(&self.max_lost_timestamp_ms);
        let is_expired = |range: &&LostRange| are_ranges_old && range.offsets.end <= trim_point.start_offset;
        let range_index = layout.losses.get_ranges().iter().take_while(is_expired).last().map(|range| range.last_index);
        let range_index = range_index.filter(|last_index| *last_index >= trim_point.idempotency_start_index);
        segment_index.max(range_index).map(LogIndex::get_next)
    }

    /// Returns the trim point at the end of the segments.
    pub(crate) fn get_checkpoint_trim_point(&self) -> TrimPoint {
        TrimPoint::from_encoded_state(&self.stored.checkpoint.state).expect("the state was decoded or encoded here")
    }

    /// Returns the generation of the end of the log. Within one generation, committed entries agree on all replicas.
    pub(crate) fn get_generation(&self) -> Option<Generation> {
        self.summary.get_last_epoch_start().map(|start| start.generation)
    }

    /// Returns the lowest offset from which every record can be read, as far as it matters to a read at `offset`.
    pub(crate) fn get_readable_offset(&self, offset: u64) -> u64 {
        let start_offset = self.get_state().get_start_offset();
        if offset < self.memtable.get_start().offset {
            start_offset.max(self.get_compacted_offset())
        } else {
            start_offset
        }
    }

    pub(crate) fn get_group_id(&self) -> GroupId {
        self.stored.group_id
    }

    pub(super) fn get_memtable_bytes(&self) -> u64 {
        self.memtable.get_end().get_memory_since(self.memtable.get_start())
    }

    /// Fails unless `index` is in `minimum..=maximum`.
    pub(crate) fn check_index(
        &self,
        index: LogIndex,
        minimum: LogIndex,
        maximum: LogIndex,
    ) -> Result<(), StorageError> {
        if (minimum..=maximum).contains(&index) {
            return Ok(());
        }
        Err(StorageError::IndexOutOfRange { group_id: self.get_group_id(), index, minimum, maximum })
    }

    /// Appends all of `entries`, or none.
    pub(super) fn append_entries(&mut self, entries: &[Entry], arena: &mut Arena) -> Result<(), StorageError> {
        let last_index = self.get_last_index();
        let result = entries.iter().try_for_each(|entry| self.append_entry(entry, arena));
        result.inspect_err(|_| self.remove_entries_after(last_index))
    }

    fn append_entry(&mut self, entry: &Entry, arena: &mut Arena) -> Result<(), StorageError> {
        let end = self.memtable.get_end();
        self.check_index(entry.index, end.index.get_next(), end.index.get_next())?;
        let group_id = self.get_group_id();
        let describe_error = |error| StorageError::InvalidEntry { group_id, index: entry.index, error };
        let offsets = verify_entry(entry).map_err(describe_error)?.unwrap_or(end.offset..end.offset);
        if offsets.start != end.offset {
            return Err(describe_error(DecodeError("its first offset is not the next offset of the log")));
        }
        self.summary
            .push(entry)
            .map_err(|_| describe_error(DecodeError("its epoch does not follow that of the log")))?;
        self.memtable.push_entry(entry, offsets.end, arena);
        Ok(())
    }

    pub(super) fn truncate_log(&mut self, last_kept_index: LogIndex) -> Result<(), StorageError> {
        self.check_index(last_kept_index, self.applied.index, self.get_last_index())?;
        self.remove_entries_after(last_kept_index);
        Ok(())
    }

    fn remove_entries_after(&mut self, last_kept_index: LogIndex) {
        self.summary.truncate(last_kept_index);
        self.memtable.truncate(last_kept_index);
    }

    /// Applies the entries up to `commit_index`, which is after the applied index. Returns their memory.
    pub(super) fn apply_entries(
        &mut self,
        commit_index: LogIndex,
        key_hasher: &KeyHasher,
    ) -> Result<u64, StorageError> {
        self.check_index(commit_index, self.applied.index, self.get_last_index())?;
        for entry in
            self.memtable.get_entries_after(self.applied.index).take((commit_index.0 - self.applied.index.0) as usize)
        {
            self.state.apply_entry(entry);
        }
        let previous = std::mem::replace(&mut self.applied, self.memtable.get_end_at(commit_index));
        let indexed_index = self.keys.get_indexed_index().max(self.get_checkpoint_index());
        if self.keys.has_lookups
            || commit_index.0 - indexed_index.0 >= MAX_UNINDEXED_ENTRY_COUNT
            || self.applied.offset - self.memtable.get_end_at(indexed_index).offset >= MAX_UNINDEXED_RECORD_COUNT
        {
            self.keys.index_entries(&self.memtable, commit_index, key_hasher);
        }
        Ok(self.applied.get_memory_since(previous))
    }

    /// Brings the key table up to the applied index, for a lookup.
    pub(crate) fn index_keys(&mut self, key_hasher: &KeyHasher) -> &KeyTable {
        self.keys.has_lookups = true;
        self.keys.index_entries(&self.memtable, self.applied.index, key_hasher);
        &self.keys
    }

    /// Iterates over the applied entries in memory, from the one that holds `offset`.
    pub(crate) fn get_entries_from_offset(&self, offset: u64) -> impl Iterator<Item = &Entry> {
        let previous_index = self.memtable.find_last_index(|end| end.offset <= offset);
        self.memtable.get_entries_after(previous_index).take_while(|entry| entry.index <= self.applied.index)
    }

    /// Continues `collector` with the applied records in memory. Returns false if its next offset is on disk.
    pub(crate) fn collect_records(&self, collector: &mut RecordCollector) -> bool {
        let is_in_memory = collector.next_offset >= self.memtable.get_start().offset;
        if is_in_memory {
            let _ =
                self.get_entries_from_offset(collector.next_offset).try_for_each(|entry| collector.push_entry(entry));
        }
        is_in_memory
    }

    /// Returns the command that a row of the key table points to.
    pub(crate) fn get_memtable_command(&self, index: LogIndex) -> &Bytes {
        let entry = self.memtable.get_entries_after(index.get_previous()).next();
        entry.and_then(get_command_bytes).expect("the key table names only applied commands of the memtable")
    }

    /// Freezes the applied entries, and returns them with the state after the write `sequence`.
    pub(super) fn capture_checkpoint(
        &mut self,
        sequence: WriteSequence,
        arena: &mut Arena,
    ) -> (Checkpoint, Arc<Vec<Slot>>) {
        let frozen = self.memtable.freeze(self.applied.index, arena);
        self.keys.freeze();
        let mut summary = self.summary.clone();
        summary.truncate(self.applied.index);
        let checkpoint = Checkpoint {
            sequence,
            hard_state: self.hard_state.clone(),
            disk_status: self.disk_status,
            summary,
            state: self.state.encode(),
            start_offset: self.state.get_start_offset(),
            unapplied_entries: self.get_unapplied_entries().cloned().collect(),
        };
        (checkpoint, frozen)
    }

    /// Changes the layout. Jobs that hold the previous one are not affected.
    pub(crate) fn update_layout<T>(&mut self, update: impl FnOnce(&mut Layout) -> T) -> T {
        let result = update(Arc::make_mut(&mut self.stored.layout));
        self.handle_layout_change();
        result
    }

    fn handle_layout_change(&mut self) {
        self.summary.compact_retaining_peer_epochs(self.stored.layout.compacted_index);
        self.compacted_offset = self.compute_compacted_offset();
        if self.stored.layout.losses.max_timestamp_ms > 0 {
            self.max_lost_timestamp_ms = self.stored.layout.losses.max_timestamp_ms;
        } else if self.last_lost_index != self.stored.layout.losses.get_last_index() || self.max_lost_timestamp_ms == 0
        {
            self.max_lost_timestamp_ms = self.state.get_last_timestamp_ms();
        }
        self.last_lost_index = self.stored.layout.losses.get_last_index();
    }
}

impl LogView for GroupLog {
    fn get_applied_state(&self) -> (LogIndex, &AppliedState) {
        (self.applied.index, &self.state)
    }

    fn get_entries_after(&self, index: LogIndex) -> impl Iterator<Item = &Entry> {
        self.memtable.get_entries_after(index)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::EntryPayload;
    use twinlog_state_machine::{CommandEncoder, CommandHeader, RecordRef};

    use super::*;
    use crate::ClusterVersion;
    use crate::disk::manifest::tests::create_sample_entries;
    use crate::memory::ReplicaTable;

    #[test]
    fn few_large_entries_are_indexed_before_the_first_lookup() {
        let (mut replicas, group_id) = (ReplicaTable::new(KeyHasher::new([0; 16])), GroupId(0));
        replicas.insert_replica(StoredReplica::new_empty(group_id, WriteSequence(1), Bytes::new())).unwrap();
        let is_start = |entry: &Entry| matches!(entry.payload, EntryPayload::EpochStart(_));
        let start = Entry { index: LogIndex(1), ..create_sample_entries().into_iter().find(is_start).unwrap() };
        replicas.append_entries(group_id, std::slice::from_ref(&start)).unwrap();
        for number in 0..20 {
            let records = std::iter::repeat_n(RecordRef { key: b"key", ..RecordRef::default() }, 1024);
            let header = CommandHeader::new(ClusterVersion::NEWEST, 0);
            let payload =
                EntryPayload::Command(CommandEncoder::default().encode_append(header, 1024 * number, records));
            let index = LogIndex(2 + number);
            replicas.append_entries(group_id, &[Entry { index, epoch: start.epoch, payload }]).unwrap();
            replicas.apply_entries(group_id, index).unwrap();
            assert!(index.0 - replicas.get_log(group_id).unwrap().keys.get_indexed_index().0 <= 8);
        }
    }
}
