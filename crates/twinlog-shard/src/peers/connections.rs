//! Adds and removes the peers of a node and their connections.

use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId, ProcessId};

use super::PeerTable;
use super::link::Link;
use crate::{ConnectionKind, LinkId, ShardConfig};

/// A live peer answers the probes of a transfer, which are 2 s apart.
const MAX_BULK_SILENCE: Duration = Duration::from_secs(30);

impl PeerTable {
    pub fn find_link_id(&self, node_id: NodeId, kind: ConnectionKind) -> Option<LinkId> {
        let peer = self.nodes.get(&node_id)?;
        match kind {
            ConnectionKind::Replication => peer.link.as_ref().map(|link| link.id),
            ConnectionKind::Bulk => peer.bulk_link_id,
        }
    }

    /// Adds a connection, and its peer if that is new. One of the replication kind also needs [`Self::open_link`].
    pub fn register_link(&mut self, now: MonotonicTime, link_id: LinkId, node_id: NodeId, kind: ConnectionKind) {
        self.links.insert(link_id, (node_id, kind));
        let peer = self.get_or_insert(node_id, now);
        if kind == ConnectionKind::Bulk {
            peer.bulk_link_id = Some(link_id);
            peer.bulk_activity_at = now;
        }
    }

    /// Starts to replicate on a connection. Returns whether `remote` was suspected although it kept running.
    pub fn open_link(&mut self, now: MonotonicTime, config: &ShardConfig, link_id: LinkId, remote: ProcessId) -> bool {
        let own_health = self.own_health;
        let peer = self.get_or_insert(remote.replica_id.node_id, now);
        let was_running = peer.last_process.replace(remote) == Some(remote);
        peer.link = Some(Link::new(link_id, remote));
        peer.catch_up.reset_round();
        peer.detector.record_connection(now, config);
        let was_suspected = peer.detector.update_failure(now, config, own_health).is_some();
        was_running && was_suspected
    }

    /// Returns the peer's node if the connection was of the replication kind.
    pub fn remove_link(&mut self, link_id: LinkId) -> Option<NodeId> {
        let (node_id, kind) = self.links.remove(&link_id)?;
        let peer = self.nodes.get_mut(&node_id)?;
        if kind == ConnectionKind::Bulk {
            peer.bulk_link_id = None;
            return None;
        }
        peer.link = None;
        self.is_outdated |= !self.needed_node_ids.contains(&node_id);
        Some(node_id)
    }

    /// Removes and returns the bulk connection to `node_id` after a failed transfer, if it has delivered nothing for long.
    pub fn remove_silent_bulk_link(&mut self, now: MonotonicTime, node_id: NodeId) -> Option<LinkId> {
        let peer = self.nodes.get_mut(&node_id)?;
        let link_id = peer.bulk_link_id.take_if(|_| now.duration_since(peer.bulk_activity_at) >= MAX_BULK_SILENCE)?;
        self.links.remove(&link_id);
        Some(link_id)
    }

    /// Records the arrival of a frame, and returns its sender unless the connection has been replaced.
    pub fn record_activity(&mut self, now: MonotonicTime, link_id: LinkId) -> Option<(NodeId, ConnectionKind)> {
        let (node_id, kind) = *self.links.get(&link_id)?;
        if kind == ConnectionKind::Bulk
            && let Some(peer) = self.nodes.get_mut(&node_id)
        {
            peer.bulk_activity_at = now;
        }
        Some((node_id, kind))
    }

    /// Creates the peers of `node_ids`, and removes all others that have no connection.
    pub fn set_needed_nodes(&mut self, own_node_id: NodeId, node_ids: BTreeSet<NodeId>, grace_end: MonotonicTime) {
        for &node_id in &node_ids {
            self.get_or_insert(node_id, grace_end);
        }
        self.nodes.retain(|id, peer| node_ids.contains(id) || peer.link.is_some() || peer.bulk_link_id.is_some());
        self.full_node_ids.retain(|id| *id == own_node_id || self.nodes.contains_key(id));
        self.deadlines.clear();
        self.activate_all_peers();
        self.is_outdated = false;
        self.needed_node_ids = node_ids;
    }
}
