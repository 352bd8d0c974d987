//! Keeps connections and suspicions current, and tells the replicas about changes.

use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use twinlog_consensus::{MonotonicTime, NodeId, ProcessId};

use super::Shard;
use super::rack_cut::MIN_SILENT_PEER_COUNT;
use crate::group::lost_ranges::list_loss_sources;
use crate::interface::{ConnectionKind, LinkId, Output};
use crate::lifecycle::Lifecycle;
use crate::peers::report::LinkReport;
use crate::peers::{FailureChange, Link};
use crate::policy::heartbeats::get_idle_heartbeat_interval;
use crate::policy::timeouts::get_max_jitter;

/// Withholding the replication window for this many times `disk_stall_timeout` counts as a stalled flush.
const CHECKPOINT_STALL_FACTOR: u32 = 10;
/// A bulk connection that answers no frame for this long is replaced. A live peer answers the probes of a transfer,
/// which are 2 s apart.
const MAX_BULK_SILENCE: Duration = Duration::from_secs(30);
/// A file operation outside the WAL that takes this long counts like a flush that does not finish. Such a disk serves
/// no read and frees no memory, so the peers must take over.
const BACKGROUND_STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Shard {
    pub(crate) fn handle_link_established(&mut self, link_id: LinkId, kind: ConnectionKind, remote: ProcessId) {
        let node_id = remote.replica_id.node_id;
        let now = self.context.now.monotonic;
        let peer = self.context.add_peer(node_id, Duration::ZERO);
        let previous_link_id = match kind {
            ConnectionKind::Replication => peer.link.as_ref().map(|link| link.id),
            ConnectionKind::Bulk => peer.bulk_link_id,
        };
        if let Some(previous_link_id) = previous_link_id {
            self.handle_link_closed(previous_link_id);
        }
        self.context.peers.links.insert(link_id, (node_id, kind));
        let own_health = self.context.peers.own_health;
        let peer = self.context.peers.get_or_insert(node_id, now);
        if kind == ConnectionKind::Bulk {
            peer.bulk_link_id = Some(link_id);
            peer.bulk_unanswered_since = None;
            return;
        }
        let was_running = peer.last_process.replace(remote) == Some(remote);
        peer.link = Some(Link::new(link_id, remote, now));
        if !was_running {
            peer.detector.record_restart();
        }
        peer.catch_up.reset_round();
        peer.detector.record_connection(now, &self.context.config);
        let was_suspected = peer.detector.update_failure(now, &self.context.config, own_health).is_some();
        self.context.counters.false_peer_suspicions += u64::from(was_running && was_suspected);
        self.context.clock.handle_link_established(node_id);
        tracing::info!(peer = node_id.0, storage_id = remote.replica_id.storage_id.0, "connected to peer");
        self.report_damage_on_new_link(node_id, !was_running);
        self.notify_groups_of_peer(node_id, true);
    }

    pub(crate) fn handle_link_closed(&mut self, link_id: LinkId) {
        let Some((node_id, kind)) = self.context.peers.links.remove(&link_id) else { return };
        let Some(peer) = self.context.peers.nodes.get_mut(&node_id) else { return };
        match kind {
            ConnectionKind::Bulk => peer.bulk_link_id = None,
            ConnectionKind::Replication => {
                if let Some(link) = peer.link.take() {
                    let now = self.context.now.monotonic;
                    let is_stalled = self.groups.list_groups().any(|group| {
                        group.replica.get_peer() == Some(link.remote.replica_id)
                            && group.is_stalled_since(link.established_at)
                    });
                    let age = now.duration_since(link.established_at);
                    peer.detector.record_disconnection(now, age, is_stalled, &self.context.config);
                }
                self.context.peers.is_outdated |= !self.context.peers.needed_node_ids.contains(&node_id);
                self.notify_groups_of_peer(node_id, true);
            }
        }
    }

    pub(crate) fn handle_connection_refused(&mut self, node_id: NodeId) {
        if let Some(peer) = self.context.peers.nodes.get_mut(&node_id).filter(|peer| peer.link.is_none()) {
            peer.detector.record_refusal();
        }
    }

    pub(crate) fn close_link(&mut self, link_id: LinkId) {
        self.context.outputs.push(Output::CloseLink { link_id });
        self.handle_link_closed(link_id);
    }

    /// Records that this process did not run for `pause`.
    pub(crate) fn handle_own_pause(&mut self, pause: Duration) {
        let now = self.context.now.monotonic;
        self.context.clock.handle_own_pause(self.context.now, pause);
        self.context.peers.own_health.resumed_at = now;
        self.context.peers.own_health.pause_duration = pause;
        for peer in self.context.peers.nodes.values_mut() {
            peer.detector.record_own_pause(now, pause);
        }
    }

    /// Records that the event loop runs `delay` after its deadline.
    pub(crate) fn handle_late_iteration(&mut self, delay: Duration) {
        let (now, peers) = (self.context.now.monotonic, &mut self.context.peers);
        if now >= peers.storm_end_time {
            peers.own_health.jitter.record_delay(now, delay.min(get_max_jitter(&self.context.config)));
        }
    }

    /// Computes the nodes that this node needs connections to, and tells the driver if they have changed.
    pub(crate) fn update_needed_peers(&mut self, grace: Duration) {
        let context = &mut self.context;
        let own_node_id = context.get_node_id();
        let placements = context.metadata.groups.iter().zip(0..).filter(|(placement, group)| {
            placement.list_node_ids().any(|id| id == own_node_id.0)
                || context.damage.orphans.is_querying()
                || self.groups.get(twinlog_consensus::GroupId(*group)).is_some()
        });
        let placements = Vec::from_iter(placements);
        let pairs = placements.iter().map(|(placement, _)| [placement.primary_node_id, placement.secondary_node_id]);
        let paired_node_ids: BTreeSet<u32> = pairs.filter(|pair| pair.contains(&own_node_id.0)).flatten().collect();
        let mut node_ids: BTreeSet<NodeId> =
            placements.iter().flat_map(|(placement, _)| placement.list_node_ids()).map(NodeId).collect();
        node_ids.extend(self.groups.list_groups().flat_map(|group| group.list_related_replicas()).map(|id| id.node_id));
        node_ids
            .extend(self.groups.list_groups().filter_map(|group| Some(group.replica.get_awaited_holder()?.node_id)));
        node_ids.extend(context.holder_candidates.list_node_ids().chain(context.holder.list_queried_node_ids()));
        node_ids.extend(context.link_changes.get_survivor_neighbors());
        node_ids
            .extend(self.groups.list_groups().flat_map(|group| list_loss_sources(context, group.id, &group.replica)));
        node_ids.remove(&own_node_id);
        for &node_id in &node_ids {
            context.add_peer(node_id, grace);
        }
        let leader_node_ids = BTreeSet::from_iter(context.holder.list_leaders().iter().map(|leader| leader.node_id));
        context.peers.nodes.retain(|id, peer| {
            node_ids.contains(id) || leader_node_ids.contains(id) || peer.link.is_some() || peer.bulk_link_id.is_some()
        });
        for (node_id, peer) in &mut context.peers.nodes {
            peer.shares_placement = paired_node_ids.contains(&node_id.0);
        }
        context.peers.full_node_ids.retain(|id| *id == own_node_id || context.peers.nodes.contains_key(id));
        context.peers.deadlines.clear();
        context.peers.activate_all_peers();
        context.peers.is_outdated = false;
        // A connection from an inactive copy of this node would replace that of the process which serves (R17).
        let is_active = context.witness.get_rollback_guard().get_inactive_reason().is_none();
        let dialed_node_ids = if is_active { node_ids.iter().copied().collect() } else { Vec::new() };
        if dialed_node_ids != context.peers.dialed_node_ids {
            context.outputs.push(Output::SetPeers(dialed_node_ids.clone()));
            context.peers.dialed_node_ids = dialed_node_ids;
        }
        context.peers.needed_node_ids = node_ids;
    }

    /// Recomputes the suspicions of the peers that have sent a frame, or of all at a deadline.
    pub(crate) fn update_suspicions(&mut self) {
        let now = self.context.now.monotonic;
        let flush_duration = self.get_flush_duration();
        if flush_duration >= self.context.config.disk_stall_timeout / 2 {
            self.context.peers.own_health.slow_flush_duration = flush_duration;
            self.context.peers.own_health.flush_slow_at = now;
        }
        let is_full_check = std::mem::take(&mut self.context.peers.is_full_check_due) || now >= self.detection_deadline;
        if is_full_check {
            self.context.peers.activate_all_peers();
            self.context.detect_rack_cut();
            self.update_reception_check();
        }
        self.update_full_disks();
        let own_health = self.context.peers.own_health;
        let (mut changes, mut resumed_group_ids) = (Vec::new(), BTreeSet::new());
        self.context.peers.for_each_active_peer(|node_id, peer| {
            if let Some(change) = peer.detector.update_failure(now, &self.context.config, own_health) {
                changes.push((node_id, change));
            }
            if !peer.parked_groups.is_empty() && !peer.detector.get_ping_timer().is_overdue(now, &self.context.config) {
                resumed_group_ids.append(&mut peer.parked_groups);
            }
        });
        for group_id in resumed_group_ids {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.mark_ready(&mut self.context);
            }
        }
        if is_full_check || !changes.is_empty() {
            let has_new_failure = changes.iter().any(|(node_id, change)| {
                *change == FailureChange::Started && self.context.peers.nodes[node_id].is_cut_off()
            });
            self.context.update_cut(has_new_failure, self.generation_check.has_solo_leader);
        }
        self.advance_takeover();
        for (node_id, change) in changes {
            let detector = &self.context.peers.nodes[&node_id].detector;
            self.context.peers.storm_end_time = now + self.context.config.campaign_timeout;
            if change == FailureChange::Started {
                self.context.counters.peer_suspicions += 1;
                tracing::warn!(
                    peer = node_id.0,
                    cause = detector.get_failure().map(|failure| failure.cause.get_description()),
                    silence_ms = detector.get_silence(now).as_millis() as u64,
                    jitter_ms = detector.get_jitter(now, own_health).as_millis() as u64,
                    report = ?detector.get_report(),
                    "peer is suspected of failure"
                );
            } else if change == FailureChange::Ended {
                self.context.counters.false_peer_suspicions += 1;
                tracing::info!(peer = node_id.0, "peer has recovered");
            }
            self.notify_groups_of_peer(node_id, change != FailureChange::TimeoutsChanged);
        }
        self.continue_resynchronizations();
    }

    /// Reconciles the groups of each node whose disk has become full or has space again.
    fn update_full_disks(&mut self) {
        let context = &mut self.context;
        let own_node_id = context.get_node_id();
        let mut states: SmallVec<[_; 8]> = smallvec![(own_node_id, context.storage.get_pressure().is_disk_full)];
        context
            .peers
            .for_each_active_peer(|node_id, peer| states.push((node_id, peer.detector.get_report().is_disk_full)));
        let full_node_ids = &mut context.peers.full_node_ids;
        states.retain(
            |(node_id, is_full)| if *is_full { full_node_ids.insert(*node_id) } else { full_node_ids.remove(node_id) },
        );
        for (node_id, is_full) in states {
            if node_id == own_node_id {
                self.context.peers.full_disk_reported_at = is_full.then_some(self.context.now.monotonic);
                self.report_to_peers();
                self.groups.for_each_group(|group| group.request_reconcile(&mut self.context));
            } else {
                self.notify_groups_of_peer(node_id, false);
            }
        }
    }

    /// Requests heartbeats on idle links, and replaces silent connections without waiting for TCP.
    pub(crate) fn check_links(&mut self) {
        let has_slow_flush = self.get_flush_duration() >= self.context.config.disk_stall_timeout / 4;
        let context = &mut self.context;
        let can_detect_cut = context.peers.nodes.len() >= MIN_SILENT_PEER_COUNT;
        let mut silent_link_ids = BTreeSet::new();
        for peer in context.peers.nodes.values_mut() {
            let now = context.now.monotonic;
            if peer.bulk_unanswered_since.take_if(|since| now.duration_since(*since) >= MAX_BULK_SILENCE).is_some() {
                silent_link_ids.extend(peer.bulk_link_id);
            }
            let Some(link) = &mut peer.link else { continue };
            // The peer's timeouts for a stalled flush and for a one-way link count on these reports.
            let has_failure = has_slow_flush || peer.detector.is_suspected();
            link.is_report_due |= now >= link.heartbeat_due_at
                || (has_failure && now >= link.sent_at + context.config.heartbeat_interval);
            if can_detect_cut {
                peer.detector.check_heartbeat(now, &context.config);
            }
            // A large frame would start again from its first byte on a new connection.
            if peer.detector.get_unexpected_silence(now).min(now.duration_since(link.partial_frame_at))
                >= context.config.link_timeout
            {
                silent_link_ids.extend([Some(link.id), peer.bulk_link_id].into_iter().flatten());
            }
        }
        for link_id in silent_link_ids {
            self.close_link(link_id);
        }
    }

    /// Outputs the frames of this loop iteration.
    pub(crate) fn output_frames(&mut self, is_tick: bool) {
        let flush_duration = self.get_flush_duration();
        let context = &mut self.context;
        let pressure = context.storage.get_pressure();
        // Withholding the window makes leaders wait for a checkpoint. Uncommitted entries are no reason to: they leave the
        // memory only after further replication, and the peer may be waiting in the same way.
        let is_window_withheld = context.storage.is_checkpoint_behind();
        let withheld_since = context.peers.window_withheld_since.unwrap_or(context.now.monotonic);
        context.peers.window_withheld_since = is_window_withheld.then_some(withheld_since);
        let format_version = context.get_format_version();
        let mut report = LinkReport {
            metadata_version: context.metadata.version,
            flush_duration,
            is_disk_full: pressure.is_disk_full,
            is_stopping: context.lifecycle != Lifecycle::Running,
            is_stopped: !context.lifecycle.is_serving(),
            ..LinkReport::default()
        };
        let producer_limits = context.get_node_producer_limits();
        report.extension.max_group_producer_bytes = producer_limits.max_group_bytes;
        report.extension.max_producer_bytes = producer_limits.max_producer_bytes;
        if format_version >= twinlog_core::ClusterVersion::V5 {
            report.extension.follower_outbox_percent = context.channels.follower_outbox_percent;
            report.extension.is_wal_corrupt = context.storage.is_wal_corrupt();
            report.extension.has_solo_leader = self.generation_check.has_solo_leader;
        }
        if format_version >= twinlog_core::ClusterVersion::V6 {
            let usage = context.storage.get_tail_usage();
            let spare_bytes = (usage.budget_bytes / 8 * 7).saturating_sub(usage.stored_bytes);
            report.extension.spare_tail_kib = u32::try_from(spare_bytes >> 10).ok();
        }
        report.extension.is_free_space_used_up = context.storage.is_free_space_used_up();
        report.extension.is_free_space_nearly_used = context.storage.is_free_space_nearly_used();
        report.extension.has_fragmented_key_index =
            context.storage.has_fragmented_key_index() || context.peers.slow_reads_until.is_some();
        let (now, tick_interval) = (context.now.monotonic, context.config.heartbeat_interval);
        let idle_interval = get_idle_heartbeat_interval(&context.config, format_version, context.metadata.nodes.len());
        let own_health = context.peers.own_health;
        context.peers.for_each_active_peer(|node_id, peer| {
            let Some(link) = &mut peer.link else { return };
            if !is_window_withheld {
                link.record_flush(context.storage.get_durable_sequence());
            }
            let is_ping = peer.detector.poll_ping(now, &context.config) | std::mem::take(&mut link.is_ping_due);
            link.is_report_due |= is_ping;
            if link.has_frames() {
                let mut report = LinkReport { silence: peer.detector.get_silence(context.now.monotonic), ..report };
                report.extension.is_ping = is_ping;
                let interval = link.schedule_heartbeat(now, tick_interval..=idle_interval);
                if format_version >= twinlog_core::ClusterVersion::V5 {
                    // Each tick is a little late, so after several the next can be a whole interval away.
                    let tick_delay = match (interval > tick_interval, is_tick) {
                        (true, _) => tick_interval,
                        (false, true) => Duration::ZERO,
                        (false, false) => self.next_tick_at.duration_since(now),
                    };
                    report.extension.next_frame_ms = (interval + tick_delay).as_millis() as u32;
                    report.extension.claim_lag_ms =
                        peer.detector.get_claim_lag(now, &context.config, own_health).as_millis() as u32;
                    report.extension.expected_silence_ms =
                        (report.silence - peer.detector.get_unexpected_silence(now)).as_millis() as u32;
                }
                if format_version >= twinlog_core::ClusterVersion::V6 {
                    report.extension.estimate_offset_ms = context.clock.get_estimate_offset_ms(context.now);
                }
                context.clock.fill_report(context.now, node_id, &mut report);
                link.output_frames(format_version, report, &mut context.outputs);
            }
        });
    }

    /// Sends the node's state to every peer in this loop iteration.
    pub(crate) fn report_to_peers(&mut self) {
        self.context.peers.activate_all_peers();
        for link in self.context.peers.nodes.values_mut().filter_map(|peer| peer.link.as_mut()) {
            link.is_report_due = true;
        }
    }

    /// Updates `detection_deadline` for the peers that this loop iteration has visited.
    pub(crate) fn schedule_detection(&mut self) {
        let (now, config, peers) = (self.context.now.monotonic, &self.context.config, &mut self.context.peers);
        for node_id in &peers.active_node_ids {
            let Some(peer) = peers.nodes.get(node_id) else { continue };
            let ping_timer = peer.detector.get_ping_timer();
            let ping_time = ping_timer.get_ping_time(config).filter(|_| peer.link.is_some());
            peers
                .deadlines
                .insert(*node_id, ping_time.into_iter().chain(peer.detector.get_next_deadline(now, config)).min());
            // An unanswered ping may be part of a rack cut, which involves the other peers.
            peers.is_full_check_due |= peer.detector.is_timing_ping(now, config);
        }
        let takeover_deadline = peers.rack_cut.get_call_time(config);
        self.detection_deadline = peers
            .deadlines
            .values()
            .flatten()
            .copied()
            .chain(takeover_deadline)
            .fold(self.next_tick_at, MonotonicTime::min);
        peers.deactivate_peers();
    }

    /// Returns for how long the disk has held up replication: by a flush, by a checkpoint that is long overdue, or by
    /// another operation that hangs.
    fn get_flush_duration(&self) -> Duration {
        let context = &self.context;
        let checkpoint_deadline = context
            .peers
            .window_withheld_since
            .map(|since| since + context.config.disk_stall_timeout * CHECKPOINT_STALL_FACTOR);
        let start_time = context.storage.get_flush_start_time().into_iter().chain(checkpoint_deadline).min();
        let duration = start_time.map_or(Duration::ZERO, |start_time| context.now.monotonic.duration_since(start_time));
        let stall = self.context.peers.disk_stall;
        if stall >= BACKGROUND_STALL_TIMEOUT { duration.max(stall) } else { duration }
    }
}
