//! Decides whether the latest snapshot has every change, and up to which time.
//!
//! An idle cluster gets no seals and no files. Only the heads of the log chains show for how long it has stayed idle.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_state_machine::Command;

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT, Catalog, format_logical_time, format_time_ranges};
use crate::item::Payload;
use crate::manifest::{ChainKind, GroupManifest, Manifest, Series};
use crate::plan::search_files;

impl Backup {
    /// Returns the time up to which the cluster is known to have had the state of the latest snapshot of `catalog`.
    pub(crate) async fn read_idle_end_time(&self, catalog: &Catalog) -> Result<Option<u64>> {
        let Some(times) = self.read_idle_times(catalog).await? else { return Ok(None) };
        let skipped_times = catalog.iterate_skipped_times().filter(|skipped| skipped.end > times.start() + 1);
        let end_time = skipped_times.map(|skipped| skipped.start.saturating_sub(1)).fold(*times.end(), u64::min);
        Ok(Some(end_time).filter(|time| time > times.start()))
    }

    /// Returns the times from the latest snapshot of `catalog` on that no change has as its logical time. They include skipped
    /// times, at which a change can have got an earlier logical time.
    async fn read_idle_times(&self, catalog: &Catalog) -> Result<Option<RangeInclusive<u64>>> {
        let latest_time = catalog.get_restorable_times().last().map(|range| *range.end());
        let follows_all_gaps = |time: &u64| {
            *time >= catalog.get_min_latest_time()
                && catalog.iterate_last_series().all(|series| series.min_snapshot_time <= *time)
                && catalog.problems.is_empty()
        };
        let Some(latest_time) = latest_time.filter(follows_all_gaps) else { return Ok(None) };
        let read_time = |partition: u32| async move {
            let last_file = catalog.partitions[partition as usize].log.get_file_number();
            self.get_chain(ChainKind::Log, partition).read_complete_time_ms(last_file).await
        };
        let reads = stream::iter(0..self.count_partitions()).map(read_time).buffered(CONCURRENT_FILE_COUNT);
        let head_time = reads.try_collect::<Vec<_>>().await?.into_iter().min().unwrap_or(0);
        let mut end_time = catalog.iterate_uncopied_recovery_times().fold(head_time, u64::min);
        // While one group is unavailable, the others can have changes after the latest snapshot.
        if let Some(change_time) = self.find_first_change_time(catalog, latest_time + 1..=end_time).await? {
            end_time = change_time - 1;
        }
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

    /// Returns the time of the snapshot that a restore to `time` uses. Fails if `time` is an idle time that is skipped.
    pub async fn resolve_requested_time(&self, catalog: &Catalog, time: u64) -> Result<u64> {
        let snapshot_time = self.resolve_idle_time(catalog, time).await?;
        ensure!(
            snapshot_time == time || !catalog.iterate_skipped_times().any(|skipped| skipped.contains(&time)),
            "the backup has no snapshot at {}: the logical time differed from the real time. It can restore {}",
            format_logical_time(time),
            format_time_ranges(&catalog.get_selectable_times())
        );
        Ok(snapshot_time)
    }

    /// Returns whether the later `requested_time` selects the state of the snapshot at `snapshot_time`. A backup that has grown
    /// has snapshots for the times that were idle before.
    pub async fn is_same_snapshot(&self, snapshot_time: u64, requested_time: u64) -> Result<bool> {
        let catalog = self.load_readable_catalog().await?;
        let end_time = self.resolve_requested_time(&catalog, requested_time).await?;
        let times = snapshot_time + 1..=end_time;
        let groups = catalog.partitions.iter().flat_map(|partition| &partition.log.manifest.groups);
        let has_new_series =
            groups.flat_map(|group| &group.series).any(|series| times.contains(&series.min_snapshot_time));
        if has_new_series || !catalog.get_selectable_times().iter().any(|range| range.contains(&end_time)) {
            return Ok(false);
        }
        Ok(end_time >= snapshot_time && self.find_first_change_time(&catalog, times).await?.is_none())
    }

    /// Returns the lowest of `times` that a stored command has which changes what clients can read.
    async fn find_first_change_time(&self, catalog: &Catalog, mut times: RangeInclusive<u64>) -> Result<Option<u64>> {
        let end_time = *times.end();
        for partition in 0..self.count_partitions() {
            self.exclude_changed_times(catalog, partition, &mut times).await?;
        }
        Ok((*times.end() < end_time).then(|| times.end() + 1))
    }

    /// Ends `times`, which start above 0, before the first change among them in the log files of `partition`.
    async fn exclude_changed_times(
        &self,
        catalog: &Catalog,
        partition: u32,
        times: &mut RangeInclusive<u64>,
    ) -> Result<()> {
        let (start_time, log) = (*times.start(), &catalog.partitions[partition as usize].log);
        let chain = self.get_chain(ChainKind::Log, partition);
        let first_number = catalog.pruned.get_chain(&chain).first_needed_file;
        let last_number = log.get_file_number();
        let has_later_change = |manifest: &Manifest| {
            let mut all_series = manifest.groups.iter().flat_map(|group| &group.series);
            all_series.any(|series| series.changed_logical_time >= start_time)
        };
        if times.is_empty() || !has_later_change(&log.manifest) {
            return Ok(());
        }
        for number in search_files(&chain, first_number..=last_number, has_later_change).await?..=last_number {
            let (file, items) = chain.read_items(number).await?;
            for item in items.values().flatten() {
                if times.contains(&item.logical_time)
                    && let Payload::Command(bytes) = &item.payload
                    && !matches!(Command::parse(bytes)?, Command::Seal { .. } | Command::TimeMark(_))
                {
                    *times = start_time..=item.logical_time - 1;
                }
            }
            let has_ended = |(own, last): (&GroupManifest, &GroupManifest)| {
                own.series == last.series || own.series.last().is_some_and(|series| series.logical_time > *times.end())
            };
            if times.is_empty() || file.manifest.groups.iter().zip(&log.manifest.groups).all(has_ended) {
                break;
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// Returns the time of the earliest snapshot that has every stored change, and allows the latest bases.
    pub(crate) fn get_required_time(&self) -> u64 {
        self.get_changed_time().max(self.get_min_latest_time())
    }

    /// Returns the time of the earliest snapshot that has every stored change.
    pub(crate) fn get_changed_time(&self) -> u64 {
        self.iterate_last_series().map(Series::get_required_time).fold(0, u64::max)
    }

    fn iterate_last_series(&self) -> impl Iterator<Item = &Series> {
        let groups = self.partitions.iter().flat_map(|partition| &partition.log.manifest.groups);
        groups.filter_map(|group| group.series.last())
    }

    /// Iterates over the last times before the forced recoveries whose generations the log files lack.
    fn iterate_uncopied_recovery_times(&self) -> impl Iterator<Item = u64> {
        let recoveries = self.partitions.iter().flat_map(|partition| &partition.log.manifest.extension.recoveries);
        recoveries.filter_map(|recovery| {
            let series = self.find_log_group(recovery.group)?.series.last()?;
            (series.generation < recovery.generation).then(|| recovery.generation - 1)
        })
    }

    /// Returns the time of the earliest snapshot that allows the latest bases, and follows all lost times and settings.
    pub(crate) fn get_min_latest_time(&self) -> u64 {
        let groups = self.partitions.iter().flat_map(|partition| &partition.bases.manifest.groups);
        let bases = groups.flat_map(|group| group.bases.last().into_iter().chain(&group.pending_base));
        let settings_time = self.partitions[0].log.manifest.get_settings_time();
        bases.map(|base| base.logical_time).chain(self.iterate_recovery_times()).fold(settings_time, u64::max)
    }

    /// Returns the time of the earliest snapshot that is in the last series of every group, and follows all lost times.
    pub(crate) fn get_min_current_time(&self) -> u64 {
        let series_times = self.iterate_last_series().map(|series| series.min_snapshot_time);
        series_times.chain(self.iterate_recovery_times()).fold(0, u64::max)
    }

    fn iterate_recovery_times(&self) -> impl Iterator<Item = u64> {
        let logs = self.partitions.iter().flat_map(|partition| &partition.log.manifest.groups);
        logs.filter_map(|group| Some(group.lost_times.last()?.end))
    }
}
