//! Notices the end of a steady stream of frames from the other rack.
//!
//! A follower sends no request, so nothing else makes it ping its leaders until a client asks or a heartbeat is late.

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId};

use super::{MIN_SILENT_PEER_COUNT, PeerTable};
use crate::config::ShardConfig;
use crate::policy::timeouts::{get_ping_delay, get_rack_timeout};

/// With random arrivals, one gap in 3,000 is this many times longer than the mean.
const GAP_FACTOR: u32 = 8;
/// The mean follows about this many gaps.
const SAMPLE_COUNT: u32 = 32;

/// The frames with items that this node receives from the other rack.
#[derive(Default)]
pub(super) struct RemoteTraffic {
    last_frame_at: MonotonicTime,
    /// The sender of the last frame, until it is pinged.
    last_sender: Option<NodeId>,
    mean_gap: Option<Duration>,
}

impl RemoteTraffic {
    pub fn record_frame(&mut self, now: MonotonicTime, config: &ShardConfig, sender: NodeId) {
        let gap = now.duration_since(self.last_frame_at).min(get_rack_timeout(config));
        self.mean_gap = Some(self.mean_gap.map_or(gap, |mean| (mean * (SAMPLE_COUNT - 1) + gap) / SAMPLE_COUNT));
        (self.last_frame_at, self.last_sender) = (now, Some(sender));
    }

    /// Returns when the silence is unusual. On sparse traffic that is never, because a client or a heartbeat is as early.
    pub fn get_ping_time(&self, config: &ShardConfig) -> Option<MonotonicTime> {
        let delay = (self.last_sender.and(self.mean_gap)? * GAP_FACTOR).max(get_ping_delay(config));
        (delay < get_rack_timeout(config)).then(|| self.last_frame_at + delay)
    }
}

impl PeerTable {
    /// Pings the last sender once per unusual silence, which starts the check for a rack cut. That needs several peers.
    pub(super) fn check_remote_traffic(&mut self, now: MonotonicTime, config: &ShardConfig) {
        if self.remote_traffic.get_ping_time(config).is_some_and(|time| time <= now)
            && let Some(node_id) = self.remote_traffic.last_sender.take()
            && self.list_healthy_remote_processes().count() >= MIN_SILENT_PEER_COUNT
            && let Some(peer) = self.nodes.get_mut(&node_id).filter(|peer| peer.get_healthy_link().is_some())
        {
            peer.detector.request_urgent_ping();
        }
    }
}
