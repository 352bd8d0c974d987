//! Records outside the data directory that it has moved to another mount.
//!
//! The move leaves an outdated copy below the mount point, or on the former disk. If the store is lost while the mounts
//! show that copy, only this file can tell it from the node's data.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use twinlog_consensus::RollbackGuard;
use twinlog_witness::DirectoryRecord;
use xxhash_rust::xxh3::xxh3_64;

use crate::mount_table::list_mount_points;

/// A file that names the storage of this directory on another mount.
pub(super) struct OtherMount {
    file_path: PathBuf,
    pub path_in_file_system: String,
    /// This directory has confirmed a record (R17) since that move, so it is not the copy that the move has left.
    pub is_outdated: bool,
}

/// `guard` has the state of R17 with which the directory `own` has started.
pub(super) fn find_other_mounts(own: &DirectoryRecord, guard: &RollbackGuard) -> Vec<OtherMount> {
    let read_record = |directory: &Path| {
        let file_path = get_file_path(directory, own);
        let contents = fs::read_to_string(&file_path).ok()?;
        let mut fields = contents.strip_suffix('\n')?.splitn(4, ' ');
        let mut parse_number = || u64::from_str_radix(fields.next()?, 16).ok();
        let [storage_id, store_id, counter] = [parse_number()?, parse_number()?, parse_number()?];
        let path = fields.next().filter(|path| storage_id == own.storage_id.0 && *path != own.path_in_file_system)?;
        let is_outdated = store_id == guard.get_key().store_id.0 && counter < guard.get_confirmed_counter();
        Some(OtherMount { file_path, path_in_file_system: path.to_owned(), is_outdated })
    };
    Path::new(&own.configured_path).ancestors().skip(1).filter_map(read_record).collect()
}

/// Durably replaces the records of other mounts by one of `own`. It is written to the parent of the mount point, which
/// stays visible without this mount, and to that of the directory, which stays visible under a mount on the directory.
pub(super) fn record_move(own: &DirectoryRecord, guard: &RollbackGuard) -> io::Result<()> {
    let (own_path, mounts) = (Path::new(&own.configured_path), list_mount_points());
    let mount_point = own_path.ancestors().find(|path| mounts.iter().any(|mount| mount.path == *path));
    let (store_id, counter) = (guard.get_key().store_id.0, guard.get_confirmed_counter());
    let contents = format!("{:016x} {store_id:016x} {counter:x} {}\n", own.storage_id.0, own.path_in_file_system);
    let write_file = |directory: &Path| {
        let file_path = get_file_path(directory, own);
        // The directory can be shared, so no existing link is followed.
        fs::remove_file(&file_path).ok();
        let mut file = fs::File::create_new(&file_path)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        fs::File::open(directory)?.sync_all()
    };
    let mut result = find_other_mounts(own, guard).into_iter().try_for_each(|other| fs::remove_file(other.file_path));
    for directory in [mount_point.and_then(Path::parent), own_path.parent()].into_iter().flatten() {
        let describe_error =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", directory.display()));
        result = write_file(directory).map_err(describe_error).and(result);
    }
    result
}

fn get_file_path(directory: &Path, own: &DirectoryRecord) -> PathBuf {
    directory.join(format!(".twinlog-{:016x}.mount", xxh3_64(own.configured_path.as_bytes())))
}
