//! Resumes or refuses the calls that wait for a disk read.

use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{Append, IndexValue, LatestRecord, RecordPage};
use twinlog_storage::{ReadId, StorageError};

use super::errors::convert_storage_error;
use super::{Call, Caller, append};
use crate::Shard;

/// The result of a key lookup in storage.
pub(crate) type KeyLookupResult = Result<Vec<Option<LatestRecord>>, StorageError>;

/// A call that waits for a disk read.
pub(super) enum DiskRead {
    Append(append::WaitingAppend),
    Get { call: Call<api::GetRequest>, header: api::ReplyHeader },
    Records { call: Call<api::ReadRequest>, reply: api::ReadReply },
    Scan { caller: Caller, header: api::ReplyHeader },
}

impl DiskRead {
    fn get_caller(&self) -> Caller {
        match self {
            Self::Append(append) => append.call.caller,
            Self::Get { call, .. } => call.caller,
            Self::Records { call, .. } => call.caller,
            Self::Scan { caller, .. } => *caller,
        }
    }
}

impl Shard {
    /// Refuses the calls whose read has not started within half of their timeout, and those that have expired. So an
    /// overloaded disk works only for calls that can still succeed.
    pub(super) fn expire_disk_reads(&mut self) {
        let now = self.context.now.monotonic;
        let is_late = |caller: Caller| now.duration_since(caller.arrived_at) >= caller.deadline.duration_since(now);
        let reads = &self.context.calls.disk_reads;
        let is_cancelled = |read_id| reads.get(&read_id).is_some_and(|(_, read)| is_late(read.get_caller()));
        for read_id in self.context.storage.cancel_waiting_reads(is_cancelled) {
            self.refuse_disk_read(read_id, ErrorCode::Overloaded);
        }
        self.refuse_disk_reads(|_, deadline| deadline <= now);
    }

    /// Refuses the calls that wait for a disk read and meet `is_selected`. The late results are ignored.
    pub(crate) fn refuse_disk_reads(&mut self, is_selected: impl Fn(GroupId, MonotonicTime) -> bool) {
        let reads = self.context.calls.disk_reads.iter();
        let selected = reads.filter(|(_, (group_id, read))| is_selected(*group_id, read.get_caller().deadline));
        for read_id in selected.map(|(read_id, _)| *read_id).collect::<Vec<_>>() {
            self.refuse_disk_read(read_id, ErrorCode::Unavailable);
        }
    }

    fn refuse_disk_read(&mut self, read_id: ReadId, code: ErrorCode) {
        let Some((group_id, read)) = self.context.calls.disk_reads.remove(&read_id) else { return };
        let message =
            format!("node {} could not read group {group_id} from its disk in time", self.context.get_node_id());
        let error = api::Error::not_applied(code, message);
        match read {
            DiskRead::Append(append) => self.resume_append(group_id, append, Err(error)),
            read => self.context.refuse_call(read.get_caller(), error),
        }
    }

    pub(crate) fn handle_keys_read(&mut self, read_id: ReadId, result: KeyLookupResult) {
        let Some((group_id, DiskRead::Get { call, header })) = self.context.calls.disk_reads.remove(&read_id) else {
            return;
        };
        self.context.record_key_lookup(call.caller);
        match self.groups.get(group_id) {
            // The result is of the current state, whose offsets a forced recovery may have reused.
            Some(group) if group.replica.get_generation().0 != header.generation => {
                let error = group.create_leader_error(&self.context, ErrorCode::Unavailable, "has just recovered");
                self.context.refuse_call(call.caller, error);
            }
            _ => self.context.finish_get(group_id, call, header, result),
        }
    }

    pub(crate) fn handle_index_read(&mut self, read_id: ReadId, result: Result<Vec<Option<IndexValue>>, StorageError>) {
        if let Some((group_id, DiskRead::Append(mut append))) = self.context.calls.disk_reads.remove(&read_id) {
            self.context.record_key_lookup(append.call.caller);
            let result = result.map(|values| append.reads.index_values = Some(values));
            let result = result.map_err(|error| self.convert_lookup_error(group_id, &append.call.request, error));
            let result = result.or_else(|error| append.reads.defer_lookup_error(&append.call.request, error));
            self.resume_append(group_id, append, result);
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
        match self.context.calls.disk_reads.remove(&read_id) {
            Some((_, DiskRead::Records { call, reply })) => self.context.finish_read(call, reply, result),
            Some((group_id, DiskRead::Append(mut append))) => {
                append.reads.logged_records = Some(result.unwrap_or_default().iterate_records().collect());
                self.resume_append(group_id, append, Ok(()));
            }
            _ => {}
        }
    }
}
