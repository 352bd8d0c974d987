//! The *archive* of a backup: the records of its log files, by group and day, and sorted by key.
//!
//! It outlasts `prune`, and answers for the part of a key's history that the cluster has trimmed. Each group has its own
//! files and its own index of them. `docs/internals/backup.md` has the rules and the format.

mod archived_log;
mod compaction;
mod context;
mod file;
mod group_compactor;
mod index;
mod log_start;
mod maintenance;
mod reader;
mod search;
mod statement;
#[cfg(test)]
mod tests;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub use self::archived_log::ArchivedLog;
pub use self::context::{CompactionOptions, CompactionSummary};
pub use self::index::{RecordId, TimeRange};
pub use self::log_start::LogStart;
pub use self::reader::ArchiveReader;
pub use self::search::TrimmedArchiveError;
use crate::catalog::Backup;
use crate::documents::read_mirrored_document;

const DESCRIPTOR_NAME: &str = "archive.json";
const FORMAT_VERSION: u32 = 1;

/// Exists from the first compaction on, and makes `prune` keep what the archive lacks.
#[derive(Serialize, Deserialize)]
struct ArchiveDescriptor {
    format_version: u32,
}

impl Backup {
    /// Returns whether a compaction has ever started.
    pub(crate) async fn has_archive(&self) -> Result<bool> {
        let descriptor: Option<ArchiveDescriptor> = read_mirrored_document(&self.store, DESCRIPTOR_NAME).await?;
        let Some(ArchiveDescriptor { format_version }) = descriptor else { return Ok(false) };
        let url = self.store.get_url(DESCRIPTOR_NAME);
        ensure!(
            format_version == FORMAT_VERSION,
            "{url} has format version {format_version}, but this release reads {FORMAT_VERSION}"
        );
        Ok(true)
    }
}
