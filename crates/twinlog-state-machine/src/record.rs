//! Records as readers see them.

use bytes::Bytes;
use twinlog_proto::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS, MAX_HEADERS, MAX_MESSAGE_BYTES, MAX_WRITER_BYTES};
use twinlog_proto::v1 as api;

use crate::command::iterate_headers;
use crate::{Command, LoggedChange};

/// The most bytes that an `api::Record` takes in a reply besides its key, value, writer and headers.
const MAX_ENCODING_OVERHEAD_BYTES: usize = 72;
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
    pub writer: Bytes,
    /// In the encoding of [`crate::RecordRef::headers`].
    pub headers: Bytes,
    pub change: Option<LoggedChange>,
    pub expires: bool,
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
        records.skip_while(move |(offset, _)| *offset < from_offset).map(move |(offset, record)| Record {
            offset,
            key: bytes.slice_ref(record.key),
            value: bytes.slice_ref(record.value),
            is_tombstone: record.is_tombstone,
            attributes: RecordAttributes {
                timestamp_ms: header.timestamp_ms,
                writer: bytes.slice_ref(header.writer),
                headers: bytes.slice_ref(record.headers),
                change: record.change,
                expires: record.expires,
                is_first_in_append: offset == offsets.start,
                is_last_in_append: offset + 1 == offsets.end,
            },
        })
    })
}

impl Record {
    /// Returns whether the record makes its key absent in a log that is trimmed up to `start_offset`.
    pub fn deletes_key(&self, start_offset: u64) -> bool {
        self.is_tombstone || (self.attributes.expires && self.offset < start_offset)
    }
}

/// The size of the records of one reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplySize {
    content_bytes: usize,
    max_encoded_bytes: usize,
}

impl ReplySize {
    /// Counts a further record.
    pub fn add_record(&mut self, record: &Record) {
        self.add_parts(record.key.len() + record.value.len(), &record.attributes.headers, &record.attributes.writer);
    }

    /// Counts a further record whose key and value have `content_bytes`.
    pub(crate) fn add_parts(&mut self, mut content_bytes: usize, headers: &[u8], writer: &[u8]) {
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
        let headers = iterate_headers(&attributes.headers).map(|(key, value)| api::Header {
            key: String::from_utf8_lossy(key).into_owned(),
            value: attributes.headers.slice_ref(value),
        });
        Self {
            offset,
            key,
            value,
            tombstone: is_tombstone,
            timestamp: attributes.timestamp_ms,
            headers: headers.collect(),
            writer: String::from_utf8_lossy(&attributes.writer).into_owned(),
            last_in_append: attributes.is_last_in_append,
            expires: attributes.expires,
            delta: attributes.change.map(|change| change.delta),
            previous_offset: attributes.change.and_then(|change| change.previous_offset),
            ..Self::default()
        }
    }
}

impl From<Record> for LatestRecord {
    fn from(Record { offset, value, attributes, .. }: Record) -> Self {
        Self { offset, value, attributes }
    }
}

impl LatestRecord {
    /// Returns the record as a get of `key` reports it.
    pub fn into_api_record(self, key: Bytes) -> api::Record {
        Record { offset: self.offset, key, value: self.value, is_tombstone: false, attributes: self.attributes }.into()
    }
}
