//! Loads the state of a batch of groups into the CPU's cache before the batch is handled.
//!
//! Each pass follows only pointers that the pass before it has loaded, so its cache misses overlap.

use twinlog_consensus::{GroupId, prefetch_value};
use twinlog_proto::v1 as api;
use twinlog_proto::v1::call::Request;
use twinlog_state_machine::{Delivery, IndexKey, ProducerId};
use twinlog_storage::{CommitPrefetchStep, GroupLog};

use super::Shard;
use crate::channels::message::{AttemptTag, DeliveryReply};
use crate::group::Group;

/// The most groups of one batch. Their state fits into the L2 cache many times.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 32;
/// The most keys of one append that are prefetched.
const MAX_PREFETCHED_KEY_COUNT: usize = 4;

type GroupBatch<'a, T> = smallvec::SmallVec<[(&'a Group, &'a GroupLog, T); PREFETCH_BATCH_SIZE]>;

impl Shard {
    /// Prefetches for the appends among `calls` that name their group, as those of the client library do.
    pub(crate) fn prefetch_for_calls(&self, calls: &[api::Call]) {
        let appends = calls.iter().filter_map(|call| match &call.request {
            Some(Request::Append(append)) => Some((GroupId(append.group?), append)),
            _ => None,
        });
        let batch = self.prefetch_groups(appends);
        for (group, _, append) in &batch {
            prefetch_value(&append.idempotency_key[..]);
            group.leader_state.as_ref().inspect(|leader| leader.state.prefetch_producers());
            prefetch_value(&append.records[..]);
            prefetch_value(append.producer_id.as_str());
            append.transfer.as_deref().inspect(|transfer| prefetch_value(*transfer));
        }
        for (group, _, append) in &batch {
            for record in append.records.iter().take(MAX_PREFETCHED_KEY_COUNT) {
                prefetch_value(&record.key[..]);
                prefetch_value(&record.value[..]);
            }
            if let Some(leader) = group.leader_state.as_ref().filter(|_| append.transfer.is_some()) {
                leader.state.get_ledger().prefetch_outbox_end();
            }
            if let Some(leader) = group.leader_state.as_ref().filter(|_| !append.producer_id.is_empty()) {
                leader.state.prefetch_results(ProducerId::from_name(&append.producer_id));
            }
        }
        self.context.storage.prefetch_lookups(batch.iter().flat_map(|&(_, log, append)| {
            let idempotency_key = Some(&append.idempotency_key[..]).filter(|key| !key.is_empty());
            let changes = append.records.iter().filter(|record| record.add.is_some());
            let keys =
                append.conditions.iter().filter_map(api::Condition::get_key).chain(changes.map(|record| &record.key));
            let transfer_keys = append.transfer.iter().flat_map(|transfer| {
                let local_credits = transfer
                    .credits
                    .iter()
                    .filter(|credit| credit.resolve_group(&self.context.metadata) == append.group);
                transfer.get_payer().map(|payer| &payer.key).into_iter().chain(local_credits.map(|credit| &credit.key))
            });
            let keys = keys.chain(transfer_keys).take(MAX_PREFETCHED_KEY_COUNT).map(|key| IndexKey::Record(key));
            keys.chain(idempotency_key.map(IndexKey::Idempotency)).map(move |key| (log, key))
        }));
    }

    /// Prefetches for the acknowledgements among `replies`.
    pub(crate) fn prefetch_for_delivery_replies(&self, replies: &[(AttemptTag, DeliveryReply)]) {
        let groups = replies.iter().filter_map(|(tag, _)| self.groups.get(tag.source_group));
        groups.clone().for_each(Group::prefetch_ledger);
        groups.flat_map(|group| &group.leader_state).for_each(|leader| leader.state.get_ledger().prefetch_outbox_end());
    }

    /// Prefetches for the credits of `deliveries`.
    pub(crate) fn prefetch_for_deliveries(&self, deliveries: &[(AttemptTag, Delivery)]) {
        let batch = self.prefetch_groups(deliveries.iter().map(|(tag, delivery)| (tag.destination_group, delivery)));
        self.context.storage.prefetch_lookups(batch.iter().flat_map(|&(_, log, delivery)| {
            delivery.iterate_keys().take(MAX_PREFETCHED_KEY_COUNT).map(move |key| (log, IndexKey::Record(key)))
        }));
    }

    /// Prefetches for a peer's messages about `group_ids`, which usually append or commit entries.
    pub(crate) fn prefetch_for_messages(&self, group_ids: impl Iterator<Item = GroupId>) {
        let batch = self.prefetch_groups(group_ids.map(|group_id| (group_id, ())));
        for step in [CommitPrefetchStep::Tables, CommitPrefetchStep::Command, CommitPrefetchStep::Results] {
            batch.iter().for_each(|(_, log, ())| log.prefetch_for_commit(step));
        }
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
            group.prefetch_ledger();
            log.prefetch_for_append();
        }
        batch
    }
}
