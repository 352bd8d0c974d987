//! Decodes arbitrary bytes as a channel message, as a command with system records, and as the state of a group.

#![no_main]

use twinlog_state_machine::{AppliedState, Command};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = twinlog_shard::verify_channel_items(bytes);
    let mut state = AppliedState::decode(bytes).unwrap_or_default();
    if let Ok(command @ Command::Append { .. }) = Command::parse(bytes) {
        state = AppliedState::default();
        state.apply(Default::default(), &command);
        assert_eq!(AppliedState::decode(&state.encode()).unwrap().get_ledger(), state.get_ledger());
    }
    if let Ok(command @ Command::SetCursor { .. }) = Command::parse(bytes) {
        state = AppliedState::default();
        state.apply(Default::default(), &command);
        assert_eq!(AppliedState::decode(&state.encode()).unwrap(), state);
    }
    for credit in state.get_ledger().get_outbox() {
        assert!(twinlog_proto::v1::Record::from(credit.to_record()).get_system_row().is_some());
    }
});
