//! Decides whether the disk is full, which jobs may write, and when the reserve file gives up its space.
//!
//! The *spare* bytes are the free space beyond `min_free_disk_bytes`, after the memtable and the reserve file have been
//! written. The disk is full from when they are negative until they reach a margin, so that the state does not flap.
//!
//! The outboxes in the manifest may take half of `min_free_disk_bytes` without reducing the spare bytes. No trim frees that
//! space, and a full follower would keep their credits from getting a second copy.

mod reservation;

use std::{io, time::Duration};

use twinlog_consensus::MonotonicTime;

use self::reservation::ReservationPool;
pub(super) use self::reservation::{Reservation, SpaceClass, finish_data_files};
use super::timers::{Timer, Timers};
use crate::disk::{Disk, data_file, manifest, parse_file_number, reserve_file};
use crate::file_system::is_disk_full_error;
use crate::memory::ReplicaTable;
use crate::{PAGE_BYTES, StorageConfig};

/// Another program can use up the space at any time, so an idle node measures it too.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A failed write is repeated with the space of the reserve file before that file takes it back.
const TRIAL_WRITE_DELAY: Duration = Duration::from_millis(1500);
/// The reserve file has enough slack for a manifest that grows by less.
const MIN_LARGE_GROWTH_BYTES: i64 = 512 << 10;
/// The margin is this fraction of `min_free_disk_bytes`.
const MARGIN_DIVISOR: u64 = 8;

#[derive(Clone, Copy)]
pub(super) enum ReserveChange {
    Release(u64),
    /// Gives the file `size`, after testing that `trial_bytes` more can be written.
    Resize {
        size: u64,
        trial_bytes: u64,
    },
}

/// The free space at one time.
#[derive(Clone, Copy, Default)]
struct Measurement {
    available_bytes: u64,
    reserve_bytes: u64,
    /// The space that the memtable, the next manifest and the missing part of the reserve file were going to take.
    unwritten_bytes: u64,
    /// The part of `min_free_disk_bytes` that the outboxes had.
    borrowed_bytes: u64,
    /// The value of [`SpaceManager::consumed_bytes`] before the measurement.
    consumed_bytes: u64,
}

pub(super) struct SpaceManager {
    config: StorageConfig,
    min_free_bytes: u64,
    rewrites: ReservationPool,
    downloads: ReservationPool,
    checkpoints: ReservationPool,
    measurement: Measurement,
    /// An upper bound of the space that the appends and state syncs of this process have taken.
    consumed_bytes: u64,
    is_full: bool,
    follows_trim: bool,
    /// Set from a write that has failed for lack of space until the next measurement.
    has_failed_write: bool,
    /// Set from a write that failed although the file system reported enough space, as it does under a quota or without
    /// inodes, until a trial write succeeds: the time from which that is tried.
    trial_write_at: Option<MonotonicTime>,
    data_bytes: u64,
    /// The size of the last manifest without `stored_outbox_bytes`.
    manifest_bytes: u64,
    /// The space of the outboxes in the last manifest.
    stored_outbox_bytes: u64,
    /// The space that the outboxes of the applied states would take in a manifest.
    applied_outbox_bytes: u64,
    /// The value to which the latest checkpoint raises `manifest_bytes`, or 0.
    expected_manifest_bytes: u64,
    /// True while that checkpoint waits for the reserve file, which then grows even if the disk counts as full.
    is_reserve_awaited: bool,
    /// Set during a measurement: `consumed_bytes` at its start.
    check_start_bytes: Option<u64>,
    is_check_requested: bool,
    /// The size of the reserve file without `outbox_reserve_bytes`.
    target_reserve_bytes: u64,
    /// The space for the outboxes of one manifest, as far as the disk has had it to spare.
    outbox_reserve_bytes: u64,
    planned_reserve_change: Option<ReserveChange>,
    is_changing_reserve: bool,
    /// True if the last change of the reserve file has failed, and not for lack of space.
    is_reserve_unwritable: bool,
    /// The reserve file does not grow before this time, so that the job for which it was released can use the space.
    reserve_growth_at: MonotonicTime,
}

impl SpaceManager {
    /// Measures the space of a directory that has just been recovered. Blocks on I/O.
    pub fn measure(Disk { file_system, config, .. }: &Disk, replicas: &ReplicaTable) -> io::Result<Self> {
        let (mut data_bytes, mut manifest_bytes, mut reserve_bytes) = (0, 0, 0);
        for (name, size) in file_system.list_files()? {
            match name.as_str() {
                manifest::FILE_NAME => manifest_bytes = size,
                reserve_file::FILE_NAME => reserve_bytes = size,
                _ if parse_file_number(&name, data_file::FILE_EXTENSION).is_some() => data_bytes += size,
                _ => {}
            }
        }
        let mut space = Self {
            config: config.clone(),
            rewrites: ReservationPool::default(),
            downloads: ReservationPool::default(),
            checkpoints: ReservationPool::default(),
            min_free_bytes: config.min_free_disk_bytes.max(1),
            measurement: Measurement::default(),
            consumed_bytes: 0,
            is_full: false,
            follows_trim: false,
            has_failed_write: false,
            trial_write_at: None,
            data_bytes: 0,
            manifest_bytes: 0,
            stored_outbox_bytes: 0,
            applied_outbox_bytes: 0,
            expected_manifest_bytes: 0,
            is_reserve_awaited: false,
            check_start_bytes: None,
            is_check_requested: true,
            target_reserve_bytes: 0,
            outbox_reserve_bytes: 0,
            planned_reserve_change: None,
            is_changing_reserve: false,
            is_reserve_unwritable: false,
            reserve_growth_at: MonotonicTime::default(),
        };
        space.record_manifest(data_bytes, manifest_bytes, replicas.count_checkpoint_outbox_bytes());
        space.record_outboxes(replicas.get_outbox_bytes());
        space.update_reserve_target(replicas.get_memtable_bytes());
        space.record_measurement((file_system.get_available_bytes()?, reserve_bytes), replicas.get_memtable_bytes(), 0);
        Ok(space)
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Returns whether the disk is full, or so far into `min_free_disk_bytes` that it must not wait for a check to say so.
    pub fn is_exhausted(&self) -> bool {
        self.is_full || self.get_spare_bytes_after(0) < -clamp_to_signed(self.min_free_bytes / 4)
    }

    /// Returns whether the disk is full, and would not be after `freed_bytes` are freed and the reserve file has grown back.
    pub fn is_full_by_at_most(&self, freed_bytes: u64) -> bool {
        self.is_full && !self.leaves_margin(0, 0) && self.leaves_margin(0, freed_bytes)
    }

    /// Returns whether half of `min_free_disk_bytes` is used up. The rest is only for work that frees space.
    pub fn is_critical(&self) -> bool {
        self.is_full && !self.can_borrow_bytes(0)
    }

    /// Reserves `byte_count` bytes if `class` may take them. A rejected checkpoint that frees more than it writes gets
    /// space of the reserve file for its next attempt.
    pub fn reserve(&mut self, class: SpaceClass, byte_count: u64) -> Option<Reservation> {
        let has_space = self.has_space(class, byte_count);
        if let (SpaceClass::Checkpoint { freed_bytes }, false) = (class, has_space) {
            self.release_reserve(byte_count, freed_bytes);
        }
        has_space.then(|| self.reserve_without_limit(class, byte_count))
    }

    /// Reserves `byte_count` bytes that are written in any case, such as a chunk that has arrived.
    pub fn reserve_without_limit(&self, class: SpaceClass, byte_count: u64) -> Reservation {
        let pool = match class {
            SpaceClass::Merge | SpaceClass::Compaction => &self.rewrites,
            SpaceClass::Growth { .. } | SpaceClass::Replacement | SpaceClass::Repair => &self.downloads,
            SpaceClass::Checkpoint { .. } => &self.checkpoints,
        };
        pool.add_reservation(byte_count)
    }

    /// Returns whether `class` may take `byte_count` bytes beside the reservations that it competes with. A rewrite does
    /// not count against a download, which a second copy waits for.
    pub fn has_space(&self, class: SpaceClass, byte_count: u64) -> bool {
        let (available_bytes, download_bytes) = (self.get_available_bytes(), byte_count + self.downloads.get_bytes());
        match class {
            SpaceClass::Merge => {
                !self.is_full && self.get_spare_bytes_after(download_bytes + self.rewrites.get_bytes()) >= 0
            }
            SpaceClass::Compaction => true,
            SpaceClass::Growth { freed_bytes } => {
                self.can_borrow_bytes(download_bytes) && self.leaves_margin(download_bytes, freed_bytes)
            }
            SpaceClass::Replacement => self.can_borrow_bytes(download_bytes),
            SpaceClass::Repair => {
                self.get_unmeasured_bytes() + download_bytes + self.get_metadata_bytes() <= available_bytes
            }
            SpaceClass::Checkpoint { freed_bytes } => {
                let released_bytes = self.target_reserve_bytes.saturating_sub(self.measurement.reserve_bytes);
                let protected_bytes = if freed_bytes > byte_count { 0 } else { released_bytes / 4 * 3 };
                !self.is_full || byte_count + self.checkpoints.get_bytes() + protected_bytes <= available_bytes
            }
        }
    }

    /// Like [`Self::has_space`], for the rest of a snapshot.
    pub fn has_space_for_snapshot(&self, class: SpaceClass, byte_count: u64) -> bool {
        // If `min_free_disk_bytes` is less than chunks take, a disk that is not full would wait for space in silence.
        self.has_space(SpaceClass::Repair, self.config.segment_bytes) && self.has_space(class, byte_count)
    }

    /// Returns the size of the chunks that are received and not written yet.
    pub fn get_download_bytes(&self) -> u64 {
        self.downloads.get_bytes()
    }

    /// Returns the free space that the planned rewrites and their manifest leave.
    pub fn get_unreserved_rewrite_bytes(&self) -> u64 {
        self.get_available_bytes().saturating_sub(self.rewrites.get_bytes() + self.get_metadata_bytes())
    }

    /// Returns the size from which a batch of rewrites starts.
    pub fn get_max_batch_bytes(&self) -> u64 {
        let max_bytes = 2 * self.config.segment_bytes;
        if self.is_full { max_bytes.min(self.get_available_bytes() / 4).max(1) } else { max_bytes }
    }

    /// Returns whether three eighths of `min_free_disk_bytes` or less are left after `byte_count` bytes, or a write has failed.
    /// That rest takes the entries in flight, and the growth of the manifest in the checkpoint that frees their WAL.
    pub fn is_nearly_used_after(&self, byte_count: u64) -> bool {
        let spare_bytes = self.get_spare_bytes_after(self.measurement.borrowed_bytes + byte_count);
        self.trial_write_at.is_some()
            || spare_bytes <= -clamp_to_signed(self.min_free_bytes - self.min_free_bytes / 8 * 3)
    }

    /// Returns whether `byte_count` bytes would leave only the space of the reserve file, the memtable and the next manifest.
    pub fn is_used_up_after(&self, byte_count: u64) -> bool {
        let spare_bytes = self.get_spare_bytes_after(self.measurement.borrowed_bytes + byte_count);
        self.trial_write_at.is_some() || spare_bytes <= -clamp_to_signed(self.min_free_bytes)
    }

    /// Returns whether the outboxes have all that they may borrow, and as much again would make the disk full.
    pub fn lacks_space_for_outboxes(&self) -> bool {
        2 * self.applied_outbox_bytes > self.min_free_bytes / 2
            && self.get_usable_bytes() < clamp_to_signed(self.min_free_bytes / 2)
    }

    /// Returns whether a checkpoint would shrink the outboxes in the manifest.
    pub fn has_settled_credits_in_manifest(&self) -> bool {
        self.stored_outbox_bytes >= self.applied_outbox_bytes + 2 * PAGE_BYTES as u64
    }

    /// Returns whether entries of `byte_count` bytes would not fit into the manifest, or would then fill the disk.
    pub fn lacks_manifest_space(&self, byte_count: u64) -> bool {
        // A manifest has two copies, and is written beside its predecessor. The reserve file grows by as much.
        let needed_bytes = 4 * byte_count;
        let fills_disk = u64::try_from(self.get_usable_bytes()).is_ok_and(|bytes| bytes < 2 * needed_bytes);
        byte_count > self.config.min_wal_file_bytes && (fills_disk || self.get_available_bytes() < needed_bytes)
    }

    /// Records a trim, or that one may have arrived before this process started.
    pub fn record_trim(&mut self) {
        self.follows_trim = self.is_full;
    }

    /// Returns whether a trim has arrived since the disk became full. Only that is worth the last of the space.
    pub fn follows_trim(&self) -> bool {
        self.follows_trim
    }

    pub fn has_reserve(&self) -> bool {
        self.measurement.reserve_bytes > 0
    }

    /// Gives `peak_bytes` of the reserve file to a job that lacks them, if `freed_bytes` exceed both. Nothing is released
    /// for less or ahead of need, because the program that has filled the disk could take it.
    pub fn release_reserve(&mut self, peak_bytes: u64, freed_bytes: u64) {
        let reserve_bytes = self.measurement.reserve_bytes;
        if reserve_bytes > 0 && freed_bytes > peak_bytes.max(reserve_bytes) && !self.is_changing_reserve {
            // The first and the last page of a write are padded.
            self.planned_reserve_change = Some(ReserveChange::Release(peak_bytes + 2 * PAGE_BYTES as u64));
        }
    }

    /// Returns the space that new data files must leave for the manifest that lists them, the node file and the WAL.
    pub fn get_metadata_bytes(&self) -> u64 {
        self.get_metadata_bytes_after(0)
    }

    /// Like [`Self::get_metadata_bytes`], for a job that changes the size of the manifest by `growth_bytes`.
    pub fn get_metadata_bytes_after(&self, growth_bytes: i64) -> u64 {
        let total_bytes = (self.manifest_bytes + self.stored_outbox_bytes).saturating_add_signed(growth_bytes);
        // Only a checkpoint changes the outboxes, so a manifest needs the space for them only until it is written.
        let outbox_bytes = self.stored_outbox_bytes.min(total_bytes);
        let manifest_bytes = (total_bytes - outbox_bytes).max(2 * PAGE_BYTES as u64);
        reserve_file::compute_metadata_bytes(&self.config, manifest_bytes) + outbox_bytes
    }

    /// Lets the reserve file grow ahead of a manifest that grows by `growth_bytes`, and returns whether to wait for that.
    /// If another program filled the disk in between, no further manifest would fit, and so no trim would free a file.
    /// Earlier checkpoints have `unapplied_bytes` of entries, which the last manifest may not include yet.
    pub fn prepare_manifest_growth(&mut self, unapplied_bytes: u64, growth_bytes: i64) -> bool {
        let is_large = growth_bytes >= MIN_LARGE_GROWTH_BYTES;
        let previous_bytes = self.manifest_bytes.max(2 * unapplied_bytes);
        let peak_bytes = previous_bytes + growth_bytes.max(0).unsigned_abs();
        let is_larger = clamp_to_signed(peak_bytes - self.manifest_bytes) >= MIN_LARGE_GROWTH_BYTES;
        self.expected_manifest_bytes = if is_larger { peak_bytes } else { 0 };
        let needed_bytes = reserve_file::compute_metadata_bytes(&self.config, peak_bytes);
        let can_grow = !self.is_full
            || (self.trial_write_at.is_none()
                && self.measurement.available_bytes >= needed_bytes + self.target_reserve_bytes);
        let lacks_reserve = is_large && self.measurement.reserve_bytes < needed_bytes && !self.is_reserve_unwritable;
        self.is_reserve_awaited = lacks_reserve && can_grow;
        self.is_check_requested |= self.is_reserve_awaited;
        lacks_reserve
    }

    pub fn get_manifest_bytes_without_outboxes(&self) -> u64 {
        self.manifest_bytes
    }

    /// Returns the free space at the last check.
    pub fn get_available_bytes(&self) -> u64 {
        self.measurement.available_bytes
    }

    /// Returns the free space and that of the data files.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.get_available_bytes().saturating_add(self.data_bytes)
    }

    /// Returns the spare bytes beyond the margin. They are negative on a full disk.
    pub fn get_usable_bytes(&self) -> i64 {
        let usable_bytes = self.get_spare_bytes_after(self.get_margin_bytes());
        if self.is_full { usable_bytes.min(-1) } else { usable_bytes }
    }

    /// Accounts for a write that the last measurement may not include.
    pub fn record_consumption(&mut self, byte_count: u64) {
        self.consumed_bytes += byte_count;
    }

    /// `outbox_bytes` is the size of the encoded outboxes of the applied states.
    pub fn record_outboxes(&mut self, outbox_bytes: u64) {
        self.applied_outbox_bytes = convert_outbox_bytes(outbox_bytes);
    }

    /// `outbox_bytes` is the size of the encoded outboxes in a manifest file of `file_bytes`.
    pub fn record_manifest(&mut self, data_bytes: u64, file_bytes: u64, outbox_bytes: u64) {
        self.data_bytes = data_bytes;
        self.stored_outbox_bytes = convert_outbox_bytes(outbox_bytes).min(file_bytes);
        self.manifest_bytes = file_bytes - self.stored_outbox_bytes;
        if self.manifest_bytes >= self.expected_manifest_bytes {
            self.expected_manifest_bytes = 0;
        }
    }

    /// Sizes the reserve file for the last manifest and `wal_bytes`, whose records may be in no segment yet.
    pub fn update_reserve_target(&mut self, wal_bytes: u64) {
        self.target_reserve_bytes = reserve_file::compute_size(
            &self.config,
            self.data_bytes + wal_bytes,
            self.manifest_bytes.max(self.expected_manifest_bytes),
        );
    }

    pub fn request_check(&mut self) {
        self.is_check_requested = true;
    }

    pub fn record_failed_write(&mut self, now: MonotonicTime) {
        self.has_failed_write = true;
        if self.get_spare_bytes_after(0) >= 0 {
            self.trial_write_at = Some(now + TRIAL_WRITE_DELAY);
        }
    }

    /// Returns whether [`Self::is_full`] has changed.
    pub fn update_full_state(&mut self) -> bool {
        let was_full = self.is_full;
        let lacks_space = if was_full {
            self.trial_write_at.is_some() || !self.leaves_margin(0, 0)
        } else {
            let measured_spare_bytes =
                self.get_spare_bytes_after(0).saturating_add_unsigned(self.get_unmeasured_bytes());
            measured_spare_bytes < 0 || self.is_exhausted()
        };
        self.is_full = lacks_space || self.has_failed_write;
        self.follows_trim &= self.is_full;
        self.is_full != was_full
    }

    /// Returns whether the owner must measure the space now, and pass the result to [`Self::finish_check`].
    pub fn start_check_if_due(&mut self, timers: &Timers) -> bool {
        // Checks become more frequent toward the limit, so that a fast writer is stopped there and not before.
        let is_estimate_coarse =
            clamp_to_signed(self.get_unmeasured_bytes()) > self.get_spare_bytes_after(0).max(0) / 4;
        self.is_check_requested |= timers.has_expired(Timer::SpaceCheck) || (is_estimate_coarse && !self.is_full);
        let is_due = self.is_check_requested && self.check_start_bytes.is_none();
        if is_due {
            self.is_check_requested = false;
            self.check_start_bytes = Some(self.consumed_bytes);
        }
        is_due
    }

    /// `result` has the free space and the size of the reserve file.
    pub fn finish_check(&mut self, timers: &mut Timers, memtable_bytes: u64, result: io::Result<(u64, u64)>) {
        let consumed_bytes = self.check_start_bytes.take().unwrap_or(self.consumed_bytes);
        timers.ensure_started(Timer::SpaceCheck, CHECK_INTERVAL);
        self.has_failed_write = false;
        match result {
            Ok(sizes) => self.record_measurement(sizes, memtable_bytes, consumed_bytes),
            Err(error) => {
                tracing::warn!(%error, "cannot measure the free disk space");
                self.measurement.consumed_bytes = consumed_bytes;
            }
        }
    }

    fn record_measurement(&mut self, sizes: (u64, u64), memtable_bytes: u64, consumed_bytes: u64) {
        let (available_bytes, reserve_bytes) = sizes;
        let outbox_bytes = self.stored_outbox_bytes.max(self.applied_outbox_bytes);
        let reserved_outbox_bytes = reserve_bytes.saturating_sub(self.target_reserve_bytes).min(outbox_bytes);
        // The next manifest has the outboxes, and so has the one that is written beside it.
        let unwritten_outbox_bytes = 2 * outbox_bytes - self.stored_outbox_bytes;
        let released_bytes = self.target_reserve_bytes.saturating_sub(reserve_bytes);
        let unwritten_bytes = memtable_bytes + self.manifest_bytes + unwritten_outbox_bytes + released_bytes;
        let borrowed_bytes = (2 * outbox_bytes + reserved_outbox_bytes).min(self.min_free_bytes / 2);
        self.measurement =
            Measurement { available_bytes, reserve_bytes, unwritten_bytes, borrowed_bytes, consumed_bytes };
        // The reserve file protects the outboxes from other programs, which is not worth a full disk.
        let can_grow = self.leaves_margin(outbox_bytes - reserved_outbox_bytes + self.min_free_bytes / 4, 0);
        self.outbox_reserve_bytes = if can_grow { outbox_bytes } else { reserved_outbox_bytes };
    }

    /// Plans to bring the reserve file to its target size. It grows back only once the disk is no longer full.
    pub fn plan_reserve_size(&mut self, now: MonotonicTime) {
        if !self.leaves_margin(0, 0) {
            // The measurement explains any failed write.
            self.trial_write_at = None;
        }
        let size = (self.target_reserve_bytes + self.outbox_reserve_bytes).next_multiple_of(PAGE_BYTES as u64);
        let may_grow = (!self.is_full || self.is_reserve_awaited) && self.reserve_growth_at <= now;
        let accepted_sizes = if may_grow { size..=2 * size } else { 0..=size };
        let is_trial_due = self.trial_write_at.is_some_and(|time| time <= now);
        if !self.is_changing_reserve && (is_trial_due || !accepted_sizes.contains(&self.measurement.reserve_bytes)) {
            let margin_bytes = self.get_margin_bytes().max(1).next_multiple_of(PAGE_BYTES as u64);
            let trial_bytes = if is_trial_due { margin_bytes } else { 0 };
            self.planned_reserve_change.get_or_insert(ReserveChange::Resize { size, trial_bytes });
        }
    }

    pub fn start_reserve_change(&mut self) -> Option<ReserveChange> {
        self.planned_reserve_change.take().inspect(|_| self.is_changing_reserve = true)
    }

    pub fn finish_reserve_change(&mut self, change: ReserveChange, result: &io::Result<()>, now: MonotonicTime) {
        let has_succeeded = result.is_ok();
        self.is_reserve_unwritable = result.as_ref().is_err_and(|error| !is_disk_full_error(error));
        self.is_changing_reserve = false;
        self.is_check_requested |= has_succeeded;
        if matches!(change, ReserveChange::Release(_)) {
            self.reserve_growth_at = now + TRIAL_WRITE_DELAY;
        }
        if has_succeeded && matches!(change, ReserveChange::Resize { trial_bytes: 1.., .. }) {
            // A write that has failed meanwhile has set a later time.
            self.trial_write_at.take_if(|time| *time <= now);
        }
    }

    fn get_margin_bytes(&self) -> u64 {
        self.min_free_bytes / MARGIN_DIVISOR
    }

    fn can_borrow_bytes(&self, byte_count: u64) -> bool {
        self.trial_write_at.is_none()
            && self.get_spare_bytes_after(byte_count) >= -clamp_to_signed(self.min_free_bytes / 2)
    }

    fn leaves_margin(&self, added_bytes: u64, freed_bytes: u64) -> bool {
        self.get_spare_bytes_after(added_bytes + self.get_margin_bytes()).saturating_add_unsigned(freed_bytes) >= 0
    }

    fn get_unmeasured_bytes(&self) -> u64 {
        self.consumed_bytes - self.measurement.consumed_bytes
    }

    fn get_spare_bytes_after(&self, byte_count: u64) -> i64 {
        let needed_bytes = self.measurement.unwritten_bytes + self.get_unmeasured_bytes() + byte_count;
        clamp_to_signed(self.measurement.available_bytes.saturating_add(self.measurement.borrowed_bytes))
            .saturating_sub_unsigned(self.min_free_bytes)
            .saturating_sub_unsigned(needed_bytes)
    }
}

/// Returns the whole pages that encoded outboxes of `byte_count` bytes take in the two copies of a manifest.
fn convert_outbox_bytes(byte_count: u64) -> u64 {
    2 * (byte_count - byte_count % PAGE_BYTES as u64)
}

fn clamp_to_signed(byte_count: u64) -> i64 {
    i64::try_from(byte_count).unwrap_or(i64::MAX)
}
