//! The node-wide part of the failure detection: this node's own faults, the deadlines of all detectors, cuts between the racks, and
//! the claim that decides which rack takes over.

mod claim_clock;
mod cut_detection;
mod delegates;
mod rack_claim;
mod rack_cut;
mod reception;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_core::ClusterVersion;
use twinlog_proto::v1 as api;

use self::rack_cut::RackCutMonitor;
use self::reception::ReceptionCheck;
use super::PeerTable;
use super::detector::{FailureChange, OwnHealth};
use crate::config::ShardConfig;
use crate::interface::{Now, Output};
use crate::policy::timeouts::get_max_jitter;
use crate::witness::WitnessDriver;

/// The environment of one call on the [`FailureMonitor`].
pub(crate) struct MonitorIo<'a> {
    pub now: Now,
    pub config: &'a ShardConfig,
    pub metadata: &'a api::ClusterMetadata,
    pub node_id: NodeId,
    pub format_version: ClusterVersion,
    pub peers: &'a mut PeerTable,
    pub witness: &'a mut WitnessDriver,
    pub outputs: &'a mut Vec<Output>,
}

impl MonitorIo<'_> {
    /// Returns an empty name for a node that the metadata does not list.
    fn get_rack(&self, node_id: NodeId) -> &str {
        self.metadata.find_node(node_id.0).map_or("", |node| &node.rack)
    }
}

/// The result of [`FailureMonitor::update_suspicions`].
#[derive(Default)]
pub(crate) struct SuspicionChanges {
    pub peers: Vec<(NodeId, FailureChange)>,
    /// The groups whose parked calls may continue, because their leader has answered its ping.
    pub resumed_group_ids: BTreeSet<GroupId>,
}

#[derive(Default)]
pub(crate) struct FailureMonitor {
    own_health: OwnHealth,
    /// When each peer must be visited next. This is apart from the peers, so that the minimum loads none of them.
    peer_deadlines: BTreeMap<NodeId, Option<MonotonicTime>>,
    /// No later than the next tick and the next deadline of a failure detector.
    deadline: MonotonicTime,
    /// Set if something other than frames and deadlines may change a suspicion, so the next iteration visits all peers.
    is_full_check_due: bool,
    /// Until then the event loop is busy with a failover or a recovery, so its delays are no jitter.
    storm_end_time: MonotonicTime,
    rack_cut: RackCutMonitor,
    reception_check: Option<ReceptionCheck>,
    /// How far the time of this node's claims is ahead of its wall clock, as of the last tick or claim.
    claim_offset_ms: i64,
}

impl FailureMonitor {
    pub fn new(now: MonotonicTime) -> Self {
        Self { deadline: now, ..Self::default() }
    }

    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.deadline
    }

    pub fn get_own_health(&self) -> OwnHealth {
        self.own_health
    }

    pub fn get_claim_offset_ms(&self) -> i64 {
        self.claim_offset_ms
    }

    pub fn handle_tick(&mut self, io: &mut MonitorIo) {
        self.claim_offset_ms = io.compute_claim_offset_ms();
    }

    /// Makes the next loop iteration visit all peers.
    pub fn request_full_check(&mut self) {
        self.is_full_check_due = true;
    }

    /// Records by how much the event loop runs after the deadline, if it does. It last ran `elapsed` before `now`.
    pub fn record_wakeup(&mut self, now: MonotonicTime, config: &ShardConfig, elapsed: Duration) {
        let delay = now.duration_since(self.deadline).min(elapsed);
        if !delay.is_zero() && now >= self.storm_end_time {
            self.own_health.jitter.record_delay(now, delay.min(get_max_jitter(config)));
        }
    }

    /// Records that this process did not run for `pause`.
    pub fn record_own_pause(&mut self, now: MonotonicTime, peers: &mut PeerTable, pause: Duration) {
        (self.own_health.resumed_at, self.own_health.pause_duration) = (now, pause);
        peers.nodes.values_mut().for_each(|peer| peer.detector.record_own_pause(now, pause));
    }

    /// Records for how long this node's disk has held up replication.
    pub fn record_flush_duration(&mut self, now: MonotonicTime, config: &ShardConfig, flush_duration: Duration) {
        if flush_duration >= config.disk_stall_timeout / 2 {
            (self.own_health.flush_slow_at, self.own_health.slow_flush_duration) = (now, flush_duration);
        }
    }

    /// Returns whether this node or that of `replica_id` is in a slow flush.
    pub fn has_slow_flush(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        peers: &PeerTable,
        replica_id: ReplicaId,
    ) -> bool {
        let report = peers.get_report(replica_id.node_id);
        now.duration_since(self.own_health.flush_slow_at) < config.heartbeat_interval
            || report.is_some_and(|report| report.flush_duration >= config.disk_stall_timeout / 2)
    }

    /// Recomputes the suspicion of a peer that has just connected, and returns whether it has changed.
    pub fn handle_new_link(&self, io: &mut MonitorIo, node_id: NodeId) -> bool {
        let peer = io.peers.nodes.get_mut(&node_id);
        peer.and_then(|peer| peer.detector.update_failure(io.now.monotonic, io.config, self.own_health)).is_some()
    }

    /// If a deadline has passed or a check is requested, makes this loop iteration visit all peers, collects the evidence for a
    /// cut, and returns true.
    pub fn poll_full_check(&mut self, io: &mut MonitorIo) -> bool {
        let is_full_check = std::mem::take(&mut self.is_full_check_due) || io.now.monotonic >= self.deadline;
        if is_full_check {
            io.peers.activate_all_peers();
            io.peers.check_remote_traffic(io.now.monotonic, io.config);
            self.detect_rack_cut(io);
            self.update_reception_check(io);
        }
        is_full_check
    }

    /// Recomputes the suspicions of the peers that this loop iteration visits, and then starts or ends the cut.
    pub fn update_suspicions(
        &mut self,
        io: &mut MonitorIo,
        is_full_check: bool,
        has_solo_leader: bool,
    ) -> SuspicionChanges {
        let (now, config) = (io.now.monotonic, io.config);
        let (mut changes, mut has_new_failure) = (SuspicionChanges::default(), false);
        io.peers.for_each_active_peer(|node_id, peer| {
            if let Some(change) = peer.detector.update_failure(now, config, self.own_health) {
                changes.peers.push((node_id, change));
                has_new_failure |= change == FailureChange::Started && peer.is_cut_off();
                self.storm_end_time = now + config.campaign_timeout;
                peer.detector.log_change(now, node_id, change, self.own_health);
            }
            if !peer.parked_groups.is_empty() && !peer.detector.get_ping_timer().is_overdue(now, config) {
                changes.resumed_group_ids.append(&mut peer.parked_groups);
            }
        });
        if is_full_check || !changes.peers.is_empty() {
            self.update_cut(io, has_new_failure, has_solo_leader);
        }
        changes
    }

    /// Forgets the deadlines of all peers, which this loop iteration must then visit.
    pub fn clear_peer_deadlines(&mut self) {
        self.peer_deadlines.clear();
    }

    /// Updates the deadline for the peers that this loop iteration has visited.
    pub fn schedule_detection(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        peers: &PeerTable,
        next_tick_at: MonotonicTime,
    ) {
        for node_id in &peers.active_node_ids {
            let Some(peer) = peers.nodes.get(node_id) else { continue };
            let ping_time = peer.detector.get_ping_timer().get_ping_time(config).filter(|_| peer.link.is_some());
            let deadline = ping_time.into_iter().chain(peer.detector.get_next_deadline(now, config)).min();
            self.peer_deadlines.insert(*node_id, deadline);
            // An unanswered ping may be part of a rack cut, which involves the other peers.
            self.is_full_check_due |= peer.detector.is_timing_ping(now, config);
        }
        let node_deadlines = [self.rack_cut.get_next_deadline(config), peers.remote_traffic.get_ping_time(config)];
        let deadlines = self.peer_deadlines.values().chain(&node_deadlines).flatten().copied();
        self.deadline = deadlines.fold(next_tick_at, MonotonicTime::min);
    }
}
