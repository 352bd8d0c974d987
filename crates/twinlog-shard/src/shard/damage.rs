//! Starts repairs, and exchanges reports about damaged replicas with the peers.

use twinlog_consensus::{GroupId, NodeId};
use twinlog_storage::ReplicaHealth;

use super::Shard;
use crate::context::ShardContext;
use crate::damage::{Evidence, ReporterState};
use crate::group::lost_ranges::list_loss_sources;
use crate::peers::frame::Item;

impl ShardContext {
    /// Restores the report that an earlier process had. The peer may be unreachable, and then cannot repeat it.
    pub fn restore_peer_damage(&mut self, group_id: GroupId) {
        if let Some((node_id, health)) = self.storage.get_peer_health(group_id) {
            self.damage.set_peer_health(self.now.monotonic, group_id, node_id, Evidence::Reported, health);
        }
    }
}

impl Shard {
    /// Starts or continues the repair of a group from the connected nodes that may have a replica of it.
    pub(crate) fn handle_repair_request(&mut self, group_id: GroupId) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else { return };
        let placed_node_ids =
            context.get_placement(group_id).into_iter().flat_map(|placement| placement.list_node_ids());
        let mut sources = Vec::new();
        for node_id in group.list_related_replicas().map(|replica| replica.node_id).chain(placed_node_ids.map(NodeId)) {
            if context.peers.get_healthy_replica(node_id).is_some() && !sources.contains(&node_id) {
                sources.push(node_id);
            }
        }
        if context.storage.has_detached_entries(group_id) {
            group.reattach_entries(context, &sources);
        }
        let loss_sources = list_loss_sources(context, group_id, &group.replica);
        loss_sources.iter().for_each(|node_id| context.peers.require_node(*node_id));
        let is_connected = |node_id: &NodeId| context.peers.get_healthy_replica(*node_id).is_some();
        let holder_node_ids = group.list_holder_node_ids(context).filter(is_connected).collect();
        context.storage.set_repair_holders(group_id, holder_node_ids);
        context.storage.start_repair(group_id, &sources);
        let now = context.now.monotonic;
        for (node_id, health) in context.storage.list_outdated_rejections(group_id) {
            context.damage.set_peer_health(now, group_id, node_id, Evidence::Presumed, health);
        }
        if context.storage.is_damaged(group_id) {
            context.damage.record_local_corruption(now, group_id);
        }
    }

    /// Sends this node's damage as the first items of a new link. A leader there thus knows it before it can be paired,
    /// also after its restart. That node may also have the entries of a WAL gap.
    pub(crate) fn report_damage_on_new_link(&mut self, node_id: NodeId, is_new_process: bool) {
        if is_new_process {
            self.context.storage.forget_loss_answers(node_id);
        }
        for &group_id in self.groups.get_ids() {
            if self.context.storage.has_detached_entries(group_id) {
                self.context.damage.prolong_restoration(self.context.now.monotonic, group_id);
            }
        }
        for group_id in self.context.storage.list_groups_in_repair() {
            let first_offset = self.context.storage.get_health(group_id).encode_as_offset();
            if first_offset.is_some() {
                self.context.peers.send_to_node(node_id, &Item::DamageReport { group_id, first_offset });
                self.handle_repair_request(group_id);
            }
        }
    }

    pub(crate) fn handle_damage_report(&mut self, node_id: NodeId, group_id: GroupId, first_offset: Option<u64>) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else { return };
        let health = ReplicaHealth::decode_from_offset(first_offset);
        context.damage.set_peer_health(context.now.monotonic, group_id, node_id, Evidence::Reported, health);
        if first_offset.is_none() || group.replica.get_peer().is_some_and(|peer_id| peer_id.node_id == node_id) {
            context.storage.save_peer_health(group_id, node_id, health);
        }
        group.request_reconcile(context);
    }

    /// Sends the reports that are due, expires those of the peers, and deletes orphaned files that are obsolete.
    pub(crate) fn advance_damage_tracking(&mut self) {
        self.report_own_damage();
        self.expire_peer_damage();
        self.delete_obsolete_orphans();
    }

    fn report_own_damage(&mut self) {
        let context = &mut self.context;
        let reports =
            context.damage.take_due_reports(context.now.monotonic, |group_id| context.storage.get_health(group_id));
        for (group_id, health) in reports {
            let Some(group) = self.groups.get_mut(group_id) else { continue };
            let report = Item::DamageReport { group_id, first_offset: health.encode_as_offset() };
            group.list_related_replicas().for_each(|replica_id| context.peers.send_to_replica(replica_id, &report));
            group.request_reconcile(context);
        }
    }

    fn expire_peer_damage(&mut self) {
        let context = &mut self.context;
        let get_state = |group_id, node_id| {
            let mut replica_ids = self.groups.get(group_id).into_iter().flat_map(|group| group.list_related_replicas());
            if !replica_ids.any(|replica_id| replica_id.node_id == node_id) {
                return ReporterState::Unrelated;
            }
            context.peers.get_healthy_replica(node_id).map_or(ReporterState::Unreachable, |_| ReporterState::Healthy)
        };
        for (group_id, node_id, evidence) in context.damage.take_expired_evidence(context.now.monotonic, get_state) {
            let Some(group) = self.groups.get_mut(group_id) else { continue };
            if evidence == Evidence::Reported {
                context.storage.save_peer_health(group_id, node_id, ReplicaHealth::Intact);
            }
            group.request_reconcile(context);
        }
    }
}
