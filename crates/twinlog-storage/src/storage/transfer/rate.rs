//! Adapts the rate of transfers to the latency of WAL flushes. `journal/bulk-catch-up.md` has the measurements.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

const WINDOW: Duration = Duration::from_millis(100);
/// A write waits for up to two flushes, so longer ones endanger a commit latency of 10 ms.
const SLOW_FLUSH_DURATION: Duration = Duration::from_millis(4);
/// The rate is a whole number of steps.
const MAX_STEP_COUNT: u64 = 16;
const MIN_STEP_COUNT: u64 = 2;
/// The lowest rate rises by one step in this many windows. On a disk that is always slow, a constant fraction of the
/// limit could stay below the rate of writes, and the second copy would never come back.
const WINDOWS_PER_MINIMUM_STEP: u64 = 10;

/// Additive increase while transfers run and flushes are fast, and multiplicative decrease otherwise.
/// A short catch-up therefore never reaches the full rate.
#[derive(Default)]
pub(in crate::storage) struct RateController {
    extra_step_count: u64,
    /// The windows since the last pause.
    window_count: u64,
    window_start: MonotonicTime,
    slow_flush_time: Duration,
}

impl RateController {
    pub fn record_flush(&mut self, duration: Duration) {
        if duration >= SLOW_FLUSH_DURATION {
            self.slow_flush_time += duration;
        }
    }

    /// Returns the rate for a chunk that is transferred at `now`.
    pub fn update_rate(&mut self, now: MonotonicTime, max_bytes_per_second: u64) -> u64 {
        let elapsed = now.duration_since(self.window_start);
        if elapsed >= WINDOW {
            self.window_count += 1;
            let extra_step_count = if elapsed >= 10 * WINDOW {
                self.window_count = 0;
                0
            } else if self.slow_flush_time > elapsed / 10 {
                self.extra_step_count * 3 / 4
            } else {
                self.extra_step_count + 1
            };
            self.extra_step_count =
                extra_step_count.max(self.window_count / WINDOWS_PER_MINIMUM_STEP).min(MAX_STEP_COUNT - MIN_STEP_COUNT);
            (self.window_start, self.slow_flush_time) = (now, Duration::ZERO);
        }
        max_bytes_per_second / MAX_STEP_COUNT * (MIN_STEP_COUNT + self.extra_step_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `window_count` windows with one flush each, and returns the last rate of at most 1600.
    fn run_windows(controller: &mut RateController, window_count: usize, flush_ms: u64) -> Option<u64> {
        let rates = (0..window_count).map(|_| {
            controller.record_flush(Duration::from_millis(flush_ms));
            controller.update_rate(controller.window_start + WINDOW, 1600)
        });
        rates.collect::<Vec<_>>().pop()
    }

    #[test]
    fn rate_follows_flush_latency_and_restarts_after_a_pause() {
        let mut controller = RateController::default();
        assert_eq!(run_windows(&mut controller, 1, 1), Some(300));
        assert_eq!(run_windows(&mut controller, 20, 1), Some(1600));
        assert_eq!(run_windows(&mut controller, 1, 20), Some(1200));
        assert_eq!(run_windows(&mut controller, 20, 20), Some(600));
        assert_eq!(run_windows(&mut controller, 20, 1), Some(1600));
        assert_eq!(controller.update_rate(controller.window_start + Duration::from_secs(5), 1600), 200);
    }

    #[test]
    fn rate_reaches_the_limit_on_a_disk_that_is_always_slow() {
        let mut controller = RateController::default();
        assert_eq!(run_windows(&mut controller, 9, 20), Some(200));
        assert_eq!(run_windows(&mut controller, 131, 20), Some(1600));
    }
}
