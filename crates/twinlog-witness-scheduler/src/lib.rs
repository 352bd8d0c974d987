//! The deterministic schedulers of a node's calls to the witness store. They do no I/O and read no clock.

mod congestion;
mod probe_channel;
mod probe_queue;
mod probes;
mod queue;
mod record_schedule;
mod registers;
mod takeover;

pub use probe_channel::ProbeSequence;
pub use probe_queue::{PROBE_WAIT_TIMEOUT, ProbeQueue};
pub use probes::{ProbeConfig, ProbeId, ProbeRoute, ProbeScheduler};
pub use queue::Priority;
pub use record_schedule::RecordSchedule;
pub use registers::{BatchId, BatchResult, RegisterBatch, RegisterScheduler, SchedulerConfig, SchedulerStatistics};
pub use takeover::{TakeoverClaim, TakeoverReading, TakeoverRequest};
