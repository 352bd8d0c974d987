//! Keeps a node slow for long enough after its last verdict that it does not flap.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;
use twinlog_core::Backoff;

/// An episode ends this long after the last verdict. The delay doubles with each episode of a series.
const EXIT_DELAY: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(8));
/// It is at least this fraction of the time that the series has lasted, so that rare bursts of a bad machine share one episode.
const SERIES_DIVISOR: u32 = 8;
const MAX_EXIT_DELAY: Duration = Duration::from_secs(60);
/// An episode that starts this soon after the last verdict continues the series.
const SERIES_TIMEOUT: Duration = Duration::from_secs(600);

/// The periods in which this node counts as slow.
#[derive(Default)]
pub(super) struct Episodes {
    /// Set during an episode.
    started_at: Option<MonotonicTime>,
    last_verdict_at: MonotonicTime,
    /// The number and the total duration of the earlier episodes of the series.
    earlier_count: u32,
    earlier_duration: Duration,
}

impl Episodes {
    pub fn is_active(&self) -> bool {
        self.started_at.is_some()
    }

    /// Starts, prolongs or ends an episode. `has_verdict` says that the peers find this node slow at `now`.
    pub fn update_episode(&mut self, now: MonotonicTime, has_verdict: bool) {
        if has_verdict {
            if now >= self.last_verdict_at + SERIES_TIMEOUT {
                *self = Self::default();
            }
            self.started_at.get_or_insert(now);
            self.last_verdict_at = now;
        } else if let Some(started_at) = self.started_at {
            let series_duration = self.earlier_duration + self.last_verdict_at.duration_since(started_at);
            let delay = EXIT_DELAY.with_failure_count(self.earlier_count + 1).get_delay();
            if now >= self.last_verdict_at + delay.max(series_duration / SERIES_DIVISOR).min(MAX_EXIT_DELAY) {
                self.earlier_duration += now.duration_since(started_at);
                (self.started_at, self.earlier_count) = (None, self.earlier_count + 1);
            }
        }
    }
}
