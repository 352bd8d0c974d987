//! Applies the limits of a read, whether its entries come from memory or from disk.

use std::ops::ControlFlow;

use twinlog_consensus::Entry;

use twinlog_state_machine::RecordPage;

use crate::codec::get_payload_bytes;
use crate::{ReadLimits, RecordLimits};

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
    pub records: RecordPage,
    pub next_offset: u64,
    pub limits: ReadLimits,
    may_cut_append: bool,
}

impl RecordCollector {
    pub fn new(from_offset: u64, limits: impl Into<RecordLimits>) -> Self {
        let RecordLimits { limits, may_cut_append } = limits.into();
        Self { records: RecordPage::new(from_offset), next_offset: from_offset, limits, may_cut_append }
    }

    pub fn push_entry(&mut self, entry: &Entry) -> ControlFlow<()> {
        let ReadLimits { max_records, max_bytes } = self.limits;
        let max_count = if self.may_cut_append { max_records.saturating_add(1) } else { usize::MAX };
        let (is_first_append, mut is_full) = (self.records.is_empty(), false);
        self.records.add_entry(entry, max_count, |record_count, size| {
            let is_within_limits = record_count <= max_records && size.is_within(max_bytes);
            is_full = !is_within_limits || record_count == max_records;
            is_within_limits || is_first_append
        });
        self.next_offset = self.records.get_next_offset();
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
