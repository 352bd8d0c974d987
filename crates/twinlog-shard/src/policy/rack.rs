//! When a node claims the takeover for its rack after a cut.
//!
//! Leaders in both racks cannot reach each other, so one CAS decides which rack takes over all groups. The delays here only
//! rank the claims. journal/protocol/takeover-claim.md has the alternatives.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::timeouts::FailureTimeouts;
use crate::config::ShardConfig;

/// What a node does for the groups whose peer may be running behind a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum TakeoverStage {
    /// No group fences or campaigns, because the node is about to learn whether and where it may.
    Waiting,
    /// Each group follows its own calls, as after the failure of one peer.
    #[default]
    PerGroup,
    /// The other rack has the claim, so no group fences, campaigns or logs a call.
    Yielding,
    /// Every leader fences, and every follower campaigns unless it would be a worse leader than its peer.
    TakingOver,
    /// The other rack's claim has expired, and its fences have probably made those of this node fail. So a leader yields until it has
    /// read its register after `since`. The stage is then like [`Self::Completing`].
    Checking { since: MonotonicTime },
    /// The other rack has had the time to fence for the remaining groups, so every follower campaigns.
    Completing,
}

/// The best sign that clients have reached a node since the cut began. An earlier call may be from a client that has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ClientContact {
    Writer,
    Reader,
    None,
}

/// What a node knows when it detects a cut.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CutProperties {
    pub is_preferred: bool,
    pub has_solo_leader: bool,
    /// The peers know that this node's disk is full, so they do not wait for its claim to expire.
    pub is_known_full: bool,
    pub is_flapping: bool,
    /// The only peer in the other rack refuses connections, which is nearly always the exit of its process.
    pub is_process_exit: bool,
    /// The time from the detection until the winner takes idle groups too. One silent peer may only be paused.
    pub idle_group_delay: Duration,
    /// How much later than usual the other rack can claim for a writer.
    pub remote_claim_lag: Duration,
    /// The same for the peer there that has reported the least. One claim wins for its whole rack.
    pub min_remote_claim_lag: Duration,
    /// For how long this node has waited for an answer of the other rack.
    pub detection_duration: Duration,
    /// The round trip of a slow witness, and otherwise zero.
    pub slow_round_trip: Duration,
}

/// Returns whether `racks[0]` goes before `racks[1]`. Groups that commit alone cannot change their rack, so a rack goes first if only it
/// has such leaders. Otherwise the setting decides, then the placement of the leaders, and then the order of the names.
pub(crate) fn is_rack_preferred(
    config: &ShardConfig,
    leader_rack: Option<&str>,
    racks: [&str; 2],
    has_solo_leader: [bool; 2],
) -> bool {
    let get_rank = |index: usize| {
        (
            !has_solo_leader[index],
            config.preferred_rack.as_deref() != Some(racks[index]),
            leader_rack != Some(racks[index]),
            racks[index],
        )
    };
    get_rank(0) < get_rank(1)
}

/// Returns the time from the detection of a cut to the node's claim.
///
/// Without `reaches_own_rack` the node may be the only one that is cut off, so all groups of its peers fail over first.
pub(crate) fn get_claim_delay(
    config: &ShardConfig,
    cut: CutProperties,
    contact: ClientContact,
    reaches_own_rack: bool,
) -> Duration {
    let timeouts = FailureTimeouts::new(config, cut.is_flapping);
    let rank_interval = get_rank_interval(config, cut.is_flapping);
    let rack_delay = if cut.is_preferred { Duration::ZERO } else { rank_interval };
    // The preferred rack detects a cut late if its leaders wait for a slow witness, and so send nothing. The elections of the other
    // rack would then take three such round trips.
    let witness_lag = (cut.slow_round_trip / 2).min(config.fence_timeout);
    let lag = cut.remote_claim_lag + witness_lag;
    match contact {
        _ if !reaches_own_rack => timeouts.idle_campaign.saturating_add(config.campaign_timeout) + rack_delay,
        _ if !config.fail_over_to_one_rack => Duration::ZERO,
        ClientContact::Writer if cut.is_process_exit => Duration::ZERO,
        _ if cut.is_process_exit => config.heartbeat_interval * 3 / 2,
        ClientContact::Writer if cut.is_preferred => Duration::ZERO,
        ClientContact::Writer if cut.is_flapping => rack_delay,
        // The preferred rack has read the key and ranked itself before its detection.
        ClientContact::Writer => get_preferred_rack_lag(config, cut).max(witness_lag) + rack_delay * 2 / 3,
        ClientContact::Reader => lag + rank_interval * 2 + rack_delay,
        // A cluster without clients gains nothing from following each flap.
        ClientContact::None if cut.is_flapping => timeouts.idle_fence + rack_delay,
        ClientContact::None => lag + rank_interval * 4 + rack_delay,
    }
}

/// Returns how much later than this node the preferred rack may detect the cut. A node with jitter often measures more during the
/// silence than it has reported, but waits for at most twice `fence_timeout`.
fn get_preferred_rack_lag(config: &ShardConfig, cut: CutProperties) -> Duration {
    (cut.min_remote_claim_lag * 3).min(config.fence_timeout.saturating_mul(2).saturating_sub(cut.detection_duration))
}

/// Returns the time between the claims of two consecutive ranks.
pub(crate) fn get_rank_interval(config: &ShardConfig, is_flapping: bool) -> Duration {
    // On a flapping link jitter delays the detection, and the last winner must win again while it leads groups alone.
    if is_flapping {
        config.campaign_timeout
    } else {
        (config.campaign_timeout.saturating_sub(config.fence_timeout) / 4).max(config.heartbeat_interval) * 3 / 2
    }
}

/// Returns how much later than a call of a delegate another node makes its own, unless a notice has brought the result: 25 ms.
pub(crate) fn get_notice_timeout(config: &ShardConfig) -> Duration {
    config.fence_timeout / 8
}

/// Returns the time between two renewals of a claim by a node whose takeover makes progress.
pub(crate) fn get_renewal_interval(config: &ShardConfig, round_trip: Duration) -> Duration {
    config.campaign_timeout / 4 + round_trip * 2
}

/// Returns for how long a claim holds off the other rack without a renewal.
pub(crate) fn get_claim_timeout(config: &ShardConfig, round_trip: Duration) -> Duration {
    get_renewal_interval(config, round_trip) * 4
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_start_at_the_documented_times() {
        use ClientContact::{Reader, Writer};
        for case @ (contact, reaches_own_rack, is_flapping, is_process_exit, expected_ms) in [
            (Writer, true, false, false, [0, 50]),
            (Writer, true, true, false, [0, 400]),
            (Reader, true, false, false, [150, 225]),
            (ClientContact::None, true, false, false, [300, 375]),
            (ClientContact::None, true, true, false, [4600, 5000]),
            (Writer, true, false, true, [0, 0]),
            (ClientContact::None, true, true, true, [75, 75]),
            (Writer, false, false, true, [1200, 1275]),
            (Writer, false, true, false, [5200, 5600]),
        ] {
            let delays_ms = [true, false].map(|is_preferred| {
                let cut = CutProperties { is_preferred, is_flapping, is_process_exit, ..Default::default() };
                get_claim_delay(&ShardConfig::default(), cut, contact, reaches_own_rack).as_millis()
            });
            assert_eq!(delays_ms, expected_ms, "{case:?}");
        }
    }

    #[test]
    fn exactly_one_rack_is_preferred() {
        for (setting, leader_rack, [is_a_solo, is_b_solo], expected) in [
            (None, None, [false; 2], [true, false]),
            (None, Some("b"), [false; 2], [false, true]),
            (Some("b"), Some("a"), [true; 2], [false, true]),
            (Some("c"), None, [false; 2], [true, false]),
            (Some("a"), Some("a"), [false, true], [false, true]),
        ] {
            let config = ShardConfig { preferred_rack: setting.map(str::to_owned), ..ShardConfig::default() };
            let results = [(["a", "b"], [is_a_solo, is_b_solo]), (["b", "a"], [is_b_solo, is_a_solo])]
                .map(|(racks, has_solo_leader)| is_rack_preferred(&config, leader_rack, racks, has_solo_leader));
            assert_eq!(results, expected);
        }
    }
}
