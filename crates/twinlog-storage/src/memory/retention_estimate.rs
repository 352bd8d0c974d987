//! Estimates what retention limits would drop, before an operator sets them.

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
        // Only that offset covers lost records at the end of the segments.
        let due_offset = self.get_retention_offset(limits).unwrap_or(self.get_state().get_start_offset());
        age_offset.max(size_offset).max(due_offset)
    }

    /// Returns the timestamp of the applied record at `offset`, without a disk read. It is exact in the memtable, and
    /// interpolated between the first and the last timestamp of a segment.
    pub fn estimate_timestamp_ms(&self, offset: u64) -> Option<u64> {
        if offset >= self.get_state().get_next_offset() {
            return None;
        }
        let segments = &self.stored.layout.segments;
        let mut later_segments = segments[segments.partition_point(|segment| segment.end_offset <= offset)..].iter();
        let Some(segment) = later_segments.find(|segment| segment.record_count > 0) else {
            return self.get_entries_from_offset(offset).find_map(|entry| summarize_entry(entry).timestamp_ms);
        };
        let (first_ms, last_ms) = segment.timestamps_ms?;
        let earlier_count = offset.saturating_sub(segment.end_offset.saturating_sub(segment.record_count));
        let fraction = earlier_count as f64 / (segment.record_count - 1).max(1) as f64;
        Some(first_ms + (last_ms.saturating_sub(first_ms) as f64 * fraction) as u64)
    }

    /// Returns an offset from which no record is older than `min_timestamp_ms`.
    fn find_offset_after_time(&self, min_timestamp_ms: u64) -> u64 {
        let is_too_old = |timestamp_ms: Option<u64>| timestamp_ms.is_some_and(|time_ms| time_ms < min_timestamp_ms);
        let segments = &self.stored.layout.segments;
        let last_segment = segments.iter().rfind(|segment| is_too_old(segment.timestamps_ms.map(|(first, _)| first)));
        let memtable_offset = self.find_memtable_offset(|end| {
            let last_append = self.get_entries_from_offset(end.offset - 1).next();
            is_too_old(last_append.and_then(|entry| summarize_entry(entry).timestamp_ms))
        });
        memtable_offset.or(last_segment.map(|segment| segment.end_offset)).unwrap_or(0)
    }

    /// Returns a bound of the offsets after which at least `max_bytes` are left. It includes the segment that straddles
    /// the limit, because another replica can have those records in several segments.
    fn find_offset_within_size(&self, max_bytes: u64) -> u64 {
        let applied_bytes = self.memtable.get_end_at(self.get_applied_index()).byte_count;
        let memtable_offset = self.find_memtable_offset(|end| applied_bytes - end.byte_count >= max_bytes);
        let mut later_bytes = applied_bytes - self.memtable.get_start().byte_count;
        let straddling_segment = self.stored.layout.segments.iter().rfind(|segment| {
            later_bytes += segment.extent.length;
            later_bytes > max_bytes
        });
        memtable_offset.or(straddling_segment.map(|segment| segment.end_offset)).unwrap_or(0)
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
