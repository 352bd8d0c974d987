//! Serves the pages of scans, once the leader has proven that it is current (R8), and logs the losses that they omit.

use std::ops::Range;

use twinlog_proto::v1 as api;
use twinlog_storage::{ScanPosition, ScanQuery};

use super::read::create_read_limits;
use crate::calls::{Call, DiskRead, convert_storage_error};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::lost_ranges::are_replicas_exhausted;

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
                selects_only_balances: request.only_balances,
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

    /// Lets scans omit the keys that are lost at `offsets`. Returns `None` if the replica accepts no command.
    pub(super) fn log_loss_acceptance(
        &mut self,
        context: &mut ShardContext,
        offsets: Range<u64>,
    ) -> Option<Result<api::ReconcileReply, api::Error>> {
        if !self.get_leader_state().is_loss_accepted(&offsets) {
            if let Err(message) = self.check_final_loss(context, &offsets) {
                return Some(Err(api::Error::not_applied(api::ErrorCode::ConditionFailed, message)));
            }
            let command = context.encoder.encode_loss_acceptance(&offsets, true);
            self.append_untimed_command(context, command)?;
        }
        Some(Ok(self.create_reconcile_reply(context)))
    }

    /// Fails unless `offsets` are exactly those of a final loss. A wider range would hide a later loss from scans.
    fn check_final_loss(&self, context: &ShardContext, offsets: &Range<u64>) -> Result<(), String> {
        let (group_id, storage) = (self.id, &context.storage);
        if !storage.list_lost_offsets(group_id).contains(offsets)
            && !storage.list_lost_key_offsets(group_id).contains(offsets)
        {
            return Err(format!("group {group_id} has no lost range with exactly the offsets {offsets:?}"));
        }
        if storage.has_unknown_lost_keys(group_id, offsets) {
            return Err(format!(
                "the key index of the offsets {offsets:?} of group {group_id} is lost too, so scans would omit every earlier \
                 key; move the leader to the other replica, or scan with allow_lost_keys"
            ));
        }
        if !are_replicas_exhausted(context, group_id, &self.replica) {
            return Err(format!("another replica of group {group_id} may still restore the offsets {offsets:?}"));
        }
        Ok(())
    }
}
