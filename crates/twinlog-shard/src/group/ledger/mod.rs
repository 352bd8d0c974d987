//! What a leader does for transfers and holds besides serving calls. `docs/internals/transfers.md` has the rules.
//!
//! A group that has never had a transfer has no [`LedgerLeader`].

mod holds;
mod receiving;
mod repair;
mod row_lookup;
mod sending;
mod status;
mod write_off;

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use twinlog_consensus::{LogIndex, MonotonicTime, ReadRound, prefetch_value};
use twinlog_proto::v1::{ChannelCorrection, ErrorCode};
use twinlog_state_machine::{
    CreditReceiver, CreditSender, HoldExpiry, LedgerState, Rows, Transaction, TransactionCounts,
};
use twinlog_storage::ReadId;

use self::receiving::{Inbox, PendingAcknowledgement};
use self::row_lookup::RowLookup;
use self::write_off::WriteOffScan;
use super::Group;
use super::safety::LogSafety;
use crate::calls::{Call, KeyLookupResult};
use crate::channels::LedgerHandle;
use crate::context::ShardContext;

/// The period in which a leader looks for expired holds. A failover can add a second one.
const TIMER_PERIOD: Duration = Duration::from_millis(250);
const TIMERS_PER_SETTLEMENT: u8 = 4;

/// The state of one leadership. The next leader derives its own from the log.
pub(crate) struct LedgerLeader {
    handle: LedgerHandle,
    sender: CreditSender,
    /// The start of this state, if an earlier leader may have settled credits.
    inherited_at: Option<MonotonicTime>,
    /// Where the debits were when the last credits became sendable.
    debit_safety: Option<LogSafety>,
    /// Set in an inherited state until [`Group::hold_trims_after_election`].
    may_have_missed_recovery: bool,
    inbox: Inbox,
    /// In ascending order of index.
    acknowledgements: VecDeque<PendingAcknowledgement>,
    receiver: CreditReceiver,
    expiry: HoldExpiry,
    /// Set from the timer until no timer of a hold is due.
    is_expiry_due: bool,
    timers_since_settlement: u8,
    /// The last entry that the timer has caused. A leader that cannot commit logs no further one.
    timer_index: LogIndex,
    /// The group's share of the node's `outbox_bytes`.
    charged_bytes: usize,
    /// Confirms that this leader was current when a channel last stopped.
    stop_round: Option<ReadRound>,
    /// Set from a failed lookup of settled positions until the timer.
    has_position_lookup_failed: bool,
    inbox_lookup: RowLookup,
    expiry_lookup: RowLookup,
    position_lookup: RowLookup,
    /// The corrections of channels that wait for `correction_lookup`.
    corrections: VecDeque<Call<Box<ChannelCorrection>>>,
    correction_lookup: RowLookup,
    write_off_scan: Option<Box<WriteOffScan>>,
}

impl Group {
    /// Creates the [`LedgerLeader`] of a leader that has none, unless the group awaits a restore. A credit would end
    /// the lock of an empty group.
    pub(super) fn start_ledger(&mut self, context: &mut ShardContext) {
        let (None, Some(leader)) = (&self.ledger, &self.leader_state) else { return };
        if self.awaits_restore(context) {
            return;
        }
        let handle = context.channels.create_handle(self.id);
        let (generation, term) = (self.get_generation(context).0, self.replica.get_epoch().term.0);
        context.channels.router.initialize_attempt_numbers(|| context.random.random_range(1..1 << 34));
        // The groups that a node takes over together must not settle together.
        let delay = TIMER_PERIOD.mul_f64(context.random.random());
        context.channels.start_timer(context.now.monotonic + delay, handle);
        self.ledger = Some(Box::new(LedgerLeader {
            handle,
            sender: CreditSender::new(&leader.state, generation),
            inherited_at: leader.state.has_ledger().then_some(context.now.monotonic),
            debit_safety: None,
            may_have_missed_recovery: leader.state.has_ledger(),
            inbox: Inbox::default(),
            acknowledgements: VecDeque::new(),
            receiver: CreditReceiver::new(&leader.state, generation, term),
            expiry: HoldExpiry::default(),
            is_expiry_due: false,
            timers_since_settlement: context.random.random_range(0..TIMERS_PER_SETTLEMENT),
            timer_index: LogIndex(0),
            charged_bytes: 0,
            stop_round: None,
            has_position_lookup_failed: false,
            inbox_lookup: RowLookup::default(),
            expiry_lookup: RowLookup::default(),
            position_lookup: RowLookup::default(),
            corrections: VecDeque::new(),
            correction_lookup: RowLookup::default(),
            write_off_scan: None,
        }));
        self.track_outbox(context);
    }

    /// Continues the transfers and holds that a new leader has inherited.
    pub(super) fn resume_ledger(&mut self, context: &mut ShardContext) {
        self.prepare_recovery_mark(context);
        if self.leader_state.as_ref().is_some_and(|leader| leader.state.has_ledger()) {
            self.start_ledger(context);
        }
    }

    pub(super) fn end_ledger(&mut self, context: &mut ShardContext) {
        let Some(mut ledger) = self.ledger.take() else { return };
        context.channels.outbox_bytes -= ledger.charged_bytes;
        context.calls.credit_waits.end_group_waits(self.id);
        ledger.reject_all_deliveries(context, self.find_leader_hint(context));
        for call in ledger.corrections {
            context
                .refuse_call(call.caller, self.create_leader_error(context, ErrorCode::NotLeader, "no longer leads"));
        }
    }

    /// Starts to load what [`Self::prefetch_ledger`] reads.
    #[inline]
    pub fn prefetch_ledger_pointers(&self) {
        prefetch_value(&self.ledger);
        prefetch_value(&self.leader_state);
        prefetch_value(&self.is_ready);
    }

    /// Starts to load what [`Self::advance_ledger`] needs into the CPU's cache.
    #[inline]
    pub fn prefetch_ledger(&self) {
        if let (Some(ledger), Some(leader)) = (self.ledger.as_deref(), &self.leader_state) {
            prefetch_value(ledger);
            prefetch_value(leader.state.get_ledger());
        }
    }

    /// Does the work that new deliveries, commits and copies allow.
    #[inline]
    pub(super) fn advance_ledger(&mut self, context: &mut ShardContext) {
        if !context.channels.unlogged_marks.is_empty() && self.can_serve_calls(context) {
            self.log_recovery_mark(context);
        }
        if self.ledger.is_some() {
            self.hold_trims_after_election(context);
            self.apply_deliveries(context);
            self.expire_holds(context);
            self.load_settled_positions(context);
            self.send_protected_credits(context);
            self.release_acknowledgements(context);
        }
    }

    pub fn handle_ledger_timer(&mut self, context: &mut ShardContext, due_at: MonotonicTime, handle: LedgerHandle) {
        let Some(ledger) = self.ledger.as_mut().filter(|ledger| ledger.handle == handle) else { return };
        // The phase survives a pause of the process.
        let period_count = context.now.monotonic.duration_since(due_at).div_duration_f64(TIMER_PERIOD) as u32 + 1;
        context.channels.start_timer(due_at + TIMER_PERIOD * period_count, handle);
        (ledger.is_expiry_due, ledger.has_position_lookup_failed) = (true, false);
        ledger.timers_since_settlement = (ledger.timers_since_settlement + 1) % TIMERS_PER_SETTLEMENT;
        if ledger.timers_since_settlement == 0 {
            ledger.receiver.evict_idle_channels();
            ledger.release_unused_memory();
        }
        if ledger.timer_index <= self.replica.get_commit_index()
            && (ledger.timers_since_settlement == 0 || ledger.exceeds_memory_share(context, 2))
            && self.can_serve_calls(context)
            && !context.clock.awaits_confirmation()
        {
            self.settle_credits(context);
        }
        self.mark_ready(context);
    }

    /// Continues the work that has waited for the lookup `read_id`. The result is exact only now.
    pub fn handle_ledger_lookup(&mut self, context: &mut ShardContext, read_id: ReadId, result: KeyLookupResult) {
        let Some(ledger) = &mut self.ledger else { return };
        if ledger.inbox_lookup.awaits_read(read_id) {
            ledger.inbox_lookup.set_result(result);
            self.apply_deliveries(context);
        } else if ledger.expiry_lookup.awaits_read(read_id) {
            ledger.expiry_lookup.set_result(result);
            self.expire_holds(context);
        } else if ledger.position_lookup.awaits_read(read_id) {
            ledger.position_lookup.set_result(result);
            self.load_settled_positions(context);
        } else if ledger.correction_lookup.awaits_read(read_id) {
            ledger.correction_lookup.set_result(result);
            self.apply_corrections(context);
        }
        self.mark_ready(context);
    }

    /// Logs the records that `fill_transaction` derives from `rows`, and returns its result. Returns `None` if the
    /// replica accepts no command.
    fn log_transaction<T>(
        &mut self,
        context: &mut ShardContext,
        rows: &Rows,
        fill_transaction: impl FnOnce(&mut LedgerLeader, &LedgerState, &mut Transaction<'_>) -> T,
    ) -> Option<T> {
        let header = self.prepare_command_header(context);
        let state = &self.leader_state.as_ref()?.state;
        let mut transaction = Transaction::new(self.id.0, state, rows, header);
        transaction.set_generation(self.get_generation(context).0);
        transaction.set_hold_time(self.get_group_time(context).time_ms);
        let result = fill_transaction(self.ledger.as_mut()?, state.get_ledger(), &mut transaction);
        let counts = transaction.get_counts();
        let Some(command) = transaction.into_command(&mut context.encoder) else { return Some(result) };
        if self.append_command(context, command).is_none() {
            // `fill_transaction` has relied on the entry.
            self.end_ledger(context);
            self.resume_ledger(context);
            return None;
        }
        context.add_transaction_counts(counts);
        Some(result)
    }
}

impl ShardContext {
    pub(super) fn add_transaction_counts(&mut self, counts: TransactionCounts) {
        self.counters.sent_credits += counts.sent_credits;
        self.counters.applied_credits += counts.applied_credits;
        self.counters.credit_rejections += counts.rejected_credits;
        self.counters.opened_holds += counts.opened_holds;
        self.counters.expired_holds += counts.expired_holds;
    }
}
