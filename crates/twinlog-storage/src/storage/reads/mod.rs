//! Reads of entries, records and keys. Each is tried in memory, and otherwise becomes a job.
//!
//! A read whose job has ended is evaluated again when its event is taken, so that it reflects what
//! was applied meanwhile.

mod history;
mod job_queue;
mod keys;
mod scans;
mod time_search;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::{Entry, GroupId, LogIndex, MonotonicTime};
use twinlog_state_machine::KeyHistory;

use self::history::HistoryRead;
use self::keys::{KeyRead, read_memory_keys};
use self::scans::{ScanRead, advance_scan};
use self::time_search::TimeSearch;
use super::context::Context;
use super::repair::RepairManager;
use super::timers::Timer;
use super::trim_limits::HOLD_TICK_COUNT;
use crate::collector::{EntryCollector, RecordCollector};
use crate::disk::layout::Layout;
use crate::disk::layout::losses::LostOffsets;
use crate::disk::{Disk, ReadErrorKind, ReadFailure};
use crate::{
    Event, HistoryQuery, JobClass, Lookup, ReadId, RecordLimits, RecordPage, ReplicaHealth, StartTime, StorageError,
    WriteSequence,
};

const MAX_PENDING_READ_COUNT: usize = 16_384;
/// New lookups are rejected while one has waited this long, so latency is normal soon after an overload.
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(250);
/// Bounds the memory of results that wait for the shard.
const MAX_RUNNING_READ_COUNT: usize = 32;
/// Leaves read threads to the reads of records and entries, and bounds the memory of scans.
const MAX_ACTIVE_SCAN_COUNT: usize = 2;
/// Leaves read threads to the other reads, since a job can take `scan_lookup_duration`.
const MAX_RUNNING_HISTORY_COUNT: usize = 2;
const MAX_WAITING_SCAN_COUNT: usize = 256;
/// A read of corrupt data waits this many times for a repair or an index rebuild before it fails.
const MAX_RETRY_COUNT: u32 = 40;
const RETRY_DELAY: Duration = Duration::from_millis(50);

enum Request {
    Keys(KeyRead),
    Scan(ScanRead),
    History(Box<HistoryRead>),
    Offset(TimeSearch),
    Records { from_offset: u64, limits: RecordLimits, result: Option<RecordCollector> },
    Entries { query: EntryQuery, result: Option<Vec<Entry>> },
}

#[derive(Clone, Copy)]
struct EntryQuery {
    first_index: LogIndex,
    max_bytes: usize,
    allows_compacted: bool,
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

pub(super) struct ReadCompletion {
    read: PendingRead,
    layout: Arc<Layout>,
    result: Result<(), ReadFailure>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadClass {
    Lookup,
    History,
    Other,
}

/// Each read has the layout that it was evaluated against.
type JobQueue = job_queue::JobQueue<(PendingRead, Arc<Layout>)>;

#[derive(Default)]
pub(super) struct ReadQueue {
    last_read_id: u64,
    pending_count: usize,
    lookups: JobQueue,
    histories: JobQueue,
    other_reads: JobQueue,
    /// Reads that are evaluated at the next `poll_event`.
    ready: VecDeque<PendingRead>,
    delayed: Vec<PendingRead>,
    /// Pages of scans that have not started. They hold no data.
    waiting_scans: VecDeque<PendingRead>,
    active_scan_count: usize,
    /// Set if the node has appended entries during the last page of a scan. Pages are then small, and one runs at a time.
    has_competing_writes: bool,
}

impl ReadQueue {
    pub fn has_results(&self) -> bool {
        !self.ready.is_empty()
    }

    fn get_job_queue(&mut self, class: ReadClass) -> &mut JobQueue {
        match class {
            ReadClass::Lookup => &mut self.lookups,
            ReadClass::History => &mut self.histories,
            ReadClass::Other => &mut self.other_reads,
        }
    }

    fn activate_scans(&mut self) {
        let max_count = if self.has_competing_writes { 1 } else { MAX_ACTIVE_SCAN_COUNT };
        while self.active_scan_count < max_count
            && let Some(mut read) = self.waiting_scans.pop_front()
        {
            if let (Request::Scan(scan), true) = (&mut read.request, self.has_competing_writes) {
                scan.shorten_page();
            }
            self.active_scan_count += 1;
            self.ready.push_back(read);
        }
    }

    pub fn read_entries(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
        entries: &mut Vec<Entry>,
    ) -> Result<Lookup<()>, StorageError> {
        let query = EntryQuery { first_index, max_bytes, allows_compacted: false };
        if read_memory_entries(context, group_id, query, entries)? {
            return Ok(Lookup::Ready(()));
        }
        context.trim_limits.extend_hold(group_id, HOLD_TICK_COUNT);
        self.defer_read(context, group_id, Request::Entries { query, result: None })
    }

    pub fn read_stored_entries(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        first_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Lookup<Vec<Entry>>, StorageError> {
        let (query, mut entries) = (EntryQuery { first_index, max_bytes, allows_compacted: true }, Vec::new());
        if read_memory_entries(context, group_id, query, &mut entries)? {
            return Ok(Lookup::Ready(entries));
        }
        self.defer_read(context, group_id, Request::Entries { query, result: None })
    }

    pub fn read_records(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        from_offset: u64,
        limits: impl Into<RecordLimits>,
    ) -> Result<Lookup<RecordPage>, StorageError> {
        let limits = limits.into();
        match read_memory_records(context, group_id, from_offset, limits)? {
            Some(records) => Ok(Lookup::Ready(records)),
            None => self.defer_read(context, group_id, Request::Records { from_offset, limits, result: None }),
        }
    }

    pub fn read_history(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        query: HistoryQuery,
    ) -> Result<Lookup<KeyHistory>, StorageError> {
        let mut read = HistoryRead::new(query);
        match read.advance_search(context.replicas.get_log_mut(group_id)?, &context.disk.key_hasher) {
            Some(history) => Ok(Lookup::Ready(history)),
            None => self.defer_read(context, group_id, Request::History(read.into())),
        }
    }

    pub fn find_offset_at_time(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        time: StartTime,
    ) -> Result<Lookup<u64>, StorageError> {
        let mut search = TimeSearch::new(time);
        match search.find_offset(context.replicas.get_log(group_id)?) {
            Some(offset) => Ok(Lookup::Ready(offset)),
            None => self.defer_read(context, group_id, Request::Offset(search)),
        }
    }

    pub fn cancel_waiting_reads(&mut self, is_cancelled: impl Fn(ReadId) -> bool) -> Vec<ReadId> {
        let mut read_ids = Vec::new();
        let mut keep_read = |read: &PendingRead| {
            let is_kept = !is_cancelled(read.read_id);
            read_ids.extend((!is_kept).then_some(read.read_id));
            is_kept
        };
        self.waiting_scans.retain(&mut keep_read);
        for queue in [&mut self.lookups, &mut self.histories, &mut self.other_reads] {
            // A scan in this queue is active, and runs to the end of its page.
            queue.waiting.retain(|(read, _)| matches!(read.request, Request::Scan(_)) || keep_read(read));
        }
        self.pending_count -= read_ids.len();
        read_ids
    }

    fn defer_read<T>(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        request: Request,
    ) -> Result<Lookup<T>, StorageError> {
        let read = self.create_pending_read(context, group_id, request)?;
        let read_id = read.read_id;
        self.queue_disk_read(context, read);
        Ok(Lookup::Pending(read_id))
    }

    fn defer_scan(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        request: Request,
    ) -> Result<ReadId, StorageError> {
        if self.waiting_scans.len() >= MAX_WAITING_SCAN_COUNT {
            return Err(StorageError::TooManyScans(MAX_WAITING_SCAN_COUNT));
        }
        let read = self.create_pending_read(context, group_id, request)?;
        let read_id = read.read_id;
        self.waiting_scans.push_back(read);
        self.activate_scans();
        Ok(read_id)
    }

    fn create_pending_read(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        request: Request,
    ) -> Result<PendingRead, StorageError> {
        if self.pending_count >= MAX_PENDING_READ_COUNT {
            return Err(StorageError::TooManyReads(MAX_PENDING_READ_COUNT));
        }
        let oldest_lookup = self.lookups.waiting.front().filter(|_| matches!(request, Request::Keys(_)));
        if oldest_lookup
            .is_some_and(|(read, _)| context.timers.get_time().duration_since(read.started_at) > MAX_LOOKUP_DELAY)
        {
            return Err(StorageError::SlowLookups(MAX_LOOKUP_DELAY));
        }
        self.pending_count += 1;
        self.last_read_id += 1;
        Ok(PendingRead {
            read_id: ReadId(self.last_read_id),
            group_id,
            request,
            started_at: context.timers.get_time(),
            incarnation: WriteSequence(0),
            is_repeated: false,
            retry_count: 0,
            failure: None,
        })
    }

    fn queue_disk_read(&mut self, context: &mut Context, mut read: PendingRead) {
        context.timers.request_poll();
        read.incarnation = context.get_log(read.group_id).map_or(read.incarnation, |log| log.incarnation);
        match context.get_log(read.group_id).map(|log| log.stored.layout.clone()) {
            Some(layout) if layout.is_indexed() || !read.request.needs_key_index() => {
                // A checkpoint voids the results for the keys that it writes. If a repeated read waited behind a queue
                // that is longer than the time between checkpoints, it might never complete.
                let queue = self.get_job_queue(read.request.get_class());
                if std::mem::replace(&mut read.is_repeated, true) {
                    queue.waiting.push_front((read, layout))
                } else {
                    queue.waiting.push_back((read, layout))
                }
            }
            _ => {
                let (group_id, detail) = (read.group_id, "the key index is being rebuilt".to_owned());
                self.delay_read(context, read, StorageError::Damaged { group_id, detail });
            }
        }
    }

    pub fn skip_repair_wait(&mut self, read_id: ReadId) {
        let waiting_read = self.lookups.waiting.back_mut().map(|(read, _)| read);
        let mut latest_reads = waiting_read.into_iter().chain(self.delayed.last_mut());
        if let Some(read) = latest_reads.find(|read| read.read_id == read_id) {
            read.retry_count = MAX_RETRY_COUNT;
        }
    }

    fn delay_read(&mut self, context: &mut Context, mut read: PendingRead, failure: StorageError) {
        read.retry_count += 1;
        if read.retry_count > MAX_RETRY_COUNT {
            read.failure = Some(failure);
            self.ready.push_back(read);
        } else {
            self.delayed.push(read);
            context.timers.ensure_started(Timer::ReadRetry, RETRY_DELAY);
        }
    }

    pub fn start_due_jobs(&mut self, context: &mut Context) {
        let max_lookup_count = self.lookups.take_lookup_limit();
        if self.pending_count == 0 {
            return;
        }
        if context.timers.has_expired(Timer::ReadRetry) {
            let reads = self.delayed.drain(..);
            self.ready.extend(reads.map(|read| PendingRead { started_at: context.timers.get_time(), ..read }));
        }
        self.start_read_jobs(context, ReadClass::Lookup, max_lookup_count);
        self.start_read_jobs(context, ReadClass::Other, MAX_RUNNING_READ_COUNT);
        self.start_read_jobs(context, ReadClass::History, MAX_RUNNING_HISTORY_COUNT);
    }

    fn start_read_jobs(&mut self, context: &mut Context, class: ReadClass, max_running_count: usize) {
        let job_class = if class == ReadClass::Lookup { JobClass::Lookup } else { JobClass::Read };
        while let Some((mut read, layout)) = self.get_job_queue(class).take_next_read(max_running_count) {
            context.counters.disk_reads += 1;
            let run = move |disk: &Disk| {
                let result = read.request.read_disk(disk, &layout);
                ReadCompletion { read, layout, result }
            };
            context.jobs.start_job(job_class, "read segments", run);
        }
    }

    pub fn complete_job(&mut self, context: &mut Context, repair: &RepairManager, completion: ReadCompletion) {
        let ReadCompletion { mut read, layout, result } = completion;
        self.get_job_queue(read.request.get_class()).record_completion();
        let group_id = read.group_id;
        // With another layout, a failure may only mean that a replaced file has been deleted.
        let is_current = context.get_log(group_id).is_some_and(|log| Arc::ptr_eq(&log.stored.layout, &layout));
        match result {
            Err(ReadFailure::Unreadable(error)) if is_current => {
                let failure = match error.kind {
                    ReadErrorKind::Transient => StorageError::ResourceExhausted { group_id, detail: error.to_string() },
                    _ => StorageError::Damaged { group_id, detail: error.to_string() },
                };
                context.requests.report_read_errors(group_id, [error]);
                self.delay_read(context, read, failure);
            }
            Err(ReadFailure::Lost(LostOffsets(offsets))) if is_current => {
                let failure = StorageError::Lost { group_id, offsets };
                if repair.get_health(context, group_id) != ReplicaHealth::Intact {
                    self.delay_read(context, read, failure);
                } else {
                    read.failure = Some(failure);
                    self.ready.push_back(read);
                }
            }
            _ => self.ready.push_back(read),
        }
    }

    pub fn poll_read_event(&mut self, context: &mut Context) -> Option<Event> {
        while let Some(mut read) = self.ready.pop_front() {
            if let Some(event) = self.evaluate_read(context, &mut read) {
                self.pending_count -= 1;
                return Some(event);
            }
            self.queue_disk_read(context, read);
        }
        None
    }

    /// Returns the event of `read`, or `None` if it needs the disk.
    fn evaluate_read(&mut self, context: &mut Context, read: &mut PendingRead) -> Option<Event> {
        let (read_id, group_id) = (read.read_id, read.group_id);
        let status = read.failure.take().map_or_else(|| context.replicas.get_log(group_id).map(drop), Err);
        let is_same_replica = context.get_log(group_id).is_some_and(|log| log.incarnation == read.incarnation);
        match &mut read.request {
            Request::Keys(keys) => {
                let result = status.and_then(|()| read_memory_keys(context, group_id, keys)).transpose()?;
                Some(keys.create_event(read_id, result))
            }
            Request::Scan(scan) => {
                let result =
                    status.and_then(|()| advance_scan(context, group_id, scan, is_same_replica)).transpose()?;
                self.active_scan_count -= 1;
                self.has_competing_writes = context.counters.appended_entries != scan.appended_entry_count;
                self.activate_scans();
                Some(Event::KeysScanned { read_id, result })
            }
            Request::History(history) => {
                if !is_same_replica {
                    history.restart_search();
                }
                let log = status.and_then(|()| context.replicas.get_log_mut(group_id));
                let result = log.map(|log| history.advance_search(log, &context.disk.key_hasher)).transpose()?;
                Some(Event::HistoryRead { read_id, result })
            }
            Request::Offset(search) => {
                if !is_same_replica {
                    search.restart_search();
                }
                let log = status.and_then(|()| context.replicas.get_log(group_id));
                Some(Event::OffsetFound { read_id, result: log.map(|log| search.find_offset(log)).transpose()? })
            }
            Request::Records { from_offset, limits, result } => {
                let result = status.and_then(|()| match result.take().filter(|_| is_same_replica) {
                    Some(mut collector) => {
                        context.replicas.get_log(group_id)?.collect_records(&mut collector);
                        Ok(Some(collector.records))
                    }
                    None => read_memory_records(context, group_id, *from_offset, *limits),
                });
                Some(Event::RecordsRead { read_id, result: result.transpose()? })
            }
            Request::Entries { query, result } => {
                result.take_if(|_| !is_same_replica);
                let is_read = result.is_some();
                let mut entries = result.take().unwrap_or_default();
                let result =
                    status.and_then(|()| Ok(is_read || read_memory_entries(context, group_id, *query, &mut entries)?));
                Some(Event::EntriesRead {
                    read_id,
                    result: result.map(|is_read| is_read.then_some(entries)).transpose()?,
                })
            }
        }
    }
}

fn read_memory_entries(
    context: &Context,
    group_id: GroupId,
    EntryQuery { first_index, max_bytes, allows_compacted }: EntryQuery,
    entries: &mut Vec<Entry>,
) -> Result<bool, StorageError> {
    let log = context.replicas.get_log(group_id)?;
    let min_index = if allows_compacted { LogIndex(1) } else { log.get_first_sendable_index() };
    log.check_index(first_index, min_index, log.get_last_index().get_next())?;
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
    context: &Context,
    group_id: GroupId,
    offset: u64,
    limits: RecordLimits,
) -> Result<Option<RecordPage>, StorageError> {
    let log = context.replicas.get_log(group_id)?;
    let (start_offset, end_offset) = (log.get_readable_offset(offset), log.get_state().get_next_offset());
    if !(start_offset..=end_offset).contains(&offset) {
        return Err(StorageError::OffsetOutOfRange { group_id, offset, start_offset, end_offset });
    }
    let mut collector = RecordCollector::new(offset, limits);
    Ok(log.collect_records(&mut collector).then_some(collector.records))
}

impl Request {
    fn get_class(&self) -> ReadClass {
        match self {
            Self::Keys(_) => ReadClass::Lookup,
            Self::History(_) => ReadClass::History,
            _ => ReadClass::Other,
        }
    }

    fn needs_key_index(&self) -> bool {
        match self {
            Self::Keys(_) => true,
            Self::Scan(read) => read.needs_key_index(),
            Self::History(_) | Self::Offset(_) | Self::Records { .. } | Self::Entries { .. } => false,
        }
    }

    fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadFailure> {
        match self {
            Self::Keys(read) => read.read_disk(disk, layout)?,
            Self::Scan(read) => read.read_disk(disk, layout)?,
            Self::History(read) => read.read_disk(disk, layout)?,
            Self::Offset(search) => search.read_first_offset(disk, layout)?,
            Self::Records { from_offset, limits, result } => {
                let mut collector = RecordCollector::new(*from_offset, *limits);
                layout.read_records(disk, &mut collector)?;
                *result = Some(collector);
            }
            Self::Entries { query, result } => {
                *result = Some(layout.read_entries(disk, query.first_index, query.max_bytes)?)
            }
        }
        Ok(())
    }
}
