//! Local clusters, fault injection, the load generator, the history checker and reports.
//!
//! [`bench::run_benchmark`] runs a [`workload::Workload`] on a [`local::LocalCluster`] or any other cluster.
//! It records a [`history::History`], passes it to the [`checker`] and returns a [`report::Report`].

pub mod bench;
pub mod checker;
pub mod clock;
pub mod comparison;
pub mod fleet;
pub mod floor;
pub mod floor_relay;
pub mod history;
pub mod load;
pub mod load_processes;
pub mod local;
mod monitor;
pub mod payment;
pub mod random_schedule;
pub mod records;
pub mod report;
pub mod transfer;
pub mod wait;
pub mod workload;

use std::sync::{Mutex, MutexGuard, PoisonError};

/// Locks `mutex`, also after a panic of another thread, which ends the run anyway.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
