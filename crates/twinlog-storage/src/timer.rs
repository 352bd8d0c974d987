//! Timers for code that learns the time only when it is polled.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// Returns the time that `byte_count` bytes take at `bytes_per_second`.
pub(crate) fn compute_duration(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_nanos(byte_count.saturating_mul(1_000_000_000) / bytes_per_second.max(1))
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Timer {
    #[default]
    Stopped,
    /// Counts from the next poll.
    Starting(Duration),
    Running(MonotonicTime),
}

impl Timer {
    pub fn is_stopped(&self) -> bool {
        matches!(self, Self::Stopped)
    }

    /// Starts the timer unless it is already running.
    pub fn ensure_started(&mut self, duration: Duration) {
        if self.is_stopped() {
            *self = Self::Starting(duration);
        }
    }

    /// Returns true, and stops the timer, if it has expired.
    pub fn poll_expiry(&mut self, now: MonotonicTime) -> bool {
        if let Self::Starting(duration) = *self {
            *self = Self::Running(now + duration);
        }
        let has_expired = matches!(*self, Self::Running(deadline) if deadline <= now);
        if has_expired {
            *self = Self::Stopped;
        }
        has_expired
    }

    /// Returns true if the timer is stopped or has expired.
    pub fn poll_ready(&mut self, now: MonotonicTime) -> bool {
        self.poll_expiry(now);
        self.is_stopped()
    }

    /// Returns when the timer must be polled next.
    pub fn get_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        match *self {
            Self::Stopped => None,
            Self::Starting(_) => Some(now),
            Self::Running(deadline) => Some(deadline),
        }
    }

    /// Extends the timer by the time that `byte_count` bytes take, which makes it a rate limiter.
    pub fn charge_bytes(&mut self, byte_count: u64, bytes_per_second: u64) {
        let duration = compute_duration(byte_count, bytes_per_second);
        *self = match *self {
            Self::Stopped => Self::Starting(duration),
            Self::Starting(earlier) => Self::Starting(earlier + duration),
            Self::Running(deadline) => Self::Running(deadline + duration),
        };
    }
}
