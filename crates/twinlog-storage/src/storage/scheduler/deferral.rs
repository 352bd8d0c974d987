//! Lets compaction wait for transfers for a bounded time, so that the rates of the two do not add up.

use std::{mem, time::Duration};

use twinlog_consensus::MonotonicTime;

/// Transfers count as running for this long after a step.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// A rebuild can take hours, in which key runs must be merged and trimmed records freed.
const MAX_DEFERRED_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct CompactionDeferral {
    transfer_end_time: MonotonicTime,
    update_time: MonotonicTime,
    /// Grows while transfers run, and falls at the same pace between them.
    deferred_duration: Duration,
}

impl CompactionDeferral {
    pub fn record_transfer_step(&mut self, now: MonotonicTime) {
        self.transfer_end_time = now + MAX_STEP_INTERVAL;
    }

    pub fn are_transfers_running(&self, now: MonotonicTime) -> bool {
        now < self.transfer_end_time
    }

    /// Returns whether compaction is deferred from `now` until the next call.
    pub fn advance_time(&mut self, now: MonotonicTime) -> bool {
        let elapsed = now.duration_since(mem::replace(&mut self.update_time, now));
        if !self.are_transfers_running(now) {
            self.deferred_duration = self.deferred_duration.saturating_sub(elapsed);
            return false;
        }
        self.deferred_duration = (self.deferred_duration + elapsed).min(MAX_DEFERRED_DURATION);
        self.deferred_duration < MAX_DEFERRED_DURATION
    }
}
