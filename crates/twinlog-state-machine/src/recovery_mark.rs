//! What a group remembers of its forced recoveries, so that its channels get checked (X11).

use twinlog_core::{DecodeError, Decoder, put_varint};
use twinlog_proto::v1::RecoveryMark;

/// Returns the mark of `generation`, whose log has lost no entry before `loss_logical_time`. `previous` is the mark of the
/// generation of that log.
pub fn create_recovery_mark(previous: Option<RecoveryMark>, generation: u64, loss_logical_time: u64) -> RecoveryMark {
    let limit_time = |logical_time: Option<u64>| logical_time.unwrap_or(u64::MAX).min(loss_logical_time);
    RecoveryMark {
        generation,
        loss_logical_time: limit_time(previous.filter(|mark| !mark.checked).map(|mark| mark.loss_logical_time)),
        first_loss_logical_time: limit_time(previous.map(|mark| mark.first_loss_logical_time)),
        checked_logical_time: previous.map_or(0, |mark| mark.checked_logical_time),
        checked: false,
        first_lost_index: 0,
    }
}

/// Returns the mark of `generation` for a group that is restored to `snapshot_time`, or `None` if the original never had a
/// forced recovery. The snapshot counts as a loss of all later entries, which can include the corrections of a repair.
pub fn create_restored_mark(
    restored_mark: Option<RecoveryMark>,
    backed_up_generation: u64,
    snapshot_time: u64,
    generation: u64,
) -> Option<RecoveryMark> {
    let previous = restored_mark.filter(|mark| mark.generation == backed_up_generation);
    (backed_up_generation > 1)
        .then(|| create_recovery_mark(previous, generation, previous.map_or(0, |_| snapshot_time)))
}

pub(crate) fn put_recovery_mark(output: &mut Vec<u8>, mark: &RecoveryMark) {
    let fields = [mark.generation, mark.loss_logical_time, mark.first_loss_logical_time, mark.checked_logical_time];
    fields.into_iter().for_each(|field| put_varint(output, field));
    output.push(u8::from(mark.checked) | u8::from(mark.first_lost_index > 0) << 1);
    if mark.first_lost_index > 0 {
        put_varint(output, mark.first_lost_index);
    }
}

pub(crate) fn read_recovery_mark(decoder: &mut Decoder<'_>) -> Result<RecoveryMark, DecodeError> {
    let mark = RecoveryMark {
        generation: decoder.read_varint()?,
        loss_logical_time: decoder.read_varint()?,
        first_loss_logical_time: decoder.read_varint()?,
        checked_logical_time: decoder.read_varint()?,
        ..RecoveryMark::default()
    };
    let flags = decoder.read_u8()?;
    let first_lost_index = if flags & 2 != 0 { decoder.read_varint()? } else { 0 };
    Ok(RecoveryMark { checked: flags & 1 != 0, first_lost_index, ..mark })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_keeps_the_first_lost_index_of_each_recovery() {
        let mut state = crate::AppliedState::default();
        // The first mark precedes format version 6, and a repair logs the second one again.
        for (index, (generation, first_lost_index)) in (1..).zip([(5, 0), (7, 20), (7, 20), (8, 30), (9, 40)]) {
            let mark = RecoveryMark { first_lost_index, ..create_recovery_mark(None, generation, 0) };
            state.apply(twinlog_consensus::LogIndex(index), &crate::Command::RecoveryMark(mark));
        }
        let state = crate::AppliedState::decode(&state.encode()).unwrap();
        assert_eq!(Vec::from_iter(state.iterate_first_lost_indexes()), [(7, 20), (8, 30), (9, 40)]);
    }

    #[test]
    fn restored_mark_is_unchecked_from_the_earliest_unrepaired_loss() {
        let unchecked = create_recovery_mark(None, 7, 50);
        let checked = RecoveryMark { checked: true, checked_logical_time: 60, ..unchecked };
        let cases = [
            (None, 1, None),
            (None, 7, Some((0, 0))),
            (Some(unchecked), 7, Some((50, 50))),
            (Some(checked), 7, Some((100, 50))),
            (Some(checked), 8, Some((0, 0))),
        ];
        for (mark, backed_up_generation, expected_times) in cases {
            let restored = create_restored_mark(mark, backed_up_generation, 100, 1).filter(|mark| !mark.checked);
            assert_eq!(restored.map(|mark| (mark.loss_logical_time, mark.first_loss_logical_time)), expected_times);
        }
    }
}
