//! The components that every part of storage uses. Each keeps its own state private.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::{BootId, GroupId};

use super::jobs::JobQueue;
use super::requests::WorkRequests;
use super::space::SpaceManager;
use super::timers::{Timer, Timers};
use super::trim_limits::TrimLimits;
use crate::disk::layout::Layout;
use crate::disk::{Disk, is_device_error};
use crate::file_system::is_disk_full_error;
use crate::memory::ReplicaTable;
use crate::{ClusterVersion, Event, GroupLog};

/// The time from a trim to the checkpoint that lets compaction act on it. Trims within it share one checkpoint.
const REQUESTED_CHECKPOINT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Counters {
    pub appended_entries: u64,
    pub wal_flushes: u64,
    pub wal_written_bytes: u64,
    pub last_flush_duration: Duration,
    pub checkpoints: u64,
    pub rewrites: u64,
    pub memory_key_reads: u64,
    pub disk_reads: u64,
    pub state_sync_sent_bytes: u64,
    pub state_sync_received_bytes: u64,
    pub installed_snapshots: u64,
    pub scrubbed_bytes: u64,
    pub detected_corruption: u64,
    pub repairs: u64,
    pub salvages: u64,
}

pub(super) struct Context {
    pub disk: Arc<Disk>,
    pub replicas: ReplicaTable,
    pub space: SpaceManager,
    pub trim_limits: TrimLimits,
    pub jobs: JobQueue,
    pub timers: Timers,
    pub requests: WorkRequests,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    format_version: ClusterVersion,
    has_failed: bool,
    last_state_sync_id: u64,
}

impl Context {
    /// Blocks on I/O.
    pub fn new(disk: Arc<Disk>, replicas: ReplicaTable, boot_id: BootId) -> io::Result<Self> {
        let mut context = Self {
            space: SpaceManager::measure(&disk, &replicas)?,
            jobs: JobQueue::new(disk.clone()),
            format_version: disk.node_file.get_format_version(),
            disk,
            replicas,
            trim_limits: TrimLimits::default(),
            timers: Timers::default(),
            requests: WorkRequests::default(),
            events: VecDeque::new(),
            counters: Counters::default(),
            has_failed: false,
            // A message for an earlier process must not match an ID of this one.
            last_state_sync_id: xxhash_rust::xxh3::xxh3_64(&boot_id.0.to_le_bytes()),
        };
        context.timers.request_poll();
        Ok(context)
    }

    pub fn get_log(&self, group_id: GroupId) -> Option<&GroupLog> {
        self.replicas.get_log(group_id).ok()
    }

    pub fn get_format_version(&self) -> ClusterVersion {
        self.format_version
    }

    pub fn raise_format_version(&mut self, version: ClusterVersion) {
        if version > self.format_version {
            tracing::info!(%version, "raising the format version");
            self.format_version = version;
            self.disk.node_file.raise_format_version(version);
            // The new version can allow a rewrite, such as that for the scan index.
            self.requests.add_rewrite_candidates(self.replicas.list_group_ids());
            // The manifest can restore the node file.
            self.requests.request_manifest();
            self.timers.request_poll();
        }
    }

    /// Changes a replica's layout, and schedules the manifest and the rewrites that follow from that.
    pub fn update_layout<T>(&mut self, group_id: GroupId, update: impl FnOnce(&mut Layout) -> T) -> Option<T> {
        let result = self.replicas.get_log_mut(group_id).ok()?.update_layout(update);
        self.requests.request_manifest();
        self.requests.add_rewrite_candidates([group_id]);
        self.timers.request_poll();
        Some(result)
    }

    /// Returns a new ID for a state sync, or for a request to a peer.
    pub fn allocate_state_sync_id(&mut self) -> u64 {
        self.last_state_sync_id = self.last_state_sync_id.wrapping_add(1);
        self.last_state_sync_id
    }

    /// Starts a checkpoint soon, however little has been written.
    pub fn request_checkpoint(&mut self) {
        self.timers.request_poll();
        if !self.requests.is_checkpoint_requested() {
            self.requests.set_checkpoint_requested(true);
            self.timers.cancel_timer(Timer::CheckpointDelay);
            self.timers.ensure_started(Timer::CheckpointDelay, REQUESTED_CHECKPOINT_DELAY);
        }
    }

    /// Handles the failure of a background write, whose caller starts again from the data in memory.
    pub fn report_write_error(&mut self, activity: &str, error: &io::Error) {
        if is_device_error(error) {
            self.stop_after_failure(activity, error);
        } else if is_disk_full_error(error) {
            self.report_full_disk();
        } else {
            tracing::warn!(%error, "{activity} failed and will be tried again");
        }
    }

    pub fn stop_after_failure(&mut self, activity: &str, error: &io::Error) {
        if !std::mem::replace(&mut self.has_failed, true) {
            self.events.push_back(Event::Failed { cause: format!("{activity} failed: {error}") });
        }
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Handles a write that has failed for lack of space.
    pub fn report_full_disk(&mut self) {
        self.space.record_failed_write(self.timers.get_time());
        self.update_full_state();
        // The manifest is smaller once the entries that it holds as unapplied are in segments.
        self.request_checkpoint();
    }

    pub fn update_full_state(&mut self) {
        if !self.space.update_full_state() {
            return;
        }
        // A full disk skips merges, ignores the holds of state syncs, and moves less sparse files.
        self.requests.add_rewrite_candidates(self.replicas.list_group_ids());
        let available_bytes = self.space.get_available_bytes();
        if !self.space.is_full() {
            tracing::info!(available_bytes, "the disk has free space again");
            return;
        }
        tracing::warn!(
            available_bytes,
            memtable_bytes = self.replicas.get_memtable_bytes(),
            min_free_disk_bytes = self.disk.config.min_free_disk_bytes,
            "the disk is full, so appends are refused"
        );
        // A checkpoint frees the WAL, and lets retention see every record.
        self.request_checkpoint();
        self.requests.request_manifest();
    }
}
