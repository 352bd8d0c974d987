//! The stored form of a replica's hard state.

use bytes::Bytes;
use twinlog_consensus::{Ballot, Generation, HardState, LogSummary, Pair, Verification};

const FORMAT_VERSION: u8 = 1;

/// Returns the format version followed by the postcard encoding of `hard_state`.
pub(crate) fn encode_hard_state(hard_state: &HardState) -> Bytes {
    postcard::to_extend(hard_state, vec![FORMAT_VERSION]).expect("a vector accepts any hard state").into()
}

/// Decodes stored bytes. Empty bytes mean that corruption destroyed the hard state, and give an old replica.
pub(crate) fn decode_hard_state(bytes: &[u8], log: &LogSummary) -> Result<HardState, String> {
    match bytes.split_first() {
        None => Ok(HardState { ballot: Ballot::Withheld, verification: Verification::Old, ..derive_hard_state(log) }),
        Some((&FORMAT_VERSION, encoded)) => postcard::from_bytes(encoded).map_err(|error| error.to_string()),
        Some((version, _)) => Err(format!("its format version is {version}, expected {FORMAT_VERSION}")),
    }
}

/// Returns the hard state of an initial member. It starts unverified, because a disk that was rolled back to before
/// the creation of its replicas looks like a new one (R10).
pub(crate) fn create_initial_hard_state(pair: Pair) -> HardState {
    HardState { initial_pair: Some(pair), ..derive_hard_state(&LogSummary::default()) }
}

fn derive_hard_state(log: &LogSummary) -> HardState {
    HardState {
        generation: log.get_last_epoch_start().map_or(Generation(1), |start| start.generation),
        term: log.get_last_position().epoch.term,
        ballot: Ballot::Unused,
        verification: Verification::Unverified,
        initial_pair: None,
        newest_register: None,
        stop_reason: None,
    }
}
