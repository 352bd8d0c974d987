//! The set of peers, their connections, and what arrives on them.

use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId, ProcessId};
use twinlog_storage::WriteSequence;

use super::report::LinkReport;
use super::{Link, MIN_SILENT_PEER_COUNT, Peer, PeerTable};
use crate::config::ShardConfig;
use crate::interface::{ConnectionKind, LinkId, Output};

/// A bulk connection that answers no frame for this long is replaced. A live peer answers the probes of a transfer,
/// which are 2 s apart.
const MAX_BULK_SILENCE: Duration = Duration::from_secs(30);

impl PeerTable {
    /// Adds the peer if it is unknown. Its silence then counts from `grace_end`.
    pub fn add_peer(&mut self, node_id: NodeId, is_in_other_rack: bool, grace_end: MonotonicTime) {
        self.nodes.entry(node_id).or_insert_with(|| Peer::new(grace_end)).is_in_other_rack = is_in_other_rack;
    }

    /// Makes sure that the driver connects to `node_id`.
    pub fn require_node(&mut self, node_id: NodeId) {
        self.is_outdated |= !self.needed_node_ids.contains(&node_id);
    }

    /// Makes the current loop iteration compute the needed nodes again.
    pub fn invalidate_needed_nodes(&mut self) {
        self.is_outdated = true;
    }

    pub fn are_needed_nodes_outdated(&self) -> bool {
        self.is_outdated
    }

    /// Replaces the needed nodes, and removes each other peer unless it is connected or `is_retained` says so.
    /// `paired_node_ids` share the placement of a group with this node.
    pub fn set_needed_nodes(
        &mut self,
        own_node_id: NodeId,
        node_ids: BTreeSet<NodeId>,
        paired_node_ids: &BTreeSet<NodeId>,
        is_retained: impl Fn(NodeId) -> bool,
    ) {
        self.nodes.retain(|id, peer| {
            node_ids.contains(id) || is_retained(*id) || peer.link.is_some() || peer.bulk_link_id.is_some()
        });
        for (node_id, peer) in &mut self.nodes {
            peer.shares_placement = paired_node_ids.contains(node_id);
        }
        self.disks.full_node_ids.retain(|id| *id == own_node_id || self.nodes.contains_key(id));
        self.activate_all_peers();
        (self.needed_node_ids, self.is_outdated) = (node_ids, false);
    }

    /// Tells the driver to dial the needed nodes, or none without `may_dial`, if that is a change.
    pub fn output_dialed_nodes(&mut self, may_dial: bool, outputs: &mut Vec<Output>) {
        let node_ids = if may_dial { self.needed_node_ids.iter().copied().collect() } else { Vec::new() };
        if node_ids != self.dialed_node_ids {
            outputs.push(Output::SetPeers(node_ids.clone()));
            self.dialed_node_ids = node_ids;
        }
    }

    pub fn list_link_ids(&self) -> Vec<LinkId> {
        self.links.keys().copied().collect()
    }

    pub fn find_link_id(&self, node_id: NodeId, kind: ConnectionKind) -> Option<LinkId> {
        let peer = self.nodes.get(&node_id)?;
        match kind {
            ConnectionKind::Replication => peer.link.as_ref().map(|link| link.id),
            ConnectionKind::Bulk => peer.bulk_link_id,
        }
    }

    /// Records the bulk connection of a known peer that has none.
    pub fn add_bulk_link(&mut self, link_id: LinkId, node_id: NodeId) {
        self.links.insert(link_id, (node_id, ConnectionKind::Bulk));
        let peer = self.nodes.get_mut(&node_id).expect("add_peer precedes the link");
        (peer.bulk_link_id, peer.bulk_unanswered_since) = (Some(link_id), None);
    }

    /// Records the replication connection of a known peer that has none. Returns whether `remote` had the last one too.
    pub fn add_replication_link(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        link_id: LinkId,
        remote: ProcessId,
    ) -> bool {
        let node_id = remote.replica_id.node_id;
        self.links.insert(link_id, (node_id, ConnectionKind::Replication));
        let peer = self.nodes.get_mut(&node_id).expect("add_peer precedes the link");
        let was_running = peer.last_process.replace(remote) == Some(remote);
        peer.link = Some(Link::new(link_id, remote, now));
        if !was_running {
            peer.detector.record_restart();
        }
        peer.detector.record_connection(now, config);
        was_running
    }

    /// Removes a connection, and returns its node if it was one for replication. `is_stalled` returns whether a group has made no
    /// progress on it.
    pub fn remove_link(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        link_id: LinkId,
        is_stalled: impl FnOnce(&Link) -> bool,
    ) -> Option<NodeId> {
        let (node_id, kind) = self.links.remove(&link_id)?;
        let peer = self.nodes.get_mut(&node_id)?;
        if kind == ConnectionKind::Bulk {
            peer.bulk_link_id = None;
            return None;
        }
        if let Some(link) = peer.link.take() {
            let age = now.duration_since(link.established_at);
            peer.detector.record_disconnection(now, age, is_stalled(&link), config);
        }
        self.require_node(node_id);
        Some(node_id)
    }

    pub fn record_refusal(&mut self, node_id: NodeId) {
        if let Some(peer) = self.nodes.get_mut(&node_id).filter(|peer| peer.link.is_none()) {
            peer.detector.record_refusal();
        }
    }

    /// Returns the node and the kind of the connection on which bytes have arrived. They keep a bulk connection open.
    pub fn record_arrival(&mut self, link_id: LinkId) -> Option<(NodeId, ConnectionKind)> {
        let &(node_id, kind) = self.links.get(&link_id)?;
        if kind == ConnectionKind::Bulk {
            self.nodes.get_mut(&node_id)?.bulk_unanswered_since = None;
        }
        Some((node_id, kind))
    }

    /// Keeps the replication connection open. Only a whole frame ends a suspicion.
    pub fn record_partial_frame(&mut self, now: MonotonicTime, node_id: NodeId) {
        if let Some(link) = self.nodes.get_mut(&node_id).and_then(|peer| peer.link.as_mut()) {
            link.partial_frame_at = now;
        }
    }

    /// Accounts for a handled frame with `item_length` bytes of items, after which the last storage write was `last_sequence`.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        node_id: NodeId,
        report: LinkReport,
        item_length: usize,
        last_sequence: WriteSequence,
    ) {
        let can_detect_cut = self.nodes.len() >= MIN_SILENT_PEER_COUNT;
        let Some(peer) = self.nodes.get_mut(&node_id) else { return };
        peer.detector.record_frame(now, config, report);
        if can_detect_cut && peer.is_in_other_rack && item_length > 0 {
            self.remote_traffic.record_frame(now, config, node_id);
        }
        if let Some(link) = &mut peer.link {
            link.record_frame(report, item_length, last_sequence);
        }
    }

    /// Requests heartbeats on idle links, and returns the silent connections, which must be replaced without waiting for TCP.
    pub fn check_links(&mut self, now: MonotonicTime, config: &ShardConfig, has_slow_flush: bool) -> BTreeSet<LinkId> {
        let can_detect_cut = self.nodes.len() >= MIN_SILENT_PEER_COUNT;
        let mut silent_link_ids = BTreeSet::new();
        for peer in self.nodes.values_mut() {
            if peer.bulk_unanswered_since.take_if(|since| now.duration_since(*since) >= MAX_BULK_SILENCE).is_some() {
                silent_link_ids.extend(peer.bulk_link_id);
            }
            let Some(link) = &mut peer.link else { continue };
            // The peer's timeouts for a stalled flush and for a one-way link count on these reports.
            let has_failure = has_slow_flush || peer.detector.is_suspected();
            link.is_report_due |=
                now >= link.heartbeat_due_at || (has_failure && now >= link.sent_at + config.heartbeat_interval);
            if can_detect_cut {
                peer.detector.check_heartbeat(now, config);
            }
            // A large frame would start again from its first byte on a new connection.
            if peer.detector.get_unexpected_silence(now).min(now.duration_since(link.partial_frame_at))
                >= config.link_timeout
            {
                silent_link_ids.extend([Some(link.id), peer.bulk_link_id].into_iter().flatten());
            }
        }
        silent_link_ids
    }
}
