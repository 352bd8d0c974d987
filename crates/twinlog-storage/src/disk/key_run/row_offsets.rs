//! Remembers for which offsets a run has rows, as far as scans have read its pages.
//!
//! A scan goes through the keys in offset order, which is random in a run. Without this, it would read a whole page for
//! each key, and each page again for each of its 190 rows.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::Version;
use crate::disk::data_file::Extent;

const CHUNK_OFFSET_COUNT: u64 = 4096;

type Chunk = [u64; CHUNK_OFFSET_COUNT as usize / 64];

/// A subset of the offsets of one run's live records.
pub(super) struct RowOffsets {
    extent: Extent,
    start_offset: u64,
    max_offset_count: u64,
    chunks: Vec<Option<Box<Chunk>>>,
    allocated_chunk_count: u64,
}

impl RowOffsets {
    /// Returns the number of a chunk, that of its word, and a mask.
    fn locate_bit(&self, offset: u64) -> Option<(usize, usize, u64)> {
        let distance = offset.checked_sub(self.start_offset).filter(|distance| *distance < self.max_offset_count)?;
        Some((
            (distance / CHUNK_OFFSET_COUNT) as usize,
            (distance % CHUNK_OFFSET_COUNT / 64) as usize,
            1 << (distance % 64),
        ))
    }

    pub fn insert_row(&mut self, version: Version) {
        // The row of an expired producer can equal that of a record at offset 0.
        let offset = version.get_live_offset().filter(|offset| *offset > 0);
        let Some((number, word, mask)) = offset.and_then(|offset| self.locate_bit(offset)) else { return };
        if number >= self.chunks.len() {
            self.chunks.resize(number + 1, None);
        }
        self.allocated_chunk_count += u64::from(self.chunks[number].is_none());
        self.chunks[number].get_or_insert_with(|| Box::new([0; _]))[word] |= mask;
    }

    pub fn contains_offset(&self, offset: u64) -> bool {
        self.locate_bit(offset).is_some_and(|(number, word, mask)| {
            self.chunks.get(number).and_then(Option::as_deref).is_some_and(|chunk| chunk[word] & mask != 0)
        })
    }

    fn count_bytes(&self) -> u64 {
        (size_of::<Self>() + size_of_val(&self.chunks[..])) as u64
            + self.allocated_chunk_count * size_of::<Chunk>() as u64
    }
}

/// The [`RowOffsets`] of the runs that scans have searched, from the least recent one.
pub(crate) struct RowOffsetCache {
    max_bytes: u64,
    runs: Mutex<VecDeque<RowOffsets>>,
}

impl RowOffsetCache {
    /// Bounds the search for a run. Scans of a few groups run at a time.
    const MAX_RUN_COUNT: usize = 256;

    pub fn new(max_bytes: u64) -> Self {
        Self { max_bytes, runs: Mutex::default() }
    }

    fn lock_runs(&self) -> MutexGuard<'_, VecDeque<RowOffsets>> {
        self.runs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Removes and returns what is known of the run at `extent`, for a scan that has reached `from_offset`.
    pub(super) fn take_offsets(&self, extent: Extent, from_offset: u64) -> RowOffsets {
        let mut runs = self.lock_runs();
        let known = runs.iter().position(|run| run.extent == extent).and_then(|position| runs.remove(position));
        known.filter(|known| known.locate_bit(from_offset).is_some()).unwrap_or(RowOffsets {
            extent,
            start_offset: from_offset,
            // The runs of a group have different offsets, so one scan takes at most half of `max_bytes`.
            max_offset_count: self.max_bytes / 2 * 8,
            chunks: Vec::new(),
            allocated_chunk_count: 0,
        })
    }

    pub(super) fn return_offsets(&self, offsets: RowOffsets) {
        let mut runs = self.lock_runs();
        runs.push_back(offsets);
        let mut byte_count: u64 = runs.iter().map(RowOffsets::count_bytes).sum();
        while byte_count > self.max_bytes || runs.len() > Self::MAX_RUN_COUNT {
            byte_count -= runs.pop_front().map_or(0, |run| run.count_bytes());
        }
    }
}
