//! Compacts the trimmed entries of a memtable, for a checkpoint that does not fit on the disk with them.

use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{CommandEncoder, TrimPoint, compact_entry, get_entry_offsets};

use super::key_run::{KeyHasher, RowBatch};
use crate::codec::get_payload_bytes;

/// What outlives a trim of the first entries of a memtable.
pub(crate) struct TrimmedPrefix {
    pub trim_offset: u64,
    /// The last trimmed entry, or 0.
    pub last_index: LogIndex,
    pub retained_entries: Vec<Entry>,
    pub omitted_bytes: u64,
}

impl TrimmedPrefix {
    /// Keeps the latest record or tombstone of each key among `entries`, and the idempotency keys of `trim_point`.
    /// With `keeps_later_entries`, the prefix ends at the last trimmed record.
    pub fn new<'a>(
        entries: impl Iterator<Item = &'a Entry> + Clone,
        trim_point: TrimPoint,
        keeps_later_entries: bool,
        key_hasher: &KeyHasher,
    ) -> Self {
        let mut rows = RowBatch::default();
        for entry in entries.clone() {
            rows.add_entry(key_hasher, entry);
        }
        let mut latest_offsets: Vec<_> =
            rows.sort_latest_rows().filter_map(|row| row.version.get_target().get_offset()).collect();
        latest_offsets.sort_unstable();
        let is_latest = |offset| latest_offsets.binary_search(&offset).is_ok();

        let trim_offset = trim_point.start_offset;
        let is_trimmed = |entry: &&Entry| get_entry_offsets(entry).is_none_or(|offsets| offsets.end <= trim_offset);
        let mut prefix = Self { trim_offset, last_index: LogIndex(0), retained_entries: Vec::new(), omitted_bytes: 0 };
        let mut encoder = CommandEncoder::default();
        let trimmed = entries.take_while(is_trimmed);
        let last_entry =
            trimmed.clone().filter(|entry| !keeps_later_entries || get_entry_offsets(entry).is_some()).last();
        for entry in trimmed.take_while(|entry| last_entry.is_some_and(|last| entry.index <= last.index)) {
            let retained_entry = compact_entry(entry, trim_point, is_latest, &mut encoder);
            let retained_bytes = retained_entry.as_ref().map_or(0, get_payload_bytes);
            prefix.omitted_bytes += get_payload_bytes(entry).saturating_sub(retained_bytes) as u64;
            prefix.last_index = entry.index;
            prefix.retained_entries.extend(retained_entry);
        }
        prefix
    }
}
