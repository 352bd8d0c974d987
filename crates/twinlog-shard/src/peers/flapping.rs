//! Remembers the recent failures of a peer, so that a flapping link does not cause a fence and a rejoin per flap.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use crate::config::ShardConfig;

/// Failures that are further apart than this do not add to the rejoin delay.
const FLAP_WINDOW: Duration = Duration::from_secs(30);
/// The rejoin delay after the second recent failure. It doubles with each further one.
const FIRST_REJOIN_DELAY: Duration = Duration::from_millis(250);

/// The failures and recoveries of one peer.
#[derive(Debug, Default)]
pub(crate) struct FailureHistory {
    recovered_at: MonotonicTime,
    /// The start of the current failure.
    failed_at: Option<MonotonicTime>,
    recent_failure_count: u32,
    /// The longest time between a recovery and the next failure, over the last failures that each came within
    /// `max_rejoin_delay`.
    longest_flap_interval: Duration,
}

impl FailureHistory {
    /// Forgets the failures that the time since the last recovery has outdated. Call it when that healthy period ends.
    pub fn forget_old_failures(&mut self, now: MonotonicTime, config: &ShardConfig) {
        let interval = self.get_time_since_recovery(now);
        if interval >= config.max_rejoin_delay {
            self.longest_flap_interval = Duration::ZERO;
        }
        if interval >= FLAP_WINDOW {
            self.recent_failure_count = 0;
        }
    }

    pub fn record_failure(&mut self, now: MonotonicTime, config: &ShardConfig) {
        self.forget_old_failures(now, config);
        self.failed_at = Some(now);
        self.recent_failure_count = self.recent_failure_count.saturating_add(1);
        let interval = self.get_time_since_recovery(now);
        if self.recent_failure_count >= 2 && interval < config.max_rejoin_delay {
            self.longest_flap_interval = self.longest_flap_interval.max(interval);
        }
    }

    /// A failure that has lasted for `max_rejoin_delay` is an outage, and ends the history. Such failures cause no more fences than
    /// the longest delay allows, so a delay after one would only prolong the time on one copy.
    pub fn record_recovery(&mut self, now: MonotonicTime, config: &ShardConfig) {
        if self.failed_at.take().is_some_and(|time| now >= time + config.max_rejoin_delay) {
            *self = Self::default();
        }
        self.recovered_at = now;
    }

    pub fn has_current_failure(&self) -> bool {
        self.failed_at.is_some()
    }

    pub fn get_time_since_recovery(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.recovered_at)
    }

    /// Returns whether the last failure came soon after a recovery. The frames that a cut has delayed report the
    /// silence once more at its end, which is no flap.
    pub fn is_flapping(&self, config: &ShardConfig) -> bool {
        self.longest_flap_interval >= config.heartbeat_interval
    }

    /// Returns for how long the peer must stay healthy: at least twice as long as it did between its last flaps.
    pub fn get_rejoin_delay(&self, config: &ShardConfig) -> Duration {
        let Some(doubling_count) = self.recent_failure_count.checked_sub(2) else { return Duration::ZERO };
        let backoff = FIRST_REJOIN_DELAY * (1 << doubling_count.min(16));
        backoff.max(self.longest_flap_interval * 2).min(config.max_rejoin_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rejoin delay after each failure. Each lasts a second, and follows its healthy interval.
    fn list_rejoin_delays<const N: usize>(intervals_ms: [u64; N]) -> [u128; N] {
        let (config, mut history, mut now) = (ShardConfig::default(), FailureHistory::default(), MonotonicTime(0));
        intervals_ms.map(|interval_ms| {
            now = now + Duration::from_millis(interval_ms);
            history.record_failure(now, &config);
            now = now + Duration::from_secs(1);
            history.record_recovery(now, &config);
            history.get_rejoin_delay(&config).as_millis()
        })
    }

    #[test]
    fn repeated_failures_double_the_rejoin_delay_until_a_healthy_period() {
        assert_eq!(list_rejoin_delays([5000, 5000, 5000, 5000, 30_000]), [0, 250, 500, 1000, 0]);
    }

    #[test]
    fn outage_delays_neither_its_own_rejoin_nor_that_after_the_next_failure() {
        let (config, mut history) = (ShardConfig::default(), FailureHistory::default());
        let delays_ms = [(0, 300), (2000, 14_000), (14_900, 15_200), (15_500, 15_800)].map(|(start_ms, end_ms)| {
            history.record_failure(MonotonicTime(0) + Duration::from_millis(start_ms), &config);
            history.record_recovery(MonotonicTime(0) + Duration::from_millis(end_ms), &config);
            history.get_rejoin_delay(&config).as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 0, 600]);
    }

    #[test]
    fn rejoin_delay_outlasts_the_flaps() {
        assert_eq!(list_rejoin_delays([100, 700, 10, 1900, 3000]), [0, 1400, 1400, 3800, 4000]);
    }
}
