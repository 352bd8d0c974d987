//! Selects the files and the items of one snapshot.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use anyhow::{Error, Result, anyhow, bail};
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_state_machine::Command;

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT, Catalog, PartitionState, format_logical_time, format_time_ranges};
use crate::chain::{Chain, MAX_SKIPPED_FILE_COUNT};
use crate::item::{GroupItems, Item, Payload};
use crate::manifest::{Base, ChainKind, FileId, Manifest, Series};

/// What a restore reads.
#[derive(Clone, Debug)]
pub struct RestorePlan {
    /// The snapshot has the entries at or below this time.
    pub logical_time: u64,
    pub partitions: Vec<PartitionPlan>,
}

/// The part of a [`RestorePlan`] for the groups that share files.
#[derive(Clone, Debug)]
pub struct PartitionPlan {
    logical_time: u64,
    pub groups: BTreeMap<u32, GroupPlan>,
    /// That of the whole partition, of which `groups` can be a part.
    pub(crate) group_count: usize,
    /// In the order in which their items apply.
    pub files: Vec<FileId>,
}

/// The source of one group.
#[derive(Clone, Copy, Debug)]
pub struct GroupPlan {
    /// The highest generation that the backup has seen, also after the snapshot.
    pub max_generation: u64,
    pub base: Option<Base>,
    /// Set if the base lacks keys, because damage had destroyed their entries on both replicas.
    pub has_lost_keys: bool,
    /// An upper bound of the size of the items.
    pub byte_count: u64,
    /// The idempotency keys of the entries below this index have expired in the snapshot.
    pub(crate) idempotency_start_index: u64,
    pub(crate) series: Series,
}

impl RestorePlan {
    /// Returns the plan for the groups that `is_selected` accepts.
    pub(crate) fn select_groups(&self, is_selected: impl Fn(u32) -> bool) -> Self {
        let mut partitions = self.partitions.clone();
        partitions.retain_mut(|PartitionPlan { groups, files, .. }| {
            groups.retain(|group, _| is_selected(*group));
            let has_file = |base: Base, file_id: &FileId| (base.first_file..=base.last_file).contains(&file_id.number);
            let bases = Vec::from_iter(groups.values().filter_map(|group| group.base));
            files.retain(|file_id| file_id.kind == ChainKind::Log || bases.iter().any(|base| has_file(*base, file_id)));
            !groups.is_empty()
        });
        Self { partitions, ..*self }
    }

    pub(crate) fn iterate_groups(&self) -> impl Iterator<Item = (&u32, &GroupPlan)> {
        self.partitions.iter().flat_map(|partition| &partition.groups)
    }
}

impl PartitionPlan {
    pub(crate) fn get_group_range(&self) -> Range<u32> {
        let mut groups = self.groups.keys().copied();
        groups.clone().next().unwrap_or(0)..groups.next_back().map_or(0, |group| group + 1)
    }
}

impl GroupPlan {
    /// Returns the value with which [`Catalog::pin_source`] reproduces this plan.
    pub fn get_source_id(&self) -> u64 {
        self.base.map_or(0, |base| base.first_file)
    }

    /// Uses the newest base that allows `logical_time`. Returns `None` if `series` lacks that snapshot.
    pub(crate) fn select_base(series: Series, bases: &[Base], logical_time: u64) -> Option<Self> {
        let base = series.select_bases(bases).rfind(|base| base.logical_time <= logical_time);
        let plan = Self {
            max_generation: series.generation,
            base,
            has_lost_keys: false,
            byte_count: 0,
            idempotency_start_index: 0,
            series,
        };
        series.get_restorable_times(bases)?.contains(&logical_time).then_some(plan)
    }

    fn find_series<'a>(&self, manifest: &'a Manifest, group: u32) -> Option<&'a Series> {
        manifest.get_group(group)?.series.iter().find(|series| series.number == self.series.number)
    }

    fn get_base_index(&self) -> u64 {
        self.base.map_or(0, |base| base.last_index)
    }

    /// Returns whether the log files up to that of `manifest` have an entry that follows the base.
    pub(crate) fn has_started(&self, manifest: &Manifest, group: u32) -> bool {
        self.find_series(manifest, group).is_some_and(|series| series.last_index > self.get_base_index())
    }

    /// Returns whether an entry that follows the base can precede the log file with `manifest` and `items`.
    fn may_start_before(&self, manifest: &Manifest, items: &GroupItems, group: u32) -> bool {
        let is_own_series = manifest.get_group(group).is_some_and(|own| own.get_row_labels().0 == self.series.number);
        let first_item = items.get(&group).and_then(|items| items.first()).filter(|_| is_own_series);
        self.has_started(manifest, group) && first_item.is_none_or(|item| item.index > self.get_base_index() + 1)
    }
}

/// Returns the first of `numbers` whose manifest meets the monotonic `is_reached`, or else the last.
pub(crate) async fn search_files(
    chain: &Chain,
    numbers: RangeInclusive<u64>,
    is_reached: impl Fn(&Manifest) -> bool,
) -> Result<u64> {
    let (number, previous_error) = search_readable_files(chain, numbers, is_reached).await?;
    previous_error.map_or(Ok(number), Err)
}

/// Like [`search_files`], among the readable files. Also returns why the file before the result is unreadable.
async fn search_readable_files(
    chain: &Chain,
    numbers: RangeInclusive<u64>,
    is_reached: impl Fn(&Manifest) -> bool,
) -> Result<(u64, Option<Error>)> {
    let (mut low, mut high) = numbers.into_inner();
    // The result is usually at one end.
    let mut guesses = [low, high.saturating_sub(1), high.saturating_sub(3)].into_iter();
    let mut errors = BTreeMap::new();
    loop {
        let guess = guesses.find(|guess| (low..high).contains(guess)).unwrap_or(low.midpoint(high));
        let Some(number) = (guess..high).chain((low..guess).rev()).find(|number| !errors.contains_key(number)) else {
            return Ok((high, errors.remove(&high.wrapping_sub(1))));
        };
        match chain.read_manifest(number).await {
            Ok(manifest) if is_reached(&manifest) => high = number,
            Ok(_) => low = number + 1,
            Err(error) if errors.len() == MAX_SKIPPED_FILE_COUNT => return Err(error),
            Err(error) => drop(errors.insert(number, error)),
        }
    }
}

impl Backup {
    /// Plans the restore of the snapshot at `logical_time`, or else of the latest one.
    pub async fn plan_restore(&self, catalog: &Catalog, logical_time: Option<u64>) -> Result<RestorePlan> {
        self.add_key_expiries(self.select_files(catalog, logical_time).await?).await
    }

    /// Like [`Self::plan_restore`], but the plan needs [`Self::add_key_expiries`] before it is loaded.
    pub(crate) async fn select_files(&self, catalog: &Catalog, logical_time: Option<u64>) -> Result<RestorePlan> {
        let ranges = catalog.get_restorable_times();
        let Some(last_range) = ranges.last() else {
            let mut groups = catalog.partitions.iter().flat_map(PartitionState::iterate_restorable_times);
            match groups.find(|(_, times)| times.is_empty()) {
                Some((group, _)) => bail!("the backup has no snapshot: the first copy of group {group} is incomplete"),
                None => bail!("the backup has no snapshot: the copies of its groups have no time in common yet"),
            }
        };
        let logical_time = logical_time.unwrap_or(*last_range.end());
        if !ranges.iter().any(|range| range.contains(&logical_time)) {
            let (time, ranges) = (format_logical_time(logical_time), format_time_ranges(&ranges));
            bail!("the backup has no snapshot at {time}. It can restore {ranges}");
        }
        let plans = (0..self.count_partitions()).map(|partition| self.plan_partition(catalog, partition, logical_time));
        let partitions = stream::iter(plans).buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
        Ok(RestorePlan { logical_time, partitions })
    }

    async fn plan_partition(&self, catalog: &Catalog, partition: u32, logical_time: u64) -> Result<PartitionPlan> {
        let state = &catalog.partitions[partition as usize];
        let (mut groups, mut files) = (BTreeMap::new(), Vec::new());
        for (group, series, bases) in state.iterate_groups() {
            // The oldest series has the entries that a later forced recovery has lost.
            let plan = series.iter().find_map(|series| GroupPlan::select_base(*series, bases, logical_time));
            let plan = plan.expect("the time is restorable in every group");
            let max_generation = series.iter().map(|series| series.generation).fold(0, u64::max);
            let extension = &state.bases.manifest.extension;
            let has_lost_keys = plan.base.is_some_and(|base| extension.is_base_incomplete(group, base.first_file));
            groups.insert(group, GroupPlan { max_generation, has_lost_keys, ..plan });
            let numbers = plan.base.into_iter().flat_map(|base| base.first_file..=base.last_file);
            files.extend(numbers.map(|number| FileId { kind: ChainKind::Base, partition, number }));
        }
        files.sort();
        files.dedup();
        let (chain, end) = (self.get_chain(ChainKind::Log, partition), state.log.get_file_number());
        let has_started = |manifest: &Manifest| groups.iter().any(|(group, plan)| plan.has_started(manifest, *group));
        let first_needed_file = catalog.pruned.get_chain(&chain).first_needed_file;
        let (first, mut previous_error) = search_readable_files(&chain, first_needed_file..=end, has_started).await?;
        // `prune` has kept only the log after the bases that a complete catalog selects.
        if first == first_needed_file && first > 1 && !catalog.problems.is_empty() {
            previous_error = Some(anyhow!("{} is pruned", chain.get_file_url(first - 1)));
        }
        let has_ended = |manifest: &Manifest| {
            let mut series = groups.iter().map(|(group, plan)| plan.find_series(manifest, *group));
            series.all(|series| series.is_some_and(|series| series.logical_time > logical_time))
        };
        let last = search_files(&chain, first..=end, has_ended).await?;
        let first_file = if first > 1 { Some(chain.read_items(first).await?) } else { None };
        if let Some((error, (file, items))) = previous_error.zip(first_file.as_ref())
            && groups.iter().any(|(group, plan)| plan.may_start_before(&file.manifest, items, *group))
        {
            return Err(error);
        }
        let last_manifest = chain.read_manifest(last).await?;
        for (group, plan) in &mut groups {
            let get_total_bytes = |manifest| plan.find_series(manifest, *group).map_or(0, |series| series.byte_count);
            let skipped_bytes = first_file.as_ref().map_or(0, |(file, items)| {
                let file_bytes: usize = items.get(group).into_iter().flatten().map(Item::get_byte_count).sum();
                get_total_bytes(&file.manifest).saturating_sub(file_bytes as u64)
            });
            let base_bytes = plan.base.map_or(0, |base| base.byte_count);
            plan.byte_count = base_bytes + get_total_bytes(&last_manifest) - skipped_bytes;
        }
        files.extend((first..=last).map(|number| FileId { kind: ChainKind::Log, partition, number }));
        Ok(PartitionPlan { logical_time, group_count: groups.len(), groups, files })
    }

    /// Returns the items of a file of `plan` that belong to its snapshot. Each has been checked against its checksum.
    pub async fn read_planned_file(&self, plan: &PartitionPlan, file_id: FileId) -> Result<GroupItems> {
        let chain = self.get_chain(file_id.kind, file_id.partition);
        let (file, mut items) = chain.read_group_items(file_id.number, plan.get_group_range()).await?;
        items.retain(|group, items| {
            let Some((source, manifest)) = plan.groups.get(group).zip(file.manifest.get_group(*group)) else {
                return false;
            };
            if file_id.kind == ChainKind::Base {
                return source.base.is_some_and(|base| (base.first_file..=base.last_file).contains(&file_id.number));
            }
            items.retain(|item: &Item| item.index > source.get_base_index() && item.logical_time <= plan.logical_time);
            // A mark has the logical time of the previous entry, and would age the holds up to its own time.
            let is_later_mark = |item: &Item| matches!(&item.payload, Payload::Command(bytes) if matches!(Command::parse(bytes), Ok(Command::TimeMark(mark)) if mark.timestamp_ms > plan.logical_time));
            items.retain(|item| !is_later_mark(item));
            manifest.get_row_labels().0 == source.series.number && !items.is_empty()
        });
        Ok(items)
    }
}
