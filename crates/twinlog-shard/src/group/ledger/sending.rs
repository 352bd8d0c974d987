//! Delivers the credits of the outbox, and removes the acknowledged ones (X3, X6, X9, X11).

use std::time::Duration;

use twinlog_consensus::GroupId;
use twinlog_proto::limits::MAX_CREDITS;
use twinlog_proto::v1::{self as api, CreditState, ErrorCode};
use twinlog_state_machine::{Acknowledgement, AcknowledgementEffect, DeliveryKind, RowKey, Rows, Transfer};

use super::LedgerLeader;
use crate::channels::{ChannelRouter, DeliveryTask};
use crate::context::ShardContext;
use crate::group::Group;

/// The most memory of one group's outbox. With the producers, its encoding must fit into a frame.
const MAX_GROUP_OUTBOX_BYTES: usize = 24 << 20;
/// The outboxes of a node's leaders may take this fraction of storage's memory budget, and so may those of its followers.
const NODE_OUTBOX_DIVISOR: u64 = 16;
/// Above half of either limit, only the channels whose pending credits are younger take further ones.
const BACKLOG_AGE: Duration = Duration::from_secs(2);

impl ShardContext {
    pub fn get_max_outbox_bytes(&self) -> usize {
        (self.storage.get_memory_budget_bytes() / NODE_OUTBOX_DIVISOR) as usize
    }
}

impl LedgerLeader {
    /// Returns whether the group's outbox, or those of the node, take the `divisor`-th part of their limit.
    pub(super) fn exceeds_memory_share(&self, context: &ShardContext, divisor: usize) -> bool {
        self.charged_bytes >= MAX_GROUP_OUTBOX_BYTES / divisor
            || context.channels.outbox_bytes >= context.get_max_outbox_bytes() / divisor
    }

    /// Queues the deliveries that the channel to `destination_group` needs and does not have in progress.
    fn schedule_deliveries(&mut self, context: &mut ShardContext, destination_group: GroupId) {
        self.sender.schedule_deliveries(destination_group.0, |kind| {
            let task = DeliveryTask { source: self.handle, destination_group, kind };
            context.channels.router.add_task(&context.metadata, task);
        });
    }
}

impl Group {
    /// Starts to load the newest credits, if one is pending. It follows [`Self::prefetch_ledger`].
    #[inline]
    pub fn prefetch_pending_credits(&self) {
        if let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state)
            && ledger.sender.get_pending_count() > 0
        {
            leader.state.get_ledger().prefetch_last_credits();
        }
    }

    /// Loads the channel to `destination_group`. It follows [`Self::prefetch_ledger`].
    #[inline]
    pub fn prefetch_channel(&self, destination_group: GroupId) {
        self.ledger.as_ref().inspect(|ledger| ledger.sender.prefetch_channel(destination_group.0));
    }

    /// Follows each command that may have changed the outbox.
    #[inline]
    pub(in crate::group) fn track_outbox(&mut self, context: &mut ShardContext) {
        let (Some(ledger), Some(leader)) = (&mut self.ledger, &self.leader_state) else { return };
        let state = leader.state.get_ledger();
        if state.get_outbox_bytes() != ledger.charged_bytes {
            ledger.sender.add_new_credits(state);
            context.channels.outbox_bytes += state.get_outbox_bytes();
            context.channels.outbox_bytes -= std::mem::replace(&mut ledger.charged_bytes, state.get_outbox_bytes());
        }
    }

    /// Fails if the channel of one of the credits of `transfer` is full (X9).
    pub(in crate::group) fn check_outbox_capacity(
        &self,
        context: &mut ShardContext,
        transfer: &Transfer<'_>,
    ) -> Result<(), api::Error> {
        let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state) else { return Ok(()) };
        let state = leader.state.get_ledger();
        let peer_percent =
            if self.is_solo() { 0 } else { self.get_peer_report(context).extension.follower_outbox_percent as usize };
        let lacks_disk_space = context.storage.lacks_space_for_outboxes();
        let exceeds_share = |divisor| {
            ledger.exceeds_memory_share(context, divisor) || peer_percent >= 100 / divisor || lacks_disk_space
        };
        if ledger.sender.get_pending_count() + MAX_CREDITS <= context.config.max_credits_per_channel
            && !exceeds_share(2)
        {
            return Ok(());
        }
        for (failed_index, group) in transfer.iterate_remote_credits() {
            let pending_count = ledger.sender.count_pending_credits(group);
            let new_count = transfer.iterate_remote_credits().filter(|(_, other)| *other == group).count();
            let has_backlog = || {
                let min_timestamp_ms =
                    context.clock.estimate_unix_ms(context.now).saturating_sub(BACKLOG_AGE.as_millis() as u64);
                ledger
                    .sender
                    .find_first_pending_credit(state, group)
                    .is_some_and(|credit| credit.timestamp_ms < min_timestamp_ms)
            };
            let limit = if pending_count + new_count > context.config.max_credits_per_channel {
                "max_credits_per_channel"
            } else if exceeds_share(1) || (exceeds_share(2) && has_backlog()) {
                "the memory or the disk space for pending credits"
            } else {
                continue;
            };
            context.counters.outbox_full_calls += 1;
            let message = format!(
                "transfer.credits[{failed_index}]: group {} has {pending_count} pending credits for group {group}, and \
                 a further one would exceed {limit}",
                self.id
            );
            let error = api::Error { failed_index, ..api::Error::not_applied(ErrorCode::OutboxFull, message) };
            return Err(error.with_header(self.create_header(context)));
        }
        Ok(())
    }

    /// Schedules the delivery of the credits whose debits have gained a second copy. Outside a rack cut, that must be in the
    /// other rack (X21).
    pub(super) fn send_protected_credits(&mut self, context: &mut ShardContext) {
        if self.ledger.as_ref().is_none_or(|ledger| ledger.sender.get_pending_count() == 0) {
            return;
        }
        let safety = self.get_log_safety(context);
        let protected_index = safety.get_payment_index(|| context.is_other_rack_unusable());
        if protected_index > safety.get_other_rack_index() {
            self.record_exposed_debits(context, protected_index);
        }
        let (Some(ledger), Some(leader)) = (&mut self.ledger, &self.leader_state) else { return };
        ledger.debit_safety = Some(safety);
        let source = ledger.handle;
        ledger.sender.set_protected_index(leader.state.get_ledger(), protected_index, |group, kind| {
            let task = DeliveryTask { source, destination_group: GroupId(group), kind };
            context.channels.router.add_task(&context.metadata, task);
        });
    }

    /// Appends the delivery of `task` to `output`, and returns the number of its credits. `None` ends the task.
    pub fn encode_delivery(
        &mut self,
        metadata: &api::ClusterMetadata,
        router: &ChannelRouter,
        task: DeliveryTask,
        output: &mut Vec<u8>,
    ) -> Option<usize> {
        let ledger = self.ledger.as_mut().filter(|ledger| ledger.handle == task.source)?;
        let (state, group) = (self.leader_state.as_ref()?.state.get_ledger(), task.destination_group.0);
        let max_term = router.find_max_term(task.destination_group, ledger.inherited_at);
        let max_term = max_term.filter(|_| metadata.get_generation(group) == 1);
        let safety = ledger.debit_safety.expect("a delivery follows `send_protected_credits`");
        let copies = (safety.get_replica_index(), safety.is_confined_to_rack());
        ledger.sender.encode_delivery(state, (group, task.kind), max_term, copies, output)
    }

    /// Applies an acknowledgement from `destination_group`. `task` is that of its attempt, unless that has timed out.
    pub fn handle_acknowledgement(
        &mut self,
        context: &mut ShardContext,
        destination_group: GroupId,
        task: Option<DeliveryTask>,
        acknowledgement: &Acknowledgement,
    ) {
        let (Some(ledger), Some(leader)) = (&mut self.ledger, &self.leader_state) else { return };
        let (state, group) = (leader.state.get_ledger(), destination_group.0);
        let effect = ledger.sender.handle_acknowledgement(state, group, acknowledgement, |sequence, credit_state| {
            context.counters.acknowledged_credits += 1;
            context.calls.credit_waits.set_credit_state(self.id, sequence, credit_state);
        });
        if let Some(task) = task.filter(|task| task.source == ledger.handle) {
            if effect != AcknowledgementEffect::Continue {
                context.channels.router.add_delayed_task(context.now.monotonic, task);
            } else if task.kind == DeliveryKind::Confirmation && !acknowledgement.has_two_copies {
                context.channels.router.add_failed_task(task);
            } else {
                ledger.sender.end_delivery(group, task.kind);
            }
        }
        ledger.schedule_deliveries(context, destination_group);
        if effect == (AcknowledgementEffect::Stop { is_new: true }) {
            ledger.stop_round = self.replica.start_read().ok();
            self.mark_ready(context);
        }
    }

    /// Looks up the settled positions that deliveries must name.
    pub(super) fn load_settled_positions(&mut self, context: &mut ShardContext) {
        let (Some(ledger), Some(leader)) = (self.ledger.as_deref_mut(), &mut self.leader_state) else { return };
        while ledger.sender.has_unknown_positions() && !ledger.has_position_lookup_failed {
            let groups = ledger.sender.list_unknown_positions();
            let visit_keys = |_: &Rows, visit: &mut dyn FnMut(RowKey)| {
                groups.iter().copied().map(RowKey::for_settled_position).for_each(visit);
            };
            let std::task::Poll::Ready(result) =
                ledger.position_lookup.poll_rows(context, (self.id, &self.replica), leader, visit_keys)
            else {
                return;
            };
            ledger.has_position_lookup_failed = result.is_err();
            let Ok(rows) = result else { return };
            ledger.has_position_lookup_failed = rows.has_repairable_loss();
            for group in groups.into_iter().filter(|group| !rows.awaits_repair(&RowKey::for_settled_position(*group))) {
                ledger.sender.load_position(group, &rows);
                ledger.schedule_deliveries(context, GroupId(group));
            }
        }
    }

    /// Logs the removal of the acknowledged credits from the outbox. A full disk does not prevent it.
    pub(super) fn settle_credits(&mut self, context: &mut ShardContext) {
        while self.ledger.as_ref().is_some_and(|ledger| ledger.sender.has_unsettled_credits()) {
            self.log_transaction(context, &Rows::default(), |ledger, _, transaction| {
                ledger.sender.settle_credits(transaction)
            });
            self.record_timer_entry();
        }
    }

    /// Replaces the pending states of `reply` by those that acknowledgements have shown.
    pub(in crate::group) fn update_credit_states(&self, reply: &mut api::AppendReply) {
        let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state) else { return };
        for (state, sequence) in reply.credit_states.iter_mut().zip(&reply.credit_sequences) {
            if *state == CreditState::Pending as i32 {
                *state =
                    ledger.sender.find_credit_state(leader.state.get_ledger(), *sequence).unwrap_or_default().into();
            }
        }
    }
}
