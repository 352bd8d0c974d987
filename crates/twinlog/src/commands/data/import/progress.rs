//! The file in which a run records how far it has come, so that another run can continue it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::lines::InputPosition;
use crate::commands::data::output_file::lock_existing_file;

/// One sector, which a disk writes atomically. The file is overwritten in place.
const FILE_BYTES: usize = 512;

/// What a run has appended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub generation: u64,
    /// Every record up to here is appended.
    pub appended: InputPosition,
    /// No record after `appended` has a lower offset.
    pub min_next_offset: u64,
    /// The batch after `appended`, while its outcome is unknown.
    pub pending: Option<PendingBatch>,
}

/// The fields with which a batch is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingBatch {
    pub end: InputPosition,
    pub producer_id: String,
    pub sequence: u64,
}

/// Identifies the runs that may have the same input, also if its file was renamed or is a pipe.
#[derive(Clone, Copy)]
pub struct InputIdentity {
    pub cluster_id: u64,
    pub group: u32,
    pub first_line_hash: u64,
}

impl InputIdentity {
    fn format_file_prefix(self) -> String {
        format!("{:016x}-{}-{:016x}-", self.cluster_id, self.group, self.first_line_hash)
    }
}

/// A progress file. It is locked while its run lasts.
pub struct ProgressFile {
    file: File,
    path: PathBuf,
}

impl ProgressFile {
    /// Creates an empty file in `directory`.
    pub fn create(directory: &Path, identity: InputIdentity) -> anyhow::Result<Self> {
        let create_file = || -> io::Result<Self> {
            // The names of one input sort by their start times.
            let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let prefix = format!("{}{:020}-", identity.format_file_prefix(), start_time.as_nanos());
            let (file, path) = tempfile::Builder::new().prefix(&prefix).tempfile_in(directory)?.keep()?;
            file.lock()?;
            File::open(directory)?.sync_all()?;
            Ok(Self { file, path })
        };
        create_file().with_context(|| format!("cannot create a progress file in {}", directory.display()))
    }

    /// Returns the latest run of `identity` that has stopped before the end of its input.
    pub fn find_interrupted(directory: &Path, identity: InputIdentity) -> anyhow::Result<Option<(Self, Progress)>> {
        let list_paths = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
        let mut paths = list_paths().with_context(|| format!("cannot list {}", directory.display()))?;
        let prefix = identity.format_file_prefix();
        paths.retain(|path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&prefix)));
        paths.sort_unstable();
        for path in paths.iter().rev() {
            if let Some(run) =
                Self::open_interrupted(path).with_context(|| format!("cannot read {}", path.display()))?
            {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the run at `path` still runs, has just finished, or has sent nothing.
    fn open_interrupted(path: &Path) -> io::Result<Option<(Self, Progress)>> {
        let mut file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut bytes = Vec::new();
        if !lock_existing_file(&file, path)? || file.read_to_end(&mut bytes)? == 0 {
            return Ok(None);
        }
        Ok(Some((Self { file, path: path.to_owned() }, serde_json::from_slice(&bytes)?)))
    }

    /// Makes `progress` durable.
    pub fn save_progress(&self, progress: &Progress) -> anyhow::Result<()> {
        let text = format!("{:FILE_BYTES$}", serde_json::to_string(progress)?);
        let result = self.file.write_all_at(text.as_bytes(), 0).and_then(|()| self.file.sync_data());
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Ends the run, so that no other run continues it.
    pub fn delete_file(self) -> anyhow::Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("cannot delete {}", self.path.display()))
    }
}

/// Creates and returns the directory of this user's progress files.
pub fn create_progress_directory() -> anyhow::Result<PathBuf> {
    let user_id = rustix::process::geteuid().as_raw();
    let create_directory = |path: PathBuf| {
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let owner_id = path.symlink_metadata()?.uid();
        ensure!(owner_id == user_id, "{} belongs to user {owner_id}, not to user {user_id}", path.display());
        rustix::fs::access(&path, rustix::fs::Access::WRITE_OK)?;
        Ok(path)
    };
    let configured_home = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state_home = configured_home.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    if let Some(Ok(directory)) = state_home.map(|path| create_directory(path.join("twinlog/imports"))) {
        return Ok(directory);
    }
    // A service account often has no writable home directory.
    create_directory(std::env::temp_dir().join(format!("twinlog-imports-{user_id}")))
        .context("cannot create a directory for the progress file: set XDG_STATE_HOME to a writable directory")
}
