//! The pacing of the catch-up rounds of one node pair.

use std::collections::BinaryHeap;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId, ReplicaId};

use super::{Peer, PeerTable};

/// A round that is not flushed after this long no longer holds up the next, so a long round trip leaves 8 MiB/s.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(4);
/// Rounds overlap only while the link has fewer bytes than this in flight. Commits queue behind them.
const MAX_OVERLAP_BYTES: u64 = 2 << 20;

/// The catch-up state of one node pair.
#[derive(Default)]
pub(crate) struct PeerCatchUp {
    /// Each group with the bytes that its follower lacked when it was queued, or with `STARTED_PRIORITY`.
    pub queue: BinaryHeap<(u64, GroupId, ReplicaId)>,
    /// The link's sent bytes at the end of the last round.
    round_end_bytes: u64,
    round_sent_at: MonotonicTime,
    /// The bytes appended to groups that are behind. They are sent beyond the rate, so catch-up always converges.
    pub credit_bytes: usize,
}

impl PeerCatchUp {
    /// Forgets the round in flight, which ended with its connection.
    pub fn reset_round(&mut self) {
        self.round_end_bytes = 0;
    }
}

impl Peer {
    /// Returns from when the next round may start, or `None` if it waits for an input.
    fn get_next_round_time(&self) -> Option<MonotonicTime> {
        let link = self.get_healthy_link().filter(|_| !self.catch_up.queue.is_empty())?;
        if link.get_acknowledged_bytes() >= self.catch_up.round_end_bytes {
            return Some(self.catch_up.round_sent_at);
        }
        (link.get_bytes_in_flight() < MAX_OVERLAP_BYTES).then(|| self.catch_up.round_sent_at + MAX_ROUND_INTERVAL)
    }
}

impl PeerTable {
    pub fn get_catch_up_mut(&mut self, node_id: NodeId) -> Option<&mut PeerCatchUp> {
        Some(&mut self.nodes.get_mut(&node_id)?.catch_up)
    }

    /// Returns the state of the node of `replica_id`, if that replica is connected and not suspected.
    pub fn get_healthy_catch_up_mut(&mut self, replica_id: ReplicaId) -> Option<&mut PeerCatchUp> {
        Some(&mut self.activate_healthy_peer(replica_id)?.catch_up)
    }

    /// Returns the peers that have a round to send, each with the time from which it may start.
    pub fn list_round_times(&self) -> impl Iterator<Item = (NodeId, MonotonicTime)> {
        self.nodes.iter().filter_map(|(node_id, peer)| Some((*node_id, peer.get_next_round_time()?)))
    }

    pub fn end_round(&mut self, now: MonotonicTime, node_id: NodeId) {
        let Some(peer) = self.nodes.get_mut(&node_id) else { return };
        peer.catch_up.round_sent_at = now;
        peer.catch_up.round_end_bytes = peer.link.as_ref().map_or(0, |link| link.get_sent_bytes());
    }
}
