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
    }
}

pub(crate) fn put_recovery_mark(output: &mut Vec<u8>, mark: &RecoveryMark) {
    let fields = [mark.generation, mark.loss_logical_time, mark.first_loss_logical_time, mark.checked_logical_time];
    fields.into_iter().for_each(|field| put_varint(output, field));
    output.push(mark.checked.into());
}

pub(crate) fn read_recovery_mark(decoder: &mut Decoder<'_>) -> Result<RecoveryMark, DecodeError> {
    Ok(RecoveryMark {
        generation: decoder.read_varint()?,
        loss_logical_time: decoder.read_varint()?,
        first_loss_logical_time: decoder.read_varint()?,
        checked_logical_time: decoder.read_varint()?,
        checked: decoder.read_u8()? != 0,
    })
}
