//! Decides which rewrite of [`crate::disk::rewrite`] the layout of one group needs.

use std::{collections::BTreeSet, ops::Range};

use twinlog_consensus::{GroupId, LogIndex};
use twinlog_state_machine::{ScanClass, TrimPoint};

use crate::disk::key_run::{KeyRun, Tombstones};
use crate::disk::layout::Layout;
use crate::disk::rewrite::Task;
use crate::disk::segment::{MAX_TIME_SPAN_MS, Segment};
use crate::{StorageConfig, WriteSequence};

const MIN_MERGED_RUN_COUNT: usize = 4;
pub(super) const MAX_MERGED_RUN_COUNT: usize = 64;
/// A record and an idempotency key.
const MAX_ITEMS_PER_OFFSET: u64 = 2;
/// Above the size of a usual row with a balance. A merge of larger rows that does not fit fails alone.
const LARGE_ROW_BYTES: u64 = 80;
const TRIMMED_PER_RETAINED_RECORD: u64 = 8;
/// Bounds the superseded records that a scan reads for each one that it returns.
const SCAN_LIST_GROWTH_FACTOR: u64 = 3;
const MIN_MERGED_SCAN_SEGMENT_COUNT: usize = 8;
/// The bytes of the log that a scan reads for each byte of the scan index.
const SCAN_INDEX_LAG_FACTOR: u64 = 8;

/// A compaction of one group, which takes several tasks if the trimmed range is large.
#[derive(Clone, Copy)]
pub(super) struct CompactionPass {
    pub incarnation: WriteSequence,
    /// The entries up to this index are done.
    pub done_index: LogIndex,
    pub trim_offset: u64,
    /// A pass from the start of the log also drops the older records of a deleted key, so it can drop the tombstone.
    pub tombstones: Tombstones,
    /// The end of the segments when the pass started. Its first steps have not seen a later tombstone, so that must stay.
    pub last_known_index: LogIndex,
    /// True if only a full disk has started the pass, which may free nothing.
    pub is_speculative: bool,
}

impl CompactionPass {
    /// Returns a pass over all retained records if it drops tombstones, and otherwise over the newly trimmed ones.
    fn new(layout: &Layout, trim_offset: u64, incarnation: WriteSequence, tombstones: Tombstones) -> Self {
        let done_index = if tombstones == Tombstones::Drop { LogIndex(0) } else { layout.compacted_index };
        Self {
            incarnation,
            done_index,
            trim_offset,
            tombstones,
            last_known_index: layout.last_index,
            is_speculative: false,
        }
    }
}

/// Merges the newest runs once they outweigh an older one, which keeps the number of runs logarithmic.
pub(super) fn plan_run_merge(runs: &[KeyRun], config: &StorageConfig) -> Option<Task> {
    let count_rows = |positions: Range<usize>| runs[positions].iter().map(|run| run.row_count).sum::<u64>();
    if runs.len() > MAX_MERGED_RUN_COUNT {
        // Taking the smallest first rewrites each row of a rebuilt replica twice, and not once for every 64 runs.
        let windows = (MAX_MERGED_RUN_COUNT..=runs.len()).map(|end| end - MAX_MERGED_RUN_COUNT..end);
        return windows.min_by_key(|window| count_rows(window.clone()).ilog2()).map(Task::MergeRuns);
    }
    let mut later_row_count = count_rows(0..runs.len());
    let start = runs.iter().enumerate().position(|(position, run)| {
        later_row_count -= run.row_count;
        // The filter of a small run has a tenth of the false positives, so more of them can wait for one merge.
        let min_run_count = if run.is_small() { config.small_run_merge_count } else { MIN_MERGED_RUN_COUNT };
        let size_ratio = (min_run_count as u64 / 2).saturating_sub(1).max(1);
        runs.len() - position >= min_run_count && size_ratio * run.row_count <= later_row_count
    })?;
    Some(Task::MergeRuns(start..runs.len()))
}

/// Rewrites a run whose summaries are corrupt or not stored, so that a start need not compute them from its pages,
/// or whose checksums have no seed.
pub(super) fn plan_run_rewrite(runs: &[KeyRun]) -> Option<Task> {
    let position = runs.iter().rposition(|run| run.needs_rewrite())?;
    Some(Task::MergeRuns(position..position + 1))
}

/// Merges all runs if most of their rows are dead, as after the expiry of records or idempotency keys, and the others
/// fit into `available_bytes`.
pub(super) fn plan_dead_row_drop(layout: &Layout, available_bytes: u64) -> Option<Task> {
    let row_count: u64 = layout.runs.iter().map(|run| run.row_count).sum();
    let max_live_count: u64 = layout.segments.iter().map(Segment::count_items).sum();
    let task = Task::MergeRuns(0..layout.runs.len());
    let output_bytes = task.get_input_bytes(layout).min(max_live_count * LARGE_ROW_BYTES);
    (layout.is_indexed() && row_count > 2 * max_live_count && output_bytes <= available_bytes).then_some(task)
}

/// Rewrites the first compacted segments whose idempotency keys are all forgotten.
pub(super) fn plan_forgotten_key_drop(layout: &Layout, trim_point: TrimPoint, config: &StorageConfig) -> Option<Task> {
    let end = layout.find_segment_after(layout.compacted_index.min(trim_point.idempotency_start_index));
    let is_forgotten =
        |position: usize| position < end && layout.segments[position].has_only_forgotten_keys(trim_point);
    let start = (0..end).find(|position| is_forgotten(*position))?;
    Some(Task::MergeSegments(select_step(layout, start, config, is_forgotten)))
}

/// Compacts the segments that have no record whose trim would start a pass, once they have forgotten idempotency keys, or
/// once entries such as the commits of cursors fill half a segment.
pub(super) fn plan_recordless_pass(
    layout: &Layout,
    trim_point: TrimPoint,
    incarnation: WriteSequence,
    keeps_later_entries: bool,
    config: &StorageConfig,
) -> Option<CompactionPass> {
    let uncompacted = layout.segments[layout.find_segment_after(layout.compacted_index)..].iter();
    let trimmed = Vec::from_iter(uncompacted.take_while(|segment| segment.end_offset <= trim_point.start_offset));
    let mut compactable = trimmed.iter().rev().skip_while(|segment| keeps_later_entries && segment.record_count == 0);
    let unused_segments = compactable.clone().filter(|segment| segment.count_items() == 0);
    let is_due = unused_segments.map(|segment| segment.extent.length).sum::<u64>() >= config.segment_bytes / 2
        || compactable.any(|segment| segment.has_only_forgotten_keys(trim_point));
    is_due.then(|| CompactionPass::new(layout, trim_point.start_offset, incarnation, Tombstones::Keep))
}

/// Compacts all retained records for a full disk. No count shows the size of those that small records have superseded.
pub(super) fn plan_speculative_pass(
    layout: &Layout,
    trim_offset: u64,
    incarnation: WriteSequence,
) -> Option<CompactionPass> {
    let is_due = trim_offset > layout.full_compaction_offset && layout.count_retained_items(0) > 0;
    let pass = CompactionPass::new(layout, trim_offset, incarnation, Tombstones::Drop);
    is_due.then_some(CompactionPass { is_speculative: true, ..pass })
}

/// Returns the segments from `start` that `accepts`, up to about one segment size.
pub(super) fn select_step(
    layout: &Layout,
    start: usize,
    config: &StorageConfig,
    accepts: impl Fn(usize) -> bool,
) -> Range<usize> {
    let mut byte_count = 0;
    let selected = (start..layout.segments.len()).take_while(|position| {
        byte_count += layout.segments[*position].extent.length;
        *position == start || (byte_count <= config.segment_bytes && accepts(*position))
    });
    start..start + selected.count()
}

/// Returns whether the segment at `position` holds only retained records, is at least half trimmed, or starts before
/// the end of a trimmed lost range.
pub(super) fn is_worth_compacting(layout: &Layout, position: usize, trim_offset: u64) -> bool {
    layout.segments.get(position).is_some_and(|segment| {
        segment.last_index <= layout.compacted_index
            || segment.end_offset <= trim_offset + segment.record_count / 2
            || segment.first_index <= layout.get_last_trimmed_loss_index(trim_offset, LogIndex(u64::MAX))
    })
}

pub(super) fn plan_pass(layout: &Layout, trim_offset: u64, incarnation: WriteSequence) -> Option<CompactionPass> {
    let position = layout.find_segment_after(layout.compacted_index);
    // Segments without records are compacted only on the way to trimmed records.
    let first_with_records = (position..layout.segments.len()).find(|next| layout.segments[*next].record_count > 0);
    let has_trimmed_records = trim_offset > layout.compaction_offset
        && (first_with_records.is_some_and(|position| is_worth_compacting(layout, position, trim_offset))
            || layout.get_last_trimmed_loss_index(trim_offset, LogIndex(u64::MAX)) > LogIndex(0));
    let create_pass = |tombstones| CompactionPass::new(layout, trim_offset, incarnation, tombstones);
    if needs_full_pass(layout, trim_offset) && (has_trimmed_records || layout.count_retained_items(0) > 0) {
        return Some(create_pass(Tombstones::Drop));
    }
    has_trimmed_records.then(|| create_pass(Tombstones::Keep))
}

/// Returns whether to rewrite the records that outlived earlier trims, some of which are replaced or deleted by now.
///
/// That happens once their number, tombstones included, or their size has grown by half. If they do not grow,
/// it happens rarely enough to cost a fraction of the trimmed records (`journal/storage/retention-cost.md`).
fn needs_full_pass(layout: &Layout, trim_offset: u64) -> bool {
    let trimmed_count = trim_offset.saturating_sub(layout.full_compaction_offset);
    let retained_count = layout.count_retained_items(0);
    // A merged segment counts as added as a whole, so this can be too high.
    let added_count =
        layout.count_retained_items(layout.full_compaction_offset).min(MAX_ITEMS_PER_OFFSET * trimmed_count);
    let has_grown = 3 * added_count >= retained_count
        || 3 * layout.count_retained_bytes(layout.full_compaction_offset) >= layout.count_retained_bytes(0);
    trimmed_count > 0 && (has_grown || trimmed_count >= TRIMMED_PER_RETAINED_RECORD * retained_count)
}

/// Returns `None` if the next segment of `pass` has an entry after `max_index`.
pub(super) fn plan_compaction_step(
    layout: &Layout,
    pass: CompactionPass,
    max_index: LogIndex,
    keeps_later_entries: bool,
    config: &StorageConfig,
) -> Option<Task> {
    let start = layout.find_segment_after(pass.done_index);
    let is_held = |position: usize| layout.segments.get(position).is_some_and(|segment| segment.last_index > max_index);
    if is_held(start) {
        return None;
    }
    let is_known = |position| position < layout.find_segment_after(pass.last_known_index);
    let positions = select_step(layout, start, config, |position| {
        !is_held(position)
            && is_known(position) == is_known(start)
            && is_worth_compacting(layout, position, pass.trim_offset)
    });
    let tombstones = if is_known(start) { pass.tombstones } else { Tombstones::Keep };
    Some(Task::Compact { positions, trim_offset: pass.trim_offset, tombstones, keeps_later_entries })
}

fn can_merge(layout: &Layout, first_position: usize, last_position: usize) -> bool {
    let (first, last) = (&layout.segments[first_position], &layout.segments[last_position]);
    let first_timestamps_ms =
        layout.segments[first_position..last_position].iter().find_map(|segment| segment.timestamps_ms);
    let is_compacted = |segment: &Segment| segment.last_index <= layout.compacted_index;
    let time_span_ms =
        first_timestamps_ms.zip(last.timestamps_ms).map_or(0, |((start, _), (_, end))| end.saturating_sub(start));
    is_compacted(first) == is_compacted(last) && (is_compacted(first) || time_span_ms <= MAX_TIME_SPAN_MS)
}

/// Merges adjacent small segments once they fill half a segment, or are many and at least double the first.
pub(super) fn plan_segment_merge(
    layout: &Layout,
    group_id: GroupId,
    replica_count: usize,
    config: &StorageConfig,
) -> Option<Task> {
    let min_merge_count = config.get_segment_merge_count(replica_count);
    // Each checkpoint adds a segment to every group, so with one threshold all groups would be rewritten at once.
    let jitter = xxhash_rust::xxh3::xxh3_64(&group_id.0.to_le_bytes()) as usize % min_merge_count;
    let merge_count = min_merge_count + jitter;
    let segments = &layout.segments;
    let is_small = |position: usize| segments[position].extent.length < config.get_final_segment_bytes();
    let mut start = 0;
    loop {
        start = (start..segments.len()).find(|position| is_small(*position))?;
        let positions =
            select_step(layout, start, config, |position| is_small(position) && can_merge(layout, start, position));
        let task = Task::MergeSegments(positions.clone());
        let byte_count = task.get_input_bytes(layout);
        let are_many = positions.len() >= merge_count;
        if (are_many && byte_count >= 2 * segments[start].extent.length) || byte_count >= config.segment_bytes / 2 {
            return Some(task);
        }
        // At the end of the log, no later start selects more.
        start = if are_many || positions.end < segments.len() { start + 1 } else { positions.end };
    }
}

/// Merges a list of the scan index that has grown, or else extends the index once a scan would read much of the log.
pub(super) fn plan_scan_index_task(layout: &Layout, config: &StorageConfig) -> Option<Task> {
    let plan_merge = |class| {
        let list = layout.scan_index.get_list(class);
        let is_small = |segment: &&Segment| segment.extent.length < config.get_final_segment_bytes();
        let (end, small_count) = (list.segments.len(), list.segments.iter().rev().take_while(is_small).count());
        if list.count_records() > SCAN_LIST_GROWTH_FACTOR * list.merged_record_count {
            return Some(Task::MergeScanList(class, 0..end));
        }
        (small_count >= MIN_MERGED_SCAN_SEGMENT_COUNT).then(|| Task::MergeScanList(class, end - small_count..end))
    };
    ScanClass::ALL.into_iter().find_map(plan_merge).or_else(|| {
        // A larger step copies fewer versions of each balance.
        let max_lag_bytes = (SCAN_INDEX_LAG_FACTOR * layout.scan_index.count_bytes())
            .clamp(config.get_large_segment_bytes(), config.segment_bytes);
        let start = layout.find_segment_after(layout.scan_index.last_index);
        (layout.count_scan_index_lag_bytes() >= max_lag_bytes)
            .then(|| Task::ExtendScanIndex(select_step(layout, start, config, |_| true)))
    })
}

/// Returns whether the scan index takes enough space to be dropped on a full disk. A scan is then at most 16 times slower.
pub(super) fn has_large_scan_index(layout: &Layout) -> bool {
    let log_bytes = || layout.segments.iter().map(|segment| segment.extent.length).sum();
    let index_bytes = layout.scan_index.count_bytes();
    index_bytes > 0 && 16 * index_bytes >= log_bytes()
}

/// Moves extents out of mostly unused files, so that those can be deleted.
pub(super) fn plan_move(layout: &Layout, sparse_file_ids: &BTreeSet<u64>, config: &StorageConfig) -> Option<Task> {
    if sparse_file_ids.is_empty() {
        return None;
    }
    let segments = &layout.segments;
    let is_sparse = |position: usize| sparse_file_ids.contains(&segments[position].extent.file_id);
    if let Some(start) = (0..segments.len()).find(|position| is_sparse(*position)) {
        let accepts = |position| is_sparse(position) && can_merge(layout, start, position);
        return Some(Task::MergeSegments(select_step(layout, start, config, accepts)));
    }
    for class in ScanClass::ALL {
        let is_sparse = |segment: &Segment| sparse_file_ids.contains(&segment.extent.file_id);
        if let Some(position) = layout.scan_index.get_list(class).segments.iter().position(is_sparse) {
            return Some(Task::MergeScanList(class, position..position + 1));
        }
    }
    let position = layout.runs.iter().position(|run| sparse_file_ids.contains(&run.extent.file_id))?;
    Some(Task::MergeRuns(position..position + 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{data_file::Extent, key_run::Geometry};

    fn create_run(row_count: u64) -> KeyRun {
        KeyRun::new(Extent { file_id: 0, position: 0, length: 0 }, row_count, Geometry::new_v1(24 * row_count))
    }

    /// Performs the planned merges, and returns the number of rows written.
    fn merge_runs(runs: &mut Vec<KeyRun>) -> u64 {
        let mut written_row_count = 0;
        while let Some(Task::MergeRuns(positions)) = plan_run_merge(runs, &StorageConfig::default()) {
            let row_count = runs[positions.clone()].iter().map(|run| run.row_count).sum();
            runs.splice(positions, [create_run(row_count)]);
            written_row_count += row_count;
        }
        written_row_count
    }

    #[test]
    fn runs_of_a_rebuilt_replica_are_merged_in_two_passes() {
        let mut runs: Vec<_> = (0..2500).map(|number| create_run(70_000 + number * 7919 % 1000)).collect();
        let written_row_count = merge_runs(&mut runs);
        assert!(runs.len() == 1 && written_row_count <= 2 * runs[0].row_count, "{written_row_count} rows for {runs:?}");
    }

    #[test]
    fn checkpoints_leave_few_runs() {
        for row_count in [10, 300, 20_000, 100_000] {
            let mut runs = Vec::new();
            for _ in 0..5000 {
                runs.push(create_run(row_count));
                merge_runs(&mut runs);
                let large_count = runs.iter().filter(|run| !run.is_small()).count();
                assert!(runs.len() <= 32 && large_count <= 13, "{runs:?}");
            }
        }
    }
}
