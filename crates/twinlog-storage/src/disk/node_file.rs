//! The file that identifies a data directory.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_consensus::{NodeId, StorageId};

use super::atomic_file::{TEMPORARY_SUFFIX, read_atomic_file, write_atomic_file};
use crate::{FileSystem, OpenError, OpenOptions, SharedFileSystem};

const FILE_NAME: &str = "node";

/// The values that are fixed when a directory is formatted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub node_id: NodeId,
    pub storage_id: StorageId,
    /// Starts each WAL frame. It is secret, so that no record value can imitate a frame.
    pub wal_magic: [u8; 8],
    /// Keys the hash of the key index. It is secret, so that no client can construct a collision.
    pub key_hash_secret: [u8; 16],
}

#[derive(Serialize, Deserialize)]
struct Contents {
    identity: Identity,
    /// The cluster ID and the cached metadata.
    cluster: Option<(u64, Bytes)>,
}

/// The identity of the data directory, and the cached cluster metadata. It is `Send` and independent of `Storage`.
pub struct NodeFile {
    file_system: SharedFileSystem,
    contents: Contents,
}

impl NodeFile {
    /// Reads the file, and formats the directory if it is empty. Also returns whether it did.
    pub(crate) fn open_or_format(
        file_system: SharedFileSystem,
        options: &OpenOptions,
    ) -> Result<(Self, bool), OpenError> {
        if let Some(contents) = read_atomic_file::<Contents>(&*file_system, FILE_NAME)? {
            let stored_node_id = contents.identity.node_id;
            if stored_node_id != options.node_id {
                return Err(OpenError::WrongNode { stored_node_id, node_id: options.node_id });
            }
            return Ok((Self { file_system, contents }, false));
        }
        let mut file_names = file_system.list_files()?.into_iter().map(|(name, _)| name);
        if let Some(file_name) = file_names.find(|name| name.strip_suffix(TEMPORARY_SUFFIX) != Some(FILE_NAME)) {
            return Err(OpenError::NotEmpty { file_name });
        }
        // Hashing gives distinct values even if the seed is one repeated or mostly zero number.
        let derive_value = |purpose| xxhash_rust::xxh3::xxh3_128_with_seed(&options.random_seed, purpose);
        let identity = Identity {
            node_id: options.node_id,
            storage_id: StorageId(derive_value(1) as u64),
            wal_magic: (derive_value(2) as u64).to_le_bytes(),
            key_hash_secret: derive_value(3).to_le_bytes(),
        };
        let contents = Contents { identity, cluster: None };
        write_atomic_file(&*file_system, FILE_NAME, &contents, drop)?;
        Ok((Self { file_system, contents }, true))
    }

    pub(crate) fn read_identity(file_system: &dyn FileSystem) -> Result<Identity, OpenError> {
        Ok(read_atomic_file::<Contents>(file_system, FILE_NAME)?.ok_or(OpenError::NotFormatted)?.identity)
    }

    pub(crate) fn get_identity(&self) -> Identity {
        self.contents.identity
    }

    /// Returns the cluster that the directory belongs to, once metadata has been saved.
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.contents.cluster.as_ref().map(|(cluster_id, _)| *cluster_id)
    }

    /// Returns the bytes of the latest `save_metadata`.
    pub fn get_metadata(&self) -> Option<&Bytes> {
        self.contents.cluster.as_ref().map(|(_, metadata)| metadata)
    }

    /// Replaces the metadata atomically and durably. Blocks on I/O. The first call binds the directory to `cluster_id`.
    pub fn save_metadata(&mut self, cluster_id: u64, metadata: Bytes) -> Result<(), OpenError> {
        if let Some(stored_cluster_id) = self.get_cluster_id().filter(|stored| *stored != cluster_id) {
            return Err(OpenError::WrongCluster { stored_cluster_id, cluster_id });
        }
        let contents = Contents { identity: self.contents.identity, cluster: Some((cluster_id, metadata)) };
        write_atomic_file(&*self.file_system, FILE_NAME, &contents, drop)?;
        self.contents = contents;
        Ok(())
    }
}
