//! Serves the pages of scans, once the leader has proven that it is current (R8).

use twinlog_proto::v1 as api;
use twinlog_storage::{ScanPosition, ScanQuery};

use super::read::create_read_limits;
use crate::calls::{Call, DiskRead, convert_storage_error};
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
            ScanQuery {
                scope: request.scope(),
                key_prefix: request.prefix,
                allows_lost_keys: request.allow_lost_keys,
                position,
                limits,
            },
        ) {
            Ok(read_id) => {
                context.calls.add_disk_read(read_id, self.id, DiskRead::Scan { caller, header });
            }
            Err(error) => context.refuse_call(caller, convert_storage_error(error).with_header(header)),
        }
    }
}
