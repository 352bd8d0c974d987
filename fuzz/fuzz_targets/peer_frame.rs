//! Decodes arbitrary bytes as a frame of the replication kind.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = twinlog_shard::verify_frame(bytes);
    // A fuzzer cannot guess the checksum, without which no item is decoded.
    let version_bits = bytes.last().map_or(0, |flags| u32::from(flags >> 4));
    let checksum = (twinlog_storage::compute_checksum(bytes) ^ version_bits).to_le_bytes();
    let _ = twinlog_shard::verify_frame(&[bytes, &checksum].concat());
});
