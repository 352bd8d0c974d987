//! The gRPC API of twinlog: generated code, and the rules that clients and nodes share.

mod error;
pub mod format;
pub mod limits;
mod requests;
mod routing;
mod validation;

pub use error::ERROR_TRAILER;
pub use routing::hash_key;

/// The generated messages and services of the package `twinlog.v1`.
pub mod v1 {
    tonic::include_proto!("twinlog.v1");
}

/// The encoded descriptors of `twinlog.v1`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");
