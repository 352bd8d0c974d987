//! Decodes arbitrary bytes as a frame of the replication lane.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = twinlog_shard::verify_frame(bytes);
    // A fuzzer cannot guess the checksum, without which no item is decoded.
    let checksum = twinlog_storage::compute_checksum(bytes).to_le_bytes();
    let _ = twinlog_shard::verify_frame(&[bytes, &checksum].concat());
});
