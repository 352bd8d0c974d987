//! A file of zeros that holds the space in which a trim can be carried out.
//!
//! Freeing space takes space: compaction writes the retained records and a manifest before it deletes anything.
//! `min_free_disk_bytes` keeps that space from this node's appends, and this file keeps it from other programs.

use std::io;

use super::Disk;
use super::data_file::WRITE_BYTES;
use super::pacing::PacedDisk;
use crate::file_system::{AlignedBuffer, is_disk_full_error};
use crate::{File, FileSystem, OpenMode, PAGE_BYTES, StorageConfig};

pub(crate) const FILE_NAME: &str = "reserve";

/// Returns the space for two manifests, and for small writes to the WAL and the node file.
pub(crate) fn compute_metadata_bytes(config: &StorageConfig, manifest_bytes: u64) -> u64 {
    2 * manifest_bytes + get_unit_bytes(config)
}

/// Returns the space for the metadata, for logging a trim, and for one step of a compaction of `data_bytes`.
pub(crate) fn compute_size(config: &StorageConfig, data_bytes: u64, manifest_bytes: u64) -> u64 {
    let step_bytes = data_bytes.min(config.segment_bytes + config.segment_bytes / 4);
    let unit_bytes = get_unit_bytes(config);
    // Seals take up to two units in each copy of the WAL. Rounding keeps the size from changing with every manifest.
    (compute_metadata_bytes(config, manifest_bytes) + 6 * unit_bytes + step_bytes).next_multiple_of(unit_bytes)
}

fn get_unit_bytes(config: &StorageConfig) -> u64 {
    config.min_wal_file_bytes.next_multiple_of(PAGE_BYTES as u64)
}

/// Returns the free space, and a size that the file had at least when that was measured.
pub(crate) fn measure_space(disk: &Disk) -> io::Result<(u64, u64)> {
    let get_size = || match disk.file_system.open_file(FILE_NAME, OpenMode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        result => result?.get_size(),
    };
    let earlier_size = get_size()?;
    let available_bytes = disk.file_system.get_available_bytes()?;
    Ok((available_bytes, earlier_size.min(get_size()?)))
}

/// Extends or shortens the file to `size`, a multiple of [`PAGE_BYTES`].
pub(crate) async fn resize_file(disk: &PacedDisk, size: u64) -> io::Result<()> {
    let file = match disk.file_system.open_file(FILE_NAME, OpenMode::Write) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            disk.file_system.open_file(FILE_NAME, OpenMode::Create)?
        }
        result => result?,
    };
    let old_size = file.get_size()?;
    if old_size >= size {
        return file.truncate(size);
    }
    // Writing the zeros would delay WAL flushes.
    match file.allocate_space(size) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => write_zeros(disk, &*file, old_size, size).await?,
        result => result?,
    }
    file.sync_data()
}

async fn write_zeros(disk: &PacedDisk, file: &dyn File, old_size: u64, size: u64) -> io::Result<()> {
    let mut buffer = AlignedBuffer::new_at(old_size - old_size % PAGE_BYTES as u64);
    let zeros = vec![0; WRITE_BYTES.min(size as usize)];
    while buffer.get_end_position() < size {
        let byte_count = (size - buffer.get_end_position()).min(zeros.len() as u64);
        disk.pace_bytes(byte_count).await;
        buffer.append_bytes(&zeros[..byte_count as usize]);
        buffer.write_whole_pages(file)?;
    }
    Ok(())
}

/// Runs `write`, without which the node cannot start, and shortens the file for as long as it lacks space.
pub(crate) fn write_with_reserve<T>(
    file_system: &dyn FileSystem,
    mut write: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut byte_count = PAGE_BYTES as u64;
    loop {
        let result = write();
        if !result.as_ref().is_err_and(is_disk_full_error)
            || file_system.list_files()?.iter().all(|(name, _)| name != FILE_NAME)
        {
            return result;
        }
        shrink_file(file_system, byte_count)?;
        byte_count *= 2;
    }
}

/// Frees at least `byte_count` bytes of the file, or deletes it.
pub(crate) fn shrink_file(file_system: &dyn FileSystem, byte_count: u64) -> io::Result<()> {
    let file = match file_system.open_file(FILE_NAME, OpenMode::Write) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    match file.get_size()?.saturating_sub(byte_count.next_multiple_of(PAGE_BYTES as u64)) {
        size @ 1.. if file_system.frees_partial_extents() => file.truncate(size),
        _ => file_system.remove_file(FILE_NAME),
    }
}
