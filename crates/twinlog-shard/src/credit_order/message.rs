//! The messages of a barrier. They need format version 7, and `docs/internals/transfers.md` has their encoding.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use twinlog_consensus::{GroupId, LogIndex, NodeId};
use twinlog_core::{DecodeError, compute_checksum};

/// The first byte of an [`Envelope`]. In a message with credits, that byte is a format version.
const ENVELOPE_MARKER: u8 = 0x87;

/// A random number that names one attempt to pass the barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RoundId(pub u64);

/// The answer to a `Prepare`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct NodeStatus {
    pub round_id: RoundId,
    /// That of the latest `Prepare`.
    pub poll_number: u32,
    /// The entries up to the sender's exposed debits that the other rack lacks. At 0, the followers have marked what they hold.
    pub missing_entry_count: u64,
    /// Set while a follower with space is receiving such entries. On a narrow link, their count can stay the same for long.
    pub is_copying: bool,
    /// Repeats a `Request`.
    pub is_waiting: bool,
}

/// A message between a coordinator and a node of its rack. It may be lost, repeated or late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum RackMessage {
    /// The sender has exposed credits, and reaches the other rack.
    Request,
    Prepare {
        round_id: RoundId,
        poll_number: u32,
    },
    Status(NodeStatus),
    Confirm(RoundId),
    /// `is_unchanged` if the sender has exposed nothing, and lost no stream, since its followers marked what they hold.
    Confirmation {
        round_id: RoundId,
        is_unchanged: bool,
    },
    Release(RoundId),
}

/// An item on the replication connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// The follower has staged a snapshot up to `last_index`, and holds it.
    SnapshotHeld {
        group_id: GroupId,
        last_index: LogIndex,
    },
    /// What the recipient now holds from the sender belongs to this round.
    Mark(RoundId),
    Marked(RoundId),
    /// Each node passes this on to its peers once, so it reaches a whole rack even if the other is lost meanwhile.
    Released(RoundId),
    /// The group has no exposed credit any more, so its follower may apply all that it holds.
    Apply {
        group_id: GroupId,
    },
}

/// A [`RackMessage`] in the form that travels like credits.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub cluster_id: u64,
    pub sender: NodeId,
    pub message: RackMessage,
}

impl Envelope {
    pub fn is_envelope(bytes: &[u8]) -> bool {
        bytes.first() == Some(&ENVELOPE_MARKER)
    }

    pub fn encode(&self) -> Bytes {
        let mut output = postcard::to_io(self, vec![ENVELOPE_MARKER]).expect("a vector accepts any message");
        output.put_u32_le(compute_checksum(&output));
        output.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_last_chunk() {
            Some((body @ [ENVELOPE_MARKER, fields @ ..], checksum))
                if compute_checksum(body).to_le_bytes() == *checksum =>
            {
                postcard::from_bytes(fields).map_err(|_| DecodeError("a barrier message is malformed"))
            }
            _ => Err(DecodeError("the checksum of a barrier message does not match")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn envelope_has_a_fixed_encoding_and_a_checksum() {
        let message = RackMessage::Status(NodeStatus {
            round_id: RoundId(9),
            poll_number: 4,
            missing_entry_count: 300,
            is_copying: false,
            is_waiting: true,
        });
        let envelope = Envelope { cluster_id: 5, sender: NodeId(6), message };
        let mut bytes = envelope.encode().to_vec();
        assert_eq!(hex::encode(&bytes[..bytes.len() - 4]), "870506020904ac020001");
        assert_eq!(Envelope::decode(&bytes), Ok(envelope));
        bytes[4] ^= 1;
        assert!(Envelope::decode(&bytes).is_err() && Envelope::decode(&bytes[..3]).is_err());
    }
}
