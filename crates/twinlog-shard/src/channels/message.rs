//! The messages in which nodes exchange credits and their acknowledgements. `docs/internals/transfers.md` has the format.

use bytes::{BufMut, Bytes};
use twinlog_consensus::{GroupId, NodeId};
use twinlog_core::{DecodeError, Decoder, StoredVersion, compute_checksum, put_varint};
use twinlog_state_machine::{Acknowledgement, Delivery, DeliveryPriority};

const KIND_DELIVERY: u8 = 0;
const KIND_ACKNOWLEDGEMENT: u8 = 1;
const KIND_REJECTION: u8 = 2;
/// These need format version 6.
const KIND_PROBE: u8 = 3;
const KIND_PROBE_PASSED: u8 = 4;
/// These need format version 7.
const KIND_NORMAL_PRIORITY_DELIVERY: u8 = 5;
const KIND_LOW_PRIORITY_DELIVERY: u8 = 6;
const KIND_NORMAL_PRIORITY_PROBE: u8 = 7;

/// Names one attempt of a delivery. Its reply repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AttemptTag {
    pub number: u64,
    pub source_group: GroupId,
    pub destination_group: GroupId,
    /// The kind of a delivery or a probe has it. A reply decodes with a high one.
    pub priority: DeliveryPriority,
}

/// The receiver of the reply to a delivery or a probe.
pub(crate) type ReplyAddress = (NodeId, AttemptTag);

impl AttemptTag {
    fn start_item(self, kind: u8, output: &mut Vec<u8>) {
        output.push(kind);
        for field in [self.number, self.source_group.0.into(), self.destination_group.0.into()] {
            put_varint(output, field);
        }
    }

    /// Appends the item with an encoded [`Delivery`].
    pub fn encode_delivery(self, delivery: &[u8], output: &mut Vec<u8>) {
        let kind = match self.priority {
            DeliveryPriority::Low => KIND_LOW_PRIORITY_DELIVERY,
            DeliveryPriority::Normal => KIND_NORMAL_PRIORITY_DELIVERY,
            DeliveryPriority::High => KIND_DELIVERY,
        };
        self.start_item(kind, output);
        output.extend_from_slice(delivery);
    }

    pub fn encode_probe(self, output: &mut Vec<u8>) {
        let is_urgent = self.priority == DeliveryPriority::High;
        self.start_item(if is_urgent { KIND_PROBE } else { KIND_NORMAL_PRIORITY_PROBE }, output);
    }
}

/// The answer to a delivery or a probe.
#[derive(Debug)]
pub(crate) enum DeliveryReply {
    Acknowledgement(Acknowledgement),
    /// Both racks have the destination's committed records before `safe_time`, which is `u64::MAX` if it is paired.
    ProbePassed {
        safe_time: u64,
    },
    /// The node cannot log entries of the destination now, or the destination has failed a probe.
    Rejection {
        leader_hint: Option<NodeId>,
    },
}

impl DeliveryReply {
    pub fn encode(&self, tag: AttemptTag, output: &mut Vec<u8>) {
        match self {
            Self::Acknowledgement(acknowledgement) => {
                tag.start_item(KIND_ACKNOWLEDGEMENT, output);
                acknowledgement.encode(output);
            }
            Self::ProbePassed { safe_time } => {
                tag.start_item(KIND_PROBE_PASSED, output);
                put_varint(output, safe_time.wrapping_add(1));
            }
            Self::Rejection { leader_hint } => {
                tag.start_item(KIND_REJECTION, output);
                put_varint(output, leader_hint.map_or(0, |node_id| u64::from(node_id.0) + 1));
            }
        }
    }
}

/// A decoded message.
#[derive(Debug)]
pub(crate) struct ChannelMessage {
    pub cluster_id: u64,
    pub sender: NodeId,
    pub deliveries: Vec<(AttemptTag, Delivery)>,
    pub probes: Vec<AttemptTag>,
    pub replies: Vec<(AttemptTag, DeliveryReply)>,
}

impl ChannelMessage {
    /// Returns the message with the encoded `items`.
    pub fn encode(cluster_id: u64, sender: NodeId, items: &[u8]) -> Bytes {
        let mut output = Vec::with_capacity(items.len() + 17);
        output.push(StoredVersion::V5.get_number() as u8);
        output.put_u64_le(cluster_id);
        output.put_u32_le(sender.0);
        output.extend_from_slice(items);
        output.put_u32_le(compute_checksum(&output));
        output.into()
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(DecodeError("a channel message has no checksum"))?;
        if compute_checksum(body) != u32::from_le_bytes(*checksum) {
            return Err(DecodeError("the checksum of a channel message does not match"));
        }
        let mut decoder = Decoder::new(body);
        if u32::from(decoder.read_u8()?) != StoredVersion::V5.get_number() {
            return Err(DecodeError("the format version of a channel message is not supported"));
        }
        let (cluster_id, sender) = (decoder.read_u64()?, NodeId(decoder.read_u32()?));
        let mut message = Self { cluster_id, sender, deliveries: Vec::new(), probes: Vec::new(), replies: Vec::new() };
        while !decoder.remaining.is_empty() {
            let (kind, number) = (decoder.read_u8()?, decoder.read_varint()?);
            let (source_group, destination_group) = (GroupId(read_id(&mut decoder)?), GroupId(read_id(&mut decoder)?));
            let priority = match kind {
                KIND_LOW_PRIORITY_DELIVERY => DeliveryPriority::Low,
                KIND_NORMAL_PRIORITY_DELIVERY | KIND_NORMAL_PRIORITY_PROBE => DeliveryPriority::Normal,
                _ => DeliveryPriority::High,
            };
            let tag = AttemptTag { number, source_group, destination_group, priority };
            match kind {
                KIND_DELIVERY | KIND_NORMAL_PRIORITY_DELIVERY | KIND_LOW_PRIORITY_DELIVERY => {
                    message.deliveries.push((tag, Delivery::decode(source_group.0, &mut decoder, bytes)?));
                }
                KIND_ACKNOWLEDGEMENT => {
                    message.replies.push((tag, DeliveryReply::Acknowledgement(Acknowledgement::decode(&mut decoder)?)));
                }
                KIND_PROBE | KIND_NORMAL_PRIORITY_PROBE => message.probes.push(tag),
                KIND_PROBE_PASSED => {
                    let safe_time = decoder.read_varint()?.wrapping_sub(1);
                    message.replies.push((tag, DeliveryReply::ProbePassed { safe_time }));
                }
                KIND_REJECTION => {
                    let leader_hint = read_id(&mut decoder)?.checked_sub(1).map(NodeId);
                    message.replies.push((tag, DeliveryReply::Rejection { leader_hint }));
                }
                _ => return Err(DecodeError("the kind of an item of a channel message is unknown")),
            }
        }
        Ok(message)
    }
}

fn read_id(decoder: &mut Decoder<'_>) -> Result<u32, DecodeError> {
    u32::try_from(decoder.read_varint()?).map_err(|_| DecodeError("an ID in a channel message exceeds 32 bits"))
}

/// Decodes the message that has the encoded `items` and a valid checksum. For fuzzing.
pub fn verify_channel_items(items: &[u8]) -> Result<(), DecodeError> {
    ChannelMessage::decode(&ChannelMessage::encode(0, NodeId(0), items)).map(drop)
}
