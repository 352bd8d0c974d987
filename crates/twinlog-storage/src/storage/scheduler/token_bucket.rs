//! A token bucket that can be overdrawn.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// Returns the time that `byte_count` bytes take at `bytes_per_second`.
pub(in crate::storage) fn compute_duration(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_nanos(byte_count.saturating_mul(1_000_000_000) / bytes_per_second.max(1))
}

/// Unused time that later work may make up for, since timers fire late.
const MAX_BURST: Duration = Duration::from_millis(2);

/// Stores the time at which its balance is zero, so it needs no refill.
#[derive(Default)]
pub(super) struct TokenBucket {
    zero_time: MonotonicTime,
    bytes_per_second: u64,
}

impl TokenBucket {
    pub fn get_zero_time(&self) -> MonotonicTime {
        self.zero_time
    }

    /// Returns from when the next work may start.
    pub fn get_ready_time(&self) -> MonotonicTime {
        subtract_duration(self.zero_time, MAX_BURST)
    }

    /// Applies `bytes_per_second` from `now`, also to the debt.
    pub fn set_rate(&mut self, now: MonotonicTime, bytes_per_second: u64) {
        let previous_rate = std::mem::replace(&mut self.bytes_per_second, bytes_per_second.max(1));
        if previous_rate != self.bytes_per_second && self.zero_time > now {
            let debt = self.zero_time.duration_since(now);
            self.zero_time = now + debt.mul_f64(previous_rate as f64 / self.bytes_per_second as f64);
        }
    }

    /// Charges the estimated size of work that starts at `now`.
    pub fn charge_bytes(&mut self, now: MonotonicTime, byte_count: u64) {
        self.zero_time = self.zero_time.max(now) + compute_duration(byte_count, self.bytes_per_second);
    }

    /// Replaces a charge of `estimated_bytes` by `actual_bytes`.
    pub fn correct_charge(&mut self, estimated_bytes: u64, actual_bytes: u64) {
        let zero_time = self.zero_time + compute_duration(actual_bytes, self.bytes_per_second);
        self.zero_time = subtract_duration(zero_time, compute_duration(estimated_bytes, self.bytes_per_second));
    }
}

fn subtract_duration(time: MonotonicTime, duration: Duration) -> MonotonicTime {
    MonotonicTime(time.0.saturating_sub(duration.as_nanos() as u64))
}
