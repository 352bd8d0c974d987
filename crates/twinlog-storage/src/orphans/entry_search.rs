//! Finds lost entries in files whose manifest is missing, so that nothing says where their segments are.

use std::{io, ops::RangeInclusive};

use serde::{Deserialize, Serialize};
use twinlog_consensus::{Entry, Epoch, LogIndex, LogSummary, Subterm, Term};
use twinlog_state_machine::{get_entry_offsets, verify_entry, visit_index_rows};

use crate::codec::{Decoder, decode_entries};
use crate::disk::{layout::losses::Losses, pacing::PacedDisk};
use crate::wal::{
    self,
    sectors::{FileEncoding, has_stripe},
};
use crate::{OpenMode, PAGE_BYTES};

/// The four varints before the command of an entry.
const MAX_HEADER_BYTES: u64 = 40;
/// Values can imitate headers, so the reads of candidates are limited to this multiple of the file's size.
const MAX_READ_FACTOR: u64 = 16;

/// The lost entries of one group. The order of the fields is their encoding in a frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntries {
    ranges: Vec<RangeInclusive<LogIndex>>,
    summary: LogSummary,
}

impl LostEntries {
    /// Returns `None` if `losses` has no range.
    pub(crate) fn new(losses: &Losses, summary: &LogSummary) -> Option<Self> {
        let ranges: Vec<_> = losses.get_ranges().iter().map(|range| range.first_index..=range.last_index).collect();
        (!ranges.is_empty()).then(|| Self { ranges, summary: summary.clone() })
    }

    /// Returns whether the entry at `index` is lost.
    pub fn contains_index(&self, index: LogIndex) -> bool {
        let range = self.ranges.get(self.ranges.partition_point(|range| *range.end() < index));
        range.is_some_and(|range| range.contains(&index))
    }

    /// Returns the size of the entry at the start of `bytes`, if its header can be that of a lost command.
    fn match_header(&self, bytes: &[u8]) -> Option<u64> {
        let mut decoder = Decoder::new(bytes);
        let index = LogIndex(decoder.read_varint().ok()?);
        if !self.contains_index(index) {
            return None;
        }
        let epoch = Epoch { term: Term(decoder.read_varint().ok()?), subterm: Subterm(decoder.read_varint().ok()?) };
        let length_field = decoder.read_varint().ok()?;
        let has_epoch = match self.summary.get_epoch(index) {
            Some(expected_epoch) => epoch == expected_epoch,
            None => epoch <= self.summary.get_last_position().epoch,
        };
        let header_bytes = (bytes.len() - decoder.remaining.len()) as u64;
        (has_epoch && length_field & 1 == 0).then_some(header_bytes + (length_field >> 1))
    }
}

/// Returns whether `entry` is intact, and has a record, an idempotency key or the expiry of a producer.
fn has_intact_data(entry: &Entry) -> bool {
    if verify_entry(entry).is_err() {
        return false;
    }
    let mut has_data = get_entry_offsets(entry).is_some();
    visit_index_rows(entry, |_, _| has_data = true);
    has_data
}

/// Returns false if the file `name` has no intact data with the index and the epoch of one of `lost_entries`.
pub(super) async fn may_have_entries(disk: &PacedDisk, name: &str, lost_entries: &[LostEntries]) -> io::Result<bool> {
    // Only the magic in the node file, which may be lost, tells the encoding of a WAL file.
    let is_wal_file = name.split('.').nth(1) == Some(wal::FILE_EXTENSION);
    // An entry can span a parity page, and be intact only by the parity.
    if is_wal_file && is_striped_file(disk, name).await? {
        return Ok(true);
    }
    let wal_copies = [(FileEncoding::Sectors, 0), (FileEncoding::Mirrored, 0), (FileEncoding::Mirrored, 1)];
    let copies = [(FileEncoding::Plain, 0)].into_iter().chain(wal_copies.into_iter().filter(|_| is_wal_file));
    for (encoding, copy_index) in copies {
        if search_file(disk, name, encoding, copy_index, lost_entries).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn is_striped_file(disk: &PacedDisk, name: &str) -> io::Result<bool> {
    let file = disk.file_system.open_file(name, OpenMode::Read)?;
    let (size, step_bytes) = (file.get_size()?, disk.config.step_bytes.next_multiple_of(PAGE_BYTES as u64));
    for start in (0..size).step_by(step_bytes as usize) {
        let bytes = FileEncoding::Plain.read_copy(&*file, size, 0, start..start + step_bytes + PAGE_BYTES as u64)?;
        if has_stripe(&bytes) {
            return Ok(true);
        }
        disk.pace_bytes(step_bytes).await;
    }
    Ok(false)
}

async fn search_file(
    disk: &PacedDisk,
    name: &str,
    encoding: FileEncoding,
    copy_index: u64,
    lost_entries: &[LostEntries],
) -> io::Result<bool> {
    let file = disk.file_system.open_file(name, OpenMode::Read)?;
    let (size, step_bytes) = (file.get_size()?, disk.config.step_bytes);
    let read_bytes = |position: u64, length: u64| {
        let [start, end] =
            [position, position + length].map(|position| encoding.advance_position(0, position as usize));
        let mut bytes = encoding.read_copy(&*file, size, copy_index, start..end)?;
        disk.charge_bytes(bytes.len() as u64 * encoding.get_copy_count());
        encoding.remove_trailers(&mut bytes, start);
        io::Result::Ok(bytes)
    };
    let mut candidate_bytes = 0;
    for start in (0..size).step_by(step_bytes as usize) {
        disk.yield_if_due().await;
        let bytes = read_bytes(start, step_bytes + MAX_HEADER_BYTES)?;
        for position in start..start + step_bytes.min(bytes.len() as u64) {
            let header = &bytes[(position - start) as usize..];
            let length = lost_entries.iter().find_map(|entries| entries.match_header(header));
            let Some(length) = length.filter(|length| *length <= size - position) else { continue };
            candidate_bytes += length.max(PAGE_BYTES as u64 / MAX_READ_FACTOR);
            if candidate_bytes > MAX_READ_FACTOR * size || length > disk.config.memory_budget_bytes / 8 {
                return Ok(true);
            }
            let candidate = read_bytes(position, length)?.into();
            if decode_entries(&candidate).next().is_some_and(|entry| entry.is_ok_and(|entry| has_intact_data(&entry))) {
                return Ok(true);
            }
            disk.yield_if_due().await;
        }
    }
    Ok(false)
}
