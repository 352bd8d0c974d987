//! Checkpoints move applied entries from memory to segments, after which the WAL can be recycled.
//!
//! Groups are captured and released a few at a time, so that no poll takes long. Each capture has its
//! own sequence, and recovery skips the group's WAL records up to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeSet, io, time::Duration};

use twinlog_consensus::{BootId, Entry, GroupId, LogIndex, MonotonicTime, prefetch_value};
use twinlog_state_machine::{TrimPoint, get_command_bytes};

use super::rewrite_plans::plan_speculative_pass;
use super::scheduler::IoClass;
use super::space::{SpaceClass, finish_data_files};
use super::{RETRY_DELAY, Storage, is_disk_full_error};
use crate::codec::get_payload_bytes;
use crate::disk::layout::{LayoutExtension, LayoutWriter};
use crate::disk::trimmed_prefix::TrimmedPrefix;
use crate::disk::{Disk, manifest::WalStart, pacing::PacedDisk};
use crate::memory::{Capture, memtable::Slot};
use crate::recovery::RecoveredDirectory;
use crate::timer::Timer;
use crate::{JobClass, OpenMode, PAGE_BYTES};

const GROUPS_PER_POLL: usize = 32;
const PREFETCHED_ENTRY_COUNT: usize = 32;
const RATE_INTERVAL: Duration = Duration::from_millis(100);
/// The time from a trim to the checkpoint that lets compaction act on it. Trims within it share one checkpoint.
const TRIM_DELAY: Duration = Duration::from_secs(2);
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

/// The segments of a capture's trimmed prefix, if it has one, and those of its other entries.
struct WrittenCapture {
    compacted: Option<LayoutExtension>,
    uncompacted: LayoutExtension,
}

#[derive(Default)]
pub(super) struct CheckpointState {
    phase: Phase,
    /// Where recovery can start once the current checkpoint is in the manifest.
    wal_start: WalStart,
    /// The bytes of all WAL records of this process, and of those that it recovered.
    pub logged_bytes: u64,
    /// The value of `logged_bytes` when the last checkpoint started.
    start_bytes: u64,
    /// The time and `logged_bytes` when the rate of writes was last measured.
    rate_sample: (MonotonicTime, u64),
    /// Varies the threshold, so that nodes on one disk do not checkpoint in step.
    jitter: u64,
    pub delay_timer: Timer,
    pub retry_timer: Timer,
    is_requested: bool,
    /// True if a trim has arrived since the disk became full, or may have before this process started.
    pub follows_trim: bool,
    /// True if the last checkpoint has put more than [`MAX_UNAPPLIED_BYTES`] of one replica into the manifest.
    has_large_unapplied_entries: bool,
    /// The payload bytes of the memtable that are in segments already.
    pub written_bytes: Arc<AtomicU64>,
    /// Set while files of this checkpoint may exist that no layout refers to.
    pub first_file_id: Option<u64>,
}

impl CheckpointState {
    /// Returns whether no checkpoint is running or requested.
    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle) && !self.is_requested
    }

    pub fn new(directory: &RecoveredDirectory, boot_id: BootId) -> Self {
        let needed_files = directory.wal_files.iter().filter(|file| file.number >= directory.wal_start.file_number);
        let logged_bytes = needed_files.map(|file| file.size).sum::<u64>() / 2;
        Self {
            logged_bytes,
            rate_sample: (MonotonicTime(0), logged_bytes),
            jitter: boot_id.0,
            // The checkpoint takes the damaged part of the WAL out of use.
            delay_timer: if directory.has_damage { Timer::Starting(Duration::ZERO) } else { Timer::Stopped },
            follows_trim: directory.replicas.get_logs().any(|log| {
                plan_speculative_pass(&log.stored.layout, log.stored.checkpoint.start_offset, log.incarnation).is_some()
            }),
            ..Self::default()
        }
    }
}

impl Storage {
    /// Starts a checkpoint within two seconds, however little has been written.
    pub fn request_checkpoint(&mut self) {
        self.needs_poll = true;
        if !std::mem::replace(&mut self.checkpoint.is_requested, true) {
            self.checkpoint.delay_timer = Timer::Starting(TRIM_DELAY);
        }
    }

    /// Returns whether the memtable is full and a checkpoint is going to free a good part of it, without any input.
    pub fn is_checkpoint_behind(&self) -> bool {
        // This much makes a checkpoint due. On a full disk that may have to wait for a trim.
        let is_checkpoint_due = self.replicas.get_applied_memtable_bytes() >= self.disk.config.memory_budget_bytes / 8;
        self.is_memtable_full() && is_checkpoint_due && !self.space.is_full()
    }

    pub(super) fn is_memtable_full(&self) -> bool {
        self.replicas.memtable_bytes >= self.disk.config.memory_budget_bytes / 8 * 3
    }

    /// Returns whether the entries that no checkpoint can free have taken their share of the memtable.
    pub(super) fn has_too_many_uncommitted_entries(&self) -> bool {
        let uncommitted_bytes = self.replicas.memtable_bytes - self.replicas.get_applied_memtable_bytes();
        uncommitted_bytes >= self.disk.config.memory_budget_bytes / 4
    }

    /// Sets the pace of background jobs: half as fast again as the appends, and faster while memory fills up.
    fn update_demand(&mut self, checkpoint_bytes: u64) {
        let (sample_time, sample_bytes) = self.checkpoint.rate_sample;
        let elapsed = self.now.duration_since(sample_time);
        if elapsed < RATE_INTERVAL {
            return;
        }
        self.checkpoint.rate_sample = (self.now, self.checkpoint.logged_bytes);
        let append_rate = (self.checkpoint.logged_bytes - sample_bytes) * 1000 / elapsed.as_millis() as u64;
        let excess_bytes = self.replicas.memtable_bytes.saturating_sub(2 * checkpoint_bytes);
        let mut demand = append_rate * 3 / 2 + 2 * excess_bytes;
        if self.space.is_full() {
            // No append waits for a flush, and all wait for compaction.
            demand = demand.max(self.disk.config.transfer_bytes_per_second / 2);
        }
        self.scheduler.set_demand(self.now, &self.disk.config, demand);
    }

    pub(super) fn poll_checkpoint(&mut self) {
        self.checkpoint.follows_trim =
            self.space.is_full() && (self.checkpoint.follows_trim || self.replicas.has_new_trim);
        if std::mem::take(&mut self.replicas.has_new_trim) {
            self.request_checkpoint();
            if self.space.is_full() {
                // The checkpoint may have to wait for the space that the trim frees.
                self.compaction.add_candidates(self.replicas.list_group_ids());
            }
        }
        if self.replicas.applied_bytes > 0 {
            self.checkpoint.delay_timer.ensure_started(MAX_DELAY);
            if std::mem::take(&mut self.checkpoint.has_large_unapplied_entries) {
                self.request_checkpoint();
            }
        }
        let config = &self.disk.config;
        let max_bytes = config.checkpoint_bytes.min(config.memory_budget_bytes / 8);
        self.update_demand(max_bytes);
        if self.checkpoint.delay_timer.poll_expiry(self.now) {
            // Keeps the checkpoint due if another one is still running.
            self.replicas.applied_bytes += max_bytes;
        }
        let is_ready = self.checkpoint.retry_timer.poll_ready(self.now);
        let threshold_bytes = max_bytes - max_bytes / 1024 * (self.checkpoint.jitter % 256);
        let new_bytes = self.replicas.applied_bytes.max(self.checkpoint.logged_bytes - self.checkpoint.start_bytes);
        self.checkpoint.phase = match std::mem::take(&mut self.checkpoint.phase) {
            Phase::Idle if new_bytes >= threshold_bytes => self.start_checkpoint(),
            Phase::Capturing { group_ids, captures } if is_ready => self.capture_groups(group_ids, captures),
            Phase::Releasing(results) => self.release_groups(results),
            phase => phase,
        };
    }

    fn start_checkpoint(&mut self) -> Phase {
        let wal_start =
            WalStart { file_number: self.wal.get_current_file_number(), sequence: self.get_last_sequence() };
        let state = &mut self.checkpoint;
        (state.wal_start, state.start_bytes) = (wal_start, state.logged_bytes);
        (state.delay_timer, state.is_requested) = (Timer::Stopped, false);
        state.jitter = xxhash_rust::xxh3::xxh3_64(&state.jitter.to_le_bytes());
        self.replicas.applied_bytes = 0;
        self.needs_poll = true;
        let mut group_ids = self.replicas.start_checkpoint();
        // A group whose replica was replaced can be listed twice, but must be frozen only once.
        group_ids.sort_unstable();
        group_ids.dedup();
        Phase::Capturing { captures: Vec::with_capacity(group_ids.len()), group_ids }
    }

    fn capture_groups(&mut self, mut group_ids: Vec<GroupId>, mut captures: Vec<Capture>) -> Phase {
        let sequence = self.get_last_sequence();
        let batch = group_ids.drain(group_ids.len().saturating_sub(GROUPS_PER_POLL)..);
        captures.extend(batch.filter_map(|group_id| self.replicas.capture_replica(group_id, sequence)));
        if !group_ids.is_empty() {
            self.needs_poll = true;
            return Phase::Capturing { group_ids, captures };
        }
        if self.space.is_full() {
            let trim_points: Vec<_> = captures.iter().map(|capture| self.find_new_trim_point(capture)).collect();
            if trim_points.iter().any(Option::is_some) {
                return self.omit_trimmed_records(captures, trim_points);
            }
        }
        let prefixes = captures.iter().filter_map(|capture| capture.trimmed_prefix.as_ref());
        let omitted_bytes: u64 = prefixes.map(|prefix| prefix.omitted_bytes).sum();
        let data_bytes = captures.iter().map(|capture| capture.byte_count).sum::<u64>() - omitted_bytes;
        let growth_bytes = self.estimate_manifest_growth(&captures);
        // Until the next checkpoint, each manifest is written beside a predecessor that has grown as much.
        let peak_bytes = data_bytes + 2 * growth_bytes.max(0).unsigned_abs() + 2 * PAGE_BYTES as u64;
        // Without a trim, the records only move from the WAL to segments, which is not worth the reserve.
        self.checkpoint.follows_trim |= omitted_bytes > 0;
        let wal_bytes = self.wal.count_bytes_before(self.checkpoint.wal_start.file_number);
        let trimmed_bytes = if self.checkpoint.follows_trim { wal_bytes.max(omitted_bytes) } else { 0 };
        let freed_bytes = trimmed_bytes + growth_bytes.min(0).unsigned_abs();
        let unapplied_bytes =
            count_entry_bytes(self.replicas.get_logs().flat_map(|log| &log.stored.checkpoint.unapplied_entries));
        if self.lacks_space_for_detached_entries()
            || self.space.prepare_manifest_growth(&self.disk.config, unapplied_bytes, growth_bytes)
            || !self.space.reserve_space(SpaceClass::Checkpoint, peak_bytes, freed_bytes)
        {
            return self.delay_checkpoint(captures, RETRY_DELAY);
        }
        self.checkpoint.first_file_id = Some(self.disk.get_next_file_id());

        let written_bytes = self.checkpoint.written_bytes.clone();
        let metadata_bytes = self.space.get_metadata_bytes_after(&self.disk.config, growth_bytes);
        let write = move |disk: PacedDisk| async move {
            let result = match check_manifest_space(&disk, growth_bytes, data_bytes + metadata_bytes) {
                Ok(()) => write_captures(&disk, metadata_bytes, &mut captures, &written_bytes).await,
                Err(error) => Err(error),
            };
            (captures, result)
        };
        self.start_paced_job(IoClass::Checkpoint, "write checkpoint", write, move |storage, (captures, result)| {
            storage.checkpoint.phase = match result {
                Ok(extensions) => Phase::Releasing(captures.into_iter().zip(extensions).collect()),
                Err(error) => {
                    if is_disk_full_error(&error) {
                        storage.space.release_reserve(peak_bytes, freed_bytes);
                    }
                    storage.report_write_error("a checkpoint", &error);
                    storage.checkpoint.written_bytes = Arc::default();
                    storage.checkpoint.first_file_id = None;
                    storage.delay_checkpoint(captures, 4 * RETRY_DELAY)
                }
            };
        });
        Phase::Writing
    }

    /// Returns whether the detached entries that a checkpoint moves to the manifest would not fit, or would fill the disk.
    fn lacks_space_for_detached_entries(&self) -> bool {
        let groups = self
            .replicas
            .detached
            .iter()
            .filter(|(group_id, _)| self.replicas.are_detached_entries_replayable(**group_id));
        let fragments = groups.flat_map(|(_, detached)| &detached.fragments);
        let byte_count = count_entry_bytes(fragments.flat_map(|fragment| &fragment.entries));
        // A manifest has two copies, and is written beside its predecessor. The reserve file grows by as much.
        let needed_bytes = 4 * byte_count;
        let fills_disk = u64::try_from(self.space.get_usable_bytes()).is_ok_and(|bytes| bytes < 2 * needed_bytes);
        byte_count > self.disk.config.min_wal_file_bytes
            && (fills_disk || self.space.get_available_bytes() < needed_bytes)
    }

    /// Schedules another attempt. Entries that were applied or truncated meanwhile then need no space in the manifest.
    fn delay_checkpoint(&mut self, captures: Vec<Capture>, delay: Duration) -> Phase {
        self.checkpoint.retry_timer.ensure_started(delay);
        let sequence = self.get_last_sequence();
        let refresh_capture = |capture| self.replicas.refresh_capture(capture, sequence);
        let captures: Vec<_> = captures.into_iter().filter_map(refresh_capture).collect();
        // The space that this checkpoint waits for may be taken by such entries of a replica that it has not captured.
        let logs = self.replicas.get_logs().filter(|log| !log.stored.checkpoint.unapplied_entries.is_empty());
        let mut group_ids: BTreeSet<_> = logs.map(|log| log.get_group_id()).collect();
        for capture in &captures {
            group_ids.remove(&capture.group_id);
        }
        Phase::Capturing { group_ids: group_ids.into_iter().collect(), captures }
    }

    /// Returns the point up to which `capture` can omit records, if that is further than before.
    fn find_new_trim_point(&self, capture: &Capture) -> Option<TrimPoint> {
        let log = self.get_log(capture.group_id).filter(|log| !log.stored.layout.has_damaged_segments())?;
        let first_offset = log.get_end_offset_at(log.get_checkpoint_index());
        let omitted_offset = capture.trimmed_prefix.as_ref().map_or(first_offset, |prefix| prefix.trim_offset);
        let start_offset = self.get_committed_start_offset(log);
        // The compacted prefix of a log has no gap, so the segments go first.
        if start_offset <= omitted_offset || log.get_compacted_offset() < first_offset {
            return None;
        }
        Some(TrimPoint { start_offset, ..TrimPoint::from_encoded_state(&capture.checkpoint.state).ok()? })
    }

    fn omit_trimmed_records(&mut self, mut captures: Vec<Capture>, trim_points: Vec<Option<TrimPoint>>) -> Phase {
        let compact = move |disk: &Disk| {
            for (capture, trim_point) in captures.iter_mut().zip(trim_points) {
                if let Some(trim_point) = trim_point {
                    let entries = capture.slots.iter().map(|slot| &slot.entry);
                    capture.trimmed_prefix = Some(TrimmedPrefix::new(entries, trim_point, &disk.key_hasher));
                }
            }
            captures
        };
        self.start_job(JobClass::Background, "compact memtable", compact, |storage, captures| {
            storage.checkpoint.phase = Phase::Capturing { group_ids: Vec::new(), captures };
        });
        Phase::Writing
    }

    /// Returns the bytes, in whole pages, that the unapplied entries of `captures` add to the manifest file, which has
    /// two copies of them. The result is negative if they replace more.
    fn estimate_manifest_growth(&self, captures: &[Capture]) -> i64 {
        let logs = captures.iter().filter_map(|capture| self.get_log(capture.group_id));
        let old_bytes = count_entry_bytes(logs.flat_map(|log| &log.stored.checkpoint.unapplied_entries));
        let new_bytes = count_entry_bytes(captures.iter().flat_map(|capture| &capture.checkpoint.unapplied_entries));
        let page_count = (new_bytes as i64 - old_bytes as i64) / PAGE_BYTES as i64;
        2 * page_count * PAGE_BYTES as i64
    }

    fn release_groups(&mut self, mut results: Vec<(Capture, WrittenCapture)>) -> Phase {
        let mut unreleased_bytes = self.checkpoint.written_bytes.load(Relaxed);
        for (capture, written) in results.drain(results.len().saturating_sub(GROUPS_PER_POLL)..) {
            self.compaction.add_candidates([capture.group_id]);
            let unapplied_bytes = count_entry_bytes(capture.checkpoint.unapplied_entries.iter());
            self.checkpoint.has_large_unapplied_entries |= unapplied_bytes > MAX_UNAPPLIED_BYTES;
            unreleased_bytes = unreleased_bytes.saturating_sub(capture.byte_count);
            if let Some(extension) = written.compacted
                && let Some(log) = self.replicas.get_incarnation(capture.group_id, capture.incarnation)
            {
                log.update_layout(|layout| {
                    layout.apply_extension(extension);
                    layout.compacted_index = layout.last_index;
                    layout.reference_index = capture.checkpoint.summary.get_last_index();
                });
            }
            self.replicas.release_capture(capture, written.uncompacted);
        }
        // A check of the free space that is running keeps the counter that belongs to its size of the memtable.
        self.checkpoint.written_bytes = Arc::new(unreleased_bytes.into());
        self.needs_poll = true;
        if !results.is_empty() {
            return Phase::Releasing(results);
        }
        self.checkpoint.first_file_id = None;
        self.counters.checkpoints += 1;
        self.space.request_check();
        self.publisher.set_wal_start(self.checkpoint.wal_start);
        Phase::Idle
    }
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
    written_bytes: &AtomicU64,
) -> io::Result<Vec<WrittenCapture>> {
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
    finish_data_files(writer, metadata_bytes).map(|()| extensions)
}
