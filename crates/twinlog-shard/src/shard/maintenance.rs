//! Visits each group once per `maintenance_interval`, for the work that no call waits for.

use std::time::Duration;

use twinlog_consensus::GroupId;

use super::Shard;
use super::retention::DeletionQueue;
use crate::context::ShardContext;
use crate::group::Group;
use crate::interface::MetadataPollStatus;

/// The progress of the periodic work.
#[derive(Default)]
pub(crate) struct MaintenanceState {
    /// Each tick visits a share of the groups, starting here.
    next_group_id: GroupId,
    /// Grows with each tick, and one visit costs `maintenance_interval`.
    visit_credit: Duration,
    /// The highest metadata version that any peer has reported.
    peer_metadata_version: u64,
    pub metadata_poll: MetadataPollStatus,
    deletion_queue: DeletionQueue,
    /// The groups to which retention is applied before their next visit, because a follower may lack space or a cursor has held them.
    pub urgent_group_ids: Vec<GroupId>,
}

impl Shard {
    pub(crate) fn run_maintenance(&mut self) {
        let (context, state) = (&mut self.context, &mut self.maintenance);
        context.clock.compare_clocks(context.now);
        state.peer_metadata_version = state.peer_metadata_version.max(context.peers.get_max_metadata_version());
        // The operator may have raised a limit.
        let is_metadata_outdated = state.peer_metadata_version > context.metadata.version;
        let mut apply_retention = |group: &mut Group, context: &mut ShardContext| {
            if !is_metadata_outdated && let Some(deletion) = group.find_due_deletion(context) {
                state.deletion_queue.add_deletion(context, group, deletion);
            }
        };
        state.visit_credit += context.config.heartbeat_interval * self.groups.get_ids().len() as u32;
        while let Some(remaining_credit) = state.visit_credit.checked_sub(context.config.maintenance_interval) {
            state.visit_credit = remaining_credit;
            let group_ids = self.groups.get_ids();
            let Some(&group_id) = group_ids.range(state.next_group_id..).next().or(group_ids.first()) else { break };
            state.next_group_id = GroupId(group_id.0 + 1);
            if let Some(group) = self.groups.get_mut(group_id) {
                group.run_maintenance(context, &mut apply_retention);
            }
        }
        for group_id in std::mem::take(&mut state.urgent_group_ids) {
            if let Some(group) = self.groups.get_mut(group_id) {
                apply_retention(group, context);
            }
        }
        state.deletion_queue.log_confirmed_deletions(context, &mut self.groups, &state.metadata_poll);
    }
}
