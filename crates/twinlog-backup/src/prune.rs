//! Deletes the files that only older snapshots need.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::catalog::{Backup, Catalog, PartitionState, format_logical_time};
use crate::chain::{PRUNE_MARKER_NAME, PruneMarker, PrunedChain};
use crate::documents::{repair_mirrored_document, write_mirrored_document};
use crate::manifest::{ChainKind, Manifest};
use crate::plan::{GroupPlan, RestorePlan, search_files};
use crate::verification::ProgressCallback;

const CONCURRENT_DELETION_COUNT: usize = 32;

/// The result of [`Backup::prune_files`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PruneSummary {
    pub deleted_file_count: u64,
    /// The log files that only the next compaction needs.
    pub unarchived_file_count: u64,
    /// Set if the bucket has versioning, and so keeps the deleted files as noncurrent versions.
    pub keeps_versions: bool,
}

impl Backup {
    /// Keeps every snapshot from `logical_time` on. Deletes nothing unless the new files of the first one pass their check.
    pub async fn prune_files(&self, logical_time: u64, progress: ProgressCallback<'_>) -> Result<PruneSummary> {
        let catalog = self.load_catalog().await?;
        let logical_time = self.resolve_idle_time(&catalog, logical_time).await?;
        let range = catalog.get_restorable_times().into_iter().find(|range| *range.end() >= logical_time);
        let range = range
            .with_context(|| format!("the backup has no snapshot from {} on", format_logical_time(logical_time)))?;
        let logical_time = logical_time.max(*range.start());
        let (mut marker, mut deletions) = (catalog.pruned.clone(), Vec::new());
        let (has_archive, mut unarchived_file_count) = (self.has_archive().await?, 0);
        for partition in 0..self.count_partitions() {
            for (kind, mut first_needed_file) in self
                .find_first_needed_files(&catalog.partitions[partition as usize], &catalog.pruned, logical_time)
                .await?
            {
                let chain = self.get_chain(kind, partition);
                let previous = marker.get_chain(&chain);
                if has_archive && kind == ChainKind::Log {
                    let number = self.find_first_unarchived_file(chain.groups.clone()).await?;
                    unarchived_file_count += first_needed_file.saturating_sub(number.max(previous.first_needed_file));
                    first_needed_file = first_needed_file.min(number);
                }
                if first_needed_file > previous.first_needed_file {
                    marker.first_logical_time = logical_time;
                    marker.chains.insert(chain.get_directory(), PrunedChain { first_needed_file, ..previous });
                }
                deletions.push((previous.first_stored_file..marker.get_chain(&chain).first_needed_file, chain));
            }
        }
        let deleted_file_count = deletions.iter().map(|(numbers, _)| numbers.end - numbers.start).sum();
        if deleted_file_count == 0 {
            repair_mirrored_document::<PruneMarker>(&self.store, PRUNE_MARKER_NAME).await;
            return Ok(PruneSummary { deleted_file_count, unarchived_file_count, keeps_versions: false });
        }
        self.verify_plan(&self.select_unchecked_files(&catalog, logical_time).await?, progress).await?;
        let is_unchanged =
            PruneMarker::read_from(&self.store).await?.first_logical_time == catalog.pruned.first_logical_time;
        ensure!(is_unchanged, "another process has pruned the backup meanwhile");
        write_mirrored_document(&self.store, PRUNE_MARKER_NAME, &marker).await?;
        let mut keeps_versions = self.store.has_version(PRUNE_MARKER_NAME).await;
        for (numbers, chain) in deletions {
            // Versioning may be suspended by now.
            keeps_versions = keeps_versions || (!numbers.is_empty() && chain.has_file_version(numbers.start).await);
            let requests = stream::iter(numbers).map(|number| chain.delete_file(number));
            requests.buffer_unordered(CONCURRENT_DELETION_COUNT).try_collect::<()>().await?;
        }
        marker.chains.values_mut().for_each(|chain| chain.first_stored_file = chain.first_needed_file);
        write_mirrored_document(&self.store, PRUNE_MARKER_NAME, &marker).await?;
        self.store.delete_unfinished_files().await;
        self.store.create_reserve().await;
        Ok(PruneSummary { deleted_file_count, unarchived_file_count, keeps_versions })
    }

    /// Returns the plan of the snapshot at `logical_time`, without the log files that the first snapshot of the last prune
    /// needs too. All snapshots in between need those, so if one is damaged, this prune deletes none that could be restored.
    async fn select_unchecked_files(&self, catalog: &Catalog, logical_time: u64) -> Result<RestorePlan> {
        let (mut plan, checked_time) =
            (self.select_files(catalog, Some(logical_time)).await?, catalog.pruned.first_logical_time);
        if (1..=logical_time).contains(&checked_time)
            && let Ok(checked_plan) = self.select_files(catalog, Some(checked_time)).await
        {
            for (partition, checked_partition) in plan.partitions.iter_mut().zip(checked_plan.partitions) {
                let checked_files = BTreeSet::from_iter(checked_partition.files);
                // An earlier base can replace a damaged one.
                partition.files.retain(|file_id| file_id.kind == ChainKind::Base || !checked_files.contains(file_id));
            }
        }
        Ok(plan)
    }

    /// Returns the first file of each chain of a partition that a snapshot from `logical_time` on needs.
    pub(crate) async fn find_first_needed_files(
        &self,
        state: &PartitionState,
        pruned: &PruneMarker,
        logical_time: u64,
    ) -> Result<[(ChainKind, u64); 2]> {
        let (partition, mut plans) = (state.log.manifest.file_id.partition, Vec::new());
        for (group, series, bases) in state.iterate_groups() {
            plans.extend(series.iter().filter_map(|series| {
                let first_time = logical_time.max(*series.get_restorable_times(bases)?.start());
                Some((group, GroupPlan::select_base(*series, bases, first_time)?))
            }));
        }
        let pending_bases = state.bases.manifest.groups.iter().filter_map(|group| group.pending_base);
        let later_bases =
            state.iterate_groups().flat_map(|(_, _, bases)| bases).filter(|base| base.logical_time > logical_time);
        let bases = plans.iter().filter_map(|(_, plan)| plan.base).chain(later_bases.copied()).chain(pending_bases);
        let first_base_file = bases.map(|base| base.first_file).fold(state.bases.get_file_number(), u64::min);
        let chain = self.get_chain(ChainKind::Log, partition);
        let numbers = pruned.get_chain(&chain).first_needed_file..=state.log.get_file_number();
        let has_started = |manifest: &Manifest| plans.iter().any(|(group, plan)| plan.has_started(manifest, *group));
        // If the last file becomes corrupt, a copier continues from the one before it.
        let first_log_file =
            search_files(&chain, numbers, has_started).await?.min(state.log.get_file_number().saturating_sub(1));
        Ok([(ChainKind::Base, first_base_file), (ChainKind::Log, first_log_file)])
    }
}
