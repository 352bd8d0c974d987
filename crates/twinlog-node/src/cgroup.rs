//! Reads `memory.high` of this process's cgroups, which `sysinfo` ignores.

use std::{fs, path::Path};

use crate::mount_table::{MountPoint, list_mount_points};

/// Returns the memory above which the kernel throttles this process, if any of its cgroups has such a limit.
pub(crate) fn read_throttling_limit() -> Option<u64> {
    find_lowest_limit(&fs::read_to_string("/proc/self/cgroup").ok()?, &list_mount_points())
}

/// `cgroup_table` is the text of `/proc/self/cgroup`. Only version 2 of cgroups has `memory.high`.
fn find_lowest_limit(cgroup_table: &str, mount_points: &[MountPoint]) -> Option<u64> {
    let cgroup_path = Path::new(cgroup_table.lines().find_map(|line| line.strip_prefix("0::"))?);
    let mounts = mount_points.iter().filter(|mount| mount.file_system_type == "cgroup2");
    let directories = mounts.flat_map(|mount| {
        cgroup_path.ancestors().filter_map(|path| Some(mount.path.join(path.strip_prefix(&mount.root).ok()?)))
    });
    // Without a limit, the file has the text `max`.
    directories.filter_map(|path| fs::read_to_string(path.join("memory.high")).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_the_cgroup_and_its_ancestors_counts() {
        let directory = tempfile::tempdir().unwrap();
        for (path, limit) in [("slice", "2000"), ("slice/a", "max"), ("slice/b", "1000"), ("other", "max")] {
            fs::create_dir(directory.path().join(path)).unwrap();
            fs::write(directory.path().join(path).join("memory.high"), format!("{limit}\n")).unwrap();
        }
        // A container without a cgroup namespace mounts only a part of the hierarchy.
        for (root, cgroup_table, expected_limit) in [
            ("/", "0::/slice/a\n", Some(2000)),
            ("/", "1:name=systemd:/other\n0::/slice/b\n", Some(1000)),
            ("/", "0::/other\n", None),
            ("/", "4:memory:/slice/b\n", None),
            ("/pod", "0::/pod/slice/b\n", Some(1000)),
        ] {
            let (path, file_system_type) = (directory.path().into(), "cgroup2".into());
            let mount = MountPoint { path, root: root.into(), device: String::new(), file_system_type };
            assert_eq!(find_lowest_limit(cgroup_table, &[mount]), expected_limit, "{cgroup_table}");
        }
    }
}
