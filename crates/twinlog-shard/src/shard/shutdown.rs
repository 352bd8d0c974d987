//! The graceful stop of a node (R15).

use std::time::Duration;

use twinlog_consensus::{GroupState, Replica};

use super::Shard;
use crate::interface::Output;
use crate::lifecycle::Lifecycle;

/// A stopped node keeps answering `NOT_LEADER` for this long, so that calls in flight get a definite outcome.
const REDIRECT_DURATION: Duration = Duration::from_millis(100);
/// It then waits at most this long for the last write of its record (R17), and for its resignations (T11).
const LAST_RECORD_TIMEOUT: Duration = Duration::from_millis(500);
/// And at most this long for a manifest with the damage that it has found.
const LAST_MANIFEST_TIMEOUT: Duration = Duration::from_secs(2);

impl Shard {
    pub(crate) fn begin_shutdown(&mut self) {
        let context = &mut self.context;
        if context.lifecycle == Lifecycle::Running {
            context.lifecycle =
                Lifecycle::Stopping { deadline: context.now.monotonic + context.config.shutdown_timeout };
            self.groups.for_each_group(|group| group.request_reconcile(context));
            self.report_to_peers();
        }
    }

    pub(crate) fn advance_shutdown(&mut self) {
        let now = self.context.now.monotonic;
        let is_resigning = matches!(self.context.lifecycle, Lifecycle::Redirecting { deadline } if now >= deadline)
            && self.resign_from_tail_epochs();
        match self.context.lifecycle {
            Lifecycle::Stopping { deadline }
                if now >= deadline || !(self.is_handover_in_progress() || self.has_tails_in_use()) =>
            {
                self.log_groups_without_successor();
                self.context.lifecycle = Lifecycle::Redirecting { deadline: now + REDIRECT_DURATION };
                // The last record follows these writes, so a reboot leaves the tails verified (T3).
                self.context.step_tails(|tails, io| tails.close_all_tails(io));
                self.context.witness.begin_stop();
                let context = &mut self.context;
                self.groups.for_each_group(|group| group.refuse_parked_calls(context));
                self.report_to_peers();
            }
            Lifecycle::Redirecting { deadline }
                if now < deadline + LAST_MANIFEST_TIMEOUT && self.context.storage.has_unpublished_damage() => {}
            Lifecycle::Redirecting { deadline }
                if now >= deadline + LAST_RECORD_TIMEOUT
                    || (now >= deadline
                        && !is_resigning
                        && self.context.witness.get_rollback_driver().is_stop_recorded()) =>
            {
                self.context.lifecycle = Lifecycle::Stopped;
                self.context.outputs.push(Output::ShutdownCompleted);
            }
            _ => {}
        }
    }

    /// Makes each leader of a tail epoch resign, so that the next process does not need its holder (T11). Returns whether
    /// a resignation is not durable yet.
    fn resign_from_tail_epochs(&mut self) -> bool {
        let (context, mut is_pending) = (&mut self.context, false);
        self.groups.for_each_group(|group| {
            if group.replica.get_holder().is_some() {
                group.step_replica(context, Replica::resign);
                group.replicate_log(context);
            }
            let replica = &group.replica;
            is_pending |= replica.get_holder().is_some()
                || (replica.get_hard_state().resigned_at.is_some() && replica.has_pending_writes());
        });
        is_pending
    }

    /// Returns whether waiting can still give some group another leader, or bring its register up to date.
    fn is_handover_in_progress(&self) -> bool {
        self.groups.list_groups().any(|group| {
            let is_peer_stopping =
                group.replica.get_peer().is_some_and(|peer| self.context.peers.is_stopping(peer.node_id));
            // A leader that has stepped down must still vote for its successor.
            let needs_successor = group.replica.is_leader()
                || (group.reconcile.is_handing_over_leadership() && group.replica.get_leader().is_none());
            needs_successor && !is_peer_stopping
        })
    }

    /// Returns whether a leader that keeps running has yet to move its tail to another holder (T6).
    fn has_tails_in_use(&self) -> bool {
        let peers = &self.context.peers;
        let mut leaders = self.get_holder().iterate_tails().filter_map(|tail| Some(tail.leader?.replica_id));
        leaders.any(|leader| {
            peers.get_healthy_replica(leader.node_id) == Some(leader) && !peers.is_stopping(leader.node_id)
        })
    }

    fn log_groups_without_successor(&self) {
        let group_ids: Vec<u32> = self
            .groups
            .list_groups()
            .filter(|group| group.replica.is_leader() && group.replica.get_status().group_state != GroupState::Paired)
            .map(|group| group.id.0)
            .collect();
        if !group_ids.is_empty() {
            tracing::warn!(?group_ids, "these groups have no second copy, and are unavailable until this node returns");
        }
    }
}
