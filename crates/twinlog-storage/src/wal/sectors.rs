//! The sector checksums of a WAL file of format version 4, which tell a corrupt end of the WAL from a torn one.
//!
//! A sector is valid before any frame is written to it, and the disk writes it atomically. So a power loss leaves only
//! valid sectors, old or new. The frames lie in the *stream*, which is the file without the trailers of its sectors.
//!
//! From format version 6 a file is *mirrored*: it has each page twice in a row, and recovery takes each sector from the newest
//! valid copy. Positions in this module refer to a single copy. An erased sector has the trailer of version 4 in any file, so the
//! first frame decides the encoding, and no file is formatted again for it. From format version 7, a file for large flushes
//! is [striped](stripes) instead.
//!
//! At version 4, the frames skip the last 8 bytes of each 512-byte sector. Those hold the first half of the magic, and
//! the sector's checksum XORed with the low 32 bits of the XXH3-64 of `magic [8], position u64`. Every sector of a
//! frame and of the 56 bytes after it is valid and durable before the frame is written, so a torn write leaves no
//! invalid one. Before the WAL continues in the next file, it flushes an *end frame*, which has no record. Its last
//! sequence is that of the previous frame.
//!
//! At version 6, a file has each 4 KiB page twice in a row. A trailer then starts with `file number << 10 | used bytes
//! of the sector` as a u32, by which the later copy wins. Its checksum is bound to the magic XOR that value, and to the
//! position in one copy plus 2^63. An erased sector keeps the trailer of version 4.

mod stripes;

use std::{io, ops::Range};

use bytes::Bytes;

use self::stripes::PageRole;
pub(crate) use self::stripes::has_stripe;
use super::format::FRAME_HEADER_BYTES;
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
    Striped,
}

impl FileEncoding {
    pub fn has_trailers(self) -> bool {
        self != Self::Plain
    }

    /// Returns whether the file survives the loss of a page.
    pub fn has_redundancy(self) -> bool {
        self >= Self::Mirrored
    }

    /// Returns how often the file has each page.
    pub fn get_copy_count(self) -> u64 {
        if self == Self::Mirrored { 2 } else { 1 }
    }

    /// Returns the size of a file in which each copy has `length` bytes.
    pub fn compute_file_size(self, length: u64) -> u64 {
        length.next_multiple_of(PAGE_BYTES as u64) * self.get_copy_count()
    }

    /// Returns the bytes that a write of `length` bytes of sectors takes in the file, from the start of a page.
    pub fn compute_write_bytes(self, length: u64) -> u64 {
        if self == Self::Striped { stripes::compute_striped_bytes(length) } else { self.compute_file_size(length) }
    }

    /// Returns the size that a file needs for `buffer`, `stream_length` further bytes, and an end frame. Recovery takes
    /// a file for cut if no header fits after its last frame.
    pub fn compute_needed_size(self, buffer: &AlignedBuffer, stream_length: usize) -> u64 {
        let buffer_start = buffer.get_end_position() - buffer.get_length() as u64;
        let advance_buffer = |stream_length| self.advance_position(buffer.get_length() as u64, stream_length);
        let write_bytes = match self {
            Self::Plain => self.compute_write_bytes(advance_buffer(stream_length)),
            Self::Sectors | Self::Mirrored => {
                self.compute_write_bytes(advance_buffer(stream_length + FRAME_HEADER_BYTES))
            }
            Self::Striped => {
                self.compute_write_bytes(advance_buffer(stream_length))
                    + self.compute_write_bytes(FRAME_HEADER_BYTES as u64)
            }
        };
        self.compute_file_size(buffer_start) + write_bytes
    }

    /// Seals the pages of `buffer`, and writes them with their copies or their parity in one call. The buffer keeps what
    /// the next write repeats, and after a failure all its bytes.
    pub fn write_buffer(
        self,
        (file, file_number): (&dyn File, u64),
        buffer: &mut AlignedBuffer,
        magic: [u8; 8],
    ) -> io::Result<()> {
        let (end_position, length) = (buffer.get_end_position(), buffer.get_length() as u64);
        buffer.write_padded_with(|pages, position| match self {
            Self::Plain => file.write_at(pages, position),
            Self::Sectors => {
                write_sector_checksums(pages, position, magic);
                file.write_at(pages, position)
            }
            Self::Mirrored => encode_copies(pages, position..end_position, file_number, magic).write_whole_pages(file),
            Self::Striped => {
                stripes::encode_stripes(pages, position..end_position, file_number, magic).write_whole_pages(file)
            }
        })?;
        if self == Self::Striped {
            buffer.restart_at(end_position - length + self.compute_write_bytes(length));
        }
        Ok(())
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

    /// Appends `bytes` to the stream in `buffer`, and leaves space for the trailers that [`write_sector_checksums`] fills in.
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

/// `bound_position` includes the flag of the sector's encoding.
fn compute_versioned_trailer(payload: &[u8], bound_position: u64, magic: [u8; 8], version: u32) -> [u8; TRAILER_BYTES] {
    let checksum = compute_bound_checksum(payload, u64::from_le_bytes(magic) ^ u64::from(version), bound_position);
    (u64::from(checksum) << 32 | u64::from(version)).to_le_bytes()
}

/// Returns both copies of `pages`, whose used part is `range` of the file `file_number`.
fn encode_copies(pages: &mut [u8], range: Range<u64>, file_number: u64, magic: [u8; 8]) -> AlignedBuffer {
    for (position, sector) in (range.start..).step_by(SECTOR_BYTES).zip(pages.chunks_exact_mut(SECTOR_BYTES)) {
        let used_bytes = range.end.saturating_sub(position).min(SECTOR_BYTES as u64) as u32;
        let version = (file_number as u32) << USED_BYTES_BITS | used_bytes;
        let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
        trailer.copy_from_slice(&compute_versioned_trailer(payload, position | MIRRORED_FLAG, magic, version));
    }
    let mut copies = AlignedBuffer::with_capacity(2 * range.start, 2 * pages.len());
    pages.chunks(PAGE_BYTES).flat_map(|page| [page; 2]).for_each(|page| copies.append_bytes(page));
    copies
}

/// Fills in the trailers of `sectors`, which start at `file_position`.
pub(super) fn write_sector_checksums(sectors: &mut [u8], file_position: u64, magic: [u8; 8]) {
    for (position, sector) in (file_position..).step_by(SECTOR_BYTES).zip(sectors.chunks_exact_mut(SECTOR_BYTES)) {
        let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
        trailer.copy_from_slice(&compute_trailer(payload, position, magic));
    }
}

/// What the trailer of a valid sector says. Of two copies, the higher one is the later write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SectorVersion {
    /// `None` unless the sector is *current*: mirrored or striped, and from this use of the file.
    used_bytes: Option<u32>,
    encoding: FileEncoding,
    /// Set for a current striped sector.
    role: Option<PageRole>,
}

/// Returns `None` if `sector` is invalid. `file_position` counts both copies.
fn classify_sector(sector: &[u8], file_position: usize, file_number: u64, magic: [u8; 8]) -> Option<SectorVersion> {
    let (payload, trailer) = sector.split_at_checked(PAYLOAD_BYTES)?;
    let copy_position = file_position / (2 * PAGE_BYTES) * PAGE_BYTES + file_position % PAGE_BYTES;
    let version = u32::from_le_bytes(*trailer.first_chunk()?);
    if trailer == compute_versioned_trailer(payload, copy_position as u64 | MIRRORED_FLAG, magic, version) {
        let used_bytes = Some(version ^ (file_number as u32) << USED_BYTES_BITS);
        let used_bytes = used_bytes.filter(|used_bytes| used_bytes >> USED_BYTES_BITS == 0);
        return Some(SectorVersion { encoding: FileEncoding::Mirrored, used_bytes, role: None });
    }
    if trailer == compute_trailer(payload, file_position as u64, magic) {
        return Some(SectorVersion { encoding: FileEncoding::Sectors, used_bytes: None, role: None });
    }
    stripes::classify_sector(sector, file_position as u64, file_number, magic)
}

/// Whether each sector of a file has a matching trailer.
#[derive(Default, PartialEq)]
pub(crate) struct SectorValidity {
    encoding: FileEncoding,
    /// For each sector of one copy, whether it is valid there, in the other copy, or by its parity.
    sectors: Vec<bool>,
    /// For a striped file, where each of `sectors` starts in the stream, and then the end of that.
    stream_positions: Vec<usize>,
    are_all_copies_valid: bool,
    /// Those of `sectors` whose other copy or whose column has an invalid or outdated sector.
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

    /// Returns the end of the last page with a current sector, or 0.
    pub fn get_written_size(&self) -> u64 {
        self.written_size
    }

    /// Returns the index in `sectors` of the byte at `stream_position`, which is past their end if the stream lacks it.
    fn find_sector(&self, stream_position: usize) -> usize {
        match self.encoding {
            FileEncoding::Striped => self.stream_positions.partition_point(|start| *start <= stream_position) - 1,
            _ => stream_position / PAYLOAD_BYTES,
        }
    }

    /// Returns the part of the stream that the page at `file_position` holds.
    pub fn get_page_range(&self, file_position: usize) -> Range<usize> {
        let page_index = file_position / PAGE_BYTES / self.encoding.get_copy_count() as usize;
        let [start, end] = [page_index, page_index + 1].map(|index| match self.encoding {
            FileEncoding::Striped => self.stream_positions[self.sectors.len().min(index * PAGE_SECTOR_COUNT)],
            encoding => index * encoding.get_page_capacity(),
        });
        start..end
    }

    /// Returns the start of the page that has the byte at `stream_position`: in one copy, and in the stream.
    pub fn find_page_start(&self, stream_position: usize) -> (u64, usize) {
        let page_index = match self.encoding {
            FileEncoding::Plain => stream_position / PAGE_BYTES,
            _ => self.find_sector(stream_position) / PAGE_SECTOR_COUNT,
        };
        let position = page_index * PAGE_BYTES;
        (position as u64, self.get_page_range(position * self.encoding.get_copy_count() as usize).start)
    }

    /// Returns whether the sectors that hold `stream_range` exist and are valid.
    pub fn is_range_valid(&self, stream_range: Range<usize>) -> bool {
        stream_range.is_empty()
            || (self.sectors.get(self.find_sector(stream_range.start)..=self.find_sector(stream_range.end - 1)))
                .is_some_and(|sectors| !sectors.contains(&false))
    }

    /// Returns the number of sectors before `stream_length` that have lost their redundancy.
    pub fn count_single_copy_sectors(&self, stream_length: usize) -> usize {
        let end_index = match self.encoding {
            FileEncoding::Striped => self.find_sector(stream_length),
            _ => stream_length.div_ceil(PAYLOAD_BYTES),
        };
        self.single_copy_sectors.partition_point(|index| *index < end_index)
    }
}

/// Decodes a file chunk by chunk, so that memory holds only one copy of a mirrored file, and nothing of an unused one.
/// The recovered entries share the allocation of the stream, and keep all of it until a checkpoint.
pub(crate) struct FileDecoder {
    file_number: u64,
    file_size: usize,
    magic: [u8; 8],
    versions: Vec<Option<SectorVersion>>,
    /// The sectors in `validity.sectors` with one copy each, and then the later ones as the file has them.
    /// It is empty while all chunks are unused.
    contents: Vec<u8>,
    /// That of the first current sector. A recycled file can have older sectors of the other encoding.
    current_encoding: Option<FileEncoding>,
    validity: SectorValidity,
}

impl FileDecoder {
    /// The length of each chunk but the last must be a multiple of this.
    pub const CHUNK_ALIGNMENT: usize = 2 * PAGE_BYTES;

    pub fn new(file_number: u64, file_size: usize, magic: [u8; 8]) -> Self {
        let versions = Vec::with_capacity(file_size.div_ceil(SECTOR_BYTES));
        Self {
            file_number,
            file_size,
            magic,
            versions,
            contents: Vec::new(),
            current_encoding: None,
            validity: SectorValidity::default(),
        }
    }

    pub fn append_chunk(&mut self, chunk: &[u8]) {
        let start = self.versions.len() * SECTOR_BYTES;
        let mut is_unused = self.contents.is_empty();
        for (position, sector) in (start..).step_by(SECTOR_BYTES).zip(chunk.chunks(SECTOR_BYTES)) {
            let version = classify_sector(sector, position, self.file_number, self.magic);
            let encoding = version.map(|version| version.encoding).unwrap_or_default();
            let is_current = version.is_some_and(|version| version.used_bytes.is_some());
            let is_erased = encoding == FileEncoding::Sectors && sector.starts_with(&[0; PAYLOAD_BYTES]);
            is_unused &= is_erased || (encoding.has_redundancy() && !is_current);
            self.current_encoding = self.current_encoding.or(is_current.then_some(encoding));
            // Without a current sector, either of the two encodings has its first frame in the first two pages.
            let old_encoding = self.validity.encoding.max(encoding).min(FileEncoding::Mirrored);
            self.validity.encoding = self.current_encoding.unwrap_or(old_encoding);
            self.versions.push(version);
        }
        if is_unused {
            return;
        }
        if self.contents.is_empty() {
            let copy_count = self.current_encoding.unwrap_or_default().get_copy_count();
            self.contents.reserve_exact(self.file_size.min(self.file_size / copy_count as usize + chunk.len()));
            // The unused sectors need no trailers, because the stream has none.
            self.contents.resize(start, 0);
        }
        self.contents.extend_from_slice(chunk);
        if self.current_encoding == Some(FileEncoding::Mirrored) {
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
            let range = start.min(contents.len())..contents.len().min(start + SECTOR_BYTES);
            contents.copy_within(range.clone(), length);
            length += range.len();
        }
        contents.truncate(length);
    }

    /// Returns the stream, which is empty for an unused file. It includes the sectors without a valid copy, since
    /// records have checksums of their own.
    pub fn finish(mut self) -> (Bytes, SectorValidity) {
        if self.validity.encoding == FileEncoding::Mirrored {
            self.merge_copies();
        }
        let Self { versions, mut contents, mut validity, .. } = self;
        if validity.encoding == FileEncoding::Striped {
            let decoded = stripes::decode_stripes(&mut contents, &versions);
            (validity.sectors, validity.stream_positions) = (decoded.sectors, decoded.stream_positions);
            validity.single_copy_sectors = decoded.unprotected_sectors;
        } else {
            validity.encoding.remove_trailers(&mut contents, 0);
        }
        if !validity.encoding.has_redundancy() {
            validity.sectors = versions.iter().map(Option::is_some).collect();
        }
        validity.are_all_copies_valid = !versions.is_empty() && !versions.contains(&None);
        let last_written =
            versions.iter().rposition(|version| version.is_some_and(|version| version.used_bytes.is_some()));
        validity.written_size = last_written.map_or(0, |index| (index / PAGE_SECTOR_COUNT + 1) * PAGE_BYTES) as u64;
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
            write_sector_checksums(&mut page, (page_index * PAGE_BYTES) as u64, MAGIC);
        } else if kind == 2 {
            let positions = ((page_index / 2 * PAGE_BYTES) as u64..).step_by(SECTOR_BYTES);
            for (position, sector) in positions.zip(page.chunks_mut(SECTOR_BYTES)) {
                let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
                let version = (FILE_NUMBER as u32) << USED_BYTES_BITS | SECTOR_BYTES as u32;
                trailer.copy_from_slice(&compute_versioned_trailer(payload, position | MIRRORED_FLAG, MAGIC, version));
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
