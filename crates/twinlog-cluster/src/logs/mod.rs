//! Creates, changes and deletes named logs.
//!
//! [`edits`] has the steps, which perform no I/O. [`procedures`] runs them against the store and the nodes.

mod edits;
mod error;
mod placement;
mod procedures;
mod summary;
#[cfg(test)]
mod tests;

pub use edits::{NewLog, activate_log, build_log_registers, mark_log_deleted, reserve_log, start_log};
pub use error::LogError;
pub(crate) use summary::summarize_logs;
pub use summary::{LogSummary, count_unready_groups};
