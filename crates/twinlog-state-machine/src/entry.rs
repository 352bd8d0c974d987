//! What storage needs to know about a log entry: its offsets, its records, and what outlives a trim.

use std::ops::Range;

use twinlog_consensus::{Entry, EntryPayload};
use twinlog_core::DecodeError;
use twinlog_core::StoredVersion;

use crate::record::iterate_command_records;
use crate::{Command, CommandEncoder, CommandHeader, Record, RecordRef, TrimPoint, get_command, get_command_bytes};

/// What a segment records about one of its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntrySummary {
    /// `None` unless the entry is an append.
    pub offsets: Option<Range<u64>>,
    /// Below the number of offsets if compaction has dropped records.
    pub record_count: u64,
    /// Set if the entry's age decides when it may be dropped.
    pub timestamp_ms: Option<u64>,
    /// A timestamp of version 2. It also bounds the earlier entries, whatever a wrong clock stamped them in version 1.
    pub max_earlier_timestamp_ms: Option<u64>,
    /// The timestamp of a command that has an idempotency key.
    pub idempotency_timestamp_ms: Option<u64>,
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

/// Returns the summary of `command`, which has `record_count` records.
#[inline]
pub(crate) fn summarize_command(command: Command<'_>, record_count: u64) -> EntrySummary {
    let mut summary = EntrySummary { record_count, ..EntrySummary::default() };
    if let Some(header) = command.get_header().filter(|header| header.get_idempotency_key().is_some()) {
        summary.idempotency_timestamp_ms = Some(header.timestamp_ms);
    }
    summary.max_earlier_timestamp_ms = match command {
        Command::Append { header, .. } if header.format_version >= StoredVersion::V2 => Some(header.timestamp_ms),
        Command::TimeMark(mark) => Some(mark.timestamp_ms),
        _ => None,
    };
    if let Command::Append { header, records } = command {
        summary.offsets = Some(records.get_offsets());
        summary.timestamp_ms = Some(header.timestamp_ms);
    }
    summary
}

/// Iterates over the records of an entry from `from_offset`. They share the entry's payload.
pub fn iterate_records(entry: &Entry, from_offset: u64) -> impl Iterator<Item = Record> {
    get_command_bytes(entry).into_iter().flat_map(move |bytes| iterate_command_records(bytes, from_offset))
}

/// Returns what is left of a trimmed entry: its records whose offsets satisfy `is_retained`, its idempotency key unless
/// `trim_point` has passed it, or its expiry of producers.
///
/// The last trimmed append keeps its header, whose timestamp tells a search by time that no later record is trimmed.
/// A retained record that expires becomes a tombstone, which hides the older records of its key until they are gone.
pub fn compact_entry(
    entry: &Entry,
    trim_point: TrimPoint,
    is_retained: impl Fn(u64) -> bool,
    encoder: &mut CommandEncoder,
) -> Option<Entry> {
    let command = get_command(entry)?;
    let keeps_result = entry.index >= trim_point.idempotency_start_index
        && command.get_header().and_then(CommandHeader::get_idempotency_key).is_some();
    match command {
        Command::Append { mut header, records } => {
            let offsets = records.get_offsets();
            let retained = records.filter(|(offset, _)| is_retained(*offset)).map(|(offset, record)| {
                let tombstone = RecordRef { key: record.key, is_tombstone: true, ..RecordRef::default() };
                (offset, if record.expires { tombstone } else { record })
            });
            let mut retained = retained.peekable();
            if retained.peek().is_none() {
                if !keeps_result && offsets.end != trim_point.start_offset {
                    return None;
                }
                header.writer = &[];
            }
            if !keeps_result {
                header.result = None;
            }
            let command = encoder.encode_sparse_append(header, offsets, retained);
            Some(Entry { index: entry.index, epoch: entry.epoch, payload: EntryPayload::Command(command) })
        }
        Command::Refusal { .. } | Command::Renewal { .. } => keeps_result.then(|| entry.clone()),
        Command::ExpireProducers(_) => Some(entry.clone()),
        Command::Trim { .. }
        | Command::ExpireIdempotencyKeys { .. }
        | Command::ForgetProducers(_)
        | Command::TimeMark(_)
        | Command::SetCursor { .. }
        | Command::RestorePhase(_)
        | Command::RestoreBase { .. }
        | Command::RecoveryMark(_)
        | Command::GenerationFence { .. }
        | Command::AcceptLoss { .. }
        | Command::SetLedgers(_)
        | Command::Seal { .. } => None,
    }
}
