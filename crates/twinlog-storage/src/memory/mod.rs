//! The in-memory state of the replicas. Nothing here does I/O.

mod arena;
pub(crate) mod checkpoint_watch;
mod group_log;
pub(crate) mod key_table;
pub(crate) mod memtable;
mod recent_records;
mod replica_table;
mod retention_estimate;

pub(crate) use arena::Arena;
pub use group_log::{CommitPrefetchStep, GroupLog};
pub(crate) use replica_table::{Capture, ReplicaTable};
