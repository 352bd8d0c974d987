//! What storage needs to know about a log entry: its offsets, its rows in the key index, and what outlives a trim.

use std::ops::Range;

use bytes::Bytes;
use twinlog_codec::DecodeError;
use twinlog_consensus::{Entry, EntryPayload};

use crate::{Command, CommandEncoder, ProducerId, Record};

/// What a segment records about one of its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntrySummary {
    /// `None` unless the entry is an append.
    pub offsets: Option<Range<u64>>,
    /// Below the number of offsets if compaction has dropped records.
    pub record_count: u64,
    /// Set if the entry's age decides when it may be dropped.
    pub timestamp_ms: Option<u64>,
}

/// One row that an entry adds to the key index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexRow<'a> {
    Record { key: &'a [u8], offset: u64, is_tombstone: bool },
    ExpiredProducer(ProducerId),
}

/// Returns the encoded command of an entry, or `None` for the start of an epoch.
#[inline(always)]
pub fn get_command_bytes(entry: &Entry) -> Option<&Bytes> {
    match &entry.payload {
        EntryPayload::Command(bytes) => Some(bytes),
        EntryPayload::EpochStart(_) => None,
    }
}

/// Returns the command of an entry that [`verify_entry`] has accepted, or `None` for the start of an epoch.
#[inline(always)]
pub fn get_command(entry: &Entry) -> Option<Command<'_>> {
    Command::parse(get_command_bytes(entry)?).ok()
}

/// Checks the checksum and the structure of an entry's command. Returns its offsets if it is an append.
#[inline(always)]
pub fn verify_entry(entry: &Entry) -> Result<Option<Range<u64>>, DecodeError> {
    match get_command_bytes(entry).map(|bytes| Command::verify(bytes)).transpose()? {
        Some(Command::Append { records, .. }) => Ok(Some(records.get_offsets())),
        _ => Ok(None),
    }
}

/// Returns the offsets of an entry that is an append.
#[inline(always)]
pub fn get_entry_offsets(entry: &Entry) -> Option<Range<u64>> {
    match get_command(entry)? {
        Command::Append { records, .. } => Some(records.get_offsets()),
        _ => None,
    }
}

/// Returns what a segment records about `entry`.
pub fn summarize_entry(entry: &Entry) -> EntrySummary {
    match get_command(entry) {
        Some(Command::Append { timestamp_ms, records, .. }) => EntrySummary {
            offsets: Some(records.get_offsets()),
            record_count: records.count() as u64,
            timestamp_ms: Some(timestamp_ms),
        },
        _ => EntrySummary::default(),
    }
}

/// Iterates over the records of an entry from `from_offset`. They share the entry's payload.
pub fn iterate_records(entry: &Entry, from_offset: u64) -> impl Iterator<Item = Record> {
    let append = match (get_command_bytes(entry), get_command(entry)) {
        (Some(bytes), Some(Command::Append { records, .. })) => Some((bytes, records)),
        _ => None,
    };
    append.into_iter().flat_map(move |(bytes, records)| {
        records.skip_while(move |(offset, _)| *offset < from_offset).map(|(offset, record)| Record {
            offset,
            key: bytes.slice_ref(record.key),
            value: bytes.slice_ref(record.value),
            is_tombstone: record.is_tombstone,
        })
    })
}

/// Visits the rows that `entry` adds to the key index, in order.
pub fn visit_index_rows<'a>(entry: &'a Entry, visit: impl FnMut(IndexRow<'a>)) {
    match get_command(entry) {
        Some(Command::Append { records, .. }) => records
            .filter(|(_, record)| !record.key.is_empty())
            .map(|(offset, record)| IndexRow::Record { key: record.key, offset, is_tombstone: record.is_tombstone })
            .for_each(visit),
        Some(Command::ExpireProducers(producer_ids)) => producer_ids.map(IndexRow::ExpiredProducer).for_each(visit),
        _ => {}
    }
}

/// Returns what is left of a trimmed entry, of whose records those at the sorted `latest_offsets` must stay.
pub fn compact_entry(entry: &Entry, latest_offsets: &[u64], encoder: &mut CommandEncoder) -> Option<Entry> {
    match get_command(entry)? {
        Command::Append { timestamp_ms, records, .. } => {
            let mut retained = records.filter(|(offset, _)| latest_offsets.binary_search(offset).is_ok()).peekable();
            retained.peek()?;
            let command = encoder.encode_sparse_append(timestamp_ms, records.get_offsets(), None, retained);
            Some(Entry { index: entry.index, epoch: entry.epoch, payload: EntryPayload::Command(command) })
        }
        Command::ExpireProducers(_) => Some(entry.clone()),
        Command::Refusal { .. } | Command::Trim { .. } => None,
    }
}
