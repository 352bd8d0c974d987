//! Checksums and the encodings that all disk formats share.

use bytes::{BufMut, Bytes};
use serde::{Serialize, de::DeserializeOwned};
use twinlog_consensus::{Entry, EntryPayload, Epoch, LogIndex, Subterm, Term};

/// Bytes that do not follow their format. The text names the part that is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(pub(crate) &'static str);

/// Returns the CRC-32C of `bytes`.
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Appends `value` as LEB128.
#[inline]
pub(crate) fn put_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// A bounds-checked cursor. Fixed-width integers are little-endian.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Decoder<'a> {
    pub remaining: &'a [u8],
}

impl<'a> Decoder<'a> {
    const TRUNCATED: DecodeError = DecodeError("a field extends past the end of the data");

    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    #[inline(always)]
    pub fn read_bytes(&mut self, length: u64) -> Result<&'a [u8], DecodeError> {
        let length = usize::try_from(length).map_err(|_| Self::TRUNCATED)?;
        self.remaining.split_off(..length).ok_or(Self::TRUNCATED)
    }

    #[inline(always)]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], DecodeError> {
        let (array, remaining) = self.remaining.split_first_chunk().ok_or(Self::TRUNCATED)?;
        self.remaining = remaining;
        Ok(*array)
    }

    #[inline(always)]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline(always)]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        self.read_array().map(u64::from_le_bytes)
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError("a varint is longer than 10 bytes"))
    }
}

/// Appends `value` in the postcard encoding.
pub(crate) fn put_value(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, output).expect("the stored types have known lengths, and a Vec accepts every write");
}

/// Returns `value` in the postcard encoding.
pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    let mut output = Vec::new();
    put_value(&mut output, value);
    output.into_boxed_slice().into()
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes).map_err(|_| DecodeError("a serialized value is malformed"))
}

/// Appends `entry` in the encoding of the WAL, of segments and of transfers.
pub(crate) fn put_entry(output: &mut Vec<u8>, entry: &Entry) {
    put_varint(output, entry.index.0);
    put_varint(output, entry.epoch.term.0);
    put_varint(output, entry.epoch.subterm.0);
    let mut put_payload = |payload: &[u8], is_epoch_start: bool| {
        put_varint(output, (payload.len() as u64) << 1 | u64::from(is_epoch_start));
        output.put_slice(payload);
    };
    match &entry.payload {
        EntryPayload::Command(bytes) => put_payload(bytes, false),
        EntryPayload::EpochStart(start) => put_payload(&encode_value(start), true),
    }
}

/// Iterates over the entries that [`put_entry`] wrote to `bytes`. Their payloads share `bytes`.
pub(crate) fn decode_entries(bytes: &Bytes) -> impl Iterator<Item = Result<Entry, DecodeError>> {
    let read_entry = |decoder: &mut Decoder<'_>| {
        let index = LogIndex(decoder.read_varint()?);
        let epoch = Epoch { term: Term(decoder.read_varint()?), subterm: Subterm(decoder.read_varint()?) };
        let header = decoder.read_varint()?;
        let payload = decoder.read_bytes(header >> 1)?;
        let payload = match header & 1 {
            0 => EntryPayload::Command(bytes.slice_ref(payload)),
            _ => EntryPayload::EpochStart(decode_value(payload)?),
        };
        Ok(Entry { index, epoch, payload })
    };
    let mut decoder = Decoder::new(bytes);
    std::iter::from_fn(move || {
        (!decoder.remaining.is_empty()).then(|| read_entry(&mut decoder).inspect_err(|_| decoder.remaining = &[]))
    })
}
