//! The status of one replica.

use std::collections::BTreeSet;

use twinlog_consensus::{BlockedReason, Generation, GroupState, LogIndex, Role, Status, StopReason, Verification};
use twinlog_proto::v1 as api;

use super::Group;
use crate::calls::ReplicationState;
use crate::context::ShardContext;
use crate::peers::report::LinkReport;

impl Group {
    /// Returns the latest report of the peer's node, or the default, which reports no fault.
    pub(super) fn get_peer_report(&self, context: &ShardContext) -> LinkReport {
        self.replica.get_peer().and_then(|peer| context.peers.get_report(peer.node_id)).unwrap_or_default()
    }

    /// Returns what decides the copies of the committed entries.
    pub fn get_replication_state(&self, context: &ShardContext) -> ReplicationState {
        // A corrupt key index has the offset `u64::MAX`, and affects no entry.
        let first_corrupt_offset = self.find_first_damaged_offset(context).filter(|offset| *offset < u64::MAX);
        let is_wal_corrupt = first_corrupt_offset.is_some()
            && (context.storage.is_wal_corrupt() || self.get_peer_report(context).extension.is_wal_corrupt);
        let tail_index = if self.has_usable_holder(context) { self.replica.get_tail_index() } else { LogIndex(0) };
        ReplicationState {
            two_copy_index: self.replica.get_two_copy_index(),
            tail_index,
            first_corrupt_offset,
            is_wal_corrupt,
        }
    }

    pub(super) fn has_usable_holder(&self, context: &ShardContext) -> bool {
        // A crash would cut the tail off at a gap in its holder's WAL.
        let has_intact_wal =
            |node_id| context.peers.get_report(node_id).is_some_and(|report| !report.extension.is_wal_corrupt);
        self.replica.get_holder().is_some_and(|holder| {
            context.tails.get_candidates().is_serving(holder) && has_intact_wal(holder.replica_id.node_id)
        })
    }

    pub fn get_two_copy_offset(&self, context: &ShardContext) -> u64 {
        self.get_replication_state(context).get_two_copy_offset(context.get_log(self.id))
    }

    pub fn get_replica_status(&self, context: &ShardContext) -> api::ReplicaStatus {
        let (status, log) = (self.replica.get_status(), context.get_log(self.id));
        let role = match status.role {
            Role::Follower => api::ReplicaRole::Follower,
            Role::Candidate => api::ReplicaRole::Candidate,
            Role::Leader => api::ReplicaRole::Leader,
            Role::Learner => api::ReplicaRole::Learner,
            Role::Stopped => api::ReplicaRole::Stopped,
        };
        let (commit_stall, store_stall) = (self.describe_commit_stall(context), self.describe_store_stall(context));
        let bypasses_peer = self.replica.is_bypassing_peer();
        let state = match self.get_group_state(context) {
            _ if commit_stall.is_some() || store_stall.is_some() => api::GroupState::Unavailable,
            GroupState::Unavailable => api::GroupState::Unavailable,
            GroupState::Paired if self.is_peer_presumed_damaged(context) => api::GroupState::CatchingUp,
            GroupState::Paired => api::GroupState::Paired,
            GroupState::Solo => api::GroupState::Solo,
            GroupState::CatchingUp => api::GroupState::CatchingUp,
        };
        let (commit_index, two_copy_index) = (self.replica.get_commit_index(), self.replica.get_two_copy_index());
        let exposed_bytes = log.get_bytes_after(two_copy_index).saturating_sub(log.get_bytes_after(commit_index));
        let replication = self.get_replication_state(context);
        let last_epoch = self.replica.get_log().get_last_position().epoch;
        let register_problem = status.register_error.map(|error| error.to_string());
        let single_copy_duration_ms = self
            .reconcile
            .single_copy_since
            .map(|since| context.now.monotonic.duration_since(since).as_millis() as u64);
        api::ReplicaStatus {
            group: self.id.0,
            role: role.into(),
            state: state.into(),
            generation: status.generation.0,
            restored_generation: log.get_state().get_restore_state().source.map_or(0, |source| source.generation),
            term: status.epoch.term.0,
            subterm: status.epoch.subterm.0,
            last_index: log.get_last_index().0,
            commit_index: commit_index.0,
            start_offset: log.get_state().get_start_offset(),
            end_offset: log.get_state().get_next_offset(),
            two_copy_offset: self.get_two_copy_offset(context),
            pair_node_ids: status.pair.iter().flat_map(|pair| pair.get_members()).map(|id| id.node_id.0).collect(),
            single_copy_since_ms: single_copy_duration_ms
                .map_or(0, |age_ms| context.now.unix_ms.saturating_sub(age_ms)),
            single_copy_duration_ms,
            exposed_bytes: if status.role == Role::Leader { exposed_bytes } else { 0 },
            unverified: status.verification != Verification::Verified,
            old: status.verification == Verification::RolledBack,
            commit_stalled: commit_stall.is_some(),
            awaits_store: store_stall.is_some(),
            stored_bytes: context.storage.get_stored_bytes(log),
            lacks_disk_space: context.storage.lacks_space_for_snapshot(self.id),
            blocked_reason: status
                .blocked_reason
                .map(|reason| reason.to_string())
                .or(commit_stall)
                .or(register_problem)
                .or(store_stall)
                .unwrap_or_default(),
            learner_node_id: status.learner.map(|learner| learner.node_id.0),
            holder_node_id: self.replica.get_holder().map(|holder| holder.replica_id.node_id.0),
            tail_protected: replication.tail_index > LogIndex(0) && replication.first_corrupt_offset.is_none(),
            bypasses_peer,
            tail_immovable: self.replica.get_holder().is_some() && !bypasses_peer && !self.can_move_tail(context),
            known_holder_node_ids: match status.role {
                Role::Leader => Vec::from_iter(BTreeSet::from_iter(self.list_holder_node_ids(context).map(|id| id.0))),
                _ => Vec::new(),
            },
            tail_check: self.describe_tail_check(context),
            cursors: if status.role == Role::Leader { self.describe_cursors(context) } else { Vec::new() },
            register_invalid: status.register_error.is_some(),
            damaged: context.storage.is_damaged(self.id),
            lost_ranges: context
                .storage
                .list_lost_offsets(self.id)
                .into_iter()
                .map(|offsets| api::OffsetRange { start_offset: offsets.start, end_offset: offsets.end })
                .collect(),
            exhausted_source_node_ids: context.storage.list_exhausted_sources(self.id).map(|id| id.0).collect(),
            log_report: self.replica.create_log_report().map(|report| api::LogReport {
                store_id: report.store_id.0,
                last_term: report.last_position.epoch.term.0,
                last_subterm: report.last_position.epoch.subterm.0,
                solo: report.is_solo,
                moving: report.is_move,
                tail_bound: report.tail.is_bound(),
                holder_node_id: report.tail.get_holder().map(|holder| holder.node_id.0),
                holder_storage_id: report.tail.get_holder().map_or(0, |holder| holder.storage_id.0),
                peer_node_id: report.peer.node_id.0,
                peer_storage_id: report.peer.storage_id.0,
            }),
            last_epoch: Some(api::Epoch { term: last_epoch.term.0, subterm: last_epoch.subterm.0 }),
            started_generation: Some(self.replica.has_started_generation()),
            fencing_node_ids: match status.blocked_reason {
                Some(BlockedReason::Fenced { .. }) => {
                    self.replica.list_registered_replicas().map(|id| id.node_id.0).collect()
                }
                _ => Vec::new(),
            },
            halted: matches!(status.blocked_reason, Some(BlockedReason::Halted(_))),
            restoring: self.is_restoring(context),
            verifying: context.storage.is_verifying(self.id),
            verification_failed: context.storage.has_verification_failed(self.id),
            outdated: status.role == Role::Stopped
                && self.replica.get_hard_state().stop_reason.is_none()
                && status.generation.0 < context.metadata.get_generation(self.id.0),
            superseding_generation: get_superseding_generation(&status).map_or(0, |generation| generation.0),
            ..Default::default()
        }
    }
}

/// Returns the generation whose forced recovery has stopped the replica, if any.
pub(crate) fn get_superseding_generation(status: &Status) -> Option<Generation> {
    match status.blocked_reason {
        Some(BlockedReason::Stopped(StopReason::Superseded { generation })) => Some(generation),
        _ => None,
    }
}
