//! What the rest of the shard may read about a peer.

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId, ProcessId, ReplicaId};

use super::report::LinkReport;
use super::{Link, Peer, PeerTable};
use crate::config::ShardConfig;
use crate::policy::failure::{FailureCause, PeerFailure};

/// The state of one peer at one time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerStatus {
    pub is_connected: bool,
    pub has_bulk_link: bool,
    pub is_suspected: bool,
    /// The time since the last frame.
    pub silence: Duration,
    /// The time since the peer connected for the first time or recovered, or zero during a failure.
    pub healthy_duration: Duration,
}

impl PeerTable {
    /// Returns `None` for a node that is neither needed nor connected.
    pub fn get_status(&self, now: MonotonicTime, node_id: NodeId) -> Option<PeerStatus> {
        self.nodes.get(&node_id).map(|peer| PeerStatus {
            is_connected: peer.link.is_some(),
            has_bulk_link: peer.bulk_link_id.is_some(),
            is_suspected: peer.detector.is_suspected(),
            silence: peer.detector.get_silence(now),
            healthy_duration: peer.detector.get_healthy_duration(now),
        })
    }

    pub fn list_statuses(&self, now: MonotonicTime) -> impl Iterator<Item = (NodeId, PeerStatus)> {
        self.nodes.keys().filter_map(move |node_id| Some((*node_id, self.get_status(now, *node_id)?)))
    }

    /// Returns the report in the latest frame of `node_id`, which is the default until one arrives on its connection.
    pub fn get_report(&self, node_id: NodeId) -> Option<LinkReport> {
        self.nodes.get(&node_id).map(|peer| peer.detector.get_report())
    }

    pub fn get_max_metadata_version(&self) -> u64 {
        self.nodes.values().map(|peer| peer.detector.get_report().metadata_version).max().unwrap_or(0)
    }

    /// Returns the evidence against `replica_id`, if it is suspected. A replica whose node runs on another disk is lost.
    pub fn get_failure(&self, replica_id: ReplicaId) -> Option<PeerFailure> {
        let peer = self.nodes.get(&replica_id.node_id)?;
        if peer.last_process.is_some_and(|process| process.replica_id != replica_id) {
            return Some(PeerFailure::new_certain(FailureCause::ReplacedDisk));
        }
        peer.detector.get_failure()
    }

    pub fn is_suspected(&self, replica_id: ReplicaId) -> bool {
        self.get_failure(replica_id).is_some()
    }

    pub fn has_suspected_peer(&self) -> bool {
        self.nodes.values().any(|peer| peer.detector.is_suspected())
    }

    /// Returns whether a peer that may hold the second copy of a group is connected and not suspected.
    pub fn has_healthy_second_node(&self) -> bool {
        self.nodes.values().any(|peer| peer.may_hold_second_copy() && peer.get_healthy_link().is_some())
    }

    pub fn is_ping_overdue(&self, now: MonotonicTime, config: &ShardConfig, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|peer| peer.detector.get_ping_timer().is_overdue(now, config))
    }

    pub fn is_flapping(&self, now: MonotonicTime, config: &ShardConfig, replica_id: ReplicaId) -> bool {
        self.nodes.get(&replica_id.node_id).is_some_and(|peer| peer.detector.is_flapping(now, config))
    }

    /// Returns whether the latest report of `node_id` says that it stops gracefully.
    pub fn is_stopping(&self, node_id: NodeId) -> bool {
        self.get_report(node_id).is_some_and(|report| report.is_stopping)
    }

    /// Returns whether `node_id` has been healthy for its rejoin delay, and does not stop.
    pub fn is_stable(&self, now: MonotonicTime, config: &ShardConfig, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|peer| peer.detector.is_rejoin_allowed(now, config))
            && !self.is_stopping(node_id)
    }

    /// Returns the connection to `node_id`, unless the node is suspected.
    pub fn get_healthy_link(&self, node_id: NodeId) -> Option<&Link> {
        self.nodes.get(&node_id)?.get_healthy_link()
    }

    /// Returns the replica ID under which `node_id` runs, if it is connected and not suspected.
    pub fn get_healthy_replica(&self, node_id: NodeId) -> Option<ReplicaId> {
        Some(self.get_healthy_link(node_id)?.remote.replica_id)
    }

    /// Returns whether `replica_id` is connected and not suspected.
    pub fn is_healthy(&self, replica_id: ReplicaId) -> bool {
        self.get_healthy_replica(replica_id.node_id) == Some(replica_id)
    }

    pub fn list_remote_node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, peer)| peer.is_in_other_rack).map(|(node_id, _)| *node_id)
    }

    /// Returns the processes in the other rack that are connected and not suspected.
    pub fn list_healthy_remote_processes(&self) -> impl Iterator<Item = ProcessId> + Clone {
        self.list_remote_peers().filter_map(Peer::get_healthy_link).map(|link| link.remote)
    }

    /// Returns the time since the last frame from the other rack. A peer that was added during a cut has sent none.
    pub(super) fn get_rack_silence(&self, now: MonotonicTime) -> Duration {
        self.list_remote_peers()
            .filter(|peer| peer.last_process.is_some())
            .map(|peer| peer.detector.get_silence(now))
            .min()
            .unwrap_or_default()
    }
}
