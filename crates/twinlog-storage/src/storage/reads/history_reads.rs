//! Reads the history of a key, with one block for each of its records.

use twinlog_consensus::GroupId;
use twinlog_state_machine::KeyHistory;

use super::Request;
use crate::disk::layout::Layout;
use crate::disk::segment::PointReader;
use crate::disk::{Disk, ReadFailure};
use crate::storage::Storage;
use crate::{Lookup, StorageError};

pub(crate) struct HistoryRead {
    history: KeyHistory,
    /// True if the record at the needed offset has another key, which only an invalid cursor causes.
    has_other_key: bool,
}

impl Storage {
    /// Completes the page `history` with applied records. [`crate::Event::HistoryRead`] delivers a pending one.
    pub fn read_history(&mut self, group_id: GroupId, history: KeyHistory) -> Result<Lookup<KeyHistory>, StorageError> {
        let mut read = HistoryRead { history, has_other_key: false };
        match self.read_memory_history(group_id, &mut read)? {
            Some(history) => Ok(Lookup::Ready(history)),
            None => self.defer_read(group_id, Request::History(read)),
        }
    }

    /// Continues `read` in the memtable. Returns `None` if its next record is on disk.
    pub(super) fn read_memory_history(
        &self,
        group_id: GroupId,
        read: &mut HistoryRead,
    ) -> Result<Option<KeyHistory>, StorageError> {
        let (log, history) = (self.replicas.get_log(group_id)?, &mut read.history);
        history.set_start_offset(log.get_readable_offset(0));
        while let Some(offset) = history.get_needed_offset() {
            if !read.has_other_key && offset < log.memtable.get_start().offset {
                return Ok(None);
            }
            let entry = log.get_entries_from_offset(offset).next().filter(|_| !read.has_other_key);
            if !entry.is_some_and(|entry| history.add_entry(entry, offset)) {
                return Err(StorageError::InvalidHistoryCursor { group_id, offset });
            }
        }
        Ok(Some(std::mem::take(history)))
    }
}

impl HistoryRead {
    /// The page ends before a lost record, so only the next one fails.
    pub fn read_disk(&mut self, disk: &Disk, layout: &Layout) -> Result<(), ReadFailure> {
        let mut open_segment: Option<(usize, PointReader)> = None;
        while let Some(offset) = self.history.get_needed_offset().filter(|_| !self.has_other_key) {
            if let Some(lost) = layout.find_lost_offsets(offset).filter(|lost| lost.0.start <= offset) {
                return if self.history.close_page() { Ok(()) } else { Err(lost.into()) };
            }
            let position = layout.segments.partition_point(|segment| segment.end_offset <= offset);
            let Some(segment) = layout.segments.get(position) else {
                self.has_other_key = true;
                break;
            };
            let mut reader = match open_segment {
                Some((open_position, reader)) if open_position == position => reader,
                // A key that has a record in adjacent segments probably has one in the next too.
                Some((open_position, _)) if open_position == position + 1 && position > 0 => {
                    PointReader::prefetch_index(disk, &layout.segments[position - 1]);
                    PointReader::open(disk, *segment, None)?
                }
                _ => PointReader::open(disk, *segment, Some(offset))?,
            };
            self.has_other_key = !self.history.add_entry(reader.read_append(offset)?, offset);
            open_segment = Some((position, reader));
        }
        Ok(())
    }
}
