//! The jobs of erasure that examine the data directory.

use std::{collections::BTreeSet, io};

use crate::disk::Disk;
use crate::disk::data_file::Extent;
use crate::disk::manifest::Manifest;
use crate::disk::pacing::PacedDisk;
use crate::file_names::{DATA_EXTENSION, WAL_EXTENSION, parse_file_number};
use crate::{OpenMode, PAGE_BYTES};

/// Deletes the WAL files below `end_number`.
pub(super) async fn delete_wal_files(disk: &PacedDisk, end_number: u64) -> io::Result<()> {
    for (name, _) in disk.file_system.list_files()? {
        if parse_file_number(&name, WAL_EXTENSION).is_some_and(|number| number < end_number) {
            disk.remove_file(&name).await?;
        }
    }
    disk.file_system.sync_directory()
}

/// Returns the data files below `end_file_id` that hold anything besides the extents of `manifest`.
pub(super) async fn find_files_with_unused_bytes(
    disk: &PacedDisk,
    manifest: &Manifest,
    end_file_id: u64,
) -> io::Result<BTreeSet<u64>> {
    let extents: BTreeSet<Extent> = manifest.get_extents().collect();
    let mut file_ids = BTreeSet::new();
    for (name, size) in disk.file_system.list_files()? {
        let file_id = parse_file_number(&name, DATA_EXTENSION);
        let Some(file_id) = file_id.filter(|file_id| *file_id < end_file_id) else { continue };
        let mut used_bytes = 0;
        for extent in extents.range(Extent { file_id, position: 0, length: 0 }..) {
            if extent.file_id != file_id || extent.position > used_bytes {
                break;
            }
            used_bytes = used_bytes.max(extent.position + extent.length);
        }
        if !is_padding(disk, &name, used_bytes, size) {
            file_ids.insert(file_id);
        }
        disk.pace_bytes(PAGE_BYTES as u64).await;
    }
    retain_existing_files(disk, file_ids)
}

/// Returns whether the file has only the zeros of its last page from `position` on. A small extent fits there too.
fn is_padding(disk: &Disk, name: &str, position: u64, size: u64) -> bool {
    let mut page = [0; PAGE_BYTES];
    let Some(rest) = page.get_mut(..size.saturating_sub(position) as usize) else { return false };
    let result = disk.file_system.open_file(name, OpenMode::ReadRandom).and_then(|file| file.read_at(rest, position));
    result.is_ok() && rest.iter().all(|byte| *byte == 0)
}

/// Returns those of `file_ids` that exist, and makes the deletion of all other files durable.
pub(super) fn retain_existing_files(disk: &Disk, file_ids: BTreeSet<u64>) -> io::Result<BTreeSet<u64>> {
    let files = disk.file_system.list_files()?;
    let existing_ids = files.iter().filter_map(|(name, _)| parse_file_number(name, DATA_EXTENSION));
    let remaining_ids = existing_ids.filter(|file_id| file_ids.contains(file_id)).collect();
    disk.file_system.sync_directory().map(|()| remaining_ids)
}
