//! The *striped* WAL files of format version 7, which protect large flushes with parity instead of a second copy.
//!
//! Each flush starts at a page, and consists of *stripes*: up to eight data pages, and a parity page with their inverted XOR.
//! No flush changes an earlier stripe, so a torn write cannot invalidate the parity of an acknowledged one. A *column* is the
//! sectors at one position in the pages of a stripe, and survives the loss of any one of them.
//! The stream is the used bytes of the data sectors. `journal/storage/wal-parity.md` has the reasons.

use std::ops::Range;

use super::{FileEncoding, PAGE_SECTOR_COUNT, PAYLOAD_BYTES, SECTOR_BYTES, SectorVersion, compute_versioned_trailer};
use crate::PAGE_BYTES;
use crate::file_system::AlignedBuffer;
use crate::wal::format::FRAME_ALIGNMENT;

const MAX_DATA_PAGE_COUNT: usize = 8;
/// Set in the position to which the checksum of a striped sector is bound.
const STRIPED_FLAG: u64 = 1 << 62;
const ROLE_DATA: u32 = 1;
const ROLE_PARITY: u32 = 2;
const FILE_NUMBER_SHIFT: u32 = 12;

/// Where a page is in its stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PageRole {
    Data { parity_distance: u8 },
    Parity { data_page_count: u8 },
}

/// The first word of a trailer: `file number << 12 | used bytes / 8 << 6 | distance or count << 2 | role`. The second is a
/// checksum, as in a mirrored sector.
#[derive(Clone, Copy)]
struct Trailer {
    /// Only the low bits.
    file_number: u32,
    /// In a parity sector, the XOR of those of its column.
    used_bytes: u32,
    role: PageRole,
}

impl Trailer {
    fn encode(self) -> u32 {
        let (role, count) = match self.role {
            PageRole::Data { parity_distance } => (ROLE_DATA, parity_distance),
            PageRole::Parity { data_page_count } => (ROLE_PARITY, data_page_count),
        };
        let used_units = self.used_bytes / FRAME_ALIGNMENT as u32;
        self.file_number << FILE_NUMBER_SHIFT | used_units << 6 | u32::from(count) << 2 | role
    }

    /// Does not verify the checksum of the sector that starts `bytes`.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let word = u32::from_le_bytes(*bytes.get(PAYLOAD_BYTES..)?.first_chunk()?);
        let count = Some((word >> 2 & 15) as u8).filter(|count| (1..=MAX_DATA_PAGE_COUNT as u8).contains(count))?;
        let role = match word & 3 {
            ROLE_DATA => PageRole::Data { parity_distance: count },
            ROLE_PARITY => PageRole::Parity { data_page_count: count },
            _ => return None,
        };
        Some(Self {
            file_number: word >> FILE_NUMBER_SHIFT,
            used_bytes: (word >> 6 & 63) * FRAME_ALIGNMENT as u32,
            role,
        })
    }
}

/// Returns the size of the stripes for data pages of `length` bytes.
pub(super) fn compute_striped_bytes(length: u64) -> u64 {
    let page_count = length.div_ceil(PAGE_BYTES as u64);
    (page_count + page_count.div_ceil(MAX_DATA_PAGE_COUNT as u64)) * PAGE_BYTES as u64
}

/// Returns the stripes of `pages`, whose used part is `range` without the parity pages.
pub(super) fn encode_stripes(pages: &mut [u8], range: Range<u64>, file_number: u64, magic: [u8; 8]) -> AlignedBuffer {
    let mut output = AlignedBuffer::with_capacity(range.start, compute_striped_bytes(pages.len() as u64) as usize);
    let mut append_page = |page: &mut [u8], role, column_bytes: [u32; PAGE_SECTOR_COUNT]| {
        let positions = (output.get_end_position()..).step_by(SECTOR_BYTES);
        for ((sector, position), used_bytes) in page.chunks_exact_mut(SECTOR_BYTES).zip(positions).zip(column_bytes) {
            let word = Trailer { file_number: file_number as u32, used_bytes, role }.encode();
            let (payload, trailer) = sector.split_at_mut(PAYLOAD_BYTES);
            trailer.copy_from_slice(&compute_versioned_trailer(payload, position | STRIPED_FLAG, magic, word));
        }
        output.append_bytes(page);
    };
    let mut remaining_bytes = range.end - range.start;
    for stripe in pages.chunks_mut(MAX_DATA_PAGE_COUNT * PAGE_BYTES) {
        let data_page_count = (stripe.len() / PAGE_BYTES) as u8;
        // Without the inversion, the parity of a single page would have the header of a frame.
        let (mut parity, mut parity_column_bytes) = ([0xff; PAGE_BYTES], [0; PAGE_SECTOR_COUNT]);
        for (page, parity_distance) in stripe.chunks_exact_mut(PAGE_BYTES).zip((1..=data_page_count).rev()) {
            let column_bytes = std::array::from_fn(|column| {
                let used_bytes = remaining_bytes.min(PAYLOAD_BYTES as u64) as u32;
                remaining_bytes = remaining_bytes.saturating_sub(SECTOR_BYTES as u64);
                parity_column_bytes[column] ^= used_bytes;
                used_bytes
            });
            xor_bytes(&mut parity, page);
            append_page(page, PageRole::Data { parity_distance }, column_bytes);
        }
        append_page(&mut parity, PageRole::Parity { data_page_count }, parity_column_bytes);
    }
    output
}

fn xor_bytes(output: &mut [u8], input: &[u8]) {
    output.iter_mut().zip(input).for_each(|(output, input)| *output ^= input);
}

/// Returns `None` unless `sector` is a valid striped one.
pub(super) fn classify_sector(sector: &[u8], position: u64, file_number: u64, magic: [u8; 8]) -> Option<SectorVersion> {
    let trailer = Trailer::decode(sector)?;
    let (payload, stored_trailer) = sector.split_at(PAYLOAD_BYTES);
    let is_current = trailer.file_number << FILE_NUMBER_SHIFT == (file_number as u32) << FILE_NUMBER_SHIFT;
    let version = SectorVersion {
        used_bytes: is_current.then_some(trailer.used_bytes),
        encoding: FileEncoding::Striped,
        role: is_current.then_some(trailer.role),
    };
    (stored_trailer == compute_versioned_trailer(payload, position | STRIPED_FLAG, magic, trailer.encode()))
        .then_some(version)
}

/// Returns whether two adjacent `pages` look like the end of a stripe. It needs no secret, and so verifies no checksum.
pub(crate) fn has_stripe(pages: &[u8]) -> bool {
    let trailers = Vec::from_iter(pages.chunks(PAGE_BYTES).map(Trailer::decode));
    trailers.windows(2).any(|pair| {
        matches!(pair, [Some(data), Some(parity @ Trailer { role: PageRole::Parity { .. }, .. })]
            if data.role == PageRole::Data { parity_distance: 1 } && data.file_number == parity.file_number)
    })
}

/// What [`decode_stripes`] has found out about each sector of a file.
#[derive(Default)]
pub(super) struct DecodedStripes {
    /// False if the stream may lack what was written to the sector.
    pub sectors: Vec<bool>,
    /// Where each sector starts in the stream, and then the end of the stream.
    pub stream_positions: Vec<usize>,
    /// The first sector of each column that has lost one.
    pub unprotected_sectors: Vec<usize>,
}

/// Reduces the `contents` of a file to its stream. A sector that is unused, or lost in spite of the parity, adds its whole
/// payload. So the stream is never too short, and a reader skips no later frame.
pub(super) fn decode_stripes(contents: &mut Vec<u8>, versions: &[Option<SectorVersion>]) -> DecodedStripes {
    let get_role = |index: usize| versions[index].and_then(|version| version.role);
    let mut used_bytes =
        Vec::from_iter(versions.iter().map(|version| version.filter(|version| version.role.is_some())?.used_bytes));
    let mut is_parity_page = vec![false; versions.len().div_ceil(PAGE_SECTOR_COUNT) + MAX_DATA_PAGE_COUNT];
    let mut decoded = DecodedStripes::default();
    for index in 0..versions.len() {
        match get_role(index) {
            None => {}
            Some(PageRole::Data { parity_distance }) => {
                let parity_index = index + usize::from(parity_distance) * PAGE_SECTOR_COUNT;
                is_parity_page[parity_index / PAGE_SECTOR_COUNT] = true;
                decoded
                    .unprotected_sectors
                    .extend(used_bytes.get(parity_index).is_none_or(Option::is_none).then_some(index));
            }
            Some(PageRole::Parity { data_page_count }) => {
                is_parity_page[index / PAGE_SECTOR_COUNT] = true;
                let Some(first_index) = index.checked_sub(usize::from(data_page_count) * PAGE_SECTOR_COUNT) else {
                    continue;
                };
                let column = (first_index..=index).step_by(PAGE_SECTOR_COUNT);
                if rebuild_sector(contents, &mut used_bytes, column) {
                    decoded.unprotected_sectors.push(first_index);
                }
            }
        }
    }
    decoded.unprotected_sectors.sort_unstable();
    let mut length = 0;
    for index in 0..versions.len() {
        let is_parity = is_parity_page[index / PAGE_SECTOR_COUNT];
        // A flush writes at least two pages, so no complete one has written a sector whose successor is unused.
        let next_index = index + PAGE_SECTOR_COUNT;
        let is_next_unused = versions.get(next_index).is_some_and(Option::is_some) && get_role(next_index).is_none();
        decoded.sectors.push(is_parity || versions[index].is_some() || used_bytes[index].is_some() || is_next_unused);
        decoded.stream_positions.push(length);
        let byte_count = if is_parity { 0 } else { used_bytes[index].map_or(PAYLOAD_BYTES, |count| count as usize) };
        let range = index * SECTOR_BYTES..contents.len().min(index * SECTOR_BYTES + byte_count);
        contents.copy_within(range.clone(), length);
        length += range.len();
    }
    decoded.stream_positions.push(length);
    contents.truncate(length);
    decoded
}

/// Returns whether `column` lacks a sector, and rebuilds that if it is the only one.
fn rebuild_sector(
    contents: &mut [u8],
    used_bytes: &mut [Option<u32>],
    column: impl Iterator<Item = usize> + Clone,
) -> bool {
    let mut lost_indexes = column.clone().filter(|index| used_bytes[*index].is_none());
    let Some(lost_index) = lost_indexes.next() else { return false };
    if lost_indexes.next().is_none() {
        let (mut payload, mut byte_count) = ([0xff; PAYLOAD_BYTES], 0);
        for index in column.filter(|index| *index != lost_index) {
            xor_bytes(&mut payload, &contents[index * SECTOR_BYTES..]);
            byte_count ^= used_bytes[index].unwrap_or_default();
        }
        contents[lost_index * SECTOR_BYTES..][..PAYLOAD_BYTES].copy_from_slice(&payload);
        used_bytes[lost_index] = Some(byte_count);
    }
    true
}
