//! Writes the objects of a `file://` backup.
//!
//! `object_store` flushes a file in one burst. Where a node shares the disk, each of those stalls its commits
//! (`journal/ledger/backup.md`).

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{thread::sleep, time::Duration};

use rustix::fs::{Advice, fadvise};

const UNFINISHED_PREFIX: &str = ".unfinished-";
const STEP_BYTES: usize = 256 << 10;
const STEP_PAUSE: Duration = Duration::from_millis(2);
const MAX_LOCK_DELAY: Duration = Duration::from_secs(60);
const ROOT_DIRECTORY_MODE: u32 = 0o700;
/// Below a directory that the operator has opened to a group, that group can read. Other users never can.
const SUBDIRECTORY_MODE: u32 = 0o770;
const FILE_MODE: u32 = 0o660;

/// The path of a backup no longer names the directory that the process has opened.
#[derive(Debug, thiserror::Error)]
#[error(
    "{path} has become another directory since the start of this process, as after a mount or an unmount. If the process \
     has created a backup in the wrong one, delete its holding cursor"
)]
pub(crate) struct ReplacedDirectoryError {
    path: PathBuf,
}

/// Changes only the directory that it has opened, whatever is later mounted at its path.
pub(super) struct BackupDirectory {
    path: PathBuf,
    handle: File,
}

impl BackupDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), handle: File::open(path)? })
    }

    fn resolve_name(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.handle.as_raw_fd()).into()
    }

    /// Fails with [`ReplacedDirectoryError`] unless the path still names this directory.
    pub fn check_path(&self) -> anyhow::Result<()> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let identities =
            self.path.metadata().and_then(|current| Ok([current, self.handle.metadata()?].map(get_identity)));
        match identities {
            Ok([current, opened]) if current == opened => Ok(()),
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                Err(error.into())
            }
            _ => Err(ReplacedDirectoryError { path: self.path.clone() }.into()),
        }
    }

    /// Writes `name` durably. Returns false if that exists and `replaces` is false. Fails if `is_cancelled` holds after the flush.
    pub fn publish_file(
        &self,
        name: &str,
        contents: &[u8],
        replaces: bool,
        is_cancelled: &dyn Fn() -> bool,
    ) -> io::Result<bool> {
        let is_written = publish_file(&self.resolve_name(name), contents, replaces, is_cancelled)?;
        self.flush_name(name).map(|()| is_written)
    }

    pub fn flush_name(&self, name: &str) -> io::Result<()> {
        flush_ancestors(&self.resolve_name(name), name.split('/').count())
    }

    /// Deletes the unfinished files that no process writes.
    pub fn delete_unfinished_files(&self) -> io::Result<()> {
        let mut directories = vec![self.resolve_name("")];
        while let Some(directory) = directories.pop() {
            // The root of a file system has `lost+found`, which only the user root can read.
            for entry in fs::read_dir(directory).into_iter().flatten() {
                let entry = entry?;
                if entry.file_type()?.is_dir() {
                    directories.push(entry.path());
                } else if entry.file_name().as_encoded_bytes().starts_with(UNFINISHED_PREFIX.as_bytes())
                    && entry.metadata().is_ok_and(|metadata| !may_await_lock(&metadata))
                    && File::options().write(true).open(entry.path()).is_ok_and(|file| file.try_lock().is_ok())
                    && let Err(error) = fs::remove_file(entry.path())
                    && error.kind() != ErrorKind::NotFound
                {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Succeeds also if `name` does not exist.
    pub fn delete_file(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.resolve_name(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

/// Returns whether a process may have created the file and not yet locked it. The parts of a backup start together.
fn may_await_lock(metadata: &fs::Metadata) -> bool {
    let age = metadata.modified().ok().and_then(|time| time.elapsed().ok());
    metadata.len() == 0 && age.is_none_or(|age| age < MAX_LOCK_DELAY)
}

/// Creates `directory`, which only its owner may access, and its missing ancestors durably.
pub(crate) fn create_directories(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    directory.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(ROOT_DIRECTORY_MODE).create(directory)?;
    flush_ancestors(directory, missing_count)
}

/// Flushes the `count` directories above `path`.
fn flush_ancestors(path: &Path, count: usize) -> io::Result<()> {
    path.ancestors().skip(1).take(count).try_for_each(|directory| File::open(directory)?.sync_all())
}

/// Gives `contents` the name `path` once they are durable. Returns false if that exists and `replaces` is false.
fn publish_file(path: &Path, contents: &[u8], replaces: bool, is_cancelled: &dyn Fn() -> bool) -> io::Result<bool> {
    let directory = path.parent().expect("an object is below the backup's directory");
    DirBuilder::new().recursive(true).mode(SUBDIRECTORY_MODE).create(directory)?;
    let create_file = |path: &Path| File::options().write(true).create_new(true).mode(FILE_MODE).open(path);
    let mut file = tempfile::Builder::new().prefix(UNFINISHED_PREFIX).make_in(directory, create_file)?;
    // Without the lock another process can delete the file, which only makes this attempt fail.
    let _ = file.as_file().try_lock();
    for step in contents.chunks(STEP_BYTES) {
        file.write_all(step)?;
        // This starts the write-back of the step.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        sleep(STEP_PAUSE);
    }
    file.as_file().sync_all()?;
    if is_cancelled() {
        return Err(ErrorKind::TimedOut.into());
    }
    match if replaces { file.persist(path) } else { file.persist_noclobber(path) } {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::{BackupStore, StoreOptions};

    #[tokio::test]
    async fn store_never_changes_a_directory_that_has_replaced_its_own() {
        let parent = tempfile::tempdir().unwrap();
        let (path, options) =
            (parent.path().join("backup"), StoreOptions { creates_directory: true, ..Default::default() });
        let store = BackupStore::open(path.to_str().unwrap(), options).unwrap();
        fs::rename(&path, parent.path().join("hidden")).unwrap();
        fs::create_dir(&path).unwrap();
        fs::write(path.join("head.json"), "mounted").unwrap();
        let results = [
            store.create_object("log/1.parquet", "foreign".into()).await.map(drop),
            store.replace_object("head.json", "foreign".into()).await,
            store.read_object("head.json").await.map(drop),
            store.delete_object("head.json").await,
        ];
        for result in results {
            assert!(result.unwrap_err().is::<ReplacedDirectoryError>());
        }
        assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
        assert_eq!(fs::read(path.join("head.json")).unwrap(), b"mounted");
    }

    #[test]
    fn unfinished_file_is_deleted_unless_it_is_being_written() {
        let parent = tempfile::tempdir().unwrap();
        let (directory, stale_path) =
            (BackupDirectory::open(parent.path()).unwrap(), parent.path().join("log/.unfinished-1"));
        assert!(directory.publish_file("log/1.parquet", b"first", false, &|| false).unwrap());
        fs::write(&stale_path, "payments").unwrap();
        let delete_files = || directory.delete_unfinished_files().is_err();
        assert!(directory.publish_file("log/2.parquet", b"second", false, &delete_files).unwrap());
        directory.publish_file("log/2.parquet", b"cancelled", true, &|| true).unwrap_err();
        assert_eq!(fs::read(parent.path().join("log/2.parquet")).unwrap(), b"second");
        assert_eq!(fs::read_dir(parent.path().join("log")).unwrap().count(), 2);
    }

    #[test]
    fn other_users_cannot_read_a_backup() {
        let parent = tempfile::tempdir().unwrap();
        let get_mode = |name: &str| parent.path().join(name).metadata().unwrap().permissions().mode() & 0o777;
        let directory = parent.path().join("backups/ledger");
        create_directories(&directory).unwrap();
        assert_eq!(get_mode("backups/ledger"), 0o700);

        fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
        create_directories(&directory).unwrap();
        assert!(publish_file(&directory.join("records/0.parquet"), b"payments", false, &|| false).unwrap());
        assert_eq!(get_mode("backups/ledger"), 0o755);
        for name in ["backups/ledger/records", "backups/ledger/records/0.parquet"] {
            assert_eq!(get_mode(name) & 0o007, 0, "{name}");
        }
    }
}
