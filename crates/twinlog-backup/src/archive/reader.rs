//! Reads the changes of one key that the cluster has trimmed.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use twinlog_proto::v1::Change;

use super::file::BlockRun;
use super::index::{Extent, GroupArchive, TimeRange};
use super::log_start::LogStart;
use super::search::{FileRange, FileSearch};
use crate::catalog::Backup;

/// The files that are read at once double up to this number, so a caller that needs only the latest change reads few.
const MAX_CONCURRENT_FILE_COUNT: usize = 32;
/// For a key that fills many blocks of a file.
const CONCURRENT_RUN_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    OldestFirst,
    NewestFirst,
}

/// Reads the archives of one group. Each stream has every change that it is asked for, or else ends with an error, which
/// is a [`super::TrimmedArchiveError`] if only those before the start of the archives are missing.
#[derive(Clone)]
pub struct ArchiveReader {
    /// From new to old.
    backups: Arc<[Backup]>,
    pub(super) group: u32,
    pub(super) log_start: LogStart,
}

impl ArchiveReader {
    /// Fails if one of `backups`, which are ordered from new to old, has no archive.
    pub async fn open(backups: Arc<[Backup]>, group: u32, log_start: LogStart) -> Result<Self> {
        for backup in backups.iter() {
            let (url, group_count) = (backup.store.get_url("archive"), backup.get_descriptor().group_count);
            ensure!(backup.has_archive().await?, "{url} does not exist: run `twinlog backup compact`");
            ensure!(group < group_count, "{url} is of a cluster with only {group_count} groups");
        }
        Ok(Self { backups, group, log_start })
    }

    fn start_search(&self, times: &TimeRange) -> FileSearch {
        FileSearch::new(self.backups.clone(), self.group, self.log_start.clone(), times.clone())
    }

    /// Also answers for the retained records that the first archive has, if that is known to be of the cluster's log.
    pub(super) async fn extend_to_last_record(mut self) -> Result<Self> {
        let Some(backup) = self.backups.first() else { return Ok(self) };
        let index = GroupArchive::new(backup, self.group).load_index().await?;
        let is_retained = |extent: &&Extent| extent.bounds.max.offset >= self.log_start.offset;
        // The cluster can have the records of a gap.
        let has_gap = index
            .extents
            .iter()
            .filter(is_retained)
            .any(|extent| extent.first_record.is_some() && extent.bounds.min.offset > self.log_start.offset);
        if let Some(offset) = index.get_end_offset().filter(|offset| *offset > self.log_start.offset)
            && self.log_start.is_log_of(backup, &index)
            && !has_gap
            && index.start_offset <= self.log_start.offset
        {
            self.log_start = LogStart { offset, first_record: None, ..self.log_start };
        }
        Ok(self)
    }

    /// Returns the changes of `key` within `times`, newest first, in pages that can be empty. It reads only as far as it is polled.
    pub fn read_newest_first(&self, key: Bytes, times: TimeRange) -> BoxStream<'static, Result<Vec<Change>>> {
        let search = Ok(self.start_search(&times));
        let batches = stream::try_unfold((search, 1), async |(search, max_count): (Result<FileSearch>, usize)| {
            let (mut search, mut files) = (search?, Vec::new());
            // The caller may need only the files before an error.
            let mut result = Ok(());
            while files.len() < max_count {
                match search.find_next_file().await {
                    Ok(Some(file)) => files.push(file),
                    other => {
                        result = other.map(drop);
                        break;
                    }
                }
            }
            let is_finished = files.is_empty() && result.is_ok();
            let state = (result.map(|()| search), (2 * max_count).min(MAX_CONCURRENT_FILE_COUNT));
            Ok((!is_finished).then_some((files, state)))
        });
        KeyQuery { key, times, order: Order::NewestFirst }.read_batches(batches.boxed())
    }

    /// Like [`Self::read_newest_first`], in the other order. A gap makes this call fail, before any page.
    pub async fn read_oldest_first(
        &self,
        key: Bytes,
        times: TimeRange,
    ) -> Result<BoxStream<'static, Result<Vec<Change>>>> {
        let (mut search, mut files) = (self.start_search(&times), Vec::new());
        while let Some(file) = search.find_next_file().await? {
            files.push(file);
        }
        let batches = stream::iter(files.into_iter().rev()).chunks(MAX_CONCURRENT_FILE_COUNT).map(Ok);
        Ok(KeyQuery { key, times, order: Order::OldestFirst }.read_batches(batches.boxed()))
    }
}

#[derive(Clone)]
struct KeyQuery {
    key: Bytes,
    times: TimeRange,
    order: Order,
}

impl KeyQuery {
    fn read_batches(
        self,
        batches: BoxStream<'static, Result<Vec<FileRange>>>,
    ) -> BoxStream<'static, Result<Vec<Change>>> {
        let read_batch = move |files: Vec<FileRange>| {
            let reads = futures::future::join_all(files.into_iter().map(|file| self.clone().start_file(file)));
            async move { anyhow::Ok(stream::iter(reads.await).try_flatten()) }
        };
        batches.and_then(read_batch).try_flatten().boxed()
    }

    /// Reads the first blocks of the key, which are usually all. Returns their changes, and then those of the others.
    async fn start_file(
        self,
        FileRange { archive, file, offsets }: FileRange,
    ) -> Result<BoxStream<'static, Result<Vec<Change>>>> {
        let mut runs = archive.find_blocks(&file, Some((&self.key, offsets.clone()))).await?;
        if self.order == Order::NewestFirst {
            runs.reverse();
        }
        let mut reads = runs.into_iter().map(move |run| self.clone().read_run(run, offsets.clone()));
        let first_pages = try_join_all(reads.next()).await?;
        Ok(stream::iter(first_pages).map(Ok).chain(stream::iter(reads).buffered(CONCURRENT_RUN_COUNT)).boxed())
    }

    async fn read_run(self, run: BlockRun, offsets: Range<u64>) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        run.visit_rows(&mut |key, position, decode_change| {
            let has_time = self.times.get_range().contains(&self.times.select_time(position));
            if key == self.key && offsets.contains(&position.offset) && has_time {
                changes.push(decode_change()?);
            }
            Ok(())
        })
        .await?;
        if self.order == Order::NewestFirst {
            changes.reverse();
        }
        Ok(changes)
    }
}
