//! Each test builds a correct history of payments to one account, breaks it in one way, and expects the violation.

use std::collections::BTreeSet;

use super::{ViolationKind::*, *};
use crate::{
    history::*,
    payment::{OPENING_BALANCE, compute_delta},
    records::{RECEIPT_KEY, RecordSummary, get_account_key},
    workload::Workload,
};

/// Low enough that the first payments include several declines.
const INITIAL_BALANCE: i64 = 20;
const PAYMENT_COUNT: usize = 40;

/// Returns [`PAYMENT_COUNT`] consecutive payments in stream 0, and a later repeat of each in stream 1.
fn create_history() -> History {
    let workload = Workload::parse_toml(include_str!("../../../../workloads/authorizations.toml")).unwrap();
    let account = get_account_key(7);
    let copies = [0, 1].map(|node_id| CopySummary { node_id, end_offset: 0, digest: 0, error: None }).to_vec();
    let initial_balances = vec![(account, INITIAL_BALANCE)];
    let mut log = GroupLog { initial_offset: 10, first_offset: 10, copies, initial_balances, ..GroupLog::default() };
    let mut streams = vec![Stream::default(), Stream { id: 1, ..Stream::default() }];
    let mut balance = INITIAL_BALANCE;
    for index in 0..PAYMENT_COUNT {
        let id = RecordId::new(0, index, 1);
        let mut payment = Operation {
            kind: OperationKind::Payment,
            outcome: Outcome::Conflict,
            key: account,
            start_us: 1000 * index as u64,
            duration_us: 500,
            ..Operation::default()
        };
        if balance + compute_delta(workload.seed, id) >= 0 {
            balance += compute_delta(workload.seed, id);
            (payment.outcome, payment.offset, payment.balance) =
                (Outcome::Succeeded, log.get_end_offset(), balance as i32);
            log.records.push(RecordSummary::from_balance(account, balance));
            log.records.push(RecordSummary { id, key: RECEIPT_KEY, is_intact: true });
        }
        streams[1].operations.push(Operation {
            kind: OperationKind::PaymentRepeat,
            start_us: payment.start_us + 1_000_000,
            is_deduplicated: true,
            detail: Some(Box::new(Detail::Repeat(id))),
            ..payment.clone()
        });
        streams[0].operations.push(payment);
    }
    History {
        workload,
        settings: ClusterSettings::default(),
        faults: Vec::new(),
        streams,
        groups: vec![log],
        snapshots: Vec::new(),
    }
}

/// Returns the index of the last payment that has `outcome`.
fn find_last_payment(history: &History, outcome: Outcome) -> usize {
    history.streams[0].operations.iter().rposition(|operation| operation.outcome == outcome).unwrap()
}

#[track_caller]
fn assert_violations(change_history: impl FnOnce(&mut History), expected: &[ViolationKind]) {
    let mut history = create_history();
    change_history(&mut history);
    let verdict = check_history(&history);
    let actual: BTreeSet<_> = verdict.violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(actual, expected.iter().copied().collect(), "{verdict}");
}

#[test]
fn correct_payments_declines_and_repeats_pass() {
    let history = create_history();
    let verdict = check_history(&history);
    assert_eq!((verdict.violation_count, verdict.verified_repeats), (0, PAYMENT_COUNT as u64), "{verdict}");
    assert_eq!(verdict.verified_records, history.groups[0].records.len() as u64);
    assert!(verdict.verified_records < 2 * PAYMENT_COUNT as u64, "no payment was declined");
}

#[test]
fn balance_that_ignores_the_preload_or_differs_from_the_reply_is_wrong() {
    assert_violations(|history| history.groups[0].initial_balances[0].1 -= 1, &[WrongBalance]);
    let change_reply = |history: &mut History| {
        let index = find_last_payment(history, Outcome::Succeeded);
        history.streams[1].operations[index].balance += 1;
    };
    assert_violations(change_reply, &[WrongBalance]);
}

#[test]
fn decline_of_a_covered_payment_is_wrong() {
    let decline_last_payment = |history: &mut History| {
        let index = find_last_payment(history, Outcome::Succeeded);
        for stream in &mut history.streams {
            stream.operations.truncate(index + 1);
            stream.operations[index].outcome = Outcome::Conflict;
        }
        history.streams[1].operations.clear();
        let records = &mut history.groups[0].records;
        records.truncate(records.len() - 2);
    };
    assert_violations(decline_last_payment, &[WrongCondition]);
}

#[test]
fn repeat_with_another_result_is_wrong() {
    let change_repeat = |outcome, change: fn(&mut Operation)| {
        move |history: &mut History| {
            let index = find_last_payment(history, outcome);
            change(&mut history.streams[1].operations[index]);
        }
    };
    assert_violations(change_repeat(Outcome::Succeeded, |repeat| repeat.is_deduplicated = false), &[WrongRepeat]);
    assert_violations(change_repeat(Outcome::Succeeded, |repeat| repeat.offset -= 2), &[LostWrite]);
    assert_violations(change_repeat(Outcome::Conflict, |repeat| repeat.outcome = Outcome::Succeeded), &[LostWrite]);
    let decline_repeat = change_repeat(Outcome::Succeeded, |repeat| repeat.outcome = Outcome::Conflict);
    assert_violations(decline_repeat, &[WrongRepeat, WrongCondition]);
}

#[test]
fn payment_that_applies_twice_is_a_duplicate() {
    let apply_again = |history: &mut History| {
        let records = &mut history.groups[0].records;
        records.extend_from_within(records.len() - 2..);
    };
    assert_violations(apply_again, &[DuplicatedWrite, WrongBalance]);
}

#[test]
fn refused_payment_may_be_in_the_log_only_through_its_repeat() {
    let refuse_attempts = |stream_count: usize| {
        move |history: &mut History| {
            let index = find_last_payment(history, Outcome::Succeeded);
            for stream in &mut history.streams[..stream_count] {
                stream.operations[index].outcome = Outcome::NotApplied;
            }
        }
    };
    assert_violations(refuse_attempts(1), &[]);
    assert_violations(refuse_attempts(2), &[RefusedWriteApplied]);
}

#[test]
fn get_of_an_unchanged_account_returns_the_preloaded_balance() {
    let add_get = |balance: Option<i64>| {
        move |history: &mut History| {
            let key = get_account_key(8);
            let latest = balance.map(|balance| (3, RecordSummary::from_balance(key, balance)));
            history.streams[1].operations.push(Operation {
                kind: OperationKind::Get,
                outcome: Outcome::Succeeded,
                start_us: 2_000_000,
                offset: history.groups[0].get_end_offset(),
                detail: Some(Box::new(Detail::Keys([KeyState { key, latest }].into_iter().collect()))),
                ..Operation::default()
            });
        }
    };
    assert_violations(add_get(Some(OPENING_BALANCE)), &[]);
    assert_violations(add_get(Some(OPENING_BALANCE + 1)), &[WrongRead]);
    assert_violations(add_get(None), &[WrongRead]);
}
