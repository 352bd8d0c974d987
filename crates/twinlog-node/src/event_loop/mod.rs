//! The event loop, which owns the shard and performs its I/O.

mod call_queue;
mod driver;
mod iteration;
mod storage_workers;
mod time_file;

pub(crate) use self::{driver::run_event_loop, iteration::ShardIo, time_file::TimeFile};
