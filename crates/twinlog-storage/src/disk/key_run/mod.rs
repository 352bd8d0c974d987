//! The key index on disk: immutable runs of rows, sorted by the hash of their key.

mod filter;
mod format;
mod page_reader;
mod row;
mod row_offsets;
mod search;
mod summary;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;

pub(crate) use self::filter::KeyFilter;
pub(crate) use self::format::Geometry;
pub(crate) use self::row::{KeyHash, KeyHasher, KeyRow, ROW_BYTES, RowBatch, RowRef, Version, decode_row, put_row};
pub(crate) use self::row_offsets::RowOffsetCache;
pub(crate) use self::search::{find_rows, find_scanned_versions, find_versions, find_versions_paced};
use self::summary::PageChecker;
pub(crate) use self::summary::{Residency, ResidentSummaries, SummaryCost, SummaryLoader};
pub(crate) use self::writer::{RunWriter, Tombstones};
use super::ReadError;
use super::data_file::{Extent, ExtentReader};
use super::pacing::PacedDisk;
use super::read_retry::LossPolicy;
use crate::codec::Decoder;

/// The number of pages in one read of a merge or a scrub.
const SCAN_PAGE_COUNT: u64 = 64;

/// The location of a run, and what is in memory of it.
#[derive(Clone)]
pub(crate) struct KeyRun {
    pub extent: Extent,
    pub row_count: u64,
    pub geometry: Geometry,
    pub summaries: ResidentSummaries,
    /// True if a stored summary could not be read. The pages are enough to write the run again.
    pub has_corrupt_summary: bool,
}

/// The hashes that unreadable pages of a run may have had.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HashGap {
    pub hashes: RangeInclusive<KeyHash>,
    /// The filter of the pages' partition, if it is intact.
    pub filter: Option<KeyFilter>,
}

impl HashGap {
    pub const ALL: Self = Self { hashes: KeyHash::MIN..=KeyHash::MAX, filter: None };

    pub fn contains_hash(&self, hash: KeyHash) -> bool {
        self.hashes.contains(&hash) && self.filter.as_ref().is_none_or(|filter| filter.may_contain(hash))
    }
}

impl PartialEq for KeyRun {
    fn eq(&self, other: &Self) -> bool {
        (self.extent, self.row_count, self.geometry) == (other.extent, other.row_count, other.geometry)
    }
}

impl Eq for KeyRun {}

impl fmt::Debug for KeyRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeyRun({:?}, {} rows, {:?})", self.extent, self.row_count, self.geometry)
    }
}

impl KeyRun {
    pub fn new(extent: Extent, row_count: u64, geometry: Geometry) -> Self {
        Self { extent, row_count, geometry, summaries: ResidentSummaries::default(), has_corrupt_summary: false }
    }

    /// Returns whether a copy of the run would have stored summaries or a checksum seed that this one lacks.
    pub fn needs_rewrite(&self) -> bool {
        self.has_corrupt_summary || self.geometry.checksum_seed.is_none()
    }

    /// Returns whether the run has one partition, and therefore a more exact filter.
    pub fn is_small(&self) -> bool {
        self.geometry.get_partition_count() == 1
    }

    pub fn drop_summaries(&mut self) {
        self.summaries = ResidentSummaries::default();
    }

    /// Reads `pages`, which are in one partition, without verifying them.
    fn read_pages(&self, reader: &ExtentReader, pages: Range<u64>) -> Result<Bytes, ReadError> {
        let bytes = self.geometry.locate_pages(pages);
        reader.read_range(bytes.start, bytes.end - bytes.start)
    }

    /// Verifies the checksum of `page`, visits its rows in order, and returns the last hash for a [`PageChecker`].
    fn visit_page_rows<'a>(
        &self,
        page_number: u64,
        page: &'a [u8],
        mut visit: impl FnMut(RowRef<'a>),
    ) -> Result<KeyHash, ReadError> {
        let describe_corruption = |error| self.extent.describe_corruption(error);
        let mut decoder = Decoder::new(self.geometry.verify_page(page_number, page).map_err(describe_corruption)?);
        loop {
            let row = self.geometry.read_row(&mut decoder).map_err(describe_corruption)?;
            let hash = row.hash;
            visit(row);
            if decoder.remaining.is_empty() {
                return Ok(hash);
            }
        }
    }

    /// Visits the rows of the intact pages in order, and returns the hashes that the other pages may have had.
    pub async fn scan_intact_pages(
        &self,
        disk: &PacedDisk,
        policy: LossPolicy,
        mut visit: impl FnMut(KeyRow),
    ) -> Result<Vec<HashGap>, ReadError> {
        let reader = match ExtentReader::open(disk, self.extent) {
            Err(error) => return policy.confirm_loss(disk, error).await.map(|()| vec![HashGap::ALL]),
            Ok(reader) => reader,
        };
        let (mut gaps, mut previous_hash) = (Vec::new(), KeyHash::MIN);
        // The partitions of the unreadable pages since `previous_hash`.
        let mut partitions = Vec::new();
        let create_gap = |partition, hashes| {
            // Without a seed, only the lost pages could show that the summary is that of this run.
            let summary = self.geometry.checksum_seed.and_then(|_| self.read_summary(&reader, partition, true).ok());
            HashGap { hashes, filter: summary.and_then(|summary| summary.filter) }
        };
        let mut checker = PageChecker::new(disk, self);
        for page_number in 0..self.geometry.get_page_count() {
            disk.pace_bytes(self.geometry.page_bytes).await;
            let mut rows = Vec::new();
            let result = self.read_pages(&reader, page_number..page_number + 1).and_then(|page| {
                checker.check_page(
                    page_number,
                    self.visit_page_rows(page_number, &page, |row| rows.push((row.hash, row.version)))?,
                )
            });
            if let Err(error) = result {
                policy.confirm_loss(disk, error).await?;
                partitions.push(page_number / self.geometry.partition_page_count);
                partitions.dedup();
                continue;
            }
            for (hash, version) in rows {
                gaps.extend(partitions.drain(..).map(|partition| create_gap(partition, previous_hash..=hash)));
                previous_hash = hash;
                visit((hash, version));
            }
        }
        gaps.extend(partitions.into_iter().map(|partition| create_gap(partition, previous_hash..=KeyHash::MAX)));
        Ok(gaps)
    }

    /// Reads and verifies the whole run. Corruption of a page takes precedence over corruption of a summary.
    pub async fn verify_paced(&self, reader: &ExtentReader, disk: &PacedDisk) -> Result<(), ReadError> {
        let (mut summary_result, mut checker) = (Ok(()), PageChecker::new(disk, self));
        for partition in 0..self.geometry.get_partition_count() {
            let pages = self.geometry.get_partition_pages(partition);
            for first_page in pages.clone().step_by(SCAN_PAGE_COUNT as usize) {
                let bytes = self.read_pages(reader, first_page..pages.end.min(first_page + SCAN_PAGE_COUNT))?;
                disk.pace_bytes(bytes.len() as u64).await;
                for (page_number, page) in (first_page..).zip(bytes.chunks(self.geometry.page_bytes as usize)) {
                    checker.check_page(page_number, self.visit_page_rows(page_number, page, drop)?)?;
                }
            }
            if self.geometry.has_stored_summaries() && summary_result.is_ok() {
                summary_result = self.read_summary(reader, partition, true).map(drop);
            }
        }
        summary_result
    }
}
