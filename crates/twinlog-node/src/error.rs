//! The errors that end a node, and those with which it fails a call by itself.

use std::io;

use twinlog_net::NetError;
use twinlog_proto::v1::{Error, ErrorCode};
use twinlog_storage::OpenError;
use twinlog_witness::WitnessError;

/// A reason why a node cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("invalid configuration: {0}")]
    InvalidConfig(String),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Storage(#[from] OpenError),
    #[error(transparent)]
    Witness(#[from] WitnessError),
    #[error("the cached cluster metadata is invalid: {0}")]
    InvalidCachedMetadata(String),
    #[error("cannot start a thread: {0}")]
    SpawnThread(io::Error),
    #[error("the node cannot continue: {0}")]
    Fatal(String),
}

/// Returns the status with which a stopping node ends a stream whose calls all have their replies.
pub(crate) fn create_stopping_error() -> Error {
    Error::not_applied(ErrorCode::Unavailable, "the node is stopping")
}

/// Returns the error for a call that the shard had not answered when it ended.
pub(crate) fn create_stopped_error() -> Error {
    Error::outcome_unknown(ErrorCode::Unavailable, "the node has stopped")
}

/// Returns the error for an [`AdminReply`] that does not match its request.
pub(crate) fn create_reply_type_error() -> Error {
    Error::outcome_unknown(ErrorCode::Unspecified, "the shard's reply does not match the type of the request")
}
