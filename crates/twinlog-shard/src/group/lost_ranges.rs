//! Which nodes may still restore the entries that a replica has lost.

use std::collections::BTreeSet;

use twinlog_consensus::{EpochRun, GroupId, NodeId, Replica};

use crate::context::ShardContext;

/// Returns whether the peer of `replica` and every other reachable source have answered that they lack its lost records.
pub(super) fn are_replicas_exhausted(context: &ShardContext, group_id: GroupId, replica: &Replica) -> bool {
    !context.storage.is_damaged(group_id)
        && replica.get_peer().is_none_or(|peer| !context.storage.may_have_lost_entries(group_id, peer.node_id))
}

/// Returns whether each former replica and holder of those records has answered so too.
pub(super) fn is_loss_final(context: &ShardContext, group_id: GroupId, replica: &Replica) -> bool {
    are_replicas_exhausted(context, group_id, replica)
        && list_loss_sources(context, group_id, replica)
            .into_iter()
            .all(|node_id| !context.storage.may_have_lost_entries(group_id, node_id))
}

/// Returns the nodes outside the pair whose replicas or tails have had entries that `replica` has lost, unless an operator has
/// accepted that loss.
pub(crate) fn list_loss_sources(context: &ShardContext, group_id: GroupId, replica: &Replica) -> BTreeSet<NodeId> {
    let (runs, mut node_ids) = (replica.get_log().get_runs(), BTreeSet::new());
    for indexes in context.storage.iterate_unaccepted_losses(group_id) {
        let earlier_count = runs.partition_point(|run| run.first_index <= *indexes.start());
        for EpochRun { start, .. } in &runs[earlier_count.saturating_sub(1)..] {
            // The backfill of a tail starts after the entries with two copies.
            let holder = start.tail.get_holder().filter(|_| start.two_copy_index < *indexes.end());
            node_ids.extend(start.pair.get_members().into_iter().chain(holder).map(|replica_id| replica_id.node_id));
        }
    }
    let pair_node_ids = [Some(context.get_node_id()), replica.get_peer().map(|peer| peer.node_id)];
    node_ids.retain(|id| !pair_node_ids.contains(&Some(*id)) && context.metadata.find_node(id.0).is_some());
    node_ids
}
