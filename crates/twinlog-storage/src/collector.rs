//! Applies the limits of a read, whether its entries come from memory or from disk.

use std::ops::ControlFlow;

use twinlog_consensus::Entry;

use twinlog_state_machine::{ReplySize, iterate_records};

use crate::codec::get_payload_bytes;
use crate::{ReadLimits, Record, RecordLimits};

/// Collects at least one entry, and then entries up to a number of payload bytes.
pub(crate) struct EntryCollector<'a> {
    entries: &'a mut Vec<Entry>,
    max_bytes: usize,
    byte_count: usize,
}

impl<'a> EntryCollector<'a> {
    pub fn new(entries: &'a mut Vec<Entry>, max_bytes: usize) -> Self {
        Self { entries, max_bytes, byte_count: 0 }
    }

    pub fn push_entry(&mut self, entry: &Entry) -> ControlFlow<()> {
        let byte_count = self.byte_count + get_payload_bytes(entry);
        if self.byte_count > 0 && byte_count > self.max_bytes {
            return ControlFlow::Break(());
        }
        self.byte_count = byte_count;
        self.entries.push(entry.clone());
        ControlFlow::Continue(())
    }
}

/// Collects the records of at least one append, and then of whole appends within [`ReadLimits`] and the size of a reply.
pub(crate) struct RecordCollector {
    pub records: Vec<Record>,
    pub next_offset: u64,
    pub limits: ReadLimits,
    may_cut_append: bool,
    size: ReplySize,
}

impl RecordCollector {
    pub fn new(from_offset: u64, limits: impl Into<RecordLimits>) -> Self {
        let RecordLimits { limits, may_cut_append } = limits.into();
        Self { records: Vec::new(), next_offset: from_offset, limits, may_cut_append, size: ReplySize::default() }
    }

    pub fn push_entry(&mut self, entry: &Entry) -> ControlFlow<()> {
        let previous_count = self.records.len();
        let max_count = if self.may_cut_append { self.limits.max_records.saturating_add(1) } else { usize::MAX };
        self.records.extend(iterate_records(entry, self.next_offset).take(max_count));
        let mut size = self.size;
        self.records[previous_count..].iter().for_each(|record| size.add_record(record));
        let is_within_limits = self.records.len() <= self.limits.max_records && size.is_within(self.limits.max_bytes);
        if previous_count > 0 && !is_within_limits {
            self.records.truncate(previous_count);
            return ControlFlow::Break(());
        }
        self.size = size;
        self.next_offset = self.records.last().map_or(self.next_offset, |record| record.offset + 1);
        let is_full = !is_within_limits || self.records.len() == self.limits.max_records;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
