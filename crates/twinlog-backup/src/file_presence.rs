//! Checks that the files of the latest snapshot exist. A copier reads only the last file of each chain.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT};
use crate::chain::Chain;
use crate::manifest::FileId;
use crate::part::Part;

impl Backup {
    /// Returns the URL of a missing file of `part` that the latest snapshot needs. Fails if the store does.
    pub async fn find_missing_file(&self, part: Part) -> Result<Option<String>> {
        let list_files = |chain: Chain| async move {
            let create_id = |number| FileId { kind: chain.kind, partition: chain.partition, number };
            anyhow::Ok(Vec::from_iter(chain.list_unlisted_files().await?.into_iter().map(create_id)))
        };
        let lists =
            stream::iter(Vec::from_iter(self.iterate_chains(part))).map(list_files).buffered(CONCURRENT_FILE_COUNT);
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
}
