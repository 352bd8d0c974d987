//! Reads the log files that the archive lacks, and passes their entries to the groups.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use super::context::{CompactionContext, CompactionOptions, CompactionSummary};
use super::group_compactor::GroupCompactor;
use super::index::GroupArchive;
use super::{ArchiveDescriptor, DESCRIPTOR_NAME, FORMAT_VERSION};
use crate::catalog::Backup;
use crate::chain::{Chain, ChainState, CorruptFileError};
use crate::documents::{repair_mirrored_document, write_mirrored_document};
use crate::manifest::ChainKind;
use crate::verification::ProgressCallback;

const CONCURRENT_READ_COUNT: usize = 3;
pub(super) const CONCURRENT_INDEX_COUNT: usize = 32;

impl Backup {
    /// Adds the records of the log files to the archive. It may be dropped at any time, and the next call continues.
    pub async fn compact_files(
        &self,
        options: CompactionOptions,
        progress: ProgressCallback<'_>,
    ) -> Result<CompactionSummary> {
        let (group_count, part_count) = (self.get_descriptor().group_count, options.part.get_count());
        ensure!(
            part_count <= group_count,
            "--part has {part_count} parts, but the backup has only {group_count} groups"
        );
        if self.has_archive().await? {
            repair_mirrored_document::<ArchiveDescriptor>(&self.store, DESCRIPTOR_NAME).await;
        } else {
            let descriptor = ArchiveDescriptor { format_version: FORMAT_VERSION };
            write_mirrored_document(&self.store, DESCRIPTOR_NAME, &descriptor).await?;
        }
        let own_groups = options.part.select_range(group_count);
        let context = Arc::new(CompactionContext::new(options));
        for chain in (0..self.count_partitions()).map(|partition| self.get_chain(ChainKind::Log, partition)) {
            let groups = chain.groups.start.max(own_groups.start)..chain.groups.end.min(own_groups.end);
            if !groups.is_empty() {
                self.compact_partition(&context, &chain, groups, progress).await?;
            }
        }
        Ok(context.lock_summary().clone())
    }

    async fn compact_partition(
        &self,
        context: &Arc<CompactionContext>,
        chain: &Chain,
        groups: Range<u32>,
        progress: ProgressCallback<'_>,
    ) -> Result<()> {
        let (latest_state, _) = chain.load_state(None).await?;
        let load_group =
            |group| GroupCompactor::load_state(context.clone(), GroupArchive::new(self, group), &latest_state.manifest);
        let mut compactors: Vec<_> =
            stream::iter(groups.clone()).map(load_group).buffered(CONCURRENT_INDEX_COUNT).try_collect().await?;
        let mut reader = LogReader { chain, groups, compactors: &mut compactors };
        let mut result = reader.read_files(latest_state.get_file_number(), context.options.allows_gaps, progress).await;
        if result.is_ok() {
            for compactor in &mut compactors {
                compactor.commit_progress().await?;
            }
        }
        for compactor in &mut compactors {
            result = result.and(compactor.wait_for_commit().await.map(drop));
        }
        result
    }
}

struct LogReader<'a> {
    chain: &'a Chain,
    groups: Range<u32>,
    compactors: &'a mut [GroupCompactor],
}

impl LogReader<'_> {
    fn find_next_file(&self) -> Option<u64> {
        self.compactors.iter().filter_map(GroupCompactor::get_next_file).min()
    }

    async fn read_files(&mut self, last_file: u64, allows_gaps: bool, progress: ProgressCallback<'_>) -> Result<()> {
        let (chain, groups, next_file) = (self.chain, self.groups.clone(), self.find_next_file().unwrap_or(0));
        // The `prune` of release 0.6 does not know the archive.
        let first_file = next_file.max(chain.read_first_needed_file().await?);
        let read_file = |number| {
            let (chain, groups) = (chain.clone(), groups.clone());
            // A task makes progress while the previous file is processed.
            tokio::spawn(async move { (number, chain.read_group_items(number, groups).await) })
        };
        let mut reads = stream::iter(first_file..=last_file).map(read_file).buffered(CONCURRENT_READ_COUNT);
        let (mut previous_state, mut previous_error) = (None::<ChainState>, None::<Error>);
        while self.find_next_file().is_some()
            && let Some((number, result)) = reads.next().await.transpose()?
        {
            progress(number - first_file, last_file + 1 - first_file);
            // A copier that has found its last file corrupt has copied those entries again.
            let skipped_file = result.as_ref().ok().and_then(|(file, _)| file.manifest.extension.skipped_file.as_ref());
            let is_replaced = skipped_file.is_some_and(|skipped_file| skipped_file.number + 1 == number);
            if let Some(error) = previous_error.take().filter(|_| !is_replaced) {
                let is_damaged = error.is::<CorruptFileError>() || !chain.has_file(number - 1).await?;
                match (is_damaged, allows_gaps) {
                    (true, true) => tracing::warn!(problem = format!("{error:#}"), "the archive skips a log file"),
                    (true, false) => {
                        return Err(error.context("repair the file from a copy, or skip it with --allow-gaps"));
                    }
                    (false, _) => return Err(error),
                }
            }
            let (file, mut items) = match result {
                Ok(contents) => contents,
                Err(error) => {
                    (previous_state, previous_error) = (None, Some(error));
                    continue;
                }
            };
            previous_state.iter().try_for_each(|state| chain.check_predecessor(state, &file.manifest))?;
            for (group, compactor) in groups.clone().zip(&mut *self.compactors) {
                let result = compactor.add_log_file(&file.manifest, items.remove(&group).unwrap_or_default());
                result
                    .await
                    .with_context(|| format!("cannot compact group {group} at {}", chain.get_file_url(number)))?;
            }
            previous_state = Some(file.into());
        }
        previous_error.map_or(Ok(()), Err)
    }
}
