//! Visits each group once per `maintenance_interval`, for the work that no call waits for.

use std::time::Duration;

use twinlog_consensus::{CommitMode, GroupId};

use crate::context::ShardContext;
use crate::group::Group;
use crate::{MetadataPollStatus, Shard};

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
}

impl Shard {
    /// Reports the result of a poll, after the metadata that it has found.
    pub fn set_metadata_poll_status(&mut self, status: MetadataPollStatus) {
        self.maintenance.metadata_poll = status;
    }

    pub(crate) fn run_maintenance(&mut self) {
        let (context, state) = (&mut self.context, &mut self.maintenance);
        context.clock.compare_clocks(context.now);
        let reported_versions = context.peers.nodes.values().map(|peer| peer.detector.get_report().metadata_version);
        state.peer_metadata_version = reported_versions.fold(state.peer_metadata_version, u64::max);
        let is_metadata_outdated =
            state.peer_metadata_version > context.metadata.version || state.metadata_poll.awaits_first_success;
        state.visit_credit += context.config.heartbeat_interval * self.groups.get_ids().len() as u32;
        while let Some(remaining_credit) = state.visit_credit.checked_sub(context.config.maintenance_interval) {
            state.visit_credit = remaining_credit;
            let group_ids = self.groups.get_ids();
            let Some(&group_id) = group_ids.range(state.next_group_id..).next().or(group_ids.first()) else { break };
            state.next_group_id = GroupId(group_id.0 + 1);
            if let Some(group) = self.groups.get_mut(group_id) {
                // Neither a peer nor the store would tell this leader of an edit.
                let is_isolated = state.metadata_poll.has_latest_poll_failed
                    && group.replica.get_commit_mode() == Some(CommitMode::Solo);
                group.run_maintenance(context, is_metadata_outdated || is_isolated);
            }
        }
    }
}

impl Group {
    fn run_maintenance(&mut self, context: &mut ShardContext, is_metadata_outdated: bool) {
        self.replica.compact_log(context.get_log(self.id).get_first_index().get_previous());
        self.calls.release_unused_memory();
        self.check_invariants(context);
        self.observe_time(context);
        if matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo)) {
            self.log_due_time_mark(context);
            self.apply_retention(context, is_metadata_outdated);
            let limits = self.get_producer_limits(context);
            self.expire_excess_producers(context, &limits, None);
        }
    }
}
