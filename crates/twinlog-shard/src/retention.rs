//! Everything that deletes by age or size: trims, and the expiry of idempotency keys and producers (R14).
//!
//! Each deletion is a log entry, so both replicas drop the same data. [`Group::log_trim`] is the only source of trims.

use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex};
use twinlog_proto::v1 as api;
use twinlog_state_machine::ProducerId;
use twinlog_storage::RetentionLimits;

use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;

impl Shard {
    /// Sets `retention_offset` in each of `replicas` to what `policy` would trim.
    pub(crate) fn preview_retention(&self, policy: api::RetentionPolicy, replicas: &mut [api::ReplicaStatus]) {
        for replica in replicas {
            let group = self.groups.get(GroupId(replica.group));
            replica.retention_offset = group.map(|group| group.estimate_retention_offset(&self.context, policy));
        }
    }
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
        if before_offset <= self.tail.as_ref()?.state.get_start_offset() {
            return None;
        }
        let command = context.calls.encoder.encode_trim(before_offset);
        let index = self.append_command(context, command)?;
        self.record_trim_event(context, cause, before_offset);
        Some(index)
    }

    /// Logs a trim that this replica has acted on without having it in its log. A forced recovery has lost that entry.
    pub(crate) fn log_lost_trim(&mut self, context: &mut ShardContext) {
        let compacted_offset = context.get_log(self.id).get_compacted_offset();
        self.log_trim(context, compacted_offset, "a trim before a forced recovery");
    }

    /// Logs the trim and the expiries that are due. Outdated metadata deletes nothing, because the operator may have
    /// raised its limits.
    pub(crate) fn apply_retention(&mut self, context: &mut ShardContext, is_metadata_outdated: bool) {
        if !is_metadata_outdated {
            self.trim_expired_segments(context);
            self.expire_idempotency_keys(context);
        }
        self.expire_idle_producers(context);
    }

    fn trim_expired_segments(&mut self, context: &mut ShardContext) {
        let (limits, expired_index) = self.convert_policy(context, context.metadata.retention.unwrap_or_default());
        let log = context.get_log(self.id);
        let marked_offset = expired_index.map(|index| log.get_end_offset_at(index.min(log.get_checkpoint_index())));
        let Some(before_offset) = log.get_retention_offset(limits).max(marked_offset) else { return };
        let size_offset = log.get_retention_offset(RetentionLimits { min_timestamp_ms: None, ..limits });
        let cause = if size_offset == Some(before_offset) { "retention by size" } else { "retention by age" };
        self.log_trim(context, before_offset, cause);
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
    fn estimate_retention_offset(&self, context: &ShardContext, policy: api::RetentionPolicy) -> u64 {
        let (mut limits, expired_index) = self.convert_policy(context, policy);
        let suggested_ms = context.clock.estimate_unix_ms(context.now).saturating_sub(policy.max_age_ms);
        limits.min_timestamp_ms = limits.min_timestamp_ms.map(|timestamp_ms| timestamp_ms.max(suggested_ms));
        let log = context.get_log(self.id);
        log.estimate_retention_offset(limits).max(expired_index.map_or(0, |index| log.get_end_offset_at(index)))
    }

    /// Expires the idempotency keys whose entries are trimmed and older than the window.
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
            let command = context.calls.encoder.encode_producer_expiry(&tail.state.list_expiry_ids(&producer_ids));
            self.append_command(context, command);
        }
    }
}
