//! The logic of one node as a state machine without I/O, clock or thread.
//!
//! A [`Shard`] owns every replica of its node, the storage front, the failure detector and the witness schedulers.
//! `twinlog-node` drives it with sockets and threads, and `twinlog-sim` with simulated ones.

mod admin;
mod calls;
mod config;
mod context;
mod counters;
mod damage;
mod event_log;
mod generations;
mod group;
mod group_table;
mod hard_state;
mod interface;
mod maintenance;
mod membership;
mod node_record;
mod peers;
mod prefetch;
mod reconcile;
mod record_waits;
mod replication;
mod retention;
mod shard;
mod shutdown;
mod stages;
mod startup;
mod status;
mod status_requests;
mod time;

pub use calls::{UnbuiltReadReply, UnreadyReason};
pub use config::{ConfigError, ShardConfig};
pub use interface::*;
pub use peers::frame::{FrameError, verify_frame};
pub use shard::Shard;
pub use startup::ShardSetup;
