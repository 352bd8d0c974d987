//! Plans the rewrites that end corruption, and applies their outputs. The compactor runs them.

use std::sync::Arc;

use twinlog_consensus::GroupId;
use twinlog_state_machine::AppliedState;

use super::RepairManager;
use super::recheck::find_bad_sectors;
use crate::GroupLog;
use crate::disk::layout::Layout;
use crate::disk::layout::losses::fill::Filled;
use crate::disk::layout::losses::salvage::Salvaged;
use crate::disk::read_retry::LossPolicy;
use crate::disk::rewrite::{Task, TaskOutput};
use crate::disk::{ReadError, ReadErrorKind};
use crate::storage::context::Context;
use crate::storage::state_sync::fetcher::RangeFetcher;

impl RepairManager {
    /// Returns the rewrite that the replica's corruption calls for. It comes before any other.
    pub fn plan_corruption_task(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
    ) -> Option<Task> {
        if let Some(replacement) = fetcher.get_replacement(context, group_id) {
            return Some(Task::Repair(replacement));
        }
        self.groups.get(&group_id)?;
        let log = context.get_log(group_id)?;
        let trim_point = log.get_checkpoint_trim_point();
        if log.stored.layout.has_obsolete_losses(trim_point) {
            tracing::info!(%group_id, "forgetting lost records that a trim has made obsolete");
            context.update_layout(group_id, |layout| layout.forget_obsolete_losses(trim_point));
        }
        store_loss_timestamp(context, group_id);
        let (corruption, log) = (self.groups.get_mut(&group_id)?, context.replicas.get_log(group_id).ok()?);
        let layout = &log.stored.layout;
        if layout.has_corrupt_segments() {
            return corruption
                .repair
                .select_loss_policy(layout, context.space.is_full())
                .map(|policy| plan_salvage(log, policy));
        }
        // This comes second, because it may have to rewrite a corrupt segment.
        if let Some(found) = corruption.search.get_found_entries() {
            return Some(Task::FillLostRange(found));
        }
        corruption.has_updated_rows = !corruption.has_updated_rows && layout.losses.needs_update(layout.last_index);
        corruption.has_updated_rows.then_some(Task::UpdateLostRows)
    }

    /// Applies the output of a repair, salvage or fill on the layout `planned`. Returns whether the layout has changed.
    pub fn apply_task_output(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        planned: &Layout,
        output: TaskOutput,
    ) -> bool {
        let previous_count = self.applied_repair_count;
        match output {
            TaskOutput::Repaired(replacement, segments) => {
                self.finish_repair(context, fetcher, group_id, planned, &replacement, segments)
            }
            TaskOutput::RecoveredRows(replacement, rows) => {
                self.finish_row_recovery(context, fetcher, group_id, planned, &replacement, rows)
            }
            TaskOutput::Salvaged(salvaged) => self.finish_salvage(context, group_id, planned, salvaged),
            TaskOutput::Filled(filled) => self.finish_fill(context, fetcher, group_id, planned, filled),
            _ => unreachable!("the compactor applies the outputs of other tasks"),
        }
        self.applied_repair_count != previous_count
    }

    pub fn handle_failed_task(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        task: &Task,
        layout: &Arc<Layout>,
        error: &ReadError,
    ) {
        if matches!(task, Task::Repair(_)) && fetcher.get_replacement(context, group_id).is_some() {
            self.reject_repair(context, fetcher, group_id);
        }
        if let (Task::Salvage { policy, .. }, ReadErrorKind::Unreadable { .. }) = (task, error.kind)
            && let Some(corruption) = self.groups.get_mut(&group_id)
        {
            corruption.repair.record_failed_salvage(*policy);
            if !std::mem::replace(&mut corruption.repair.has_searched_segments, true) {
                find_bad_sectors(context, group_id, layout.clone());
            }
        }
        self.report_read_error(context, fetcher, group_id, error);
    }

    fn finish_salvage(&mut self, context: &mut Context, group_id: GroupId, planned: &Layout, salvaged: Salvaged) {
        // Every older key would fail, and a peer that returns could not always undo that.
        if let Some(corruption) = self.groups.get_mut(&group_id)
            && !corruption.repair.is_rejected()
            && salvaged.has_unknown_rows()
        {
            corruption.repair.needs_source = true;
            return;
        }
        if let Some(corruption) = self.groups.get_mut(&group_id)
            && !corruption.repair.may_lose_intact_data(context.space.is_full())
            && salvaged.has_unreadable_segment
        {
            corruption.repair.has_unreadable_segment = true;
            return;
        }
        if !self.apply_repair(context, group_id, |layout| salvaged.apply(planned, layout)) {
            return;
        }
        for range in &salvaged.new_ranges {
            tracing::error!(
                %group_id,
                offsets = ?range.offsets,
                first_index = %range.first_index,
                last_index = %range.last_index,
                "damaged entries are given up; reads of them and of their keys fail unless another replica has them"
            );
        }
        context.counters.salvages += 1;
        self.watch_new_losses(context, group_id);
    }

    fn finish_fill(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        planned: &Layout,
        filled: Option<Filled>,
    ) {
        let Some(filled) = filled else { return self.finish_found_entries(context, fetcher, group_id, false) };
        let source = self.groups.get(&group_id).and_then(|group| {
            let source = group.search.get_source();
            source.filter(|_| group.uncommitted_repair.is_none_or(|earlier| earlier.source == source))
        });
        if !self.apply_repair(context, group_id, |layout| filled.apply(planned, layout)) {
            return;
        }
        if let Some(repair) = self.groups.get_mut(&group_id).and_then(|group| group.uncommitted_repair.as_mut()) {
            repair.source = source;
        }
        context.counters.repairs += 1;
        self.finish_found_entries(context, fetcher, group_id, true);
        let staged = context.get_log(group_id).and_then(|log| log.stored.staged.as_ref());
        if staged.is_some_and(|staged| !staged.layout.losses.is_empty() || staged.layout.has_corrupt_segments()) {
            // Its installation would lose the entries again.
            fetcher.discard_snapshot(context, group_id);
        }
    }
}

/// Stores the bound from which the idempotency keys of the lost ranges expire. Each restart would raise it otherwise.
fn store_loss_timestamp(context: &mut Context, group_id: GroupId) {
    let Some(log) = context.get_log(group_id) else { return };
    let (losses, timestamp_ms) = (&log.stored.layout.losses, log.get_state().get_last_timestamp_ms());
    if !losses.get_ranges().is_empty() && losses.max_timestamp_ms == 0 && timestamp_ms > 0 {
        context.update_layout(group_id, |layout| layout.losses.max_timestamp_ms = timestamp_ms);
    }
}

fn plan_salvage(log: &GroupLog, policy: LossPolicy) -> Task {
    let state = AppliedState::decode(&log.stored.checkpoint.state).expect("the state of a checkpoint has been loaded");
    Task::Salvage {
        positions: log.stored.layout.find_corrupt_segments().collect(),
        expired_producer_count: state.get_expired_producer_count(),
        policy,
    }
}
