//! The state of a group that is filled from an archive, and the decision of each step of that restore.

use bytes::Bytes;
use twinlog_codec::{DecodeError, Decoder, put_varint};
use twinlog_proto::v1::{self as api, ErrorCode, RestoreStep};

use crate::{AppliedState, Command, CommandEncoder};

/// A restore that has begun. Until it is finished, the group logs no other append or refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreState {
    pub restore_id: u64,
    /// The appends and refusals that it has logged.
    pub command_count: u64,
    pub is_finished: bool,
}

impl RestoreState {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.restore_id);
        put_varint(output, self.command_count);
        output.push(self.is_finished.into());
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let (restore_id, command_count) = (decoder.read_varint()?, decoder.read_varint()?);
        Ok(Self { restore_id, command_count, is_finished: decoder.read_u8()? != 0 })
    }
}

/// Returns the commands that `request` adds to a log that ends at `state`. A repeat adds none.
pub fn decide_restore_step(
    state: &AppliedState,
    request: api::RestoreRequest,
    encoder: &mut CommandEncoder,
) -> Result<Vec<Bytes>, api::Error> {
    let refuse = |message: String| Err(api::Error::not_applied(ErrorCode::RestoreRefused, message));
    let (restore_id, next_offset) = (request.restore_id, state.get_next_offset());
    match (request.step(), state.get_restore()) {
        (RestoreStep::Inspect, _) => Ok(Vec::new()),
        (RestoreStep::Begin, None) if next_offset == 0 => {
            Ok(vec![encoder.encode_restore_state(RestoreState { restore_id, command_count: 0, is_finished: false })])
        }
        (RestoreStep::Begin, None) => refuse(format!("the group is not empty: its next offset is {next_offset}")),
        (_, None) => refuse("the group has not begun a restore".to_owned()),
        (_, Some(restore)) if restore.restore_id != restore_id => {
            refuse(format!("restore_id is {restore_id}, but the group has begun restore {}", restore.restore_id))
        }
        (RestoreStep::Append, Some(restore)) if restore.is_finished => refuse("the restore is finished".to_owned()),
        (RestoreStep::Append, Some(RestoreState { command_count, .. })) => {
            let Some(logged_count) = command_count.checked_sub(request.command_count) else {
                return refuse(format!(
                    "command_count is {}, but the group has {command_count}",
                    request.command_count
                ));
            };
            let commands: Vec<_> = request.commands.into_iter().skip(logged_count as usize).collect();
            check_commands(&commands, next_offset).map(|()| commands)
        }
        (RestoreStep::Finish, Some(restore)) if !restore.is_finished => {
            Ok(vec![encoder.encode_restore_state(RestoreState { is_finished: true, ..restore })])
        }
        (RestoreStep::Begin | RestoreStep::Finish, Some(_)) => Ok(Vec::new()),
    }
}

/// Accepts appends that continue at `next_offset`, and refusals. Neither may have a producer.
fn check_commands(commands: &[Bytes], mut next_offset: u64) -> Result<(), api::Error> {
    for bytes in commands {
        let command = Command::verify(bytes).map_err(|error| api::Error::invalid_argument(error.to_string()))?;
        if command.get_header().is_none_or(|header| header.get_producer().is_some()) {
            return Err(api::Error::invalid_argument("a command is not an append or a refusal without a producer"));
        }
        if let Command::Append { records, .. } = command {
            let offsets = records.get_offsets();
            if offsets.start != next_offset || offsets.is_empty() {
                let message = format!("an append has the offsets {offsets:?}, but the next offset is {next_offset}");
                return Err(api::Error::invalid_argument(message));
            }
            next_offset = offsets.end;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use RestoreStep::{Append, Begin, Finish};
    use twinlog_consensus::LogIndex;
    use twinlog_format::FormatVersion;

    use super::*;
    use crate::{CommandHeader, RecordRef};

    fn encode_append(offset: u64) -> Bytes {
        let header = CommandHeader::new(FormatVersion::V2, 1);
        CommandEncoder::default().encode_append(header, offset, [RecordRef::default()].into_iter())
    }

    /// Applies a step, passes the state through its encoding, and returns the number of logged commands.
    fn apply_step(
        state: &mut AppliedState,
        (step, restore_id, command_count): (RestoreStep, u64, u64),
        commands: &[Bytes],
    ) -> Result<usize, ErrorCode> {
        let (step, commands) = (step.into(), commands.to_vec());
        let request = api::RestoreRequest { step, restore_id, command_count, commands, ..Default::default() };
        let commands = decide_restore_step(state, request, &mut CommandEncoder::default());
        let commands = commands.map_err(|error| error.code())?;
        commands.iter().for_each(|command| state.apply(LogIndex(1), &Command::verify(command).unwrap()));
        *state = AppliedState::decode(&state.encode()).unwrap();
        Ok(commands.len())
    }

    #[test]
    fn each_command_is_logged_once_and_only_between_begin_and_finish() {
        let (state, appends) = (&mut AppliedState::default(), [0, 1, 2, 3].map(encode_append));
        let (refused, invalid) = (Err(ErrorCode::RestoreRefused), Err(ErrorCode::InvalidArgument));
        let (trim, cut_append) = ([CommandEncoder::default().encode_trim(1)], [appends[3].slice(1..)]);
        let steps: [(_, &[Bytes], _); 15] = [
            ((Append, 7, 0), &appends, refused),
            ((Begin, 7, 0), &[], Ok(1)),
            ((Begin, 8, 0), &[], refused),
            ((Append, 7, 0), &appends[..2], Ok(2)),
            ((Begin, 7, 0), &[], Ok(0)),
            ((Append, 7, 3), &appends[3..], refused),
            ((Append, 7, 1), &appends[1..3], Ok(1)),
            ((Append, 7, 0), &appends[..1], Ok(0)),
            ((Append, 8, 3), &appends[3..], refused),
            ((Append, 7, 3), &appends[2..], invalid),
            ((Append, 7, 3), &trim, invalid),
            ((Append, 7, 3), &cut_append, invalid),
            ((Finish, 7, 0), &[], Ok(1)),
            ((Finish, 7, 0), &[], Ok(0)),
            ((Append, 7, 3), &appends[3..], refused),
        ];
        for (position, (step, commands, expected)) in steps.into_iter().enumerate() {
            assert_eq!(apply_step(state, step, commands), expected, "step {position}");
            assert_eq!(state.is_restoring(), (1..12).contains(&position), "step {position}");
        }
        assert_eq!(state.get_next_offset(), 3);
    }

    #[test]
    fn group_with_a_record_does_not_begin() {
        let mut state = AppliedState::default();
        state.apply(LogIndex(1), &Command::verify(&encode_append(0)).unwrap());
        assert_eq!(apply_step(&mut state, (Begin, 7, 0), &[]), Err(ErrorCode::RestoreRefused));
    }
}
