//! Decodes arbitrary bytes as a restore step of a loading group, and as the base state that a restore installs.

#![no_main]

use prost::Message;
use twinlog_proto::v1::{RestorePhase, RestoreRequest, RestoreState};
use twinlog_state_machine::{AppliedState, Command, RestoreAction, check_restored_command, decide_restore_step};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut state = AppliedState::default();
    let loading_state = RestoreState { phase: RestorePhase::Loading.into(), ..Default::default() };
    state.apply(Default::default(), &Command::RestorePhase(loading_state));
    state.apply(Default::default(), &Command::RestoreBase { part: bytes, is_last: true });
    assert!(state.is_locked_for_restore());
    if let Ok(request) = RestoreRequest::decode(bytes)
        && let Ok(RestoreAction::LogCommands(commands)) = decide_restore_step(&state, &request)
    {
        for command in commands {
            let _ = check_restored_command(&state, &command);
        }
    }
});
