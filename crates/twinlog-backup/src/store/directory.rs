//! Writes the objects of a `file://` backup.
//!
//! `object_store` flushes a file in one burst. Where a node shares the disk, each of those stalls its commits
//! (`journal/ledger/backup.md`).

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::{path::Path, thread::sleep, time::Duration};

use rustix::fs::{Advice, fadvise};

const STEP_BYTES: usize = 256 << 10;
const STEP_PAUSE: Duration = Duration::from_millis(2);
const ROOT_DIRECTORY_MODE: u32 = 0o700;
/// Below a directory that the operator has opened to a group, that group can read. Other users never can.
const SUBDIRECTORY_MODE: u32 = 0o770;
const FILE_MODE: u32 = 0o660;

/// Creates `directory`, which only its owner may access, and its missing ancestors durably.
pub(crate) fn create_directories(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    directory.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(ROOT_DIRECTORY_MODE).create(directory)?;
    flush_ancestors(directory, missing_count)
}

/// Flushes the `count` directories above `path`.
pub(crate) fn flush_ancestors(path: &Path, count: usize) -> io::Result<()> {
    path.ancestors().skip(1).take(count).try_for_each(|directory| File::open(directory)?.sync_all())
}

/// Gives `contents` the name `path` once they are durable. Returns false if that exists and `replaces` is false.
pub(crate) fn publish_file(path: &Path, contents: &[u8], replaces: bool) -> io::Result<bool> {
    let directory = path.parent().expect("an object is below the backup's directory");
    DirBuilder::new().recursive(true).mode(SUBDIRECTORY_MODE).create(directory)?;
    let create_file = |path: &Path| File::options().write(true).create_new(true).mode(FILE_MODE).open(path);
    let mut file = tempfile::Builder::new().prefix(".unfinished-").make_in(directory, create_file)?;
    for step in contents.chunks(STEP_BYTES) {
        file.write_all(step)?;
        // This starts the write-back of the step.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        sleep(STEP_PAUSE);
    }
    file.as_file().sync_all()?;
    match if replaces { file.persist(path) } else { file.persist_noclobber(path) } {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn other_users_cannot_read_a_backup() {
        let parent = tempfile::tempdir().unwrap();
        let get_mode = |name: &str| parent.path().join(name).metadata().unwrap().permissions().mode() & 0o777;
        let directory = parent.path().join("backups/ledger");
        create_directories(&directory).unwrap();
        assert_eq!(get_mode("backups/ledger"), 0o700);

        fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
        create_directories(&directory).unwrap();
        assert!(publish_file(&directory.join("records/0.parquet"), b"payments", false).unwrap());
        assert_eq!(get_mode("backups/ledger"), 0o755);
        for name in ["backups/ledger/records", "backups/ledger/records/0.parquet"] {
            assert_eq!(get_mode(name) & 0o007, 0, "{name}");
        }
    }
}
