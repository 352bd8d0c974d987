//! The state of one leadership of a group with transfers. The next leader derives its own from the log.

mod corrections;
mod entry_sharing;
mod holds;
mod receiving;
mod sending;

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use twinlog_consensus::{LogIndex, MonotonicTime, NodeId, ReadRound};
use twinlog_state_machine::{AppliedState, CreditReceiver, CreditSender, HoldExpiry};
use twinlog_storage::ReadId;

use self::corrections::Corrections;
use self::entry_sharing::EntrySharing;
pub(super) use self::holds::WriteOffScan;
use self::receiving::{Inbox, PendingAcknowledgement};
pub(super) use self::sending::OutboxLimits;
use super::leader_log::{FlushMode, LeaderLog};
use super::row_lookup::RowLookup;
use crate::calls::{Caller, KeyLookupResult};
use crate::channels::{LedgerHandle, NodeChannels};
use crate::group::safety::LogSafety;

/// The period in which a leader looks for expired holds. A failover can add a second one.
const TIMER_PERIOD: Duration = Duration::from_millis(250);
/// The work of the timer may start this much earlier, together with another entry.
const MAX_TIMER_ADVANCE: Duration = Duration::from_millis(50);
const TIMERS_PER_SETTLEMENT: u8 = 4;

/// A method that returns `None` has relied on an entry that the [`LeaderLog`] has not accepted, so the state must end.
pub(crate) struct LedgerLeader {
    handle: LedgerHandle,
    sender: CreditSender,
    /// The start of this state, if an earlier leader may have settled credits.
    inherited_at: Option<MonotonicTime>,
    /// Where the debits were when the last credits became sendable.
    debit_safety: Option<LogSafety>,
    /// Set in an inherited state until [`Self::end_recovery_check`].
    may_have_missed_recovery: bool,
    inbox: Inbox,
    entry_sharing: EntrySharing,
    /// In ascending order of index.
    acknowledgements: VecDeque<PendingAcknowledgement>,
    receiver: CreditReceiver,
    expiry: HoldExpiry,
    /// Set from the timer until no timer of a hold is due.
    is_expiry_due: bool,
    /// When the timer is due, unless its work is done.
    timer_due_at: Option<MonotonicTime>,
    timers_since_settlement: u8,
    /// The last entry that the timer has caused. A leader that cannot commit logs no further one.
    timer_index: LogIndex,
    /// The group's share of the node's outbox memory.
    charged_bytes: usize,
    /// Confirms that this leader was current when a channel last stopped.
    stop_round: Option<ReadRound>,
    /// Set from a failed lookup of settled positions until the timer.
    has_position_lookup_failed: bool,
    inbox_lookup: RowLookup,
    expiry_lookup: RowLookup,
    position_lookup: RowLookup,
    corrections: Option<Box<Corrections>>,
    write_off_scan: Option<Box<WriteOffScan>>,
}

impl LedgerLeader {
    /// Starts the timer of `handle`. `state` is that at the end of the log.
    pub(super) fn new(
        (handle, now): (LedgerHandle, MonotonicTime),
        (state, generation, term): (&AppliedState, u64, u64),
        channels: &mut NodeChannels,
        random: &mut impl Rng,
    ) -> Self {
        // The groups that a node takes over together must not settle together.
        let timer_due_at = now + TIMER_PERIOD.mul_f64(random.random());
        channels.start_timer(timer_due_at, handle);
        Self {
            handle,
            sender: CreditSender::new(state, generation),
            inherited_at: state.has_ledger().then_some(now),
            debit_safety: None,
            may_have_missed_recovery: state.has_ledger(),
            inbox: Inbox::default(),
            entry_sharing: EntrySharing::default(),
            acknowledgements: VecDeque::new(),
            receiver: CreditReceiver::new(state, generation, term),
            expiry: HoldExpiry::default(),
            is_expiry_due: false,
            timer_due_at: Some(timer_due_at),
            timers_since_settlement: random.random_range(0..TIMERS_PER_SETTLEMENT),
            timer_index: LogIndex(0),
            charged_bytes: 0,
            stop_round: None,
            has_position_lookup_failed: false,
            inbox_lookup: RowLookup::default(),
            expiry_lookup: RowLookup::default(),
            position_lookup: RowLookup::default(),
            corrections: None,
            write_off_scan: None,
        }
    }

    /// Rejects all deliveries, and returns the callers of the corrections that have no reply yet.
    pub(super) fn end_leadership(mut self, log: &mut LeaderLog<'_>, leader_hint: Option<NodeId>) -> Vec<Caller> {
        log.get_channels().charge_outbox(self.charged_bytes, 0);
        self.reject_all_deliveries(log, leader_hint);
        self.corrections.map_or_else(Vec::new, |corrections| corrections.into_callers())
    }

    /// Returns whether the group may have had no leader at a forced recovery, and that is not checked yet.
    pub(super) fn may_have_missed_recovery(&self) -> bool {
        self.may_have_missed_recovery
    }

    pub(super) fn end_recovery_check(&mut self) {
        self.may_have_missed_recovery = false;
    }

    /// Does the work that new deliveries, commits and copies allow.
    #[inline]
    pub(super) fn advance_ledger(&mut self, log: &mut LeaderLog<'_>) -> Option<()> {
        if self.entry_sharing.poll_inbox(log.get_now(), log.get_last_index()) {
            self.apply_deliveries(log)?;
        }
        if self.entry_sharing.has_new_entry(log.get_last_index())
            && self.timer_due_at.take_if(|due_at| *due_at <= log.get_now() + MAX_TIMER_ADVANCE).is_some()
        {
            self.run_periodic_work(log)?;
        }
        self.expire_holds(log)?;
        self.entry_sharing.finish_step(log.get_last_index());
        self.load_settled_positions(log);
        self.send_protected_credits(log);
        self.release_acknowledgements(log);
        Some(())
    }

    /// Ignores the timer of an earlier leadership.
    pub(super) fn handle_timer(
        &mut self,
        log: &mut LeaderLog<'_>,
        due_at: MonotonicTime,
        handle: LedgerHandle,
    ) -> Option<()> {
        if handle != self.handle {
            return Some(());
        }
        // The phase survives a pause of the process.
        let period_count = log.get_now().duration_since(due_at).div_duration_f64(TIMER_PERIOD) as u32 + 1;
        let next_due_at = due_at + TIMER_PERIOD * period_count;
        log.get_channels().start_timer(next_due_at, handle);
        if self.timer_due_at.replace(next_due_at).is_some() {
            self.run_periodic_work(log)?;
            log.mark_ready();
        }
        Some(())
    }

    /// Settles credits if that is due, and lets the next [`Self::expire_holds`] look for expired holds.
    fn run_periodic_work(&mut self, log: &mut LeaderLog<'_>) -> Option<()> {
        (self.is_expiry_due, self.has_position_lookup_failed) = (true, false);
        self.timers_since_settlement = (self.timers_since_settlement + 1) % TIMERS_PER_SETTLEMENT;
        if self.timers_since_settlement == 0 {
            self.receiver.evict_idle_channels();
            self.release_unused_memory();
        }
        self.sender.request_copy_predecessors();
        self.load_settled_positions(log);
        let max_node_bytes = log.get_max_outbox_bytes();
        if self.timer_index <= log.get_commit_index()
            && (self.timers_since_settlement == 0 || self.exceeds_memory_share(log.get_channels(), max_node_bytes, 2))
            && log.can_log_timer_entry()
        {
            self.settle_credits(log)?;
        }
        Some(())
    }

    /// Continues the work that has waited for the lookup `read_id`. The result is exact only now.
    pub(super) fn handle_lookup(
        &mut self,
        log: &mut LeaderLog<'_>,
        read_id: ReadId,
        result: KeyLookupResult,
    ) -> Option<()> {
        if self.inbox_lookup.awaits_read(read_id) {
            self.inbox_lookup.set_result(result);
            self.apply_deliveries(log)?;
        } else if self.expiry_lookup.awaits_read(read_id) {
            self.expiry_lookup.set_result(result);
            self.expire_holds(log)?;
        } else if self.position_lookup.awaits_read(read_id) {
            self.position_lookup.set_result(result);
            self.load_settled_positions(log);
        } else {
            self.handle_correction_lookup(log, read_id, result)?;
        }
        log.mark_ready();
        Some(())
    }
}
