//! The options and the shared state of a compaction.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::part::Part;

pub(super) const DAY_MS: u64 = 86_400_000;
/// Bounds the commands whose files are being encoded or written. Each takes up to 3 times its size.
const MAX_ENCODED_BYTES: usize = 384 << 20;
/// What each commit counts at least, which bounds their number.
const MIN_COMMIT_BYTES: usize = MAX_ENCODED_BYTES / 32;

/// The settings of [`crate::Backup::compact_files`].
#[derive(Clone, Debug)]
pub struct CompactionOptions {
    /// The archive gets the records below this logical time.
    pub before_ms: u64,
    /// The clock of this process.
    pub unix_ms: u64,
    pub part: Part,
    /// Needs space for a day of the commands of a partition's groups within `part`, but at most `max_file_bytes` for each.
    pub scratch_directory: PathBuf,
    /// A group gets a further file after this size of commands.
    pub max_file_bytes: usize,
    /// Continues after a log file that is missing or corrupt.
    pub allows_gaps: bool,
}

impl CompactionOptions {
    /// Returns the options for the days that have ended at `unix_ms`.
    pub fn new(unix_ms: u64) -> Self {
        Self {
            before_ms: unix_ms - unix_ms % DAY_MS,
            unix_ms,
            part: Part::WHOLE,
            scratch_directory: std::env::temp_dir(),
            max_file_bytes: MAX_ENCODED_BYTES / 2,
            allows_gaps: false,
        }
    }
}

/// What a compaction has added to the archive.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CompactionSummary {
    pub file_count: u64,
    pub byte_count: u64,
    pub record_count: u64,
    /// The groups and the offsets between two files that the log files lack.
    pub gaps: Vec<(u32, Range<u64>)>,
}

/// What the groups of one compaction share.
pub(super) struct CompactionContext {
    pub options: CompactionOptions,
    /// A group stops at an entry with such a logical time. A wrong clock can leave that time years ahead, which must not stop it.
    pub stop_times: Range<u64>,
    memory_permits: Arc<Semaphore>,
    summary: Mutex<CompactionSummary>,
}

impl CompactionContext {
    pub fn new(options: CompactionOptions) -> Self {
        let (stop_times, memory_permits) =
            (options.before_ms..options.unix_ms + DAY_MS, Arc::new(Semaphore::new(MAX_ENCODED_BYTES)));
        Self { options, stop_times, memory_permits, summary: Mutex::default() }
    }

    pub async fn reserve_memory(&self, command_bytes: usize) -> Result<OwnedSemaphorePermit> {
        // A full file exceeds `max_file_bytes` by part of a command, and two must still fit.
        let permit_count = command_bytes.clamp(MIN_COMMIT_BYTES, MAX_ENCODED_BYTES / 2);
        Ok(self.memory_permits.clone().acquire_many_owned(permit_count as u32).await?)
    }

    pub fn lock_summary(&self) -> MutexGuard<'_, CompactionSummary> {
        self.summary.lock().expect("no holder of the lock panics")
    }

    pub fn record_file(&self, record_count: u64, byte_count: u64) {
        let mut summary = self.lock_summary();
        summary.file_count += 1;
        summary.record_count += record_count;
        summary.byte_count += byte_count;
    }

    pub fn record_gap(&self, group: u32, offsets: Range<u64>) {
        self.lock_summary().gaps.push((group, offsets));
    }
}
