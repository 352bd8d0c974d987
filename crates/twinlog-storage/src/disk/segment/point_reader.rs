//! Reads single appends of a segment, by offset or by time.

use std::ops::Range;

use twinlog_consensus::Entry;
use twinlog_state_machine::{get_entry_offsets, summarize_entry};

use super::{Block, INDEX_ROW_BYTES, Segment, read_index};
use crate::OpenMode;
use crate::codec::{DecodeError, decode_entries};
use crate::disk::data_file::ExtentReader;
use crate::disk::{Disk, ReadError};

/// After this many steps, a search by time bisects, which bounds its reads on an uneven load.
const MAX_INTERPOLATION_COUNT: usize = 8;

/// Keeps the sparse index of one segment, and the block that was read last.
pub(crate) struct PointReader {
    segment: Segment,
    reader: ExtentReader,
    blocks: Vec<Block>,
    block_number: Option<usize>,
    entries: Vec<Entry>,
}

impl PointReader {
    /// Reads the sparse index of `segment`, and meanwhile starts to read the blocks that probably hold `offset`.
    pub fn open(disk: &Disk, segment: Segment, offset: Option<u64>) -> Result<Self, ReadError> {
        let reader = ExtentReader::open_with_mode(disk, segment.extent, OpenMode::ReadRandom)?;
        if let Some(offset) = offset {
            let (length, margin_bytes) = (segment.extent.length, 2 * disk.config.block_bytes);
            let later_count = (segment.end_offset - offset).min(segment.record_count);
            let position = length - length * later_count / segment.record_count.max(1);
            reader.prefetch_range(position.saturating_sub(margin_bytes)..length.min(position + margin_bytes));
        }
        let blocks = read_index(&reader, &segment)?;
        Ok(Self { segment, reader, blocks, block_number: None, entries: Vec::new() })
    }

    /// Starts to read the sparse index of a segment that is probably opened next.
    pub fn prefetch_index(disk: &Disk, segment: &Segment) {
        // A failure is reported if the segment is needed.
        if let Ok(reader) = ExtentReader::open_with_mode(disk, segment.extent, OpenMode::ReadRandom) {
            let index_bytes = segment.block_count.saturating_mul(INDEX_ROW_BYTES as u64);
            reader.prefetch_range(segment.extent.length.saturating_sub(index_bytes)..segment.extent.length);
        }
    }

    /// Returns the first append that ends after `offset`, which is below the segment's end offset.
    pub fn read_append(&mut self, offset: u64) -> Result<&Entry, ReadError> {
        let describe_damage = |error| self.segment.extent.describe_damage(error);
        let number = self.blocks.partition_point(|block| block.end_offset <= offset);
        if let Some(block) = self.blocks.get(number).filter(|_| self.block_number != Some(number)) {
            let position = self.blocks[..number].last().map_or(0, |previous| previous.end_position);
            let bytes = self.reader.read_range(position, block.end_position - position)?;
            block.verify(&bytes).map_err(describe_damage)?;
            self.entries = decode_entries(&bytes).collect::<Result<_, _>>().map_err(describe_damage)?;
            self.block_number = Some(number);
        }
        let has_offset = |entry: &&Entry| get_entry_offsets(entry).is_some_and(|offsets| offsets.end > offset);
        let error = DecodeError("a segment has no append up to its end offset");
        self.entries.iter().find(has_offset).ok_or_else(|| describe_damage(error))
    }

    /// Returns the first of `offsets` whose timestamp is at least `timestamp_ms`, or their end. A lost record counts as
    /// late as the next intact one.
    pub fn find_offset_at_time(&mut self, mut offsets: Range<u64>, timestamp_ms: u64) -> Result<u64, ReadError> {
        let (mut first_ms, mut last_ms) = self.segment.timestamps_ms.unwrap_or_default();
        let mut step_count = 0;
        while !offsets.is_empty() {
            // The expected boundary lies between two whole milliseconds.
            let fraction =
                (timestamp_ms as f64 - 0.5 - first_ms as f64) / last_ms.saturating_sub(first_ms).max(1) as f64;
            let fraction = if step_count < MAX_INTERPOLATION_COUNT { fraction } else { 0.5 };
            let offset_count = offsets.end - offsets.start;
            let offset = offsets.start + ((offset_count as f64 * fraction) as u64).min(offset_count - 1);
            let append = summarize_entry(self.read_append(offset)?);
            let (append_offsets, append_ms) = (append.offsets.unwrap_or_default(), append.timestamp_ms.unwrap_or(0));
            if append_ms < timestamp_ms {
                (offsets.start, first_ms) = (append_offsets.end.min(offsets.end), append_ms);
            } else {
                (offsets.end, last_ms) = (append_offsets.start.clamp(offsets.start, offset), append_ms);
            }
            step_count += 1;
        }
        Ok(offsets.start)
    }
}
