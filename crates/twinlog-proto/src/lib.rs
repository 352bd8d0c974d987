//! The gRPC API of twinlog: generated code, and the rules that clients and nodes share.

mod access;
mod accounts;
mod consumers;
mod cursor_handshake;
mod error;
pub mod format;
#[cfg(feature = "grpc")]
mod grpc_status;
mod holders;
mod late_start;
pub mod limits;
mod metadata;
mod metadata_delta;
mod requests;
mod routing;
mod slow_stages;
mod transfers;
mod validation;

pub use access::DEFAULT_ACCESS_NAME;
pub use cursor_handshake::CursorHandshake;
#[cfg(feature = "grpc")]
pub use grpc_status::ERROR_TRAILER;
pub use metadata::BOTH_RACKS;
pub use routing::hash_key;

/// The generated messages and services of the package `twinlog.v1`.
pub mod v1 {
    include!(concat!(env!("OUT_DIR"), "/twinlog.v1.rs"));
}

/// The encoded descriptors of `twinlog.v1`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
