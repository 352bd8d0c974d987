//! The CAS service: a small key-value store with conditional writes, replicated with Raft over three
//! processes. `proto/twinlog/v1/witness.proto` defines its protocol.
//!
//! A request passes from `frontend` (connections, permissions, counters) through `executor`
//! (forwarding to the leader), `batcher` and `raft` to `key_value` (the operations). `admission` decides
//! when a process may take part in Raft, from its `marker` and the reports of `peer_monitor`.
//!
//! Reads of node records take a shorter path: `request_batcher`, `record_reads` and `quorum_read`. `relay` is a separate
//! kind of process that shares the protocol and the first two, and whose reads `relayed_read` answers.

mod admission;
mod batch_scheduler;
mod batcher;
mod config;
mod connection;
mod executor;
mod faults;
mod format;
mod frontend;
mod key_value;
mod leader_wait;
mod local;
mod marker;
mod monitoring;
mod peer_monitor;
mod probes;
mod quorum_read;
mod raft;
mod raft_types;
mod record_reads;
mod relay;
mod relayed_read;
mod request_batcher;
mod server;
mod watchdog;

pub use config::{DEFAULT_MARKER_DIRECTORY, ServerConfig, ServerError};
pub use local::LocalService;
pub use raft::replay_wal_bytes;
pub use relay::Relay;
pub use server::CasServer;
pub use twinlog_witness::cas::PROCESS_COUNT;
