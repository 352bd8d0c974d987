//! Divides the memory for page indexes and filters among the key runs of the node, and loads and evicts them.
//!
//! A filter saves one read per lookup whatever the size of its run, so the smallest runs come first. The key cache gets
//! the memory that is left.

use std::sync::Arc;

use twinlog_consensus::GroupId;

use super::Storage;
use super::scheduler::IoClass;
use crate::disk::key_run::{KeyRun, Residency, ResidentSummaries, SummaryCost, SummaryLoader};
use crate::disk::pacing::PacedDisk;
use crate::disk::{ReadError, data_file::Extent, layout::Layout};

/// Bounds the time that the shard takes to apply the result of one job.
const MAX_UPDATED_RUN_COUNT: usize = 256;

pub(super) struct FilterResidency {
    is_due: bool,
    is_running: bool,
}

impl Default for FilterResidency {
    fn default() -> Self {
        Self { is_due: true, is_running: false }
    }
}

impl FilterResidency {
    /// Divides the memory again, since runs may have changed.
    pub fn request_update(&mut self) {
        self.is_due = true;
    }
}

struct RunUpdate {
    group_id: GroupId,
    extent: Extent,
    summaries: ResidentSummaries,
    errors: Vec<ReadError>,
}

impl Storage {
    pub(super) fn poll_key_filters(&mut self) {
        if self.key_filters.is_running || !std::mem::take(&mut self.key_filters.is_due) {
            return;
        }
        let logs = self.replicas.get_logs().filter(|log| !log.stored.layout.runs.is_empty());
        let layouts: Vec<_> = logs.map(|log| (log.get_group_id(), log.stored.layout.clone())).collect();
        if layouts.is_empty() {
            return;
        }
        self.key_filters.is_running = true;
        let update = move |disk: PacedDisk| async move { update_runs(&disk, &layouts).await };
        self.start_paced_job(IoClass::KeyFilters, "load key filters", update, |storage, (updates, is_complete)| {
            storage.key_filters.is_running = false;
            // After a failed read, the next manifest causes another attempt.
            storage.key_filters.is_due |= !is_complete && updates.iter().any(|update| update.errors.is_empty());
            updates.into_iter().for_each(|update| storage.apply_run_update(update));
        });
    }

    fn apply_run_update(&mut self, RunUpdate { group_id, extent, summaries, errors }: RunUpdate) {
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        let Some(position) = log.stored.layout.runs.iter().position(|run| run.extent == extent) else { return };
        let previous = log.update_layout(|layout| std::mem::replace(&mut layout.runs[position].summaries, summaries));
        self.replicas.garbage.push(Box::new(previous));
        errors.iter().for_each(|error| self.report_read_error(group_id, error));
    }
}

/// Returns new summaries for runs whose residency must change, and whether those are all.
async fn update_runs(disk: &PacedDisk, layouts: &[(GroupId, Arc<Layout>)]) -> (Vec<RunUpdate>, bool) {
    let mut runs: Vec<(GroupId, &KeyRun)> =
        layouts.iter().flat_map(|(group_id, layout)| layout.runs.iter().map(|run| (*group_id, run))).collect();
    runs.sort_unstable_by_key(|(_, run)| (run.row_count, run.extent));
    let costs: Vec<_> = runs.iter().map(|(_, run)| run.estimate_summary_cost()).collect();
    let targets = divide_memory(&costs, disk.config.get_key_filter_bytes());
    let count_bytes = |(cost, target): (&SummaryCost, &Residency)| {
        target.page_index_count * cost.page_index_bytes + target.filter_count * cost.filter_bytes
    };
    disk.key_cache.resize(disk.config.get_key_cache_bytes(costs.iter().zip(&targets).map(count_bytes).sum()));
    let mut changes: Vec<_> =
        runs.into_iter().zip(targets).filter(|((_, run), target)| run.get_residency() != *target).collect();
    // Evictions make room for the loads.
    changes.sort_by_key(|((_, run), target)| run.get_residency().filter_count <= target.filter_count);

    let mut loader = SummaryLoader::new(disk, disk.config.segment_bytes);
    let mut updates = Vec::new();
    for ((group_id, run), target) in changes {
        let summaries = loader.load_summaries(run, target).await;
        updates.push(RunUpdate { group_id, extent: run.extent, summaries, errors: loader.take_errors() });
        if loader.is_exhausted() || updates.len() == MAX_UPDATED_RUN_COUNT {
            return (updates, false);
        }
    }
    (updates, true)
}

/// Gives `max_bytes` to the page indexes of the runs in order, and the rest to their filters.
fn divide_memory(costs: &[SummaryCost], max_bytes: u64) -> Vec<Residency> {
    let mut remaining_bytes = max_bytes;
    let mut take_partitions = |max_count: u64, partition_bytes: u64| {
        let count = max_count.min(remaining_bytes / partition_bytes);
        remaining_bytes -= count * partition_bytes;
        count
    };
    let page_index_counts: Vec<_> =
        costs.iter().map(|cost| take_partitions(cost.partition_count, cost.page_index_bytes)).collect();
    let add_filters = |(cost, page_index_count): (&SummaryCost, u64)| Residency {
        page_index_count,
        filter_count: take_partitions(page_index_count, cost.filter_bytes),
    };
    costs.iter().zip(page_index_counts).map(add_filters).collect()
}
