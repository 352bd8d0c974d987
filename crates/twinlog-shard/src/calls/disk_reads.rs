//! Resumes or refuses the calls that wait for a disk read.

use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{LatestRecord, Record};
use twinlog_storage::{StorageError, Ticket};

use super::errors::convert_storage_error;
use super::{Call, Caller, append};
use crate::Shard;

/// The result of a key lookup in storage.
pub(crate) type KeyLookupResult = Result<Vec<Option<LatestRecord>>, StorageError>;

/// A call that waits for a disk read.
pub(super) enum DiskRead {
    Append(append::WaitingAppend),
    Get { call: Call<api::GetRequest>, header: api::ReplyHeader },
    Records { caller: Caller, reply: api::ReadReply },
}

impl DiskRead {
    fn get_caller(&self) -> Caller {
        match self {
            Self::Append(append) => append.call.caller,
            Self::Get { call, .. } => call.caller,
            Self::Records { caller, .. } => *caller,
        }
    }
}

impl Shard {
    /// Refuses the calls that wait for a disk read and meet `is_selected`. The late results are ignored.
    pub(crate) fn refuse_disk_reads(&mut self, is_selected: impl Fn(GroupId, MonotonicTime) -> bool) {
        let reads = &mut self.host.calls.disk_reads;
        let selected = reads.extract_if(.., |_, (group_id, read)| is_selected(*group_id, read.get_caller().deadline));
        for (_, (group_id, read)) in selected.collect::<Vec<_>>() {
            let message =
                format!("node {} could not read group {group_id} from its disk in time", self.host.get_node_id());
            let error = api::Error::not_applied(ErrorCode::Unavailable, message);
            match read {
                DiskRead::Append(append) => self.resume_append(group_id, append, Err(error)),
                read => self.host.refuse_call(read.get_caller(), error),
            }
        }
    }

    pub(crate) fn handle_keys_read(&mut self, ticket: Ticket, result: KeyLookupResult) {
        match self.host.calls.disk_reads.remove(&ticket) {
            Some((group_id, DiskRead::Append(append))) => {
                self.resume_append(
                    group_id,
                    append,
                    result.map(append::ReadResult::Keys).map_err(convert_storage_error),
                );
            }
            Some((group_id, DiskRead::Get { call, header })) => match self.groups.get(group_id) {
                // The result is of the current state, whose offsets a forced recovery may have reused.
                Some(group) if group.replica.get_generation().0 != header.generation => {
                    let error = group.create_leader_error(&self.host, ErrorCode::Unavailable, "has just recovered");
                    self.host.refuse_call(call.caller, error);
                }
                _ => self.host.finish_get(group_id, call, header, result),
            },
            Some((_, DiskRead::Records { .. })) | None => {}
        }
    }

    pub(crate) fn handle_producer_expiry_read(&mut self, ticket: Ticket, result: Result<bool, StorageError>) {
        if let Some((group_id, DiskRead::Append(append))) = self.host.calls.disk_reads.remove(&ticket) {
            self.resume_append(
                group_id,
                append,
                result.map(append::ReadResult::IsProducerExpired).map_err(convert_storage_error),
            );
        }
    }

    pub(crate) fn handle_records_read(&mut self, ticket: Ticket, result: Result<Vec<Record>, StorageError>) {
        if let Some((_, DiskRead::Records { caller, reply })) = self.host.calls.disk_reads.remove(&ticket) {
            self.host.finish_read(caller, reply, result);
        }
    }
}
