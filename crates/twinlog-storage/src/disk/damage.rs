//! Drops damaged blocks that a trim has made obsolete, so that a log without an intact copy can be transferred again.
//!
//! A trim keeps the latest record of each key and the expiries of producers. The key index lists both, so it shows
//! whether a block that cannot be read holds any. If it holds none, compaction would have dropped the whole block.

use std::{collections::BTreeSet, ops::Range};

use twinlog_consensus::Entry;
use twinlog_state_machine::TrimPoint;

use super::key_run::{KeyRow, Tombstones, Version, find_versions};
use super::layout::{Layout, LayoutWriter};
use super::pacer::Pacer;
use super::rewrite::{CompactedRange, TaskOutput, compact_entries};
use super::segment::{DamagedRange, scan_intact_blocks};
use super::{Disk, JobError, ReadError};
use crate::DecodeError;

/// Why damaged blocks cannot be dropped.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum KeptDamage {
    #[error("the segments could be read again")]
    NotReproduced,
    #[error("the damaged offsets {offsets:?} are not trimmed")]
    NotTrimmed { offsets: Vec<Range<u64>> },
    #[error(
        "the damaged offsets {offsets:?} hold the latest records of {key_count} keys and the expiries of \
         {producer_count} producers"
    )]
    Retained { offsets: Vec<Range<u64>>, key_count: usize, producer_count: usize },
}

/// Runs [`super::rewrite::Task::DropDamage`]. `layout` must be indexed.
pub(super) fn drop_damage(
    layout: &Layout,
    positions: &[usize],
    trim_point: TrimPoint,
    writer: &mut LayoutWriter<'_>,
    pacer: &mut Pacer,
) -> Result<TaskOutput, JobError> {
    let disk = writer.segments.disk;
    let mut log = DamagedLog { disk, layout, ranges: Vec::new() };
    let mut end_position = 0;
    for &position in positions {
        let ranges = log.scan_segment(pacer, position, drop)?;
        end_position = if ranges.is_empty() { end_position } else { position + 1 };
        log.ranges.extend(ranges);
    }
    let Some(DamagedRange { offsets: last_offsets, last_index }) = log.ranges.last().cloned() else {
        return Ok(TaskOutput::DamageKept(KeptDamage::NotReproduced));
    };
    let offsets = log.ranges.iter().map(|range| range.offsets.clone()).collect();
    if last_offsets.end > trim_point.start_offset {
        return Ok(TaskOutput::DamageKept(KeptDamage::NotTrimmed { offsets }));
    }
    let lost_rows = log.find_lost_rows(trim_point, pacer)?;
    if !lost_rows.is_empty() {
        let producer_count = lost_rows.iter().filter(|(_, version)| !log.is_damaged(*version)).count();
        let key_count = lost_rows.len() - producer_count;
        return Ok(TaskOutput::DamageKept(KeptDamage::Retained { offsets, key_count, producer_count }));
    }

    // A damaged block may hold tombstones. So the older records of their keys must go in the same step, and the block
    // counts toward `dropped_tombstone_index`.
    let (mut segments, mut compacted) =
        (Vec::new(), CompactedRange { last_index, dropped_tombstone_index: last_index });
    for position in 0..end_position {
        let mut entries = Vec::new();
        log.visit_entries(pacer, position, |entry| entries.push(entry))?;
        let (outputs, range) = compact_entries(layout, &entries, trim_point, Tombstones::Drop, writer)?;
        segments.extend(outputs);
        compacted.last_index = compacted.last_index.max(range.last_index);
        compacted.dropped_tombstone_index = compacted.dropped_tombstone_index.max(range.dropped_tombstone_index);
    }
    Ok(TaskOutput::Segments { positions: 0..end_position, segments, compaction: Some(compacted) })
}

/// Returns true for the row of an expired producer or of an idempotency key.
fn lacks_offset(version: Version) -> bool {
    version == Version::PRODUCER_EXPIRY || version.get_target().get_offset().is_none()
}

/// A log whose unreadable parts are known.
struct DamagedLog<'a> {
    disk: &'a Disk,
    layout: &'a Layout,
    /// In log order.
    ranges: Vec<DamagedRange>,
}

impl DamagedLog<'_> {
    fn scan_segment(
        &self,
        pacer: &mut Pacer,
        position: usize,
        visit: impl FnMut(Entry),
    ) -> Result<Vec<DamagedRange>, ReadError> {
        let (segment, first_offset) = (&self.layout.segments[position], self.layout.get_offset_before(position));
        scan_intact_blocks(self.disk, pacer, segment, first_offset, visit)
    }

    /// Visits a segment's entries outside `ranges`. Any other damage is an error.
    fn visit_entries(&self, pacer: &mut Pacer, position: usize, visit: impl FnMut(Entry)) -> Result<(), ReadError> {
        if self.scan_segment(pacer, position, visit)?.iter().all(|range| self.ranges.contains(range)) {
            return Ok(());
        }
        Err(self.layout.segments[position].extent.describe_damage(DecodeError("a further block is damaged")))
    }

    fn is_damaged(&self, version: Version) -> bool {
        version.get_live_offset().is_some_and(|offset| {
            let position = self.ranges.partition_point(|range| range.offsets.end <= offset);
            self.ranges.get(position).is_some_and(|range| range.offsets.contains(&offset))
        })
    }

    /// Returns the rows of the latest records and of the expiries that no intact block holds.
    fn find_lost_rows(&self, trim_point: TrimPoint, pacer: &mut Pacer) -> Result<BTreeSet<KeyRow>, ReadError> {
        let (disk, layout) = (self.disk, self.layout);
        let mut rows = Vec::new();
        for run in &layout.runs {
            run.scan_paced(disk, pacer, |row @ (_, version)| {
                if version.get_target().is_live(trim_point) && (lacks_offset(version) || self.is_damaged(version)) {
                    rows.push(row);
                }
            })?;
        }
        rows.sort_unstable();
        let hashes: Vec<_> = rows.iter().map(|(hash, _)| *hash).collect();
        let latest_rows = rows.into_iter().zip(find_versions(disk, &layout.runs, &hashes)?);
        let mut rows: BTreeSet<_> =
            latest_rows.filter(|((_, version), latest)| *latest == Some(*version)).map(|(row, _)| row).collect();
        // The row of an expiry does not say where its entry is, so the intact blocks are searched for it.
        for position in 0..layout.segments.len() {
            if !rows.iter().any(|(_, version)| lacks_offset(*version)) {
                break;
            }
            self.visit_entries(pacer, position, |entry| {
                disk.key_hasher.visit_rows(&entry, |row| _ = rows.remove(&row))
            })?;
        }
        Ok(rows)
    }
}
