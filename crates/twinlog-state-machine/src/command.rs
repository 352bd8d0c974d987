//! The commands of a group's state machine: the bytes of `EntryPayload::Command`.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use twinlog_codec::{ByteArena, DecodeError, Decoder, compute_checksum, put_varint};

const CHECKSUM_BYTES: usize = 4;
const KIND_APPEND: u8 = 1;
const KIND_TAGGED_APPEND: u8 = 2;
const KIND_REFUSAL: u8 = 3;
const KIND_TRIM: u8 = 4;
const KIND_EXPIRE_PRODUCERS: u8 = 5;

const RECORD_IS_TOMBSTONE: u64 = 1;
/// The record follows a gap in the offsets, which only the compaction of trimmed records creates.
const RECORD_HAS_GAP: u64 = 2;
const RECORD_FLAG_BITS: u32 = 2;

/// Identifies a producer by the hash of its `producer_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProducerId(pub u128);

impl ProducerId {
    /// Returns the XXH3-128 hash of `producer_id`.
    pub fn from_name(producer_id: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(producer_id.as_bytes()))
    }
}

/// Ties a command to one request of a producer (R16).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerTag<'a> {
    pub producer_id: ProducerId,
    pub sequence: u64,
    /// The results up to this sequence are dropped.
    pub confirmed_sequence: u64,
    /// Opaque bytes that are stored with the result, such as balances or the cause of a refusal.
    pub outcome: &'a [u8],
}

/// The contents of one record. An empty key means that the record has no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordRef<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub is_tombstone: bool,
}

/// A parsed command that borrows from its encoding. Timestamps are Unix time on the leader.
#[derive(Clone, Copy, Debug)]
pub enum Command<'a> {
    Append {
        timestamp_ms: u64,
        producer: Option<ProducerTag<'a>>,
        records: Records<'a>,
    },
    /// A refusal that is the permanent outcome of a producer's request.
    Refusal {
        timestamp_ms: u64,
        producer: ProducerTag<'a>,
    },
    Trim {
        before_offset: u64,
    },
    ExpireProducers(ProducerIds<'a>),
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
        if let Self::Append { mut records, .. } = command {
            let end_offset = records.end_offset;
            while !records.decoder.remaining.is_empty() {
                if records.read_record()?.0 >= end_offset {
                    return Err(DecodeError("a record lies beyond the end offset of its command"));
                }
            }
        }
        Ok(command)
    }

    /// Parses the header of `bytes`, which come from a [`CommandEncoder`] or from storage.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        decoder.read_u32()?;
        match decoder.read_u8()? {
            kind @ (KIND_APPEND | KIND_TAGGED_APPEND) => {
                let timestamp_ms = decoder.read_varint()?;
                let producer = if kind == KIND_TAGGED_APPEND { Some(read_producer_tag(&mut decoder)?) } else { None };
                let next_offset = decoder.read_varint()?;
                let end_offset = next_offset
                    .checked_add(decoder.read_varint()?)
                    .ok_or(DecodeError("the end offset of a command overflows"))?;
                Ok(Self::Append { timestamp_ms, producer, records: Records { decoder, next_offset, end_offset } })
            }
            KIND_REFUSAL => {
                Ok(Self::Refusal { timestamp_ms: decoder.read_varint()?, producer: read_producer_tag(&mut decoder)? })
            }
            KIND_TRIM => Ok(Self::Trim { before_offset: decoder.read_varint()? }),
            KIND_EXPIRE_PRODUCERS => match decoder.remaining.as_chunks() {
                (producer_ids, []) => Ok(Self::ExpireProducers(ProducerIds(producer_ids))),
                _ => Err(DecodeError("a producer ID is incomplete")),
            },
            _ => Err(DecodeError("the kind of a command is unknown")),
        }
    }
}

#[inline(always)]
fn read_producer_tag<'a>(decoder: &mut Decoder<'a>) -> Result<ProducerTag<'a>, DecodeError> {
    let producer_id = ProducerId(u128::from_le_bytes(decoder.read_array()?));
    let sequence = decoder.read_varint()?;
    let confirmed_sequence = decoder.read_varint()?;
    let outcome_length = decoder.read_varint()?;
    Ok(ProducerTag { producer_id, sequence, confirmed_sequence, outcome: decoder.read_bytes(outcome_length)? })
}

/// Iterates over the offsets and records of an append.
#[derive(Clone, Copy, Debug)]
pub struct Records<'a> {
    decoder: Decoder<'a>,
    next_offset: u64,
    end_offset: u64,
}

impl<'a> Records<'a> {
    /// Returns the offsets that the records not yet iterated take.
    pub fn get_offsets(&self) -> std::ops::Range<u64> {
        self.next_offset..self.end_offset
    }

    #[inline(always)]
    fn read_record(&mut self) -> Result<(u64, RecordRef<'a>), DecodeError> {
        let header = self.decoder.read_varint()?;
        let gap = if header & RECORD_HAS_GAP == 0 { 0 } else { self.decoder.read_varint()? };
        let value_length = self.decoder.read_varint()?;
        let key = self.decoder.read_bytes(header >> RECORD_FLAG_BITS)?;
        let value = self.decoder.read_bytes(value_length)?;
        let offset = self.next_offset.saturating_add(gap);
        self.next_offset = offset.saturating_add(1);
        Ok((offset, RecordRef { key, value, is_tombstone: header & RECORD_IS_TOMBSTONE != 0 }))
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = (u64, RecordRef<'a>);

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().ok()
    }
}

/// The producers that one command expires.
#[derive(Clone, Copy, Debug)]
pub struct ProducerIds<'a>(&'a [[u8; 16]]);

impl Iterator for ProducerIds<'_> {
    type Item = ProducerId;

    fn next(&mut self) -> Option<ProducerId> {
        self.0.split_off_first().map(|bytes| ProducerId(u128::from_le_bytes(*bytes)))
    }
}

/// Encodes commands into shared chunks, so that most commands need no allocation.
#[derive(Debug, Default)]
pub struct CommandEncoder {
    scratch: Vec<u8>,
    arena: ByteArena,
}

impl CommandEncoder {
    /// Encodes an append whose records take consecutive offsets from `first_offset`.
    pub fn encode_append<'a>(
        &mut self,
        timestamp_ms: u64,
        first_offset: u64,
        producer: Option<ProducerTag<'_>>,
        records: impl ExactSizeIterator<Item = RecordRef<'a>>,
    ) -> Bytes {
        let offsets = first_offset..first_offset + records.len() as u64;
        self.encode_sparse_append(timestamp_ms, offsets.clone(), producer, offsets.zip(records))
    }

    /// Encodes an append that takes `offsets` but stores only `records`, in ascending order.
    pub(crate) fn encode_sparse_append<'a>(
        &mut self,
        timestamp_ms: u64,
        offsets: std::ops::Range<u64>,
        producer: Option<ProducerTag<'_>>,
        records: impl Iterator<Item = (u64, RecordRef<'a>)>,
    ) -> Bytes {
        self.start_command(if producer.is_some() { KIND_TAGGED_APPEND } else { KIND_APPEND });
        put_varint(&mut self.scratch, timestamp_ms);
        if let Some(producer) = producer {
            self.put_producer_tag(producer);
        }
        put_varint(&mut self.scratch, offsets.start);
        put_varint(&mut self.scratch, offsets.end - offsets.start);
        let mut next_offset = offsets.start;
        for (offset, record) in records {
            let gap = offset - next_offset;
            let flags = u64::from(record.is_tombstone) * RECORD_IS_TOMBSTONE + u64::from(gap > 0) * RECORD_HAS_GAP;
            put_varint(&mut self.scratch, (record.key.len() as u64) << RECORD_FLAG_BITS | flags);
            if gap > 0 {
                put_varint(&mut self.scratch, gap);
            }
            put_varint(&mut self.scratch, record.value.len() as u64);
            self.scratch.put_slice(record.key);
            self.scratch.put_slice(record.value);
            next_offset = offset + 1;
        }
        self.finish_command()
    }

    /// Encodes a refusal, whose cause is the tag's `outcome`.
    pub fn encode_refusal(&mut self, timestamp_ms: u64, producer: ProducerTag<'_>) -> Bytes {
        self.start_command(KIND_REFUSAL);
        put_varint(&mut self.scratch, timestamp_ms);
        self.put_producer_tag(producer);
        self.finish_command()
    }

    /// Encodes a trim of the history below `before_offset`.
    pub fn encode_trim(&mut self, before_offset: u64) -> Bytes {
        self.start_command(KIND_TRIM);
        put_varint(&mut self.scratch, before_offset);
        self.finish_command()
    }

    /// Encodes the permanent expiry of `producer_ids`.
    pub fn encode_producer_expiry(&mut self, producer_ids: &[ProducerId]) -> Bytes {
        self.start_command(KIND_EXPIRE_PRODUCERS);
        for producer_id in producer_ids {
            self.scratch.put_u128_le(producer_id.0);
        }
        self.finish_command()
    }

    fn start_command(&mut self, kind: u8) {
        self.scratch.clear();
        self.scratch.put_slice(&[0; CHECKSUM_BYTES]);
        self.scratch.put_u8(kind);
    }

    fn put_producer_tag(&mut self, producer: ProducerTag<'_>) {
        self.scratch.put_u128_le(producer.producer_id.0);
        put_varint(&mut self.scratch, producer.sequence);
        put_varint(&mut self.scratch, producer.confirmed_sequence);
        put_varint(&mut self.scratch, producer.outcome.len() as u64);
        self.scratch.put_slice(producer.outcome);
    }

    fn finish_command(&mut self) -> Bytes {
        let (checksum, body) = self.scratch.split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&compute_checksum(body).to_le_bytes());
        self.arena.copy_bytes(&self.scratch)
    }
}
