//! Replaces a range of a log's segments by those of another replica.
//!
//! Compaction drops a tombstone together with the older records of its key, and each replica does so at its own time.
//! So the older records of one replica and the later entries of another can bring a deleted key back.

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{CommandEncoder, TrimPoint, compact_entry, get_entry_offsets};

use super::find_latest_records;
use crate::disk::JobError;
use crate::disk::key_run::Tombstones;
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::pacing::PacedDisk;
use crate::disk::segment::{Segment, read_segments, write_segments};

/// How a repair keeps deleted keys from returning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RepairMethod {
    /// Neither replica has compacted the range.
    Uncompacted,
    /// The range starts at index 1, and reaches past every dropped tombstone and lost range of this replica.
    WholePrefix,
    /// The key index of this replica is intact, and decides which of the compacted records are kept.
    FilterByIndex,
    /// The range starts at index 1, and replaces nothing. It only tells the unknown rows of lost ranges.
    RecoverRows,
}

/// The entries of another replica from `first_index` to the end of `layout`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Replacement {
    pub method: RepairMethod,
    pub first_index: LogIndex,
    pub layout: Layout,
}

impl RepairMethod {
    /// Returns whether the method can replace the entries of `layout` from `first_index` to `last_index`.
    pub fn is_applicable(self, layout: &Layout, first_index: LogIndex, last_index: LogIndex) -> bool {
        let has_lost_entries = layout.losses.affects(first_index..=last_index, false);
        match self {
            Self::Uncompacted => first_index > layout.compacted_index && !has_lost_entries,
            Self::WholePrefix => last_index >= get_min_prefix_index(layout),
            Self::FilterByIndex => layout.is_indexed() && !has_lost_entries,
            Self::RecoverRows => false,
        }
    }
}

/// Returns the index that a repair by [`RepairMethod::WholePrefix`] must reach.
pub(crate) fn get_min_prefix_index(layout: &Layout) -> LogIndex {
    layout.dropped_tombstone_index.max(layout.losses.get_last_index())
}

impl Replacement {
    pub fn overlaps_corrupt_segment(&self, layout: &Layout) -> bool {
        let mut segments = layout.find_corrupt_segments().map(|position| &layout.segments[position]);
        segments.any(|segment| segment.first_index <= self.layout.last_index && segment.last_index >= self.first_index)
    }

    /// Returns the segments of `layout` after the replacement. Only those that change are written.
    pub async fn write_segments(
        &self,
        layout: &Layout,
        trim_point: TrimPoint,
        writer: &mut LayoutWriter<'_>,
    ) -> Result<Vec<Segment>, JobError> {
        let (disk, received) = (writer.segments.disk, &self.layout);
        let compacted_index = layout.compacted_index.max(received.compacted_index);
        let uses_index = self.method == RepairMethod::FilterByIndex;
        let lacks_tombstones = received.dropped_tombstone_index >= self.first_index;
        let parts = [
            (layout, LogIndex(0)..=self.first_index.get_previous(), uses_index && lacks_tombstones),
            (received, self.first_index..=received.last_index, uses_index),
            (layout, received.last_index.get_next()..=LogIndex(u64::MAX), false),
        ];
        let (mut segments, mut encoder) = (Vec::<Segment>::new(), CommandEncoder::default());
        for (source, indexes, is_filtered) in parts {
            let overlaps =
                |segment: &&Segment| segment.last_index >= *indexes.start() && segment.first_index <= *indexes.end();
            for segment in source.segments.iter().filter(overlaps) {
                let is_inside = indexes.contains(&segment.first_index) && indexes.contains(&segment.last_index);
                let starts_compacted = segment.first_index <= compacted_index;
                let needs_split = !is_inside || (starts_compacted && segment.last_index > compacted_index);
                let needs_filter = is_filtered && starts_compacted;
                if !needs_split && !needs_filter {
                    segments.push(*segment);
                    continue;
                }
                if uses_index && layout.corrupt_extents.contains(&segment.extent) && segment.is_unreadable(disk) {
                    // The peer has only a part of this segment, or none.
                    let start_offset = segments.iter().map(|earlier| earlier.end_offset).max().unwrap_or(0);
                    let is_before = *indexes.end() < self.first_index;
                    let end_offset = if is_before { self.read_first_offset(disk).await? } else { Some(u64::MAX) };
                    if let Some(end_offset) = end_offset {
                        segments.push(segment.cut_unreadable(&indexes, start_offset..end_offset));
                        continue;
                    }
                }
                let old_entries = read_segments(disk, &[*segment]).await?;
                let mut entries = old_entries.clone();
                entries.retain(|entry| indexes.contains(&entry.index));
                if needs_filter {
                    let later_entries = entries.split_off(entries.partition_point(|e| e.index <= compacted_index));
                    let latest_offsets = find_latest_records(disk, layout, &entries, Tombstones::Keep).await?;
                    let is_latest = |offset| latest_offsets.binary_search(&offset).is_ok();
                    let filter_entry = |entry: &Entry| compact_entry(entry, trim_point, is_latest, &mut encoder);
                    entries = entries.iter().filter_map(filter_entry).chain(later_entries).collect();
                }
                if needs_split || entries != old_entries {
                    segments.extend(write_segments(&mut writer.segments, &entries, compacted_index).await?);
                } else {
                    segments.push(*segment);
                }
            }
        }
        Ok(segments)
    }

    async fn read_first_offset(&self, disk: &PacedDisk) -> Result<Option<u64>, JobError> {
        let first_segment = self.layout.segments.iter().find(|segment| segment.end_offset > 0).copied();
        let entries = read_segments(disk, first_segment.as_slice()).await?;
        Ok(entries.iter().find_map(get_entry_offsets).map(|offsets| offsets.start))
    }

    /// Replaces the segments of `planned` in `current` by `segments`. Returns false if that is no longer possible.
    pub fn apply(&self, segments: Vec<Segment>, planned: &Layout, current: &mut Layout) -> bool {
        let received = &self.layout;
        if !current.segments.starts_with(&planned.segments)
            || !self.method.is_applicable(planned, self.first_index, received.last_index)
        {
            return false;
        }
        current.replace_segments(0..planned.segments.len(), segments);
        current.compacted_index = current.compacted_index.max(received.compacted_index);
        if self.first_index <= current.compacted_index {
            current.reference_index = current.reference_index.max(planned.last_index);
            let dropped_index = received.dropped_tombstone_index.min(received.last_index);
            current.dropped_tombstone_index = current.dropped_tombstone_index.max(dropped_index);
            current.full_compaction_offset = 0;
        }
        if self.method == RepairMethod::WholePrefix && !std::mem::take(&mut current.losses).is_empty() {
            // The runs may lack the rows of the restored entries.
            current.reset_index();
            current.drop_retired_runs();
            current.reset_scan_index();
        } else if self.method != RepairMethod::Uncompacted && !current.is_indexed() {
            // The part that is already indexed can name a record whose tombstone is now gone.
            current.reset_index();
        }
        true
    }
}
