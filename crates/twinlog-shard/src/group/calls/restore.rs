//! Logs the steps of a restore, and keeps every other call out of a group until that is finished.

use twinlog_consensus::CommitMode;
use twinlog_proto::v1::{self as api, ErrorCode, RestoreStep, call_reply::Result as Reply};
use twinlog_state_machine::decide_restore_step;

use super::release::ReplyBasis;
use crate::calls::{Call, Caller};
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    pub(crate) fn is_restoring(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.state.is_restoring())
    }

    pub(super) fn refuse_during_restore(&self, context: &mut ShardContext, caller: Caller) {
        let header = self.create_header(context);
        let message = format!("group {} is being restored; `twinlog archive restore` must finish first", header.group);
        context.refuse_call(caller, api::Error::not_applied(ErrorCode::RestoreInProgress, message).with_header(header));
    }

    /// The reply to a step waits until the whole log has two copies, so a restore cannot outrun the follower.
    pub(super) fn start_restore_step(&mut self, context: &mut ShardContext, call: Call<api::RestoreRequest>) {
        let Call { caller, request } = call;
        let (is_inspection, header) = (request.step() == RestoreStep::Inspect, self.create_header(context));
        if let Err(error) = self.log_restore_step(context, request) {
            return context.refuse_call(caller, error.with_header(header));
        }
        let state = self.get_tail_state();
        let restore = state.get_restore();
        let reply = Reply::Restore(api::RestoreReply {
            header: Some(header),
            restore_id: restore.map_or(0, |restore| restore.restore_id),
            command_count: restore.map_or(0, |restore| restore.command_count),
            finished: restore.is_some_and(|restore| restore.is_finished),
            end_offset: state.get_next_offset(),
        });
        if is_inspection {
            return self.reply_without_entry(context, caller, reply);
        }
        let basis = ReplyBasis::ExistingEntries(self.replica.get_log().get_last_index());
        self.queue_reply(context, caller, reply, basis, 2);
    }

    fn log_restore_step(&mut self, context: &mut ShardContext, request: api::RestoreRequest) -> Result<(), api::Error> {
        self.check_generation(context, Some(request.generation).filter(|generation| *generation != 0))?;
        let start_offset = request.start_offset;
        let commands = decide_restore_step(self.get_tail_state(), request, &mut context.calls.encoder)?;
        if !commands.is_empty() {
            if self.replica.get_commit_mode() != Some(CommitMode::Paired) {
                return Err(self.create_leader_error(context, ErrorCode::Unavailable, "has no second copy to restore"));
            }
            self.check_capacity(context, 2)?;
        }
        for command in commands {
            if self.append_command(context, command).is_none() {
                let error = self.create_leader_error(context, ErrorCode::Unavailable, "no longer leads");
                return Err(api::Error { outcome: api::Outcome::Unknown.into(), ..error });
            }
        }
        // A repeat logs the trim too, because a failover can have kept the appends without it.
        if self.is_restoring() {
            self.log_trim(context, start_offset.min(self.get_tail_state().get_next_offset()), "a restore");
        }
        Ok(())
    }
}
