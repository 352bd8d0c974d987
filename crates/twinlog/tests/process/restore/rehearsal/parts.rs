//! A backup and a restore that several processes share, under load and with kills.

use serde_json::json;
use twinlog_proto::v1::{RestorePhase, RestoreReply, RestoreRequest};

use super::super::fixture::{assert_failure, start_locked_cluster};
use super::*;

const BACKUP_PARTS: [&str; 3] = ["1/3", "2/3", "3/3"];

async fn copy_parts_once(backup: &TestBackup, cluster: &TestCluster) {
    let start_part = |part| backup.start_copy(cluster, &["--once", "--timeout", "120s", "--part", part]);
    join_all(BACKUP_PARTS.map(|part| wait_for_report(start_part(part)))).await;
}

async fn read_phase(client: &Client, group: u32) -> RestorePhase {
    let request = RestoreRequest { group, ..Default::default() };
    RestoreReply::try_from(client.execute(request, CONDITION_TIMEOUT).await).unwrap().state.unwrap_or_default().phase()
}

#[tokio::test]
async fn parts_restore_one_snapshot_through_kills_and_stay_locked_until_the_last() {
    let directory = tempfile::tempdir().unwrap();
    let backup = TestBackup::new_in_directory(&directory);
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    let (client, outcomes) = (cluster.connect_client().await, RefCell::new(Vec::new()));
    let wait_for_transfers = async |count| {
        let end_count = outcomes.borrow().len() + count;
        wait_until("the load runs", CONDITION_TIMEOUT, async || outcomes.borrow().len() >= end_count).await.unwrap();
    };
    run_load(&client, &outcomes, wait_for_transfers(600)).await;
    compact_groups(&client).await;
    let mut copied_count = 0;
    let copy_with_kills = async {
        let start_part = |part| backup.start_copy(&cluster, &["--interval", "100ms", "--part", part]);
        let mut copiers = BACKUP_PARTS.map(start_part);
        for (copier, part) in copiers.iter_mut().zip(BACKUP_PARTS) {
            wait_for_transfers(200).await;
            copier.kill().await.unwrap();
            *copier = start_part(part);
        }
        wait_for_transfers(200).await;
        drop(copiers);
        copied_count = outcomes.borrow().len();
        copy_parts_once(&backup, &cluster).await;
    };
    run_load(&client, &outcomes, copy_with_kills).await;
    let logs = join_all((0..GROUP_COUNT).map(|group| read_retained_records(&client, group))).await;
    drop((client, cluster));

    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    assert_failure(backup.start_restore(&cluster, &["--part", "1/4"]), "created with --for-restore").await;
    let cluster = start_locked_cluster(GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    // The four parts have the groups 0, 1 to 2, 3, and 4 to 5.
    let mut killed_part = backup.start_restore(&cluster, &["--part", "2/4"]);
    let has_begun = async || read_phase(&client, 1).await != RestorePhase::None;
    wait_until("the part has begun", CONDITION_TIMEOUT, has_begun).await.unwrap();
    killed_part.kill().await.unwrap();
    let restore_part = |part| wait_for_report(backup.start_restore(&cluster, &["--part", part]));
    join_all(["2/4", "4/4"].map(restore_part)).await;
    assert_eq!(restore_part("1/4").await["missing_parts"], json!(["3/4"]));
    for group in 0..GROUP_COUNT {
        let request = ReadRequest { group, ..Default::default() };
        let error = client.with_timeout(Duration::from_secs(1)).read(request).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::RestoreInProgress, "group {group}");
    }

    let logical_time = restore_part("3/4").await["logical_time"].as_u64().unwrap();
    for (group, mut expected_records) in (0..).zip(logs) {
        let mut records = read_retained_records(&client, group).await;
        for log in [&mut records, &mut expected_records] {
            log.retain(|record| record.logical_time <= logical_time);
        }
        assert_eq!(records, expected_records, "group {group}");
    }
    wait_until_settled(&client).await;
    assert_repeats(&client, &outcomes.into_inner()[..copied_count]).await;
}

#[tokio::test]
async fn backup_names_a_missing_part_and_its_parts_may_then_run_one_after_another() {
    let directory = tempfile::tempdir().unwrap();
    let backup = TestBackup::new_in_directory(&directory);
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let copy_part = |part, timeout| backup.start_copy(&cluster, &["--once", "--timeout", timeout, "--part", part]);
    assert_failure(copy_part("1/2", "3s"), "Run these: --part 2/2").await;
    assert_failure(copy_part("1/7", "3s"), "only 6 groups").await;
    for number in [0, 6] {
        client.append(create_transfer(number)).await.unwrap();
        let logical_time = wait_until_settled(&client).await.logical_time;
        let is_first_run = number == 0;
        let first_process = copy_part("2/2", "120s");
        let second_process = is_first_run.then(|| copy_part("1/2", "120s"));
        let first_report = wait_for_report(first_process).await;
        let last_report = wait_for_report(second_process.unwrap_or_else(|| copy_part("1/2", "120s"))).await;
        assert!(first_report["restorable_time"].is_u64());
        assert!(is_first_run || last_report["restorable_time"].as_u64() >= Some(logical_time), "{last_report}");
    }
}
