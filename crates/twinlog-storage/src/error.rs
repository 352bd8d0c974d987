//! The errors of opening and of using storage.

use std::{io, ops::Range, path::PathBuf};

use twinlog_consensus::{GroupId, LogIndex, NodeId};
use twinlog_core::UnsupportedFormatVersion;

use crate::{DecodeError, StoredVersion};

/// Why a data directory cannot be opened or its node file cannot be saved.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("storage setting {name} is {value}, but must be between {minimum} and {maximum}")]
    InvalidSetting { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("data directory {} is locked by another process", .0.display())]
    Locked(PathBuf),
    #[error("cannot use {}: {error}", path.display())]
    Path { path: PathBuf, error: io::Error },
    #[error("the data directory has no file named node, so it is not a twinlog data directory")]
    NotFormatted,
    #[error("the data directory contains {file_name} but no file named node; only an empty directory is formatted")]
    NotEmpty { file_name: String },
    #[error("cannot read file {file_name}: {error}; run the release that wrote it")]
    UnsupportedVersion { file_name: String, error: UnsupportedFormatVersion },
    #[error(
        "the data directory has format version {0}, at which this release does not run; stop every node and run \
         `twinlog migrate --data-dir DIR` for each, or first run `twinlog cluster finalize-upgrade` on release 0.6"
    )]
    NotMigrated(StoredVersion),
    #[error("the data directory belongs to node {stored_node_id}, not to node {node_id}")]
    WrongNode { stored_node_id: NodeId, node_id: NodeId },
    #[error("the data directory belongs to cluster {stored_cluster_id:016x}, not to cluster {cluster_id:016x}")]
    WrongCluster { stored_cluster_id: u64, cluster_id: u64 },
    #[error("file {file_name} is damaged ({error}); start the node on an empty data directory to rebuild it")]
    Damaged { file_name: String, error: DecodeError },
    #[error(
        "{error}; the page at position {position} may hold acknowledged writes; if the error persists, start the node \
         once with --old-disk, which treats the page as corrupt"
    )]
    UnreadableWal { error: io::Error, position: usize },
    #[error("I/O on the data directory failed: {0}")]
    Io(#[from] io::Error),
}

/// Why a call on [`crate::Storage`] failed. A failed call changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// Also the result of a pending read whose replica was removed.
    #[error("group {0} has no replica on this node")]
    UnknownGroup(GroupId),
    #[error("group {0} already has a replica on this node")]
    ReplicaExists(GroupId),
    #[error("group {group_id}: index {index} is outside the allowed range {minimum}..={maximum}")]
    IndexOutOfRange { group_id: GroupId, index: LogIndex, minimum: LogIndex, maximum: LogIndex },
    #[error("group {group_id}: offset {offset} is outside the retained range {start_offset}..={end_offset}")]
    OffsetOutOfRange { group_id: GroupId, offset: u64, start_offset: u64, end_offset: u64 },
    #[error(
        "group {group_id}: the scan needs the records from offset {required_offset}, which were appended while it ran, \
         but the log is trimmed before offset {start_offset}; start the scan again"
    )]
    ScanTrimmed { group_id: GroupId, required_offset: u64, start_offset: u64 },
    #[error("the limit of {0} waiting pages of scans is reached")]
    TooManyScans(usize),
    #[error("group {group_id}: entry {index} is invalid: {error}")]
    InvalidEntry { group_id: GroupId, index: LogIndex, error: DecodeError },
    #[error("group {group_id}: the values exceed the limit of {max_bytes} bytes")]
    ValuesTooLarge { group_id: GroupId, max_bytes: usize },
    #[error("the limit of {0} pending disk reads is reached")]
    TooManyReads(usize),
    #[error("lookups of keys wait for the disk for more than {0:?}")]
    SlowLookups(std::time::Duration),
    #[error("group {group_id}: stored data is damaged and not repaired yet: {detail}")]
    Damaged { group_id: GroupId, detail: String },
    #[error("group {group_id}: the node lacks a resource for reading its disk: {detail}")]
    ResourceExhausted { group_id: GroupId, detail: String },
    /// Only another replica that still has these records can end this, or for a key, its next record.
    #[error("group {group_id}: the answer depends on the entries at offsets {offsets:?}, which damage has destroyed")]
    Lost { group_id: GroupId, offsets: Range<u64> },
    #[error("group {0} has no staged snapshot")]
    NoStagedSnapshot(GroupId),
}
