//! A leader's side of tail replicas: the appends to the holder, and its replacement (T6).

mod backfill;
mod compaction_delay;
mod deletion;
mod prefill;
mod rebuild;
mod remote_holder;

use std::time::Duration;

use smallvec::SmallVec;
use twinlog_consensus::{
    Entries, HolderProgress, LogIndex, MonotonicTime, NodeId, ProcessId, RecordRound, Replica, ReplicaId, TailId,
    TailKey, TailRequest,
};
use twinlog_storage::Lookup;

use self::prefill::Prefill;
use self::rebuild::CopiedIndex;
use super::Group;
use super::replication::MAX_MESSAGE_BYTES;
use crate::context::ShardContext;
use crate::interface::LinkId;
use crate::lifecycle::Lifecycle;

/// How long a leader waits for a new connection to its holder after the witness has answered. The time for which the
/// witness was silent is added, up to [`MAX_REDIAL_DELAY`], because the attempts to connect have backed off meanwhile.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(3);
/// The same for a holder that waits for the witness (T9), which it may not reach.
const HOLDER_RECORD_TIMEOUT: Duration = Duration::from_secs(1);
/// The holder can need a read and then a write, and each can wait for a call in flight.
const HOLDER_ROUND_TRIPS: u32 = 4;

/// What the shard tracks about the holder of one replica.
#[derive(Default)]
pub(super) struct TailStream {
    /// The connection that has carried the requests so far.
    link_id: Option<LinkId>,
    /// The commit index in the last append.
    sent_commit_index: LogIndex,
    replacement: Option<Box<Replacement>>,
    /// One for each holder that has tails of this replica.
    started_tails: SmallVec<[StartedTail; 1]>,
    /// The holders that have asked to delete a tail which a repair may need.
    querying_node_ids: Vec<NodeId>,
    /// The number of entries in the next part of a backfill.
    backfill_entry_count: Option<usize>,
    prefill: Option<Box<Prefill>>,
    copied_index: CopiedIndex,
}

impl TailStream {
    pub fn new(replica: &Replica) -> Self {
        Self { copied_index: CopiedIndex::from_log(replica), ..Self::default() }
    }
}

struct StartedTail {
    holder: ReplicaId,
    /// The latest tail on `holder`.
    tail_id: TailId,
    /// A tail on `holder` has protected the entries up to this index.
    protected_index: LogIndex,
    /// `holder` has been asked to delete the tails that are not retained.
    is_deletion_requested: bool,
}

/// A replacement of the holder that has not started yet.
struct Replacement {
    /// The call on the witness for which it waits.
    round: RecordRound,
    requested_at: MonotonicTime,
    confirmed_at: Option<MonotonicTime>,
}

impl Group {
    /// Replaces the holder, queues a backfill and has outdated tails deleted, as far as that is due.
    pub(super) fn maintain_holder(&mut self, context: &mut ShardContext) {
        self.request_tail_deletions(context);
        let replacement = self.tail.replacement.take();
        let is_bypassing = self.replica.is_bypassing_peer();
        if is_bypassing && !self.has_holder_failed(context) {
            // The peer's flushes make any backfill or prefill needless.
        } else if is_bypassing && self.may_have_lost_other_rack(context) {
            self.request_reconcile_at_tick(context);
        } else if self.needs_other_holder(context) {
            let (round, requested_at) = (context.witness.get_waits().get_next_round(), context.now.monotonic);
            let create_replacement = || Box::new(Replacement { round, requested_at, confirmed_at: None });
            self.replace_holder(context, replacement.unwrap_or_else(create_replacement));
        } else if self.find_incomplete_tail(context).is_some() || self.find_next_holder(context).is_some() {
            context.catch_up.get_backfills().add_group(self.id);
        }
    }

    /// Sends the holder the entries, the read round and the release that it is due.
    pub(super) fn replicate_to_holder(&mut self, context: &mut ShardContext) {
        let Some(holder) = self.prepare_holder_link(context) else { return };
        if self.tail.sent_commit_index != self.replica.get_commit_index() {
            self.schedule_commit_notice(context);
        }
        while let Some(HolderProgress { is_append_due: true, next_index, .. }) = self.replica.get_holder_progress() {
            let mut entries = Entries::new();
            if next_index <= self.replica.get_log().get_last_index() {
                if self.await_holder_window(context, holder) {
                    return;
                }
                let buffer = &mut context.entry_buffer;
                let Ok(Lookup::Ready(())) =
                    context.storage.read_entries(self.id, next_index, MAX_MESSAGE_BYTES, buffer)
                else {
                    return context
                        .fail_node(format!("group {}: uncommitted entry {next_index} is not in memory", self.id));
                };
                entries.extend(buffer.drain(..));
            }
            if !self.send_tail_append(context, holder, entries) {
                return;
            }
        }
    }

    /// Sends the commit index of an idle log, up to which the holder can trim and a candidate can apply its entries.
    pub(super) fn send_commit_to_holder(&mut self, context: &mut ShardContext) {
        let holder = self.prepare_holder_link(context);
        if let Some(holder) = holder.filter(|_| self.tail.sent_commit_index != self.replica.get_commit_index()) {
            self.send_tail_append(context, holder, Entries::new());
        }
    }

    pub(super) fn send_to_holder(&self, context: &mut ShardContext, holder: ReplicaId, request: TailRequest) {
        context.tails.send_request(&mut context.peers, holder, self.id, request);
    }

    /// Returns whether the window is closed, so that the group must wait. That bounds the memory of the holder.
    fn await_holder_window(&self, context: &mut ShardContext, holder: ProcessId) -> bool {
        let has_window = context.peers.has_window(&context.config, holder.replica_id);
        if has_window == Some(false) {
            context.peers.wait_for_window(holder.replica_id.node_id, self.id);
        }
        has_window != Some(true)
    }

    /// Returns the holder if it is connected. On a new connection, the appends start again after the acknowledged ones.
    fn prepare_holder_link(&mut self, context: &mut ShardContext) -> Option<ProcessId> {
        let holder = self.replica.get_holder()?;
        let link_id =
            context.peers.get_healthy_link(holder.replica_id.node_id).filter(|link| link.remote == holder)?.id;
        if self.tail.link_id.replace(link_id) != Some(link_id) {
            self.step_replica(context, |replica, context| replica.resend_to_holder(context, holder.replica_id.node_id));
            context.catch_up.get_backfills().reset_failures();
            if self.replica.get_holder_progress().is_some_and(|progress| !progress.is_append_due) {
                // The acknowledgement of a trim may be lost.
                self.send_tail_append(context, holder, Entries::new());
            }
        }
        Some(holder)
    }

    /// Returns false if `entries` are not those that the replica expects, which stops the node.
    fn send_tail_append(&mut self, context: &mut ShardContext, holder: ProcessId, entries: Entries) -> bool {
        let last_index = entries.last().map(|entry| entry.index);
        let mut request = match self.replica.build_tail_append(entries) {
            Ok(request) => request,
            Err(error) => {
                context.fail_node(format!("group {}: cannot build an append for the holder: {error}", self.id));
                return false;
            }
        };
        self.request_retention(context, &mut request);
        self.tail.sent_commit_index = self.replica.get_commit_index();
        if let Some(last_index) = last_index {
            let previous = self.tail.started_tails.iter().find(|started| started.holder == holder.replica_id);
            let protected_index = previous.map_or(LogIndex(0), |started| started.protected_index);
            self.tail.started_tails.retain(|started| started.holder != holder.replica_id);
            self.tail.started_tails.push(StartedTail {
                holder: holder.replica_id,
                tail_id: request.tail_id,
                protected_index: protected_index.max(self.replica.get_tail_index()),
                is_deletion_requested: false,
            });
            let (key, sequence) =
                (TailKey { group_id: self.id, tail_id: request.tail_id }, context.storage.get_last_sequence());
            context.tails.record_append(holder.replica_id.node_id, key, last_index, sequence);
        }
        context.peers.expect_frame(context.now.monotonic, holder.replica_id);
        self.send_to_holder(context, holder.replica_id, request);
        true
    }

    /// Returns whether a tail epoch can commit nothing until the leader has replaced its holder. A bypass waits for a late
    /// holder that has no successor, as a pair would, because its writes would otherwise have one rack.
    pub(super) fn has_holder_failed(&self, context: &ShardContext) -> bool {
        let Some(HolderProgress { holder, is_rejected, .. }) = self.replica.get_holder_progress() else { return false };
        let candidates = context.tails.get_candidates();
        let awaits_holder = || {
            self.replica.is_bypassing_peer()
                && candidates.is_serving(holder)
                && self.find_bypass_holder(context).is_none()
        };
        is_rejected || !(candidates.is_usable(holder) || awaits_holder())
    }

    /// Returns whether `holder` stops or drains, or is slow while a fast node of its rack can get the tail.
    fn should_leave_holder(&self, context: &ShardContext, holder: ProcessId) -> bool {
        let candidates = context.tails.get_candidates();
        let is_slow = |holder: ProcessId| context.slowness.is_peer_slow(holder.replica_id.node_id);
        let is_better = |other| !is_slow(other) && candidates.is_remote(other) == candidates.is_remote(holder);
        candidates.is_leaving(holder) || (is_slow(holder) && self.choose_holder(context).is_some_and(is_better))
    }

    fn needs_other_holder(&self, context: &ShardContext) -> bool {
        match self.replica.get_holder_progress() {
            Some(progress) => {
                // A holder that drains or is displaced keeps running, so it stays unless leaving it costs nothing.
                let leaves_at_once = self.should_leave_holder(context, progress.holder)
                    && self.find_next_holder(context).is_none()
                    && (context.peers.is_stopping(progress.holder.replica_id.node_id)
                        || (!self.relies_on_tail(context) && self.has_register(context)));
                context.lifecycle.is_serving()
                    && (leaves_at_once || progress.is_delayed || self.has_holder_failed(context))
            }
            None => {
                self.is_solo()
                    && context.lifecycle == Lifecycle::Running
                    && self.choose_holder(context).is_some()
                    && (!self.calls.is_empty() || self.has_unprotected_commands(context))
                    && self.has_register(context)
                    && self.find_returned_holder(context).is_none()
            }
        }
    }

    /// Returns whether the log has a command that a failed peer lacks. Credits and former holders wait for its protection.
    fn has_unprotected_commands(&self, context: &ShardContext) -> bool {
        let (log, base_index) = (self.replica.get_log(), self.get_required_base(context));
        let epoch_count = log.get_runs().iter().rev().take_while(|run| run.first_index > base_index).count();
        let has_failed = |peer| context.peers.is_suspected(peer) || context.peers.is_disk_full(peer);
        log.get_last_index().0 > base_index.0 + epoch_count as u64
            && (self.is_rebuilding()
                || (self.replica.get_learner().is_none() && self.replica.get_peer().is_some_and(has_failed)))
    }

    /// A leader that has fenced in a lost store has no register, so it could not fence again (R13).
    pub(super) fn has_register(&self, context: &ShardContext) -> bool {
        self.replica.get_log().get_last_epoch_start().is_some_and(|start| start.store_id.0 == context.metadata.store_id)
            && self.replica.get_status().register_error.is_none()
    }

    /// Returns whether the leader waits for a new connection to the holder, or for the holder's call on the witness. A leader
    /// that was reverted with its memory has lost its connections, and only an acknowledgement shows the revert (T2).
    fn await_holder(&mut self, context: &mut ShardContext, replacement: &mut Replacement) -> bool {
        let Some(HolderProgress { holder, is_rejected, is_delayed, .. }) = self.replica.get_holder_progress() else {
            return false;
        };
        let now = context.now.monotonic;
        let confirmed_at = *replacement.confirmed_at.get_or_insert(now);
        let start_time = confirmed_at + confirmed_at.duration_since(replacement.requested_at).min(MAX_REDIAL_DELAY);
        let must_wait = if is_delayed && !is_rejected && context.tails.get_candidates().is_usable(holder) {
            // While the witness delays this node's own calls too, another fence would only lengthen its queue.
            let call_duration = context.witness.get_rollback_guard().get_slow_round_trip() * HOLDER_ROUND_TRIPS;
            now < start_time + HOLDER_RECORD_TIMEOUT + call_duration
                || context.witness.get_waits().is_confirmation_overdue(now, HOLDER_RECORD_TIMEOUT / 2)
        } else {
            now < start_time + RECONNECT_TIMEOUT
                && context.peers.get_status(now, holder.replica_id.node_id).is_some_and(|peer| !peer.is_connected)
                && context.peers.get_failure(holder.replica_id).is_none_or(|failure| failure.duration < Duration::MAX)
        };
        if must_wait {
            self.request_reconcile_at_tick(context);
        }
        must_wait
    }

    /// Starts the next epoch once the witness has answered. Only a fence lets the leader leave that epoch (T7), and
    /// a node whose own network has failed suspects a holder that is healthy.
    fn replace_holder(&mut self, context: &mut ShardContext, mut replacement: Box<Replacement>) {
        if !context.witness.get_waits_mut().require_round(self.id, replacement.round)
            || self.await_holder(context, &mut replacement)
        {
            self.tail.replacement = Some(replacement);
            return;
        }
        if let Some(holder) = self.replica.get_holder() {
            context.tails.record_holder_failure(context.now.monotonic, holder);
        }
        context.counters.holder_changes += 1;
        if self.replica.is_bypassing_peer() {
            self.replace_bypass_holder(context);
        } else {
            self.step_replica(context, Replica::replace_holder);
        }
    }
}
