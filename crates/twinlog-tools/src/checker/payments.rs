//! Replays the payments in a group's final log, and compares the balances, declines and repeats with the replies.
//!
//! `group.rs` checks that each payment is in the log once, at its offset and in real-time order, as it does for any
//! append.

use foldhash::{HashMap, HashMapExt, HashSet};

use super::{HistoryIndex, OperationRef, ViolationKind};
use crate::{
    history::{GroupLog, KeyState, Outcome},
    payment::{OPENING_BALANCE, compute_delta},
    records::{RECEIPT_KEY, RecordId, is_account_key},
};

/// A balance that an account had, and when the payment that caused it was in flight.
#[derive(Clone, Copy)]
struct BalanceState {
    balance: i64,
    start_us: u64,
    /// The earliest acknowledgement of this or a later payment. From then on, no earlier balance is current.
    superseding_us: u64,
}

/// The payments of one group.
pub(super) struct Ledger<'a> {
    index: &'a HistoryIndex<'a>,
    log: &'a GroupLog,
    /// False if the log may lack payments that a reply has seen.
    is_complete: bool,
    /// The attempts of each repeated payment, apart from the first.
    repeats: HashMap<RecordId, Vec<OperationRef<'a>>>,
    /// The accounts that have declined a payment, with every balance that they had, oldest first.
    declining_accounts: HashMap<u32, Vec<BalanceState>>,
    violations: Vec<(ViolationKind, String)>,
}

impl<'a> Ledger<'a> {
    pub fn new(
        index: &'a HistoryIndex<'a>,
        log: &'a GroupLog,
        operations: &[OperationRef<'a>],
        is_complete: bool,
    ) -> Self {
        let (mut repeats, mut declining_accounts) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for reference in operations.iter().filter(|reference| reference.operation.kind.has_idempotency_key()) {
            if let Some(id) = reference.operation.get_repeated_id() {
                repeats.entry(id).or_default().push(*reference);
            }
            if reference.operation.kind.is_payment() && reference.operation.outcome == Outcome::Conflict {
                declining_accounts.insert(reference.operation.key, Vec::new());
            }
        }
        Self { index, log, is_complete, repeats, declining_accounts, violations: Vec::new() }
    }

    /// Returns whether a repeat of the payment `id` can have applied it.
    pub fn may_be_applied_by_repeat(&self, id: RecordId) -> bool {
        let mut outcomes = self.repeats.get(&id).into_iter().flatten().map(|repeat| repeat.operation.outcome);
        outcomes.any(|outcome| outcome.is_success() || outcome == Outcome::Unknown)
    }

    /// Returns why a get cannot have found `state`, if that is an account which no payment of the load had changed.
    pub fn find_initial_balance_error(&self, state: &KeyState) -> Option<String> {
        let is_initial = state.latest.is_none_or(|(version, _)| version < self.log.initial_offset);
        if !is_account_key(state.key) || !is_initial {
            return None;
        }
        let (actual, expected) =
            (state.latest.and_then(|(_, record)| record.get_balance()), self.get_initial_balance(state.key));
        (actual != Some(expected))
            .then(|| format!("it returned the balance {actual:?}, but the preload left {expected}"))
    }

    /// Checks every balance, decline and repeat among `operations`, and returns the violations.
    pub fn check_payments(&mut self, operations: &[OperationRef<'a>]) -> Vec<(ViolationKind, String)> {
        self.replay_log();
        for reference in operations.iter().filter(|reference| reference.operation.kind.is_payment()) {
            match reference.operation.outcome {
                Outcome::Conflict if self.is_complete => self.check_decline(*reference),
                outcome if outcome.is_success() => self.check_reported_balance(*reference),
                _ => {}
            }
        }
        if self.is_complete {
            self.check_repeats();
        }
        std::mem::take(&mut self.violations)
    }

    fn get_initial_balance(&self, account: u32) -> i64 {
        let balances = &self.log.initial_balances;
        balances.binary_search_by_key(&account, |(key, _)| *key).map_or(OPENING_BALANCE, |index| balances[index].1)
    }

    /// Checks that each logged balance is the previous one plus its payment's amount, and not negative.
    fn replay_log(&mut self) {
        let (log, seed) = (self.log, self.index.history.workload.seed);
        let mut balances = HashMap::<u32, i64>::new();
        for (index, record) in log.records.iter().enumerate().filter(|(_, record)| is_account_key(record.key)) {
            let offset = log.first_offset + index as u64;
            let receipt = log.records.get(index + 1).filter(|receipt| receipt.key == RECEIPT_KEY);
            let payment = receipt.and_then(|receipt| self.index.find_writer(receipt.id));
            let (Some(balance), Some(payment)) = (record.get_balance(), payment) else {
                let message = format!("the record at offset {offset} is not the balance of a payment: {record:?}");
                self.violations.push((ViolationKind::DamagedRecord, message));
                continue;
            };
            let delta = compute_delta(seed, payment.get_record_id(1));
            let previous = match balances.insert(record.key, balance) {
                Some(previous) => previous,
                None if log.first_offset == log.initial_offset => self.get_initial_balance(record.key),
                // Retention has dropped the earlier balance unread.
                None => balance - delta,
            };
            if balance != previous + delta || balance < 0 {
                let message =
                    format!("{payment} changed the balance {previous} by {delta} to {balance} at offset {offset}");
                self.violations.push((ViolationKind::WrongBalance, message));
            }
            if let Some(states) = self.declining_accounts.get_mut(&record.key) {
                let interval_us = payment.get_widened_interval();
                let superseding_us = if payment.operation.outcome.is_success() { interval_us.end } else { u64::MAX };
                states.push(BalanceState { balance, start_us: interval_us.start, superseding_us });
            }
        }
        for states in self.declining_accounts.values_mut() {
            let mut earliest_us = u64::MAX;
            for state in states.iter_mut().rev() {
                earliest_us = earliest_us.min(state.superseding_us);
                state.superseding_us = earliest_us;
            }
        }
    }

    fn check_reported_balance(&mut self, payment: OperationRef<'a>) {
        let (offset, reported) = (payment.operation.offset, i64::from(payment.operation.balance));
        // A payment that is not at its offset is a lost write, or an accepted loss.
        if let Some([record, receipt]) = self.log.get_records(offset..offset.saturating_add(2))
            && receipt.id == payment.get_record_id(1)
            && record.get_balance() != Some(reported)
        {
            let message =
                format!("{payment} reported the balance {reported}, but the log has {:?}", record.get_balance());
            self.violations.push((ViolationKind::WrongBalance, message));
        }
    }

    /// Checks that the account had too little at some time between the payment's first attempt and this answer.
    fn check_decline(&mut self, payment: OperationRef<'a>) {
        let id = payment.get_record_id(1);
        let start_us = self.index.find_writer(id).unwrap_or(payment).get_widened_interval().start;
        let end_us = payment.get_widened_interval().end;
        let states = &self.declining_accounts[&payment.operation.key];
        let completed_count = states.partition_point(|state| state.superseding_us < start_us);
        let first_balance = match completed_count.checked_sub(1) {
            Some(index) => states[index].balance,
            None => self.get_initial_balance(payment.operation.key),
        };
        let concurrent_states = states[completed_count..].iter().take_while(|state| state.start_us <= end_us);
        let lowest_balance = concurrent_states.map(|state| state.balance).fold(first_balance, i64::min);
        let delta = compute_delta(self.index.history.workload.seed, id);
        if lowest_balance + delta >= 0 {
            let message = format!("{payment} of {delta} was declined, but the balance was at least {lowest_balance}");
            self.violations.push((ViolationKind::WrongCondition, message));
        }
    }

    /// Checks that all attempts of a payment have one result, and that at most one is not marked as a repeat.
    fn check_repeats(&mut self) {
        let receipts = self.log.records.iter().filter(|record| record.key == RECEIPT_KEY);
        let applied_ids: HashSet<_> =
            receipts.map(|record| record.id).filter(|id| self.repeats.contains_key(id)).collect();
        for (id, repeats) in &self.repeats {
            let attempts: Vec<_> = self.index.find_writer(*id).into_iter().chain(repeats.iter().copied()).collect();
            let declined = attempts.iter().find(|attempt| attempt.operation.outcome == Outcome::Conflict);
            if let Some(declined) = declined
                && applied_ids.contains(id)
            {
                self.violations
                    .push((ViolationKind::WrongRepeat, format!("{declined} was declined, and also applied")));
            }
            let mut first_results = attempts
                .iter()
                .filter(|attempt| attempt.operation.outcome.is_success() && !attempt.operation.is_deduplicated);
            if let (Some(first), Some(second)) = (first_results.next(), first_results.next()) {
                let message = format!("neither {first} nor its repeat {second} is marked as deduplicated");
                self.violations.push((ViolationKind::WrongRepeat, message));
            }
        }
    }
}
