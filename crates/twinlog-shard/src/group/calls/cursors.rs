//! Commits, deletes and lists the named cursors of a group.

use twinlog_proto::v1::{self as api, ErrorCode, call_reply::Result as Reply};
use twinlog_state_machine::Cursor;

use crate::calls::{Call, Caller};
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    pub(super) fn commit_cursor(&mut self, context: &mut ShardContext, call: Call<api::CommitCursorRequest>) {
        let Call { caller, request } = call;
        if let Err(error) = self.check_generation(context, Some(request.generation.max(1))) {
            return context.refuse_call(caller, error);
        }
        let (state, header) = (self.get_tail_state(), self.create_header(context));
        let (cursor, is_changed) = match state.get_cursors().evaluate_commit(&request, state.get_next_offset()) {
            Ok(evaluation) => evaluation,
            Err(error) => return self.reply_without_entry(context, caller, Reply::Error(error.with_header(header))),
        };
        let start_offset = state.get_start_offset();
        let reply =
            Reply::CommitCursor(api::CommitCursorReply { header: Some(header), offset: cursor.offset, start_offset });
        if !is_changed {
            return self.reply_without_entry(context, caller, reply);
        }
        // The records bound how often a cursor advances, and a hold must move before retention can free a disk.
        let is_new = state.get_cursors().iterate_cursors().all(|(name, _)| name != request.name);
        let is_unbounded = !request.holding && (is_new || request.rewind);
        match check_storage_pressure(context) {
            Err(error) if is_unbounded => context.refuse_call(caller, error.with_header(header)),
            _ => self.log_cursor_change(context, caller, &request.name, Some(cursor), reply),
        }
    }

    pub(super) fn delete_cursor(&mut self, context: &mut ShardContext, call: Call<api::DeleteCursorRequest>) {
        let Call { caller, request } = call;
        let header = self.create_header(context);
        let create_reply = |deleted| Reply::DeleteCursor(api::DeleteCursorReply { header: Some(header), deleted });
        match self.get_tail_state().get_cursors().get_changeable_cursor(&request.name, request.holding) {
            Ok(Some(_)) => self.log_cursor_change(context, caller, &request.name, None, create_reply(true)),
            Ok(None) => self.reply_without_entry(context, caller, create_reply(false)),
            Err(error) => self.reply_without_entry(context, caller, Reply::Error(error.with_header(header))),
        }
    }

    fn log_cursor_change(
        &mut self,
        context: &mut ShardContext,
        caller: Caller,
        name: &str,
        cursor: Option<Cursor>,
        reply: Reply,
    ) {
        let command = context.calls.encoder.encode_cursor_change(name, cursor);
        let index = self.append_command(context, command);
        self.reply_after_commit(context, caller, index, reply, 1);
    }

    /// Answers from the applied state, once the leader has proven that it is current (R8).
    pub(super) fn serve_cursor_list(&self, context: &mut ShardContext, call: Call<api::ListCursorsRequest>) {
        let mut cursors = self.describe_cursors(context);
        cursors.retain(|cursor| call.request.name.is_empty() || cursor.name == call.request.name);
        let state = context.get_log(self.id).get_state();
        let reply = api::ListCursorsReply {
            header: Some(self.create_header(context)),
            cursors,
            start_offset: state.get_start_offset(),
            end_offset: state.get_next_offset(),
            two_copy_offset: self.get_two_copy_offset(context),
        };
        context.send_reply(call.caller, Reply::ListCursors(reply));
    }

    /// Returns the applied cursors with their lag.
    pub(crate) fn describe_cursors(&self, context: &ShardContext) -> Vec<api::Cursor> {
        let log = context.get_log(self.id);
        let describe_cursor = |(name, cursor): (&str, Cursor)| {
            let timestamp_ms = log.estimate_timestamp_ms(cursor.offset.max(log.get_state().get_start_offset()));
            let now_ms = context.clock.estimate_unix_ms(context.now);
            api::Cursor {
                name: name.to_owned(),
                offset: cursor.offset,
                generation: cursor.generation,
                holding: cursor.is_holding,
                lag_ms: timestamp_ms.map_or(0, |timestamp_ms| now_ms.saturating_sub(timestamp_ms)),
            }
        };
        log.get_state().get_cursors().iterate_cursors().map(describe_cursor).collect()
    }
}

fn check_storage_pressure(context: &ShardContext) -> Result<(), api::Error> {
    let (pressure, node_id) = (context.storage.get_pressure(), context.get_node_id());
    if pressure.is_disk_full {
        return Err(api::Error::not_applied(ErrorCode::DiskFull, format!("the disk of node {node_id} is full")));
    }
    if pressure.is_memory_full {
        return Err(api::Error::not_applied(ErrorCode::Overloaded, format!("the memtable of node {node_id} is full")));
    }
    Ok(())
}
