//! Decodes and replays arbitrary bytes as a WAL file.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    twinlog_storage::replay_wal_bytes(bytes);
});
