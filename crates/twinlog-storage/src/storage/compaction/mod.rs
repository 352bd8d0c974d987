//! Collects the rewrites that [`plans`] asks for, and runs them
//! in batches whose small outputs share files.

mod plans;
mod sparse_files;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex};
use twinlog_core::ClusterVersion;
use twinlog_state_machine::TrimPoint;

use self::plans::{
    CompactionPass, MAX_MERGED_RUN_COUNT, has_large_scan_index, is_worth_compacting, plan_compaction_step,
    plan_dead_row_drop, plan_forgotten_key_drop, plan_move, plan_pass, plan_recordless_pass, plan_run_merge,
    plan_run_rewrite, plan_scan_index_task, plan_segment_merge, plan_speculative_pass, select_step,
};
use self::sparse_files::SparseFiles;
use super::RETRY_DELAY;
use super::context::Context;
use super::manifest_writer::{DurableManifest, ManifestWriter};
use super::repair::RepairManager;
use super::scheduler::IoClass;
use super::space::{Reservation, SpaceClass, SpaceManager, finish_data_files};
use super::state_sync::fetcher::RangeFetcher;
use super::timers::Timer;
use crate::disk::key_run::Tombstones;
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::pacing::PacedDisk;
use crate::disk::rewrite::{CompactedRange, Task, TaskOutput};
use crate::disk::segment::Segment;
use crate::disk::{JobError, ReadError};
use crate::file_system::is_disk_full_error;
use crate::{GroupLog, OpenMode, WriteSequence};

const GROUPS_PER_POLL: usize = 64;
const MAX_BATCH_TASK_COUNT: usize = 256;

struct PlannedTask {
    group_id: GroupId,
    incarnation: WriteSequence,
    layout: Arc<Layout>,
    trim_point: TrimPoint,
    task: Task,
}

pub(super) struct RewriteCompletion {
    batch: Vec<PlannedTask>,
    was_disk_full: bool,
    metadata_bytes: u64,
    result: io::Result<Vec<Result<TaskOutput, ReadError>>>,
}

#[derive(Default)]
pub(super) struct Compactor {
    passes: BTreeMap<GroupId, CompactionPass>,
    /// The trim point at which each group last dropped its dead rows. Until it moves, a repeat would find no more.
    dead_row_trim_points: BTreeMap<GroupId, TrimPoint>,
    /// The groups whose lookups are slow until their key runs are merged, as after a snapshot.
    fragmented_group_ids: BTreeSet<GroupId>,
    /// The groups whose task was the largest of a batch that did not fit. They run alone, so that they fail no others.
    isolated_group_ids: BTreeSet<GroupId>,
    sparse_files: SparseFiles,
    batch: Vec<PlannedTask>,
    /// The space of the tasks in `batch`, or of the running job.
    reservations: Vec<Reservation>,
    /// Set while a job runs.
    first_file_id: Option<u64>,
}

impl Compactor {
    pub fn new(context: &mut Context) -> Self {
        let may_have_trim = |log: &GroupLog| {
            plan_speculative_pass(&log.stored.layout, log.stored.checkpoint.start_offset, log.incarnation).is_some()
        };
        if context.replicas.get_logs().any(may_have_trim) {
            context.space.record_trim();
        }
        Self::default()
    }

    /// Returns the ID from which data files may belong to the running job.
    pub fn get_first_file_id(&self) -> Option<u64> {
        self.first_file_id
    }

    /// Schedules the moves out of the sparse files of `manifest`.
    pub fn record_manifest(&mut self, context: &mut Context, manifest: DurableManifest) {
        let DurableManifest { was_disk_full, usage, .. } = manifest;
        let move_delay = if was_disk_full { Duration::ZERO } else { context.disk.config.move_delay };
        self.sparse_files.set_files(&mut context.timers, usage.sparse_file_ids, usage.sparse_group_ids, move_delay);
    }

    fn get_batch_bytes(&self) -> u64 {
        self.reservations.iter().map(Reservation::get_bytes).sum()
    }

    fn has_task(&self, group_id: GroupId) -> bool {
        self.batch.iter().any(|planned| planned.group_id == group_id)
    }

    fn add_task(&mut self, space: &SpaceManager, log: &GroupLog, task: Task) {
        let layout = log.stored.layout.clone();
        self.reservations.push(space.reserve_without_limit(SpaceClass::Compaction, task.get_input_bytes(&layout)));
        let trim_point = log.get_checkpoint_trim_point();
        self.batch.push(PlannedTask {
            group_id: log.get_group_id(),
            incarnation: log.incarnation,
            layout,
            trim_point,
            task,
        });
    }

    /// Returns whether `candidate` must not join the batch.
    fn needs_new_batch(&self, candidate: Option<GroupId>) -> bool {
        let is_isolated = |group_id| self.isolated_group_ids.contains(&group_id);
        self.batch.last().is_some_and(|last| is_isolated(last.group_id) || candidate.is_some_and(is_isolated))
    }

    pub fn start_due_jobs(
        &mut self,
        context: &mut Context,
        manifest_writer: &ManifestWriter,
        fetcher: &mut RangeFetcher,
        repair: &mut RepairManager,
    ) {
        self.sparse_files.poll_timer(&mut context.timers);
        if context.timers.is_running(Timer::RewriteRetry) || self.first_file_id.is_some() {
            return;
        }
        // The last of the space goes to one batch at a time, and first to the moves, which free whole files.
        let is_critical = context.space.is_critical();
        if is_critical && !manifest_writer.is_up_to_date(context) {
            return;
        }
        for _ in 0..GROUPS_PER_POLL {
            let candidate = context.requests.find_rewrite_candidate();
            if self.batch.len() >= MAX_BATCH_TASK_COUNT
                || self.get_batch_bytes() >= context.space.get_max_batch_bytes()
                || self.needs_new_batch(candidate)
            {
                self.start_batch(context);
                return;
            }
            // Otherwise moves come last, since the other work often empties the sparse files anyway.
            if (is_critical || candidate.is_none())
                && let Some(group_id) = self.sparse_files.take_due_group()
            {
                self.examine_sparse_group(context, group_id);
            } else if let Some(group_id) = context.requests.take_rewrite_candidate() {
                self.examine_group(context, fetcher, repair, group_id);
            } else {
                if !self.batch.is_empty() {
                    self.start_batch(context);
                }
                return;
            }
        }
        context.timers.request_poll();
    }

    pub fn has_fragmented_key_index(&self) -> bool {
        !self.fragmented_group_ids.is_empty()
    }

    /// Notes if a replica that was just installed or recovered has a fragmented key index.
    pub fn check_key_runs(&mut self, context: &mut Context, group_id: GroupId) {
        let Some(runs) = context.get_log(group_id).map(|log| &log.stored.layout.runs) else { return };
        if runs.len() > context.disk.config.small_run_merge_count
            && plan_run_merge(runs, &context.disk.config).is_some()
        {
            self.fragmented_group_ids.insert(group_id);
            context.requests.add_rewrite_candidates([group_id]);
        }
    }

    /// Returns whether a compaction of trimmed records is running or due.
    pub fn can_compact_group(&self, context: &Context, log: &GroupLog) -> bool {
        let (group_id, trim_offset) = (log.get_group_id(), context.trim_limits.get_known_trim_offset(log));
        let has_pass = self.passes.contains_key(&group_id)
            || plan_pass(&log.stored.layout, trim_offset, log.incarnation).is_some();
        has_pass && log.stored.layout.is_indexed() && !log.stored.layout.has_corrupt_segments()
    }

    fn examine_sparse_group(&mut self, context: &Context, group_id: GroupId) {
        let Ok(log) = context.replicas.get_log(group_id) else { return };
        if !self.has_task(group_id)
            && !log.stored.layout.has_corrupt_segments()
            && let Some(task) =
                plan_move(&log.stored.layout, self.sparse_files.get_due_file_ids(), &context.disk.config)
        {
            self.add_task(&context.space, log, task);
        }
    }

    fn examine_group(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        repair: &mut RepairManager,
        group_id: GroupId,
    ) {
        fetcher.drop_obsolete_staged_data(context, group_id);
        fetcher.drop_idle_staged_data(context, group_id);
        if self.has_task(group_id) {
            // The group is examined again when its task ends.
            return;
        }
        let was_fragmented = self.fragmented_group_ids.remove(&group_id);
        if context.get_log(group_id).is_some_and(|log| has_large_scan_index(&log.stored.layout))
            && is_space_short(context, group_id)
        {
            // It is rebuilt once there is ample space.
            context.update_layout(group_id, Layout::reset_scan_index);
        }
        let corruption_task = repair.plan_corruption_task(context, fetcher, group_id);
        let Ok(log) = context.replicas.get_log(group_id) else {
            self.passes.remove(&group_id);
            return;
        };
        if let Some(task) = corruption_task {
            self.add_task(&context.space, log, task);
            return;
        }
        let is_held = is_compaction_held(context, group_id);
        let (config, max_trim_offset) = (&context.disk.config, context.trim_limits.get_known_trim_offset(log));
        // With enough space, a trim waits for its checkpoint.
        let lacks_space = context.space.is_full() || context.trim_limits.has_shortage(log);
        let trim_offset = if lacks_space { max_trim_offset } else { log.stored.checkpoint.start_offset };
        let (layout, incarnation) = (&log.stored.layout, log.incarnation);
        let (is_disk_full, is_critical) = (context.space.is_full(), context.space.is_critical());
        // A merge of large extents frees little space, so it must not use up what a compaction needs.
        let fits_on_disk = |task: &Task| {
            task.merges_small_extents(layout)
                || context.space.has_space(SpaceClass::Merge, task.get_input_bytes(layout))
        };
        let trim_point = log.get_checkpoint_trim_point();
        let mut task = plan_run_merge(&layout.runs, config).filter(fits_on_disk);
        if was_fragmented && task.is_some() {
            self.fragmented_group_ids.insert(group_id);
        }
        if task.is_none() && !log.stored.layout.has_corrupt_segments() {
            if !layout.is_indexed() && is_disk_full && !layout.retired_runs.is_empty() {
                task = Some(Task::DropRetiredRuns);
            } else if !layout.is_indexed() {
                task = Some(Task::IndexSegments(select_step(
                    layout,
                    layout.find_segment_after(layout.indexed_index),
                    config,
                    |_| true,
                )));
            } else if !is_held {
                let is_current =
                    |pass: &CompactionPass| pass.incarnation == incarnation && pass.trim_offset <= max_trim_offset;
                let pass = match self.passes.remove(&group_id).filter(is_current) {
                    Some(pass) if !(pass.is_speculative && is_disk_full) => Some(pass),
                    speculative_pass => plan_pass(layout, trim_offset, incarnation).or(speculative_pass),
                };
                let mut pass = pass.or_else(|| {
                    let trim_point = TrimPoint { start_offset: trim_offset, ..trim_point };
                    plan_recordless_pass(layout, trim_point, incarnation, log.has_holding_cursor(), config)
                });
                // Only a trim is worth the last of the space, and the reserve file.
                if pass.is_none() && is_disk_full && (!is_critical || context.space.follows_trim()) {
                    pass = plan_speculative_pass(layout, trim_offset, incarnation);
                }
                let max_index = get_max_compactable_index(context, group_id);
                task = pass
                    .and_then(|pass| plan_compaction_step(layout, pass, max_index, log.has_holding_cursor(), config));
                self.passes.extend(pass.map(|pass| (group_id, pass)));
            }
            if task.is_none() && !is_held {
                task = plan_forgotten_key_drop(layout, trim_point, config);
            }
            if task.is_none() && self.dead_row_trim_points.get(&group_id) != Some(&trim_point) {
                task = plan_dead_row_drop(layout, context.space.get_unreserved_rewrite_bytes());
            }
            task = task.or_else(|| plan_run_rewrite(&layout.runs).filter(fits_on_disk));
            if task.is_none() && context.get_format_version() >= ClusterVersion::V7 {
                task = plan_scan_index_task(layout, config).filter(|task| {
                    // Near a full disk, its files and their merges would take the space that a catch-up or a trim needs.
                    let byte_count = task.get_input_bytes(layout) + config.min_free_disk_bytes;
                    !lacks_space && context.space.has_space(SpaceClass::Merge, byte_count)
                });
            }
            let replica_count = context.replicas.get_logs().len();
            task = task.or_else(|| plan_segment_merge(layout, group_id, replica_count, config).filter(fits_on_disk));
        }
        if let Some(task) = task {
            self.add_task(&context.space, log, task);
        }
    }

    fn start_batch(&mut self, context: &mut Context) {
        let mut batch = std::mem::take(&mut self.batch);
        self.first_file_id = Some(context.disk.get_next_file_id());
        for planned in batch.iter_mut().filter(|planned| changes_held_prefix(context, planned)) {
            planned.trim_point.idempotency_start_index = LogIndex(0);
        }

        let mut metadata_bytes = context.space.get_metadata_bytes();
        if batch.iter().any(|planned| matches!(planned.task, Task::Compact { .. })) {
            // Other jobs leave the space of two manifests, so they cannot take all that a trim needs.
            metadata_bytes -= context.space.get_manifest_bytes_without_outboxes();
        }
        let was_disk_full = context.space.is_full();
        let has_repair = batch.iter().any(|planned| planned.task.is_repair());
        // Urgent rewrites use no network, so a low limit on state syncs must not make them slower than the others.
        let config = &context.disk.config;
        let is_expedited = (has_repair || self.has_fragmented_key_index())
            && config.state_sync_bytes_per_second > config.compaction_bytes_per_second;
        let class = if is_expedited { IoClass::StateSync } else { IoClass::Compaction };
        let run = move |disk: PacedDisk| async move {
            let result = run_batch(&disk, metadata_bytes, &mut batch).await;
            RewriteCompletion { batch, was_disk_full, metadata_bytes, result }
        };
        context.jobs.start_paced_job(class, "rewrite segments", run);
    }

    pub fn complete_job(
        &mut self,
        context: &mut Context,
        manifest_writer: &ManifestWriter,
        fetcher: &mut RangeFetcher,
        repair: &mut RepairManager,
        completion: RewriteCompletion,
    ) {
        let RewriteCompletion { batch, was_disk_full, metadata_bytes, result } = completion;
        self.first_file_id = None;
        context.space.request_check();
        context.requests.add_rewrite_candidates(batch.iter().map(|planned| planned.group_id));
        context.requests.request_manifest();
        match result {
            Ok(outputs) => batch
                .iter()
                .zip(outputs)
                .for_each(|(planned, output)| self.finish_task(context, fetcher, repair, planned, output)),
            Err(error) => {
                context.timers.ensure_started(Timer::RewriteRetry, 4 * RETRY_DELAY);
                let largest = batch.iter().max_by_key(|planned| planned.task.get_input_bytes(&planned.layout));
                self.isolated_group_ids.extend(largest.map(|planned| planned.group_id));
                if was_disk_full && is_disk_full_error(&error) {
                    // Corruption stops compaction.
                    let has_repair = batch.iter().any(|planned| planned.task.is_repair());
                    let freed_bytes =
                        if has_repair { u64::MAX } else { self.count_freeable_bytes(context, manifest_writer) };
                    context.space.release_reserve(self.get_batch_bytes() + metadata_bytes, freed_bytes);
                }
                context.report_write_error("a rewrite of segments", &error);
            }
        }
        self.reservations.clear();
        context.replicas.add_garbage(batch);
    }

    /// Returns what rewrites and their manifests can free on a full disk. A pending trim is always worth carrying out.
    pub fn count_freeable_bytes(&self, context: &Context, manifest_writer: &ManifestWriter) -> u64 {
        let has_speculative_pass = |log: &GroupLog| {
            let layout = &log.stored.layout;
            context.space.follows_trim()
                && layout.is_indexed()
                && !layout.has_corrupt_segments()
                && plan_speculative_pass(layout, context.trim_limits.get_known_trim_offset(log), log.incarnation)
                    .is_some()
        };
        let has_pending_trim =
            context.replicas.get_logs().any(|log| self.can_compact_group(context, log) || has_speculative_pass(log));
        if has_pending_trim { u64::MAX } else { manifest_writer.get_reclaimable_bytes() }
    }

    fn finish_task(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        repair: &mut RepairManager,
        planned: &PlannedTask,
        output: Result<TaskOutput, ReadError>,
    ) {
        let group_id = planned.group_id;
        self.isolated_group_ids.remove(&group_id);
        let output = match output {
            Ok(output) => output,
            Err(error) => {
                context.timers.ensure_started(Timer::RewriteRetry, RETRY_DELAY);
                return repair.handle_failed_task(context, fetcher, group_id, &planned.task, &planned.layout, &error);
            }
        };
        if changes_held_prefix(context, planned) {
            return;
        }
        let is_held = is_compaction_held(context, group_id);
        let max_index = get_max_compactable_index(context, group_id);
        let max_trim_offset = context.get_log(group_id).map_or(0, |log| context.trim_limits.get_known_trim_offset(log));
        let Some(log) = context.replicas.get_incarnation(group_id, planned.incarnation) else { return };
        if matches!(&planned.task, Task::MergeRuns(positions) if positions.len() == planned.layout.runs.len()) {
            self.dead_row_trim_points.insert(group_id, planned.trim_point);
        }
        if matches!(planned.task, Task::MergeRuns(_)) && planned.layout.runs.len() <= MAX_MERGED_RUN_COUNT {
            // Any further merge is due to new checkpoints, and under load one may always be due.
            self.fragmented_group_ids.remove(&group_id);
        }
        if matches!(
            output,
            TaskOutput::Repaired(..) | TaskOutput::RecoveredRows(..) | TaskOutput::Salvaged(_) | TaskOutput::Filled(_)
        ) {
            if repair.apply_task_output(context, fetcher, group_id, &planned.layout, output) {
                self.passes.remove(&group_id);
            }
            return;
        }
        let TaskOutput::Segments { compaction: Some(CompactedRange { last_index: compacted_index, .. }), .. } = output
        else {
            context.counters.rewrites += u64::from(log.update_layout(|layout| output.apply(&planned.layout, layout)));
            return;
        };
        // A state sync that started meanwhile needs the compacted prefix as it was, and a forced recovery voids a trim
        // that only an offer has named.
        let pass = self
            .passes
            .remove(&group_id)
            .filter(|pass| !is_held && compacted_index <= max_index && pass.trim_offset <= max_trim_offset);
        let Some(pass) = pass.filter(|_| log.update_layout(|layout| output.apply(&planned.layout, layout))) else {
            return;
        };
        context.counters.rewrites += 1;
        let layout = &log.stored.layout;
        let next_position = layout.find_segment_after(compacted_index);
        // Otherwise the task has cut a segment at the trim offset.
        let is_next_unchanged = |next: &Segment| planned.layout.segments.iter().any(|old| old.extent == next.extent);
        if compacted_index > pass.done_index
            && layout.segments.get(next_position).is_some_and(is_next_unchanged)
            && is_worth_compacting(layout, next_position, pass.trim_offset)
        {
            self.passes.insert(group_id, CompactionPass { done_index: compacted_index, ..pass });
            return;
        }
        log.update_layout(|layout| {
            layout.compaction_offset = pass.trim_offset;
            if pass.tombstones == Tombstones::Drop {
                layout.full_compaction_offset = pass.trim_offset;
            }
        });
    }
}

/// Returns whether the group's trimmed entries are kept for a peer. None are while space is short.
fn is_compaction_held(context: &Context, group_id: GroupId) -> bool {
    context.trim_limits.is_held(group_id) && !is_space_short(context, group_id)
}

/// Returns the index after which the group's trimmed entries are kept for a tail. None are while space is short.
fn get_max_compactable_index(context: &Context, group_id: GroupId) -> LogIndex {
    let hold_index = context.trim_limits.get_suffix_hold_index(group_id);
    hold_index.filter(|_| !is_space_short(context, group_id)).unwrap_or(LogIndex(u64::MAX))
}

fn is_space_short(context: &Context, group_id: GroupId) -> bool {
    context.space.is_full() || context.get_log(group_id).is_some_and(|log| context.trim_limits.has_shortage(log))
}

/// Returns whether `planned` is a merge that may drop forgotten idempotency keys from a prefix that a peer receives.
fn changes_held_prefix(context: &Context, planned: &PlannedTask) -> bool {
    matches!(planned.task, Task::MergeSegments(_))
        && planned.trim_point.idempotency_start_index > LogIndex(0)
        && is_compaction_held(context, planned.group_id)
}

async fn run_batch(
    disk: &PacedDisk,
    metadata_bytes: u64,
    batch: &mut [PlannedTask],
) -> io::Result<Vec<Result<TaskOutput, ReadError>>> {
    // The small outputs come first, so that they share one file.
    batch.sort_by_cached_key(|planned| planned.task.get_input_bytes(&planned.layout));
    let mut writer = LayoutWriter::new(disk, OpenMode::CreateCached);
    let mut outputs = Vec::with_capacity(batch.len());
    for planned in &*batch {
        outputs.push(match planned.task.clone().run(&planned.layout, planned.trim_point, &mut writer).await {
            Ok(output) => Ok(output),
            Err(JobError::Read(error)) => Err(error),
            Err(JobError::Write(error)) => return Err(error),
        });
    }
    finish_data_files(writer, metadata_bytes).map(|()| outputs)
}
