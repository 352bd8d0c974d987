//! The frames of the replication lane.
//!
//! A frame is the postcard encoding of any number of [`Item`]s, then a fixed-size [`LinkReport`], then the CRC of
//! both. A frame without items is a heartbeat.

use std::time::Duration;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use twinlog_consensus::{EntryPayload, Epoch, Generation, GroupId, Message, MessageBody};
use twinlog_storage::{Command, DecodeError, compute_checksum};

const REPORT_BYTES: usize = 25;
const CHECKSUM_BYTES: usize = 4;

const FLAG_DISK_FULL: u8 = 1;
const FLAG_STOPPING: u8 = 2;
const FLAG_STOPPED: u8 = 4;

/// A message about one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Item {
    Consensus {
        group_id: GroupId,
        message: Message,
    },
    /// The sender has a replica that the placement no longer names.
    RemovalQuery {
        group_id: GroupId,
    },
    /// The sender leads the group in `generation` and `epoch`, with two copies on other nodes than the recipient.
    RemovalApproval {
        group_id: GroupId,
        generation: Generation,
        epoch: Epoch,
    },
}

/// The state of the sending node, which every frame carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LinkReport {
    /// The item bytes received on this connection whose writes the sender has flushed.
    pub flushed_bytes: u64,
    pub metadata_version: u64,
    /// The time since the sender received a frame from the recipient.
    pub silence: Duration,
    /// The time that the sender's current flush has taken so far.
    pub flush_duration: Duration,
    pub is_disk_full: bool,
    /// The sender hands over its leaderships, and accepts none.
    pub is_stopping: bool,
    /// The sender is about to exit.
    pub is_stopped: bool,
}

/// A frame that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("the frame has {length} bytes, expected at least {}", REPORT_BYTES + CHECKSUM_BYTES)]
    TooShort { length: usize },
    #[error("the frame's checksum is {actual:#010x}, expected {expected:#010x}")]
    ChecksumMismatch { expected: u32, actual: u32 },
    #[error("an item of the frame is malformed: {0}")]
    MalformedItem(#[from] postcard::Error),
    #[error("an entry of the frame is malformed: {0}")]
    MalformedCommand(#[from] DecodeError),
}

/// Appends `item` to the frame in `buffer`.
pub(crate) fn encode_item(buffer: &mut Vec<u8>, item: &Item) {
    postcard::to_io(item, buffer).expect("a vector accepts any item");
}

/// Completes the frame whose items are in `buffer`.
pub(crate) fn finish_frame(buffer: &mut Vec<u8>, report: LinkReport) {
    let to_milliseconds = |duration: Duration| u32::try_from(duration.as_millis()).unwrap_or(u32::MAX);
    buffer.put_u64_le(report.flushed_bytes);
    buffer.put_u64_le(report.metadata_version);
    buffer.put_u32_le(to_milliseconds(report.silence));
    buffer.put_u32_le(to_milliseconds(report.flush_duration));
    buffer.put_u8(
        u8::from(report.is_disk_full) * FLAG_DISK_FULL
            + u8::from(report.is_stopping) * FLAG_STOPPING
            + u8::from(report.is_stopped) * FLAG_STOPPED,
    );
    buffer.put_u32_le(compute_checksum(buffer));
}

/// Verifies the checksum of `frame`, and returns its report and its encoded items.
pub(crate) fn open_frame(frame: &[u8]) -> Result<(LinkReport, &[u8]), FrameError> {
    let item_length =
        frame.len().checked_sub(REPORT_BYTES + CHECKSUM_BYTES).ok_or(FrameError::TooShort { length: frame.len() })?;
    let (body, mut checksum) = frame.split_at(item_length + REPORT_BYTES);
    let (expected, actual) = (compute_checksum(body), checksum.get_u32_le());
    if actual != expected {
        return Err(FrameError::ChecksumMismatch { expected, actual });
    }
    let (items, mut fields) = body.split_at(item_length);
    let report = LinkReport {
        flushed_bytes: fields.get_u64_le(),
        metadata_version: fields.get_u64_le(),
        silence: Duration::from_millis(fields.get_u32_le().into()),
        flush_duration: Duration::from_millis(fields.get_u32_le().into()),
        is_disk_full: fields[0] & FLAG_DISK_FULL != 0,
        is_stopping: fields[0] & FLAG_STOPPING != 0,
        is_stopped: fields[0] & FLAG_STOPPED != 0,
    };
    Ok((report, items))
}

/// Removes the first item from `items`. Its commands are verified, so storage accepts whatever consensus accepts.
pub(crate) fn decode_item(items: &mut &[u8]) -> Result<Item, FrameError> {
    let (item, remaining) = postcard::take_from_bytes(items)?;
    if let Item::Consensus { message: Message { body: MessageBody::Append(append), .. }, .. } = &item {
        for entry in &append.entries {
            if let EntryPayload::Command(command) = &entry.payload {
                Command::verify(command)?;
            }
        }
    }
    *items = remaining;
    Ok(item)
}

/// Decodes a whole frame of the replication lane, and returns the number of its items. The fuzzer calls this.
pub fn verify_frame(frame: &[u8]) -> Result<usize, FrameError> {
    let (_, mut items) = open_frame(frame)?;
    let mut item_count = 0;
    while !items.is_empty() {
        decode_item(&mut items)?;
        item_count += 1;
    }
    Ok(item_count)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twinlog_consensus::{Append, Entry, LogIndex, LogPosition, Term};
    use twinlog_storage::CommandEncoder;

    use super::*;

    fn create_append_item(command: bytes::Bytes) -> Item {
        let entry = Entry { index: LogIndex(1), epoch: Epoch::default(), payload: EntryPayload::Command(command) };
        let append = Append {
            previous: LogPosition::default(),
            commit_index: LogIndex(0),
            read_round: 7,
            entries: [entry].into(),
        };
        let message = Message { generation: Generation(1), term: Term(2), body: MessageBody::Append(append) };
        Item::Consensus { group_id: GroupId(3), message }
    }

    fn create_frame(item: &Item, report: LinkReport) -> Vec<u8> {
        let mut frame = Vec::new();
        encode_item(&mut frame, item);
        finish_frame(&mut frame, report);
        frame
    }

    #[test]
    fn frame_keeps_its_item_and_report() {
        let expected_item = create_append_item(CommandEncoder::default().encode_trim(9));
        let expected_report = LinkReport {
            flushed_bytes: 1 << 40,
            metadata_version: 5,
            silence: Duration::from_millis(12),
            flush_duration: Duration::from_millis(34),
            is_disk_full: true,
            is_stopping: false,
            is_stopped: true,
        };
        let frame = create_frame(&expected_item, expected_report);
        let (report, mut items) = open_frame(&frame).unwrap();
        assert_eq!((report, decode_item(&mut items).unwrap(), items.len()), (expected_report, expected_item, 0));
    }

    #[test]
    fn every_flipped_bit_is_detected() {
        let frame = create_frame(&create_append_item(CommandEncoder::default().encode_trim(9)), LinkReport::default());
        for bit_index in 0..frame.len() * 8 {
            let mut damaged_frame = frame.clone();
            damaged_frame[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(matches!(verify_frame(&damaged_frame), Err(FrameError::ChecksumMismatch { .. })));
        }
    }

    #[test]
    fn malformed_command_is_refused_before_consensus_sees_it() {
        let frame = create_frame(&create_append_item(b"not a command".as_slice().into()), LinkReport::default());
        assert!(matches!(verify_frame(&frame), Err(FrameError::MalformedCommand(_))));
    }

    proptest! {
        #[test]
        fn arbitrary_items_decode_to_fewer_items_than_bytes(
            mut frame in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..200),
        ) {
            let item_length = frame.len();
            finish_frame(&mut frame, LinkReport::default());
            prop_assert!(verify_frame(&frame).unwrap_or(0) <= item_length / 2);
        }
    }
}
