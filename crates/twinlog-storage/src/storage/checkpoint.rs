//! Checkpoints move applied entries from memory to segments, after which the WAL can be recycled.
//!
//! Groups are captured and released a few at a time, so that no poll takes long. Each capture has its
//! own sequence, and recovery skips the group's WAL records up to it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use twinlog_consensus::{BootId, Entry, GroupId, LogIndex, MonotonicTime, prefetch_value};
use twinlog_state_machine::{TrimPoint, get_command_bytes};

use super::context::Context;
use super::manifest_writer::ManifestWriter;
use super::scheduler::IoClass;
use super::space::{Reservation, SpaceClass, finish_data_files};
use super::timers::Timer;
use super::wal::Wal;
use super::{RETRY_DELAY, is_disk_full_error};
use crate::codec::get_payload_bytes;
use crate::disk::Disk;
use crate::disk::data_file::DataWriter;
use crate::disk::detached_entries::{Fragment, FragmentLocation};
use crate::disk::layout::{LayoutExtension, LayoutWriter};
use crate::disk::manifest::{Checkpoint, WalStart};
use crate::disk::pacing::PacedDisk;
use crate::disk::trimmed_prefix::TrimmedPrefix;
use crate::memory::Capture;
use crate::memory::memtable::Slot;
use crate::tails::checkpoint::{TailCapture, WrittenTails};
use crate::{JobClass, OpenMode, PAGE_BYTES};

const GROUPS_PER_POLL: usize = 32;
/// Encoding this many bytes of states takes about 0.5 ms. A group with many producers has far more.
const STATE_BYTES_PER_POLL: usize = 128 << 10;
/// About twice the time of the encoding, in which the writes that have waited for it complete.
const PAUSE_PER_STATE_BYTE: Duration = Duration::from_nanos(8);
const PREFETCHED_ENTRY_COUNT: usize = 32;
const RATE_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time that applied entries stay in memory, where retention by age does not see them.
const MAX_DELAY: Duration = Duration::from_secs(600);
/// Each manifest repeats the unapplied entries of the last checkpoint, so with more than this another follows soon.
const MAX_UNAPPLIED_BYTES: u64 = 256 << 10;

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Capturing {
        group_ids: Vec<GroupId>,
        captures: Vec<Capture>,
    },
    Writing,
    Releasing(Vec<(Capture, WrittenCapture)>),
}

pub(super) enum CheckpointCompletion {
    /// The captures have their trimmed prefixes.
    Compacted(Vec<Capture>),
    Written {
        captures: Vec<Capture>,
        reservation: Reservation,
        freed_bytes: u64,
        result: io::Result<(Vec<WrittenCapture>, WrittenTails)>,
    },
}

/// The segments of a capture's trimmed prefix, if it has one, and those of its other entries.
pub(super) struct WrittenCapture {
    compacted: Option<LayoutExtension>,
    uncompacted: LayoutExtension,
}

#[derive(Default)]
pub(super) struct Checkpointer {
    phase: Phase,
    /// True if the delay of the next checkpoint has ended.
    is_due: bool,
    /// Where recovery can start once the current checkpoint is in the manifest.
    wal_start: WalStart,
    /// The logged bytes of the WAL when the last checkpoint started.
    start_bytes: u64,
    /// The time and the logged bytes when the rate of writes was last measured.
    rate_sample: (MonotonicTime, u64),
    /// Varies the threshold, so that nodes on one disk do not checkpoint in step.
    jitter: u64,
    /// True if the last checkpoint has put more than [`MAX_UNAPPLIED_BYTES`] of one replica into the manifest.
    has_large_unapplied_entries: bool,
    /// True if a write of the current checkpoint has failed for lack of space.
    has_lacked_space: bool,
    written_bytes: Arc<AtomicU64>,
    /// Set while files of this checkpoint may exist that no layout refers to.
    first_file_id: Option<u64>,
}

impl Checkpointer {
    pub fn new(wal: &Wal, boot_id: BootId) -> Self {
        Self { rate_sample: (MonotonicTime(0), wal.get_logged_bytes()), jitter: boot_id.0, ..Self::default() }
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }

    /// Returns the counter of the payload bytes of the memtable that are in segments already.
    pub fn get_written_bytes(&self) -> &Arc<AtomicU64> {
        &self.written_bytes
    }

    /// Returns the ID from which data files may belong to the running checkpoint.
    pub fn get_first_file_id(&self) -> Option<u64> {
        self.first_file_id
    }

    /// Sets the pace of background jobs: half as fast again as the appends, and faster while memory fills up.
    fn update_demand(&mut self, context: &mut Context, wal: &Wal, checkpoint_bytes: u64) {
        let (sample_time, sample_bytes) = self.rate_sample;
        let elapsed = context.timers.get_time().duration_since(sample_time);
        if elapsed < RATE_INTERVAL {
            return;
        }
        self.rate_sample = (context.timers.get_time(), wal.get_logged_bytes());
        let append_rate = (wal.get_logged_bytes() - sample_bytes) * 1000 / elapsed.as_millis() as u64;
        let excess_bytes = context.replicas.get_entry_memory_bytes().saturating_sub(2 * checkpoint_bytes);
        let mut demand = append_rate * 3 / 2 + 2 * excess_bytes;
        if context.space.is_full() || wal.exceeds_usable_space(context) {
            // Appends then depend on free space more than on the latency of flushes.
            demand = demand.max(context.disk.config.state_sync_bytes_per_second / 2);
        }
        context.jobs.set_demand(context.timers.get_time(), demand);
    }

    pub fn start_due_jobs(&mut self, context: &mut Context, wal: &Wal, manifest_writer: &mut ManifestWriter) {
        if context.replicas.take_new_trim() {
            context.space.record_trim();
            context.request_checkpoint();
            if context.space.is_full() {
                // The checkpoint may have to wait for the space that the trim frees.
                context.requests.add_rewrite_candidates(context.replicas.list_group_ids());
            }
        }
        if context.replicas.get_newly_applied_bytes() > 0 || self.is_due {
            context.timers.ensure_started(Timer::CheckpointDelay, MAX_DELAY);
            if std::mem::take(&mut self.has_large_unapplied_entries) {
                context.request_checkpoint();
            }
        }
        let config = &context.disk.config;
        let max_bytes = config.checkpoint_bytes.min(config.memory_budget_bytes / 8);
        self.update_demand(context, wal, max_bytes);
        self.is_due |= context.timers.has_expired(Timer::CheckpointDelay);
        let is_ready = !context.timers.is_running(Timer::CheckpointRetry);
        let threshold_bytes = max_bytes - max_bytes / 1024 * (self.jitter % 256);
        let new_bytes = context.replicas.get_newly_applied_bytes().max(wal.get_logged_bytes() - self.start_bytes);
        self.phase = match std::mem::take(&mut self.phase) {
            Phase::Idle if self.is_due || new_bytes >= threshold_bytes => self.start_checkpoint(context, wal),
            Phase::Capturing { group_ids, captures } if is_ready => {
                self.capture_groups(context, wal, group_ids, captures)
            }
            Phase::Releasing(results) => self.release_groups(context, wal, manifest_writer, results),
            phase => phase,
        };
    }

    fn start_checkpoint(&mut self, context: &mut Context, wal: &Wal) -> Phase {
        let wal_start = WalStart { file_number: wal.get_current_file_number(), sequence: wal.get_last_sequence() };
        (self.wal_start, self.start_bytes) = (wal_start, wal.get_logged_bytes());
        context.timers.cancel_timer(Timer::CheckpointDelay);
        context.requests.set_checkpoint_requested(false);
        self.jitter = xxhash_rust::xxh3::xxh3_64(&self.jitter.to_le_bytes());
        (self.is_due, self.has_lacked_space) = (false, false);
        context.timers.request_poll();
        let mut group_ids = context.replicas.start_checkpoint();
        // A group whose replica was replaced can be listed twice, but must be frozen only once.
        group_ids.sort_unstable();
        group_ids.dedup();
        Phase::Capturing { captures: Vec::with_capacity(group_ids.len()), group_ids }
    }

    fn capture_groups(
        &mut self,
        context: &mut Context,
        wal: &Wal,
        mut group_ids: Vec<GroupId>,
        mut captures: Vec<Capture>,
    ) -> Phase {
        let sequence = wal.get_last_sequence();
        let (min_remaining_count, mut state_bytes) = (group_ids.len().saturating_sub(GROUPS_PER_POLL), 0);
        while group_ids.len() > min_remaining_count
            && state_bytes < STATE_BYTES_PER_POLL
            && let Some(group_id) = group_ids.pop()
        {
            let Some(capture) = context.replicas.capture_replica(group_id, sequence) else { continue };
            state_bytes += capture.checkpoint.state.len();
            captures.push(capture);
        }
        if !group_ids.is_empty() {
            if state_bytes < STATE_BYTES_PER_POLL {
                context.timers.request_poll();
            } else {
                context.timers.ensure_started(Timer::CheckpointRetry, PAUSE_PER_STATE_BYTE * state_bytes as u32);
            }
            return Phase::Capturing { group_ids, captures };
        }
        if context.space.is_full() {
            let trim_points: Vec<_> = captures.iter().map(|capture| find_new_trim_point(context, capture)).collect();
            if trim_points.iter().any(Option::is_some) {
                return omit_trimmed_records(context, captures, trim_points);
            }
        }
        let prefixes = captures.iter().filter_map(|capture| capture.trimmed_prefix.as_ref());
        let omitted_bytes: u64 = prefixes.map(|prefix| prefix.omitted_bytes).sum();
        let data_bytes = captures.iter().map(|capture| capture.byte_count).sum::<u64>() - omitted_bytes
            + context.replicas.tails.get_memory_bytes();
        let count_unapplied_bytes = |checkpoint: &Checkpoint| count_entry_bytes(checkpoint.unapplied_entries.iter());
        let entry_growth_bytes = estimate_manifest_growth(context, &captures, count_unapplied_bytes);
        let growth_bytes = entry_growth_bytes
            + estimate_manifest_growth(context, &captures, |checkpoint| checkpoint.state.len() as u64);
        // Until the next checkpoint, each manifest is written beside a predecessor that has grown as much.
        let peak_bytes = data_bytes + 2 * growth_bytes.max(0).unsigned_abs() + 2 * PAGE_BYTES as u64;
        if omitted_bytes > 0 {
            context.space.record_trim();
        }
        let wal_bytes = wal.count_bytes_before(self.wal_start.file_number);
        let trimmed_bytes =
            if context.space.follows_trim() || data_bytes == 0 { wal_bytes.max(omitted_bytes) } else { 0 };
        // Without a trim, records only move from the WAL to segments. That is worth the reserve only if the disk is then no
        // longer full. Free space that has outlasted a failed attempt shows that no other program takes what is released.
        let ends_full_state = self.has_lacked_space
            && peak_bytes <= context.space.get_available_bytes()
            && context.space.is_full_by_at_most(wal.count_deletable_bytes(context, self.wal_start.file_number));
        let freed_bytes = if ends_full_state { u64::MAX } else { trimmed_bytes + growth_bytes.min(0).unsigned_abs() };
        let unapplied_bytes =
            count_entry_bytes(context.replicas.get_logs().flat_map(|log| &log.stored.checkpoint.unapplied_entries));
        if lacks_space_for_detached_entries(context)
            || context.space.prepare_manifest_growth(unapplied_bytes, entry_growth_bytes)
        {
            return delay_checkpoint(context, wal, captures, RETRY_DELAY);
        }
        let Some(reservation) = context.space.reserve(SpaceClass::Checkpoint { freed_bytes }, peak_bytes) else {
            return delay_checkpoint(context, wal, captures, RETRY_DELAY);
        };
        self.first_file_id = Some(context.disk.get_next_file_id());

        let tails = context.replicas.tails.capture_tails(wal.get_last_sequence());
        let written_bytes = self.written_bytes.clone();
        let metadata_bytes = context.space.get_metadata_bytes_after(growth_bytes);
        let write = move |disk: PacedDisk| async move {
            let result = match check_manifest_space(&disk, growth_bytes, data_bytes + metadata_bytes) {
                Ok(()) => write_captures(&disk, metadata_bytes, &mut captures, tails, &written_bytes).await,
                Err(error) => Err(error),
            };
            CheckpointCompletion::Written { captures, reservation, freed_bytes, result }
        };
        context.jobs.start_paced_job(IoClass::Checkpoint, "write checkpoint", write);
        Phase::Writing
    }

    pub fn complete_job(&mut self, context: &mut Context, wal: &Wal, completion: CheckpointCompletion) {
        self.phase = match completion {
            CheckpointCompletion::Compacted(captures) => Phase::Capturing { group_ids: Vec::new(), captures },
            CheckpointCompletion::Written { captures, result: Ok((extensions, tails)), .. } => {
                context.replicas.tails.release_capture(tails);
                Phase::Releasing(captures.into_iter().zip(extensions).collect())
            }
            CheckpointCompletion::Written { captures, reservation, freed_bytes, result: Err(error) } => {
                if is_disk_full_error(&error) {
                    self.has_lacked_space = true;
                    context.space.release_reserve(reservation.get_bytes(), freed_bytes);
                }
                context.report_write_error("a checkpoint", &error);
                (self.written_bytes, self.first_file_id) = (Arc::default(), None);
                delay_checkpoint(context, wal, captures, 4 * RETRY_DELAY)
            }
        };
    }

    fn release_groups(
        &mut self,
        context: &mut Context,
        wal: &Wal,
        manifest_writer: &mut ManifestWriter,
        mut results: Vec<(Capture, WrittenCapture)>,
    ) -> Phase {
        let mut unreleased_bytes = self.written_bytes.load(Relaxed);
        for (capture, written) in results.drain(results.len().saturating_sub(GROUPS_PER_POLL)..) {
            context.requests.add_rewrite_candidates([capture.group_id]);
            let unapplied_bytes = count_entry_bytes(capture.checkpoint.unapplied_entries.iter());
            self.has_large_unapplied_entries |= unapplied_bytes > MAX_UNAPPLIED_BYTES;
            unreleased_bytes = unreleased_bytes.saturating_sub(capture.byte_count);
            if let Some(extension) = written.compacted
                && let Some(log) = context.replicas.get_incarnation(capture.group_id, capture.incarnation)
            {
                log.update_layout(|layout| {
                    layout.apply_extension(extension);
                    layout.compacted_index = layout.last_index;
                    layout.reference_index = capture.checkpoint.summary.get_last_index();
                });
            }
            context.replicas.release_capture(capture, written.uncompacted);
        }
        // A check of the free space that is running keeps the counter that belongs to its size of the memtable.
        self.written_bytes = Arc::new(unreleased_bytes.into());
        context.timers.request_poll();
        if !results.is_empty() {
            return Phase::Releasing(results);
        }
        self.first_file_id = None;
        context.counters.checkpoints += 1;
        context.space.request_check();
        manifest_writer.set_wal_start(context, self.wal_start);
        if !context.space.is_full() && wal.exceeds_usable_space(context) {
            context.requests.request_immediate_manifest();
        }
        Phase::Idle
    }
}

/// Returns whether the detached entries that a checkpoint moves to the manifest would not fit, or would fill the disk.
fn lacks_space_for_detached_entries(context: &Context) -> bool {
    let groups = context
        .replicas
        .get_detached_entries()
        .iter()
        .filter(|(group_id, _)| context.replicas.are_detached_entries_replayable(**group_id));
    let is_in_manifest = |fragment: &&Fragment| fragment.location == FragmentLocation::Manifest;
    let fragments = groups.flat_map(|(_, detached)| &detached.fragments).filter(is_in_manifest);
    context.space.lacks_manifest_space(count_entry_bytes(fragments.flat_map(|fragment| &fragment.entries)))
}

/// Schedules another attempt. Entries that were applied or truncated meanwhile then need no space in the manifest.
fn delay_checkpoint(context: &mut Context, wal: &Wal, captures: Vec<Capture>, delay: Duration) -> Phase {
    context.timers.ensure_started(Timer::CheckpointRetry, delay);
    let sequence = wal.get_last_sequence();
    let refresh_capture = |capture| context.replicas.refresh_capture(capture, sequence);
    let captures: Vec<_> = captures.into_iter().filter_map(refresh_capture).collect();
    // The space that this checkpoint waits for may be taken by such entries of a replica that it has not captured.
    let logs = context.replicas.get_logs().filter(|log| !log.stored.checkpoint.unapplied_entries.is_empty());
    let mut group_ids: BTreeSet<_> = logs.map(|log| log.get_group_id()).collect();
    for capture in &captures {
        group_ids.remove(&capture.group_id);
    }
    Phase::Capturing { group_ids: group_ids.into_iter().collect(), captures }
}

/// Returns the point up to which `capture` can omit records, if that is further than before.
fn find_new_trim_point(context: &Context, capture: &Capture) -> Option<TrimPoint> {
    let log = context.get_log(capture.group_id).filter(|log| !log.stored.layout.has_corrupt_segments())?;
    let first_offset = log.get_end_offset_at(log.get_checkpoint_index());
    let omitted_offset = capture.trimmed_prefix.as_ref().map_or(first_offset, |prefix| prefix.trim_offset);
    let start_offset = context.trim_limits.get_committed_start_offset(log);
    // The compacted prefix of a log has no gap, so the segments go first.
    if start_offset <= omitted_offset || log.get_compacted_offset() < first_offset {
        return None;
    }
    Some(TrimPoint { start_offset, ..TrimPoint::from_encoded_state(&capture.checkpoint.state).ok()? })
}

fn omit_trimmed_records(
    context: &mut Context,
    mut captures: Vec<Capture>,
    trim_points: Vec<Option<TrimPoint>>,
) -> Phase {
    let has_holding_cursor =
        |capture: &Capture| context.get_log(capture.group_id).is_some_and(|log| log.has_holding_cursor());
    let cursor_flags = Vec::from_iter(captures.iter().map(has_holding_cursor));
    let compact = move |disk: &Disk| {
        for ((capture, trim_point), keeps_later_entries) in captures.iter_mut().zip(trim_points).zip(cursor_flags) {
            if let Some(trim_point) = trim_point {
                let entries = capture.slots.iter().map(|slot| &slot.entry);
                capture.trimmed_prefix =
                    Some(TrimmedPrefix::new(entries, trim_point, keeps_later_entries, &disk.key_hasher));
            }
        }
        CheckpointCompletion::Compacted(captures)
    };
    context.jobs.start_job(JobClass::Background, "compact memtable", compact);
    Phase::Writing
}

/// Returns the bytes, in whole pages, that the part of `captures` which `count_bytes` measures adds to the manifest file.
/// That has two copies of it. The result is negative if the part replaces more.
fn estimate_manifest_growth(context: &Context, captures: &[Capture], count_bytes: impl Fn(&Checkpoint) -> u64) -> i64 {
    let logs = captures.iter().filter_map(|capture| context.get_log(capture.group_id));
    let old_bytes: u64 = logs.map(|log| count_bytes(&log.stored.checkpoint)).sum();
    let new_bytes: u64 = captures.iter().map(|capture| count_bytes(&capture.checkpoint)).sum();
    let page_count = (new_bytes as i64 - old_bytes as i64) / PAGE_BYTES as i64;
    2 * page_count * PAGE_BYTES as i64
}

fn count_entry_bytes<'a>(entries: impl Iterator<Item = &'a Entry>) -> u64 {
    entries.map(|entry| get_payload_bytes(entry) as u64).sum()
}

/// Fails if the manifest grows by `growth_bytes`, and `needed_bytes` are not available. A released capture cannot be
/// undone, and no file is freed without a manifest. The last measurement may predate another program's writes.
fn check_manifest_space(disk: &Disk, growth_bytes: i64, needed_bytes: u64) -> io::Result<()> {
    if growth_bytes > 0 && disk.file_system.get_available_bytes()? < needed_bytes {
        return Err(io::ErrorKind::StorageFull.into());
    }
    Ok(())
}

/// Iterates over the entries of `slots`, and adds their size to `written_bytes`.
///
/// The payloads of a group are scattered over the arena, so they are loaded into the CPU's cache a batch at a time.
fn iterate_frozen_entries<'a>(
    slots: &'a [Slot],
    written_bytes: &'a AtomicU64,
) -> impl Iterator<Item = &'a Entry> + Send {
    slots.chunks(PREFETCHED_ENTRY_COUNT).flat_map(|batch| {
        let entries = batch.iter().map(|slot| &slot.entry);
        entries.clone().filter_map(get_command_bytes).for_each(|command| prefetch_value(&command[..]));
        written_bytes.fetch_add(count_entry_bytes(entries.clone()), Relaxed);
        entries
    })
}

async fn write_captures(
    disk: &PacedDisk,
    metadata_bytes: u64,
    captures: &mut [Capture],
    tails: TailCapture,
    written_bytes: &AtomicU64,
) -> io::Result<(Vec<WrittenCapture>, WrittenTails)> {
    // Tails are rarely read, so they bypass the page cache.
    let mut tail_writer = DataWriter::new(disk, OpenMode::Create);
    let tails = tails.write_file(&mut tail_writer).await?;
    // The small groups come first, so that they share one file.
    captures.sort_by_key(|capture| capture.byte_count);
    let mut writer = LayoutWriter::new(disk, OpenMode::CreateCached);
    let mut extensions = Vec::with_capacity(captures.len());
    for capture in &*captures {
        let entries = iterate_frozen_entries(&capture.slots, written_bytes);
        // Until the capture is released, lookups find these keys in the memtable and do not use the cache for them.
        let (mut compacted, mut compacted_index, mut byte_count) = (None, LogIndex(0), capture.byte_count);
        if let Some(prefix) = capture.trimmed_prefix.as_ref().filter(|prefix| prefix.omitted_bytes > 0) {
            let retained = prefix.retained_entries.iter();
            let retained_bytes = count_entry_bytes(retained.clone());
            compacted = Some(
                writer.write_extension(retained, retained_bytes, prefix.last_index, Some(capture.cache_id)).await?,
            );
            compacted_index = prefix.last_index;
            byte_count = byte_count.saturating_sub(prefix.omitted_bytes + retained_bytes);
        }
        let entries = entries.skip_while(|entry| entry.index <= compacted_index);
        let last_index = capture.checkpoint.summary.get_last_index();
        let uncompacted = writer.write_extension(entries, byte_count, last_index, Some(capture.cache_id)).await?;
        extensions.push(WrittenCapture { compacted, uncompacted });
    }
    finish_data_files(writer, metadata_bytes)?;
    tail_writer.finish().map(|()| (extensions, tails))
}
