//! Logs the credits that other groups deliver, and acknowledges them (X4, X5).

use std::collections::VecDeque;
use std::task::Poll;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime, NodeId, ReadRound, prefetch_front};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_state_machine::{Acknowledgement, CreditReceiver, Delivery, DeliveryPriority, Rows};

use super::{FlushMode, LeaderLog, LedgerLeader};
use crate::calls::EntryLocation;
use crate::channels::NodeChannels;
use crate::channels::message::{DeliveryReply, ReplyAddress};

/// Deliveries are rejected while this many bytes of them wait for the disk.
const MAX_INBOX_BYTES: usize = 2 << 20;
/// Deliveries of this size wait for no other entry.
const MAX_DELAYED_BYTES: usize = 2 << 10;
/// Deliveries are rejected while this many wait for a commit.
const MAX_PENDING_ACKNOWLEDGEMENT_COUNT: usize = 8192;

/// The deliveries of the current loop iteration, and those that wait for another entry or a disk read.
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

    /// Returns whether one of the first `count` deliveries has a high priority.
    fn has_urgent_delivery(&self, count: usize) -> bool {
        self.deliveries.range(..count).any(|((_, tag), _)| tag.priority == DeliveryPriority::High)
    }

    fn remove_deliveries(&mut self, count: usize) -> impl Iterator<Item = (ReplyAddress, Delivery)> {
        self.byte_count -= self.deliveries.range(..count).map(|(_, delivery)| delivery.get_byte_count()).sum::<usize>();
        self.deliveries.drain(..count)
    }

    /// Rejects the deliveries of the batch that meet `is_rejected`.
    fn reject_from_batch(
        &mut self,
        log: &mut LeaderLog<'_>,
        is_rejected: impl Fn(&LeaderLog<'_>, NodeId, &Delivery) -> bool,
    ) {
        for index in (0..self.batch_length).rev() {
            let ((sender, _), delivery) = &self.deliveries[index];
            if is_rejected(log, *sender, delivery)
                && let Some((address, delivery)) = self.deliveries.remove(index)
            {
                self.batch_length -= 1;
                self.byte_count -= delivery.get_byte_count();
                log.reject_delivery(address, Some(log.get_node_id()));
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

impl LedgerLeader {
    /// Starts to load the first delivery and the first acknowledgement.
    #[inline]
    pub(in crate::group::ledger) fn prefetch_inbox(&self) {
        prefetch_front(&self.inbox.deliveries);
        prefetch_front(&self.acknowledgements);
    }

    /// Loads the channel of the first delivery.
    #[inline]
    pub(in crate::group::ledger) fn prefetch_inbox_channel(&self) {
        self.iterate_inbox().next().inspect(|delivery| self.receiver.prefetch_channel(delivery));
    }

    pub(in crate::group::ledger) fn iterate_inbox(&self) -> impl Iterator<Item = &Delivery> {
        self.inbox.deliveries.iter().map(|(_, delivery)| delivery)
    }

    /// Queues `delivery` for [`Self::advance_ledger`], so that all deliveries of a loop iteration share one entry. Returns
    /// false if the inbox is full.
    pub(in crate::group::ledger) fn handle_delivery(&mut self, address: ReplyAddress, delivery: Delivery) -> bool {
        let has_capacity =
            self.inbox.byte_count < MAX_INBOX_BYTES && self.acknowledgements.len() < MAX_PENDING_ACKNOWLEDGEMENT_COUNT;
        if has_capacity {
            self.inbox.byte_count += delivery.get_byte_count();
            self.inbox.deliveries.push_back((address, delivery));
        }
        has_capacity
    }

    /// Returns whether an entry after `commit_index` may have a credit of a generation that `metadata` has ended.
    pub(in crate::group::ledger) fn has_outdated_uncommitted_credit(
        &self,
        metadata: &ClusterMetadata,
        commit_index: LogIndex,
    ) -> bool {
        self.acknowledgements.iter().any(|pending| {
            pending.required_index > commit_index
                && is_source_outdated(metadata, pending.address.1.source_group.0, pending.source_generation)
        })
    }

    fn reject_deliveries(&mut self, log: &mut LeaderLog<'_>, count: usize, leader_hint: Option<NodeId>) {
        self.inbox_lookup.cancel_lookup();
        self.inbox.remove_deliveries(count).for_each(|(address, _)| log.reject_delivery(address, leader_hint));
    }

    pub(super) fn reject_all_deliveries(&mut self, log: &mut LeaderLog<'_>, leader_hint: Option<NodeId>) {
        self.reject_deliveries(log, self.inbox.deliveries.len(), leader_hint);
        self.acknowledgements.drain(..).for_each(|pending| log.reject_delivery(pending.address, leader_hint));
    }

    /// Frees the capacity that a burst of deliveries has left.
    pub(super) fn release_unused_memory(&mut self) {
        self.inbox.deliveries.shrink_to(4);
        self.acknowledgements.shrink_to(4);
    }

    /// Returns whether the inbox waits for another entry after a new delivery. The node then makes the group ready later.
    pub(in crate::group::ledger) fn delay_inbox(&mut self, now: MonotonicTime, channels: &mut NodeChannels) -> bool {
        let can_wait =
            self.inbox.byte_count < MAX_DELAYED_BYTES && !self.inbox.has_urgent_delivery(self.inbox.deliveries.len());
        self.entry_sharing.delay_inbox(now, can_wait, || channels.add_waiting_inbox(now, self.handle.group_id))
    }

    /// Returns whether a step at `now` may look up the keys of the inbox.
    pub(in crate::group::ledger) fn may_log_inbox(&self, now: MonotonicTime) -> bool {
        self.entry_sharing.may_log_inbox(now) && !self.inbox_lookup.is_waiting()
    }

    /// Logs or rejects the deliveries of the inbox, until a batch waits for a disk read.
    pub(super) fn apply_deliveries(&mut self, log: &mut LeaderLog<'_>) -> Option<()> {
        while !self.inbox.deliveries.is_empty() && !self.inbox_lookup.is_waiting() {
            if !log.admit_deliveries(self.inbox.byte_count as u64)? {
                self.reject_deliveries(log, self.inbox.deliveries.len(), None);
                break;
            }
            if !self.inbox_lookup.is_started() {
                self.inbox.batch_length = CreditReceiver::count_batch(self.iterate_inbox());
            }
            let Self { inbox, inbox_lookup, receiver, .. } = self;
            match log.poll_rows(inbox_lookup, |rows, visit| {
                inbox.iterate_batch().for_each(|delivery| receiver.visit_keys(delivery, rows, &mut *visit));
            }) {
                Poll::Pending => {}
                Poll::Ready(Err(_)) => self.reject_deliveries(log, self.inbox.batch_length, None),
                Poll::Ready(Ok(rows)) => self.log_delivery_batch(log, &rows)?,
            }
        }
        Some(())
    }

    fn log_delivery_batch(&mut self, log: &mut LeaderLog<'_>, rows: &Rows) -> Option<()> {
        let Self { inbox, receiver, .. } = self;
        let is_confined_to_rack =
            inbox.iterate_batch().any(|delivery| delivery.relies_on_local_tail) && log.is_confined_to_rack();
        let (previous_index, has_repairable_loss) = (log.get_last_index(), rows.has_repairable_loss());
        inbox.reject_from_batch(log, |log, sender, delivery| {
            is_source_outdated(log.get_metadata(), delivery.source_group, delivery.source_generation)
                // The credit must have no rack that lacks its debit (X21).
                || (delivery.relies_on_local_tail
                    && (!is_confined_to_rack || log.get_metadata().spans_racks(&[log.get_node_id().0, sender.0])))
                || (has_repairable_loss && receiver.awaits_repair(delivery, rows))
        });
        for delivery in inbox.iterate_batch().filter(|delivery| delivery.relies_on_tail) {
            log.hold_trims_for_repair(GroupId(delivery.source_group))?;
        }
        if inbox.iterate_batch().any(|delivery| delivery.relies_on_local_tail) {
            log.record_exposed_credit();
        }
        let flush_mode =
            if inbox.has_urgent_delivery(inbox.batch_length) { FlushMode::Immediate } else { FlushMode::Deferrable };
        let acknowledgements = log.append_transaction(rows, flush_mode, |transaction| {
            receiver.apply_deliveries(transaction, inbox.iterate_batch())
        })?;
        let required_index = log.get_last_index();
        for ((address, delivery), mut acknowledgement) in
            inbox.remove_deliveries(acknowledgements.len()).zip(acknowledgements)
        {
            let read_round = (!acknowledgement.is_match).then(|| log.start_read_round());
            acknowledgement.is_leader_confirmed = required_index > previous_index || read_round.is_some();
            self.acknowledgements.push_back(PendingAcknowledgement {
                address,
                source_generation: delivery.source_generation,
                required_index,
                read_round,
                acknowledgement,
            });
        }
        Some(())
    }

    pub(super) fn release_acknowledgements(&mut self, log: &mut LeaderLog<'_>) {
        let mut safety = None;
        while let Some(pending) = self.acknowledgements.front()
            && pending.required_index <= log.get_commit_index()
            && pending.read_round.is_none_or(|round| log.is_read_confirmed(round))
        {
            let entry = EntryLocation { is_new: true, ..pending.required_index.into() };
            let safety = *safety.get_or_insert_with(|| log.get_safety());
            let has_two_copies = safety.is_final(entry);
            if !has_two_copies && log.expects_two_copies() {
                return;
            }
            let Some(PendingAcknowledgement { address, mut acknowledgement, .. }) = self.acknowledgements.pop_front()
            else {
                return;
            };
            acknowledgement.has_two_copies = has_two_copies;
            acknowledgement.relies_on_tail = has_two_copies && entry.index > safety.get_replica_index();
            log.get_channels().send_reply(address, &DeliveryReply::Acknowledgement(acknowledgement));
        }
    }
}
