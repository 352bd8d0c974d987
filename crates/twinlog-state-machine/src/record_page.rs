//! The result of a read of the log, before any record is built.

use bytes::Bytes;
use twinlog_consensus::Entry;
use twinlog_proto::v1 as api;

use crate::command::get_command_bytes;
use crate::payment::{derive_payment, estimate_payment_bytes};
use crate::record::iterate_command_records;
use crate::{Command, Record, ReplySize};

/// Consecutive records, as references to their commands. Selecting them is cheap, and another thread can build them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordPage {
    commands: Vec<Bytes>,
    from_offset: u64,
    next_offset: u64,
    record_count: usize,
    size: ReplySize,
}

impl RecordPage {
    pub fn new(from_offset: u64) -> Self {
        Self { from_offset, next_offset: from_offset, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.record_count
    }

    pub fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    /// Returns an upper bound on the encoding of the records.
    pub fn get_max_encoded_bytes(&self) -> usize {
        self.size.max_encoded_bytes
    }

    pub fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    /// Adds the new records of `entry` if `is_accepted` holds for the resulting count and size. If `max_count` cuts the
    /// entry, no further one may be added.
    pub fn add_entry(&mut self, entry: &Entry, max_count: usize, is_accepted: impl FnOnce(usize, ReplySize) -> bool) {
        let Some(command) = get_command_bytes(entry) else { return };
        let Ok(Command::Append { header, records }) = Command::parse(command) else { return };
        let (mut record_count, mut size, mut next_offset) = (self.record_count, self.size, self.next_offset);
        size.max_encoded_bytes += estimate_payment_bytes(&header, records);
        for (offset, record) in records.skip_while(|(offset, _)| *offset < self.next_offset).take(max_count) {
            size.add_parts(record.key.len() + record.value.len(), record.headers, header.writer, record.is_system);
            size.max_encoded_bytes += record.extension.len() + record.debit.len();
            (record_count, next_offset) = (record_count + 1, offset + 1);
        }
        if record_count > self.record_count && is_accepted(record_count, size) {
            self.commands.push(command.clone());
            (self.record_count, self.size, self.next_offset) = (record_count, size, next_offset);
        }
    }

    /// Iterates over the events of the transfers in this page, each with the offset of its record. The
    /// first and the last offset can be outside the page.
    pub fn iterate_payments(&self) -> impl Iterator<Item = (u64, Box<api::Payment>)> {
        self.commands.iter().filter_map(derive_payment)
    }

    /// Builds the records.
    pub fn iterate_records(&self) -> impl Iterator<Item = Record> {
        let records = self.commands.iter().flat_map(|command| iterate_command_records(command, self.from_offset));
        records.take(self.record_count)
    }
}
