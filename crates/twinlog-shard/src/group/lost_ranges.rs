//! Which nodes may still restore the entries that a replica has lost.

use std::ops::RangeInclusive;

use twinlog_consensus::{GroupId, LogIndex, NodeId, Replica};

use crate::context::ShardContext;

/// Returns whether the peer of `replica` and every other reachable source have answered that they lack its lost records.
pub(super) fn are_replicas_exhausted(context: &ShardContext, group_id: GroupId, replica: &Replica) -> bool {
    !context.storage.is_damaged(group_id)
        && replica.get_peer().is_none_or(|peer| !context.storage.may_have_lost_entries(group_id, peer.node_id))
}

/// Returns whether each former holder of those records has answered so too.
pub(super) fn is_loss_final(context: &ShardContext, group_id: GroupId, replica: &Replica) -> bool {
    are_replicas_exhausted(context, group_id, replica)
        && list_loss_holders(context, group_id, replica)
            .into_iter()
            .all(|node_id| !context.storage.may_have_lost_entries(group_id, node_id))
}

/// Returns the other nodes whose tails have had entries that `replica` has lost, unless an operator has accepted that loss.
pub(crate) fn list_loss_holders(context: &ShardContext, group_id: GroupId, replica: &Replica) -> Vec<NodeId> {
    let list_holders = |indexes: RangeInclusive<LogIndex>| {
        let runs = replica.get_log().get_runs();
        let earlier_count = runs.partition_point(|run| run.first_index <= *indexes.start());
        // The backfill of a tail starts after the entries with two copies.
        let runs = runs[earlier_count.saturating_sub(1)..].iter();
        runs.filter(move |run| run.start.two_copy_index < *indexes.end()).filter_map(|run| run.start.tail.get_holder())
    };
    let node_ids =
        context.storage.iterate_unaccepted_losses(group_id).flat_map(list_holders).map(|holder| holder.node_id);
    node_ids.filter(|id| *id != context.get_node_id() && context.metadata.find_node(id.0).is_some()).collect()
}
