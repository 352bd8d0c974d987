//! The checksum that each object carries in its own bytes, as text after a marker.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::Xxh3Default;

const MARKER: &str = "xxh3-128:";
const DIGIT_COUNT: usize = 32;
/// Must follow any user data of the object, which can contain the marker.
pub(crate) const CHECKSUM_PLACEHOLDER: &str = "xxh3-128:00000000000000000000000000000000";

/// Returns the position of the digits in `contents`, and the checksum of all other bytes.
pub(crate) fn compute_checksum(contents: &[u8]) -> Option<(usize, String)> {
    let position = memchr::memmem::rfind(contents, MARKER.as_bytes())? + MARKER.len();
    let mut hasher = Xxh3Default::new();
    hasher.update(&contents[..position]);
    hasher.update(contents.get(position + DIGIT_COUNT..)?);
    Some((position, format!("{:032x}", hasher.digest128())))
}

/// Fills in the placeholder of `contents`, and also returns the checksum.
pub(crate) fn set_checksum(mut contents: Vec<u8>) -> (Bytes, String) {
    let (position, checksum) = compute_checksum(&contents).expect("the contents have a placeholder");
    contents[position..][..DIGIT_COUNT].copy_from_slice(checksum.as_bytes());
    (contents.into(), checksum)
}

/// Returns the checksum of `contents` if it matches.
pub(crate) fn verify_checksum(contents: &[u8]) -> Result<String> {
    let (position, checksum) = compute_checksum(contents).context("it is truncated, or has no checksum")?;
    ensure!(contents[position..].starts_with(checksum.as_bytes()), "its checksum does not match its contents");
    Ok(checksum)
}

#[derive(Serialize, Deserialize)]
struct Document<T> {
    #[serde(flatten)]
    fields: T,
    checksum: String,
}

/// Returns `fields` as JSON with a checksum.
pub(crate) fn encode_document(fields: &impl Serialize) -> Bytes {
    let document = Document { fields, checksum: CHECKSUM_PLACEHOLDER.to_owned() };
    set_checksum(serde_json::to_vec_pretty(&document).expect("a document has only string keys")).0
}

pub(crate) fn decode_document<T: DeserializeOwned>(contents: &[u8]) -> Result<T> {
    verify_checksum(contents)?;
    Ok(serde_json::from_slice::<Document<T>>(contents)?.fields)
}
