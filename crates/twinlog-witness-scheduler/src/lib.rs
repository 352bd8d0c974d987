//! The deterministic schedulers of a node's calls to the witness store. They do no I/O and read no clock.

mod batch_queue;
mod congestion;
mod probe_channel;
mod probes;
mod queue;
mod record_schedule;
mod registers;
mod relay_check;
mod takeover;

pub use batch_queue::BatchQueue;
pub use congestion::get_storm_duration;
pub use probe_channel::ProbeSequence;
pub use probes::{ProbeConfig, ProbeId, ProbeScheduler};
pub use queue::Priority;
pub use record_schedule::RecordSchedule;
pub use registers::{BatchId, BatchResult, RegisterBatch, RegisterScheduler, SchedulerConfig, SchedulerStatistics};
pub use relay_check::{RelayCheck, RelayedRead};
pub use takeover::{TakeoverClaim, TakeoverReading, TakeoverRequest};
