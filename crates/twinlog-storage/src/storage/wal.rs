//! Group commit: the WAL is flushed at once when it is idle, and writes that arrive meanwhile form the next batch.
//! Only deferrable writes wait for a later one ([`FlushDeferral`]).

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use twinlog_consensus::{Entry, GroupId, MonotonicTime};

use super::RETRY_DELAY;
use super::context::Context;
use super::flush_deferral::FlushDeferral;
use super::scheduler::IoClass;
use super::timers::Timer;
use crate::disk::Disk;
use crate::disk::manifest::StoredReplica;
use crate::disk::pacing::PacedDisk;
use crate::file_system::is_disk_full_error;
use crate::recovery::RecoveredDirectory;
use crate::wal::format::WalRecord;
use crate::wal::format_file_name;
use crate::wal::sectors::FileEncoding;
use crate::wal::writer::{Batch, FlushError, WalFile, WalFileInfo, WalWriter};
use crate::{ClusterVersion, Event, JobClass, PAGE_BYTES, StorageError, WriteSequence};

/// After this long without a write, an empty frame marks the last one as complete. Without it,
/// a lost sector of that frame would look like a torn write after a reboot.
const IDLE_FRAME_DELAY: Duration = Duration::from_secs(1);
/// A WAL file is small if its formatting takes at most this many steps.
const MAX_SMALL_FILE_STEP_COUNT: u64 = 4;
/// A batch buffer that has grown beyond this is not reused.
const MAX_RETAINED_BUFFER_BYTES: usize = 4 << 20;
/// The most that a record takes in a WAL file, as a multiple of its size. Striped files have only large flushes.
const MAX_COPY_COUNT: u64 = 2;
/// Each flush moves the mean size by this fraction of its difference to it.
const FLUSH_SMOOTHING_DIVISOR: u64 = 16;

pub(super) enum WalCompletion {
    /// `result` has the bytes written and the duration of the flush.
    Flushed {
        writer: WalWriter,
        spare_records: Vec<u8>,
        result: Result<(u64, Duration), FlushError>,
    },
    FileDeleted {
        file_number: u64,
        result: io::Result<()>,
    },
    FilePrepared {
        inherited: Option<WalFileInfo>,
        result: io::Result<WalFile>,
    },
}

pub(super) struct Wal {
    /// The records that wait for the next flush.
    records: Vec<u8>,
    spare_records: Vec<u8>,
    pub deferral: FlushDeferral,
    last_sequence: WriteSequence,
    /// The last write that is in a flush or is durable.
    submitted_sequence: WriteSequence,
    durable_sequence: WriteSequence,
    /// `None` while a job has it.
    writer: Option<WalWriter>,
    /// The start time and the size of the batch that is being flushed.
    flush: Option<(MonotonicTime, u64)>,
    /// The start time of a flush that has ended since the last poll.
    finished_flush_start_time: Option<MonotonicTime>,
    /// True from a write that found the disk full until that write succeeds.
    is_waiting_for_space: bool,
    last_empty_sequence: WriteSequence,

    current_file: WalFileInfo,
    /// The files before the current one, in ascending order.
    full_files: VecDeque<WalFileInfo>,
    /// Files after the current one that were prepared by an earlier process.
    inherited_files: VecDeque<WalFileInfo>,
    prepared_file: Option<WalFile>,
    is_preparing: bool,
    recreated_file_count: u64,
    is_switch_requested: bool,
    /// The highest number of a file that was found missing or too short while recovery needed it.
    lost_file_number: Option<u64>,
    /// The file in which the durable manifest lets recovery start. Earlier ones can be recycled.
    first_needed_file_number: u64,
    /// The bytes of all records of this process, and an estimate for those that it recovered.
    logged_bytes: u64,
    /// A moving average, which selects the encoding of the next file.
    mean_flush_bytes: u64,
}

impl Wal {
    pub fn new(writer: WalWriter, directory: &RecoveredDirectory) -> Self {
        let (current_file, files) = (writer.get_file_info(), directory.wal_files.iter().copied());
        let first_needed_file_number = directory.wal_start.file_number;
        let needed_files = files.clone().filter(|file| file.number >= first_needed_file_number);
        let logged_bytes = needed_files.map(|file| file.size / file.encoding.get_copy_count()).sum::<u64>() / 2;
        Self {
            records: Vec::new(),
            spare_records: Vec::new(),
            deferral: FlushDeferral::default(),
            last_sequence: directory.last_sequence,
            submitted_sequence: directory.last_sequence,
            durable_sequence: directory.last_sequence,
            flush: None,
            finished_flush_start_time: None,
            is_waiting_for_space: false,
            last_empty_sequence: directory.last_sequence,
            current_file,
            writer: Some(writer),
            full_files: files.clone().filter(|file| file.number < current_file.number).collect(),
            inherited_files: files.filter(|file| file.number > current_file.number).collect(),
            prepared_file: None,
            is_preparing: false,
            recreated_file_count: 0,
            is_switch_requested: false,
            lost_file_number: None,
            first_needed_file_number,
            logged_bytes,
            mean_flush_bytes: 0,
        }
    }

    pub fn get_next_sequence(&self) -> WriteSequence {
        WriteSequence(self.last_sequence.0 + 1)
    }

    pub fn get_logged_bytes(&self) -> u64 {
        self.logged_bytes
    }

    /// Returns the space that records of `byte_count` bytes take in the WAL, and again in a segment.
    pub fn estimate_disk_bytes(&self, byte_count: u64) -> u64 {
        (MAX_COPY_COUNT + 1) * byte_count
    }

    pub fn is_waiting_for_space(&self) -> bool {
        self.is_waiting_for_space
    }

    /// Lets the files before `first_needed_file_number` be recycled.
    pub fn release_files(&mut self, first_needed_file_number: u64) {
        self.first_needed_file_number = first_needed_file_number;
    }

    pub fn get_unflushed_bytes(&self) -> u64 {
        self.records.len() as u64 + self.flush.map_or(0, |(_, byte_count)| byte_count)
    }

    /// Like [`Self::get_unflushed_bytes`], with all copies.
    pub fn count_unflushed_file_bytes(&self) -> u64 {
        MAX_COPY_COUNT * self.get_unflushed_bytes()
    }

    /// Returns a file that no later write precedes.
    pub fn get_current_file_number(&self) -> u64 {
        self.current_file.number
    }

    /// Returns the size of all WAL files.
    pub fn get_file_bytes(&self) -> u64 {
        self.iterate_files().map(|file| file.size).sum()
    }

    /// Returns the size of the files that a checkpoint frees if recovery then starts in `file_number`.
    pub fn count_bytes_before(&self, file_number: u64) -> u64 {
        self.iterate_files().filter(|file| file.number < file_number).map(|file| file.size).sum()
    }

    /// Like [`Self::count_bytes_before`], without the files that stay for reuse, or for archived or detached entries.
    pub fn count_deletable_bytes(&self, context: &Context, file_number: u64) -> u64 {
        if context.replicas.has_wal_ranges() {
            return 0;
        }
        self.count_bytes_before(file_number).saturating_sub(get_max_spare_size(context))
    }

    /// Iterates over the files that exist, as far as is known.
    pub fn iterate_files(&self) -> impl Iterator<Item = WalFileInfo> {
        let prepared = self.prepared_file.iter().map(|file| &file.info);
        let files = self.full_files.iter().chain([&self.current_file]).chain(prepared).chain(&self.inherited_files);
        files.copied()
    }

    /// Returns how often a file was deleted to be created anew. That outdates an earlier result of [`Self::iterate_files`].
    pub fn get_recreated_file_count(&self) -> u64 {
        self.recreated_file_count
    }

    fn is_current_file_lost(&self) -> bool {
        self.lost_file_number == Some(self.current_file.number)
    }
}

impl Wal {
    pub fn get_last_sequence(&self) -> WriteSequence {
        self.last_sequence
    }

    pub fn get_durable_sequence(&self) -> WriteSequence {
        self.durable_sequence
    }

    pub fn get_flush_start_time(&self) -> Option<MonotonicTime> {
        self.flush.map(|(start_time, _)| start_time)
    }

    pub fn write_record(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        record: &WalRecord<&[Entry]>,
    ) -> WriteSequence {
        let previous_length = self.records.len();
        record.encode(group_id, &mut self.records);
        let byte_count = (self.records.len() - previous_length) as u64;
        self.logged_bytes += byte_count;
        context.space.record_consumption(self.estimate_disk_bytes(byte_count));
        context.timers.request_poll();
        self.deferral.record_write();
        self.last_sequence = self.get_next_sequence();
        self.last_sequence
    }

    /// Returns whether writes since the last checkpoint are only in memory, because their file is missing or too short.
    pub fn is_wal_corrupt(&self) -> bool {
        self.lost_file_number >= Some(self.first_needed_file_number)
    }

    /// Stops using a file that is missing or too short. Memory has all that it held, so a checkpoint replaces it.
    pub fn replace_wal_file(&mut self, context: &mut Context, number: u64) {
        // The file may have been recycled since it was checked.
        if self.iterate_files().all(|file| file.number != number) {
            return;
        }
        if number > self.current_file.number {
            // The numbers must stay consecutive, so the later files are prepared again too.
            self.prepared_file.take_if(|file| file.info.number == number);
            self.inherited_files.retain(|file| file.number < number);
            return;
        }
        self.full_files.retain(|file| file.number != number);
        if number >= self.first_needed_file_number && self.lost_file_number < Some(number) {
            tracing::error!(number, "a WAL file is missing or too short, and a checkpoint replaces it");
            self.lost_file_number = Some(number);
            if self.is_current_file_lost() {
                // A process prepares no file before its first flush.
                self.write_record(context, GroupId(0), &WalRecord::Empty);
            } else {
                context.request_checkpoint();
            }
            for group_id in context.replicas.list_group_ids() {
                context.events.push_back(Event::RepairNeeded { group_id });
            }
        }
    }

    /// `lacks_space` keeps new files small.
    pub fn start_due_jobs(&mut self, context: &mut Context, lacks_space: bool, is_checkpoint_running: bool) {
        if let Some(start_time) = self.finished_flush_start_time.take() {
            context.jobs.record_flush(context.timers.get_time().duration_since(start_time));
        }
        if context.timers.has_expired(Timer::IdleFrame) && self.records.is_empty() {
            self.last_empty_sequence = self.write_record(context, GroupId(0), &WalRecord::Empty);
        }
        if self.is_current_file_lost() {
            self.request_file_switch(context);
        }
        let has_work = self.poll_flush_deadline(context) || self.is_waiting_for_space;
        if !context.timers.is_running(Timer::FlushRetry)
            && let Some(writer) = self.writer.take_if(|_| has_work)
        {
            self.start_flush(context, writer, lacks_space);
        }
        if !context.timers.is_running(Timer::WalPreparationRetry)
            && context.counters.wal_flushes > 0
            && self.prepared_file.is_none()
            && !self.is_preparing
        {
            self.start_file_preparation(context, lacks_space);
        }
        if context.requests.take_wal_cleanup() || context.space.is_full() {
            self.delete_unused_wal_files(context, is_checkpoint_running);
        }
    }

    /// Returns whether the records need a flush now, and otherwise starts the timer for theirs.
    fn poll_flush_deadline(&mut self, context: &mut Context) -> bool {
        let now = context.timers.get_time();
        let Some(deadline) = self.deferral.poll_flush_deadline(now) else { return false };
        if deadline <= now {
            context.timers.cancel_timer(Timer::DeferredFlush);
        } else if !context.timers.is_running(Timer::DeferredFlush) {
            context.timers.set_deadline(Timer::DeferredFlush, deadline);
        }
        deadline <= now
    }

    /// Returns whether the files that wait for a checkpoint take more space than the disk has left.
    pub fn exceeds_usable_space(&self, context: &Context) -> bool {
        let waiting_files = self.full_files.iter().filter(|file| file.number >= self.first_needed_file_number);
        waiting_files.map(|file| file.size).sum::<u64>() > context.space.get_usable_bytes().max(0).unsigned_abs()
    }

    /// Returns the encoding for a file that starts with a flush of `byte_count` bytes. A striped flush starts at a page, so
    /// small ones would fill the file with padding.
    fn select_encoding(&mut self, context: &Context, byte_count: u64, is_space_short: bool) -> FileEncoding {
        let Some(min_bytes) = context.disk.config.min_striped_flush_bytes else { return FileEncoding::Mirrored };
        // A single large flush says little about the next ones.
        let total_bytes = self.mean_flush_bytes * (FLUSH_SMOOTHING_DIVISOR - 1) + byte_count.min(4 * min_bytes);
        self.mean_flush_bytes = total_bytes / FLUSH_SMOOTHING_DIVISOR;
        let is_striped =
            self.mean_flush_bytes >= min_bytes && !is_space_short && context.get_format_version() >= ClusterVersion::V7;
        if is_striped { FileEncoding::Striped } else { FileEncoding::Mirrored }
    }

    fn start_flush(&mut self, context: &mut Context, mut writer: WalWriter, lacks_space: bool) {
        context.timers.cancel_timer(Timer::IdleFrame);
        // While the disk is full, the writer still has its frame.
        let mut batch = (!self.is_waiting_for_space).then(|| Batch {
            records: std::mem::replace(&mut self.records, std::mem::take(&mut self.spare_records)),
            first_sequence: WriteSequence(self.submitted_sequence.0 + 1),
            last_sequence: self.last_sequence,
        });
        if let Some(batch) = &batch {
            self.submitted_sequence = batch.last_sequence;
            self.deferral.record_flush_start();
            self.flush = Some((context.timers.get_time(), batch.records.len() as u64));
            // Without a prepared file the current one grows, which is slower but does not stall.
            let is_lost = self.is_current_file_lost();
            // Without a prepared file, the padding of small striped flushes would take the space that a trim needs.
            let is_space_short =
                lacks_space || context.space.get_usable_bytes() < context.disk.config.min_free_disk_bytes.cast_signed();
            let encoding = self.select_encoding(context, batch.records.len() as u64, is_space_short);
            writer.set_encoding(encoding);
            let current_encoding = writer.get_file_info().encoding;
            let is_outdated = !current_encoding.has_redundancy();
            let needs_file = std::mem::take(&mut self.is_switch_requested)
                || !writer.has_space(batch)
                || is_outdated
                || (is_space_short && current_encoding == FileEncoding::Striped);
            if let Some(file) = self.prepared_file.take_if(|_| needs_file) {
                if !is_lost {
                    self.full_files.push_back(writer.get_file_info());
                }
                self.current_file = file.info;
                writer.switch_file(file, self.durable_sequence, is_lost);
                writer.set_encoding(encoding);
                // The later entries depend on those that have only one copy.
                if is_lost || is_outdated {
                    context.request_checkpoint();
                }
            }
            if writer.get_file_info().encoding == FileEncoding::Striped {
                // The records count with two copies, but a small striped flush takes two pages.
                let record_bytes = batch.records.len() as u64;
                let file_bytes = FileEncoding::Striped.compute_write_bytes(record_bytes);
                context.space.record_consumption(file_bytes.saturating_sub(MAX_COPY_COUNT * record_bytes));
            }
        }
        let flush = move |disk: &Disk| {
            if let Some(batch) = &mut batch {
                writer.append_frame(batch);
            }
            let start_time = Instant::now();
            let result = writer.flush(disk).map(|byte_count| (byte_count, start_time.elapsed()));
            let records = batch.map(|batch| batch.records);
            let mut spare_records =
                records.filter(|records| records.capacity() <= MAX_RETAINED_BUFFER_BYTES).unwrap_or_default();
            spare_records.clear();
            WalCompletion::Flushed { writer, spare_records, result }
        };
        context.jobs.start_job(JobClass::Wal, "flush WAL", flush);
    }

    pub fn complete_job(&mut self, context: &mut Context, completion: WalCompletion) {
        match completion {
            WalCompletion::Flushed { writer, spare_records, result } => {
                self.spare_records = spare_records;
                self.finish_flush(context, writer, result);
            }
            WalCompletion::FileDeleted { file_number, result } => {
                self.is_preparing &= file_number < self.current_file.number;
                context.space.request_check();
                if let Err(error) = result {
                    context.report_write_error("the deletion of a WAL file", &error);
                }
            }
            WalCompletion::FilePrepared { inherited, result } => {
                self.is_preparing = false;
                match result {
                    Ok(file) => self.prepared_file = Some(file),
                    Err(error) => {
                        inherited.into_iter().for_each(|file| self.inherited_files.push_front(file));
                        context.timers.ensure_started(Timer::WalPreparationRetry, RETRY_DELAY);
                        context.report_write_error("the preparation of a WAL file", &error);
                        // No checkpoint frees the current file before the WAL has left it.
                        if is_disk_full_error(&error) && context.replicas.get_memtable_bytes() == 0 {
                            context.space.release_reserve(get_file_size_limits(context).0, self.current_file.size);
                        }
                    }
                }
            }
        }
    }

    fn finish_flush(&mut self, context: &mut Context, writer: WalWriter, result: Result<(u64, Duration), FlushError>) {
        self.is_waiting_for_space = matches!(result, Err(FlushError::DiskFull));
        match result {
            Ok((byte_count, duration)) => {
                context.counters.last_flush_duration = duration;
                self.durable_sequence = self.submitted_sequence;
                self.finished_flush_start_time = self.flush.take().map(|(start_time, _)| start_time);
                context.counters.wal_flushes += 1;
                context.counters.wal_written_bytes += byte_count;
                context.events.push_back(Event::Durable(self.durable_sequence));
                if self.last_empty_sequence != self.durable_sequence {
                    context.timers.ensure_started(Timer::IdleFrame, IDLE_FRAME_DELAY);
                }
            }
            Err(FlushError::DiskFull) => context.timers.ensure_started(Timer::FlushRetry, RETRY_DELAY),
            // Dropping the writer guarantees that nothing is flushed again.
            Err(FlushError::Fatal(error)) => return context.stop_after_failure("a flush of the WAL", &error),
        }
        if !self.is_waiting_for_space {
            // Otherwise the size would include a frame that is not written.
            self.current_file = writer.get_file_info();
        }
        let buffered_bytes = writer.count_buffered_bytes();
        self.writer = Some(writer);
        if self.is_waiting_for_space {
            context.report_full_disk();
            // A trim is logged behind these writes.
            let needed_bytes = buffered_bytes + MAX_COPY_COUNT * self.records.len() as u64;
            // The release adds two pages for the padding, which `buffered_bytes` includes.
            let peak_bytes = needed_bytes.saturating_sub(2 * PAGE_BYTES as u64).max(self.get_unflushed_bytes());
            context.space.release_reserve(peak_bytes, u64::MAX);
        }
    }

    /// Causes a flush that leaves the current file, if the next one is prepared.
    fn request_file_switch(&mut self, context: &mut Context) {
        self.is_switch_requested = self.prepared_file.is_some();
        if self.is_switch_requested && self.records.is_empty() {
            self.write_record(context, GroupId(0), &WalRecord::Empty);
        }
    }

    /// Deletes the files that recovery no longer needs, except for a small one to reuse, and lets a checkpoint free the
    /// others. If that ends a full disk, only two files of the smallest size stay.
    fn delete_unused_wal_files(&mut self, context: &mut Context, is_checkpoint_running: bool) {
        let first_needed_number = self.first_needed_file_number;
        let (min_size, max_size) = get_file_size_limits(context);
        // Without replicas, no trim can end a full disk instead.
        let needs_all_space = context.space.is_full_by_at_most(self.get_file_bytes().saturating_sub(2 * min_size));
        let (max_size, max_spare_size) =
            if needs_all_space { (min_size, min_size) } else { (max_size, get_max_spare_size(context)) };
        let is_unused = |file: &WalFileInfo| file.number < first_needed_number;
        loop {
            let has_spare = needs_all_space || self.full_files.get(1).is_some_and(is_unused);
            match self.full_files.pop_front_if(|file| is_unused(file) && (has_spare || file.size > max_spare_size)) {
                Some(file) => delete_wal_file(context, file),
                None => break,
            }
        }
        // The WAL must leave a striped file first, because another program may take the space of the deleted one.
        let must_switch = context.space.is_full() && self.current_file.encoding == FileEncoding::Striped;
        let may_delete = self.inherited_files.is_empty() && !must_switch;
        if let Some(file) = self.prepared_file.take_if(|file| may_delete && file.info.size > max_spare_size) {
            // A small file of the same name is prepared after the deletion.
            self.is_preparing = true;
            self.recreated_file_count += 1;
            delete_wal_file(context, file.info);
        }
        // The current file can grow to any size during a burst.
        if must_switch || self.current_file.size > max_size {
            self.request_file_switch(context);
        }
        if self.full_files.back().is_some_and(|file| !is_unused(file))
            && !is_checkpoint_running
            && !context.requests.is_checkpoint_requested()
        {
            context.request_checkpoint();
        }
    }

    /// Prepares the next file. Files grow with the WAL, so that a node with little load stays small.
    fn start_file_preparation(&mut self, context: &mut Context, lacks_space: bool) {
        let number = self.current_file.number + 1;
        let (min_size, max_size) = get_file_size_limits(context);
        let size = if lacks_space { min_size } else { (self.get_file_bytes() / 2).clamp(min_size, max_size) };
        let inherited = self.inherited_files.pop_front();
        // Small files are kept too: deleting a file delays flushes.
        let unused_count = self.full_files.partition_point(|file| file.number < self.first_needed_file_number);
        let position =
            self.full_files.range(..unused_count).position(|file| file.size >= size / 2 && inherited.is_none());
        let recycled = position.and_then(|position| self.full_files.remove(position));
        self.is_preparing = true;
        let prepare = move |disk: PacedDisk| async move {
            let file_system = &*disk.file_system;
            let file = match (inherited, recycled) {
                (Some(file), _) => WalFile::inherit(&disk, file, min_size).await,
                (None, Some(file)) => WalFile::recycle(file_system, file, number),
                (None, None) => WalFile::create(&disk, number, size).await,
            };
            let result = async { file?.format_sectors(&disk, 0).await }.await;
            WalCompletion::FilePrepared { inherited, result }
        };
        // Only a busy node has large files, and those would take most of the rate that its checkpoints need.
        let is_large = size > MAX_SMALL_FILE_STEP_COUNT * context.disk.config.step_bytes;
        let class = if is_large { IoClass::WalFile } else { IoClass::Checkpoint };
        context.jobs.start_paced_job(class, "prepare WAL file", prepare);
    }

    /// Inserts and logs `replica`, once for each sequence up to that of its checkpoint.
    /// A replay applies the first intact copy.
    pub fn replace_replica(
        &mut self,
        context: &mut Context,
        replica: StoredReplica,
    ) -> Result<WriteSequence, StorageError> {
        let (group_id, index) = (replica.group_id, replica.layout.last_index);
        context.replicas.insert_replica(replica.clone()).map_err(|error| StorageError::InvalidEntry {
            group_id,
            index,
            error,
        })?;
        let (sequence, record) = (replica.checkpoint.sequence, WalRecord::Replace(replica));
        while self.write_record(context, group_id, &record) < sequence {}
        Ok(sequence)
    }
}

/// Returns the sizes of the smallest and the largest new file, with all copies.
fn get_file_size_limits(context: &Context) -> (u64, u64) {
    let (encoding, config) = (FileEncoding::Mirrored, &context.disk.config);
    (encoding.compute_file_size(config.min_wal_file_bytes), encoding.compute_file_size(config.get_max_wal_file_bytes()))
}

/// Returns the size of the largest unused file that a full disk keeps.
fn get_max_spare_size(context: &Context) -> u64 {
    2 * get_file_size_limits(context).0
}

fn delete_wal_file(context: &mut Context, file: WalFileInfo) {
    context.jobs.start_job(JobClass::Background, "delete WAL file", move |disk| WalCompletion::FileDeleted {
        file_number: file.number,
        result: disk.file_system.remove_file(&format_file_name(file.number)),
    });
}
