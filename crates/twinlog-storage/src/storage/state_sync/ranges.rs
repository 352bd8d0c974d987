//! The parts of a log that a replica can serve.

use twinlog_consensus::{Entry, LogIndex};

use super::message::{ChunkRequest, Prefix};
use crate::codec::{encode_value, get_payload_bytes, put_value};
use crate::disk::Disk;
use crate::disk::layout::Layout;
use crate::{GroupLog, StorageConfig};

/// Returns the last index up to the end of `request` that `log` knows to be committed.
pub(super) fn find_last_committed_index(log: &GroupLog, request: ChunkRequest) -> LogIndex {
    let summary = log.get_summary();
    let mut last_index = request.last_index.min(log.get_applied_index());
    if let Some(epoch) = request.last_epoch {
        // Entries with the epoch and the index of committed ones are those.
        let later_runs = summary.get_runs().iter().filter(|run| run.epoch > epoch);
        let epoch_end = later_runs.map(|run| run.first_index.get_previous()).next().unwrap_or(log.get_last_index());
        let candidate_index = epoch_end.min(request.last_index);
        if summary.get_epoch(candidate_index) == Some(epoch) {
            last_index = last_index.max(candidate_index);
        }
    }
    last_index
}

/// Returns the first part of `request` that `log` has and knows to be committed.
pub(super) fn narrow_request(log: &GroupLog, request: ChunkRequest) -> Option<ChunkRequest> {
    let (summary, layout, last_index) =
        (log.get_summary(), &log.stored.layout, find_last_committed_index(log, request));
    let mut gaps: Vec<_> =
        layout.losses.get_ranges().iter().map(|range| (range.first_index, range.last_index)).collect();
    let stored_part = find_first_part(request.first_index, last_index, &gaps)?;
    // A corrupt segment may have intact blocks, so a request for nothing else waits for its salvage.
    let corrupt_segments = layout.find_corrupt_segments().map(|position| &layout.segments[position]);
    gaps.extend(corrupt_segments.map(|segment| (segment.first_index, segment.last_index)));
    gaps.sort_unstable();
    let (first_index, last_index) = find_first_part(request.first_index, last_index, &gaps).unwrap_or(stored_part);
    Some(ChunkRequest { first_index, last_index, last_epoch: summary.get_epoch(last_index), ..request })
}

/// Returns the first and the last index of the first part of a range that is outside the sorted `gaps`.
fn find_first_part(
    mut first_index: LogIndex,
    mut last_index: LogIndex,
    gaps: &[(LogIndex, LogIndex)],
) -> Option<(LogIndex, LogIndex)> {
    for &(gap_start, gap_end) in gaps {
        if (gap_start..=gap_end).contains(&first_index) {
            first_index = gap_end.get_next();
        } else if gap_start > first_index {
            last_index = last_index.min(gap_start.get_previous());
        }
    }
    (first_index <= last_index).then_some((first_index, last_index))
}

/// Returns the first of `entries`, and further ones up to the size of a chunk.
pub(in crate::storage) fn collect_chunk<'a>(
    config: &StorageConfig,
    entries: impl Iterator<Item = &'a Entry>,
) -> Vec<Entry> {
    let mut byte_count = 0;
    let has_space = |entry: &&Entry| {
        let previous_byte_count = byte_count;
        byte_count += get_payload_bytes(entry) as u64;
        previous_byte_count < config.state_sync_chunk_bytes
    };
    entries.take_while(has_space).cloned().collect()
}

pub(super) fn describe_prefix(disk: &Disk, layout: &Layout) -> Prefix {
    let Layout { compacted_index, reference_index, dropped_tombstone_index, full_compaction_offset, .. } = *layout;
    let contents =
        (disk.node_file.get_identity().storage_id, compacted_index, reference_index, layout.count_retained_records(0));
    let mut identity = Vec::from(encode_value(&contents));
    for range in layout.losses.get_ranges() {
        put_value(&mut identity, &(range.first_index, range.last_index));
    }
    Prefix {
        id: xxhash_rust::xxh3::xxh3_64(&identity),
        compacted_index,
        reference_index,
        dropped_tombstone_index,
        full_compaction_offset,
    }
}
