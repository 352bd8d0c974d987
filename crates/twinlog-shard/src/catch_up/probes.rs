//! Turns the timestamps of a probe to one peer into the time that it has waited on the way.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

/// The lowest value of the last one or two such periods counts as that of an empty queue. Routes change, and clocks drift.
const MINIMUM_PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RecentMinimum {
    /// Those of the previous and the current period.
    minima_ns: [Option<i64>; 2],
    period_end: MonotonicTime,
}

impl RecentMinimum {
    /// Records `value_ns`, and returns the minimum.
    pub fn add_value(&mut self, now: MonotonicTime, value_ns: i64) -> i64 {
        if now >= self.period_end {
            self.minima_ns = [self.minima_ns[1].filter(|_| now < self.period_end + MINIMUM_PERIOD), None];
            self.period_end = now + MINIMUM_PERIOD;
        }
        let current_ns = self.minima_ns[1].map_or(value_ns, |min_ns| min_ns.min(value_ns));
        self.minima_ns[1] = Some(current_ns);
        self.minima_ns[0].map_or(current_ns, |min_ns| min_ns.min(current_ns))
    }
}

/// What one probe shows, compared with the earlier ones to its peer.
#[derive(Clone, Copy)]
pub(super) struct DelaySample {
    /// How long the probe has waited in the link's queue and in the two event loops.
    pub delay: Duration,
    /// How much the transit time of the echo differs from that of the previous one. The echo passes the same event loops, but
    /// not the queue that this node fills.
    pub noise: Duration,
}

/// The transit times to and from one peer. They include the difference of the two monotonic clocks.
#[derive(Default)]
pub(super) struct TransitTimes {
    base: RecentMinimum,
    /// Those of the previous probe and of its echo.
    previous_ns: Option<(i64, i64)>,
}

impl TransitTimes {
    /// Returns `None` for the first probe. `received_at` is a time of the peer's clock.
    pub fn measure_delay(
        &mut self,
        now: MonotonicTime,
        sent_at: MonotonicTime,
        received_at: MonotonicTime,
    ) -> Option<DelaySample> {
        let (probe_ns, echo_ns) =
            (received_at.0.wrapping_sub(sent_at.0) as i64, now.0.wrapping_sub(received_at.0) as i64);
        let (previous_probe_ns, previous_echo_ns) = self.previous_ns.replace((probe_ns, echo_ns))?;
        // A peer that is paused after reading its clock reports too early an arrival. Taken as the minimum, that would make
        // all later probes look delayed. So two consecutive probes must show a low transit time.
        let base_ns = self.base.add_value(now, probe_ns.max(previous_probe_ns));
        Some(DelaySample {
            delay: Duration::from_nanos(probe_ns.abs_diff(base_ns.min(probe_ns))),
            noise: Duration::from_nanos(echo_ns.abs_diff(previous_echo_ns)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of each probe, from the second in which it is sent and its transit time in ms.
    fn measure_delays_ms<const N: usize>(probes: [(u64, i64); N]) -> [u128; N] {
        let mut times = TransitTimes::default();
        probes.map(|(time_s, transit_ms)| {
            let now = MonotonicTime(time_s * 1_000_000_000);
            let sample =
                times.measure_delay(now, now, MonotonicTime(now.0.wrapping_add_signed(transit_ms * 1_000_000)));
            sample.map_or(0, |sample| sample.delay.as_millis())
        })
    }

    #[test]
    fn base_delay_follows_a_longer_route() {
        assert_eq!(measure_delays_ms([(0, -70), (0, -70), (1, 80), (2, 80), (4, 80), (5, 83)]), [0, 0, 150, 150, 0, 3]);
    }

    #[test]
    fn early_timestamp_of_a_paused_peer_does_not_lower_the_base_delay() {
        assert_eq!(measure_delays_ms([(0, 5), (0, 5), (0, -83), (0, 5), (0, 7)]), [0, 0, 0, 0, 2]);
    }
}
