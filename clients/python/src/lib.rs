//! The extension module of the Python package. It wraps the Rust client, so routing and retries exist once.

mod closes;
mod completion_queue;
mod connection;
mod cursors;
mod ledgers;
mod operation;
mod pickling;
mod record_list;
mod replies;
mod reply_stream;
mod requests;
mod result_slot;
mod runtime;
mod snapshots;
mod transfers;
mod values;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        closes::{AccountBalance, Balances, Statement, StatementLine},
        completion_queue::CompletionQueue,
        connection::Connection,
        cursors::{CommitCursorReply, Cursor, ListCursorsReply},
        ledgers::{Account, Debit, Ledger, Payment, RequestOutcome},
        operation::Operation,
        replies::{
            AppendReply, Change, GetReply, HistoryReply, ReadReply, Record, ScanCursor, ScanReply, SlowStages,
            TrimReply,
        },
        reply_stream::ReplyStream,
        requests::{Condition, NewRecord, Request},
        result_slot::ResultSlot,
        snapshots::{GroupSnapshot, Snapshot, TrialBalance},
        transfers::{Credit, Hold, Transfer},
    };
}
