//! The stored form of registers and of the metadata head.
//!
//! A value is a layout version (1 byte), a random nonce (16 bytes), the postcard encoding of the
//! contents, and the little-endian XXH3-64 checksum of all that. The nonce keeps the bytes, and
//! with them an object store's ETag, from ever repeating.
//!
//! The nonce of a *bound* value starts with [`BINDING_MARK`] and a hash of its key, so that a misdirected write is invalid.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Key, WitnessError};

const LAYOUT_VERSION: u8 = 1;
/// The same layout, under the number that the metadata head has.
const HEAD_LAYOUT_VERSION: u8 = 3;
const NONCE_BYTES: usize = 16;
const BINDING_MARK: &[u8] = b"bound";
/// The time of a correction is quadratic in the size, and valid values are far smaller.
const MAX_CORRECTED_BYTES: usize = 512;

/// Encodes `contents` with a fresh nonce.
pub(crate) fn encode_value<T: Serialize>(contents: &T) -> Bytes {
    encode_with_layout(LAYOUT_VERSION, &[], contents)
}

/// Like [`encode_value`], for a value that is valid only under `key`. For keys that differ from others in a single bit.
pub(crate) fn encode_bound_value<T: Serialize>(key: &Key, contents: &T) -> Bytes {
    encode_with_layout(LAYOUT_VERSION, &compute_binding(key), contents)
}

fn compute_binding(key: &Key) -> Vec<u8> {
    [BINDING_MARK, &xxh3_64(key.to_string().as_bytes()).to_le_bytes()[..4]].concat()
}

/// Like [`encode_value`], for the metadata head. Programs that would drop its unknown fields reject this number.
pub(crate) fn encode_head_value<T: Serialize>(contents: &T) -> Bytes {
    encode_with_layout(HEAD_LAYOUT_VERSION, &[], contents)
}

fn encode_with_layout<T: Serialize>(layout_version: u8, nonce_prefix: &[u8], contents: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(96);
    buffer.push(layout_version);
    buffer.extend(nonce_prefix);
    buffer.extend(&rand::random::<[u8; NONCE_BYTES]>()[nonce_prefix.len()..]);
    let mut buffer = postcard::to_extend(contents, buffer).expect("plain structures are encodable into a vector");
    buffer.extend(xxh3_64(&buffer).to_le_bytes());
    buffer.into()
}

/// Returns false if `value` is corrupt, or was written for another key than `key`.
pub(crate) fn is_intact_value(key: &Key, value: &[u8]) -> bool {
    key.is_metadata_chunk() || (has_valid_checksum(value) && !is_bound_to_other_key(key, value))
}

/// Returns the intact value that one flipped bit has turned into `value`: a bit of its bytes, or of its length if at least
/// half of its checksum is left.
pub(crate) fn correct_value(key: &Key, value: &[u8]) -> Option<Bytes> {
    if !(NONCE_BYTES..=MAX_CORRECTED_BYTES).contains(&value.len()) {
        return None;
    }
    let completed_values = (NONCE_BYTES..=value.len() - 4).filter_map(|body_length| {
        let body = &value[..body_length];
        let candidate = [body, &xxh3_64(body).to_le_bytes()].concat();
        (candidate.starts_with(value) || value.starts_with(&candidate)).then_some(candidate)
    });
    list_bit_flips(value).chain(completed_values).find(|candidate| is_intact_value(key, candidate)).map(Bytes::from)
}

/// Returns a copy of `bytes` for each of its bits, in which that bit is flipped.
pub(crate) fn list_bit_flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len() * 8).map(|bit_index| {
        let mut copy = bytes.to_vec();
        copy[bit_index / 8] ^= 1 << (bit_index % 8);
        copy
    })
}

fn is_bound_to_other_key(key: &Key, value: &[u8]) -> bool {
    value[1..].starts_with(BINDING_MARK) && !value[1..].starts_with(&compute_binding(key))
}

fn has_valid_checksum(value: &[u8]) -> bool {
    value.split_last_chunk().is_some_and(|(body, checksum)| xxh3_64(body) == u64::from_le_bytes(*checksum))
}

/// Decodes the `value` that is stored under `key`.
pub(crate) fn decode_value<T: DeserializeOwned>(key: &Key, value: &[u8]) -> Result<T, WitnessError> {
    let create_error = |reason: String| WitnessError::InvalidValue { key: key.clone(), reason };
    let (body, _checksum) = value
        .split_last_chunk::<8>()
        .filter(|(body, _)| body.len() > NONCE_BYTES)
        .ok_or_else(|| create_error(format!("its {} bytes are fewer than the header", value.len())))?;
    let supported_versions = [LAYOUT_VERSION, HEAD_LAYOUT_VERSION];
    if !supported_versions.contains(&body[0]) {
        return Err(create_error(format!("layout version {} is not one of {supported_versions:?}", body[0])));
    }
    if !has_valid_checksum(value) {
        return Err(create_error("its checksum does not match".into()));
    }
    if is_bound_to_other_key(key, value) {
        return Err(create_error("it was written for another key".into()));
    }
    postcard::from_bytes(&body[1 + NONCE_BYTES..]).map_err(|error| create_error(error.to_string()))
}
