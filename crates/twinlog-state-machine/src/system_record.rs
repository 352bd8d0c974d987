//! The keys and values of system records. `docs/internals/transfers.md` has the format.

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_core::{DecodeError, Decoder, put_varint};
use twinlog_proto::limits::REJECTED_CREDIT_PREFIX;
use twinlog_proto::v1::{self as api, system_record::Row};

use crate::CreditOrigin;
use crate::command::{iterate_headers, put_headers, read_group};
use crate::extension::convert_debit;

// The first byte of a [`RowKey`]. A system record without a key is a credit in the outbox.
/// The key of a client. It is stored without this byte.
const KIND_BALANCE: u8 = 0;
const KIND_SETTLED: u8 = 1;
const KIND_RECEIVED: u8 = 2;
const KIND_HOLD: u8 = 3;
const KIND_TIMER: u8 = 4;
const KIND_REJECTION: u8 = 5;
const KIND_DEBIT_COPY: u8 = 6;
const KIND_DECLINE: u8 = 7;

/// The flag of [`CreditRef::is_in_ledger`].
const CREDIT_IS_IN_LEDGER: u8 = 1;

/// The key of a balance or of a system record.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowKey(SmallVec<[u8; 32]>);

impl RowKey {
    fn new(kind: u8, parts: &[&[u8]]) -> Self {
        let mut bytes = SmallVec::new();
        bytes.push(kind);
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        Self(bytes)
    }

    pub fn for_balance(key: &[u8]) -> Self {
        Self::new(KIND_BALANCE, &[key])
    }

    /// The row has the last credit that has left the outbox for `destination_group`.
    pub fn for_settled_position(destination_group: u32) -> Self {
        Self::new(KIND_SETTLED, &[&destination_group.to_le_bytes()])
    }

    /// The row has the last credit from `source_group` that the group has applied or rejected.
    pub fn for_received_position(source_group: u32) -> Self {
        Self::new(KIND_RECEIVED, &[&source_group.to_le_bytes()])
    }

    pub fn for_hold(hold_id: &[u8]) -> Self {
        Self::new(KIND_HOLD, &[hold_id])
    }

    /// Returns the system keys that follow the `keys` of `request`.
    pub fn list_for_get(request: &api::GetRequest) -> Vec<Self> {
        let positions = request.source_groups.iter().copied().map(Self::for_received_position);
        let positions = positions.chain(request.destination_groups.iter().copied().map(Self::for_settled_position));
        request.hold_ids.iter().map(|hold_id| Self::for_hold(hold_id)).chain(positions).collect()
    }

    pub(crate) fn for_rejected_hold(origin: CreditOrigin) -> Self {
        Self::for_hold(format!("{REJECTED_CREDIT_PREFIX}{}/{}", origin.source_group, origin.sequence).as_bytes())
    }

    pub(crate) fn for_timer(delay_ms: u64, number: u64) -> Self {
        Self::new(KIND_TIMER, &[&delay_ms.to_le_bytes(), &number.to_le_bytes()])
    }

    /// The row exists at both ends of a channel if the credit was rejected. Unlike the hold, it is never deleted.
    pub(crate) fn for_rejection(origin: CreditOrigin, checksum: u32) -> Self {
        Self::new(
            KIND_REJECTION,
            &[&origin.source_group.to_le_bytes(), &origin.sequence.to_le_bytes(), &checksum.to_le_bytes()],
        )
    }

    pub(crate) fn append_suffix(&mut self, suffix: &[u8]) {
        self.0.extend_from_slice(suffix);
    }

    pub(crate) fn is_system(&self) -> bool {
        self.0[0] != KIND_BALANCE
    }

    /// Returns the key as a record stores it.
    pub fn get_record_key(&self) -> &[u8] {
        &self.0[usize::from(!self.is_system())..]
    }
}

pub(crate) fn is_channel_key(system_key: &[u8]) -> bool {
    matches!(system_key, [KIND_SETTLED | KIND_RECEIVED, ..])
}

pub(crate) fn get_hold_id(system_key: &[u8]) -> Option<&[u8]> {
    system_key.strip_prefix(&[KIND_HOLD])
}

/// An amount that is due to a key. Outbox records, deliveries and holds share its encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CreditRef<'a> {
    pub key: &'a [u8],
    /// Not negative.
    pub amount: i64,
    pub requires_existing: bool,
    /// That of the credit's [`api::AppendRequest`]. Needs version 6 unless it is 0.
    pub balance_limit: u64,
    /// In the encoding of [`crate::RecordRef::headers`].
    pub headers: &'a [u8],
    /// Set if the source has debited the credit within a ledger, so that its account must exist. In a hold, set if
    /// [`crate::Account::held`] includes it. Needs version 7.
    pub is_in_ledger: bool,
    /// The encoding of a [`crate::DebitRef`]. Needs version 7 unless it is empty.
    pub debit: &'a [u8],
}

impl<'a> CreditRef<'a> {
    /// Converts a validated `credit`, whose encoded debit is the first `debit_bytes` of `buffer`. Its headers replace the rest.
    pub(crate) fn from_request(credit: &'a api::Credit, buffer: &'a mut Vec<u8>, debit_bytes: usize) -> Self {
        buffer.truncate(debit_bytes);
        put_headers(buffer, &credit.headers);
        let (debit, headers) = buffer.split_at(debit_bytes);
        let (amount, requires_existing) = (credit.amount.cast_signed(), credit.require_existing);
        Self { key: &credit.key, amount, requires_existing, headers, debit, ..Self::default() }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.amount.cast_unsigned() << 1 | u64::from(self.requires_existing));
        if self.balance_limit != 0 {
            // An empty key announces the limit.
            output.push(0);
            put_varint(output, self.balance_limit);
        }
        let flags = u8::from(self.is_in_ledger) * CREDIT_IS_IN_LEDGER;
        if flags != 0 || !self.debit.is_empty() {
            // A limit of 0 announces these.
            output.extend_from_slice(&[0, 0, flags]);
            twinlog_core::put_prefixed_bytes(output, self.debit);
        }
        twinlog_core::put_prefixed_bytes(output, self.key);
        output.extend_from_slice(self.headers);
    }

    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let amount_and_flag = decoder.read_varint()?;
        let amount = (amount_and_flag >> 1).cast_signed();
        let mut credit = Self { amount, requires_existing: amount_and_flag & 1 != 0, ..Self::default() };
        loop {
            credit.key = decoder.read_prefixed_bytes()?;
            if !credit.key.is_empty() {
                return Ok(Self { headers: decoder.remaining, ..credit });
            }
            match decoder.read_varint()? {
                0 => {
                    credit.is_in_ledger = decoder.read_u8()? & CREDIT_IS_IN_LEDGER != 0;
                    credit.debit = decoder.read_prefixed_bytes()?;
                }
                balance_limit => credit.balance_limit = balance_limit,
            }
        }
    }
}

/// Names one credit of a channel. The default precedes the first credit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChannelPosition {
    pub sequence: u64,
    /// That of the source at the debit.
    pub generation: u64,
    /// That of the leader which logged the debit. Logs that share a position share all records before it.
    pub term: u64,
}

impl ChannelPosition {
    /// Stands for a position that corruption has destroyed.
    pub const LOST: Self = Self { sequence: u64::MAX, generation: 0, term: 0 };

    /// Distinguishes the credits that have had this sequence before and after a loss of entries.
    pub(crate) fn compute_checksum(self) -> u32 {
        twinlog_core::compute_checksum([self.generation, self.term].map(u64::to_le_bytes).as_flattened())
    }

    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        [self.sequence, self.generation, self.term].into_iter().for_each(|field| put_varint(output, field));
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        Ok(Self { sequence: decoder.read_varint()?, generation: decoder.read_varint()?, term: decoder.read_varint()? })
    }

    /// `group` is the other end of the channel.
    pub fn to_api_position(self, group: u32) -> api::ChannelPosition {
        api::ChannelPosition { group, sequence: self.sequence, generation: self.generation, term: self.term }
    }
}

/// A reserved amount, or a rejected credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldRef<'a> {
    /// 0 for a rejected credit, which does not expire.
    pub deadline_ms: u64,
    /// What a void applies.
    pub credit: CreditRef<'a>,
}

impl<'a> HoldRef<'a> {
    pub(crate) fn has_expired(&self, timestamp_ms: u64) -> bool {
        (1..=timestamp_ms).contains(&self.deadline_ms)
    }

    fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.deadline_ms);
        self.credit.encode(output);
    }

    fn decode(mut decoder: Decoder<'a>) -> Result<Self, DecodeError> {
        Ok(Self { deadline_ms: decoder.read_varint()?, credit: CreditRef::parse(decoder.remaining)? })
    }
}

/// Makes the leader check the hold whose record is at `hold_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimerRef<'a> {
    pub due_ms: u64,
    pub hold_offset: u64,
    pub hold_id: &'a [u8],
}

/// A parsed system record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemRecord<'a> {
    /// A debited credit for another group. Its offset is its sequence. In the log, its debit is [`crate::RecordRef::debit`].
    Outbox {
        destination_group: u32,
        generation: u64,
        term: u64,
        credit: CreditRef<'a>,
    },
    /// Removes the channel's credits from `first_sequence` up to `position` from the outbox.
    Settled {
        destination_group: u32,
        position: ChannelPosition,
        first_sequence: u64,
    },
    /// Repeats the [`Self::Outbox`] at `position` for a repair (X20). It is a tombstone, so it outlives no trim. Needs version 6.
    DebitCopy {
        destination_group: u32,
        position: ChannelPosition,
        /// The previous credit of the channel.
        predecessor: ChannelPosition,
        timestamp_ms: u64,
        logical_time: u64,
        credit: CreditRef<'a>,
    },
    Received {
        source_group: u32,
        position: ChannelPosition,
        /// Set after the loss of the position: the log may have later credits, with debits up to this logical time.
        in_doubt_until: Option<u64>,
    },
    Hold {
        id: &'a [u8],
        hold: HoldRef<'a>,
    },
    /// The tombstone of a hold.
    ClosedHold {
        id: &'a [u8],
        hold: HoldRef<'a>,
        has_expired: bool,
    },
    /// `timer` is `None` in a tombstone.
    Timer {
        delay_ms: u64,
        number: u64,
        timer: Option<TimerRef<'a>>,
    },
    /// `checksum` is that of the credit's position, or 0 in the log that has the debit.
    Rejection {
        origin: CreditOrigin,
        checksum: u32,
        /// Set if the credit may have been applied.
        is_in_doubt: bool,
    },
    /// A transfer that was declined. It is a tombstone, so it outlives no trim. Needs version 7.
    Decline {
        /// An encoded [`api::Payment`] without its `reference`.
        payment: &'a [u8],
    },
}

impl<'a> SystemRecord<'a> {
    pub fn parse(key: &'a [u8], value: &'a [u8], is_tombstone: bool) -> Result<Self, DecodeError> {
        let (mut key, mut value) = (Decoder::new(key), Decoder::new(value));
        if key.remaining.is_empty() {
            let (destination_group, generation, term) = read_outbox_prefix(&mut value)?;
            return Ok(Self::Outbox {
                destination_group,
                generation,
                term,
                credit: CreditRef::parse(value.remaining)?,
            });
        }
        Ok(match key.read_u8()? {
            KIND_SETTLED => {
                let position = ChannelPosition::decode(&mut value)?;
                let first_sequence = position.sequence.wrapping_sub(value.read_varint()?);
                Self::Settled { destination_group: key.read_u32()?, position, first_sequence }
            }
            KIND_DEBIT_COPY => Self::DebitCopy {
                destination_group: read_group(&mut value)?,
                position: ChannelPosition::decode(&mut value)?,
                predecessor: ChannelPosition::decode(&mut value)?,
                timestamp_ms: value.read_varint()?,
                logical_time: value.read_varint()?,
                credit: CreditRef::parse(value.remaining)?,
            },
            KIND_RECEIVED => Self::Received {
                source_group: key.read_u32()?,
                position: ChannelPosition::decode(&mut value)?,
                in_doubt_until: (!value.remaining.is_empty()).then(|| value.read_varint()).transpose()?,
            },
            KIND_HOLD if is_tombstone => {
                let has_expired = value.read_u8()? != 0;
                Self::ClosedHold { id: key.remaining, hold: HoldRef::decode(value)?, has_expired }
            }
            KIND_HOLD => Self::Hold { id: key.remaining, hold: HoldRef::decode(value)? },
            KIND_TIMER => {
                let mut timer = None;
                if !is_tombstone {
                    let (due_ms, hold_offset) = (value.read_varint()?, value.read_varint()?);
                    timer = Some(TimerRef { due_ms, hold_offset, hold_id: value.remaining });
                }
                Self::Timer { delay_ms: key.read_u64()?, number: key.read_u64()?, timer }
            }
            KIND_REJECTION => Self::Rejection {
                origin: CreditOrigin { source_group: key.read_u32()?, sequence: key.read_u64()? },
                checksum: key.read_u32()?,
                is_in_doubt: !value.remaining.is_empty(),
            },
            KIND_DECLINE => Self::Decline { payment: value.remaining },
            _ => return Err(DecodeError("the kind of a system record is unknown")),
        })
    }

    /// Returns `None` for a record without a key.
    pub(crate) fn get_key(&self) -> Option<RowKey> {
        Some(match *self {
            Self::Outbox { .. } => return None,
            Self::Settled { destination_group, .. } => RowKey::for_settled_position(destination_group),
            Self::DebitCopy { .. } => RowKey::new(KIND_DEBIT_COPY, &[]),
            Self::Decline { .. } => RowKey::new(KIND_DECLINE, &[]),
            Self::Received { source_group, .. } => RowKey::for_received_position(source_group),
            Self::Hold { id, .. } | Self::ClosedHold { id, .. } => RowKey::for_hold(id),
            Self::Timer { delay_ms, number, .. } => RowKey::for_timer(delay_ms, number),
            Self::Rejection { origin, checksum, .. } => RowKey::for_rejection(origin, checksum),
        })
    }

    pub(crate) fn is_tombstone(&self) -> bool {
        matches!(
            self,
            Self::ClosedHold { .. } | Self::DebitCopy { .. } | Self::Decline { .. } | Self::Timer { timer: None, .. }
        )
    }

    pub(crate) fn encode_value(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Outbox { destination_group, generation, term, credit } => {
                put_varint(output, destination_group.into());
                put_varint(output, generation);
                put_varint(output, term);
                credit.encode(output);
            }
            Self::Settled { position, first_sequence, .. } => {
                position.encode(output);
                put_varint(output, position.sequence.wrapping_sub(first_sequence));
            }
            Self::DebitCopy { destination_group, position, predecessor, timestamp_ms, logical_time, credit } => {
                put_varint(output, destination_group.into());
                [position, predecessor].into_iter().for_each(|position| position.encode(output));
                [timestamp_ms, logical_time].into_iter().for_each(|time| put_varint(output, time));
                credit.encode(output);
            }
            Self::Received { position, in_doubt_until, .. } => {
                position.encode(output);
                in_doubt_until.into_iter().for_each(|logical_time| put_varint(output, logical_time));
            }
            Self::Hold { hold, .. } => hold.encode(output),
            Self::ClosedHold { hold, has_expired, .. } => {
                output.push(has_expired.into());
                hold.encode(output);
            }
            Self::Timer { timer: Some(timer), .. } => {
                put_varint(output, timer.due_ms);
                put_varint(output, timer.hold_offset);
                output.extend_from_slice(timer.hold_id);
            }
            Self::Timer { timer: None, .. } => {}
            Self::Decline { payment } => output.extend_from_slice(payment),
            Self::Rejection { is_in_doubt, .. } => output.extend(is_in_doubt.then_some(1)),
        }
    }

    /// Returns what clients see of the record at `offset`, which was parsed from `key` and `value`.
    pub(crate) fn to_api_row(self, offset: u64, key: &Bytes, value: &Bytes) -> Option<Row> {
        let convert_hold = |id, HoldRef { deadline_ms, credit }| api::Hold {
            id: key.slice_ref(id),
            key: value.slice_ref(credit.key),
            amount: credit.amount.cast_unsigned(),
            deadline_ms,
            headers: convert_headers(credit.headers, value),
            debit: convert_debit(credit.debit, value),
        };
        let convert_outbox = |group, ChannelPosition { sequence, generation, term }, credit: CreditRef<'_>| {
            let debit = convert_debit(credit.debit, value);
            let credit = api::Credit {
                group: Some(group),
                key: value.slice_ref(credit.key),
                amount: credit.amount.cast_unsigned(),
                require_existing: credit.requires_existing,
                headers: convert_headers(credit.headers, value),
            };
            api::OutboxCredit { sequence, credit: Some(credit), generation, term, debit }
        };
        Some(match self {
            Self::Outbox { destination_group, generation, term, credit } => {
                let position = ChannelPosition { sequence: offset, generation, term };
                Row::Outbox(convert_outbox(destination_group, position, credit))
            }
            Self::DebitCopy { destination_group, position, predecessor, timestamp_ms, logical_time, credit } => {
                Row::DebitCopy(api::DebitCopy {
                    outbox: Some(convert_outbox(destination_group, position, credit)),
                    predecessor: Some(predecessor.to_api_position(destination_group)),
                    timestamp: timestamp_ms,
                    logical_time,
                })
            }
            Self::Received { source_group, position, .. } => Row::Received(position.to_api_position(source_group)),
            Self::Settled { destination_group, position, first_sequence } => Row::Settled(api::Settlement {
                position: Some(position.to_api_position(destination_group)),
                first_sequence,
            }),
            Self::Hold { id, hold } => Row::Hold(convert_hold(id, hold)),
            Self::ClosedHold { id, hold, has_expired: false } => Row::ClosedHold(convert_hold(id, hold)),
            Self::ClosedHold { id, hold, has_expired: true } => Row::ExpiredHold(convert_hold(id, hold)),
            Self::Timer { .. } | Self::Rejection { .. } | Self::Decline { .. } => return None,
        })
    }
}

/// Reads the destination, the generation and the term that precede the credit in the value of an outbox record.
pub(crate) fn read_outbox_prefix(value: &mut Decoder<'_>) -> Result<(u32, u64, u64), DecodeError> {
    Ok((read_group(value)?, value.read_varint()?, value.read_varint()?))
}

/// Converts `headers`, which are a part of `buffer`.
pub(crate) fn convert_headers(headers: &[u8], buffer: &Bytes) -> Vec<api::Header> {
    let convert_header =
        |(key, value)| api::Header { key: String::from_utf8_lossy(key).into_owned(), value: buffer.slice_ref(value) };
    iterate_headers(headers).map(convert_header).collect()
}
