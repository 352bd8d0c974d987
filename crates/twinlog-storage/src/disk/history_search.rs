//! Searches segments for the records of one key, from new to old.
//!
//! An `add` names the key's previous record, so a distant one takes two reads. Where records are close or have no such
//! link, the key directories of several segments name their blocks, which are then read in parallel.

use std::ops::Range;
use std::time::Duration;

use twinlog_state_machine::KeyHistory;

use super::key_directory::DirectoryKey;
use super::layout::Layout;
use super::layout::losses::LostOffsets;
use super::segment_reader::SegmentReader;
use super::{Disk, ReadError, ReadFailure};

/// The most segments that a search has open.
const MAX_BATCH_SIZE: usize = 32;
/// A link to a segment within this distance from the last one continues with a batch.
const MAX_BATCH_DISTANCE: usize = 3;

pub(crate) struct HistorySearch<'a> {
    pub disk: &'a Disk,
    pub layout: &'a Layout,
    pub key: DirectoryKey,
    pub history: &'a mut KeyHistory,
    /// The page ends at this time of the file system's clock, once it has made progress.
    pub deadline: Duration,
}

impl HistorySearch<'_> {
    /// Completes the page. It ends before lost records that may have the key, so only the next page fails.
    pub fn search_segments(&mut self) -> Result<(), ReadFailure> {
        loop {
            let offsets = self.history.get_search_range();
            if offsets.is_empty() {
                return Ok(());
            }
            let mut lost_ranges = self.layout.losses.get_ranges().iter().map(|range| range.offsets.clone());
            let lost_offsets = lost_ranges.rfind(|lost| !lost.is_empty() && lost.start < offsets.end).unwrap_or(0..0);
            if lost_offsets.end < offsets.end {
                self.history.set_min_offset(lost_offsets.end.max(offsets.start));
                let result = self.search_intact_range();
                self.history.set_min_offset(offsets.start);
                result?;
            } else if self.history.has_changes() {
                self.history.close_page();
            } else {
                return Err(LostOffsets(lost_offsets).into());
            }
        }
    }

    fn find_segment(&self, offset: u64) -> usize {
        self.layout.segments.partition_point(|segment| segment.end_offset <= offset)
    }

    fn open_segment(&self, position: usize) -> Result<SegmentReader, ReadError> {
        SegmentReader::open(self.disk, self.layout.segments[position], self.layout.get_offset_before(position))
    }

    fn search_intact_range(&mut self) -> Result<(), ReadError> {
        let (mut last_position, mut batch_size) = (usize::MAX, 1);
        self.history.skip_offsets_from(self.layout.get_offset_before(self.layout.segments.len()));
        while let Some(offset) = self.history.get_search_range().next_back() {
            let position = self.find_segment(offset);
            if self.history.is_linked() && position + MAX_BATCH_DISTANCE < last_position {
                let mut reader = self.open_segment(position)?;
                reader.load_index()?;
                self.search_block(&reader, reader.find_block(offset))?;
                (last_position, batch_size) = (position, 1);
            } else {
                let first_position = self.find_segment(self.history.get_search_range().start);
                last_position = (position + 1).saturating_sub(batch_size).max(first_position);
                self.search_batch(last_position..position + 1)?;
                batch_size = MAX_BATCH_SIZE.min(batch_size * 4);
            }
        }
        Ok(())
    }

    /// Searches the segments at `positions`. Each step starts the reads of the next for all of them.
    fn search_batch(&mut self, positions: Range<usize>) -> Result<(), ReadError> {
        let first_offset = self.layout.get_offset_before(positions.start);
        let readers = positions.rev().map(|position| self.open_segment(position)).collect::<Result<Vec<_>, _>>()?;
        readers.iter().for_each(|reader| reader.prefetch_bucket_header(self.key));
        let buckets = readers.iter().map(|reader| reader.locate_bucket(self.key)).collect::<Result<Vec<_>, _>>()?;
        let mut candidates = Vec::new();
        for (reader, bucket) in readers.into_iter().zip(buckets) {
            let block_numbers = reader.find_key_blocks(self.key, bucket)?;
            if !block_numbers.is_empty() {
                reader.prefetch_index();
                candidates.push((reader, block_numbers));
            }
        }
        let (offsets, mut prefetch_count) = (self.history.get_search_range(), self.history.get_remaining_capacity());
        for (reader, block_numbers) in &mut candidates {
            reader.load_index()?;
            let needed_numbers = reader.find_block(offsets.start)..=reader.find_block(offsets.end - 1);
            block_numbers.retain(|number| needed_numbers.contains(number));
            let prefetched_numbers = &block_numbers[block_numbers.len().saturating_sub(prefetch_count)..];
            reader.prefetch_blocks(prefetched_numbers)?;
            prefetch_count -= prefetched_numbers.len();
        }
        for (reader, block_numbers) in candidates {
            for number in block_numbers.into_iter().rev() {
                let Some(offset) = self.history.get_search_range().next_back() else { return Ok(()) };
                if offset >= reader.first_offset && number <= reader.find_block(offset) {
                    self.search_block(&reader, number)?;
                }
            }
        }
        self.history.skip_offsets_from(first_offset);
        self.enforce_deadline();
        Ok(())
    }

    fn search_block(&mut self, reader: &SegmentReader, number: usize) -> Result<(), ReadError> {
        let offsets = self.history.get_search_range();
        reader.read_block(number)?.iter().rev().for_each(|entry| self.history.search_entry(entry));
        if self.history.get_search_range() != offsets {
            self.enforce_deadline();
        }
        Ok(())
    }

    fn enforce_deadline(&mut self) {
        if self.disk.file_system.read_clock() >= self.deadline {
            self.history.close_page();
        }
    }
}
