//! Segments: consecutive entries of one group in checksummed blocks, followed by a key directory and a sparse index.

use std::{io, ops::ControlFlow, ops::Range, ops::RangeInclusive};

use bytes::{BufMut, Bytes};
use twinlog_consensus::{Entry, LogIndex};
use twinlog_state_machine::{EntrySummary, TrimPoint, summarize_entry};

use super::data_file::{DataWriter, Extent, ExtentReader};
use super::key_directory::{DirectoryBuilder, verify_directory};
use super::pacing::PacedDisk;
use super::read_retry::LossPolicy;
use super::{Disk, ReadError, ReadErrorKind};
use crate::OpenMode;
use crate::codec::{DecodeError, Decoder, compute_checksum, decode_entries, get_payload_bytes, put_entry};

pub(super) const INDEX_ROW_BYTES: usize = 24;
/// The size of one read of a long scan.
const SCAN_BYTES: u64 = 1 << 20;
/// Retention drops whole segments, so one must not mix untrimmed records of very different ages.
pub(crate) const MAX_TIME_SPAN_MS: u64 = 24 * 60 * 60 * 1000;

/// The location and the bounds of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub extent: Extent,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    /// Above every offset in this segment and the earlier ones, and not above any in a later one.
    pub end_offset: u64,
    pub record_count: u64,
    /// The lowest and the highest timestamp of the appends.
    pub timestamps_ms: Option<(u64, u64)>,
    pub idempotency_keys: IdempotencyKeys,
    pub block_count: u64,
    pub index_checksum: u32,
}

/// The idempotency keys of a segment's entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct IdempotencyKeys {
    pub count: u64,
    pub max_timestamp_ms: u64,
}

impl Segment {
    /// Returns a segment that starts at `first_index`, and has no block and no extent yet.
    pub fn new_empty(first_index: LogIndex) -> Self {
        Self {
            extent: Extent { file_id: 0, position: 0, length: 0 },
            first_index,
            last_index: first_index,
            end_offset: 0,
            record_count: 0,
            timestamps_ms: None,
            idempotency_keys: IdempotencyKeys::default(),
            block_count: 0,
            index_checksum: 0,
        }
    }

    /// Returns the number of records and idempotency keys, which bounds the segment's live rows in the key index.
    pub fn count_items(&self) -> u64 {
        self.record_count + self.idempotency_keys.count
    }

    /// Returns whether no entry can be read, because the file is missing or the sparse index is corrupt.
    pub fn is_unreadable(&self, disk: &Disk) -> bool {
        let blocks = ExtentReader::open(disk, self.extent).and_then(|reader| read_index(&reader, self));
        blocks.is_err_and(|error| error.kind == ReadErrorKind::Corrupt)
    }

    /// Returns the part of an unreadable segment within `indexes` and `offsets`, for a salvage to give up.
    pub fn cut_unreadable(&self, indexes: &RangeInclusive<LogIndex>, offsets: Range<u64>) -> Self {
        let end_offset = self.end_offset.min(offsets.end);
        Self {
            first_index: self.first_index.max(*indexes.start()),
            last_index: self.last_index.min(*indexes.end()),
            end_offset,
            record_count: self.record_count.min(end_offset.saturating_sub(offsets.start)),
            // The extent still has the other entries, so it must stay unreadable even if its file returns.
            index_checksum: self.index_checksum.wrapping_add(1),
            ..*self
        }
    }

    /// Returns whether the segment has idempotency keys, and all of them are forgotten at `trim_point`.
    pub fn has_only_forgotten_keys(&self, trim_point: TrimPoint) -> bool {
        self.idempotency_keys.count > 0 && self.last_index < trim_point.idempotency_start_index
    }
}

/// One row of the sparse index.
#[derive(Clone, Copy)]
pub(super) struct Block {
    pub last_index: LogIndex,
    pub end_offset: u64,
    pub end_position: u64,
    checksum: u32,
}

impl Block {
    pub fn parse(row: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(row);
        Ok(Self {
            last_index: LogIndex(decoder.read_u64()?),
            end_offset: decoder.read_u64()?,
            end_position: decoder.read_u32()?.into(),
            checksum: decoder.read_u32()?,
        })
    }

    pub fn verify(&self, bytes: &[u8]) -> Result<(), DecodeError> {
        let is_intact = compute_checksum(bytes) == self.checksum;
        if is_intact { Ok(()) } else { Err(DecodeError("the checksum of a block does not match")) }
    }
}

/// Builds segments from entries in ascending order.
pub(crate) struct SegmentBuilder<'a, 'b> {
    writer: &'a mut DataWriter<'b>,
    /// The bytes that are still to come, as far as they are known.
    expected_bytes: u64,
    has_own_file: bool,
    segments: Vec<Segment>,
    /// The unfinished segment, without its extent.
    current: Option<Segment>,
    end_offset: u64,
    block: Vec<u8>,
    index: Vec<u8>,
    /// `None` if the segments get no key directory.
    directory: Option<DirectoryBuilder>,
}

impl<'a, 'b> SegmentBuilder<'a, 'b> {
    pub fn new(writer: &'a mut DataWriter<'b>, expected_bytes: u64) -> Self {
        let (segments, block, index) = Default::default();
        let has_directory = expected_bytes > writer.disk.config.block_bytes;
        let directory = has_directory.then(DirectoryBuilder::default);
        Self {
            writer,
            expected_bytes,
            has_own_file: false,
            segments,
            current: None,
            end_offset: 0,
            block,
            index,
            directory,
        }
    }

    pub fn new_without_directory(writer: &'a mut DataWriter<'b>, expected_bytes: u64) -> Self {
        Self { directory: None, ..Self::new(writer, expected_bytes) }
    }

    pub fn push_entry(&mut self, entry: &Entry) -> io::Result<()> {
        self.push_summarized_entry(entry, summarize_entry(entry))
    }

    pub fn push_summarized_entry(&mut self, entry: &Entry, summary: EntrySummary) -> io::Result<()> {
        let config = &self.writer.disk.config;
        if self.current.is_none() {
            self.has_own_file = self.expected_bytes >= config.get_large_segment_bytes();
            if self.has_own_file {
                self.writer.close_file()?;
            }
            self.writer.start_extent();
        }
        let segment = self.current.get_or_insert(Segment::new_empty(entry.index));
        segment.last_index = entry.index;
        if let Some(timestamp_ms) = summary.timestamp_ms {
            let (first, last) = segment.timestamps_ms.unwrap_or((timestamp_ms, timestamp_ms));
            segment.timestamps_ms = Some((first.min(timestamp_ms), last.max(timestamp_ms)));
        }
        if let (Some((first, last)), Some(max_ms)) = (segment.timestamps_ms, summary.max_earlier_timestamp_ms) {
            segment.timestamps_ms = Some((first.min(max_ms), last.min(max_ms)));
        }
        if let Some(timestamp_ms) = summary.idempotency_timestamp_ms {
            let keys = &mut segment.idempotency_keys;
            keys.count += 1;
            keys.max_timestamp_ms = keys.max_timestamp_ms.max(timestamp_ms);
        }
        segment.record_count += summary.record_count;
        if let Some(offsets) = summary.offsets {
            self.end_offset = offsets.end;
        }
        if let Some(directory) = &mut self.directory {
            directory.add_entry(entry, segment.block_count);
        }
        put_entry(&mut self.block, entry);
        if self.block.len() as u64 >= config.block_bytes {
            self.finish_block()?;
            if self.writer.get_extent_length() >= config.segment_bytes {
                self.finish_segment()?;
            }
        }
        Ok(())
    }

    /// Ends the current segment if it would span more than [`MAX_TIME_SPAN_MS`] with an entry of `timestamp_ms`.
    pub fn limit_time_span(&mut self, timestamp_ms: Option<u64>) -> io::Result<()> {
        match self.current.as_ref().and_then(|segment| segment.timestamps_ms).zip(timestamp_ms) {
            Some(((first_ms, _), next_ms)) if next_ms.saturating_sub(first_ms) > MAX_TIME_SPAN_MS => {
                self.finish_segment()
            }
            _ => Ok(()),
        }
    }

    pub async fn push_entries(&mut self, entries: &[Entry]) -> io::Result<()> {
        for entry in entries {
            self.push_entry(entry)?;
            self.yield_if_due().await;
        }
        Ok(())
    }

    /// Ends the job's step if it has reached its size.
    pub fn yield_if_due(&self) -> impl Future<Output = ()> + use<> {
        self.writer.disk.yield_if_due()
    }

    fn finish_block(&mut self) -> io::Result<()> {
        let Some(segment) = self.current.as_mut().filter(|_| !self.block.is_empty()) else { return Ok(()) };
        self.writer.append_bytes(&self.block)?;
        segment.block_count += 1;
        self.index.put_u64_le(segment.last_index.0);
        self.index.put_u64_le(self.end_offset);
        self.index.put_u32_le(self.writer.get_extent_length() as u32);
        self.index.put_u32_le(compute_checksum(&self.block));
        self.block.clear();
        Ok(())
    }

    /// Ends the current segment, so that the next entry starts a new one.
    pub fn finish_segment(&mut self) -> io::Result<()> {
        self.finish_block()?;
        let Some(segment) = self.current.take() else { return Ok(()) };
        if let Some(directory) = &mut self.directory {
            self.writer.append_bytes(&directory.finish_directory(segment.block_count))?;
        }
        self.writer.append_bytes(&self.index)?;
        let (end_offset, index_checksum) = (self.end_offset, compute_checksum(&self.index));
        self.index.clear();
        if let Some(extent) = self.writer.finish_extent() {
            self.expected_bytes = self.expected_bytes.saturating_sub(extent.length);
            self.segments.push(Segment { extent, end_offset, index_checksum, ..segment });
        }
        if self.has_own_file { self.writer.close_file() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<Vec<Segment>> {
        self.finish_segment().map(|()| self.segments)
    }
}

/// Writes `entries` as segments, none of which has entries on both sides of `compacted_index`.
pub(crate) async fn write_segments(
    writer: &mut DataWriter<'_>,
    entries: &[Entry],
    compacted_index: LogIndex,
) -> io::Result<Vec<Segment>> {
    let (compacted, uncompacted) = entries.split_at(entries.partition_point(|entry| entry.index <= compacted_index));
    let mut segments = Vec::new();
    for part in [compacted, uncompacted] {
        let expected_bytes = part.iter().map(|entry| get_payload_bytes(entry) as u64).sum();
        let mut builder = SegmentBuilder::new(writer, expected_bytes);
        builder.push_entries(part).await?;
        segments.extend(builder.finish()?);
    }
    Ok(segments)
}

/// Returns every entry of `segments`.
pub(crate) async fn read_segments(disk: &PacedDisk, segments: &[Segment]) -> Result<Vec<Entry>, ReadError> {
    let mut entries = Vec::new();
    scan_paced::<ReadError>(disk, segments, |entry| {
        entries.push(entry);
        Ok(())
    })
    .await?;
    Ok(entries)
}

/// Where a scan starts.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ScanStart {
    Index(LogIndex),
    /// The scan can also return earlier entries of the same block.
    Offset(u64),
}

impl ScanStart {
    fn is_after(self, last_index: LogIndex, end_offset: u64) -> bool {
        match self {
            Self::Index(index) => last_index < index,
            Self::Offset(offset) => end_offset <= offset,
        }
    }
}

/// The part of a log that a scan reads. The limits only size its reads: the visitor ends it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scan {
    pub start: ScanStart,
    pub expected_bytes: u64,
    pub expected_end_offset: u64,
}

impl Scan {
    pub fn new_from_index(index: LogIndex) -> Self {
        Self { start: ScanStart::Index(index), expected_bytes: u64::MAX, expected_end_offset: u64::MAX }
    }

    /// Verifies and visits entries of `segments` in order. The entries share the read buffers.
    pub fn visit_entries<E: From<ReadError>>(
        self,
        disk: &Disk,
        segments: &[Segment],
        mut visit: impl FnMut(Entry) -> Result<ControlFlow<()>, E>,
    ) -> Result<(), E> {
        let first = segments.partition_point(|segment| self.start.is_after(segment.last_index, segment.end_offset));
        for segment in &segments[first..] {
            // Read-ahead would fetch the segments of other groups from a shared file.
            let reads_ahead = self.expected_bytes > 0 && segment.extent.length >= disk.config.get_large_segment_bytes();
            let mode = if reads_ahead { OpenMode::Read } else { OpenMode::ReadRandom };
            let mut reader = ExtentReader::open_with_mode(disk, segment.extent, mode)?;
            if segment.extent.length <= self.expected_bytes && segment.end_offset <= self.expected_end_offset {
                // A failure may be in a block that the scan does not need.
                let _read_by_block = reader.preload_extent();
            }
            if self.visit_segment(&reader, &read_index(&reader, segment)?, &mut visit)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn visit_segment<E: From<ReadError>>(
        self,
        reader: &ExtentReader,
        blocks: &[Block],
        visit: &mut impl FnMut(Entry) -> Result<ControlFlow<()>, E>,
    ) -> Result<ControlFlow<()>, E> {
        let describe_corruption = |error| reader.extent.describe_corruption(error);
        let first = blocks.partition_point(|block| self.start.is_after(block.last_index, block.end_offset));
        let mut position = blocks[..first].last().map_or(0, |block| block.end_position);
        let mut buffer = Bytes::new();
        for (block_number, block) in blocks.iter().enumerate().skip(first) {
            if buffer.is_empty() {
                let target_position = position + self.expected_bytes.min(SCAN_BYTES);
                let is_last = |block: &&Block| {
                    block.end_position >= target_position || block.end_offset >= self.expected_end_offset
                };
                let last = blocks[block_number..].iter().find(is_last).unwrap_or(&blocks[blocks.len() - 1]);
                buffer = reader.read_range(position, last.end_position - position)?;
            }
            let bytes = buffer.split_to((block.end_position - position) as usize);
            position = block.end_position;
            block.verify(&bytes).map_err(describe_corruption)?;
            for entry in decode_entries(&bytes) {
                let entry = entry.map_err(describe_corruption)?;
                if !self.start.is_after(entry.index, u64::MAX) && visit(entry)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

/// Visits every entry of `segments` in small, paced reads.
pub(crate) async fn scan_paced<E: From<ReadError>>(
    disk: &PacedDisk,
    segments: &[Segment],
    mut visit: impl FnMut(Entry) -> Result<(), E>,
) -> Result<(), E> {
    let step_bytes = disk.config.step_bytes;
    for segment in segments {
        // Read-ahead would defeat the pacing, and fetch the segments of other groups from a shared file.
        let mut reader = ExtentReader::open_with_mode(disk, segment.extent, OpenMode::ReadRandom)?;
        if segment.extent.length <= step_bytes {
            reader.preload_extent()?;
        }
        let describe_corruption = |error| segment.extent.describe_corruption(error);
        let blocks = read_index(&reader, segment)?;
        let (mut unread_blocks, mut position) = (blocks.as_slice(), 0);
        while !unread_blocks.is_empty() {
            let block_count = unread_blocks.partition_point(|block| block.end_position < position + step_bytes) + 1;
            let step_blocks;
            (step_blocks, unread_blocks) = unread_blocks.split_at(block_count.min(unread_blocks.len()));
            let byte_count = step_blocks[step_blocks.len() - 1].end_position - position;
            let mut buffer = reader.read_range(position, byte_count)?;
            for block in step_blocks {
                let bytes = buffer.split_to((block.end_position - position) as usize);
                position = block.end_position;
                block.verify(&bytes).map_err(describe_corruption)?;
                decode_entries(&bytes).try_for_each(|entry| visit(entry.map_err(describe_corruption)?))?;
            }
            disk.pace_bytes(byte_count).await;
        }
        let directory_bytes = segment.extent.length.saturating_sub(position + (blocks.len() * INDEX_ROW_BYTES) as u64);
        if directory_bytes > 0 {
            let directory = reader.read_range(position, directory_bytes)?;
            verify_directory(&directory, segment.block_count).map_err(describe_corruption)?;
            disk.pace_bytes(directory_bytes).await;
        }
    }
    Ok(())
}

/// A block that cannot be read, or a whole segment whose sparse index cannot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CorruptRange {
    /// Empty if the range has no records.
    pub offsets: Range<u64>,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
}

/// Visits the entries of the intact blocks of `segment`, whose records start at `first_offset`, and returns the rest.
pub(crate) async fn scan_intact_blocks(
    disk: &PacedDisk,
    segment: &Segment,
    first_offset: u64,
    policy: LossPolicy,
    mut visit: impl FnMut(Entry),
) -> Result<Vec<CorruptRange>, ReadError> {
    let open_segment = || {
        let reader = ExtentReader::open(disk, segment.extent)?;
        read_index(&reader, segment).map(|blocks| (reader, blocks))
    };
    let (reader, blocks) = match open_segment() {
        Err(error) => {
            policy.confirm_loss(disk, error).await?;
            return Ok(vec![CorruptRange {
                offsets: first_offset..segment.end_offset,
                first_index: segment.first_index,
                last_index: segment.last_index,
            }]);
        }
        Ok(opened) => opened,
    };
    let (mut corrupt_ranges, mut position, mut offset) = (Vec::new(), 0, first_offset);
    let mut first_index = segment.first_index;
    for block in blocks {
        let (length, end_offset) = (block.end_position - position, block.end_offset.max(offset));
        let entries = reader.read_range(position, length).and_then(|bytes| {
            let entries = block.verify(&bytes).and_then(|()| decode_entries(&bytes).collect::<Result<Vec<_>, _>>());
            entries.map_err(|error| segment.extent.describe_corruption(error))
        });
        match entries {
            Err(error) => {
                policy.confirm_loss(disk, error).await?;
                let last_index = block.last_index;
                corrupt_ranges.push(CorruptRange { offsets: offset..end_offset, first_index, last_index });
            }
            Ok(entries) => entries.into_iter().for_each(&mut visit),
        }
        disk.pace_bytes(length).await;
        (position, offset) = (block.end_position, end_offset);
        first_index = block.last_index.get_next();
    }
    Ok(corrupt_ranges)
}

pub(super) fn read_index(reader: &ExtentReader, segment: &Segment) -> Result<Vec<Block>, ReadError> {
    let length = segment.block_count.saturating_mul(INDEX_ROW_BYTES as u64);
    let index = reader.read_range(segment.extent.length.saturating_sub(length), length)?;
    let blocks = if compute_checksum(&index) == segment.index_checksum {
        index.chunks(INDEX_ROW_BYTES).map(Block::parse).collect()
    } else {
        Err(DecodeError("the checksum of a sparse index does not match"))
    };
    blocks.map_err(|error| segment.extent.describe_corruption(error))
}
