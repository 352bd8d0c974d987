//! Periodic work that no call waits for: retention, and the expiry of idempotency keys and producers.

use std::time::Duration;

use twinlog_consensus::{CommitMode, GroupId};
use twinlog_state_machine::ProducerId;
use twinlog_storage::RetentionLimits;

use crate::context::ShardContext;
use crate::group::Group;
use crate::{Output, Shard};

/// The progress of the periodic work.
#[derive(Default)]
pub(crate) struct MaintenanceState {
    /// Each tick visits a share of the groups, starting here.
    next_group_id: GroupId,
    /// Grows with each tick, and one visit costs `maintenance_interval`.
    visit_credit: Duration,
}

impl Shard {
    pub(crate) fn run_maintenance(&mut self) {
        let (context, state) = (&mut self.context, &mut self.maintenance);
        context.clock.compare_clocks(context.now);
        context
            .outputs
            .extend(context.clock.take_unsaved_time(context.now).map(|unix_ms| Output::SaveTime { unix_ms }));
        state.visit_credit += context.config.heartbeat_interval * self.groups.get_ids().len() as u32;
        while let Some(remaining_credit) = state.visit_credit.checked_sub(context.config.maintenance_interval) {
            state.visit_credit = remaining_credit;
            let group_ids = self.groups.get_ids();
            let Some(&group_id) = group_ids.range(state.next_group_id..).next().or(group_ids.first()) else { break };
            state.next_group_id = GroupId(group_id.0 + 1);
            if let Some(group) = self.groups.get_mut(group_id) {
                group.run_maintenance(context);
            }
        }
    }
}

impl Group {
    fn run_maintenance(&mut self, context: &mut ShardContext) {
        self.replica.compact_log(context.get_log(self.id).get_first_index().get_previous());
        self.calls.release_unused_memory();
        self.check_invariants(context);
        self.observe_time(context);
        if matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo)) {
            self.log_due_time_mark(context);
            self.apply_retention(context);
            self.expire_idempotency_keys(context);
            self.expire_idle_producers(context);
            let limits = self.get_producer_limits(context);
            self.expire_excess_producers(context, &limits, None);
        }
    }

    /// Logs a trim, so that both replicas drop the same records (R14).
    fn apply_retention(&mut self, context: &mut ShardContext) {
        let (Some(policy), Some(tail)) = (context.metadata.retention, &self.tail) else { return };
        let max_age = (policy.max_age_ms > 0).then(|| Duration::from_millis(policy.max_age_ms));
        let age_limit = max_age.map(|max_age| self.get_age_limit(context, max_age));
        let limits = RetentionLimits {
            min_timestamp_ms: age_limit.map(|limit| limit.timestamp_ms),
            max_bytes: (policy.max_bytes > 0).then_some(policy.max_bytes),
        };
        let log = context.get_log(self.id);
        let marked_offset = age_limit.map(|limit| log.get_end_offset_at(limit.index.min(log.get_checkpoint_index())));
        let offset = log.get_retention_offset(limits).max(marked_offset);
        if let Some(before_offset) = offset.filter(|offset| *offset > tail.state.get_start_offset()) {
            let size_limit = RetentionLimits { min_timestamp_ms: None, ..limits };
            let is_due_to_size = log.get_retention_offset(size_limit) == offset;
            let cause = if is_due_to_size { "retention by size" } else { "retention by age" };
            self.record_trim_event(context, cause, before_offset);
            let command = context.calls.encoder.encode_trim(before_offset);
            self.append_command(context, command);
        }
    }

    /// Forgets the idempotency keys whose entries are trimmed and older than the window.
    fn expire_idempotency_keys(&mut self, context: &mut ShardContext) {
        let Some(tail) = &self.tail else { return };
        let window = context.metadata.retention.unwrap_or_default().get_idempotency_window();
        let expiry_ms = self.get_age_limit(context, window).timestamp_ms;
        let log = context.get_log(self.id);
        if let Some(before_index) = log.find_idempotency_expiry_index(tail.state.get_trim_point(), expiry_ms) {
            let command = context.calls.encoder.encode_idempotency_key_expiry(before_index);
            self.append_command(context, command);
        }
    }

    fn expire_idle_producers(&mut self, context: &mut ShardContext) {
        let Some(tail) = &self.tail else { return };
        let age_limit = self.get_age_limit(context, context.config.producer_idle_timeout);
        let producer_ids: Vec<ProducerId> = tail
            .state
            .get_producers()
            .filter(|(_, producer)| producer.is_older_than(age_limit))
            .map(|(producer_id, _)| producer_id)
            .collect();
        if !producer_ids.is_empty() {
            let command = context.calls.encoder.encode_producer_expiry(&producer_ids);
            self.append_command(context, command);
        }
    }
}
