//! Replays the transfers and holds in a group's final log.
//!
//! Money is conserved if each append has exactly the effects of its call, each debited credit is applied once, and each
//! hold is resolved once. `group.rs` checks that each call is in the log once, as it does for any append.

use foldhash::{HashMap, HashSet};
use smallvec::{SmallVec, smallvec};

use super::{
    HistoryIndex, OperationRef, ViolationKind,
    clock_offsets::{MAX_IGNORED_STEP_MS, find_stamped_call},
};
use crate::{
    history::{GroupLog, HoldSummary, LedgerEvent, LedgerRecord, Outcome},
    records::RecordId,
    transfer::{FEE, HOLD_TIMEOUT, TransferAction, TransferCall, compute_debit},
};

/// One effect of an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Movement {
    /// A change of a balance, in this group or through the outbox.
    Change {
        account: u32,
        delta: i64,
    },
    Opening {
        id: RecordId,
        account: u32,
        amount: u64,
    },
    Closing {
        id: RecordId,
    },
}

/// While timestamps wait for the slower clock of a new leader, each of its time marks raises them by 1 ms.
const MAX_MARK_ADVANCE_MS: u64 = 5;

type Movements = SmallVec<[Movement; 4]>;

#[derive(Clone, Copy)]
struct AccountState {
    balance: i64,
    min_balance: i64,
}

struct Replay<'a> {
    index: &'a HistoryIndex<'a>,
    group: u32,
    accounts: HashMap<u32, AccountState>,
    open_holds: HashMap<RecordId, HoldSummary>,
    /// The value of `downtime_ms` at the latest record of each open hold.
    hold_downtimes_ms: HashMap<RecordId, u64>,
    /// The sum of the gaps between the timestamps so far that are long enough for a step.
    downtime_ms: u64,
    last_timestamp_ms: u64,
    /// The deadline in the first record of each open hold.
    first_deadlines_ms: HashMap<RecordId, u64>,
    /// By how much the clocks of the group's leaders differ, or 0 if that is no step.
    max_step_back_ms: u64,
    /// The node that has stamped the latest call, and its first timestamp since that of another node.
    leadership: Option<(u16, u64)>,
    /// By how much the timestamp of the latest call can be ahead of its leader's clock.
    max_timestamp_lead_ms: u64,
    /// The holds that have expired since the last acknowledged call.
    expired_holds: Vec<(RecordId, LedgerRecord)>,
    /// The records that only give an open hold another deadline.
    extension_offsets: HashSet<u64>,
    violations: Vec<(ViolationKind, String)>,
}

/// Returns the violations in the ledger of `group`, whose calls are among `operations`. All logs must be complete.
pub(super) fn check_transfers<'a>(
    index: &'a HistoryIndex<'a>,
    group: u32,
    operations: &[OperationRef<'a>],
) -> Vec<(ViolationKind, String)> {
    let GroupLog { ledger, node_ids, .. } = &index.history.groups[group as usize];
    let leaders = operations.iter().map(|reference| reference.operation).filter(|call| call.outcome.is_success());
    let node_ids = node_ids.iter().map(|node_id| *node_id as u16).chain(leaders.map(|call| call.node_id));
    let mut replay = Replay {
        index,
        group,
        accounts: HashMap::default(),
        open_holds: HashMap::default(),
        hold_downtimes_ms: HashMap::default(),
        downtime_ms: 0,
        last_timestamp_ms: 0,
        first_deadlines_ms: HashMap::default(),
        max_step_back_ms: index.clock_offsets.compute_max_step_back_ms(node_ids),
        leadership: None,
        max_timestamp_lead_ms: 0,
        expired_holds: Vec::new(),
        extension_offsets: HashSet::default(),
        violations: Vec::new(),
    };
    ledger.iter().enumerate().for_each(|(record_index, record)| replay.apply_record(record_index, record));
    ledger.split_inclusive(|record| record.ends_append).for_each(|append| replay.check_append(append));
    for hold in std::mem::take(&mut replay.open_holds).into_values() {
        replay.violations.push((ViolationKind::WrongHold, format!("{hold:?} has never expired")));
    }
    for reference in operations {
        match index.find_transfer_call(reference.get_record_id(0)) {
            Some(call) if reference.operation.outcome == Outcome::Conflict => replay.check_refusal(*reference, call),
            Some(call) if reference.operation.outcome.is_success() => {
                replay.check_reported_balance(*reference, call, ledger)
            }
            _ => {}
        }
    }
    replay.violations
}

impl Replay<'_> {
    fn require(&mut self, condition: bool, kind: ViolationKind, record: &LedgerRecord, problem: &str) {
        if !condition {
            self.violations.push((kind, format!("{record:?} {problem}")));
        }
    }

    fn get_account(&mut self, account: u32) -> &mut AccountState {
        let balance = self.index.history.get_accounts().get_opening_balance(account);
        self.accounts.entry(account).or_insert(AccountState { balance, min_balance: balance })
    }

    fn apply_record(&mut self, record_index: usize, record: &LedgerRecord) {
        use ViolationKind::{WrongBalance, WrongCredit, WrongHold, WrongSnapshot};
        let gap_ms =
            record.timestamp_ms.saturating_sub(std::mem::replace(&mut self.last_timestamp_ms, record.timestamp_ms));
        self.downtime_ms += if gap_ms > MAX_IGNORED_STEP_MS { gap_ms } else { 0 };
        match record.event {
            LedgerEvent::Receipt(_) => self.apply_receipt(record),
            LedgerEvent::Change { account, delta, balance, source } => {
                let state = self.get_account(account);
                let is_sum = state.balance.checked_add(delta) == Some(balance);
                *state = AccountState { balance, min_balance: balance.min(state.min_balance) };
                self.require(
                    is_sum && balance >= 0,
                    WrongBalance,
                    record,
                    "is negative, or not the previous balance plus its delta",
                );
                if source.is_some_and(|(source_group, _)| source_group != self.group) {
                    let is_first = self.index.credits.is_first_application(self.group, record);
                    self.require(is_first, WrongCredit, record, "repeats a credit, or has no matching debit");
                }
            }
            LedgerEvent::Outbox(_) => {
                let credit = self.index.credits.find_credit(self.group, record_index);
                self.require(credit.is_some(), WrongCredit, record, "was never applied");
                let is_ordered = credit.is_none_or(|credit| credit.logical_time >= record.logical_time);
                self.require(is_ordered, WrongSnapshot, record, "was applied at a lower logical time");
            }
            // Only time that no replica has measured extends a hold, and only a slower clock moves its deadline back.
            LedgerEvent::Opened(hold) if let Some(previous) = self.open_holds.get_mut(&hold.id) => {
                let downtime_ms =
                    self.downtime_ms - self.hold_downtimes_ms.insert(hold.id, self.downtime_ms).unwrap_or(0);
                let min_deadline_ms =
                    self.first_deadlines_ms[&hold.id].max(previous.deadline_ms).saturating_sub(self.max_step_back_ms);
                let is_moved = (min_deadline_ms..=previous.deadline_ms + downtime_ms).contains(&hold.deadline_ms)
                    && hold.deadline_ms != previous.deadline_ms
                    && hold == HoldSummary { deadline_ms: hold.deadline_ms, ..*previous };
                *previous = hold;
                self.extension_offsets.insert(record.offset);
                self.require(
                    is_moved,
                    WrongHold,
                    record,
                    "replaces an open hold, and does not only move it by downtime or by the offset of two clocks",
                );
            }
            LedgerEvent::Opened(hold) => {
                self.open_holds.insert(hold.id, hold);
                self.hold_downtimes_ms.insert(hold.id, self.downtime_ms);
                self.first_deadlines_ms.insert(hold.id, hold.deadline_ms);
                let lead_ms = (record.timestamp_ms + HOLD_TIMEOUT.as_millis() as u64).checked_sub(hold.deadline_ms);
                let has_timeout = lead_ms.is_some_and(|lead_ms| lead_ms <= self.max_timestamp_lead_ms);
                self.require(has_timeout, WrongHold, record, "has a wrong deadline");
            }
            LedgerEvent::Closed(hold) | LedgerEvent::Expired(hold) => {
                self.hold_downtimes_ms.remove(&hold.id);
                self.first_deadlines_ms.remove(&hold.id);
                let was_open = self.open_holds.remove(&hold.id) == Some(hold);
                self.require(was_open, WrongHold, record, "resolves a hold that is not open");
                let is_timely = if let LedgerEvent::Expired(_) = record.event {
                    self.expired_holds.push((hold.id, *record));
                    record.timestamp_ms >= hold.deadline_ms
                } else {
                    record.timestamp_ms < hold.deadline_ms + self.max_timestamp_lead_ms
                };
                self.require(is_timely, WrongHold, record, "is on the wrong side of the deadline");
            }
        }
    }

    fn apply_receipt(&mut self, record: &LedgerRecord) {
        self.max_timestamp_lead_ms = self.max_step_back_ms;
        let Some(call) = find_stamped_call(self.index, record) else { return };
        let node_id = call.operation.node_id;
        self.leadership.take_if(|(leader_id, _)| *leader_id != node_id);
        let (_, first_timestamp_ms) = *self.leadership.get_or_insert((node_id, record.timestamp_ms));
        if record.timestamp_ms > first_timestamp_ms + MAX_MARK_ADVANCE_MS {
            self.max_timestamp_lead_ms = 0;
        }
        // By the clocks of the clients, each of these holds has lasted at most from the start of its call to the end of `call`.
        for (id, expiry) in std::mem::take(&mut self.expired_holds) {
            let Some(opening) = self.index.find_writer(id) else { continue };
            let max_age_us = call.get_widened_interval().end.saturating_sub(opening.get_widened_interval().start);
            // Both timestamps are rounded down.
            let has_lasted = max_age_us / 1000 + 1 + MAX_IGNORED_STEP_MS >= HOLD_TIMEOUT.as_millis() as u64;
            self.require(
                has_lasted,
                ViolationKind::WrongHold,
                &expiry,
                "precedes its timeout by the clocks of the clients",
            );
        }
    }

    /// Compares the effects of `append` with those that its call and its expiries require.
    fn check_append(&mut self, append: &[LedgerRecord]) {
        let (mut expected, mut actual) = (Movements::new(), Movements::new());
        for record in append {
            match record.event {
                LedgerEvent::Receipt(id) => expected
                    .extend(self.index.find_transfer_call(id).into_iter().flat_map(|call| self.list_movements(call))),
                LedgerEvent::Expired(hold) => expected.push(create_credit(hold.account, hold.amount)),
                LedgerEvent::Change { source: Some((source_group, _)), .. } if source_group != self.group => {}
                LedgerEvent::Change { account, delta, .. } => actual.push(Movement::Change { account, delta }),
                LedgerEvent::Outbox(credit) => actual.push(create_credit(credit.account, credit.amount)),
                LedgerEvent::Opened(_) if self.extension_offsets.contains(&record.offset) => {}
                LedgerEvent::Opened(HoldSummary { id, account, amount, .. }) => {
                    actual.push(Movement::Opening { id, account, amount })
                }
                LedgerEvent::Closed(hold) => actual.push(Movement::Closing { id: hold.id }),
            }
        }
        for movements in [&mut expected, &mut actual] {
            movements.retain(|movement| !matches!(movement, Movement::Change { delta: 0, .. }));
            movements.sort_unstable();
        }
        if expected != actual {
            let message = format!("the append at offset {} has {actual:?}, expected {expected:?}", append[0].offset);
            self.violations.push((ViolationKind::WrongBalance, message));
        }
    }

    fn list_movements(&self, call: TransferCall) -> Movements {
        let (history, account) = (self.index.history, call.payer);
        let payee_amount = call.compute_payee_amount(history.workload.seed);
        let compute_amount = |id| compute_debit(history.workload.seed, id);
        let debit = Movement::Change { account, delta: -(compute_amount(call.id) as i64) };
        let mut movements: Movements = match call.action {
            TransferAction::Pay => smallvec![debit],
            TransferAction::Hold => {
                smallvec![debit, Movement::Opening { id: call.id, account, amount: compute_amount(call.id) }]
            }
            TransferAction::Capture(id) | TransferAction::Void(id) => {
                let remainder = compute_amount(id) - payee_amount.map_or(0, |amount| amount + FEE);
                smallvec![Movement::Closing { id }, create_credit(account, remainder)]
            }
        };
        if let Some(amount) = payee_amount {
            movements.extend([
                create_credit(call.payee, amount),
                create_credit(history.get_accounts().get_fee_account(call.group), FEE),
            ]);
        }
        movements
    }

    fn check_refusal(&mut self, reference: OperationRef<'_>, call: TransferCall) {
        let is_justified = match call.action {
            TransferAction::Pay | TransferAction::Hold => {
                self.get_account(call.payer).min_balance
                    < compute_debit(self.index.history.workload.seed, call.id) as i64
            }
            // Timestamps are rounded down to milliseconds.
            TransferAction::Capture(id) | TransferAction::Void(id) => self.index.find_writer(id).is_some_and(|hold| {
                reference.get_widened_interval().end + 1000
                    >= hold.get_widened_interval().start + HOLD_TIMEOUT.as_micros() as u64
            }),
        };
        if !is_justified {
            let message = format!("{reference} was refused, although its payer had the amount or its hold was open");
            self.violations.push((ViolationKind::WrongCondition, message));
        }
    }

    fn check_reported_balance(&mut self, reference: OperationRef<'_>, call: TransferCall, ledger: &[LedgerRecord]) {
        let records = &ledger[ledger.partition_point(|record| record.offset < reference.operation.offset)..];
        let balance = records.iter().find_map(|record| match record.event {
            LedgerEvent::Change { delta: ..0, balance, .. } => Some(balance as i32),
            _ => record.ends_append.then_some(i32::MIN),
        });
        if matches!(call.action, TransferAction::Pay | TransferAction::Hold)
            && balance != Some(reference.operation.balance)
        {
            let message =
                format!("{reference} reports the balance {}, and the log has {balance:?}", reference.operation.balance);
            self.violations.push((ViolationKind::WrongBalance, message));
        }
    }
}

fn create_credit(account: u32, amount: u64) -> Movement {
    Movement::Change { account, delta: amount as i64 }
}
