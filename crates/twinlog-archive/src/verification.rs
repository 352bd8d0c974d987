//! Reads every file of an archive, and lists the series that it holds.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::task::spawn_blocking;
use twinlog_state_machine::Command;

use crate::catalog::Partition;
use crate::manifest::{GroupManifest, Manifest};
use crate::record_file::{GroupCommands, RecordFile};
use crate::{Archive, ProgressCallback};

const CONCURRENT_FILE_COUNT: usize = 8;

/// What an intact archive holds.
#[derive(Clone, Debug, Serialize)]
pub struct ArchiveSummary {
    pub log: String,
    pub group_count: u32,
    pub file_count: u64,
    pub byte_count: u64,
    pub record_count: u64,
    /// The RFC 3339 time up to which every group is archived, unless the first copy is unfinished.
    pub complete_until: Option<String>,
    /// What the archive lacks although no file is missing.
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckDepth {
    Checksums,
    /// Like `Checksums`, but a partition ends before its first damaged file.
    IntactPrefix,
    Rows,
}

/// The manifests of a checked archive.
pub(crate) struct Inventory {
    pub partitions: Vec<(Partition, Manifest)>,
    /// The final state of each series of a group, oldest first. A group without any is empty.
    pub series: BTreeMap<u32, Vec<GroupManifest>>,
    byte_count: u64,
    damage_warnings: Vec<String>,
}

/// Checks the checksum of every file, and that no file and no offset is missing.
pub async fn verify_archive(archive: &Archive, report_progress: ProgressCallback<'_>) -> Result<ArchiveSummary> {
    Ok(Inventory::read_archive(archive, CheckDepth::Rows, report_progress).await?.summarize(archive))
}

impl Inventory {
    pub async fn read_archive(
        archive: &Archive,
        depth: CheckDepth,
        report_progress: ProgressCallback<'_>,
    ) -> Result<Self> {
        let loads = archive.list_partitions().into_iter().map(async |partition| {
            let (manifest, warning) = match depth {
                CheckDepth::IntactPrefix => partition.load_intact_prefix().await?,
                _ => (partition.load_manifest().await?, None),
            };
            anyhow::Ok(((partition, manifest), warning))
        });
        let (partitions, warnings): (Vec<_>, Vec<_>) =
            stream::iter(loads).buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
        let damage_warnings = warnings.into_iter().flatten().collect();
        let mut inventory =
            Self { partitions: partitions.clone(), series: BTreeMap::new(), byte_count: 0, damage_warnings };
        let reads = partitions.iter().flat_map(|(partition, manifest)| {
            (0..manifest.file_count).map(move |number| async move {
                anyhow::Ok((partition.get_file_url(number), read_file(partition.clone(), number, depth).await?))
            })
        });
        let mut files = stream::iter(reads).buffered(CONCURRENT_FILE_COUNT).enumerate();
        while let Some((position, result)) = files.next().await {
            let (url, (file, commands)) = result?;
            inventory.add_file(&file, commands.as_ref()).with_context(|| format!("{url} is invalid"))?;
            report_progress("checking", position as u64 + 1, inventory.count_files());
        }
        Ok(inventory)
    }

    fn add_file(&mut self, file: &RecordFile, commands: Option<&GroupCommands>) -> Result<()> {
        self.byte_count += file.byte_count;
        for (group, manifest) in &file.manifest.groups {
            let series = self.series.entry(*group).or_default();
            let previous = series.pop_if(|previous| previous.series == manifest.series);
            if let Some(commands) = commands {
                let commands = commands.get(group).map_or(&[][..], Vec::as_slice);
                check_rows(previous, commands, manifest).with_context(|| format!("group {group}"))?;
            }
            series.push(*manifest);
        }
        Ok(())
    }

    pub fn count_files(&self) -> u64 {
        self.partitions.iter().map(|(_, manifest)| manifest.file_count).sum()
    }

    /// Returns the Unix time up to which every group is archived, unless the first copy is unfinished.
    pub fn get_complete_until_ms(&self) -> Option<u64> {
        self.partitions.iter().map(|(_, manifest)| manifest.complete_until_ms).min().flatten()
    }

    pub fn summarize(&self, archive: &Archive) -> ArchiveSummary {
        let complete_until_ms = self.get_complete_until_ms();
        let mut warnings = self.damage_warnings.clone();
        if complete_until_ms.is_none() && warnings.is_empty() {
            warnings.push("the first copy is unfinished, so some groups can lack any part of their records".to_owned());
        }
        for (group, series) in &self.series {
            warnings.extend(describe_series(series).map(|warning| format!("group {group}: {warning}")));
        }
        ArchiveSummary {
            log: archive.log.clone(),
            group_count: archive.descriptor.group_count,
            file_count: self.count_files(),
            byte_count: self.byte_count,
            record_count: self.series.values().flatten().map(|series| series.record_count).sum(),
            complete_until: complete_until_ms.map(format_time),
            warnings,
        }
    }
}

/// Returns a file, and its commands if `depth` asks for the rows.
pub(crate) async fn read_file(
    partition: Partition,
    number: u64,
    depth: CheckDepth,
) -> Result<(RecordFile, Option<GroupCommands>)> {
    let file = partition.read_file(number).await?;
    if depth != CheckDepth::Rows {
        return Ok((file, None));
    }
    let decode = move || file.decode_commands().map(|commands| (file, Some(commands)));
    spawn_blocking(decode).await?.with_context(|| format!("{} is invalid", partition.get_file_url(number)))
}

/// Fails unless `commands` lead from the `previous` state of a series to `expected`.
fn check_rows(previous: Option<GroupManifest>, commands: &[Bytes], expected: &GroupManifest) -> Result<()> {
    let mut actual = previous.unwrap_or(GroupManifest { start_offset: expected.start_offset, ..Default::default() });
    for command in commands {
        actual.add_request(&Command::verify(command)?)?;
    }
    let describe = |manifest: &GroupManifest| {
        let GroupManifest { record_count, request_count, .. } = manifest;
        format!("{record_count} records of {request_count} requests up to offset {}", manifest.get_held_offset())
    };
    let (actual, expected) = (describe(&actual), describe(expected));
    ensure!(actual == expected, "the files have {actual}, expected {expected}");
    Ok(())
}

fn describe_series(all_series: &[GroupManifest]) -> impl Iterator<Item = String> {
    let consistent_series: Vec<_> = all_series.iter().filter(|series| series.is_consistent()).collect();
    let mut warnings = Vec::new();
    for [previous, next] in consistent_series.array_windows() {
        warnings.push(if next.start_offset > previous.end_offset {
            let offsets = previous.end_offset..next.start_offset;
            format!("offsets {offsets:?} were trimmed before they were archived, and only their live keys are held")
        } else {
            format!(
                "generation {} does not continue the {} offsets archived before it, and was copied again; a restore \
                 uses the earlier copy only with --until {}",
                next.generation,
                previous.end_offset,
                format_time(previous.last_timestamp_ms.max(previous.consistent_timestamp_ms))
            )
        });
    }
    if consistent_series.last().is_some_and(|series| series.has_lost_keys) {
        warnings.push("the keys whose latest record the cluster had lost are missing".to_owned());
    }
    if all_series.last().is_some_and(|series| !series.is_consistent()) {
        warnings.push("the copy of its live keys is unfinished, and cannot be restored".to_owned());
    }
    warnings.into_iter()
}

pub(crate) fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}
