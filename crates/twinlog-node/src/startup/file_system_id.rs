//! Identifies the file system of a directory, and finds out whether this machine still has a recorded one.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use crate::mount_table::list_mount_points;

/// Has a link for each attached device with a file system, also for one that is not mounted.
const UUID_DIRECTORY: &str = "/dev/disk/by-uuid";
const UUID_PREFIX: &str = "UUID=";

/// Returns `UUID=VALUE`, or without such a link `TYPE:FSID`. The result is empty if the file system has neither.
pub(super) fn find_file_system_id(directory: &Path) -> String {
    let Ok(device) = fs::metadata(directory).map(|status| status.dev()) else { return String::new() };
    let mut links = fs::read_dir(UUID_DIRECTORY).into_iter().flatten().flatten();
    if let Some(link) = links.find(|link| fs::metadata(link.path()).is_ok_and(|status| status.rdev() == device)) {
        return format!("{UUID_PREFIX}{}", link.file_name().display());
    }
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mount = list_mount_points().into_iter().find(|mount| mount.device == device);
    mount.and_then(|mount| format_id(&mount.file_system_type, directory)).unwrap_or_default()
}

/// Returns whether the file system `id` is attached to this machine, or mounted at any path.
pub(super) fn is_file_system_present(id: &str) -> bool {
    if let Some(uuid) = id.strip_prefix(UUID_PREFIX) {
        return Path::new(UUID_DIRECTORY).join(uuid).exists();
    }
    let Some((file_system_type, _)) = id.split_once(':') else { return false };
    // A call on a mount of another type, such as NFS, could block.
    (list_mount_points().iter())
        .filter(|mount| mount.file_system_type == file_system_type)
        .any(|mount| format_id(file_system_type, &mount.path).as_deref() == Some(id))
}

fn format_id(file_system_type: &str, path: &Path) -> Option<String> {
    let id = rustix::fs::statvfs(path).ok()?.f_fsid;
    (id != 0).then(|| format!("{file_system_type}:{id:016x}"))
}
