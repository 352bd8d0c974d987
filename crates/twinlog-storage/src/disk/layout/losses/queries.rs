//! What the rest of storage may ask about the losses of a layout.

use std::ops::RangeInclusive;

use bytes::Bytes;
use twinlog_consensus::LogIndex;
use twinlog_state_machine::{IndexKey, TrimPoint};

use super::{LossKey, Losses, LostOffsets, LostRange};
use crate::DecodeError;
use crate::disk::key_run::{KeyHash, Version};
use crate::disk::{Disk, layout::Layout};

impl Layout {
    /// Returns an empty layout with the losses of another replica, to which that replica's entries can be added.
    pub fn from_encoded_losses(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self { losses: Losses::decode(bytes)?, ..Self::default() })
    }

    pub fn encode_losses(&self) -> Bytes {
        self.losses.encode()
    }

    /// Returns whether there are lost ranges, or rows that have outlived theirs.
    pub fn has_losses(&self) -> bool {
        !self.losses.is_empty()
    }

    pub fn get_lost_ranges(&self) -> &[LostRange] {
        &self.losses.ranges
    }

    /// Returns the last lost index, or 0.
    pub fn get_last_lost_index(&self) -> LogIndex {
        self.losses.ranges.last().map_or(LogIndex(0), |range| range.last_index)
    }

    /// Returns the last index at which the expiry of an unknown producer may have been lost, or 0.
    pub fn get_unknown_expiry_index(&self) -> LogIndex {
        let may_have_expiries =
            |range: &&LostRange| range.unknown_rows.as_ref().is_some_and(|rows| rows.may_have_expiries);
        self.losses.ranges.iter().rfind(may_have_expiries).map_or(LogIndex(0), |range| range.last_index)
    }

    /// Returns the first range with an entry from `index` on.
    pub fn find_lost_range(&self, index: LogIndex) -> Option<&LostRange> {
        self.losses.ranges.iter().find(|range| range.last_index >= index)
    }

    /// Returns the first lost offsets from `offset` on.
    pub fn find_lost_offsets(&self, offset: u64) -> Option<LostOffsets> {
        let range = self.losses.ranges.iter().find(|range| !range.offsets.is_empty() && range.offsets.end > offset)?;
        Some(range.describe())
    }

    /// Returns whether the segments alone give a false picture of the entries `indexes`.
    pub fn is_affected_by_losses(&self, indexes: RangeInclusive<LogIndex>, is_compacted: bool) -> bool {
        // Which records a compacted prefix has and lacks depends on later entries.
        (is_compacted && self.has_losses())
            || self.find_lost_range(*indexes.start()).is_some_and(|range| range.first_index <= *indexes.end())
    }

    /// Returns the offsets of a range that has the latest record of some key, or may have.
    pub fn find_lost_keys(&self, trim_point: TrimPoint) -> Option<LostOffsets> {
        let has_keys = |range: &&LostRange| {
            let mut targets = self.losses.iterate_targets(trim_point).filter(|target| target.get_offset().is_some());
            !range.offsets.is_empty()
                && (range.unknown_rows.is_some() || targets.any(|target| range.contains_target(target)))
        };
        self.losses.ranges.iter().find(has_keys).map(LostRange::describe)
    }

    /// Returns whether entries are lost in or directly before the segment that ends at `last_index`. Its offsets and
    /// timestamps omit them.
    pub fn has_gap_in_segment(&self, last_index: LogIndex) -> bool {
        let earlier_segments = &self.segments[..self.find_segment_after(last_index.get_previous())];
        let previous_index = earlier_segments.last().map_or(LogIndex(0), |segment| segment.last_index);
        self.is_affected_by_losses(previous_index.get_next()..=last_index, false)
    }

    /// Returns the offset below which compaction has dropped records. `end_offset` is the offset after `last_index`.
    pub fn compute_compacted_offset(&self, end_offset: u64) -> u64 {
        let mut whole_segments = self.segments[self.find_segment_after(self.compacted_index)..].iter();
        let (end_offset, record_count, last_index) = match whole_segments.find(|segment| segment.record_count > 0) {
            Some(segment) => (segment.end_offset, segment.record_count, segment.last_index),
            None => (end_offset, 0, self.last_index),
        };
        let mut first_offset = end_offset - record_count;
        for range in &self.losses.ranges {
            if range.last_index > self.compacted_index && range.first_index <= last_index {
                // Lost records are missing from the segments, but were not dropped.
                first_offset = first_offset.saturating_sub(range.offsets.end - range.offsets.start);
            }
        }
        first_offset
    }

    /// Returns the hashes of `key` that a lookup needs. Without losses, this allocates nothing.
    pub fn create_loss_key(&self, key: IndexKey<'_>) -> LossKey {
        self.losses.hash_key(key)
    }

    /// Returns whether the segments have entries that may supersede lost rows.
    pub fn needs_lost_row_update(&self) -> bool {
        !self.losses.rows.is_empty() && self.losses.examined_index < self.last_index
    }

    /// Returns whether a deleted key would count as lost again if its tombstone were dropped.
    pub fn needs_tombstones(&self) -> bool {
        self.needs_lost_row_update() || self.losses.ranges.iter().any(|range| range.unknown_rows.is_some())
    }

    /// Returns the latest version of the key with `hash`, for which the key index has `indexed_version`, unless its
    /// entry is lost.
    pub fn resolve_version(
        &self,
        disk: &Disk,
        key: &LossKey,
        hash: KeyHash,
        indexed_version: Option<Version>,
        trim_point: TrimPoint,
    ) -> Result<Option<Version>, LostOffsets> {
        if self.losses.is_empty() {
            return Ok(indexed_version);
        }
        self.losses.resolve_version(&key.with_own_hash(disk, hash), indexed_version, trim_point)
    }

    /// Returns the index that a log must reach for its compacted prefix and the rows of its losses to be right.
    pub fn get_min_complete_index(&self) -> LogIndex {
        self.reference_index.max(self.losses.examined_index)
    }

    /// Returns the number of rows that override the key index. They can outlive their ranges.
    pub fn count_lost_rows(&self) -> u64 {
        self.losses.rows.values().map(|rows| rows.len() as u64).sum()
    }

    /// Returns whether [`Self::forget_obsolete_losses`] would change something.
    pub fn has_obsolete_losses(&self, trim_point: TrimPoint) -> bool {
        self.losses.ranges.iter().any(|range| self.is_obsolete(range, trim_point))
    }

    /// Forgets the ranges of which compaction would have left no record and no idempotency key.
    pub fn forget_obsolete_losses(&mut self, trim_point: TrimPoint) {
        let (obsolete, kept): (Vec<_>, Vec<_>) =
            self.losses.ranges.iter().cloned().partition(|range| self.is_obsolete(range, trim_point));
        let Some(last) = obsolete.last() else { return };
        self.dropped_tombstone_index = self.dropped_tombstone_index.max(last.last_index);
        self.reference_index = self.last_index;
        self.losses.needs_tombstone_rows = true;
        self.losses.ranges = kept;
        self.losses.retain_rows(|target| target.get_offset().is_some() || target.is_live(trim_point));
    }

    fn is_obsolete(&self, range: &LostRange, trim_point: TrimPoint) -> bool {
        range.last_index <= self.compacted_index
            && range.unknown_rows.is_none()
            && !self.losses.iterate_targets(trim_point).any(|target| range.contains_target(target))
    }
}
