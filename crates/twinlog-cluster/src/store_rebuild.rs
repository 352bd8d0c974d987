//! Rebuilds the metadata of a lost store from the caches of the nodes (R13).
//!
//! The operator's side writes no register. Each leader creates its own, once both replicas have
//! committed a paired subterm that names the new store identity.

use twinlog_consensus::StoreId;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::StoredMetadata;

use crate::upgrade::{check_editable, find_format_version};
use crate::{ClusterEditor, ClusterError};

/// An unreachable node may have a newer copy than any reachable one. A rebuilt store starts at the
/// next multiple of this step, so that such a node adopts it too.
const VERSION_STEP: u64 = 1_000_000;

/// Returns the successor of `metadata` under the identity `store_id`.
pub fn build_rebuilt_metadata(metadata: &ClusterMetadata, store_id: u64) -> ClusterMetadata {
    let version = (metadata.version + VERSION_STEP / 2).next_multiple_of(VERSION_STEP);
    ClusterMetadata { store_id, version, ..metadata.clone() }
}

/// What [`ClusterEditor::rebuild_store`] has to do.
#[derive(Debug)]
pub enum StoreCondition {
    /// The store is empty, or holds this outdated metadata. It needs a new identity.
    Lost(Option<StoredMetadata>),
    /// Nothing shows a loss, or an earlier rebuild has stored this metadata already.
    Current(ClusterMetadata),
}

impl ClusterEditor {
    /// Compares the store with `cached_metadata`, the newest copy on any node. A backup with current
    /// metadata can hold outdated registers. A node that detects that deletes the store's identity (R17), and the
    /// operator can state it with `is_restored`.
    pub async fn check_store(
        &self,
        cached_metadata: &ClusterMetadata,
        is_restored: bool,
    ) -> Result<StoreCondition, ClusterError> {
        match self.witness.get_metadata().await? {
            Some(stored) if stored.metadata.cluster_id != cached_metadata.cluster_id => {
                Err(ClusterError::new_store_initialized(&stored.metadata))
            }
            Some(stored)
                if !is_restored
                    && stored.metadata.version >= cached_metadata.version
                    && self.witness.has_identity(StoreId(stored.metadata.store_id)).await? =>
            {
                Ok(StoreCondition::Current(stored.metadata))
            }
            stored => Ok(StoreCondition::Lost(stored)),
        }
    }

    /// Stores `cached_metadata` under a new identity if the store is lost, which invalidates every
    /// register. Then sends the stored metadata to the nodes, and returns it.
    pub async fn rebuild_store(
        &self,
        cached_metadata: &ClusterMetadata,
        condition: StoreCondition,
    ) -> Result<ClusterMetadata, ClusterError> {
        let metadata = match condition {
            StoreCondition::Current(metadata) => metadata,
            StoreCondition::Lost(stored) => self.store_new_identity(cached_metadata, stored).await?,
        };
        self.distribute_metadata(&metadata, |_| true).await;
        Ok(metadata)
    }

    async fn store_new_identity(
        &self,
        cached_metadata: &ClusterMetadata,
        stored: Option<StoredMetadata>,
    ) -> Result<ClusterMetadata, ClusterError> {
        self.witness.check_conditional_writes().await?;
        let stored_metadata = stored.as_ref().map(|stored| &stored.metadata);
        let newest =
            stored_metadata.filter(|stored| stored.version > cached_metadata.version).unwrap_or(cached_metadata);
        let mut metadata = build_rebuilt_metadata(newest, rand::random());
        let reports = self.admin.collect_reports(&metadata).await;
        let stored_format_version = stored_metadata.map_or(0, |stored| stored.format_version);
        metadata.format_version = find_format_version(cached_metadata, &reports).max(stored_format_version);
        check_editable(&metadata)?;
        let written = match &stored {
            None => self.witness.create_metadata(metadata).await?,
            Some(stored) => self.witness.replace_metadata(stored, metadata).await?,
        };
        Ok(written.ok_or(ClusterError::EditConflict { attempt_count: 1 })?.metadata)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use twinlog_net::Network;
    use twinlog_witness::{MemoryStore, Witness};

    use super::*;
    use crate::AdminClient;

    #[test]
    fn rebuilt_version_is_far_above_any_cached_one() {
        for version in [1, 999_999, 1_000_000] {
            let rebuilt = build_rebuilt_metadata(&ClusterMetadata { version, ..ClusterMetadata::default() }, 7);
            assert!(rebuilt.version >= version + VERSION_STEP / 2, "{version} became {}", rebuilt.version);
        }
    }

    #[tokio::test]
    async fn store_is_lost_only_if_it_is_empty_outdated_or_declared_restored() {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        let editor = ClusterEditor { admin: AdminClient::new(Network::default()), witness };
        let is_lost = async |version, is_restored| {
            let cached_metadata = ClusterMetadata { version, ..ClusterMetadata::default() };
            matches!(editor.check_store(&cached_metadata, is_restored).await.unwrap(), StoreCondition::Lost(_))
        };
        assert!(is_lost(2, false).await);
        editor.witness.create_metadata(ClusterMetadata { version: 2, ..ClusterMetadata::default() }).await.unwrap();
        assert!(!is_lost(1, false).await && !is_lost(2, false).await);
        assert!(is_lost(3, false).await && is_lost(2, true).await);
    }
}
