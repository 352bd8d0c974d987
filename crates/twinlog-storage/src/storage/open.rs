//! Opens a data directory for writing.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use twinlog_consensus::{BootId, GroupId, StorageId};
use xxhash_rust::xxh3::xxh3_64;

use super::checkpoint::Checkpointer;
use super::compaction::Compactor;
use super::context::Context;
use super::manifest_writer::ManifestWriter;
use super::scrub::Scrubber;
use super::timers::Timer;
use super::wal::Wal;
use crate::disk::pacing::{PacedDisk, run_unpaced};
use crate::disk::reserve_file;
use crate::file_system::is_disk_full_error;
use crate::recovery::{RecoveredDirectory, WalEnd, recover_directory};
use crate::wal::format::WalRecord;
use crate::wal::restart_marker::RestartMarker;
use crate::wal::start_history::StartHistory;
use crate::wal::writer::{WalFile, WalWriter};
use crate::{
    DiskStatus, NodeFile, OpenError, OpenOptions, RecoveredReplica, SharedFileSystem, Storage, StorageConfig,
    WriteSequence, orphans,
};

/// What [`crate::Storage::open`] found.
pub struct Recovery {
    pub storage_id: StorageId,
    /// The status of the node as a whole. Unless it is `Intact`, the creation of a replica may have been lost.
    pub disk_status: DiskStatus,
    pub node_file: NodeFile,
    /// In ascending order of group ID.
    pub replicas: Vec<RecoveredReplica>,
}

impl Storage {
    /// Formats an empty directory, or recovers an existing one. Blocks on I/O. Recovery needs no free disk space.
    pub fn open(
        file_system: SharedFileSystem,
        config: StorageConfig,
        options: OpenOptions,
    ) -> Result<(Self, Recovery), OpenError> {
        config.validate()?;
        // The previous process may have died between a rename and its flush.
        file_system.sync_directory()?;
        orphans::rename_unrecoverable_files(&file_system, &options)?;
        let (node_file, is_new) = NodeFile::open_or_format(file_system.clone(), &options, orphans::is_leftover)?;
        let identity = node_file.get_identity();
        let marker_bytes = file_system.read_restart_marker()?;
        let marker = RestartMarker::decode(&marker_bytes);
        let mut directory = recover_directory(file_system.clone(), config, node_file.clone(), marker)?;
        let checksum_seed = xxh3_64([identity.storage_id.0, options.boot_id.0].map(u64::to_le_bytes).as_flattened());
        directory.disk.next_checksum_seed.store(checksum_seed, Relaxed);
        let last_sequence = directory.last_sequence;
        if directory.manifest_version.is_none() {
            let manifest = directory.replicas.create_manifest(directory.wal_start, last_sequence);
            run_unpaced(manifest.write(&PacedDisk::new(directory.disk.clone())))?;
        }
        let writer_boot_id = directory.writer_boot_id;
        let writer = resume_wal(&mut directory, options.boot_id)?;
        let is_file_unused = writer.get_position() == 0;

        let mut history = StartHistory::decode(&marker_bytes);
        let mut marker_status = match marker {
            _ if is_new => DiskStatus::Intact,
            Some(marker) => marker.check_disk(&history, identity.storage_id, writer_boot_id, last_sequence),
            None => DiskStatus::Unverified,
        };
        // A copy of a marker still shows that a disk is behind it, but not that a disk is current.
        let is_untrusted_copy =
            marker.is_some() && marker_status != DiskStatus::RolledBack && file_system.is_restart_marker_copied();
        if is_untrusted_copy {
            marker_status = DiskStatus::Unverified;
        }
        // It is R17 that checks a disk which the history makes unverified.
        history.record_start(options.boot_id, writer_boot_id, last_sequence);
        // Only the history that this start replaces shows that such a marker is from a diverged copy.
        let is_marker_void = marker_status == DiskStatus::Unverified
            && marker.is_some_and(|marker| marker.storage_id == identity.storage_id && marker.sequence > last_sequence);
        file_system.write_restart_marker(&history.encode(if is_marker_void || is_untrusted_copy {
            &[]
        } else {
            &marker_bytes
        }))?;
        // For another status, the first flush updates the marker, and that flush makes the replicas' status durable.
        if marker_status == DiskStatus::Intact {
            let (storage_id, boot_id) = (identity.storage_id, options.boot_id);
            let marker = RestartMarker { storage_id, writer_boot_id, boot_id, sequence: last_sequence };
            file_system.write_restart_marker(&marker.encode())?;
        }

        let wal = Wal::new(writer, &directory);
        let mut context = Context::new(directory.disk, directory.replicas, options.boot_id)?;
        if directory.manifest_version.is_some_and(|version| version < context.get_format_version().into()) {
            // Only a manifest of the current version can restore the node file.
            context.requests.request_manifest();
        }
        if directory.has_corruption {
            // A checkpoint takes the corrupt part of the WAL out of use.
            context.timers.ensure_started(Timer::CheckpointDelay, Duration::ZERO);
        }
        context.requests.request_filter_update();
        context.update_full_state();
        let mut storage = Self {
            checkpointer: Checkpointer::new(&wal, options.boot_id),
            manifest_writer: ManifestWriter::new(directory.wal_start),
            compactor: Compactor::new(&mut context),
            scrubber: Scrubber::new(&mut context, options.boot_id),
            context,
            wal,
            archive_writer: Default::default(),
            reads: Default::default(),
            filter_loader: Default::default(),
            file_checker: Default::default(),
            sender: Default::default(),
            gap_server: Default::default(),
            fetcher: Default::default(),
            snapshots: Default::default(),
            repair: Default::default(),
            reattachment: Default::default(),
            tail_manager: Default::default(),
            previous_writer: writer_boot_id,
        };
        storage.file_checker.check_files_now(&mut storage.context, &mut storage.wal)?;
        storage.handle_read_errors();
        // The file that a checkpoint names as the start of the WAL must have a frame.
        if (marker_status != DiskStatus::Intact || is_file_unused) && last_sequence > WriteSequence(0) {
            storage.wal.write_record(&mut storage.context, GroupId(0), &WalRecord::Empty);
        }
        let group_ids = storage.context.replicas.list_group_ids();
        group_ids.iter().for_each(|group_id| storage.repair.watch_replica(&mut storage.context, *group_id));
        group_ids.iter().for_each(|group_id| storage.compactor.check_key_runs(&mut storage.context, *group_id));
        let replicas =
            group_ids.into_iter().filter_map(|group_id| storage.resume_replica(group_id, marker_status)).collect();
        let disk_status = if directory.has_gap { DiskStatus::RolledBack } else { marker_status };
        Ok((storage, Recovery { storage_id: identity.storage_id, disk_status, node_file, replicas }))
    }

    /// Logs the status of a replica that is not intact, so that no later restart forgets it (R10).
    fn resume_replica(&mut self, group_id: GroupId, marker_status: DiskStatus) -> Option<RecoveredReplica> {
        if marker_status != DiskStatus::Intact {
            self.context.replicas.raise_disk_status(group_id, marker_status).ok()?;
        }
        let log = self.context.get_log(group_id)?;
        let replica = RecoveredReplica {
            group_id,
            hard_state: log.hard_state.clone(),
            summary: log.get_summary().clone(),
            applied_index: log.get_applied_index(),
            disk_status: log.disk_status,
        };
        if replica.disk_status != DiskStatus::Intact {
            let position = replica.summary.get_last_position();
            self.wal.write_record(
                &mut self.context,
                group_id,
                &WalRecord::Resume { position, disk_status: replica.disk_status },
            );
        }
        Some(replica)
    }
}

/// Returns a writer that continues after the last accepted frame.
fn resume_wal(directory: &mut RecoveredDirectory, boot_id: BootId) -> Result<WalWriter, OpenError> {
    let disk = &directory.disk;
    let WalEnd { file_number, position, bytes: tail } = match directory.last_defective_file_number {
        // The existing files must show their defect until a flush has made the status of the replicas durable.
        Some(number) => WalEnd::new_at_file_start(number + 1),
        None => std::mem::take(&mut directory.wal_end),
    };
    let paced_disk = PacedDisk::new(disk.clone());
    let open_file = |new_size| match directory.wal_files.iter().find(|file| file.number >= file_number) {
        Some(info) => run_unpaced(WalFile::inherit(&paced_disk, *info, new_size)),
        None => run_unpaced(WalFile::create(&paced_disk, file_number, new_size)),
    };
    // On a copy-on-write file system, overwriting the last page takes space too.
    Ok(reserve_file::write_with_reserve(&*disk.file_system, || {
        let file = match open_file(disk.config.min_wal_file_bytes) {
            // The first flush extends the file, and can take the space from the reserve file.
            Err(error) if is_disk_full_error(&error) => open_file(0)?,
            result => result?,
        };
        WalWriter::resume(&paced_disk, file, position, &tail, boot_id)
    })?)
}
