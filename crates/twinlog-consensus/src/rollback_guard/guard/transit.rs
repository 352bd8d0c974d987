//! Spaces a node's probes by the queue in front of the process that answers them, so that overload enlarges the batches.

use std::time::Duration;

use crate::MonotonicTime;

/// A transit time of up to this much above 1.5 times the lowest one shows no queue.
const QUEUEING_TOLERANCE: Duration = Duration::from_micros(500);
/// A lasting queue raises the spacing to this multiple of its delay. All nodes would oscillate together if they reacted so
/// strongly within a round trip, so that part follows with [`ADAPTATION_TIME`] (journal/witness/batched-reads.md).
const LASTING_SPACING_FACTOR: i64 = 8;
const ADAPTATION_TIME: Duration = Duration::from_millis(400);
/// One probe stands for at most this time.
const MAX_SAMPLE_WEIGHT: Duration = Duration::from_millis(50);
/// A delay counts up to this much above the lasting spacing, so that a short pause of the store or of the node leaves none.
const OUTLIER_MARGIN: Duration = Duration::from_millis(2);

/// Estimates the *transit time* of a call: its latency without its [`crate::RecordReading::service_time`].
///
/// Fewer probes shorten only that part. The process batches whatever has arrived, so its service time does not depend on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct TransitEstimate {
    /// The transit time without a queue. `None` before the first call.
    base: Option<Duration>,
    /// The reply time and the transit time of the latest probe.
    last_probe: (MonotonicTime, Duration),
    lasting_spacing: Duration,
    spacing: Duration,
}

impl TransitEstimate {
    /// Accounts for any call. While `is_probing`, a higher `transit_time` can be the queue of the probes themselves.
    pub fn record_call(&mut self, transit_time: Duration, is_probing: bool) {
        let base = self.base.unwrap_or(transit_time);
        if is_probing {
            self.base = Some(transit_time.min(base));
        } else {
            *self = Self { base: Some(transit_time.min((base * 3 + transit_time) / 4)), ..Self::default() };
        }
    }

    /// Accounts for a probe, after [`Self::record_call`].
    pub fn record_probe(&mut self, now: MonotonicTime, transit_time: Duration, max_spacing: Duration) {
        let convert = |duration: Duration| duration.as_micros().min(u32::MAX.into()) as i64;
        let limit_spacing = |spacing_us: i64| Duration::from_micros(spacing_us.max(0) as u64).min(max_spacing);
        let (previous_time, previous_transit_time) = std::mem::replace(&mut self.last_probe, (now, transit_time));
        // A queue delays successive probes, and jitter mostly does not. The result is negative without a queue.
        let queueing_delay = convert(transit_time.min(previous_transit_time))
            - convert(self.base.unwrap_or_default() * 3 / 2 + QUEUEING_TOLERANCE);
        let lasting_spacing = convert(self.lasting_spacing);
        let target = LASTING_SPACING_FACTOR * queueing_delay.min(lasting_spacing + convert(OUTLIER_MARGIN));
        let weight = convert(now.duration_since(previous_time).min(MAX_SAMPLE_WEIGHT));
        self.lasting_spacing =
            limit_spacing(lasting_spacing + (target - lasting_spacing) * weight / convert(ADAPTATION_TIME));
        self.spacing = limit_spacing(convert(self.lasting_spacing) + queueing_delay);
    }

    /// Returns a spacing that grows with the queueing delay, so that busy nodes share the capacity, whatever that is.
    pub fn get_spacing(&self) -> Duration {
        self.spacing
    }
}
