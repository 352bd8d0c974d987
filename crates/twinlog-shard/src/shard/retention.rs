//! Holds deletions until the witness has confirmed their retention policy (R14).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_proto::v1 as api;

use super::Shard;
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::retention::Deletion;
use crate::group::table::GroupTable;
use crate::interface::{MetadataPollStatus, Output};

/// Spreads the deletions that one poll confirms over several ticks.
const MAX_DELETIONS_PER_TICK: usize = 64;
/// A node warns this often while a deletion waits for the store.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

struct QueuedDeletion {
    group_id: GroupId,
    deletion: Deletion,
    due_at: MonotonicTime,
    policy: api::RetentionPolicy,
}

/// Holds each deletion until a poll that has started after it was due finds its policy in the store. So no deletion uses
/// a limit that was raised earlier, however long the node was stopped, paused or isolated. A disk that fills
/// meanwhile refuses appends.
#[derive(Default)]
pub(crate) struct DeletionQueue {
    /// In the order of `due_at`, and at most one for each group.
    deletions: VecDeque<QueuedDeletion>,
    group_ids: BTreeSet<GroupId>,
    next_poll_at: MonotonicTime,
    next_warning_at: MonotonicTime,
}

impl DeletionQueue {
    pub fn add_deletion(&mut self, context: &ShardContext, group: &Group, deletion: Deletion) {
        if self.group_ids.insert(group.id) {
            let (due_at, policy) = (context.now.monotonic, context.metadata.get_group_retention(group.id.0));
            self.deletions.push_back(QueuedDeletion { group_id: group.id, deletion, due_at, policy });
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
                "retention waits until the witness store confirms its limits"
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
