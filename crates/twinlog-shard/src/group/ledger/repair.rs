//! Marks a group after a forced recovery, and logs the marks of its repair (X11).

mod safe_time;
mod trim_limit;

use twinlog_consensus::LogIndex;
use twinlog_proto::v1::{self as api, RecoveryMark};
use twinlog_state_machine::create_recovery_mark;

use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Notes what a new generation may have lost. Only its first leader can tell, before its first commit: until then the
    /// applied entries are those that the earlier generation had committed.
    pub(super) fn prepare_recovery_mark(&self, context: &mut ShardContext) {
        let (generation, log) = (self.replica.get_generation().0, context.get_log(self.id));
        let applied_epoch = self.replica.get_log().get_epoch(log.get_applied_index());
        let run = self.replica.get_log().get_runs().iter().rfind(|run| Some(run.epoch) == applied_epoch);
        let applied_generation = run.map_or(1, |run| run.start.generation.0);
        if applied_generation >= generation {
            return;
        }
        let previous = log.get_state().get_recovery_mark().filter(|mark| mark.generation == applied_generation);
        // A generation in between can have lost any entry of this log.
        let has_skipped_generation =
            (applied_generation + 1..generation).contains(&context.metadata.get_generation(self.id.0));
        let is_bounded = run.is_some() && !has_skipped_generation && (applied_generation == 1 || previous.is_some());
        let loss_logical_time = if is_bounded { log.get_state().get_logical_time() } else { 0 };
        let mut mark = create_recovery_mark(previous, generation, loss_logical_time);
        let first_run = self.replica.get_log().get_runs().iter().find(|run| run.start.generation.0 == generation);
        mark.first_lost_index = first_run.map_or(0, |run| run.first_index.0);
        context.channels.add_unlogged_mark(self.id, mark);
    }

    #[cold]
    pub(in crate::group) fn log_recovery_mark(&mut self, context: &mut ShardContext) {
        if context.channels.find_unlogged_mark(self.id).is_some()
            && !self.is_locked_for_restore()
            && let Some(mark) = self.find_recovery_mark(context)
        {
            let command = context.encoder.encode_recovery_mark(&mark);
            if self.append_command_unchecked(context, command).is_some() {
                context.channels.remove_unlogged_mark(self.id);
            }
        }
    }

    /// Returns the mark of a leader's generation, which in the first one only a restore logs.
    pub(super) fn find_recovery_mark(&self, context: &ShardContext) -> Option<RecoveryMark> {
        let generation = self.replica.get_generation().0;
        let logged_mark = self.leader_state.as_ref()?.state.get_recovery_mark();
        let mut marks = logged_mark.into_iter().chain(context.channels.find_unlogged_mark(self.id));
        let mark = marks.find(|mark| mark.generation == generation);
        mark.or_else(|| (generation > 1).then(|| create_recovery_mark(None, generation, 0)))
    }

    /// Logs that all channels of a recovered group agree, and returns the last index.
    pub(in crate::group) fn log_channel_check(
        &mut self,
        context: &mut ShardContext,
        logical_time: u64,
    ) -> Option<LogIndex> {
        let mark = self.find_recovery_mark(context)?;
        let checked_logical_time = mark.checked_logical_time.max(logical_time);
        let command =
            context.encoder.encode_recovery_mark(&RecoveryMark { checked: true, checked_logical_time, ..mark });
        self.append_untimed_command(context, command)
    }

    /// Returns whether this replica leads with metadata that lacks a forced recovery of which its log knows. It then cannot
    /// recognize a late message of an ended generation.
    #[inline]
    pub fn has_outdated_generations(&self, context: &ShardContext) -> bool {
        let state = self.leader_state.as_ref().map(|leader| &leader.state);
        state.is_some_and(|state| context.channels.get_generation_sum() < state.get_min_generation_sum())
    }

    /// Logs a generation fence, which the metadata must meet already. Returns `None` if the replica accepts no command.
    pub(in crate::group) fn log_generation_fence(
        &mut self,
        context: &mut ShardContext,
        min_generation_sum: u64,
    ) -> Option<Result<api::ReconcileReply, api::Error>> {
        if let Err(error) = context.channels.check_generation_sum(min_generation_sum) {
            return Some(Err(error));
        }
        let command = context.encoder.encode_generation_fence(min_generation_sum);
        self.append_untimed_command(context, command)?;
        Some(Ok(self.create_reconcile_reply(context)))
    }
}
