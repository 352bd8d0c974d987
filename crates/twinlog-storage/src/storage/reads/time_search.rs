//! Converts a time into an offset. The timestamps of a group never decrease.

use twinlog_state_machine::iterate_records;

use crate::GroupLog;
use crate::disk::layout::Layout;
use crate::disk::segment_reader::SegmentReader;
use crate::disk::{Disk, ReadError};

/// Finds the offset after the last stored record whose timestamp is below a time. So records of unknown age, which are
/// trimmed or lost, count as later ones.
pub(super) struct TimeSearch {
    timestamp_ms: u64,
    offset: Option<u64>,
}

impl TimeSearch {
    pub fn new(timestamp_ms: u64) -> Self {
        Self { timestamp_ms, offset: (timestamp_ms == 0).then_some(0) }
    }

    /// Drops the result, which a job has read from another replica.
    pub fn restart_search(&mut self) {
        *self = Self::new(self.timestamp_ms);
    }

    /// Returns the offset, or `None` if [`Self::read_disk`] must search the current segments of `log`.
    pub fn find_offset(&mut self, log: &GroupLog) -> Option<u64> {
        if self.offset.is_none() {
            let (first_offset, end_offset) = (log.memtable.get_start().offset, log.get_state().get_next_offset());
            // The last timestamp is 0 if the state has format version 1.
            if (1..self.timestamp_ms).contains(&log.get_state().get_last_timestamp_ms()) {
                return Some(*self.offset.insert(end_offset));
            }
            let mut offsets = first_offset..end_offset;
            while !offsets.is_empty() {
                let middle_offset = offsets.start.midpoint(offsets.end - 1);
                let entry = log.get_entries_from_offset(middle_offset).next();
                let record = entry.and_then(|entry| iterate_records(entry, 0).next());
                if record.is_some_and(|record| record.attributes.timestamp_ms < self.timestamp_ms) {
                    offsets.start = middle_offset + 1;
                } else {
                    offsets.end = middle_offset;
                }
            }
            self.offset = (offsets.start > first_offset || first_offset == 0).then_some(offsets.start);
        }
        self.offset
    }

    pub fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadError> {
        if self.offset.is_some() {
            return Ok(());
        }
        let mut time_ranges = layout.segments.iter().map(|segment| segment.timestamps_ms);
        let offset =
            match time_ranges.rposition(|range| range.is_some_and(|(first_ms, _)| first_ms < self.timestamp_ms)) {
                Some(position) => {
                    let mut reader =
                        SegmentReader::open(disk, layout.segments[position], layout.get_offset_before(position))?;
                    reader.load_index()?;
                    reader.find_offset_at_time(self.timestamp_ms)?
                }
                None => 0,
            };
        self.offset = Some(offset);
        Ok(())
    }
}
