//! Decides whether the disk is full, and keeps the space that ending this state takes.
//!
//! The *spare* bytes are the free space beyond `min_free_disk_bytes`, after the memtable and the reserve file have been
//! written. The disk is full from when they are negative until they reach a margin, so that the state does not flap.

mod file_selection;
mod reserve_file;

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use twinlog_consensus::MonotonicTime;

pub(super) use self::file_selection::{count_reclaimable_bytes, select_files_to_move};
use super::Storage;
use super::rewrite_plans::plan_pass;
use super::scheduler::IoClass;
use super::transfer::count_exclusive_bytes;
use crate::disk::layout::LayoutWriter;
use crate::disk::{Disk, data_file, manifest, parse_file_number};
use crate::timer::Timer;
use crate::{FileSystem, GroupLog, JobClass, PAGE_BYTES, StorageConfig};

/// Another program can use up the space at any time, so an idle node measures it too.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A failed write is repeated with the space of the reserve file before that file takes it back.
const TRIAL_WRITE_DELAY: Duration = Duration::from_millis(1500);
/// The margin is this fraction of `min_free_disk_bytes`.
const MARGIN_DIVISOR: u64 = 8;
/// Each failed flush of the WAL gets at least this fraction of the reserve file.
const WAL_STEP_DIVISOR: u64 = 8;

/// The free space at one time.
#[derive(Clone, Copy)]
struct Measurement {
    available_bytes: u64,
    /// The space that the memtable, the next manifest and the missing part of the reserve file were going to take.
    unwritten_bytes: u64,
    /// The value of [`SpaceMonitor::consumed_bytes`] before the measurement.
    consumed_bytes: u64,
}

pub(super) struct SpaceMonitor {
    min_free_bytes: u64,
    measurement: Measurement,
    /// An upper bound of the space that the appends and transfers of this process have taken.
    consumed_bytes: u64,
    is_full: bool,
    /// Set from a write that failed although the file system reported enough space, as it does under a quota or without
    /// inodes, until a trial write succeeds: the time from which that is tried.
    trial_write_at: Option<MonotonicTime>,
    manifest_bytes: u64,
    is_checking: bool,
    is_check_requested: bool,
    pub timer: Timer,
    /// `None` after a failed change of the reserve file, which may have any size then.
    reserve_bytes: Option<u64>,
    target_reserve_bytes: u64,
    is_resizing_reserve: bool,
}

impl SpaceMonitor {
    /// Measures the space of a directory that has just been recovered. Blocks on I/O.
    pub fn measure(file_system: &dyn FileSystem, config: &StorageConfig, memtable_bytes: u64) -> io::Result<Self> {
        let (mut data_bytes, mut manifest_bytes, mut reserve_bytes) = (0, 0, 0);
        for (name, size) in file_system.list_files()? {
            match name.as_str() {
                manifest::FILE_NAME => manifest_bytes = size,
                reserve_file::FILE_NAME => reserve_bytes = size,
                _ if parse_file_number(&name, data_file::FILE_EXTENSION).is_some() => data_bytes += size,
                _ => {}
            }
        }
        let target_reserve_bytes = reserve_file::compute_size(config, data_bytes, manifest_bytes);
        Ok(Self {
            min_free_bytes: config.min_free_disk_bytes.max(1),
            measurement: Measurement {
                available_bytes: file_system.get_available_bytes()?,
                unwritten_bytes: memtable_bytes + manifest_bytes + target_reserve_bytes.saturating_sub(reserve_bytes),
                consumed_bytes: 0,
            },
            consumed_bytes: 0,
            is_full: false,
            trial_write_at: None,
            manifest_bytes,
            is_checking: false,
            is_check_requested: true,
            timer: Timer::Stopped,
            reserve_bytes: Some(reserve_bytes),
            target_reserve_bytes,
            is_resizing_reserve: false,
        })
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Returns whether the disk is full, or so far into `min_free_disk_bytes` that it must not wait for a check to say so.
    pub fn is_exhausted(&self) -> bool {
        self.is_full || self.get_spare_bytes_after(0) < -clamp_to_signed(self.min_free_bytes / 4)
    }

    /// Returns whether half of `min_free_disk_bytes` is used up. The rest is only for work that frees space.
    pub fn is_critical(&self) -> bool {
        self.is_full && !self.can_borrow_bytes(0)
    }

    /// Returns whether `byte_count` bytes can be written at all.
    pub fn has_free_bytes(&self, byte_count: u64) -> bool {
        self.get_unmeasured_bytes() + byte_count <= self.measurement.available_bytes
    }

    /// Returns the space that new data files must leave for the manifest that lists them, the node file and the WAL.
    pub fn get_metadata_bytes(&self, config: &StorageConfig) -> u64 {
        reserve_file::compute_size(config, 0, self.manifest_bytes)
    }

    /// Returns whether `byte_count` bytes can be written without making the disk full.
    pub fn has_spare_bytes(&self, byte_count: u64) -> bool {
        self.get_spare_bytes_after(byte_count) >= 0
    }

    /// Returns whether `byte_count` bytes can be written that are freed again soon.
    pub fn can_borrow_bytes(&self, byte_count: u64) -> bool {
        self.trial_write_at.is_none()
            && self.get_spare_bytes_after(byte_count) >= -clamp_to_signed(self.min_free_bytes / 2)
    }

    /// Returns whether `byte_count` bytes can be added for good, if that frees `replaced_bytes`.
    pub fn can_store_bytes(&self, byte_count: u64, replaced_bytes: u64) -> bool {
        let spare_bytes = self.get_spare_bytes_after(byte_count).saturating_add_unsigned(replaced_bytes);
        self.can_borrow_bytes(byte_count) && spare_bytes >= clamp_to_signed(self.get_margin_bytes())
    }

    /// Returns whether a checkpoint of `byte_count` bytes leaves compaction the space that it needs.
    pub fn can_write_checkpoint(&self, byte_count: u64) -> bool {
        let available_bytes = self.measurement.available_bytes;
        let protected_bytes = self.get_missing_reserve_bytes() / 4 * 3;
        !self.is_full || byte_count + 2 * PAGE_BYTES as u64 + protected_bytes <= available_bytes
    }

    /// Returns the free space at the last check.
    pub fn get_available_bytes(&self) -> u64 {
        self.measurement.available_bytes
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

    /// Sizes the reserve file for the files of a new manifest.
    pub fn record_manifest(&mut self, config: &StorageConfig, data_bytes: u64, manifest_bytes: u64) {
        self.manifest_bytes = manifest_bytes;
        self.target_reserve_bytes = reserve_file::compute_size(config, data_bytes, manifest_bytes);
    }

    pub fn request_check(&mut self) {
        self.is_check_requested = true;
    }

    fn get_margin_bytes(&self) -> u64 {
        self.min_free_bytes / MARGIN_DIVISOR
    }

    fn get_missing_reserve_bytes(&self) -> u64 {
        self.target_reserve_bytes.saturating_sub(self.reserve_bytes.unwrap_or(0))
    }

    fn get_unmeasured_bytes(&self) -> u64 {
        self.consumed_bytes - self.measurement.consumed_bytes
    }

    fn get_spare_bytes_after(&self, byte_count: u64) -> i64 {
        let needed_bytes = self.measurement.unwritten_bytes + self.get_unmeasured_bytes() + byte_count;
        clamp_to_signed(self.measurement.available_bytes)
            .saturating_sub_unsigned(self.min_free_bytes)
            .saturating_sub_unsigned(needed_bytes)
    }
}

/// Makes the files of `writer` durable, unless they leave less than `metadata_bytes` free. Then no manifest could
/// list them and free the files that they replace, so they are deleted.
pub(super) fn finish_data_files(mut writer: LayoutWriter<'_>, metadata_bytes: u64) -> io::Result<()> {
    writer.segments.close_file()?;
    writer.runs.file.close_file()?;
    let has_files = writer.segments.has_files() || writer.runs.file.has_files();
    if has_files && writer.segments.disk.file_system.get_available_bytes()? < metadata_bytes {
        return Err(io::ErrorKind::StorageFull.into());
    }
    writer.finish()
}

fn clamp_to_signed(byte_count: u64) -> i64 {
    i64::try_from(byte_count).unwrap_or(i64::MAX)
}

impl Storage {
    /// Returns how many more bytes the disk can take. A negative result is what must be freed.
    pub fn get_usable_disk_bytes(&self) -> i64 {
        self.space.get_usable_bytes()
    }

    /// Returns the disk space of a replica, with its entries in memory and what it has received of a snapshot.
    pub fn get_stored_bytes(&self, log: &GroupLog) -> u64 {
        let layout = &log.stored.layout;
        let extent_bytes: u64 = layout.get_extents().map(|extent| extent.length).sum();
        let staged_bytes = log.stored.staged.as_ref().map_or(0, |staged| count_exclusive_bytes(&staged.layout, layout));
        extent_bytes + staged_bytes + log.get_bytes_after(log.get_checkpoint_index())
    }

    pub(super) fn poll_space(&mut self) {
        let space = &mut self.space;
        let spare_bytes = space.get_spare_bytes_after(0);
        // Checks become more frequent toward the limit, so that a fast writer is stopped there and not before.
        let is_estimate_coarse =
            !space.is_full && clamp_to_signed(space.get_unmeasured_bytes()) > spare_bytes.max(0) / 4;
        if space.timer.poll_expiry(self.now) || is_estimate_coarse {
            space.request_check();
        }
        if space.is_exhausted() {
            self.enter_full_state();
        }
        if self.space.is_check_requested && !self.space.is_checking {
            self.start_space_check();
        }
    }

    /// Handles a write that has failed for lack of space.
    pub(super) fn report_full_disk(&mut self) {
        if self.space.has_spare_bytes(0) {
            self.space.trial_write_at = Some(self.now + TRIAL_WRITE_DELAY);
        }
        self.enter_full_state();
        self.release_reserve_for_trim();
        // The manifest is smaller once the entries that it holds as unapplied are in segments.
        self.request_checkpoint();
    }

    pub(super) fn update_full_state(&mut self) {
        let space = &mut self.space;
        if space.get_spare_bytes_after(0).saturating_add_unsigned(space.get_unmeasured_bytes()) < 0 {
            self.enter_full_state();
        } else if space.is_full && space.can_store_bytes(0, 0) {
            tracing::info!(available_bytes = space.get_available_bytes(), "the disk has free space again");
            space.is_full = false;
            // Merges were skipped meanwhile.
            self.compaction.add_candidates(self.replicas.list_group_ids());
        }
    }

    fn enter_full_state(&mut self) {
        if std::mem::replace(&mut self.space.is_full, true) {
            return;
        }
        tracing::warn!(
            available_bytes = self.space.get_available_bytes(),
            memtable_bytes = self.replicas.memtable_bytes,
            min_free_disk_bytes = self.space.min_free_bytes,
            "the disk is full, so appends are refused"
        );
        // A checkpoint frees the WAL, and lets retention see every record.
        self.request_checkpoint();
        // Transfers no longer hold compaction, and less sparse files are worth moving.
        self.compaction.add_candidates(self.replicas.list_group_ids());
        self.publisher.is_dirty = true;
    }

    fn start_space_check(&mut self) {
        let space = &mut self.space;
        space.is_checking = true;
        space.is_check_requested = false;
        // A checkpoint puts the entries that are not applied into both copies of the manifest.
        let memtable_bytes = 2 * self.replicas.memtable_bytes - self.replicas.get_applied_memtable_bytes();
        let consumed_bytes = space.consumed_bytes;
        let checkpointed_bytes = self.checkpoint.written_bytes.clone();
        let measure = move |disk: &Disk| {
            let unwritten_memtable_bytes = memtable_bytes.saturating_sub(checkpointed_bytes.load(Relaxed));
            (unwritten_memtable_bytes, reserve_file::measure_space(disk))
        };
        self.start_job(JobClass::Background, "check free space", measure, move |storage, (memtable_bytes, result)| {
            let space = &mut storage.space;
            space.is_checking = false;
            space.timer.ensure_started(CHECK_INTERVAL);
            match result {
                Ok((available_bytes, reserve_bytes)) => {
                    let unwritten_bytes = memtable_bytes
                        + space.manifest_bytes
                        + space.target_reserve_bytes.saturating_sub(reserve_bytes);
                    space.measurement = Measurement { available_bytes, unwritten_bytes, consumed_bytes };
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot measure the free disk space");
                    space.measurement.consumed_bytes = consumed_bytes;
                }
            }
            storage.update_full_state();
            storage.adjust_reserve();
        });
    }

    fn adjust_reserve(&mut self) {
        let space = &self.space;
        let target_bytes = space.target_reserve_bytes;
        if !space.is_full {
            let is_sized = space.reserve_bytes.is_some_and(|bytes| (target_bytes..=2 * target_bytes).contains(&bytes));
            if !is_sized {
                self.resize_reserve(target_bytes, 0);
            }
        } else if space.trial_write_at.is_some_and(|time| time <= self.now)
            && space.has_spare_bytes(space.get_margin_bytes())
        {
            self.resize_reserve(target_bytes, space.get_margin_bytes().max(1).next_multiple_of(PAGE_BYTES as u64));
        } else {
            if !space.has_spare_bytes(space.get_margin_bytes()) {
                // The measurement explains any failed write.
                self.space.trial_write_at = None;
            }
            if self.space.get_available_bytes() < target_bytes {
                self.release_reserve_for_trim();
            } else if self.space.reserve_bytes.is_some_and(|bytes| bytes > target_bytes) {
                self.resize_reserve(target_bytes, 0);
            }
        }
    }

    /// Gives the reserve file `size`, after testing that `trial_bytes` more can be written.
    fn resize_reserve(&mut self, size: u64, trial_bytes: u64) {
        if std::mem::replace(&mut self.space.is_resizing_reserve, true) {
            return;
        }
        let resize = move |disk| async move {
            reserve_file::resize_file(&disk, size + trial_bytes).await?;
            reserve_file::resize_file(&disk, size).await
        };
        let trial_write_at = self.space.trial_write_at;
        self.start_paced_job(IoClass::Checkpoint, "resize reserve file", resize, move |storage, result| {
            let space = &mut storage.space;
            space.is_resizing_reserve = false;
            match result {
                Ok(()) => {
                    space.reserve_bytes = Some(size);
                    if trial_bytes > 0 && space.trial_write_at == trial_write_at {
                        space.trial_write_at = None;
                    }
                    space.request_check();
                }
                Err(error) => {
                    space.reserve_bytes = None;
                    storage.report_write_error("a write of the reserve file", &error);
                }
            }
        });
    }

    /// Shortens the reserve file for a flush of the WAL that has failed for lack of space, since a trim is logged behind it.
    pub(super) fn shrink_reserve_for_wal(&mut self) {
        let step_bytes = self.wal.get_unflushed_bytes().max(self.space.target_reserve_bytes / WAL_STEP_DIVISOR);
        match self.space.reserve_bytes.unwrap_or(0).saturating_sub(step_bytes.next_multiple_of(PAGE_BYTES as u64)) {
            0 => self.release_reserve(),
            size => self.resize_reserve(size, 0),
        }
    }

    /// Deletes the reserve file if a job that has failed for lack of space would free at least its size.
    pub(super) fn release_reserve_for_bytes(&mut self, reclaimable_bytes: u64) {
        if self.space.reserve_bytes.is_none_or(|bytes| bytes <= reclaimable_bytes) {
            self.release_reserve();
        }
    }

    /// Deletes the reserve file if a trim waits for its checkpoint or compaction. Any earlier, the program that has
    /// filled the disk could take that space too.
    fn release_reserve_for_trim(&mut self) {
        let has_pending_trim = |log: &GroupLog| {
            log.get_state().get_start_offset() > log.stored.checkpoint.start_offset
                || plan_pass(&log.stored.layout, self.get_known_trim_offset(log), log.incarnation).is_some()
        };
        if self.space.reserve_bytes != Some(0)
            && self.replicas.list_group_ids().into_iter().filter_map(|id| self.get_log(id)).any(has_pending_trim)
        {
            self.release_reserve();
        }
    }

    pub(super) fn release_reserve(&mut self) {
        if self.space.reserve_bytes == Some(0) || std::mem::replace(&mut self.space.is_resizing_reserve, true) {
            return;
        }
        self.start_job(JobClass::Background, "delete reserve file", reserve_file::remove_file, |storage, result| {
            let space = &mut storage.space;
            space.is_resizing_reserve = false;
            match result {
                Ok(()) => {
                    space.request_check();
                    space.reserve_bytes = Some(0);
                }
                Err(error) => tracing::warn!(%error, "cannot delete the reserve file"),
            }
        });
    }
}
