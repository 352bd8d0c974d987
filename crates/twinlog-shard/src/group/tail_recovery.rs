//! A candidate's wait for the tail that the register names (T4).

use std::time::Duration;

use twinlog_consensus::{
    BlockedReason, ClosedTail, LogPosition, MonotonicTime, NodeId, Replica, ReplicaId, TailCheck, TailCheckResult,
    TailRequest,
};
use twinlog_proto::v1 as api;
use twinlog_state_machine::get_command_bytes;

use super::Group;
use super::replication::MAX_FULL_PEER_BACKLOG_BYTES;
use crate::context::ShardContext;
use crate::policy::failure::FailureCause;

/// A holder that is inactive, or that hears the leader, leaves a close request unanswered.
const CLOSE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A holder that has not answered a close request within this time has failed.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);

/// No further part of a tail is requested while the WAL has this much to flush.
const MAX_UNFLUSHED_BYTES: u64 = 8 << 20;

/// The timers of an unanswered close request.
pub(super) struct TailCloseWait {
    holder: ReplicaId,
    /// Each part of the tail restarts the timers.
    log_end: LogPosition,
    deadline: MonotonicTime,
    retry_at: MonotonicTime,
    /// The size of the part after `log_end`, once that was dropped for lack of space.
    dropped_size: Option<PartSize>,
}

/// What a part of a tail adds to the log.
#[derive(Clone, Copy)]
struct PartSize {
    byte_count: u64,
    is_last: bool,
}

impl PartSize {
    /// The last part may take more of the space, since it gives the group the leader that a trim needs.
    fn fits_on_disk(self, ShardContext { storage, .. }: &ShardContext) -> bool {
        let reserve_bytes = storage.get_reserve_bytes_per_replica().max(MAX_FULL_PEER_BACKLOG_BYTES);
        self.byte_count == 0
            || storage.can_borrow_space(self.byte_count)
            || (self.is_last && (storage.has_free_space(self.byte_count) || self.byte_count <= reserve_bytes))
    }
}

impl TailCloseWait {
    fn is_waiting_for_space(&self, context: &ShardContext) -> bool {
        self.dropped_size.is_some_and(|size| !size.fits_on_disk(context))
    }
}

/// Uncommitted entries are no reason to wait, because only the next part commits them.
fn can_store_tail_part(context: &ShardContext) -> bool {
    !context.storage.is_checkpoint_behind() && context.storage.get_pressure().unflushed_bytes < MAX_UNFLUSHED_BYTES
}

impl Group {
    /// Connects to the holder that the replica awaits, if any, and repeats the request for a close when that is due.
    pub(super) fn await_tail_close(&mut self, context: &mut ShardContext) {
        let wait = self.tail_close_wait.take();
        let Some(holder) = self.replica.get_awaited_holder() else { return };
        let (now, log_end) = (context.now.monotonic, self.replica.get_log().get_last_position());
        let is_local = holder.node_id == context.get_node_id();
        if !is_local {
            context.peers.require_node(holder.node_id);
        }
        let mut wait = wait.filter(|wait| (wait.holder, wait.log_end) == (holder, log_end)).unwrap_or_else(|| {
            let (deadline, retry_at) = (now + CLOSE_TIMEOUT, now + CLOSE_RETRY_INTERVAL);
            Box::new(TailCloseWait { holder, log_end, deadline, retry_at, dropped_size: None })
        });
        if !can_store_tail_part(context) || wait.is_waiting_for_space(context) {
            (wait.retry_at, wait.deadline) = (now, now + CLOSE_TIMEOUT);
        } else if !is_local && context.peers.get_healthy_replica(holder.node_id).is_none() {
            wait.retry_at = now;
        } else if now >= wait.retry_at {
            wait.retry_at = now + CLOSE_RETRY_INTERVAL;
            self.step_replica(context, |replica, context| replica.resend_to_holder(context, holder.node_id));
        }
        let is_suspected = context.peers.is_suspected(holder);
        if now >= wait.deadline || is_suspected {
            self.step_replica(context, Replica::handle_holder_failure);
        }
        self.tail_close_wait = Some(wait);
        // Every fenced replica waits like this throughout a rack cut. The end of the suspicion resumes it.
        if is_suspected {
            context.tails.watch_holder(holder);
        } else {
            self.request_reconcile_at_tick(context);
        }
    }

    /// Sends the replica's request for a part of a tail, or leaves it to [`Self::await_tail_close`] to repeat it.
    pub(super) fn send_close_request(&self, context: &mut ShardContext, holder: ReplicaId, request: TailRequest) {
        if can_store_tail_part(context) {
            self.send_to_holder(context, holder, request);
        }
    }

    /// Returns whether the disk has space for the entries of `part` that the log lacks.
    pub(crate) fn admit_tail_part(&mut self, context: &ShardContext, part: &ClosedTail) -> bool {
        let log = self.replica.get_log();
        let new_entries = part.entries.iter().filter(|entry| log.get_epoch(entry.index) != Some(entry.epoch));
        let size = PartSize {
            byte_count: new_entries.filter_map(get_command_bytes).map(|command| command.len() as u64).sum(),
            is_last: part.entries.last().is_none_or(|entry| entry.index == part.last.index),
        };
        let is_admitted = size.fits_on_disk(context);
        if let Some(wait) = self.tail_close_wait.as_mut().filter(|_| !is_admitted) {
            wait.dropped_size = Some(size);
        }
        is_admitted
    }

    /// Returns the node of the peer if that is suspected, and has fenced this replica.
    pub(crate) fn find_suspected_survivor(&self, context: &ShardContext) -> Option<NodeId> {
        let peer = self.replica.get_peer().filter(|peer| context.peers.is_suspected(*peer))?;
        let is_fenced = || matches!(self.replica.get_status().blocked_reason, Some(BlockedReason::Fenced { .. }));
        (self.replica.get_tail_check().is_some() || is_fenced()).then_some(peer.node_id)
    }

    /// Makes a replica that its register has refused read that again, because it may name another tail by now.
    pub(crate) fn repeat_tail_check(&mut self, context: &mut ShardContext) {
        if !self.replica.is_leader() {
            self.step_replica(context, Replica::repeat_tail_check);
        }
    }

    /// Gives an operator's consent to the takeover from a tail, unless that is known not to elect the replica.
    pub(crate) fn allow_tail_failover(&mut self, context: &mut ShardContext) -> Result<(), api::Error> {
        let result = match self.describe_tail_check(context) {
            // A tail without a command needs no consent, so it may have elected the replica since the operator's plan.
            None if self.replica.is_leader() => return Ok(()),
            Some(check)
                if matches!(check.state(), api::TailCheckState::Unavailable | api::TailCheckState::Incomplete) =>
            {
                Err(check.description)
            }
            _ => self.step_replica(context, Replica::allow_tail_failover).map_err(|error| error.to_string()),
        };
        result.map_err(|cause| api::Error::invalid_argument(format!("group {} cannot take over: {cause}", self.id)))?;
        tracing::info!(group = self.id.0, "taking over from the survivor's tail at an operator's request");
        Ok(())
    }

    pub(super) fn describe_tail_check(&self, context: &ShardContext) -> Option<api::TailCheck> {
        use api::TailCheckState::{Complete, Incomplete, Pending, Unavailable};
        let TailCheck { holder, result } = self.replica.get_tail_check()?;
        let (state, predicate) = match (result, context.peers.get_failure(holder).map(|failure| failure.cause)) {
            (Some(result @ TailCheckResult::Complete), _) => (Complete, result.to_string()),
            (Some(result @ (TailCheckResult::RolledBack | TailCheckResult::Unreadable)), _) => {
                (Unavailable, result.to_string())
            }
            (Some(result), _) => (Incomplete, result.to_string()),
            (None, Some(FailureCause::ReplacedDisk)) => (Unavailable, "was lost with that node's disk".into()),
            (None, Some(_)) => (Unavailable, "is unreachable; start or reconnect that node".into()),
            (None, None) if self.tail_close_wait.as_ref().is_some_and(|wait| wait.is_waiting_for_space(context)) => {
                (Pending, format!("does not fit on the disk of node {}; free space there", context.get_node_id()))
            }
            (None, None) => (Pending, "has not arrived; that node may be inactive, or still hear the survivor".into()),
        };
        let description = format!("the tail on node {} {predicate}", holder.node_id);
        Some(api::TailCheck { holder_node_id: holder.node_id.0, state: state.into(), description })
    }
}
