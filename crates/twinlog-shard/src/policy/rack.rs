//! Which rack leads the groups after a cut.
//!
//! Leaders in both racks cannot reach each other, so each node tries to take over all its groups, and the racks differ only in
//! when they try. The registers decide any race. journal/failover-to-one-rack.md compares this with a failover per group.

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

/// The state of a node in a cut.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TakeoverInput {
    pub stage: TakeoverStage,
    pub stage_duration: Duration,
    /// The time since the detection of the cut.
    pub cut_duration: Duration,
    pub is_preferred: bool,
    /// A client has reached this rack since the cut began.
    pub has_client_contact: bool,
}

/// Returns whether `own_rack` goes first. Without a setting that names one of the two, the order of the names decides.
pub(crate) fn is_rack_preferred(config: &ShardConfig, own_rack: &str, other_rack: &str) -> bool {
    let get_rank = |rack| (config.preferred_rack.as_deref() != Some(rack), rack);
    get_rank(own_rack) < get_rank(other_rack)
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
    // The preferred rack's fences and votes take up to 70 ms on a busy node with 1,000 replicas.
    let delay = if input.is_preferred { Duration::ZERO } else { step * 3 / 2 };
    // This precedes the first fence of an idle group.
    let is_idle_takeover_due = input.is_preferred && input.cut_duration + step * 2 >= config.campaign_timeout;
    match input.stage {
        _ if !config.fail_over_to_one_rack => TakeoverStage::PerGroup,
        TakeoverStage::Waiting | TakeoverStage::PerGroup
            if (input.has_client_contact && input.cut_duration >= delay) || is_idle_takeover_due =>
        {
            TakeoverStage::Fencing
        }
        TakeoverStage::Waiting if input.cut_duration >= delay + step * 2 => TakeoverStage::PerGroup,
        // A campaign costs three register calls. On a slow witness, the other leader's single fence serves clients sooner.
        TakeoverStage::Fencing if input.stage_duration <= step && !has_unfinished_fence() => TakeoverStage::Campaigning,
        stage => stage,
    }
}

#[cfg(test)]
mod tests {
    use super::TakeoverStage::*;
    use super::*;

    /// Returns the changes of the stage, with their times in ms since a cut that is detected after 50 ms.
    fn list_stages(
        config: &ShardConfig,
        is_preferred: bool,
        contact_ms: u64,
        fence_ms: u64,
    ) -> Vec<(u64, TakeoverStage)> {
        let mut changes = vec![(50, Waiting)];
        for time_ms in 50..1000 {
            let (start_ms, stage) = changes[changes.len() - 1];
            let input = TakeoverInput {
                stage,
                stage_duration: Duration::from_millis(time_ms - start_ms),
                cut_duration: Duration::from_millis(time_ms - 50),
                is_preferred,
                has_client_contact: time_ms >= contact_ms,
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
            assert_eq!(list_stages(&ShardConfig::default(), is_preferred, contact_ms, fence_ms), expected);
        }
        let config = ShardConfig { fail_over_to_one_rack: false, ..ShardConfig::default() };
        assert_eq!(list_stages(&config, true, 0, 5), [(50, PerGroup)]);
    }

    #[test]
    fn exactly_one_rack_is_preferred() {
        for (setting, expected) in [(None, [true, false]), (Some("b"), [false, true]), (Some("c"), [true, false])] {
            let config = ShardConfig { preferred_rack: setting.map(str::to_owned), ..ShardConfig::default() };
            assert_eq!([is_rack_preferred(&config, "a", "b"), is_rack_preferred(&config, "b", "a")], expected);
        }
    }
}
