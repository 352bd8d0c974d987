//! Lets the holders of a group delete their tails, once no repair can need those (T8).

use twinlog_consensus::{LogIndex, LogPosition, NodeId, ReplicaId, TailId, TailRequest, TailRequestBody};

use crate::context::ShardContext;
use crate::group::Group;
use crate::group::lost_ranges::list_loss_sources;
use crate::peers::frame::Item;

impl Group {
    /// Returns the present and former holders that may have a tail of the group, and the other sources of its lost entries.
    /// A node can repeat.
    pub(crate) fn list_holder_node_ids(&self, context: &ShardContext) -> impl Iterator<Item = NodeId> + use<'_> {
        let logged = self.list_logged_holders(self.replica.get_two_copy_index());
        let started = self.tail.started_tails.iter().map(|started| started.holder);
        let node_ids = started.chain(logged).map(|holder| holder.node_id);
        node_ids.chain(self.tail.querying_node_ids.iter().copied()).chain(list_loss_sources(
            context,
            self.id,
            &self.replica,
        ))
    }

    /// Returns the holders of the epoch of `index` and of all later ones.
    pub(in crate::group) fn list_logged_holders(&self, index: LogIndex) -> impl Iterator<Item = ReplicaId> {
        let runs = self.replica.get_log().get_runs();
        let earlier_count = runs.partition_point(|run| run.first_index <= index);
        runs[earlier_count.saturating_sub(1)..].iter().filter_map(|run| run.start.tail.get_holder())
    }

    /// Answers `holder`, whose tail `tail_id` ends at `last` and can no longer be named by the register.
    pub(crate) fn answer_deletion_query(
        &mut self,
        context: &mut ShardContext,
        holder: ReplicaId,
        tail_id: TailId,
        last: LogPosition,
    ) {
        self.tail.querying_node_ids.retain(|node_id| *node_id != holder.node_id);
        if self.may_need_tail(context, holder.node_id) {
            return self.tail.querying_node_ids.push(holder.node_id);
        }
        // No repair uses a tail of an earlier generation, so it stays for an export of the lost records.
        let is_kept = tail_id.generation < self.replica.get_generation()
            && !context.storage.list_lost_offsets(self.id).is_empty();
        let request = self.replica.approve_tail_deletion(tail_id, last);
        if let Some(request) = request.filter(|_| !is_kept) {
            self.send_to_holder(context, holder, request);
        }
    }

    /// Tells each connected holder when the register has left its tails behind, and when they have been replaced.
    pub(super) fn request_tail_deletions(&mut self, context: &mut ShardContext) {
        let mut started_tails = std::mem::take(&mut self.tail.started_tails);
        started_tails.retain(|started| {
            let is_connected = context.peers.get_healthy_replica(started.holder.node_id).is_some();
            let is_due = |request: &TailRequest| is_connected && started.tail_id < request.tail_id;
            let Some(mut request) = self.replica.build_tail_deletion().filter(is_due) else { return true };
            let is_final = request.body == TailRequestBody::DeleteEarlierTails { includes_retained: true }
                && !self.may_need_tail(context, started.holder.node_id);
            request.body = TailRequestBody::DeleteEarlierTails { includes_retained: is_final };
            if !std::mem::replace(&mut started.is_deletion_requested, true) || is_final {
                context.peers.send_to_replica(started.holder, &Item::TailRequest { group_id: self.id, request });
            }
            !is_final
        });
        self.tail.started_tails = started_tails;
    }

    /// Returns whether this replica is damaged, has lost entries that `node_id` is not known to lack too, or needs that
    /// node's rack.
    fn may_need_tail(&self, context: &ShardContext, node_id: NodeId) -> bool {
        context.storage.is_damaged(self.id)
            || context.storage.may_have_lost_entries(self.id, node_id)
            || self.may_need_remote_tail(context, node_id)
    }
}
