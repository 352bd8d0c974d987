//! Keeps trims away from the records that a repair of the channels may need (X20).

use twinlog_consensus::GroupId;
use twinlog_state_machine::{Acknowledgement, Cursor};
use twinlog_storage::{Lookup, ReadId};

use crate::channels::{CursorRelease, CursorSearch, Leadership, SweepScope};
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Keeps the records from `offset` on until a later sweep of `scope` has ended. Returns `None` if the replica accepts no command.
    pub(in crate::group) fn hold_trims_for_repair(
        &mut self,
        context: &mut ShardContext,
        offset: u64,
        scope: SweepScope,
    ) -> Option<()> {
        let (now, held_offset) = (context.now.monotonic, self.find_repair_offset());
        let start_offset = self.leader_state.as_ref()?.state.get_start_offset();
        if held_offset.is_none_or(|held| offset < held) {
            // A peer that lacks the space for a snapshot needs every entry after its log, to catch up in steps.
            let has_peer_log = self.is_solo() && !self.is_rebuilding();
            let offset =
                if has_peer_log { offset.min(self.get_two_copy_offset(context).max(start_offset)) } else { offset };
            let cursor = Cursor { offset, generation: self.get_generation(context).0, is_holding: true };
            self.log_repair_cursor(context, Some(cursor))?;
        }
        let cursors = context.channels.get_repair_cursors_mut();
        if held_offset.is_none() {
            cursors.record_new_cursor(now, self.get_leadership());
        }
        cursors.record_use(now, self.get_leadership(), scope);
        Some(())
    }

    fn log_repair_cursor(&mut self, context: &mut ShardContext, cursor: Option<Cursor>) -> Option<()> {
        let command = context.encoder.encode_cursor_change(Cursor::REPAIR_NAME, cursor);
        self.append_untimed_command(context, command).map(drop)
    }

    /// Keeps the whole log of a leader with transfers, because a forced recovery may have lost any record of a channel.
    pub fn hold_trims_after_recovery(&mut self, context: &mut ShardContext) {
        if let Some(leader) = self.leader_state.as_ref().filter(|leader| leader.state.has_ledger()) {
            // No sweep from before the recovery may advance the cursor.
            context.channels.get_repair_cursors_mut().forget_cursor(self.id);
            self.hold_trims_for_repair(context, leader.state.get_start_offset(), SweepScope::AllGroups);
        }
    }

    /// Does the same once in a new leader, if the group may have had none at a forced recovery: no repair has logged a
    /// generation fence since, and no sweep of this node has ended.
    pub(in crate::group) fn hold_trims_after_election(&mut self, context: &mut ShardContext) {
        if self.ledger.as_ref().is_some_and(|ledger| ledger.may_have_missed_recovery())
            && self.can_serve_calls(context)
            && let (Some(ledger), Some(leader)) = (&mut self.ledger, &self.leader_state)
        {
            ledger.end_recovery_check();
            if leader.state.get_min_generation_sum() < context.channels.get_generation_sum()
                && !context.channels.get_repair_cursors().is_recovery_repaired()
            {
                self.hold_trims_after_recovery(context);
            }
        }
    }

    /// Keeps the copies of the debits that the settlement of an `acknowledgement` logs if that relies on a tail. On a full disk,
    /// the acknowledgement of a trimmed debit counts as one of a single copy, so that the outbox keeps it.
    pub fn hold_acknowledged_debits(
        &mut self,
        context: &mut ShardContext,
        destination_group: GroupId,
        acknowledgement: &mut Acknowledgement,
    ) {
        let Some(state) = self.leader_state.as_ref().map(|leader| &leader.state) else { return };
        let (ledger, sequence) = (state.get_ledger(), acknowledgement.first_sequence);
        if ledger.find_credit(sequence).is_some() && acknowledgement.relies_on_tail {
            let offsets = state.get_start_offset()..state.get_next_offset();
            acknowledgement.has_two_copies &= (offsets.start <= sequence
                || !context.storage.get_pressure().is_disk_full)
                && self.can_serve_calls(context)
                && self.hold_trims_for_repair(context, offsets.end, SweepScope::Group(destination_group)).is_some();
        }
    }

    /// Deletes or advances the cursor of a leader as far as the last sweep allows, and requests the next sweep.
    /// Returns whether it has deleted the cursor.
    pub fn release_trim_limit(&mut self, context: &mut ShardContext) -> bool {
        let Some(held_offset) = self.find_repair_offset() else {
            context.channels.get_repair_cursors_mut().forget_cursor(self.id);
            return false;
        };
        let offsets = held_offset..context.get_log(self.id).get_state().get_next_offset();
        let (now, can_log) = (context.now.monotonic, self.can_serve_calls(context));
        match context.channels.get_repair_cursors_mut().poll_release(now, self.get_leadership(), offsets, can_log) {
            Some(CursorRelease::Delete) => return self.log_repair_cursor(context, None).is_some(),
            Some(CursorRelease::Advance(search)) => self.continue_cursor_search(context, search),
            None => {}
        }
        // No event tells a quiet group that its step is due.
        if self.is_solo() && self.is_limiting_repair_cursors(context) {
            self.mark_ready(context);
        }
        let own_safe_time = self.find_safe_time(context);
        let cursors = context.channels.get_repair_cursors_mut();
        // A trim beyond the peer's log would end a catch-up in steps.
        if own_safe_time != Some(u64::MAX) {
            cursors.include_group(self.id);
        }
        if own_safe_time.is_some() {
            cursors.request_sweep(now, context.metadata.groups.len());
        }
        false
    }

    pub(in crate::group) fn find_repair_offset(&self) -> Option<u64> {
        self.leader_state.as_ref()?.state.get_cursors().find_repair_offset()
    }

    fn get_leadership(&self) -> Leadership {
        (self.id, self.replica.get_epoch().term)
    }

    /// Reads records until one is pending, or else moves the cursor to the start of the remaining offsets.
    fn continue_cursor_search(&mut self, context: &mut ShardContext, mut search: CursorSearch) {
        while !search.offsets.is_empty() {
            match self.read_logical_time(context, search.get_next_offset()) {
                Some(Lookup::Pending(read_id)) => {
                    let cursors = context.channels.get_repair_cursors_mut();
                    return cursors.suspend_search(context.now.monotonic, self.get_leadership(), read_id, search);
                }
                Some(Lookup::Ready(logical_time)) => search.narrow_offsets(Some(logical_time)),
                None => search.narrow_offsets(None),
            }
        }
        let offset = search.offsets.start;
        if self.find_repair_offset().is_some_and(|held_offset| held_offset < offset) && self.can_serve_calls(context) {
            let cursor = Cursor { offset, generation: self.get_generation(context).0, is_holding: true };
            self.log_repair_cursor(context, Some(cursor));
        }
    }

    pub(super) fn resume_cursor_search(
        &mut self,
        context: &mut ShardContext,
        read_id: ReadId,
        logical_time: Option<u64>,
    ) {
        if let Some(mut search) = context.channels.get_repair_cursors_mut().take_search(self.get_leadership(), read_id)
        {
            search.narrow_offsets(logical_time);
            self.continue_cursor_search(context, search);
        }
    }

    /// Returns whether the last sweep has found no group that is further behind than this one is now.
    pub(in crate::group) fn is_limiting_repair_cursors(&self, context: &ShardContext) -> bool {
        let lowest_time = context.channels.get_repair_cursors().find_safe_time();
        lowest_time
            .is_some_and(|lowest_time| self.find_safe_time(context).is_some_and(|own_time| own_time <= lowest_time))
    }
}
