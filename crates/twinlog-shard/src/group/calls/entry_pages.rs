//! Serves the archiver's reads of the entries that have two copies, once the leader has proven that it is current (R8).

use twinlog_consensus::{Entry, LogIndex, LogSummary};
use twinlog_proto::v1::{self as api, ErrorCode, call_reply::Result as Reply};
use twinlog_state_machine::get_command_bytes;
use twinlog_storage::{Lookup, ReadId, StorageError};

use super::errors::convert_storage_error;
use crate::calls::{Call, DiskRead, EntryPage};
use crate::context::ShardContext;
use crate::group::{Group, GroupTable};

impl Group {
    pub(super) fn serve_entry_page(&self, context: &mut ShardContext, call: Call<api::ReadEntriesRequest>) {
        let (after_index, max_bytes) = (LogIndex(call.request.after_index), call.request.max_bytes as usize);
        let log = context.get_log(self.id);
        let (state, two_copy_index) = (log.get_state(), self.replica.get_two_copy_index().min(log.get_applied_index()));
        let mut last_index = if max_bytes == 0 { after_index } else { two_copy_index.max(after_index) };
        if after_index < log.get_checkpoint_index() {
            last_index = last_index.min(log.get_checkpoint_index());
        }
        let reply = Box::new(api::ReadEntriesReply {
            header: Some(self.create_header(context)),
            last_index: last_index.0,
            previous_term: find_term(log.get_summary(), after_index),
            commit_index: log.get_applied_index().0,
            two_copy_index: two_copy_index.0,
            start_offset: state.get_start_offset().max(log.get_compacted_offset()),
            end_offset: state.get_next_offset(),
            two_copy_offset: log.get_end_offset_at(two_copy_index),
            last_timestamp: state.get_last_timestamp_ms(),
            ..Default::default()
        });
        let idempotency_start_index = state.get_trim_point().idempotency_start_index;
        let page = EntryPage { caller: call.caller, reply, idempotency_start_index };
        match context.storage.read_stored_entries(self.id, after_index, last_index, max_bytes) {
            Ok(Lookup::Pending(read_id)) => {
                context.calls.disk_reads.insert(read_id, (self.id, DiskRead::Entries(page)));
            }
            Ok(Lookup::Ready(entries)) => self.finish_entry_page(context, page, Ok(entries)),
            Err(error) => self.finish_entry_page(context, page, Err(error)),
        }
    }

    fn finish_entry_page(&self, context: &mut ShardContext, page: EntryPage, result: Result<Vec<Entry>, StorageError>) {
        let EntryPage { caller, mut reply, idempotency_start_index } = page;
        let entries = match result {
            Ok(entries) => entries,
            Err(error) => return context.refuse_call(caller, convert_storage_error(error)),
        };
        for entry in &entries {
            reply.last_index = entry.index.0;
            if let Some(command) = get_command_bytes(entry) {
                reply.commands.push(command.clone());
                reply.forgotten_count += u32::from(entry.index < idempotency_start_index);
            }
        }
        reply.last_term = find_term(context.get_log(self.id).get_summary(), LogIndex(reply.last_index));
        context.send_reply(caller, Reply::ReadEntries(reply));
    }
}

impl GroupTable {
    /// Passes the entries of a disk read to the call that waits for them, or else to the catch-up of a follower.
    pub(crate) fn dispatch_entries_read(
        &mut self,
        context: &mut ShardContext,
        read_id: ReadId,
        result: Result<Vec<Entry>, StorageError>,
    ) {
        let Some((group_id, DiskRead::Entries(page))) = context.calls.disk_reads.remove(&read_id) else {
            return self.handle_entries_read(context, read_id, result);
        };
        let (context, generation) = (context, page.reply.header.unwrap_or_default().generation);
        match self.get(group_id) {
            None => context.refuse_call(page.caller, context.create_no_replica_error(group_id)),
            Some(group) if group.replica.get_generation().0 == generation => {
                group.finish_entry_page(context, page, result);
            }
            Some(group) => {
                let error = group.create_leader_error(context, ErrorCode::Unavailable, "has just recovered");
                context.refuse_call(page.caller, error);
            }
        }
    }
}

/// Identifies the leader that logged the entry at `index`, unless the log has no record of that.
fn find_term(summary: &LogSummary, index: LogIndex) -> Option<api::EntryTerm> {
    let run = summary.get_runs().iter().rfind(|run| (run.first_index..=summary.get_last_index()).contains(&index))?;
    Some(api::EntryTerm { generation: run.start.generation.0, term: run.epoch.term.0 })
}
