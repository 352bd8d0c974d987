//! Publishes changed layouts in the manifest, which frees the files that they replaced.

use std::{io, time::Duration};

use super::scheduler::IoClass;
use super::space::{count_reclaimable_bytes, select_files_to_move};
use super::{Storage, is_disk_full_error};
use crate::disk::data_file;
use crate::disk::manifest::{Manifest, WalStart};
use crate::disk::pacing::PacedDisk;
use crate::file_system::add_file_name;
use crate::timer::Timer;

/// Changes within this time share one manifest.
const MIN_MANIFEST_INTERVAL: Duration = Duration::from_millis(250);
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Publisher {
    /// True if the next manifest would differ from the last.
    pub is_dirty: bool,
    /// The manifests of this process are numbered from 1.
    created_number: u64,
    durable_number: u64,
    /// The first manifest with all damage and repairs. A crash before it undoes them, and only a read would notice.
    urgent_number: u64,
    /// True if a replica has become damaged, so that the next manifest does not wait for `interval_timer`.
    pub has_new_damage: bool,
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
    pub deletion_retry_timer: Timer,
    reclaimable_bytes: u64,
}

impl Publisher {
    pub fn new(wal_start: WalStart) -> Self {
        Self { wal_start, durable_wal_start: wal_start, ..Self::default() }
    }

    pub fn set_wal_start(&mut self, wal_start: WalStart) {
        (self.wal_start, self.is_dirty) = (wal_start, true);
    }

    /// Requests a manifest without the longer interval, and returns its number.
    pub fn request_urgent_manifest(&mut self) -> u64 {
        (self.urgent_number, self.is_dirty) = (self.created_number + 1, true);
        self.urgent_number
    }

    /// Returns the number below which WAL files can be recycled.
    pub fn get_first_needed_wal_file(&self) -> u64 {
        self.durable_wal_start.file_number
    }

    /// Returns the unused bytes in data files at the last manifest, if that has failed or the disk was full.
    pub fn get_reclaimable_bytes(&self) -> u64 {
        self.reclaimable_bytes
    }

    /// Returns whether the files that earlier changes have replaced are deleted.
    pub fn is_up_to_date(&self) -> bool {
        let is_publishing = self.is_dirty || self.waiting.is_some() || self.is_writing;
        !is_publishing && !self.is_deleting && self.unused_file_ids.is_empty()
    }
}

impl Storage {
    /// Returns whether a restart would forget damage that was found, or undo a repair.
    pub fn has_unpublished_damage(&self) -> bool {
        self.publisher.urgent_number > self.publisher.durable_number
    }

    pub(super) fn poll_publisher(&mut self) {
        let publisher = &mut self.publisher;
        publisher.is_dirty |= publisher.deletion_retry_timer.poll_expiry(self.now);
        let is_idle = !publisher.is_writing && publisher.waiting.is_none() && !self.quarantine.is_writing();
        let is_urgent = publisher.wal_start.sequence != publisher.durable_wal_start.sequence
            || self.space.is_full()
            || publisher.urgent_number > publisher.durable_number;
        let is_due = publisher.rewrite_timer.poll_ready(self.now) || is_urgent;
        let is_ready = publisher.interval_timer.poll_ready(self.now) || publisher.has_new_damage;
        if is_ready && is_due && is_idle && std::mem::take(&mut publisher.is_dirty) {
            publisher.created_number += 1;
            (publisher.has_new_damage, publisher.interval_timer) = (false, Timer::Stopped);
            // If this manifest fails, its successor must not wait for the longer interval either.
            publisher.rewrite_timer = Timer::Stopped;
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
    }

    fn start_manifest_write(&mut self, manifest: Manifest, first_protected_file_id: u64) {
        self.publisher.is_writing = true;
        self.key_filters.request_update();
        let wal_start = manifest.wal_start;
        let is_disk_full = self.space.is_full();
        let run = move |disk: PacedDisk| async move {
            let result = manifest.publish(&disk, first_protected_file_id).await.and_then(|mut usage| {
                if is_disk_full {
                    select_files_to_move(&disk, &manifest, &mut usage)?;
                }
                Ok((usage, manifest.get_extents().map(|extent| extent.length).sum()))
            });
            let reclaimable_bytes = (is_disk_full || result.is_err())
                .then(|| count_reclaimable_bytes(&disk, &manifest, first_protected_file_id));
            (result, reclaimable_bytes.and_then(Result::ok).unwrap_or(0))
        };
        self.start_paced_job(
            IoClass::Checkpoint,
            "publish manifest",
            run,
            move |storage, (result, reclaimable_bytes)| {
                let publisher = &mut storage.publisher;
                publisher.reclaimable_bytes = reclaimable_bytes;
                publisher.is_writing = false;
                publisher.interval_timer.ensure_started(MIN_MANIFEST_INTERVAL);
                match result {
                    Ok((usage, data_bytes)) => {
                        storage.space.record_manifest(data_bytes, usage.manifest_bytes);
                        // The manifest of many thousand groups is large, and must not take much of the disk's time.
                        let bytes_per_second = storage.disk.config.compaction_bytes_per_second;
                        // With the last of the space, each step of a compaction waits for a manifest.
                        if !storage.space.is_critical() {
                            publisher.interval_timer.charge_bytes(usage.manifest_bytes, bytes_per_second / 2);
                        }
                        publisher.rewrite_timer.charge_bytes(usage.manifest_bytes, bytes_per_second / 128);
                        (publisher.durable_wal_start, publisher.unused_file_ids) = (wal_start, usage.unused_file_ids);
                        publisher.durable_number = publisher.created_number;
                        let move_delay = if is_disk_full { Duration::ZERO } else { storage.disk.config.move_delay };
                        let sparse_files = &mut storage.compaction.sparse_files;
                        sparse_files.set_files(usage.sparse_file_ids, usage.sparse_group_ids, move_delay);
                        storage.finish_published_repairs(storage.publisher.durable_number);
                    }
                    Err(error) => {
                        publisher.is_dirty = true;
                        if is_disk_full_error(&error) {
                            let metadata_bytes = storage.space.get_metadata_bytes(&storage.disk.config);
                            storage.space.release_reserve(metadata_bytes, storage.count_freeable_bytes());
                        }
                        storage.report_write_error("a write of the manifest", &error);
                    }
                }
            },
        );
    }

    fn start_deletion(&mut self) {
        self.publisher.is_deleting = true;
        let file_ids = std::mem::take(&mut self.publisher.unused_file_ids);
        let delete = move |disk| delete_data_files(disk, file_ids);
        self.start_paced_job(IoClass::Compaction, "delete files", delete, |storage, result| {
            storage.publisher.is_deleting = false;
            storage.space.request_check();
            if let Err(error) = result {
                // Each manifest lists the file again. No data is at risk, even after an I/O error.
                storage.publisher.deletion_retry_timer.ensure_started(DELETION_RETRY_DELAY);
                tracing::warn!(%error, "the deletion of a data file failed and will be tried again");
            }
        });
    }
}

/// Tries every file, and returns the first error.
async fn delete_data_files(disk: PacedDisk, file_ids: Vec<u64>) -> io::Result<()> {
    let mut first_result = Ok(());
    for file_id in file_ids {
        let name = data_file::format_file_name(file_id);
        let result = disk.remove_file(&name).await.map_err(|error| add_file_name("delete", &name, error));
        disk.open_files.close_file(file_id);
        match result {
            // A manifest can list a file that the previous job was still deleting.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => first_result = first_result.and(result),
        }
    }
    first_result
}
