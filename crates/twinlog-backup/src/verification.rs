//! Checks that the files of a backup exist, are intact, and continue each other.

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::task::spawn_blocking;
use twinlog_state_machine::{AppliedState, Command, MAX_BASE_BYTES};

use crate::catalog::{Backup, Descriptor};
use crate::chain::{Chain, ChainState, DESCRIPTOR_NAME, PRUNE_MARKER_NAME, PruneMarker};
use crate::data_file::DataFile;
use crate::documents::check_mirrored_document;
use crate::item::{GroupItems, Item, Payload};
use crate::key_count::KeyCounts;
use crate::manifest::{ChainKind, FileId, GroupManifest, Manifest, Series};
use crate::plan::RestorePlan;

/// The check of a file's items takes about a quarter of the time of their decoding.
const CONCURRENT_CHECK_COUNT: usize = 2;
/// A file of release 0.6 takes up to 250 MB while it is decoded.
const CONCURRENT_READ_COUNT: usize = 4;
const MAX_LISTED_PROBLEM_COUNT: usize = 20;

/// Receives the number of checked files, and that of all files.
pub type ProgressCallback<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// What a successful check has read.
#[derive(Clone, Debug, Default, Serialize)]
pub struct VerificationSummary {
    pub file_count: u64,
    pub byte_count: u64,
    /// The records of the log files, including system records.
    pub record_count: u64,
    pub archive_file_count: u64,
    pub archive_byte_count: u64,
    pub restorable_times: Vec<RangeInclusive<u64>>,
    /// Set if the cluster is known to have had the state of the last snapshot up to this later time.
    pub idle_until_ms: Option<u64>,
    /// The groups for which some of those snapshots need `--allow-lost-keys`.
    pub groups_with_lost_keys: Vec<u32>,
    #[serde(skip)]
    pub(crate) key_counts: KeyCounts,
}

/// The files that have failed a check.
#[derive(Debug, thiserror::Error)]
#[error("the backup fails its check:\n{}", problems.join("\n"))]
pub(crate) struct CheckError {
    problems: Vec<String>,
    pub failed_files: Vec<FileId>,
}

/// What a check does with a file that `prune` releases meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PrunedFiles {
    Skipped,
    Required,
}

impl Backup {
    /// Checks every file that is not pruned, and that a snapshot is complete.
    pub async fn verify_all_files(&self, progress: ProgressCallback<'_>) -> Result<VerificationSummary> {
        check_mirrored_document::<Descriptor>(&self.store, DESCRIPTOR_NAME, "run").await?;
        check_mirrored_document::<PruneMarker>(&self.store, PRUNE_MARKER_NAME, "prune").await?;
        let (mut catalog, mut files) = (self.load_catalog().await?, Vec::new());
        let first_logical_time = catalog.pruned.first_logical_time;
        for state in catalog.partitions.iter().flat_map(|partition| [&partition.bases, &partition.log]) {
            let last_id = state.manifest.file_id;
            let first = catalog.pruned.get_chain(&self.get_chain(last_id.kind, last_id.partition)).first_needed_file;
            files.extend((first..=last_id.number).map(|number| (FileId { number, ..last_id }, 0..u32::MAX)));
        }
        let mut summary = self.verify_files(files, PrunedFiles::Skipped, progress).await?;
        let archive = self.verify_archive(MAX_LISTED_PROBLEM_COUNT).await?;
        ensure!(archive.problems.is_empty(), CheckError { problems: archive.problems, failed_files: Vec::new() });
        (summary.archive_file_count, summary.archive_byte_count) = (archive.file_count, archive.byte_count);
        // A concurrent `prune` can have released files and snapshots.
        catalog.pruned = PruneMarker::read_from(&self.store).await?;
        if catalog.pruned.first_logical_time != first_logical_time {
            catalog = self.load_catalog().await?;
        }
        self.select_files(&catalog, None).await?;
        let (restorable_times, groups_with_lost_keys) =
            (catalog.get_selectable_times(), catalog.list_groups_with_lost_keys());
        let idle_until_ms = self.read_idle_end_time(&catalog).await?;
        Ok(VerificationSummary { restorable_times, idle_until_ms, groups_with_lost_keys, ..summary })
    }

    /// Checks the files of `plan`, and the rows of its groups.
    pub async fn verify_plan(&self, plan: &RestorePlan, progress: ProgressCallback<'_>) -> Result<VerificationSummary> {
        let files =
            plan.partitions.iter().flat_map(|plan| plan.files.iter().map(|file| (*file, plan.get_group_range())));
        let files = files.collect();
        let summary = self.verify_files(files, PrunedFiles::Required, progress).await?;
        Ok(VerificationSummary { restorable_times: vec![plan.logical_time..=plan.logical_time], ..summary })
    }

    async fn verify_files(
        &self,
        files: Vec<(FileId, Range<u32>)>,
        pruned_files: PrunedFiles,
        progress: ProgressCallback<'_>,
    ) -> Result<VerificationSummary> {
        let total_count = files.len() as u64;
        let read_file = |(file_id, groups): (FileId, Range<u32>)| async move {
            let chain = self.get_chain(file_id.kind, file_id.partition);
            // A task makes progress while the loop below waits.
            let read = async move {
                chain.read_group_items(file_id.number, groups.clone()).await.map(|file| (chain, groups, file))
            };
            tokio::spawn(read).await?
        };
        let mut last_state: Option<ChainState> = None;
        let start_check = |result: Result<(Chain, Range<u32>, (DataFile, GroupItems))>| {
            let check = result.map(|(chain, groups, (file, items))| {
                let (byte_count, manifest) = (file.byte_count, file.manifest.clone());
                let previous = last_state.replace(file.into());
                let previous = previous.filter(|state| state.create_next_manifest().file_id == manifest.file_id);
                let previous = previous.or_else(|| (manifest.file_id.number == 1).then(|| chain.create_empty_state()));
                let check = move || {
                    let key_counts = KeyCounts::from_items(&items);
                    check_file(&chain, previous, &manifest, groups, items)
                        .map(|record_count| (record_count, key_counts))
                };
                (byte_count, spawn_blocking(check))
            });
            async move {
                let (byte_count, task) = check?;
                anyhow::Ok((byte_count, task.await??))
            }
        };
        let reads = stream::iter(files.clone()).map(read_file).buffered(CONCURRENT_READ_COUNT);
        let mut results = reads.map(start_check).buffered(CONCURRENT_CHECK_COUNT);
        let (mut summary, mut problems, mut failed_files) = (VerificationSummary::default(), Vec::new(), Vec::new());
        while let Some(result) = results.next().await {
            let (file_id, _) = files[summary.file_count as usize];
            match result {
                Ok((byte_count, (record_count, key_counts))) => {
                    summary.key_counts.merge_counts(key_counts);
                    summary.byte_count += byte_count;
                    summary.record_count += record_count;
                }
                Err(_) if pruned_files == PrunedFiles::Skipped && self.is_file_pruned(file_id).await? => {}
                Err(error) => {
                    problems.push(format!("{error:#}"));
                    failed_files.push(file_id);
                }
            }
            summary.file_count += 1;
            progress(summary.file_count, total_count);
            if problems.len() == MAX_LISTED_PROBLEM_COUNT {
                problems.push(format!("the check has stopped after {} of {total_count} files", summary.file_count));
                break;
            }
        }
        ensure!(problems.is_empty(), CheckError { problems, failed_files });
        Ok(summary)
    }

    async fn is_file_pruned(&self, file_id: FileId) -> Result<bool> {
        Ok(file_id.number < self.get_chain(file_id.kind, file_id.partition).read_first_needed_file().await?)
    }
}

/// Returns the number of records if this is a log file.
fn check_file(
    chain: &Chain,
    previous: Option<ChainState>,
    manifest: &Manifest,
    groups: Range<u32>,
    mut items: GroupItems,
) -> Result<u64> {
    if let Some(previous) = &previous {
        chain.check_predecessor(previous, manifest)?;
    }
    let (url, mut record_count) = (chain.get_file_url(manifest.file_id.number), 0);
    for (group, current) in manifest.iterate_groups().filter(|(group, _)| groups.contains(group)) {
        let items = items.remove(&group).unwrap_or_default();
        let previous = previous.as_ref().and_then(|state| state.manifest.get_group(group));
        let result = match chain.kind {
            ChainKind::Log => check_series(previous, current, &items),
            ChainKind::Base => check_base(&items).map(|()| 0),
        };
        record_count += result.with_context(|| format!("{url} is inconsistent in group {group}"))?;
    }
    ensure!(items.is_empty(), "{url} has rows of other groups");
    Ok(record_count)
}

/// Checks that `items` lead from `previous` to `current`, and returns the number of their records.
fn check_series(previous: Option<&GroupManifest>, current: &GroupManifest, items: &[Item]) -> Result<u64> {
    let expected = current.series.last().copied().unwrap_or_default();
    let start = previous.and_then(|previous| previous.series.last()).filter(|series| series.number == expected.number);
    let mut series = start.copied().unwrap_or(Series { next_offset: expected.next_offset, ..Series::default() });
    let mut first_offset = start.map(|series| series.next_offset);
    for item in items {
        let Payload::Command(bytes) = &item.payload else { bail!("entry {} is a state", item.index) };
        let command = Command::parse(bytes)?;
        if let (None, Command::Append { records, .. }) = (first_offset, command) {
            series.next_offset = *first_offset.insert(records.get_offsets().start);
        }
        series.add_command(item.index, &command)?;
    }
    let (actual_offset, expected_offset) = (series.next_offset, expected.next_offset);
    ensure!(actual_offset == expected_offset, "its records end at offset {actual_offset}, not {expected_offset}");
    ensure!(
        start.is_none() || series.logical_time == expected.logical_time,
        "its logical time is not that of its rows"
    );
    Ok(first_offset.map_or(0, |first_offset| actual_offset - first_offset))
}

fn check_base(items: &[Item]) -> Result<()> {
    ensure!(items.is_sorted_by_key(|item| item.index), "its entries are out of order");
    for item in items {
        if let Payload::State(bytes) = &item.payload {
            check_base_state(bytes)?;
        }
    }
    Ok(())
}

/// Fails if a restore would reject `state` as that of a base.
pub(crate) fn check_base_state(state: &[u8]) -> Result<()> {
    ensure!(
        state.len() <= MAX_BASE_BYTES,
        "its state has {} bytes, but a restore accepts {MAX_BASE_BYTES}",
        state.len()
    );
    Ok(AppliedState::decode(state).map(drop)?)
}

#[cfg(test)]
mod tests {
    use twinlog_core::LogIndex;
    use twinlog_proto::v1::{RestorePhase, RestoreState};

    use super::*;

    #[test]
    fn base_whose_state_is_too_large_for_a_restore_fails_its_check() {
        let mut state = AppliedState::default();
        let phase = RestorePhase::Loading.into();
        state.apply(LogIndex(1), &Command::RestorePhase(RestoreState { phase, ..Default::default() }));
        for is_accepted in [true, false] {
            state.apply(LogIndex(2), &Command::RestoreBase { part: &vec![0; MAX_BASE_BYTES / 2], is_last: false });
            let item = Item { index: 2, logical_time: 0, payload: Payload::State(state.encode()) };
            assert_eq!(check_base(&[item]).is_ok(), is_accepted);
        }
    }
}
