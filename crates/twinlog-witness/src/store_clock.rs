//! The store's wall clock, which a rebooted node without a peer compares with its own.

use std::{
    sync::{Mutex, PoisonError},
    time::{Instant, SystemTime},
};

/// The time in the store's latest reply, and when its request was sent.
#[derive(Debug, Default)]
pub(crate) struct StoreClock(Mutex<Option<(SystemTime, Instant)>>);

impl StoreClock {
    /// Records that the store's clock showed at most `time` at `instant`. Returns whether this is the first reading.
    pub fn record_time(&self, time: SystemTime, instant: Instant) -> bool {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).replace((time, instant)).is_none()
    }

    pub fn clear_time(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Returns the latest time that the store's clock can show now.
    pub fn get_time(&self) -> Option<SystemTime> {
        let (time, instant) = (*self.0.lock().unwrap_or_else(PoisonError::into_inner))?;
        time.checked_add(instant.elapsed())
    }
}
