//! The stored form of a replica's hard state.

use bytes::Bytes;
use twinlog_consensus::{HardState, LogSummary};

const FORMAT_VERSION: u8 = 1;

/// Returns the format version followed by the postcard encoding of `hard_state`.
pub(crate) fn encode_hard_state(hard_state: &HardState) -> Bytes {
    postcard::to_extend(hard_state, vec![FORMAT_VERSION]).expect("a vector accepts any hard state").into()
}

/// Decodes stored bytes. Empty bytes mean that corruption destroyed the hard state, and give an old replica.
pub(crate) fn decode_hard_state(bytes: &[u8], log: &LogSummary) -> Result<HardState, String> {
    match bytes.split_first() {
        None => Ok(HardState::new_old(log)),
        Some((&FORMAT_VERSION, encoded)) => postcard::from_bytes(encoded).map_err(|error| error.to_string()),
        Some((version, _)) => Err(format!("its format version is {version}, expected {FORMAT_VERSION}")),
    }
}
