//! Serves the pages of a key's history, once the leader has proven that it is current (R8).
//!
//! The first page looks up the key's latest record, and storage follows the chain of records from there.

use twinlog_proto::limits::{DEFAULT_HISTORY_RECORDS, MAX_REPLY_BYTES};
use twinlog_proto::v1::{self as api, ErrorCode, call_reply::Result as Reply};
use twinlog_state_machine::{KeyHistory, LatestRecord};
use twinlog_storage::{KeyDetail, Lookup, ReadId, StorageError};

use super::errors::convert_storage_error;
use crate::calls::{Call, DiskRead};
use crate::context::ShardContext;
use crate::group::{Group, GroupTable};

/// How far a page has come.
pub(crate) enum HistoryProgress {
    Start,
    LatestRecordRead(Vec<Option<LatestRecord>>),
    Complete(KeyHistory),
}

impl Group {
    pub(super) fn serve_history(&self, context: &mut ShardContext, call: Call<api::HistoryRequest>) {
        match self.check_generation(context, call.request.cursor.map(|cursor| cursor.generation)) {
            Ok(()) => self.continue_history(context, call, self.create_header(context), Ok(HistoryProgress::Start)),
            Err(error) => context.refuse_call(call.caller, error),
        }
    }

    fn continue_history(
        &self,
        context: &mut ShardContext,
        call: Call<api::HistoryRequest>,
        header: api::ReplyHeader,
        progress: Result<HistoryProgress, StorageError>,
    ) {
        match progress.and_then(|progress| self.read_history(context, &call.request, progress)) {
            Ok(Lookup::Ready(history)) => context.send_reply(call.caller, Reply::History(history.into_reply(header))),
            Ok(Lookup::Pending(read_id)) => {
                context.calls.disk_reads.insert(read_id, (self.id, DiskRead::History { call, header }));
            }
            Err(error) => context.refuse_call(call.caller, convert_storage_error(error).with_header(header)),
        }
    }

    fn read_history(
        &self,
        context: &mut ShardContext,
        request: &api::HistoryRequest,
        progress: HistoryProgress,
    ) -> Result<Lookup<KeyHistory>, StorageError> {
        let detail = KeyDetail::Value { max_bytes: MAX_REPLY_BYTES };
        let latest_records = match progress {
            HistoryProgress::Start if request.cursor.is_some() => Vec::new(),
            HistoryProgress::Start => match context.storage.read_keys(self.id, &[&request.key], detail)? {
                Lookup::Ready(records) => records,
                Lookup::Pending(read_id) => return Ok(Lookup::Pending(read_id)),
            },
            HistoryProgress::LatestRecordRead(records) => records,
            HistoryProgress::Complete(history) => return Ok(Lookup::Ready(history)),
        };
        let max_records = if request.max_records == 0 { DEFAULT_HISTORY_RECORDS } else { request.max_records as usize };
        let mut history = KeyHistory::new(request.key.clone(), request.cursor.map(|cursor| cursor.offset), max_records);
        latest_records.into_iter().flatten().for_each(|record| history.add_record(record));
        context.storage.read_history(self.id, history)
    }
}

impl GroupTable {
    /// Continues the page that has waited for the disk read `read_id`.
    pub(crate) fn resume_history(
        &mut self,
        context: &mut ShardContext,
        read_id: ReadId,
        progress: Result<HistoryProgress, StorageError>,
    ) {
        let Some((group_id, DiskRead::History { call, header })) = context.calls.disk_reads.remove(&read_id) else {
            return;
        };
        let Some(group) = self.get(group_id) else {
            return context.refuse_call(call.caller, context.create_no_replica_error(group_id));
        };
        if group.replica.get_generation().0 != header.generation {
            let error = group.create_leader_error(context, ErrorCode::Unavailable, "has just recovered");
            return context.refuse_call(call.caller, error);
        }
        group.continue_history(context, call, header, progress);
    }
}
