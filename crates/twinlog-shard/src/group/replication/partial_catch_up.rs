//! Catch-up in steps, for a peer whose snapshot fails while a holding cursor waits for the second copy.
//!
//! No trim passes that cursor, so the snapshot would never shrink. The peer gets a part of the log as entries instead. A new
//! fence makes that part count as two copies (R7), the cursor advances, and retention trims the part on both replicas.
//! The repair cursors follow the group that is furthest behind (X20), so only that group takes a step for them.

use std::time::Duration;

use twinlog_consensus::{CommitMode, LogIndex, MonotonicTime, Replica, ReplicaId};
use twinlog_state_machine::Cursor;

use crate::context::ShardContext;
use crate::group::Group;

/// The most bytes that the peer gets ahead of the cursor and of retention. It keeps them if the cursor's consumer has stopped.
const MAX_STEP_BYTES: u64 = 64 << 20;
/// Snapshots are offered again if the cursor and the trims have not followed a step within this time.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// One part of the log that is sent as entries.
#[derive(Clone, Copy)]
pub(super) struct Step {
    /// The last index that the peer had before.
    base_index: LogIndex,
    /// What the peer lacked before the first step since the state sync.
    first_backlog_bytes: u64,
    /// The last index of that backlog.
    first_backlog_end: LogIndex,
    /// Set once the step is sent.
    deadline: Option<MonotonicTime>,
}

/// A holding cursor at `offset` that advances once the record at `awaited_offset` has two copies.
#[derive(Clone, Copy)]
struct WaitingCursor {
    offset: u64,
    awaited_offset: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StepState {
    /// The follower catches up in the usual way.
    Inactive,
    Sending,
    /// The step is sent, and the cursor or the trims are still before its end.
    Waiting,
}

fn can_borrow_space(context: &ShardContext, follower: ReplicaId) -> bool {
    context.peers.get_report(follower.node_id).is_some_and(|report| !report.extension.is_free_space_nearly_used)
}

impl Group {
    /// Starts, continues or ends the step of `follower`, whose next entry has `next_index`.
    pub(super) fn advance_step(
        &mut self,
        context: &ShardContext,
        follower: ReplicaId,
        next_index: LogIndex,
    ) -> StepState {
        if !self.has_failed_state_sync(follower) {
            return StepState::Inactive;
        }
        let (log, now, sent_index) = (context.get_log(self.id), context.now.monotonic, next_index.get_previous());
        let sent_offset = log.get_end_offset_at(sent_index.min(log.get_applied_index()));
        let cursor = self.find_waiting_cursor(context).filter(|cursor| cursor.awaited_offset >= sent_offset);
        let cursor_offset = cursor.map(|cursor| cursor.offset);
        let is_trimmed = cursor_offset.is_some_and(|offset| offset <= log.get_state().get_start_offset());
        let is_trim_due =
            |offset| self.find_due_deletion(context).is_some_and(|deletion| deletion.before_offset >= offset);
        let can_continue = is_trimmed || cursor_offset.is_some_and(is_trim_due);
        let Some(state_sync) = self.streams.find_last_state_sync(follower) else { return StepState::Inactive };
        let backlog_bytes = log.get_bytes_after(sent_index);
        let has_ended = state_sync.step.is_some_and(|step| {
            step.deadline.is_some_and(|deadline| now >= deadline && !can_continue)
                || (is_trimmed && backlog_bytes < step.first_backlog_bytes / 4 * 3)
                // A load of one step for each commit of the cursor keeps the backlog from shrinking.
                || (can_continue && sent_index >= step.first_backlog_end)
        });
        if has_ended || next_index < log.get_first_sendable_index() {
            if state_sync.step.is_some() {
                // The next state sync may fit, and its offer tells the peer of the trims.
                self.streams.last_state_syncs.retain(|state_sync| state_sync.follower != follower);
            }
            return StepState::Inactive;
        }
        if can_continue && state_sync.step.is_none_or(|step| step.base_index < sent_index) {
            let (first_backlog_bytes, first_backlog_end) =
                state_sync.step.map_or((backlog_bytes, log.get_last_index()), |step| {
                    (step.first_backlog_bytes, step.first_backlog_end)
                });
            state_sync.step =
                Some(Step { base_index: sent_index, first_backlog_bytes, first_backlog_end, deadline: None });
        }
        let Some(step) = &mut state_sync.step else { return StepState::Inactive };
        let sent_bytes = log.get_bytes_after(step.base_index).saturating_sub(backlog_bytes);
        let has_space =
            log.get_state().get_cursors().find_repair_offset().is_none() || can_borrow_space(context, follower);
        if has_space && sent_bytes <= MAX_STEP_BYTES.min(step.first_backlog_bytes / 4) {
            return StepState::Sending;
        }
        step.deadline.get_or_insert(now + STEP_TIMEOUT);
        StepState::Waiting
    }

    /// Fences again once `follower` has stored all entries before `next_index`, if a holding cursor waits for those.
    pub(super) fn renew_fence_for_cursor(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        next_index: LogIndex,
    ) {
        let replicated_index = self.replica.get_replicated_index();
        if (self.has_failed_state_sync(follower) || self.limits_repair_cursors_from_memory(context, follower))
            && self.replica.get_two_copy_index() < replicated_index
            && replicated_index.get_next() >= next_index
            && self.find_waiting_cursor(context).is_some()
            // The leader commits nothing until the witness has answered.
            && context.witness.get_registers().is_store_answering(context.now.monotonic, context.config.fence_timeout)
        {
            self.step_replica(context, Replica::renew_fence);
        }
    }

    /// Returns whether `follower` is the peer of a solo leader, and its last state sync has failed.
    fn has_failed_state_sync(&self, follower: ReplicaId) -> bool {
        self.streams.has_failed_state_sync(follower)
            && self.replica.get_peer() == Some(follower)
            && matches!(self.replica.get_commit_mode(), Some(CommitMode::Fencing | CommitMode::Solo))
    }

    /// Returns whether the repair cursors wait for a record that the full peer `follower` lacks, although no state sync has
    /// failed. None is offered for a backlog in the memtable, so one round of entries is then a step.
    fn limits_repair_cursors_from_memory(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        self.find_repair_offset().is_some()
            && self.replica.get_peer() == Some(follower)
            && self.replica.get_commit_mode() == Some(CommitMode::Solo)
            && !self.streams.has_failed_state_sync(follower)
            && self.get_two_copy_offset(context) < context.get_log(self.id).get_state().get_next_offset()
            && self.is_limiting_repair_cursors(context)
    }

    /// Returns whether a step of the repair cursor goes to `follower` although that is full. Records that the cursors of its
    /// other groups hold can have taken all of its space.
    pub(super) fn sends_step_to_full_follower(
        &mut self,
        context: &ShardContext,
        follower: ReplicaId,
        next_index: LogIndex,
    ) -> bool {
        let log = context.get_log(self.id);
        if self.limits_repair_cursors_from_memory(context, follower) && next_index > log.get_checkpoint_index() {
            let sent_offset = log.get_end_offset_at(next_index.get_previous().min(log.get_applied_index()));
            return sent_offset <= self.get_two_copy_offset(context) && can_borrow_space(context, follower);
        }
        let cursor = log.get_state().get_cursors().find_lowest_holding_cursor();
        cursor.is_some_and(|(name, _)| name == Cursor::REPAIR_NAME)
            && self.advance_step(context, follower, next_index) == StepState::Sending
    }

    /// Returns the lowest holding cursor, if it waits for the second copy of this group's next record.
    fn find_waiting_cursor(&self, context: &ShardContext) -> Option<WaitingCursor> {
        let state = context.get_log(self.id).get_state();
        let (name, offset) = state.get_cursors().find_lowest_holding_cursor()?;
        if name == Cursor::REPAIR_NAME {
            let awaited_offset = self.get_two_copy_offset(context);
            return self.is_limiting_repair_cursors(context).then_some(WaitingCursor { offset, awaited_offset });
        }
        // Inside a segment, `two_copy_offset` is only a lower bound. A backup reads by index, and so passes it.
        let is_waiting = offset >= self.get_two_copy_offset(context) && offset < state.get_next_offset();
        is_waiting.then_some(WaitingCursor { offset, awaited_offset: offset })
    }
}
