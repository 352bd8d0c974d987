//! The sector checksums of a WAL file of format version 4, which tell a corrupt end of the WAL from a torn one.
//!
//! A sector is valid before any frame is written to it, and the disk writes it atomically. So a power loss leaves only
//! valid sectors, old or new. The frames lie in the *stream*, which is the file without the trailers of its sectors.
//!
//! From format version 6 a file is *mirrored*: it has each page twice in a row, and recovery takes each sector from the newest
//! valid copy. Positions in this module refer to a single copy. An erased sector has the trailer of version 4 in any file, so the
//! first frame decides the encoding, and no file is formatted again for it.

use std::{io, ops::Range};

use bytes::Bytes;

use crate::codec::compute_bound_checksum;
use crate::file_system::AlignedBuffer;
use crate::{File, PAGE_BYTES};

const SECTOR_BYTES: usize = 512;
const TRAILER_BYTES: usize = 8;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - TRAILER_BYTES;
const PAGE_SECTOR_COUNT: usize = PAGE_BYTES / SECTOR_BYTES;
/// Set in the position to which the checksum of a mirrored sector is bound.
const MIRRORED_FLAG: u64 = 1 << 63;
/// The *version* of a mirrored sector has its used bytes in this many bits, and the low bits of the file number above them.
const USED_BYTES_BITS: u32 = 10;

/// How a WAL file holds its stream, from the oldest encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileEncoding {
    #[default]
    Plain,
    Sectors,
    Mirrored,
}

impl FileEncoding {
    /// The encoding of new files.
    pub const NEWEST: Self = Self::Mirrored;

    pub fn has_trailers(self) -> bool {
        self != Self::Plain
    }

    /// Returns how often the file has each page.
    pub fn get_copy_count(self) -> u64 {
        if self == Self::Mirrored { 2 } else { 1 }
    }

    /// Returns the size of a file in which each copy has `length` bytes.
    pub fn compute_file_size(self, length: u64) -> u64 {
        length.next_multiple_of(PAGE_BYTES as u64) * self.get_copy_count()
    }

    /// Seals `pages`, whose used part is `range` of the file `file_number`, and writes all their copies with one call.
    pub fn write_pages(
        self,
        (file, file_number): (&dyn File, u64),
        pages: &mut [u8],
        range: Range<u64>,
        magic: [u8; 8],
    ) -> io::Result<()> {
        let position = range.start;
        match self {
            Self::Plain => {}
            Self::Sectors => seal_sectors(pages, position, magic),
            Self::Mirrored => {
                for (position, sector) in (position..).step_by(SECTOR_BYTES).zip(pages.chunks_exact_mut(SECTOR_BYTES)) {
                    let used_bytes = range.end.saturating_sub(position).min(SECTOR_BYTES as u64) as u32;
                    let version = (file_number as u32) << USED_BYTES_BITS | used_bytes;
                    let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
                    trailer.copy_from_slice(&compute_mirrored_trailer(payload, position, magic, version));
                }
                let mut copies = AlignedBuffer::with_capacity(2 * position, 2 * pages.len());
                pages.chunks(PAGE_BYTES).flat_map(|page| [page; 2]).for_each(|page| copies.append_bytes(page));
                return copies.write_whole_pages(file);
            }
        }
        file.write_at(pages, position)
    }

    /// Returns the bytes of `range` in the copy `copy_index`, as far as a file of `size` bytes has them.
    pub fn read_copy(self, file: &dyn File, size: u64, copy_index: u64, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (page_bytes, copy_count) = (PAGE_BYTES as u64, self.get_copy_count());
        let start = (range.start / page_bytes * page_bytes * copy_count).min(size);
        let mut contents = vec![0; (self.compute_file_size(range.end).min(size) - start) as usize];
        file.read_at(&mut contents, start)?;
        let pages = contents.chunks(PAGE_BYTES).skip(copy_index as usize).step_by(copy_count as usize);
        let mut bytes = Vec::from_iter(pages).concat();
        bytes.drain(..bytes.len().min((range.start % page_bytes) as usize));
        bytes.truncate((range.end - range.start) as usize);
        Ok(bytes)
    }

    fn get_payload_bytes(self) -> usize {
        if self == Self::Plain { SECTOR_BYTES } else { PAYLOAD_BYTES }
    }

    /// Returns the bytes of the stream in one page.
    pub fn get_page_capacity(self) -> usize {
        PAGE_SECTOR_COUNT * self.get_payload_bytes()
    }

    /// Returns the position in the file that is `stream_length` bytes of the stream after `file_position`.
    pub fn advance_position(self, file_position: u64, stream_length: usize) -> u64 {
        let (sector_bytes, payload_bytes) = (SECTOR_BYTES as u64, self.get_payload_bytes() as u64);
        let length = file_position % sector_bytes + stream_length as u64;
        (file_position / sector_bytes + length / payload_bytes) * sector_bytes + length % payload_bytes
    }

    /// Reduces `bytes`, which start at `file_position` outside a trailer, to their part of the stream.
    pub fn remove_trailers(self, bytes: &mut Vec<u8>, file_position: u64) {
        if self == Self::Plain {
            return;
        }
        let (skipped_bytes, mut stream_length) = (file_position as usize % SECTOR_BYTES, 0);
        for start in (0..skipped_bytes + bytes.len()).step_by(SECTOR_BYTES) {
            let payload = start.saturating_sub(skipped_bytes)..bytes.len().min(start + PAYLOAD_BYTES - skipped_bytes);
            bytes.copy_within(payload.clone(), stream_length);
            stream_length += payload.len();
        }
        bytes.truncate(stream_length);
    }

    /// Appends `bytes` to the stream in `buffer`, and leaves space for the trailers that [`seal_sectors`] fills in.
    pub fn append_bytes(self, buffer: &mut AlignedBuffer, mut bytes: &[u8]) {
        while self.has_trailers()
            && let Some(part) = bytes.split_off(..PAYLOAD_BYTES - buffer.get_length() % SECTOR_BYTES)
        {
            buffer.append_bytes(part);
            buffer.append_bytes(&[0; TRAILER_BYTES]);
        }
        buffer.append_bytes(bytes);
    }
}

/// The part of the secret `magic` keeps the records of a plain file from imitating a trailer.
fn compute_trailer(payload: &[u8], position: u64, magic: [u8; 8]) -> [u8; TRAILER_BYTES] {
    let mut trailer = magic;
    trailer[4..].copy_from_slice(&compute_bound_checksum(payload, u64::from_le_bytes(magic), position).to_le_bytes());
    trailer
}

fn compute_mirrored_trailer(payload: &[u8], position: u64, magic: [u8; 8], version: u32) -> [u8; TRAILER_BYTES] {
    let seed = u64::from_le_bytes(magic) ^ u64::from(version);
    let checksum = compute_bound_checksum(payload, seed, position | MIRRORED_FLAG);
    (u64::from(checksum) << 32 | u64::from(version)).to_le_bytes()
}

/// Fills in the trailers of `sectors`, which start at `file_position`.
pub(super) fn seal_sectors(sectors: &mut [u8], file_position: u64, magic: [u8; 8]) {
    for (position, sector) in (file_position..).step_by(SECTOR_BYTES).zip(sectors.chunks_exact_mut(SECTOR_BYTES)) {
        let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
        trailer.copy_from_slice(&compute_trailer(payload, position, magic));
    }
}

/// What the trailer of a valid sector says. Of two copies, the higher one is the later write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SectorVersion {
    encoding: FileEncoding,
    /// `None` for a sector that is erased, not mirrored, or from an earlier use of the file.
    used_bytes: Option<u32>,
}

/// Returns `None` if `sector` is invalid. `file_position` counts both copies.
fn classify_sector(sector: &[u8], file_position: usize, file_number: u64, magic: [u8; 8]) -> Option<SectorVersion> {
    let (payload, trailer) = sector.split_at_checked(PAYLOAD_BYTES)?;
    let copy_position = file_position / (2 * PAGE_BYTES) * PAGE_BYTES + file_position % PAGE_BYTES;
    let version = u32::from_le_bytes(*trailer.first_chunk()?);
    if trailer == compute_mirrored_trailer(payload, copy_position as u64, magic, version) {
        let used_bytes = Some(version ^ (file_number as u32) << USED_BYTES_BITS);
        let used_bytes = used_bytes.filter(|used_bytes| used_bytes >> USED_BYTES_BITS == 0);
        return Some(SectorVersion { encoding: FileEncoding::Mirrored, used_bytes });
    }
    let is_valid = trailer == compute_trailer(payload, file_position as u64, magic);
    is_valid.then_some(SectorVersion { encoding: FileEncoding::Sectors, used_bytes: None })
}

/// Whether each sector of a file has a matching trailer.
#[derive(Default, PartialEq)]
pub(crate) struct SectorValidity {
    encoding: FileEncoding,
    /// For each sector of the stream, whether any copy is valid.
    sectors: Vec<bool>,
    are_all_copies_valid: bool,
    /// The sectors of the stream of which one copy is invalid or outdated.
    single_copy_sectors: Vec<usize>,
    written_size: u64,
}

impl SectorValidity {
    pub fn get_encoding(&self) -> FileEncoding {
        self.encoding
    }

    pub fn are_all_valid(&self) -> bool {
        self.are_all_copies_valid
    }

    /// Returns the end of the last page with a mirrored sector from this use of the file, or 0.
    pub fn get_written_size(&self) -> u64 {
        self.written_size
    }

    /// Returns whether the sectors that hold `stream_range` exist and are valid.
    pub fn is_range_valid(&self, stream_range: Range<usize>) -> bool {
        let sectors = self.sectors.get(stream_range.start / PAYLOAD_BYTES..stream_range.end.div_ceil(PAYLOAD_BYTES));
        sectors.is_some_and(|sectors| !sectors.contains(&false))
    }

    /// Returns the number of sectors before `stream_length` that have lost one of their two copies.
    pub fn count_single_copy_sectors(&self, stream_length: usize) -> usize {
        self.single_copy_sectors.partition_point(|index| index * PAYLOAD_BYTES < stream_length)
    }
}

/// Decodes a file chunk by chunk, so that memory holds only one copy of a mirrored file, and nothing of an erased one.
/// The recovered entries share the allocation of the stream, and keep all of it until a checkpoint.
pub(crate) struct FileDecoder {
    file_number: u64,
    file_size: usize,
    magic: [u8; 8],
    versions: Vec<Option<SectorVersion>>,
    /// The sectors in `validity.sectors` with one copy each, and then the later ones as the file has them.
    /// It is empty while all chunks are erased.
    contents: Vec<u8>,
    validity: SectorValidity,
}

impl FileDecoder {
    /// The length of each chunk but the last must be a multiple of this.
    pub const CHUNK_ALIGNMENT: usize = 2 * PAGE_BYTES;

    pub fn new(file_number: u64, file_size: usize, magic: [u8; 8]) -> Self {
        let versions = Vec::with_capacity(file_size.div_ceil(SECTOR_BYTES));
        Self { file_number, file_size, magic, versions, contents: Vec::new(), validity: SectorValidity::default() }
    }

    pub fn append_chunk(&mut self, chunk: &[u8]) {
        let start = self.versions.len() * SECTOR_BYTES;
        let mut is_erased = self.contents.is_empty();
        for (position, sector) in (start..).step_by(SECTOR_BYTES).zip(chunk.chunks(SECTOR_BYTES)) {
            let version = classify_sector(sector, position, self.file_number, self.magic);
            let encoding = version.map(|version| version.encoding).unwrap_or_default();
            is_erased = is_erased && encoding == FileEncoding::Sectors && sector.starts_with(&[0; PAYLOAD_BYTES]);
            self.validity.encoding = self.validity.encoding.max(encoding);
            self.versions.push(version);
        }
        if is_erased {
            return;
        }
        let encoding = self.validity.encoding;
        if self.contents.is_empty() {
            let capacity = self.file_size / encoding.get_copy_count() as usize + chunk.len();
            self.contents.reserve_exact(capacity.min(self.file_size));
            // The erased sectors need no trailers, because the stream has none.
            self.contents.resize(start, 0);
        }
        self.contents.extend_from_slice(chunk);
        if encoding == FileEncoding::Mirrored {
            self.merge_copies();
        }
    }

    /// Keeps the newest valid copy of each sector that `contents` still has twice.
    fn merge_copies(&mut self) {
        let Self { versions, contents, validity, .. } = self;
        let merged_count = validity.sectors.len();
        let mut length = merged_count * SECTOR_BYTES;
        let is_first_copy = |index: &usize| (index / PAGE_SECTOR_COUNT).is_multiple_of(2);
        for first_index in (2 * merged_count..versions.len()).filter(is_first_copy) {
            // The second copy is missing at the end of a file with an odd number of pages.
            let second_index = first_index + PAGE_SECTOR_COUNT;
            let [first, second] = [first_index, second_index].map(|index| versions.get(index).copied().flatten());
            if first != second {
                validity.single_copy_sectors.push(validity.sectors.len());
            }
            validity.sectors.push(first.or(second).is_some());
            let start = SECTOR_BYTES * (if second > first { second_index } else { first_index } - merged_count);
            let range = start..contents.len().min(start + SECTOR_BYTES);
            contents.copy_within(range.clone(), length);
            length += range.len();
        }
        contents.truncate(length);
    }

    /// Returns the stream, which is empty for an erased file. It includes the sectors without a valid copy, since
    /// records have checksums of their own.
    pub fn finish(self) -> (Bytes, SectorValidity) {
        let Self { versions, mut contents, mut validity, .. } = self;
        if validity.encoding != FileEncoding::Mirrored {
            validity.sectors = versions.iter().map(Option::is_some).collect();
        }
        validity.are_all_copies_valid = !versions.is_empty() && !versions.contains(&None);
        let last_written =
            versions.iter().rposition(|version| version.is_some_and(|version| version.used_bytes.is_some()));
        validity.written_size = last_written.map_or(0, |index| (index / PAGE_SECTOR_COUNT + 1) * PAGE_BYTES) as u64;
        validity.encoding.remove_trailers(&mut contents, 0);
        (contents.into(), validity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAGIC: [u8; 8] = *b"testonly";
    const FILE_NUMBER: u64 = 3;

    /// `kind` selects an erased, a single-copy, a mirrored or a corrupt page.
    fn create_page(page_index: usize, kind: usize) -> Vec<u8> {
        let mut page = vec![if kind == 0 { 0 } else { page_index as u8 + 1 }; PAGE_BYTES];
        if kind < 2 {
            seal_sectors(&mut page, (page_index * PAGE_BYTES) as u64, MAGIC);
        } else if kind == 2 {
            let positions = ((page_index / 2 * PAGE_BYTES) as u64..).step_by(SECTOR_BYTES);
            for (position, sector) in positions.zip(page.chunks_mut(SECTOR_BYTES)) {
                let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
                let version = (FILE_NUMBER as u32) << USED_BYTES_BITS | SECTOR_BYTES as u32;
                trailer.copy_from_slice(&compute_mirrored_trailer(payload, position, MAGIC, version));
            }
        }
        page
    }

    #[test]
    fn decoded_file_does_not_depend_on_the_chunk_size() {
        const PAGE_COUNT: usize = 6;
        for kinds in 0..1 << (2 * PAGE_COUNT) {
            let pages = (0..PAGE_COUNT).map(|page_index| create_page(page_index, kinds >> (2 * page_index) & 3));
            let contents = Vec::from_iter(pages).concat();
            for size in [contents.len(), contents.len() - PAGE_BYTES, contents.len() - 100] {
                let [actual, expected] = [FileDecoder::CHUNK_ALIGNMENT, size].map(|chunk_bytes| {
                    let mut decoder = FileDecoder::new(FILE_NUMBER, size, MAGIC);
                    contents[..size].chunks(chunk_bytes).for_each(|chunk| decoder.append_chunk(chunk));
                    decoder.finish()
                });
                assert!(actual == expected, "kinds {kinds:#b}, size {size}");
            }
        }
    }
}
