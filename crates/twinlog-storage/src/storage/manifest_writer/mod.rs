//! Commits changed layouts to the manifest, which frees the files that they replaced.

mod file_selection;

use std::io;
use std::time::Duration;

use self::file_selection::{count_reclaimable_bytes, select_files_to_move};
use super::context::Context;
use super::scheduler::{IoClass, compute_duration};
use super::tails::compute_budget_bytes;
use super::timers::Timer;
use super::wal::Wal;
use crate::disk::data_file;
use crate::disk::manifest::{FileUsage, Manifest, WalStart};
use crate::disk::pacing::PacedDisk;
use crate::file_system::add_file_name;

/// Changes within this time share one manifest.
const MIN_MANIFEST_INTERVAL: Duration = Duration::from_millis(250);
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) enum ManifestCompletion {
    Written(ManifestWrite),
    FilesDeleted { tail_file_id: Option<u64>, result: io::Result<()> },
}

pub(super) struct ManifestWrite {
    wal_start: WalStart,
    was_disk_full: bool,
    /// The size of the extents that the manifest lists.
    data_bytes: u64,
    reclaimable_bytes: u64,
    result: io::Result<FileUsage>,
}

/// What the other parts learn from a durable manifest.
pub(super) struct DurableManifest {
    pub number: u64,
    pub wal_start: WalStart,
    pub was_disk_full: bool,
    pub usage: FileUsage,
}

#[derive(Default)]
pub(super) struct ManifestWriter {
    started_number: u64,
    durable_number: u64,
    /// The start that the last checkpoint allows.
    checkpointed_wal_start: WalStart,
    /// The start of the latest manifest. It stays behind while the WAL has entries that belong to no log.
    wal_start: WalStart,
    durable_wal_start: WalStart,
    /// A manifest that waits for the WAL, and its first protected file ID. It reflects writes that
    /// are not durable yet, and after a crash their sequences would be used again.
    waiting: Option<(Manifest, u64)>,
    is_writing: bool,
    /// The size of the outboxes in the latest manifest.
    outbox_bytes: u64,
    /// The files that wait for their deletion.
    unused_file_ids: Vec<u64>,
    is_deleting: bool,
    /// A heal releases all tail files at once, while the peers catch up. So they are deleted apart, and more slowly.
    unused_tail_file_ids: Vec<u64>,
    is_deleting_tail_file: bool,
    reclaimable_bytes: u64,
}

impl ManifestWriter {
    pub fn new(wal_start: WalStart) -> Self {
        Self { checkpointed_wal_start: wal_start, wal_start, durable_wal_start: wal_start, ..Self::default() }
    }

    pub fn set_wal_start(&mut self, context: &mut Context, wal_start: WalStart) {
        self.checkpointed_wal_start = wal_start;
        context.requests.request_manifest();
    }

    /// Returns the size of the WAL files that only archived or detached entries keep in use.
    pub fn count_pinned_wal_bytes(&self, wal: &Wal) -> u64 {
        wal.count_bytes_before(self.checkpointed_wal_start.file_number)
            - wal.count_bytes_before(self.wal_start.file_number)
    }

    /// Returns the size of the WAL files that the latest manifest frees once it is durable.
    pub fn count_freeable_wal_bytes(&self, wal: &Wal) -> u64 {
        wal.count_bytes_before(self.wal_start.file_number) - wal.count_bytes_before(self.durable_wal_start.file_number)
    }

    /// Returns the unused bytes in data files at the last manifest, if that has failed or the disk was full.
    pub fn get_reclaimable_bytes(&self) -> u64 {
        self.reclaimable_bytes
    }

    /// Returns whether the files that earlier changes have replaced are deleted.
    pub fn is_up_to_date(&self, context: &Context) -> bool {
        let is_committing = context.requests.is_manifest_requested() || self.waiting.is_some() || self.is_writing;
        !is_committing && !self.is_deleting && self.unused_file_ids.is_empty()
    }

    pub fn has_pending_urgent_manifest(&self, context: &Context) -> bool {
        context.requests.get_urgent_manifest_number() > self.durable_number
    }

    /// `first_written_file_id` is the lowest ID of a data file that a running job may have created.
    pub fn start_due_jobs(
        &mut self,
        context: &mut Context,
        wal: &Wal,
        first_written_file_id: Option<u64>,
        may_start_manifest: bool,
    ) {
        let Context { timers, requests, .. } = context;
        if timers.has_expired(Timer::DeletionRetry) {
            requests.request_manifest();
        }
        if may_start_manifest && context.requests.is_manifest_requested() && self.is_manifest_due(context) {
            self.started_number = context.requests.start_manifest();
            context.timers.cancel_timer(Timer::ManifestInterval);
            // If this manifest fails, its successor must not wait for the longer interval either.
            context.timers.cancel_timer(Timer::LongManifestInterval);
            self.update_wal_start(context);
            let manifest = context.replicas.create_manifest(self.wal_start, wal.get_last_sequence());
            self.outbox_bytes = context.replicas.count_checkpoint_outbox_bytes();
            self.waiting = Some((manifest, first_written_file_id.unwrap_or(context.disk.get_next_file_id())));
        }
        if let Some((manifest, first_protected_file_id)) =
            self.waiting.take_if(|(manifest, _)| manifest.durable_sequence <= wal.get_durable_sequence())
        {
            self.start_manifest_write(context, manifest, first_protected_file_id);
        }
        if !self.is_deleting && !self.unused_file_ids.is_empty() {
            self.is_deleting = true;
            let file_ids = std::mem::take(&mut self.unused_file_ids);
            context.jobs.start_paced_job(IoClass::Compaction, "delete files", |disk| async {
                ManifestCompletion::FilesDeleted { tail_file_id: None, result: delete_data_files(disk, file_ids).await }
            });
        }
    }

    pub fn start_tail_file_deletion(&mut self, context: &mut Context, lacks_space: bool) {
        let Some(file_id) = self.unused_tail_file_ids.pop_if(|_| !self.is_deleting_tail_file) else { return };
        self.is_deleting_tail_file = true;
        let tail_bytes =
            context.replicas.tails.get_stored_bytes().saturating_add(context.replicas.tails.count_released_bytes());
        let can_wait =
            tail_bytes <= compute_budget_bytes(context, lacks_space) && context.disk.config.scrub_bytes_per_second > 0;
        let class = if can_wait { IoClass::Scrub } else { IoClass::Compaction };
        context.jobs.start_paced_job(class, "delete tail file", move |disk| async move {
            ManifestCompletion::FilesDeleted {
                tail_file_id: Some(file_id),
                result: delete_data_files(disk, vec![file_id]).await,
            }
        });
    }

    fn update_wal_start(&mut self, context: &mut Context) {
        if !context.replicas.has_wal_ranges() {
            self.wal_start = self.checkpointed_wal_start;
        }
    }

    fn is_manifest_due(&self, context: &Context) -> bool {
        let is_urgent = self.checkpointed_wal_start.sequence != self.durable_wal_start.sequence
            || context.space.is_full()
            || self.has_pending_urgent_manifest(context);
        let is_idle = !self.is_writing && self.waiting.is_none();
        is_idle
            && (is_urgent || !context.timers.is_running(Timer::LongManifestInterval))
            && (context.requests.is_manifest_immediate() || !context.timers.is_running(Timer::ManifestInterval))
    }

    fn start_manifest_write(&mut self, context: &mut Context, manifest: Manifest, first_protected_file_id: u64) {
        self.is_writing = true;
        context.requests.request_filter_update();
        let was_disk_full = context.space.is_full();
        context.jobs.start_paced_job(IoClass::Checkpoint, "publish manifest", move |disk| async move {
            let result = manifest.commit(&disk, first_protected_file_id).await.and_then(|mut usage| {
                if was_disk_full {
                    select_files_to_move(&disk, &manifest, &mut usage)?;
                }
                Ok(usage)
            });
            let reclaimable_bytes = (was_disk_full || result.is_err())
                .then(|| count_reclaimable_bytes(&disk, &manifest, first_protected_file_id));
            ManifestCompletion::Written(ManifestWrite {
                wal_start: manifest.wal_start,
                was_disk_full,
                data_bytes: manifest.get_extents().map(|extent| extent.length).sum(),
                reclaimable_bytes: reclaimable_bytes.and_then(Result::ok).unwrap_or(0),
                result,
            })
        });
    }

    /// Returns the manifest that has become durable, if any, or the error of its write.
    pub fn complete_job(
        &mut self,
        context: &mut Context,
        completion: ManifestCompletion,
    ) -> io::Result<Option<DurableManifest>> {
        match completion {
            ManifestCompletion::Written(write) => self.finish_manifest_write(context, write).map(Some),
            ManifestCompletion::FilesDeleted { tail_file_id, result } => {
                if let Some(file_id) = tail_file_id {
                    self.is_deleting_tail_file = false;
                    context.replicas.tails.forget_released_file(file_id);
                } else {
                    self.is_deleting = false;
                }
                context.space.request_check();
                if let Err(error) = result {
                    // Each manifest lists the file again. No data is at risk, even after an I/O error.
                    context.timers.ensure_started(Timer::DeletionRetry, DELETION_RETRY_DELAY);
                    tracing::warn!(%error, "the deletion of a data file failed and will be tried again");
                }
                Ok(None)
            }
        }
    }

    fn finish_manifest_write(&mut self, context: &mut Context, write: ManifestWrite) -> io::Result<DurableManifest> {
        let ManifestWrite { wal_start, was_disk_full, data_bytes, reclaimable_bytes, result } = write;
        (self.reclaimable_bytes, self.is_writing) = (reclaimable_bytes, false);
        let mut usage = result.inspect_err(|_| {
            context.timers.ensure_started(Timer::ManifestInterval, MIN_MANIFEST_INTERVAL);
            context.requests.request_manifest();
        })?;
        context.space.record_manifest(data_bytes, usage.manifest_bytes, self.outbox_bytes);
        // The manifest of many thousand groups is large, and must not take much of the disk's time.
        let compute_interval =
            |divisor| compute_duration(usage.manifest_bytes, context.disk.config.compaction_bytes_per_second / divisor);
        // With the last of the space, each step of a compaction waits for a manifest.
        let interval = if context.space.is_critical() { Duration::ZERO } else { compute_interval(2) };
        context.timers.ensure_started(Timer::ManifestInterval, MIN_MANIFEST_INTERVAL + interval);
        context.timers.ensure_started(Timer::LongManifestInterval, compute_interval(128));
        (self.durable_wal_start, self.durable_number) = (wal_start, self.started_number);
        let unused_file_ids = std::mem::take(&mut usage.unused_file_ids).into_iter();
        (self.unused_tail_file_ids, self.unused_file_ids) =
            unused_file_ids.partition(|id| context.replicas.tails.is_released_file(*id));
        Ok(DurableManifest { number: self.durable_number, wal_start, was_disk_full, usage })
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
