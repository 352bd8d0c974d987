//! Finds the rate of background I/O that leaves WAL flushes fast.

use std::{mem, time::Duration};

use twinlog_consensus::MonotonicTime;

const WINDOW: Duration = Duration::from_millis(50);
/// A rate that no job has waited for during this time is no longer known to be safe.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(1);
/// A write waits for up to two flushes on each node, and its p99 is about six times this latency.
const TARGET_LATENCY: Duration = Duration::from_micros(1500);
/// On a disk that is slow by itself, background work may raise the latency by this factor.
const MAX_LATENCY_FACTOR: f64 = 1.5;
/// The rate is a whole number of increments.
const MAX_INCREMENT_COUNT: u64 = 32;
const MIN_INCREMENT_COUNT: u64 = 1;
/// Each window moves the baseline by this fraction of its difference to the window's latency.
const BASELINE_SMOOTHING_DIVISOR: u32 = 16;

#[derive(Default)]
struct Window {
    start_time: MonotonicTime,
    flush_seconds: f64,
    squared_flush_seconds: f64,
    /// Whether a job has waited for this rate.
    has_backlog: bool,
}

impl Window {
    /// Returns the mean duration of the flush that a write finds in progress, in which long flushes weigh more.
    fn get_latency(&self) -> Option<Duration> {
        (self.flush_seconds > 0.0).then(|| Duration::from_secs_f64(self.squared_flush_seconds / self.flush_seconds))
    }
}

/// Additive increase while jobs wait and flushes are fast, and multiplicative decrease otherwise.
#[derive(Default)]
pub(super) struct SpareRate {
    extra_increment_count: u64,
    /// The latency at the lowest rate. A disk that is slow for another reason raises it, and so still
    /// reaches a rate at which a second copy comes back.
    baseline: Duration,
    last_backlog_time: MonotonicTime,
    window: Window,
}

impl SpareRate {
    pub fn record_flush(&mut self, duration: Duration) {
        self.window.flush_seconds += duration.as_secs_f64();
        self.window.squared_flush_seconds += duration.as_secs_f64().powi(2);
    }

    pub fn record_backlog(&mut self) {
        self.window.has_backlog = true;
        self.last_backlog_time = self.window.start_time;
    }

    pub fn advance_time(&mut self, now: MonotonicTime) {
        if now.duration_since(self.window.start_time) < WINDOW {
            return;
        }
        let window = mem::replace(&mut self.window, Window { start_time: now, ..Window::default() });
        if self.extra_increment_count == 0
            && let Some(latency) = window.get_latency()
        {
            self.baseline = (self.baseline * (BASELINE_SMOOTHING_DIVISOR - 1) + latency) / BASELINE_SMOOTHING_DIVISOR;
        }
        let max_latency = TARGET_LATENCY.max(self.baseline.mul_f64(MAX_LATENCY_FACTOR));
        self.extra_increment_count = if window.get_latency() > Some(max_latency) {
            self.extra_increment_count * 3 / 4
        } else if window.has_backlog {
            (self.extra_increment_count + 1).min(MAX_INCREMENT_COUNT - MIN_INCREMENT_COUNT)
        } else if now.duration_since(self.last_backlog_time) < MAX_IDLE_DURATION {
            self.extra_increment_count
        } else {
            0
        };
    }

    pub fn get_rate(&self, max_bytes_per_second: u64) -> u64 {
        max_bytes_per_second / MAX_INCREMENT_COUNT * (MIN_INCREMENT_COUNT + self.extra_increment_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `window_count` windows with one flush each, and returns the last rate of at most 64.
    fn run_windows(rate: &mut SpareRate, window_count: usize, flush_ms: u64, has_backlog: bool) -> u64 {
        for _ in 0..window_count {
            rate.record_flush(Duration::from_millis(flush_ms));
            if has_backlog {
                rate.record_backlog();
            }
            rate.advance_time(rate.window.start_time + WINDOW);
        }
        rate.get_rate(64)
    }

    #[test]
    fn rate_follows_flush_latency_however_long_the_backlog_lasts() {
        let mut rate = SpareRate::default();
        assert_eq!(run_windows(&mut rate, 1, 1, true), 4);
        assert_eq!(run_windows(&mut rate, 10_000, 1, true), 64);
        assert_eq!(run_windows(&mut rate, 1, 20, true), 48);
        assert_eq!(run_windows(&mut rate, 10, 20, true), 2);
        assert_eq!(run_windows(&mut rate, 64, 1, true), 64);
        assert_eq!(run_windows(&mut rate, 64, 1, false), 2);
    }

    #[test]
    fn disk_that_is_always_slow_reaches_the_limit_and_still_reacts() {
        let mut rate = SpareRate::default();
        assert_eq!(run_windows(&mut rate, 9, 20, true), 2);
        assert_eq!(run_windows(&mut rate, 200, 20, true), 64);
        assert_eq!(run_windows(&mut rate, 1, 60, true), 48);
    }
}
