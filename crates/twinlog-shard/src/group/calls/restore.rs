//! Logs the steps of a restore from a backup, and keeps every other call out of the group until it is opened.

use bytes::Bytes;
use twinlog_consensus::CommitMode;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_proto::v1::{self as api, ErrorCode, RestorePhase, RestoreStep};
use twinlog_state_machine::{
    AppliedState, Cursor, RestoreAction, check_restored_command, create_restored_mark, decide_restore_step,
};

use super::release::ReplyBasis;
use crate::calls::{Call, Caller, EntryLocation};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;

impl Group {
    /// Returns whether this replica leads a group that logs only the steps of a restore.
    #[inline]
    pub(crate) fn is_locked_for_restore(&self) -> bool {
        self.leader_state.as_ref().is_some_and(|leader| leader.state.is_locked_for_restore())
    }

    /// Returns whether this replica leads a group that a restore has locked, or that was created for one.
    ///
    /// The metadata has `created_for_restore` until all groups are open, so a later forced recovery locks nothing. Release
    /// 0.5.0 kept the flag, and its clusters can have a recovered group with records.
    #[inline]
    pub(crate) fn awaits_restore(&self, context: &ShardContext) -> bool {
        let is_empty = |state: &AppliedState| state.get_restored_source().is_none() && state.get_next_offset() == 0;
        self.is_locked_for_restore()
            || (context.metadata.created_for_restore
                && self.leader_state.as_ref().is_some_and(|leader| is_empty(&leader.state)))
    }

    /// Fails if a group without records or a restore has logged a request, which it can only have declined. The restore
    /// could contradict that final outcome.
    fn check_no_decline(&self, context: &ShardContext) -> Result<(), api::Error> {
        let state = self.get_leader_state();
        if state.get_next_offset() > 0 || state.get_restore_state().phase() != RestorePhase::None {
            return Ok(());
        }
        let has_producer = state.get_producers().len() > 0
            || state.get_expired_producer_count() > 0
            || state.get_forgotten_attempt_ms() > 0;
        if has_producer || context.get_log(self.id).has_idempotency_key() {
            return Err(api::Error::invalid_argument(format!(
                "group {} has declined a request as an empty ledger. Restore into a new cluster with --for-restore",
                self.id
            )));
        }
        Ok(())
    }

    /// Fails with a retryable error while the time of a restored group stands still, because a new hold would outlast its timeout.
    pub(super) fn check_time_runs(&self, context: &ShardContext) -> Result<(), api::Error> {
        if !self.is_time_stopped(context) {
            return Ok(());
        }
        let message = format!("group {} accepts no new hold until `twinlog backup restore` has finished", self.id);
        Err(api::Error::not_applied(ErrorCode::Overloaded, message).with_header(self.create_header(context)))
    }

    pub(super) fn reject_during_restore(&self, context: &mut ShardContext, caller: Caller) {
        let message = format!("group {} is being restored: `twinlog backup restore` must finish first", self.id);
        let error = api::Error::not_applied(ErrorCode::RestoreInProgress, message);
        context.refuse_call(caller, error.with_header(self.create_header(context)));
    }

    /// Every reply but that of `Inspect` waits until the whole log has two copies.
    pub(super) fn start_restore_step(&mut self, context: &mut ShardContext, call: Call<api::RestoreRequest>) {
        let Call { caller, request } = call;
        if let Err(error) = self.log_restore_step(context, &request) {
            return context.refuse_call(caller, error);
        }
        let state = self.get_leader_state();
        let reply = api::RestoreReply {
            header: Some(self.create_header(context)),
            state: Some(state.get_restore_state()),
            end_offset: state.get_next_offset(),
            logical_time: state.get_logical_time(),
            unfinished: state.has_unfinished_restore() || self.awaits_restore(context),
        };
        let entry = EntryLocation::from(self.replica.get_log().get_last_index());
        let min_copies = if request.step() == RestoreStep::Inspect { 1 } else { 2 };
        self.queue_reply(context, caller, Reply::Restore(reply.into()), ReplyBasis::ExistingEntries(entry), min_copies);
    }

    fn log_restore_step(
        &mut self,
        context: &mut ShardContext,
        request: &api::RestoreRequest,
    ) -> Result<(), api::Error> {
        if matches!(request.step(), RestoreStep::Inspect | RestoreStep::Begin) {
            self.check_no_decline(context)?;
        }
        let action = decide_restore_step(self.get_leader_state(), request)?;
        let has_peer = self.replica.get_commit_mode() == Some(CommitMode::Paired) || self.replica.is_bypassing_peer();
        if action != RestoreAction::Nothing && !has_peer {
            let message = format!("group {} has one copy, and a restore needs both", self.id);
            return Err(api::Error::not_applied(ErrorCode::InsufficientCopies, message));
        }
        match action {
            RestoreAction::Nothing => Ok(()),
            RestoreAction::SetPhase(state) => self.log_restore_phase(context, state, request),
            RestoreAction::LogCommands(commands) => {
                self.admit_write(context, WriteClass::Append { min_copies: 2 })?;
                commands.into_iter().try_for_each(|command| {
                    check_restored_command(self.get_leader_state(), &command)?;
                    self.log_restore_command(context, command)
                })
            }
        }
    }

    fn log_restore_phase(
        &mut self,
        context: &mut ShardContext,
        state: api::RestoreState,
        request: &api::RestoreRequest,
    ) -> Result<(), api::Error> {
        if state.phase() == RestorePhase::Open {
            if let Some(mark) = create_restored_mark(
                self.get_leader_state().get_recovery_mark(),
                request.backed_up_generation,
                state.source.unwrap_or_default().logical_time,
                self.replica.get_generation().0,
            ) {
                let command = context.encoder.encode_recovery_mark(&mark);
                self.log_restore_command(context, command)?;
            }
            // The restored records are due for retention at once, but the repair after the restore may need any (X20).
            // The time of all groups stands still until group 0 has released this cursor.
            if let Some(source) = state.source.filter(|source| source.had_recovery)
                && (self.get_leader_state().has_ledger() || self.id.0 == 0)
            {
                let offset = self.get_leader_state().get_start_offset();
                let generation = source.generation.max(self.replica.get_generation().0);
                let cursor = Cursor { offset, generation, is_holding: true };
                let command = context.encoder.encode_cursor_change(Cursor::REPAIR_NAME, Some(cursor));
                self.log_restore_command(context, command)?;
            }
            self.log_restore_mark(context).ok_or_else(|| self.create_lost_leadership_error(context))?;
            let command = context.encoder.encode_seal(request.min_logical_time);
            self.log_restore_command(context, command)?;
        }
        let command = context.encoder.encode_restore_phase(state);
        self.log_restore_command(context, command)?;
        if self.is_locked_for_restore() {
            self.end_ledger(context);
            self.serve_long_polls(context, |_| true);
        } else {
            self.resume_ledger(context);
        }
        Ok(())
    }

    fn log_restore_command(&mut self, context: &mut ShardContext, command: Bytes) -> Result<(), api::Error> {
        self.append_command_unchecked(context, command)
            .map(drop)
            .ok_or_else(|| self.create_lost_leadership_error(context))
    }

    fn create_lost_leadership_error(&self, context: &ShardContext) -> api::Error {
        let error = self.create_leader_error(context, ErrorCode::Unavailable, "no longer leads");
        api::Error { outcome: api::Outcome::Unknown.into(), ..error }
    }
}
