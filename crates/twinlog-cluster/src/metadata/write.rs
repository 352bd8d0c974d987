//! The only code that writes the metadata to the witness.

use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{StoredMetadata, Witness};

use super::merge::{CachedMetadata, merge_metadata};
use super::{changes::remove_ended_displacements, check_editable, history::record_edit};
use crate::ClusterError;

const MAX_EDIT_ATTEMPTS: usize = 20;

/// The result of [`update_metadata`].
pub struct MetadataUpdate<T> {
    /// The stored metadata after the edit.
    pub metadata: ClusterMetadata,
    /// The metadata that was replaced, or `None` if the edit has changed nothing.
    pub predecessor: Option<ClusterMetadata>,
    /// The return value of the edit.
    pub output: T,
}

/// Replaces the stored metadata with the result of `edit`, in one compare-and-swap. `edit` leaves the versions as they
/// are, and is called again after a concurrent write.
///
/// Only the changes since the `known` metadata are read. A node passes its `cache`, which is merged into the stored metadata before `edit`.
pub async fn update_metadata<T, F: Future<Output = Result<(ClusterMetadata, T), ClusterError>>>(
    witness: &Witness,
    known: Option<&ClusterMetadata>,
    cache: Option<CachedMetadata<'_>>,
    edit: impl Fn(ClusterMetadata) -> F,
) -> Result<MetadataUpdate<T>, ClusterError> {
    for _ in 0..MAX_EDIT_ATTEMPTS {
        let stored = witness.get_metadata_since(known).await?.ok_or(ClusterError::StoreEmpty)?;
        check_editable(&stored.metadata)?;
        let merged = cache.and_then(|cache| merge_metadata(cache, &stored.metadata));
        // The merged items keep their versions, so that a cache with a later lost edit still replaces them.
        let base = merged.unwrap_or_else(|| stored.metadata.clone());
        let (mut metadata, output) = edit(base.clone()).await?;
        if metadata == stored.metadata {
            return Ok(MetadataUpdate { metadata, predecessor: None, output });
        }
        complete_edit(&mut metadata, &ClusterMetadata { format_version: stored.metadata.format_version, ..base });
        if let Some(written) = witness.replace_metadata(&stored, metadata).await? {
            return Ok(MetadataUpdate { metadata: written.metadata, predecessor: Some(stored.metadata), output });
        }
    }
    Err(ClusterError::EditConflict { attempt_count: MAX_EDIT_ATTEMPTS })
}

/// Makes `metadata`, an edited copy of `predecessor`, its successor.
pub(super) fn complete_edit(metadata: &mut ClusterMetadata, predecessor: &ClusterMetadata) {
    metadata.version = predecessor.version + 1;
    // After `twinlog migrate` only the members have the oldest supported version, which a new node needs too.
    metadata.format_version = metadata.format_version.max(ClusterVersion::OLDEST.get_number());
    remove_ended_displacements(metadata);
    record_edit(metadata, predecessor);
}

/// Stores `metadata` as the first of a new store identity, in place of `replaced`. That is no edit, so its items keep
/// their versions. Returns false after a concurrent write.
pub(crate) async fn install_metadata(
    witness: &Witness,
    replaced: Option<&StoredMetadata>,
    metadata: ClusterMetadata,
) -> Result<bool, ClusterError> {
    let written = match replaced {
        None => witness.create_metadata(metadata).await?,
        Some(replaced) => witness.replace_metadata(replaced, metadata).await?,
    };
    Ok(written.is_some())
}
