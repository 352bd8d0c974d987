//! Transfers, holds and snapshots under load through faults, and what the checker makes of broken histories.

use twinlog_tools::bench::FaultDriver;
use twinlog_tools::checker::{ViolationKind::*, check_history};
use twinlog_tools::history::{History, LedgerEvent, LedgerRecord, Operation, OperationKind, Outcome, SnapshotRecord};
use twinlog_tools::workload::Mix;

use crate::faults::scenario::*;
use crate::support::{TestCluster, create_options};

#[tokio::test(flavor = "multi_thread")]
async fn money_is_conserved_through_a_rack_cut_and_a_crash_and_each_broken_rule_is_reported() {
    let cluster = TestCluster::start_with_options(&create_options(4, GROUP_COUNT, create_setup())).await;
    let mut workload = create_workload();
    workload.load.mix = Mix { remote_transfer: 0.6, hold: 0.4, ..Mix::default() };
    (workload.load.repeat_share, workload.load.hot_payee_share, workload.load.snapshot_interval_s) = (0.1, 0.2, 0.2);
    let script = async |driver: &FaultDriver<'_>| {
        for fault in [RACK_CUT, "kill --target node:1"] {
            let fault = driver.inject_fault(fault).await?;
            cluster.wait_for_commits().await?;
            observe_load(driver).await;
            driver.undo_faults(&[fault]).await?;
            cluster.wait_for_paired_commits().await?;
        }
        Ok(())
    };
    let outcome = cluster.run_workload(&workload, script).await;
    assert!(outcome.report.verdict.verified_snapshots > 2, "{}", outcome.report);
    assert_mutations_are_reported(&outcome.history);
}

/// Returns a ledger, and the index of its first record whose event `is_expected` for its group.
fn find_record(history: &mut History, is_expected: fn(u32, LedgerEvent) -> bool) -> (&mut Vec<LedgerRecord>, usize) {
    let mut ledgers = (0..).zip(&mut history.groups);
    let found = ledgers.find_map(|(group, log)| {
        log.ledger.iter().position(|record| is_expected(group, record.event)).map(|index| (&mut log.ledger, index))
    });
    found.unwrap()
}

fn repeat_record(history: &mut History, is_expected: fn(u32, LedgerEvent) -> bool) {
    let (ledger, index) = find_record(history, is_expected);
    ledger.push(LedgerRecord { offset: u64::MAX, ..ledger[index] });
}

fn remove_record(history: &mut History, is_expected: fn(u32, LedgerEvent) -> bool) {
    let (ledger, index) = find_record(history, is_expected);
    ledger.remove(index);
}

fn get_record(history: &mut History, is_expected: fn(u32, LedgerEvent) -> bool) -> &mut LedgerRecord {
    let (ledger, index) = find_record(history, is_expected);
    &mut ledger[index]
}

fn get_success(history: &mut History, kind: OperationKind) -> &mut Operation {
    let mut operations = history.streams.iter_mut().flat_map(|stream| &mut stream.operations);
    operations.find(|operation| operation.kind == kind && operation.outcome.is_success()).unwrap()
}

fn get_first_snapshot(history: &mut History) -> &mut SnapshotRecord {
    history.snapshots.iter_mut().flatten().next().unwrap()
}

fn is_remote_credit(group: u32, event: LedgerEvent) -> bool {
    matches!(event, LedgerEvent::Change { source: Some((source_group, _)), .. } if source_group != group)
}

fn is_expiry(_: u32, event: LedgerEvent) -> bool {
    matches!(event, LedgerEvent::Expired(_))
}

fn assert_mutations_are_reported(valid_history: &History) {
    let assert_reported = |expected_kind, expected_text: &str, mutate: fn(&mut History)| {
        let mut history = valid_history.clone();
        mutate(&mut history);
        let verdict = check_history(&history);
        let mut violations = verdict.violations.iter();
        assert!(
            violations.any(|found| found.kind == expected_kind && found.message.contains(expected_text)),
            "{expected_text}: {verdict}"
        );
    };
    assert_reported(WrongCredit, "repeats a credit", |history| repeat_record(history, is_remote_credit));
    assert_reported(WrongCredit, "never applied", |history| remove_record(history, is_remote_credit));
    assert_reported(WrongCredit, "no matching debit", |history| {
        remove_record(history, |_, event| matches!(event, LedgerEvent::Outbox(_)))
    });
    assert_reported(WrongBalance, "expected [Change", |history| {
        remove_record(history, |_, event| matches!(event, LedgerEvent::Change { delta: ..0, .. }))
    });
    assert_reported(WrongBalance, "not the previous balance", |history| {
        repeat_record(history, |group, event| {
            matches!(event, LedgerEvent::Change { delta: 1, account: 200.., .. }) && group == 0
        })
    });
    assert_reported(WrongBalance, "reports the balance", |history| {
        get_success(history, OperationKind::Hold).balance += 1
    });
    assert_reported(WrongCondition, "was refused", |history| {
        get_success(history, OperationKind::Hold).outcome = Outcome::Conflict
    });
    assert_reported(WrongHold, "not open", |history| repeat_record(history, is_expiry));
    assert_reported(WrongHold, "never expired", |history| remove_record(history, is_expiry));
    assert_reported(WrongHold, "wrong side", |history| get_record(history, is_expiry).timestamp_ms = 0);
    assert_reported(WrongSnapshot, "lower logical time", |history| {
        get_record(history, is_remote_credit).logical_time = 0
    });
    assert_reported(WrongSnapshot, "the sums", |history| get_first_snapshot(history).sums[3] += 1);
    assert_reported(WrongSnapshot, "other balances", |history| get_first_snapshot(history).groups[0].1 ^= 1);
    assert_reported(WrongSnapshot, "contradicts", |history| get_first_snapshot(history).logical_time = u64::MAX);
    assert_reported(WrongSnapshot, "started after", |history| get_first_snapshot(history).span_us.start = u64::MAX);
}
