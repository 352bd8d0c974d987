//! The Reed-Solomon parity at the end of a tail file, from format version 6. A tail is read once it is the only copy.
//!
//! The data is padded to a page, and divided into *stripes*. For each stripe, the parity has its recovery sectors, and then the
//! checksums of its data sectors and recovery sectors. The size of the file determines all positions.

use std::ops::Range;

use bytes::Bytes;

use crate::codec::compute_checksum;
use crate::{File, PAGE_BYTES};

const SECTOR_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 4;
const STRIPE_BYTES: usize = 256 << 10;

/// Returns how many sectors a stripe of `stripe_bytes` may lose: a sixteenth, and at least those of one page.
fn count_recovery_sectors(stripe_bytes: usize) -> usize {
    (stripe_bytes / 16).max(PAGE_BYTES) / SECTOR_BYTES
}

/// Returns the length of the parity of `data_bytes`, a multiple of the page size.
fn count_parity_bytes(data_bytes: usize) -> usize {
    let count_stripe_parity_bytes = |stripe_bytes| match stripe_bytes {
        0 => 0,
        _ => {
            count_recovery_sectors(stripe_bytes) * (SECTOR_BYTES + CHECKSUM_BYTES)
                + stripe_bytes / SECTOR_BYTES * CHECKSUM_BYTES
        }
    };
    data_bytes / STRIPE_BYTES * count_stripe_parity_bytes(STRIPE_BYTES)
        + count_stripe_parity_bytes(data_bytes % STRIPE_BYTES)
}

/// Returns the length of the padded data in a file of `file_size` bytes, unless no file with parity has that size.
fn find_data_length(file_size: usize) -> Option<usize> {
    let compute_size = |length: usize| length + count_parity_bytes(length).next_multiple_of(PAGE_BYTES);
    (0..file_size).step_by(PAGE_BYTES).find(|length| compute_size(*length) == file_size)
}

/// Computes the parity of one file.
#[derive(Default)]
pub(super) struct ParityEncoder {
    stripe: Vec<u8>,
    parity: Vec<u8>,
}

impl ParityEncoder {
    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        while let Some(part) = bytes.split_off(..STRIPE_BYTES - self.stripe.len()) {
            self.stripe.extend_from_slice(part);
            self.finish_stripe();
        }
        self.stripe.extend_from_slice(bytes);
    }

    fn finish_stripe(&mut self) {
        let (sectors, recovery_count) = (self.stripe.chunks(SECTOR_BYTES), count_recovery_sectors(self.stripe.len()));
        let recovery = reed_solomon_simd::encode(sectors.len(), recovery_count, sectors.clone())
            .expect("a stripe has 8 to 512 sectors of equal size");
        self.parity.extend(recovery.iter().flatten());
        let all_sectors = sectors.chain(recovery.iter().map(Vec::as_slice));
        self.parity.extend(all_sectors.flat_map(|sector| compute_checksum(sector).to_le_bytes()));
        self.stripe.clear();
    }

    /// Returns the bytes that follow the data: its padding and its parity.
    pub fn finish_file(mut self) -> Vec<u8> {
        let padding = vec![0; self.stripe.len().wrapping_neg() % PAGE_BYTES];
        self.append_bytes(&padding);
        if !self.stripe.is_empty() {
            self.finish_stripe();
        }
        [padding, self.parity].concat()
    }
}

/// Returns `range` of the data of `file`, with each stripe corrected that has enough intact sectors. The caller must verify
/// the result, also because a file of format version 5 has no parity.
pub(super) fn read_corrected_range(file: &dyn File, range: Range<usize>) -> Option<Bytes> {
    let data_length = find_data_length(file.get_size().ok()? as usize).filter(|length| *length >= range.end)?;
    let first_position = range.start / STRIPE_BYTES * STRIPE_BYTES;
    let mut bytes = Vec::new();
    for position in (first_position..range.end).step_by(STRIPE_BYTES) {
        let mut stripe = read_pages(file, position..data_length.min(position + STRIPE_BYTES));
        let parity_position = data_length + count_parity_bytes(position);
        let parity = read_pages(file, parity_position..parity_position + count_parity_bytes(stripe.len()));
        correct_stripe(&mut stripe, &parity);
        bytes.extend(stripe);
    }
    Some(Bytes::from(bytes).slice(range.start - first_position..range.end - first_position))
}

/// Returns `range` of `file`, with zeros for the pages that are unreadable.
fn read_pages(file: &dyn File, range: Range<usize>) -> Vec<u8> {
    let start = range.start / PAGE_BYTES * PAGE_BYTES;
    let mut bytes = vec![0; range.end.next_multiple_of(PAGE_BYTES) - start];
    if file.read_at(&mut bytes, start as u64).is_err() {
        for (position, page) in (start as u64..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
            if file.read_at(page, position).is_err() {
                page.fill(0);
            }
        }
    }
    bytes[range.start - start..range.end - start].to_vec()
}

/// Rebuilds the sectors of `stripe` whose checksum does not match. If there are too many, it changes nothing.
fn correct_stripe(stripe: &mut [u8], parity: &[u8]) {
    let (data_count, recovery_count) = (stripe.len() / SECTOR_BYTES, count_recovery_sectors(stripe.len()));
    let (recovery, checksums) = parity.split_at(recovery_count * SECTOR_BYTES);
    let (data_checksums, recovery_checksums) = checksums.split_at(data_count * CHECKSUM_BYTES);
    let intact_data = iterate_intact_sectors(stripe, data_checksums);
    let intact_recovery = iterate_intact_sectors(recovery, recovery_checksums);
    let rebuilt = reed_solomon_simd::decode(data_count, recovery_count, intact_data, intact_recovery);
    for (index, sector) in rebuilt.unwrap_or_default() {
        stripe[index * SECTOR_BYTES..][..SECTOR_BYTES].copy_from_slice(&sector);
    }
}

fn iterate_intact_sectors<'a>(sectors: &'a [u8], checksums: &[u8]) -> impl Iterator<Item = (usize, &'a [u8])> {
    let sectors = sectors.chunks(SECTOR_BYTES).enumerate().zip(checksums.chunks(CHECKSUM_BYTES));
    sectors
        .filter(|((_, sector), checksum)| compute_checksum(sector).to_le_bytes() == *checksum)
        .map(|(sector, _)| sector)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::golden::assert_golden_bytes;
    use crate::{DiskImage, FileSystem, OpenMode, SimulatedFileSystem, StoredVersion};

    fn create_data(length: usize) -> Vec<u8> {
        (0..length as u64).map(|position| xxhash_rust::xxh3::xxh3_64(&position.to_le_bytes()) as u8).collect()
    }

    fn encode_file(data: &[u8]) -> Vec<u8> {
        let mut encoder = ParityEncoder::default();
        data.chunks(3000).for_each(|part| encoder.append_bytes(part));
        let mut contents = [data, &encoder.finish_file()].concat();
        contents.resize(contents.len().next_multiple_of(PAGE_BYTES), 0);
        contents
    }

    fn read_data(contents: Vec<u8>, range: Range<usize>) -> Option<Bytes> {
        let disk = SimulatedFileSystem::default();
        disk.restore_image(DiskImage([("file".to_owned(), contents)].into()));
        read_corrected_range(&*disk.open_file("file", OpenMode::Read).unwrap(), range)
    }

    #[test]
    fn loss_of_any_page_is_corrected() {
        for length in [1, PAGE_BYTES, 70_000, STRIPE_BYTES, 2 * STRIPE_BYTES + 1] {
            let data = create_data(length);
            let contents = encode_file(&data);
            for position in (0..contents.len()).step_by(PAGE_BYTES) {
                let mut contents = contents.clone();
                contents[position..][..PAGE_BYTES].fill(0xff);
                let start = position.min(length - 1);
                let is_corrected = read_data(contents, start..length).is_some_and(|bytes| bytes == data[start..]);
                assert!(is_corrected, "length {length}, position {position}");
            }
        }
    }

    #[test]
    fn stripe_with_too_many_corrupt_sectors_is_returned_unchanged() {
        let data = create_data(STRIPE_BYTES);
        for (sector_count, is_corrected) in [(32, true), (33, false)] {
            let mut contents = encode_file(&data);
            (0..sector_count).for_each(|index| contents[index * 3 * SECTOR_BYTES] ^= 1);
            let expected = if is_corrected { data.clone() } else { contents[..STRIPE_BYTES].to_vec() };
            assert!(read_data(contents, 0..STRIPE_BYTES).unwrap() == expected, "sector_count {sector_count}");
        }
    }

    #[test]
    fn parity_has_its_golden_checksum() {
        let checksum = compute_checksum(&encode_file(&create_data(STRIPE_BYTES + 5000)));
        assert_golden_bytes(StoredVersion::V6, "tail-parity-checksum", &checksum.to_le_bytes());
    }
}
