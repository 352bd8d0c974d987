//! The manifest: everything that recovery needs besides the end of the WAL.

pub(crate) mod base;
mod layout_v2;
#[cfg(test)]
pub(crate) mod tests;
mod v1;
pub(crate) mod v2;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use prost::Message;
use twinlog_consensus::{Entry, Epoch, GroupId, LogSummary};

use self::base::{BaseField, BaseReference, BaseWriter};
use super::atomic_file::{FileCondition, inspect_file, read_atomic_file, read_numbered_file, write_atomic_file};
use super::data_file::{self, Extent};
use super::layout::Layout;
use super::node_file::FOREIGN_COPY;
use super::pacing::PacedDisk;
use super::parse_file_number;
use crate::codec::decode_value;
use crate::disk::detached_entries::{DetachedEntries, Fragment, WalRange};
use crate::disk::tail_format::TailManifest;
use crate::{
    DecodeError, DiskStatus, FileSystem, NodeFile, OpenError, OpenMode, PAGE_BYTES, StoredVersion, WriteSequence,
};

pub(crate) const FILE_NAME: &str = super::MANIFEST_FILE_NAME;

/// The state of one replica after all its writes up to `sequence`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Checkpoint {
    pub sequence: WriteSequence,
    pub hard_state: Bytes,
    pub disk_status: DiskStatus,
    /// The log up to the applied index, which is where the layout ends.
    pub summary: LogSummary,
    /// The encoded `GroupState` at the applied index.
    pub state: Bytes,
    /// The start offset in `state`.
    pub start_offset: u64,
    pub unapplied_entries: Vec<Entry>,
}

/// Data that a state sync or a repair has received. It counts for nothing until it is installed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StagedData {
    pub layout: Layout,
    /// The epoch at the layout's last index, unless that entry is compacted.
    pub last_epoch: Option<Epoch>,
    /// Identifies the sender's compacted prefix. `None` for a repair, which is not resumed.
    pub prefix_id: Option<u64>,
}

/// The part of a replica that the manifest holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredReplica {
    pub group_id: GroupId,
    pub checkpoint: Arc<Checkpoint>,
    pub layout: Arc<Layout>,
    pub staged: Option<Arc<StagedData>>,
}

impl StoredReplica {
    fn get_extents(&self) -> impl Iterator<Item = Extent> {
        self.layout
            .get_retained_extents()
            .chain(self.staged.iter().flat_map(|staged| staged.layout.get_retained_extents()))
    }
}

/// A replica that is kept for export only (R12).
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ArchivedReplica {
    /// The write that archived it.
    pub sequence: WriteSequence,
    pub group_id: GroupId,
    pub layout: Arc<Layout>,
    /// The entries after the layout.
    pub entries: Vec<Entry>,
    /// From format version 5: the last of `entries`, which the manifest omits.
    pub wal_range: Option<WalRange>,
}

/// Where recovery starts to read the WAL. Every earlier write is in the checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct WalStart {
    pub file_number: u64,
    /// The last write that is not needed.
    pub sequence: WriteSequence,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Manifest {
    pub wal_start: WalStart,
    /// The WAL was durable up to this write before the manifest was written.
    pub durable_sequence: WriteSequence,
    pub replicas: Vec<StoredReplica>,
    pub archived_replicas: Vec<Arc<ArchivedReplica>>,
    /// The last `WalRecord::NodeState` up to `durable_sequence`.
    pub node_state: Bytes,
    pub detached_entries: BTreeMap<GroupId, Arc<DetachedEntries>>,
    /// Empty before format version 5.
    pub tails: TailManifest,
}

/// The use of the data files after a manifest was committed.
#[derive(Default)]
pub(crate) struct FileUsage {
    pub manifest_bytes: u64,
    /// The files that can be deleted.
    pub unused_file_ids: Vec<u64>,
    /// The files that are mostly unused, and whose remaining extents should be moved.
    pub sparse_file_ids: BTreeSet<u64>,
    /// The groups that have such extents.
    pub sparse_group_ids: Vec<GroupId>,
}

fn decode_base_reference(version: StoredVersion, payload: &[u8]) -> Result<Option<BaseReference>, DecodeError> {
    if version < StoredVersion::V3 {
        return Ok(None);
    }
    Ok(BaseField::decode(payload).map_err(|_| DecodeError("the reference to its base is malformed"))?.reference)
}

/// Verifies the manifest and its base, and that they belong to `node_file` if that is readable.
pub(crate) fn inspect_files(
    file_system: &dyn FileSystem,
    node_file: Option<&NodeFile>,
) -> Result<FileCondition, OpenError> {
    let condition = inspect_file(file_system, FILE_NAME)?;
    if condition != FileCondition::Readable {
        return Ok(condition);
    }
    let decode_reference = |version, payload: &[u8]| {
        node_file.map_or(Ok(()), |node_file| node_file.check_backup(version, payload))?;
        decode_base_reference(version, payload)
    };
    let reference = match read_atomic_file(file_system, FILE_NAME, decode_reference) {
        Err(OpenError::Damaged { error: FOREIGN_COPY, .. }) => return Ok(FileCondition::Unreadable),
        result => result?.flatten(),
    };
    match reference.map(|reference| reference.read_base(file_system)).transpose() {
        Err(OpenError::Damaged { .. }) => Ok(FileCondition::Unreadable),
        result => result.map(|_| condition),
    }
}

impl Manifest {
    /// Returns the manifest and its version if there is one, and the writer of its successors.
    pub fn read(
        file_system: &dyn FileSystem,
        node_file: &NodeFile,
    ) -> Result<(Option<(Self, StoredVersion)>, BaseWriter), OpenError> {
        let decode_edit = |version, payload: &[u8]| {
            node_file.check_backup(version, payload)?;
            Ok((Self::decode(version, payload)?, version, decode_base_reference(version, payload)?))
        };
        let (edit, write_number) = read_numbered_file(file_system, FILE_NAME, decode_edit)?.unzip();
        node_file.record_stored_write_number(write_number.unwrap_or(0));
        match edit {
            Some((mut manifest, version, Some(reference))) => {
                let base = reference.read_base(file_system)?;
                base.restore_segments(&reference, &mut manifest)
                    .map_err(|error| OpenError::Damaged { file_name: FILE_NAME.to_owned(), error })?;
                Ok((Some((manifest, version)), BaseWriter::new(Some(base))))
            }
            edit => Ok((edit.map(|(manifest, version, _)| (manifest, version)), BaseWriter::new(None))),
        }
    }

    fn decode(version: StoredVersion, bytes: &[u8]) -> Result<Self, DecodeError> {
        if version == StoredVersion::V1 { decode_value(bytes) } else { v2::decode_manifest(bytes) }
    }

    /// Returns the size of the file.
    pub async fn write(&self, disk: &PacedDisk) -> io::Result<u64> {
        let version = disk.node_file.persist_format_version()?;
        // The open handle keeps the rename from freeing all blocks of the previous manifest at once.
        let previous = disk.file_system.open_file(FILE_NAME, OpenMode::Write).ok();
        let mut payload = disk.manifest_base.encode_edit(disk, self).await?;
        payload.extend(disk.node_file.encode_backup());
        let write_number = disk.node_file.allocate_write_number();
        let size =
            write_atomic_file(&*disk.file_system, FILE_NAME, version, write_number, &payload, disk.get_meter()).await?;
        disk.written_bytes.fetch_add(size, Relaxed);
        if let Some(file) = previous {
            disk.empty_file(file).await?;
        }
        disk.manifest_base.finish_edit(disk).await?;
        Ok(size)
    }

    pub fn get_extents(&self) -> impl Iterator<Item = Extent> {
        self.replicas.iter().flat_map(StoredReplica::get_extents).chain(self.get_immovable_extents())
    }

    /// Iterates over the extents of the archives, the detached entries and the tails, which no rewrite moves.
    pub fn get_immovable_extents(&self) -> impl Iterator<Item = Extent> {
        let fragments = self.detached_entries.values().flat_map(|detached| &detached.fragments);
        let detached = fragments.flat_map(Fragment::get_segments).map(|segment| segment.extent);
        self.archived_replicas
            .iter()
            .flat_map(|replica| replica.layout.get_extents())
            .chain(detached)
            .chain(self.tails.get_extents())
    }

    /// Writes the manifest, and then finds the data files that it does not refer to. If they were
    /// deleted earlier, a crash would leave the previous manifest without its files.
    ///
    /// Files from `first_protected_file_id` on may belong to running jobs, and are left alone.
    pub async fn commit(&self, disk: &PacedDisk, first_protected_file_id: u64) -> io::Result<FileUsage> {
        let mut usage = FileUsage { manifest_bytes: self.write(disk).await?, ..FileUsage::default() };
        let mut live_bytes = BTreeMap::<u64, u64>::new();
        for extent in self.get_extents() {
            *live_bytes.entry(extent.file_id).or_default() += extent.length;
        }

        for (name, size) in disk.file_system.list_files()? {
            let Some(file_id) = parse_file_number(&name, data_file::FILE_EXTENSION) else { continue };
            match live_bytes.get(&file_id) {
                _ if file_id >= first_protected_file_id => {}
                None => usage.unused_file_ids.push(file_id),
                // The last page is padded, which moving the extents would not change.
                Some(live) if 2 * live + (PAGE_BYTES as u64) < size => drop(usage.sparse_file_ids.insert(file_id)),
                Some(_) => {}
            }
        }
        let is_sparse = |extent: Extent| usage.sparse_file_ids.contains(&extent.file_id);
        let sparse_replicas = self.replicas.iter().filter(|replica| replica.layout.get_extents().any(is_sparse));
        usage.sparse_group_ids = sparse_replicas.map(|replica| replica.group_id).collect();
        Ok(usage)
    }
}
