//! Opens the data directory with its restart marker, and connects injected disk faults.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::sync::watch;
use twinlog_net::fault::FaultFile;
use twinlog_storage::{DiskFaults, FaultyFileSystem, OpenOptions, RealFileSystem, Recovery, SharedFileSystem, Storage};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    NodeConfig, NodeError,
    data_directory::check_directory_owner,
    old_disk_flag::apply_old_disk_flag,
    watched_file_system::{DiskActivity, WatchedFileSystem},
};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";

/// Locks and recovers the data directory, or formats it. Blocks on I/O.
pub(crate) fn open_storage(
    config: &NodeConfig,
    options: OpenOptions,
    disk_faults: Option<Arc<DiskFaults>>,
    activity: Arc<DiskActivity>,
) -> Result<(Storage, Recovery), NodeError> {
    let marker_path = resolve_marker_path(config)?;
    check_directory_owner(&config.data_dir)?;
    let mut file_system: SharedFileSystem = Arc::new(RealFileSystem::open(&config.data_dir, &marker_path)?);
    if !is_memory_backed(&marker_path) {
        tracing::warn!(
            marker_file = %marker_path.display(),
            "the restart marker is not on tmpfs, so a machine restored from a snapshot is not detected as old"
        );
    }
    if let Some(disk_faults) = disk_faults.filter(|_| twinlog_net::FaultInjector::IS_AVAILABLE) {
        file_system = Arc::new(FaultyFileSystem::new(file_system, disk_faults));
    }
    let file_system = Arc::new(WatchedFileSystem::new(file_system, activity));
    let boot_id = options.boot_id;
    let mut storage_config = config.storage.create_storage_config();
    storage_config.skips_unreadable_wal_pages = config.is_old_disk;
    let (storage, mut recovery) = Storage::open(file_system, storage_config, options)?;
    apply_old_disk_flag(config, boot_id, &storage, &mut recovery)?;
    Ok((storage, recovery))
}

/// Returns the absolute form of `path`, without following links.
pub(crate) fn resolve_path(path: &Path) -> Result<PathBuf, NodeError> {
    let result = std::path::absolute(path).map(|path| path.components().collect());
    result.map_err(|error| NodeError::InvalidConfig(format!("path {path:?}: {error}")))
}

pub(crate) fn resolve_marker_path(config: &NodeConfig) -> Result<PathBuf, NodeError> {
    let data_directory = resolve_path(&config.data_dir)?;
    let Some(marker_file) = &config.marker_file else {
        let directory = Some(PathBuf::from(SHARED_MEMORY_DIRECTORY)).filter(|directory| directory.is_dir());
        let file_name = format!("twinlog-{:016x}.marker", xxh3_64(data_directory.as_os_str().as_bytes()));
        return Ok(directory.unwrap_or_else(std::env::temp_dir).join(file_name));
    };
    let marker_path = resolve_path(marker_file)?;
    if marker_path.starts_with(&data_directory) {
        return Err(NodeError::InvalidConfig(format!(
            "marker_file {} must be outside data_dir {}, or a restored copy would bring its own marker",
            marker_path.display(),
            data_directory.display()
        )));
    }
    Ok(marker_path)
}

#[cfg(target_os = "linux")]
fn is_memory_backed(path: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(path).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_memory_backed(_path: &Path) -> bool {
    false
}

/// Applies the disk faults of the current fault file, and returns a future that applies those of each later one.
pub(crate) fn follow_disk_faults(
    mut fault_file: watch::Receiver<FaultFile>,
    disk_faults: Arc<DiskFaults>,
) -> impl Future<Output = ()> {
    let mut failed_flush_count = fault_file.borrow().disk.failed_flush_count;
    let mut apply_faults = move |file: &FaultFile| {
        disk_faults.set_flush_delay(Duration::from_millis(file.disk.flush_delay_ms.into()));
        disk_faults.set_data_file_delay(Duration::from_millis(file.disk.data_file_delay_ms.into()));
        disk_faults.set_full(file.disk.full);
        if file.disk.failed_flush_count > failed_flush_count {
            disk_faults.fail_next_wal_flush();
        } else if file.disk.failed_flush_count < failed_flush_count {
            disk_faults.cancel_wal_flush_failure();
        }
        failed_flush_count = file.disk.failed_flush_count;
    };
    apply_faults(&fault_file.borrow_and_update());
    async move {
        while fault_file.changed().await.is_ok() {
            apply_faults(&fault_file.borrow_and_update());
        }
    }
}
