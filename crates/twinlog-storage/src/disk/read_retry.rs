//! Tells a bad sector from an outage of the disk, which return the same errors.

use super::data_file::{self, Extent, ExtentReader};
use super::pacing::PacedDisk;
use super::{ReadError, ReadErrorKind, parse_file_number};
use crate::PAGE_BYTES;

/// How often a range must fail, each time between two successful reads of another page.
const ATTEMPT_COUNT: usize = 8;
/// Bounds the search for that page.
const MAX_PROBED_FILE_COUNT: usize = 16;

/// The result of repeating a failed read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RetryOutcome {
    Readable,
    /// The read keeps failing while others succeed.
    Persistent,
    /// Other reads fail too.
    Inconclusive,
}

/// Which failed reads a salvage gives up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LossPolicy {
    CorruptOnly,
    CorruptOrPersistent,
}

impl LossPolicy {
    /// Returns `error`, unless it shows that the bytes are lost.
    pub async fn confirm_loss(self, disk: &PacedDisk, error: ReadError) -> Result<(), ReadError> {
        let is_lost = match error.kind {
            ReadErrorKind::Corrupt => true,
            ReadErrorKind::Unreadable { range, is_access_denied: false } if self == Self::CorruptOrPersistent => {
                retry_read(disk, range).await == RetryOutcome::Persistent
            }
            ReadErrorKind::Unreadable { .. } | ReadErrorKind::Transient => false,
        };
        if is_lost { Ok(()) } else { Err(error) }
    }
}

/// Reads `range` again, alternately with a page that is readable.
pub(crate) async fn retry_read(disk: &PacedDisk, range: Extent) -> RetryOutcome {
    if read_uncached(disk, range).await.is_ok() {
        return RetryOutcome::Readable;
    }
    let Some(other_page) = find_readable_page(disk).await else { return RetryOutcome::Inconclusive };
    for _ in 0..ATTEMPT_COUNT {
        let Err(error) = read_uncached(disk, range).await else { return RetryOutcome::Readable };
        if error.kind == ReadErrorKind::Transient || read_uncached(disk, other_page).await.is_err() {
            return RetryOutcome::Inconclusive;
        }
    }
    RetryOutcome::Persistent
}

/// Returns the first page of one of the newest data files.
async fn find_readable_page(disk: &PacedDisk) -> Option<Extent> {
    let files = disk.file_system.list_files().ok()?;
    let mut file_ids: Vec<_> =
        files.iter().filter_map(|(name, _)| parse_file_number(name, data_file::FILE_EXTENSION)).collect();
    file_ids.sort_unstable();
    for file_id in file_ids.into_iter().rev().take(MAX_PROBED_FILE_COUNT) {
        let page = Extent { file_id, position: 0, length: PAGE_BYTES as u64 };
        if read_uncached(disk, page).await.is_ok() {
            return Some(page);
        }
    }
    None
}

async fn read_uncached(disk: &PacedDisk, range: Extent) -> Result<(), ReadError> {
    disk.pace_bytes(range.length).await;
    let reader = ExtentReader::open(disk, range)?;
    reader.evict_cache();
    reader.read_range(0, range.length).map(drop)
}
