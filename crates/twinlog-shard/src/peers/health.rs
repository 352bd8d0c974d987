//! Runs the failure detectors of all peers, and follows which nodes have a full disk.

use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use twinlog_consensus::{GroupId, MonotonicTime, NodeId};

use super::PeerTable;
use super::timeouts::get_max_jitter;
use crate::ShardConfig;
use crate::counters::Counters;

impl PeerTable {
    pub fn record_own_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.own_health.resumed_at = now;
        for peer in self.nodes.values_mut() {
            peer.detector.record_own_pause(now, pause);
        }
    }

    /// Records that the event loop runs `delay` after its deadline.
    pub fn record_late_iteration(&mut self, now: MonotonicTime, config: &ShardConfig, delay: Duration) {
        if now >= self.storm_end_time {
            self.own_health.jitter.record_delay(now, delay.min(get_max_jitter(config)));
        }
    }

    pub fn record_slow_flush(&mut self, now: MonotonicTime) {
        self.own_health.flush_slow_at = now;
    }

    /// Runs the detectors of the active peers. Returns each peer whose failure has changed, with whether its link has become
    /// usable or unusable, and the groups that no longer wait for a ping.
    pub fn update_failures(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        counters: &mut Counters,
    ) -> (Vec<(NodeId, bool)>, BTreeSet<GroupId>) {
        let own_health = self.own_health;
        let (mut changes, mut resumed_group_ids) = (Vec::new(), BTreeSet::new());
        self.for_each_active_peer(|node_id, peer| {
            let previous_cause = peer.detector.update_failure(now, config, own_health);
            let cause = peer.detector.get_failure().map(|failure| failure.cause);
            if cause != previous_cause {
                changes.push((node_id, previous_cause, cause));
            }
            if !peer.parked_groups.is_empty() && !peer.detector.is_ping_overdue(now, config) {
                resumed_group_ids.append(&mut peer.parked_groups);
            }
        });
        let mut changed_peers = Vec::new();
        for (node_id, previous_cause, cause) in changes {
            let detector = &self.nodes[&node_id].detector;
            self.storm_end_time = now + config.campaign_timeout;
            if previous_cause.is_none() {
                counters.peer_suspicions += 1;
                tracing::warn!(
                    peer = node_id.0,
                    cause = cause.map(|cause| cause.get_description()),
                    silence_ms = detector.get_silence(now).as_millis() as u64,
                    jitter_ms = detector.get_jitter(now, own_health).as_millis() as u64,
                    report = ?detector.get_report(),
                    "peer is suspected of failure"
                );
            } else if cause.is_none() {
                counters.false_peer_suspicions += 1;
                tracing::info!(peer = node_id.0, "peer has recovered");
            }
            changed_peers.push((node_id, previous_cause.is_none() || cause.is_none()));
        }
        (changed_peers, resumed_group_ids)
    }

    /// Returns the nodes whose disks have become full or have space again.
    pub fn update_full_disks(&mut self, own_node_id: NodeId, is_own_disk_full: bool) -> Vec<NodeId> {
        let mut states: SmallVec<[_; 8]> = smallvec![(own_node_id, is_own_disk_full)];
        self.for_each_active_peer(|node_id, peer| states.push((node_id, peer.detector.get_report().is_disk_full)));
        let full_node_ids = &mut self.full_node_ids;
        states.retain(
            |(node_id, is_full)| if *is_full { full_node_ids.insert(*node_id) } else { full_node_ids.remove(node_id) },
        );
        states.iter().map(|(node_id, _)| *node_id).collect()
    }

    /// Ends a loop iteration, and returns the next deadline of a detector, or `next_tick_at` if that is earlier.
    pub fn schedule_detection(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        next_tick_at: MonotonicTime,
    ) -> MonotonicTime {
        for node_id in &self.active_node_ids {
            let Some(peer) = self.nodes.get(node_id) else { continue };
            let ping_time = peer.detector.get_ping_time(config).filter(|_| peer.link.is_some());
            self.deadlines
                .insert(*node_id, ping_time.into_iter().chain(peer.detector.get_next_deadline(now, config)).min());
            // An unanswered ping may be part of a rack cut, which involves the other peers.
            self.is_full_check_due |= peer.detector.is_ping_pending();
        }
        self.deactivate_peers();
        self.deadlines.values().flatten().copied().fold(next_tick_at, MonotonicTime::min)
    }
}
