//! Tells which nodes share their free disk space.

use std::path::Path;
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Differs between machines and boots, but not between the containers of one machine.
pub(crate) const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Returns a number that is equal for the directories on one file system of one machine, or 0 if that is unknown.
pub(crate) fn compute_file_system_id(directory: &Path) -> u64 {
    let compute_id =
        || Ok::<_, io::Error>(xxh3_64_with_seed(&fs::read(BOOT_ID_PATH)?, rustix::fs::stat(directory)?.st_dev));
    compute_id().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_directories_on_one_file_system_have_the_same_id() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let ids = directories.each_ref().map(|directory| compute_file_system_id(directory.path()));
        assert!(ids[0] != 0 && ids[0] == ids[1], "{ids:?}");
        assert_ne!(compute_file_system_id(Path::new("/proc")), ids[0]);
    }
}
