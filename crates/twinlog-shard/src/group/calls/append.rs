//! Logs appends and trims, and resumes the appends that have waited for the disk (R16).

use std::mem;

use twinlog_consensus::LogIndex;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_proto::v1::{self as api, ErrorCode};

use super::decision::EarlyExit;
use super::release::ReplyBasis;
use crate::calls::{AppendReads, Call, Caller, DiskRead, EntryLocation, WaitingAppend};
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    pub(super) fn start_append(&mut self, context: &mut ShardContext, mut call: Call<api::AppendRequest>) {
        call.caller.credit_wait_ms = call.request.credit_wait_ms;
        self.continue_append(context, WaitingAppend { call, reads: AppendReads::default() });
    }

    pub(super) fn start_trim(&mut self, context: &mut ShardContext, Call { caller, request }: Call<api::TrimRequest>) {
        self.hold_trims_after_election(context);
        let Some(state) = self.leader_state.as_ref().map(|leader| &leader.state) else { return };
        let (before_offset, next_offset) = (request.before_offset, state.get_next_offset());
        let header = self.create_header(context);
        let start_offset = state.get_start_offset().max(before_offset);
        let mut reply = Reply::Trim(api::TrimReply { header: Some(header), start_offset });
        if let Err(error) = self.check_generation(context, Some(request.generation.max(1))) {
            reply = Reply::Error(error);
        } else if before_offset > next_offset {
            let message = format!("before_offset {before_offset} is beyond the next offset {next_offset}");
            reply = Reply::Error(api::Error::not_applied(ErrorCode::OffsetOutOfRange, message).with_header(header));
        } else if let Some((name, offset)) = state.get_cursors().find_lowest_holding_cursor()
            && before_offset > offset.max(state.get_start_offset())
        {
            let message =
                format!("before_offset {before_offset} is beyond offset {offset} of the holding cursor {name}");
            reply = Reply::Error(api::Error::not_applied(ErrorCode::HeldByCursor, message).with_header(header));
        } else if before_offset > state.get_start_offset() {
            let index = self.log_trim(context, before_offset, "a call of Trim");
            return self.reply_after_commit(context, caller, index, reply, 1);
        }
        self.queue_reply(context, caller, reply, ReplyBasis::ExistingEntries(EntryLocation::default()), 1);
    }

    /// Decides an append from the start, since anything may have changed during a disk read.
    pub fn continue_append(&mut self, context: &mut ShardContext, mut append: WaitingAppend) {
        let (caller, min_copies) = (append.call.caller, append.call.request.min_copies);
        if context.clock.awaits_confirmation() {
            let message = format!("the leader of group {} was paused, and waits for the other rack's time", self.id);
            let error = api::Error::not_applied(ErrorCode::Overloaded, message);
            return context.refuse_call(caller, error.with_header(self.create_header(context)));
        }
        if let Err(error) = self.check_commit_delay(context, caller) {
            return context.refuse_call(caller, error);
        }
        match self.decide_append(context, &append.call.request, &mut append.reads) {
            Ok((command, reply)) => {
                let index = self.append_command(context, command);
                self.reply_after_commit(context, caller, index, reply, min_copies);
            }
            Err(EarlyExit::Answer(reply, entry)) => {
                self.queue_reply(context, caller, *reply, ReplyBasis::ExistingEntries(entry), min_copies);
            }
            Err(EarlyExit::Refuse(error)) => context.refuse_call(caller, error),
            Err(EarlyExit::AwaitPredecessor) => {
                if !mem::replace(&mut append.call.caller.has_prefetched_keys, true) {
                    self.prefetch_keys(context, &append.call.request);
                }
                self.calls.queue_for_predecessor(append.call.into());
            }
            Err(EarlyExit::ReadDisk(read_id)) => {
                append.reads.discard_results();
                self.calls.start_append_disk_read();
                context.calls.add_disk_read(read_id, self.id, DiskRead::Append(append));
            }
        }
    }

    pub(super) fn reply_after_commit(
        &mut self,
        context: &mut ShardContext,
        caller: Caller,
        index: Option<LogIndex>,
        reply: Reply,
        min_copies: u32,
    ) {
        match index {
            Some(index) => {
                let basis = ReplyBasis::NewEntry(EntryLocation { is_new: true, ..index.into() });
                self.queue_reply(context, caller, reply, basis, min_copies)
            }
            None => {
                context.refuse_call(caller, self.create_leader_error(context, ErrorCode::NotLeader, "no longer leads"))
            }
        }
    }
}
