//! Collects the rewrites that [`super::rewrite_plans`] asks for, and runs them
//! in batches whose small outputs share files.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use twinlog_consensus::GroupId;

use super::rewrite_plans::{
    CompactionPass, is_worth_compacting, plan_compaction_step, plan_move, plan_pass, plan_run_merge,
    plan_segment_merge, select_step,
};
use super::{RETRY_DELAY, Storage, sparse_files::SparseFiles};
use crate::disk::key_run::Tombstones;
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::pacer::{Pace, Pacer};
use crate::disk::rewrite::{CompactedRange, Task, TaskOutput};
use crate::disk::segment::Segment;
use crate::disk::{Disk, JobError, ReadError};
use crate::timer::Timer;
use crate::{Lane, OpenMode, WriteSequence};

const GROUPS_PER_POLL: usize = 64;
const MAX_BATCH_TASK_COUNT: usize = 256;

struct PlannedTask {
    group_id: GroupId,
    incarnation: WriteSequence,
    layout: Arc<Layout>,
    task: Task,
}

#[derive(Default)]
pub(super) struct CompactionState {
    /// The groups whose layout has changed since they were last examined.
    candidates: BTreeSet<GroupId>,
    /// Candidates are examined in a cycle, so that a busy group does not starve the others.
    next_group_id: GroupId,
    passes: BTreeMap<GroupId, CompactionPass>,
    pub sparse_files: SparseFiles,
    batch: Vec<PlannedTask>,
    batch_bytes: u64,
    /// Set while a job runs.
    pub first_file_id: Option<u64>,
    pub retry_timer: Timer,
}

impl CompactionState {
    pub fn add_candidates(&mut self, group_ids: impl IntoIterator<Item = GroupId>) {
        self.candidates.extend(group_ids);
    }

    pub fn cancel_pass(&mut self, group_id: GroupId) {
        self.passes.remove(&group_id);
    }

    fn take_candidate(&mut self) -> Option<GroupId> {
        let group_id = *self.candidates.range(self.next_group_id..).next().or(self.candidates.first())?;
        self.next_group_id = GroupId(group_id.0.wrapping_add(1));
        self.candidates.take(&group_id)
    }
}

impl Storage {
    pub(super) fn poll_compaction(&mut self) {
        self.compaction.sparse_files.poll_timer(self.now);
        if !self.compaction.retry_timer.poll_ready(self.now) || self.compaction.first_file_id.is_some() {
            return;
        }
        for _ in 0..GROUPS_PER_POLL {
            let state = &mut self.compaction;
            let is_full =
                state.batch.len() >= MAX_BATCH_TASK_COUNT || state.batch_bytes >= 2 * self.disk.config.segment_bytes;
            let allows_move = state.candidates.is_empty();
            // Moves come last, since the other work often empties the sparse files anyway.
            let group_id =
                if is_full { None } else { state.take_candidate().or_else(|| state.sparse_files.take_due_group()) };
            match group_id {
                Some(group_id) => self.examine_group(group_id, allows_move),
                None if state.batch.is_empty() => return,
                None => return self.start_batch(),
            }
        }
        self.needs_poll = true;
    }

    fn examine_group(&mut self, group_id: GroupId, allows_move: bool) {
        self.drop_obsolete_staged_data(group_id);
        let (config, state) = (&self.disk.config, &mut self.compaction);
        let Ok(log) = self.replicas.get_log(group_id) else { return state.cancel_pass(group_id) };
        if state.batch.iter().any(|planned| planned.group_id == group_id) {
            // The group is examined again when its task ends.
            return;
        }
        let (layout, incarnation) = (&log.stored.layout, log.incarnation);
        // A merge frees little space, so it must not use up what a compaction needs.
        let spare_bytes = self.publisher.available_bytes.saturating_sub(config.min_free_disk_bytes);
        let fits_on_disk = |task: &Task| !self.publisher.is_disk_full && task.get_input_bytes(layout) <= spare_bytes;
        let mut task = plan_run_merge(&layout.runs).filter(fits_on_disk);
        if task.is_none() && !self.scrub.damaged_extents.contains_key(&group_id) {
            if !layout.is_indexed() {
                task = Some(Task::IndexSegments(select_step(
                    layout,
                    layout.find_segment_after(layout.indexed_index),
                    config,
                    |_| true,
                )));
            } else if !self.transfers.is_compaction_held(group_id) {
                let pass = state.passes.remove(&group_id).filter(|pass| pass.incarnation == incarnation);
                let pass = pass.or_else(|| plan_pass(layout, log.stored.checkpoint.start_offset, incarnation));
                task = pass.map(|pass| plan_compaction_step(layout, pass, config));
                state.passes.extend(pass.map(|pass| (group_id, pass)));
            }
            task = task.or_else(|| plan_segment_merge(layout, group_id, config).filter(fits_on_disk));
            task = task
                .or_else(|| plan_move(layout, state.sparse_files.get_due_file_ids(), config).filter(|_| allows_move));
        }
        let task = task.or_else(|| self.scrub.plan_damage_drop(group_id, layout, log.stored.checkpoint.start_offset));
        if let Some(task) = task {
            state.batch_bytes += task.get_input_bytes(layout);
            state.batch.push(PlannedTask { group_id, incarnation, layout: layout.clone(), task });
        }
    }

    fn start_batch(&mut self) {
        let mut batch = std::mem::take(&mut self.compaction.batch);
        self.compaction.batch_bytes = 0;
        self.compaction.first_file_id = Some(self.disk.get_next_file_id());

        let run = move |disk: &Disk| {
            let result = run_batch(disk, &mut batch);
            (batch, result)
        };
        self.start_job(Lane::Background, "rewrite segments", run, |storage, (batch, result)| {
            storage.compaction.first_file_id = None;
            storage.compaction.add_candidates(batch.iter().map(|planned| planned.group_id));
            storage.publisher.is_dirty = true;
            match result {
                Ok(outputs) => {
                    batch.iter().zip(outputs).for_each(|(planned, output)| storage.finish_task(planned, output))
                }
                Err(error) => {
                    storage.compaction.retry_timer.ensure_started(4 * RETRY_DELAY);
                    storage.report_write_error("a rewrite of segments", &error);
                }
            }
            storage.replicas.garbage.push(Box::new(batch));
        });
    }

    fn finish_task(&mut self, planned: &PlannedTask, output: Result<TaskOutput, ReadError>) {
        let group_id = planned.group_id;
        let output = match output {
            Ok(output) => output,
            Err(error) => {
                self.compaction.retry_timer.ensure_started(RETRY_DELAY);
                return self.report_read_error(group_id, &error);
            }
        };
        let Some(log) = self.replicas.get_incarnation(group_id, planned.incarnation) else { return };
        if let Task::DropDamage { positions, trim_offset } = &planned.task {
            return self.finish_damage_drop(group_id, &planned.layout, (positions.len(), *trim_offset), output);
        }
        let TaskOutput::Segments { compaction: Some(CompactedRange { last_index: compacted_index, .. }), .. } = output
        else {
            self.counters.rewrites += u64::from(log.update_layout(|layout| output.apply(&planned.layout, layout)));
            return;
        };
        // A transfer that started meanwhile needs the compacted prefix as it was.
        let pass = self.compaction.passes.remove(&group_id).filter(|_| !self.transfers.is_compaction_held(group_id));
        let Some(pass) = pass.filter(|_| log.update_layout(|layout| output.apply(&planned.layout, layout))) else {
            return;
        };
        self.counters.rewrites += 1;
        let layout = &log.stored.layout;
        let next_position = layout.find_segment_after(compacted_index);
        // Otherwise the task has cut a segment at the trim offset.
        let is_next_unchanged = |next: &Segment| planned.layout.segments.iter().any(|old| old.extent == next.extent);
        if compacted_index > pass.done_index
            && layout.segments.get(next_position).is_some_and(is_next_unchanged)
            && is_worth_compacting(layout, next_position, pass.trim_offset)
        {
            self.compaction.passes.insert(group_id, CompactionPass { done_index: compacted_index, ..pass });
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

fn run_batch(disk: &Disk, batch: &mut [PlannedTask]) -> io::Result<Vec<Result<TaskOutput, ReadError>>> {
    // The small outputs come first, so that they share one file.
    batch.sort_by_cached_key(|planned| planned.task.get_input_bytes(&planned.layout));
    let mut writer = LayoutWriter::new(disk, Pace::Compaction, OpenMode::CreateCached);
    let mut read_pacer = Pacer::new(Pace::Compaction);
    let run_task = |planned: &PlannedTask| match planned.task.clone().run(&planned.layout, &mut writer, &mut read_pacer)
    {
        Ok(output) => Ok(Ok(output)),
        Err(JobError::Read(error)) => Ok(Err(error)),
        Err(JobError::Write(error)) => Err(error),
    };
    let outputs = batch.iter().map(run_task).collect::<io::Result<_>>()?;
    writer.finish().map(|()| outputs)
}
