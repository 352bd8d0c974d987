//! An output file that has its final name only when it is complete and durable.

use std::fs::{File, Metadata, Permissions, TryLockError};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tempfile::TempPath;

use crate::output::OUTPUT_BUFFER_BYTES;

const OWNER_WRITE_BIT: u32 = 0o200;

/// The file `PATH.partial`, which is locked against other processes, and deleted unless it is finished.
pub struct OutputFile {
    /// Declared before `file`, so that the path is deleted while the lock is held.
    partial_path: TempPath,
    file: File,
    path: PathBuf,
    may_replace: bool,
}

impl OutputFile {
    /// Fails if `path` exists, unless `may_replace` is set.
    pub fn create(path: &Path, may_replace: bool) -> anyhow::Result<Self> {
        if path.exists() {
            ensure!(path.is_file(), "--output {} is not a regular file", path.display());
            ensure!(may_replace, "--output {} exists: pass --force to replace it", path.display());
        }
        let target = if path.is_symlink() { path.canonicalize() } else { Ok(path.to_owned()) };
        let path = target.with_context(|| format!("cannot follow the symbolic link {}", path.display()))?;
        let partial_path = path.with_added_extension("partial");
        let file = open_exclusively(&partial_path, path.metadata().ok())
            .with_context(|| format!("cannot write {}", partial_path.display()))?
            .with_context(|| format!("another process is writing {}", partial_path.display()))?;
        Ok(Self { partial_path: TempPath::try_from_path(partial_path)?, file, path, may_replace })
    }

    /// Returns a buffered writer, which the caller flushes.
    pub fn create_writer(&self) -> impl Write {
        BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, &self.file)
    }

    /// Adds the file's name to the error of a write.
    pub fn convert_error(&self, error: io::Error) -> anyhow::Error {
        anyhow::Error::new(error).context(format!("cannot write {}", self.partial_path.display()))
    }

    /// Flushes and renames the file, and returns its path. A trim may follow, so the name survives a power loss too.
    pub fn finish(self) -> anyhow::Result<PathBuf> {
        self.file.sync_all().map_err(|error| self.convert_error(error))?;
        let Self { file, partial_path, path, may_replace } = self;
        let is_read_only = path.metadata().is_ok_and(|replaced| replaced.mode() & OWNER_WRITE_BIT == 0);
        let result = if may_replace { partial_path.persist(&path) } else { partial_path.persist_noclobber(&path) };
        result.map_err(io::Error::from).with_context(|| format!("cannot create {}", path.display()))?;
        if is_read_only {
            let result = file.set_permissions(Permissions::from_mode(file.metadata()?.mode() & !OWNER_WRITE_BIT));
            result.with_context(|| format!("cannot make {} read-only", path.display()))?;
        }
        File::open(std::path::absolute(&path)?.with_file_name("."))
            .and_then(|directory| directory.sync_all())
            .with_context(|| format!("cannot flush the directory of {}", path.display()))?;
        Ok(path)
    }
}

/// Opens, locks and empties `path`, with the access rights of `replaced`. Returns `None` if another process uses it.
fn open_exclusively(path: &Path, replaced: Option<Metadata>) -> io::Result<Option<File>> {
    let mode = if replaced.is_some() { 0o600 } else { 0o666 };
    let file = File::options().write(true).create(true).truncate(false).mode(mode).open(path)?;
    if !lock_existing_file(&file, path)? {
        return Ok(None);
    }
    file.set_len(0)?;
    if let Some(replaced) = replaced {
        let has_group = fchown(&file, None, Some(replaced.gid())).is_ok();
        // The next run must be able to open the file that a killed one has left.
        let mode = OWNER_WRITE_BIT | (replaced.mode() & if has_group { 0o777 } else { 0o707 });
        // Some file systems have one mode for all files, and refuse these calls.
        if let Err(error) = file.set_permissions(Permissions::from_mode(mode))
            && file.metadata()?.mode() != replaced.mode()
        {
            return Err(error);
        }
        let _needs_root = fchown(&file, Some(replaced.uid()), None);
    }
    Ok(Some(file))
}

/// Locks `file`, which was opened at `path`. Returns false if another process holds the lock, or has renamed or
/// deleted the file before it released the lock.
pub fn lock_existing_file(file: &File, path: &Path) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(false),
        Err(TryLockError::Error(error)) => return Err(error),
    }
    let inode = file.metadata()?.ino();
    Ok(path.metadata().is_ok_and(|metadata| metadata.ino() == inode))
}
