//! The nodes with which this node shares groups.

mod catch_up_round;
mod detector;
mod flapping;
pub(crate) mod frame;
pub(crate) mod frame_error;
mod jitter;
mod link;
mod ping;
mod rack_claim;
mod rack_cut;
pub(crate) mod report;
mod short_connections;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_witness_scheduler::ProbeSequence;

use self::catch_up_round::PeerCatchUp;
pub(crate) use self::detector::FailureChange;
use self::detector::{FailureDetector, OwnHealth};
use self::frame::Item;
pub(crate) use self::link::Link;
pub(crate) use self::rack_claim::{ClaimState, Claimant};
use self::rack_cut::RackCutMonitor;
pub(crate) use self::rack_cut::{Cut, RackNotice};
use crate::config::ShardConfig;
use crate::interface::{ConnectionKind, LinkId};
use crate::policy::failure::{FailureCause, PeerFailure};
use crate::policy::rack::TakeoverStage;

/// Another node.
pub(crate) struct Peer {
    pub is_in_other_rack: bool,
    /// Whether a group is placed on this node and the peer, which are in one rack while the other is lost.
    pub shares_placement: bool,
    pub link: Option<Link>,
    pub bulk_link_id: Option<LinkId>,
    /// When the first frame was sent on the bulk connection after the last bytes had arrived on it.
    pub bulk_unanswered_since: Option<MonotonicTime>,
    pub detector: FailureDetector,
    /// The process of the latest connection. It outlives the connection.
    pub last_process: Option<twinlog_consensus::ProcessId>,
    /// Groups that have entries to send and wait for the replication window.
    pub blocked_groups: VecDeque<GroupId>,
    pub catch_up: PeerCatchUp,
    /// Groups that this peer leads, and whose calls are parked until it answers a ping.
    pub parked_groups: BTreeSet<GroupId>,
}

impl Peer {
    /// Returns false for a link within the rack that only a move or a tail needs. It survives a cut, and pairs no group.
    pub fn may_hold_second_copy(&self) -> bool {
        self.is_in_other_rack || self.shares_placement
    }

    pub fn is_linked_across_racks(&self) -> bool {
        self.is_in_other_rack && self.link.is_some()
    }

    /// Returns whether the peer is suspected, and may be running behind a cut between the racks.
    pub fn is_cut_off(&self) -> bool {
        self.is_in_other_rack && self.detector.get_failure().is_some_and(|failure| failure.cause.may_be_cut())
    }

    /// Returns the connection, unless the peer is suspected.
    pub fn get_healthy_link(&self) -> Option<&Link> {
        self.link.as_ref().filter(|_| !self.detector.is_suspected())
    }
}

/// The peers that are needed or connected.
#[derive(Default)]
pub(crate) struct PeerTable {
    pub nodes: BTreeMap<NodeId, Peer>,
    /// The peers that the current loop iteration has heard from, sent to or waits for, in ascending order.
    pub active_node_ids: Vec<NodeId>,
    /// When each peer must be visited next. This is apart from the peers, so that the minimum loads none of them.
    pub deadlines: BTreeMap<NodeId, Option<MonotonicTime>>,
    /// Set if something other than frames and deadlines may change a suspicion, so the next iteration visits all peers.
    pub is_full_check_due: bool,
    pub links: BTreeMap<LinkId, (NodeId, ConnectionKind)>,
    pub needed_node_ids: BTreeSet<NodeId>,
    /// The nodes of the last `Output::SetPeers`.
    pub dialed_node_ids: Vec<NodeId>,
    /// Set if the needed nodes must be computed again.
    pub is_outdated: bool,
    pub own_health: OwnHealth,
    pub rack_cut: RackCutMonitor,
    pub reception_check: Option<ReceptionCheck>,
    /// Until then the event loop is busy with a failover or a recovery, so its delays are no jitter.
    pub storm_end_time: MonotonicTime,
    /// The duration of the last `Input::DiskStall`.
    pub disk_stall: Duration,
    /// Set while this node prefers not to lead, because calls have failed on its slow reads.
    pub slow_reads_until: Option<MonotonicTime>,
    /// The nodes, this one included, whose disks were full at the last reconciliation of their groups.
    pub full_node_ids: BTreeSet<NodeId>,
    /// When this node reported that its own disk is full.
    pub full_disk_reported_at: Option<MonotonicTime>,
    /// Since when this node has withheld the replication window of its peers.
    pub window_withheld_since: Option<MonotonicTime>,
}

impl PeerTable {
    /// Returns the peer, which is created if necessary. The silence of a new one counts from `grace_end`.
    pub fn get_or_insert(&mut self, node_id: NodeId, grace_end: MonotonicTime) -> &mut Peer {
        self.nodes.entry(node_id).or_insert_with(|| Peer {
            is_in_other_rack: true,
            shares_placement: false,
            link: None,
            bulk_link_id: None,
            bulk_unanswered_since: None,
            detector: FailureDetector::new(grace_end),
            last_process: None,
            blocked_groups: VecDeque::new(),
            catch_up: PeerCatchUp::default(),
            parked_groups: BTreeSet::new(),
        })
    }

    /// Returns the peer, and makes the current loop iteration visit it.
    fn activate_peer(&mut self, node_id: NodeId) -> Option<&mut Peer> {
        let peer = self.nodes.get_mut(&node_id)?;
        if let Err(position) = self.active_node_ids.binary_search(&node_id) {
            self.active_node_ids.insert(position, node_id);
        }
        Some(peer)
    }

    pub fn activate_all_peers(&mut self) {
        self.active_node_ids.clear();
        self.active_node_ids.extend(self.nodes.keys());
    }

    pub fn for_each_active_peer(&mut self, mut visit: impl FnMut(NodeId, &mut Peer)) {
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

    /// Returns whether this node or that of `replica_id` is in a slow flush.
    pub fn has_slow_flush(&self, now: MonotonicTime, config: &ShardConfig, replica_id: ReplicaId) -> bool {
        let is_slow = |peer: &Peer| peer.detector.get_report().flush_duration >= config.disk_stall_timeout / 2;
        now.duration_since(self.own_health.flush_slow_at) < config.heartbeat_interval
            || self.nodes.get(&replica_id.node_id).is_some_and(is_slow)
    }

    pub fn get_disk_stall(&self) -> Duration {
        self.disk_stall
    }

    pub fn record_disk_stall(&mut self, duration: Duration) {
        self.disk_stall = duration;
    }

    /// Makes sure that the driver connects to `node_id`.
    pub fn require_node(&mut self, node_id: NodeId) {
        self.is_outdated |= !self.needed_node_ids.contains(&node_id);
    }

    /// Returns the evidence against `replica_id`, if it is suspected. A replica whose node runs on another disk is lost.
    pub fn get_failure(&self, replica_id: ReplicaId) -> Option<PeerFailure> {
        let peer = self.nodes.get(&replica_id.node_id)?;
        if peer.last_process.is_some_and(|process| process.replica_id != replica_id) {
            return Some(PeerFailure::new_certain(FailureCause::ReplacedDisk));
        }
        peer.detector.get_failure()
    }

    /// Returns the stage that applies to a group with the peer `replica_id`. No cut separates a pair within one rack.
    pub fn get_takeover_stage(&self, replica_id: Option<ReplicaId>) -> TakeoverStage {
        let is_cut_off = |id: ReplicaId| self.nodes.get(&id.node_id).is_some_and(Peer::is_cut_off);
        let stage = self.rack_cut.get_stage();
        match replica_id {
            // A winner with a full disk leaves its groups to the losers.
            Some(id) if stage == TakeoverStage::Yielding && self.is_disk_full(id) => TakeoverStage::PerGroup,
            Some(id) if stage != TakeoverStage::PerGroup && is_cut_off(id) => stage,
            _ => TakeoverStage::PerGroup,
        }
    }

    /// Returns whether the node must send no register call, because the other rack may take over all its groups.
    pub fn are_register_calls_held(&self) -> bool {
        let has_full_peer = || self.full_node_ids.iter().any(|id| self.nodes.get(id).is_some_and(Peer::is_cut_off));
        self.rack_cut.cut.as_ref().filter(|cut| cut.healed_at.is_none()).is_some_and(|cut| {
            match cut.claim.get_state() {
                ClaimState::Undecided => true,
                // The winners cannot take a solo group, and leave those of a full disk to this node.
                ClaimState::Lost => !cut.properties.has_solo_leader && !has_full_peer(),
                ClaimState::Won | ClaimState::Expired | ClaimState::Unused => false,
            }
        })
    }

    pub fn list_remote_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.nodes.values().filter(|peer| peer.is_in_other_rack)
    }

    /// Returns the time since the last frame from the other rack.
    pub fn get_rack_silence(&self, now: MonotonicTime) -> Duration {
        self.list_remote_peers().map(|peer| peer.detector.get_silence(now)).min().unwrap_or_default()
    }

    /// Pings the connected peers in the other rack, or in this one, at once.
    pub fn request_answers(&mut self, is_in_other_rack: bool) {
        self.activate_all_peers();
        for peer in self.nodes.values_mut().filter(|peer| peer.is_in_other_rack == is_in_other_rack) {
            let Some(link) = &mut peer.link else { continue };
            link.is_ping_due = true;
            // A holder that is slow during the failover must not be suspected for this ping.
            if is_in_other_rack {
                peer.detector.request_ping();
            }
        }
    }

    pub fn is_suspected(&self, replica_id: ReplicaId) -> bool {
        self.get_failure(replica_id).is_some()
    }

    /// Records that a client waits for the node of `replica_id`, which is pinged unless it sends a frame soon.
    pub fn expect_frame(&mut self, now: MonotonicTime, replica_id: ReplicaId) {
        if let Some(peer) = self.get_healthy_peer(replica_id) {
            peer.detector.get_ping_timer_mut().expect_urgent_frame(now);
        }
    }

    /// Returns whether the ping of `leader` is overdue. If so, `group_id` is advanced again when the answer arrives.
    pub fn wait_for_overdue_leader(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        leader: ReplicaId,
        group_id: GroupId,
    ) -> bool {
        // The client has already waited for the leader, so the ping need not wait again.
        if let Some(peer) = self.get_healthy_peer(leader) {
            peer.detector.request_ping();
        }
        self.expect_frame(now, leader);
        let Some(peer) = self.get_healthy_peer(leader) else { return false };
        let is_overdue = peer.detector.get_ping_timer().is_overdue(now, config);
        if is_overdue {
            peer.parked_groups.insert(group_id);
        }
        is_overdue
    }

    pub fn is_flapping(&self, now: MonotonicTime, config: &ShardConfig, replica_id: ReplicaId) -> bool {
        self.nodes.get(&replica_id.node_id).is_some_and(|peer| peer.detector.is_flapping(now, config))
    }

    /// Returns whether the link to `replica_id` flaps, and the other rack has won one of its latest cuts.
    pub fn has_lost_flapping_cut(&self, now: MonotonicTime, config: &ShardConfig, replica_id: ReplicaId) -> bool {
        self.rack_cut.lost_at.is_some_and(|time| now < time + config.max_rejoin_delay)
            && self.nodes.get(&replica_id.node_id).is_some_and(|peer| peer.is_in_other_rack)
            && self.is_flapping(now, config, replica_id)
    }

    /// Returns whether the disk of this node or of any peer is full.
    pub fn has_full_disk(&self) -> bool {
        !self.full_node_ids.is_empty()
    }

    pub fn is_disk_full(&self, replica_id: ReplicaId) -> bool {
        self.full_node_ids.contains(&replica_id.node_id)
    }

    /// Returns whether the latest report of `node_id` says that it stops gracefully.
    pub fn is_stopping(&self, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|peer| peer.detector.get_report().is_stopping)
    }

    /// Returns the replica ID under which `node_id` runs, if it is connected and not suspected.
    pub fn get_healthy_replica(&self, node_id: NodeId) -> Option<ReplicaId> {
        Some(self.nodes.get(&node_id)?.get_healthy_link()?.remote.replica_id)
    }

    /// Returns whether `node_id` has been healthy for its rejoin delay, and does not stop.
    pub fn is_stable(&self, now: MonotonicTime, config: &ShardConfig, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|peer| peer.detector.is_rejoin_allowed(now, config))
            && !self.is_stopping(node_id)
    }

    /// Returns the peer that runs `replica_id`, if it is connected and not suspected.
    pub fn find_healthy_peer(&self, replica_id: ReplicaId) -> Option<&Peer> {
        let peer = self.nodes.get(&replica_id.node_id)?;
        (peer.get_healthy_link()?.remote.replica_id == replica_id).then_some(peer)
    }

    /// As [`Self::find_healthy_peer`], and makes the current loop iteration visit the peer.
    pub fn get_healthy_peer(&mut self, replica_id: ReplicaId) -> Option<&mut Peer> {
        let peer = self.activate_peer(replica_id.node_id)?;
        (peer.get_healthy_link()?.remote.replica_id == replica_id).then_some(peer)
    }

    /// Sends `item` if `node_id` is connected.
    pub fn send_to_node(&mut self, node_id: NodeId, item: &Item) {
        if let Some(link) = self.get_link(node_id) {
            link.send_item(item);
        }
    }

    /// Sends `item` if a process with exactly the ID `recipient` is connected.
    pub fn send_to_replica(&mut self, recipient: ReplicaId, item: &Item) {
        if let Some(link) = self.get_link(recipient.node_id).filter(|link| link.remote.replica_id == recipient) {
            link.send_item(item);
        }
    }

    pub fn send_to_own_rack(&mut self, notice: RackNotice) {
        self.activate_all_peers();
        let own_rack_peers = self.nodes.values_mut().filter(|peer| !peer.is_in_other_rack);
        own_rack_peers.filter_map(|peer| peer.link.as_mut()).for_each(|link| link.send_notice(notice));
    }

    pub fn get_link(&mut self, node_id: NodeId) -> Option<&mut Link> {
        self.activate_peer(node_id)?.link.as_mut()
    }
}

/// The probe that follows the start of the other rack's silence.
#[derive(Clone, Copy)]
pub(crate) struct ReceptionCheck {
    pub sequence: ProbeSequence,
    pub started_at: MonotonicTime,
}
