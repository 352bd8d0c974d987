//! Decodes arbitrary bytes as an applied state and as a command.

#![no_main]

use twinlog_state_machine::{AppliedState, Command};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(state) = AppliedState::decode(bytes) {
        let encoding = state.encode();
        assert_eq!(AppliedState::decode(&encoding).unwrap().encode(), encoding);
    }
    if let Ok(Command::Append { records, .. }) = Command::verify(bytes) {
        let offsets = records.get_offsets();
        for (offset, _) in records {
            assert!(offsets.contains(&offset));
        }
    }
});
