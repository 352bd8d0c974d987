//! The cluster that a restore fills gives no answer that the restore contradicts, and keeps what its repair needs.

use std::time::Duration;

use tempfile::TempDir;
use tokio::process::Command;
use twinlog_client::{AppendRequest, Client, Credit, ErrorCode, ListCursorsRequest, NewRecord, Payer};
use twinlog_proto::v1::{
    NewHold, ReadEntriesReply, ReadEntriesRequest, RestoreReply, RestoreRequest, RestoreSource, RestoreStep,
};
use twinlog_state_machine::{CommandEncoder, RestoreStream};
use twinlog_tools::wait::wait_until;

use super::fixture::{TestBackup, assert_failure, start_locked_cluster, wait_for_report};
use crate::support::{CONDITION_TIMEOUT, PROGRAM, TestCluster, read_retained_records, run_program};

fn create_payment() -> AppendRequest {
    AppendRequest::new_transfer(Payer::new("alice"), [Credit::new("bob", 5)])
}

/// Returns the backup of one group, in which alice has 5.
async fn create_backup(directory: &TempDir) -> TestBackup {
    let (backup, original) = (TestBackup::new_in_directory(directory), TestCluster::start(2, 1).await);
    let deposit = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("alice", 5)]);
    // The status counts unchecked groups only in a cluster with a system record, such as a hold.
    let hold = NewHold::new("hold", 1, Duration::from_hours(1));
    let authorization = AppendRequest::new_transfer(Payer::new_external("carol"), []).with_hold(hold);
    let client = original.connect_client().await;
    client.append(deposit.with_idempotency_key("deposit")).await.unwrap();
    client.append(authorization.with_idempotency_key("hold")).await.unwrap();
    backup.copy_once(&original).await;
    backup
}

/// Wipes both nodes, and restarts group 0 empty. Returns a new client.
async fn recover_empty_group(cluster: &TestCluster) -> Client {
    for fault in ["kill --target node:0", "kill --target node:1", "wipe --target node:0", "wipe --target node:1"] {
        cluster.inject(fault).await;
    }
    cluster.heal_faults().await.unwrap();
    let arguments = "cluster recover --group 0 --keep-node 0 --accept-data-loss --timeout 2m --dir".split(' ');
    let has_recovered = async || {
        Command::new(PROGRAM)
            .args(arguments.clone())
            .arg(cluster.get_directory())
            .output()
            .await
            .unwrap()
            .status
            .success()
    };
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    cluster.connect_client().await
}

#[tokio::test]
async fn restore_rejects_a_cluster_that_has_declined_a_request() {
    let directory = TempDir::new().unwrap();
    let backup = create_backup(&directory).await;
    // The client sends a request without an idempotency key as a producer.
    let withdrawal = AppendRequest::new([NewRecord::add_to_balance("alice", -5, Some(0))]);
    for (payment, expected_message) in [
        (create_payment().with_idempotency_key("order"), "group 0 has records up to offset 1"),
        (withdrawal.clone().with_idempotency_key("order"), "group 0 has declined a request"),
        (withdrawal, "group 0 has declined a request"),
    ] {
        let cluster = TestCluster::start(2, 1).await;
        assert_eq!(cluster.connect_client().await.append(payment).await.unwrap_err().code(), ErrorCode::Overdraft);
        assert_failure(backup.start_restore(&cluster, &[]), expected_message).await;
    }
}

#[tokio::test]
async fn forced_recovery_unlocks_a_group_only_after_the_restore() {
    let directory = TempDir::new().unwrap();
    let (backup, cluster) = (create_backup(&directory).await, start_locked_cluster(1).await);
    let (client, payment) = (recover_empty_group(&cluster).await, create_payment().with_idempotency_key("order"));
    assert_eq!(client.append(payment.clone()).await.unwrap_err().code(), ErrorCode::RestoreInProgress);
    wait_for_report(backup.start_restore(&cluster, &[])).await;
    cluster.connect_client().await.append(payment.clone()).await.unwrap();
    cluster.wait_for_status("a checked group", |status| status.transfers.unchecked_group_count == 0).await;

    let is_recorded = async || client.refresh_metadata().await.is_ok_and(|metadata| !metadata.created_for_restore);
    wait_until("the end of the restore is recorded", CONDITION_TIMEOUT, is_recorded).await.unwrap();
    let client = recover_empty_group(&cluster).await;
    assert_eq!(client.append(payment).await.unwrap_err().code(), ErrorCode::Overdraft);
}

#[tokio::test]
async fn restored_group_keeps_its_records_until_all_groups_are_repaired() {
    let original = TestCluster::start(2, 2).await;
    let client = original.connect_client().await;
    let deposit = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("alice", 5).with_group(1)]);
    client.append(AppendRequest { group: Some(0), ..deposit }.with_idempotency_key("deposit")).await.unwrap();
    let request = ReadEntriesRequest {
        max_bytes: 1 << 20,
        max_format_version: twinlog_proto::format::ClusterVersion::NEWEST.get_number(),
        ..Default::default()
    };
    let page = ReadEntriesReply::try_from(client.execute(request, CONDITION_TIMEOUT).await).unwrap();
    let (mut stream, encoder) = (RestoreStream::new(1 << 20, 0, |_| false, None), &mut CommandEncoder::default());
    for (index, command) in page.indexes.iter().zip(&page.commands) {
        stream.add_entry(encoder, *index, command).unwrap();
    }
    stream.finish_entries(encoder).unwrap();
    drop(original);

    // Only group 1 has had a recovery, so group 0 gets no mark. Group 1 stays locked, and thus unchecked.
    let cluster = start_locked_cluster(2).await;
    let client = cluster.connect_client().await;
    let source = Some(RestoreSource { generation: 2, had_recovery: true, ..Default::default() });
    let create_step = |group, step: RestoreStep| RestoreRequest { group, step: step.into(), ..Default::default() };
    let mut requests = vec![create_step(0, RestoreStep::Begin), create_step(1, RestoreStep::Begin)];
    requests.extend(std::iter::from_fn(|| stream.pop_request()).chain([create_step(0, RestoreStep::Open)]));
    for request in requests.into_iter().map(|request| RestoreRequest { source, ..request }) {
        let is_logged =
            async || RestoreReply::try_from(client.execute(request.clone(), Duration::from_secs(5)).await).is_ok();
        wait_until("the step is logged", CONDITION_TIMEOUT, is_logged).await.unwrap();
    }
    let cursors = client.list_cursors(ListCursorsRequest::default()).await.unwrap().cursors;
    let cursors = Vec::from_iter(cursors.iter().map(|cursor| (&cursor.name[..], cursor.offset, cursor.holding)));
    assert_eq!(cursors, [("credits-repair", 0, true)]);
}

#[tokio::test]
async fn restore_ends_after_the_pending_credits_of_its_snapshot_have_arrived() {
    let directory = TempDir::new().unwrap();
    let (backup, original) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 2).await);
    let client = original.connect_client().await;
    let deposit = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("alice", 5).with_group(0)]);
    client.append(AppendRequest { group: Some(1), ..deposit }.with_idempotency_key("deposit")).await.unwrap();
    let has_credit = async || client.get_offset_range(0).await.unwrap().end > 0;
    wait_until("the credit arrives", CONDITION_TIMEOUT, has_credit).await.unwrap();
    backup.copy_once(&original).await;
    let debit_time = read_retained_records(&client, 1).await[0].logical_time;

    let cluster = start_locked_cluster(2).await;
    let client = cluster.connect_client().await;
    wait_for_report(backup.start_restore(&cluster, &["--until", &debit_time.to_string()])).await;
    let payment = AppendRequest { group: Some(0), ..create_payment() }.with_idempotency_key("order");
    assert_eq!(client.append(payment).await.unwrap().payer_balance, Some(0));
}

#[tokio::test]
async fn restore_fails_until_the_store_has_recorded_its_end() {
    let directory = TempDir::new().unwrap();
    let (backup, target) = (create_backup(&directory).await, start_locked_cluster(1).await);
    target.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    let outage = target.inject("cut --from nodes --to witness").await;
    assert_failure(backup.start_restore(&target, &["--timeout", "20s"]), "no hold expires until").await;
    target.wait_for_status("an unfinished restore", |status| status.transfers.stopped_time_group_count == 1).await;
    assert_failure(backup.start_restore(&target, &["--timeout", "10s"]), "no hold expires until").await;
    target.undo_fault(outage).await.unwrap();
    let is_recorded = async || !target.connect_client().await.get_metadata().created_for_restore;
    wait_until("the store to record the end of the restore", CONDITION_TIMEOUT, is_recorded).await.unwrap();
}

#[tokio::test]
async fn restore_fails_until_each_node_knows_of_its_end() {
    let directory = TempDir::new().unwrap();
    let (backup, target) = (create_backup(&directory).await, start_locked_cluster(1).await);
    target.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    assert!(target.run_command(&["cluster", "move-leader", "0", "--to", "0"]).status.success());
    target.inject("cut --from node:1 --to witness").await;
    assert_failure(backup.start_restore(&target, &["--timeout", "20s"]), "no hold expires until node 1 has read").await;
}

#[tokio::test]
async fn time_of_an_idle_period_selects_the_last_snapshot() {
    let directory = TempDir::new().unwrap();
    let (backup, original) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 2).await);
    let client = original.connect_client().await;
    let append_record = async || {
        client.append(AppendRequest { group: Some(1), ..AppendRequest::new([NewRecord::put("key", "value")]) }).await
    };
    let get_later_time = async || {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        tokio::time::sleep(Duration::from_millis(500)).await;
        unix_ms
    };
    append_record().await.unwrap();
    // The first runs move the backup's cursors, which the next one seals like any change.
    let is_idle = async || {
        wait_for_report(backup.start_copy(&original, &["--once", "--timeout", "120s"])).await["file_count"] == 0
    };
    wait_until("a run that stores no file", CONDITION_TIMEOUT, is_idle).await.unwrap();
    let idle_time = get_later_time().await;
    let cluster = start_locked_cluster(2).await;
    assert_failure(backup.start_restore(&cluster, &["--until", &idle_time.to_string()]), "has no snapshot at").await;

    // Only a later run shows that nothing has changed, and it shows nothing about the time after it.
    backup.copy_once(&original).await;
    append_record().await.unwrap();
    let later_time = get_later_time().await.to_string();
    assert_failure(backup.start_restore(&cluster, &["--until", &later_time]), "has no snapshot at").await;
    let time_text = twinlog_backup::format_logical_time(idle_time);
    let output = run_program(&["backup", "prune", "--from", &backup.url, "--before", &time_text]);
    assert!(output.status.success(), "{output:?}");
    let report = wait_for_report(backup.start_restore(&cluster, &["--until", &time_text])).await;
    assert!(report["record_count"] == 1 && report["logical_time"].as_u64().unwrap() < idle_time, "{report}");
}

#[tokio::test]
async fn restore_waits_for_a_node_that_is_down_at_its_start() {
    let directory = TempDir::new().unwrap();
    let (backup, cluster) = (create_backup(&directory).await, start_locked_cluster(1).await);
    cluster.inject("kill --target node:1").await;
    let mut restore = backup.start_restore(&cluster, &["--timeout", "5min"]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(restore.try_wait().unwrap().is_none(), "the restore has ended without node 1");
    cluster.heal_faults().await.unwrap();
    wait_for_report(restore).await;
}
