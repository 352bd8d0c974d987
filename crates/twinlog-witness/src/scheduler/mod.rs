//! The deterministic schedulers of a node's calls to the store.

mod congestion;
mod probe_channel;
mod probe_queue;
mod probes;
mod queue;
mod registers;

pub use probe_queue::{PROBE_WAIT_TIMEOUT, ProbeQueue};
pub use probes::{ProbeConfig, ProbeId, ProbeRoute, ProbeScheduler, ProbeSequence};
pub use queue::Priority;
pub use registers::{BatchId, BatchResult, RegisterBatch, RegisterScheduler, SchedulerConfig, SchedulerStatistics};
