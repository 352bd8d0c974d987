//! Decodes arbitrary bytes as a WAL file of the CAS service.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    twinlog_cas_server::replay_wal_bytes(bytes);
});
