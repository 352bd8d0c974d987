//! Estimates what retention limits would drop, before an operator sets them, and the age of a record.

use twinlog_state_machine::summarize_entry;

use super::GroupLog;
use super::memtable::LogEnd;
use crate::RetentionLimits;

impl GroupLog {
    /// Returns an upper bound of the offset below which the applied records exceed `limits`. Unlike
    /// [`Self::get_retention_offset`], it covers the records that wait for a checkpoint or for the rest of a segment.
    pub fn estimate_retention_offset(&self, limits: RetentionLimits) -> u64 {
        let age_offset = limits.min_timestamp_ms.map_or(0, |timestamp_ms| self.find_offset_after_time(timestamp_ms));
        let size_offset = limits.max_bytes.map_or(0, |max_bytes| self.find_offset_within_size(max_bytes));
        age_offset.max(size_offset).max(self.get_state().get_start_offset())
    }

    /// Returns the number of the records that have outlived a trim, and their size with that of such idempotency keys.
    pub fn measure_compacted_records(&self) -> (u64, u64) {
        let layout = &self.stored.layout;
        let segments = &layout.segments[..layout.find_segment_after(layout.compacted_index)];
        (layout.count_retained_records(0), segments.iter().map(|segment| segment.extent.length).sum())
    }

    /// Returns the timestamp of the applied record at `offset`, without a disk read. It is exact in the memtable, and
    /// interpolated between the first and the last timestamp of a segment.
    pub fn estimate_timestamp_ms(&self, offset: u64) -> Option<u64> {
        let segments = &self.stored.layout.segments;
        let mut later_segments = segments[segments.partition_point(|segment| segment.end_offset <= offset)..].iter();
        let Some(segment) = later_segments.find(|segment| segment.record_count > 0) else {
            return summarize_entry(self.get_entries_from_offset(offset).next()?).timestamp_ms;
        };
        let (first_ms, last_ms) = segment.timestamps_ms?;
        let earlier_count = offset.saturating_sub(segment.end_offset - segment.record_count);
        let fraction = earlier_count as f64 / (segment.record_count - 1).max(1) as f64;
        Some(first_ms + ((last_ms - first_ms) as f64 * fraction) as u64)
    }

    /// Returns an offset from which no record is older than `min_timestamp_ms`.
    fn find_offset_after_time(&self, min_timestamp_ms: u64) -> u64 {
        let segments = &self.stored.layout.segments;
        let last_segment =
            segments.iter().rfind(|segment| segment.timestamps_ms.is_some_and(|(first, _)| first < min_timestamp_ms));
        let memtable_offset = self.find_memtable_offset_after_time(min_timestamp_ms);
        memtable_offset.or(last_segment.map(|segment| segment.end_offset)).unwrap_or(0)
    }

    /// Returns the end of the applied records in memory that are older than `min_timestamp_ms`, if there is one.
    pub(crate) fn find_memtable_offset_after_time(&self, min_timestamp_ms: u64) -> Option<u64> {
        self.find_memtable_offset(|end| {
            let last_append = self.get_entries_from_offset(end.offset - 1).next();
            let timestamp_ms = last_append.and_then(|entry| summarize_entry(entry).timestamp_ms);
            timestamp_ms.is_some_and(|timestamp_ms| timestamp_ms < min_timestamp_ms)
        })
    }

    /// Returns the highest offset after which at least `max_bytes` are left.
    fn find_offset_within_size(&self, max_bytes: u64) -> u64 {
        let applied_bytes = self.memtable.get_end_at(self.get_applied_index()).byte_count;
        let memtable_offset = self.find_memtable_offset(|end| applied_bytes - end.byte_count >= max_bytes);
        let limits = RetentionLimits { min_timestamp_ms: None, max_bytes: Some(max_bytes) };
        memtable_offset.or_else(|| self.get_retention_offset(limits)).unwrap_or(0)
    }

    /// Returns the end of the applied records in memory that satisfy `is_dropped`, which must hold for a prefix.
    fn find_memtable_offset(&self, is_dropped: impl Fn(LogEnd) -> bool) -> Option<u64> {
        let first_offset = self.memtable.get_start().offset;
        let last_index = self.memtable.find_last_index(|end| {
            end.index <= self.get_applied_index() && (end.offset == first_offset || is_dropped(end))
        });
        let end_offset = self.memtable.get_end_at(last_index).offset;
        (end_offset > first_offset).then_some(end_offset)
    }
}
