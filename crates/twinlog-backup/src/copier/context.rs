//! What the tasks of one copier share.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::{Semaphore, watch};

use super::cluster::{Cluster, GroupClient};
use super::corrupt_file::skip_corrupt_file;
use super::progress::Progress;
use crate::chain::{Chain, ChainState, CorruptFileError};
use crate::item::GroupItems;
use crate::manifest::{ChainKind, Manifest};
use crate::part::Part;

/// The settings of a [`crate::Copier`].
#[derive(Clone, Copy, Debug)]
pub struct CopierOptions {
    /// The time between two log files of a partition.
    pub interval: Duration,
    /// The logical time between two bases of a group.
    pub base_interval: Duration,
    /// The size of a file before compression, at which the next one starts at once.
    pub max_file_bytes: u32,
    /// The size of one read. A node's commits wait while it encodes the reply.
    pub page_bytes: u32,
    /// Selects the partitions that this copier writes.
    pub part: Part,
}

impl Default for CopierOptions {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            base_interval: Duration::from_hours(7 * 24),
            max_file_bytes: 64 << 20,
            page_bytes: 256 << 10,
            part: Part::WHOLE,
        }
    }
}

pub(super) struct CopierContext {
    pub cluster: Arc<dyn Cluster>,
    pub options: CopierOptions,
    /// One for each file in memory.
    pub file_permits: Semaphore,
    pub progress: watch::Sender<Progress>,
}

impl CopierContext {
    pub fn create_client(&self, group: u32) -> GroupClient {
        GroupClient { cluster: self.cluster.clone(), group, page_bytes: self.options.page_bytes }
    }

    /// Returns the state of `chain` in the store. Its last file is then durable, and the head names it.
    pub async fn load_chain(&self, chain: &Chain) -> Result<ChainState> {
        let cached = self.progress.borrow().get_chain_state(chain.kind, chain.partition).clone();
        let (state, is_head_current) = match chain.load_state(Some(cached)).await {
            // `prune` can have relied on the bases of a corrupt base file, so that chain waits for its repair.
            Err(error) if chain.kind == ChainKind::Log && error.is::<CorruptFileError>() => {
                let is_skipped = skip_corrupt_file(chain).await.with_context(|| format!("{error:#}"))?;
                ensure!(is_skipped, error);
                chain.load_state(None).await?
            }
            result => result?,
        };
        if !is_head_current {
            chain.write_head(&state, state.complete_until_ms, self.options.part).await?;
        }
        self.progress.send_modify(|progress| progress.set_chain_state(state.clone()));
        Ok(state)
    }

    /// Stores the file after `previous`, unless it would add nothing to a chain that release 0.5 cannot continue.
    /// Returns false if another request has taken its number. Unless it is 0, the chain then has every entry that was
    /// committed before `complete_until_ms`.
    pub async fn append_file(
        &self,
        chain: &Chain,
        previous: &ChainState,
        manifest: Manifest,
        items: GroupItems,
        complete_until_ms: u64,
    ) -> Result<bool> {
        if manifest == previous.create_next_manifest() && !previous.has_first_version {
            if complete_until_ms != previous.complete_until_ms {
                chain.write_head(previous, complete_until_ms, self.options.part).await?;
            }
            return Ok(true);
        }
        let Some((state, byte_count)) = chain.create_file(manifest, items).await? else { return Ok(false) };
        tracing::debug!(url = chain.get_file_url(state.get_file_number()), byte_count, "stored a file");
        chain.write_head(&state, complete_until_ms, self.options.part).await?;
        self.progress.send_modify(|progress| progress.add_file(state, byte_count));
        Ok(true)
    }
}
