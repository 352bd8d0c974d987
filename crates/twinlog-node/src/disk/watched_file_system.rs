//! Measures how long the operations of another file system take, so that a disk that hangs is noticed.
//!
//! The duration of a job would not show that: a paced job can take minutes on a healthy disk.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use twinlog_storage::{File, FileSystem, OpenMode, SharedFileSystem};

/// The file operations that are in progress, on any thread.
#[derive(Debug, Default)]
pub(crate) struct DiskActivity {
    start_times: Mutex<Vec<Instant>>,
}

impl DiskActivity {
    /// Returns the time that the oldest operation in progress has taken so far.
    pub fn get_stall_duration(&self) -> Duration {
        self.lock_start_times().iter().min().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        self.lock_start_times().push(start_time);
        let result = operation();
        let mut start_times = self.lock_start_times();
        if let Some(index) = start_times.iter().position(|time| *time == start_time) {
            start_times.swap_remove(index);
        }
        result
    }

    fn lock_start_times(&self) -> MutexGuard<'_, Vec<Instant>> {
        self.start_times.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Wraps a file system and records its operations in a [`DiskActivity`].
pub(crate) struct WatchedFileSystem {
    inner: SharedFileSystem,
    activity: Arc<DiskActivity>,
}

impl WatchedFileSystem {
    pub fn new(inner: SharedFileSystem, activity: Arc<DiskActivity>) -> Self {
        Self { inner, activity }
    }
}

impl FileSystem for WatchedFileSystem {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let inner = self.activity.run_operation(|| self.inner.open_file(name, mode))?;
        Ok(Box::new(WatchedFile { inner, activity: self.activity.clone() }))
    }

    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.activity.run_operation(|| self.inner.list_files())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.sync_directory())
    }

    fn frees_partial_extents(&self) -> bool {
        self.inner.frees_partial_extents()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.activity.run_operation(|| self.inner.get_available_bytes())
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

struct WatchedFile {
    inner: Box<dyn File>,
    activity: Arc<DiskActivity>,
}

impl File for WatchedFile {
    fn read_at(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.read_at(buffer, position))
    }

    fn write_at(&self, bytes: &[u8], position: u64) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.write_at(bytes, position))
    }

    fn allocate_space(&self, size: u64) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.allocate_space(size))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.sync_data())
    }

    fn get_size(&self) -> io::Result<u64> {
        self.activity.run_operation(|| self.inner.get_size())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.activity.run_operation(|| self.inner.truncate(size))
    }

    fn prefetch_range(&self, position: u64, length: u64) {
        self.activity.run_operation(|| self.inner.prefetch_range(position, length));
    }

    fn evict_cache(&self, position: u64, length: u64) {
        self.activity.run_operation(|| self.inner.evict_cache(position, length));
    }
}
