//! The deterministic schedulers of a node's calls to the store.

mod congestion;
mod probes;
mod queue;
mod registers;

pub use probes::{ProbeConfig, ProbeId, ProbeScheduler, ProbeSequence};
pub use queue::Priority;
pub use registers::{BatchId, BatchResult, RegisterBatch, RegisterScheduler, SchedulerConfig, SchedulerStatistics};
