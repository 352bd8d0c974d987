//! Background rewrites of one group's data: merges, the compaction of trimmed records, and index rebuilds.

pub(crate) mod splice;

use std::{ops::ControlFlow, ops::Range, sync::Arc};

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{
    CommandEncoder, RowTarget, ScanClass, TrimPoint, compact_entry, get_entry_offsets, iterate_records,
};

use self::splice::{RepairMethod, Replacement};
use super::key_run::{KeyHash, KeyRow, KeyRun, RowBatch, Tombstones, Version, find_versions_paced};
use super::layout::losses::fill::{Filled, FoundEntries, fill_lost_range};
use super::layout::losses::row_recovery::{RecoveredRows, recover_rows};
use super::layout::losses::salvage::{Salvaged, salvage_segments};
use super::layout::losses::{Losses, update_rows};
use super::layout::{Layout, LayoutWriter};
use super::read_retry::LossPolicy;
use super::scan_index::{ScanIndex, extend_index, merge_list};
use super::segment::{Scan, ScanStart, Segment, SegmentBuilder, read_segments, scan_paced, write_segments};
use super::{JobError, ReadError, pacing::PacedDisk};

/// A rewrite. Its ranges are positions in the layout that it was planned on.
#[derive(Clone, Debug)]
pub(crate) enum Task {
    /// Also moves a single run out of a sparse file, or rewrites it with intact summaries in the newest format.
    MergeRuns(Range<usize>),
    /// Also moves a single segment out of a sparse file, and drops the forgotten idempotency keys of compacted entries.
    MergeSegments(Range<usize>),
    /// Drops the records below `trim_offset` that are not the latest of their key.
    Compact {
        positions: Range<usize>,
        trim_offset: u64,
        tombstones: Tombstones,
        /// Keeps the entries after the last trimmed record, as [`crate::GroupLog::has_holding_cursor`] requires.
        keeps_later_entries: bool,
    },
    /// Adds the segments to the key index.
    IndexSegments(Range<usize>),
    /// Adds the segments to the scan index.
    ExtendScanIndex(Range<usize>),
    /// Merges the segments at these positions of a list of the scan index. Also moves them out of a sparse file.
    MergeScanList(ScanClass, Range<usize>),
    /// Frees the space of the former key index once every segment is verified, so that no salvage needs it.
    DropRetiredRuns,
    /// Rewrites the corrupt segments at `positions` without their unreadable blocks, which become lost ranges.
    Salvage {
        positions: Vec<usize>,
        expired_producer_count: u64,
        policy: LossPolicy,
    },
    FillLostRange(Arc<FoundEntries>),
    Repair(Arc<Replacement>),
    /// Removes the rows of lost entries that later entries supersede.
    UpdateLostRows,
}

/// What a task has written.
pub(crate) enum TaskOutput {
    MergedRuns {
        positions: Range<usize>,
        run: Option<KeyRun>,
    },
    /// `compaction` is `None` for a merge.
    Segments {
        positions: Range<usize>,
        segments: Vec<Segment>,
        compaction: Option<CompactedRange>,
    },
    Index {
        indexed_index: LogIndex,
        run: Option<KeyRun>,
    },
    ScanIndex(Box<ScanIndex>),
    VerifiedSegments,
    /// All segments of the layout after the replacement.
    Repaired(Arc<Replacement>, Vec<Segment>),
    RecoveredRows(Arc<Replacement>, Option<RecoveredRows>),
    Salvaged(Salvaged),
    Filled(Option<Filled>),
    LostRows(Losses),
}

/// How far a compaction went.
#[derive(Clone, Copy)]
pub(crate) struct CompactedRange {
    /// The last trimmed entry.
    pub last_index: LogIndex,
    pub dropped_tombstone_index: LogIndex,
}

impl Task {
    pub fn get_input_bytes(&self, layout: &Layout) -> u64 {
        match self {
            Self::MergeRuns(positions) => layout.runs[positions.clone()].iter().map(|run| run.extent.length).sum(),
            Self::MergeScanList(class, positions) => {
                let segments = &layout.scan_index.get_list(*class).segments[positions.clone()];
                segments.iter().map(|segment| segment.extent.length).sum()
            }
            Self::MergeSegments(positions)
            | Self::Compact { positions, .. }
            | Self::IndexSegments(positions)
            | Self::ExtendScanIndex(positions) => {
                layout.segments[positions.clone()].iter().map(|segment| segment.extent.length).sum()
            }
            Self::FillLostRange(_) | Self::Repair(_) | Self::UpdateLostRows | Self::DropRetiredRuns => 0,
            Self::Salvage { positions, .. } => {
                positions.iter().map(|position| layout.segments[*position].extent.length).sum()
            }
        }
    }

    /// Returns whether the task merges extents of less than half a page on average. The padding of their files and
    /// their entries in the manifest can take more space than their data.
    pub fn merges_small_extents(&self, layout: &Layout) -> bool {
        let (Self::MergeRuns(positions) | Self::MergeSegments(positions)) = self else { return false };
        positions.len() > 1 && self.get_input_bytes(layout) < (positions.len() * crate::PAGE_BYTES / 2) as u64
    }

    /// Returns whether the group's second copy, or calls to the group, wait for the task.
    pub fn is_repair(&self) -> bool {
        !matches!(
            self,
            Self::MergeRuns(_)
                | Self::MergeSegments(_)
                | Self::Compact { .. }
                | Self::ExtendScanIndex(_)
                | Self::MergeScanList(..)
        )
    }

    /// `trim_point` is that of the checkpoint at which `layout` ends.
    pub async fn run(
        self,
        layout: &Layout,
        trim_point: TrimPoint,
        writer: &mut LayoutWriter<'_>,
    ) -> Result<TaskOutput, JobError> {
        let (disk, input_bytes) = (writer.segments.disk, self.get_input_bytes(layout));
        let needs_tombstones = layout.losses.needs_tombstones(layout.last_index);
        match self {
            Self::MergeRuns(positions) => {
                let tombstones =
                    if positions.start == 0 && !needs_tombstones { Tombstones::Drop } else { Tombstones::Keep };
                let has_own_file = input_bytes >= disk.config.get_large_segment_bytes();
                if has_own_file {
                    writer.runs.file.close_file()?;
                }
                let runs = &layout.runs[positions.clone()];
                let is_upgrade = runs.iter().any(|run| run.geometry.checksum_seed.is_none());
                let record_hashes = is_upgrade.then(|| read_first_hashes(disk, layout)).flatten();
                let is_expiry = |hash| record_hashes.as_ref().is_some_and(|hashes| !hashes.contains(&hash));
                let run = writer.runs.merge_runs(runs, tombstones, trim_point, is_expiry).await?;
                if has_own_file {
                    writer.runs.file.close_file()?;
                }
                Ok(TaskOutput::MergedRuns { positions, run })
            }
            Self::MergeSegments(positions) => {
                let mut builder = SegmentBuilder::new(&mut writer.segments, input_bytes);
                let mut encoder = CommandEncoder::default();
                scan_paced::<JobError>(disk, &layout.segments[positions.clone()], |entry| {
                    let kept_entry =
                        if entry.index <= layout.compacted_index && entry.index < trim_point.idempotency_start_index {
                            compact_entry(&entry, trim_point, |_| true, &mut encoder)
                        } else {
                            Some(entry)
                        };
                    Ok(kept_entry.iter().try_for_each(|entry| builder.push_entry(entry))?)
                })
                .await?;
                Ok(TaskOutput::Segments { positions, segments: builder.finish()?, compaction: None })
            }
            Self::Compact { positions, trim_offset, tombstones, keeps_later_entries } => {
                let entries = read_segments(disk, &layout.segments[positions.clone()]).await?;
                let trim_point = TrimPoint { start_offset: trim_offset, ..trim_point };
                let tombstones = if needs_tombstones { Tombstones::Keep } else { tombstones };
                let last_index =
                    find_last_trimmed_index(layout, &positions, &entries, trim_offset, keeps_later_entries);
                let (segments, range) =
                    compact_entries(layout, &entries, last_index, trim_point, tombstones, writer).await?;
                Ok(TaskOutput::Segments { positions, segments, compaction: Some(range) })
            }
            Self::IndexSegments(positions) => {
                let mut rows = RowBatch::default();
                scan_paced::<JobError>(disk, &layout.segments[positions.clone()], |entry| {
                    if entry.index > layout.indexed_index {
                        rows.add_entry(&disk.key_hasher, &entry);
                    }
                    Ok(())
                })
                .await?;
                let indexed_index = layout
                    .segments
                    .get(positions.end)
                    .map_or(layout.last_index, |next| next.first_index.get_previous());
                Ok(TaskOutput::Index { indexed_index, run: writer.runs.write_run(rows.sort_latest_rows()).await? })
            }
            Self::ExtendScanIndex(positions) => {
                let index = extend_index(&layout.scan_index, &layout.segments[positions], &mut writer.segments).await?;
                Ok(TaskOutput::ScanIndex(index.into()))
            }
            Self::MergeScanList(class, positions) => {
                let index = merge_list(&layout.scan_index, class, positions, &mut writer.segments).await?;
                Ok(TaskOutput::ScanIndex(index.into()))
            }
            Self::Salvage { positions, expired_producer_count, policy } => {
                salvage_segments(layout, &positions, expired_producer_count, policy, trim_point, writer)
                    .await
                    .map(TaskOutput::Salvaged)
            }
            Self::DropRetiredRuns => {
                scan_paced(disk, &layout.segments, |_| Ok(())).await.map(|()| TaskOutput::VerifiedSegments)
            }
            Self::Repair(replacement) if replacement.method == RepairMethod::RecoverRows => {
                let rows = recover_rows(disk, layout, &replacement.layout).await?;
                Ok(TaskOutput::RecoveredRows(replacement, rows))
            }
            Self::Repair(replacement) => {
                let segments = replacement.write_segments(layout, trim_point, writer).await?;
                Ok(TaskOutput::Repaired(replacement, segments))
            }
            Self::FillLostRange(found) => fill_lost_range(layout, &found, writer).await.map(TaskOutput::Filled),
            Self::UpdateLostRows => Ok(TaskOutput::LostRows(update_rows(disk, layout).await?)),
        }
    }
}

impl TaskOutput {
    /// Applies the output of a task on `planned` to `current`. Returns false if its inputs are no longer there.
    pub fn apply(self, planned: &Layout, current: &mut Layout) -> bool {
        // Checkpoints only append, so the inputs are at the same positions unless a repair or a reset replaced them.
        match self {
            Self::MergedRuns { positions, run } if current.runs.starts_with(&planned.runs[..positions.end]) => {
                current.runs.splice(positions, run);
            }
            Self::Segments { positions, segments, compaction }
                if current.segments.starts_with(&planned.segments[..positions.end]) =>
            {
                let count_keys =
                    |segments: &[Segment]| segments.iter().map(|segment| segment.idempotency_keys.count).sum::<u64>();
                if count_keys(&segments) < count_keys(&planned.segments[positions.clone()]) {
                    current.reference_index = current.reference_index.max(planned.last_index);
                }
                current.replace_segments(positions, segments);
                if let Some(range) = compaction {
                    current.compacted_index = current.compacted_index.max(range.last_index);
                    current.dropped_tombstone_index =
                        current.dropped_tombstone_index.max(range.dropped_tombstone_index);
                    current.reference_index = current.reference_index.max(planned.last_index);
                    if range.dropped_tombstone_index > current.scan_index.last_index {
                        // No merge would drop the records that these tombstones have deleted.
                        current.reset_scan_index();
                    }
                }
            }
            Self::ScanIndex(index) if current.scan_index == planned.scan_index && current.losses == planned.losses => {
                current.scan_index = *index;
            }
            Self::Index { indexed_index, run }
                if current.indexed_index == planned.indexed_index
                    && current.segments.starts_with(&planned.segments) =>
            {
                current.runs.extend(run);
                current.indexed_index = indexed_index;
                if current.is_indexed() {
                    current.drop_retired_runs();
                }
            }
            Self::VerifiedSegments if !current.has_corrupt_segments() => current.drop_retired_runs(),
            Self::LostRows(losses) if current.losses == planned.losses => current.losses = losses,
            _ => return false,
        }
        true
    }
}

/// Returns the hash of the key at offset 0 if the segments have one, or `None` if they cannot tell.
fn read_first_hashes(disk: &PacedDisk, layout: &Layout) -> Option<Vec<KeyHash>> {
    let mut hashes = Vec::new();
    let scan = Scan { start: ScanStart::Offset(0), expected_bytes: 0, expected_end_offset: 0 };
    let result = scan.visit_entries::<ReadError>(disk, &layout.segments, |entry| {
        let record = iterate_records(&entry, 0).next().filter(|record| record.offset == 0);
        hashes.extend(record.map(|record| disk.key_hasher.hash_index_key(record.get_index_key())));
        Ok(if get_entry_offsets(&entry).is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    });
    (result.is_ok() && layout.losses.is_empty()).then_some(hashes)
}

/// Returns the index up to which a trim to `trim_offset` compacts `entries`, which are those of the segments at
/// `positions`, or 0. It can be the end of a lost range.
fn find_last_trimmed_index(
    layout: &Layout,
    positions: &Range<usize>,
    entries: &[Entry],
    trim_offset: u64,
    keeps_later_entries: bool,
) -> LogIndex {
    let later_segments = &layout.segments[positions.end..];
    let has_untrimmed_records = |entry: &&Entry| {
        entry.index > layout.compacted_index
            && get_entry_offsets(entry).is_some_and(|offsets| offsets.end > trim_offset)
    };
    // The records of a lost range may come back, so the compacted prefix ends before one that is not trimmed.
    let untrimmed_range = layout.losses.get_ranges().iter().find(|range| range.offsets.end > trim_offset);
    let kept_indexes = [
        entries.iter().find(has_untrimmed_records).map(|entry| entry.index),
        untrimmed_range.map(|range| range.first_index.max(layout.compacted_index.get_next())),
        later_segments.first().map(|segment| segment.first_index),
    ];
    let end_index = kept_indexes.into_iter().flatten().fold(LogIndex(u64::MAX), LogIndex::min);
    let next_records = later_segments.iter().find(|segment| segment.record_count > 0);
    let has_later_trimmed_record = layout.get_last_trimmed_loss_index(trim_offset, LogIndex(u64::MAX)) >= end_index
        || next_records.is_some_and(|segment| segment.end_offset < trim_offset + segment.record_count);
    let can_end_prefix = |entry: &&Entry| {
        !keeps_later_entries
            || has_later_trimmed_record
            || entry.index <= layout.compacted_index
            || get_entry_offsets(entry).is_some()
    };
    let last_entry = entries.iter().filter(|entry| entry.index < end_index).rfind(can_end_prefix);
    last_entry.map_or(LogIndex(0), |entry| entry.index).max(layout.get_last_trimmed_loss_index(trim_offset, end_index))
}

/// Writes the retained records of the `entries` up to `last_index`, followed by the other entries.
async fn compact_entries(
    layout: &Layout,
    entries: &[Entry],
    last_index: LogIndex,
    trim_point: TrimPoint,
    tombstones: Tombstones,
    writer: &mut LayoutWriter<'_>,
) -> Result<(Vec<Segment>, CompactedRange), JobError> {
    let disk = writer.segments.disk;
    let (trimmed, kept) = entries.split_at(entries.partition_point(|entry| entry.index <= last_index));
    let latest_offsets = find_latest_records(disk, layout, trimmed, tombstones).await?;

    let mut encoder = CommandEncoder::default();
    let is_latest = |offset| latest_offsets.binary_search(&offset).is_ok();
    let retained = trimmed.iter().filter_map(|entry| compact_entry(entry, trim_point, is_latest, &mut encoder));
    let new_entries: Vec<_> = retained.chain(kept.iter().cloned()).collect();
    let has_tombstone = |entry: &&Entry| iterate_records(entry, 0).any(|record| record.deletes_key(u64::MAX));
    // A tombstone that a later record replaces needs no mention: that record takes its role.
    let last_dropped = trimmed.iter().rfind(has_tombstone).filter(|_| tombstones == Tombstones::Drop);
    let dropped_tombstone_index = last_dropped.map_or(LogIndex(0), |entry| entry.index);
    let segments = write_segments(&mut writer.segments, &new_entries, last_index).await?;
    Ok((segments, CompactedRange { last_index, dropped_tombstone_index }))
}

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
        RowTarget::Result { .. } => false,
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
