//! Loads the state of a batch of groups into the CPU's cache before the batch is handled.
//!
//! Each pass follows only pointers that the pass before it has loaded, so its cache misses overlap.

use smallvec::SmallVec;
use twinlog_consensus::{GroupId, MessageBody, prefetch_value};
use twinlog_proto::v1::{self as api, call::Request};
use twinlog_state_machine::{IndexKey, ProducerId};
use twinlog_storage::GroupLog;

use super::{Group, GroupTable};
use crate::context::ShardContext;
use crate::peers::frame::Item;

/// The most groups of one batch. Their state fits into the L2 cache many times.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 32;
/// The most keys of one append that are prefetched.
const MAX_PREFETCHED_KEY_COUNT: usize = 4;

pub(crate) type PrefetchBatch<T> = SmallVec<[T; PREFETCH_BATCH_SIZE]>;

impl GroupTable {
    /// Prefetches for the appends among `calls` that name their group, as those of the client library do.
    pub(crate) fn prefetch_for_calls<'a>(&self, context: &ShardContext, calls: impl Iterator<Item = &'a api::Call>) {
        let appends = calls.filter_map(|call| match &call.request {
            Some(Request::Append(append)) => {
                let log_id = context.metadata.find_log(&append.log).ok()?.log_id;
                Some((GroupId(log_id.checked_add(append.group?)?), append))
            }
            _ => None,
        });
        let batch = self.prefetch_groups(context, appends);
        for (group, _, append) in &batch {
            prefetch_value(&append.idempotency_key[..]);
            group.tail.as_ref().inspect(|tail| tail.state.prefetch_producers());
            prefetch_value(&append.records[..]);
            prefetch_value(append.producer_id.as_str());
        }
        for record in batch.iter().flat_map(|(_, _, append)| append.records.iter().take(MAX_PREFETCHED_KEY_COUNT)) {
            prefetch_value(&record.key[..]);
            prefetch_value(&record.value[..]);
        }
        let mut producers = PrefetchBatch::new();
        for (group, _, append) in batch.iter().filter(|(_, _, append)| !append.producer_id.is_empty()) {
            let producer_id = ProducerId::from_name(&append.producer_id);
            producers.extend(group.tail.as_ref().and_then(|tail| tail.state.get_producer(producer_id)));
        }
        producers.iter().for_each(|producer| producer.prefetch_results());
        context.storage.prefetch_lookups(batch.iter().flat_map(|&(_, log, append)| {
            let idempotency_key = Some(&append.idempotency_key[..]).filter(|key| !key.is_empty());
            let changes = append.records.iter().filter(|record| record.add.is_some());
            let keys =
                append.conditions.iter().filter_map(api::Condition::get_key).chain(changes.map(|record| &record.key));
            let keys = keys.take(MAX_PREFETCHED_KEY_COUNT).map(|key| IndexKey::Record(key));
            keys.chain(idempotency_key.map(IndexKey::Idempotency)).map(move |key| (log, key))
        }));
    }

    /// Prefetches for the `items` of a peer, which usually append or commit entries.
    pub(crate) fn prefetch_for_items(&self, context: &ShardContext, items: &[Item]) {
        let batch = self.prefetch_groups(
            context,
            items.iter().filter_map(|item| match item {
                Item::Consensus { group_id, message } => Some((*group_id, &message.body)),
                _ => None,
            }),
        );
        context.storage.prefetch_commits(batch.iter().filter_map(|&(group, log, body)| match body {
            MessageBody::Append(append) => Some((log, append.commit_index)),
            MessageBody::Acknowledge(reply) => Some((log, reply.durable_index.min(group.replica.get_durable_index()))),
            _ => None,
        }));
    }

    /// Prefetches for a flush of `group_ids`. It commits only in a leader that does not wait for its peer.
    pub(crate) fn prefetch_for_flush(&self, context: &ShardContext, group_ids: impl Iterator<Item = GroupId>) {
        let groups: PrefetchBatch<_> = group_ids.filter_map(|group_id| self.get(group_id)).collect();
        groups.iter().for_each(|group| prefetch_value(*group));
        groups.iter().for_each(|group| group.replica.prefetch_buffers());
        let commits = groups.iter().filter_map(|group| Some((group.id, group.replica.predict_commit_after_flush()?)));
        let batch = self.prefetch_groups(context, commits);
        context.storage.prefetch_commits(batch.iter().map(|&(_, log, commit_index)| (log, commit_index)));
    }

    #[inline]
    fn prefetch_groups<'a, T>(
        &'a self,
        context: &'a ShardContext,
        items: impl Iterator<Item = (GroupId, T)>,
    ) -> PrefetchBatch<(&'a Group, &'a GroupLog, T)> {
        let batch: PrefetchBatch<_> = items
            .filter_map(|(group_id, item)| Some((self.get(group_id)?, context.storage.get_log(group_id)?, item)))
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

    /// Advances the ready groups of a long iteration before its later inputs evict them from the CPU's cache. Otherwise
    /// a backlog would raise the cost of a write. Reconciliation waits for the iteration's failure detection.
    pub(crate) fn advance_cached_groups(&mut self, context: &mut ShardContext) {
        if context.ready_groups.len() < PREFETCH_BATCH_SIZE / 2 {
            return;
        }
        while let Some(&group_id) = context.ready_groups.front()
            && let Some(group) = self.get_mut(group_id).filter(|group| group.reconcile.is_converged)
        {
            context.ready_groups.pop_front();
            group.process_changes(context);
        }
    }
}
