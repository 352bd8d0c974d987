//! A token bucket whose rate can change at any time.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// A send may start while the balance is not negative, and may exceed it.
pub(super) struct ByteBudget {
    bytes_per_second: f64,
    /// Unused time that later sends may make up for, since timers fire late.
    max_burst: Duration,
    balance_bytes: f64,
    updated_at: MonotonicTime,
}

impl ByteBudget {
    pub fn new(bytes_per_second: f64, max_burst: Duration) -> Self {
        Self { bytes_per_second, max_burst, balance_bytes: 0.0, updated_at: MonotonicTime(0) }
    }

    pub fn get_rate(&self) -> f64 {
        self.bytes_per_second
    }

    pub fn set_rate(&mut self, now: MonotonicTime, bytes_per_second: f64) {
        self.advance_time(now);
        self.bytes_per_second = bytes_per_second;
    }

    /// Returns when the next send may start.
    pub fn get_ready_time(&self) -> MonotonicTime {
        self.updated_at + self.get_debt_duration()
    }

    pub fn get_debt_duration(&self) -> Duration {
        Duration::from_secs_f64((-self.balance_bytes).max(0.0) / self.bytes_per_second)
    }

    /// Returns 0 for a debt.
    pub fn get_balance_bytes(&self) -> usize {
        self.balance_bytes as usize
    }

    pub fn charge_bytes(&mut self, now: MonotonicTime, byte_count: usize) {
        self.advance_time(now);
        self.balance_bytes -= byte_count as f64;
    }

    /// Allows `byte_count` bytes beyond the rate, as far as the balance stays within `max_balance_bytes`.
    pub fn refund_bytes(&mut self, now: MonotonicTime, byte_count: usize, max_balance_bytes: usize) {
        self.advance_time(now);
        self.raise_balance(byte_count as f64, max_balance_bytes as f64);
    }

    fn advance_time(&mut self, now: MonotonicTime) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        self.raise_balance(
            elapsed.as_secs_f64() * self.bytes_per_second,
            self.max_burst.as_secs_f64() * self.bytes_per_second,
        );
    }

    fn raise_balance(&mut self, byte_count: f64, max_balance_bytes: f64) {
        self.balance_bytes = self.balance_bytes.max((self.balance_bytes + byte_count).min(max_balance_bytes));
    }
}
