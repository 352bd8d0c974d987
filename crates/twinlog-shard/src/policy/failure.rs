//! The evidence that a peer has failed, and the timeouts that have expired by it.

use std::time::Duration;

use super::timeouts::FailureTimeouts;
use crate::config::ShardConfig;

/// The sign from which a failure is inferred. Of two that have lasted equally long, the later variant is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FailureCause {
    ShortConnections,
    OneWayLink,
    Silence,
    StalledFlush,
    RackCut,
    GracefulStop,
    ProcessExit,
    ReplacedDisk,
}

impl FailureCause {
    /// Returns whether the peer may be running behind a cut. A firewall or a proxy can refuse its connections.
    pub fn may_be_cut(self) -> bool {
        !matches!(self, Self::StalledFlush | Self::GracefulStop | Self::ReplacedDisk)
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::ShortConnections => "each connection to the peer ends soon after its handshake",
            Self::OneWayLink => "the peer does not hear this node",
            Self::Silence => "the peer is silent",
            Self::StalledFlush => "the peer's flush does not finish",
            Self::RackCut => "every peer in the other rack is silent",
            Self::GracefulStop => "the peer has stopped gracefully",
            Self::ProcessExit => "the peer's process has exited",
            Self::ReplacedDisk => "the peer's node runs on another disk",
        }
    }
}

/// A ping that has timed out.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UnansweredPing {
    /// Whether `PingTimeouts::campaign_delay` has passed since the timeout, so that a live leader would have fenced.
    pub is_fence_overdue: bool,
    /// The time since the peer's last frame.
    pub silence: Duration,
    /// The silence after which a live leader would have fenced for a call from before its last frame.
    pub hedged_timeout: Duration,
    /// For how long a client, in any group, has found the peer silent too. The peer times this link since that client's call.
    pub client_wait: Option<Duration>,
}

/// The result of the failure detector for a suspected peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerFailure {
    pub cause: FailureCause,
    /// For how long the worst sign has lasted, without the allowance for jitter.
    pub duration: Duration,
    /// Whether the failure came soon after a recovery.
    pub is_flapping: bool,
    pub ping: Option<UnansweredPing>,
}

impl PeerFailure {
    /// Returns the failure of a replica that certainly does not run. Every timeout has expired for it.
    pub fn new_certain(cause: FailureCause) -> Self {
        Self { cause, duration: Duration::MAX, is_flapping: false, ping: None }
    }

    pub fn get_timeouts(&self, config: &ShardConfig) -> FailureTimeouts {
        FailureTimeouts::new(config, self.is_flapping)
    }

    /// Returns whether a live leader with waiting calls would have fenced this node by now, on a fast witness.
    pub fn is_fence_overdue(&self, config: &ShardConfig) -> bool {
        self.ping.is_some_and(|ping| ping.is_fence_overdue) || self.duration >= config.campaign_timeout
    }

    /// Returns the same for a leader that has had a waiting call since its last frame, however late this node's ping began.
    pub fn is_fence_overdue_since_last_frame(&self, config: &ShardConfig) -> bool {
        self.ping.is_some_and(|ping| ping.silence >= ping.hedged_timeout) || self.is_fence_overdue(config)
    }

    /// Returns the same for a leader that has had the call for which a client waits.
    pub fn is_fence_overdue_for_client(&self, config: &ShardConfig) -> bool {
        self.ping.is_some_and(|ping| ping.client_wait >= Some(ping.hedged_timeout)) || self.is_fence_overdue(config)
    }

    /// Counts the timeouts that have expired. While the count stays the same, the failure changes no decision.
    pub fn count_expired_timeouts(&self, config: &ShardConfig) -> usize {
        let FailureTimeouts { busy_campaign, idle_fence, idle_campaign, .. } = self.get_timeouts(config);
        [busy_campaign, idle_fence, idle_campaign].into_iter().filter(|timeout| self.duration >= *timeout).count()
            + usize::from(self.is_fence_overdue(config))
            + usize::from(self.is_fence_overdue_since_last_frame(config))
            + usize::from(self.is_fence_overdue_for_client(config))
    }
}
