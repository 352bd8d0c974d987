//! Which rack leads the groups after a cut.
//!
//! Leaders in both racks cannot reach each other, so each node tries to take over all its groups, and the racks differ only in
//! when they try. The registers decide any race. journal/protocol/failover-to-one-rack.md compares this with a failover per group.

use std::time::Duration;

use super::timeouts::get_rack_timeout;
use crate::config::ShardConfig;

/// What a node that reaches no peer in the other rack does for its groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TakeoverStage {
    /// No group fences or campaigns, because the other rack may have priority.
    Waiting,
    /// Each group follows its own calls, as after the failure of one peer.
    #[default]
    PerGroup,
    /// Every leader fences, so the fences share a flush and their requests.
    Fencing,
    /// Every follower campaigns too.
    Campaigning,
}

/// From this rate of calls on, twice the load fills a shard's thread so far that the backlog of a takeover drains slowly.
const BUSY_CALLS_PER_SECOND: u64 = 10_000;

/// What a node aims at in a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TakeoverRole {
    /// It takes over all its groups at once.
    First,
    /// It does so unless the other rack has been first.
    Second,
    /// It fences for its leaders at once, and takes the other groups only if their leaders have not fenced.
    KeepLeaders,
}

/// The recent use of a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeLoad {
    pub calls_per_second: u64,
    /// A client lets the node forward its appends, so it may not know the leaders.
    pub has_forwarding_client: bool,
}

/// One rack leads unless that only costs time: the node is busy, and neither credits nor forwarded calls must cross the cut.
pub(crate) fn choose_takeover_role(
    is_preferred: bool,
    load: NodeLoad,
    has_transfers: impl FnOnce() -> bool,
) -> TakeoverRole {
    if load.calls_per_second >= BUSY_CALLS_PER_SECOND && !load.has_forwarding_client && !has_transfers() {
        TakeoverRole::KeepLeaders
    } else if is_preferred {
        TakeoverRole::First
    } else {
        TakeoverRole::Second
    }
}

/// The state of a node in a cut.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TakeoverInput {
    pub stage: TakeoverStage,
    pub stage_duration: Duration,
    /// The time since the detection of the cut.
    pub cut_duration: Duration,
    pub role: TakeoverRole,
    /// A client has reached this rack since the cut began.
    pub has_client_contact: bool,
    /// The witness has just answered a read of each follower quickly.
    pub is_prepared: bool,
}

/// Returns whether `own_rack` goes first. Without a setting that names one of the two, the order of the names decides.
pub(crate) fn is_rack_preferred(config: &ShardConfig, own_rack: &str, other_rack: &str) -> bool {
    let get_rank = |rack| (config.preferred_rack.as_deref() != Some(rack), rack);
    get_rank(own_rack) < get_rank(other_rack)
}

/// Returns the time from the detection of a cut to the takeover by a rack that clients reach.
fn get_takeover_delay(config: &ShardConfig, role: TakeoverRole) -> Duration {
    // Without a preparation, the preferred rack's fences and votes take up to 70 ms on a busy node with 1,000 replicas.
    if role == TakeoverRole::Second { get_rack_timeout(config) * 3 / 2 } else { Duration::ZERO }
}

/// Returns the time from the detection of a cut to the reads of the followers. The first rack usually starts them before it.
pub(crate) fn get_preparation_delay(config: &ShardConfig, role: TakeoverRole) -> Option<Duration> {
    match role {
        TakeoverRole::First => Some(Duration::ZERO),
        TakeoverRole::KeepLeaders => Some(get_rack_timeout(config) / 2),
        // Votes need no flush, so they would overtake the fences of a first rack with slow disks.
        TakeoverRole::Second => None,
    }
}

/// Returns the stage from now on. It changes only at an input, at a tick, or at a multiple of half the rack timeout.
///
/// The order is: the preferred rack with clients, the other with clients, the busy groups of the preferred rack, and
/// those of the other. A call that waited before the cut is no evidence, since its client may have lost the rack.
pub(crate) fn choose_takeover_stage(
    config: &ShardConfig,
    input: TakeoverInput,
    has_unfinished_fence: impl FnOnce() -> bool,
) -> TakeoverStage {
    let step = get_rack_timeout(config);
    let delay = get_takeover_delay(config, input.role);
    // This precedes the first fence of an idle group.
    let is_idle_takeover_due =
        input.role == TakeoverRole::First && input.cut_duration + step * 2 >= config.campaign_timeout;
    match input.stage {
        _ if !config.fail_over_to_one_rack => TakeoverStage::PerGroup,
        TakeoverStage::Waiting | TakeoverStage::PerGroup
            if (input.has_client_contact && input.cut_duration >= delay) || is_idle_takeover_due =>
        {
            if input.is_prepared { TakeoverStage::Campaigning } else { TakeoverStage::Fencing }
        }
        TakeoverStage::Waiting if input.cut_duration >= delay + step * 2 => TakeoverStage::PerGroup,
        TakeoverStage::Fencing if input.role == TakeoverRole::KeepLeaders => {
            if input.is_prepared && !has_unfinished_fence() {
                TakeoverStage::Campaigning
            } else {
                TakeoverStage::Fencing
            }
        }
        // A campaign costs three register calls. On a slow witness, the other leader's single fence serves clients sooner.
        TakeoverStage::Fencing if input.stage_duration <= step && (input.is_prepared || !has_unfinished_fence()) => {
            TakeoverStage::Campaigning
        }
        stage => stage,
    }
}

#[cfg(test)]
mod tests {
    use super::TakeoverRole::*;
    use super::TakeoverStage::*;
    use super::*;

    /// Returns the changes of the stage, with their times in ms since a cut that is detected after 50 ms.
    fn list_stages(
        config: &ShardConfig,
        role: TakeoverRole,
        contact_ms: u64,
        fence_ms: u64,
        prepared_ms: u64,
    ) -> Vec<(u64, TakeoverStage)> {
        let mut changes = vec![(50, Waiting)];
        for time_ms in 50..1000 {
            let (start_ms, stage) = changes[changes.len() - 1];
            let input = TakeoverInput {
                stage,
                stage_duration: Duration::from_millis(time_ms - start_ms),
                cut_duration: Duration::from_millis(time_ms - 50),
                role,
                has_client_contact: time_ms >= contact_ms,
                is_prepared: time_ms >= prepared_ms,
            };
            let next_stage = choose_takeover_stage(config, input, || time_ms < start_ms + fence_ms);
            changes.extend((next_stage != stage).then_some((time_ms, next_stage)));
        }
        changes.split_off(1)
    }

    #[test]
    fn stages_start_at_the_documented_times() {
        for (is_preferred, contact_ms, fence_ms, expected) in [
            (true, 0, 5, vec![(50, Fencing), (55, Campaigning)]),
            (false, 0, 5, vec![(125, Fencing), (130, Campaigning)]),
            (true, 80, 50, vec![(80, Fencing), (130, Campaigning)]),
            (true, 0, 51, vec![(50, Fencing)]),
            (true, u64::MAX, 5, vec![(150, PerGroup), (350, Fencing), (355, Campaigning)]),
            (false, u64::MAX, 5, vec![(225, PerGroup)]),
            (false, 300, 5, vec![(225, PerGroup), (300, Fencing), (305, Campaigning)]),
        ] {
            let role = if is_preferred { First } else { Second };
            assert_eq!(list_stages(&ShardConfig::default(), role, contact_ms, fence_ms, u64::MAX), expected);
        }
        let config = ShardConfig { fail_over_to_one_rack: false, ..ShardConfig::default() };
        assert_eq!(list_stages(&config, First, 0, 5, 0), [(50, PerGroup)]);
    }

    #[test]
    fn preparation_starts_the_campaigns_without_the_fences() {
        for (role, fence_ms, prepared_ms, expected) in [
            (First, 500, 0, vec![(50, Campaigning)]),
            (First, 500, 60, vec![(50, Fencing), (60, Campaigning)]),
            (KeepLeaders, 80, 110, vec![(50, Fencing), (130, Campaigning)]),
            (KeepLeaders, 5, 110, vec![(50, Fencing), (110, Campaigning)]),
            (KeepLeaders, 5, u64::MAX, vec![(50, Fencing)]),
        ] {
            assert_eq!(list_stages(&ShardConfig::default(), role, 0, fence_ms, prepared_ms), expected);
        }
    }

    #[test]
    fn only_a_busy_node_without_traffic_between_the_racks_keeps_its_leaders() {
        for (calls_per_second, has_forwarding_client, has_transfers, expected) in [
            (10_000, false, false, [KeepLeaders; 2]),
            (9_999, false, false, [First, Second]),
            (10_000, true, false, [First, Second]),
            (10_000, false, true, [First, Second]),
        ] {
            let load = NodeLoad { calls_per_second, has_forwarding_client };
            assert_eq!(
                [true, false].map(|is_preferred| choose_takeover_role(is_preferred, load, || has_transfers)),
                expected
            );
        }
    }

    #[test]
    fn exactly_one_rack_is_preferred() {
        for (setting, expected) in [(None, [true, false]), (Some("b"), [false, true]), (Some("c"), [true, false])] {
            let config = ShardConfig { preferred_rack: setting.map(str::to_owned), ..ShardConfig::default() };
            assert_eq!([is_rack_preferred(&config, "a", "b"), is_rack_preferred(&config, "b", "a")], expected);
        }
    }
}
