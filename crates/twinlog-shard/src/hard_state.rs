//! The stored form of a replica's hard state.

use bytes::Bytes;
use twinlog_consensus::{HardState, LogSummary};

/// Both format versions of a cluster use this layout, whose fields `twinlog-consensus` defines.
const LAYOUT_VERSION: u8 = 1;

/// Returns the layout version followed by the postcard encoding of `hard_state`.
pub(crate) fn encode_hard_state(hard_state: &HardState) -> Bytes {
    postcard::to_extend(hard_state, vec![LAYOUT_VERSION]).expect("a vector accepts any hard state").into()
}

/// Decodes stored bytes. Empty bytes mean that corruption destroyed the hard state, and give an old replica.
pub(crate) fn decode_hard_state(bytes: &[u8], log: &LogSummary) -> Result<HardState, String> {
    match bytes.split_first() {
        None => Ok(HardState::new_old(log)),
        Some((&LAYOUT_VERSION, encoded)) => postcard::from_bytes(encoded).map_err(|error| error.to_string()),
        Some((version, _)) => Err(format!("its layout version is {version}, expected {LAYOUT_VERSION}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layout_version_precedes_the_fields_and_another_one_is_refused() {
        let log = LogSummary::default();
        let hard_state = HardState::new_old(&log);
        let expected_bytes = [1, 1, 0, 0, 2, 0, 0, 0];
        assert_eq!(encode_hard_state(&hard_state), expected_bytes.as_slice());
        assert_eq!(decode_hard_state(&expected_bytes, &log), Ok(hard_state));
        assert_eq!(decode_hard_state(&[2], &log), Err("its layout version is 2, expected 1".into()));
    }
}
