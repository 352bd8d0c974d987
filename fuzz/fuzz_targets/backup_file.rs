//! Decodes arbitrary bytes as a Parquet file of a backup.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = twinlog_backup::decode_data_file_bytes(bytes);
});
