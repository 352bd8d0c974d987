//! Rewrites corrupt segments without their unreadable blocks, and records what those held as far as the key index tells.

use std::collections::BTreeMap;

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{IndexKey, RowTarget, TrimPoint, visit_index_rows};

use super::{Losses, LostRange, UnknownRows, get_own_secret};
use crate::DecodeError;
use crate::disk::key_run::{HashGap, KeyFilter, KeyHash, KeyRow, KeyRun, Version};
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::pacing::PacedDisk;
use crate::disk::read_retry::LossPolicy;
use crate::disk::segment::{CorruptRange, Segment, SegmentBuilder, scan_intact_blocks};
use crate::disk::{JobError, ReadError};

/// Bounds the rows of one salvage to 6 MB of the manifest. With more, every key counts as possibly lost.
pub(super) const MAX_ROW_COUNT: usize = 250_000;
const MAX_INTERVAL_COUNT: usize = 1024;
/// Bounds the key filters of one salvage in the manifest, which has a copy for each range.
const MAX_FILTER_BYTES: usize = 1 << 20;
/// The bytes of the memory budget for each key that is compared with the key index in one pass.
const BUDGET_BYTES_PER_KEY: u64 = 1024;

/// The result of a salvage.
pub(crate) struct Salvaged {
    /// The position of each corrupt segment in ascending order, and what replaces it.
    segments: Vec<(usize, Vec<Segment>)>,
    losses: Losses,
    /// The ranges that this salvage has given up.
    pub new_ranges: Vec<LostRange>,
    /// True if it has given up a segment whose file is missing or whose sparse index is corrupt.
    pub has_unreadable_segment: bool,
}

impl Salvaged {
    /// Returns whether some keys of the new ranges are not known.
    pub fn has_unknown_rows(&self) -> bool {
        self.new_ranges.iter().any(|range| range.unknown_rows.is_some())
    }

    /// Returns false if `current` no longer has the inputs.
    pub fn apply(&self, planned: &Layout, current: &mut Layout) -> bool {
        // A recheck may have found a segment intact meanwhile.
        let is_still_corrupt = planned.corrupt_extents.is_subset(&current.corrupt_extents);
        if !current.segments.starts_with(&planned.segments) || current.losses != planned.losses || !is_still_corrupt {
            return false;
        }
        for (position, segments) in self.segments.iter().rev() {
            current.replace_segments(*position..position + 1, segments.clone());
        }
        current.losses = self.losses.clone();
        if !current.is_indexed() || self.has_unknown_rows() {
            // The index has a corrupt page, or may have dropped tombstones that are needed from now on.
            current.reset_index();
        }
        true
    }
}

/// Salvages the segments at `positions`. `expired_producer_count` is that of the state at the end of `layout`.
pub(crate) async fn salvage_segments(
    layout: &Layout,
    positions: &[usize],
    expired_producer_count: u64,
    policy: LossPolicy,
    trim_point: TrimPoint,
    writer: &mut LayoutWriter<'_>,
) -> Result<Salvaged, JobError> {
    let disk = writer.segments.disk;
    let (mut segments, mut corrupt_ranges, mut may_have_results) = (Vec::new(), Vec::new(), false);
    let has_unreadable_segment = positions.iter().any(|position| layout.segments[*position].is_unreadable(disk));
    for &position in positions {
        let mut entries = Vec::new();
        let segment = &layout.segments[position];
        let first_offset = layout.get_offset_before(position);
        corrupt_ranges
            .extend(scan_intact_blocks(disk, segment, first_offset, policy, |entry| entries.push(entry)).await?);
        let mut builder = SegmentBuilder::new(&mut writer.segments, segment.extent.length);
        builder.push_entries(&entries).await?;
        let outputs = builder.finish()?;
        let intact_key_count: u64 = outputs.iter().map(|output| output.idempotency_keys.count).sum();
        may_have_results |= intact_key_count < segment.idempotency_keys.count;
        segments.push((position, outputs));
    }
    let mut losses = layout.losses.clone();
    let mut new_ranges = list_new_ranges(&corrupt_ranges, &losses);
    if new_ranges.is_empty() {
        return Ok(Salvaged { segments, losses, new_ranges, has_unreadable_segment });
    }

    let (runs, indexed_index) = layout.get_most_complete_index();
    let mut analysis = Analysis { disk, policy, runs, indexed_index, trim_point, unknown_hashes: Vec::new() };
    let mut rows = analysis.find_rows_in_ranges(&new_ranges).await?;
    let intact_expiry_count = analysis.compare_intact_entries(layout, &corrupt_ranges, &mut rows).await?;
    let mut unknown_hashes = analysis.unknown_hashes;
    if rows.len() > MAX_ROW_COUNT || unknown_hashes.len() > MAX_INTERVAL_COUNT {
        rows.clear();
        unknown_hashes = vec![HashGap::ALL];
    }
    let mut remaining_bytes = MAX_FILTER_BYTES / new_ranges.len();
    // The newest runs are the smallest, and each of their pages spans the most hashes.
    for gap in unknown_hashes.iter_mut().rev() {
        gap.filter.take_if(|filter| filter.get_byte_count() > remaining_bytes);
        remaining_bytes -= gap.filter.as_ref().map_or(0, KeyFilter::get_byte_count);
    }
    let has_first_record = |ranges: &[LostRange]| ranges.iter().any(|range| range.offsets.contains(&0));
    losses.is_first_record_obsolete |= (has_first_record(&new_ranges) && !has_first_record(&losses.ranges))
        && (unknown_hashes.is_empty() && indexed_index == layout.last_index)
        && rows.values().all(|version| *version != Version::PRODUCER_EXPIRY);
    losses.max_timestamp_ms = 0;
    let secret = get_own_secret(disk);
    for range in &mut new_ranges {
        let hashes = if range.last_index > indexed_index { vec![HashGap::ALL] } else { unknown_hashes.clone() };
        let may_have_expiries = intact_expiry_count != expired_producer_count;
        if !hashes.is_empty() {
            range.unknown_rows = Some(UnknownRows { secret, hashes, may_have_expiries, may_have_results });
        }
    }
    losses.examined_index =
        if losses.rows.is_empty() { indexed_index } else { losses.examined_index.min(indexed_index) };
    for (hash, version) in rows {
        losses.insert_row(secret, hash, Version::new(version.get_target()));
    }
    losses.ranges.extend(new_ranges.iter().cloned());
    losses.ranges.sort_by_key(|range| range.first_index);
    Ok(Salvaged { segments, losses, new_ranges, has_unreadable_segment })
}

/// Joins adjacent blocks, and leaves out the gaps within them that `losses` already has.
fn list_new_ranges(corrupt_ranges: &[CorruptRange], losses: &Losses) -> Vec<LostRange> {
    let mut ranges: Vec<LostRange> = Vec::new();
    for CorruptRange { first_index, last_index, offsets } in corrupt_ranges.iter().cloned() {
        match ranges.last_mut() {
            Some(previous) if previous.last_index.get_next() == first_index => {
                previous.last_index = last_index;
                previous.offsets.end = offsets.end;
            }
            _ => ranges.push(LostRange { first_index, last_index, offsets, unknown_rows: None }),
        }
    }
    for known in &losses.ranges {
        let (indexes, offsets) =
            (known.first_index..=known.last_index, Some(&known.offsets).filter(|offsets| !offsets.is_empty()));
        ranges = ranges.iter().flat_map(|range| range.subtract(indexes.clone(), offsets)).collect();
    }
    ranges
}

/// Reads what is left of the key index.
struct Analysis<'a> {
    disk: &'a PacedDisk,
    policy: LossPolicy,
    runs: &'a [KeyRun],
    /// The last entry that `runs` cover.
    indexed_index: LogIndex,
    trim_point: TrimPoint,
    /// The hashes of the pages that cannot be read.
    unknown_hashes: Vec<HashGap>,
}

impl Analysis<'_> {
    async fn scan_index(&mut self, mut visit: impl FnMut(KeyRow)) -> Result<(), ReadError> {
        for run in self.runs {
            for hashes in run.scan_intact_pages(self.disk, self.policy, &mut visit).await? {
                if !self.unknown_hashes.contains(&hashes) {
                    self.unknown_hashes.push(hashes);
                }
            }
        }
        Ok(())
    }

    /// Returns the latest rows that lie in `ranges`, and those of all expiries, which do not say where they lie.
    async fn find_rows_in_ranges(&mut self, ranges: &[LostRange]) -> Result<BTreeMap<KeyHash, Version>, ReadError> {
        let (mut rows, mut expiries, mut has_overflowed) = (BTreeMap::new(), BTreeMap::new(), false);
        // The runs are ordered from old to new, so a row supersedes those that were visited before.
        self.scan_index(|(hash, version)| {
            // A record at offset 0 has the target of an expiry.
            expiries.remove(&hash);
            rows.remove(&hash);
            if version.get_target() == RowTarget::PRODUCER_EXPIRY {
                expiries.insert(hash, version);
            } else if ranges.iter().any(|range| range.contains_target(version.get_target())) {
                has_overflowed |= rows.len() >= MAX_ROW_COUNT;
                if !has_overflowed {
                    rows.insert(hash, version);
                }
            }
        })
        .await?;
        if has_overflowed {
            self.unknown_hashes = vec![HashGap::ALL];
            rows.clear();
        }
        rows.append(&mut expiries);
        Ok(rows)
    }

    /// Removes the expiries of the intact entries from `rows`, and returns their number. Adds a tombstone for each
    /// key that the entries have and the index lacks: it was deleted by a lost entry, and the index forgets deleted keys.
    async fn compare_intact_entries(
        &mut self,
        layout: &Layout,
        corrupt_ranges: &[CorruptRange],
        rows: &mut BTreeMap<KeyHash, Version>,
    ) -> Result<u64, ReadError> {
        let max_key_count = (self.disk.config.memory_budget_bytes / BUDGET_BYTES_PER_KEY) as usize;
        let (mut expiry_count, mut latest_versions, mut deleted_keys) = (0, BTreeMap::new(), BTreeMap::new());
        let (key_hasher, indexed_index) = (self.disk.key_hasher, self.indexed_index);
        for (position, segment) in layout.segments.iter().enumerate() {
            let visit_entry = |entry: Entry| {
                visit_index_rows(&entry, |key, target| {
                    let (hash, version) = (key_hasher.hash_index_key(key), Version::new(target));
                    if rows.get(&hash).is_some_and(|row| row.get_target() == target) {
                        rows.remove(&hash);
                    }
                    match key {
                        IndexKey::ExpiredProducer(_) => expiry_count += 1,
                        IndexKey::Record(_) | IndexKey::System(_) if entry.index <= indexed_index => {
                            latest_versions.insert(hash, version);
                        }
                        _ => {}
                    }
                });
            };
            let first_offset = layout.get_offset_before(position);
            let ranges = scan_intact_blocks(self.disk, segment, first_offset, self.policy, visit_entry).await?;
            if !ranges.iter().all(|range| corrupt_ranges.contains(range)) {
                return Err(segment.extent.describe_corruption(DecodeError("a further block is damaged")));
            }
            if latest_versions.len() >= max_key_count || position + 1 == layout.segments.len() {
                self.find_deleted_keys(std::mem::take(&mut latest_versions), &mut deleted_keys).await?;
            }
        }
        rows.extend(deleted_keys);
        Ok(expiry_count)
    }

    /// Updates `deleted_keys` for the next part of the log, in which the keys have `latest_versions`.
    async fn find_deleted_keys(
        &mut self,
        mut latest_versions: BTreeMap<KeyHash, Version>,
        deleted_keys: &mut BTreeMap<KeyHash, Version>,
    ) -> Result<(), ReadError> {
        deleted_keys.retain(|hash, _| !latest_versions.contains_key(hash));
        latest_versions.retain(|_, version| version.get_target().is_live(self.trim_point));
        self.scan_index(|(hash, _)| {
            latest_versions.remove(&hash);
        })
        .await?;
        for (hash, version) in latest_versions {
            if !self.unknown_hashes.iter().any(|hashes| hashes.contains_hash(hash)) {
                deleted_keys.insert(hash, Version::new(RowTarget::Tombstone { offset: version.get_offset() }));
            }
        }
        Ok(())
    }
}
