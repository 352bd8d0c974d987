//! Serves the pages of scans, once the leader has proven that it is current (R8).

use twinlog_proto::v1::{self as api, call_reply::Result as Reply};
use twinlog_storage::{ReadId, ScanPage, ScanPosition, ScanQuery, StorageError};

use super::errors::convert_storage_error;
use super::read::create_read_limits;
use super::{Call, DiskRead};
use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    pub(super) fn serve_scan(&self, context: &mut ShardContext, Call { caller, request }: Call<api::ScanRequest>) {
        if let Err(error) = self.check_generation(context, request.cursor.map(|cursor| cursor.generation)) {
            context.refuse_call(caller, error);
            return;
        }
        let position = request.cursor.map(|cursor| ScanPosition {
            next_offset: cursor.next_offset,
            end_offset: cursor.end_offset,
            is_catching_up: cursor.catching_up,
        });
        let limits = create_read_limits(request.max_records, request.max_bytes);
        let header = self.create_header(context);
        match context.storage.scan_keys(
            self.id,
            ScanQuery { key_prefix: request.prefix, allows_lost_keys: request.allow_lost_keys, position, limits },
        ) {
            Ok(read_id) => {
                context.calls.disk_reads.insert(read_id, (self.id, DiskRead::Scan { caller, header }));
            }
            Err(error) => context.refuse_call(caller, convert_storage_error(error).with_header(header)),
        }
    }
}

impl Shard {
    pub(crate) fn handle_keys_scanned(&mut self, read_id: ReadId, result: Result<ScanPage, StorageError>) {
        let context = &mut self.context;
        let Some((group_id, DiskRead::Scan { caller, header })) = context.calls.disk_reads.remove(&read_id) else {
            return;
        };
        let reply = match self.groups.get(group_id) {
            None => Err(context.create_no_replica_error(group_id)),
            // The page is of the current state, whose offsets a forced recovery may have reused.
            Some(group) if group.replica.get_generation().0 != header.generation => {
                Err(group.create_leader_error(context, api::ErrorCode::Unavailable, "has just recovered"))
            }
            Some(group) => result
                .map(|page| create_reply(header, page, group.get_two_copy_offset(context)))
                .map_err(|error| convert_storage_error(error).with_header(header)),
        };
        context.send_reply(caller, reply.map(Box::new).map_or_else(Reply::Error, Reply::Scan));
    }
}

fn create_reply(header: api::ReplyHeader, page: ScanPage, two_copy_offset: u64) -> api::ScanReply {
    let next_cursor = page.next_position.map(|position| api::ScanCursor {
        generation: header.generation,
        next_offset: position.next_offset,
        end_offset: position.end_offset,
        catching_up: position.is_catching_up,
    });
    api::ScanReply {
        header: Some(header),
        records: page.records.into_iter().map(api::Record::from).collect(),
        next_cursor,
        end_offset: page.end_offset,
        two_copy_offset: two_copy_offset.min(page.end_offset),
        start_offset: page.start_offset,
    }
}
