//! Runs the jobs that measure the free space and size the reserve file, and acts when the disk becomes full.

mod file_selection;
mod monitor;

use std::{io, sync::atomic::Ordering::Relaxed};

pub(super) use self::file_selection::{count_reclaimable_bytes, select_files_to_move};
use self::monitor::ReserveChange;
pub(super) use self::monitor::{SpaceClass, SpaceMonitor};
use super::Storage;
use super::rewrite_plans::plan_speculative_pass;
use super::scheduler::IoClass;
use super::transfer::count_exclusive_bytes;
use crate::disk::data_file::Extent;
use crate::disk::layout::LayoutWriter;
use crate::disk::{Disk, pacing::PacedDisk, reserve_file};
use crate::{GroupLog, JobClass};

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

impl Storage {
    /// Returns how many more bytes the disk can take. A negative result is what must be freed.
    pub fn get_usable_disk_bytes(&self) -> i64 {
        self.space.get_usable_bytes()
    }

    /// Returns whether so little of `min_free_disk_bytes` is left that further writes would soon take the reserve file.
    pub fn is_free_space_nearly_used(&self) -> bool {
        self.space.get_available_bytes() <= self.disk.config.min_free_disk_bytes / 4
    }

    /// Returns the disk space of a replica, with its entries in memory and what it has received of a snapshot.
    pub fn get_stored_bytes(&self, log: &GroupLog) -> u64 {
        let layout = &log.stored.layout;
        let extent_bytes: u64 = layout.get_extents().map(Extent::estimate_disk_bytes).sum();
        let staged_bytes = log.stored.staged.as_ref().map_or(0, |staged| count_exclusive_bytes(&staged.layout, layout));
        extent_bytes + staged_bytes + log.get_bytes_after(log.get_checkpoint_index())
    }

    /// Returns what rewrites and their manifests can free on a full disk. A pending trim is always worth carrying out.
    pub(super) fn count_freeable_bytes(&self) -> u64 {
        let has_speculative_pass = |log: &GroupLog| {
            let layout = &log.stored.layout;
            self.checkpoint.follows_trim
                && layout.is_indexed()
                && !layout.has_damaged_segments()
                && plan_speculative_pass(layout, self.get_known_trim_offset(log), log.incarnation).is_some()
        };
        let has_pending_trim =
            self.replicas.get_logs().any(|log| self.can_compact_group(log) || has_speculative_pass(log));
        if has_pending_trim { u64::MAX } else { self.publisher.get_reclaimable_bytes() }
    }

    pub(super) fn poll_space(&mut self) {
        self.update_full_state();
        if let Some(change) = self.space.start_reserve_change() {
            self.change_reserve(change);
        }
        if self.space.start_check_if_due(self.now) {
            self.start_space_check();
        }
    }

    /// Handles a write that has failed for lack of space.
    pub(super) fn report_full_disk(&mut self) {
        self.space.record_failed_write(self.now);
        self.update_full_state();
        // The manifest is smaller once the entries that it holds as unapplied are in segments.
        self.request_checkpoint();
    }

    pub(super) fn update_full_state(&mut self) {
        if !self.space.update_full_state() {
            return;
        }
        // A full disk skips merges, ignores the holds of transfers, and moves less sparse files.
        self.compaction.add_candidates(self.replicas.list_group_ids());
        let available_bytes = self.space.get_available_bytes();
        if !self.space.is_full() {
            tracing::info!(available_bytes, "the disk has free space again");
            return;
        }
        tracing::warn!(
            available_bytes,
            memtable_bytes = self.replicas.memtable_bytes,
            min_free_disk_bytes = self.disk.config.min_free_disk_bytes,
            "the disk is full, so appends are refused"
        );
        // A checkpoint frees the WAL, and lets retention see every record.
        self.request_checkpoint();
        self.publisher.is_dirty = true;
    }

    fn start_space_check(&mut self) {
        // A checkpoint puts the entries that are not applied into both copies of the manifest.
        let memtable_bytes = 2 * self.replicas.memtable_bytes - self.replicas.get_applied_memtable_bytes();
        let checkpointed_bytes = self.checkpoint.written_bytes.clone();
        let measure = move |disk: &Disk| {
            let unwritten_memtable_bytes = memtable_bytes.saturating_sub(checkpointed_bytes.load(Relaxed));
            (unwritten_memtable_bytes, reserve_file::measure_space(disk))
        };
        self.start_job(JobClass::Background, "check free space", measure, |storage, (memtable_bytes, result)| {
            storage.space.update_reserve_target(&storage.disk.config, storage.wal.get_file_bytes());
            storage.space.finish_check(memtable_bytes, result);
            storage.update_full_state();
            storage.space.plan_reserve_size(storage.now);
        });
    }

    fn change_reserve(&mut self, change: ReserveChange) {
        let run = move |disk: PacedDisk| async move {
            match change {
                ReserveChange::Release(byte_count) => reserve_file::shrink_file(&*disk.file_system, byte_count),
                ReserveChange::Resize { size, trial_bytes } => {
                    reserve_file::resize_file(&disk, size + trial_bytes).await?;
                    reserve_file::resize_file(&disk, size).await
                }
            }
        };
        self.start_paced_job(IoClass::Checkpoint, "resize reserve file", run, move |storage, result| {
            storage.space.finish_reserve_change(change, &result, storage.now);
            if let Err(error) = result {
                storage.report_write_error("a write of the reserve file", &error);
            }
        });
    }
}
