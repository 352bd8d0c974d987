//! Reads the WAL at recovery, and tells a torn tail from corruption.
//!
//! A frame is written only after the previous one is durable. So a defective frame is torn if it is
//! the last one, and corrupt if a later frame or the restart marker shows that its flush had ended.
//! Otherwise only the [sector checksums](super::sectors) can show corruption.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use twinlog_consensus::BootId;

use super::format::{
    DecodedRecord, FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FrameHeader, RecordDecoder, compute_frame_seed,
};
use super::restart_marker::RestartMarker;
use super::sectors::{FileEncoding, SectorValidity};
use crate::WriteSequence;
use crate::codec::compute_checksum;

/// What the WAL holds for a write, or for a range of writes.
#[derive(Debug)]
pub(crate) enum WalItem {
    Record(WriteSequence, DecodedRecord),
    /// These writes are lost. Their groups are unknown.
    Gap(RangeInclusive<WriteSequence>),
    /// The next file starts.
    FileStart(FileEncoding),
}

struct Frame {
    header: FrameHeader,
    /// The stream of the frame's file.
    file: Bytes,
    position: usize,
    /// The end of the file's previous frame that has a valid header, or 0.
    previous_end_position: usize,
    /// Set if the frame is accepted although its flush may not have ended. Its range can then have older records.
    may_be_torn: bool,
}

impl Frame {
    fn get_records(&self) -> Bytes {
        let start = self.position + FRAME_HEADER_BYTES;
        let length = usize::try_from(self.header.records_length).unwrap_or(usize::MAX).min(self.file.len() - start);
        self.file.slice(start..start + length)
    }

    fn get_end_position(&self) -> usize {
        (self.position + FRAME_HEADER_BYTES + self.get_records().len()).next_multiple_of(FRAME_ALIGNMENT)
    }

    fn is_intact(&self) -> bool {
        let records = self.get_records();
        records.len() as u64 == self.header.records_length && compute_checksum(&records) == self.header.records_checksum
    }
}

/// The last frame that recovery accepted.
pub(crate) struct WalTail {
    pub file_number: u64,
    pub boot_id: BootId,
    /// The stream of the file.
    stream: Bytes,
    range: Range<usize>,
    /// True if no frame can follow in the file, because this is an end frame or the file ends within it.
    pub ends_file: bool,
}

impl WalTail {
    /// Returns the start of the page in which the frame starts, and the stream from there to the end of the frame.
    pub fn extract_pages(&self, validity: &SectorValidity) -> (u64, Vec<u8>) {
        let (position, stream_position) = validity.find_page_start(self.range.start);
        let mut bytes = self.stream[stream_position..self.range.end.min(self.stream.len())].to_vec();
        bytes.resize(self.range.end - stream_position, 0);
        (position, bytes)
    }
}

/// Decodes WAL files in ascending order of their numbers.
pub(crate) struct WalReader<F> {
    magic: [u8; 8],
    /// The last write that was reported or is not needed.
    last_sequence: WriteSequence,
    last_frame: Option<Frame>,
    defective_frame: Option<Frame>,
    is_file_missing: bool,
    visit: F,
}

impl<F: FnMut(WalItem)> WalReader<F> {
    /// Returns a reader that reports the writes after `last_sequence` to `visit`.
    pub fn new(magic: [u8; 8], last_sequence: WriteSequence, visit: F) -> Self {
        Self { magic, last_sequence, last_frame: None, defective_frame: None, is_file_missing: false, visit }
    }

    pub fn read_file(&mut self, file_number: u64, file: &Bytes, encoding: FileEncoding) {
        (self.visit)(WalItem::FileStart(encoding));
        let (mut position, mut previous_end_position) = (0, 0);
        while let Some(bytes) = file.get(position..) {
            let header = FrameHeader::decode(bytes, self.magic).filter(|header| header.file_number == file_number);
            let rebuild_header = || {
                let records_position = position + FRAME_HEADER_BYTES;
                let is_frame_start = position == previous_end_position && records_position < file.len();
                let previous = self.defective_frame.as_ref().or(self.last_frame.as_ref());
                let first_sequence =
                    WriteSequence(previous.map_or(self.last_sequence, |frame| frame.header.last_sequence).0 + 1);
                let records = is_frame_start.then(|| file.slice(records_position..))?;
                FrameHeader::rebuild(&records, self.magic, file_number, first_sequence)
            };
            let Some(header) = header.or_else(rebuild_header) else {
                position += FRAME_ALIGNMENT;
                continue;
            };
            let frame = Frame { header, file: file.clone(), position, previous_end_position, may_be_torn: false };
            position = frame.get_end_position();
            previous_end_position = position;
            self.read_frame(frame);
        }
    }

    fn read_frame(&mut self, frame: Frame) {
        let first_sequence = frame.header.first_sequence;
        if self.last_frame.as_ref().is_some_and(|last| first_sequence <= last.header.last_sequence) {
            // A frame that was torn at an earlier crash, and whose sequences were used again in an earlier file.
            return;
        }
        // Otherwise the defective frame could be a torn one that a frame in a later file has replaced.
        let is_continued = |Frame { header, .. }: &Frame| {
            header.last_sequence.0 + 1 == first_sequence.0
                || (header.file_number == frame.header.file_number && header.last_sequence < first_sequence)
        };
        if let Some(defective) = self.defective_frame.take() {
            // An earlier start has accepted the frame, reported a gap of one write, and continued in a new file.
            let was_accepted = frame.position == 0 && defective.header.last_sequence.0 + 2 == first_sequence.0;
            if was_accepted || is_continued(&defective) {
                self.accept_frame(Frame { may_be_torn: was_accepted, ..defective });
            }
        }
        if frame.is_intact() {
            self.accept_frame(frame);
        } else {
            self.report_skipped_writes(&frame);
            self.defective_frame = Some(frame);
        }
    }

    fn accept_frame(&mut self, mut frame: Frame) {
        let header = frame.header;
        self.report_skipped_writes(&frame);
        if header.last_sequence > self.last_sequence {
            let frame_seed = compute_frame_seed(self.magic, header.file_number, header.last_sequence);
            let mut decoder = RecordDecoder::new(frame.get_records(), header.records_length, frame_seed);
            if frame.may_be_torn {
                decoder.require_bound_checksums();
            }
            self.report_records(header.first_sequence.0..=header.last_sequence.0, &mut decoder);
            self.report_last_records(header.last_sequence, decoder);
        }
        if header.is_end_frame() {
            // The restart marker is compared with the process that wrote the last record.
            frame.header.boot_id = self.last_frame.as_ref().map_or(BootId(0), |last| last.header.boot_id);
        }
        self.last_frame = Some(frame);
    }

    /// Reports the writes before `frame` whose own frames have no valid header.
    fn report_skipped_writes(&mut self, frame: &Frame) {
        let last_sequence = WriteSequence(frame.header.first_sequence.0 - 1);
        let frame_seed = compute_frame_seed(self.magic, frame.header.file_number, last_sequence);
        let range = frame.previous_end_position..frame.position;
        let decoder = RecordDecoder::new(frame.file.slice(range.clone()), range.len() as u64, frame_seed);
        self.report_last_records(last_sequence, decoder);
    }

    /// Reports the writes up to `last_sequence`, which ends the frame of `decoder`: a gap, and the records behind it.
    fn report_last_records(&mut self, last_sequence: WriteSequence, decoder: RecordDecoder) {
        if last_sequence > self.last_sequence {
            let records = decoder.find_last_records();
            let last_lost_sequence = last_sequence.0.saturating_sub(records.len() as u64);
            self.report_gap(WriteSequence(last_lost_sequence));
            self.report_records(last_lost_sequence + 1..=last_sequence.0, records);
        }
    }

    fn report_records(&mut self, sequences: RangeInclusive<u64>, records: impl IntoIterator<Item = DecodedRecord>) {
        for (sequence, record) in sequences.map(WriteSequence).zip(records) {
            if sequence > self.last_sequence {
                self.last_sequence = sequence;
                (self.visit)(WalItem::Record(sequence, record));
            }
        }
    }

    fn report_gap(&mut self, last_lost_sequence: WriteSequence) {
        if last_lost_sequence > self.last_sequence {
            (self.visit)(WalItem::Gap(WriteSequence(self.last_sequence.0 + 1)..=last_lost_sequence));
            self.last_sequence = last_lost_sequence;
        }
    }

    /// Returns the number of the file with the last frame so far.
    pub fn get_last_file_number(&self) -> Option<u64> {
        self.defective_frame.as_ref().or(self.last_frame.as_ref()).map(|frame| frame.header.file_number)
    }

    /// Returns where a further frame of file `file_number` would start, unless the last frame so far is defective.
    pub fn find_next_frame_position(&self, file_number: u64) -> Option<usize> {
        let last_frame = self.last_frame.as_ref().filter(|frame| frame.header.file_number == file_number);
        self.defective_frame.is_none().then(|| last_frame.map_or(0, Frame::get_end_position))
    }

    /// Returns whether the last frame so far is an end frame.
    pub fn has_end_frame(&self) -> bool {
        self.last_frame.as_ref().is_some_and(|frame| frame.header.is_end_frame())
    }

    /// Returns the files and ranges of their streams in which corruption would hide a frame after the last intact one.
    /// Without any frame, that is the start of file `first_file_number`.
    pub fn list_end_ranges(&self, first_file_number: u64) -> impl Iterator<Item = (u64, Range<usize>)> {
        let (file_number, position) = match &self.last_frame {
            Some(frame) if frame.header.is_end_frame() => (frame.header.file_number + 1, 0),
            Some(frame) => (frame.header.file_number, frame.get_end_position()),
            None => (first_file_number, 0),
        };
        let defective_range = self
            .defective_frame
            .iter()
            .map(|frame| (frame.header.file_number, frame.position..frame.get_end_position() + FRAME_HEADER_BYTES));
        defective_range.chain([(file_number, position..position + FRAME_HEADER_BYTES)])
    }

    /// Records that a file after the last frame is missing, which may have held further ones.
    pub fn record_missing_file(&mut self) {
        self.is_file_missing = true;
    }

    /// Returns the last write and the last frame. The manifest proves that `durable_sequence` was durable.
    pub fn finish(
        mut self,
        durable_sequence: WriteSequence,
        marker: Option<RestartMarker>,
    ) -> (WriteSequence, Option<WalTail>) {
        let was_flushed = |frame: &Frame| {
            marker.is_some_and(|marker| {
                // A rebuilt header has no boot ID.
                [marker.writer_boot_id, BootId(0)].contains(&frame.header.boot_id)
                    && marker.sequence == frame.header.last_sequence
            })
        };
        if let Some(frame) = self.defective_frame.take() {
            // The gap below makes every replica old, so the frame's intact records are kept whether or not it is torn.
            let precedes_gap = self.is_file_missing && frame.header.last_sequence >= durable_sequence;
            if was_flushed(&frame) || precedes_gap {
                self.accept_frame(Frame { may_be_torn: !was_flushed(&frame), ..frame });
            }
        }
        self.report_gap(durable_sequence);
        if self.is_file_missing {
            self.report_gap(WriteSequence(self.last_sequence.0 + 1));
        }
        let tail = self.last_frame.map(|frame| WalTail {
            file_number: frame.header.file_number,
            boot_id: frame.header.boot_id,
            range: frame.position..frame.get_end_position(),
            ends_file: frame.header.is_end_frame() || frame.get_records().len() as u64 != frame.header.records_length,
            stream: frame.file,
        });
        (self.last_sequence, tail)
    }
}
