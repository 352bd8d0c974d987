//! Locates a directory among the mounts of this process.

use std::{
    collections::BTreeSet,
    fs, io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use rustix::fs::{Mode, OFlags};

const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";
const ESCAPES: [(&str, &str); 4] = [("\\", r"\134"), (" ", r"\040"), ("\t", r"\011"), ("\n", r"\012")];
/// No path of the mount table contains this, because its spaces are escaped.
const HIDDEN_COUNT_PREFIX: &str = " (hidden file systems: ";

/// A line of the mount table whose mount point is an ancestor of the directory. The table also lists mounts that a
/// later one hides.
struct Mount<'a> {
    mount_id: &'a str,
    device: &'a str,
    /// The path that the directory has, or would have, from the root of this mount's file system.
    path_in_file_system: PathBuf,
}

/// Returns the path of `directory`, which need not exist yet, from the root of its file system. Bind mounts, such as
/// those of systemd or a container, do not change it. If the directory hides the same path of other file systems, their
/// number follows, since a disk that is mounted over another has not replaced it.
pub(crate) fn find_path_in_file_system(directory: &Path) -> io::Result<String> {
    let directory = std::path::absolute(directory)?;
    let existing_parent = directory.ancestors().find(|path| path.exists()).unwrap_or(&directory);
    let mut resolved_path = existing_parent.canonicalize()?;
    let mount_id = read_mount_id(&resolved_path)?;
    resolved_path.extend(directory.components().skip(existing_parent.components().count()));
    Ok(look_up_path(&read_proc_file(MOUNT_TABLE_PATH)?, &mount_id, &resolved_path.to_string_lossy()))
}

/// Returns whether a result of [`find_path_in_file_system`] fits several mounted file systems.
pub(crate) fn is_path_ambiguous(path_in_file_system: &str) -> bool {
    path_in_file_system.contains(HIDDEN_COUNT_PREFIX)
}

pub(crate) struct MountPoint {
    pub path: PathBuf,
    /// The directory of the file system that is mounted at `path`.
    pub root: PathBuf,
    /// `MAJOR:MINOR`.
    pub device: String,
    pub file_system_type: String,
}

/// Returns nothing if the mount table is unreadable.
pub(crate) fn list_mount_points() -> Vec<MountPoint> {
    let parse_line = |line: &str| {
        let [_, _, device, root, path, ..] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
        let file_system_type = line.split_once(" - ")?.1.split(' ').next()?.to_owned();
        let [root, path] = [root, path].map(|path| {
            ESCAPES.iter().rfold(path.to_owned(), |path, (character, escape)| path.replace(escape, character))
        });
        Some(MountPoint { path: path.into(), root: root.into(), device: device.into(), file_system_type })
    };
    read_proc_file(MOUNT_TABLE_PATH).unwrap_or_default().lines().filter_map(parse_line).collect()
}

/// Returns the ID of the mount through which the kernel reaches `directory`. `statx` has it only since Linux 5.8.
fn read_mount_id(directory: &Path) -> io::Result<String> {
    // `DIRECTORY` triggers an automount.
    let descriptor = rustix::fs::open(directory, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let info_path = format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd());
    let info = read_proc_file(&info_path)?;
    let mount_id = info.lines().find_map(|line| line.strip_prefix("mnt_id:"));
    Ok(mount_id.ok_or_else(|| io::Error::other(format!("{info_path} has no mnt_id")))?.trim().to_owned())
}

fn read_proc_file(path: &str) -> io::Result<String> {
    match fs::read(path) {
        Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into_owned()),
        Err(error) => {
            Err(io::Error::other(format!("cannot read {path}, which shows whether the disk is mounted: {error}")))
        }
    }
}

/// `mount_id` is the mount through which the kernel reaches `path`.
fn look_up_path(mount_table: &str, mount_id: &str, path: &str) -> String {
    let path = ESCAPES.iter().fold(path.to_owned(), |path, (character, escape)| path.replace(character, escape));
    // An automounted disk always hides its trigger, which holds no data.
    let data_mount_lines = mount_table.lines().filter(|line| !line.contains(" - autofs "));
    let mounts: Vec<_> = data_mount_lines.filter_map(|line| parse_mount(line, Path::new(&path))).collect();
    // After a `chroot`, the table omits the mount of the root directory.
    let Some(visible) = mounts.iter().find(|mount| mount.mount_id == mount_id) else { return path };
    let hidden_devices: BTreeSet<_> = (mounts.iter())
        .filter(|mount| mount.device != visible.device && mount.path_in_file_system == visible.path_in_file_system)
        .map(|mount| mount.device)
        .collect();
    match hidden_devices.len() {
        0 => visible.path_in_file_system.display().to_string(),
        device_count => format!("{}{HIDDEN_COUNT_PREFIX}{device_count})", visible.path_in_file_system.display()),
    }
}

/// Returns `None` unless the mount point is an ancestor of `path`.
fn parse_mount<'a>(line: &'a str, path: &Path) -> Option<Mount<'a>> {
    let [mount_id, _parent_id, device, root, mount_point, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    let path_in_file_system = Path::new(root).iter().chain(path.strip_prefix(mount_point).ok()?).collect();
    Some(Mount { mount_id, device, path_in_file_system })
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOT: &str = "21 1 8:1 / / rw - ext4 /dev/sda1 rw";
    const DISK: &str = "30 21 8:16 / /var/my\\040data/node rw - xfs /dev/sdb rw";

    fn look_up_node_directory(mounts: &[&str], mount_id: &str) -> String {
        look_up_path(&format!("{}\n{ROOT}\n", mounts.join("\n")), mount_id, "/var/my data/node")
    }

    #[test]
    fn only_the_mount_of_a_disk_changes_the_path() {
        let cases = [
            ("", "21", "/var/my\\040data/node"),
            ("30 21 8:1 /var/my\\040data /var/my\\040data rw - ext4 /dev/sda1 rw", "30", "/var/my\\040data/node"),
            ("30 21 8:16 / /var/my rw - xfs /dev/sdb rw", "21", "/var/my\\040data/node"),
            ("30 21 8:16 / /var/my\\040data rw - xfs /dev/sdb rw", "30", "/node"),
            (DISK, "30", "/"),
        ];
        for (mount, mount_id, expected) in cases {
            assert_eq!(look_up_node_directory(&[mount], mount_id), expected);
        }
        let trigger = "29 21 0:40 / /var/my\\040data/node rw - autofs systemd-1 rw";
        assert_eq!(look_up_node_directory(&[trigger, DISK], "30"), "/");
        let bind_mount = "31 30 8:16 / /var/my\\040data/node rw - xfs /dev/sdb rw";
        assert_eq!(look_up_node_directory(&[DISK, bind_mount], "31"), "/");
    }

    #[test]
    fn mount_that_hides_the_disk_changes_the_path() {
        let cases = [
            ("31 21 8:32 / /var rw - xfs /dev/sdc rw", "/my\\040data/node"),
            ("31 21 8:1 /var /var rw - ext4 /dev/sda1 rw", "/var/my\\040data/node"),
            ("31 30 8:32 / /var/my\\040data/node rw - xfs /dev/sdc rw", "/ (hidden file systems: 1)"),
        ];
        for (mount, expected) in cases {
            assert_eq!(look_up_node_directory(&[DISK, mount], "31"), expected);
        }
    }

    #[test]
    fn kernel_reports_the_mount_of_a_directory_that_does_not_exist_yet() {
        assert_eq!(find_path_in_file_system(Path::new("/proc/tty/absent")).unwrap(), "/tty/absent");
    }
}
