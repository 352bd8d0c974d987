//! Decides whether the latest snapshot has every change, and up to which time.
//!
//! An idle cluster gets no seals and no files. Only the heads of the log chains show for how long it has stayed idle.

use std::ops::RangeInclusive;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT, Catalog};
use crate::manifest::{ChainKind, Series};

impl Backup {
    /// Returns the times from the latest snapshot of `catalog` on at which the cluster is known to have had that state.
    pub(crate) async fn read_idle_times(&self, catalog: &Catalog) -> Result<Option<RangeInclusive<u64>>> {
        let latest_time = catalog.get_restorable_times().last().map(|range| *range.end());
        let has_all_changes = |time: &u64| *time >= catalog.get_required_time() && catalog.problems.is_empty();
        let Some(latest_time) = latest_time.filter(has_all_changes) else { return Ok(None) };
        let read_time = |partition: u32| async move {
            let last_file = catalog.partitions[partition as usize].log.get_file_number();
            self.get_chain(ChainKind::Log, partition).read_complete_time_ms(last_file).await
        };
        let reads = stream::iter(0..self.count_partitions()).map(read_time).buffered(CONCURRENT_FILE_COUNT);
        let end_time = reads.try_collect::<Vec<_>>().await?.into_iter().min().unwrap_or(0);
        Ok((end_time > latest_time).then_some(latest_time..=end_time))
    }

    /// Returns the time of the latest snapshot if the cluster was idle from then to `time`, and otherwise `time`.
    pub(crate) async fn resolve_idle_time(&self, catalog: &Catalog, time: u64) -> Result<u64> {
        if catalog.get_restorable_times().last().is_none_or(|range| time <= *range.end()) {
            return Ok(time);
        }
        let idle_times = self.read_idle_times(catalog).await?;
        Ok(idle_times.filter(|times| times.contains(&time)).map_or(time, |times| *times.start()))
    }
}

impl Catalog {
    /// Returns the time of the earliest snapshot that has every stored change, and allows the latest bases.
    pub(crate) fn get_required_time(&self) -> u64 {
        self.get_changed_time().max(self.get_min_latest_time())
    }

    /// Returns the time of the earliest snapshot that has every stored change.
    pub(crate) fn get_changed_time(&self) -> u64 {
        let groups = self.partitions.iter().flat_map(|partition| &partition.log.manifest.groups);
        groups.filter_map(|group| group.series.last()).map(Series::get_required_time).fold(0, u64::max)
    }

    /// Returns the time of the earliest snapshot that allows the latest bases, and follows all lost times and settings.
    pub(crate) fn get_min_latest_time(&self) -> u64 {
        let groups = self.partitions.iter().flat_map(|partition| &partition.bases.manifest.groups);
        let bases = groups.flat_map(|group| group.bases.last().into_iter().chain(&group.pending_base));
        let logs = self.partitions.iter().flat_map(|partition| &partition.log.manifest.groups);
        let recovery_times = logs.filter_map(|group| Some(group.lost_times.last()?.end));
        let settings_time = self.partitions[0].log.manifest.get_settings_time();
        bases.map(|base| base.logical_time).chain(recovery_times).fold(settings_time, u64::max)
    }
}
