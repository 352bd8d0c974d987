//! Finds the files with the trimmed records of a range of times, from new to old, and proves that none is missing.
//!
//! The search starts at the first record that the cluster has. Each file must end where the records after it start. At a gap
//! it changes to the next backup, which can be that of the cluster from which this one was restored.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow, bail};

use super::index::{Extent, ExtentSource, FileReference, GroupArchive, GroupIndex, RecordId, TimeRange};
use super::log_start::LogStart;
use crate::catalog::{Backup, format_logical_time};

/// No archive has any record of a group below `offset`, as if the group was trimmed before its first backup.
#[derive(Debug, thiserror::Error)]
#[error("group {group} is trimmed, and its archive starts at offset {offset}, at {}", format_logical_time(*time_ms))]
pub struct TrimmedArchiveError {
    group: u32,
    offset: u64,
    time_ms: u64,
}

/// The part of a file that a search needs.
pub(super) struct FileRange {
    pub archive: GroupArchive,
    pub file: FileReference,
    pub offsets: Range<u64>,
}

/// One backup's part of a search.
struct Source {
    archive: GroupArchive,
    /// Those that the search has not passed.
    extents: Vec<Extent>,
    start_offset: u64,
    /// The offset and the time of the lowest record that the search has passed.
    passed_record: Option<(u64, u64)>,
}

impl Source {
    /// Returns why the records before `end_offset` are missing. `previous` is the end offset and the time of earlier ones.
    fn describe_gap(&self, end_offset: u64, previous: Option<(u64, u64)>) -> anyhow::Error {
        let (url, group) = (self.archive.store.get_url("archive"), self.archive.group);
        match (previous, self.passed_record) {
            (None, Some((offset, time_ms))) => TrimmedArchiveError { group, offset, time_ms }.into(),
            (Some((start_offset, start_time)), Some((end_offset, end_time))) => anyhow!(
                "{url} lacks the offsets {start_offset} to {} of group {group}, between {} and {}. Name a further --backup \
                 that has them",
                end_offset - 1,
                format_logical_time(start_time),
                format_logical_time(end_time)
            ),
            (previous, None) => anyhow!(
                "group {group} is trimmed up to offset {end_offset}, but {url} lacks its records from offset {} on. Run \
                 `twinlog backup compact` with a later --before",
                previous.map_or(0, |(start_offset, _)| start_offset)
            ),
        }
    }
}

pub(super) struct FileSearch {
    backups: Arc<[Backup]>,
    group: u32,
    log_start: LogStart,
    times: TimeRange,
    /// Of the next backup in `backups`.
    backup_index: usize,
    source: Option<Source>,
    /// The search has passed all records from this offset on.
    end_offset: u64,
    /// The record at `end_offset`, where known, and its time.
    end_record: Option<RecordId>,
    end_time: u64,
    /// Why the backups so far do not have the records before `end_offset`. The first cause is the most useful.
    problem: Option<anyhow::Error>,
}

impl FileSearch {
    pub fn new(backups: Arc<[Backup]>, group: u32, log_start: LogStart, times: TimeRange) -> Self {
        let LogStart { offset: end_offset, first_record: end_record, .. } = log_start.clone();
        Self {
            backups,
            group,
            log_start,
            times,
            backup_index: 0,
            source: None,
            end_offset,
            end_record,
            end_time: u64::MAX,
            problem: None,
        }
    }

    /// Returns the next older file, or `None` after the last one.
    pub async fn find_next_file(&mut self) -> Result<Option<FileRange>> {
        let times = self.times.get_range().clone();
        while self.end_offset > 0 && self.end_time >= times.start && !times.is_empty() {
            let Some(source) = &mut self.source else {
                self.open_next_source().await?;
                continue;
            };
            let Some(extent) = source.extents.pop().filter(|extent| extent.bounds.max.offset >= source.start_offset)
            else {
                let problem = source.describe_gap(self.end_offset, None);
                self.close_source(problem);
                continue;
            };
            let Range { start, end } = extent.bounds.get_offsets();
            let [min_time, max_time] =
                [extent.bounds.min, extent.bounds.max].map(|bound| self.times.select_time(bound));
            if start >= self.end_offset {
                source.passed_record = Some((start, min_time));
                continue;
            }
            if end < self.end_offset && max_time < times.end {
                let problem = source.describe_gap(self.end_offset, Some((end, max_time)));
                self.close_source(problem);
                continue;
            }
            let is_selected = min_time < times.end && max_time >= times.start;
            let file = match extent.source {
                ExtentSource::Page(number) if is_selected => {
                    source.extents.extend(source.archive.read_page(number, extent.bounds).await?);
                    continue;
                }
                ExtentSource::File(file) if is_selected => Some(file),
                _ => None,
            };
            let offsets = start..end.min(self.end_offset);
            source.passed_record = Some((start, min_time));
            (self.end_offset, self.end_record, self.end_time, self.problem) =
                (start, extent.first_record, min_time, None);
            if let Some(file) = file {
                return Ok(Some(FileRange { archive: source.archive.clone(), file, offsets }));
            }
        }
        Ok(None)
    }

    fn close_source(&mut self, problem: anyhow::Error) {
        self.source = None;
        // The start of an archive is no error of it, but a later backup that fails to continue it is.
        if self.problem.as_ref().is_none_or(|first_problem| first_problem.is::<TrimmedArchiveError>()) {
            self.problem = Some(problem);
        }
    }

    async fn open_next_source(&mut self) -> Result<()> {
        let Some(backup) = self.backups.get(self.backup_index).cloned() else {
            bail!(self.problem.take().unwrap_or_else(|| anyhow!("no backup is named")));
        };
        self.backup_index += 1;
        let (log_start, group) = (&self.log_start, self.group);
        let archive = GroupArchive::new(&backup, group);
        let index = archive.load_index().await?;
        let is_same_log = log_start.is_log_of(&backup, &index);
        let is_same_cluster = backup.get_descriptor().cluster_id == log_start.cluster_id;
        if index.extents.is_empty() || is_same_log || has_record(&archive, &index, self.end_record.as_ref()).await? {
            let GroupIndex { extents, start_offset, .. } = index;
            self.source = Some(Source { archive, extents, start_offset, passed_record: None });
            return Ok(());
        }
        let (url, offset) = (backup.store.get_url("archive"), self.end_offset);
        self.close_source(match is_same_cluster {
            true => anyhow!(
                "{url} precedes a forced recovery of group {group}, and can have lost records. Run `twinlog backup run \
                 --once` and `twinlog backup compact`"
            ),
            false => anyhow!(
                "{url} is of another cluster, and does not have the record at offset {offset} of group {group}, which would \
                 show that this one continues it. If it does, run `twinlog backup compact --before 0s` for that backup, and \
                 name the backups from new to old"
            ),
        });
        Ok(())
    }
}

async fn has_record(archive: &GroupArchive, index: &GroupIndex, record_id: Option<&RecordId>) -> Result<bool> {
    let Some(record_id) = record_id.filter(|record_id| record_id.offset >= index.start_offset) else {
        return Ok(false);
    };
    let (key, offset) = (record_id.decode_key()?, record_id.offset);
    let has_offset = |extent: &Extent| extent.bounds.get_offsets().contains(&offset);
    let Some(extent) = index.extents.iter().find(|extent| has_offset(extent)) else { return Ok(false) };
    let source = archive.list_files(extent.clone()).await?.into_iter().find(has_offset).map(|extent| extent.source);
    let Some(ExtentSource::File(file)) = source else { return Ok(false) };
    let mut is_found = false;
    for run in archive.find_blocks(&file, Some((&key, offset..offset + 1))).await? {
        run.visit_rows(&mut |_, position, decode_change| {
            is_found |= position.offset == offset
                && decode_change()?.record.iter().any(|record| RecordId::from(record) == *record_id);
            Ok(())
        })
        .await?;
    }
    Ok(is_found)
}
