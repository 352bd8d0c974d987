//! Checks that the files of the latest snapshot exist. A copier reads only the last file of each chain.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT, PartitionState};
use crate::chain::PruneMarker;
use crate::manifest::{ChainKind, FileId};
use crate::part::Part;

/// How far the latest snapshot is assumed to be behind that of one partition, which is all that a part reads.
const MAX_SNAPSHOT_LAG_MS: u64 = 86_400_000;

impl Backup {
    /// Returns the URL of a missing file of `part` that the latest snapshot needs. Fails if the store does.
    pub async fn find_missing_file(&self, part: Part) -> Result<Option<String>> {
        let list_files = |partition| async move {
            let all_files = [(ChainKind::Base, 1), (ChainKind::Log, 1)];
            let mut missing_files = Vec::new();
            for (kind, first_file) in self.find_first_listed_files(partition).await.unwrap_or(all_files) {
                let numbers = self.get_chain(kind, partition).list_unlisted_files(first_file.max(1)).await?;
                missing_files.extend(numbers.into_iter().map(|number| FileId { kind, partition, number }));
            }
            anyhow::Ok(missing_files)
        };
        let lists =
            stream::iter(part.select_range(self.count_partitions())).map(list_files).buffered(CONCURRENT_FILE_COUNT);
        let mut missing_files = BTreeSet::from_iter(lists.try_concat().await?);
        if missing_files.is_empty() {
            return Ok(None);
        }
        let catalog = self.load_readable_catalog().await?;
        // Without a plan, any of them may be needed.
        if let (Ok(plan), []) = (self.select_files(&catalog, None).await, &catalog.problems[..]) {
            let planned_files = plan.partitions.into_iter().flat_map(|partition| partition.files);
            missing_files = planned_files.filter(|file_id| missing_files.contains(file_id)).collect();
        }
        let Some(file) = missing_files.first() else { return Ok(None) };
        let chain = self.get_chain(file.kind, file.partition);
        let url = chain.get_file_url(file.number);
        ensure!(!chain.has_file(file.number).await?, "a listing of the store lacks {url}, which exists");
        Ok(Some(url))
    }

    /// Returns the first files that a recent snapshot needs, so that the listing does not grow with the age of the backup.
    async fn find_first_listed_files(&self, partition: u32) -> Result<[(ChainKind, u64); 2]> {
        let (bases, _) = self.get_chain(ChainKind::Base, partition).load_state(None).await?;
        let (log, _) = self.get_chain(ChainKind::Log, partition).load_state(None).await?;
        let (state, pruned) = (PartitionState { log, bases }, PruneMarker::read_from(&self.store).await?);
        let last_times =
            state.iterate_restorable_times().map(|(_, ranges)| ranges.last().map_or(0, |range| *range.end()));
        self.find_first_needed_files(&state, &pruned, last_times.min().unwrap_or(0).saturating_sub(MAX_SNAPSHOT_LAG_MS))
            .await
    }
}
