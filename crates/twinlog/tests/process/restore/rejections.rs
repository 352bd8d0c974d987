//! The clusters and backups that a restore rejects, its choice of a snapshot, and its continuation.

use std::time::{Duration, UNIX_EPOCH};

use tempfile::TempDir;
use twinlog_client::{AppendRequest, Client, CommitCursorRequest, Credit, ErrorCode, NewRecord, Payer, ReadRequest};
use twinlog_proto::v1::{RestoreReply, RestoreRequest, RestoreSource, RestoreStep, TrimReply, TrimRequest};
use twinlog_tools::wait::wait_until;

use super::fixture::{TestBackup, assert_failure, start_locked_cluster, wait_for_report};
use crate::support::{CONDITION_TIMEOUT, TestCluster};

const GROUP_COUNT: u32 = 4;

/// Returns the logical time of the new record.
async fn append_record(client: &Client, group: u32) -> u64 {
    let request = AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::put("key", "value")]) };
    let from_offset = client.append(request).await.unwrap().first_offset;
    client.read(ReadRequest { group, from_offset, ..Default::default() }).await.unwrap().records[0].logical_time
}

async fn read_end_offset(client: &Client) -> Result<u64, ErrorCode> {
    client.read(ReadRequest::default()).await.map(|reply| reply.end_offset).map_err(|error| error.code())
}

/// Returns a cluster with two records in group 0, its backup, and the logical time of the first record.
async fn create_backup(directory: &TempDir) -> (TestCluster, TestBackup, String) {
    let backup = TestBackup::new_in_directory(directory);
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let first_time = append_record(&client, 0).await;
    backup.copy_once(&cluster).await;
    append_record(&client, 0).await;
    backup.copy_once(&cluster).await;
    (cluster, backup, first_time.to_string())
}

#[tokio::test]
async fn rejected_restore_leaves_the_cluster_unchanged() {
    let directory = TempDir::new().unwrap();
    let (original, backup, first_time) = create_backup(&directory).await;
    assert_failure(backup.start_restore(&original, &[]), "Restore into a new cluster").await;
    drop(original);
    assert_failure(backup.start_restore(&TestCluster::start(2, 3).await, &[]), "Create it with --groups 4").await;

    // A client has appended to group 3 after an interrupted run had locked group 0.
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let begin = RestoreRequest {
        step: RestoreStep::Begin.into(),
        source: Some(RestoreSource::default()),
        ..Default::default()
    };
    let is_locked =
        async || RestoreReply::try_from(client.execute(begin.clone(), Duration::from_secs(5)).await).is_ok();
    wait_until("group 0 is locked", CONDITION_TIMEOUT, is_locked).await.unwrap();
    append_record(&client, 3).await;
    assert_failure(backup.start_restore(&cluster, &[]), "the cluster has data: group 3").await;
    assert_eq!(read_end_offset(&client).await, Ok(0));
    drop(cluster);

    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    assert_failure(backup.start_restore(&cluster, &["--until", "2999-01-01T00:00:00Z"]), "has no snapshot at 2999")
        .await;
    assert_failure(backup.start_restore(&cluster, &["--until", "2021-01-01T00:00:00Z"]), "first record").await;
    assert_failure(backup.start_restore(&cluster, &["--until", "1799510761"]), "Unix milliseconds").await;
    let path = directory.path().join("log/0000/000000000001.parquet");
    let intact_contents = std::fs::read(&path).unwrap();
    std::fs::write(&path, [&intact_contents[..10], &[!intact_contents[10]], &intact_contents[11..]].concat()).unwrap();
    assert_failure(backup.start_restore(&cluster, &[]), "000000000001.parquet is corrupt").await;
    assert_eq!(read_end_offset(&client).await, Ok(0));
    std::fs::write(&path, intact_contents).unwrap();
    wait_for_report(backup.start_restore(&cluster, &["--until", &first_time])).await;
    assert_failure(backup.start_restore(&cluster, &[]), "the cluster has data: its restore").await;
    assert_eq!(read_end_offset(&client).await, Ok(1));
}

#[tokio::test]
async fn interrupted_restore_continues_at_its_snapshot_after_the_backup_has_grown() {
    let directory = TempDir::new().unwrap();
    let (original, backup, first_time) = create_backup(&directory).await;
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let first_placement = client.get_metadata().groups[0];
    let node_id = (0..4).find(|id| first_placement.list_node_ids().all(|member| member != *id)).unwrap();
    let fault_id = cluster.inject(&format!("kill --target node:{node_id}")).await;
    let mut process = backup.start_restore(&cluster, &["--skip-disk-check"]);
    let is_locked = async || read_end_offset(&client).await == Err(ErrorCode::RestoreInProgress);
    wait_until("group 0 is locked", CONDITION_TIMEOUT, is_locked).await.unwrap();
    assert_failure(backup.start_restore(&cluster, &["--timeout", "1s"]), "cannot restore group").await;
    process.kill().await.unwrap();
    append_record(&original.connect_client().await, 0).await;
    backup.copy_once(&original).await;
    assert_failure(backup.start_restore(&cluster, &["--until", &first_time]), "has an unfinished restore").await;

    let processes = [(); 2].map(|()| backup.start_restore(&cluster, &[]).wait_with_output());
    cluster.undo_fault(fault_id).await.unwrap();
    let outputs = futures::future::try_join_all(processes).await.unwrap();
    let (successes, failures): (Vec<_>, Vec<_>) = outputs.iter().partition(|output| output.status.success());
    // A process that starts late finds nothing to do.
    let is_late = |output: &&std::process::Output| String::from_utf8_lossy(&output.stderr).contains("is complete");
    assert!(!successes.is_empty() && failures.iter().all(is_late), "{outputs:?}");
    assert_eq!(read_end_offset(&client).await, Ok(2));
}

#[tokio::test]
async fn snapshot_excludes_a_later_cursor_commit_and_trim_of_an_idle_group() {
    let directory = TempDir::new().unwrap();
    let (original, backup, _) = create_backup(&directory).await;
    let until = UNIX_EPOCH.elapsed().unwrap().as_millis().to_string();
    // This exceeds the error of the nodes' clocks.
    tokio::time::sleep(Duration::from_millis(100)).await;
    let trim = TrimRequest { before_offset: 2, ..Default::default() };
    let client = original.connect_client().await;
    TrimReply::try_from(client.execute(trim, CONDITION_TIMEOUT).await).unwrap();
    client.commit_cursor(CommitCursorRequest { group: 1, name: "billing".into(), ..Default::default() }).await.unwrap();
    backup.copy_once(&original).await;
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    wait_for_report(backup.start_restore(&cluster, &["--until", &until])).await;
    let client = cluster.connect_client().await;
    assert_eq!(read_end_offset(&client).await, Ok(2));
    let request = twinlog_client::ListCursorsRequest { group: 1, ..Default::default() };
    assert_eq!(client.list_cursors(request).await.unwrap().cursors, []);
}

#[tokio::test]
async fn cluster_for_a_restore_decides_no_transfer_before_it() {
    let directory = TempDir::new().unwrap();
    let (backup, original) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 1).await);
    let client = original.connect_client().await;
    let deposit = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("alice", 5)]);
    client.append(deposit.with_idempotency_key("deposit")).await.unwrap();
    let payment =
        AppendRequest::new_transfer(Payer::new("alice"), [Credit::new("bob", 5)]).with_idempotency_key("order");
    let expected_offset = client.append(payment.clone()).await.unwrap().first_offset;
    backup.copy_once(&original).await;
    drop(original);

    let cluster = start_locked_cluster(1).await;
    let client = cluster.connect_client().await;
    assert_eq!(client.append(payment.clone()).await.unwrap_err().code(), ErrorCode::RestoreInProgress);
    assert_eq!(read_end_offset(&client).await, Err(ErrorCode::RestoreInProgress));
    cluster.wait_for_status("a locked group", |status| status.transfers.unrestored_group_count == 1).await;
    wait_for_report(backup.start_restore(&cluster, &[])).await;
    let reply = client.append(payment).await.unwrap();
    assert_eq!((reply.first_offset, reply.deduplicated), (expected_offset, true));
}

#[tokio::test]
async fn backup_that_starts_before_a_restore_has_no_earlier_snapshot() {
    let [directory, new_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let (_, backup, first_time) = create_backup(&directory).await;
    let new_backup = TestBackup::new_in_directory(&new_directory);
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    new_backup.copy_once(&cluster).await;
    wait_for_report(backup.start_restore(&cluster, &[])).await;
    new_backup.copy_once(&cluster).await;
    drop(cluster);
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    assert_failure(new_backup.start_restore(&cluster, &["--until", &first_time]), "has no snapshot at").await;
    wait_for_report(new_backup.start_restore(&cluster, &[])).await;
    assert_eq!(read_end_offset(&cluster.connect_client().await).await, Ok(2));
}
