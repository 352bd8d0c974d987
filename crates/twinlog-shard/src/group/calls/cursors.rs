//! Commits, deletes and lists the named cursors of a group.

use twinlog_proto::v1 as api;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_state_machine::Cursor;

use super::cursor_versions::CursorChange;
use super::release::ReplyBasis;
use crate::calls::{Call, Caller, EntryLocation};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;
use crate::time::EndSample;

/// The most creations and rewinds of plain cursors between two records of a group that has a holding cursor.
const MAX_RESTARTS_PER_RECORD: u32 = 10_000;

impl Group {
    pub(super) fn commit_cursor(&mut self, context: &mut ShardContext, call: Call<api::CommitCursorRequest>) {
        let Call { caller, request } = call;
        let (state, header) = (self.get_leader_state(), self.create_header(context));
        let evaluation = self
            .check_generation(context, Some(request.generation.max(1)))
            .and_then(|()| state.get_cursors().evaluate_commit(&request, state.get_next_offset()));
        let (cursor, previous) = match evaluation {
            Ok(evaluation) => evaluation,
            Err(error) => return self.reply_without_entry(context, caller, Reply::Error(error.with_header(header))),
        };
        let start_offset = state.get_start_offset();
        let reply =
            Reply::CommitCursor(api::CommitCursorReply { header: Some(header), offset: cursor.offset, start_offset });
        let is_reset = request.rewind || previous.is_some_and(|previous| previous.is_holding != cursor.is_holding);
        let change = if is_reset { CursorChange::Reset } else { CursorChange::Advance };
        if previous == Some(cursor) {
            self.cursor_versions.record_change(header, &request.name, change);
            return self.reply_without_entry(context, caller, reply);
        }
        if let Err(error) = self.check_cursor_version(header, &request.name, change, request.cursor_version) {
            return context.refuse_call(caller, error);
        }
        let class = if request.holding {
            WriteClass::Release
        } else if previous.is_some() && !request.rewind {
            WriteClass::CursorAdvance
        } else {
            // The capacity for two copies never requests a fence.
            WriteClass::Append { min_copies: 2 }
        };
        let mut admission = self.admit_write(context, class);
        if admission.is_ok() && matches!(class, WriteClass::Append { .. }) {
            admission = self.check_restart_count(header);
        }
        if let Err(error) = admission {
            return context.refuse_call(caller, error);
        }
        self.cursor_versions.record_change(header, &request.name, change);
        self.log_cursor_change(context, caller, &request.name, Some(cursor), reply);
    }

    /// Bounds the entries after the last record. Beside a holding cursor, retention cannot free those.
    fn check_restart_count(&mut self, header: api::ReplyHeader) -> Result<(), api::Error> {
        let state = self.get_leader_state();
        let (next_offset, is_held) =
            (state.get_next_offset(), state.get_cursors().find_lowest_holding_cursor().is_some());
        if is_held && self.cursor_versions.count_restart(header, next_offset) > MAX_RESTARTS_PER_RECORD {
            let message = format!(
                "group {} has a holding cursor, and has created or rewound {MAX_RESTARTS_PER_RECORD} cursors since its last record",
                self.id
            );
            return Err(api::Error::not_applied(api::ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    pub(super) fn delete_cursor(&mut self, context: &mut ShardContext, call: Call<api::DeleteCursorRequest>) {
        let Call { caller, request } = call;
        let header = self.create_header(context);
        let create_reply = |deleted| Reply::DeleteCursor(api::DeleteCursorReply { header: Some(header), deleted });
        let cursor = self.get_leader_state().get_cursors().get_changeable_cursor(&request.name, request.holding);
        // The sender concludes from a refused version that the cursor exists, so that refusal needs the leadership too.
        let cursor = cursor.and_then(|cursor| {
            let version = cursor.and(request.cursor_version);
            self.check_cursor_version(header, &request.name, CursorChange::Reset, version)?;
            self.cursor_versions.record_change(header, &request.name, CursorChange::Reset);
            Ok(cursor)
        });
        match cursor {
            Ok(Some(_)) => self.log_cursor_change(context, caller, &request.name, None, create_reply(true)),
            Ok(None) => self.reply_without_entry(context, caller, create_reply(false)),
            Err(error) => self.reply_without_entry(context, caller, Reply::Error(error.with_header(header))),
        }
    }

    fn check_cursor_version(
        &mut self,
        header: api::ReplyHeader,
        name: &str,
        change: CursorChange,
        version: Option<u64>,
    ) -> Result<(), api::Error> {
        let Some(version) = version else { return Ok(()) };
        self.cursor_versions.check_version(header, name, change, version).map_err(|cursor_version| {
            let message = format!("another call may have changed the cursor {name} since cursor_version {version}");
            api::Error { cursor_version, ..api::Error::not_applied(api::ErrorCode::ConditionFailed, message) }
                .with_header(header)
        })
    }

    /// Sends `reply` once the current log has committed and the leadership is confirmed.
    pub(super) fn reply_without_entry(&mut self, context: &mut ShardContext, caller: Caller, reply: Reply) {
        self.queue_reply(context, caller, reply, ReplyBasis::ExistingEntries(EntryLocation::default()), 1);
    }

    fn log_cursor_change(
        &mut self,
        context: &mut ShardContext,
        caller: Caller,
        name: &str,
        cursor: Option<Cursor>,
        reply: Reply,
    ) {
        let command = context.encoder.encode_cursor_change(name, cursor);
        let previous_index = self.replica.get_log().get_last_index();
        let index = self.append_untimed_command(context, command);
        // A backup moves its cursor after the group's last write.
        if index.is_some() && cursor.is_some_and(|cursor| cursor.is_holding) {
            self.replica.declare_background_commands(previous_index);
        }
        self.reply_after_commit(context, caller, index, reply, 1);
    }

    /// Answers from the applied state, once the leadership is confirmed (R8).
    pub(super) fn serve_cursor_list(&self, context: &mut ShardContext, call: Call<api::ListCursorsRequest>) {
        let mut cursors = self.describe_cursors(context);
        cursors.retain(|cursor| call.request.name.is_empty() || cursor.name == call.request.name);
        let state = context.get_log(self.id).get_state();
        let (unix_ms, monotonic_ms) =
            (context.clock.estimate_unix_ms(context.now), context.now.monotonic.0 / 1_000_000);
        let reply = api::ListCursorsReply {
            header: Some(self.create_header(context)),
            cursors,
            start_offset: state.get_start_offset(),
            end_offset: state.get_next_offset(),
            two_copy_offset: self.get_two_copy_offset(context),
            unix_ms,
            end_samples: self.end_samples.describe_samples(monotonic_ms, unix_ms, state.get_last_timestamp_ms()),
            age_bounds: self.list_age_bounds(context),
            time_periods: self.list_time_periods(context),
        };
        context.send_reply(call.caller, Reply::ListCursors(reply.into()));
    }

    /// Notes the applied end of the log, for the consumers that start now.
    pub(crate) fn sample_end_offset(&mut self, context: &ShardContext) {
        self.end_samples.record_sample(EndSample {
            monotonic_ms: context.now.monotonic.0 / 1_000_000,
            unix_ms: context.clock.estimate_unix_ms(context.now),
            end_offset: context.get_log(self.id).get_state().get_next_offset(),
        });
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
