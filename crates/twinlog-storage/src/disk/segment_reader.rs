//! Reads of single blocks of a segment, found by an offset, a time or a key.

use std::ops::Range;

use twinlog_consensus::Entry;
use twinlog_state_machine::{Command, get_command};

use super::data_file::ExtentReader;
use super::key_directory::{BucketHeader, DirectoryKey, get_header_distance};
use super::segment::{Block, INDEX_ROW_BYTES, Segment, read_index};
use super::{Disk, ReadError};
use crate::codec::{DecodeError, decode_entries};
use crate::{OpenMode, StartTime};

pub(crate) struct SegmentReader {
    segment: Segment,
    /// No record of the segment has a lower offset.
    pub first_offset: u64,
    reader: ExtentReader,
    /// The sparse index, once it has been read.
    blocks: Vec<Block>,
}

impl SegmentReader {
    pub fn open(disk: &Disk, segment: Segment, first_offset: u64) -> Result<Self, ReadError> {
        let reader = ExtentReader::open_with_mode(disk, segment.extent, OpenMode::ReadRandom)?;
        Ok(Self { segment, first_offset, reader, blocks: Vec::new() })
    }

    fn get_index_position(&self) -> u64 {
        self.segment.extent.length.saturating_sub(self.segment.block_count.saturating_mul(INDEX_ROW_BYTES as u64))
    }

    pub fn prefetch_index(&self) {
        self.reader.prefetch_range(self.get_index_position()..self.segment.extent.length);
    }

    /// Reads the sparse index, which all methods on blocks need.
    pub fn load_index(&mut self) -> Result<(), ReadError> {
        read_index(&self.reader, &self.segment).map(|blocks| self.blocks = blocks)
    }

    /// Returns the number of the block that has the record at `offset`.
    pub fn find_block(&self, offset: u64) -> usize {
        self.blocks.partition_point(|block| block.end_offset <= offset)
    }

    fn locate_block(&self, number: usize) -> Result<(Block, Range<u64>), ReadError> {
        let error = || self.segment.extent.describe_corruption(DecodeError("a block is missing from a sparse index"));
        let block = *self.blocks.get(number).ok_or_else(error)?;
        Ok((block, self.blocks[..number].last().map_or(0, |block| block.end_position)..block.end_position))
    }

    /// Starts to read the blocks `numbers`, which are in ascending order.
    pub fn prefetch_blocks(&self, numbers: &[usize]) -> Result<(), ReadError> {
        for run in numbers.chunk_by(|number, next_number| number + 1 == *next_number) {
            self.reader
                .prefetch_range(self.locate_block(run[0])?.1.start..self.locate_block(run[run.len() - 1])?.1.end);
        }
        Ok(())
    }

    pub fn read_block(&self, number: usize) -> Result<Vec<Entry>, ReadError> {
        let (block, range) = self.locate_block(number)?;
        let bytes = self.reader.read_range(range.start, range.end - range.start)?;
        let entries = block.verify(&bytes).and_then(|()| decode_entries(&bytes).collect());
        entries.map_err(|error| self.segment.extent.describe_corruption(error))
    }

    /// Returns the offset after the last record that precedes `time`.
    pub fn find_offset_at_time(&self, time: StartTime) -> Result<u64, ReadError> {
        let (mut offsets, mut result) = (self.first_offset..self.segment.end_offset, self.first_offset);
        while !offsets.is_empty() {
            let middle_offset = offsets.start.midpoint(offsets.end - 1);
            let entries = self.read_block(self.find_block(middle_offset))?;
            let mut next_offsets = middle_offset + 1..offsets.end;
            for command in entries.iter().filter_map(get_command) {
                let Command::Append { header, records } = command else { continue };
                let append_offsets = records.get_offsets();
                if !time.is_after(header.timestamp_ms, header.get_logical_time()) {
                    next_offsets = offsets.start..append_offsets.start.min(middle_offset);
                    break;
                }
                result = result.max(append_offsets.end);
            }
            offsets = next_offsets.start.max(result)..next_offsets.end;
        }
        Ok(result)
    }

    fn get_bucket_header_position(&self, key: DirectoryKey) -> u64 {
        let block_count = self.segment.block_count;
        self.get_index_position().saturating_sub(get_header_distance(key.get_bucket_number(block_count), block_count))
    }

    fn get_last_index_row_position(&self) -> u64 {
        self.segment.extent.length.saturating_sub(INDEX_ROW_BYTES as u64)
    }

    /// Starts to read what [`Self::locate_bucket`] needs.
    pub fn prefetch_bucket_header(&self, key: DirectoryKey) {
        let position = self.get_bucket_header_position(key);
        self.reader.prefetch_range(position..position + BucketHeader::BYTE_COUNT);
        self.reader.prefetch_range(self.get_last_index_row_position()..self.segment.extent.length);
    }

    /// Returns the bucket of `key` and starts to read it, unless the segment has no key directory.
    pub fn locate_bucket(&self, key: DirectoryKey) -> Result<Option<Bucket>, ReadError> {
        // The bucket's checksum also detects a corrupt row.
        let row = self.reader.read_range(self.get_last_index_row_position(), INDEX_ROW_BYTES as u64)?;
        let last_block = Block::parse(&row).map_err(|error| self.segment.extent.describe_corruption(error))?;
        if last_block.end_position == self.get_index_position() {
            return Ok(None);
        }
        let header = self.reader.read_range(self.get_bucket_header_position(key), BucketHeader::BYTE_COUNT)?;
        let header = BucketHeader::parse(&header);
        let [start, end] = [header.range.start, header.range.end]
            .map(|position| self.get_index_position().min(last_block.end_position + position));
        if start < end {
            self.reader.prefetch_range(start..end);
        }
        Ok(Some(Bucket { header, range: start..end }))
    }

    /// Returns the numbers of the blocks that may have records of `key`, in ascending order.
    pub fn find_key_blocks(&self, key: DirectoryKey, bucket: Option<Bucket>) -> Result<Vec<usize>, ReadError> {
        let Some(Bucket { header, range }) = bucket else {
            return Ok((0..self.segment.block_count as usize).collect());
        };
        let rows = self.reader.read_range(range.start, range.end - range.start)?;
        let result = header.verify_rows(key.get_bucket_number(self.segment.block_count), &rows);
        result.map(|()| key.find_block_numbers(&rows)).map_err(|error| self.segment.extent.describe_corruption(error))
    }
}

/// A bucket of a key directory, and its position in the segment.
pub(crate) struct Bucket {
    header: BucketHeader,
    range: Range<u64>,
}
