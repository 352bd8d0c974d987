//! The file that identifies a data directory.
//!
//! The version in its header is the format version of the whole directory. Every release reads this file first, so it
//! rejects a directory that it cannot read before it takes a newer WAL record for a corrupt one.

use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use twinlog_consensus::{NodeId, StorageId};

use super::MANIFEST_FILE_NAME;
use super::atomic_file::{has_complete_size, read_atomic_file, read_numbered_file, write_atomic_file};
use super::pacing::{StepMeter, run_unpaced};
use super::reserve_file;
use crate::PAGE_BYTES;
use crate::codec::{decode_value, encode_value};
use crate::file_system::is_disk_full_error;
use crate::{ClusterVersion, DecodeError, OpenError, OpenOptions, SharedFileSystem, StoredVersion};

pub(crate) const FILE_NAME: &str = "node";
pub(crate) const DELTA_FILE_NAME: &str = "metadata-delta";
pub(crate) const WAL_POSITIONS_FILE_NAME: &str = "wal-positions";
/// A process skips this many write numbers, which its predecessor may have used for writes that failed.
const SKIPPED_WRITE_COUNT: u64 = 1 << 32;
pub(super) const FOREIGN_COPY: DecodeError = DecodeError("its storage ID is that of another data directory");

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

/// The payload of the file in every format version, in the postcard encoding.
#[derive(Clone, Serialize, Deserialize)]
struct Contents {
    identity: Identity,
    /// The cluster ID and the cached metadata.
    cluster: Option<(u64, Bytes)>,
}

/// A copy of [`Contents`] without the metadata. From format version 2, a manifest ends with it, as one more field.
#[derive(Message)]
struct IdentityBackup {
    #[prost(bytes = "bytes", tag = "100")]
    contents: Bytes,
}

/// Returns the copy of [`Contents`] in the `payload` of a manifest, if it has one.
fn decode_backup(version: StoredVersion, payload: &[u8]) -> Option<Contents> {
    let backup = if version >= StoredVersion::V2 { IdentityBackup::decode(payload).ok() } else { None };
    decode_value(&backup?.contents).ok()
}

fn decode_backup_id(version: StoredVersion, payload: &[u8]) -> Option<StorageId> {
    decode_backup(version, payload).map(|contents| contents.identity.storage_id)
}

/// After a lost write, a block can hold an intact copy from an earlier data directory, with any write number.
fn check_storage_id(stored_id: Option<StorageId>, expected_id: Option<StorageId>) -> Result<(), DecodeError> {
    if stored_id.zip(expected_id).is_some_and(|(stored_id, expected_id)| stored_id != expected_id) {
        return Err(FOREIGN_COPY);
    }
    Ok(())
}

/// The identity and the format version of the data directory, and the cached cluster metadata. Clones share the file.
#[derive(Clone)]
pub struct NodeFile(Arc<SharedState>);

struct SharedState {
    file_system: SharedFileSystem,
    identity: Identity,
    /// The `cluster` of the stored [`Contents`]. Its lock serializes the writes of the file.
    cluster: Mutex<Option<(u64, Bytes)>>,
    /// The number of the version with which the file is written next.
    version: AtomicU32,
    /// The number of the version in the stored file.
    durable_version: AtomicU32,
    /// For the next write of this file or of the manifest.
    next_write_number: AtomicU64,
}

impl NodeFile {
    /// Reads the file, and formats the directory if all its files meet `is_leftover`. Also returns whether it did.
    pub(crate) fn open_or_format(
        file_system: SharedFileSystem,
        options: &OpenOptions,
        is_leftover: impl Fn(&str) -> bool,
    ) -> Result<(Self, bool), OpenError> {
        if let Some(node_file) = Self::read(file_system.clone())? {
            node_file.check_node_id(options.node_id)?;
            node_file.check_migration()?;
            node_file.persist_format_version()?;
            return Ok((node_file, false));
        }
        let mut file_names = file_system.list_files()?.into_iter().map(|(name, _)| name);
        if let Some(file_name) = file_names.find(|name| !is_leftover(name)) {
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
        // The cluster's version is not known yet, and at the oldest one the node can still go back to that release.
        let node_file = Self::new(file_system, ClusterVersion::OLDEST.into(), Contents { identity, cluster: None }, 0);
        node_file.write_file(None)?;
        Ok((node_file, true))
    }

    /// Fails if the directory needs `twinlog migrate`. One that has joined no cluster has no data, and does not: release
    /// 0.4.0 formats at version 2.
    fn check_migration(&self) -> Result<(), OpenError> {
        let version = self.get_stored_version();
        if version < ClusterVersion::OLDEST.into() && self.get_cluster_id().is_some() {
            return Err(OpenError::NotMigrated(version));
        }
        Ok(())
    }

    /// Returns the version in the header of the stored file.
    pub fn get_stored_version(&self) -> StoredVersion {
        StoredVersion::try_from(self.0.durable_version.load(SeqCst)).expect("only supported versions are stored")
    }

    /// Returns `None` if the directory has no such file.
    pub(crate) fn read(file_system: SharedFileSystem) -> Result<Option<Self>, OpenError> {
        let read_contents = |expected_id| {
            read_numbered_file(&*file_system, FILE_NAME, |version, bytes| {
                let contents: Contents = decode_value(bytes)?;
                check_storage_id(Some(contents.identity.storage_id), expected_id)?;
                Ok((version, contents))
            })
        };
        // The manifest tells which copy is of this directory, unless it is itself unreadable or of an earlier one.
        let decode_id = |version, payload: &[u8]| Ok(decode_backup_id(version, payload));
        let manifest_id = read_atomic_file(&*file_system, MANIFEST_FILE_NAME, decode_id).ok().flatten().flatten();
        let stored = read_contents(manifest_id).or_else(|_| read_contents(None))?;
        Ok(stored.map(|((version, contents), write_number)| Self::new(file_system, version, contents, write_number)))
    }

    /// Writes the file from the copy in the manifest. Returns false if the manifest has none.
    pub(crate) fn restore_from_manifest(
        file_system: &SharedFileSystem,
        options: &OpenOptions,
    ) -> Result<bool, OpenError> {
        let Some(node_file) = Self::read_backup(file_system)? else { return Ok(false) };
        node_file.check_node_id(options.node_id)?;
        node_file.check_migration()?;
        tracing::error!("the node file is missing or unreadable, and is restored from the manifest");
        node_file.write_file(node_file.lock_cluster().clone())?;
        Ok(true)
    }

    /// Reads the copy in the manifest. Returns `None` if the manifest has none.
    pub(crate) fn read_backup(file_system: &SharedFileSystem) -> Result<Option<Self>, OpenError> {
        let decode_manifest = |version, payload: &[u8]| Ok((version, decode_backup(version, payload)));
        match read_numbered_file(&**file_system, MANIFEST_FILE_NAME, decode_manifest)? {
            Some(((StoredVersion::V1, _), _)) => Err(OpenError::NotMigrated(StoredVersion::V1)),
            Some(((version, Some(contents)), write_number)) => {
                Ok(Some(Self::new(file_system.clone(), version, contents, write_number)))
            }
            _ => Ok(None),
        }
    }

    fn check_node_id(&self, node_id: NodeId) -> Result<(), OpenError> {
        let stored_node_id = self.0.identity.node_id;
        if stored_node_id == node_id { Ok(()) } else { Err(OpenError::WrongNode { stored_node_id, node_id }) }
    }

    /// Returns the field that a manifest ends with.
    pub(super) fn encode_backup(&self) -> Vec<u8> {
        let cluster = self.get_cluster_id().map(|cluster_id| (cluster_id, Bytes::new()));
        IdentityBackup { contents: encode_value(&Contents { identity: self.0.identity, cluster }) }.encode_to_vec()
    }

    /// Fails with [`FOREIGN_COPY`] if the `payload` of a manifest belongs to another data directory.
    pub(super) fn check_backup(&self, version: StoredVersion, payload: &[u8]) -> Result<(), DecodeError> {
        check_storage_id(decode_backup_id(version, payload), Some(self.0.identity.storage_id))
    }

    /// Writes the file again if it is missing or too short. Blocks on I/O.
    pub(crate) fn restore_if_incomplete(&self) -> io::Result<()> {
        if has_complete_size(&*self.0.file_system, FILE_NAME)? {
            return Ok(());
        }
        tracing::error!("the node file is missing or too short, and is written again");
        let cluster = self.lock_cluster();
        self.write_file(cluster.clone())
    }

    fn new(file_system: SharedFileSystem, version: StoredVersion, contents: Contents, write_number: u64) -> Self {
        let node_file = Self(Arc::new(SharedState {
            file_system,
            identity: contents.identity,
            cluster: Mutex::new(contents.cluster),
            version: version.get_number().max(ClusterVersion::OLDEST.get_number()).into(),
            durable_version: version.get_number().into(),
            next_write_number: 0.into(),
        }));
        node_file.record_stored_write_number(write_number);
        node_file
    }

    /// Makes later write numbers exceed `write_number`, which an earlier process has stored.
    pub(super) fn record_stored_write_number(&self, write_number: u64) {
        self.0.next_write_number.fetch_max(write_number.saturating_add(SKIPPED_WRITE_COUNT), SeqCst);
    }

    pub(super) fn allocate_write_number(&self) -> u64 {
        self.0.next_write_number.fetch_add(1, SeqCst)
    }

    pub(crate) fn get_identity(&self) -> Identity {
        self.0.identity
    }

    /// Returns the cluster that the directory belongs to, once metadata has been saved.
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.lock_cluster().as_ref().map(|(cluster_id, _)| *cluster_id)
    }

    /// Returns the bytes of the latest `save_metadata`, unless the file was lost since.
    pub fn get_metadata(&self) -> Option<Bytes> {
        self.lock_cluster().as_ref().map(|(_, metadata)| metadata.clone()).filter(|metadata| !metadata.is_empty())
    }

    /// Replaces the metadata atomically and durably. Blocks on I/O. The first call binds the directory to `cluster_id`.
    pub fn save_metadata(&self, cluster_id: u64, metadata: Bytes) -> Result<(), OpenError> {
        let mut cluster = self.lock_cluster();
        if let Some((stored_cluster_id, _)) = *cluster
            && stored_cluster_id != cluster_id
        {
            return Err(OpenError::WrongCluster { stored_cluster_id, cluster_id });
        }
        let new_cluster = Some((cluster_id, metadata));
        self.write_file(new_cluster.clone())?;
        *cluster = new_cluster;
        Ok(())
    }

    /// Returns the bytes of the latest `save_metadata_delta`, if any. Blocks on I/O.
    pub fn read_metadata_delta(&self) -> Result<Option<Bytes>, OpenError> {
        read_atomic_file(&*self.0.file_system, DELTA_FILE_NAME, |_, payload| Ok(Bytes::copy_from_slice(payload)))
    }

    /// Replaces the file with the changes since `save_metadata`, atomically and durably. Blocks on I/O.
    pub fn save_metadata_delta(&self, delta: &[u8]) -> io::Result<()> {
        self.write_payload(DELTA_FILE_NAME, self.persist_format_version()?, delta)
    }

    /// Returns the bytes of the latest `save_wal_positions`, if any. Blocks on I/O.
    pub fn read_wal_positions(&self) -> Result<Option<Bytes>, OpenError> {
        read_atomic_file(&*self.0.file_system, WAL_POSITIONS_FILE_NAME, |_, payload| {
            Ok(Bytes::copy_from_slice(payload))
        })
    }

    /// Replaces the file with the WAL positions of other nodes, atomically and durably. Blocks on I/O. It leaves the
    /// reserve file to the writes that free a full disk.
    pub fn save_wal_positions(&self, positions: &[u8]) -> io::Result<()> {
        let (version, write_number) = (self.persist_format_version()?, self.allocate_write_number());
        let (file_system, meter) = (&*self.0.file_system, StepMeter::default());
        run_unpaced(write_atomic_file(file_system, WAL_POSITIONS_FILE_NAME, version, write_number, positions, &meter))
            .map(drop)
    }

    /// Returns the format version of the directory, which may not be durable yet. Does not block.
    pub fn get_format_version(&self) -> ClusterVersion {
        ClusterVersion::try_from(self.0.version.load(SeqCst)).expect("only supported versions are stored")
    }

    /// Raises the format version, which the next write of the file makes durable. Does not block.
    pub fn raise_format_version(&self, version: ClusterVersion) {
        self.0.version.fetch_max(version.get_number(), SeqCst);
    }

    /// Makes the format version durable, and returns it. This must precede each write of the WAL and of the manifest.
    /// It blocks on I/O only after the version has risen.
    pub(crate) fn persist_format_version(&self) -> io::Result<ClusterVersion> {
        let version = self.get_format_version();
        let is_durable = || self.0.durable_version.load(SeqCst) >= version.get_number();
        if !is_durable() {
            let cluster = self.lock_cluster();
            // The previous holder of the lock may have written it.
            if !is_durable() {
                self.write_file(cluster.clone())?;
            }
        }
        Ok(version)
    }

    /// Runs `write`, which adds a file to the directory, with space of the reserve file if necessary. Blocks on I/O.
    pub fn write_with_reserve(&self, write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        reserve_file::write_with_reserve(&*self.0.file_system, write)
    }

    fn lock_cluster(&self) -> MutexGuard<'_, Option<(u64, Bytes)>> {
        self.0.cluster.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_file(&self, cluster: Option<(u64, Bytes)>) -> io::Result<()> {
        let version = self.get_format_version();
        let payload = encode_value(&Contents { identity: self.0.identity, cluster });
        self.write_payload(FILE_NAME, version, &payload)?;
        self.0.durable_version.store(version.get_number(), SeqCst);
        Ok(())
    }

    fn write_payload(&self, name: &str, version: ClusterVersion, payload: &[u8]) -> io::Result<()> {
        let (file_system, meter) = (&*self.0.file_system, StepMeter::default());
        let write_number = self.allocate_write_number();
        let write = || run_unpaced(write_atomic_file(file_system, name, version, write_number, payload, &meter));
        match write() {
            Err(error) if is_disk_full_error(&error) => {
                // The metadata may hold the retention that frees the disk. The file has two copies of the payload.
                reserve_file::shrink_file(file_system, 2 * (payload.len() + PAGE_BYTES) as u64)?;
                write()?
            }
            result => result?,
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskImage, SimulatedFileSystem, golden::assert_golden_bytes};

    const FILE_OF_RELEASE_0_1_0: &[u8] = include_bytes!("../../tests/fixtures/version-1/node");

    #[test]
    fn file_has_its_golden_bytes() {
        let disk = SimulatedFileSystem::default();
        disk.restore_image(DiskImage([(FILE_NAME.to_owned(), FILE_OF_RELEASE_0_1_0.to_vec())].into()));
        let node_file = NodeFile::read(Arc::new(disk.clone())).unwrap().unwrap();
        assert_eq!(node_file.get_metadata().unwrap(), "metadata");
        node_file.persist_format_version().unwrap();
        let bytes = &disk.save_image().0[FILE_NAME];
        let first_copy = &bytes[..bytes.len() / 2];
        let length_without_padding = first_copy.iter().rposition(|byte| *byte != 0).unwrap() + 1;
        assert_golden_bytes(StoredVersion::V6, "node", &first_copy[..length_without_padding]);
    }
}
