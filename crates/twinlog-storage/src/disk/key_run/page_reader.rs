//! Reads the pages that a batch of lookups needs from one run.
//!
//! One read after another would take the device's latency for each key. So nearby pages share a read, and the device
//! works on the following reads meanwhile.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;

use super::{KeyHash, KeyRun, SCAN_PAGE_COUNT};
use crate::disk::data_file::ExtentReader;
use crate::disk::{Disk, ReadError};

/// Syncing this many pages that are not needed costs about as much as a further read.
const MAX_GAP_PAGE_COUNT: u64 = 4;
/// Bounds the reads in flight, behind which a WAL flush may wait.
const MAX_PREFETCHED_PAGE_COUNT: u64 = 64;

pub(super) struct PageReader<'a> {
    run: &'a KeyRun,
    reader: ExtentReader,
    /// The reads that are still to come, in ascending order. The first `prefetched_count` have started.
    planned_reads: VecDeque<Range<u64>>,
    prefetched_count: usize,
    buffered_pages: Range<u64>,
    buffer: Bytes,
    read_bytes: u64,
}

impl<'a> PageReader<'a> {
    /// Plans the reads for `hashes`, which ascend.
    pub fn open(disk: &Disk, run: &'a KeyRun, hashes: impl Iterator<Item = KeyHash>) -> Result<Self, ReadError> {
        let get_partition = |page_number: u64| page_number / run.geometry.partition_page_count;
        let mut planned_reads = VecDeque::<Range<u64>>::new();
        for page_number in hashes.filter_map(|hash| run.find_candidate_pages(hash)).map(|pages| pages.start) {
            let can_extend = |pages: &&mut Range<u64>| {
                page_number <= pages.end + MAX_GAP_PAGE_COUNT
                    && page_number < pages.start + SCAN_PAGE_COUNT
                    && get_partition(page_number) == get_partition(pages.start)
            };
            match planned_reads.back_mut().filter(can_extend) {
                Some(pages) => pages.end = page_number + 1,
                None => planned_reads.push_back(page_number..page_number + 1),
            }
        }
        let reader = ExtentReader::open_shared(disk, run.extent)?;
        Ok(Self {
            run,
            reader,
            planned_reads,
            prefetched_count: 0,
            buffered_pages: 0..0,
            buffer: Bytes::new(),
            read_bytes: 0,
        })
    }

    pub fn get_read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Returns any page of the run, without verifying it.
    pub fn read_page(&mut self, page_number: u64) -> Result<Bytes, ReadError> {
        if !self.buffered_pages.contains(&page_number) {
            let Some(pages) = self.take_planned_read(page_number) else {
                return self.read_pages(page_number..page_number + 1);
            };
            self.prefetch_planned_reads();
            self.buffer = self.read_pages(pages.clone())?;
            self.buffered_pages = pages;
        }
        let page_bytes = self.run.geometry.page_bytes as usize;
        let start = (page_number - self.buffered_pages.start) as usize * page_bytes;
        Ok(self.buffer.slice(start..self.buffer.len().min(start + page_bytes)))
    }

    /// Removes the planned reads up to the one that has `page_number`, and returns that.
    fn take_planned_read(&mut self, page_number: u64) -> Option<Range<u64>> {
        let passed_count = self.planned_reads.partition_point(|pages| pages.start <= page_number);
        self.prefetched_count = self.prefetched_count.saturating_sub(passed_count);
        self.planned_reads.drain(..passed_count).next_back().filter(|pages| pages.contains(&page_number))
    }

    fn read_pages(&mut self, pages: Range<u64>) -> Result<Bytes, ReadError> {
        self.run.read_pages(&self.reader, pages).inspect(|bytes| self.read_bytes += bytes.len() as u64)
    }

    fn prefetch_planned_reads(&mut self) {
        let mut page_count = 0;
        for (index, pages) in self.planned_reads.iter().enumerate() {
            page_count += pages.end - pages.start;
            if page_count > MAX_PREFETCHED_PAGE_COUNT {
                break;
            }
            if index == self.prefetched_count {
                self.reader.prefetch_range(self.run.geometry.locate_pages(pages.clone()));
                self.prefetched_count += 1;
            }
        }
    }
}
