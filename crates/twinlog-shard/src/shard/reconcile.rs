//! Reconciles the unconverged groups at each tick, and the groups of a peer whose link, suspicion or slowness has changed.

use std::cmp::Reverse;

use twinlog_consensus::{BlockedReason, NodeId};

use super::Shard;
use crate::peers::report::ReportExtension;
use crate::policy::catch_up::get_resynchronization_delay;

/// Resynchronizing more groups at once delays the heartbeats of both nodes, which causes the next suspicion.
const MAX_IMMEDIATE_RESYNCHRONIZATIONS: usize = 4096;

impl Shard {
    pub(crate) fn reconcile_unconverged_groups(&mut self) {
        let context = &mut self.context;
        for group_id in context.scheduler.renew_handover_budget() {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.request_reconcile_at_tick(context);
            }
        }
        for group_id in context.scheduler.take_unconverged_groups() {
            if let Some(group) = self.groups.get_mut(group_id).filter(|group| !group.reconcile.is_converged) {
                group.request_reconcile_at_tick(context);
                group.mark_ready(context);
            }
        }
    }

    /// Resynchronizes the groups that [`Self::notify_groups_of_peer`] has delayed until now.
    pub(super) fn continue_resynchronizations(&mut self) {
        let context = &mut self.context;
        while let Some(group_id) = context.scheduler.pop_due_resynchronization(context.now.monotonic) {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.run_delayed_resynchronization(context);
            }
        }
    }

    /// Reconciles the groups that involve `node_id`. If its link became usable or unusable, they resynchronize. Those
    /// that commit without the link do so gradually.
    pub(super) fn notify_groups_of_peer(&mut self, node_id: NodeId, has_link_changed: bool) {
        let context = &mut self.context;
        let healthy_replica = context.peers.get_healthy_replica(node_id);
        let (mut immediate_count, mut delayed_groups) = (0, Vec::new());
        self.groups.for_each_group(|group| {
            if !group.list_related_replicas().any(|replica_id| replica_id.node_id == node_id) {
                return;
            }
            if !has_link_changed {
                return group.request_reconcile(context);
            }
            group.reconcile.handle_link_change();
            group.reconcile.delayed_peer.take_if(|peer| peer.node_id == node_id);
            let Some(remote) = healthy_replica else {
                group.step_replica(context, |replica, step_context| replica.handle_link_lost(step_context, node_id));
                return group.request_reconcile(context);
            };
            let is_fenced = matches!(group.replica.get_status().blocked_reason, Some(BlockedReason::Fenced { .. }));
            let can_wait = group.is_solo() || is_fenced || immediate_count >= MAX_IMMEDIATE_RESYNCHRONIZATIONS;
            // A replaced disk must end the reports of two copies at once.
            if !can_wait || group.replica.get_peer() != Some(remote) {
                immediate_count += 1;
                group.resynchronize_with(context, remote);
                return group.request_reconcile(context);
            }
            group.reconcile.delayed_peer = Some(remote);
            let exposed_bytes = context.get_log(group.id).get_bytes_after(group.replica.get_two_copy_index());
            let priority = group.replica.is_leader().then(|| (group.has_waiting_credits(), exposed_bytes));
            delayed_groups.push((Reverse(priority), group.id));
        });
        delayed_groups.sort_unstable();
        let group_count = delayed_groups.len() as u32;
        for (index, (Reverse(priority), group_id)) in (0..).zip(delayed_groups) {
            // A follower leaves its leader the time to start the exchange.
            let delay = match priority {
                Some(_) => get_resynchronization_delay(index),
                None => get_resynchronization_delay(group_count + index) + context.config.heartbeat_interval,
            };
            context.scheduler.delay_resynchronization(context.now.monotonic + delay, group_id);
        }
    }

    pub(super) fn record_slowness_report(&mut self, node_id: NodeId, report: &ReportExtension) {
        let context = &mut self.context;
        if context.slowness.record_report(context.now.monotonic, node_id, report) {
            context.tails.require_other_rack(&mut context.peers);
            // The node can also be a holder.
            self.groups.for_each_group(|group| {
                let replicas = [group.replica.get_peer(), group.replica.get_holder().map(|holder| holder.replica_id)];
                if replicas.into_iter().flatten().any(|replica_id| replica_id.node_id == node_id) {
                    group.request_reconcile(context);
                }
            });
        }
    }

    pub(super) fn update_own_slowness(&mut self) {
        let context = &mut self.context;
        let is_healthy = |node_id| context.peers.get_healthy_link(node_id).is_some();
        if !context.slowness.handle_tick(context.now.monotonic, context.stages.is_node_busy(), is_healthy) {
            return;
        }
        if context.slowness.is_own_node_slow() {
            context.counters.slow_episodes += 1;
            tracing::warn!("most peers find this node slow, so it hands over its leaderships, and commits bypass it");
        } else {
            tracing::info!("this node is no longer slow");
        }
        self.groups.for_each_group(|group| group.request_reconcile(context));
        self.report_to_peers();
    }
}
