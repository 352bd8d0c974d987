//! The time base of a run.

use std::time::{Duration, Instant};

/// Measures microseconds since the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    start: Instant,
}

impl RunClock {
    /// `start` may be in the future. The clock reads 0 until then.
    pub fn new(start: Instant) -> Self {
        Self { start }
    }

    /// Returns the current time, rounded down.
    pub fn get_time_us(self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Returns the current time, rounded up.
    pub fn get_upper_time_us(self) -> u64 {
        self.get_time_us() + 1
    }

    pub fn get_instant(self, time_us: u64) -> Instant {
        self.start + Duration::from_micros(time_us)
    }

    /// Waits until `time_us`, with Tokio's resolution of 1 ms.
    pub async fn sleep_until(self, time_us: u64) {
        tokio::time::sleep_until(self.get_instant(time_us).into()).await;
    }
}
