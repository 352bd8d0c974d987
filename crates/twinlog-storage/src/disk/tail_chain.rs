//! The entries of one tail on disk. In each tail file, its segments are followed by a *link*, which lists them and names
//! the link in the previous file. So neither memory nor the manifest has anything for each segment. From format version 6 it
//! also names the link before that, so that the loss of one link or file hides no other.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use serde::{Deserialize, Serialize};
use twinlog_consensus::{Entries, Entry, LogIndex};

use crate::OpenMode;
use crate::codec::{DecodeError, Decoder, compute_checksum, encode_value, get_payload_bytes, put_value, read_value};
use crate::disk::data_file::{DataWriter, Extent, ExtentReader};
use crate::disk::pacing::PacedDisk;
use crate::disk::segment::{Scan, Segment, read_index, scan_paced};
use crate::disk::{Disk, ReadError, ReadErrorKind};

/// Limits the duration of one read. The next one continues the search.
const MAX_LINKS_PER_READ: usize = 4096;
const MAX_SEGMENTS_PER_READ: usize = 64;

/// The file ID, the position and the length of an extent.
type StoredExtent = (u64, u64, u64);

fn create_extent((file_id, position, length): StoredExtent) -> Extent {
    Extent { file_id, position, length }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LinkLocation {
    extent: StoredExtent,
    checksum: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Link {
    previous: Option<LinkLocation>,
    segments: Vec<TailSegment>,
    /// The link that `previous` names. If it is known, it follows the other fields.
    #[serde(skip)]
    fallback: Option<LinkLocation>,
}

impl Link {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::from(encode_value(self));
        self.fallback.iter().for_each(|fallback| put_value(&mut bytes, fallback));
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let link = read_value(&mut decoder)?;
        Ok(Self { fallback: (!decoder.remaining.is_empty()).then(|| read_value(&mut decoder)).transpose()?, ..link })
    }
}

/// The fields of a [`Segment`] that a read by index needs. The segments of a tail are disjoint, and in any order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct TailSegment {
    extent: StoredExtent,
    first_index: LogIndex,
    last_index: LogIndex,
    block_count: u32,
    index_checksum: u32,
}

impl From<&Segment> for TailSegment {
    fn from(&Segment { extent, first_index, last_index, block_count, index_checksum, .. }: &Segment) -> Self {
        let extent = (extent.file_id, extent.position, extent.length);
        Self { extent, first_index, last_index, block_count: block_count as u32, index_checksum }
    }
}

impl From<TailSegment> for Segment {
    fn from(TailSegment { extent, first_index, last_index, block_count, index_checksum }: TailSegment) -> Self {
        let (extent, block_count) = (create_extent(extent), block_count.into());
        Self { extent, last_index, block_count, index_checksum, ..Self::new_empty(first_index) }
    }
}

impl LinkLocation {
    fn read_link(self, disk: &Disk) -> Result<Link, ReadError> {
        let extent = create_extent(self.extent);
        let bytes = ExtentReader::open_with_mode(disk, extent, OpenMode::ReadRandom)?.read_range(0, extent.length)?;
        self.decode_link(&bytes).map_err(|error| extent.describe_corruption(error))
    }

    /// Like [`Self::read_link`], with the parity of the file if necessary.
    fn read_corrected_link(self, disk: &Disk) -> Result<Link, ReadError> {
        self.read_link(disk).or_else(|error| {
            let reader = ExtentReader::open_corrected(disk, create_extent(self.extent));
            let bytes = reader.and_then(|reader| reader.read_range(0, reader.extent.length).ok());
            bytes.and_then(|bytes| self.decode_link(&bytes).ok()).ok_or(error)
        })
    }

    /// A valid link refers only to earlier bytes, so every chain ends.
    fn decode_link(self, bytes: &[u8]) -> Result<Link, DecodeError> {
        if compute_checksum(bytes) != self.checksum {
            return Err(DecodeError("the checksum of a tail's link does not match"));
        }
        let link = Link::decode(bytes)?;
        let is_earlier = |(file_id, position, length): StoredExtent| {
            position.checked_add(length).is_some_and(|end| (file_id, end) <= (self.extent.0, self.extent.1))
        };
        let is_valid = link.previous.iter().chain(&link.fallback).all(|location| is_earlier(location.extent))
            && link
                .segments
                .iter()
                .all(|segment| is_earlier(segment.extent) && segment.first_index <= segment.last_index);
        is_valid.then_some(link).ok_or(DecodeError("a tail's link has an invalid extent or index range"))
    }
}

/// Decodes arbitrary bytes as a link with a matching checksum, and returns whether it is valid. It must not panic.
#[doc(hidden)]
pub fn decode_tail_link_bytes(bytes: &[u8]) -> bool {
    let location = LinkLocation { extent: (100, 100, bytes.len() as u64), checksum: compute_checksum(bytes) };
    let Ok(link) = location.decode_link(bytes) else { return false };
    assert!(link.previous.iter().chain(&link.fallback).all(|earlier| earlier.extent < location.extent));
    assert_eq!(Link::decode(&link.encode()), Ok(link));
    true
}

/// Locates the entries of a tail from `first_index` to `last_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chain {
    head: LinkLocation,
    first_index: LogIndex,
    last_index: LogIndex,
    first_file_id: u64,
    /// The files before this one have no entry after `settled_index`, which is committed.
    recent_file_id: u64,
    settled_index: LogIndex,
    /// The link that `head` names. The manifest has it behind the fields of version 5.
    #[serde(skip)]
    pub(super) fallback: Option<LinkLocation>,
}

impl Chain {
    #[cfg(test)]
    pub const SAMPLE: Self = Self {
        head: LinkLocation { extent: (21, 22, 23), checksum: 24 },
        first_index: LogIndex(25),
        last_index: LogIndex(26),
        first_file_id: 27,
        recent_file_id: 28,
        settled_index: LogIndex(29),
        fallback: None,
    };
    #[cfg(test)]
    pub const SAMPLE_WITH_FALLBACK: Self =
        Self { fallback: Some(LinkLocation { extent: (17, 18, 19), checksum: 20 }), ..Self::SAMPLE };

    /// Appends the link of `segments`, and returns `previous` with them. `commit_index` is that of the tail.
    pub fn write_link(
        writer: &mut DataWriter,
        previous: Option<Self>,
        segments: &[Segment],
        commit_index: LogIndex,
    ) -> std::io::Result<Option<Self>> {
        let Some(&Segment { extent: Extent { file_id, .. }, first_index, last_index, .. }) = segments.first() else {
            return Ok(previous);
        };
        let link = Link {
            previous: previous.map(|chain| chain.head),
            segments: segments.iter().map(Into::into).collect(),
            fallback: previous.and_then(|chain| chain.fallback),
        };
        let bytes = link.encode();
        writer.append_bytes(&bytes)?;
        let extent = writer.finish_extent().expect("an encoded link is not empty");
        let head =
            LinkLocation { extent: (file_id, extent.position, extent.length), checksum: compute_checksum(&bytes) };
        let mut chain = match previous {
            Some(chain) if chain.last_index > commit_index => Self { head, ..chain },
            Some(chain) => Self { head, recent_file_id: file_id, settled_index: chain.last_index, ..chain },
            None => Self {
                head,
                first_index,
                last_index,
                first_file_id: file_id,
                recent_file_id: file_id,
                settled_index: LogIndex(0),
                fallback: None,
            },
        };
        chain.fallback = link.previous;
        for segment in segments {
            chain.first_index = chain.first_index.min(segment.first_index);
            chain.last_index = chain.last_index.max(segment.last_index);
        }
        Ok(Some(chain))
    }

    /// Returns what remains after the base has advanced to `base_index`.
    pub fn trim(self, base_index: LogIndex) -> Option<Self> {
        let first_file_id = if base_index >= self.settled_index { self.recent_file_id } else { self.first_file_id };
        (base_index < self.last_index).then(|| Self {
            first_file_id,
            first_index: self.first_index.max(base_index.get_next()),
            ..self
        })
    }

    pub fn get_first_file_id(self) -> u64 {
        self.first_file_id
    }

    pub fn get_head_extent(self) -> Extent {
        create_extent(self.head.extent)
    }

    /// Returns the files that can have a part of the chain.
    pub fn get_file_ids(self) -> RangeInclusive<u64> {
        self.first_file_id..=self.head.extent.0
    }

    /// Fails if a part of the chain lies beyond the size that `file_sizes` has for its file. It reads only the links.
    pub fn check_file_sizes(self, disk: &Disk, file_sizes: &BTreeMap<u64, u64>) -> Result<(), ReadError> {
        let mut next_link = Some(self.head);
        while let Some(location) = next_link.filter(|location| location.extent.0 >= self.first_file_id) {
            // A link follows its segments. A deleted file can still be open, so no read would fail.
            let extent = create_extent(location.extent);
            if file_sizes.get(&extent.file_id).is_some_and(|size| *size < extent.position + extent.length) {
                return Err(extent.describe_corruption(DecodeError("the file is missing or too short")));
            }
            next_link = location.read_link(disk)?.previous;
        }
        Ok(())
    }

    /// Reads every entry from the device. Returns the error of corruption that the parity corrects.
    pub async fn verify(self, disk: &PacedDisk) -> Result<Option<ReadError>, ReadError> {
        let error = match self.verify_without_parity(disk).await {
            Err(error) if error.kind == ReadErrorKind::Corrupt => error,
            result => return result.map(|()| None),
        };
        let (mut reader, mut next_index) = (ChainReader::new(self), self.first_index);
        while next_index <= self.last_index {
            let entries = reader.read_entries(disk, next_index, disk.config.step_bytes)?;
            next_index = entries.last().map_or(next_index, |entry| entry.index.get_next());
            disk.pace_bytes(disk.config.step_bytes).await;
        }
        Ok(Some(error))
    }

    async fn verify_without_parity(self, disk: &PacedDisk) -> Result<(), ReadError> {
        let mut unverified_count = self.last_index.0.saturating_sub(self.first_index.0) + 1;
        let mut next_link = Some(self.head);
        while unverified_count > 0 {
            let link = next_link.ok_or_else(|| self.describe_gap())?.read_link(disk)?;
            for segment in link.segments.into_iter().filter(|segment| segment.last_index >= self.first_index) {
                scan_paced::<ReadError>(disk, &[segment.into()], |entry| {
                    unverified_count = unverified_count.saturating_sub(u64::from(entry.index >= self.first_index));
                    Ok(())
                })
                .await?;
                ExtentReader::open(disk, create_extent(segment.extent))?.evict_cache();
            }
            next_link = link.previous;
        }
        Ok(())
    }

    fn describe_gap(self) -> ReadError {
        self.get_head_extent().describe_corruption(DecodeError("the chain of a tail lacks entries"))
    }
}

/// Visits the entries of `segment` from `first_index` on. After a failed read it continues with the parity of the file.
fn visit_corrected_entries(
    disk: &Disk,
    segment: Segment,
    first_index: LogIndex,
    expected_bytes: u64,
    mut visit: impl FnMut(Entry) -> ControlFlow<()>,
) -> Result<(), ReadError> {
    let mut next_index = first_index;
    let scan = Scan { expected_bytes, ..Scan::new_from_index(first_index) };
    let result = scan.visit_entries::<ReadError>(disk, &[segment], |entry| {
        next_index = entry.index.get_next();
        Ok(visit(entry))
    });
    result.or_else(|error| {
        let Some(reader) = ExtentReader::open_corrected(disk, segment.extent) else { return Err(error) };
        let scan = Scan::new_from_index(next_index);
        let blocks = read_index(&reader, &segment);
        let result = blocks.and_then(|blocks| scan.visit_segment(&reader, &blocks, &mut |entry| Ok(visit(entry))));
        // The first error tells an unreadable page from a corrupt one.
        result.map(drop).map_err(|_| error)
    })
}

/// Reads a chain, and keeps the links that it has passed for the next read.
pub(crate) struct ChainReader {
    chain: Chain,
    next_link: Option<LinkLocation>,
    /// Where the search continues if `next_link` is corrupt.
    fallback: Option<LinkLocation>,
    segments: Vec<TailSegment>,
}

impl ChainReader {
    pub fn new(chain: Chain) -> Self {
        Self { chain, next_link: Some(chain.head), fallback: chain.fallback, segments: Vec::new() }
    }

    pub fn get_chain(&self) -> Chain {
        self.chain
    }

    /// Returns about `max_bytes` of entries from `first_index` on, or none if the search must be continued.
    pub fn read_entries(&mut self, disk: &Disk, first_index: LogIndex, max_bytes: u64) -> Result<Entries, ReadError> {
        let (mut entries, mut remaining_bytes) = (Entries::new(), max_bytes.max(1));
        for _ in 0..MAX_SEGMENTS_PER_READ {
            let next_index = LogIndex(first_index.0 + entries.len() as u64);
            if remaining_bytes == 0 || (!entries.is_empty() && next_index > self.chain.last_index) {
                break;
            }
            let Some(segment) = self.find_segment(disk, next_index).transpose() else { break };
            let result = segment.and_then(|segment| {
                visit_corrected_entries(disk, segment.into(), next_index, remaining_bytes, |entry| {
                    remaining_bytes = remaining_bytes.saturating_sub(get_payload_bytes(&entry) as u64);
                    entries.push(entry);
                    if remaining_bytes == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                })
            });
            match result {
                Ok(()) => {}
                Err(error) if entries.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(entries)
    }

    /// Returns the first index after the block, the segment or the link at which a read of `index` has found corruption.
    pub fn find_index_after_corruption(&self, disk: &Disk, index: LogIndex) -> Result<LogIndex, ReadError> {
        let segments = self.segments.iter().filter(|segment| segment.last_index >= index);
        let segment = match segments.min_by_key(|segment| segment.first_index) {
            None => return Ok(self.chain.last_index.max(index).get_next()),
            Some(segment) if segment.first_index > index => return Ok(segment.first_index),
            Some(segment) => Segment::from(*segment),
        };
        let reader = ExtentReader::open_corrected(disk, segment.extent);
        let corrected_blocks = reader.and_then(|reader| read_index(&reader, &segment).ok());
        let read_blocks = || ExtentReader::open(disk, segment.extent).and_then(|reader| read_index(&reader, &segment));
        let blocks = match corrected_blocks.map_or_else(read_blocks, Ok) {
            Err(error) if error.kind == ReadErrorKind::Corrupt => Vec::new(),
            result => result?,
        };
        let mut last_indexes = blocks.iter().map(|block| block.last_index);
        Ok(last_indexes.find(|last_index| *last_index >= index).unwrap_or(segment.last_index).get_next())
    }

    fn find_segment(&mut self, disk: &Disk, index: LogIndex) -> Result<Option<TailSegment>, ReadError> {
        let mut searched_count = 0;
        for _ in 0..MAX_LINKS_PER_READ {
            let mut segments = self.segments[searched_count..].iter();
            if let Some(segment) = segments.find(|segment| (segment.first_index..=segment.last_index).contains(&index))
            {
                return Ok(Some(*segment));
            }
            searched_count = self.segments.len();
            match self.next_link.ok_or_else(|| self.chain.describe_gap())?.read_corrected_link(disk) {
                Ok(link) => {
                    self.segments.extend(link.segments);
                    (self.next_link, self.fallback) = (link.previous, link.fallback);
                }
                Err(error) if error.kind == ReadErrorKind::Corrupt && self.fallback.is_some() => {
                    self.next_link = self.fallback.take();
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StoredVersion, golden::assert_golden_bytes};

    fn encode_link(previous_extent: StoredExtent, extent: StoredExtent) -> bytes::Bytes {
        let segment = TailSegment {
            extent,
            first_index: LogIndex(8),
            last_index: LogIndex(9),
            block_count: 10,
            index_checksum: 11,
        };
        encode_value(&Link {
            previous: Some(LinkLocation { extent: previous_extent, checksum: 4 }),
            segments: vec![segment],
            fallback: None,
        })
    }

    #[test]
    fn fallback_follows_the_bytes_of_version_5_and_refers_only_to_earlier_bytes() {
        let link = Link::decode(&encode_link((1, 2, 3), (5, 6, 7))).unwrap();
        let mut link = Link { fallback: Some(LinkLocation { extent: (0, 12, 13), checksum: 14 }), ..link };
        assert_golden_bytes(StoredVersion::V6, "tail-link", &link.encode());
        assert!(decode_tail_link_bytes(&link.encode()));
        link.fallback = Some(LinkLocation { extent: (101, 0, 1), checksum: 14 });
        assert!(!decode_tail_link_bytes(&link.encode()));
    }

    #[test]
    fn link_has_its_golden_bytes_and_refers_only_to_earlier_bytes() {
        let bytes = encode_link((1, 2, 3), (5, 6, 7));
        assert_golden_bytes(StoredVersion::V5, "tail-link", &bytes);
        assert!(decode_tail_link_bytes(&bytes));
        for extent in [(100, 100, 1), (101, 0, 1), (1, u64::MAX, 1)] {
            assert!(!decode_tail_link_bytes(&encode_link(extent, (5, 6, 7))));
            assert!(!decode_tail_link_bytes(&encode_link((1, 2, 3), extent)));
        }
    }
}
