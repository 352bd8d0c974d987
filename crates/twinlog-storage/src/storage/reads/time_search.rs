//! Converts a time into an offset. The timestamps of a group never decrease.

use twinlog_state_machine::get_command;

use crate::GroupLog;
use crate::disk::layout::Layout;
use crate::disk::segment_reader::SegmentReader;
use crate::disk::{Disk, ReadError, ReadFailure};

/// Finds the offset after the last stored record whose timestamp is below a time. So records of unknown age, which are
/// trimmed or lost, count as later ones.
pub(super) struct TimeSearch {
    timestamp_ms: u64,
    offset: Option<u64>,
    /// The start of the retained log when the job was prepared.
    start_offset: u64,
    /// The time marks show that the records below this offset are earlier.
    min_offset: u64,
}

impl TimeSearch {
    pub fn new(timestamp_ms: u64) -> Self {
        Self { timestamp_ms, offset: (timestamp_ms == 0).then_some(0), start_offset: 0, min_offset: 0 }
    }

    /// Drops the result, which a job has read from another replica.
    pub fn restart_search(&mut self) {
        *self = Self::new(self.timestamp_ms);
    }

    /// Returns the offset, or `None` if [`Self::read_disk`] must search the current segments of `log`.
    pub fn find_offset(&mut self, log: &GroupLog) -> Option<u64> {
        if self.offset.is_none() {
            self.start_offset = log.get_state().get_start_offset();
            self.min_offset = log.get_state().get_time_marks().get_min_offset_at(self.timestamp_ms);
            let (first_offset, end_offset) = (log.memtable.get_start().offset, log.get_state().get_next_offset());
            // The last timestamp is 0 if the state has format version 1.
            if (1..self.timestamp_ms).contains(&log.get_state().get_last_timestamp_ms()) {
                return Some(*self.offset.insert(end_offset));
            }
            let mut offsets = first_offset..end_offset;
            while !offsets.is_empty() {
                let middle_offset = offsets.start.midpoint(offsets.end - 1);
                // An append of a restore can have offsets without records.
                let command = log.get_entries_from_offset(middle_offset).next().and_then(get_command);
                let header = command.as_ref().and_then(|command| command.get_header());
                if header.is_some_and(|header| header.timestamp_ms < self.timestamp_ms) {
                    offsets.start = middle_offset + 1;
                } else {
                    offsets.end = middle_offset;
                }
            }
            self.offset = (offsets.start > first_offset || first_offset == 0).then_some(offsets.start);
        }
        self.offset
    }

    /// Like [`Self::read_disk`], but fails if the search ends below the retained log and that starts with lost records.
    /// Their timestamps are unknown, so they may be the first ones from the time on.
    pub fn read_first_offset(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadFailure> {
        self.read_disk(disk, layout)?;
        if let Some(lost) = layout.losses.find_offsets_from(self.start_offset)
            && lost.0.contains(&self.start_offset)
            && self.offset.take_if(|offset| *offset < self.start_offset).is_some()
        {
            return Err(lost.into());
        }
        Ok(())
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
        self.offset = Some(offset.max(self.min_offset));
        Ok(())
    }
}
