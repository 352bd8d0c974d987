//! Applies an arbitrary delta to arbitrary metadata, and creates a delta of the result.

#![no_main]

use prost::Message;
use twinlog_proto::v1::{ClusterMetadata, MetadataDelta};

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    if let (Ok(metadata), Ok(delta)) = (ClusterMetadata::decode(input.0), MetadataDelta::decode(input.1))
        && let Some(result) = metadata.apply_unverified_delta(&delta)
    {
        result.create_delta(delta.base_version, delta.checksum);
    }
});
