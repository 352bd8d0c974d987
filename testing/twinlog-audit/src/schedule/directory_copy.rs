//! A copy of the data directory of a process.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::TempDir;

/// Dropping it deletes the directory that is not at the original path.
pub struct DirectoryCopy {
    original_path: PathBuf,
    copy: TempDir,
}

impl DirectoryCopy {
    /// Copies the files of `original_path`, whose process must be paused or killed.
    pub fn create(original_path: &Path) -> anyhow::Result<Self> {
        let copy = tempfile::tempdir_in(original_path.parent().unwrap_or(original_path))?;
        for entry in std::fs::read_dir(original_path)? {
            let entry = entry?;
            std::fs::copy(entry.path(), copy.path().join(entry.file_name()))
                .with_context(|| format!("cannot copy {:?}", entry.path()))?;
        }
        Ok(Self { original_path: original_path.to_owned(), copy })
    }

    pub fn get_path(&self) -> &Path {
        self.copy.path()
    }

    /// Exchanges the two directories. The process must not run.
    pub fn exchange_with_original(&self) -> anyhow::Result<()> {
        let temporary_path = self.original_path.with_extension("exchange");
        std::fs::rename(&self.original_path, &temporary_path)?;
        std::fs::rename(self.copy.path(), &self.original_path)?;
        Ok(std::fs::rename(&temporary_path, self.copy.path())?)
    }
}
