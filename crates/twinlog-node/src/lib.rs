//! The node process. It drives one [`twinlog_shard::Shard`] with sockets, threads and gRPC services.
//!
//! The shard and the peer connections share one thread, and the gRPC services have another (`client_threads`). The
//! path of a write is `grpc::call`, `shard_handle`, `event_loop` and the shard, then `peer::link` and the storage workers
//! in parallel, and back.

mod access;
mod arguments;
mod budget;
mod catch_up;
mod cgroup;
mod client_threads;
mod clock;
mod config;
mod controller;
mod disk;
mod error;
mod event_loop;
mod grpc;
mod launcher;
mod memory;
mod metadata;
mod metrics;
mod migration;
mod monitoring;
mod mount_table;
mod node;
mod peer;
mod runtime;
mod shard_handle;
mod startup;
mod status;
mod wal_positions;

pub use arguments::NodeArguments;
pub use config::{ClientLimits, NodeConfig, StorageSettings};
pub use error::NodeError;
pub use memory::{MemoryPlan, MemoryUsage, read_memory_usage};
pub use migration::migrate_data_directory;
pub use node::Node;
pub use runtime::create_runtime;
