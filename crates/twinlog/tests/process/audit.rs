//! Runs each scenario of the independent check (`docs/internals/audit.md`) once on real processes.

use std::time::Duration;

use twinlog_audit::check::{Check, check_history};
use twinlog_audit::history::{Body, Event, History, Success};
use twinlog_audit::run::{LoadOptions, LocalOptions, record_local_run};
use twinlog_audit::schedule::Scenario::{self, *};
use twinlog_audit::summary::count_outcomes;

async fn audit_scenarios(seed: u64, node_count: u32, scenarios: &[Scenario]) {
    audit_load(seed, node_count, scenarios, false).await;
}

async fn audit_load(seed: u64, node_count: u32, scenarios: &[Scenario], has_transfers: bool) {
    let settings =
        ["shard.max_rejoin_delay=250ms", "storage.checkpoint_mb=1", "shard.bulk_transfer_threshold_bytes=4096"];
    let local = LocalOptions {
        program: env!("CARGO_BIN_EXE_twinlog").into(),
        previous_program: None,
        uses_tls: scenarios.contains(&RetryLoop),
        has_transfers,
        node_count,
        settings: settings.map(str::to_owned).to_vec(),
        scenarios: scenarios.to_vec(),
        max_hold: Duration::from_millis(800),
    };
    // The timeout is long, because it only ends a test that has failed.
    let options = LoadOptions { seed, rate: 300, group_count: 4, recovery_timeout: Duration::from_secs(120) };
    let directory = tempfile::tempdir().unwrap();
    let history = record_local_run(&directory.path().join("cluster"), &local, &options).await.unwrap();

    let violations: Vec<_> = check_history(&history).iter().take(10).map(ToString::to_string).collect();
    if !violations.is_empty() {
        let directory = directory.keep();
        history.write_file(&directory.join("history.jsonl")).unwrap();
        panic!("seed {seed}: {}\nThe history and the logs are in {directory:?}", violations.join("\n"));
    }
    let counts = count_outcomes(&history);
    for outcome in [
        "append.copies_1",
        "append.copies_2",
        "get",
        "read",
        "subscribe",
        "error.ConditionFailed",
        "window",
        "scan",
        "append.deduplicated",
        "refusal.deduplicated",
        "error.IdempotencyMismatch",
    ] {
        assert!(counts.contains_key(outcome), "the history has no {outcome}: {counts:?}");
    }
    for outcome in ["transfer.copies_2", "transfer.HoldNotOpen", "snapshot"] {
        assert_eq!(counts.contains_key(outcome), has_transfers, "{outcome} in {counts:?}");
    }
    assert_moved_write_is_rejected(history);
}

/// Shows that the checker can fail on what was really recorded.
fn assert_moved_write_is_rejected(mut history: History) {
    let acknowledgement = history.events.iter_mut().find_map(|event| match event {
        Event::Attempt(attempt) => match &mut attempt.reply {
            Ok(Success { body: Body::Append(acknowledgement), .. }) => Some(acknowledgement),
            _ => None,
        },
        _ => None,
    });
    acknowledgement.unwrap().first_offset += 1;
    assert!(check_history(&history).iter().any(|violation| violation.check == Check::Durability));
}

/// The clusters mostly wait, so they run at once however few cores there are.
#[tokio::test]
async fn promises_hold_in_every_scenario() {
    tokio::join!(
        audit_scenarios(1, 2, &[RackCut, RackCutSlowWitness, ForgottenLeader, PausedLeader, Isolation, WitnessOutage]),
        audit_scenarios(2, 2, &[NodeOutage, StaleReplicaFirst, TotalOutage, SlowDisk, DiskError, RackCut]),
        audit_scenarios(3, 2, &[DiskLoss, SurvivorLoss, Corruption, WitnessDiskLoss]),
        audit_scenarios(4, 4, &[Overlap, StoreLoss, NodeReplacement, RackCut]),
    );
}

#[tokio::test]
async fn transfers_conserve_money() {
    audit_load(10, 4, &[RackCut, ForgottenLeader, SurvivorLoss, NodeOutage], true).await;
}

#[tokio::test]
async fn promises_hold_with_relays() {
    audit_scenarios(8, 2, &[RelayOutage, Isolation, ForgottenLeader, WitnessOutage, StoreRollback]).await;
}

#[tokio::test]
async fn promises_hold_for_generated_clients_with_tls() {
    audit_scenarios(9, 4, &[RetryLoop, IdleSubscription, PausedLeader, NodeOutage]).await;
}

#[tokio::test]
async fn promises_hold_on_old_copied_and_incomplete_directories() {
    tokio::join!(
        audit_scenarios(5, 2, &[OldSurvivorDisks, CopiedNode]),
        audit_scenarios(6, 2, &[OldPairDisks, WitnessMajorityLoss]),
        audit_scenarios(7, 2, &[StoreRollback, FileLoss]),
    );
}
