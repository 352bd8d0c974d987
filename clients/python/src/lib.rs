//! The extension module of the Python package. It wraps the Rust client, so routing and retries exist once.

mod completion_queue;
mod connection;
mod consumer;
mod replies;
mod requests;
mod runtime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        completion_queue::CompletionQueue,
        connection::{Connection, Subscription},
        consumer::{ConsumerState, Operation},
        replies::{
            AppendReply, ConsumedPage, Cursor, GetReply, HistoryCursor, HistoryReply, ReadReply, Record, ScanCursor,
            ScanReply, TrimReply,
        },
        requests::{Condition, NewRecord, Request},
    };
}
