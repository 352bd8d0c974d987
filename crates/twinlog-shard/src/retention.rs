//! Everything that deletes by age or size: trims, and the expiry of idempotency keys and producers (R14).
//!
//! Each deletion is a log entry, so both replicas drop the same data. [`Group::log_trim`] is the only source of trims.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use twinlog_consensus::{CommitMode, GroupId, LogIndex, MonotonicTime};
use twinlog_proto::v1 as api;
use twinlog_state_machine::ProducerId;
use twinlog_storage::RetentionLimits;

use crate::context::ShardContext;
use crate::group::Group;
use crate::group_table::GroupTable;
use crate::{MetadataPollStatus, Output, Shard};

/// Spreads the deletions that one poll confirms over several ticks.
const MAX_DELETIONS_PER_TICK: usize = 64;
/// A node warns this often while a deletion waits for the store.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// What the retention policy lets a group delete at one time.
#[derive(Clone, Copy)]
pub(crate) struct Deletion {
    before_offset: u64,
    cause: &'static str,
    /// The idempotency keys of trimmed entries expire up to this timestamp.
    key_expiry_ms: u64,
}

struct QueuedDeletion {
    group_id: GroupId,
    deletion: Deletion,
    due_at: MonotonicTime,
    policy: api::RetentionPolicy,
}

/// Holds each deletion until a poll that has started after it was due finds its policy in the store. So no deletion uses
/// a limit that was raised earlier, however long the node was stopped, paused or isolated.
#[derive(Default)]
pub(crate) struct DeletionQueue {
    /// In the order of `due_at`, and at most one for each group.
    deletions: VecDeque<QueuedDeletion>,
    group_ids: BTreeSet<GroupId>,
    next_poll_at: MonotonicTime,
    next_warning_at: MonotonicTime,
}

impl DeletionQueue {
    pub fn add_deletion(&mut self, context: &ShardContext, group_id: GroupId, deletion: Deletion) {
        if self.group_ids.insert(group_id) {
            let (due_at, policy) = (context.now.monotonic, context.metadata.retention.unwrap_or_default());
            self.deletions.push_back(QueuedDeletion { group_id, deletion, due_at, policy });
        }
    }

    /// Logs the deletions that `poll_status` confirms, and requests a poll for the others.
    pub fn log_confirmed_deletions(
        &mut self,
        context: &mut ShardContext,
        groups: &mut GroupTable,
        poll_status: &MetadataPollStatus,
    ) {
        let (polled_at, stored_policy) = poll_status.stored_policy.unwrap_or_default();
        for _ in 0..MAX_DELETIONS_PER_TICK {
            let Some(queued) = self.deletions.pop_front_if(|queued| queued.due_at < polled_at) else { break };
            self.group_ids.remove(&queued.group_id);
            // The role, the log and the cached policy may have changed meanwhile.
            if queued.policy == stored_policy
                && let Some(group) = groups.get_mut(queued.group_id)
                && let Some(current) = group.find_due_deletion(context)
            {
                let before_offset = current.before_offset.min(queued.deletion.before_offset);
                let key_expiry_ms = current.key_expiry_ms.min(queued.deletion.key_expiry_ms);
                group.log_deletion(context, Deletion { before_offset, key_expiry_ms, ..queued.deletion });
            }
        }
        let now = context.now.monotonic;
        let Some(oldest) = self.deletions.front().filter(|queued| queued.due_at >= polled_at) else { return };
        if now >= self.next_poll_at {
            self.next_poll_at = now + context.config.maintenance_interval;
            context.outputs.push(Output::RefreshMetadata);
        }
        if now >= self.next_warning_at.max(oldest.due_at + WARNING_INTERVAL) {
            self.next_warning_at = now + WARNING_INTERVAL;
            tracing::warn!(
                group_count = self.deletions.len(),
                "retention deletes nothing until the witness store confirms its limits; `twinlog trim` frees space meanwhile"
            );
        }
    }
}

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

    /// Returns what the cached policy deletes now, unless that is nothing or the replica cannot commit.
    pub(crate) fn find_due_deletion(&self, context: &ShardContext) -> Option<Deletion> {
        let can_commit = matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo));
        let state = &self.tail.as_ref().filter(|_| can_commit)?.state;
        let policy = context.metadata.retention.unwrap_or_default();
        let (limits, expired_index) = self.convert_policy(context, policy);
        let log = context.get_log(self.id);
        let marked_offset = expired_index.map(|index| log.get_end_offset_at(index.min(log.get_checkpoint_index())));
        let before_offset = log.get_retention_offset(limits).max(marked_offset).unwrap_or(0);
        let key_expiry_ms = self.get_age_limit(context, policy.get_idempotency_window()).timestamp_ms;
        if before_offset <= state.get_start_offset() {
            log.find_idempotency_expiry_index(state.get_trim_point(), key_expiry_ms)?;
        }
        let size_offset = log.get_retention_offset(RetentionLimits { min_timestamp_ms: None, ..limits });
        let cause = if size_offset == Some(before_offset) { "retention by size" } else { "retention by age" };
        Some(Deletion { before_offset, cause, key_expiry_ms })
    }

    /// Logs the trim of `deletion`, and the expiry of the idempotency keys whose entries are trimmed and old enough.
    pub(crate) fn log_deletion(&mut self, context: &mut ShardContext, deletion: Deletion) {
        self.log_trim(context, deletion.before_offset, deletion.cause);
        let Some(tail) = &self.tail else { return };
        let log = context.get_log(self.id);
        if let Some(before_index) =
            log.find_idempotency_expiry_index(tail.state.get_trim_point(), deletion.key_expiry_ms)
        {
            let command = context.calls.encoder.encode_idempotency_key_expiry(before_index);
            self.append_command(context, command);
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
    fn estimate_retention_offset(&self, context: &ShardContext, policy: api::RetentionPolicy) -> u64 {
        let (mut limits, expired_index) = self.convert_policy(context, policy);
        let suggested_ms = context.clock.estimate_unix_ms(context.now).saturating_sub(policy.max_age_ms);
        limits.min_timestamp_ms = limits.min_timestamp_ms.map(|timestamp_ms| timestamp_ms.max(suggested_ms));
        let log = context.get_log(self.id);
        log.estimate_retention_offset(limits).max(expired_index.map_or(0, |index| log.get_end_offset_at(index)))
    }

    pub(crate) fn expire_idle_producers(&mut self, context: &mut ShardContext) {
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
