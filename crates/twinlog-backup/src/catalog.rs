//! The identity of a backup, and the snapshots that it contains.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use twinlog_proto::v1::ClusterMetadata;

use crate::chain::{Chain, ChainState, DESCRIPTOR_NAME, FORMAT_VERSION, PruneMarker};
use crate::checksum::encode_document;
use crate::documents::{read_mirrored_document, repair_mirrored_document, write_mirrored_document};
use crate::manifest::{Base, ChainKind, FileId, GroupManifest, Manifest, Series};
use crate::manifest_extension::Recovery;
use crate::part::Part;
use crate::store::BackupStore;

/// That of release 0.5, which drops the extension of a manifest, and misreads the data of a cluster at format version 6.
const FIRST_FORMAT_VERSION: u32 = 1;
/// The name of a backup's holding cursor is this, followed by its ID.
pub const CURSOR_PREFIX: &str = "backup-";
/// Bounds the files that one operation has in memory.
pub(crate) const CONCURRENT_FILE_COUNT: usize = 8;
/// A partition reads, encodes and writes one file after another, so a process needs several to be busy.
const PARTITIONS_PER_PART: u32 = 4;

/// The constant properties of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    format_version: u32,
    /// 16 hexadecimal digits.
    pub backup_id: String,
    pub cluster_id: u64,
    pub group_count: u32,
    groups_per_partition: u32,
}

/// The choices for a new backup.
#[derive(Clone, Copy, Debug)]
pub struct CreationOptions {
    pub backup_id: u64,
    pub groups_per_partition: u32,
}

impl Default for CreationOptions {
    fn default() -> Self {
        Self { backup_id: rand::random(), groups_per_partition: 500 }
    }
}

impl CreationOptions {
    /// Returns the options with which `part_count` processes can copy `group_count` groups.
    pub fn new_for_parts(group_count: u32, part_count: u32) -> Self {
        let mut options = Self::default();
        if part_count > 1 {
            let groups_per_partition = group_count / part_count / PARTITIONS_PER_PART;
            options.groups_per_partition = groups_per_partition.clamp(1, options.groups_per_partition);
        }
        options
    }
}

/// The backup of one cluster in a store.
#[derive(Clone)]
pub struct Backup {
    pub(crate) store: BackupStore,
    descriptor: Descriptor,
}

impl Backup {
    /// Opens an existing backup.
    pub async fn open(store: BackupStore) -> Result<Self> {
        let url = store.get_url(DESCRIPTOR_NAME);
        let descriptor: Option<Descriptor> = read_mirrored_document(&store, DESCRIPTOR_NAME).await?;
        let descriptor = descriptor.with_context(|| format!("there is no backup: {url} is missing"))?;
        let version = descriptor.format_version;
        ensure!(
            (FIRST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version),
            "{url} has format version {version}, but this release reads {FIRST_FORMAT_VERSION} to {FORMAT_VERSION}"
        );
        ensure!(descriptor.groups_per_partition > 0 && descriptor.group_count > 0, "{url} has no groups");
        Ok(Self { store, descriptor })
    }

    /// Opens the backup of the cluster with `metadata`, and creates it if the store has none. Raises its format version.
    pub async fn open_or_create(
        store: BackupStore,
        metadata: &ClusterMetadata,
        options: CreationOptions,
    ) -> Result<Self> {
        let url = store.get_url(DESCRIPTOR_NAME);
        if read_mirrored_document::<Descriptor>(&store, DESCRIPTOR_NAME).await?.is_none() {
            let descriptor = Descriptor {
                format_version: FORMAT_VERSION,
                backup_id: format!("{:016x}", options.backup_id),
                cluster_id: metadata.cluster_id,
                group_count: metadata.groups.len() as u32,
                groups_per_partition: options.groups_per_partition,
            };
            let backup = Self { store: store.clone(), descriptor };
            for chain in backup.iterate_chains(Part::WHOLE) {
                // Another process can have created the backup meanwhile.
                let is_usable = chain.create_head().await? || store.read_object(DESCRIPTOR_NAME).await?.is_some();
                ensure!(is_usable, "{url} is missing, but the files of a backup exist beside it");
            }
            store.create_object(DESCRIPTOR_NAME, encode_document(&backup.descriptor)).await?;
        }
        let mut backup = Self::open(store).await?;
        let (stored_id, cluster_id) = (backup.descriptor.cluster_id, metadata.cluster_id);
        ensure!(
            stored_id == cluster_id,
            "{url} describes a backup of another cluster, {stored_id:016x}, and this is {cluster_id:016x}: use a new URL"
        );
        // This restores a missing descriptor. A store that obeys the condition then refuses the next request.
        repair_mirrored_document::<Descriptor>(&backup.store, DESCRIPTOR_NAME).await;
        ensure!(
            !backup.store.create_object(DESCRIPTOR_NAME, encode_document(&backup.descriptor)).await?,
            "the store has overwritten {url} despite If-None-Match, but a backup needs conditional writes"
        );
        backup.store.delete_unfinished_files().await;
        if backup.descriptor.format_version < FORMAT_VERSION {
            backup.descriptor.format_version = FORMAT_VERSION;
            write_mirrored_document(&backup.store, DESCRIPTOR_NAME, &backup.descriptor).await?;
        }
        backup.store.create_reserve().await;
        Ok(backup)
    }

    pub fn get_descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    /// Returns the name of the cursor that holds what the backup lacks.
    pub fn get_cursor_name(&self) -> String {
        format!("{CURSOR_PREFIX}{}", self.descriptor.backup_id)
    }

    /// Fails unless each part of the division of `part` has a partition.
    pub fn check_part_count(&self, part: Part) -> Result<()> {
        let (part_count, partition_count) = (part.get_count(), self.count_partitions());
        ensure!(
            part_count <= partition_count,
            "the backup was created with {partition_count} partitions, so it cannot be copied in {part_count} parts. Use \
             fewer parts, or start a backup with this --part at a new URL"
        );
        Ok(())
    }

    pub(crate) fn count_partitions(&self) -> u32 {
        self.descriptor.group_count.div_ceil(self.descriptor.groups_per_partition)
    }

    pub(crate) fn get_chain(&self, kind: ChainKind, partition: u32) -> Chain {
        let Descriptor { backup_id, group_count, groups_per_partition, .. } = self.descriptor.clone();
        let first_group = partition * groups_per_partition;
        let groups = first_group..group_count.min(first_group.saturating_add(groups_per_partition));
        Chain { store: self.store.clone(), backup_id, kind, partition, groups }
    }

    pub(crate) fn iterate_chains(&self, part: Part) -> impl Iterator<Item = Chain> {
        let get_chains = |partition| [ChainKind::Log, ChainKind::Base].map(|kind| self.get_chain(kind, partition));
        part.select_range(self.count_partitions()).flat_map(get_chains)
    }

    /// Reads the last file of each chain.
    pub async fn load_catalog(&self) -> Result<Catalog> {
        let catalog = self.load_readable_catalog().await?;
        ensure!(catalog.problems.is_empty(), "{}", catalog.problems.join("\n"));
        Ok(catalog)
    }

    /// Reads the last readable file of each chain.
    pub(crate) async fn load_readable_catalog(&self) -> Result<Catalog> {
        let load_partition = |partition| async move {
            // A base relies on the log files that precede it, so it is read first.
            let (bases, base_error) = self.get_chain(ChainKind::Base, partition).load_readable_state().await?;
            let (log, log_error) = self.get_chain(ChainKind::Log, partition).load_readable_state().await?;
            anyhow::Ok((PartitionState { log, bases }, [base_error, log_error]))
        };
        let pruned = PruneMarker::read_from(&self.store).await?;
        let results = stream::iter(0..self.count_partitions()).map(load_partition).buffered(CONCURRENT_FILE_COUNT);
        let (partitions, errors): (_, Vec<_>) = results.try_collect().await?;
        let problems = errors.into_iter().flatten().flatten().map(|error| format!("{error:#}")).collect();
        self.add_skipped_files(Catalog { pruned, partitions, problems }).await
    }

    /// Reads each corrupt file that a copier has skipped and not yet replaced. If that is repaired, and has later snapshots,
    /// the result ends with it. If it is unreadable, the latest snapshot is unknown.
    async fn add_skipped_files(&self, catalog: Catalog) -> Result<Catalog> {
        let mut earlier_catalog = catalog.clone();
        let latest_time = catalog.get_latest_time();
        for (partition, state) in (0..).zip(&mut earlier_catalog.partitions) {
            while let Some(file) =
                state.log.manifest.extension.skipped_file.take_if(|file| !file.is_replaced(latest_time))
            {
                match self.get_chain(ChainKind::Log, partition).read_file(file.number).await {
                    Ok(file) => state.log = file.into(),
                    Err(error) => {
                        earlier_catalog.problems.push(format!("{error:#}, and its groups are not copied again yet"))
                    }
                }
            }
        }
        let is_later = earlier_catalog.get_latest_time() > latest_time;
        Ok(if is_later { earlier_catalog } else { Catalog { problems: earlier_catalog.problems, ..catalog } })
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PartitionState {
    pub log: ChainState,
    pub bases: ChainState,
}

impl PartitionState {
    pub fn iterate_groups(&self) -> impl Iterator<Item = (u32, &[Series], &[Base])> {
        let groups = self.log.manifest.iterate_groups().zip(&self.bases.manifest.groups);
        groups.map(|((group, log), bases)| (group, &log.series[..], &bases.bases[..]))
    }

    /// Iterates over the restorable times of each group.
    pub fn iterate_restorable_times(&self) -> impl Iterator<Item = (u32, Vec<RangeInclusive<u64>>)> {
        self.iterate_groups().zip(&self.log.manifest.groups).map(|((group, series, bases), log)| {
            let ranges = series.iter().filter_map(|series| series.get_restorable_times(bases)).collect();
            (group, log.lost_times.iter().fold(ranges, subtract_range))
        })
    }

    /// Returns whether each group has a snapshot at or after `logical_time`.
    pub fn has_snapshot_from(&self, logical_time: u64) -> bool {
        self.iterate_restorable_times().all(|(_, ranges)| ranges.iter().any(|range| *range.end() >= logical_time))
    }
}

/// The contents of a backup at one time.
#[derive(Clone, Debug)]
pub struct Catalog {
    pub(crate) partitions: Vec<PartitionState>,
    pub(crate) pruned: PruneMarker,
    /// Why it lacks later files or bases of the backup.
    pub(crate) problems: Vec<String>,
}

impl Catalog {
    /// Returns the logical times of the snapshots that are complete in all groups, as ascending, disjoint ranges.
    pub fn get_restorable_times(&self) -> Vec<RangeInclusive<u64>> {
        let groups = self.partitions.iter().flat_map(PartitionState::iterate_restorable_times);
        let ranges = groups
            .fold(vec![self.pruned.first_logical_time..=u64::MAX], |common, (_, own)| intersect_ranges(&common, &own));
        let recoveries = self.partitions.iter().flat_map(|state| &state.log.manifest.extension.recoveries);
        let cut_off_times =
            recoveries.filter_map(|recovery| self.find_log_group(recovery.group)?.find_cut_off_times(*recovery));
        cut_off_times.fold(ranges, |ranges, times| subtract_range(ranges, &times))
    }

    fn get_latest_time(&self) -> Option<u64> {
        self.get_restorable_times().last().map(|range| *range.end())
    }

    pub(crate) fn find_log_group(&self, group: u32) -> Option<&GroupManifest> {
        self.partitions.iter().find_map(|state| state.log.manifest.get_group(group))
    }

    /// Returns the recoveries that the log file with `manifest`, which follows `previous`, must name. `metadata` is from
    /// after its entries. A recovered group may be unreachable, and then only they keep its lost entries out of later snapshots.
    pub(crate) fn list_recoveries(
        &self,
        [previous, manifest]: [&Manifest; 2],
        metadata: &ClusterMetadata,
    ) -> Vec<Recovery> {
        let is_needed = |recovery: &Recovery| {
            manifest.get_group(recovery.group).or(self.find_log_group(recovery.group)).is_some_and(|stored| {
                stored.series.last().is_none_or(|series| series.generation < recovery.generation)
                    // A later file could not compute `complete_time` again.
                    || stored.find_cut_off_times(Recovery { complete_time: 0, ..*recovery }).is_some()
            })
        };
        let mut ids = BTreeSet::from_iter(metadata.generations.clone());
        ids.extend(previous.extension.recoveries.iter().map(|named| (named.group, named.generation)));
        // A group shows its recovery before the metadata does.
        ids.extend(
            manifest.iterate_groups().filter_map(|(group, stored)| Some((group, stored.series.last()?.generation))),
        );
        let recoveries = ids.into_iter().map(|(group, generation)| previous.describe_recovery(group, generation));
        recoveries.filter(is_needed).collect()
    }

    /// Hides the bases of `group` that were added after a plan with `source_id`. For the same time, a new plan then has
    /// the same items.
    pub fn pin_source(&mut self, group: u32, source_id: u64) {
        for Manifest { first_group, groups, .. } in self.partitions.iter_mut().map(|state| &mut state.bases.manifest) {
            if let Some(manifest) = group.checked_sub(*first_group).and_then(|index| groups.get_mut(index as usize)) {
                let hidden_bases = manifest.bases.extract_if(.., |base| base.first_file > source_id);
                // `prune` has then deleted the log that precedes the base.
                if hidden_bases.filter(|base| base.logical_time <= self.pruned.first_logical_time).count() > 0 {
                    self.problems
                        .push(format!("the restore of group {group} began without a base that `prune` has used"));
                }
            }
        }
    }

    /// Hides the bases that need the base file `file_id`, so that a plan uses earlier ones. Returns whether there is one.
    pub(crate) fn exclude_base_file(&mut self, file_id: FileId) -> bool {
        let needs_file = |base: &mut Base| (base.first_file..=base.last_file).contains(&file_id.number);
        let groups = self.partitions[file_id.partition as usize].bases.manifest.groups.iter_mut();
        groups.map(|group| group.bases.extract_if(.., needs_file).count()).sum::<usize>() > 0
    }

    /// Returns those of [`Self::get_restorable_times`] whose snapshots the cluster had at that real time, and
    /// the latest, which is the default of a restore.
    pub fn get_selectable_times(&self) -> Vec<RangeInclusive<u64>> {
        let ranges = self.get_restorable_times();
        let latest_time = ranges.last().map_or(0, |range| *range.end());
        let skipped_times = self.iterate_skipped_times().map(|times| times.start..times.end.min(latest_time));
        skipped_times.fold(ranges, |ranges, times| subtract_range(ranges, &times))
    }

    /// Iterates over the real times at which the cluster may have differed from the snapshot with that logical time.
    pub(crate) fn iterate_skipped_times(&self) -> impl Iterator<Item = Range<u64>> {
        self.partitions.iter().flat_map(|state| state.log.manifest.extension.iterate_skipped_times())
    }

    /// Returns the groups in which a snapshot that is not pruned lacks keys, because damage had destroyed them.
    pub fn list_groups_with_lost_keys(&self) -> Vec<u32> {
        let mut groups = Vec::new();
        for manifest in self.partitions.iter().map(|state| &state.bases.manifest) {
            for (group, GroupManifest { bases, .. }) in manifest.iterate_groups() {
                let first_index = bases.iter().rposition(|base| base.logical_time <= self.pruned.first_logical_time);
                let mut bases = bases[first_index.unwrap_or(0)..].iter();
                groups.extend(
                    bases.any(|base| manifest.extension.is_base_incomplete(group, base.first_file)).then_some(group),
                );
            }
        }
        groups
    }

    /// Returns metadata with the cluster's hash ranges, and with the longest limits and all access lists that it has had
    /// since the snapshot at `logical_time`.
    pub fn get_required_settings(&self, logical_time: u64) -> Result<ClusterMetadata> {
        self.partitions[0].log.manifest.get_required_settings(logical_time)
    }
}

fn subtract_range(ranges: Vec<RangeInclusive<u64>>, excluded: &Range<u64>) -> Vec<RangeInclusive<u64>> {
    let earlier_times = excluded.start.checked_sub(1).map(|last_time| 0..=last_time);
    intersect_ranges(&ranges, &Vec::from_iter(earlier_times.into_iter().chain([excluded.end..=u64::MAX])))
}

fn intersect_ranges(left: &[RangeInclusive<u64>], right: &[RangeInclusive<u64>]) -> Vec<RangeInclusive<u64>> {
    let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
    let ranges = pairs.map(|(left, right)| *left.start().max(right.start())..=*left.end().min(right.end()));
    let mut ranges: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
    ranges.sort_by_key(|range| *range.start());
    ranges.dedup_by(|next, previous| {
        let is_adjacent = *next.start() <= previous.end().saturating_add(1);
        if is_adjacent {
            *previous = *previous.start()..=*previous.end().max(next.end());
        }
        is_adjacent
    });
    ranges
}

/// Returns `logical_time` in RFC 3339, or as a number beyond the year 9999.
pub fn format_logical_time(logical_time: u64) -> String {
    const YEAR_10000_MS: u64 = 253_402_300_800_000;
    if logical_time >= YEAR_10000_MS {
        return logical_time.to_string();
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(logical_time)).to_string()
}

/// Describes the result of [`Catalog::get_restorable_times`].
pub fn format_time_ranges(ranges: &[RangeInclusive<u64>]) -> String {
    let format_range = |range: &RangeInclusive<u64>| match *range.start() {
        0 => format!("any time from the first record up to {}", format_logical_time(*range.end())),
        start => format!("{} to {}", format_logical_time(start), format_logical_time(*range.end())),
    };
    if ranges.is_empty() { "none".to_owned() } else { Vec::from_iter(ranges.iter().map(format_range)).join(", ") }
}
