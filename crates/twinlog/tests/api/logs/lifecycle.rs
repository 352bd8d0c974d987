//! The creation, use and deletion of logs.

use std::path::Path;

use serde_json::json;
use twinlog_consensus::GroupId;
use twinlog_proto::v1::GetMetadataRequest;

use super::*;

async fn count_registers(shell: &Shell, group_ids: std::ops::Range<u32>) -> usize {
    let witness = shell.cluster.get_layout().witness.connect(shell.cluster.get_network()).unwrap();
    let group_ids: Vec<_> = group_ids.map(GroupId).collect();
    witness.read_registers(&group_ids).await.unwrap().iter().flatten().count()
}

/// Returns whether a file in or below `path` contains `bytes`.
fn contains_bytes(path: &Path, bytes: &[u8]) -> bool {
    if let Ok(entries) = path.read_dir() {
        return entries.flatten().any(|entry| contains_bytes(&entry.path(), bytes));
    }
    let has_bytes = |contents: Vec<u8>| contents.windows(bytes.len()).any(|window| window == bytes);
    std::fs::read(path).is_ok_and(has_bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_log_has_its_own_keys_and_numbers_its_groups_from_0() {
    let shell = Shell::start().await;
    let default_client = shell.cluster.connect_client().await;
    assert_eq!(run_as_operator(&shell, "log create orders --groups 8")["log_id"], 4);
    assert_eq!(run_as_operator(&shell, "log create events --groups 2 --routing group")["log_id"], 12);
    assert_operator_fails(&shell, "log create orders --groups 8", "already exists");

    for (log, amount) in [("default", 1), ("orders", 20), ("events --group 1", 300)] {
        shell.get_text(&format!("append --log {log} --key alice --add {amount}"));
    }
    for (log, expected_balance) in [("default", "1"), ("orders", "20"), ("events --group 1", "300")] {
        assert_eq!(shell.get_text(&format!("get alice --log {log}")).trim(), expected_balance);
    }
    let orders = connect_to_log(&shell, "orders").await;
    let group = orders.find_group(b"alice").unwrap();
    assert_eq!(shell.get_json("locate {alice}/card --log orders")["group"], group);
    assert_eq!((orders.get_group_count(), orders.get_offset_range(group).await.unwrap()), (8, 0..1));
    shell.assert_fails("append --log events --key alice --add 1", "log events is routed by group");
    shell.assert_fails("get alice --log refunds", "log refunds does not exist");
    let other_log = GetRequest { log: "orders".into(), ..GetRequest::new(["alice"]) };
    assert_refused(default_client.get(other_log.clone()).await, ErrorCode::InvalidArgument);

    for node_id in 0..2 {
        let mut stub = connect_stub(&shell.cluster, node_id);
        let header = stub.get(other_log.clone()).await.unwrap().into_inner().header.unwrap();
        assert_eq!((header.group, header.log_id), (group, 4));
        assert_refused(
            stub.get(GetRequest { group: Some(group ^ 1), ..other_log.clone() }).await,
            ErrorCode::InvalidArgument,
        );
        let read = ReadRequest { log: "events".into(), group: 1, generation: 9, ..create_read(0) };
        let error = assert_refused(stub.read(read).await, ErrorCode::GenerationMismatch);
        assert!(error.message.starts_with("group 1 of log events is") && error.header.unwrap().group == 1, "{error}");
        assert_refused(stub.read(ReadRequest { group: 4, ..create_read(0) }).await, ErrorCode::UnknownGroup);
        for (log, expected_count) in [("", 4), ("orders", 8)] {
            let metadata = stub.get_metadata(GetMetadataRequest { log: log.into() }).await.unwrap().into_inner();
            assert_eq!(metadata.groups.len(), expected_count);
        }
    }

    let describe_log = |log: &Value| json!([log["name"], log["routing"], log["group_count"], log["record_count"]]);
    let logs: Value = shell.get_json("log list").as_array().unwrap().iter().map(describe_log).collect();
    assert_eq!(logs, json!([["default", "key-or-group", 4, 1], ["orders", "key", 8, 1], ["events", "group", 2, 1]]));
    assert_eq!(shell.get_json("cluster status")["groups"]["total"], 14);
    shell.assert_fails("cluster status --log orders", "--log does not apply");
}

#[tokio::test(flavor = "multi_thread")]
async fn recreated_log_is_empty_and_refuses_the_calls_of_its_predecessor() {
    let shell = Shell::start().await;
    run_as_operator(&shell, "log create orders --groups 1");
    let old_client = connect_to_log(&shell, "orders").await;
    old_client.append(create_put("key", "old")).await.unwrap();
    let mut stub = connect_stub(&shell.cluster, 0);
    let subscription = SubscribeRequest { log: "orders".into(), ..Default::default() };
    let mut replies = stub.subscribe(subscription).await.unwrap().into_inner();
    assert_eq!(list_values(&replies.message().await.unwrap().unwrap().records), ["old"]);
    let mut consumer = old_client.consume(ConsumeRequest::default()).unwrap();
    while consumer.receive_records().await.unwrap().iter().all(|page| page.records.is_empty()) {}

    assert_operator_fails(&shell, "log delete orders --force", "to confirm, add --yes");
    assert_operator_fails(&shell, "log delete orders --yes", "1 records that are not archived");
    assert_operator_fails(&shell, "log delete default --yes --force", "cannot be deleted");
    assert_operator_fails(&shell, "log delete refunds --yes --force", "does not exist");
    run_as_operator(&shell, "log delete orders --yes --force");
    assert_eq!(run_as_operator(&shell, "log create orders --groups 1")["log_id"], 5);

    let new_client = connect_to_log(&shell, "orders").await;
    assert_refused(old_client.append(create_put("key", "stale")).await, ErrorCode::UnknownLog);
    let pinned_append = AppendRequest { log: "orders@4".into(), ..create_put("key", "stale") };
    assert_refused(stub.append(pinned_append).await, ErrorCode::UnknownLog);
    assert_eq!(get_key(&new_client, "key").await, None);
    for expected_offset in 0..2 {
        assert_eq!(new_client.append(create_put("key", "new")).await.unwrap().first_offset, expected_offset);
    }
    assert_refused(read_until_end(&mut replies).await, ErrorCode::UnknownLog);
    let end = tokio::time::timeout(CONDITION_TIMEOUT, consumer.receive_records()).await.unwrap();
    assert_refused(end, ErrorCode::UnknownLog);
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_removes_registers_and_data_also_from_a_node_that_was_down() {
    const MARKER: &str = "card number of the deleted log";
    let setup = ClusterSetup { node_settings: vec!["storage.erasure_interval=1s".into()], ..ClusterSetup::default() };
    let shell = Shell::new(TestCluster::start_with_options(&create_options(2, 4, setup)).await);
    run_as_operator(&shell, "log create orders --groups 100");
    let client = connect_to_log(&shell, "orders").await;
    for index in 0..20 {
        client.append(AppendRequest::new([NewRecord::put(format!("key-{index}"), MARKER.repeat(100))])).await.unwrap();
    }
    shell.get_text("append --key alice --add 7");
    let nodes = &shell.cluster.get_layout().processes[..2];
    let count_copies = || nodes.iter().filter(|node| contains_bytes(&node.data_dir, MARKER.as_bytes())).count();
    assert_eq!((count_registers(&shell, 4..104).await, count_copies()), (100, 2));

    shell.cluster.inject("kill --target node:1").await;
    run_as_operator(&shell, "log delete orders --yes --force");
    shell.cluster.heal_faults().await.unwrap();
    let has_only_default_log = |status: &ClusterStatus| {
        status.is_fully_paired() && status.logs.len() == 1 && status.nodes.iter().all(|node| node.replica_count == 4)
    };
    shell.cluster.wait_for_status("the removal of the replicas", has_only_default_log).await;
    wait_until("the removal of the files", CONDITION_TIMEOUT, async || count_copies() == 0).await.unwrap();
    assert_eq!((count_registers(&shell, 0..4).await, count_registers(&shell, 4..104).await), (4, 0));
    assert_eq!(shell.get_text("get alice --timeout 2m").trim(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn creation_that_times_out_leaves_nothing() {
    let shell = Shell::start().await;
    assert_operator_fails(&shell, "log create orders --groups 3000 --timeout 0s", "the log was not created");
    assert_eq!(count_registers(&shell, 4..3004).await, 0);
    shell.assert_fails("log describe orders", "does not exist");
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_creation_accepts_no_call_and_can_be_repeated() {
    let shell = Shell::start().await;
    let mut command = shell.create_command(&add_directory(&shell, "log create orders --groups 30000")).spawn().unwrap();
    shell.cluster.wait_for_status("the first replicas", |status| status.nodes[0].replica_count > 4).await;
    command.kill().unwrap();
    command.wait().unwrap();
    shell.assert_fails("append --log orders --key alice --add 1", "UNKNOWN_LOG");
    assert_eq!(shell.get_json("log describe orders")["state"], "creating");

    assert_eq!(run_as_operator(&shell, "log create orders --groups 2")["log_id"], 30_004);
    shell.get_text("append --log orders --key alice --add 1 --timeout 2m");
    assert_eq!(count_registers(&shell, 4..100).await, 0);
    let is_cleaned_up =
        |status: &ClusterStatus| status.logs.len() == 2 && status.nodes.iter().all(|node| node.replica_count == 6);
    shell.cluster.wait_for_status("the removal of the replicas", is_cleaned_up).await;
}
