//! The metadata on this node's disk: a whole copy in the node file, and a delta with the later edits.
//!
//! The delta holds only edits that do not concern this node. So its loss reverts nothing that a replica has acted on, and
//! leaves the node like one that has missed those edits.

use prost::Message;
use twinlog_proto::v1::{ClusterMetadata, GroupPlacement, MetadataDelta};
use twinlog_storage::{NodeFile, OpenError};

/// The delta grows with each edit, and the whole copy is written once that is less than this many times as large.
const MIN_SIZE_RATIO: usize = 16;

pub(crate) struct MetadataFiles {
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
                && metadata.lists_changes_after(base_version, predecessor)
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
    let get_settings = |metadata: &ClusterMetadata| ClusterMetadata { version: 0, ..metadata.copy_settings() };
    let is_unrelated = |(old, new): (&GroupPlacement, &GroupPlacement)| {
        old == new || old.list_node_ids().chain(new.list_node_ids()).all(|id| id != node_id)
    };
    get_settings(predecessor) == get_settings(metadata)
        && predecessor.generations == metadata.generations
        && predecessor.find_node(node_id) == metadata.find_node(node_id)
        && predecessor.groups.iter().zip(&metadata.groups).all(is_unrelated)
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path, sync::Arc};

    use twinlog_consensus::{BootId, NodeId};
    use twinlog_proto::v1::{EditHistory, NodeDescriptor, RetentionPolicy};
    use twinlog_storage::{OpenOptions, RealFileSystem, Storage, StorageConfig};

    use super::*;

    fn open_files(directory: &Path) -> (MetadataFiles, Option<ClusterMetadata>) {
        let file_system = RealFileSystem::open(&directory.join("data"), &directory.join("marker")).unwrap();
        let options = OpenOptions { node_id: NodeId(9), boot_id: BootId(rand::random()), random_seed: rand::random() };
        let (_, recovery) = Storage::open(Arc::new(file_system), StorageConfig::new_for_simulation(), options).unwrap();
        MetadataFiles::load(recovery.node_file).unwrap()
    }

    fn create_metadata() -> ClusterMetadata {
        let (groups, edit_history) = (vec![GroupPlacement::default(); 1000], Some(EditHistory::default()));
        ClusterMetadata { format_version: 6, cluster_id: 1, version: 1, groups, edit_history, ..Default::default() }
    }

    fn move_group(predecessor: &ClusterMetadata, group: u32, item_version: u64) -> ClusterMetadata {
        let mut metadata = ClusterMetadata { version: predecessor.version + 1, ..predecessor.clone() };
        metadata.groups[group as usize].secondary_node_id = 3;
        metadata.edit_history.as_mut().unwrap().set_group_version(group, item_version);
        metadata
    }

    #[test]
    fn every_edit_survives_a_restart_and_few_write_the_whole_copy() {
        let (directory, mut metadata) = (tempfile::tempdir().unwrap(), create_metadata());
        open_files(directory.path()).0.save(&metadata, metadata.compute_checksum(), None).unwrap();
        let mut base_versions = Vec::new();
        for group in 0..40 {
            let (mut files, loaded) = open_files(directory.path());
            assert!(loaded.as_ref() == Some(&metadata), "version {}", metadata.version);
            base_versions.extend(files.base_version);
            // A merge keeps the old version of its item.
            let successor = move_group(&metadata, group, if group == 3 { 1 } else { metadata.version + 1 });
            files.save(&successor, successor.compute_checksum(), Some(&metadata)).unwrap();
            metadata = successor;
        }
        base_versions.dedup();
        assert!(matches!(base_versions[..], [1, 5, _, _]), "{base_versions:?}");
    }

    #[test]
    fn corrupt_delta_leaves_the_whole_copy() {
        let (directory, base) = (tempfile::tempdir().unwrap(), create_metadata());
        let successor = move_group(&base, 0, 2);
        for (metadata, predecessor) in [(&base, None), (&successor, Some(&base))] {
            open_files(directory.path()).0.save(metadata, metadata.compute_checksum(), predecessor).unwrap();
        }
        fs::write(directory.path().join("data/metadata-delta"), "corrupt").unwrap();
        assert!(open_files(directory.path()).1 == Some(base));
    }

    #[test]
    fn edit_of_the_node_of_its_groups_or_of_the_whole_cluster_is_related() {
        let edits: [fn(&mut ClusterMetadata); 5] = [
            |metadata| metadata.groups[1].leaving_node_id = Some(9),
            |metadata| metadata.nodes.push(NodeDescriptor { node_id: 9, ..Default::default() }),
            |metadata| metadata.generations = [(1, 2)].into(),
            |metadata| metadata.retention = Some(RetentionPolicy { max_bytes: 1, ..Default::default() }),
            |metadata| metadata.store_id = 2,
        ];
        let base = create_metadata();
        for edit in edits {
            let mut metadata = move_group(&base, 0, 2);
            assert!(is_unrelated_edit(&base, &metadata, 9));
            edit(&mut metadata);
            assert!(!is_unrelated_edit(&base, &metadata, 9) && !is_unrelated_edit(&metadata, &base, 9));
        }
    }
}
