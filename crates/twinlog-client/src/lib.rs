//! The Rust client of twinlog.
//!
//! A [`Client`] routes each call to the leader of its group, multiplexes all calls for a node on one
//! stream, and retries through failovers until the call's timeout. Each append is applied at most once.
//!
//! ```no_run
//! use twinlog_client::{AppendRequest, Client, ClientConfig, Condition, GetRequest, NewRecord};
//!
//! # async fn run_example() -> Result<(), twinlog_client::Error> {
//! let client = Client::connect(&["127.0.0.1:7400"], ClientConfig::default()).await?;
//!
//! // The key selects the group.
//! let created = client.append(AppendRequest::new([NewRecord::put("order/17", "pending")])).await?;
//!
//! // Update the key only if it still has the version that this client wrote.
//! let update = AppendRequest {
//!     conditions: vec![Condition::require_version("order/17", created.first_offset)],
//!     generation: created.header.unwrap_or_default().generation,
//!     ..AppendRequest::new([NewRecord::put("order/17", "settled")])
//! };
//! client.append(update).await?;
//!
//! let reply = client.get(GetRequest::new(["order/17"])).await?;
//! assert_eq!(reply.results[0].record.as_ref().unwrap().value, "settled");
//! # Ok(()) }
//! ```
//!
//! # Errors
//!
//! Every [`Error`] covers all attempts of its call. If [`Error::is_not_applied`] is true, the call
//! changed nothing and never will. Otherwise the outcome is unknown. To learn an unknown outcome later,
//! also from another process, set `producer_id` and `sequence` yourself and send the request again.
//!
//! ```no_run
//! # use twinlog_client::*;
//! # async fn run_example(client: Client) -> Result<(), Error> {
//! let debit = AppendRequest {
//!     producer_id: "payment-7f3a".to_owned(),
//!     sequence: 1,
//!     ..AppendRequest::new([NewRecord::add_to_balance("account/alice", -250, Some(0))])
//! };
//! loop {
//!     match client.append(debit.clone()).await {
//!         Ok(reply) => break println!("new balance: {}", reply.balances[0]),
//!         Err(error) if error.code() == ErrorCode::DeadlineExceeded => continue,
//!         Err(error) => return Err(error),
//!     }
//! }
//! # Ok(()) }
//! ```
//!
//! # Order
//!
//! The successful appends of one client to one group have offsets in submission order, also across
//! retries. An `async` call is submitted when it is first polled. Appends with their own
//! `producer_id` are ordered only by their own `after_sequence`. Appends with an `idempotency_key` are not
//! ordered: wait for the result of one before you submit another that must follow it.

#![warn(missing_docs)]

mod client;
mod config;
#[doc(hidden)]
pub mod consumer;
// Public only for the simulator, which drives it without sockets.
#[doc(hidden)]
pub mod dispatcher;
mod driver;

pub use client::{
    AccountChanges, BalanceLimits, ChangeSource, Client, Consumer, CursorCommitter, GroupSnapshot, Ledger,
    RecordFilter, Snapshot, Subscription, TrialBalance, open_statement, require_balance, undo_change,
};
pub use config::ClientConfig;
// Public only for the commands of the operator.
#[doc(hidden)]
pub use driver::download_metadata;
pub use twinlog_net::{Network, TlsOptions};
pub use twinlog_proto::limits;
pub use twinlog_proto::v1::{
    Account, AccountBalance, AccountChange, AccountState, AppendReply, AppendRequest, BalanceChange, BalanceTotal,
    BalancesReply, BalancesRequest, Change, ChannelPosition, ClusterMetadata, CommitCursorReply, CommitCursorRequest,
    CommitStage, Condition, ConsumeReply, ConsumeRequest, Credit, CreditState, Cursor, Debit, DeleteCursorReply,
    DeleteCursorRequest, Error, ErrorCode, FailedBalance, GetLeaderReply, GetLeaderRequest, GetReply, GetRequest,
    GroupPosition, Header, HistoryCursor, HistoryReply, HistoryRequest, Hold, KeyResult, LedgersReply, LedgersRequest,
    ListCreditsReply, ListCreditsRequest, ListCursorsReply, ListCursorsRequest, NewHold, NewRecord, OutboxCredit,
    Outcome, Payer, Payment, ReadReply, ReadRequest, ReconcileReply, ReconcileRequest, Record, ReplyHeader,
    RequestOutcome, ScanCursor, ScanReply, ScanRequest, ScanScope, SealReply, SealRequest, SlowStages, StatementLine,
    StatementLineKind, StatementReply, StatementRequest, StoppedChannel, SubscribeRequest, SystemRecord, Transfer,
    TrimReply, TrimRequest, call::Request, call_reply::Result as CallResult, ledgers_request::Change as LedgerChange,
    system_record::Row as SystemRow, transfer::Funding,
};
