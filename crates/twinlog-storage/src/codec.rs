//! The encodings that all disk formats share.

use bytes::{BufMut, Bytes};
use serde::{Serialize, de::DeserializeOwned};
use twinlog_consensus::{Entry, EntryPayload, Epoch, LogIndex, Subterm, Term};
pub use twinlog_core::{DecodeError, compute_checksum};
pub(crate) use twinlog_core::{Decoder, put_varint};

/// Returns a checksum of `bytes` that matches only for the same `seed` and `position`.
pub(crate) fn compute_bound_checksum(bytes: &[u8], seed: u64, position: u64) -> u32 {
    compute_checksum(bytes) ^ xxhash_rust::xxh3::xxh3_64([seed, position].map(u64::to_le_bytes).as_flattened()) as u32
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
    read_value(&mut Decoder::new(bytes))
}

/// Reads one value in the postcard encoding, which further bytes follow.
pub(crate) fn read_value<T: DeserializeOwned>(decoder: &mut Decoder<'_>) -> Result<T, DecodeError> {
    let (value, remaining) =
        postcard::take_from_bytes(decoder.remaining).map_err(|_| DecodeError("a serialized value is malformed"))?;
    decoder.remaining = remaining;
    Ok(value)
}

/// Appends `entry` in the encoding of the WAL, of segments and of state syncs.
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

/// Returns the approximate encoded size of an entry's payload.
pub(crate) fn get_payload_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Command(bytes) => bytes.len(),
        EntryPayload::EpochStart(start) => size_of_val(&**start),
    }
}
