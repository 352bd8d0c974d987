//! Delivers the credits of the outbox, and removes the acknowledged ones (X3, X6, X9, X11).

use std::task::Poll;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, ReadRound};
use twinlog_proto::limits::MAX_CREDITS;
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{
    Acknowledgement, AcknowledgementEffect, CreditSender, DeliveryKind, DeliveryPriority, LedgerState, RowKey, Rows,
    Transfer,
};

use super::{LeaderLog, LedgerLeader};
use crate::channels::{Attempt, DeliveryTask, NodeChannels};
use crate::group::ledger::leader_log::{ChannelParts, FlushMode};

/// The most memory of one group's outbox. With the producers, its encoding must fit into a frame.
const MAX_GROUP_OUTBOX_BYTES: usize = 24 << 20;
/// Above half of either limit, only the channels whose pending credits are younger take further ones.
const BACKLOG_AGE: Duration = Duration::from_secs(2);

/// What bounds a group's pending credits besides their own size (X9).
pub(in crate::group::ledger) struct OutboxLimits {
    pub max_credits_per_channel: usize,
    /// The most memory of the outboxes of the node's leaders.
    pub max_node_bytes: usize,
    /// The share of its limit that the outboxes of the followers on the peer's node take.
    pub peer_percent: usize,
    pub lacks_disk_space: bool,
}

impl LedgerLeader {
    /// Returns the state of the pending credits.
    pub(in crate::group::ledger) fn get_sender(&self) -> &CreditSender {
        &self.sender
    }

    /// Returns the proof of leadership that has followed the last stop of a channel.
    pub(in crate::group::ledger) fn get_stop_round(&self) -> Option<ReadRound> {
        self.stop_round
    }

    /// Returns whether the group's outbox, or those of the node, take the `divisor`-th part of their limit.
    pub(super) fn exceeds_memory_share(&self, channels: &NodeChannels, max_node_bytes: usize, divisor: usize) -> bool {
        self.charged_bytes >= MAX_GROUP_OUTBOX_BYTES / divisor
            || channels.get_outbox_bytes() >= max_node_bytes / divisor
    }

    /// Follows each command that may have changed the outbox of `state`.
    #[inline]
    pub(in crate::group::ledger) fn track_outbox(&mut self, state: &LedgerState, channels: &mut NodeChannels) {
        if state.get_outbox_bytes() != self.charged_bytes {
            self.sender.add_new_credits(state);
            channels.charge_outbox(self.charged_bytes, state.get_outbox_bytes());
            self.charged_bytes = state.get_outbox_bytes();
        }
    }

    /// Fails if the channel of one of the credits of `transfer` is full.
    pub(in crate::group::ledger) fn check_outbox_capacity(
        &self,
        (state, channels): (&LedgerState, &NodeChannels),
        limits: OutboxLimits,
        get_unix_ms: impl Fn() -> u64,
        transfer: &Transfer<'_>,
    ) -> Result<(), api::Error> {
        let OutboxLimits { max_credits_per_channel, max_node_bytes, peer_percent, lacks_disk_space } = limits;
        let exceeds_share = |divisor| {
            self.exceeds_memory_share(channels, max_node_bytes, divisor)
                || peer_percent >= 100 / divisor
                || lacks_disk_space
        };
        if self.sender.get_pending_count() + MAX_CREDITS <= max_credits_per_channel && !exceeds_share(2) {
            return Ok(());
        }
        for (failed_index, group) in transfer.iterate_remote_credits() {
            let pending_count = self.sender.count_pending_credits(group);
            let new_count = transfer.iterate_remote_credits().filter(|(_, other)| *other == group).count();
            let has_backlog = || {
                let min_timestamp_ms = get_unix_ms().saturating_sub(BACKLOG_AGE.as_millis() as u64);
                let first_credit = self.sender.find_first_pending_credit(state, group);
                first_credit.is_some_and(|credit| credit.timestamp_ms < min_timestamp_ms)
            };
            let limit = if pending_count + new_count > max_credits_per_channel {
                "max_credits_per_channel"
            } else if exceeds_share(1) || (exceeds_share(2) && has_backlog()) {
                "the memory or the disk space for pending credits"
            } else {
                continue;
            };
            let message = format!(
                "transfer.credits[{failed_index}]: group {} has {pending_count} pending credits for group {group}, and \
                 a further one would exceed {limit}",
                self.handle.group_id
            );
            return Err(api::Error { failed_index, ..api::Error::not_applied(ErrorCode::OutboxFull, message) });
        }
        Ok(())
    }

    /// Queues the deliveries that the channel to `destination_group` needs and does not have in progress.
    fn schedule_deliveries(&mut self, log: &mut LeaderLog<'_>, destination_group: GroupId) {
        let ChannelParts { metadata, channels, .. } = log.borrow_parts();
        self.sender.schedule_deliveries(destination_group.0, |kind| {
            channels.queue_delivery(metadata, DeliveryTask { source: self.handle, destination_group, kind });
        });
    }

    /// Schedules the delivery of the credits whose debits have become safe enough.
    pub(super) fn send_protected_credits(&mut self, log: &mut LeaderLog<'_>) {
        if self.sender.get_pending_count() == 0 {
            return;
        }
        let payment_index = log.release_debits(*self.debit_safety.insert(log.get_safety()));
        let ChannelParts { state, metadata, channels, .. } = log.borrow_parts();
        self.sender.set_protected_index(state, payment_index, |group, kind| {
            let task = DeliveryTask { source: self.handle, destination_group: GroupId(group), kind };
            channels.queue_delivery(metadata, task);
        });
    }

    /// Appends the delivery of `task` to `output`, and returns the number of its credits and its priority. `None` ends the task.
    /// `find_max_term` bounds the terms in which the destination has acknowledged credits before a time.
    pub(in crate::group::ledger) fn encode_delivery(
        &mut self,
        state: &LedgerState,
        (task, min_priority): (DeliveryTask, DeliveryPriority),
        find_max_term: impl FnOnce(Option<MonotonicTime>) -> Option<u64>,
        output: &mut Vec<u8>,
    ) -> Option<(usize, DeliveryPriority)> {
        let safety = self.debit_safety.filter(|_| self.handle == task.source)?;
        let copies = (safety.get_replica_index(), safety.is_confined_to_rack());
        let channel = (task.destination_group.0, task.kind, min_priority);
        self.sender.encode_delivery(state, channel, find_max_term(self.inherited_at), copies, output)
    }

    /// Applies an acknowledgement from `destination_group`. `attempt` is absent after its timeout.
    pub(in crate::group::ledger) fn handle_acknowledgement(
        &mut self,
        log: &mut LeaderLog<'_>,
        destination_group: GroupId,
        attempt: Option<Attempt>,
        acknowledgement: &Acknowledgement,
    ) {
        let (now, group) = (log.get_now(), destination_group.0);
        let ChannelParts { state, channels, credit_waits, counters, .. } = log.borrow_parts();
        let effect = self.sender.handle_acknowledgement(state, group, acknowledgement, |sequence, credit_state| {
            counters.acknowledged_credits += 1;
            credit_waits.set_credit_state(self.handle.group_id, sequence, credit_state);
        });
        if let Some(Attempt { task, priority, .. }) = attempt.filter(|attempt| attempt.task.source == self.handle) {
            if effect != AcknowledgementEffect::Continue {
                channels.delay_delivery(now, task);
            } else if task.kind == DeliveryKind::Confirmation && !acknowledgement.has_two_copies {
                channels.retry_delivery(task);
            } else {
                self.sender.end_delivery(group, task.kind, priority);
            }
        }
        self.schedule_deliveries(log, destination_group);
        if effect == (AcknowledgementEffect::Stop { is_new: true }) {
            self.stop_round = Some(log.start_read_round());
            log.mark_ready();
        }
    }

    /// Looks up the settled positions that deliveries must name.
    pub(super) fn load_settled_positions(&mut self, log: &mut LeaderLog<'_>) {
        while self.sender.has_unknown_positions() && !self.has_position_lookup_failed {
            let groups = self.sender.list_unknown_positions();
            let visit_keys = |_: &Rows, visit: &mut dyn FnMut(RowKey)| {
                groups.iter().copied().map(RowKey::for_settled_position).for_each(visit);
            };
            let Poll::Ready(result) = log.poll_rows(&mut self.position_lookup, visit_keys) else { return };
            self.has_position_lookup_failed = result.is_err();
            let Ok(rows) = result else { return };
            self.has_position_lookup_failed = rows.has_repairable_loss();
            for group in groups.into_iter().filter(|group| !rows.awaits_repair(&RowKey::for_settled_position(*group))) {
                self.sender.load_position(group, &rows);
                self.schedule_deliveries(log, GroupId(group));
            }
        }
    }

    /// Logs the removal of the acknowledged credits from the outbox. A full disk does not prevent it.
    pub(super) fn settle_credits(&mut self, log: &mut LeaderLog<'_>) -> Option<()> {
        while self.sender.has_unsettled_credits() {
            log.append_transaction(&Rows::default(), FlushMode::Deferrable, |transaction| {
                self.sender.settle_credits(transaction)
            })?;
            self.timer_index = log.get_last_index();
            let ChannelParts { state, channels, .. } = log.borrow_parts();
            self.track_outbox(state, channels);
        }
        Some(())
    }
}
