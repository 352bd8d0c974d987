//! Serves the pages of a key's history, once the leader has proven that it is current (R8).

use std::ops::Range;

use twinlog_proto::limits::DEFAULT_HISTORY_CHANGES;
use twinlog_proto::v1::{self as api, call_reply::Result as Reply};
use twinlog_state_machine::KeyHistory;
use twinlog_storage::{HistoryQuery, Lookup, StorageError};

use crate::calls::{Call, Caller, DiskRead, convert_storage_error};
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    pub(super) fn serve_history(&self, context: &mut ShardContext, call: Call<api::HistoryRequest>) {
        let Call { caller, request: api::HistoryRequest { key, from_time, to_time, cursor, max_changes, .. } } = call;
        if let Err(error) = self.check_generation(context, cursor.map(|cursor| cursor.generation)) {
            return context.refuse_call(caller, error);
        }
        let timestamps_ms = from_time..if to_time == 0 { u64::MAX } else { to_time };
        let query = HistoryQuery {
            key,
            timestamps_ms: timestamps_ms.clone(),
            offsets: cursor.map(|cursor| cursor.start_offset..cursor.end_offset),
            max_change_count: if max_changes == 0 { DEFAULT_HISTORY_CHANGES } else { max_changes as usize },
        };
        let header = self.create_header(context);
        match context.storage.read_history(self.id, query) {
            Ok(Lookup::Pending(read_id)) => {
                context.calls.add_disk_read(read_id, self.id, DiskRead::History { caller, header, timestamps_ms });
            }
            Ok(Lookup::Ready(history)) => Self::finish_history(context, caller, header, timestamps_ms, Ok(history)),
            Err(error) => Self::finish_history(context, caller, header, timestamps_ms, Err(error)),
        }
    }

    pub fn finish_history(
        context: &mut ShardContext,
        caller: Caller,
        header: api::ReplyHeader,
        timestamps_ms: Range<u64>,
        result: Result<KeyHistory, StorageError>,
    ) {
        match result {
            Ok(history) => {
                let mut reply = history.into_reply(header);
                // The offsets of the times include the lost records next to them, which a repair may have restored since.
                reply
                    .changes
                    .retain(|change| change.record.iter().all(|record| timestamps_ms.contains(&record.timestamp)));
                context.send_reply(caller, Reply::History(reply.into()));
            }
            Err(error) => context.refuse_call(caller, convert_storage_error(error).with_header(header)),
        }
    }
}
