//! The metadata on this node's disk: a whole copy in the node file, and a delta with the later edits.
//!
//! The delta holds only edits that do not concern this node. So its loss reverts nothing that a replica has acted on, and
//! leaves the node like one that has missed those edits.

use prost::Message;
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::{ClusterMetadata, GroupPlacement, MetadataDelta};
use twinlog_storage::{NodeFile, OpenError};

/// The delta grows with each edit, and the whole copy is written once that is less than this many times as large.
const MIN_SIZE_RATIO: usize = 16;

pub(super) struct MetadataFiles {
    node_file: NodeFile,
    /// The version of the whole copy. Unknown after a write of it has failed.
    base_version: Option<u64>,
}

impl MetadataFiles {
    /// Also returns the stored metadata, if there is any.
    pub fn load(node_file: NodeFile) -> Result<(Self, Option<ClusterMetadata>), String> {
        let base =
            node_file.get_metadata().map(ClusterMetadata::decode).transpose().map_err(|error| error.to_string())?;
        let delta = node_file.read_metadata_delta().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the delta of the metadata, so its edits are read from the witness");
            None
        });
        let delta = delta.and_then(|bytes| MetadataDelta::decode(bytes).ok());
        let base_version = base.as_ref().map(|base| base.version);
        // A write of the whole copy leaves the former delta in place.
        let delta = delta.filter(|delta| Some(delta.base_version) == base_version);
        let metadata = delta.and_then(|delta| base.as_ref()?.apply_delta(&delta)).or(base);
        Ok((Self { node_file, base_version }, metadata))
    }

    /// Makes `metadata` durable. Blocks on I/O. `predecessor` is the stored metadata if [`is_unrelated_edit`] holds.
    pub fn save(
        &mut self,
        metadata: &ClusterMetadata,
        checksum: u64,
        predecessor: Option<&ClusterMetadata>,
    ) -> Result<(), OpenError> {
        if let Some((predecessor, base_version)) = predecessor.zip(self.base_version) {
            let delta = metadata.create_delta(base_version, checksum);
            let base_bytes = self.node_file.get_metadata().map_or(0, |bytes| bytes.len());
            if delta.encoded_len() * MIN_SIZE_RATIO <= base_bytes
                && predecessor.apply_unverified_delta(&delta).as_ref() == Some(metadata)
            {
                return Ok(self.node_file.save_metadata_delta(&delta.encode_to_vec())?);
            }
        }
        self.base_version = None;
        self.node_file.save_metadata(metadata.cluster_id, metadata.encode_to_vec().into())?;
        self.base_version = Some(metadata.version);
        Ok(())
    }
}

/// Returns whether `metadata` differs from `predecessor` only in other nodes than `node_id`, and in groups without it.
pub(super) fn is_unrelated_edit(predecessor: &ClusterMetadata, metadata: &ClusterMetadata, node_id: u32) -> bool {
    // A delta without any item has all other fields.
    let get_settings = |metadata: &ClusterMetadata| {
        metadata.create_delta(u64::MAX, 0).changes.map(|settings| ClusterMetadata { version: 0, ..settings })
    };
    let is_unrelated = |(old, new): (&GroupPlacement, &GroupPlacement)| {
        old == new || old.list_node_ids().chain(new.list_node_ids()).all(|id| id != node_id)
    };
    predecessor.allows_format_version(ClusterVersion::V5)
        && get_settings(predecessor) == get_settings(metadata)
        && predecessor.generations == metadata.generations
        && predecessor.find_node(node_id) == metadata.find_node(node_id)
        && predecessor.groups.iter().zip(&metadata.groups).all(is_unrelated)
}
