//! Applies the limits of a read, whether its entries come from memory or from disk.

use std::ops::ControlFlow;

use twinlog_consensus::Entry;

use twinlog_state_machine::iterate_records;

use crate::codec::get_payload_bytes;
use crate::{ReadLimits, Record};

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

/// Collects consecutive records within [`ReadLimits`].
pub(crate) struct RecordCollector {
    pub records: Vec<Record>,
    pub next_offset: u64,
    pub limits: ReadLimits,
    byte_count: usize,
}

impl RecordCollector {
    pub fn new(from_offset: u64, limits: ReadLimits) -> Self {
        Self { records: Vec::new(), next_offset: from_offset, limits, byte_count: 0 }
    }

    pub fn push_entry(&mut self, entry: &Entry) -> ControlFlow<()> {
        for record in iterate_records(entry, self.next_offset) {
            let byte_count = self.byte_count + record.key.len() + record.value.len();
            if self.is_complete() || (!self.records.is_empty() && byte_count > self.limits.max_bytes) {
                return ControlFlow::Break(());
            }
            (self.byte_count, self.next_offset) = (byte_count, record.offset + 1);
            self.records.push(record);
        }
        if self.is_complete() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn is_complete(&self) -> bool {
        self.records.len() >= self.limits.max_records
    }
}
