//! The timeouts that follow from the configuration, the recent jitter and the round trip of the witness.

use std::time::Duration;

use crate::config::ShardConfig;

/// Jitter multiplies the timeouts by at most this factor, so that one long delay is forgotten within 10 s.
const MAX_JITTER_FACTOR: u32 = 8;

/// Each timeout counts from the request that the peer has left without any frame. The comments give the defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PingTimeouts {
    /// The peer is suspected together with its whole rack: 50 ms.
    pub rack_timeout: Duration,
    /// The peer is suspected by itself: 100 ms.
    pub peer_timeout: Duration,
    /// Followers leave a live leader this much more time to fence: 40 ms.
    pub campaign_delay: Duration,
    /// The same if the leader has had a client's call since before the follower's ping: 10 ms.
    pub hedged_campaign_delay: Duration,
}

impl PingTimeouts {
    /// Jitter above the ping delay prolongs the timeouts in proportion, up to `max_timeout`.
    pub fn new(config: &ShardConfig, jitter: Duration, max_timeout: Duration) -> Self {
        let factor = jitter.div_duration_f64(get_ping_delay(config)).clamp(1.0, MAX_JITTER_FACTOR.into());
        let max_campaign_delay = config.campaign_timeout.saturating_sub(config.fence_timeout);
        let scale = |timeout: Duration, max: Duration| {
            Duration::try_from_secs_f64(timeout.as_secs_f64() * factor).map_or(max, |scaled| scaled.min(max))
        };
        let campaign_delay = scale(max_campaign_delay / 5, max_campaign_delay);
        // A step at the ping delay would add 30 ms for the first ms of jitter above it.
        let hedged_share = (0.25 + 0.75 * (factor - 1.0)).min(1.0);
        Self {
            rack_timeout: scale(get_rack_timeout(config), max_timeout),
            peer_timeout: scale(config.fence_timeout / 2, max_timeout),
            campaign_delay,
            hedged_campaign_delay: campaign_delay.mul_f64(hedged_share),
        }
    }
}

/// Each timeout counts from the first sign of a peer's failure. The comments give the defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FailureTimeouts {
    /// The peer is suspected, and leaders with waiting calls fence it: 200 ms.
    pub busy_fence: Duration,
    /// Followers with waiting calls campaign: 400 ms.
    pub busy_campaign: Duration,
    /// 600 ms.
    pub idle_fence: Duration,
    /// 800 ms.
    pub idle_campaign: Duration,
}

impl FailureTimeouts {
    pub fn new(config: &ShardConfig, is_flapping: bool) -> Self {
        // A group without clients gains nothing from following each flap.
        let flap_delay = if is_flapping { config.max_rejoin_delay } else { Duration::ZERO };
        let idle_delay = config.campaign_timeout.saturating_add(flap_delay);
        Self {
            busy_fence: config.fence_timeout,
            busy_campaign: config.campaign_timeout,
            idle_fence: idle_delay.saturating_add(config.fence_timeout),
            idle_campaign: idle_delay.saturating_add(config.campaign_timeout),
        }
    }

    /// Returns the time until a failure that has lasted for `duration` reaches its next timeout.
    pub fn find_remaining_time(self, duration: Duration) -> Option<Duration> {
        let timeouts = [self.busy_fence, self.busy_campaign, self.idle_fence, self.idle_campaign];
        timeouts.into_iter().find(|timeout| duration < *timeout).map(|timeout| timeout - duration)
    }
}

/// Returns `base_timeout`, prolonged by the time that a call with its retries can take at the witness's `round_trip`.
pub(crate) fn get_witness_timeout(base_timeout: Duration, round_trip: Duration) -> Duration {
    base_timeout + round_trip * 4
}

/// Returns `PingTimeouts::rack_timeout` without jitter.
pub(crate) fn get_rack_timeout(config: &ShardConfig) -> Duration {
    config.fence_timeout / 4
}

/// Returns for how long a request may stay without any frame before the peer is pinged: 10 ms.
pub(crate) fn get_ping_delay(config: &ShardConfig) -> Duration {
    config.fence_timeout / 20
}

/// Returns the largest delay that an estimate of the jitter should record.
pub(crate) fn get_max_jitter(config: &ShardConfig) -> Duration {
    get_ping_delay(config) * MAX_JITTER_FACTOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_prolongs_the_timeouts_up_to_their_limits() {
        let compute_timeouts = |jitter_ms| {
            let timeouts = PingTimeouts::new(
                &ShardConfig::default(),
                Duration::from_millis(jitter_ms),
                Duration::from_millis(400),
            );
            [timeouts.rack_timeout, timeouts.peer_timeout, timeouts.campaign_delay].map(|timeout| timeout.as_millis())
        };
        let expected = [[50, 100, 40], [50, 100, 40], [100, 200, 80], [400, 400, 200]];
        assert_eq!([0, 10, 20, 5000].map(compute_timeouts), expected);
    }

    #[test]
    fn jitter_prolongs_the_wait_for_a_client_without_a_step() {
        let compute_wait_ms = |jitter_ms| {
            let timeouts = PingTimeouts::new(&ShardConfig::default(), Duration::from_millis(jitter_ms), Duration::MAX);
            (timeouts.peer_timeout + timeouts.hedged_campaign_delay).as_millis()
        };
        assert_eq!([9, 10, 11, 15, 20, 30].map(compute_wait_ms), [110, 110, 124, 187, 280, 420]);
    }
}
