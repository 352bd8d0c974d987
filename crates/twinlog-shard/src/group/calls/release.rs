//! Holds the reply to a write until it may be sent: after the commit, the second copy if the request asked for one,
//! and a proof of leadership if nothing new was logged (R16).

use std::time::Duration;

use twinlog_consensus::{LogIndex, TwoCopyStatus};
use twinlog_proto::v1::ErrorCode;
use twinlog_proto::v1::call_reply::Result as Reply;

use crate::calls::{Caller, EntryLocation, Expiry, PendingReply, ReplicationState};
use crate::context::ShardContext;
use crate::group::Group;
use crate::stages::{CommitInput, WriteTimes};

/// How long held replies wait for R7's write, after a move beyond four round trips. It outlasts an election in the store.
const MOVE_REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// What a reply is derived from.
pub(super) enum ReplyBasis {
    /// The entry that this attempt has logged.
    NewEntry(EntryLocation),
    /// The whole current log, and the request's own entry in it, if any.
    ExistingEntries(EntryLocation),
}

impl Group {
    /// Returns whether a new entry has two copies at its commit, after a bypassed peer's flush, or after a register write that
    /// the store is answering.
    pub(in crate::group) fn expects_two_copies(&self, context: &ShardContext) -> bool {
        match self.replica.get_two_copy_status() {
            _ if self.get_replication_state(context).is_wal_corrupt => false,
            TwoCopyStatus::Available => true,
            TwoCopyStatus::AwaitingRegister { .. } if self.is_holding_replies(context) => true,
            TwoCopyStatus::AwaitingRegister { .. } => {
                let timeout = context.config.fence_timeout + context.witness.get_registers().get_round_trip() * 4;
                context.witness.get_registers().is_store_answering(context.now.monotonic, timeout)
                    && self.replica.get_status().register_error.is_none()
            }
            TwoCopyStatus::Unavailable => self.replica.is_bypassing_peer(),
        }
    }

    /// Returns whether replies wait for R7's write, because nothing has committed alone: after a move, and after a
    /// cancelled fence while the store answers.
    fn is_holding_replies(&self, context: &ShardContext) -> bool {
        let TwoCopyStatus::AwaitingRegister { move_ended_at, fence_cancelled_at } = self.replica.get_two_copy_status()
        else {
            return false;
        };
        let (now, call_duration) = (context.now.monotonic, context.witness.get_registers().get_round_trip() * 4);
        move_ended_at.is_some_and(|time| now < time + MOVE_REPLY_TIMEOUT + call_duration)
            || (fence_cancelled_at.is_some_and(|time| now < time + MOVE_REPLY_TIMEOUT)
                && context.witness.get_registers().is_store_answering(now, context.config.link_timeout + call_duration)
                && self.replica.get_status().register_error.is_none())
    }

    /// Returns whether an entry of this leader has two copies, so that the peer has no entry which the leader lacks.
    fn has_paired_in_term(&self) -> bool {
        let (term, two_copy_index) = (self.replica.get_epoch().term, self.replica.get_two_copy_index());
        let mut runs = self.replica.get_log().get_runs().iter().rev().take_while(|run| run.epoch.term == term);
        runs.any(|run| run.first_index <= two_copy_index)
    }

    /// Returns whether the loss of this rack can leave a former leader with another attempt of the request at `index`.
    fn may_peer_override_entry(&self, context: &ShardContext, index: LogIndex) -> bool {
        self.replica.get_peer().is_some()
            && !self.has_paired_in_term()
            && index > self.get_log_safety(context).get_other_rack_index()
    }

    /// Queues `reply` until the entries of `basis` have committed.
    pub(super) fn queue_reply(
        &mut self,
        context: &mut ShardContext,
        caller: Caller,
        mut reply: Reply,
        basis: ReplyBasis,
        min_copies: u32,
    ) {
        let (own_entry, read_round) = match basis {
            ReplyBasis::NewEntry(entry) => (entry, None),
            ReplyBasis::ExistingEntries(entry) => (entry, Some(self.start_leadership_proof(context, caller))),
        };
        let replication = self.get_replication_state(context);
        let required_index = self.replica.get_log().get_last_index();
        let needs_two_copies = match &mut reply {
            // This refusal cannot wait. A forced recovery from the peer would apply an attempt that only the peer has.
            // It answers a request for two copies, whatever `min_copies` a repeat has.
            Reply::Error(error) if error.code() == ErrorCode::InsufficientCopies => {
                error.logged &= replication.has_two_copies(own_entry) || self.has_paired_in_term();
                error.deduplicated &= error.logged;
                false
            }
            Reply::Error(error) => min_copies == 2 && (error.logged || error.code() == ErrorCode::IdempotencyMismatch),
            reply => min_copies == 2 && matches!(reply, Reply::Append(_) | Reply::Restore(_)),
        };
        let now = context.now.monotonic;
        let pending = PendingReply {
            caller,
            reply,
            required_index,
            own_entry,
            needs_two_copies,
            read_round,
            logged_at: now,
            committed_at: now,
            commit_input: CommitInput::Other,
        };
        if required_index <= self.replica.get_commit_index() {
            self.release_or_hold(context, pending, replication);
        } else {
            self.calls.queue_for_commit(pending);
        }
    }

    /// Releases the replies whose entries have just committed, or holds them for their remaining proofs.
    pub fn release_committed_replies(
        &mut self,
        context: &mut ShardContext,
        commit_index: LogIndex,
        two_copy_index: LogIndex,
    ) {
        self.calls.set_two_copy_index(two_copy_index);
        let replication = ReplicationState { two_copy_index, ..self.get_replication_state(context) };
        while let Some(mut pending) = self.calls.pop_committed_reply(commit_index) {
            pending.committed_at = context.now.monotonic;
            pending.commit_input = context.stages.slow_writes.get_current_input();
            self.release_or_hold(context, pending, replication);
        }
    }

    /// Releases the held replies that have their copies and their confirmation.
    pub(super) fn release_held_replies(&mut self, context: &mut ShardContext) {
        for pending in self.calls.take_replies_to_check() {
            self.release_or_hold(context, pending, self.get_replication_state(context));
        }
    }

    fn release_or_hold(
        &mut self,
        context: &mut ShardContext,
        mut pending: PendingReply,
        replication: ReplicationState,
    ) {
        let has_two_copies = replication.has_two_copies(pending.own_entry);
        let is_replicated = pending.own_entry.index <= replication.two_copy_index;
        let must_be_final = matches!(pending.reply, Reply::Seal(_)) || matches!(pending.reply, Reply::Ledgers(_));
        let awaits_second_copy = (!has_two_copies && pending.needs_two_copies)
            || (must_be_final && !self.get_log_safety(context).is_final(pending.own_entry))
            || (!is_replicated && self.is_holding_replies(context));
        let is_leadership_proven =
            pending.read_round.is_none_or(|round| self.check_leadership_proof(context, &pending.caller, round));
        if !is_leadership_proven || awaits_second_copy {
            return self.calls.hold_reply(pending);
        }
        if let Reply::Append(reply) = &mut pending.reply {
            reply.copies = if has_two_copies { 2 } else { 1 };
            reply.tail_protected = !has_two_copies && replication.is_protected(pending.own_entry);
            context.counters.acknowledged_appends += 1;
            context.counters.single_copy_acks += u64::from(!has_two_copies);
            if !is_replicated && !self.is_solo() {
                context.witness.get_waits_mut().request_background_write();
            }
            context.counters.deduplicated_appends += u64::from(reply.deduplicated);
        } else if let Reply::Error(error) = &mut pending.reply
            && error.logged
            && !has_two_copies
            && self.may_peer_override_entry(context, pending.own_entry.index)
        {
            (error.logged, error.logged_on_one_copy) = (false, true);
        }
        let PendingReply { caller, logged_at, committed_at, commit_input, .. } = pending;
        let times = WriteTimes { arrived_at: caller.arrived_at, logged_at, committed_at, commit_input };
        let peer = self.replica.get_peer().map(|peer| peer.node_id);
        if let Some(stages) = times.find_slow_stages(context.now.monotonic, context.get_node_id(), peer) {
            context.stages.slow_writes.record_write(self.id, stages);
            if let Reply::Append(reply) = &mut pending.reply {
                reply.slow_stages = Some(Box::new(stages));
            }
        }
        match pending.reply {
            Reply::Append(reply) if !reply.credit_states.is_empty() => self.reply_after_credits(context, caller, reply),
            reply => context.send_reply(caller, reply),
        }
    }

    /// Fails every held reply, because the replica has stepped down.
    pub(super) fn abandon_pending_replies(&mut self, context: &mut ShardContext) {
        let abandoned = self.calls.take_all_replies();
        self.fail_replies(context, abandoned, ErrorCode::Unavailable, "lost the leadership before it could answer for");
    }

    pub(super) fn expire_pending_replies(&mut self, context: &mut ShardContext, expiry: Expiry) {
        if matches!(self.replica.get_two_copy_status(), TwoCopyStatus::AwaitingRegister { .. })
            && self.calls.has_held_replies()
        {
            context.witness.raise_priority(self.id, self.get_register_priority());
        }
        if self.calls.has_held_replies() {
            // Held replies stop waiting at their timeout, and at the next fence.
            self.calls.request_reply_check();
            self.release_held_replies(context);
        }
        let expired = self.calls.take_expired_replies(expiry);
        let cause = "got no confirmation from the peer or the witness in time for";
        let code = if expiry.is_cut_off { ErrorCode::Unavailable } else { ErrorCode::DeadlineExceeded };
        self.fail_replies(context, expired, code, cause);
    }

    fn fail_replies(&self, context: &mut ShardContext, replies: Vec<PendingReply>, code: ErrorCode, cause: &str) {
        if replies.is_empty() {
            return;
        }
        let error = self.create_leader_error(context, code, cause);
        for pending in replies {
            context.refuse_call(pending.caller, pending.create_failure(error.clone()));
        }
    }
}
