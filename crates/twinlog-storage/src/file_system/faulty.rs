//! Injects faults into another file system.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use super::{File, FileSystem, OpenMode, SharedFileSystem};

/// The switches of a [`FaultyFileSystem`]. Any thread can change them at any time.
#[derive(Debug, Default)]
pub struct DiskFaults {
    flush_delay_us: AtomicU64,
    data_file_delay_us: AtomicU64,
    is_full: AtomicBool,
    fails_next_wal_flush: AtomicBool,
}

impl DiskFaults {
    /// Makes every flush take `delay` longer. A change also applies to flushes in progress.
    pub fn set_flush_delay(&self, delay: Duration) {
        self.flush_delay_us.store(u64::try_from(delay.as_micros()).unwrap_or(u64::MAX), Relaxed);
    }

    /// Makes every read and write of a data file take `delay` longer, and leaves the WAL alone.
    pub fn set_data_file_delay(&self, delay: Duration) {
        self.data_file_delay_us.store(u64::try_from(delay.as_micros()).unwrap_or(u64::MAX), Relaxed);
    }

    /// While `is_full` holds, creating or extending a file fails with `ENOSPC`.
    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// Discards the next write to the WAL and fails its flush with `EIO`. Later calls succeed.
    pub fn fail_next_wal_flush(&self) {
        self.fails_next_wal_flush.store(true, Relaxed);
    }

    /// Undoes [`Self::fail_next_wal_flush`], unless the flush has failed already.
    pub fn cancel_wal_flush_failure(&self) {
        self.fails_next_wal_flush.store(false, Relaxed);
    }
}

/// Blocks for `delay_us`, and follows its changes meanwhile.
fn wait_for_delay(delay_us: &AtomicU64) {
    const POLL_INTERVAL: Duration = Duration::from_millis(10);
    let start = Instant::now();
    while let Some(remaining) = Duration::from_micros(delay_us.load(Relaxed))
        .checked_sub(start.elapsed())
        .filter(|remaining| !remaining.is_zero())
    {
        std::thread::sleep(remaining.min(POLL_INTERVAL));
    }
}

/// Wraps a file system and applies the current [`DiskFaults`] to it.
pub struct FaultyFileSystem {
    inner: SharedFileSystem,
    faults: Arc<DiskFaults>,
}

impl FaultyFileSystem {
    pub fn new(inner: SharedFileSystem, faults: Arc<DiskFaults>) -> Self {
        Self { inner, faults }
    }
}

impl FileSystem for FaultyFileSystem {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        if mode.is_creating() && self.faults.is_full.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(Box::new(FaultyFile {
            inner: self.inner.open_file(name, mode)?,
            faults: self.faults.clone(),
            // Only the WAL overwrites existing files.
            is_wal: mode == OpenMode::Write,
            is_data_file: name.ends_with(super::DATA_FILE_EXTENSION),
            has_discarded_write: AtomicBool::new(false),
        }))
    }

    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        wait_for_delay(&self.faults.flush_delay_us);
        self.inner.sync_directory()
    }

    fn frees_partial_extents(&self) -> bool {
        self.inner.frees_partial_extents()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        if self.faults.is_full.load(Relaxed) { Ok(0) } else { self.inner.get_available_bytes() }
    }

    fn read_clock(&self) -> Duration {
        self.inner.read_clock()
    }

    fn read_restart_marker(&self) -> io::Result<Vec<u8>> {
        self.inner.read_restart_marker()
    }

    fn is_restart_marker_copied(&self) -> bool {
        self.inner.is_restart_marker_copied()
    }

    fn write_restart_marker(&self, marker: &[u8]) -> io::Result<()> {
        self.inner.write_restart_marker(marker)
    }
}

struct FaultyFile {
    inner: Box<dyn File>,
    faults: Arc<DiskFaults>,
    is_wal: bool,
    is_data_file: bool,
    has_discarded_write: AtomicBool,
}

impl FaultyFile {
    fn delay_data_file_access(&self) {
        if self.is_data_file {
            wait_for_delay(&self.faults.data_file_delay_us);
        }
    }
}

impl File for FaultyFile {
    fn read_at(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        self.delay_data_file_access();
        self.inner.read_at(buffer, position)
    }

    fn write_at(&self, bytes: &[u8], position: u64) -> io::Result<()> {
        self.delay_data_file_access();
        if self.faults.is_full.load(Relaxed) && position + bytes.len() as u64 > self.inner.get_size()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.is_wal && self.faults.fails_next_wal_flush.swap(false, Relaxed) {
            self.has_discarded_write.store(true, Relaxed);
            return Ok(());
        }
        self.inner.write_at(bytes, position)
    }

    fn allocate_space(&self, size: u64) -> io::Result<()> {
        if self.faults.is_full.load(Relaxed) && size > self.inner.get_size()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.allocate_space(size)
    }

    fn sync_data(&self) -> io::Result<()> {
        wait_for_delay(&self.faults.flush_delay_us);
        if self.has_discarded_write.swap(false, Relaxed) {
            return Err(rustix::io::Errno::IO.into());
        }
        self.inner.sync_data()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn get_size(&self) -> io::Result<u64> {
        self.inner.get_size()
    }

    fn prefetch_range(&self, position: u64, length: u64) {
        self.inner.prefetch_range(position, length);
    }

    fn evict_cache(&self, position: u64, length: u64) {
        self.inner.evict_cache(position, length);
    }
}
