//! A file of zeros that holds the space in which a trim can be carried out.
//!
//! Freeing space takes space: compaction writes the retained records and a manifest before it deletes anything.
//! `min_free_disk_bytes` keeps that space from this node's appends, and this file keeps it from other programs.

use std::io;

use crate::disk::Disk;
use crate::disk::data_file::WRITE_BYTES;
use crate::disk::pacing::PacedDisk;
use crate::file_system::AlignedBuffer;
use crate::{File, OpenMode, PAGE_BYTES, StorageConfig};

pub(super) const FILE_NAME: &str = crate::disk::RESERVE_FILE_NAME;

/// Returns the space for one step of a compaction, two manifests, and small writes to the WAL and the node file.
pub(super) fn compute_size(config: &StorageConfig, data_bytes: u64, manifest_bytes: u64) -> u64 {
    let step_bytes = data_bytes.min(config.segment_bytes + config.segment_bytes / 4);
    // Rounding keeps the size from changing with every manifest.
    let unit_bytes = config.min_wal_file_bytes.next_multiple_of(PAGE_BYTES as u64);
    (step_bytes + 2 * manifest_bytes + unit_bytes).next_multiple_of(unit_bytes)
}

/// Returns the free space, and a size that the file had at least when that was measured.
pub(super) fn measure_space(disk: &Disk) -> io::Result<(u64, u64)> {
    let get_size = || match disk.file_system.open_file(FILE_NAME, OpenMode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        result => result?.get_size(),
    };
    let earlier_size = get_size()?;
    let available_bytes = disk.file_system.get_available_bytes()?;
    Ok((available_bytes, earlier_size.min(get_size()?)))
}

/// Extends or shortens the file to `size`, a multiple of [`PAGE_BYTES`].
pub(super) async fn resize_file(disk: &PacedDisk, size: u64) -> io::Result<()> {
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

/// Deletes the file, if it exists.
pub(super) fn remove_file(disk: &Disk) -> io::Result<()> {
    match disk.file_system.remove_file(FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
