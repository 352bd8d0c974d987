//! Follows the `previous_offset` of a balance's records.

use bytes::Bytes;
use twinlog_consensus::Entry;
use twinlog_proto::limits::DEFAULT_READ_BYTES;
use twinlog_proto::v1::{self as api, HistoryEnd};

use crate::{IndexValue, LatestRecord, ReplySize, RowTarget, iterate_records};

/// One page of the records of a key, newest first.
#[derive(Clone, Debug, Default)]
pub struct KeyHistory {
    key: Bytes,
    max_records: usize,
    records: Vec<LatestRecord>,
    size: ReplySize,
    /// The offset of the record before `records`, if that is known.
    next_offset: Option<u64>,
    /// The lowest offset from which every record can be read.
    start_offset: u64,
    is_page_closed: bool,
}

impl KeyHistory {
    /// Creates an empty page. Without `first_offset`, pass the key's latest record to [`Self::add_record`].
    pub fn new(key: Bytes, first_offset: Option<u64>, max_records: usize) -> Self {
        Self { key, max_records, next_offset: first_offset, ..Self::default() }
    }

    /// Makes the history end at `start_offset`.
    pub fn set_start_offset(&mut self, start_offset: u64) {
        self.start_offset = start_offset;
    }

    /// Returns the offset of the next record to add, or `None` if the page is complete.
    pub fn get_needed_offset(&self) -> Option<u64> {
        self.next_offset.filter(|offset| !self.is_page_closed && *offset >= self.start_offset)
    }

    /// Adds the key's next older record.
    pub fn add_record(&mut self, record: LatestRecord) {
        let attributes = &record.attributes;
        self.size.add_parts(self.key.len() + record.value.len(), &attributes.headers, &attributes.writer);
        self.next_offset = attributes.change.and_then(|change| change.previous_offset);
        self.records.push(record);
        self.is_page_closed = self.records.len() >= self.max_records || !self.size.is_within(DEFAULT_READ_BYTES);
    }

    /// Adds a copy of the record at `offset` of `entry`. Returns false if that is not a record of the key.
    pub fn add_entry(&mut self, entry: &Entry, offset: u64) -> bool {
        let has_key =
            iterate_records(entry, offset).next().is_some_and(|record| record.key == self.key && !record.is_tombstone);
        // Without a copy, each row would keep the buffer of a whole append.
        let target = RowTarget::Record { offset };
        let command = target.extract_command(entry).filter(|_| has_key);
        let record = command.and_then(|command| target.read_value(Some(&command))).and_then(IndexValue::into_record);
        record.map(|record| self.add_record(record)).is_some()
    }

    /// Ends the page before the needed record, unless the page would be empty. Returns whether it has ended.
    pub fn close_page(&mut self) -> bool {
        self.is_page_closed = !self.records.is_empty();
        self.is_page_closed
    }

    /// Returns the complete page as a reply with `header`.
    pub fn into_reply(self, header: api::ReplyHeader) -> api::HistoryReply {
        let end = match self.next_offset {
            Some(offset) if offset < self.start_offset => HistoryEnd::Trimmed,
            Some(_) => HistoryEnd::More,
            None if self.records.last().is_some_and(|record| record.attributes.change.is_none()) => {
                HistoryEnd::Unlinked
            }
            None => HistoryEnd::Absent,
        };
        let next_offset = self.next_offset.filter(|_| end == HistoryEnd::More);
        api::HistoryReply {
            header: Some(header),
            records: self.records.into_iter().map(|record| record.into_api_record(self.key.clone())).collect(),
            next_cursor: next_offset.map(|offset| api::HistoryCursor { generation: header.generation, offset }),
            end: end.into(),
        }
    }
}
