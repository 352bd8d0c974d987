//! The stored form of registers and of the metadata head.
//!
//! A value is a layout version (1 byte), a random nonce (16 bytes), the postcard encoding of the
//! contents, and the little-endian XXH3-64 checksum of all that. The nonce keeps the bytes, and
//! with them an object store's ETag, from ever repeating.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Key, WitnessError};

/// Both format versions of a cluster use this layout.
const LAYOUT_VERSION: u8 = 1;
const NONCE_BYTES: usize = 16;

/// Encodes `contents` with a fresh nonce.
pub(crate) fn encode_value<T: Serialize>(contents: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(96);
    buffer.push(LAYOUT_VERSION);
    buffer.extend(rand::random::<[u8; NONCE_BYTES]>());
    let mut buffer = postcard::to_extend(contents, buffer).expect("plain structures are encodable into a vector");
    buffer.extend(xxh3_64(&buffer).to_le_bytes());
    buffer.into()
}

/// Decodes the `value` that is stored under `key`.
pub(crate) fn decode_value<T: DeserializeOwned>(key: &Key, value: &[u8]) -> Result<T, WitnessError> {
    let create_error = |reason: String| WitnessError::InvalidValue { key: key.clone(), reason };
    let (body, checksum) = value
        .split_last_chunk::<8>()
        .filter(|(body, _)| body.len() > NONCE_BYTES)
        .ok_or_else(|| create_error(format!("its {} bytes are fewer than the header", value.len())))?;
    if body[0] != LAYOUT_VERSION {
        return Err(create_error(format!("layout version {} is not the supported version {LAYOUT_VERSION}", body[0])));
    }
    if xxh3_64(body) != u64::from_le_bytes(*checksum) {
        return Err(create_error("its checksum does not match".into()));
    }
    postcard::from_bytes(&body[1 + NONCE_BYTES..]).map_err(|error| create_error(error.to_string()))
}
