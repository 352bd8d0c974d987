//! Checks transfers, holds and snapshots against the final logs of their groups.

use std::collections::BTreeMap;

use super::{Check, Report};
use crate::history::Event;
use crate::ledger_history::{
    Change, Credit, CreditState, LedgerEvent, LedgerRecord, Snapshot, Transfer, TransferReply,
};

/// The generation and the records of each group.
type FinalLogs<'a> = BTreeMap<u32, (u64, &'a [LedgerRecord])>;

/// What the final logs have of each request and each credit.
#[derive(Default)]
struct LogIndex<'a> {
    request_counts: BTreeMap<&'a str, usize>,
    /// By the ID of the credit.
    outcomes: BTreeMap<&'a str, Vec<(Credit, CreditState)>>,
}

pub(super) fn check_ledger(events: &[Event], report: &mut Report) {
    let events = events.iter().filter_map(|event| if let Event::Ledger(event) = event { Some(event) } else { None });
    let (mut logs, mut index) = (FinalLogs::new(), LogIndex::default());
    for event in events.clone() {
        if let LedgerEvent::FinalLog { group, generation, records } = event {
            report.group = Some(*group);
            logs.insert(*group, (*generation, records));
            index.add_log(*group, records);
            check_log(*group, records, report);
        }
    }
    // Without the logs, the history has an incident.
    for event in events.filter(|_| !logs.is_empty()) {
        match event {
            LedgerEvent::Transfer(transfer) => {
                report.group = Some(transfer.group);
                let generation = logs.get(&transfer.group).map_or(0, |(generation, _)| *generation);
                check_transfer(transfer, generation, &mut index, report);
            }
            LedgerEvent::Snapshot { logical_time, contents } => check_snapshot(&logs, *logical_time, contents, report),
            LedgerEvent::FinalLog { .. } => {}
        }
    }
    for (id, outcomes) in index.outcomes {
        report.add_violation(Check::Credits, format!("no request has the credit {id}: {outcomes:?}"));
    }
}

impl<'a> LogIndex<'a> {
    fn add_log(&mut self, group: u32, records: &'a [LedgerRecord]) {
        for record in records {
            let (key, amount, state) = match &record.change {
                Change::Balance { key, delta, .. } => (key, *delta, CreditState::Applied),
                Change::OpenedHold(hold) => (&hold.key, hold.amount, CreditState::Rejected),
                Change::Request { id } => {
                    *self.request_counts.entry(id).or_default() += 1;
                    continue;
                }
                _ => continue,
            };
            if let Some((_, id)) = &record.origin {
                self.outcomes
                    .entry(id)
                    .or_default()
                    .push((Credit { id: id.clone(), group, key: key.clone(), amount }, state));
            }
        }
    }
}

/// Checks that each append conserves money, and that each hold resolves once and in time.
fn check_log(group: u32, records: &[LedgerRecord], report: &mut Report) {
    let (mut balances, mut open_holds, mut append_total) = (BTreeMap::new(), BTreeMap::new(), 0);
    // A step of the group's time exceeds 50 ms, and lies between two timestamps.
    let (mut downtime_ms, mut last_timestamp, mut hold_downtimes_ms) = (0, 0, BTreeMap::new());
    for record in records {
        let gap_ms = record.timestamp.saturating_sub(std::mem::replace(&mut last_timestamp, record.timestamp));
        downtime_ms += if gap_ms > 50 { gap_ms } else { 0 };
        let mut require = |is_satisfied: bool, check: Check, reason: &str| {
            if !is_satisfied {
                report.add_violation(check, format!("{reason}: {record:?}"));
            }
        };
        let amount = match &record.change {
            Change::Balance { key, delta, balance } => {
                let previous_balance = balances.insert(key, *balance).unwrap_or(0);
                require(
                    previous_balance + delta == *balance,
                    Check::Conservation,
                    "a balance does not follow from its delta",
                );
                require(*balance >= 0 || key == "external", Check::Conservation, "a balance is below its minimum");
                *delta
            }
            Change::Outbox(credit) => credit.amount,
            Change::OpenedHold(hold) => {
                match open_holds.insert(&hold.id, hold).zip(hold_downtimes_ms.insert(&hold.id, downtime_ms)) {
                    None => hold.amount,
                    // The clocks are right, so only time that no replica has measured can move a deadline.
                    Some((previous, previous_downtime_ms)) => {
                        let is_extended = (1..hold.deadline_ms).contains(&previous.deadline_ms)
                            && hold.deadline_ms - previous.deadline_ms <= downtime_ms - previous_downtime_ms
                            && (&previous.key, previous.amount) == (&hold.key, hold.amount);
                        require(
                            is_extended,
                            Check::Holds,
                            "a hold replaces an open one, and does not only extend it by downtime",
                        );
                        0
                    }
                }
            }
            Change::ClosedHold { hold, has_expired } => {
                require(open_holds.remove(&hold.id) == Some(hold), Check::Holds, "a hold ends that is not open");
                let is_due = (1..=record.timestamp).contains(&hold.deadline_ms);
                require(*has_expired == is_due, Check::Holds, "a hold expires early, or is captured late");
                -hold.amount
            }
            _ => 0,
        };
        let is_from_other_group = record.origin.as_ref().is_some_and(|(source, _)| *source != group);
        append_total += if is_from_other_group { 0 } else { amount };
        if record.last_in_append {
            require(std::mem::take(&mut append_total) == 0, Check::Conservation, "an append creates or destroys money");
        }
    }
    for hold in open_holds.values().filter(|hold| hold.deadline_ms > 0) {
        report.add_violation(Check::Holds, format!("{hold:?} has not expired"));
    }
}

/// Checks that each credit of a request in the log has one outcome, and that the replies agree with the logs.
fn check_transfer(transfer: &Transfer, final_generation: u64, index: &mut LogIndex, report: &mut Report) {
    let request_count = index.request_counts.get(transfer.id.as_str()).copied().unwrap_or(0);
    let mut reject = |check: Check, reason: String| report.add_violation(check, format!("{reason}: {transfer:?}"));
    let mut states = Vec::new();
    for credit in &transfer.credits {
        let outcomes = index.outcomes.remove(credit.id.as_str()).unwrap_or_default();
        let expected_state = if credit.key == "closed" { CreditState::Rejected } else { CreditState::Applied };
        if outcomes != vec![(credit.clone(), expected_state); request_count.min(1)] {
            reject(
                Check::Credits,
                format!("a credit that is debited {request_count} times has the outcomes {outcomes:?}"),
            );
        }
        states.push((credit.group != transfer.group, expected_state));
    }
    for reply in &transfer.replies {
        let expected_counts = match reply {
            TransferReply::Declined { generation, .. } if *generation == final_generation => 0..=0,
            TransferReply::Declined { .. } => 0..=1,
            TransferReply::Committed { generation, copies, credit_states } => {
                let final_states =
                    credit_states.iter().zip(&states).filter(|(state, _)| **state != CreditState::Pending);
                if credit_states.len() != states.len()
                    || final_states.clone().any(|(state, (_, expected))| state != expected)
                {
                    reject(Check::Credits, "a reply has a wrong state".to_owned());
                }
                let has_left_group = final_states.clone().any(|(_, (is_remote, _))| *is_remote);
                usize::from(*generation == final_generation || *copies == 2 || has_left_group)..=1
            }
        };
        if !expected_counts.contains(&request_count) {
            reject(Check::Durability, format!("the request is in the log {request_count} times"));
        }
    }
}

/// Checks that `contents` are balanced, and are the state of the final logs at `logical_time`.
fn check_snapshot(logs: &FinalLogs, logical_time: u64, contents: &Snapshot, report: &mut Report) {
    let records = logs.iter().flat_map(|(group, (_, records))| records.iter().map(|record| (*group, record)));
    let records = records.filter(|(_, record)| record.logical_time <= logical_time);
    let mut expected = Snapshot::default();
    for (group, record) in records.clone() {
        expected.apply_change(group, &record.change);
        if let Change::Outbox(credit) = &record.change {
            expected.credits_in_transit.insert(credit.id.clone(), credit.amount);
        }
    }
    for (_, id) in records.filter_map(|(_, record)| record.origin.as_ref()) {
        expected.credits_in_transit.remove(id);
    }
    report.group = None;
    let total = contents.compute_total();
    if total != 0 || *contents != expected {
        let details: String = format!("{contents:?}, expected {expected:?}").chars().take(2000).collect();
        report.add_violation(
            Check::Snapshots,
            format!("the snapshot at {logical_time} has the total {total}: {details}"),
        );
    }
}
