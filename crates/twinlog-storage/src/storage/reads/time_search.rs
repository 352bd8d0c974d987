//! Converts a time into an offset. The timestamps and the logical times of a group never decrease.

use twinlog_state_machine::get_command;

use crate::disk::layout::Layout;
use crate::disk::segment_reader::SegmentReader;
use crate::disk::{Disk, ReadError, ReadFailure};
use crate::{GroupLog, StartTime};

/// Finds the offset after the last stored record that precedes a time. So records of unknown age, which are
/// trimmed or lost, count as later ones.
pub(super) struct TimeSearch {
    time: StartTime,
    offset: Option<u64>,
    /// The start of the retained log when the job was prepared.
    start_offset: u64,
    /// The time marks show that the records below this offset are earlier.
    min_offset: u64,
}

impl TimeSearch {
    pub fn new(time: StartTime) -> Self {
        Self { time, offset: (time.get_time_ms() == 0).then_some(0), start_offset: 0, min_offset: 0 }
    }

    /// Drops the result, which a job has read from another replica.
    pub fn restart_search(&mut self) {
        *self = Self::new(self.time);
    }

    /// Returns the offset, or `None` if [`Self::read_disk`] must search the current segments of `log`.
    pub fn find_offset(&mut self, log: &GroupLog) -> Option<u64> {
        if self.offset.is_none() {
            self.start_offset = log.get_state().get_start_offset();
            self.min_offset = log.get_state().get_time_marks().get_min_offset_at(self.time.get_time_ms());
            // The marks bound only timestamps, so they must not skip a retained record with a later logical time.
            if matches!(self.time, StartTime::LogicalTime(_)) && self.min_offset > self.start_offset {
                self.min_offset = 0;
            }
            let (first_offset, end_offset) = (log.memtable.get_start().offset, log.get_state().get_next_offset());
            // The last timestamp is 0 if the state has format version 1.
            let last_ms = log.get_state().get_last_timestamp_ms();
            if last_ms > 0 && self.time.is_after(last_ms, log.get_state().get_logical_time()) {
                return Some(*self.offset.insert(end_offset));
            }
            let mut offsets = first_offset..end_offset;
            while !offsets.is_empty() {
                let middle_offset = offsets.start.midpoint(offsets.end - 1);
                // An append of a restore can have offsets without records.
                let command = log.get_entries_from_offset(middle_offset).next().and_then(get_command);
                let header = command.as_ref().and_then(|command| command.get_header());
                if header.is_some_and(|header| self.time.is_after(header.timestamp_ms, header.get_logical_time())) {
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
        let mut offset = 0;
        for (position, segment) in layout.segments.iter().enumerate().rev() {
            if segment.timestamps_ms.is_none_or(|(first_ms, _)| first_ms >= self.time.get_time_ms()) {
                continue;
            }
            let mut reader = SegmentReader::open(disk, *segment, layout.get_offset_before(position))?;
            reader.load_index()?;
            let segment_offset = reader.find_offset_at_time(self.time)?;
            // Every record of a segment with an earlier timestamp can have a later logical time.
            if segment_offset > reader.first_offset || matches!(self.time, StartTime::TimestampMs(_)) {
                offset = segment_offset;
                break;
            }
        }
        self.offset = Some(offset.max(self.min_offset));
        Ok(())
    }
}
