//! Loads the state of a batch of groups into the CPU's cache before the batch is handled.
//!
//! Each pass follows only pointers that the pass before it has loaded, so its cache misses overlap.

use twinlog_consensus::{GroupId, prefetch_value};
use twinlog_proto::v1::{self as api, call::Request};
use twinlog_state_machine::ProducerId;
use twinlog_storage::{CommitPrefetchStep, GroupLog};

use crate::Shard;
use crate::group::Group;

/// The most groups of one batch. Their state fits into the L2 cache many times.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 32;

type GroupBatch<'a, T> = smallvec::SmallVec<[(&'a Group, &'a GroupLog, T); PREFETCH_BATCH_SIZE]>;

impl Shard {
    /// Prefetches for the appends among `calls` that name their group, as those of the client library do.
    pub(crate) fn prefetch_for_calls(&self, calls: &[api::Call]) {
        let appends = calls.iter().filter_map(|call| match &call.request {
            Some(Request::Append(append)) => Some((GroupId(append.group?), append)),
            _ => None,
        });
        let batch = self.prefetch_groups(appends);
        for (group, log, append) in &batch {
            if !append.idempotency_key.is_empty() || !append.conditions.is_empty() {
                log.prefetch_for_lookup();
                prefetch_value(&append.idempotency_key[..]);
            }
            group.tail.as_ref().inspect(|tail| tail.state.prefetch_producers());
            prefetch_value(&append.records[..]);
            prefetch_value(append.producer_id.as_str());
        }
        for (group, _, append) in &batch {
            append.records.first().inspect(|record| prefetch_value(&record.value[..]));
            group.tail.as_ref().inspect(|tail| tail.state.prefetch_results(ProducerId::from_name(&append.producer_id)));
        }
    }

    /// Prefetches for a peer's messages about `group_ids`, which usually append or commit entries.
    pub(crate) fn prefetch_for_messages(&self, group_ids: impl Iterator<Item = GroupId>) {
        let batch = self.prefetch_groups(group_ids.map(|group_id| (group_id, ())));
        for step in [CommitPrefetchStep::Tables, CommitPrefetchStep::Command, CommitPrefetchStep::Results] {
            batch.iter().for_each(|(_, log, ())| log.prefetch_for_commit(step));
        }
    }

    /// Prefetches for steps of the replicas of `group_ids` that usually do not need their logs.
    pub(crate) fn prefetch_replicas(&self, group_ids: impl Iterator<Item = GroupId> + Clone) {
        let groups = group_ids.filter_map(|group_id| self.groups.get(group_id));
        groups.clone().for_each(prefetch_value);
        groups.for_each(|group| group.replica.prefetch_buffers());
    }

    fn prefetch_groups<T>(&self, items: impl Iterator<Item = (GroupId, T)>) -> GroupBatch<'_, T> {
        let batch: GroupBatch<T> = items
            .filter_map(|(group_id, item)| {
                Some((self.groups.get(group_id)?, self.context.storage.get_log(group_id)?, item))
            })
            .collect();
        for (group, log, _) in &batch {
            prefetch_value(*group);
            prefetch_value(*log);
        }
        for (group, log, _) in &batch {
            group.replica.prefetch_buffers();
            group.calls.prefetch_replies();
            log.prefetch_for_append();
        }
        batch
    }
}
