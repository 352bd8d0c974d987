//! The errors that end a node.

use std::io;

use tokio::task::JoinError;
use twinlog_net::NetError;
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
    #[error(
        "nothing was changed: the migration would deny every idempotency key and hold ID of the restricted names \
         {names:?}; repeat it with --deny-ids, and before these names make calls, run `twinlog cluster access grant NAME \
         id --prefix PREFIX` for each prefix of their IDs"
    )]
    MigrationNeedsIdGrants { names: Vec<String> },
    #[error("cannot start a thread: {0}")]
    SpawnThread(io::Error),
    #[error("the node cannot continue: {0}")]
    Fatal(String),
}

/// Turns the panic or the cancellation of a task into an error.
pub(crate) fn convert_task_result<T>(result: Result<Result<T, NodeError>, JoinError>) -> Result<T, NodeError> {
    result.map_err(|error| NodeError::Fatal(error.to_string()))?
}
