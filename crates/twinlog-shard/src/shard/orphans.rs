//! Decides when the files of a directory that has lost its manifest are obsolete.
//!
//! Nothing says which groups they hold, and any group may have moved away since. So every group of the cluster must have
//! told which records it has lost. Storage keeps the files that have those. Nothing tells which records a forced recovery
//! has given up, so after one only an operator deletes the files.

use twinlog_consensus::{Generation, GroupId, GroupState, NodeId};
use twinlog_storage::LostEntries;

use super::Shard;
use crate::damage::FIRST_GENERATION;
use crate::peers::frame::Item;

impl Shard {
    pub(crate) fn answer_loss_query(&mut self, node_id: NodeId, group_id: GroupId) {
        let context = &mut self.context;
        let Some(group) = self.groups.get(group_id).filter(|group| group.replica.is_leader()) else { return };
        let state = group.get_group_state(context);
        if state != GroupState::Unavailable && group.knows_all_losses(context) {
            let is_paired = state == GroupState::Paired && group.is_pair_known_intact(context);
            let lost_entries = context.storage.get_lost_entries(group_id);
            context.peers.send_to_node(node_id, &Item::LossAnswer { group_id, is_paired, lost_entries });
        }
    }

    pub(crate) fn handle_loss_answer(&mut self, group_id: GroupId, is_paired: bool, lost_entries: Option<LostEntries>) {
        let context = &mut self.context;
        if context.damage.orphans.is_querying() && (is_paired || context.storage.lacks_space()) {
            context.damage.orphans.record_answer(group_id);
            context.storage.record_leader_losses(group_id, lost_entries);
        }
    }

    pub(super) fn delete_obsolete_orphans(&mut self) {
        let context = &mut self.context;
        let now = context.now.monotonic;
        let Some(answered_group_ids) = context.damage.orphans.start_check(now) else { return };
        let group_ids = (0..context.metadata.get_group_count() as u32).map(GroupId);
        let are_own_groups_superseded = context.storage.has_deletable_orphans()
            && context.metadata.generations.values().all(|generation| Generation(*generation) <= FIRST_GENERATION)
            && group_ids.clone().all(|group_id| match self.groups.get(group_id) {
                Some(group) => group.supersedes_orphans(context),
                None => !context.is_placed_here(group_id),
            });
        let (mut is_obsolete, mut is_querying) = (are_own_groups_superseded, false);
        if are_own_groups_superseded {
            for group_id in group_ids.filter(|group_id| self.groups.get(*group_id).is_none()) {
                is_querying = true;
                is_obsolete &= answered_group_ids.contains(&group_id);
                for node_id in context.metadata.list_placed_nodes(group_id.0) {
                    context.peers.send_to_node(NodeId(node_id), &Item::LossQuery { group_id });
                }
            }
        }
        if context.damage.orphans.set_querying(is_querying) {
            context.peers.invalidate_needed_nodes();
        }
        if context.damage.orphans.finish_check(now, is_obsolete) {
            context.storage.delete_orphaned_files();
        }
    }
}
