//! Decodes arbitrary bytes as a manifest, a restart marker and a transfer message.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| twinlog_storage::decode_metadata_bytes(bytes));
