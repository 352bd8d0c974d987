//! The rehearsal of a restore, and the restores that are refused.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use twinlog_proto::v1::{RestoreReply, RestoreRequest};

use super::*;

async fn inspect_restore(client: &Client) -> RestoreReply {
    client.execute(RestoreRequest::default(), CONDITION_TIMEOUT).await.try_into().unwrap()
}

/// Runs payments beside two archivers that are killed in turn, through a failover, and for a while without them.
/// Returns the payments, the final logs, and the offsets up to which the cursors have released them.
async fn archive_under_load(archive: &TestArchive) -> (Vec<Payment>, Vec<Vec<Record>>, Vec<u64>) {
    let options = create_options(4, 6, ClusterSetup { tls: true, ..ClusterSetup::default() });
    let source = Shell::new(TestCluster::start_with_options(&options).await);
    let client = source.cluster.connect_client().await;
    let (url, directory) = (archive.get_url(), source.cluster.get_directory().display());
    let command = format!("archive run --interval 30ms --max-file-size 4KB --to {url} --dir {directory}");
    let mut archivers = [0, 1].map(|_| start_process(source.create_command(&command)));
    let load = PaymentLoad::start(&client);
    for round in 0..12 {
        if round == 5 {
            source.cluster.inject(&format!("kill --target node:{}", find_leader(&client).await)).await;
            assert_eq!(client.append(create_put("failover", "done")).await.unwrap().copies, 1);
            source.cluster.heal_faults().await.unwrap();
        }
        wait_until_archived(&client).await;
        assert!(archivers[round % 2].try_wait().unwrap().is_none());
        archivers[round % 2] = start_process(source.create_command(&command));
    }
    let archived_offsets = wait_until_archived(&client).await;
    for mut archiver in archivers {
        archiver.kill().await.unwrap();
    }
    let mut payments = load.stop_load().await;
    payments.extend(send_payments(&client, 6, payments.len() as u32..payments.len() as u32 + 30).await);
    (payments, read_all_groups(&client).await, archived_offsets)
}

/// Kills a restore once group 0 has `command_count` commands. It runs in short slices, so that it cannot finish unseen.
async fn interrupt_restore(archive: &TestArchive, target: &Shell, client: &Client, command_count: u64) {
    let mut restore = start_process(target.create_command(&archive.get_restore_command()));
    let process = Pid::from_raw(restore.id().unwrap().cast_signed()).unwrap();
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    kill_process(process, Signal::STOP).unwrap();
    while inspect_restore(client).await.command_count < command_count {
        assert!(Instant::now() < deadline && restore.try_wait().unwrap().is_none());
        kill_process(process, Signal::CONT).unwrap();
        std::thread::sleep(Duration::from_millis(1));
        kill_process(process, Signal::STOP).unwrap();
    }
    restore.kill().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn new_cluster_gets_every_archived_payment_and_pays_no_retry_twice() {
    let archive = TestArchive::new();
    let (payments, source_logs, archived_offsets) = archive_under_load(&archive).await;
    let summary = archive.verify_files();
    assert_eq!(summary["warnings"], Value::Array(Vec::new()));

    let target = start_target(6, ClusterSetup::default()).await;
    let client = target.cluster.connect_client().await;
    interrupt_restore(&archive, &target, &client, 1).await;
    target.cluster.inject("kill --target nodes").await;
    target.cluster.heal_faults().await.unwrap();
    assert_eq!(client.append(payments[0].request.clone()).await.unwrap_err().code(), ErrorCode::RestoreInProgress);
    target.assert_fails("get --group 5 account/0 --timeout 2m", "group 5 is being restored");
    target.assert_fails(
        &format!("{} --until 2100-01-01T00:00:00Z", archive.get_restore_command()),
        "another archive or --until",
    );
    let totals = target.get_json(&archive.get_restore_command());
    assert_eq!((&totals["generation"], &totals["record_count"]), (&2.into(), &summary["record_count"]));

    let logs = read_all_groups(&client).await;
    assert_eq!(summary["record_count"], logs.iter().map(Vec::len).sum::<usize>());
    for ((log, source_log), archived_offset) in logs.iter().zip(&source_logs).zip(archived_offsets) {
        assert!((archived_offset..source_log.len() as u64).contains(&(log.len() as u64)));
        assert!(source_log.starts_with(log) && log[log.len() - 1].last_in_append && !log[0].writer.is_empty());
    }
    let repeats = payments.iter().map(async |payment| {
        let is_remembered = payment.is_remembered(&client).await;
        if let Ok((offset, _)) = payment.result {
            assert_eq!(is_remembered, offset < logs[payment.request.group() as usize].len() as u64);
        }
        is_remembered
    });
    let remembered_flags = join_all(repeats).await;
    assert!(payments[6].result.is_err() && remembered_flags[..20] == [true; 20]);
    let mut payment_keys = BTreeSet::new();
    for record in read_all_groups(&client).await.concat().into_iter().filter(|record| record.expires) {
        assert!(payment_keys.insert(record.key));
    }
    assert_eq!(payment_keys.len(), payments.iter().filter(|payment| payment.result.is_ok()).count());
    let other_request = create_put("key", "value").with_idempotency_key("order-0");
    assert_refused(client.append(other_request).await, ErrorCode::IdempotencyMismatch);
    assert_refused(
        client.append(AppendRequest { generation: 1, ..create_put("key", 1) }).await,
        ErrorCode::GenerationMismatch,
    );
    target.assert_fails(&archive.get_restore_command(), "the log is not empty");
}

#[tokio::test(flavor = "multi_thread")]
async fn until_restores_the_appends_and_refusals_up_to_that_time() {
    let (source, archive) = (Shell::start().await, TestArchive::new());
    let client = source.cluster.connect_client().await;
    let earlier_payments = send_payments(&client, 4, 0..30).await;
    client.append(create_put("key", "before")).await.unwrap();
    let expected_logs = read_all_groups(&client).await;
    let until_ms = expected_logs.concat().iter().map(|record| record.timestamp).max().unwrap() + 20;
    tokio::time::sleep(Duration::from_millis(50)).await;
    let later_payments = send_payments(&client, 4, 30..60).await;
    client.append(create_append([NewRecord::delete("key")])).await.unwrap();
    archive.run_once(&source);

    let (_target, client) = archive.restore_cluster(4, &format!("--until {}", format_time(until_ms))).await;
    assert_eq!(read_all_groups(&client).await, expected_logs);
    assert_eq!(get_key(&client, "key").await.unwrap().1, "before");
    for (earlier, later) in earlier_payments.iter().zip(&later_payments) {
        assert!(earlier.is_remembered(&client).await && !later.is_remembered(&client).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_with_a_record_or_other_groups_is_refused_unchanged() {
    let (source, archive) = (Shell::start().await, TestArchive::new());
    let client = source.cluster.connect_client().await;
    client.append(AppendRequest { group: Some(3), ..create_put("key", 1) }).await.unwrap();
    archive.run_once(&source);
    source.assert_fails(&archive.get_restore_command(), "the log is not empty: group 3");
    assert_eq!(client.append(create_put("key", 2)).await.unwrap().header.unwrap().generation, 1);
    start_target(3, ClusterSetup::default()).await.assert_fails(&archive.get_restore_command(), "--groups 4");
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_trims_during_a_restore_and_keeps_the_balances() {
    let (source, archive) = (Shell::new(TestCluster::start(2, 2).await), TestArchive::new());
    let client = source.cluster.connect_client().await;
    for _ in 0..200 {
        let records = [NewRecord::add_to_balance("alice", 1, None), NewRecord::put("", vec![0; 100_000])];
        client.append(create_append(records)).await.unwrap();
    }
    archive.run_once(&source);

    let setup = ClusterSetup { retention_age: Some(Duration::from_millis(500)), ..create_small_segment_setup() };
    let target = start_target(2, setup).await;
    let client = target.cluster.connect_client().await;
    interrupt_restore(&archive, &target, &client, 30).await;
    let (admin, address) = (target.cluster.create_admin_client(), &target.cluster.get_layout().endpoints[0]);
    let is_trimmed =
        async || admin.get_node_status(address).await.is_ok_and(|status| status.replicas[0].start_offset > 0);
    wait_until("retention to trim the log", CONDITION_TIMEOUT, is_trimmed).await.unwrap();
    assert_eq!(target.get_json(&archive.get_restore_command())["record_count"], 400);
    assert_eq!(get_key(&client, "alice").await, Some((398, "200".to_owned())));
}

#[tokio::test(flavor = "multi_thread")]
async fn named_log_is_archived_in_shares_and_restored_beside_itself() {
    let (shell, archive) = (Shell::start().await, TestArchive::new());
    for arguments in ["orders --groups 6", "copy --groups 6", "by-group --groups 6 --routing group"] {
        shell.get_text(&format!("log create {arguments} --dir {}", shell.cluster.get_directory().display()));
    }
    let config = ClientConfig { log: "orders".to_owned(), timeout: CONDITION_TIMEOUT, ..ClientConfig::default() };
    let endpoints = &shell.cluster.get_layout().endpoints;
    let client = Client::connect(endpoints, config.clone()).await.unwrap();
    for number in 0..30 {
        client.append(AppendRequest::new([NewRecord::put(format!("order/{number}"), "paid")])).await.unwrap();
    }
    let command = format!("archive run --once --timeout 2m --log orders --to {} --share", archive.get_url());
    assert!((1..30).contains(&shell.get_json(&format!("{command} 1/2"))["record_count"].as_u64().unwrap()));
    assert!(archive.verify_files()["complete_until"].is_null());
    shell.assert_fails(
        &format!("{} --log copy --from-log orders", archive.get_restore_command()),
        "first copy is unfinished",
    );
    shell.get_text(&format!("{command} 2/2"));
    assert!(archive.verify_files()["complete_until"].is_string());

    let command = archive.get_restore_command();
    shell.assert_fails(&command, "there is no archive of log default");
    shell.assert_fails(&format!("{command} --log by-group --from-log orders"), "another --routing");
    shell.get_text(&format!("{command} --log copy --from-log orders"));
    let copy = Client::connect(endpoints, ClientConfig { log: "copy".to_owned(), ..config }).await.unwrap();
    assert_eq!(read_all_groups(&copy).await, read_all_groups(&client).await);
    let get_generation = |log| shell.get_json(&format!("get order/1 --log {log}"))["generation"].clone();
    assert_eq!(["default", "orders", "copy"].map(get_generation), [1, 1, 2]);
}
