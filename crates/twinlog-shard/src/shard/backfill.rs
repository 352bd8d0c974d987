//! Lets the groups of the backfill queue send their parts (T6).

use twinlog_consensus::{Entry, GroupId};
use twinlog_storage::StorageError;

use super::Shard;

impl Shard {
    pub(super) fn advance_backfill(&mut self) {
        let context = &mut self.context;
        if let Some((group_id, base_index)) = context.catch_up.get_backfills().get_sent_part()
            && let Some(group) = self.groups.get_mut(group_id)
            && group.replica.get_holder_progress().is_none_or(|progress| progress.base_index != base_index)
        {
            context.catch_up.get_backfills().complete_part();
            // The tail may protect entries from now on, without a commit.
            group.request_reconcile(context);
        }
        let Some(group_id) = context.catch_up.get_backfills().poll_group(context.now.monotonic) else { return };
        match self.groups.get_mut(group_id) {
            Some(group) => group.start_backfill_part(context),
            None => context.catch_up.get_backfills().remove_current_group(),
        }
    }

    pub(super) fn handle_backfill_read(&mut self, group_id: GroupId, result: Result<Vec<Entry>, StorageError>) {
        if let Some(group) = self.groups.get_mut(group_id) {
            group.send_backfill_part(&mut self.context, result);
        }
    }
}
