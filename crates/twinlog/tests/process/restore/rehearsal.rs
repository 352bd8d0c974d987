//! Loses a cluster under a load of transfers and holds, and restores it from a directory or from MinIO.

mod parts;

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use futures::future::join_all;
use twinlog_client::{
    AppendReply, AppendRequest, Client, CommitCursorRequest, Credit, ErrorCode, ListCursorsRequest, NewHold, NewRecord,
    Payer, ReadRequest, Snapshot, TrimRequest,
};
use twinlog_tools::wait::wait_until;

use super::fixture::{TestBackup, wait_for_report};
use crate::support::{CONDITION_TIMEOUT, MinioServer, TestCluster, read_retained_records};

const GROUP_COUNT: u32 = 6;
const ACCOUNT_COUNT: usize = 23;
const LONG_HOLD_AMOUNT: u64 = 7;

/// A request, and its result in the original cluster.
type Outcome = (AppendRequest, Result<AppendReply, ErrorCode>);

fn create_transfer(number: usize) -> AppendRequest {
    let [payer, payee] = [number, number * 7 + 3].map(|number| format!("account-{}", number % ACCOUNT_COUNT));
    let create_hold = |amount, timeout_s| {
        let hold = NewHold::new(format!("hold-{number}"), amount, Duration::from_secs(timeout_s));
        AppendRequest::new_hold(Payer::new(payer.clone()), hold)
    };
    let request = match number % 6 {
        0 => AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new(payee, 100)]),
        1 => create_hold(LONG_HOLD_AMOUNT, 3600),
        2 => create_hold(5, 2),
        3 => AppendRequest::new_transfer(Payer::new(payer), [Credit::new(payee, 1 << 40)]),
        _ => AppendRequest::new_transfer(Payer::new(payer), [Credit::new(payee, 11), Credit::new("fees", 1)]),
    };
    request.with_idempotency_key(format!("transfer-{number}"))
}

/// Runs transfers until `scenario` ends, and adds them to `outcomes`.
async fn run_load(client: &Client, outcomes: &RefCell<Vec<Outcome>>, scenario: impl Future<Output = ()>) {
    let (next_number, is_finished) = (Cell::new(outcomes.borrow().len()), Cell::new(false));
    let workers = (0..8).map(async |_| {
        while !is_finished.get() {
            let request = create_transfer(next_number.replace(next_number.get() + 1));
            let result = client.append(request.clone()).await.map_err(|error| error.code());
            outcomes.borrow_mut().push((request, result));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    tokio::join!(join_all(workers), async {
        scenario.await;
        is_finished.set(true);
    });
}

/// Requires a zero trial balance until all credits have arrived and all short holds have expired.
async fn wait_until_settled(client: &Client) -> Snapshot {
    let mut last_snapshot = None;
    let is_settled = async || {
        let snapshot = last_snapshot.insert(client.read_snapshot("").await.unwrap());
        let balance = snapshot.compute_trial_balance();
        assert_eq!(balance.compute_total(), 0, "{balance}");
        let mut holds = snapshot.groups.iter().flat_map(|group| &group.holds);
        balance.in_transit_sum == 0 && holds.all(|hold| hold.amount == LONG_HOLD_AMOUNT)
    };
    wait_until("the ledger is settled", CONDITION_TIMEOUT, is_settled).await.unwrap();
    last_snapshot.unwrap()
}

/// A restored group declines an overdraft only after it has logged the new deadlines of its holds.
async fn wait_for_new_deadlines(client: &Client) {
    for group in 0..GROUP_COUNT {
        let overdraft = AppendRequest::new([NewRecord::add_to_balance("absent", -1, Some(0))]);
        let error = client.append(AppendRequest { group: Some(group), ..overdraft }).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Overdraft);
    }
}

/// Requires that each request is answered with its original result.
async fn assert_repeats(client: &Client, outcomes: &[Outcome]) {
    let describe_reply =
        |reply: &AppendReply| (reply.first_offset, reply.payer_balance, reply.credit_sequences.clone());
    let repeats = outcomes.iter().map(async |(request, expected)| match client.append(request.clone()).await {
        Ok(reply) => {
            assert_eq!((Ok(describe_reply(&reply)), reply.deduplicated), (expected.as_ref().map(describe_reply), true))
        }
        Err(error) => assert_eq!((&Err(error.code()), error.deduplicated), (expected, true)),
    });
    join_all(repeats).await;
}

/// Trims the first half of the groups, and waits until compaction has dropped records of each.
async fn compact_groups(client: &Client) {
    let compact_group = async |group| {
        let before_offset = client.get_offset_range(group).await.unwrap().end;
        client.trim(TrimRequest { group, before_offset, ..Default::default() }).await.unwrap();
        let request = twinlog_proto::v1::ReadEntriesRequest {
            group,
            max_format_version: twinlog_proto::format::ClusterVersion::NEWEST.get_number(),
            ..Default::default()
        };
        let is_compacted = async || {
            let reply = twinlog_proto::v1::ReadEntriesReply::try_from(client.execute(request, CONDITION_TIMEOUT).await);
            reply.unwrap().compacted_offset > 0
        };
        wait_until("the group is compacted", CONDITION_TIMEOUT, is_compacted).await.unwrap();
    };
    join_all((0..GROUP_COUNT / 2).map(compact_group)).await;
}

#[tokio::test]
async fn lost_ledger_is_restored_to_one_snapshot_and_restored_again() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    rehearse_restore(directories.each_ref().map(TestBackup::new_in_directory)).await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn lost_ledger_is_restored_from_minio() {
    let minio = MinioServer::start().await;
    let create_backup = |name| TestBackup { url: format!("s3://backups/{name}"), environment: minio.get_environment() };
    rehearse_restore(["first", "second"].map(create_backup)).await;
}

async fn rehearse_restore([backup, second_backup]: [TestBackup; 2]) {
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    let (client, outcomes) = (cluster.connect_client().await, RefCell::new(Vec::new()));
    let wait_for_transfers = async |count| {
        let end_count = outcomes.borrow().len() + count;
        wait_until("the load runs", CONDITION_TIMEOUT, async || outcomes.borrow().len() >= end_count).await.unwrap();
    };
    run_load(&client, &outcomes, wait_for_transfers(600)).await;
    compact_groups(&client).await;
    let cursor = CommitCursorRequest {
        group: GROUP_COUNT - 1,
        name: "backup-export".into(),
        holding: true,
        offset: 1,
        ..Default::default()
    };
    client.commit_cursor(cursor.clone()).await.unwrap();
    let mut copied_count = 0;
    let copy_until_loss = async {
        let mut copier = backup.start_copy(&cluster, &["--interval", "100ms"]);
        wait_for_transfers(300).await;
        copied_count = outcomes.borrow().len();
        backup.copy_once(&cluster).await;
        wait_for_transfers(300).await;
        copier.kill().await.unwrap();
        wait_for_transfers(100).await;
    };
    run_load(&client, &outcomes, copy_until_loss).await;
    let mut logs = join_all((0..GROUP_COUNT).map(|group| read_retained_records(&client, group))).await;
    drop((client, cluster));

    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let first_restore_time = Instant::now();
    let (report, client) = (wait_for_report(backup.start_restore(&cluster, &[])).await, cluster.connect_client().await);
    let logical_time = report["logical_time"].as_u64().unwrap();
    for (group, expected_records) in (0..).zip(&mut logs) {
        let mut records = read_retained_records(&client, group).await;
        for log in [&mut records, expected_records] {
            log.retain(|record| record.logical_time <= logical_time);
        }
        assert_eq!(records, *expected_records, "group {group}");
        let old_read = client.read(ReadRequest { group, generation: 1, ..Default::default() }).await;
        assert_eq!(old_read.unwrap_err().code(), ErrorCode::GenerationMismatch);
    }
    let cursors = client.list_cursors(ListCursorsRequest { group: cursor.group, ..Default::default() }).await.unwrap();
    let cursors =
        Vec::from_iter(cursors.cursors.iter().map(|cursor| (&*cursor.name, cursor.offset, cursor.generation)));
    assert_eq!(cursors, [("backup-export", 1, 1)]);
    let (mut outcomes, snapshot) = (outcomes.into_inner(), wait_until_settled(&client).await);
    assert!(snapshot.compute_trial_balance().held_sum > 0);
    let is_restored = |reply: &AppendReply| {
        logs[reply.header.unwrap().group as usize].last().is_some_and(|last| reply.first_offset <= last.offset)
    };
    let later_outcomes = outcomes.split_off(copied_count);
    outcomes.extend(later_outcomes.iter().filter(|(_, result)| result.as_ref().is_ok_and(is_restored)).cloned());
    assert_repeats(&client, &outcomes).await;
    // The lost transfers are applied now, over the restored channels.
    for (request, _) in later_outcomes.into_iter().rev().take(50) {
        let result = client.append(request.clone()).await;
        assert!(!result.as_ref().map_or_else(|error| error.deduplicated, |reply| reply.deduplicated));
        outcomes.push((request, result.map_err(|error| error.code())));
    }
    wait_for_new_deadlines(&client).await;
    let expected_snapshot = wait_until_settled(&client).await;
    second_backup.copy_once(&cluster).await;
    drop((client, cluster));
    let loss_time = Instant::now();

    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let until = logical_time.to_string();
    super::fixture::assert_failure(second_backup.start_restore(&cluster, &["--until", &until]), "has no snapshot")
        .await;
    let min_extension_ms = loss_time.elapsed().as_millis() as u64;
    let second_report = wait_for_report(second_backup.start_restore(&cluster, &[])).await;
    // The outage counts from the group's last timer or time mark, of which the first restore has logged one.
    let max_extension_ms = first_restore_time.elapsed().as_millis() as u64;
    assert!(second_report["generation"].as_u64() > report["generation"].as_u64());
    let client = cluster.connect_client().await;
    assert_repeats(&client, &outcomes).await;
    wait_for_new_deadlines(&client).await;
    for (group, expected) in wait_until_settled(&client).await.groups.iter().zip(&expected_snapshot.groups) {
        assert_eq!((&group.records, group.holds.len()), (&expected.records, expected.holds.len()));
        for (hold, expected) in group.holds.iter().zip(&expected.holds) {
            let deadline_ms = hold
                .deadline_ms
                .clamp(expected.deadline_ms + min_extension_ms, expected.deadline_ms + max_extension_ms);
            assert_eq!(*hold, twinlog_proto::v1::Hold { deadline_ms, ..expected.clone() });
        }
    }
}
