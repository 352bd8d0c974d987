//! Serves a backup's reads of stored entries and of the state, once the leader has proven that it is current (R8).

use twinlog_consensus::{Entry, LogIndex, LogSummary};
use twinlog_proto::v1::{self as api, ErrorCode, call_reply::Result as Reply};
use twinlog_state_machine::get_command_bytes;
use twinlog_storage::{Lookup, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use crate::calls::{Call, DiskRead, convert_storage_error};
use crate::context::ShardContext;
use crate::group::Group;

/// With the indexes of the smallest commands, a reply still fits into a gRPC message.
const MAX_PAGE_BYTES: usize = 1 << 20;

impl Group {
    pub(super) fn serve_entry_page(&self, context: &mut ShardContext, call: Call<api::ReadEntriesRequest>) {
        let Call { caller, request } = call;
        // The log can have the commands of a former leader that has learned of the version earlier.
        let format_version = context.get_format_version().get_number();
        let format_version = format_version.max(context.get_log(self.id).get_state().get_format_version().get_number());
        if request.max_format_version < format_version {
            let message = format!(
                "the cluster has format version {format_version}, but max_format_version is {}: run `twinlog backup` with \
                 release 0.{format_version} or later",
                request.max_format_version
            );
            return context.refuse_call(caller, api::Error::invalid_argument(message));
        }
        let mut reply = self.describe_log(context, LogIndex(request.after_index));
        if let Some(position) = request.state_position {
            let state = context.get_log(self.id).get_checkpoint_state();
            let start = state.len().min(position as usize);
            (reply.state, reply.state_bytes) =
                (state.slice(start..state.len().min(start + MAX_PAGE_BYTES)), state.len() as u64);
        }
        if request.max_bytes == 0 || request.state_position.is_some() || request.after_index >= reply.protected_index {
            return context.send_reply(caller, Reply::ReadEntries(reply));
        }
        let (first_index, max_bytes) =
            (LogIndex(request.after_index + 1), MAX_PAGE_BYTES.min(request.max_bytes as usize));
        if reply.has_lost_keys && first_index.0 <= reply.compacted_index && !request.allow_lost_keys {
            let offsets = context.storage.list_lost_offsets(self.id).into_iter().next().unwrap_or_default();
            let error = convert_storage_error(StorageError::Lost { group_id: self.id, offsets });
            return context.refuse_call(caller, api::Error { header: reply.header, ..error });
        }
        let call = Call { caller, request: reply };
        match context.storage.read_stored_entries(self.id, first_index, max_bytes) {
            Ok(Lookup::Pending(read_id)) => context.calls.add_disk_read(read_id, self.id, DiskRead::Entries(call)),
            Ok(Lookup::Ready(entries)) => self.finish_entry_page(context, call, Ok(entries)),
            Err(error) => self.finish_entry_page(context, call, Err(error)),
        }
    }

    /// Returns a page without entries.
    fn describe_log(&self, context: &ShardContext, after_index: LogIndex) -> Box<api::ReadEntriesReply> {
        let (log, header) = (context.get_log(self.id), self.create_header(context));
        let [tombstone_index, full_compaction_offset] = log.get_tombstone_compaction_state();
        let compaction_fields = [header.leader_node_id.into(), header.term, tombstone_index, full_compaction_offset];
        let compacted_index = log.get_last_sparse_index();
        Box::new(api::ReadEntriesReply {
            header: Some(header),
            last_index: after_index.0,
            previous_epoch: find_epoch(log.get_summary(), after_index),
            last_epoch: find_epoch(log.get_summary(), after_index),
            commit_index: log.get_applied_index().0,
            protected_index: self.get_log_safety(context).get_snapshot_index().min(log.get_applied_index()).0,
            checkpoint_index: log.get_checkpoint_index().0,
            compacted_index: compacted_index.0,
            compacted_offset: log.get_compacted_offset(),
            compaction_id: xxh3_64(compaction_fields.map(u64::to_le_bytes).as_flattened()),
            uncompacted_bytes: if after_index == LogIndex(0) { log.get_bytes_after(compacted_index) } else { 0 },
            start_offset: log.get_state().get_start_offset().max(log.get_compacted_offset()),
            logical_time: log.get_state().get_logical_time(),
            min_snapshot_time: self.leader_state.as_ref().map_or(0, |leader| leader.state.get_min_snapshot_time()),
            unix_ms: context.clock.estimate_unix_ms(context.now),
            first_lost_indexes: log.get_state().iterate_first_lost_indexes().collect(),
            has_lost_keys: context.storage.has_lost_keys(self.id),
            has_corrupt_copy: self.has_corrupt_copy(context),
            ..Default::default()
        })
    }

    /// Answers `call`, which holds the description of the log from before the read.
    pub(crate) fn finish_entry_page(
        &self,
        context: &mut ShardContext,
        Call { caller, request: before }: Call<Box<api::ReadEntriesReply>>,
        result: Result<Vec<Entry>, StorageError>,
    ) {
        // Only a description from after the read covers each compaction that the read has seen.
        let mut reply = self.describe_log(context, LogIndex(before.last_index));
        let [old_term, term] = [&before, &reply].map(|page| page.header.map(|header| (header.generation, header.term)));
        if reply.has_lost_keys && !before.has_lost_keys {
            let error = self.create_leader_error(context, ErrorCode::Unavailable, "has lost entries during a read of");
            return context.refuse_call(caller, error);
        }
        reply.has_lost_keys |= before.has_lost_keys;
        if old_term != term || !self.replica.is_leader() {
            let error = self.create_leader_error(context, ErrorCode::Unavailable, "has changed its term in");
            return context.refuse_call(caller, error);
        }
        let entries = match result {
            Ok(entries) => entries,
            Err(error) => {
                return context
                    .refuse_call(caller, api::Error { header: reply.header, ..convert_storage_error(error) });
            }
        };
        // Without an entry, compaction has dropped the rest of the segments.
        let summary = context.get_log(self.id).get_summary();
        let max_index = find_generation_end(summary, LogIndex(before.last_index + 1)).0.min(before.protected_index);
        reply.last_index = entries.last().map_or(before.checkpoint_index, |entry| entry.index.0).min(max_index);
        reply.last_epoch = find_epoch(summary, LogIndex(reply.last_index));
        reply.indexes.reserve_exact(entries.len());
        reply.commands.reserve_exact(entries.len());
        for entry in entries.iter().take_while(|entry| entry.index.0 <= max_index) {
            if let Some(command) = get_command_bytes(entry) {
                reply.indexes.push(entry.index.0);
                reply.commands.push(command.clone());
            }
        }
        context.send_reply(caller, Reply::ReadEntries(reply));
    }
}

/// Returns the last index from `index` on that precedes a forced recovery, or else the end of the log. A page ends there,
/// so its epochs tell a backup where entries may be lost.
fn find_generation_end(summary: &LogSummary, index: LogIndex) -> LogIndex {
    let mut pairs = summary.get_runs().windows(2);
    let pair = pairs.find(|pair| pair[1].first_index > index && pair[0].start.generation != pair[1].start.generation);
    pair.map_or(summary.get_last_index(), |pair| pair[1].first_index.get_previous())
}

/// Identifies the leadership that logged the entry at `index`, unless the log has no record of that.
fn find_epoch(summary: &LogSummary, index: LogIndex) -> Option<api::EntryEpoch> {
    let run = summary.get_runs().iter().rfind(|run| (run.first_index..=summary.get_last_index()).contains(&index))?;
    Some(api::EntryEpoch { generation: run.start.generation.0, term: run.epoch.term.0, subterm: run.epoch.subterm.0 })
}
