//! The node process. It drives one [`twinlog_shard::Shard`] with sockets, threads and gRPC services.
//!
//! The shard, the peer connections and the gRPC services share one thread, so a write crosses threads only to
//! reach the WAL. Its path is `grpc::batch`, `event_loop`, the shard, then `peer::link` and `storage_workers` in
//! parallel, and back.

mod admission;
mod arguments;
mod budget;
mod client_threads;
mod config;
mod context;
mod controller;
mod data_directory;
mod disk;
mod disk_watch;
mod error;
mod event;
mod event_loop;
mod forwarding;
mod generations;
mod grpc;
mod memory_usage;
mod metadata;
mod metrics;
mod migration;
mod monitoring;
mod mount_check;
mod node;
mod old_disk_flag;
mod peer;
mod storage_workers;
mod time_file;
mod watched_file_system;

pub use arguments::NodeArguments;
pub use config::{ClientLimits, NodeConfig, StorageSettings};
pub use error::NodeError;
pub use memory_usage::{MemoryUsage, read_memory_usage};
pub use migration::migrate_data_directory;
pub use node::Node;
