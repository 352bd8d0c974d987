//! Decodes arbitrary bytes as a link of a tail file.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    twinlog_storage::decode_tail_link_bytes(bytes);
});
