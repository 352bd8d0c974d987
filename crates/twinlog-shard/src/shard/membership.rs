//! Creates learners on a running node, and removes the replicas that have moved or are superseded (R11, R12).

use bytes::Bytes;
use rand::RngCore;
use twinlog_consensus::{Epoch, Generation, GroupId, GroupState, LogPosition, NodeId, Replica, Role};
use twinlog_proto::v1::NodeState;

use super::Shard;
use crate::group::Group;
use crate::peers::frame::Item;
use crate::policy::removal::QuarantineScope;

impl Shard {
    /// Creates a learner for a leader of `generation`, unless the node has a replica of at least that generation.
    pub(crate) fn prepare_learner(&mut self, group_id: GroupId, generation: Generation) {
        match self.groups.get(group_id).map(|group| group.replica.get_generation()) {
            Some(own_generation) if own_generation >= generation => return,
            Some(_) => self.remove_replica(group_id, generation),
            None => {}
        }
        self.create_learner(group_id, generation);
    }

    /// Approves the removal of the replica on `node_id` if this node leads the group and is paired without it,
    /// and no damage may need it. The approval says whether this log lacks `commit_position`.
    pub(crate) fn answer_removal_query(&mut self, node_id: NodeId, group_id: GroupId, commit_position: LogPosition) {
        let Some(group) = self.groups.get(group_id) else { return };
        let status = group.replica.get_status();
        if status.role == Role::Leader
            && group.get_group_state(&self.context) == GroupState::Paired
            && group.list_related_replicas().all(|replica_id| replica_id.node_id != node_id)
            && !self.context.storage.may_need_replica(group_id, node_id)
            && group.is_pair_known_intact(&self.context)
        {
            let (generation, epoch) = (status.generation, status.epoch);
            let approval = if group.replica.get_log().contradicts_committed(commit_position) {
                Item::QuarantineApproval { group_id, generation, epoch }
            } else {
                Item::RemovalApproval { group_id, generation, epoch }
            };
            self.context.peers.send_to_node(node_id, &approval);
        }
    }

    /// Removes the replica, unless the approval comes from a leader that its own log shows to be outdated.
    pub(crate) fn handle_removal_approval(
        &mut self,
        group_id: GroupId,
        generation: Generation,
        epoch: Epoch,
        has_conflict: bool,
    ) {
        let is_kept = self.context.is_placed_here(group_id) || self.must_keep_copy_in_rack(group_id, generation);
        let Some(group) = self.groups.get_mut(group_id).filter(|_| !is_kept) else { return };
        if group.replica.get_generation() < generation {
            self.remove_replica(group_id, generation);
        } else if (group.replica.get_generation(), group.replica.get_log().get_last_position().epoch)
            <= (generation, epoch)
            && let Some(scope) = group.reconcile.removal_check.handle_answer(has_conflict)
        {
            self.remove_or_quarantine_replica(group_id, generation, scope);
        }
    }

    /// Returns whether the group of `generation` has both replicas in the other rack, whose loss would leave only this
    /// outdated one. A node that drains, or whose replicas take half of its space, keeps none: that could block the moves.
    fn must_keep_copy_in_rack(&self, group_id: GroupId, generation: Generation) -> bool {
        let (context, own_node_id) = (&self.context, self.context.get_node_id().0);
        let node_ids = context.get_placement(group_id).into_iter().flat_map(|placement| placement.list_node_ids());
        let count_stored_bytes = || {
            let logs = self.groups.get_ids().iter().map(|group_id| context.get_log(*group_id));
            logs.map(|log| context.storage.get_stored_bytes(log)).sum::<u64>()
        };
        node_ids.filter(|node_id| context.metadata.spans_racks(&[own_node_id, *node_id])).count() >= 2
            && context.metadata.find_node(own_node_id).is_some_and(|node| node.state() == NodeState::Active)
            && self.groups.get(group_id).is_some_and(|group| group.replica.get_generation() == generation)
            && u64::try_from(context.storage.get_usable_disk_bytes()).is_ok_and(|bytes| bytes > count_stored_bytes())
    }

    /// Creates an empty replica that receives the log from a leader of `generation` (R11).
    pub(crate) fn create_learner(&mut self, group_id: GroupId, generation: Generation) {
        // A crash before the learner's first hard state leaves this empty one, which restores as an old replica.
        let result = self.context.storage.create_replica(group_id, Bytes::new());
        if self.context.require_success(group_id, result).is_some() {
            let (config, handle) = (self.context.get_replica_config(), self.groups.create_handle(group_id));
            let nonce = self.context.random.next_u64();
            let group = Group::new(&mut self.context, handle, |step_context| {
                Replica::new_learner(step_context, config, generation, nonce)
            });
            self.groups.insert(group);
        }
    }

    /// Removes the node's replica of a group that is now in `current_generation`. The data of an older generation
    /// may hold the only copy of acknowledged writes, so it is quarantined (R12).
    pub(crate) fn remove_replica(&mut self, group_id: GroupId, current_generation: Generation) {
        self.remove_or_quarantine_replica(group_id, current_generation, QuarantineScope::Nothing);
    }

    /// `scope` covers the entries that may have committed on this replica, and that the group's log lacks.
    fn remove_or_quarantine_replica(
        &mut self,
        group_id: GroupId,
        current_generation: Generation,
        scope: QuarantineScope,
    ) {
        let Some(mut group) = self.groups.remove(group_id) else { return };
        self.context.credit_order.held_inputs.remove_group(group_id);
        // Storage would answer them from a later replica of the group, which may be behind or of another generation.
        self.refuse_disk_reads(|read_group_id, _| read_group_id == group_id);
        let context = &mut self.context;
        group.end_leadership(context);
        group.refuse_parked_calls(context);
        let is_superseded = group.replica.get_generation() < current_generation;
        if scope == QuarantineScope::WholeLog && !is_superseded {
            tracing::error!(
                group = group_id.0,
                "the group's log lacks entries that may have committed on this replica, so it is archived"
            );
        }
        let is_quarantined =
            (is_superseded || scope == QuarantineScope::WholeLog) && group.replica.get_log().get_last_index().0 > 0;
        tracing::info!(group = group_id.0, is_quarantined, "removing replica");
        let result = if is_quarantined {
            context.storage.quarantine_replica(group_id)
        } else if scope == QuarantineScope::UnappliedEntries {
            context.storage.quarantine_unapplied_entries(group_id)
        } else {
            context.storage.remove_replica(group_id)
        };
        context.require_success(group_id, result);
        context.peers.invalidate_needed_nodes();
    }
}
