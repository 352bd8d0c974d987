//! The pages of a run, and their positions.
//!
//! A row's hash is the 128-bit SipHash-1-3 of its key under the directory's secret. Expired producers have rows under
//! the complement of that secret, idempotency keys under a third one, and system records under a fourth. A row's kind
//! is 0, or 1 for a record that expires, or 2 for an idempotency key, whose position is the index of its entry instead
//! of an offset. From version 4, an expiry has kind 1 and the tombstone bit at position 0. Kind 3, in the rows of
//! losses only, is a record that may be deleted.
//!
//! In version 1, a page is up to 170 rows and a checksum u32, and a row is `hash [16], (kind << 62 | position << 1 | is
//! a tombstone) u64`. Its filters are computed from the pages at each start. Such runs are rewritten in the background
//! as version 2:
//!
//! ```text
//! run         partitions of 256 pages and their summary, which zeros pad to 17 pages in all but the last
//! page        rows, zeros up to 4 KiB in all but the last, length of the rows u16, checksum u32
//! row         hash [16], (position << 4 | is a tombstone << 3 | kind << 1 | has a record) varint, [record bytes]
//! record      an append command with only this record, without its key and without a result
//! summary     last hash [16], length of the filter u32, bits 32 to 63 of each page's last hash u32, checksum u32,
//!             filter, checksum u32
//! filter      blocks of eight u64
//! ```
//!
//! A hash is two u64, of which the first decides the order. A key's block is `low 32 bits of the first × block count >>
//! 32`. In word `i` of it, the key sets the bit that bits `6i` to `6i + 5` of the second name. The manifest holds the
//! sizes of a run's pages and partitions.
//!
//! At version 4 it also holds a seed, which differs for each run. Each checksum in the run is XORed with the low 32
//! bits of the XXH3-64 of `seed u64, position in the run u64`. Runs without a seed are rewritten in the background.

use std::ops::Range;

use bytes::BufMut;

use super::filter::BLOCK_BYTES;
use super::row::{HASH_BYTES, KeyHash, ROW_BYTES, RowRef, Version, decode_row};
use crate::StoredVersion;
use crate::codec::{DecodeError, Decoder, compute_bound_checksum, compute_checksum, put_varint};

pub(super) const CHECKSUM_BYTES: usize = 4;
const V1_PAGE_BYTES: u64 = (170 * ROW_BYTES + CHECKSUM_BYTES) as u64;
const V1_PARTITION_PAGE_COUNT: u64 = 256;
/// The length of the rows and the checksum.
const V2_PAGE_FOOTER_BYTES: usize = 2 + CHECKSUM_BYTES;
/// The bytes of pages for each byte that is reserved for their filter. That is 10 bits for a row of 20 bytes.
const PAGE_BYTES_PER_FILTER_BYTE: u64 = 16;

/// The sizes from which the position of each page of a run follows.
///
/// A run is a sequence of partitions. In version 2, the pages of a partition are followed by its summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Geometry {
    pub format_version: StoredVersion,
    pub page_bytes: u64,
    pub partition_page_count: u64,
    /// The size of all pages. Only the last page is shorter than `page_bytes`.
    pub total_page_bytes: u64,
    /// From format version 4 on, it binds each checksum to the run and to a position in it. No two runs share one.
    pub checksum_seed: Option<u64>,
}

impl Geometry {
    pub fn new_v1(total_page_bytes: u64) -> Self {
        Self {
            format_version: StoredVersion::V1,
            page_bytes: V1_PAGE_BYTES,
            partition_page_count: V1_PARTITION_PAGE_COUNT,
            total_page_bytes,
            checksum_seed: None,
        }
    }

    pub(super) fn has_stored_summaries(&self) -> bool {
        self.format_version >= StoredVersion::V2
    }

    pub(super) fn get_page_count(&self) -> u64 {
        self.total_page_bytes.div_ceil(self.page_bytes)
    }

    pub(super) fn get_partition_count(&self) -> u64 {
        self.get_page_count().div_ceil(self.partition_page_count)
    }

    pub(super) fn get_partition_pages(&self, partition: u64) -> Range<u64> {
        partition * self.partition_page_count..((partition + 1) * self.partition_page_count).min(self.get_page_count())
    }

    /// Returns the size of the part of a summary before its filter.
    pub(super) fn get_page_index_bytes(page_count: u64) -> u64 {
        (HASH_BYTES + size_of::<u32>() + CHECKSUM_BYTES) as u64 + page_count * size_of::<u32>() as u64
    }

    /// Returns the space between two partitions. It is a multiple of the page size, so that pages stay aligned.
    pub(super) fn get_summary_space_bytes(&self) -> u64 {
        if !self.has_stored_summaries() {
            return 0;
        }
        let filter_bytes = self.partition_page_count * self.page_bytes / PAGE_BYTES_PER_FILTER_BYTE;
        let other_bytes = Self::get_page_index_bytes(self.partition_page_count) + (BLOCK_BYTES + CHECKSUM_BYTES) as u64;
        (filter_bytes + other_bytes).next_multiple_of(self.page_bytes)
    }

    /// Returns the size of the largest filter that fits between two partitions.
    pub(super) fn get_max_filter_bytes(&self) -> usize {
        if !self.has_stored_summaries() {
            return usize::MAX;
        }
        let space_bytes = self.get_summary_space_bytes() - Self::get_page_index_bytes(self.partition_page_count);
        (space_bytes as usize - CHECKSUM_BYTES) / BLOCK_BYTES * BLOCK_BYTES
    }

    /// Returns the bytes of `pages`, which are in one partition, relative to the extent.
    pub(super) fn locate_pages(&self, pages: Range<u64>) -> Range<u64> {
        let summary_bytes = pages.start / self.partition_page_count * self.get_summary_space_bytes();
        let end = (pages.end * self.page_bytes).min(self.total_page_bytes);
        summary_bytes + pages.start * self.page_bytes..summary_bytes + end
    }

    /// Returns the most bytes of rows in a page of version 2.
    pub(super) fn get_page_capacity(&self) -> usize {
        self.page_bytes as usize - V2_PAGE_FOOTER_BYTES
    }

    #[inline]
    pub(super) fn read_row<'a>(&self, decoder: &mut Decoder<'a>) -> Result<RowRef<'a>, DecodeError> {
        if self.format_version == StoredVersion::V1 {
            let (hash, version) = decode_row(&decoder.read_array()?);
            return Ok(RowRef { hash, version, command: &[] });
        }
        let hash = KeyHash::from_bytes(decoder.read_array()?);
        let header = decoder.read_varint()?;
        let command = if header & 1 == 1 { decoder.read_prefixed_bytes()? } else { &[] };
        Ok(RowRef { hash, version: Version::from_bits(header >> 1), command })
    }

    /// Returns the position of a page, relative to the extent.
    fn locate_page(&self, page_number: u64) -> u64 {
        self.locate_pages(page_number..page_number).start
    }

    /// Returns the checksum of `bytes`, which start at `position` of the extent.
    pub(super) fn compute_checksum(&self, bytes: &[u8], position: u64) -> u32 {
        self.checksum_seed.map_or_else(|| compute_checksum(bytes), |seed| compute_bound_checksum(bytes, seed, position))
    }

    /// Returns what precedes the checksum at the end of `bytes`, if that matches for `position`.
    pub(super) fn strip_checksum<'a>(&self, bytes: &'a [u8], position: u64) -> Option<&'a [u8]> {
        let (body, checksum) = bytes.split_last_chunk()?;
        (self.compute_checksum(body, position) == u32::from_le_bytes(*checksum)).then_some(body)
    }

    /// Turns the rows in `page` into the next page of the run.
    pub(super) fn write_page_checksum(&self, page: &mut Vec<u8>, is_last: bool) {
        let row_bytes = page.len();
        if !is_last {
            page.resize(self.get_page_capacity(), 0);
        }
        page.put_u16_le(row_bytes as u16);
        page.put_u32_le(self.compute_checksum(page, self.locate_page(self.get_page_count())));
    }

    /// Returns the encoded rows of `page`, of which there is at least one.
    pub(super) fn verify_page<'a>(&self, page_number: u64, page: &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let mut rows = self.strip_checksum(page, self.locate_page(page_number));
        if self.format_version >= StoredVersion::V2 {
            let body = rows.and_then(<[u8]>::split_last_chunk);
            rows = body.and_then(|(rows, length)| rows.get(..u16::from_le_bytes(*length).into()));
        }
        rows.filter(|rows| !rows.is_empty()).ok_or(DecodeError("the checksum of an index page does not match"))
    }
}

/// Appends `row` in the encoding of version 2.
#[inline]
pub(super) fn put_page_row(page: &mut Vec<u8>, row: RowRef<'_>) {
    page.extend_from_slice(&row.hash.to_bytes());
    put_varint(page, row.version.to_bits() << 1 | u64::from(!row.command.is_empty()));
    if !row.command.is_empty() {
        twinlog_core::put_prefixed_bytes(page, row.command);
    }
}
