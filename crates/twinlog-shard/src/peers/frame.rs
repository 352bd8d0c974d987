//! The frames of the replication kind.
//!
//! A frame is the postcard encoding of any number of [`Item`]s, then a [`LinkReport`], then the checksum of both.
//! A frame without items is a heartbeat. Each frame names its format version, so a link changes the version from one
//! frame to the next.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use twinlog_consensus::{
    Entry, EntryPayload, Epoch, Generation, GroupId, LogPosition, Message, MessageBody, TailReply, TailReplyBody,
    TailRequest, TailRequestBody,
};
use twinlog_proto::format::ClusterVersion;
use twinlog_state_machine::Command;
use twinlog_storage::{LostEntries, compute_checksum};

use super::frame_error::FrameError;
use super::report::{LinkReport, read_version_number, split_off_tail};
use crate::credit_order::PeerMessage;

/// A message about one group, in its sent form. The order of the variants and of their fields is the encoding, so a
/// new variant goes at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Item {
    Consensus {
        group_id: GroupId,
        message: Message,
    },
    /// No supported release sends it. It keeps the indexes of the later variants.
    UnusedRemovalQuery {
        group_id: GroupId,
    },
    /// The sender leads the group in `generation` and `epoch`, with two copies on other nodes than the recipient.
    RemovalApproval {
        group_id: GroupId,
        generation: Generation,
        epoch: Epoch,
    },
    /// The sender's replica cannot read some records from `first_offset` on, or is intact again.
    DamageReport {
        group_id: GroupId,
        first_offset: Option<u64>,
    },
    /// From version 4: the sender has orphaned files, and no replica of the group.
    LossQuery {
        group_id: GroupId,
    },
    /// From version 4: the sender leads the group, and knows of no damage other than `lost_entries`.
    LossAnswer {
        group_id: GroupId,
        is_paired: bool,
        lost_entries: Option<LostEntries>,
    },
    /// The sender has a replica that the placement no longer names. Its entry at `commit_position` has committed, or may have.
    RemovalQueryWithPosition {
        group_id: GroupId,
        commit_position: LogPosition,
    },
    /// From version 4: a `RemovalApproval` of a leader whose log lacks that entry.
    QuarantineApproval {
        group_id: GroupId,
        generation: Generation,
        epoch: Epoch,
    },
    /// From version 5: a message to the holder of a tail.
    TailRequest {
        group_id: GroupId,
        request: TailRequest,
    },
    /// From version 5: a message from the holder of a tail.
    TailReply {
        group_id: GroupId,
        reply: TailReply,
    },
    /// From version 7: an append that the recipient holds until the barrier (X23).
    HeldAppend {
        group_id: GroupId,
        message: Message,
    },
    /// From version 7.
    CreditOrder(PeerMessage),
    /// From version 7: measures the delay of the rack link during a catch-up. The times are those of monotonic clocks.
    DelayProbe {
        sent_at_ns: u64,
    },
    DelayEcho {
        sent_at_ns: u64,
        received_at_ns: u64,
    },
}

impl Item {
    fn get_entries(&self) -> &[Entry] {
        match self {
            Self::Consensus { message: Message { body: MessageBody::Append(append), .. }, .. }
            | Self::HeldAppend { message: Message { body: MessageBody::Append(append), .. }, .. } => &append.entries,
            Self::TailRequest { request: TailRequest { body: TailRequestBody::Append(append), .. }, .. } => {
                &append.entries
            }
            Self::TailReply { reply: TailReply { body: TailReplyBody::Closed(closed), .. }, .. } => &closed.entries,
            _ => &[],
        }
    }
}

/// A received frame whose checksum matches.
pub(crate) struct Frame<'a> {
    pub version: ClusterVersion,
    pub report: LinkReport,
    /// The encoded items that [`Self::decode_item`] has not returned yet.
    pub items: &'a [u8],
}

/// Appends `item` to the frame in `buffer`.
pub(crate) fn encode_item(buffer: &mut Vec<u8>, item: &Item) {
    postcard::to_io(item, buffer).expect("a vector accepts any item");
}

/// Completes the frame whose items are in `buffer`.
pub(crate) fn finish_frame(buffer: &mut Vec<u8>, version: ClusterVersion, report: &LinkReport) {
    report.encode(version, buffer);
    buffer.put_u32_le(compute_frame_checksum(buffer));
}

/// The checksum depends on the version, so that release 0.1, which reads no version, refuses a newer frame as a whole.
fn compute_frame_checksum(body: &[u8]) -> u32 {
    compute_checksum(body) ^ (read_version_number(body) - 1)
}

impl<'a> Frame<'a> {
    /// Verifies the checksum of the frame in `bytes`, and decodes its report.
    pub fn open(mut bytes: &'a [u8]) -> Result<Self, FrameError> {
        let actual = split_off_tail(&mut bytes, size_of::<u32>())?.get_u32_le();
        let expected = compute_frame_checksum(bytes);
        if actual != expected {
            return Err(FrameError::ChecksumMismatch { expected, actual });
        }
        let version = read_version_number(bytes).try_into()?;
        let report = LinkReport::decode(&mut bytes)?;
        Ok(Self { version, report, items: bytes })
    }

    /// Removes the first item. Its commands are verified, so storage accepts whatever consensus accepts.
    pub fn decode_item(&mut self) -> Result<Item, FrameError> {
        let (item, remaining): (Item, _) = postcard::take_from_bytes(self.items)?;
        for entry in item.get_entries() {
            if let EntryPayload::Command(command) = &entry.payload {
                Command::verify(command)?;
            }
        }
        self.items = remaining;
        Ok(item)
    }
}

/// Decodes a whole frame of the replication kind, and returns the number of its items.
pub fn verify_frame(bytes: &[u8]) -> Result<usize, FrameError> {
    let mut frame = Frame::open(bytes)?;
    let mut item_count = 0;
    while !frame.items.is_empty() {
        frame.decode_item()?;
        item_count += 1;
    }
    Ok(item_count)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;
    use twinlog_proto::format::UnsupportedFormatVersion;

    use proptest::prelude::*;
    use twinlog_consensus::{Append, Entry, LogIndex, LogPosition, Subterm, Term};

    use super::*;

    const TRIM_COMMAND: &str = "c2cd59c70409";
    const SAMPLE_ITEMS: &str = "00030102000000000007010100000006c2cd59c7040901ac0202ad02040506";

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

    fn create_sample_items() -> [Item; 3] {
        let epoch = Epoch { term: Term(5), subterm: Subterm(6) };
        [
            create_append_item(hex::decode(TRIM_COMMAND).unwrap().into()),
            Item::UnusedRemovalQuery { group_id: GroupId(300) },
            Item::RemovalApproval { group_id: GroupId(301), generation: Generation(4), epoch },
        ]
    }

    fn create_sample_report() -> LinkReport {
        LinkReport {
            flushed_bytes: 1 << 40,
            metadata_version: 5,
            silence: Duration::from_millis(12),
            flush_duration: Duration::from_millis(34),
            is_disk_full: true,
            is_stopped: true,
            ..LinkReport::default()
        }
    }

    fn create_frame(items: &[Item], version: ClusterVersion) -> Vec<u8> {
        let mut frame = Vec::new();
        items.iter().for_each(|item| encode_item(&mut frame, item));
        finish_frame(&mut frame, version, &create_sample_report());
        frame
    }

    fn assert_golden_frame(version: ClusterVersion, expected_tail: &str) {
        let bytes = create_frame(&create_sample_items(), version);
        assert_eq!(hex::encode(&bytes), format!("{SAMPLE_ITEMS}{expected_tail}"));
        let mut frame = Frame::open(&bytes).unwrap();
        assert_eq!((frame.version, frame.report), (version, create_sample_report()));
        for expected_item in create_sample_items() {
            assert_eq!(frame.decode_item().unwrap(), expected_item);
        }
        assert!(frame.items.is_empty());
    }

    #[test]
    fn version_6_has_its_golden_bytes() {
        assert_golden_frame(ClusterVersion::V6, "0000000000000001000005000000000000000c0000002200000055f596624c");
    }

    #[test]
    fn unknown_version_is_refused() {
        let mut frame = create_frame(&[], ClusterVersion::NEWEST);
        frame.truncate(frame.len() - 4);
        *frame.last_mut().unwrap() = 0x80;
        frame.put_u32_le(compute_frame_checksum(&frame));
        assert!(matches!(verify_frame(&frame), Err(FrameError::UnsupportedVersion(UnsupportedFormatVersion(9)))));
    }

    #[test]
    fn every_flipped_bit_is_detected() {
        for version in ClusterVersion::ALL {
            let frame = create_frame(&create_sample_items(), version);
            for bit_index in 0..frame.len() * 8 {
                let mut damaged_frame = frame.clone();
                damaged_frame[bit_index / 8] ^= 1 << (bit_index % 8);
                assert!(matches!(verify_frame(&damaged_frame), Err(FrameError::ChecksumMismatch { .. })));
            }
        }
    }

    #[test]
    fn malformed_command_is_refused_before_consensus_sees_it() {
        let frame = create_frame(&[create_append_item(b"not a command".as_slice().into())], ClusterVersion::NEWEST);
        assert!(matches!(verify_frame(&frame), Err(FrameError::MalformedCommand(_))));
    }

    proptest! {
        #[test]
        fn arbitrary_items_decode_to_fewer_items_than_bytes(
            mut frame in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..200),
        ) {
            let item_length = frame.len();
            finish_frame(&mut frame, ClusterVersion::NEWEST, &LinkReport::default());
            prop_assert!(verify_frame(&frame).unwrap_or(0) <= item_length / 2);
        }
    }
}
