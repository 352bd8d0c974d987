//! Rebuilds the metadata of a lost store from the caches of the nodes (R13).
//!
//! The operator's side writes no register. Each leader creates its own, once both replicas have
//! committed a paired subterm that names the new store identity.

use twinlog_proto::v1::ClusterMetadata;

use crate::{ClusterEditor, ClusterError};

/// An unreachable node may have a newer copy than any reachable one. A rebuilt store starts at the
/// next multiple of this step, so that such a node adopts it too.
const VERSION_STEP: u64 = 1_000_000;

/// Returns the successor of `metadata` under the identity `store_id`.
pub fn build_rebuilt_metadata(metadata: &ClusterMetadata, store_id: u64) -> ClusterMetadata {
    let version = (metadata.version + VERSION_STEP / 2).next_multiple_of(VERSION_STEP);
    ClusterMetadata { store_id, version, ..metadata.clone() }
}

impl ClusterEditor {
    /// Stores `cached_metadata`, the newest copy on any node, under a new store identity, and sends
    /// it to the nodes. The store may be empty or hold a backup. Returns the new metadata.
    pub async fn rebuild_store(&self, cached_metadata: &ClusterMetadata) -> Result<ClusterMetadata, ClusterError> {
        self.witness.check_conditional_writes().await?;
        let written = match self.witness.get_metadata().await? {
            None => self.witness.create_metadata(build_rebuilt_metadata(cached_metadata, rand::random())).await?,
            Some(stored) if stored.metadata.cluster_id != cached_metadata.cluster_id => {
                return Err(ClusterError::new_store_initialized(&stored.metadata));
            }
            Some(stored) => {
                let newest =
                    if stored.metadata.version > cached_metadata.version { &stored.metadata } else { cached_metadata };
                self.witness.replace_metadata(&stored, build_rebuilt_metadata(newest, rand::random())).await?
            }
        };
        let metadata = written.ok_or(ClusterError::EditConflict { attempt_count: 1 })?.metadata;
        self.distribute_metadata(&metadata, |_| true).await;
        Ok(metadata)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuilt_version_is_far_above_any_cached_one() {
        for version in [1, 999_999, 1_000_000] {
            let rebuilt = build_rebuilt_metadata(&ClusterMetadata { version, ..ClusterMetadata::default() }, 7);
            assert!(rebuilt.version >= version + VERSION_STEP / 2, "{version} became {}", rebuilt.version);
        }
    }
}
