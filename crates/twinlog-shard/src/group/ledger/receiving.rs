//! Logs the credits that other groups deliver, and acknowledges them (X4, X5).

use std::collections::VecDeque;
use std::task::Poll;

use twinlog_consensus::{LogIndex, NodeId, ReadRound, ReadStatus, prefetch_front};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_state_machine::{Acknowledgement, CreditReceiver, Delivery};

use super::LedgerLeader;
use crate::calls::EntryLocation;
use crate::channels::message::{AttemptTag, DeliveryReply};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;

/// Deliveries are rejected while this many bytes of them wait for the disk.
const MAX_INBOX_BYTES: usize = 2 << 20;
/// Deliveries are rejected while this many wait for a commit.
const MAX_PENDING_ACKNOWLEDGEMENT_COUNT: usize = 8192;

/// The receiver of the reply to a delivery.
type ReplyAddress = (NodeId, AttemptTag);

/// The deliveries of the current loop iteration, and those behind a disk read.
#[derive(Default)]
pub(super) struct Inbox {
    deliveries: VecDeque<(ReplyAddress, Delivery)>,
    byte_count: usize,
    /// How many of the deliveries share the next entry.
    batch_length: usize,
}

impl Inbox {
    fn iterate_batch(&self) -> impl Iterator<Item = &Delivery> {
        self.deliveries.range(..self.batch_length).map(|(_, delivery)| delivery)
    }

    fn remove_deliveries(&mut self, count: usize) -> impl Iterator<Item = (ReplyAddress, Delivery)> {
        self.byte_count -= self.deliveries.range(..count).map(|(_, delivery)| delivery.get_byte_count()).sum::<usize>();
        self.deliveries.drain(..count)
    }

    /// Rejects the deliveries of the batch that meet `is_rejected`.
    fn reject_from_batch(
        &mut self,
        context: &mut ShardContext,
        is_rejected: impl Fn(&ShardContext, NodeId, &Delivery) -> bool,
    ) {
        for index in (0..self.batch_length).rev() {
            let ((sender, _), delivery) = &self.deliveries[index];
            if is_rejected(context, *sender, delivery)
                && let Some((address, delivery)) = self.deliveries.remove(index)
            {
                self.batch_length -= 1;
                self.byte_count -= delivery.get_byte_count();
                context.reject_delivery(address, Some(context.get_node_id()));
            }
        }
    }
}

/// Returns whether a forced recovery has ended `generation` of `source_group`. Its credits would change a channel after
/// the check of that (X11).
fn is_source_outdated(metadata: &ClusterMetadata, source_group: u32, generation: u64) -> bool {
    generation < metadata.get_generation(source_group)
}

pub(super) struct PendingAcknowledgement {
    address: ReplyAddress,
    source_generation: u64,
    /// The last entry that the decision saw.
    required_index: LogIndex,
    /// Set if the commit of that entry does not prove the acknowledgement.
    read_round: Option<ReadRound>,
    acknowledgement: Acknowledgement,
}

impl ShardContext {
    pub fn reject_delivery(&mut self, (node_id, tag): ReplyAddress, leader_hint: Option<NodeId>) {
        self.counters.rejected_deliveries += 1;
        self.channels.router.send_reply(node_id, tag, &DeliveryReply::Rejection { leader_hint });
    }
}

impl LedgerLeader {
    fn reject_deliveries(&mut self, context: &mut ShardContext, count: usize, leader_hint: Option<NodeId>) {
        self.inbox_lookup.cancel_lookup();
        self.inbox.remove_deliveries(count).for_each(|(address, _)| context.reject_delivery(address, leader_hint));
    }

    pub(super) fn reject_all_deliveries(&mut self, context: &mut ShardContext, leader_hint: Option<NodeId>) {
        self.reject_deliveries(context, self.inbox.deliveries.len(), leader_hint);
        self.acknowledgements.drain(..).for_each(|pending| context.reject_delivery(pending.address, leader_hint));
    }

    /// Returns whether an entry after `commit_index` may have a credit of a generation that `metadata` has ended.
    pub(super) fn has_outdated_uncommitted_credit(&self, metadata: &ClusterMetadata, commit_index: LogIndex) -> bool {
        self.acknowledgements.iter().any(|pending| {
            pending.required_index > commit_index
                && is_source_outdated(metadata, pending.address.1.source_group.0, pending.source_generation)
        })
    }

    /// Frees the capacity that a burst of deliveries has left.
    pub(super) fn release_unused_memory(&mut self) {
        self.inbox.deliveries.shrink_to(4);
        self.acknowledgements.shrink_to(4);
    }
}

impl Group {
    /// Starts to load the first delivery and the first acknowledgement. It follows [`Self::prefetch_ledger`].
    #[inline]
    pub fn prefetch_inbox(&self) {
        if let Some(ledger) = &self.ledger {
            prefetch_front(&ledger.inbox.deliveries);
            prefetch_front(&ledger.acknowledgements);
        }
    }

    /// Loads the channel of the first delivery. It follows [`Self::prefetch_inbox`].
    #[inline]
    pub fn prefetch_inbox_channel(&self) {
        if let (Some(ledger), Some(delivery)) = (&self.ledger, self.iterate_inbox().next()) {
            ledger.receiver.prefetch_channel(delivery);
        }
    }

    pub fn iterate_inbox(&self) -> impl Iterator<Item = &Delivery> {
        self.ledger.iter().flat_map(|ledger| &ledger.inbox.deliveries).map(|(_, delivery)| delivery)
    }

    /// Queues `delivery` for the end of the loop iteration, so that all deliveries of that iteration share one entry.
    pub fn accept_delivery(&mut self, context: &mut ShardContext, address: ReplyAddress, delivery: Delivery) {
        self.start_ledger(context);
        let has_capacity = |ledger: &&mut LedgerLeader| {
            ledger.inbox.byte_count < MAX_INBOX_BYTES
                && ledger.acknowledgements.len() < MAX_PENDING_ACKNOWLEDGEMENT_COUNT
        };
        let Some(ledger) = self.ledger.as_deref_mut().filter(has_capacity) else {
            return context.reject_delivery(address, self.find_leader_hint(context));
        };
        ledger.inbox.byte_count += delivery.get_byte_count();
        ledger.inbox.deliveries.push_back((address, delivery));
        self.mark_ready(context);
    }

    pub(super) fn find_leader_hint(&self, context: &ShardContext) -> Option<NodeId> {
        let leader = self.replica.get_leader().filter(|_| !self.replica.is_leader());
        leader.filter(|leader| !context.peers.is_suspected(*leader)).map(|leader| leader.node_id)
    }

    pub(super) fn apply_deliveries(&mut self, context: &mut ShardContext) {
        let is_ready = |ledger: &LedgerLeader| !ledger.inbox.deliveries.is_empty() && !ledger.inbox_lookup.is_waiting();
        while self.ledger.as_deref().is_some_and(is_ready) && self.apply_delivery_batch(context).is_ready() {}
    }

    /// Logs or rejects the first deliveries of the inbox, or starts a disk read for them.
    fn apply_delivery_batch(&mut self, context: &mut ShardContext) -> Poll<()> {
        let byte_count = self.ledger.as_ref().map_or(0, |ledger| ledger.inbox.byte_count as u64);
        let can_log = self.can_serve_calls(context)
            && !context.clock.is_time_unknown()
            && self.check_record_progress(context)
            && self.admit_write(context, WriteClass::Delivery { byte_count }).is_ok();
        let is_confined_to_rack = self.iterate_inbox().any(|delivery| delivery.relies_on_local_tail)
            && !self.can_replicate_to_other_rack(context)
            && !self.commits_in_other_rack(context);
        let (Some(ledger), Some(leader)) = (self.ledger.as_deref_mut(), &mut self.leader_state) else {
            self.end_ledger(context);
            return Poll::Ready(());
        };
        if !can_log {
            ledger.reject_deliveries(context, ledger.inbox.deliveries.len(), None);
            return Poll::Ready(());
        }
        let LedgerLeader { inbox, inbox_lookup, receiver, .. } = ledger;
        let previous_index = self.replica.get_log().get_last_index();
        if !inbox_lookup.is_started() {
            inbox.batch_length = CreditReceiver::count_batch(inbox.deliveries.iter().map(|(_, delivery)| delivery));
        }
        let rows = match inbox_lookup.poll_rows(context, (self.id, &self.replica), leader, |rows, visit| {
            inbox.iterate_batch().for_each(|delivery| receiver.visit_keys(delivery, rows, &mut *visit));
        }) {
            Poll::Pending => return Poll::Pending,
            Poll::Ready(Err(_)) => {
                ledger.reject_deliveries(context, ledger.inbox.batch_length, None);
                return Poll::Ready(());
            }
            Poll::Ready(Ok(rows)) => rows,
        };
        let has_repairable_loss = rows.has_repairable_loss();
        inbox.reject_from_batch(context, |context, sender, delivery| {
            is_source_outdated(&context.metadata, delivery.source_group, delivery.source_generation)
                // The credit must have no rack that lacks its debit (X21).
                || (delivery.relies_on_local_tail
                    && (!is_confined_to_rack || context.metadata.spans_racks(&[context.get_node_id().0, sender.0])))
                || (has_repairable_loss && receiver.awaits_repair(delivery, &rows))
        });
        let has_exposed_credit = inbox.iterate_batch().any(|delivery| delivery.relies_on_local_tail);
        if inbox.iterate_batch().any(|delivery| delivery.relies_on_tail) {
            let next_offset = leader.state.get_next_offset();
            if self.hold_trims_for_repair(context, next_offset).is_none() {
                self.end_ledger(context);
                self.resume_ledger(context);
                return Poll::Ready(());
            }
        }
        if has_exposed_credit {
            self.record_exposed_credit(context);
        }
        let acknowledgements = self.log_transaction(context, &rows, |ledger, _, transaction| {
            ledger.receiver.apply_deliveries(transaction, ledger.inbox.iterate_batch())
        });
        let (Some(ledger), Some(acknowledgements)) = (self.ledger.as_deref_mut(), acknowledgements) else {
            return Poll::Ready(());
        };
        let required_index = self.replica.get_log().get_last_index();
        for ((address, delivery), mut acknowledgement) in
            ledger.inbox.remove_deliveries(acknowledgements.len()).zip(acknowledgements)
        {
            let read_round = (!acknowledgement.is_match).then(|| self.replica.start_read().expect("the replica leads"));
            acknowledgement.is_leader_confirmed = required_index > previous_index || read_round.is_some();
            ledger.acknowledgements.push_back(PendingAcknowledgement {
                address,
                source_generation: delivery.source_generation,
                required_index,
                read_round,
                acknowledgement,
            });
        }
        Poll::Ready(())
    }

    pub(super) fn release_acknowledgements(&mut self, context: &mut ShardContext) {
        while let Some(pending) = self.ledger.as_ref().and_then(|ledger| ledger.acknowledgements.front())
            && pending.required_index <= self.replica.get_commit_index()
            && pending.read_round.is_none_or(|round| self.replica.get_read_status(round) == ReadStatus::Confirmed)
        {
            let entry = EntryLocation { is_new: true, ..pending.required_index.into() };
            let safety = self.get_log_safety(context);
            let has_two_copies = safety.is_final(entry);
            if !has_two_copies && self.expects_two_copies(context) {
                return;
            }
            let Some(ledger) = &mut self.ledger else { return };
            let Some(pending) = ledger.acknowledgements.pop_front() else { return };
            let PendingAcknowledgement { address: (node_id, tag), mut acknowledgement, .. } = pending;
            acknowledgement.has_two_copies = has_two_copies;
            acknowledgement.relies_on_tail = has_two_copies && entry.index > safety.get_replica_index();
            context.channels.router.send_reply(node_id, tag, &DeliveryReply::Acknowledgement(acknowledgement));
        }
    }
}
