//! The key directory of a segment, which names the blocks that may have records of a key. Format version 5 stores it
//! between the last block and the sparse index. `docs/internals/formats.md` has the format.

use std::ops::Range;

use bytes::{Buf, BufMut};
use twinlog_consensus::Entry;
use twinlog_state_machine::{Command, get_command};

use crate::codec::{DecodeError, compute_checksum};

/// A smaller segment has no directory, because reading all of it is as fast.
pub(crate) const MIN_BLOCK_COUNT: u64 = 4;
const BLOCKS_PER_BUCKET: u64 = 16;
/// A fingerprint and a block number.
const ROW_BYTES: usize = 4;
/// The start, the end and the checksum of a bucket.
const BUCKET_HEADER_BYTES: u64 = 12;

/// Selects a bucket with its high half, and is a fingerprint with its low half.
#[derive(Clone, Copy)]
pub(crate) struct DirectoryKey(u32);

impl DirectoryKey {
    pub fn new(key: &[u8]) -> Self {
        Self((u64::from(compute_checksum(key)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }

    pub fn get_bucket_number(self, block_count: u64) -> u64 {
        (u64::from(self.0 >> 16) * block_count.div_ceil(BLOCKS_PER_BUCKET)) >> 16
    }

    /// Returns the blocks that the verified `rows` of its bucket name for the key, in ascending order.
    pub fn find_block_numbers(self, rows: &[u8]) -> Vec<usize> {
        let rows = rows.chunks_exact(ROW_BYTES).filter(|row| row[..2] == (self.0 as u16).to_le_bytes());
        let mut block_numbers: Vec<usize> = rows.map(|row| u16::from_le_bytes([row[2], row[3]]).into()).collect();
        block_numbers.dedup();
        block_numbers
    }
}

/// Returns the distance from the header of bucket `bucket_number` to the end of its directory.
pub(crate) fn get_header_distance(bucket_number: u64, block_count: u64) -> u64 {
    (block_count.div_ceil(BLOCKS_PER_BUCKET) - bucket_number) * BUCKET_HEADER_BYTES
}

/// The unverified header of a bucket.
pub(crate) struct BucketHeader {
    /// The position of the rows in the directory.
    pub range: Range<u64>,
    checksum: u32,
}

impl BucketHeader {
    pub const BYTE_COUNT: u64 = BUCKET_HEADER_BYTES;

    pub fn parse(mut bytes: &[u8]) -> Self {
        let (start, end, checksum) = (bytes.get_u32_le(), bytes.get_u32_le(), bytes.get_u32_le());
        Self { range: start.into()..end.max(start).into(), checksum }
    }

    /// Verifies the header together with its `rows`.
    pub fn verify_rows(&self, bucket_number: u64, rows: &[u8]) -> Result<(), DecodeError> {
        let is_intact = self.checksum == compute_bucket_checksum(bucket_number, self.range.start, rows);
        if is_intact { Ok(()) } else { Err(DecodeError("the checksum of a key directory does not match")) }
    }
}

/// A header of zeros is invalid.
fn compute_bucket_checksum(bucket_number: u64, position: u64, rows: &[u8]) -> u32 {
    compute_checksum(rows) ^ compute_checksum([bucket_number, position].map(u64::to_le_bytes).as_flattened())
}

/// Verifies the whole `directory` of a segment with `block_count` blocks.
pub(crate) fn verify_directory(directory: &[u8], block_count: u64) -> Result<(), DecodeError> {
    const INVALID_LENGTH: DecodeError = DecodeError("the length of a key directory does not match");
    let rows_length = directory.len().checked_sub(get_header_distance(0, block_count) as usize);
    let (rows, headers) = directory.split_at(rows_length.ok_or(INVALID_LENGTH)?);
    (0..).zip(headers.chunks(BUCKET_HEADER_BYTES as usize)).try_for_each(|(bucket_number, bytes)| {
        let header = BucketHeader::parse(bytes);
        let rows = rows.get(header.range.start as usize..header.range.end as usize).ok_or(INVALID_LENGTH)?;
        header.verify_rows(bucket_number, rows)
    })
}

/// Collects the keys of one segment after another.
#[derive(Default)]
pub(crate) struct DirectoryBuilder {
    rows: Vec<(DirectoryKey, u16)>,
}

impl DirectoryBuilder {
    pub fn add_entry(&mut self, entry: &Entry, block_number: u64) {
        if let Some(Command::Append { records, .. }) = get_command(entry) {
            let keyed_records = records.filter(|(_, record)| !record.is_system && !record.key.is_empty());
            self.rows.extend(keyed_records.map(|(_, record)| (DirectoryKey::new(record.key), block_number as u16)));
        }
    }

    /// Returns the directory of a segment with `block_count` blocks, which is empty if that segment has none.
    pub fn finish_directory(&mut self, block_count: u64) -> Vec<u8> {
        let (rows, mut directory, mut headers) = (self.rows.drain(..), Vec::new(), Vec::new());
        if !(MIN_BLOCK_COUNT..=u16::MAX.into()).contains(&block_count) {
            return directory;
        }
        let mut buckets = vec![Vec::new(); block_count.div_ceil(BLOCKS_PER_BUCKET) as usize];
        for (key, block_number) in rows {
            let row = (key.0 & 0xffff | u32::from(block_number) << 16).to_le_bytes();
            let bucket = &mut buckets[key.get_bucket_number(block_count) as usize];
            if bucket.last() != Some(&row) {
                bucket.push(row);
            }
        }
        for (bucket_number, bucket) in (0..).zip(buckets) {
            let position = directory.len() as u64;
            directory.extend_from_slice(bucket.as_flattened());
            headers.put_u32_le(position as u32);
            headers.put_u32_le(directory.len() as u32);
            headers.put_u32_le(compute_bucket_checksum(bucket_number, position, bucket.as_flattened()));
        }
        directory.append(&mut headers);
        directory
    }
}
