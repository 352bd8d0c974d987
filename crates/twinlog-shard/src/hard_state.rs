//! The stored form of a replica's hard state.

use bytes::Bytes;
use twinlog_consensus::{HardState, LogSummary};

/// All format versions of a cluster use this layout, whose fields `twinlog-consensus` defines.
const LAYOUT_VERSION: u8 = 1;
/// The layout of a hard state with `resigned_at`, which only format version 6 sets. Both optional fields follow the others.
const RESIGNED_LAYOUT_VERSION: u8 = 2;

/// Returns the layout version followed by the postcard encoding of `hard_state`, and of its `peer_loss` if it has one.
/// Releases up to 0.3.0 ignore that suffix.
pub(crate) fn encode_hard_state(hard_state: &HardState) -> Bytes {
    let encoded = match hard_state.peer_loss {
        peer_loss if hard_state.resigned_at.is_some() => {
            postcard::to_extend(&(hard_state, peer_loss, hard_state.resigned_at), vec![RESIGNED_LAYOUT_VERSION])
        }
        None => postcard::to_extend(hard_state, vec![LAYOUT_VERSION]),
        Some(peer_loss) => postcard::to_extend(&(hard_state, peer_loss), vec![LAYOUT_VERSION]),
    };
    encoded.expect("a vector accepts any hard state").into()
}

/// Decodes stored bytes. Empty bytes mean that corruption destroyed the hard state, and give an old replica.
pub(crate) fn decode_hard_state(bytes: &[u8], log: &LogSummary) -> Result<HardState, String> {
    match bytes.split_first() {
        None => Ok(HardState::new_old(log)),
        Some((&LAYOUT_VERSION, encoded)) => decode_fields(encoded).map_err(|error| error.to_string()),
        Some((&RESIGNED_LAYOUT_VERSION, encoded)) => postcard::from_bytes(encoded)
            .map(|(hard_state, peer_loss, resigned_at)| HardState { peer_loss, resigned_at, ..hard_state })
            .map_err(|error| error.to_string()),
        Some((version, _)) => {
            Err(format!("its layout version is {version}, expected at most {RESIGNED_LAYOUT_VERSION}"))
        }
    }
}

fn decode_fields(encoded: &[u8]) -> postcard::Result<HardState> {
    let (hard_state, suffix) = postcard::take_from_bytes(encoded)?;
    let peer_loss = (!suffix.is_empty()).then(|| postcard::from_bytes(suffix)).transpose()?;
    Ok(HardState { peer_loss, ..hard_state })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_loss_is_a_suffix_that_the_decoder_of_release_0_3_0_ignores() {
        let log = LogSummary::default();
        let peer_loss = Some((Default::default(), twinlog_consensus::LogIndex(7)));
        let hard_state = HardState { peer_loss, ..HardState::new_old(&log) };
        let bytes = encode_hard_state(&hard_state);
        assert_eq!(decode_hard_state(&bytes, &log), Ok(hard_state));
        assert_eq!(postcard::from_bytes(&bytes[1..]), Ok(HardState::new_old(&log)));
    }

    #[test]
    fn layout_version_precedes_the_fields_and_another_one_is_refused() {
        let log = LogSummary::default();
        let hard_state = HardState::new_old(&log);
        let expected_bytes = [1, 1, 0, 0, 2, 0, 0, 0];
        assert_eq!(encode_hard_state(&hard_state), expected_bytes.as_slice());
        assert_eq!(decode_hard_state(&expected_bytes, &log), Ok(hard_state));
        assert_eq!(decode_hard_state(&[3], &log), Err("its layout version is 3, expected at most 2".into()));
    }

    #[test]
    fn resignation_is_stored_with_and_without_a_peer_loss() {
        let log = LogSummary::default();
        for peer_loss in [None, Some(Default::default())] {
            let hard_state = HardState { peer_loss, resigned_at: Some(Default::default()), ..HardState::new_old(&log) };
            assert_eq!(decode_hard_state(&encode_hard_state(&hard_state), &log), Ok(hard_state));
        }
    }
}
