//! The files of a data directory other than the WAL. Everything here blocks on I/O, so it runs in jobs.

pub(crate) mod atomic_file;
pub(crate) mod data_file;
pub(crate) mod detached_entries;
pub(crate) mod history_search;
pub(crate) mod key_cache;
pub(crate) mod key_directory;
pub(crate) mod key_run;
pub(crate) mod layout;
pub(crate) mod manifest;
pub(crate) mod node_file;
pub(crate) mod open_files;
pub(crate) mod pacing;
mod parity;
pub(crate) mod read_retry;
pub(crate) mod reserve_file;
pub(crate) mod rewrite;
pub(crate) mod scan_index;
pub(crate) mod segment;
pub(crate) mod segment_reader;
pub(crate) mod tail_chain;
pub(crate) mod tail_format;
pub(crate) mod trimmed_prefix;

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{NodeFile, SharedFileSystem, StorageConfig, file_system::is_disk_full_error};
use data_file::Extent;
use key_cache::KeyCache;
use key_run::KeyHasher;
use layout::losses::LostOffsets;

pub(crate) const MANIFEST_FILE_NAME: &str = "manifest";
/// Ends the names of the files of an earlier directory that could not be recovered.
pub(crate) const ORPHAN_SUFFIX: &str = ".orphan";

/// What all jobs of a node share.
pub(crate) struct Disk {
    pub file_system: SharedFileSystem,
    pub node_file: NodeFile,
    pub manifest_base: manifest::base::BaseWriter,
    pub config: StorageConfig,
    pub key_hasher: KeyHasher,
    pub key_cache: KeyCache,
    pub row_offsets: key_run::RowOffsetCache,
    pub open_files: open_files::OpenFiles,
    pub next_file_id: AtomicU64,
    /// The checksum seed of the next key run. Each process starts at a random value, because file IDs can recur.
    pub next_checksum_seed: AtomicU64,
    /// The bytes that background jobs have written.
    pub written_bytes: AtomicU64,
    /// Set until a flush has noted in the restart marker's file that another copy of this disk has run.
    pub is_superseded: std::sync::atomic::AtomicBool,
}

impl Disk {
    /// Returns an ID that no existing data file has, and that every later one has at least.
    pub fn get_next_file_id(&self) -> u64 {
        self.next_file_id.load(Relaxed)
    }
}

/// A failed read of a segment or a key run.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{} bytes at position {} of {}: {cause}", extent.length, extent.position, data_file::format_file_name(extent.file_id))]
pub(crate) struct ReadError {
    pub extent: Extent,
    pub kind: ReadErrorKind,
    pub cause: String,
}

/// What a failed read shows about the stored bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadErrorKind {
    /// The bytes fail a check, or their file is missing or too short.
    Corrupt,
    /// The file system has returned an error for `range`. The bytes may be intact.
    Unreadable { range: Extent, is_access_denied: bool },
    /// The cause is not in the file, such as a lack of file descriptors.
    Transient,
}

/// Why a read for a caller has no result.
pub(crate) enum ReadFailure {
    Unreadable(ReadError),
    Lost(LostOffsets),
}

impl From<ReadError> for ReadFailure {
    fn from(error: ReadError) -> Self {
        Self::Unreadable(error)
    }
}

impl From<LostOffsets> for ReadFailure {
    fn from(offsets: LostOffsets) -> Self {
        Self::Lost(offsets)
    }
}

/// Why a background job failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum JobError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Write(#[from] io::Error),
}

/// Returns whether the device has reported a failure, after which written data may be lost.
pub(crate) fn is_device_error(error: &io::Error) -> bool {
    !is_disk_full_error(error) && error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

/// Returns the number in a file name of the form `0000000000000001.EXTENSION`.
pub(crate) fn parse_file_number(name: &str, extension: &str) -> Option<u64> {
    let digits = name.strip_suffix(extension)?.strip_suffix('.').filter(|digits| digits.len() == 16)?;
    digits.parse().ok()
}

pub(crate) fn is_orphan(name: &str) -> bool {
    name.ends_with(ORPHAN_SUFFIX)
}
