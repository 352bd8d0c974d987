//! Puts entries that another replica still had into a lost range.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{RowTarget, get_entry_offsets, visit_index_rows};

use super::{KeyKind, LossKey, Losses, LostRange, get_own_secret};
use crate::disk::key_run::{KeyHash, KeyRow, KeyRun, RowBatch, Version, find_versions};
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::segment::{Segment, read_segments, write_segments};
use crate::disk::{Disk, JobError};

/// All that another replica has of the entries `indexes`, which lie in one lost range.
#[derive(Debug)]
pub(crate) struct FoundEntries {
    pub indexes: RangeInclusive<LogIndex>,
    pub entries: Vec<Entry>,
    /// Set if that replica has compacted them.
    pub compaction: Option<SourceCompaction>,
}

/// The fields of the same names in the layout of that replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SourceCompaction {
    pub reference_index: LogIndex,
    pub dropped_tombstone_index: LogIndex,
}

/// The result of a fill.
pub(crate) struct Filled {
    positions: Range<usize>,
    segments: Vec<Segment>,
    run: Option<KeyRun>,
    losses: Losses,
    last_index: LogIndex,
    compaction: Option<SourceCompaction>,
}

impl FoundEntries {
    /// Returns the range of `layout` that the entries can be put into without a deleted key returning.
    pub fn find_range<'a>(&self, layout: &'a Layout) -> Option<&'a LostRange> {
        let range = layout.losses.find_range_from_index(*self.indexes.start())?;
        if range.first_index > *self.indexes.start() || range.last_index < *self.indexes.end() {
            return None;
        }
        // Without the rows, nothing tells which records a dropped tombstone of the other side has deleted.
        let is_ambiguous = range.unknown_rows.is_some()
            && (self.lacks_tombstones() || layout.dropped_tombstone_index > range.last_index);
        (!is_ambiguous).then_some(range)
    }

    fn lacks_tombstones(&self) -> bool {
        self.compaction.is_some_and(|compaction| compaction.dropped_tombstone_index >= *self.indexes.start())
    }
}

impl Filled {
    /// Returns false if `current` no longer has the inputs.
    pub fn apply(self, planned: &Layout, current: &mut Layout) -> bool {
        if !current.segments.starts_with(&planned.segments) || current.losses != planned.losses {
            return false;
        }
        current.replace_segments(self.positions, self.segments);
        current.losses = self.losses;
        current.reset_scan_index();
        if let Some(compaction) = self.compaction {
            current.compacted_index = current.compacted_index.max(self.last_index);
            current.reference_index = current.reference_index.max(compaction.reference_index);
            let dropped_index = compaction.dropped_tombstone_index.min(self.last_index);
            current.dropped_tombstone_index = current.dropped_tombstone_index.max(dropped_index);
        }
        if planned.is_indexed() && current.is_indexed() && current.runs.starts_with(&planned.runs) {
            current.runs.splice(planned.runs.len()..planned.runs.len(), self.run);
        } else {
            current.reset_index();
            // They lack the rows of these entries.
            current.drop_retired_runs();
        }
        true
    }
}

/// Writes `found` as segments of `layout`. Returns `None` if they do not fit any of its lost ranges.
pub(crate) async fn fill_lost_range(
    layout: &Layout,
    found: &FoundEntries,
    writer: &mut LayoutWriter<'_>,
) -> Result<Option<Filled>, JobError> {
    let Some(range) = found.find_range(layout) else { return Ok(None) };
    let disk = writer.segments.disk;
    let last_index = *found.indexes.end();
    // A segment can have entries on both sides of the gap.
    let start = layout.find_segment_after(last_index);
    let is_spanning = layout.segments.get(start).is_some_and(|segment| segment.first_index < last_index);
    let positions = start..start + usize::from(is_spanning);
    let mut entries = found.entries.clone();
    entries.extend(read_segments(disk, &layout.segments[positions.clone()]).await?);
    entries.sort_by_key(|entry| entry.index);
    let compacted_index =
        if found.compaction.is_some() { layout.compacted_index.max(last_index) } else { layout.compacted_index };
    let segments = write_segments(&mut writer.segments, &entries, compacted_index).await?;

    let mut losses = layout.losses.clone();
    let (mut rows, unconfirmed_offsets) = losses.restore_rows(disk, range, found);
    losses.remove_range(range, found, &unconfirmed_offsets);
    losses.needs_tombstone_rows |= found.lacks_tombstones() || layout.dropped_tombstone_index >= *found.indexes.start();
    losses.remove_unneeded_tombstones();
    if layout.is_indexed() {
        let hashes: Vec<_> = rows.iter().map(|(hash, _)| *hash).collect();
        let mut indexed_versions = find_versions(disk, &layout.runs, &hashes)?.into_iter();
        rows.retain(|(_, version)| indexed_versions.next().flatten() < Some(*version));
    }
    let run = writer.runs.write_run(RowBatch::from_iter(rows).sort_latest_rows()).await?;
    Ok(Some(Filled { positions, segments, run, losses, last_index, compaction: found.compaction }))
}

impl Losses {
    /// Returns the rows of `found` that may enter the key index, sorted by hash, and removes them from the losses. Each
    /// other record was superseded, possibly by a tombstone that is lost or dropped, and gets a tombstone row. Also
    /// returns the offsets of the records whose rows are unconfirmed, and stay.
    fn restore_rows(&mut self, disk: &Disk, range: &LostRange, found: &FoundEntries) -> (Vec<KeyRow>, BTreeSet<u64>) {
        let mut latest_rows = BTreeMap::<KeyHash, (LossKey, RowTarget)>::new();
        for entry in &found.entries {
            visit_index_rows(entry, |key, target| {
                let hash = disk.key_hasher.hash_index_key(key);
                latest_rows.insert(hash, (self.hash_key(key).with_own_hash(disk, hash), target));
            });
        }
        let (mut rows, mut unconfirmed_offsets) = (Vec::new(), BTreeSet::new());
        for (hash, (key, target)) in latest_rows {
            let version = Version::new(target);
            let is_unknown = range.is_unknown(&key);
            let is_tombstone = matches!(target, RowTarget::Tombstone { .. });
            if self.find_row(&key) == Some(Version::new_unconfirmed(version.get_offset())) {
                unconfirmed_offsets.insert(version.get_offset());
                rows.push((hash, version));
            } else if key.kind != KeyKind::Record || is_tombstone || is_unknown || self.find_row(&key) == Some(version)
            {
                self.remove_rows(&key, version);
                rows.push((hash, version));
            } else {
                let tombstone = Version::new(RowTarget::Tombstone { offset: version.get_offset() });
                self.insert_row(get_own_secret(disk), hash, tombstone);
                // That row ends with the last range, and a rebuilt index can name an older record of the key.
                rows.push((hash, tombstone));
            }
        }
        (rows, unconfirmed_offsets)
    }

    /// Takes `found` out of `range`. A record that the other replica has dropped leaves a tombstone row.
    fn remove_range(&mut self, range: &LostRange, found: &FoundEntries, unconfirmed_offsets: &BTreeSet<u64>) {
        let offsets = found.entries.iter().filter_map(get_entry_offsets).reduce(|first, last| first.start..last.end);
        self.ranges =
            self.ranges.iter().flat_map(|range| range.subtract(found.indexes.clone(), offsets.as_ref())).collect();
        for rows in self.rows.values_mut() {
            Arc::make_mut(rows).retain(|_, version| {
                let target = version.get_target();
                if !range.contains_target(target) || self.ranges.iter().any(|part| part.contains_target(target)) {
                    return true;
                }
                let Some(offset) = target.get_offset() else { return false };
                if *version != Version::PRODUCER_EXPIRY && !unconfirmed_offsets.contains(&offset) {
                    *version = Version::new(RowTarget::Tombstone { offset });
                    self.needs_tombstone_rows |= matches!(target, RowTarget::ExpiringRecord { .. });
                }
                true
            });
        }
    }

    fn remove_unneeded_tombstones(&mut self) {
        let needs_tombstones = !self.ranges.is_empty() || self.needs_tombstone_rows;
        self.retain_rows(|target| needs_tombstones || !matches!(target, RowTarget::Tombstone { .. }));
        if self.is_empty() {
            *self = Self::default();
        }
    }
}
