//! Reads of entries, records and keys. Each is tried in memory, and otherwise becomes a job.
//!
//! A read whose job has ended is evaluated again when its event is taken, so that it reflects what
//! was applied meanwhile.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use twinlog_consensus::{Entry, GroupId, LogIndex, MonotonicTime};

use super::{Storage, key_reads::KeyRead, key_scan::ScanRead};
use crate::collector::{EntryCollector, RecordCollector};
use crate::disk::{Disk, ReadErrorKind, ReadFailure, layout::Layout, losses::LostOffsets};
use crate::timer::Timer;
use crate::{
    Event, GroupLog, JobClass, LOOKUP_THREAD_COUNT, Lookup, ReadId, RecordLimits, RecordPage, StorageError,
    WriteSequence,
};

const MAX_PENDING_READ_COUNT: usize = 16_384;
/// New lookups are refused while one has waited this long, so latency is normal soon after an overload.
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(250);
/// Bounds the memory of results that wait for the shard.
const MAX_RUNNING_READ_COUNT: usize = 32;
/// Leaves read threads to the reads of records and entries, and bounds the memory of scans.
const MAX_ACTIVE_SCAN_COUNT: usize = 2;
const MAX_WAITING_SCAN_COUNT: usize = 256;
/// A read of damaged data waits this many times for a repair or an index rebuild before it fails.
const MAX_RETRY_COUNT: u32 = 40;
const RETRY_DELAY: Duration = Duration::from_millis(50);
pub(super) enum Request {
    Keys(KeyRead),
    Scan(ScanRead),
    Records { from_offset: u64, limits: RecordLimits, result: Option<RecordCollector> },
    Entries { first_index: LogIndex, max_bytes: usize, result: Option<Vec<Entry>> },
}

struct PendingRead {
    read_id: ReadId,
    group_id: GroupId,
    request: Request,
    /// The creation of the read, or the end of its last wait for a repair.
    started_at: MonotonicTime,
    /// The replica that the latest job read.
    incarnation: WriteSequence,
    is_repeated: bool,
    retry_count: u32,
    failure: Option<StorageError>,
}

/// The reads of one class.
#[derive(Default)]
struct JobQueue {
    running_count: usize,
    /// Reads that wait for a job, with the layout that they were evaluated against.
    waiting: VecDeque<(PendingRead, Arc<Layout>)>,
}

impl JobQueue {
    fn take_next_read(&mut self, max_running_count: usize) -> Option<(PendingRead, Arc<Layout>)> {
        if self.running_count >= max_running_count {
            return None;
        }
        self.waiting.pop_front().inspect(|_| self.running_count += 1)
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    last_read_id: u64,
    pending_count: usize,
    lookups: JobQueue,
    other_reads: JobQueue,
    /// Reads that are evaluated at the next `poll_event`.
    ready: VecDeque<PendingRead>,
    delayed: Vec<PendingRead>,
    /// Pages of scans that have not started. They hold no data.
    waiting_scans: VecDeque<PendingRead>,
    active_scan_count: usize,
    pub retry_timer: Timer,
}

impl ReadQueue {
    pub fn has_results(&self) -> bool {
        !self.ready.is_empty()
    }

    fn get_job_queue(&mut self, class: JobClass) -> &mut JobQueue {
        if class == JobClass::Lookup { &mut self.lookups } else { &mut self.other_reads }
    }

    fn activate_scans(&mut self) {
        while self.active_scan_count < MAX_ACTIVE_SCAN_COUNT
            && let Some(read) = self.waiting_scans.pop_front()
        {
            self.active_scan_count += 1;
            self.ready.push_back(read);
        }
    }
}

impl Storage {
    /// Appends entries from `first_index` to `entries`: at least one if any exists, then up to `max_bytes` of payload.
    /// Returns a read_id instead if `first_index` is on disk. Fails below [`crate::GroupLog::get_first_sendable_index`].
    pub fn read_entries(
        &mut self,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
        entries: &mut Vec<Entry>,
    ) -> Result<Lookup<()>, StorageError> {
        if self.read_memory_entries(group_id, first_index, max_bytes, entries)? {
            return Ok(Lookup::Ready(()));
        }
        self.hold_compaction(group_id);
        self.defer_read(group_id, Request::Entries { first_index, max_bytes, result: None })
    }

    /// Returns applied records from `from_offset`, which must be between the start offset and the next offset.
    pub fn read_records(
        &mut self,
        group_id: GroupId,
        from_offset: u64,
        limits: impl Into<RecordLimits>,
    ) -> Result<Lookup<RecordPage>, StorageError> {
        let limits = limits.into();
        match self.read_memory_records(group_id, from_offset, limits)? {
            Some(records) => Ok(Lookup::Ready(records)),
            None => self.defer_read(group_id, Request::Records { from_offset, limits, result: None }),
        }
    }

    /// Drops the reads that wait for a thread and meet `is_cancelled`, and returns their IDs. They get no event.
    pub fn cancel_waiting_reads(&mut self, is_cancelled: impl Fn(ReadId) -> bool) -> Vec<ReadId> {
        let mut read_ids = Vec::new();
        let mut keep_read = |read: &PendingRead| {
            let is_kept = !is_cancelled(read.read_id);
            read_ids.extend((!is_kept).then_some(read.read_id));
            is_kept
        };
        let reads = &mut self.reads;
        reads.waiting_scans.retain(&mut keep_read);
        for queue in [&mut reads.lookups, &mut reads.other_reads] {
            // A scan in this queue is active, and runs to the end of its page.
            queue.waiting.retain(|(read, _)| matches!(read.request, Request::Scan(_)) || keep_read(read));
        }
        reads.pending_count -= read_ids.len();
        read_ids
    }

    fn read_memory_entries(
        &self,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
        entries: &mut Vec<Entry>,
    ) -> Result<bool, StorageError> {
        let log = self.replicas.get_log(group_id)?;
        log.check_index(first_index, log.get_first_sendable_index(), log.get_last_index().get_next())?;
        let is_in_memory = first_index > log.get_checkpoint_index();
        if is_in_memory {
            let mut collector = EntryCollector::new(entries, max_bytes);
            let _ = log
                .memtable
                .get_entries_after(first_index.get_previous())
                .try_for_each(|entry| collector.push_entry(entry));
        }
        Ok(is_in_memory)
    }

    fn read_memory_records(
        &self,
        group_id: GroupId,
        offset: u64,
        limits: RecordLimits,
    ) -> Result<Option<RecordPage>, StorageError> {
        let log = self.replicas.get_log(group_id)?;
        let (start_offset, end_offset) = (log.get_readable_offset(offset), log.get_state().get_next_offset());
        if !(start_offset..=end_offset).contains(&offset) {
            return Err(StorageError::OffsetOutOfRange { group_id, offset, start_offset, end_offset });
        }
        let mut collector = RecordCollector::new(offset, limits);
        Ok(log.collect_records(&mut collector).then_some(collector.records))
    }

    pub(super) fn defer_read<T>(&mut self, group_id: GroupId, request: Request) -> Result<Lookup<T>, StorageError> {
        let read = self.create_pending_read(group_id, request)?;
        let read_id = read.read_id;
        self.queue_disk_read(read);
        Ok(Lookup::Pending(read_id))
    }

    pub(super) fn defer_scan(&mut self, group_id: GroupId, request: Request) -> Result<ReadId, StorageError> {
        if self.reads.waiting_scans.len() >= MAX_WAITING_SCAN_COUNT {
            return Err(StorageError::TooManyScans(MAX_WAITING_SCAN_COUNT));
        }
        let read = self.create_pending_read(group_id, request)?;
        let read_id = read.read_id;
        self.reads.waiting_scans.push_back(read);
        self.reads.activate_scans();
        Ok(read_id)
    }

    fn create_pending_read(&mut self, group_id: GroupId, request: Request) -> Result<PendingRead, StorageError> {
        if self.reads.pending_count >= MAX_PENDING_READ_COUNT {
            return Err(StorageError::TooManyReads(MAX_PENDING_READ_COUNT));
        }
        let oldest_lookup = self.reads.lookups.waiting.front().filter(|_| matches!(request, Request::Keys(_)));
        if oldest_lookup.is_some_and(|(read, _)| self.now.duration_since(read.started_at) > MAX_LOOKUP_DELAY) {
            return Err(StorageError::SlowLookups(MAX_LOOKUP_DELAY));
        }
        self.reads.pending_count += 1;
        self.reads.last_read_id += 1;
        Ok(PendingRead {
            read_id: ReadId(self.reads.last_read_id),
            group_id,
            request,
            started_at: self.now,
            incarnation: WriteSequence(0),
            is_repeated: false,
            retry_count: 0,
            failure: None,
        })
    }

    fn queue_disk_read(&mut self, mut read: PendingRead) {
        self.needs_poll = true;
        read.incarnation = self.get_log(read.group_id).map_or(read.incarnation, |log| log.incarnation);
        match self.get_log(read.group_id).map(|log| log.stored.layout.clone()) {
            Some(layout) if layout.is_indexed() || !read.request.needs_key_index() => {
                // A checkpoint voids the results for the keys that it writes. If a repeated read waited behind a queue
                // that is longer than the time between checkpoints, it might never complete.
                let queue = self.reads.get_job_queue(read.request.get_class());
                if std::mem::replace(&mut read.is_repeated, true) {
                    queue.waiting.push_front((read, layout))
                } else {
                    queue.waiting.push_back((read, layout))
                }
            }
            _ => {
                let (group_id, detail) = (read.group_id, "the key index is being rebuilt".to_owned());
                self.delay_read(read, StorageError::Damaged { group_id, detail });
            }
        }
    }

    /// Makes the lookup `read_id`, which the caller has just started, fail on damaged data without waiting for a repair.
    pub fn skip_repair_wait(&mut self, read_id: ReadId) {
        let waiting_read = self.reads.lookups.waiting.back_mut().map(|(read, _)| read);
        let mut latest_reads = waiting_read.into_iter().chain(self.reads.delayed.last_mut());
        if let Some(read) = latest_reads.find(|read| read.read_id == read_id) {
            read.retry_count = MAX_RETRY_COUNT;
        }
    }

    fn delay_read(&mut self, mut read: PendingRead, failure: StorageError) {
        read.retry_count += 1;
        if read.retry_count > MAX_RETRY_COUNT {
            read.failure = Some(failure);
            self.reads.ready.push_back(read);
        } else {
            self.reads.delayed.push(read);
            self.reads.retry_timer.ensure_started(RETRY_DELAY);
        }
    }

    pub(super) fn poll_reads(&mut self) {
        if self.reads.retry_timer.poll_expiry(self.now) {
            let reads = self.reads.delayed.drain(..);
            self.reads.ready.extend(reads.map(|read| PendingRead { started_at: self.now, ..read }));
        }
        self.start_read_jobs(JobClass::Lookup, LOOKUP_THREAD_COUNT);
        self.start_read_jobs(JobClass::Read, MAX_RUNNING_READ_COUNT);
    }

    fn start_read_jobs(&mut self, class: JobClass, max_running_count: usize) {
        while let Some((mut read, layout)) = self.reads.get_job_queue(class).take_next_read(max_running_count) {
            self.counters.disk_reads += 1;
            let run = move |disk: &Disk| {
                let result = read.request.read_disk(disk, &layout);
                (read, layout, result)
            };
            self.start_job(class, "read segments", run, |storage, (read, layout, result)| {
                storage.finish_disk_read(read, &layout, result)
            });
        }
    }

    fn finish_disk_read(&mut self, mut read: PendingRead, layout: &Arc<Layout>, result: Result<(), ReadFailure>) {
        self.reads.get_job_queue(read.request.get_class()).running_count -= 1;
        let group_id = read.group_id;
        // With another layout, a failure may only mean that a replaced file has been deleted.
        let is_current = self.get_log(group_id).is_some_and(|log| Arc::ptr_eq(&log.stored.layout, layout));
        match result {
            Err(ReadFailure::Unreadable(error)) if is_current => {
                self.report_read_error(group_id, &error);
                let failure = match error.kind {
                    ReadErrorKind::Transient => StorageError::ResourceExhausted { group_id, detail: error.to_string() },
                    _ => StorageError::Damaged { group_id, detail: error.to_string() },
                };
                self.delay_read(read, failure);
            }
            Err(ReadFailure::Lost(LostOffsets(offsets))) if is_current => {
                let failure = StorageError::Lost { group_id, offsets };
                if self.is_damaged(group_id) {
                    self.delay_read(read, failure);
                } else {
                    read.failure = Some(failure);
                    self.reads.ready.push_back(read);
                }
            }
            _ => self.reads.ready.push_back(read),
        }
    }

    pub(super) fn poll_read_event(&mut self) -> Option<Event> {
        while let Some(mut read) = self.reads.ready.pop_front() {
            if let Some(event) = self.evaluate_read(&mut read) {
                self.reads.pending_count -= 1;
                return Some(event);
            }
            self.queue_disk_read(read);
        }
        None
    }

    /// Returns the event of `read`, or `None` if it needs the disk.
    fn evaluate_read(&mut self, read: &mut PendingRead) -> Option<Event> {
        let (read_id, group_id) = (read.read_id, read.group_id);
        let status = read.failure.take().map_or_else(|| self.replicas.get_log(group_id).map(drop), Err);
        let is_same_replica = self.get_log(group_id).is_some_and(|log| log.incarnation == read.incarnation);
        match &mut read.request {
            Request::Keys(keys) => {
                let result = status.and_then(|()| self.read_memory_keys(group_id, keys)).transpose()?;
                Some(keys.create_event(read_id, result))
            }
            Request::Scan(scan) => {
                let result = status.and_then(|()| self.advance_scan(group_id, scan, is_same_replica)).transpose()?;
                self.reads.active_scan_count -= 1;
                self.reads.activate_scans();
                Some(Event::KeysScanned { read_id, result })
            }
            Request::Records { from_offset, limits, result } => {
                let result = status.and_then(|()| match result.take().filter(|_| is_same_replica) {
                    Some(mut collector) => {
                        self.replicas.get_log(group_id)?.collect_records(&mut collector);
                        Ok(Some(collector.records))
                    }
                    None => self.read_memory_records(group_id, *from_offset, *limits),
                });
                Some(Event::RecordsRead { read_id, result: result.transpose()? })
            }
            Request::Entries { first_index, max_bytes, result } => {
                result.take_if(|_| !is_same_replica);
                let is_read = result.is_some();
                let mut entries = result.take().unwrap_or_default();
                let result = status.and_then(|()| {
                    Ok(is_read || self.read_memory_entries(group_id, *first_index, *max_bytes, &mut entries)?)
                });
                Some(Event::EntriesRead {
                    read_id,
                    result: result.map(|is_read| is_read.then_some(entries)).transpose()?,
                })
            }
        }
    }
}

impl GroupLog {
    /// Returns the lowest offset from which every record can be read, as far as it matters to a read at `offset`.
    pub(super) fn get_readable_offset(&self, offset: u64) -> u64 {
        let start_offset = self.get_state().get_start_offset();
        if offset < self.memtable.get_start().offset {
            start_offset.max(self.get_compacted_offset())
        } else {
            start_offset
        }
    }
}

impl Request {
    fn get_class(&self) -> JobClass {
        if matches!(self, Self::Keys(_)) { JobClass::Lookup } else { JobClass::Read }
    }

    fn needs_key_index(&self) -> bool {
        match self {
            Self::Keys(_) => true,
            Self::Scan(read) => read.needs_key_index(),
            Self::Records { .. } | Self::Entries { .. } => false,
        }
    }

    fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadFailure> {
        match self {
            Self::Keys(read) => read.read_disk(disk, layout)?,
            Self::Scan(read) => read.read_disk(disk, layout)?,
            Self::Records { from_offset, limits, result } => {
                let mut collector = RecordCollector::new(*from_offset, *limits);
                layout.read_records(disk, &mut collector)?;
                *result = Some(collector);
            }
            Self::Entries { first_index, max_bytes, result } => {
                *result = Some(layout.read_entries(disk, *first_index, *max_bytes)?)
            }
        }
        Ok(())
    }
}
