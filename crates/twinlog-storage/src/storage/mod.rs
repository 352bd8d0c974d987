//! The front of storage. Each part owns the state of one kind of work, starts its jobs and applies their results.
//! [`Storage`] polls the parts, and passes each [`Completion`] to its owner.

mod api;
mod archives;
mod checkpoint;
mod compaction;
mod context;
mod file_check;
mod flush_deferral;
mod jobs;
mod key_filters;
mod manifest_writer;
mod open;
mod reads;
mod repair;
mod requests;
mod scheduler;
mod scrub;
mod space;
mod space_checks;
mod state_sync;
mod tails;
mod timers;
mod trim_limits;
mod wal;

use std::time::Duration;

use twinlog_consensus::BootId;
use twinlog_core::MonotonicTime;

pub use self::api::LayoutTotals;
use self::archives::{ArchiveCompletion, ArchiveWriter};
use self::checkpoint::{CheckpointCompletion, Checkpointer};
use self::compaction::{Compactor, RewriteCompletion};
use self::context::Context;
use self::file_check::{FileCheckCompletion, FileChecker};
pub use self::jobs::{BACKGROUND_THREAD_COUNT, Job, JobClass, JobResult, LOOKUP_THREAD_COUNT};
use self::key_filters::{FilterCompletion, FilterLoader};
use self::manifest_writer::{ManifestCompletion, ManifestWriter};
pub use self::open::Recovery;
use self::reads::{ReadCompletion, ReadQueue};
use self::repair::reattachment::Reattachment;
use self::repair::{RecheckCompletion, RepairManager};
use self::scrub::{ScrubCompletion, Scrubber};
use self::space_checks::SpaceCompletion;
use self::state_sync::TICK_INTERVAL;
use self::state_sync::fetcher::{RangeFetcher, StagingCompletion};
use self::state_sync::gap_server::{GapCompletion, GapServer};
use self::state_sync::sender::{ChunkCompletion, Sender};
use self::state_sync::snapshots::{SnapshotReceiver, enforce_space_limit};
use self::tails::{TailCompletion, TailManager};
use self::timers::Timer;
use self::wal::{Wal, WalCompletion};
use crate::file_system::is_disk_full_error;
use crate::{ClusterVersion, Event};

/// The pause after a failed job, before the same work is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The storage of one node. It does no I/O itself: it hands out [`Job`]s and takes back their results.
///
/// Each loop iteration: `complete_job` for each result, `poll_event` until `None`, then `poll_jobs`.
pub struct Storage {
    context: Context,
    wal: Wal,
    manifest_writer: ManifestWriter,
    checkpointer: Checkpointer,
    archive_writer: ArchiveWriter,
    compactor: Compactor,
    reads: ReadQueue,
    filter_loader: FilterLoader,
    scrubber: Scrubber,
    file_checker: FileChecker,
    sender: Sender,
    gap_server: GapServer,
    fetcher: RangeFetcher,
    snapshots: SnapshotReceiver,
    repair: RepairManager,
    reattachment: Reattachment,
    tail_manager: TailManager,
    previous_writer: BootId,
}

macro_rules! define_completion {
    ($($variant:ident($payload:ty),)*) => {
        /// The output of a job, by the part that has started it.
        enum Completion {
            $($variant($payload),)*
        }

        $(impl From<$payload> for Completion {
            fn from(payload: $payload) -> Self {
                Self::$variant(payload)
            }
        })*
    };
}

define_completion! {
    Wal(WalCompletion),
    Space(SpaceCompletion),
    Manifest(ManifestCompletion),
    Checkpoint(CheckpointCompletion),
    Archive(ArchiveCompletion),
    Rewrite(RewriteCompletion),
    Read(ReadCompletion),
    Filters(FilterCompletion),
    Scrub(ScrubCompletion),
    FileCheck(FileCheckCompletion),
    ChunkRead(ChunkCompletion),
    GapRead(GapCompletion),
    Staging(StagingCompletion),
    Recheck(RecheckCompletion),
    Tail(TailCompletion),
}

impl Storage {
    /// Returns the newest format that storage may write and send.
    pub fn get_format_version(&self) -> ClusterVersion {
        self.context.get_format_version()
    }

    /// Allows the formats of `version` from now on. A lower version than the current one has no effect.
    pub fn raise_format_version(&mut self, version: ClusterVersion) {
        self.context.raise_format_version(version);
    }

    /// Returns the process that had last flushed the WAL when this one opened it, or 0.
    pub fn get_previous_writer(&self) -> BootId {
        self.previous_writer
    }

    /// Starts a checkpoint within two seconds, however little has been written.
    pub fn request_checkpoint(&mut self) {
        self.context.request_checkpoint();
    }

    /// Returns the next event. Handle it before you take another. `poll_jobs` can queue events too.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.events.pop_front().or_else(|| self.reads.poll_read_event(&mut self.context))
    }

    /// Returns when `poll_event` and `poll_jobs` must be called next. A time in the past means at once.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let timers = &self.context.timers;
        if timers.is_poll_requested() || !self.context.events.is_empty() || self.reads.has_results() {
            return Some(timers.get_time());
        }
        timers.get_next_deadline().filter(|_| !self.context.has_failed())
    }

    /// Appends the jobs that are due to `jobs`. Every job must be run, and its result passed to `complete_job`.
    pub fn poll_jobs(&mut self, now: MonotonicTime, jobs: &mut Vec<Job>) {
        self.context.timers.start_poll(now);
        if !self.context.has_failed() {
            self.poll_parts();
        }
        if let Some(garbage) = self.context.replicas.take_garbage() {
            self.context.jobs.drop_in_background(garbage);
        }
        self.context.jobs.take_jobs(jobs);
    }

    /// A part comes before those from which it requests work in the same poll.
    fn poll_parts(&mut self) {
        let lacks_space = self.lacks_space();
        self.wal.start_due_jobs(&mut self.context, lacks_space, self.checkpointer.is_running());
        space_checks::start_due_jobs(
            &mut self.context,
            self.checkpointer.get_written_bytes(),
            self.wal.count_unflushed_file_bytes(),
        );
        self.reads.start_due_jobs(&mut self.context);
        self.tail_manager.start_due_jobs(&mut self.context, lacks_space);
        self.checkpointer.start_due_jobs(&mut self.context, &self.wal, &mut self.manifest_writer);
        self.poll_state_syncs();
        self.compactor.start_due_jobs(&mut self.context, &self.manifest_writer, &mut self.fetcher, &mut self.repair);
        self.scrubber.start_due_jobs(&mut self.context);
        self.file_checker.start_due_jobs(&mut self.context, &self.wal);
        self.archive_writer.start_due_jobs(&mut self.context, &self.wal, &self.manifest_writer);
        let file_ids = [
            self.checkpointer.get_first_file_id(),
            self.compactor.get_first_file_id(),
            self.fetcher.get_first_file_id(),
        ];
        let first_file_id = file_ids.into_iter().flatten().min();
        self.manifest_writer.start_due_jobs(
            &mut self.context,
            &self.wal,
            first_file_id,
            !self.archive_writer.is_writing(),
        );
        self.manifest_writer.start_tail_file_deletion(&mut self.context, lacks_space);
        self.filter_loader.start_due_jobs(&mut self.context);
        self.context.jobs.start_due_steps(&mut self.context.timers);
    }

    fn poll_state_syncs(&mut self) {
        if self.context.timers.has_expired(Timer::Tick) {
            self.advance_tick();
        }
        self.sender.start_due_jobs(&mut self.context);
        while let Some((group_id, node_id)) = self.sender.take_rejected_probe() {
            self.repair.record_rejected_probe(group_id, node_id);
        }
        self.snapshots.confirm_durable_snapshots(&mut self.context, &self.wal);
        self.fetcher.start_due_jobs(&mut self.context);
        let has_state_syncs = self.context.trim_limits.has_holds() || self.fetcher.count_downloads() > 0;
        if has_state_syncs || self.repair.has_repairs() || !self.context.replicas.get_detached_entries().is_empty() {
            self.context.timers.ensure_started(Timer::Tick, TICK_INTERVAL);
        }
    }

    fn advance_tick(&mut self) {
        self.sender.advance_tick(&mut self.context);
        self.reattachment.advance_tick(&mut self.context);
        for (group_id, outcome) in self.fetcher.advance_tick(&mut self.context) {
            self.repair.handle_fetch_outcome(&mut self.context, &mut self.fetcher, group_id, outcome);
        }
        let is_blocked = self.fetcher.is_blocked(&self.context);
        for group_id in self.fetcher.list_downloads_without_space(&self.context) {
            enforce_space_limit(&mut self.context, &mut self.fetcher, group_id);
            if is_blocked {
                self.repair.free_space_for_repair(&mut self.context, &mut self.fetcher, group_id);
            }
        }
        self.repair.advance_tick(&mut self.context);
        self.context.requests.add_rewrite_candidates(self.context.trim_limits.advance_tick());
    }

    /// Applies the result of a job.
    pub fn complete_job(&mut self, result: JobResult) {
        let Self { context, wal, manifest_writer, fetcher, repair, .. } = self;
        context.timers.request_poll();
        let Some(completion) = context.jobs.finish_job(result) else { return };
        match completion {
            Completion::Wal(completion) => wal.complete_job(context, completion),
            Completion::Space(completion) => space_checks::complete_job(context, wal.get_file_bytes(), completion),
            Completion::Manifest(completion) => self.complete_manifest_job(completion),
            Completion::Checkpoint(completion) => self.checkpointer.complete_job(context, wal, completion),
            Completion::Archive(completion) => self.archive_writer.complete_job(context, completion),
            Completion::Rewrite(completion) => {
                self.compactor.complete_job(context, manifest_writer, fetcher, repair, completion)
            }
            Completion::Read(completion) => self.reads.complete_job(context, repair, completion),
            Completion::Filters(completion) => self.filter_loader.complete_job(context, completion),
            Completion::Scrub(completion) => self.scrubber.complete_job(context, completion),
            Completion::FileCheck(completion) => self.file_checker.complete_job(context, wal, completion),
            Completion::ChunkRead(completion) => self.sender.complete_job(context, completion),
            Completion::GapRead(completion) => self.gap_server.complete_job(context, completion),
            Completion::Recheck(completion) => repair.complete_job(context, fetcher, completion),
            Completion::Tail(completion) => self.tail_manager.complete_job(context, completion),
            Completion::Staging(mut completion) => {
                for group_id in fetcher.release_staging_space(context, &mut completion) {
                    repair.free_space_for_repair(context, fetcher, group_id);
                }
                for (group_id, outcome) in fetcher.complete_job(context, completion) {
                    repair.handle_fetch_outcome(context, fetcher, group_id, outcome);
                }
            }
        }
        self.handle_read_errors();
    }

    fn complete_manifest_job(&mut self, completion: ManifestCompletion) {
        let Self { context, manifest_writer, compactor, .. } = self;
        match manifest_writer.complete_job(context, completion) {
            Ok(None) => {}
            Ok(Some(manifest)) => {
                self.wal.release_files(manifest.wal_start.file_number);
                self.repair.finish_committed_repairs(context, manifest.number);
                compactor.record_manifest(context, manifest);
            }
            Err(error) => {
                if is_disk_full_error(&error) {
                    let wal_bytes = manifest_writer.count_freeable_wal_bytes(&self.wal);
                    let freed_bytes =
                        compactor.count_freeable_bytes(context, manifest_writer).saturating_add(wal_bytes);
                    context.space.release_reserve(context.space.get_metadata_bytes(), freed_bytes);
                }
                context.report_write_error("a write of the manifest", &error);
            }
        }
    }

    fn handle_read_errors(&mut self) {
        for (group_id, error) in self.context.requests.take_read_errors() {
            self.repair.report_read_error(&mut self.context, &mut self.fetcher, group_id, &error);
        }
    }
}
