//! The commands of a group's state machine: the bytes of `EntryPayload::Command`. `docs/internals/storage.md` has the format.

mod encoder;
mod records;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use prost::Message;
use twinlog_consensus::{Entry, EntryPayload, LogIndex};
use twinlog_core::{DecodeError, Decoder, StoredVersion, compute_checksum};
use twinlog_proto::v1::RestoreState;

pub use self::encoder::CommandEncoder;
pub(crate) use self::encoder::{encode_standalone_append, put_standalone_append};
use self::records::SharedFields;
pub use self::records::{CreditOrigin, LoggedChange, RecordRef, Records};
pub(crate) use self::records::{iterate_headers, put_headers, read_group};
use crate::cursors::read_cursor_name;
use crate::{ClockReading, Cursor, DebitRef, Fingerprint, Ledgers, TimeMarkCommand};

// The kinds of version 1. Version 2 still writes the last two.
const KIND_APPEND: u8 = 1;
const KIND_TAGGED_APPEND: u8 = 2;
const KIND_REFUSAL: u8 = 3;
const KIND_TRIM: u8 = 4;
const KIND_EXPIRE_PRODUCERS: u8 = 5;
// The kinds of version 2.
const KIND_EXPIRE_IDEMPOTENCY_KEYS: u8 = 6;
const KIND_TIME_MARK: u8 = 7;
// The kinds of version 5.
const KIND_RENEWAL: u8 = 8;
const KIND_FORGET_PRODUCERS: u8 = 9;
const KIND_SEAL: u8 = 10;
const KIND_RECOVERY_MARK: u8 = 11;
const KIND_SET_CURSOR: u8 = 20;
const KIND_RESTORE_PHASE: u8 = 30;
const KIND_RESTORE_BASE: u8 = 31;
// The kinds of version 6.
const KIND_GENERATION_FENCE: u8 = 12;
const KIND_ACCEPT_LOSS: u8 = 21;
// The kinds of version 7.
const KIND_SET_LEDGERS: u8 = 13;
/// An append whose records can refer to its header. The kind of a request and a [`DebitRef`] follow.
const KIND_SHARING_APPEND: u8 = 14;
/// An append or a refusal, whose low seven bits are the flags below.
const KIND_REQUEST: u8 = 0x80;
const REQUEST_IS_REFUSAL: u8 = 1;
const REQUEST_HAS_PRODUCER: u8 = 2;
const REQUEST_HAS_IDEMPOTENCY_KEY: u8 = 4;
/// Version 5.
const REQUEST_HAS_TIMED_PRODUCER: u8 = REQUEST_HAS_PRODUCER | REQUEST_HAS_IDEMPOTENCY_KEY;
const REQUEST_HAS_WRITER: u8 = 8;
/// Version 5.
const REQUEST_HAS_LOGICAL_LEAD: u8 = 16;
/// Version 5.
const REQUEST_HAS_SYSTEM_RECORDS: u8 = 32;
/// Version 7. The header ends with a [`ResultKind`].
const REQUEST_HAS_RESULT_KIND: u8 = 64;

/// Identifies a producer by the hash of its `producer_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProducerId(pub u128);

impl ProducerId {
    /// Returns the XXH3-128 hash of `producer_id`.
    pub fn from_name(producer_id: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(producer_id.as_bytes()))
    }

    /// Returns the ID that expires together with this producer if it has logged no sequence above `last_sequence`.
    /// The key index keeps only the presence of an expired ID, so the sequence is part of this one.
    pub fn derive_end_marker(self, last_sequence: u64) -> Self {
        // No `producer_id` starts with 0xff, which is not UTF-8.
        let input = [&[0xff][..], &self.0.to_le_bytes(), &last_sequence.to_le_bytes()].concat();
        Self(xxhash_rust::xxh3::xxh3_128(&input))
    }
}

/// Names one request of a producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerTag {
    pub producer_id: ProducerId,
    pub sequence: u64,
    /// The results up to this sequence are dropped.
    pub confirmed_sequence: u64,
}

/// What makes the repeats of a request recognizable (R16).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestId<'a> {
    Producer(ProducerTag),
    /// Needs version 2.
    IdempotencyKey(&'a [u8]),
}

/// The part of a command that answers the repeats of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResultRef<'a> {
    pub request_id: RequestId<'a>,
    /// Set exactly in version 2.
    pub fingerprint: Option<Fingerprint>,
    /// The balances of an append, or the cause of a refusal.
    pub outcome: &'a [u8],
}

/// What the result of an append means. All but the default need version 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ResultKind {
    #[default]
    Outcome = 0,
    /// The outcome is the cause of a refusal, and the only record is a [`crate::SystemRecord::Decline`].
    Decline = 1,
    /// A restore has kept an expired idempotency key as the reference of the append. It answers no repeat.
    ExpiredKey = 2,
}

/// The fields that appends and refusals share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandHeader<'a> {
    pub format_version: StoredVersion,
    /// Unix time on the leader.
    pub timestamp_ms: u64,
    pub result: Option<ResultRef<'a>>,
    /// Without `result`, it has no meaning.
    pub result_kind: ResultKind,
    /// The name in the client's certificate. Version 1 has none.
    pub writer: &'a [u8],
    /// Set if the producer's request has a `first_attempt_ms` of at most [`crate::MAX_ATTEMPT_LEAD_MS`] after
    /// `timestamp_ms`. Needs version 5.
    pub is_producer_timed: bool,
    /// How far the logical time of an append exceeds `timestamp_ms`. Needs version 5 unless it is 0.
    pub logical_lead_ms: u64,
    /// Set if the append has had a system record, so that applying another one need not parse its records.
    pub has_system_records: bool,
    /// If set beside an idempotency key, the records of an append refer to that key, to this payer and to the debit that
    /// consists of both and the timestamp, instead of repeating them. It can be empty. Needs version 7.
    pub payer: Option<&'a [u8]>,
}

impl<'a> CommandHeader<'a> {
    /// Creates a header without a result or a writer.
    pub fn new(format_version: impl Into<StoredVersion>, timestamp_ms: u64) -> Self {
        Self {
            format_version: format_version.into(),
            timestamp_ms,
            result: None,
            result_kind: ResultKind::Outcome,
            writer: &[],
            is_producer_timed: false,
            logical_lead_ms: 0,
            has_system_records: false,
            payer: None,
        }
    }

    /// Returns the time that orders the append in a snapshot of all groups.
    #[inline]
    pub fn get_logical_time(&self) -> u64 {
        self.timestamp_ms.saturating_add(self.logical_lead_ms)
    }

    /// Returns this header with a logical time of at least `logical_time`.
    #[inline]
    pub fn with_min_logical_time(self, logical_time: u64) -> Self {
        Self { logical_lead_ms: self.logical_lead_ms.max(logical_time.saturating_sub(self.timestamp_ms)), ..self }
    }

    /// Returns the tag of a producer's request.
    #[inline]
    pub fn get_producer(&self) -> Option<ProducerTag> {
        match self.result?.request_id {
            RequestId::Producer(tag) => Some(tag),
            RequestId::IdempotencyKey(_) => None,
        }
    }

    /// Returns the idempotency key that the command binds.
    #[inline]
    pub fn get_idempotency_key(&self) -> Option<&'a [u8]> {
        self.get_reference().filter(|_| self.result_kind != ResultKind::ExpiredKey)
    }

    /// Returns the fields to which the records of an append refer.
    #[inline]
    pub(crate) fn get_shared_debit(&self) -> Option<DebitRef<'a>> {
        Some(DebitRef { timestamp_ms: self.timestamp_ms, payer: self.payer?, reference: self.get_reference()? })
    }

    /// Returns the idempotency key of the request, even if it has expired before a restore.
    #[inline]
    pub fn get_reference(&self) -> Option<&'a [u8]> {
        match self.result?.request_id {
            RequestId::Producer(_) => None,
            RequestId::IdempotencyKey(key) => Some(key),
        }
    }
}

/// A parsed command that borrows from its encoding.
#[derive(Clone, Copy, Debug)]
pub enum Command<'a> {
    Append {
        header: CommandHeader<'a>,
        records: Records<'a>,
    },
    /// A refusal that is the permanent outcome of a request. It takes no offset.
    Refusal {
        header: CommandHeader<'a>,
    },
    /// Binds an idempotency key again to the outcome that the entry at `outcome_index` has logged. It takes no offset.
    Renewal {
        header: CommandHeader<'a>,
        outcome_index: LogIndex,
        /// `None` if that outcome is a refusal.
        first_offset: Option<u64>,
    },
    Trim {
        before_offset: u64,
    },
    ExpireProducers(ProducerIds<'a>),
    /// Drops producers whose requests were all timed, without a row in the key index.
    ForgetProducers(ProducerIds<'a>),
    /// Forgets the idempotency keys of the entries below `before_index`.
    ExpireIdempotencyKeys {
        before_index: LogIndex,
    },
    TimeMark(TimeMarkCommand),
    /// Starts a phase of a restore from a backup.
    RestorePhase(RestoreState),
    /// A part of the encoded state of a backup's base. The last one installs that state.
    RestoreBase {
        part: &'a [u8],
        is_last: bool,
    },
    /// Stores a named cursor. `None` deletes it.
    SetCursor {
        name: &'a str,
        cursor: Option<Cursor>,
    },
    /// Replaces what the group knows about its forced recoveries.
    RecoveryMark(twinlog_proto::v1::RecoveryMark),
    /// Raises the sum of the generations that a leader's metadata must have before it may change a channel.
    GenerationFence {
        min_generation_sum: u64,
    },
    /// Lets scans omit the keys whose latest records were lost at these offsets.
    AcceptLoss {
        start_offset: u64,
        end_offset: u64,
        /// False withdraws an earlier acceptance.
        is_accepted: bool,
    },
    /// Replaces the declared ledgers.
    SetLedgers(EncodedLedgers<'a>),
    /// Raises the logical time of the group.
    Seal {
        logical_time: u64,
    },
}

impl<'a> Command<'a> {
    /// Checks the checksum and the structure of `bytes`, and parses them.
    #[inline(always)]
    pub fn verify(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        if decoder.read_u32()? != compute_checksum(decoder.remaining) {
            return Err(DecodeError("the checksum of a command does not match"));
        }
        let command = Self::parse(bytes)?;
        if let Self::Append { records, .. } = command {
            records.verify()?;
        }
        Ok(command)
    }

    /// Parses the header of `bytes`, which come from a [`CommandEncoder`] or from storage.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        decoder.read_u32()?;
        let mut shared = SharedFields::default();
        let (format_version, flags) = match decoder.read_u8()? {
            kind @ KIND_REQUEST.. => (StoredVersion::V2, kind),
            KIND_SHARING_APPEND => {
                let flags = decoder.read_u8()?;
                if flags & (REQUEST_IS_REFUSAL | REQUEST_HAS_TIMED_PRODUCER) != REQUEST_HAS_IDEMPOTENCY_KEY {
                    return Err(DecodeError("a command with a debit is no append with an idempotency key"));
                }
                shared = SharedFields::parse(decoder.read_prefixed_bytes()?)?;
                (StoredVersion::V2, flags)
            }
            KIND_APPEND => (StoredVersion::V1, 0),
            KIND_TAGGED_APPEND => (StoredVersion::V1, REQUEST_HAS_PRODUCER),
            KIND_REFUSAL => (StoredVersion::V1, REQUEST_HAS_PRODUCER | REQUEST_IS_REFUSAL),
            kind => return Self::parse_maintenance_command(kind, decoder),
        };
        let header = read_header(&mut decoder, format_version, flags, shared.debit)?;
        if flags & REQUEST_IS_REFUSAL != 0 {
            return Ok(Self::Refusal { header });
        }
        Ok(Self::Append { header, records: Records::parse(decoder, format_version, shared)? })
    }

    fn parse_maintenance_command(kind: u8, mut decoder: Decoder<'a>) -> Result<Self, DecodeError> {
        match kind {
            KIND_TRIM => Ok(Self::Trim { before_offset: decoder.read_varint()? }),
            KIND_EXPIRE_PRODUCERS => ProducerIds::parse(decoder.remaining).map(Self::ExpireProducers),
            KIND_FORGET_PRODUCERS => ProducerIds::parse(decoder.remaining).map(Self::ForgetProducers),
            KIND_EXPIRE_IDEMPOTENCY_KEYS => {
                Ok(Self::ExpireIdempotencyKeys { before_index: LogIndex(decoder.read_varint()?) })
            }
            KIND_TIME_MARK => Ok(Self::TimeMark(TimeMarkCommand {
                timestamp_ms: decoder.read_varint()?,
                elapsed_ms: decoder.read_varint()?,
                confirmed_unix_ms: decoder.read_varint()?.checked_sub(1),
                clock_reading: (!decoder.remaining.is_empty())
                    .then(|| ClockReading::decode(&mut decoder))
                    .transpose()?,
            })),
            KIND_RENEWAL => Ok(Self::Renewal {
                header: read_header(&mut decoder, StoredVersion::V2, REQUEST_HAS_IDEMPOTENCY_KEY, None)?,
                outcome_index: LogIndex(decoder.read_varint()?),
                first_offset: decoder.read_varint()?.checked_sub(1),
            }),
            KIND_SET_CURSOR => Ok(Self::SetCursor {
                name: read_cursor_name(&mut decoder)?,
                cursor: (!decoder.remaining.is_empty()).then(|| Cursor::decode(&mut decoder)).transpose()?,
            }),
            KIND_RECOVERY_MARK => crate::recovery_mark::read_recovery_mark(&mut decoder).map(Self::RecoveryMark),
            KIND_GENERATION_FENCE => Ok(Self::GenerationFence { min_generation_sum: decoder.read_varint()? }),
            KIND_ACCEPT_LOSS => Ok(Self::AcceptLoss {
                start_offset: decoder.read_varint()?,
                end_offset: decoder.read_varint()?,
                is_accepted: decoder.read_u8()? != 0,
            }),
            KIND_RESTORE_PHASE => decode_restore_state(decoder.remaining).map(Self::RestorePhase),
            KIND_RESTORE_BASE => Ok(Self::RestoreBase { is_last: decoder.read_u8()? != 0, part: decoder.remaining }),
            KIND_SET_LEDGERS => EncodedLedgers::parse(decoder.remaining).map(Self::SetLedgers),
            KIND_SEAL => Ok(Self::Seal { logical_time: decoder.read_varint()? }),
            _ => Err(DecodeError("the kind of a command is unknown")),
        }
    }

    /// Returns the header of an append, a refusal or a renewal.
    #[inline(always)]
    pub fn get_header(&self) -> Option<&CommandHeader<'a>> {
        match self {
            Self::Append { header, .. } | Self::Refusal { header } | Self::Renewal { header, .. } => Some(header),
            _ => None,
        }
    }
}

#[inline(always)]
fn read_header<'a>(
    decoder: &mut Decoder<'a>,
    format_version: StoredVersion,
    flags: u8,
    debit: Option<DebitRef<'a>>,
) -> Result<CommandHeader<'a>, DecodeError> {
    let timestamp_ms = if let Some(debit) = debit { debit.timestamp_ms } else { decoder.read_varint()? };
    let mut header =
        CommandHeader { payer: debit.map(|debit| debit.payer), ..CommandHeader::new(format_version, timestamp_ms) };
    let id_flags = flags & (REQUEST_HAS_PRODUCER | REQUEST_HAS_IDEMPOTENCY_KEY);
    header.is_producer_timed = id_flags == REQUEST_HAS_TIMED_PRODUCER;
    let request_id = match id_flags {
        0 => None,
        REQUEST_HAS_IDEMPOTENCY_KEY => Some(RequestId::IdempotencyKey(match debit {
            Some(debit) => debit.reference,
            None => decoder.read_prefixed_bytes()?,
        })),
        _ => Some(RequestId::Producer(ProducerTag {
            producer_id: ProducerId(u128::from_le_bytes(decoder.read_array()?)),
            sequence: decoder.read_varint()?,
            confirmed_sequence: decoder.read_varint()?,
        })),
    };
    if let Some(request_id) = request_id {
        let fingerprint = match format_version {
            StoredVersion::V1 => None,
            _ => Some(Fingerprint::from_bits(decoder.read_u64()?)),
        };
        header.result = Some(ResultRef { request_id, fingerprint, outcome: decoder.read_prefixed_bytes()? });
    }
    if flags & REQUEST_HAS_WRITER != 0 {
        header.writer = decoder.read_prefixed_bytes()?;
    }
    if flags & REQUEST_HAS_LOGICAL_LEAD != 0 {
        header.logical_lead_ms = decoder.read_varint()?;
    }
    if flags & REQUEST_HAS_RESULT_KIND != 0 {
        header.result_kind = match decoder.read_u8()? {
            1 => ResultKind::Decline,
            2 => ResultKind::ExpiredKey,
            _ => return Err(DecodeError("the kind of a result is unknown")),
        };
    }
    header.has_system_records = flags & REQUEST_HAS_SYSTEM_RECORDS != 0;
    Ok(header)
}

#[cold]
pub(crate) fn decode_restore_state(bytes: &[u8]) -> Result<RestoreState, DecodeError> {
    RestoreState::decode(bytes).map_err(|_| DecodeError("the state of a restore is malformed"))
}

/// The verified encoding of [`Ledgers`].
#[derive(Clone, Copy, Debug)]
pub struct EncodedLedgers<'a>(&'a [u8]);

impl<'a> EncodedLedgers<'a> {
    #[cold]
    fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        Ledgers::decode(&mut Decoder::new(bytes)).map(|_| Self(bytes))
    }

    pub fn decode(self) -> Ledgers {
        Ledgers::decode(&mut Decoder::new(self.0)).expect("the ledgers have been parsed")
    }
}

/// The producers that one command expires.
#[derive(Clone, Copy, Debug)]
pub struct ProducerIds<'a>(&'a [[u8; 16]]);

impl<'a> ProducerIds<'a> {
    fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        match bytes.as_chunks() {
            (producer_ids, []) => Ok(Self(producer_ids)),
            _ => Err(DecodeError("a producer ID is incomplete")),
        }
    }
}

impl Iterator for ProducerIds<'_> {
    type Item = ProducerId;

    fn next(&mut self) -> Option<ProducerId> {
        self.0.split_off_first().map(|bytes| ProducerId(u128::from_le_bytes(*bytes)))
    }
}

/// Returns the encoded command of an entry, or `None` for the start of an epoch.
#[inline(always)]
pub fn get_command_bytes(entry: &Entry) -> Option<&Bytes> {
    match &entry.payload {
        EntryPayload::Command(bytes) => Some(bytes),
        EntryPayload::EpochStart(_) => None,
    }
}

/// Returns the command of an entry that [`crate::verify_entry`] has accepted, or `None` for the start of an epoch.
#[inline(always)]
pub fn get_command(entry: &Entry) -> Option<Command<'_>> {
    Command::parse(get_command_bytes(entry)?).ok()
}
