//! The file in which a run records how far it has come, so that another run can continue it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::lines::InputPosition;
use crate::commands::data::output_file::lock_existing_file;

/// One sector, which a disk writes atomically. The file is overwritten in place.
const FILE_BYTES: usize = 512;
/// The ends of this many batches fit into the file.
pub const MAX_PENDING_BATCH_COUNT: usize = 4;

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
    /// The ends of the batches that are sent with the following sequences, without waiting for this one.
    #[serde(default)]
    pub later_ends: Vec<InputPosition>,
}

impl PendingBatch {
    pub fn list_ends(&self) -> impl Iterator<Item = InputPosition> {
        [self.end].into_iter().chain(self.later_ends.iter().copied())
    }

    /// Returns the pending batch after this one.
    pub fn get_successor(&self) -> Option<Self> {
        let (&end, later_ends) = self.later_ends.split_first()?;
        let (producer_id, later_ends) = (self.producer_id.clone(), later_ends.to_vec());
        Some(Self { end, producer_id, sequence: self.sequence + 1, later_ends })
    }
}

/// Identifies the runs that may have the same input, also if its file was renamed or is a pipe.
#[derive(Clone, Copy)]
pub struct InputIdentity {
    pub cluster_id: u64,
    pub log_id: u32,
    pub group: u32,
    pub first_line_hash: u64,
}

impl InputIdentity {
    fn format_file_prefix(self) -> String {
        // The names for the default log are those of 0.2.0, whose interrupted runs can be continued.
        let log = if self.log_id == 0 { String::new() } else { format!("log{}-", self.log_id) };
        format!("{:016x}-{log}{}-{:016x}-", self.cluster_id, self.group, self.first_line_hash)
    }
}

/// A progress file. It is locked while its run lasts.
pub struct ProgressFile {
    file: File,
    path: PathBuf,
    /// The pending producer ID of the interrupted run, and when that run last saved its progress.
    inherited_producer: Option<(String, SystemTime)>,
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
            Ok(Self { file, path, inherited_producer: None })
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
        let progress: Progress = serde_json::from_slice(&bytes)?;
        let save_time = file.metadata()?.modified()?;
        let inherited_producer = progress.pending.as_ref().map(|pending| (pending.producer_id.clone(), save_time));
        Ok(Some((Self { file, path: path.to_owned(), inherited_producer }, progress)))
    }

    /// Returns the time since the run that created the pending producer last saved its progress, or `None` if that is unknown.
    pub fn get_age(&self) -> Option<Duration> {
        self.file.metadata().ok()?.modified().ok()?.elapsed().ok()
    }

    /// Makes `progress` durable.
    pub fn save_progress(&self, progress: &Progress) -> anyhow::Result<()> {
        let text = format!("{:FILE_BYTES$}", serde_json::to_string(progress)?);
        let write_file = || {
            self.file.write_all_at(text.as_bytes(), 0)?;
            // A repeat that fails does not postpone the time at which the group forgets the producer.
            if let Some(((producer_id, save_time), pending)) =
                self.inherited_producer.as_ref().zip(progress.pending.as_ref())
                && pending.producer_id == *producer_id
            {
                self.file.set_modified(*save_time)?;
            }
            self.file.sync_data()
        };
        write_file().with_context(|| format!("cannot write {}", self.path.display()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resumed_run_resets_the_age_only_with_its_own_producer() {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        let create_progress = |producer_id: &str| {
            let end = InputPosition::default();
            let pending = PendingBatch { end, producer_id: producer_id.into(), sequence: 1, later_ends: Vec::new() };
            Progress { generation: 1, appended: end, min_next_offset: 0, pending: Some(pending) }
        };
        let directory = tempfile::tempdir().unwrap();
        let identity = InputIdentity { cluster_id: 1, log_id: 0, group: 0, first_line_hash: 2 };
        let first_run = ProgressFile::create(directory.path(), identity).unwrap();
        first_run.save_progress(&create_progress("first")).unwrap();
        first_run.file.set_modified(SystemTime::now() - DAY).unwrap();
        first_run.file.unlock().unwrap();

        let (second_run, progress) = ProgressFile::find_interrupted(directory.path(), identity).unwrap().unwrap();
        second_run.save_progress(&progress).unwrap();
        assert!(second_run.get_age().unwrap() >= DAY);
        second_run.save_progress(&create_progress("second")).unwrap();
        assert!(second_run.get_age().unwrap() < DAY);
    }
}
