//! Sends items, pings and reports, and keeps the groups that wait for a peer.

use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_core::ClusterVersion;
use twinlog_storage::WriteSequence;

use super::detector::OwnHealth;
use super::frame::Item;
use super::report::{LinkReport, RackNotice};
use super::{Link, PeerTable};
use crate::config::ShardConfig;
use crate::interface::Output;

/// The environment of [`PeerTable::output_frames`].
pub(crate) struct FrameIo<'a> {
    pub now: MonotonicTime,
    pub config: &'a ShardConfig,
    pub format_version: ClusterVersion,
    /// The last durable storage write, or `None` while the node withholds the replication window of its peers.
    pub durable_sequence: Option<WriteSequence>,
    /// The longest time between two heartbeats.
    pub idle_interval: Duration,
    /// The time until the tick after this loop iteration, or zero if the iteration has one.
    pub tick_delay: Duration,
    pub own_health: OwnHealth,
    pub outputs: &'a mut Vec<Output>,
}

impl PeerTable {
    pub fn get_link(&mut self, node_id: NodeId) -> Option<&mut Link> {
        self.activate_peer(node_id)?.link.as_mut()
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

    /// Sends `frame` if `node_id` has a bulk connection.
    pub fn send_bulk_frame(&mut self, now: MonotonicTime, node_id: NodeId, frame: Bytes, outputs: &mut Vec<Output>) {
        if let Some(peer) = self.nodes.get_mut(&node_id)
            && let Some(link_id) = peer.bulk_link_id
        {
            peer.bulk_unanswered_since.get_or_insert(now);
            outputs.push(Output::SendFrame { link_id, frame });
        }
    }

    pub(super) fn send_to_own_rack(&mut self, notice: RackNotice) {
        self.activate_all_peers();
        let own_rack_peers = self.nodes.values_mut().filter(|peer| !peer.is_in_other_rack);
        own_rack_peers.filter_map(|peer| peer.link.as_mut()).for_each(|link| link.send_notice(notice));
    }

    /// Sends the node's state to every peer in this loop iteration.
    pub fn request_reports(&mut self) {
        self.activate_all_peers();
        for link in self.nodes.values_mut().filter_map(|peer| peer.link.as_mut()) {
            link.is_report_due = true;
        }
    }

    /// Pings the connected peers in the other rack, or in this one, at once.
    pub(super) fn request_answers(&mut self, is_in_other_rack: bool) {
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

    /// Records that a client waits for the node of `replica_id`, which is pinged unless it sends a frame soon.
    pub fn expect_frame(&mut self, now: MonotonicTime, replica_id: ReplicaId) {
        if let Some(peer) = self.activate_healthy_peer(replica_id) {
            peer.detector.get_ping_timer_mut().expect_urgent_frame(now);
        }
    }

    /// Returns whether the ping of `leader` is overdue. If so, `group_id` is advanced again when the answer arrives.
    /// `is_hedged` says that a client asks for the successor of `leader`, because that has been silent for the rack timeout.
    pub fn wait_for_overdue_leader(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        leader: ReplicaId,
        group_id: GroupId,
        is_hedged: bool,
    ) -> bool {
        let Some(peer) = self.activate_healthy_peer(leader) else { return false };
        // The client has already waited for the leader, so the ping need not wait again.
        peer.detector.request_urgent_ping();
        if is_hedged {
            peer.detector.get_ping_timer_mut().record_client_query(now);
        }
        let is_overdue = peer.detector.get_ping_timer().is_overdue(now, config);
        if is_overdue {
            peer.parked_groups.insert(group_id);
        }
        is_overdue
    }

    /// Returns whether the link to `replica_id` has less than `replication_window_bytes` in flight, or `None` unless the replica
    /// is connected and not suspected.
    pub fn has_window(&mut self, config: &ShardConfig, replica_id: ReplicaId) -> Option<bool> {
        let link = self.activate_healthy_peer(replica_id)?.link.as_ref()?;
        Some(link.get_bytes_in_flight() < config.replication_window_bytes)
    }

    /// Makes [`Self::take_unblocked_groups`] return `group_id` once the replication window of `node_id` has opened.
    pub fn wait_for_window(&mut self, node_id: NodeId, group_id: GroupId) {
        if let Some(peer) = self.nodes.get_mut(&node_id).filter(|peer| peer.blocked_groups.back() != Some(&group_id)) {
            peer.blocked_groups.push_back(group_id);
        }
    }

    /// Returns the groups that waited for a replication window which has opened, or whose connection has ended.
    pub fn take_unblocked_groups(&mut self, config: &ShardConfig) -> Vec<(NodeId, GroupId)> {
        let mut groups = Vec::new();
        self.for_each_active_peer(|node_id, peer| {
            if peer.link.as_ref().is_none_or(|link| link.get_bytes_in_flight() < config.replication_window_bytes) {
                groups.extend(peer.blocked_groups.drain(..).map(|group_id| (node_id, group_id)));
            }
        });
        groups
    }

    /// Outputs the frames of this loop iteration. Each has `node_report`, the fields about its link, and what `complete_report` adds
    /// for its recipient.
    pub fn output_frames(
        &mut self,
        io: FrameIo,
        node_report: LinkReport,
        mut complete_report: impl FnMut(NodeId, &mut LinkReport),
    ) {
        let FrameIo { now, config, format_version, own_health, .. } = io;
        let withheld_since = self.disks.window_withheld_since.unwrap_or(now);
        self.disks.window_withheld_since = io.durable_sequence.is_none().then_some(withheld_since);
        self.for_each_active_peer(|node_id, peer| {
            let Some(link) = &mut peer.link else { return };
            if let Some(durable_sequence) = io.durable_sequence {
                link.record_flush(durable_sequence);
            }
            let is_ping = peer.detector.poll_ping(now, config) | std::mem::take(&mut link.is_ping_due);
            link.is_report_due |= is_ping;
            if !link.has_frames() {
                return;
            }
            let mut report = LinkReport { silence: peer.detector.get_silence(now), ..node_report };
            report.extension.is_ping = is_ping;
            report.extension.jitter_ms = own_health.jitter.get_value(now).as_millis() as u32;
            let tick_interval = config.heartbeat_interval;
            let interval = link.schedule_heartbeat(now, tick_interval..=io.idle_interval);
            // Each tick is a little late, so after several the next can be a whole interval away.
            let tick_delay = if interval > tick_interval { tick_interval } else { io.tick_delay };
            report.extension.next_frame_ms = (interval + tick_delay).as_millis() as u32;
            report.extension.claim_lag_ms = peer.detector.get_claim_lag(now, config, own_health).as_millis() as u32;
            report.extension.expected_silence_ms =
                (report.silence - peer.detector.get_unexpected_silence(now)).as_millis() as u32;
            complete_report(node_id, &mut report);
            link.output_frames(format_version, report, io.outputs);
        });
    }
}
