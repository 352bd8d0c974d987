//! Finds the trimmed records that are still the latest of their keys.

use twinlog_consensus::Entry;
use twinlog_state_machine::{RowTarget, get_entry_offsets};

use super::ReadError;
use super::key_run::{KeyRow, Tombstones, Version, find_versions_paced};
use super::layout::Layout;
use super::pacing::PacedDisk;

/// Returns the sorted offsets of the records in `entries` that must outlive the trim.
pub(super) async fn find_latest_records(
    disk: &PacedDisk,
    layout: &Layout,
    entries: &[Entry],
    tombstones: Tombstones,
) -> Result<Vec<u64>, ReadError> {
    let mut rows: Vec<KeyRow> = Vec::new();
    for entry in entries.iter().filter(|entry| get_entry_offsets(entry).is_some()) {
        disk.key_hasher.visit_rows(entry, |row| rows.push(row));
    }
    rows.retain(|(_, version)| match version.get_target() {
        RowTarget::Record { .. } => true,
        RowTarget::ExpiringRecord { .. } | RowTarget::Tombstone { .. } => tombstones == Tombstones::Keep,
        RowTarget::Result { .. } | RowTarget::ProducerExpiry { .. } => false,
    });
    rows.sort_unstable();
    let hashes: Vec<_> = rows.iter().map(|(hash, _)| *hash).collect();
    let is_retained = |version: Version, latest: Option<Version>| match version.get_target() {
        RowTarget::Record { .. } => latest == Some(version),
        // The index forgets deleted and expired keys before the segments do. It also keeps the row of an expiring
        // record that has become a tombstone.
        _ => latest.is_none_or(|latest| latest.get_offset() == version.get_offset()),
    };
    let retained = rows
        .iter()
        .zip(find_versions_paced(disk, &layout.runs, &hashes).await?)
        .filter(|((_, version), latest)| is_retained(*version, *latest));
    let mut offsets: Vec<_> = retained.map(|((_, version), _)| version.get_offset()).collect();
    offsets.sort_unstable();
    Ok(offsets)
}
