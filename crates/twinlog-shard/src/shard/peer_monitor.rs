//! Keeps connections and suspicions current, and tells the replicas about changes.

use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_consensus::{NodeId, ProcessId};

use crate::lifecycle::Lifecycle;
use crate::peers::report::LinkReport;
use crate::{ConnectionKind, LinkId, Output, Shard};

/// Withholding the replication window for this many times `disk_stall_timeout` counts as a stalled flush.
const CHECKPOINT_STALL_FACTOR: u32 = 10;
/// A file operation outside the WAL that takes this long counts like a flush that does not finish. Such a disk serves
/// no read and frees no memory, so the peers must take over.
const BACKGROUND_STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Shard {
    pub(super) fn handle_link_established(&mut self, link_id: LinkId, kind: ConnectionKind, remote: ProcessId) {
        let node_id = remote.replica_id.node_id;
        let now = self.context.now.monotonic;
        if let Some(previous_link_id) = self.context.peers.find_link_id(node_id, kind) {
            self.handle_link_closed(previous_link_id);
        }
        self.context.peers.register_link(now, link_id, node_id, kind);
        if self.context.peers.nodes.values().all(|peer| peer.detector.get_failure().is_some()) {
            self.context.catch_up.postpone_rounds(now + self.context.get_stagger_delay());
        }
        if kind == ConnectionKind::Bulk {
            return;
        }
        let was_falsely_suspected = self.context.peers.open_link(now, &self.context.config, link_id, remote);
        self.context.counters.false_peer_suspicions += u64::from(was_falsely_suspected);
        self.context.clock.handle_link_established(node_id);
        tracing::info!(peer = node_id.0, storage_id = remote.replica_id.storage_id.0, "connected to peer");
        self.notify_groups_of_peer(node_id, true);
    }

    pub(super) fn handle_link_closed(&mut self, link_id: LinkId) {
        if let Some(node_id) = self.context.peers.remove_link(link_id) {
            self.notify_groups_of_peer(node_id, true);
        }
    }

    pub(super) fn handle_connection_refused(&mut self, node_id: NodeId) {
        if let Some(peer) = self.context.peers.nodes.get_mut(&node_id).filter(|peer| peer.link.is_none()) {
            peer.detector.record_refusal();
        }
    }

    pub(super) fn close_link(&mut self, link_id: LinkId) {
        self.context.outputs.push(Output::CloseLink { link_id });
        self.handle_link_closed(link_id);
    }

    /// Records that this process did not run for `pause`.
    pub(super) fn handle_own_pause(&mut self, pause: Duration) {
        let now = self.context.now.monotonic;
        self.context.clock.handle_own_pause(self.context.now, pause);
        self.context.peers.record_own_pause(now, pause);
    }

    /// Computes the nodes that this node needs connections to, and tells the driver if they have changed.
    pub(super) fn update_needed_peers(&mut self, grace: Duration) {
        let context = &mut self.context;
        let own_node_id = context.get_node_id();
        let placements = context.metadata.list_placements().filter(|(group, placement)| {
            placement.list_node_ids().any(|id| id == own_node_id.0)
                || self.groups.get(twinlog_consensus::GroupId(*group)).is_some()
        });
        let mut node_ids: BTreeSet<NodeId> =
            placements.flat_map(|(_, placement)| placement.list_node_ids()).map(NodeId).collect();
        node_ids.extend(self.groups.list_groups().flat_map(|group| group.list_related_replicas()).map(|id| id.node_id));
        node_ids.remove(&own_node_id);
        // A connection from an inactive copy of this node would replace that of the process which serves (R17).
        let is_active = self.node_record.get_writer().get_inactive_reason().is_none();
        let dialed_node_ids = if is_active { node_ids.iter().copied().collect() } else { Vec::new() };
        if dialed_node_ids != self.dialed_node_ids {
            context.outputs.push(Output::SetPeers(dialed_node_ids.clone()));
            self.dialed_node_ids = dialed_node_ids;
        }
        context.peers.set_needed_nodes(own_node_id, node_ids, context.now.monotonic + grace);
    }

    /// Recomputes the suspicions of the peers that have sent a frame, or of all at a deadline.
    pub(super) fn update_suspicions(&mut self) {
        let now = self.context.now.monotonic;
        if self.get_flush_duration() >= self.context.config.disk_stall_timeout / 2 {
            self.context.peers.record_slow_flush(now);
        }
        if std::mem::take(&mut self.context.peers.is_full_check_due) || now >= self.detection_deadline {
            let (own_node_id, context) = (self.context.get_node_id(), &mut self.context);
            context.peers.activate_all_peers();
            context.peers.detect_rack_cut(now, &context.config, &context.metadata, own_node_id, &mut context.probes);
        }
        self.update_full_disks();
        let (changes, resumed_group_ids) =
            self.context.peers.update_failures(now, &self.context.config, &mut self.context.counters);
        for group_id in resumed_group_ids {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.mark_ready(&mut self.context);
            }
        }
        for (node_id, has_link_changed) in changes {
            self.notify_groups_of_peer(node_id, has_link_changed);
        }
    }

    /// Reconciles the groups of each node whose disk has become full or has space again.
    fn update_full_disks(&mut self) {
        let context = &mut self.context;
        let own_node_id = context.get_node_id();
        for node_id in context.peers.update_full_disks(own_node_id, context.storage.get_pressure().is_disk_full) {
            if node_id == own_node_id {
                self.report_to_peers();
                self.groups.for_each_group(|group| group.request_reconcile(&mut self.context));
            } else {
                self.notify_groups_of_peer(node_id, false);
            }
        }
    }

    /// Requests heartbeats on idle links, and replaces silent connections without waiting for TCP.
    pub(super) fn check_links(&mut self) {
        let context = &mut self.context;
        let mut silent_link_ids = Vec::new();
        for peer in context.peers.nodes.values_mut() {
            let Some(link) = &mut peer.link else { continue };
            link.is_report_due |= !link.has_sent_frame;
            if peer.detector.get_silence(context.now.monotonic) >= context.config.link_timeout {
                silent_link_ids.extend([Some(link.id), peer.bulk_link_id].into_iter().flatten());
            }
        }
        for link_id in silent_link_ids {
            self.close_link(link_id);
        }
    }

    /// Outputs the frames of this loop iteration. At a tick, every link then needs another frame before the next.
    pub(super) fn output_frames(&mut self, is_tick: bool) {
        let flush_duration = self.get_flush_duration();
        let context = &mut self.context;
        let pressure = context.storage.get_pressure();
        // Withholding the window makes leaders wait for a checkpoint. Uncommitted entries are no reason to: they leave the
        // memory only after further replication, and the peer may be waiting in the same way.
        let is_window_withheld = context.storage.is_checkpoint_behind();
        let withheld_since = self.window_withheld_since.unwrap_or(context.now.monotonic);
        self.window_withheld_since = is_window_withheld.then_some(withheld_since);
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
        report.extension.has_fragmented_key_index = context.storage.has_fragmented_key_index()
            && context.get_format_version() >= twinlog_storage::FormatVersion::V3;
        context.peers.for_each_active_peer(|node_id, peer| {
            let Some(link) = &mut peer.link else { return };
            if !is_window_withheld {
                link.record_flush(context.storage.get_durable_sequence());
            }
            let is_ping = peer.detector.poll_ping(context.now.monotonic, &context.config);
            link.is_report_due |= is_ping;
            if link.has_frames() {
                let mut report = LinkReport { silence: peer.detector.get_silence(context.now.monotonic), ..report };
                report.extension.is_ping = is_ping;
                context.clock.fill_report(context.now, node_id, &mut report);
                link.output_frames(format_version, report, &mut context.outputs);
            }
            link.has_sent_frame &= !is_tick;
        });
    }

    /// Sends the node's state to every peer in this loop iteration.
    pub(super) fn report_to_peers(&mut self) {
        self.context.peers.activate_all_peers();
        for link in self.context.peers.nodes.values_mut().filter_map(|peer| peer.link.as_mut()) {
            link.is_report_due = true;
        }
    }

    /// Returns for how long the disk has held up replication: by a flush, by a checkpoint that is long overdue, or by
    /// another operation that hangs.
    fn get_flush_duration(&self) -> Duration {
        let context = &self.context;
        let checkpoint_deadline =
            self.window_withheld_since.map(|since| since + context.config.disk_stall_timeout * CHECKPOINT_STALL_FACTOR);
        let start_time = context.storage.get_flush_start_time().into_iter().chain(checkpoint_deadline).min();
        let duration = start_time.map_or(Duration::ZERO, |start_time| context.now.monotonic.duration_since(start_time));
        let stall = context.peers.get_disk_stall();
        if stall >= BACKGROUND_STALL_TIMEOUT { duration.max(stall) } else { duration }
    }

    /// Reconciles the groups that involve `node_id`. If its link became usable or unusable, they resynchronize.
    fn notify_groups_of_peer(&mut self, node_id: NodeId, has_link_changed: bool) {
        let context = &mut self.context;
        let healthy_replica = context.peers.get_healthy_replica(node_id);
        self.groups.for_each_group(|group| {
            if !group.list_related_replicas().any(|replica_id| replica_id.node_id == node_id) {
                return;
            }
            if has_link_changed {
                match healthy_replica {
                    Some(remote) => group.resynchronize_with(context, remote),
                    None => group
                        .step_replica(context, |replica, step_context| replica.handle_link_lost(step_context, node_id)),
                }
            }
            group.request_reconcile(context);
        });
    }
}
