//! The rows of the key index. Storage hashes their keys and keeps their targets.

use std::ops::Range;

use bytes::Bytes;
use twinlog_consensus::{Entry, LogIndex};

use crate::command::{encode_standalone_append, put_standalone_append};
use crate::entry::{EntrySummary, summarize_command};
use crate::record::iterate_command_records;
use crate::system_record::is_channel_key;
use crate::{
    Command, CommandHeader, KeyBinding, LatestRecord, ProducerId, Record, RecordAttributes, RecordRef, TrimPoint,
    get_command, get_command_bytes,
};

/// The longest value of a record that the key index may hold itself. Every balance is shorter.
const MAX_INLINE_VALUE_BYTES: usize = 32;

/// The key of a row. Each variant is a key space of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexKey<'a> {
    Record(&'a [u8]),
    ExpiredProducer(ProducerId),
    Idempotency(&'a [u8]),
    System(&'a [u8]),
}

impl<'a> IndexKey<'a> {
    #[inline]
    pub(crate) fn from_record_key(key: &'a [u8], is_system: bool) -> Self {
        if is_system { Self::System(key) } else { Self::Record(key) }
    }
}

impl Record {
    /// Returns the key of the record's row.
    pub fn get_index_key(&self) -> IndexKey<'_> {
        IndexKey::from_record_key(&self.key, self.attributes.is_system)
    }
}

/// What a row stands for. Of the rows with one key, that of the latest entry counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowTarget {
    Record {
        offset: u64,
    },
    ExpiringRecord {
        offset: u64,
    },
    Tombstone {
        offset: u64,
    },
    /// The entry that holds the result of an idempotency key.
    Result {
        index: LogIndex,
    },
}

/// One key of a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexQuery<'a> {
    pub key: IndexKey<'a>,
    /// False if the row itself answers the query.
    pub needs_entry: bool,
    /// The caller knows that no entry up to this index has a row for the key, so the loss of those does not matter.
    pub start_index: LogIndex,
}

/// What a lookup finds for a key that is not absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexValue {
    /// For an expired producer, only its presence has a meaning.
    Record(LatestRecord),
    Result(KeyBinding),
    /// The replica has lost the key's latest record. Only a lookup that isolates its keys returns this.
    Lost,
}

impl<'a> IndexQuery<'a> {
    pub fn new(key: IndexKey<'a>, needs_entry: bool) -> Self {
        Self { key, needs_entry, start_index: LogIndex(0) }
    }
}

impl RowTarget {
    /// The target in the row of an expired producer, which does not say where its entry is.
    pub const PRODUCER_EXPIRY: Self = Self::Record { offset: 0 };

    pub(crate) fn from_record(offset: u64, record: &RecordRef<'_>) -> Self {
        match record {
            RecordRef { is_tombstone: true, .. } => Self::Tombstone { offset },
            RecordRef { expires: true, .. } => Self::ExpiringRecord { offset },
            _ => Self::Record { offset },
        }
    }

    /// Returns false if the row's key is absent at `trim_point`.
    pub fn is_live(self, trim_point: TrimPoint) -> bool {
        match self {
            Self::Record { .. } => true,
            Self::ExpiringRecord { offset } => offset >= trim_point.start_offset,
            Self::Tombstone { .. } => false,
            Self::Result { index } => index >= trim_point.idempotency_start_index,
        }
    }

    /// Returns the offset of a record or a tombstone.
    pub fn get_offset(self) -> Option<u64> {
        match self {
            Self::Record { offset } | Self::ExpiringRecord { offset } | Self::Tombstone { offset } => Some(offset),
            Self::Result { .. } => None,
        }
    }

    /// Returns a command with only the part of `entry` that the row stands for, unless the entry lacks it. The result
    /// has its own allocation, so it can be cached.
    pub fn extract_command(self, entry: &Entry) -> Option<Bytes> {
        let command = get_command(entry)?;
        if let Self::Result { index } = self {
            if entry.index != index || command.get_header()?.get_idempotency_key().is_none() {
                return None;
            }
            return match command {
                Command::Append { header, records } => {
                    Some(encode_standalone_append(header, records.get_offsets(), std::iter::empty()))
                }
                _ => get_command_bytes(entry).map(|bytes| Bytes::copy_from_slice(bytes)),
            };
        }
        let Command::Append { header, mut records } = command else { return None };
        let offsets = records.get_offsets();
        let (offset, record) = records.find(|(offset, _)| Some(*offset) == self.get_offset())?;
        let mut command = Vec::new();
        InlineRecord { header, offsets, offset, record }.put_command(&mut command);
        Some(command.into_boxed_slice().into())
    }

    /// Returns the value of a live row. `command` is that of the row's entry or the output of
    /// [`Self::extract_command`], and may be `None` for a record whose value is not needed.
    pub fn read_value(self, command: Option<&Bytes>) -> Option<IndexValue> {
        if let Self::Result { index } = self {
            return KeyBinding::from_command(index, &Command::parse(command?).ok()?).map(IndexValue::Result);
        }
        let offset = self.get_offset()?;
        let record = match command {
            Some(command) => iterate_command_records(command, offset).next()?.into(),
            None => {
                let expires = matches!(self, Self::ExpiringRecord { .. });
                let attributes = RecordAttributes { expires, ..RecordAttributes::default() };
                LatestRecord { offset, value: Bytes::new(), attributes }
            }
        };
        Some(IndexValue::Record(record))
    }
}

impl IndexValue {
    /// Returns the record, unless it is lost or this is the result of an idempotency key.
    pub fn into_record(self) -> Option<LatestRecord> {
        match self {
            Self::Record(record) => Some(record),
            Self::Result(_) | Self::Lost => None,
        }
    }

    /// Returns the size of a record's value.
    pub fn get_value_bytes(&self) -> usize {
        match self {
            Self::Record(record) => record.value.len(),
            Self::Result(_) | Self::Lost => 0,
        }
    }
}

/// A record that is small enough to be stored in its row.
pub struct InlineRecord<'a> {
    header: CommandHeader<'a>,
    offsets: Range<u64>,
    offset: u64,
    record: RecordRef<'a>,
}

impl InlineRecord<'_> {
    /// Appends what [`RowTarget::extract_command`] returns for the record's row.
    pub fn put_command(&self, output: &mut Vec<u8>) {
        let header = CommandHeader { result: None, ..self.header };
        // The debit of a credit would enlarge the row of a balance by half.
        let records = [(self.offset, RecordRef { key: &[], debit: &[], ..self.record })].into_iter();
        put_standalone_append(output, header, self.offsets.clone(), records);
    }
}

/// Visits the rows that `entry` adds to the key index, in order.
#[inline]
pub fn visit_index_rows<'a>(entry: &'a Entry, mut visit: impl FnMut(IndexKey<'a>, RowTarget)) {
    visit_inline_rows(entry, |key, target, _| visit(key, target));
}

/// Like [`visit_index_rows`], with the record of each row if it is small and does not expire. Returns the
/// summary of the entry, so that a checkpoint parses it once.
#[inline]
pub fn visit_inline_rows<'a>(
    entry: &'a Entry,
    mut visit: impl FnMut(IndexKey<'a>, RowTarget, Option<InlineRecord<'a>>),
) -> EntrySummary {
    let Some(command) = get_command(entry) else { return EntrySummary::default() };
    let mut record_count = 0;
    if let Some(key) = command.get_header().and_then(CommandHeader::get_idempotency_key) {
        visit(IndexKey::Idempotency(key), RowTarget::Result { index: entry.index }, None);
    }
    match command {
        Command::Append { header, records } => {
            let offsets = records.get_offsets();
            for (offset, record) in records {
                record_count += 1;
                if record.key.is_empty() {
                    continue;
                }
                let target = RowTarget::from_record(offset, &record);
                // The rows of channels are rarely read, and would evict balances from the cache.
                let is_inline = matches!(target, RowTarget::Record { .. })
                    && record.value.len() <= MAX_INLINE_VALUE_BYTES
                    && !(record.is_system && is_channel_key(record.key));
                let inline_record =
                    is_inline.then(|| InlineRecord { header, offsets: offsets.clone(), offset, record });
                visit(IndexKey::from_record_key(record.key, record.is_system), target, inline_record);
            }
        }
        Command::ExpireProducers(producer_ids) => {
            for producer_id in producer_ids {
                visit(IndexKey::ExpiredProducer(producer_id), RowTarget::PRODUCER_EXPIRY, None);
            }
        }
        _ => {}
    }
    summarize_command(command, record_count)
}

/// Returns what a segment records about `entry`.
pub fn summarize_entry(entry: &Entry) -> EntrySummary {
    visit_inline_rows(entry, |_, _, _| {})
}
