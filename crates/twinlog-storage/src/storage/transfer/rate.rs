//! Adapts the rate of transfers to the latency of WAL flushes. `journal/bulk-catch-up.md` has the measurements.

use std::{collections::BTreeMap, time::Duration};

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime};

const WINDOW: Duration = Duration::from_millis(100);
/// A write waits for up to two flushes, so longer ones endanger a commit latency of 10 ms.
const SLOW_FLUSH_DURATION: Duration = Duration::from_millis(4);
/// The rate is a whole number of steps.
const MAX_STEP_COUNT: u64 = 16;
/// A second copy must come back even on a disk that is always slow.
const MIN_STEP_COUNT: u64 = 2;
/// An offer after this long without a transfer belongs to a new catch-up.
const CATCH_UP_PAUSE: Duration = Duration::from_secs(10);

/// Additive increase while transfers run and flushes are fast, and multiplicative decrease otherwise.
/// A short catch-up therefore never reaches the full rate.
#[derive(Default)]
pub(in crate::storage) struct RateController {
    extra_step_count: u64,
    window_start: MonotonicTime,
    slow_flush_time: Duration,
    last_offer_time: MonotonicTime,
    /// The last index of each group's latest snapshot in the current catch-up.
    offered_indexes: BTreeMap<GroupId, LogIndex>,
    /// Set once retention has been faster than a transfer. A reduced rate might then never restore the second copy.
    is_full_rate_required: bool,
}

impl RateController {
    pub fn record_flush(&mut self, duration: Duration) {
        if duration >= SLOW_FLUSH_DURATION {
            self.slow_flush_time += duration;
        }
    }

    /// Records the bounds of a snapshot that this node offers or is offered.
    pub fn record_offer(
        &mut self,
        now: MonotonicTime,
        group_id: GroupId,
        compacted_index: LogIndex,
        last_index: LogIndex,
    ) {
        if now.duration_since(self.window_start.max(self.last_offer_time)) >= CATCH_UP_PAUSE {
            self.offered_indexes.clear();
            self.is_full_rate_required = false;
        }
        self.last_offer_time = now;
        let previous_index = self.offered_indexes.insert(group_id, last_index);
        self.is_full_rate_required |= previous_index.is_some_and(|index| index < compacted_index);
    }

    /// Returns the rate for a chunk that is transferred at `now`.
    pub fn update_rate(&mut self, now: MonotonicTime, max_bytes_per_second: u64) -> u64 {
        let elapsed = now.duration_since(self.window_start);
        if elapsed >= WINDOW {
            self.extra_step_count = if elapsed >= 10 * WINDOW {
                0
            } else if self.slow_flush_time > elapsed / 10 {
                self.extra_step_count * 3 / 4
            } else {
                (self.extra_step_count + 1).min(MAX_STEP_COUNT - MIN_STEP_COUNT)
            };
            (self.window_start, self.slow_flush_time) = (now, Duration::ZERO);
        }
        if self.is_full_rate_required {
            return max_bytes_per_second;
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
        assert_eq!(run_windows(&mut controller, 20, 20), Some(200));
        assert_eq!(run_windows(&mut controller, 20, 1), Some(1600));
        assert_eq!(controller.update_rate(controller.window_start + Duration::from_secs(5), 1600), 200);
    }

    #[test]
    fn rate_is_full_on_a_slow_disk_once_retention_outruns_a_transfer() {
        let mut controller = RateController::default();
        let mut get_rate_after_offer = |pause, compacted_index, last_index| {
            let now = controller.window_start + pause;
            controller.record_offer(now, GroupId(0), LogIndex(compacted_index), LogIndex(last_index));
            run_windows(&mut controller, 5, 20)
        };
        assert_eq!(get_rate_after_offer(WINDOW, 50, 100), Some(200));
        assert_eq!(get_rate_after_offer(WINDOW, 100, 200), Some(200));
        assert_eq!(get_rate_after_offer(WINDOW, 201, 300), Some(1600));
        assert_eq!(get_rate_after_offer(CATCH_UP_PAUSE, 900, 1000), Some(200));
    }
}
