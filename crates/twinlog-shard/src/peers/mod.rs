//! The nodes with which this node shares groups.
//!
//! [`PeerTable`] has the connections and the evidence against each peer. [`FailureMonitor`] draws the node-wide conclusions.

mod connections;
mod detector;
mod disk_state;
mod failure_monitor;
mod flapping;
pub(crate) mod frame;
pub(crate) mod frame_error;
mod jitter;
mod link;
mod ping;
pub(crate) mod report;
mod sending;
mod short_connections;
mod status;
mod traffic;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use twinlog_consensus::{GroupId, MonotonicTime, NodeId, ProcessId, ReplicaId};

pub(crate) use self::detector::FailureChange;
use self::detector::FailureDetector;
use self::disk_state::DiskState;
pub(crate) use self::failure_monitor::{FailureMonitor, MonitorIo};
pub(crate) use self::link::Link;
pub(crate) use self::sending::FrameIo;
use self::traffic::RemoteTraffic;
use crate::interface::{ConnectionKind, LinkId};

/// With fewer connected peers in the other rack, a cut looks like the pause of one process.
const MIN_SILENT_PEER_COUNT: usize = 2;

/// Another node.
struct Peer {
    is_in_other_rack: bool,
    /// Whether a group is placed on this node and the peer, which are in one rack while the other is lost.
    shares_placement: bool,
    link: Option<Link>,
    bulk_link_id: Option<LinkId>,
    /// When the first frame was sent on the bulk connection after the last bytes had arrived on it.
    bulk_unanswered_since: Option<MonotonicTime>,
    detector: FailureDetector,
    /// The process of the latest connection. It outlives the connection.
    last_process: Option<ProcessId>,
    /// Groups that have entries to send and wait for the replication window.
    blocked_groups: VecDeque<GroupId>,
    /// Groups that this peer leads, and whose calls are parked until it answers a ping.
    parked_groups: BTreeSet<GroupId>,
}

impl Peer {
    /// The silence of the peer counts from `grace_end`.
    fn new(grace_end: MonotonicTime) -> Self {
        Self {
            is_in_other_rack: true,
            shares_placement: false,
            link: None,
            bulk_link_id: None,
            bulk_unanswered_since: None,
            detector: FailureDetector::new(grace_end),
            last_process: None,
            blocked_groups: VecDeque::new(),
            parked_groups: BTreeSet::new(),
        }
    }

    /// Returns false for a link within the rack that only a move or a tail needs. It survives a cut, and pairs no group.
    fn may_hold_second_copy(&self) -> bool {
        self.is_in_other_rack || self.shares_placement
    }

    fn is_linked_across_racks(&self) -> bool {
        self.is_in_other_rack && self.link.is_some()
    }

    /// Returns whether the peer is suspected, and may be running behind a cut between the racks.
    fn is_cut_off(&self) -> bool {
        self.is_in_other_rack && self.detector.get_failure().is_some_and(|failure| failure.cause.may_be_cut())
    }

    /// Returns the connection, unless the peer is suspected.
    fn get_healthy_link(&self) -> Option<&Link> {
        self.link.as_ref().filter(|_| !self.detector.is_suspected())
    }
}

/// The peers that are needed or connected.
#[derive(Default)]
pub(crate) struct PeerTable {
    nodes: BTreeMap<NodeId, Peer>,
    /// The peers that the current loop iteration has heard from, sent to or waits for, in ascending order.
    active_node_ids: Vec<NodeId>,
    links: BTreeMap<LinkId, (NodeId, ConnectionKind)>,
    needed_node_ids: BTreeSet<NodeId>,
    /// The nodes of the last `Output::SetPeers`.
    dialed_node_ids: Vec<NodeId>,
    /// Set if the needed nodes must be computed again.
    is_outdated: bool,
    disks: DiskState,
    remote_traffic: RemoteTraffic,
}

impl PeerTable {
    /// Returns the peer, and makes the current loop iteration visit it.
    fn activate_peer(&mut self, node_id: NodeId) -> Option<&mut Peer> {
        let peer = self.nodes.get_mut(&node_id)?;
        if let Err(position) = self.active_node_ids.binary_search(&node_id) {
            self.active_node_ids.insert(position, node_id);
        }
        Some(peer)
    }

    /// Returns the peer that runs `replica_id` if it is connected and not suspected, and makes the current loop iteration visit it.
    fn activate_healthy_peer(&mut self, replica_id: ReplicaId) -> Option<&mut Peer> {
        let peer = self.activate_peer(replica_id.node_id)?;
        (peer.get_healthy_link()?.remote.replica_id == replica_id).then_some(peer)
    }

    fn activate_all_peers(&mut self) {
        self.active_node_ids.clear();
        self.active_node_ids.extend(self.nodes.keys());
    }

    fn for_each_active_peer(&mut self, mut visit: impl FnMut(NodeId, &mut Peer)) {
        for node_id in &self.active_node_ids {
            if let Some(peer) = self.nodes.get_mut(node_id) {
                visit(*node_id, peer);
            }
        }
    }

    /// Ends a loop iteration. A peer stays active while it waits for this node to open its window.
    pub fn deactivate_peers(&mut self) {
        self.active_node_ids.retain(|node_id| {
            self.nodes.get(node_id).and_then(|peer| peer.link.as_ref()).is_some_and(Link::has_unflushed_frames)
        });
    }

    fn list_remote_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.nodes.values().filter(|peer| peer.is_in_other_rack)
    }
}
