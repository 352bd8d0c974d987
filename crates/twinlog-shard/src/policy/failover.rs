//! When a leader fences its peer, and when a follower campaigns at the witness.
//!
//! These are the table and the list under "Failure detection" in `docs/internals/architecture.md`. The order is the same
//! for every failure: a leader with waiting calls, a follower with waiting calls, an idle leader, an idle follower.
//! In a rack cut, the node's [`TakeoverStage`] overrides it.

use std::time::Duration;

use super::failure::{FailureCause, PeerFailure};
use super::rack::TakeoverStage;
use crate::config::ShardConfig;
use crate::lifecycle::Lifecycle;

/// The calls that wait for one replica.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WaitingCalls {
    pub has_any_call: bool,
    /// Some call can be answered without a second copy.
    pub has_single_copy_call: bool,
}

/// The load of the witness, as this node's register calls show it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WitnessLoad {
    /// That of the last reply or of the oldest outstanding call. It is zero while no call is outstanding.
    pub current_latency: Duration,
    /// The long-term estimate.
    pub round_trip: Duration,
    /// For how long calls have been outstanding without interruption.
    pub busy_duration: Duration,
}

/// The state of a leader whose commits need its peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FenceInput {
    pub lifecycle: Lifecycle,
    pub calls: WaitingCalls,
    pub takeover_stage: TakeoverStage,
    /// `None` after a forced recovery.
    pub peer: Option<FollowerState>,
}

/// What a leader knows about its peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FollowerState {
    pub failure: Option<PeerFailure>,
    /// An append waits, for which the peer's disk has no space.
    pub lacks_space: bool,
    /// The peer would delay commits while it catches up.
    pub is_far_behind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FenceCause {
    NoPeer,
    Failure(FailureCause),
    FullDisk,
    ReplicationLag,
}

impl FenceCause {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::NoPeer => "the replica has no peer",
            Self::Failure(cause) => cause.get_description(),
            Self::FullDisk => "the peer's disk is full",
            Self::ReplicationLag => "the peer is too far behind",
        }
    }
}

/// Returns why the leader must start a solo subterm now, if it must (R1, R3).
pub(crate) fn find_fence_cause(config: &ShardConfig, input: FenceInput) -> Option<FenceCause> {
    let FenceInput { lifecycle, calls, takeover_stage, peer } = input;
    // The fence of a node that stops makes the group wait for that node, so only a waiting call justifies it.
    if lifecycle != Lifecycle::Running && !(lifecycle.is_serving() && calls.has_single_copy_call) {
        return None;
    }
    let Some(peer) = peer else { return Some(FenceCause::NoPeer) };
    match peer.failure {
        Some(failure) if is_fence_due(config, failure, calls, takeover_stage) => {
            Some(FenceCause::Failure(failure.cause))
        }
        _ if peer.lacks_space => Some(FenceCause::FullDisk),
        _ => peer.is_far_behind.then_some(FenceCause::ReplicationLag),
    }
}

fn is_fence_due(config: &ShardConfig, failure: PeerFailure, calls: WaitingCalls, stage: TakeoverStage) -> bool {
    match stage {
        TakeoverStage::Waiting | TakeoverStage::Yielding | TakeoverStage::Checking { .. } => return false,
        TakeoverStage::PerGroup => {}
        TakeoverStage::TakingOver | TakeoverStage::Completing => return true,
    }
    // Other calls can only fail sooner after a fence, and they succeed if a flapping peer returns instead.
    let is_busy = if failure.is_flapping { calls.has_single_copy_call } else { calls.has_any_call };
    is_busy || failure.duration >= failure.get_timeouts(config).idle_fence
}

/// The state of a replica that does not lead, and whose peer has failed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CampaignInput {
    pub failure: PeerFailure,
    pub calls: WaitingCalls,
    pub witness: WitnessLoad,
    /// This node's disk is full, and the peer's was not.
    pub has_only_full_disk: bool,
    pub is_corrupt: bool,
    pub takeover_stage: TakeoverStage,
}

/// Returns whether the replica must ask the witness for its vote now (R5).
pub(crate) fn is_witness_campaign_due(config: &ShardConfig, input: CampaignInput) -> bool {
    let CampaignInput { failure, calls, witness, has_only_full_disk, is_corrupt, takeover_stage } = input;
    match takeover_stage {
        TakeoverStage::Waiting | TakeoverStage::Yielding => return false,
        TakeoverStage::PerGroup => {}
        TakeoverStage::TakingOver if has_only_full_disk || is_corrupt => return false,
        // The silence of one peer is weaker evidence than that of a rack, and a vote cannot be cancelled like a fence.
        TakeoverStage::TakingOver | TakeoverStage::Checking { .. } | TakeoverStage::Completing => {
            return failure.cause != FailureCause::Silence || failure.is_fence_overdue_since_last_frame(config);
        }
    }
    let timeouts = failure.get_timeouts(config);
    // A full follower would reject every append, so an idle leader with free space must fence first.
    if !calls.has_any_call || has_only_full_disk {
        return failure.duration >= timeouts.idle_campaign;
    }
    // On a slow witness, the reads of campaigns would queue ahead of the fences that make them needless.
    let latency = witness.current_latency.max(if failure.is_flapping { witness.round_trip } else { Duration::ZERO });
    if latency > config.fence_timeout / 8 {
        let is_saturated = latency.max(witness.busy_duration) > config.fence_timeout * 3 / 4;
        failure.duration >= if is_saturated { timeouts.idle_campaign } else { timeouts.busy_campaign }
    } else {
        failure.is_fence_overdue_for_client(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::failure::UnansweredPing;
    use crate::policy::timeouts::PingTimeouts;

    const IDLE: WaitingCalls = WaitingCalls { has_any_call: false, has_single_copy_call: false };
    const TWO_COPIES: WaitingCalls = WaitingCalls { has_any_call: true, ..IDLE };
    const BUSY: WaitingCalls = WaitingCalls { has_single_copy_call: true, ..TWO_COPIES };

    /// Returns the first silence, in ms, for which `is_due` holds. A ping times out after `ping_timeout_ms` of it.
    fn find_due_ms(ping_timeout_ms: Option<u64>, is_flapping: bool, is_due: impl Fn(PeerFailure) -> bool) -> u64 {
        let timeouts = PingTimeouts::new(&ShardConfig::default(), Duration::ZERO, Duration::MAX);
        let create_failure = |silence| {
            let ping = ping_timeout_ms.map(Duration::from_millis).map(|timeout| UnansweredPing {
                is_fence_overdue: silence >= timeout + timeouts.campaign_delay,
                silence,
                hedged_timeout: timeouts.peer_timeout + timeouts.hedged_campaign_delay,
                client_wait: None,
            });
            PeerFailure { cause: FailureCause::Silence, duration: silence, is_flapping, ping }
        };
        let mut silences_ms = ping_timeout_ms.unwrap_or(200)..10_000;
        silences_ms.find(|silence_ms| is_due(create_failure(Duration::from_millis(*silence_ms)))).unwrap()
    }

    #[test]
    fn leader_fences_at_the_documented_times() {
        for case @ (ping_timeout_ms, is_flapping, calls, expected_ms) in [
            (Some(50), false, BUSY, 50),
            (None, false, BUSY, 200),
            (None, false, TWO_COPIES, 200),
            (Some(50), false, IDLE, 600),
            (None, true, BUSY, 200),
            (None, true, TWO_COPIES, 4600),
            (None, true, IDLE, 4600),
        ] {
            let due_ms = find_due_ms(ping_timeout_ms, is_flapping, |failure| {
                let peer = Some(FollowerState { failure: Some(failure), ..FollowerState::default() });
                let input =
                    FenceInput { lifecycle: Lifecycle::Running, calls, takeover_stage: TakeoverStage::PerGroup, peer };
                find_fence_cause(&ShardConfig::default(), input).is_some()
            });
            assert_eq!(due_ms, expected_ms, "{case:?}");
        }
    }

    #[test]
    fn fence_needs_a_cause_and_a_node_that_continues_to_serve() {
        let (deadline, healthy) = (Default::default(), FollowerState::default());
        let exited = FollowerState { failure: Some(PeerFailure::new_certain(FailureCause::ProcessExit)), ..healthy };
        let exit_cause = Some(FenceCause::Failure(FailureCause::ProcessExit));
        for (lifecycle, calls, peer, expected) in [
            (Lifecycle::Running, BUSY, Some(healthy), None),
            (Lifecycle::Running, IDLE, None, Some(FenceCause::NoPeer)),
            (Lifecycle::Running, IDLE, Some(exited), exit_cause),
            (
                Lifecycle::Running,
                BUSY,
                Some(FollowerState { lacks_space: true, ..healthy }),
                Some(FenceCause::FullDisk),
            ),
            (
                Lifecycle::Running,
                IDLE,
                Some(FollowerState { is_far_behind: true, ..healthy }),
                Some(FenceCause::ReplicationLag),
            ),
            (Lifecycle::Stopping { deadline }, BUSY, Some(exited), exit_cause),
            (Lifecycle::Stopping { deadline }, TWO_COPIES, Some(exited), None),
            (Lifecycle::Redirecting { deadline }, BUSY, Some(exited), None),
        ] {
            let input = FenceInput { lifecycle, calls, takeover_stage: TakeoverStage::PerGroup, peer };
            assert_eq!(find_fence_cause(&ShardConfig::default(), input), expected, "{input:?}");
        }
    }

    #[test]
    fn takeover_stage_overrides_the_calls() {
        use TakeoverStage::*;
        let exit = PeerFailure::new_certain(FailureCause::ProcessExit);
        let cut = PeerFailure { cause: FailureCause::RackCut, duration: Duration::from_millis(400), ..exit };
        let silence = PeerFailure { cause: FailureCause::Silence, duration: Duration::from_millis(100), ..exit };
        for case @ (failure, takeover_stage, calls, has_only_full_disk, is_corrupt, expected) in [
            (cut, Waiting, BUSY, false, false, (false, false)),
            (exit, Waiting, IDLE, false, false, (false, false)),
            (cut, Yielding, BUSY, false, false, (false, false)),
            (cut, TakingOver, IDLE, false, false, (true, true)),
            (PeerFailure { is_flapping: true, ..cut }, TakingOver, IDLE, false, false, (true, true)),
            (silence, TakingOver, IDLE, false, false, (true, false)),
            (cut, TakingOver, BUSY, true, false, (true, false)),
            (cut, TakingOver, BUSY, false, true, (true, false)),
            (cut, Completing, IDLE, true, true, (true, true)),
        ] {
            let (config, witness) = (ShardConfig::default(), WitnessLoad::default());
            let peer = Some(FollowerState { failure: Some(failure), ..FollowerState::default() });
            let fence = FenceInput { lifecycle: Lifecycle::Running, calls, takeover_stage, peer };
            let campaign = CampaignInput { failure, calls, witness, has_only_full_disk, is_corrupt, takeover_stage };
            let results = (find_fence_cause(&config, fence).is_some(), is_witness_campaign_due(&config, campaign));
            assert_eq!(results, expected, "{case:?}");
        }
    }

    #[test]
    fn wait_of_a_client_hastens_only_a_campaign_with_calls() {
        // The client's call has reached the leader `call_ms` after its last frame.
        for case @ (ping_timeout_ms, call_ms, calls, expected_ms) in
            [(100, 0, BUSY, 110), (100, 20, BUSY, 130), (100, 50, BUSY, 140), (175, 0, BUSY, 175), (100, 0, IDLE, 800)]
        {
            let due_ms = find_due_ms(Some(ping_timeout_ms), false, |failure| {
                let client_wait = Some(failure.duration - Duration::from_millis(call_ms));
                let ping = failure.ping.map(|ping| UnansweredPing { client_wait, ..ping });
                let input = CampaignInput {
                    failure: PeerFailure { ping, ..failure },
                    calls,
                    witness: WitnessLoad::default(),
                    has_only_full_disk: false,
                    is_corrupt: false,
                    takeover_stage: TakeoverStage::PerGroup,
                };
                is_witness_campaign_due(&ShardConfig::default(), input)
            });
            assert_eq!(due_ms, expected_ms, "{case:?}");
        }
    }

    #[test]
    fn follower_campaigns_at_the_documented_times() {
        // The array has the fields of `WitnessLoad`.
        for case @ (ping_timeout_ms, is_flapping, calls, witness_ms, has_only_full_disk, expected_ms) in [
            (Some(50), false, BUSY, [25, 300, 300], false, 90),
            (Some(100), false, BUSY, [0; 3], false, 140),
            (Some(175), false, BUSY, [0; 3], false, 215),
            (None, false, BUSY, [0; 3], false, 400),
            (Some(50), false, BUSY, [26, 0, 150], false, 400),
            (Some(50), false, BUSY, [26, 0, 151], false, 800),
            (Some(50), false, BUSY, [151, 0, 0], false, 800),
            (Some(50), false, BUSY, [0; 3], true, 800),
            (Some(50), false, IDLE, [0; 3], false, 800),
            (Some(50), true, BUSY, [0, 26, 0], false, 400),
            (None, true, IDLE, [0; 3], false, 4800),
        ] {
            let [current_latency, round_trip, busy_duration] = witness_ms.map(Duration::from_millis);
            let witness = WitnessLoad { current_latency, round_trip, busy_duration };
            let due_ms = find_due_ms(ping_timeout_ms, is_flapping, |failure| {
                let input = CampaignInput {
                    failure,
                    calls,
                    witness,
                    has_only_full_disk,
                    is_corrupt: false,
                    takeover_stage: TakeoverStage::PerGroup,
                };
                is_witness_campaign_due(&ShardConfig::default(), input)
            });
            assert_eq!(due_ms, expected_ms, "{case:?}");
        }
    }
}
