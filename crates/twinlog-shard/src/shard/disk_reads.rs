//! Resumes or refuses the calls that wait for a disk read.

use std::time::Duration;

use twinlog_consensus::{Entry, GroupId, MonotonicTime};
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{Append, KeyHistory, RecordPage};
use twinlog_storage::{GroupLog, ReadId, ScanPage, StorageError};

use super::Shard;
use crate::calls::{Call, Caller, DiskRead, KeyLookupResult, WaitingAppend, convert_storage_error};
use crate::context::ShardContext;
use crate::group::{Group, table::GroupTable};

/// A node whose reads have failed calls leads again this long after its last slow file operation.
const SLOW_READ_RETENTION: Duration = Duration::from_secs(60);

impl Shard {
    /// Refuses the calls whose read has not started within half of their timeout, and those that have expired. So an
    /// overloaded disk works only for calls that can still succeed.
    pub(super) fn expire_disk_reads(&mut self) {
        let now = self.context.now.monotonic;
        let is_late = |caller: Caller| now.duration_since(caller.arrived_at) >= caller.deadline.duration_since(now);
        let is_cancelled = |read_id| self.context.calls.find_disk_read_caller(read_id).is_some_and(is_late);
        let cancelled_ids = Vec::from_iter(self.context.storage.cancel_waiting_reads(is_cancelled));
        let is_expired = |_, deadline| deadline <= now;
        let has_failed_call = !cancelled_ids.is_empty() || !self.context.calls.select_disk_reads(is_expired).is_empty();
        self.update_slow_reads(has_failed_call);
        cancelled_ids.into_iter().for_each(|read_id| self.refuse_disk_read(read_id, ErrorCode::Overloaded));
        self.refuse_disk_reads(is_expired);
    }

    /// Makes the node hand over its leaderships if a call fails during a slow file operation. A long queue of fast reads
    /// is an overload, which the peer would have too.
    fn update_slow_reads(&mut self, has_failed_call: bool) {
        let (now, context) = (self.context.now.monotonic, &mut self.context);
        let had_slow_reads = context.peers.has_slow_reads();
        let is_slow = (has_failed_call || had_slow_reads)
            && context.peers.get_disk_stall() >= context.config.disk_stall_timeout * 2;
        context.peers.update_slow_reads(now, is_slow.then(|| now + SLOW_READ_RETENTION));
        if !had_slow_reads && context.peers.has_slow_reads() {
            tracing::warn!(stall = ?context.peers.get_disk_stall(), "calls fail on slow reads of the disk, so the peers should lead");
            self.groups.for_each_group(|group| group.request_reconcile(context));
            self.report_to_peers();
        }
    }

    /// Refuses the calls that wait for a disk read and meet `is_selected`. The late results are ignored.
    pub(crate) fn refuse_disk_reads(&mut self, is_selected: impl Fn(GroupId, MonotonicTime) -> bool) {
        for read_id in self.context.calls.select_disk_reads(is_selected) {
            self.refuse_disk_read(read_id, ErrorCode::Unavailable);
        }
    }

    fn refuse_disk_read(&mut self, read_id: ReadId, code: ErrorCode) {
        let Some((group_id, read)) = self.context.calls.take_disk_read(read_id) else { return };
        let message =
            format!("node {} could not read group {group_id} from its disk in time", self.context.get_node_id());
        let error = api::Error::not_applied(code, message);
        match read {
            DiskRead::Append(append) => self.resume_append(group_id, append, Err(error)),
            read => self.context.refuse_call(read.get_caller(), error),
        }
    }

    fn resume_get(
        &mut self,
        group_id: GroupId,
        call: Call<api::GetRequest>,
        header: api::ReplyHeader,
        result: KeyLookupResult,
    ) {
        self.context.record_key_lookup(call.caller);
        match get_unrecovered_group(&mut self.groups, &self.context, header) {
            Ok(_) => self.context.finish_get(group_id, call, header, result),
            Err(error) => self.context.refuse_call(call.caller, error),
        }
    }

    pub(crate) fn handle_index_read(&mut self, read_id: ReadId, result: KeyLookupResult) {
        match self.context.calls.take_disk_read(read_id) {
            Some((group_id, DiskRead::Append(mut append))) => {
                self.context.record_key_lookup(append.call.caller);
                let result = result.map(|values| append.reads.index_values = Some(values));
                let result = result.map_err(|error| self.convert_lookup_error(group_id, &append.call.request, error));
                let result = result.or_else(|error| append.reads.defer_lookup_error(&append.call.request, error));
                self.resume_append(group_id, append, result);
            }
            Some((group_id, DiskRead::Get { call, header })) => self.resume_get(group_id, call, header, result),
            _ => {
                if let Some(group) = self.context.channels.take_lookup(read_id).and_then(|id| self.groups.get_mut(id)) {
                    group.handle_ledger_lookup(&mut self.context, read_id, result);
                }
            }
        }
    }

    /// Tells a producer whose expiry may have been lost how its successor can prove that it is newer than the loss.
    fn convert_lookup_error(&self, group_id: GroupId, request: &api::AppendRequest, error: StorageError) -> api::Error {
        let is_lost = matches!(error, StorageError::Lost { .. });
        let mut error = convert_storage_error(error);
        if let Some(log) = self.context.storage.get_log(group_id)
            && is_lost
            && Append::new(request).needs_expiry_lookup(log.get_state())
            && request.producer_start_index < log.get_unknown_expiry_index().0
        {
            error.producer_start_index = log.get_unknown_expiry_index().0;
        }
        error
    }

    pub(crate) fn handle_records_read(&mut self, read_id: ReadId, result: Result<RecordPage, StorageError>) {
        match self.context.calls.take_disk_read(read_id) {
            Some((_, DiskRead::Records { call, reply })) => self.finish_disk_read(call, reply, result),
            Some((group_id, DiskRead::Append(mut append))) => {
                append.reads.logged_records = Some(result.unwrap_or_default().iterate_records().collect());
                self.resume_append(group_id, append, Ok(()));
            }
            _ => {
                if let Some(group) = self.context.channels.take_lookup(read_id).and_then(|id| self.groups.get_mut(id)) {
                    group.handle_logical_time_read(&mut self.context, read_id, result);
                }
            }
        }
    }

    /// A search by time ends at a lost range. If a repair has filled that during the read, the search is repeated.
    fn finish_disk_read(
        &mut self,
        mut call: Call<api::ReadRequest>,
        reply: api::ReadReply,
        result: Result<RecordPage, StorageError>,
    ) {
        let (context, from_time) = (&mut self.context, call.request.from_time);
        let records = result.iter().filter(|_| from_time != 0).flat_map(RecordPage::iterate_records);
        let start_time = Group::get_start_time(&call.request);
        let last_early_offset = records
            .take_while(|record| start_time.is_after(record.attributes.timestamp_ms, record.attributes.logical_time))
            .last()
            .map(|record| record.offset);
        let Some((last_early_offset, header)) = last_early_offset.zip(reply.header) else {
            return context.finish_read(call, reply, result);
        };
        (call.request.from_offset, call.request.generation) = (last_early_offset + 1, header.generation);
        match get_unrecovered_group(&mut self.groups, context, header) {
            Ok(group) => group.serve_read(context, call),
            Err(error) => context.refuse_call(call.caller, error),
        }
    }

    /// Passes the entries of a disk read to a call, to the backfill of a tail, or to the catch-up of a follower.
    pub(super) fn dispatch_entries_read(&mut self, read_id: ReadId, result: Result<Vec<Entry>, StorageError>) {
        if let Some((group_id, DiskRead::Entries(call))) = self.context.calls.take_disk_read(read_id) {
            match self.groups.get(group_id) {
                Some(group) => group.finish_entry_page(&mut self.context, call, result),
                None => self.context.refuse_call(call.caller, self.context.create_no_replica_error(group_id)),
            }
        } else if let Some(group_id) = self.context.catch_up.get_backfills().finish_read(read_id) {
            self.handle_backfill_read(group_id, result);
        } else if let Some(group_id) = self.context.channels.take_lookup(read_id) {
            self.groups.get(group_id).inspect(|group| group.handle_exposed_entries(&mut self.context, read_id, result));
        } else {
            self.handle_entries_read(read_id, result);
        }
    }

    /// Continues an append whose disk read has ended. Its `reads` hold the result, unless that is an error.
    pub(super) fn resume_append(&mut self, group_id: GroupId, append: WaitingAppend, result: Result<(), api::Error>) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else {
            return context.refuse_call(append.call.caller, context.create_no_replica_error(group_id));
        };
        group.calls.end_append_disk_read();
        match result {
            Ok(()) if group.can_serve_calls(context) && group.check_record_progress(context) => {
                group.continue_append(context, append)
            }
            Ok(()) => group.calls.requeue_for_leader(append.call.into()),
            Err(error) => context.refuse_call(append.call.caller, error),
        }
        for call in group.calls.take_successors() {
            group.accept_call(context, call);
        }
        group.track_waiting_calls(context);
    }

    pub(crate) fn handle_keys_scanned(&mut self, read_id: ReadId, result: Result<ScanPage, StorageError>) {
        let context = &mut self.context;
        let Some((group_id, DiskRead::Scan { caller, header })) = context.calls.take_disk_read(read_id) else {
            if let Some(group) = context.channels.take_lookup(read_id).and_then(|id| self.groups.get_mut(id)) {
                group.handle_write_off_page(context, read_id, result);
            }
            return;
        };
        let reply = get_unrecovered_group(&mut self.groups, context, header).and_then(|group| {
            let page = result.map_err(|error| convert_storage_error(error).with_header(header))?;
            Ok(create_reply(header, page, group.get_two_copy_offset(context), context.get_log(group_id)))
        });
        context.send_reply(caller, reply.map(Box::new).map_or_else(Reply::Error, Reply::Scan));
    }

    pub(crate) fn handle_history_read(&mut self, read_id: ReadId, result: Result<KeyHistory, StorageError>) {
        let context = &mut self.context;
        let Some((_, DiskRead::History { caller, header, timestamps_ms })) = context.calls.take_disk_read(read_id)
        else {
            return;
        };
        match get_unrecovered_group(&mut self.groups, context, header) {
            Ok(_) => Group::finish_history(context, caller, header, timestamps_ms, result),
            Err(error) => context.refuse_call(caller, error),
        }
    }

    pub(crate) fn handle_offset_found(&mut self, read_id: ReadId, result: Result<u64, StorageError>) {
        let context = &mut self.context;
        let Some((_, DiskRead::Offset { call, header })) = context.calls.take_disk_read(read_id) else { return };
        match get_unrecovered_group(&mut self.groups, context, header) {
            Ok(group) => group.serve_read_from_time(context, call, result),
            Err(error) => context.refuse_call(call.caller, error),
        }
    }
}

/// Returns the group of a disk read that has started under `header`. Its result is of the current state, whose offsets
/// a forced recovery may have reused.
fn get_unrecovered_group<'a>(
    groups: &'a mut GroupTable,
    context: &ShardContext,
    header: api::ReplyHeader,
) -> Result<&'a mut Group, api::Error> {
    let group_id = GroupId(header.group);
    let group = groups.get_mut(group_id).ok_or_else(|| context.create_no_replica_error(group_id))?;
    if group.create_header(context).generation != header.generation {
        return Err(group.create_leader_error(context, ErrorCode::Unavailable, "has just recovered"));
    }
    Ok(group)
}

fn create_reply(header: api::ReplyHeader, page: ScanPage, two_copy_offset: u64, log: &GroupLog) -> api::ScanReply {
    let next_cursor = page.next_position.map(|position| api::ScanCursor {
        generation: header.generation,
        next_offset: position.next_offset,
        end_offset: position.end_offset,
        catching_up: position.is_catching_up,
    });
    let records = page.records.into_iter().filter(|record| log.get_state().find_written_off_hold(record).is_none());
    api::ScanReply {
        header: Some(header),
        records: records.map(api::Record::from).collect(),
        next_cursor,
        end_offset: page.end_offset,
        two_copy_offset: two_copy_offset.min(page.end_offset),
        start_offset: page.start_offset,
        logical_time: log.get_state().get_logical_time(),
    }
}
