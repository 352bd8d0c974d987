//! Reads entries as they are stored, compacted ones included. The scheduler paces those that are on disk.

use std::{ops::ControlFlow, sync::Arc};

use twinlog_consensus::{Entry, GroupId, LogIndex};

use super::{Storage, scheduler::IoClass};
use crate::codec::get_payload_bytes;
use crate::collector::EntryCollector;
use crate::disk::{ReadError, layout::Layout, pacing::PacedDisk, segment::Scan};
use crate::{Event, GroupLog, Lookup, StorageError};

/// Bounds the layouts that waiting reads keep alive.
const MAX_WAITING_READ_COUNT: usize = 256;

impl Storage {
    /// Returns the first entries in `after_index + 1..=last_index`: at least one if any is stored, and then up to
    /// `max_bytes` of payload. The range must not span the checkpoint index. [`Event::EntriesRead`] ends a pending read.
    ///
    /// Lost entries fail the read unless they are trimmed.
    pub fn read_stored_entries(
        &mut self,
        group_id: GroupId,
        after_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Lookup<Vec<Entry>>, StorageError> {
        let log = self.replicas.get_log(group_id)?;
        let mut entries = Vec::new();
        if after_index >= last_index {
            return Ok(Lookup::Ready(entries));
        }
        if after_index >= log.get_checkpoint_index() {
            let mut collector = EntryCollector::new(&mut entries, max_bytes);
            let mut range = log.memtable.get_entries_after(after_index).take_while(|entry| entry.index <= last_index);
            let _ = range.try_for_each(|entry| collector.push_entry(entry));
            return Ok(Lookup::Ready(entries));
        }
        if self.scheduler.count_waiting_jobs(IoClass::Archive) >= MAX_WAITING_READ_COUNT {
            return Err(StorageError::TooManyReads(MAX_WAITING_READ_COUNT));
        }
        let (layout, loss) = (log.stored.layout.clone(), find_loss(log, after_index, last_index));
        let last_index = loss.as_ref().map_or(last_index, |(lost_index, _)| lost_index.get_previous());
        let read_id = self.reads.allocate_read_id();
        let read = async move |disk: PacedDisk| {
            let result = read_segments(&disk, &layout, after_index, last_index, max_bytes);
            (layout, result)
        };
        self.start_paced_job(IoClass::Archive, "read for an archive", read, move |storage, (layout, result)| {
            let result = match (result, loss) {
                (Ok(entries), Some((_, error))) if entries.is_empty() => Err(error),
                (result, _) => result.map_err(|error| storage.convert_read_error(group_id, &layout, &error)),
            };
            storage.events.push_back(Event::EntriesRead { read_id, result });
        });
        self.needs_poll = true;
        Ok(Lookup::Pending(read_id))
    }

    fn convert_read_error(&mut self, group_id: GroupId, layout: &Arc<Layout>, error: &ReadError) -> StorageError {
        if !self.get_log(group_id).is_some_and(|log| Arc::ptr_eq(&log.stored.layout, layout)) {
            return StorageError::SegmentsReplaced(group_id);
        }
        self.report_read_error(group_id, error);
        StorageError::Damaged { group_id, detail: error.to_string() }
    }
}

/// Returns the first index and the error of the first lost records in the range that are not trimmed.
fn find_loss(log: &GroupLog, after_index: LogIndex, last_index: LogIndex) -> Option<(LogIndex, StorageError)> {
    let start_offset = log.get_state().get_start_offset();
    let range = log.stored.layout.get_lost_ranges().iter().find(|range| {
        let has_retained_offsets = range.offsets.end > range.offsets.start.max(start_offset);
        has_retained_offsets && range.last_index > after_index && range.first_index <= last_index
    })?;
    Some((range.first_index, StorageError::Lost { group_id: log.get_group_id(), offsets: range.offsets.clone() }))
}

fn read_segments(
    disk: &PacedDisk,
    layout: &Layout,
    after_index: LogIndex,
    last_index: LogIndex,
    max_bytes: usize,
) -> Result<Vec<Entry>, ReadError> {
    let mut entries = Vec::new();
    let mut collector = EntryCollector::new(&mut entries, max_bytes);
    let scan = Scan { expected_bytes: max_bytes as u64, ..Scan::new_from_index(after_index.get_next()) };
    scan.visit_entries::<ReadError>(disk, &layout.segments, |entry| {
        Ok(if entry.index <= last_index { collector.push_entry(&entry) } else { ControlFlow::Break(()) })
    })?;
    disk.charge_bytes(entries.iter().map(get_payload_bytes).sum::<usize>() as u64);
    Ok(entries)
}
