//! Fills an empty group from a backup. `docs/internals/restore.md` has the rules.
//!
//! A [`RestoreStream`] turns the backup's entries into commands for the new log, and the leader decides each step with
//! [`decide_restore_step`].

mod step;
mod stream;
#[cfg(test)]
mod tests;

pub use step::{MAX_BASE_BYTES, RestoreAction, check_restored_command, decide_restore_step};
pub use stream::{RestoreStream, RestoreStreamError};
