//! File access behind a trait, so that faults can be injected and disks simulated.

mod aligned_buffer;
mod faulty;
mod marker_origin;
mod real;
mod simulated;

use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{io, sync::Arc};

pub(crate) use aligned_buffer::AlignedBuffer;
pub use faulty::{DiskFaults, FaultyFileSystem};
pub use real::RealFileSystem;
pub use simulated::{DiskImage, SimulatedFileSystem, find_redundant_position, is_mirrored_page};

/// The alignment of the position, length and address of a write to a file that is open for direct I/O.
pub const PAGE_BYTES: usize = 4096;

/// How a file is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    Read,
    /// Like `Read`, without read-ahead.
    ReadRandom,
    /// Writes bypass the page cache where the file system allows it, so they must be aligned to [`PAGE_BYTES`].
    Write,
    /// Like `Write`, but creates or empties the file.
    Create,
    /// Like `Create`, but what is written stays in the page cache. Each write is still sent to the device at once.
    CreateCached,
}

impl OpenMode {
    fn is_reading(self) -> bool {
        matches!(self, Self::Read | Self::ReadRandom)
    }

    fn is_creating(self) -> bool {
        matches!(self, Self::Create | Self::CreateCached)
    }
}

/// One flat data directory, and the restart marker outside it.
pub trait FileSystem: Send + Sync {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>>;
    /// Returns the name and the size of each file.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    /// Atomically replaces `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    fn get_available_bytes(&self) -> io::Result<u64>;
    /// Returns whether a truncation frees its bytes although the file keeps others of the same extent.
    fn frees_partial_extents(&self) -> bool {
        true
    }
    /// Returns the restart marker (R10), which is empty after a reboot.
    fn read_restart_marker(&self) -> io::Result<Vec<u8>>;
    /// Returns whether the marker that this process found at its start was a copy, and so can be as old as the disk.
    fn is_restart_marker_copied(&self) -> bool {
        false
    }
    /// Overwrites the first `marker.len()` bytes of the restart marker, and keeps the rest.
    fn write_restart_marker(&self, marker: &[u8]) -> io::Result<()>;
    /// Returns a monotonic time, with which a job limits the duration of its reads.
    fn read_clock(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ORIGIN.elapsed()
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Fills `buffer`, or fails. Needs a mode for reading.
    fn read_at(&self, buffer: &mut [u8], position: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], position: u64) -> io::Result<()>;
    /// Extends the file to `size` with blocks that read as zeros, without writing them.
    /// Fails with [`io::ErrorKind::Unsupported`] if the file system cannot do that.
    fn allocate_space(&self, _size: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Makes the contents and the size durable. After a failure, unflushed writes may be lost for good.
    fn sync_data(&self) -> io::Result<()>;
    fn get_size(&self) -> io::Result<u64>;
    /// Shortens a file that is about to be removed.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Drops a range from the page cache, so that the next read comes from the device.
    fn evict_cache(&self, _position: u64, _length: u64) {}
    /// Starts to read a range into the page cache, and does not wait for it.
    fn prefetch_range(&self, _position: u64, _length: u64) {}
}

/// The handle that jobs share.
pub type SharedFileSystem = Arc<dyn FileSystem>;

pub(crate) fn is_disk_full_error(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The extension of the files with segments and key runs, each of which a repair can replace.
pub(crate) const DATA_FILE_EXTENSION: &str = "data";
/// The size of an encoded restart marker.
pub(crate) const MARKER_BYTES: usize = 40;
/// The size of a marker's file with the history of the disk's starts.
pub(crate) const MARKER_WITH_HISTORY_BYTES: usize = 556;

/// An I/O error, and the operation and file that it concerns.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {name}: {error}")]
struct NamedFileError {
    operation: &'static str,
    name: String,
    error: io::Error,
}

/// Returns `error` with a message that names `operation` and the file `name`.
pub(crate) fn add_file_name(operation: &'static str, name: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), NamedFileError { operation, name: name.to_owned(), error })
}

/// Returns whether the operating system has returned `error` because of the file or its device, and not because the
/// process lacks a resource.
pub(crate) fn is_file_error(error: &io::Error) -> bool {
    use rustix::io::Errno;

    const RESOURCE_ERRORS: [Errno; 6] =
        [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS, Errno::AGAIN, Errno::INTR];
    match error.get_ref().and_then(|inner| inner.downcast_ref::<NamedFileError>()) {
        Some(named) => is_file_error(&named.error),
        None => Errno::from_io_error(error).is_some_and(|errno| !RESOURCE_ERRORS.contains(&errno)),
    }
}
