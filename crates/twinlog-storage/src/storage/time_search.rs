//! Finds the first record at or after a time: its segment in memory, and its block with a few reads.

use crate::GroupLog;
use crate::disk::segment::{PointReader, Segment};
use crate::disk::{Disk, ReadError, layout::Layout};

impl GroupLog {
    /// Returns a lower bound of the first offset from `offset` on whose timestamp is at least `timestamp_ms`. It is
    /// exact unless it is on disk, and it is the next offset if there is no such record.
    pub fn skip_older_records(&self, offset: u64, timestamp_ms: u64) -> u64 {
        if timestamp_ms == 0 {
            return offset;
        }
        match self.stored.layout.skip_older_segments(offset, timestamp_ms) {
            (offset, Some(_)) => offset,
            (offset, None) => self.find_memtable_offset_after_time(timestamp_ms).unwrap_or(0).max(offset),
        }
    }
}

impl Layout {
    /// Makes a result of [`GroupLog::skip_older_records`] exact.
    pub(super) fn find_offset_at_time(&self, disk: &Disk, offset: u64, timestamp_ms: u64) -> Result<u64, ReadError> {
        let has_older_records =
            |segment: &Segment| segment.timestamps_ms.is_some_and(|(first, _)| first < timestamp_ms);
        match self.skip_older_segments(offset, timestamp_ms) {
            (offset, Some(segment)) if has_older_records(&segment) => {
                PointReader::open(disk, segment, None)?.find_offset_at_time(offset..segment.end_offset, timestamp_ms)
            }
            (offset, _) => Ok(offset),
        }
    }

    /// Advances `offset` past the segments whose records are all older than `timestamp_ms`, and returns the next one.
    ///
    /// The search is linear, because the timestamps of format version 1 can decrease.
    fn skip_older_segments(&self, mut offset: u64, timestamp_ms: u64) -> (u64, Option<Segment>) {
        for segment in &self.segments[self.segments.partition_point(|segment| segment.end_offset <= offset)..] {
            match segment.timestamps_ms {
                Some((_, last_ms)) if last_ms >= timestamp_ms => return (offset, Some(*segment)),
                Some(_) => offset = segment.end_offset,
                None => {}
            }
        }
        (offset, None)
    }
}
