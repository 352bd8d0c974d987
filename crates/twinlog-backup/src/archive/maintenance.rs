//! What `verify` and `prune` do with the archive.

use std::ops::Range;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::compaction::CONCURRENT_INDEX_COUNT;
use super::index::{Extent, ExtentSource, GroupArchive};
use super::{ArchiveDescriptor, DESCRIPTOR_NAME};
use crate::catalog::{Backup, CONCURRENT_FILE_COUNT};
use crate::documents::check_mirrored_document;

/// The result of [`Backup::verify_archive`].
#[derive(Default)]
pub(crate) struct ArchiveCheck {
    pub file_count: u64,
    pub byte_count: u64,
    pub problems: Vec<String>,
}

impl Backup {
    /// Returns the first log file that the archive of one of `groups` still needs. The backup must have an archive.
    pub(crate) async fn find_first_unarchived_file(&self, groups: Range<u32>) -> Result<u64> {
        let read_next_file = |group| async move {
            GroupArchive::new(self, group).load_index().await.map(|index| index.progress.next_file)
        };
        let numbers = stream::iter(groups).map(read_next_file).buffer_unordered(CONCURRENT_INDEX_COUNT);
        numbers.try_fold(u64::MAX, async |min_number, number| Ok(min_number.min(number))).await
    }

    /// Reads every file of the archive. It stops at the end of the group in which it has found `max_problem_count`.
    pub(crate) async fn verify_archive(&self, max_problem_count: usize) -> Result<ArchiveCheck> {
        let mut check = ArchiveCheck::default();
        if !self.has_archive().await? {
            return Ok(check);
        }
        check_mirrored_document::<ArchiveDescriptor>(&self.store, DESCRIPTOR_NAME, "compact").await?;
        let verify_group = |group| verify_group(GroupArchive::new(self, group));
        let mut groups =
            stream::iter(0..self.get_descriptor().group_count).map(verify_group).buffered(CONCURRENT_FILE_COUNT);
        while check.problems.len() < max_problem_count
            && let Some(results) = groups.next().await
        {
            for result in results {
                match result {
                    Ok(byte_count) => {
                        (check.file_count, check.byte_count) = (check.file_count + 1, check.byte_count + byte_count)
                    }
                    Err(error) => check.problems.push(format!("{error:#}")),
                }
            }
        }
        check.problems.truncate(max_problem_count);
        Ok(check)
    }

    /// Deletes the files of the archive that have only records below `logical_time`, and returns their number.
    pub async fn prune_archive(&self, logical_time: u64) -> Result<u64> {
        if !self.has_archive().await? {
            return Ok(0);
        }
        let prune_group = |group| prune_group(GroupArchive::new(self, group), logical_time);
        let counts = stream::iter(0..self.get_descriptor().group_count).map(prune_group);
        counts.buffer_unordered(CONCURRENT_INDEX_COUNT).try_fold(0, async |sum, count| Ok(sum + count)).await
    }
}

/// Returns the size of each intact file, and an error for each other one.
async fn verify_group(archive: GroupArchive) -> Vec<Result<u64>> {
    let index = match archive.load_index().await {
        Ok(index) => index,
        Err(error) => return vec![Err(error)],
    };
    let mut results = Vec::new();
    if index.number > 0 {
        // Otherwise the head is the only copy.
        results.extend(archive.read_index(index.number).await.err().map(Err));
    }
    for extent in index.extents {
        let files = archive.list_files(extent).await.map_err(|error| results.push(Err(error))).unwrap_or_default();
        for Extent { bounds, source, .. } in files {
            if let (ExtentSource::File(file), true) = (source, bounds.max.offset >= index.start_offset) {
                results.push(archive.verify_file(&file).await);
            }
        }
    }
    results
}

/// One index releases the files before their deletion, and the next one forgets them. So a second run finishes the first.
async fn prune_group(archive: GroupArchive, logical_time: u64) -> Result<u64> {
    let mut index = archive.load_index().await?;
    let (mut names, previous_start_offset, extent_count) = (Vec::new(), index.start_offset, index.extents.len());
    // The last file shows up to where the archive is complete.
    let last_offset = index.get_end_offset().unwrap_or(0).saturating_sub(1);
    'extents: for extent in index.extents.clone() {
        for Extent { bounds, source, .. } in archive.list_files(extent).await? {
            let is_old = bounds.max.logical_time < logical_time && bounds.max.offset < last_offset;
            let (ExtentSource::File(file), true) = (source, is_old || bounds.max.offset < index.start_offset) else {
                break 'extents;
            };
            index.start_offset = index.start_offset.max(bounds.get_offsets().end);
            names.push(archive.get_object_name(&file.name));
        }
    }
    if index.start_offset > previous_start_offset {
        archive.commit_index(&mut index).await?;
    }
    let mut deleted_file_count = 0;
    for name in &names {
        // A page names its deleted files until all of them are.
        if archive.store.has_object(name).await? {
            archive.store.delete_object(name).await?;
            deleted_file_count += 1;
        }
    }
    let start_offset = index.start_offset;
    index.extents.retain(|extent| extent.bounds.max.offset >= start_offset);
    if index.extents.len() < extent_count {
        archive.commit_index(&mut index).await?;
    }
    Ok(deleted_file_count)
}
