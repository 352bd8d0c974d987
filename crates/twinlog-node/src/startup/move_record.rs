//! Records beside a mount point that the data directory has moved onto that mount.
//!
//! The move leaves an outdated copy below the mount point. If the store is lost while the disk is not mounted, only this
//! file can tell that copy from the node's data.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use twinlog_witness::DirectoryRecord;
use xxhash_rust::xxh3::xxh3_64;

use super::mount_table::list_mount_points;

/// Returns the files that name the storage of `own` on another mount, each with the path in that file system.
pub(super) fn find_other_mounts(own: &DirectoryRecord) -> Vec<(PathBuf, String)> {
    let read_record = |directory: &Path| {
        let file_path = get_file_path(directory, own);
        let contents = fs::read_to_string(&file_path).ok()?;
        let path = contents.strip_prefix(&format_prefix(own))?.strip_suffix('\n')?;
        (path != own.path_in_file_system).then(|| (file_path, path.to_owned()))
    };
    Path::new(&own.configured_path).ancestors().skip(1).filter_map(read_record).collect()
}

/// Durably replaces the records of other mounts by one of `own`. Needs write access to the parent of the mount point.
pub(super) fn record_move(own: &DirectoryRecord) -> io::Result<()> {
    find_other_mounts(own).into_iter().try_for_each(|(file_path, _)| fs::remove_file(file_path))?;
    let mounts = list_mount_points();
    let mount_point =
        Path::new(&own.configured_path).ancestors().find(|path| mounts.iter().any(|mount| mount.path == *path));
    let Some(directory) = mount_point.and_then(Path::parent) else { return Ok(()) };
    let file_path = get_file_path(directory, own);
    let write_file = || {
        // The directory can be shared, so no existing link is followed.
        fs::remove_file(&file_path).ok();
        let mut file = fs::File::create_new(&file_path)?;
        file.write_all(format!("{}{}\n", format_prefix(own), own.path_in_file_system).as_bytes())?;
        file.sync_all()?;
        fs::File::open(directory)?.sync_all()
    };
    write_file().map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", file_path.display())))
}

fn get_file_path(directory: &Path, own: &DirectoryRecord) -> PathBuf {
    directory.join(format!(".twinlog-{:016x}.mount", xxh3_64(own.configured_path.as_bytes())))
}

fn format_prefix(own: &DirectoryRecord) -> String {
    format!("{:016x} ", own.storage_id.0)
}
