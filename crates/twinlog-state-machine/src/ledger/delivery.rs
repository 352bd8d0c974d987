//! What the two ends of a channel send to each other.

use bytes::Bytes;
use twinlog_core::{DecodeError, Decoder, put_prefixed_bytes, put_varint};
use twinlog_proto::v1::CreditState;

use crate::{ChannelPosition, CreditRef, OutboxCredit};

pub(super) const MAX_DELIVERY_CREDIT_COUNT: usize = 256;
/// A delivery takes no further credit once it has this size.
pub(super) const MAX_DELIVERY_BYTES: usize = 128 << 10;
/// Precedes the predecessor of a delivery that relies on a tail. It is no kind of a predecessor.
const TAIL_PREFIX: u8 = 3;
/// Replaces that if the tail is in the rack of its survivor.
const LOCAL_TAIL_PREFIX: u8 = 4;

/// What the source knows about the credit before the first one of a delivery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Predecessor {
    /// If there is one, a leader of the destination up to `max_term` has acknowledged two copies of it. Its position
    /// would take a lookup.
    Unnamed { max_term: u64 },
    /// It has an acknowledgement of two copies.
    Acknowledged(ChannelPosition),
    /// It has an acknowledgement of one copy.
    Pending(ChannelPosition),
}

impl Predecessor {
    pub fn get_position(self) -> Option<ChannelPosition> {
        match self {
            Self::Unnamed { .. } => None,
            Self::Acknowledged(position) | Self::Pending(position) => Some(position),
        }
    }

    fn encode(self, output: &mut Vec<u8>) {
        output.push(match self {
            Self::Unnamed { .. } => 0,
            Self::Acknowledged(_) => 1,
            Self::Pending(_) => 2,
        });
        match self {
            Self::Unnamed { max_term } => put_varint(output, max_term),
            Self::Acknowledged(position) | Self::Pending(position) => position.encode(output),
        }
    }

    fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        match decoder.read_u8()? {
            0 => Ok(Self::Unnamed { max_term: decoder.read_varint()? }),
            1 => ChannelPosition::decode(decoder).map(Self::Acknowledged),
            2 => ChannelPosition::decode(decoder).map(Self::Pending),
            _ => Err(DecodeError("the kind of a delivery's predecessor is unknown")),
        }
    }
}

/// Consecutive credits of one channel.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub source_group: u32,
    pub source_generation: u64,
    /// Set if the second copy of a debit is only a tail (X20). It needs format version 6.
    pub relies_on_tail: bool,
    /// Set if that tail is in the rack of its survivor, so that the other rack lacks the debit (X21).
    pub relies_on_local_tail: bool,
    pub(super) predecessor: Predecessor,
    /// That of the debit of the first credit.
    pub(super) first_logical_time: u64,
    pub(super) last_logical_time: u64,
    /// At least 1.
    pub(super) credit_count: usize,
    pub(super) encoded_credits: Bytes,
}

impl Delivery {
    /// Appends a delivery of `credits`, which are not empty.
    pub(super) fn encode(
        output: &mut Vec<u8>,
        source_generation: u64,
        (relies_on_tail, is_tail_local): (bool, bool),
        predecessor: Predecessor,
        credits: &[&OutboxCredit],
    ) {
        put_varint(output, source_generation);
        output.extend(relies_on_tail.then_some(if is_tail_local { LOCAL_TAIL_PREFIX } else { TAIL_PREFIX }));
        predecessor.encode(output);
        put_varint(output, credits[0].logical_time);
        put_varint(output, credits[credits.len() - 1].logical_time.wrapping_sub(credits[0].logical_time));
        put_varint(output, credits.len() as u64);
        for credit in credits {
            credit.get_position().encode(output);
            put_prefixed_bytes(output, &credit.body);
        }
    }

    /// Reads a delivery from `decoder`, whose bytes are a part of `message`.
    pub fn decode(source_group: u32, decoder: &mut Decoder<'_>, message: &Bytes) -> Result<Self, DecodeError> {
        let source_generation = decoder.read_varint()?;
        let relies_on_local_tail = decoder.remaining.first() == Some(&LOCAL_TAIL_PREFIX);
        let relies_on_tail = relies_on_local_tail || decoder.remaining.first() == Some(&TAIL_PREFIX);
        decoder.remaining = &decoder.remaining[usize::from(relies_on_tail)..];
        let predecessor = Predecessor::decode(decoder)?;
        let first_logical_time = decoder.read_varint()?;
        let last_logical_time = first_logical_time.wrapping_add(decoder.read_varint()?);
        let credit_count = decoder.read_varint()? as usize;
        if !(1..=MAX_DELIVERY_CREDIT_COUNT).contains(&credit_count) {
            return Err(DecodeError("a delivery has no credit or too many"));
        }
        let start = decoder.remaining;
        (0..credit_count).try_for_each(|_| read_credit(decoder).map(drop))?;
        let encoded_credits = message.slice_ref(&start[..start.len() - decoder.remaining.len()]);
        Ok(Self {
            source_group,
            source_generation,
            relies_on_tail,
            relies_on_local_tail,
            predecessor,
            first_logical_time,
            last_logical_time,
            credit_count,
            encoded_credits,
        })
    }

    pub fn get_byte_count(&self) -> usize {
        size_of::<Self>() + self.encoded_credits.len()
    }

    /// Iterates over the key of each credit.
    pub fn iterate_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.iterate_credits().map(|(_, credit)| credit.key)
    }

    pub(super) fn iterate_credits(&self) -> impl Iterator<Item = (ChannelPosition, CreditRef<'_>)> {
        let mut decoder = Decoder::new(&self.encoded_credits);
        std::iter::from_fn(move || read_credit(&mut decoder).ok())
    }

    pub(super) fn get_first_position(&self) -> ChannelPosition {
        ChannelPosition::decode(&mut Decoder::new(&self.encoded_credits)).expect("a delivery has a credit")
    }
}

fn read_credit<'a>(decoder: &mut Decoder<'a>) -> Result<(ChannelPosition, CreditRef<'a>), DecodeError> {
    Ok((ChannelPosition::decode(decoder)?, CreditRef::parse(decoder.read_prefixed_bytes()?)?))
}

/// The final outcome of a credit that is not known to be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Rejection {
    /// Set if the credit may have been applied, because the record that would show it is lost.
    pub is_in_doubt: bool,
}

impl Rejection {
    pub const IN_DOUBT: Self = Self { is_in_doubt: true };
}

/// Returns the state that replies show for an acknowledged credit.
pub(super) fn get_credit_state(rejection: Option<Rejection>) -> CreditState {
    match rejection {
        None => CreditState::Applied,
        Some(Rejection::IN_DOUBT) => CreditState::Pending,
        Some(_) => CreditState::Rejected,
    }
}

/// The state of a channel at its destination after a [`Delivery`]. It stays true in `generation`, however late it arrives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    /// That of the delivery.
    pub(super) predecessor: Predecessor,
    pub first_sequence: u64,
    pub(super) credit_count: usize,
    pub(super) received: ChannelPosition,
    /// The credit before the delivery, if the destination has looked that up and all credits were new. It saves the source
    /// the lookup for the copies of its debits (X20), and needs format version 7.
    pub(super) previous_position: Option<ChannelPosition>,
    /// At least that of the entry which has logged `received`.
    pub(super) logical_time: u64,
    /// The rejections among the credits of the delivery, by ascending sequence.
    pub(super) rejections: Vec<(u64, Rejection)>,
    /// Set if that entry survives the loss of one disk.
    pub has_two_copies: bool,
    /// Set if the second copy of that entry is only a tail (X20).
    pub relies_on_tail: bool,
    /// False if `received` is none of the delivery's credits. An outdated leader must not send that.
    pub is_match: bool,
    /// Set if the leader was current at some time after the delivery had arrived.
    pub is_leader_confirmed: bool,
    /// That of the destination.
    pub generation: u64,
    pub term: u64,
}

impl Acknowledgement {
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(
            u8::from(self.has_two_copies)
                | u8::from(self.is_match) << 1
                | u8::from(self.is_leader_confirmed) << 2
                | u8::from(self.relies_on_tail) << 3
                | u8::from(self.previous_position.is_some()) << 4,
        );
        put_varint(output, self.generation);
        put_varint(output, self.term);
        self.predecessor.encode(output);
        put_varint(output, self.first_sequence);
        put_varint(output, self.credit_count as u64);
        self.received.encode(output);
        self.previous_position.iter().for_each(|position| position.encode(output));
        put_varint(output, self.logical_time);
        put_varint(output, self.rejections.len() as u64);
        for (sequence, rejection) in &self.rejections {
            put_varint(output, *sequence);
            output.push(rejection.is_in_doubt.into());
        }
    }

    pub fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let flags = decoder.read_u8()?;
        Ok(Self {
            has_two_copies: flags & 1 != 0,
            relies_on_tail: flags & 8 != 0,
            is_match: flags & 2 != 0,
            is_leader_confirmed: flags & 4 != 0,
            generation: decoder.read_varint()?,
            term: decoder.read_varint()?,
            predecessor: Predecessor::decode(decoder)?,
            first_sequence: decoder.read_varint()?,
            credit_count: decoder.read_varint()? as usize,
            received: ChannelPosition::decode(decoder)?,
            previous_position: (flags & 16 != 0).then(|| ChannelPosition::decode(decoder)).transpose()?,
            logical_time: decoder.read_varint()?,
            rejections: (0..decoder.read_varint()?)
                .map(|_| Ok((decoder.read_varint()?, Rejection { is_in_doubt: decoder.read_u8()? != 0 })))
                .collect::<Result<_, DecodeError>>()?,
        })
    }
}
