//! What a running restore reports.

use std::sync::{Mutex, MutexGuard};

/// The long parts of a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RestoreStage {
    #[default]
    Planning,
    /// Counts files.
    Checking,
    /// Counts the bytes of entries.
    Loading,
}

/// The progress at one time.
#[derive(Clone, Debug, Default)]
pub struct RestoreStatus {
    pub stage: RestoreStage,
    pub done_count: u64,
    /// For [`RestoreStage::Loading`], an upper bound.
    pub total_count: u64,
    pub sent_bytes: u64,
}

/// Shared by the tasks of a restore and its observer.
#[derive(Debug, Default)]
pub struct RestoreProgress {
    status: Mutex<RestoreStatus>,
    last_failure: Mutex<Option<String>>,
}

impl RestoreProgress {
    pub fn get_status(&self) -> RestoreStatus {
        lock_mutex(&self.status).clone()
    }

    /// Returns why a request was last repeated since the previous call.
    pub fn take_last_failure(&self) -> Option<String> {
        lock_mutex(&self.last_failure).take()
    }

    pub(super) fn set_stage(&self, stage: RestoreStage, done_count: u64, total_count: u64) {
        *lock_mutex(&self.status) = RestoreStatus { stage, done_count, total_count, sent_bytes: 0 };
    }

    pub(super) fn add_loaded_bytes(&self, read_bytes: usize, sent_bytes: usize) {
        let mut status = lock_mutex(&self.status);
        status.done_count += read_bytes as u64;
        status.sent_bytes += sent_bytes as u64;
    }

    pub(super) fn record_failure(&self, cause: String) {
        *lock_mutex(&self.last_failure) = Some(cause);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
