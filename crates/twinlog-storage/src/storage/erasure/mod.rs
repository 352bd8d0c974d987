//! Erasure: a cycle after which no file has a trimmed record that is not the latest of its key.
//!
//! Compaction frees space, so it leaves whatever is not worth a rewrite. A cycle removes that rest: from the WAL, from
//! the segments and key runs of each group, and from the unused parts of shared files (`journal/erasure.md`).

mod file_search;
mod groups;

use std::collections::BTreeSet;
use std::{mem, ops::Range, time::Duration};

use twinlog_consensus::{BootId, GroupId, MonotonicTime};

use self::file_search::{delete_wal_files, find_files_with_unused_bytes, retain_existing_files};
use self::groups::GroupProgress;
pub(super) use self::groups::GroupStep;
use super::{RETRY_DELAY, Storage, scheduler::IoClass};
use crate::disk::{Disk, pacing::PacedDisk};
use crate::timer::{Timer, TimerId, Timers};
use crate::{FormatVersion, GroupLog, JobClass, StorageConfig, WriteSequence};

/// The longest pause between two checks of the files that a cycle waits for.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(8);
/// A periodic cycle that had to leave out a group is repeated after this fraction of the interval.
const RETRY_INTERVAL_DIVISOR: u32 = 6;

/// How far a node has erased the trimmed records of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErasureStatus {
    Complete,
    Running,
    /// The text says what must end first.
    Blocked(&'static str),
    /// A quarantined replica has records of the group. Only an operator may delete it.
    Quarantined,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    /// Until the WAL continues in a file that has never held a write from before the cycle.
    SwitchingWal,
    /// Until a durable checkpoint has replaced the earlier files.
    Checkpointing,
    RewritingGroups,
    /// Until the timer lets a job delete the old WAL files and list the data files with unused bytes.
    SearchingFiles,
    /// Until the extents in use have left those files, and they are deleted.
    DeletingFiles,
}

#[derive(Default)]
pub(super) struct Erasure {
    phase: Phase,
    pub groups: GroupProgress,
    /// The groups that the next cycle covers at an operator's request.
    requested_group_ids: BTreeSet<GroupId>,
    is_periodic_cycle_due: bool,
    /// Set while the running cycle is a periodic one, which covers every group.
    periodic_start_time: Option<MonotonicTime>,
    /// The start of the last cycle that has erased every group, or of the process.
    erased_time: Option<MonotonicTime>,
    /// The last write before the running cycle, and before the last complete one.
    start_sequence: WriteSequence,
    erased_sequence: Option<WriteSequence>,
    last_removal_sequence: WriteSequence,
    obsolete_file_ids: BTreeSet<u64>,
    check_delay: Duration,
    has_running_job: bool,
}

impl Erasure {
    pub fn new(config: &StorageConfig, boot_id: BootId, timers: &mut Timers) -> Self {
        if !config.erasure_interval.is_zero() {
            // Nodes that start together must not run their cycles together.
            let share = 128 + (boot_id.0 % 128) as u32;
            timers[TimerId::ErasureInterval].ensure_started(config.erasure_interval / 256 * share);
        }
        Self::default()
    }

    /// Returns the files whose extents must move, so that the files can be deleted.
    pub fn get_obsolete_file_ids(&self) -> &BTreeSet<u64> {
        &self.obsolete_file_ids
    }

    /// Notes that the write `sequence` removes a replica, whose records stay in files until a later cycle.
    pub fn record_removal(&mut self, group_id: GroupId, sequence: WriteSequence) {
        self.last_removal_sequence = sequence;
        self.groups.forget_group(group_id);
    }

    fn is_cycle_due(&self) -> bool {
        self.is_periodic_cycle_due || !self.requested_group_ids.is_empty()
    }
}

impl Storage {
    /// Starts to erase the group's records below the start of `offsets`, except the latest of each key as of their end.
    /// A repeated call only reports the progress. Without a replica, it erases what an earlier one has left.
    pub fn request_erasure(&mut self, group_id: GroupId, offsets: Range<u64>) -> ErasureStatus {
        if self.replicas.quarantined.iter().any(|replica| replica.group_id == group_id) {
            return ErasureStatus::Quarantined;
        }
        if self.has_orphaned_files() {
            return ErasureStatus::Blocked("the data directory has orphaned files");
        }
        let (erasure, log) = (&self.erasure, self.get_log(group_id));
        let is_complete = erasure.erased_sequence >= Some(erasure.last_removal_sequence)
            && log.is_none_or(|log| erasure.groups.is_erased(log, &offsets));
        if is_complete {
            return ErasureStatus::Complete;
        }
        if let Some(cause) = self.find_node_obstacle().or(log.and_then(|log| self.find_group_obstacle(log, &offsets))) {
            return ErasureStatus::Blocked(cause);
        }
        let is_running = erasure.phase != Phase::Idle
            && erasure.start_sequence >= erasure.last_removal_sequence
            && log.is_none_or(|log| erasure.groups.is_in_cycle(log, &offsets));
        if !is_running {
            self.erasure.requested_group_ids.insert(group_id);
            self.needs_poll = true;
        }
        ErasureStatus::Running
    }

    /// Returns the longest time for which a trimmed record may have been in a file, since the process started.
    pub(super) fn get_erasure_lag(&self) -> Duration {
        self.now.duration_since(self.erasure.erased_time.unwrap_or(self.now))
    }

    fn find_node_obstacle(&self) -> Option<&'static str> {
        if self.format_version < FormatVersion::V3 {
            return Some("erasure needs format version 3");
        }
        self.space.is_full().then_some("the disk is full")
    }

    fn find_group_obstacle(&self, log: &GroupLog, offsets: &Range<u64>) -> Option<&'static str> {
        let (state, layout) = (log.get_state(), &log.stored.layout);
        if state.get_start_offset() < offsets.start || state.get_next_offset() < offsets.end {
            Some("the replica has not applied the trim")
        } else if self.transfers.has_download(log.get_group_id()) {
            Some("the replica is receiving a transfer")
        } else if layout.has_damaged_segments() || !layout.is_indexed() {
            Some("the replica is being repaired")
        } else {
            self.is_compaction_held(log.get_group_id()).then_some("a peer is catching up from the replica")
        }
    }

    /// Returns the next rewrite that the running cycle needs of a group. Leaves out a group that cannot be rewritten now.
    pub(super) fn get_erasure_step(&mut self, group_id: GroupId) -> Option<GroupStep> {
        let step = self.erasure.groups.get_step(group_id)?;
        let can_continue = self.get_log(group_id).is_some_and(|log| {
            self.erasure.groups.is_in_cycle(log, &(0..0)) && self.find_group_obstacle(log, &(0..0)).is_none()
        });
        if !can_continue {
            self.erasure.groups.forget_group(group_id);
        }
        can_continue.then_some(step)
    }

    pub(super) fn poll_erasure(&mut self) {
        let erasure = &mut self.erasure;
        erasure.erased_time.get_or_insert(self.now);
        erasure.is_periodic_cycle_due |= self.timers[TimerId::ErasureInterval].poll_expiry(self.now);
        if !self.timers[TimerId::ErasureCheck].poll_ready(self.now) || erasure.has_running_job {
            return;
        }
        // The extents of a damaged replica do not move, and must not hold back the later trims of other groups.
        let is_stalled = erasure.phase == Phase::DeletingFiles && erasure.check_delay == MAX_CHECK_DELAY;
        if (erasure.phase == Phase::Idle || is_stalled) && erasure.is_cycle_due() && self.find_node_obstacle().is_none()
        {
            self.start_cycle();
        }
        match self.erasure.phase {
            Phase::SwitchingWal if self.wal.is_file_new(self.wal.get_current_file_number()) => {
                self.request_checkpoint();
                self.erasure.phase = Phase::Checkpointing;
            }
            Phase::Checkpointing if self.wal.is_file_new(self.publisher.get_first_needed_wal_file()) => {
                let group_ids = self.erasure.groups.start_rewrites().collect::<Vec<_>>();
                self.request_compaction(group_ids);
                self.erasure.phase = Phase::RewritingGroups;
                self.needs_poll = true;
            }
            Phase::RewritingGroups if !self.erasure.groups.has_rewrites() => self.start_file_search(),
            Phase::SearchingFiles => self.start_file_search(),
            Phase::DeletingFiles => self.start_deletion_check(),
            _ => {}
        }
    }

    fn start_cycle(&mut self) {
        self.wal.retire_existing_files();
        // A process prepares no file before its first flush.
        self.write_empty_record();
        let (start_sequence, erasure) = (self.get_last_sequence(), &mut self.erasure);
        let (is_periodic, requested_ids) =
            (mem::take(&mut erasure.is_periodic_cycle_due), mem::take(&mut erasure.requested_group_ids));
        let logs = self.replicas.get_logs().filter(|log| is_periodic || requested_ids.contains(&log.get_group_id()));
        erasure.groups.start_cycle(logs);
        if is_periodic {
            self.timers[TimerId::ErasureInterval].ensure_started(self.disk.config.erasure_interval);
        }
        erasure.periodic_start_time = is_periodic.then_some(self.now);
        erasure.start_sequence = start_sequence;
        erasure.obsolete_file_ids.clear();
        erasure.phase = Phase::SwitchingWal;
    }

    fn start_file_search(&mut self) {
        (self.erasure.phase, self.erasure.has_running_job) = (Phase::SearchingFiles, true);
        let first_wal_number = self.wal.forget_retired_files();
        let manifest = self.replicas.create_manifest(Default::default(), self.get_last_sequence());
        // Every later file is written from what the rewrites have left.
        let end_file_id = self.disk.get_next_file_id();
        let search = move |disk: PacedDisk| async move {
            delete_wal_files(&disk, first_wal_number).await?;
            find_files_with_unused_bytes(&disk, &manifest, end_file_id).await
        };
        self.start_paced_job(IoClass::Compaction, "search files to erase", search, |storage, result| {
            storage.erasure.check_delay = Duration::ZERO;
            storage.finish_file_job(result);
        });
    }

    fn start_deletion_check(&mut self) {
        self.erasure.has_running_job = true;
        let file_ids = self.erasure.obsolete_file_ids.clone();
        let check = move |disk: &Disk| retain_existing_files(disk, file_ids);
        self.start_job(JobClass::Background, "check erased files", check, Self::finish_file_job);
    }

    /// Continues with the data files that still have to be deleted.
    fn finish_file_job(&mut self, result: std::io::Result<BTreeSet<u64>>) {
        let erasure = &mut self.erasure;
        erasure.has_running_job = false;
        erasure.check_delay = (2 * erasure.check_delay).clamp(RETRY_DELAY, MAX_CHECK_DELAY);
        match result {
            Ok(file_ids) if file_ids.is_empty() => return self.finish_cycle(),
            Ok(file_ids) if file_ids.len() < erasure.obsolete_file_ids.len() => {
                (erasure.obsolete_file_ids, erasure.check_delay) = (file_ids, RETRY_DELAY);
            }
            Ok(file_ids) => {
                (erasure.obsolete_file_ids, erasure.phase) = (file_ids, Phase::DeletingFiles);
                self.request_moves();
            }
            Err(error) => self.report_write_error("the erasure of files", &error),
        }
        self.timers[TimerId::ErasureCheck].ensure_started(self.erasure.check_delay);
    }

    fn request_moves(&mut self) {
        self.request_compaction(self.replicas.list_group_ids());
        self.request_manifest();
    }

    fn finish_cycle(&mut self) {
        let erasure = &mut self.erasure;
        let has_every_group = erasure.groups.finish_cycle();
        match erasure.periodic_start_time {
            Some(start_time) if has_every_group => erasure.erased_time = Some(start_time),
            Some(_) => {
                self.timers[TimerId::ErasureInterval] =
                    Timer::Starting(self.disk.config.erasure_interval / RETRY_INTERVAL_DIVISOR)
            }
            None => {}
        }
        erasure.erased_sequence = Some(erasure.start_sequence);
        erasure.obsolete_file_ids.clear();
        erasure.phase = Phase::Idle;
        self.counters.erasure_cycles += 1;
    }
}
