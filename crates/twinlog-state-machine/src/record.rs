//! Records as readers see them.

use bytes::Bytes;
use twinlog_proto::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS, MAX_HEADERS, MAX_MESSAGE_BYTES, MAX_WRITER_BYTES};
use twinlog_proto::v1 as api;

use crate::command::iterate_headers;
use crate::extension::convert_debit;
use crate::system_record::{SystemRecord, convert_headers, get_hold_id};
use crate::{Account, Command, CreditOrigin, Extension, LoggedChange};

/// The most bytes that an `api::Record` takes in a reply besides its key, value, writer, headers and debit.
const MAX_ENCODING_OVERHEAD_BYTES: usize = 150;
/// Leaves room for the other fields of a reply.
const MAX_ENCODED_RECORD_BYTES: usize = MAX_MESSAGE_BYTES - (64 << 10);
/// The three tags and lengths of an `api::Header`.
const MAX_HEADER_OVERHEAD_BYTES: usize = 9;

const _: () = {
    let overhead_bytes = MAX_ENCODING_OVERHEAD_BYTES + MAX_WRITER_BYTES + MAX_HEADERS * MAX_HEADER_OVERHEAD_BYTES;
    let append_bytes = MAX_APPEND_BYTES + MAX_APPEND_RECORDS * (overhead_bytes + "-9223372036854775808".len());
    assert!(append_bytes <= MAX_ENCODED_RECORD_BYTES, "the largest append, with its balances, must fit into one reply");
};

/// A committed record. Its bytes share larger buffers, so copy whatever is kept for long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: u64,
    pub key: Bytes,
    pub value: Bytes,
    pub is_tombstone: bool,
    pub attributes: RecordAttributes,
}

/// The latest record of a key that is not absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LatestRecord {
    pub offset: u64,
    /// Empty unless the lookup asked for the value.
    pub value: Bytes,
    /// Only `expires` is set unless the lookup asked for the value.
    pub attributes: RecordAttributes,
}

/// What a record has besides its offset, key and value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordAttributes {
    pub timestamp_ms: u64,
    pub logical_time: u64,
    pub writer: Bytes,
    /// In the encoding of [`crate::RecordRef::headers`].
    pub headers: Bytes,
    pub change: Option<LoggedChange>,
    pub origin: Option<CreditOrigin>,
    pub account: Account,
    /// The encoding of a [`crate::DebitRef`]. Empty in a [`LatestRecord`].
    pub debit: Bytes,
    pub expires: bool,
    pub is_system: bool,
    pub is_first_in_append: bool,
    pub is_last_in_append: bool,
}

/// Iterates over the records of an encoded command from `from_offset`. They share its bytes.
pub(crate) fn iterate_command_records(bytes: &Bytes, from_offset: u64) -> impl Iterator<Item = Record> {
    let append = match Command::parse(bytes) {
        Ok(Command::Append { header, records }) => Some((header, records)),
        _ => None,
    };
    append.into_iter().flat_map(move |(header, records)| {
        let offsets = records.get_offsets();
        records.skip_while(move |(offset, _)| *offset < from_offset).map(move |(offset, record)| {
            let account = Extension::parse(record.extension).unwrap_or_default().account;
            Record {
                offset,
                key: bytes.slice_ref(record.key),
                value: bytes.slice_ref(record.value),
                is_tombstone: record.is_tombstone,
                attributes: RecordAttributes {
                    timestamp_ms: header.timestamp_ms,
                    logical_time: header.get_logical_time(),
                    writer: bytes.slice_ref(header.writer),
                    headers: bytes.slice_ref(record.headers),
                    change: record.change,
                    origin: record.origin,
                    account,
                    debit: bytes.slice_ref(record.debit),
                    expires: record.expires,
                    is_system: record.is_system,
                    is_first_in_append: offset == offsets.start,
                    is_last_in_append: offset + 1 == offsets.end,
                },
            }
        })
    })
}

impl Record {
    /// Returns whether the record makes its key absent in a log that is trimmed up to `start_offset`.
    pub fn deletes_key(&self, start_offset: u64) -> bool {
        self.is_tombstone || (self.attributes.expires && self.offset < start_offset)
    }

    /// Returns whether a scan with `scope` and `prefix` selects the record's key.
    pub fn matches_scan(&self, scope: api::ScanScope, prefix: &[u8]) -> bool {
        if !self.attributes.is_system {
            return scope != api::ScanScope::Holds && !self.key.is_empty() && self.key.starts_with(prefix);
        }
        get_hold_id(&self.key).is_some_and(|hold_id| match scope {
            api::ScanScope::Keys => false,
            api::ScanScope::Snapshot => true,
            api::ScanScope::Holds => hold_id.starts_with(prefix),
        })
    }
}

/// The size of the records of one reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplySize {
    content_bytes: usize,
    pub(crate) max_encoded_bytes: usize,
}

impl ReplySize {
    /// Counts a further record.
    pub fn add_record(&mut self, record: &Record) {
        let RecordAttributes { headers, writer, is_system, debit, .. } = &record.attributes;
        self.max_encoded_bytes += debit.len();
        self.add_parts(record.key.len() + record.value.len(), headers, writer, *is_system);
    }

    /// Counts a further record whose key and value have `content_bytes`.
    pub(crate) fn add_parts(&mut self, mut content_bytes: usize, headers: &[u8], writer: &[u8], is_system: bool) {
        // The value of a system record can contain the headers of a credit.
        self.max_encoded_bytes += usize::from(is_system) * MAX_HEADERS * MAX_HEADER_OVERHEAD_BYTES;
        for (key, value) in iterate_headers(headers) {
            content_bytes += key.len() + value.len();
            self.max_encoded_bytes += MAX_HEADER_OVERHEAD_BYTES;
        }
        self.content_bytes += content_bytes;
        self.max_encoded_bytes += content_bytes + writer.len() + MAX_ENCODING_OVERHEAD_BYTES;
    }

    /// Returns whether the keys, values and headers take at most `max_bytes`, and the reply fits into a gRPC message.
    pub fn is_within(self, max_bytes: usize) -> bool {
        self.content_bytes <= max_bytes && self.max_encoded_bytes <= MAX_ENCODED_RECORD_BYTES
    }
}

impl From<Record> for api::Record {
    fn from(Record { offset, key, value, is_tombstone, attributes }: Record) -> Self {
        let record = Self {
            offset,
            timestamp: attributes.timestamp_ms,
            logical_time: attributes.logical_time,
            writer: String::from_utf8_lossy(&attributes.writer).into_owned(),
            last_in_append: attributes.is_last_in_append,
            source_group: attributes.origin.map(|origin| origin.source_group),
            sequence: attributes.origin.map_or(0, |origin| origin.sequence),
            ..Self::default()
        };
        if attributes.is_system {
            let system_record = SystemRecord::parse(&key, &value, is_tombstone).ok();
            let mut row = system_record.and_then(|system_record| system_record.to_api_row(offset, &key, &value));
            if let Some(api::system_record::Row::Outbox(outbox)) = row.as_mut().filter(|_| !attributes.debit.is_empty())
            {
                outbox.debit = convert_debit(&attributes.debit, &attributes.debit);
            }
            let previous_offset = attributes.change.and_then(|change| change.previous_offset);
            let previous_offset = previous_offset.filter(|_| matches!(row, Some(api::system_record::Row::Hold(_))));
            return Self { system: Some(api::SystemRecord { row }.into()), previous_offset, ..record };
        }
        Self {
            key,
            value,
            tombstone: is_tombstone,
            headers: convert_headers(&attributes.headers, &attributes.headers),
            expires: attributes.expires,
            delta: attributes.change.map(|change| change.delta),
            previous_offset: attributes.change.and_then(|change| change.previous_offset),
            account: attributes.account.to_api_account().map(Box::new),
            debit: convert_debit(&attributes.debit, &attributes.debit),
            ..record
        }
    }
}

impl From<Record> for LatestRecord {
    fn from(Record { offset, value, attributes, .. }: Record) -> Self {
        Self { offset, value, attributes: RecordAttributes { debit: Bytes::new(), ..attributes } }
    }
}

impl LatestRecord {
    /// Returns the record as a get of `key` reports it.
    pub fn into_api_record(self, key: Bytes) -> api::Record {
        Record { offset: self.offset, key, value: self.value, is_tombstone: false, attributes: self.attributes }.into()
    }
}
