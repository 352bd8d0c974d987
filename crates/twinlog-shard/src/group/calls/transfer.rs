//! Serves the calls of transfers: the transfer of an append, `Seal` and `Reconcile`.

use std::time::Duration;

use bytes::Bytes;
use twinlog_proto::v1 as api;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_state_machine::{Append, Evaluation, KeyBinding, RowKey, Rows, Transaction, Transfer};

use super::release::ReplyBasis;
use crate::calls::{Call, Caller, CreditWait, EntryLocation};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;

/// How far a call may raise the logical time above the leader's clock. It rejects microseconds, but no logical time that wrong
/// clocks gave another group.
const MAX_LOGICAL_TIME_LEAD_MS: u64 = 1 << 49;

impl Group {
    /// Returns the keys that the decision of `transfer` or the reply to its repeat needs besides `rows`.
    pub(super) fn list_missing_keys(
        &self,
        transfer: &Transfer<'_>,
        rows: &Rows,
        binding: Option<&KeyBinding>,
    ) -> Vec<RowKey> {
        let mut keys = Vec::new();
        match binding.map(|binding| binding.result.restore_reply()) {
            None => transfer.visit_keys(rows, |key| keys.extend((!rows.contains_key(&key)).then_some(key))),
            Some(Ok(mut reply)) => {
                transfer.restore_outcome(&mut reply, self.get_leader_state().get_ledger(), rows, |key| keys.push(key));
            }
            Some(Err(_)) => {}
        }
        keys
    }

    /// Returns the command that logs `evaluation` and `transfer`, and the reply without its header.
    pub(super) fn encode_transfer(
        &mut self,
        context: &mut ShardContext,
        (append, transfer): (&Append<'_>, &Transfer<'_>),
        rows: &Rows,
        evaluation: Evaluation,
    ) -> (Bytes, Result<api::AppendReply, api::Error>) {
        let header = self.prepare_command_header(context);
        let mut transaction = Transaction::new(self.id.0, self.get_leader_state(), rows, header);
        transaction.reuse_buffers(&mut context.encoder);
        transaction.set_generation(self.get_generation(context).0);
        transaction.set_hold_time(self.get_group_time(context).time_ms);
        let overdue_hold_id = transfer.find_overdue_hold(&transaction);
        let (command, result) = append.encode_transfer(&mut context.encoder, transaction, evaluation, transfer);
        if let Some(hold_id) = overdue_hold_id {
            self.report_overdue_hold(hold_id);
        }
        let reply = result.map(|(reply, counts)| {
            context.counters.add_transaction_counts(counts);
            reply
        });
        (command, reply)
    }

    /// Sends the reply to a committed transfer, or keeps it until its credits have their outcomes (X8).
    pub(super) fn reply_after_credits(&self, context: &mut ShardContext, caller: Caller, mut reply: api::AppendReply) {
        if reply.deduplicated || caller.credit_wait_ms > 0 {
            self.update_credit_states(&mut reply);
        }
        // The reply must reach the caller before its timeout, which would make the outcome unknown.
        let max_duration = caller.deadline.duration_since(caller.arrived_at) * 7 / 8;
        let end_time = caller.arrived_at + Duration::from_millis(caller.credit_wait_ms.into()).min(max_duration);
        let wait = CreditWait { group_id: self.id, caller, reply };
        // The waits for an unavailable group must leave capacity for other calls.
        let has_capacity = context.calls.get_pending_bytes() < context.config.max_pending_call_bytes / 2;
        if end_time > context.now.monotonic && has_capacity && wait.iterate_pending_sequences().next().is_some() {
            context.calls.credit_waits.add_wait(end_time, wait);
        } else {
            context.send_reply(caller, Reply::Append(wait.reply));
        }
    }

    /// X13.
    pub(super) fn start_seal(&mut self, context: &mut ShardContext, Call { caller, request }: Call<api::SealRequest>) {
        if let Err(error) =
            self.check_generation(context, Some(request.generation).filter(|generation| *generation != 0))
        {
            return self.reject_after_confirmation(context, caller, error);
        }
        let (state, header) = (self.get_leader_state(), self.create_header(context));
        let unix_ms = context.clock.estimate_unix_ms(context.now);
        if request.only_past && request.logical_time >= unix_ms {
            let lead_ms = (request.logical_time - unix_ms).saturating_add(1);
            let message = format!("the time is {lead_ms} ms in the future by the leader's clock");
            return context.refuse_call(caller, api::Error::invalid_argument(message).with_header(header));
        }
        let reply = Reply::Seal(api::SealReply { header: Some(header), end_offset: state.get_next_offset() });
        let mut index = Some(self.replica.get_log().get_last_index());
        if state.get_logical_time() <= request.logical_time {
            let logical_time = request.logical_time;
            let admission = self.check_logical_time(context, logical_time);
            if let Err(error) = admission.and_then(|()| self.admit_write(context, WriteClass::Seal)) {
                return context.refuse_call(caller, error);
            }
            let command = context.encoder.encode_seal(logical_time.saturating_add(1));
            index = self.append_command(context, command);
            index.inspect(|index| self.replica.declare_background_commands(index.get_previous()));
        }
        self.reply_after_commit(context, caller, index, reply, 1);
    }

    /// Fails if other groups could not follow this one to `logical_time`. The limit rises with the clock, because a snapshot
    /// must seal every group above the highest time that any has accepted.
    fn check_logical_time(&self, context: &ShardContext, logical_time: u64) -> Result<(), api::Error> {
        let limit = context.clock.estimate_unix_ms(context.now).saturating_add(MAX_LOGICAL_TIME_LEAD_MS);
        if logical_time > limit.max(self.get_leader_state().get_logical_time()) {
            let message = format!("logical_time {logical_time} exceeds the limit of {limit} milliseconds");
            return Err(api::Error::invalid_argument(message).with_header(self.create_header(context)));
        }
        Ok(())
    }

    /// X11.
    pub(super) fn start_reconciliation(&mut self, context: &mut ShardContext, call: Call<api::ReconcileRequest>) {
        let Call { caller, request } = call;
        if let Err(error) = self.check_generation(context, Some(request.generation)) {
            return self.reject_after_confirmation(context, caller, error);
        }
        if let Some(range) = request.accepted_loss {
            let result = self.log_loss_acceptance(context, range.start_offset..range.end_offset);
            return self.finish_reconciliation(context, caller, result);
        }
        if request.min_generation_sum > 0 {
            let result = self.log_generation_fence(context, request.min_generation_sum);
            return self.finish_reconciliation(context, caller, result);
        }
        if !request.has_read_debit_copies {
            // Release 0.5 would skip the credits that only a copy names, and end the alert of an incomplete repair.
            let message = "has_read_debit_copies is unset: run `twinlog credits repair` with \
                           release 0.6 or later";
            return context.refuse_call(caller, api::Error::invalid_argument(message));
        }
        let Some(correction) = request.correction else {
            let index = self.log_channel_check(context, request.checked_logical_time);
            let result = index.map(|_| Ok(self.create_reconcile_reply(context)));
            return self.finish_reconciliation(context, caller, result);
        };
        let admission = self.check_logical_time(context, correction.logical_time);
        match admission.and_then(|()| self.admit_write(context, WriteClass::Append { min_copies: 1 })) {
            Ok(()) => self.queue_correction(context, Call { caller, request: correction }),
            Err(error) => context.refuse_call(caller, error),
        }
    }

    /// Returns the reply to the `Reconcile` that has logged the last entry.
    pub(in crate::group) fn create_reconcile_reply(&self, context: &ShardContext) -> api::ReconcileReply {
        let state = self.leader_state.as_ref().map(|leader| &leader.state);
        let (end_offset, logical_time) =
            state.map_or((0, 0), |state| (state.get_next_offset(), state.get_logical_time()));
        api::ReconcileReply { header: Some(self.create_header(context)), end_offset, logical_time, in_doubt_count: 0 }
    }

    /// Answers a `Reconcile` whose entry is in the log, that has failed, or that for `None` could not log its entry.
    pub(in crate::group) fn finish_reconciliation(
        &mut self,
        context: &mut ShardContext,
        caller: Caller,
        result: Option<Result<api::ReconcileReply, api::Error>>,
    ) {
        match result.transpose() {
            Err(error) => {
                let error = error.with_header(self.create_header(context));
                self.reject_after_confirmation(context, caller, error);
            }
            Ok(reply) => {
                let index = reply.map(|_| self.replica.get_log().get_last_index());
                self.reply_after_commit(context, caller, index, Reply::Reconcile(reply.unwrap_or_default()), 1);
            }
        }
    }

    fn reject_after_confirmation(&mut self, context: &mut ShardContext, caller: Caller, error: api::Error) {
        self.queue_reply(
            context,
            caller,
            Reply::Error(error),
            ReplyBasis::ExistingEntries(EntryLocation::default()),
            1,
        );
    }
}
