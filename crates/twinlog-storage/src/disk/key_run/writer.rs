//! Writes new runs, and merges existing ones.

use std::sync::atomic::Ordering::Relaxed;
use std::{cmp::Reverse, collections::BinaryHeap, collections::binary_heap::PeekMut, io, ops::Range};

use bytes::Bytes;
use twinlog_state_machine::TrimPoint;

use super::format::{Geometry, put_page_row};
use super::summary::{PageChecker, PartitionSummary, ResidentSummaries, SummaryBuilder};
use super::{KeyRun, RowRef, SCAN_PAGE_COUNT, Version};
use crate::StoredVersion;
use crate::codec::Decoder;
use crate::disk::data_file::{DataWriter, ExtentReader};
use crate::disk::{JobError, ReadError, key_run::KeyHash, pacing::PacedDisk};

/// What a merge or a compaction does with tombstones, and with the expired records that act as such.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tombstones {
    Keep,
    /// Correct only if nothing older than the inputs holds the deleted keys.
    Drop,
}

/// Writes runs in the encoding of version 2.
pub(crate) struct RunWriter<'a> {
    pub file: DataWriter<'a>,
}

impl<'a> RunWriter<'a> {
    /// Writes `rows`, whose hashes ascend strictly, as a run, unless there is none.
    pub async fn write_run<'r>(&mut self, rows: impl Iterator<Item = RowRef<'r>>) -> io::Result<Option<KeyRun>> {
        let mut builder = RunBuilder::new(self);
        for row in rows {
            builder.push_row(row)?;
            builder.file.disk.yield_if_due().await;
        }
        builder.finish()
    }

    /// Merges `runs` into one. Apart from its resident summaries, the memory does not depend on their size.
    /// `is_expiry` selects the rows at offset 0 that become marked expiries.
    pub async fn merge_runs(
        &mut self,
        runs: &[KeyRun],
        tombstones: Tombstones,
        trim_point: TrimPoint,
        is_expiry: impl Fn(KeyHash) -> bool,
    ) -> Result<Option<KeyRun>, JobError> {
        let disk = self.file.disk;
        let mut cursors: Vec<_> = runs.iter().map(|run| RunCursor::new(disk, run)).collect();
        let mut heap = BinaryHeap::new();
        for (input, cursor) in cursors.iter_mut().enumerate() {
            heap.extend(cursor.read_next_row(disk)?.map(|(hash, version)| (Reverse(hash), version, input)));
        }
        let mut builder = RunBuilder::new(self);
        let mut previous_hash = None;
        while let Some(mut first) = heap.peek_mut() {
            let (Reverse(hash), version, input) = *first;
            let is_latest = previous_hash.replace(hash) != Some(hash);
            let target = version.get_target();
            // A deleted or expired key must hide its rows in older runs. Those of a forgotten idempotency key are dead too.
            let hides_older_rows = tombstones == Tombstones::Keep && target.get_offset().is_some();
            if is_latest && (hides_older_rows || target.is_live(trim_point)) {
                let needs_mark = version == Version::PRODUCER_EXPIRY && is_expiry(hash);
                let version = if needs_mark { Version::MARKED_EXPIRY } else { version };
                builder.push_row(RowRef { hash, version, command: cursors[input].get_command() })?;
            }
            match cursors[input].read_next_row(disk)? {
                Some((hash, version)) => *first = (Reverse(hash), version, input),
                None => drop(PeekMut::pop(first)),
            }
            disk.yield_if_due().await;
        }
        Ok(builder.finish()?)
    }
}

struct RunBuilder<'a, 'b> {
    file: &'a mut DataWriter<'b>,
    geometry: Geometry,
    page: Vec<u8>,
    row_count: u64,
    summary: SummaryBuilder,
    partitions: Vec<PartitionSummary>,
    /// The memory that the filters of further partitions may keep until the node next divides its memory among runs.
    remaining_filter_bytes: u64,
}

impl<'a, 'b> RunBuilder<'a, 'b> {
    fn new(RunWriter { file }: &'a mut RunWriter<'b>) -> Self {
        file.start_extent();
        let config = &file.disk.config;
        let geometry = Geometry {
            format_version: StoredVersion::V2,
            page_bytes: config.index_page_bytes,
            partition_page_count: config.index_partition_page_count,
            total_page_bytes: 0,
            checksum_seed: Some(file.disk.next_checksum_seed.fetch_add(1, Relaxed)),
        };
        Self {
            remaining_filter_bytes: config.get_key_filter_bytes() / 4,
            file,
            geometry,
            page: Vec::with_capacity(2 * geometry.page_bytes as usize),
            row_count: 0,
            summary: SummaryBuilder::default(),
            partitions: Vec::new(),
        }
    }

    fn push_row(&mut self, row: RowRef<'_>) -> io::Result<()> {
        let previous_length = self.page.len();
        put_page_row(&mut self.page, row);
        if self.page.len() > self.geometry.get_page_capacity() {
            self.page.truncate(previous_length);
            self.finish_page(false)?;
            put_page_row(&mut self.page, row);
        }
        self.summary.push_hash(row.hash);
        self.row_count += 1;
        Ok(())
    }

    fn finish_page(&mut self, is_last: bool) -> io::Result<()> {
        self.geometry.write_page_checksum(&mut self.page, is_last);
        self.file.append_bytes(&self.page)?;
        self.geometry.total_page_bytes += self.page.len() as u64;
        self.page.clear();
        self.summary.finish_page();
        if is_last || self.summary.get_page_count() == self.geometry.partition_page_count {
            self.finish_partition(is_last)?;
        }
        Ok(())
    }

    fn finish_partition(&mut self, is_last: bool) -> io::Result<()> {
        let mut summary = self.summary.finish_partition(&self.geometry, is_last && self.partitions.is_empty());
        let mut bytes = summary.encode(&self.geometry, self.file.get_extent_length());
        if !is_last {
            bytes.resize(self.geometry.get_summary_space_bytes() as usize, 0);
        }
        self.file.append_bytes(&bytes)?;
        self.remaining_filter_bytes = self.remaining_filter_bytes.saturating_sub(summary.get_filter_bytes());
        if self.remaining_filter_bytes == 0 {
            summary.drop_filter();
        }
        self.partitions.push(summary);
        Ok(())
    }

    fn finish(mut self) -> io::Result<Option<KeyRun>> {
        if self.row_count > 0 {
            self.finish_page(true)?;
        }
        let summaries = ResidentSummaries::new(self.partitions, &self.geometry);
        let run = self.file.finish_extent().map(|extent| KeyRun::new(extent, self.row_count, self.geometry));
        Ok(run.map(|run| KeyRun { summaries, ..run }))
    }
}

/// Reads the rows of a run in order.
struct RunCursor<'a> {
    run: &'a KeyRun,
    checker: PageChecker<'a>,
    checked_page_count: u64,
    next_page: u64,
    pages: Bytes,
    /// The rest are positions in `pages`.
    next_page_start: usize,
    unread_rows: Range<usize>,
    command: Range<usize>,
}

impl<'a> RunCursor<'a> {
    fn new(disk: &'a PacedDisk, run: &'a KeyRun) -> Self {
        Self {
            run,
            checker: PageChecker::new(disk, run),
            checked_page_count: 0,
            next_page: 0,
            pages: Bytes::new(),
            next_page_start: 0,
            unread_rows: 0..0,
            command: 0..0,
        }
    }

    #[inline]
    fn read_next_row(&mut self, disk: &PacedDisk) -> Result<Option<(KeyHash, Version)>, ReadError> {
        if self.unread_rows.is_empty() && !self.open_next_page(disk)? {
            return Ok(None);
        }
        let mut decoder = Decoder::new(&self.pages[self.unread_rows.clone()]);
        let row =
            self.run.geometry.read_row(&mut decoder).map_err(|error| self.run.extent.describe_corruption(error))?;
        self.unread_rows.start = self.unread_rows.end - decoder.remaining.len();
        // The command is the end of its row.
        self.command = self.unread_rows.start - row.command.len()..self.unread_rows.start;
        if self.unread_rows.is_empty() {
            self.checker.check_page(self.checked_page_count, row.hash)?;
            self.checked_page_count += 1;
        }
        Ok(Some((row.hash, row.version)))
    }

    /// Returns the inline record of the latest row.
    fn get_command(&self) -> &[u8] {
        &self.pages[self.command.clone()]
    }

    /// Returns false at the end of the run.
    fn open_next_page(&mut self, disk: &PacedDisk) -> Result<bool, ReadError> {
        let geometry = &self.run.geometry;
        if self.next_page_start == self.pages.len() {
            if self.next_page == geometry.get_page_count() {
                return Ok(false);
            }
            let partition_end = geometry.get_partition_pages(self.next_page / geometry.partition_page_count).end;
            let pages = self.next_page..partition_end.min(self.next_page + SCAN_PAGE_COUNT);
            self.next_page = pages.end;
            self.pages = self.run.read_pages(&ExtentReader::open_shared(disk, self.run.extent)?, pages)?;
            disk.charge_bytes(self.pages.len() as u64);
            self.next_page_start = 0;
        }
        let start = self.next_page_start;
        self.next_page_start = self.pages.len().min(start + geometry.page_bytes as usize);
        let rows = geometry.verify_page(self.checked_page_count, &self.pages[start..self.next_page_start]);
        self.unread_rows = start..start + rows.map_err(|error| self.run.extent.describe_corruption(error))?.len();
        Ok(true)
    }
}
