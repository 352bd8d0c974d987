//! Everything that deletes by age or size: trims, and the expiry of idempotency keys and producers (R14).
//!
//! Each deletion is a log entry, so both replicas drop the same data. [`Group::log_trim`] is the only source of trims.

use std::time::Duration;

use twinlog_consensus::{CommitMode, LogIndex};
use twinlog_proto::v1 as api;
use twinlog_storage::RetentionLimits;

use super::Group;
use crate::context::ShardContext;

/// What the retention policy lets a group delete at one time.
#[derive(Clone, Copy)]
pub(crate) struct Deletion {
    pub before_offset: u64,
    pub cause: &'static str,
    /// The idempotency keys of trimmed entries expire up to this timestamp.
    pub key_expiry_ms: u64,
}

impl Group {
    /// Logs a trim of the offsets below `before_offset`, and returns its index. Returns `None` if the replica does not
    /// lead, or if its log has such a trim.
    pub(crate) fn log_trim(
        &mut self,
        context: &mut ShardContext,
        before_offset: u64,
        cause: &'static str,
    ) -> Option<LogIndex> {
        if before_offset <= self.leader_state.as_ref()?.state.get_start_offset() {
            return None;
        }
        let command = context.encoder.encode_trim(before_offset);
        let index = self.append_untimed_command(context, command)?;
        self.record_trim_event(context, cause, before_offset);
        Some(index)
    }

    /// Logs a trim that this replica has acted on without having it in its log. A forced recovery has lost that entry.
    pub(crate) fn log_lost_trim(&mut self, context: &mut ShardContext) {
        let compacted_offset = context.get_log(self.id).get_compacted_offset();
        self.log_trim(context, compacted_offset, "a trim before a forced recovery");
    }

    /// Returns what the cached policy deletes now, unless that is nothing or the replica cannot commit.
    pub(crate) fn find_due_deletion(&self, context: &ShardContext) -> Option<Deletion> {
        let can_commit = matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo));
        let state = &self.leader_state.as_ref().filter(|_| can_commit)?.state;
        let policy = context.metadata.get_group_retention(self.id.0);
        let (limits, expired_index) = self.convert_policy(context, policy);
        let log = context.get_log(self.id);
        let marked_offset = expired_index.map(|index| log.get_end_offset_at(index.min(log.get_checkpoint_index())));
        let due_offset = log.get_retention_offset(limits).max(marked_offset).unwrap_or(0);
        let holding_cursor = state.get_cursors().find_lowest_holding_cursor();
        let before_offset = holding_cursor.map_or(due_offset, |(_, offset)| offset.min(due_offset));
        let key_expiry_ms = self.get_age_limit(context, policy.get_idempotency_window()).timestamp_ms;
        if before_offset <= state.get_start_offset() {
            log.find_idempotency_expiry_index(state.get_trim_point(), key_expiry_ms)?;
        }
        let size_offset = log.get_retention_offset(RetentionLimits { min_timestamp_ms: None, ..limits });
        let cause = if size_offset == Some(due_offset) { "retention by size" } else { "retention by age" };
        Some(Deletion { before_offset, cause, key_expiry_ms })
    }

    /// Logs the trim of `deletion`, and the expiry of the idempotency keys whose entries are trimmed and old enough.
    pub(crate) fn log_deletion(&mut self, context: &mut ShardContext, deletion: Deletion) {
        self.log_trim(context, deletion.before_offset, deletion.cause);
        let Some(leader) = &self.leader_state else { return };
        let log = context.get_log(self.id);
        if let Some(before_index) =
            log.find_idempotency_expiry_index(leader.state.get_trim_point(), deletion.key_expiry_ms)
        {
            // Release 0.5 logs no seal here, so one could be any earlier call's. Two equal ones show a restore that it is the time.
            self.append_seal(context);
            let command = context.encoder.encode_idempotency_key_expiry(before_index);
            self.append_untimed_command(context, command);
        }
    }

    /// Returns the limits of `policy` now, and the index up to which time marks prove its age without any timestamp.
    fn convert_policy(
        &self,
        context: &ShardContext,
        policy: api::RetentionPolicy,
    ) -> (RetentionLimits, Option<LogIndex>) {
        let max_age = (policy.max_age_ms > 0).then(|| Duration::from_millis(policy.max_age_ms));
        let age_limit = max_age.map(|max_age| self.get_age_limit(context, max_age));
        let limits = RetentionLimits {
            min_timestamp_ms: age_limit.map(|limit| limit.timestamp_ms),
            max_bytes: (policy.max_bytes > 0).then_some(policy.max_bytes),
        };
        (limits, age_limit.map(|limit| limit.index))
    }

    /// Counts the records that are certainly too old, and also those whose timestamps only suggest it.
    pub fn estimate_retention_offset(&self, context: &ShardContext, policy: api::RetentionPolicy) -> u64 {
        let (mut limits, expired_index) = self.convert_policy(context, policy);
        let max_age = Duration::from_millis(policy.max_age_ms);
        limits.min_timestamp_ms = (!max_age.is_zero()).then(|| self.estimate_age_limit_ms(context, max_age));
        let log = context.get_log(self.id);
        log.estimate_retention_offset(limits).max(expired_index.map_or(0, |index| log.get_end_offset_at(index)))
    }

    /// Forgets the idle producers whose requests were timed, and expires the others.
    pub(crate) fn expire_idle_producers(&mut self, context: &mut ShardContext) {
        let Some(leader) = &self.leader_state else { return };
        let age_limit = self.get_age_limit(context, context.config.producer_idle_timeout);
        let unix_ms = context.clock.estimate_unix_ms(context.now);
        let (mut forgotten_ids, mut expired_ids) = (Vec::new(), Vec::new());
        for (producer_id, producer) in
            leader.state.get_producers().filter(|(_, producer)| producer.is_older_than(age_limit))
        {
            // A bound in the future would reject new producers whose clocks are right.
            let can_forget = producer.get_max_attempt_ms().is_some_and(|attempt_ms| attempt_ms < unix_ms);
            if can_forget { &mut forgotten_ids } else { &mut expired_ids }.push(producer_id);
        }
        if !expired_ids.is_empty() {
            let command = context.encoder.encode_producer_expiry(&leader.state.list_expiry_ids(&expired_ids));
            self.append_untimed_command(context, command);
        }
        if !forgotten_ids.is_empty() {
            let command = context.encoder.encode_forgotten_producers(&forgotten_ids);
            self.append_untimed_command(context, command);
        }
    }
}
