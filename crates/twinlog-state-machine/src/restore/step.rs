//! Decides what one step of a restore adds to a group's log. A repeat adds nothing.

use bytes::Bytes;
use twinlog_core::Decoder;
use twinlog_proto::v1::{Error, RestorePhase, RestorePosition, RestoreRequest, RestoreState, RestoreStep};

use crate::applied_state::advance_restore_position;
use crate::{AppliedState, Command};

/// The largest encoded base state. The limits of producers and of the outbox keep a state below it.
pub const MAX_BASE_BYTES: usize = 48 << 20;

/// What a leader logs for one step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreAction {
    Nothing,
    SetPhase(RestoreState),
    /// Each must pass [`check_restored_command`] just before it is logged.
    LogCommands(Vec<Bytes>),
}

/// Returns what `request` adds to a log that ends at `state`.
///
/// A `Begin` that finds records or another restore is no error. The caller sees those in the reply.
pub fn decide_restore_step(state: &AppliedState, request: &RestoreRequest) -> Result<RestoreAction, Error> {
    let current = state.get_restore_state();
    let position = current.position.unwrap_or_default();
    let enter_phase =
        |phase: RestorePhase| Ok(RestoreAction::SetPhase(RestoreState { phase: phase.into(), ..current }));
    match (request.step(), current.phase()) {
        (RestoreStep::Begin, RestorePhase::None) if state.get_next_offset() == 0 => {
            let phase = RestorePhase::Loading.into();
            Ok(RestoreAction::SetPhase(RestoreState {
                phase,
                source: request.source,
                base_id: request.base_id,
                position: None,
            }))
        }
        (RestoreStep::Inspect | RestoreStep::Begin, _) | (RestoreStep::Cancel, RestorePhase::None) => {
            Ok(RestoreAction::Nothing)
        }
        _ if current.source != request.source => Err(Error::invalid_argument("the group has not begun this restore")),
        (RestoreStep::Cancel, RestorePhase::Loading) if position.command_count == 0 => enter_phase(RestorePhase::None),
        (RestoreStep::Load, RestorePhase::Loading) => {
            select_new_commands(position, request).map(RestoreAction::LogCommands)
        }
        (RestoreStep::Complete, RestorePhase::Loading) => {
            check_position(position, request.position.unwrap_or_default())?;
            if !state.get_pending_base().is_empty() {
                return Err(Error::invalid_argument(
                    "the backup has only the first parts of the group's restored state",
                ));
            }
            enter_phase(RestorePhase::Loaded)
        }
        (RestoreStep::Open, RestorePhase::Loaded) => enter_phase(RestorePhase::Open),
        (RestoreStep::Load | RestoreStep::Complete, RestorePhase::Loaded | RestorePhase::Open)
        | (RestoreStep::Open, RestorePhase::Open) => Ok(RestoreAction::Nothing),
        (step, phase) => {
            Err(Error::invalid_argument(format!("the restore step {step:?} is not allowed in the phase {phase:?}")))
        }
    }
}

/// Returns the commands of `request` that follow the `logged` ones.
fn select_new_commands(logged: RestorePosition, request: &RestoreRequest) -> Result<Vec<Bytes>, Error> {
    let (mut position, mut commands) = (request.position.unwrap_or_default(), Vec::new());
    let mut decoder = Decoder::new(&request.commands);
    while !decoder.remaining.is_empty() {
        let bytes = decoder.read_prefixed_bytes().map_err(create_command_error)?;
        if position.command_count < logged.command_count {
            advance_restore_position(&mut position, &Command::parse(bytes).map_err(create_command_error)?);
        } else {
            commands.push(request.commands.slice_ref(bytes));
        }
    }
    if position.command_count >= logged.command_count {
        check_position(logged, position)?;
    }
    Ok(commands)
}

fn check_position(logged: RestorePosition, expected: RestorePosition) -> Result<(), Error> {
    if logged == expected {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the group has restored {} commands with the checksum {:016x}, but the backup gives {} with {:016x}",
        logged.command_count, logged.checksum, expected.command_count, expected.checksum
    )))
}

/// Fails unless `bytes` are a command of a [`crate::RestoreStream`] that can follow `state`.
pub fn check_restored_command(state: &AppliedState, bytes: &[u8]) -> Result<(), Error> {
    let check_offset = |offset| match state.get_next_offset() {
        next_offset if next_offset == offset => Ok(()),
        next_offset => Err(create_command_error(format!("its offset is {offset}, expected {next_offset}"))),
    };
    match Command::verify(bytes).map_err(create_command_error)? {
        Command::Append { records, .. } => check_offset(records.get_offsets().start),
        Command::RestoreBase { part, .. } if state.get_pending_base().len() + part.len() > MAX_BASE_BYTES => {
            Err(create_command_error(format!("its base state exceeds {MAX_BASE_BYTES} bytes")))
        }
        Command::RestoreBase { part, is_last: true } => {
            let base = AppliedState::decode(&[state.get_pending_base(), part].concat());
            check_offset(base.map_err(create_command_error)?.get_next_offset())
        }
        Command::RestorePhase(_) | Command::ExpireIdempotencyKeys { .. } => {
            Err(create_command_error("its kind is not restored"))
        }
        _ => Ok(()),
    }
}

fn create_command_error(cause: impl std::fmt::Display) -> Error {
    Error::invalid_argument(format!("a restored command is invalid: {cause}"))
}
