//! The periodic work of one group.

use twinlog_consensus::CommitMode;

use super::Group;
use crate::context::ShardContext;

impl Group {
    pub fn run_maintenance(
        &mut self,
        context: &mut ShardContext,
        apply_retention: impl FnOnce(&mut Self, &mut ShardContext),
    ) {
        self.replica.compact_log(context.get_log(self.id).get_first_index().get_previous());
        self.calls.release_unused_memory();
        self.check_invariants(context);
        self.observe_time(context);
        self.sample_end_offset(context);
        if matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo)) {
            self.log_due_time_mark(context);
            apply_retention(self, context);
            self.withdraw_obsolete_acceptance(context);
            self.expire_idle_producers(context);
            let limits = self.get_producer_limits(context);
            self.expire_excess_producers(context, &limits, None);
        }
    }
}
