//! Everything that deletes by age or size: trims, and the expiry of idempotency keys and producers (R14).
//!
//! Each deletion is a log entry, so both replicas drop the same data. [`Group::log_trim`] is the only source of trims.

use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex};
use twinlog_proto::limits::MAX_CALL_TIMEOUT_MS;
use twinlog_proto::v1 as api;
use twinlog_state_machine::ProducerId;
use twinlog_storage::{ErasureStatus, FormatVersion, RetentionLimits, compute_checksum};

use super::{Group, GroupTable};
use crate::context::ShardContext;

const TRIMS_PER_MAX_AGE: u64 = 3;
const MAX_TRIM_PERIOD_MS: u64 = 60_000;
/// With less, a group that has only a limit by age is not reported for its live keys.
const MIN_REPORTED_LIVE_KEY_BYTES: u64 = 1 << 20;

impl GroupTable {
    /// Starts the erasure that an operator requests, or reports its progress.
    pub(crate) fn erase_trimmed_records(
        &mut self,
        context: &mut ShardContext,
        request: api::EraseTrimmedRequest,
    ) -> api::EraseTrimmedReply {
        let (storage, group_id) = (&mut context.storage, GroupId(request.group));
        if request.delete_quarantined {
            storage.delete_quarantined_replicas(group_id);
        }
        let status = match self.get(group_id) {
            Some(group) if group.replica.get_generation().0 != request.generation => {
                ErasureStatus::Blocked("the replica has another generation")
            }
            _ => storage.request_erasure(group_id, request.start_offset..request.end_offset),
        };
        api::EraseTrimmedReply {
            complete: status == ErasureStatus::Complete,
            blocked_reason: if let ErasureStatus::Blocked(reason) = status { reason.to_owned() } else { String::new() },
            has_quarantined_replica: status == ErasureStatus::Quarantined,
        }
    }

    /// Sets `retention_offset` in each of `replicas` to what `policy` would trim.
    pub(crate) fn preview_retention(
        &self,
        context: &ShardContext,
        policy: api::RetentionPolicy,
        replicas: &mut [api::ReplicaStatus],
    ) {
        for replica in replicas {
            let group = self.get(GroupId(replica.group));
            replica.retention_offset = group.map(|group| group.estimate_retention_offset(context, policy));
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

    /// Logs the trim and the expiries that are due.
    pub(crate) fn apply_retention(&mut self, context: &mut ShardContext) {
        self.trim_expired_segments(context);
        self.expire_idempotency_keys(context);
        self.expire_idle_producers(context);
        self.forget_expired_producers(context);
    }

    /// Returns the size of the live keys below the trim point if they defeat the group's retention, and otherwise 0: if
    /// they add a quarter to the limit by size, or if they are a third of the records that the limit by age has trimmed.
    pub(crate) fn get_excess_live_key_bytes(&self, context: &ShardContext) -> u64 {
        let (policy, log) = (context.metadata.get_retention(self.id.0), context.get_log(self.id));
        let (record_count, byte_count) = log.measure_compacted_records();
        let exceeds_size = policy.max_bytes > 0 && byte_count > policy.max_bytes / 4;
        let defeats_age = policy.max_age_ms > 0
            && byte_count >= MIN_REPORTED_LIVE_KEY_BYTES
            && record_count > log.get_state().get_start_offset() / 3;
        if exceeds_size || defeats_age { byte_count } else { 0 }
    }

    fn trim_expired_segments(&mut self, context: &mut ShardContext) {
        let policy = context.metadata.get_retention(self.id.0);
        let (mut limits, expired_index) = self.convert_policy(context, policy);
        // Future timestamps from a wrong clock advance by only 1 ms per time mark, and would never reach the next period.
        let now_ms = context.clock.estimate_unix_ms(context.now);
        if let Some(timestamp_ms) = limits.min_timestamp_ms.filter(|timestamp_ms| *timestamp_ms < now_ms) {
            limits.min_timestamp_ms = Some(self.round_to_trim_period(timestamp_ms, policy));
        }
        let log = context.get_log(self.id);
        let marked_offset = expired_index.map(|index| log.get_end_offset_at(index.min(log.get_checkpoint_index())));
        let Some(before_offset) = log.get_retention_offset(limits).max(marked_offset) else { return };
        let size_offset = log.get_retention_offset(RetentionLimits { min_timestamp_ms: None, ..limits });
        let cause = if size_offset == Some(before_offset) { "retention by size" } else { "retention by age" };
        let hold = self.tail.as_ref().and_then(|tail| tail.state.get_cursors().find_lowest_hold());
        let held_offset = hold.map_or(u64::MAX, |(_, offset)| offset);
        self.log_trim(context, before_offset.min(held_offset), cause);
    }

    /// Rounds `timestamp_ms` down, so that a group is trimmed once per period, and the groups at different times.
    ///
    /// The compaction after a trim reads most of a small group's key index, however few records it drops.
    fn round_to_trim_period(&self, timestamp_ms: u64, policy: api::RetentionPolicy) -> u64 {
        let period_ms = (policy.max_age_ms / TRIMS_PER_MAX_AGE).clamp(1, MAX_TRIM_PERIOD_MS);
        let phase_ms = u64::from(compute_checksum(&self.id.0.to_le_bytes()));
        timestamp_ms.saturating_sub((timestamp_ms + phase_ms) % period_ms)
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
        let window = context.metadata.get_retention(self.id.0).get_idempotency_window();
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
            self.log_producer_expiry(context, &producer_ids);
        }
    }

    /// Logs the expiry of `producer_ids`.
    pub(crate) fn log_producer_expiry(&mut self, context: &mut ShardContext, producer_ids: &[ProducerId]) {
        let timestamp_ms = (context.get_format_version() >= FormatVersion::V3).then(|| {
            let timestamp_ms = self.prepare_timestamp_ms(context);
            timestamp_ms.max(self.tail.as_ref().map_or(0, |tail| tail.state.get_last_timestamp_ms()))
        });
        let command = context.calls.encoder.encode_producer_expiry(producer_ids, timestamp_ms);
        self.append_command(context, command);
    }

    /// Forgets the producers that expired so long ago that none of their requests may be repeated any more.
    fn forget_expired_producers(&mut self, context: &mut ShardContext) {
        let window = context.metadata.get_retention(self.id.0).get_idempotency_window();
        let max_call_timeout = Duration::from_millis(MAX_CALL_TIMEOUT_MS.into());
        let age_limit =
            self.get_age_limit(context, window.max(context.config.producer_idle_timeout).max(max_call_timeout));
        if self.tail.as_ref().is_some_and(|tail| tail.state.can_forget_producers(age_limit)) {
            let command = context.calls.encoder.encode_expiry_removal();
            self.append_command(context, command);
        }
    }
}
