//! Where the checkpointed part of one group's log is on disk, and the reads of it.

pub(crate) mod losses;

use std::{collections::BTreeSet, io, ops::ControlFlow, ops::Range};

use bytes::Bytes;
use twinlog_consensus::{Entry, LogIndex, NodeId};
use twinlog_state_machine::{CommandEncoder, RowTarget, get_entry_offsets};

use self::losses::{Losses, LostOffsets};
use super::data_file::{DataWriter, Extent};
use super::key_run::{KeyHash, KeyRun, RowBatch, RunWriter};
use super::pacing::PacedDisk;
use super::scan_index::ScanIndex;
use super::segment::{Scan, ScanStart, Segment, SegmentBuilder};
use super::{Disk, ReadError, ReadFailure};
use crate::collector::{EntryCollector, RecordCollector};
use crate::disk::key_cache::CacheId;
use crate::{DecodeError, OpenMode};

/// The segments and key runs that hold a log up to `last_index`. All its entries are committed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Layout {
    /// In log order. No segment has entries on both sides of `compacted_index`.
    pub segments: Vec<Segment>,
    /// From old to new.
    pub runs: Vec<KeyRun>,
    pub last_index: LogIndex,
    /// The last index that `runs` cover. It is below `last_index` while the key index is rebuilt.
    pub indexed_index: LogIndex,
    /// Up to this index, only the latest records of keys, idempotency keys and the expiries of producers are left.
    pub compacted_index: LogIndex,
    /// Compaction dropped records because of entries up to this index, so only a log that reaches it is complete.
    pub reference_index: LogIndex,
    /// The last entry from which compaction has dropped a tombstone. Earlier records of another
    /// replica must not be mixed with later ones of this, or a deleted key could return.
    pub dropped_tombstone_index: LogIndex,
    /// The start offset at the last compaction.
    pub compaction_offset: u64,
    /// The start offset when a compaction last went over all retained records.
    pub full_compaction_offset: u64,
    pub losses: Losses,
    /// The segments that are known to be corrupt. A restart would otherwise forget them until the next scrub.
    pub corrupt_extents: BTreeSet<Extent>,
    /// From format version 4: the peer that has reported corruption of its own, and the first offset of that.
    pub peer_corruption: Option<(NodeId, u64)>,
    /// While the key index is rebuilt, the runs that it had. If a segment turns out to be corrupt too, their intact
    /// pages say which keys it had.
    pub retired_runs: Vec<KeyRun>,
    /// The last index that `retired_runs` cover.
    pub retired_index: LogIndex,
    /// From format version 7. It must be dropped if entries that it covers return after a loss.
    pub scan_index: ScanIndex,
}

/// New segments and their key run, which continue a layout.
pub(crate) struct LayoutExtension {
    pub segments: Vec<Segment>,
    pub run: Option<KeyRun>,
    pub last_index: LogIndex,
}

impl LayoutExtension {
    /// Frees the filters of an extension for a staged layout, which are outside the node's limit.
    pub fn without_summaries(mut self) -> Self {
        self.run.iter_mut().for_each(KeyRun::drop_summaries);
        self
    }
}

impl Layout {
    pub fn get_extents(&self) -> impl Iterator<Item = Extent> {
        self.iterate_all_segments().map(|segment| segment.extent).chain(self.runs.iter().map(|run| run.extent))
    }

    /// Iterates over the segments of the log, and then over those of the scan index.
    pub fn iterate_all_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().chain(self.scan_index.iterate_segments())
    }

    /// Returns the size of the segments that the scan index does not cover.
    pub fn count_scan_index_lag_bytes(&self) -> u64 {
        let segments = &self.segments[self.find_segment_after(self.scan_index.last_index)..];
        segments.iter().map(|segment| segment.extent.length).sum()
    }

    /// Drops the scan index, which starts its rebuild.
    pub fn reset_scan_index(&mut self) {
        self.scan_index = ScanIndex::default();
    }

    /// Iterates over the extents whose files must not be deleted.
    pub fn get_retained_extents(&self) -> impl Iterator<Item = Extent> {
        self.get_extents().chain(self.retired_runs.iter().map(|run| run.extent))
    }

    /// Returns the size of the extents that `other` does not have.
    pub fn count_exclusive_bytes(&self, other: &Self) -> u64 {
        let shared: BTreeSet<_> = other.get_extents().map(|extent| (extent.file_id, extent.position)).collect();
        let extents = self.get_extents().filter(|extent| !shared.contains(&(extent.file_id, extent.position)));
        extents.map(|extent| extent.length).sum()
    }

    /// Returns the end offset of the segment before the one at `position`.
    pub fn get_offset_before(&self, position: usize) -> u64 {
        self.segments[..position].last().map_or(0, |segment| segment.end_offset)
    }

    /// Returns the position of the first segment with an entry after `index`.
    pub fn find_segment_after(&self, index: LogIndex) -> usize {
        self.segments.partition_point(|segment| segment.last_index <= index)
    }

    /// Returns the end of the last lost range before `end_index` that is not compacted, and has records, all of which
    /// are below `trim_offset`. Returns 0 if there is none.
    pub fn get_last_trimmed_loss_index(&self, trim_offset: u64, end_index: LogIndex) -> LogIndex {
        let ranges = self.losses.get_ranges().iter();
        let trimmed = ranges.take_while(|range| range.offsets.end <= trim_offset && range.last_index < end_index);
        let uncompacted = trimmed.filter(|range| !range.offsets.is_empty() && range.last_index > self.compacted_index);
        uncompacted.last().map_or(LogIndex(0), |range| range.last_index)
    }

    /// Returns the number of records that have outlived a trim, in the segments that end after `offset`.
    pub fn count_retained_records(&self, offset: u64) -> u64 {
        self.iterate_compacted_segments(offset).map(|segment| segment.record_count).sum()
    }

    /// Like [`Self::count_retained_records`], but includes the idempotency keys.
    pub fn count_retained_items(&self, offset: u64) -> u64 {
        self.iterate_compacted_segments(offset).map(Segment::count_items).sum()
    }

    /// Returns the size of the segments that [`Self::count_retained_records`] covers.
    pub fn count_retained_bytes(&self, offset: u64) -> u64 {
        self.iterate_compacted_segments(offset).map(|segment| segment.extent.length).sum()
    }

    fn iterate_compacted_segments(&self, offset: u64) -> impl Iterator<Item = &Segment> {
        let segments = self.segments[..self.find_segment_after(self.compacted_index)].iter();
        segments.filter(move |segment| segment.end_offset > offset)
    }

    /// Iterates over the positions of the corrupt segments in ascending order.
    pub fn find_corrupt_segments(&self) -> impl Iterator<Item = usize> {
        let segment_count = if self.corrupt_extents.is_empty() { 0 } else { self.segments.len() };
        (0..segment_count).filter(|position| self.corrupt_extents.contains(&self.segments[*position].extent))
    }

    pub fn has_corrupt_segments(&self) -> bool {
        !self.corrupt_extents.is_empty()
    }

    pub fn is_indexed(&self) -> bool {
        self.indexed_index == self.last_index
    }

    /// Drops the key index, which starts its rebuild.
    pub fn reset_index(&mut self) {
        self.drop_summaries();
        let runs = std::mem::take(&mut self.runs);
        if self.is_indexed() {
            (self.retired_runs, self.retired_index) = (runs, self.indexed_index);
        }
        self.indexed_index = LogIndex(0);
    }

    /// Frees the filters of a layout that serves no lookups.
    pub fn drop_summaries(&mut self) {
        self.runs.iter_mut().for_each(KeyRun::drop_summaries);
    }

    /// Returns true if memory shows that no entry in the segments has a row with `hash`.
    pub fn is_known_absent(&self, hash: KeyHash) -> bool {
        self.is_indexed() && self.losses.is_empty() && !self.runs.iter().any(|run| run.may_contain(hash))
    }

    pub fn drop_retired_runs(&mut self) {
        (self.retired_runs, self.retired_index) = Default::default();
    }

    /// Returns the runs that cover the most entries, and the last of those.
    pub fn get_most_complete_index(&self) -> (&[KeyRun], LogIndex) {
        if self.retired_index > self.indexed_index {
            (&self.retired_runs, self.retired_index)
        } else {
            (&self.runs, self.indexed_index)
        }
    }

    pub fn apply_extension(&mut self, extension: LayoutExtension) {
        if self.is_indexed() {
            self.runs.extend(extension.run);
            self.indexed_index = extension.last_index;
        }
        self.last_index = extension.last_index;
        self.replace_segments(self.segments.len()..self.segments.len(), extension.segments);
    }

    pub fn replace_segments(&mut self, positions: Range<usize>, segments: Vec<Segment>) {
        let mut end_offset = self.get_offset_before(positions.start);
        self.segments.splice(positions.clone(), segments);
        self.corrupt_extents = self.find_corrupt_segments().map(|position| self.segments[position].extent).collect();
        // A segment without records has the end offset of its predecessor, which may have changed.
        for segment in &mut self.segments[positions.start..] {
            end_offset = end_offset.max(segment.end_offset);
            segment.end_offset = end_offset;
        }
    }

    /// Fails before a lost range, unless compaction has passed it. The entries then lack its keys.
    pub fn read_entries(
        &self,
        disk: &Disk,
        first_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadFailure> {
        let has_losses = first_index <= self.compacted_index && !self.losses.is_empty();
        if let Some(range) = self.losses.find_range_from_index(first_index.max(self.compacted_index.get_next())) {
            return Err(LostOffsets(range.offsets.clone()).into());
        }
        let (mut entries, mut encoder) = (Vec::new(), CommandEncoder::default());
        let mut collector = EntryCollector::new(&mut entries, max_bytes);
        let scan = Scan { expected_bytes: max_bytes as u64, ..Scan::new_from_index(first_index) };
        scan.visit_entries::<ReadError>(disk, &self.segments, |entry| {
            let is_affected = has_losses && entry.index <= self.compacted_index;
            let entry = if is_affected { self.losses.omit_replaced_records(entry, &mut encoder) } else { Some(entry) };
            Ok(entry.map_or(ControlFlow::Continue(()), |entry| collector.push_entry(&entry)))
        })?;
        Ok(entries)
    }

    /// The records end before the next lost range.
    pub fn read_records(&self, disk: &Disk, collector: &mut RecordCollector) -> Result<(), ReadFailure> {
        let mut end_offset = u64::MAX;
        if let Some(lost) = self.losses.find_offsets_from(collector.next_offset) {
            if lost.0.start <= collector.next_offset {
                return Err(lost.into());
            }
            end_offset = lost.0.start;
        }
        let scan = Scan {
            start: ScanStart::Offset(collector.next_offset),
            expected_bytes: collector.limits.max_bytes as u64,
            expected_end_offset: collector.next_offset.saturating_add(collector.limits.max_records as u64),
        };
        scan.visit_entries(disk, &self.segments, |entry| {
            let flow = collector.push_entry(&entry);
            Ok(if collector.next_offset >= end_offset { ControlFlow::Break(()) } else { flow })
        })
    }

    /// Returns the part of an entry that a live row of the key index stands for, as a command of its own.
    pub fn read_row_command(&self, disk: &Disk, target: RowTarget) -> Result<Bytes, ReadError> {
        let start = match target {
            RowTarget::Result { index } => ScanStart::Index(index),
            RowTarget::Record { offset } | RowTarget::ExpiringRecord { offset } | RowTarget::Tombstone { offset } => {
                ScanStart::Offset(offset)
            }
        };
        let mut command = None;
        let scan = Scan { start, expected_bytes: 0, expected_end_offset: 0 };
        scan.visit_entries::<ReadError>(disk, &self.segments, |entry| {
            let end_offset = get_entry_offsets(&entry).map_or(0, |offsets| offsets.end);
            if target.get_offset().is_some_and(|offset| end_offset <= offset) {
                return Ok(ControlFlow::Continue(()));
            }
            command = target.extract_command(&entry);
            Ok(ControlFlow::Break(()))
        })?;
        command.ok_or_else(|| {
            let extent = self.runs.first().map_or(Extent { file_id: 0, position: 0, length: 0 }, |run| run.extent);
            extent.describe_corruption(DecodeError("the key index names a record that does not exist"))
        })
    }
}

/// Writes segments and key runs. They go to separate files, because runs are replaced much sooner.
pub(crate) struct LayoutWriter<'a> {
    pub segments: DataWriter<'a>,
    pub runs: RunWriter<'a>,
    rows: RowBatch,
}

impl<'a> LayoutWriter<'a> {
    /// `segment_mode` decides whether the segments stay in the page cache. Key runs always do.
    pub fn new(disk: &'a PacedDisk, segment_mode: OpenMode) -> Self {
        Self {
            segments: DataWriter::new(disk, segment_mode),
            runs: RunWriter { file: DataWriter::new(disk, OpenMode::CreateCached) },
            rows: RowBatch::default(),
        }
    }

    /// Writes `entries`, which are all that exist after the layout's last index up to `last_index`.
    /// Updates the cached keys of `cache_id`, if it is set.
    pub async fn write_extension<E: std::borrow::Borrow<Entry>>(
        &mut self,
        entries: impl Iterator<Item = E>,
        expected_bytes: u64,
        last_index: LogIndex,
        cache_id: Option<CacheId>,
    ) -> io::Result<LayoutExtension> {
        let disk = self.segments.disk;
        self.rows.clear_rows();
        let mut builder = SegmentBuilder::new(&mut self.segments, expected_bytes);
        for entry in entries {
            let summary = self.rows.add_entry(&disk.key_hasher, entry.borrow());
            builder.limit_time_span(summary.timestamp_ms)?;
            builder.push_summarized_entry(entry.borrow(), summary)?;
            disk.yield_if_due().await;
        }
        let segments = builder.finish()?;
        let rows = self.rows.sort_latest_rows();
        if let Some(cache_id) = cache_id {
            disk.key_cache.update_rows(cache_id, rows.clone());
        }
        let run = self.runs.write_run(rows).await?;
        Ok(LayoutExtension { segments, run, last_index })
    }

    pub fn finish(self) -> io::Result<()> {
        self.segments.finish()?;
        self.runs.file.finish()
    }
}
