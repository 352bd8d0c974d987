//! The wire format of gRPC, for both the services and the forwarding of calls.

pub(crate) mod decoding;
pub(crate) mod framing;
pub(crate) mod origin;
pub(crate) mod schema;
pub(crate) mod writer;

pub(crate) const LOG_PATH_PREFIX: &str = "/twinlog.v1.Log/";
