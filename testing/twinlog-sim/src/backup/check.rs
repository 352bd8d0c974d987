//! Checks the files of a backup, and its snapshots against the committed logs.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_backup::{Backup, Catalog, GroupItems};

use super::replay::{GroupBackup, ReplayedGroup};
use super::restore::Restore;
use crate::{Statistics, checker::Checker};

pub(super) struct BackupCheck<'a> {
    pub backup: &'a Backup,
    pub checker: &'a Checker,
    pub allows_lost_records: bool,
    pub statistics: &'a mut Statistics,
}

impl BackupCheck<'_> {
    /// Checks the latest snapshot and some others, and sometimes prunes. `known_times` must have stayed restorable.
    pub async fn check_snapshots(
        &mut self,
        known_times: &mut Vec<RangeInclusive<u64>>,
        random: &mut SmallRng,
    ) -> Result<()> {
        let catalog = self.backup.load_catalog().await?;
        let times = catalog.get_restorable_times();
        let is_kept = |known: &RangeInclusive<u64>| {
            times.iter().any(|range| range.contains(known.start()) && range.contains(known.end()))
        };
        ensure!(known_times.iter().all(is_kept), "the restorable times have changed from {known_times:?} to {times:?}");
        let mut groups = 0..self.backup.get_descriptor().group_count as usize;
        let has_recovery = groups.any(|group| self.checker.get_history(group).0.0 > 1);
        ensure!(
            times.len() <= 1 || has_recovery,
            "the restorable times {times:?} have a gap without a forced recovery"
        );
        let Some(range) = times.choose(random) else { return Ok(()) };
        let earlier_time = random.random_range(range.end().saturating_sub(5000).max(*range.start())..=*range.end());
        for logical_time in [*range.start(), earlier_time, *range.end()] {
            self.check_snapshot(&catalog, logical_time, false).await?;
        }
        *known_times = times;
        if random.random_ratio(1, 4) {
            let summary = self.backup.prune_files(earlier_time, &|_, _| {}).await?;
            self.statistics.add_count("backup_pruned_files", summary.deleted_file_count);
            known_times.iter_mut().for_each(|range| *range = earlier_time.max(*range.start())..=*range.end());
            known_times.retain(|range| !range.is_empty());
        }
        Ok(())
    }

    /// Requires intact files, whose latest snapshot has the newest log of each group up to `end_offsets`, and its trims
    /// up to `start_offsets`. Returns the restore of a random snapshot.
    pub async fn check_completeness(
        &mut self,
        offsets: &[std::ops::Range<u64>],
        random: &mut SmallRng,
    ) -> Result<Restore> {
        let summary = self.backup.verify_all_files(&|_, _| {}).await?;
        self.statistics.add_count("backup_files", summary.file_count);
        let logical_time = *summary.restorable_times.last().expect("the check requires a snapshot").end();
        let catalog = self.backup.load_catalog().await?;
        let range = catalog.get_restorable_times().choose(random).expect("the check requires a snapshot").clone();
        let random_time = random.random_range(range.end().saturating_sub(20_000).max(*range.start())..=*range.end());
        let random_restore = self.check_snapshot(&catalog, random_time, false).await?;
        let pruned = self.backup.prune_files(logical_time.saturating_sub(2000), &|_, _| {}).await?;
        self.statistics.add_count("backup_pruned_files", pruned.deleted_file_count);
        self.backup.verify_all_files(&|_, _| {}).await?;
        let groups = self.check_snapshot(&self.backup.load_catalog().await?, logical_time, true).await?.groups;
        for (group, ((_, restored), expected)) in groups.iter().zip(offsets).enumerate() {
            let actual = restored.get_state().get_start_offset()..restored.get_state().get_next_offset();
            let is_complete = actual.start >= expected.start && actual.end >= expected.end;
            ensure!(is_complete, "the last snapshot has the offsets {actual:?} of group {group}, not {expected:?}");
        }
        Ok(random_restore)
    }

    /// Returns the restore of a snapshot, each of whose groups must equal that of one generation, or of the newest.
    pub async fn check_snapshot(&mut self, catalog: &Catalog, logical_time: u64, is_newest: bool) -> Result<Restore> {
        let (plan, mut groups) = (self.backup.plan_restore(catalog, Some(logical_time)).await?, Vec::new());
        for partition in &plan.partitions {
            let mut items = GroupItems::new();
            for file_id in &partition.files {
                for (group, list) in self.backup.read_planned_file(partition, *file_id).await? {
                    items.entry(group).or_default().extend(list);
                }
            }
            for (group, group_plan) in &partition.groups {
                let lost_ranges =
                    self.checker.lost_ranges.iter().filter(|range| range.0 == *group && group_plan.has_lost_keys);
                let lost_offsets = lost_ranges.map(|(_, start, end)| *start..*end).collect();
                let backup =
                    GroupBackup { plan: *group_plan, items: items.remove(group).unwrap_or_default(), lost_offsets };
                let restored = ReplayedGroup::from_backup(&backup)?;
                ensure!(
                    self.allows_lost_records || !group_plan.has_lost_keys,
                    "group {group} has lost keys without damage"
                );
                let logs = self.checker.list_committed_logs(*group as usize);
                let mut differences = Vec::new();
                let expected = logs.iter().rev().take(if is_newest { 1 } else { usize::MAX }).find_map(|log| {
                    let expected = ReplayedGroup::from_log(log, logical_time);
                    let difference = expected
                        .as_ref()
                        .map_or(Some("seal"), |group| restored.find_difference(group, &backup.lost_offsets));
                    differences.extend(difference);
                    expected.filter(|_| difference.is_none())
                });
                let Some(expected) = expected else {
                    bail!(
                        "group {group} at {logical_time} differs from its generations in {differences:?}: {group_plan:?}"
                    );
                };
                self.statistics.add_count("backup_restored_groups", 1);
                self.statistics.add_count("backup_restored_lost_keys", group_plan.has_lost_keys.into());
                self.statistics.add_count("backup_restored_bases", group_plan.base.is_some().into());
                self.statistics.add_count("backup_restored_lost_entries", (!differences.is_empty()).into());
                groups.push((backup, expected));
            }
        }
        Ok(Restore { logical_time, groups })
    }
}
