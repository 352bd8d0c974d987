//! The timeouts of the failure detector, which follow from the configuration and the recent jitter.

use std::time::Duration;

use crate::ShardConfig;

/// Jitter multiplies the timeouts by at most this factor, so that one long delay is forgotten within 10 s.
const MAX_JITTER_FACTOR: u32 = 8;

/// The comments give the defaults.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Timeouts {
    /// A request has had no frame from the peer, and its whole rack answers no ping: 50 ms.
    pub rack_timeout: Duration,
    /// A request has had no frame from the peer, which answers no ping: 100 ms.
    pub ping_timeout: Duration,
    /// No frame has arrived: 200 ms. This limits the other two.
    pub silence_timeout: Duration,
    /// After an unanswered ping, followers leave a live leader this much more time to fence: 40 ms.
    pub campaign_delay: Duration,
}

impl Timeouts {
    /// Jitter above the ping delay prolongs the timeouts in proportion. Only `jitter_before_silence` prolongs the
    /// longest, because later jitter can come from the failover itself, as on a host with many nodes.
    pub fn new(config: &ShardConfig, jitter: Duration, jitter_before_silence: Duration) -> Self {
        let scale_timeout = |timeout: Duration, jitter: Duration| {
            let factor = jitter.div_duration_f64(get_ping_delay(config)).clamp(1.0, MAX_JITTER_FACTOR.into());
            Duration::try_from_secs_f64(timeout.as_secs_f64() * factor).unwrap_or(Duration::MAX)
        };
        let fence_timeout = config.fence_timeout;
        let silence_timeout = scale_timeout(fence_timeout / 2, jitter_before_silence);
        let silence_timeout = silence_timeout.clamp(fence_timeout, fence_timeout.saturating_mul(2));
        let max_campaign_delay = config.campaign_timeout.saturating_sub(fence_timeout);
        Self {
            rack_timeout: scale_timeout(fence_timeout / 4, jitter).min(silence_timeout),
            ping_timeout: scale_timeout(fence_timeout / 2, jitter).min(silence_timeout),
            silence_timeout,
            campaign_delay: scale_timeout(max_campaign_delay / 5, jitter).min(max_campaign_delay),
        }
    }
}

/// Returns for how long a request may stay without any frame before the peer is pinged: 10 ms.
pub(crate) fn get_ping_delay(config: &ShardConfig) -> Duration {
    config.fence_timeout / 20
}

/// Returns the largest delay that a [`JitterEstimate`](super::jitter::JitterEstimate) should record.
pub(crate) fn get_max_jitter(config: &ShardConfig) -> Duration {
    get_ping_delay(config) * MAX_JITTER_FACTOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_prolongs_the_timeouts_up_to_their_limits() {
        let compute_timeouts = |jitter_ms| {
            let jitter = Duration::from_millis(jitter_ms);
            let timeouts = Timeouts::new(&ShardConfig::default(), jitter, jitter);
            [timeouts.rack_timeout, timeouts.ping_timeout, timeouts.campaign_delay].map(|timeout| timeout.as_millis())
        };
        let expected = [[50, 100, 40], [50, 100, 40], [100, 200, 80], [400, 400, 200]];
        assert_eq!([0, 10, 20, 5000].map(compute_timeouts), expected);
    }
}
