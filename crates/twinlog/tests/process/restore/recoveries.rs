//! Restores of a backup that has a forced recovery with a loss.

use std::time::UNIX_EPOCH;

use tempfile::TempDir;
use tokio::process::Command;
use twinlog_backup::{Backup, BackupStore, RestoreOptions};
use twinlog_client::{AppendRequest, Client, Credit, NewRecord, Payer};
use twinlog_tools::wait::wait_until;

use super::fixture::{TestBackup, assert_failure, start_locked_cluster};
use crate::support::{CONDITION_TIMEOUT, PROGRAM, TestCluster};

/// On 4 nodes, groups 2 and 3 share no node with group 0.
const GROUP_COUNT: u32 = 4;
const LOST_GROUP: u32 = 2;

/// Wipes the nodes of [`LOST_GROUP`], and restarts their groups empty without a repair. Returns a Unix time of the outage.
async fn lose_group(cluster: &TestCluster, client: &Client) -> u128 {
    let placement = client.get_metadata().groups[LOST_GROUP as usize];
    let node_ids = Vec::from_iter(placement.list_node_ids());
    for fault in ["kill", "wipe"] {
        for node_id in &node_ids {
            cluster.inject(&format!("{fault} --target node:{node_id}")).await;
        }
    }
    let outage_time = UNIX_EPOCH.elapsed().unwrap().as_millis();
    cluster.heal_faults().await.unwrap();
    let arguments = format!(
        "cluster recover --group 2,3 --keep-node {} --accept-data-loss --skip-repair --timeout 2m --dir",
        placement.primary_node_id
    );
    let has_recovered = async || {
        let output = Command::new(PROGRAM).args(arguments.split(' ')).arg(cluster.get_directory()).output().await;
        output.unwrap().status.success()
    };
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    outage_time
}

#[tokio::test]
async fn restore_has_only_the_surviving_history_and_continues_its_repair() {
    let directory = TempDir::new().unwrap();
    let (backup, original) = (TestBackup::new_in_directory(&directory), TestCluster::start(4, GROUP_COUNT).await);
    let client = original.connect_client().await;
    let credit = Credit::new("shop", 5).with_group(LOST_GROUP);
    let deposit = AppendRequest::new_transfer(Payer::new_external("bank"), [credit]).with_idempotency_key("deposit");
    client.append(AppendRequest { group: Some(0), ..deposit }).await.unwrap();
    // The system record after the debit and its outbox record settles the credit.
    let is_settled = async || client.get_offset_range(0).await.unwrap().end > 2;
    wait_until("the settlement", CONDITION_TIMEOUT, is_settled).await.unwrap();
    backup.copy_once(&original).await;
    let outage_time = lose_group(&original, &client).await.to_string();
    // The new log passes the copied index, so only its epoch shows that it does not continue the backup.
    for number in 0..30 {
        let request = AppendRequest::new([NewRecord::put(format!("key-{number}"), "value")]);
        client.append(AppendRequest { group: Some(LOST_GROUP), ..request }).await.unwrap();
    }
    backup.copy_once(&original).await;
    let expected_snapshot = client.read_snapshot("").await.unwrap();
    drop(original);

    let cluster = start_locked_cluster(GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    assert_failure(backup.start_restore(&cluster, &["--until", &outage_time]), "has no snapshot at").await;
    // The library leaves the state of a command that is killed before its first correction.
    let options = RestoreOptions {
        until: None,
        group_timeout: CONDITION_TIMEOUT,
        skips_disk_check: false,
        allows_lost_keys: false,
        part: twinlog_backup::Part::WHOLE,
    };
    let stored_backup = Backup::open(BackupStore::open(&backup.url, Default::default()).unwrap()).await.unwrap();
    stored_backup.restore_cluster(&client, options, Default::default()).await.unwrap();
    for (group, expected) in client.read_snapshot("").await.unwrap().groups.iter().zip(&expected_snapshot.groups) {
        assert_eq!(group.records, expected.records);
    }
    let status = cluster.wait_for_status("unchecked groups", |status| status.transfers.unchecked_group_count == 2);
    assert_eq!(status.await.transfers.unrestored_group_count, 2);
    // Without a repair, the nodes record the end of a restore within about a second, and its holds then run.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    let has_stopped_time =
        |status: &twinlog_cluster::ClusterStatus| status.transfers.stopped_time_group_count == u64::from(GROUP_COUNT);
    cluster.wait_for_status("the time of all groups to stand still", has_stopped_time).await;

    let output = backup.start_restore(&cluster, &[]).wait_with_output().await.unwrap();
    let has_replay = |text: &[u8]| String::from_utf8_lossy(text).contains("\"replay\"");
    assert!(output.status.success() && has_replay(&output.stdout) && has_replay(&output.stderr), "{output:?}");
    assert_eq!(client.read_snapshot("").await.unwrap().compute_trial_balance().compute_total(), 0);
    assert_failure(backup.start_restore(&cluster, &[]), "is complete").await;
}
