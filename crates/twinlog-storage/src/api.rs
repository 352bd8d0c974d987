#![allow(unused_variables, missing_docs)]
use crate::*;
use bytes::Bytes;
use twinlog_consensus::{Entry, GroupId, LogIndex, LogSummary, MonotonicTime, NodeId};

/// The storage of one node. It does no I/O itself: it hands out [`Job`]s and takes back their results.
///
/// Each loop iteration: `complete_job` for each result, `poll_event` until `None`, then `poll_jobs`.
pub struct Storage;
impl Storage {
    /// Formats an empty directory, or recovers an existing one. Blocks on I/O.
    pub fn open(
        file_system: SharedFileSystem,
        config: StorageConfig,
        options: OpenOptions,
    ) -> Result<(Self, Recovery), OpenError> {
        todo!()
    }

    /// Creates a replica with an empty log.
    pub fn create_replica(&mut self, group_id: GroupId, hard_state: Bytes) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    /// Deletes a replica and all its data.
    pub fn remove_replica(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    /// Removes a replica but keeps its data on disk for `twinlog dump --archived` (R12).
    pub fn archive_replica(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    pub fn save_hard_state(&mut self, group_id: GroupId, hard_state: Bytes) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    /// Appends consecutive entries at the end of the log. Copies their payloads, so they pin no buffer of the caller.
    /// Verifies each command's checksum.
    pub fn append_entries(&mut self, group_id: GroupId, entries: &[Entry]) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    /// Removes the entries after `last_kept_index`, which must not be below the applied index.
    pub fn truncate_log(
        &mut self,
        group_id: GroupId,
        last_kept_index: LogIndex,
    ) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    /// Applies the entries up to `commit_index`. A lower index than the applied one has no effect.
    pub fn commit(&mut self, group_id: GroupId, commit_index: LogIndex) -> Result<(), StorageError> {
        todo!()
    }

    /// Returns a view of a replica's log and applied state.
    pub fn get_log(&self, group_id: GroupId) -> Option<&GroupLog> {
        todo!()
    }
    /// Appends entries from `first_index` to `entries`: at least one if any exists, then up to `max_bytes` of payload.
    /// Returns a ticket instead if `first_index` is on disk. Fails below `GroupLog::get_first_index`.
    pub fn read_entries(
        &mut self,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
        entries: &mut Vec<Entry>,
    ) -> Result<Lookup<()>, StorageError> {
        todo!()
    }
    /// Returns applied records from `from_offset`, which must be between the start offset and the next offset.
    pub fn read_records(
        &mut self,
        group_id: GroupId,
        from_offset: u64,
        limits: ReadLimits,
    ) -> Result<Lookup<Vec<Record>>, StorageError> {
        todo!()
    }
    /// Returns the latest applied record of each key, or `None` for an absent or deleted key.
    pub fn read_keys(
        &mut self,
        group_id: GroupId,
        keys: &[impl AsRef<[u8]>],
        detail: KeyDetail,
    ) -> Result<Lookup<Vec<Option<LatestRecord>>>, StorageError> {
        todo!()
    }
    /// Returns whether an applied entry has expired the producer.
    pub fn read_producer_expiry(
        &mut self,
        group_id: GroupId,
        producer_id: ProducerId,
    ) -> Result<Lookup<bool>, StorageError> {
        todo!()
    }

    /// Starts or resumes sending the group's segments to `peer`, which must have a replica. The snapshot ends at
    /// `GroupLog::get_checkpoint_index`. `context` reaches the peer's `SnapshotStaged` event. Replaces an earlier transfer of the group.
    pub fn start_transfer(&mut self, group_id: GroupId, peer: NodeId, context: Bytes) -> Result<(), StorageError> {
        todo!()
    }
    /// Ends the group's outgoing transfer, if any, without an event. The peer keeps what it has staged.
    pub fn cancel_transfer(&mut self, group_id: GroupId) {
        todo!()
    }
    /// Handles a message that storage on `peer` sent. A malformed message is an error and changes nothing.
    pub fn handle_transfer_message(&mut self, peer: NodeId, message: Bytes) -> Result<(), DecodeError> {
        todo!()
    }
    /// Atomically replaces the whole log and the applied state with the staged snapshot. Keeps the hard state.
    pub fn install_snapshot(&mut self, group_id: GroupId) -> Result<WriteSequence, StorageError> {
        todo!()
    }
    /// Drops whatever is staged for the group.
    pub fn discard_snapshot(&mut self, group_id: GroupId) {
        todo!()
    }
    /// Fetches the group's damaged segments from `peer`, the node of its other replica.
    pub fn start_repair(&mut self, group_id: GroupId, peer: NodeId) {
        todo!()
    }

    /// Appends the jobs that are due to `jobs`. Every job must be run, and its result passed to `complete_job`.
    pub fn poll_jobs(&mut self, now: MonotonicTime, jobs: &mut Vec<Job>) {
        todo!()
    }
    pub fn complete_job(&mut self, result: JobResult) {
        todo!()
    }
    /// Returns the next event. Handle it before you take another. `poll_jobs` can queue events too.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// Returns when `poll_event` and `poll_jobs` must be called next. A time in the past means at once.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        todo!()
    }

    /// Returns the sequence of the latest write.
    pub fn get_last_sequence(&self) -> WriteSequence {
        todo!()
    }
    /// Returns the sequence up to which writes are durable.
    pub fn get_durable_sequence(&self) -> WriteSequence {
        todo!()
    }
    /// Returns since when the WAL has been working on its current batch, for the detection of a stalled or full disk.
    pub fn get_flush_start_time(&self) -> Option<MonotonicTime> {
        todo!()
    }
    pub fn get_pressure(&self) -> Pressure {
        todo!()
    }
    pub fn get_metrics(&self) -> Vec<Metric> {
        todo!()
    }
}

/// The log and the applied state of one replica.
pub struct GroupLog;
impl GroupLog {
    /// Returns the state at the applied index.
    pub fn get_state(&self) -> &GroupState {
        todo!()
    }
    pub fn get_summary(&self) -> &LogSummary {
        todo!()
    }
    pub fn get_applied_index(&self) -> LogIndex {
        todo!()
    }
    pub fn get_last_index(&self) -> LogIndex {
        todo!()
    }
    /// Returns the lowest index that can be read as an entry. A peer that needs an earlier one needs a transfer.
    pub fn get_first_index(&self) -> LogIndex {
        todo!()
    }
    /// Returns the last index in segments. Later entries are in memory.
    pub fn get_checkpoint_index(&self) -> LogIndex {
        todo!()
    }
    /// Iterates over the entries after the applied index.
    pub fn get_unapplied_entries(&self) -> impl Iterator<Item = &Entry> {
        std::iter::empty()
    }
    /// Returns the approximate size of the entries after `index`.
    pub fn get_bytes_after(&self, index: LogIndex) -> u64 {
        todo!()
    }
    /// Returns the next offset after the entry at `index`: exact from the checkpoint index on, and a lower bound before.
    pub fn get_end_offset_at(&self, index: LogIndex) -> u64 {
        todo!()
    }
    /// Returns the offset to trim to, if `limits` allow dropping a whole segment or more.
    pub fn get_retention_offset(&self, limits: RetentionLimits) -> Option<u64> {
        todo!()
    }
}

/// The kind of thread that runs a job. Storage bounds the number of jobs in flight in each lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// At most one job at a time. It is on the commit path, so give it a thread of its own.
    Wal,
    /// Reads that a client or a peer waits for. Jobs may run in parallel and in any order.
    Read,
    /// Jobs may run in parallel and in any order. Some take seconds, so use `BACKGROUND_THREAD_COUNT` threads.
    Background,
}
/// The number of threads with which no background job waits for a long one.
pub const BACKGROUND_THREAD_COUNT: usize = 4;
/// Blocking file I/O. It is `Send`.
#[derive(Debug)]
pub struct Job;
impl Job {
    pub fn get_lane(&self) -> Lane {
        todo!()
    }
    pub fn run(self) -> JobResult {
        todo!()
    }
}
/// The result of a job. It is `Send`.
#[derive(Debug)]
pub struct JobResult;

/// The identity of the data directory, and the cached cluster metadata. It is `Send` and independent of `Storage`.
pub struct NodeFile;
impl NodeFile {
    /// Returns the cluster that the directory belongs to, once metadata has been saved.
    pub fn get_cluster_id(&self) -> Option<u64> {
        todo!()
    }
    /// Returns the bytes of the latest `save_metadata`.
    pub fn get_metadata(&self) -> Option<&Bytes> {
        todo!()
    }
    /// Replaces the metadata atomically and durably. Blocks on I/O. The first call binds the directory to `cluster_id`.
    pub fn save_metadata(&mut self, cluster_id: u64, metadata: Bytes) -> Result<(), OpenError> {
        todo!()
    }
}
pub struct OfflineReader;
