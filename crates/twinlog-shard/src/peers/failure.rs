//! What a peer's failure allows after how long: the table under "Failure detection" in `docs/internals/architecture.md`.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::timeouts::Timeouts;
use crate::ShardConfig;

/// The sign from which a failure is inferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FailureCause {
    OneWayLink,
    Silence,
    StalledDisk,
    UnansweredPing,
    RackCut,
    /// The replica certainly does not run, for the given reason.
    Terminated(&'static str),
}

impl FailureCause {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::OneWayLink => "the peer does not hear this node",
            Self::Silence | Self::UnansweredPing => "the peer is silent",
            Self::StalledDisk => "the peer's flush does not finish",
            Self::RackCut => "every peer in the other rack is silent",
            Self::Terminated(reason) => reason,
        }
    }
}

/// The result of the failure detector for a suspected peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Failure {
    pub cause: FailureCause,
    pub failed_since: MonotonicTime,
    pub detected_at: MonotonicTime,
    pub is_flapping: bool,
    pub timeouts: Timeouts,
}

/// The state of a replica whose peer has failed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FailoverCase {
    pub is_leader: bool,
    pub has_waiting_calls: bool,
    /// A client asks this replica because the leader has not answered it.
    pub has_hedged_call: bool,
    pub store_latency: Duration,
    /// For how long register calls have been outstanding without interruption.
    pub store_busy_duration: Duration,
    /// The result of `ShardContext::get_stagger_delay`.
    pub stagger_delay: Duration,
}

/// Returns the time from `failed_since` until a leader fences, or a follower campaigns at the witness.
pub(crate) fn get_failover_delay(config: &ShardConfig, failure: Failure, case: FailoverCase) -> Duration {
    let timeouts = failure.timeouts;
    // A group without clients gains nothing from following each flap.
    let flap_delay = if failure.is_flapping { config.max_rejoin_delay } else { Duration::ZERO };
    let idle_fence_delay = timeouts.silence_timeout.saturating_add(config.campaign_timeout).saturating_add(flap_delay);
    let follower_delay = config.campaign_timeout.saturating_sub(config.fence_timeout);
    let idle_campaign_delay = idle_fence_delay.saturating_add(follower_delay);
    // On a slow store, the reads of campaigns would queue ahead of the fences that make them needless.
    let is_store_fast = case.store_latency <= config.fence_timeout / 8;
    let is_store_saturated =
        !is_store_fast && case.store_latency.max(case.store_busy_duration) > config.fence_timeout * 3 / 4;
    match failure.cause {
        FailureCause::Terminated(_) => Duration::ZERO,
        _ if case.is_leader && case.has_waiting_calls => Duration::ZERO,
        _ if case.is_leader => idle_fence_delay,
        _ if !case.has_waiting_calls => idle_campaign_delay.saturating_add(case.stagger_delay),
        _ if is_store_saturated => idle_campaign_delay,
        // A live leader has had that client's call for long, however late this node began its own ping.
        FailureCause::UnansweredPing if is_store_fast && case.has_hedged_call => {
            timeouts.ping_timeout.saturating_add(timeouts.campaign_delay)
        }
        FailureCause::RackCut | FailureCause::UnansweredPing if is_store_fast => {
            failure.detected_at.duration_since(failure.failed_since).saturating_add(timeouts.campaign_delay)
        }
        _ => timeouts.silence_timeout.saturating_add(follower_delay),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delays of a leader and of a follower with waiting calls, and then those without.
    fn list_delays_ms(cause: FailureCause, is_flapping: bool, store_latency_ms: u64) -> [u128; 4] {
        let config = ShardConfig::default();
        let timeouts = Timeouts::new(&config, Duration::ZERO, Duration::ZERO);
        let timeout = if cause == FailureCause::RackCut { timeouts.rack_timeout } else { timeouts.ping_timeout };
        let failure = Failure {
            cause,
            failed_since: MonotonicTime(0),
            detected_at: MonotonicTime(0) + timeout,
            is_flapping,
            timeouts,
        };
        let store_latency = Duration::from_millis(store_latency_ms);
        [(true, true), (false, true), (true, false), (false, false)].map(|(is_leader, has_waiting_calls)| {
            let case = FailoverCase { is_leader, has_waiting_calls, store_latency, ..FailoverCase::default() };
            get_failover_delay(&config, failure, case).as_millis()
        })
    }

    #[test]
    fn delays_match_the_documented_table() {
        assert_eq!(list_delays_ms(FailureCause::RackCut, false, 25), [0, 90, 600, 800]);
        assert_eq!(list_delays_ms(FailureCause::UnansweredPing, false, 25), [0, 140, 600, 800]);
        assert_eq!(list_delays_ms(FailureCause::Silence, false, 25), [0, 400, 600, 800]);
        assert_eq!(list_delays_ms(FailureCause::RackCut, false, 150), [0, 400, 600, 800]);
        assert_eq!(list_delays_ms(FailureCause::RackCut, false, 151), [0, 800, 600, 800]);
        assert_eq!(list_delays_ms(FailureCause::Silence, true, 0), [0, 400, 4600, 4800]);
        assert_eq!(list_delays_ms(FailureCause::Terminated("exit"), true, 151), [0; 4]);
    }
}
