//! All that a [`super::LedgerLeader`] may ask of its group and its node.

use std::task::Poll;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime, NodeId, ReadRound, ReadStatus};
use twinlog_proto::v1::{self as api, ClusterMetadata};
use twinlog_state_machine::{AppliedState, LedgerState, RowKey, Rows, Transaction};
use twinlog_storage::StorageError;

use super::row_lookup::RowLookup;
use crate::background::BackgroundTask;
use crate::calls::{Caller, CreditWaits};
use crate::channels::message::ReplyAddress;
use crate::channels::{NodeChannels, SweepScope};
use crate::context::ShardContext;
use crate::counters::Counters;
use crate::group::Group;
use crate::group::admission::WriteClass;
use crate::group::safety::LogSafety;

/// The log of a leader. A method returns `None` once the replica accepts no command. The caller must then return `None`
/// without another call, because the state at the end of the log may be gone.
pub(super) struct LeaderLog<'a> {
    group: &'a mut Group,
    context: &'a mut ShardContext,
}

/// Whether a call may wait for an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FlushMode {
    Immediate,
    /// Each copy of the entry may wait a few milliseconds for the flush of another write.
    Deferrable,
}

/// What the sending end of a channel uses at the same time.
pub(super) struct ChannelParts<'a> {
    pub state: &'a LedgerState,
    pub metadata: &'a ClusterMetadata,
    pub channels: &'a mut NodeChannels,
    pub credit_waits: &'a mut CreditWaits,
    pub counters: &'a mut Counters,
}

impl<'a> LeaderLog<'a> {
    pub fn new(group: &'a mut Group, context: &'a mut ShardContext) -> Self {
        Self { group, context }
    }

    pub fn get_now(&self) -> MonotonicTime {
        self.context.now.monotonic
    }

    /// Returns whether a batch of hold timers may start. Otherwise the shard resumes the expiry later.
    pub fn request_expiry_turn(&mut self) -> bool {
        self.context.background.request_turn(self.get_now(), BackgroundTask::HoldExpiry(self.group.id))
    }

    pub fn record_background_work(&mut self, cpu_time: Duration) {
        self.context.background.record_work(self.get_now(), cpu_time);
    }

    pub fn get_node_id(&self) -> NodeId {
        self.context.get_node_id()
    }

    pub fn get_group_id(&self) -> GroupId {
        self.group.id
    }

    pub fn get_metadata(&self) -> &ClusterMetadata {
        &self.context.metadata
    }

    pub fn get_channels(&mut self) -> &mut NodeChannels {
        &mut self.context.channels
    }

    /// Returns the state at the end of the log.
    pub fn get_state(&self) -> &AppliedState {
        &self.group.leader_state.as_ref().expect("the replica leads").state
    }

    pub fn borrow_parts(&mut self) -> ChannelParts<'_> {
        ChannelParts {
            state: self.group.leader_state.as_ref().expect("the replica leads").state.get_ledger(),
            metadata: &self.context.metadata,
            channels: &mut self.context.channels,
            credit_waits: &mut self.context.calls.credit_waits,
            counters: &mut self.context.counters,
        }
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.group.replica.get_commit_index()
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.group.replica.get_log().get_last_index()
    }

    pub fn get_safety(&self) -> LogSafety {
        self.group.get_log_safety(self.context)
    }

    /// Returns the index up to which debits may be paid now, and notes those that only this rack has (X21).
    pub fn release_debits(&mut self, safety: LogSafety) -> LogIndex {
        let payment_index = safety.get_payment_index(|| self.context.is_other_rack_unusable());
        if payment_index > safety.get_other_rack_index() {
            self.group.record_exposed_debits(self.context, payment_index);
        }
        payment_index
    }

    pub fn expects_two_copies(&self) -> bool {
        self.group.expects_two_copies(self.context)
    }

    /// Returns whether no node of the other rack can get the next entries (X21).
    pub fn is_confined_to_rack(&self) -> bool {
        !self.group.can_replicate_to_other_rack(self.context) && !self.group.commits_in_other_rack(self.context)
    }

    pub fn get_max_outbox_bytes(&self) -> usize {
        NodeChannels::get_max_outbox_bytes(&self.context.storage)
    }

    pub fn has_full_replica(&self) -> bool {
        self.group.has_full_replica(self.context)
    }

    /// Starts a proof of leadership (R8).
    pub fn start_read_round(&mut self) -> ReadRound {
        self.group.replica.start_read().expect("the replica leads")
    }

    pub fn is_read_confirmed(&self, round: ReadRound) -> bool {
        self.group.replica.get_read_status(round) == ReadStatus::Confirmed
    }

    /// Schedules [`super::LedgerLeader::advance_ledger`] for the end of the loop iteration.
    pub fn mark_ready(&mut self) {
        self.group.mark_ready(self.context);
    }

    /// Starts or continues `lookup` of the keys that `visit_keys` names.
    pub fn poll_rows(
        &mut self,
        lookup: &mut RowLookup,
        visit_keys: impl Fn(&Rows, &mut dyn FnMut(RowKey)),
    ) -> Poll<Result<Rows, StorageError>> {
        let leader = self.group.leader_state.as_mut().expect("the replica leads");
        lookup.poll_rows(self.context, (self.group.id, &self.group.replica), leader, visit_keys)
    }

    /// Returns whether the leader may log an entry that no call waits for.
    pub fn can_log_timer_entry(&self) -> bool {
        self.group.can_serve_calls(self.context) && !self.context.clock.awaits_confirmation()
    }

    /// Returns whether a write of `class` may be logged now.
    pub fn admit_write(&mut self, class: WriteClass) -> Option<bool> {
        let is_admitted = self.group.admit_write(self.context, class).is_ok();
        self.group.leader_state.as_ref().map(|_| is_admitted)
    }

    /// Like [`Self::admit_write`], for deliveries of `byte_count`.
    pub fn admit_deliveries(&mut self, byte_count: u64) -> Option<bool> {
        let can_log = self.group.can_serve_calls(self.context)
            && !self.context.clock.is_time_unknown()
            && self.group.check_record_progress(self.context);
        Some(can_log && self.admit_write(WriteClass::Delivery { byte_count })?)
    }

    /// Returns the group time for the deadlines in the state, and whether holds may expire by it now.
    pub fn prepare_hold_time(&mut self) -> Option<(u64, bool)> {
        let can_expire = self.can_log_timer_entry()
            && !self.context.clock.is_time_unknown()
            && !self.group.is_time_stopped(self.context);
        // Open holds get their new deadlines without waiting for the next maintenance.
        let has_holds = self.get_state().get_ledger().get_open_hold_count() > 0;
        if can_expire && has_holds && self.group.get_group_time(self.context).step_ms != 0 {
            self.group.log_due_time_mark(self.context);
            self.group.leader_state.as_ref()?;
        }
        Some((self.group.get_group_time(self.context).get_time_before_step_ms(), can_expire))
    }

    /// Keeps the records from the next offset on for a repair after the loss of `source_group` (X20).
    pub fn hold_trims_for_repair(&mut self, source_group: GroupId) -> Option<()> {
        let offset = self.get_state().get_next_offset();
        self.group.hold_trims_for_repair(self.context, offset, SweepScope::Group(source_group))
    }

    /// Notes that the next entry has a credit whose debit only this rack has (X23).
    pub fn record_exposed_credit(&mut self) {
        self.group.record_exposed_credit(self.context);
    }

    /// Logs the records that `fill_transaction` derives from `rows`, and returns its result.
    pub fn append_transaction<T>(
        &mut self,
        rows: &Rows,
        flush_mode: FlushMode,
        fill_transaction: impl FnOnce(&mut Transaction<'_>) -> T,
    ) -> Option<T> {
        let (group, context) = (&mut *self.group, &mut *self.context);
        let header = group.prepare_command_header(context);
        let mut transaction = Transaction::new(group.id.0, &group.leader_state.as_ref()?.state, rows, header);
        transaction.reuse_buffers(&mut context.encoder);
        transaction.set_generation(group.get_generation(context).0);
        transaction.set_hold_time(group.get_group_time(context).time_ms);
        let result = fill_transaction(&mut transaction);
        let counts = transaction.get_counts();
        if let Some(command) = transaction.into_command(&mut context.encoder) {
            context.storage.set_writes_deferrable(flush_mode == FlushMode::Deferrable);
            let index = group.append_command(context, command);
            context.storage.set_writes_deferrable(false);
            index?;
            context.counters.add_transaction_counts(counts);
        }
        Some(result)
    }

    /// This also works after the end of the leadership.
    pub fn reject_delivery(&mut self, address: ReplyAddress, leader_hint: Option<NodeId>) {
        self.context.channels.reject_delivery(&mut self.context.counters, address, leader_hint);
    }

    pub fn refuse_call(&mut self, caller: Caller, error: api::Error) {
        self.context.refuse_call(caller, error);
    }

    /// Returns the reply to the `Reconcile` that has logged the last entry.
    pub fn create_reconcile_reply(&self) -> api::ReconcileReply {
        self.group.create_reconcile_reply(self.context)
    }

    /// Answers a `Reconcile`. With `None` for one that could not be logged, this also works after the end of the leadership.
    pub fn finish_reconciliation(&mut self, caller: Caller, result: Option<Result<api::ReconcileReply, api::Error>>) {
        self.group.finish_reconciliation(self.context, caller, result);
    }
}
