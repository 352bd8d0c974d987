//! Publishes changed layouts in the manifest, which frees the files that they replaced, and watches the free space.

use std::{io, time::Duration};

use super::Storage;
use crate::Lane;
use crate::disk::manifest::{Manifest, WalStart};
use crate::disk::pacer::{Pace, Pacer};
use crate::disk::{Disk, data_file};
use crate::timer::Timer;

/// Changes within this time share one manifest.
const MIN_MANIFEST_INTERVAL: Duration = Duration::from_millis(250);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Publisher {
    /// True if the next manifest would differ from the last.
    pub is_dirty: bool,
    /// True if a repair is in no manifest yet. A crash would undo it, and only a read or the scrub would notice.
    pub has_new_repair: bool,
    wal_start: WalStart,
    durable_wal_start: WalStart,
    /// A manifest that waits for the WAL, and its first protected file ID. It reflects writes that
    /// are not durable yet, and after a crash their sequences would be used again.
    waiting: Option<(Manifest, u64)>,
    is_writing: bool,
    pub interval_timer: Timer,
    /// A longer interval, for a manifest that frees no WAL file and holds no repair, while the disk has room.
    pub rewrite_timer: Timer,
    /// The files that wait for their deletion.
    unused_file_ids: Vec<u64>,
    is_deleting: bool,

    pub is_disk_full: bool,
    pub available_bytes: u64,
    pub space_check_timer: Timer,
    is_checking_space: bool,
}

impl Publisher {
    pub fn new(wal_start: WalStart) -> Self {
        Self { wal_start, durable_wal_start: wal_start, ..Self::default() }
    }

    pub fn set_wal_start(&mut self, wal_start: WalStart) {
        (self.wal_start, self.is_dirty) = (wal_start, true);
    }

    /// Returns the number below which WAL files can be recycled.
    pub fn get_first_needed_wal_file(&self) -> u64 {
        self.durable_wal_start.file_number
    }

    pub fn schedule_space_check(&mut self) {
        self.space_check_timer.ensure_started(SPACE_CHECK_INTERVAL);
    }
}

impl Storage {
    pub(super) fn poll_publisher(&mut self) {
        let publisher = &mut self.publisher;
        let is_idle = !publisher.is_writing && publisher.waiting.is_none();
        let is_urgent = publisher.wal_start.sequence != publisher.durable_wal_start.sequence
            || publisher.is_disk_full
            || publisher.has_new_repair;
        let is_due = publisher.rewrite_timer.poll_ready(self.now) || is_urgent;
        if publisher.interval_timer.poll_ready(self.now) && is_due && is_idle && std::mem::take(&mut publisher.is_dirty)
        {
            // If this manifest fails, its successor must not wait for the longer interval either.
            (publisher.has_new_repair, publisher.rewrite_timer) = (false, Timer::Stopped);
            let writers = [
                self.checkpoint.first_file_id,
                self.compaction.first_file_id,
                self.transfers.receiver.get_first_file_id(),
            ];
            let first_protected_file_id = writers.into_iter().flatten().fold(self.disk.get_next_file_id(), u64::min);
            let manifest = self.replicas.create_manifest(self.publisher.wal_start, self.get_last_sequence());
            self.publisher.waiting = Some((manifest, first_protected_file_id));
        }
        let durable_sequence = self.get_durable_sequence();
        if let Some((manifest, first_protected_file_id)) =
            self.publisher.waiting.take_if(|(manifest, _)| manifest.durable_sequence <= durable_sequence)
        {
            self.start_manifest_write(manifest, first_protected_file_id);
        }
        if !self.publisher.is_deleting && !self.publisher.unused_file_ids.is_empty() {
            self.start_deletion();
        }
        if self.publisher.space_check_timer.poll_expiry(self.now)
            && !std::mem::replace(&mut self.publisher.is_checking_space, true)
        {
            self.start_job(
                Lane::Background,
                "check free space",
                |disk| disk.file_system.get_available_bytes(),
                |storage, result| {
                    storage.publisher.is_checking_space = false;
                    storage.set_available_bytes(result.unwrap_or(storage.publisher.available_bytes));
                },
            );
        }
    }

    fn start_manifest_write(&mut self, manifest: Manifest, first_protected_file_id: u64) {
        self.publisher.is_writing = true;
        let wal_start = manifest.wal_start;
        let publish = move |disk: &_| manifest.publish(disk, first_protected_file_id);
        self.start_job(Lane::Background, "publish manifest", publish, move |storage, result| {
            let publisher = &mut storage.publisher;
            publisher.is_writing = false;
            publisher.interval_timer.ensure_started(MIN_MANIFEST_INTERVAL);
            publisher.schedule_space_check();
            match result {
                Ok(usage) => {
                    // The manifest of many thousand groups is large, and must not take much of the disk's time.
                    let bytes_per_second = storage.disk.config.compaction_bytes_per_second;
                    publisher.interval_timer.charge_bytes(usage.manifest_bytes, bytes_per_second / 2);
                    publisher.rewrite_timer.charge_bytes(usage.manifest_bytes, bytes_per_second / 32);
                    (publisher.durable_wal_start, publisher.unused_file_ids) = (wal_start, usage.unused_file_ids);
                    let (sparse_files, move_delay) =
                        (&mut storage.compaction.sparse_files, storage.disk.config.move_delay);
                    sparse_files.set_files(usage.sparse_file_ids, usage.sparse_group_ids, move_delay);
                }
                Err(error) => {
                    publisher.is_dirty = true;
                    storage.report_write_error("a write of the manifest", &error);
                }
            }
        });
    }

    fn start_deletion(&mut self) {
        self.publisher.is_deleting = true;
        let file_ids = std::mem::take(&mut self.publisher.unused_file_ids);
        let pace = if self.publisher.is_disk_full { Pace::Fixed(u64::MAX) } else { Pace::Compaction };
        let delete = move |disk: &Disk| {
            let mut pacer = Pacer::new(pace);
            file_ids.into_iter().try_for_each(|file_id| {
                match pacer.remove_file(disk, &data_file::format_file_name(file_id)) {
                    // A manifest can list a file that the previous job was still deleting.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    result => result,
                }
            })
        };
        self.start_job(Lane::Background, "delete files", delete, |storage, result| {
            storage.publisher.is_deleting = false;
            storage.publisher.schedule_space_check();
            if let Err(error) = result {
                storage.publisher.is_dirty = true;
                storage.report_write_error("the deletion of a data file", &error);
            }
        });
    }

    pub(super) fn set_available_bytes(&mut self, available_bytes: u64) {
        self.publisher.available_bytes = available_bytes;
        self.set_disk_full(available_bytes < self.disk.config.min_free_disk_bytes.max(1));
    }

    pub(super) fn set_disk_full(&mut self, is_disk_full: bool) {
        let (available_bytes, min_free_disk_bytes) =
            (self.publisher.available_bytes, self.disk.config.min_free_disk_bytes);
        match (std::mem::replace(&mut self.publisher.is_disk_full, is_disk_full), is_disk_full) {
            (false, true) => {
                tracing::warn!(available_bytes, min_free_disk_bytes, "the disk is full, so writes are refused")
            }
            (true, false) => tracing::info!(available_bytes, "the disk has free space again"),
            _ => {}
        }
        if is_disk_full {
            self.publisher.schedule_space_check();
        }
    }
}
