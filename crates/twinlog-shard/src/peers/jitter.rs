//! Learns how late a link's frames or this node's timers have recently been.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// The estimate halves after each such period without a larger sample.
const HALF_LIFE: Duration = Duration::from_secs(3);

/// The largest recent delay. Delays come in rare bursts, which an average would hide.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct JitterEstimate {
    peak: Duration,
    peak_time: MonotonicTime,
}

impl JitterEstimate {
    pub fn record_delay(&mut self, now: MonotonicTime, delay: Duration) {
        if delay >= self.get_value(now) {
            *self = Self { peak: delay, peak_time: now };
        }
    }

    pub fn get_value(&self, now: MonotonicTime) -> Duration {
        let half_life_count = now.duration_since(self.peak_time).as_secs() / HALF_LIFE.as_secs();
        self.peak / (1 << half_life_count.min(16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peak_survives_smaller_samples_and_halves_over_time() {
        let (mut jitter, start) = (JitterEstimate::default(), MonotonicTime(0));
        jitter.record_delay(start, Duration::from_millis(40));
        jitter.record_delay(start + HALF_LIFE / 2, Duration::from_millis(1));
        let values = [0, 1, 2].map(|count| jitter.get_value(start + HALF_LIFE * count).as_millis());
        assert_eq!(values, [40, 20, 10]);
    }
}
