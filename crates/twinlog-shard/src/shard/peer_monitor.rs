//! Passes connections and timers to the peer table and the failure monitor, and tells the replicas about changes.

use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_consensus::{NodeId, ProcessId};
use twinlog_core::ClusterVersion;

use super::Shard;
use crate::context::ShardContext;
use crate::group::lost_ranges::list_loss_sources;
use crate::interface::{ConnectionKind, LinkId, Output};
use crate::lifecycle::Lifecycle;
use crate::peers::report::{LinkReport, MAX_REPORTED_DISK_KIB};
use crate::peers::{FailureChange, FailureMonitor, FrameIo, MonitorIo};
use crate::policy::heartbeats::get_idle_heartbeat_interval;
use crate::witness::RegisterPause;

impl ShardContext {
    /// Makes one call on the failure monitor.
    pub(super) fn step_failure_monitor<T>(&mut self, call: impl FnOnce(&mut FailureMonitor, &mut MonitorIo) -> T) -> T {
        let mut io = MonitorIo {
            now: self.now,
            config: &self.config,
            metadata: &self.metadata,
            node_id: self.get_node_id(),
            format_version: self.get_format_version(),
            peers: &mut self.peers,
            witness: &mut self.witness,
            outputs: &mut self.outputs,
        };
        call(&mut self.failure_monitor, &mut io)
    }

    /// Adds the peer if it is unknown. Its silence then counts after `grace`.
    fn add_peer(&mut self, node_id: NodeId, grace: Duration) {
        let get_rack = |node_id: NodeId| self.metadata.find_node(node_id.0).map_or("", |node| &node.rack);
        let is_in_other_rack = get_rack(node_id) != get_rack(self.get_node_id());
        self.peers.add_peer(node_id, is_in_other_rack, self.now.monotonic + grace);
    }
}

impl Shard {
    pub(crate) fn handle_link_established(&mut self, link_id: LinkId, kind: ConnectionKind, remote: ProcessId) {
        let node_id = remote.replica_id.node_id;
        self.context.add_peer(node_id, Duration::ZERO);
        if let Some(previous_link_id) = self.context.peers.find_link_id(node_id, kind) {
            self.handle_link_closed(previous_link_id);
        }
        let context = &mut self.context;
        if kind == ConnectionKind::Bulk {
            return context.peers.add_bulk_link(link_id, node_id);
        }
        let was_running = context.peers.add_replication_link(context.now.monotonic, &context.config, link_id, remote);
        let was_suspected = context.step_failure_monitor(|monitor, io| monitor.handle_new_link(io, node_id));
        context.counters.false_peer_suspicions += u64::from(was_running && was_suspected);
        context.clock.handle_link_established(node_id);
        context.slowness.add_link(node_id, context.metadata.spans_racks(&[context.get_node_id().0, node_id.0]));
        tracing::info!(peer = node_id.0, storage_id = remote.replica_id.storage_id.0, "connected to peer");
        context.step_credit_order(|order, io| order.handle_new_link(io, node_id));
        self.report_damage_on_new_link(node_id, !was_running);
        self.notify_groups_of_peer(node_id, true);
    }

    pub(crate) fn handle_link_closed(&mut self, link_id: LinkId) {
        let context = &mut self.context;
        let node_id = context.peers.remove_link(context.now.monotonic, &context.config, link_id, |link| {
            self.groups.list_groups().any(|group| {
                group.replica.get_peer() == Some(link.remote.replica_id) && group.is_stalled_since(link.established_at)
            })
        });
        if let Some(node_id) = node_id {
            self.context.slowness.remove_link(node_id);
            self.notify_groups_of_peer(node_id, true);
        }
    }

    pub(crate) fn close_link(&mut self, link_id: LinkId) {
        self.context.outputs.push(Output::CloseLink { link_id });
        self.handle_link_closed(link_id);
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
        let paired_node_ids: BTreeSet<NodeId> =
            pairs.filter(|pair| pair.contains(&own_node_id.0)).flatten().map(NodeId).collect();
        let mut node_ids: BTreeSet<NodeId> =
            placements.iter().flat_map(|(placement, _)| placement.list_node_ids()).map(NodeId).collect();
        node_ids.extend(self.groups.list_groups().flat_map(|group| group.list_related_replicas()).map(|id| id.node_id));
        node_ids
            .extend(self.groups.list_groups().filter_map(|group| Some(group.replica.get_awaited_holder()?.node_id)));
        node_ids.extend(context.tails.list_needed_node_ids());
        node_ids
            .extend(self.groups.list_groups().flat_map(|group| list_loss_sources(context, group.id, &group.replica)));
        node_ids.remove(&own_node_id);
        for &node_id in &node_ids {
            context.add_peer(node_id, grace);
        }
        let leader_node_ids = context.tails.list_leader_node_ids();
        context.peers.set_needed_nodes(own_node_id, node_ids, &paired_node_ids, |id| leader_node_ids.contains(&id));
        context.failure_monitor.clear_peer_deadlines();
        // A connection from an inactive copy of this node would replace that of the process which serves (R17).
        let is_active = context.witness.get_rollback_guard().get_inactive_reason().is_none();
        context.peers.output_dialed_nodes(is_active, &mut context.outputs);
    }

    /// Recomputes the suspicions of the peers that have sent a frame, or of all at a deadline.
    pub(crate) fn update_suspicions(&mut self) {
        let (flush_duration, context) = (self.get_flush_duration(), &mut self.context);
        context.failure_monitor.record_flush_duration(context.now.monotonic, &context.config, flush_duration);
        let is_full_check = context.step_failure_monitor(FailureMonitor::poll_full_check);
        self.update_full_disks();
        let has_solo_leader = self.generation_check.has_lost_peer;
        let changes = self
            .context
            .step_failure_monitor(|monitor, io| monitor.update_suspicions(io, is_full_check, has_solo_leader));
        for group_id in changes.resumed_group_ids {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.mark_ready(&mut self.context);
            }
        }
        self.advance_takeover();
        for (node_id, change) in changes.peers {
            self.context.counters.peer_suspicions += u64::from(change == FailureChange::Started);
            self.context.counters.false_peer_suspicions += u64::from(change == FailureChange::Ended);
            self.notify_groups_of_peer(node_id, change != FailureChange::TimeoutsChanged);
        }
        self.continue_resynchronizations();
    }

    /// Enters the stage of the takeover that is due, and applies it to the groups.
    fn advance_takeover(&mut self) {
        let context = &mut self.context;
        let is_store_late = context.is_contact_check_overdue();
        if context.step_failure_monitor(|monitor, io| monitor.advance_takeover(io, is_store_late)) {
            self.groups.for_each_group(|group| {
                if group.replica.get_peer().is_some_and(|peer| context.peers.is_suspected(peer)) {
                    group.request_reconcile(context);
                }
            });
        }
    }

    /// Returns what the register calls wait for, if anything.
    pub(crate) fn get_register_pause(&self) -> Option<RegisterPause> {
        self.context.failure_monitor.get_register_pause(&self.context.peers, &self.context.witness)
    }

    /// Reconciles the groups of each node whose disk has become full or has space again.
    fn update_full_disks(&mut self) {
        let context = &mut self.context;
        let (own_node_id, is_full) = (context.get_node_id(), context.storage.get_pressure().is_disk_full);
        for node_id in context.peers.update_full_disks(context.now.monotonic, own_node_id, is_full) {
            // A disk that fills between two rounds of the maintenance would count as flapping, and delay each rejoin.
            if self.context.peers.is_node_full(node_id) {
                self.maintenance.urgent_group_ids = self.groups.get_ids().iter().copied().collect();
                // A disk that its own catch-up fills has ended no pair, so that is no flap.
                let mut groups = self.groups.list_groups().filter(|group| !group.is_solo());
                if groups.any(|group| group.replica.get_peer().is_some_and(|peer| peer.node_id == node_id)) {
                    self.context.peers.record_full_disk(self.context.now.monotonic, &self.context.config, node_id);
                }
            }
            if node_id == own_node_id {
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
        context.step_failure_monitor(FailureMonitor::handle_tick);
        for link_id in context.peers.check_links(context.now.monotonic, &context.config, has_slow_flush) {
            self.close_link(link_id);
        }
        self.update_own_slowness();
    }

    /// Returns the part of the reports that is the same for all peers.
    fn create_node_report(&self) -> LinkReport {
        let (context, flush_duration) = (&self.context, self.get_flush_duration());
        let mut report = LinkReport {
            metadata_version: context.metadata.version,
            flush_duration,
            is_disk_full: context.storage.get_pressure().is_disk_full,
            is_stopping: context.lifecycle != Lifecycle::Running,
            is_stopped: !context.lifecycle.is_serving(),
            ..LinkReport::default()
        };
        let producer_limits = context.get_node_producer_limits();
        report.extension.max_group_producer_bytes = producer_limits.max_group_bytes;
        report.extension.max_producer_bytes = producer_limits.max_producer_bytes;
        report.extension.follower_outbox_percent = context.channels.get_follower_outbox_percent();
        report.extension.is_wal_corrupt = context.storage.is_wal_corrupt();
        report.extension.has_solo_leader = self.generation_check.has_lost_peer;
        let usage = context.storage.get_tail_usage();
        let spare_bytes = (usage.budget_bytes / 8 * 7).saturating_sub(usage.stored_bytes);
        report.extension.spare_tail_kib = u32::try_from(spare_bytes >> 10).ok();
        let usable_kib = u32::try_from(context.storage.get_usable_disk_bytes().max(0) >> 10).ok();
        report.extension.usable_disk_kib = usable_kib.filter(|kib| *kib < MAX_REPORTED_DISK_KIB);
        report.extension.claim_offset_ms = context.failure_monitor.get_claim_offset_ms();
        report.extension.is_free_space_used_up = context.storage.is_free_space_used_up();
        report.extension.is_free_space_nearly_used = context.storage.is_free_space_nearly_used();
        report.extension.has_fragmented_key_index =
            context.storage.has_fragmented_key_index() || context.peers.has_slow_reads();
        report
    }

    /// Outputs the frames of this loop iteration.
    pub(crate) fn output_frames(&mut self, is_tick: bool) {
        let (mut report, context) = (self.create_node_report(), &mut self.context);
        // The entries of a call leave in the iteration of their write.
        report.extension.has_deferrable_entries = context.storage.were_polled_writes_deferrable();
        let (now, format_version) = (context.now, context.get_format_version());
        // Withholding the window makes leaders wait for a checkpoint. Uncommitted entries are no reason to: they leave the
        // memory only after further replication, and the peer may be waiting in the same way.
        let is_window_withheld = context.storage.is_checkpoint_behind();
        let io = FrameIo {
            now: now.monotonic,
            config: &context.config,
            format_version,
            durable_sequence: (!is_window_withheld).then(|| context.storage.get_durable_sequence()),
            idle_interval: get_idle_heartbeat_interval(&context.config, context.metadata.nodes.len()),
            tick_delay: if is_tick { Duration::ZERO } else { self.next_tick_at.duration_since(now.monotonic) },
            own_health: context.failure_monitor.get_own_health(),
            outputs: &mut context.outputs,
        };
        let samples_latency = format_version >= ClusterVersion::V7 && context.config.bypass_slow_nodes;
        context.slowness.record_own_delay(now.monotonic, context.stages.find_recent_delay(now.monotonic));
        context.peers.output_frames(io, report, |node_id, report| {
            if samples_latency {
                context.slowness.fill_report(now.monotonic, node_id, &mut report.extension);
            }
            report.extension.estimate_offset_ms = context.clock.get_estimate_offset_ms(now);
            context.clock.fill_report(now, node_id, report);
        });
    }

    /// Sends the node's state to every peer in this loop iteration.
    pub(crate) fn report_to_peers(&mut self) {
        self.context.peers.request_reports();
    }

    /// Returns for how long the disk has held up replication.
    fn get_flush_duration(&self) -> Duration {
        let context = &self.context;
        context.peers.get_flush_duration(context.now.monotonic, &context.config, context.storage.get_flush_start_time())
    }
}
