//! The reads of entries, records and keys.

use twinlog_consensus::{Entry, GroupId, LogIndex};
use twinlog_state_machine::{IndexQuery, IndexValue, KeyHistory};

use crate::{
    HistoryQuery, KeyDetail, LatestRecord, Lookup, ReadId, RecordLimits, RecordPage, ScanQuery, StartTime, Storage,
    StorageError,
};

impl Storage {
    /// Returns whether a replica has so many key runs that the node should not lead until they are merged.
    pub fn has_fragmented_key_index(&self) -> bool {
        self.compactor.has_fragmented_key_index()
    }

    /// Returns the latest applied record of each key, or `None` for an absent, deleted or expired key.
    pub fn read_keys(
        &mut self,
        group_id: GroupId,
        keys: &[impl AsRef<[u8]>],
        detail: KeyDetail,
    ) -> Result<Lookup<Vec<Option<LatestRecord>>>, StorageError> {
        self.reads.read_keys(&mut self.context, group_id, keys, detail)
    }

    /// Answers `queries` together, as of the applied index. Fails if the values of records exceed `max_value_bytes`.
    pub fn read_index(
        &mut self,
        group_id: GroupId,
        queries: &[IndexQuery<'_>],
        max_value_bytes: usize,
    ) -> Result<Lookup<Vec<Option<IndexValue>>>, StorageError> {
        self.reads.read_index(&mut self.context, group_id, queries, max_value_bytes)
    }

    /// Like [`Self::read_index`], but no key fails the others. A lost one yields [`IndexValue::Lost`], and a record whose
    /// value exceeds `max_value_bytes` has an empty value.
    pub fn read_isolated_keys(
        &mut self,
        group_id: GroupId,
        queries: &[IndexQuery<'_>],
        max_value_bytes: usize,
    ) -> Result<Lookup<Vec<Option<IndexValue>>>, StorageError> {
        self.reads.read_isolated_keys(&mut self.context, group_id, queries, max_value_bytes)
    }

    /// Appends entries from `first_index` to `entries`: at least one if any exists, then up to `max_bytes` of payload.
    /// Returns a read_id instead if `first_index` is on disk. Fails below [`crate::GroupLog::get_first_sendable_index`].
    pub fn read_entries(
        &mut self,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
        entries: &mut Vec<Entry>,
    ) -> Result<Lookup<()>, StorageError> {
        self.reads.read_entries(&mut self.context, group_id, first_index, max_bytes, entries)
    }

    /// Like [`Self::read_entries`], but also returns what compaction has left of earlier entries, and does not delay it.
    pub fn read_stored_entries(
        &mut self,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Lookup<Vec<Entry>>, StorageError> {
        self.reads.read_stored_entries(&mut self.context, group_id, first_index, max_bytes)
    }

    /// Ends the delay of the group's compaction that follows [`Self::read_entries`].
    pub fn release_compaction_hold(&mut self, group_id: GroupId) {
        self.context.trim_limits.release_hold(group_id);
        self.context.requests.add_rewrite_candidates([group_id]);
        self.context.timers.request_poll();
    }

    /// Returns applied records from `from_offset`, which must be between the start offset and the next offset.
    pub fn read_records(
        &mut self,
        group_id: GroupId,
        from_offset: u64,
        limits: impl Into<RecordLimits>,
    ) -> Result<Lookup<RecordPage>, StorageError> {
        self.reads.read_records(&mut self.context, group_id, from_offset, limits)
    }

    /// Returns one page of the applied changes of a key. [`crate::Event::HistoryRead`] delivers a pending one.
    pub fn read_history(&mut self, group_id: GroupId, query: HistoryQuery) -> Result<Lookup<KeyHistory>, StorageError> {
        self.reads.read_history(&mut self.context, group_id, query)
    }

    /// Returns the offset after the last stored record that precedes `time`. It is below the start
    /// offset if a trimmed record may not be that old. [`crate::Event::OffsetFound`] delivers a pending one.
    pub fn find_offset_at_time(&mut self, group_id: GroupId, time: StartTime) -> Result<Lookup<u64>, StorageError> {
        self.reads.find_offset_at_time(&mut self.context, group_id, time)
    }

    /// Drops the reads that wait for a thread and meet `is_cancelled`, and returns their IDs. They get no event.
    pub fn cancel_waiting_reads(&mut self, is_cancelled: impl Fn(ReadId) -> bool) -> Vec<ReadId> {
        self.reads.cancel_waiting_reads(is_cancelled)
    }

    /// Makes the lookup `read_id`, which the caller has just started, fail on corrupt data without waiting for a repair.
    pub fn skip_repair_wait(&mut self, read_id: ReadId) {
        self.reads.skip_repair_wait(read_id);
    }

    /// Starts to read one page of a scan. [`crate::Event::KeysScanned`] delivers it.
    pub fn scan_keys(&mut self, group_id: GroupId, query: ScanQuery) -> Result<ReadId, StorageError> {
        self.reads.scan_keys(&mut self.context, group_id, query)
    }
}
