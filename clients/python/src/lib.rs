//! The extension module of the Python package. It wraps the Rust client, so routing and retries exist once.

mod completion_queue;
mod connection;
mod replies;
mod requests;
mod runtime;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        completion_queue::CompletionQueue,
        connection::{Connection, Subscription},
        replies::{AppendReply, GetReply, ReadReply, Record, ScanCursor, ScanReply, TrimReply},
        requests::{Condition, NewRecord, Request},
    };
}
