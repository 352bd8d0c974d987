//! The `twinlog cluster` commands and the controller, on real processes.

mod holders;
mod outcomes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};
use serde_json::Value;
use twinlog_client::Client;
use twinlog_cluster::ClusterStatus;
use twinlog_proto::v1::{AppendReply, AppendRequest, ErrorCode, NewRecord, ReadRequest, SubscribeRequest, TrimRequest};
use twinlog_tools::local::{ClusterSetup, spawn_process};
use twinlog_tools::wait::wait_until;

/// Runs `twinlog cluster` with the space-separated `arguments`. Returns its JSON output, or its error message.
fn run_cluster_command(cluster: &TestCluster, arguments: &str) -> Result<Value, String> {
    let arguments: Vec<&str> = ["cluster", "--json"].into_iter().chain(arguments.split(' ')).collect();
    let output = tokio::task::block_in_place(|| cluster.run_command(&arguments));
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

fn assert_refused(cluster: &TestCluster, arguments: &str, expected_text: &str) {
    let message = run_cluster_command(cluster, arguments).unwrap_err();
    assert!(message.contains(expected_text), "{arguments}: {message}");
}

async fn append_value(client: &Client, group: u32, value: impl ToString) -> AppendReply {
    let request = AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::put("", value.to_string())]) };
    client.append(request).await.unwrap()
}

async fn read_values(client: &Client, group: u32) -> Vec<String> {
    let mut values = Vec::new();
    loop {
        let request = ReadRequest { group, from_offset: values.len() as u64, ..ReadRequest::default() };
        let reply = client.read(request).await.unwrap();
        values.extend(reply.records.iter().map(|record| String::from_utf8(record.value.to_vec()).unwrap()));
        if values.len() as u64 == reply.end_offset {
            return values;
        }
    }
}

fn list_replica_counts(status: &ClusterStatus) -> Vec<(u32, usize)> {
    status.nodes.iter().map(|node| (node.node_id, node.replica_count)).collect()
}

/// Returns settings with which a busy test machine causes no suspicion, so that only a move could drop a copy.
fn create_setup_without_timeouts() -> ClusterSetup {
    let names = ["fence_timeout", "campaign_timeout", "disk_stall_timeout", "link_timeout"];
    let mut node_settings = names.map(|name| format!("shard.{name}=20s")).to_vec();
    node_settings.push("shard.leader_return_delay=200ms".to_owned());
    ClusterSetup { node_settings, ..ClusterSetup::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_change_under_load_without_a_failed_or_single_copy_write() {
    const GROUP_COUNT: u32 = 12;
    let cluster =
        TestCluster::start_with_options(&create_options(4, GROUP_COUNT, create_setup_without_timeouts())).await;
    let (client, is_stopped) = (cluster.connect_client().await, Arc::new(AtomicBool::new(false)));
    let load = tokio::spawn({
        let (client, is_stopped) = (client.clone(), is_stopped.clone());
        async move {
            let mut round_count = 0;
            while !is_stopped.load(Ordering::Relaxed) {
                let replies =
                    futures::future::join_all((0..GROUP_COUNT).map(|group| append_value(&client, group, round_count)))
                        .await;
                assert!(replies.iter().all(|reply| reply.copies == 2), "{replies:?}");
                round_count += 1;
            }
            round_count
        }
    });

    let added_address = cluster.start_extra_node("rack-a").await.unwrap().address;
    let preview = run_cluster_command(&cluster, &format!("add-node {added_address} --dry-run")).unwrap();
    assert_eq!(preview["started_moves"].as_array().unwrap().len(), 4);
    assert_eq!(run_cluster_command(&cluster, "status").unwrap()["metadata_version"], 1);
    assert_eq!(run_cluster_command(&cluster, &format!("add-node {added_address}")).unwrap()["move_count"], 4);

    let replacement_address = cluster.start_extra_node("rack-b").await.unwrap().address;
    assert_refused(&cluster, &format!("replace-node 0 {replacement_address}"), "expected \"rack-a\"");
    run_cluster_command(&cluster, &format!("replace-node 1 {replacement_address}")).unwrap();
    run_cluster_command(&cluster, "drain-node 3").unwrap();
    assert_refused(&cluster, "remove-node 5", "last active node");
    run_cluster_command(&cluster, "remove-node 0").unwrap();
    // An interruption can follow the last edit.
    run_cluster_command(&cluster, "remove-node 0").unwrap();
    run_cluster_command(&cluster, &format!("replace-node 1 {replacement_address}")).unwrap();
    assert_refused(&cluster, "remove-node 9", "no node with node_id 9");
    assert_eq!(run_cluster_command(&cluster, "rebalance").unwrap()["move_count"], 0);
    cluster
        .wait_for_status("the replicas and the leaders are on their nodes", |status| {
            list_replica_counts(status) == [(2, 6), (3, 0), (4, 6), (5, 12)]
                && status.nodes.iter().all(|node| node.leader_count * 2 == node.replica_count)
        })
        .await;

    is_stopped.store(true, Ordering::Relaxed);
    let expected_values: Vec<_> = (0..load.await.unwrap()).map(|round: u32| round.to_string()).collect();
    for group in 0..GROUP_COUNT {
        assert_eq!(read_values(&client, group).await, expected_values, "group {group}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_rebuilds_the_replicas_of_a_dead_node() {
    let node_settings = vec!["controller.dead_node_timeout=2s".to_owned(), "controller.poll_interval=200ms".to_owned()];
    let setup = ClusterSetup { node_settings, ..ClusterSetup::default() };
    let cluster = TestCluster::start_with_options(&create_options(4, 8, setup)).await;
    let client = cluster.connect_client().await;
    append_value(&client, 0, "before").await;
    // Node 0 is one of the controllers.
    cluster.inject("kill --target node:0").await;
    let status = cluster
        .wait_for_status("every group is paired without node 0", |status| {
            status.is_fully_paired() && !status.nodes[0].is_reachable && status.nodes[2].replica_count == 8
        })
        .await;
    assert_eq!(status.moving_group_count, 0);
    run_cluster_command(&cluster, "remove-node 0").unwrap();
    cluster.wait_for_status("node 0 is removed", |status| status.nodes.len() == 3).await;
    assert_eq!(read_values(&client, 0).await, ["before"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_recovery_continues_from_the_stale_replica() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    let request =
        AppendRequest { group: Some(0), min_copies: 2, ..AppendRequest::new([NewRecord::put("", "on both")]) };
    client.append(request).await.unwrap();
    assert_refused(&cluster, "recover --group 0 --keep-node 1 --dry-run", "needs no forced recovery");

    let follower_kill = cluster.inject("kill --target node:1").await;
    assert_eq!(append_value(&client, 0, "on one").await.copies, 1);
    assert_refused(&cluster, "status --safe-to-stop 0", "1 groups would be unavailable");
    let survivor_wipe = cluster.inject("wipe --target node:0").await;
    cluster.undo_fault(follower_kill).await.unwrap();
    cluster
        .wait_for_status("the group waits for its survivor", |status| {
            status.unavailable_groups.iter().any(|group| group.reason.contains("may have committed alone"))
        })
        .await;

    assert_refused(&cluster, "recover --group 0 --keep-node 1", "--accept-data-loss");
    assert_refused(&cluster, "recover --group 0 --keep-node 1 --accept-data-loss", "--stopped-node 0");
    let result =
        run_cluster_command(&cluster, "recover --all-unavailable --keep-node 1 --stopped-node 0 --accept-data-loss");
    let generation = result.unwrap()["groups"][0]["new_generation"].as_u64().unwrap();
    cluster.undo_fault(survivor_wipe).await.unwrap();
    run_cluster_command(&cluster, "status --wait-paired 120s").unwrap();

    let client = cluster.connect_client().await;
    let stale_cursor = ReadRequest { generation: 1, ..ReadRequest::default() };
    assert_eq!(client.read(stale_cursor).await.unwrap_err().code(), ErrorCode::GenerationMismatch);
    assert_eq!(append_value(&client, 0, "after").await.header.unwrap().generation, generation);
    assert_eq!(read_values(&client, 0).await, ["on both", "after"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_loss_of_both_disks_needs_one_recovery_and_fences_the_old_generation() {
    let cluster = TestCluster::start(2, 1).await;
    let mut next_generation = 1;
    for _ in 0..3 {
        let generation = next_generation;
        let client = cluster.connect_client().await;
        assert_eq!(append_value(&client, 0, "lost").await.header.unwrap().generation, generation);
        let mut subscription = client.subscribe(SubscribeRequest { generation, ..SubscribeRequest::default() });
        assert_eq!(subscription.receive_records().await.unwrap().unwrap().records.len(), 1);

        cluster.inject("wipe --target nodes").await;
        cluster.heal_faults().await.unwrap();
        cluster.wait_for_status("both nodes answer", |status| status.nodes.iter().all(|node| node.is_reachable)).await;
        let result = run_cluster_command(&cluster, "recover --group 0 --keep-node 0 --accept-data-loss --timeout 60s");
        let plan = result.unwrap()["groups"][0].take();
        next_generation = plan["new_generation"].as_u64().unwrap();
        assert!(plan["previous_generation"] == generation && next_generation > generation, "{plan}");
        run_cluster_command(&cluster, "status --wait-paired 120s").unwrap();

        let append = AppendRequest { group: Some(0), generation, ..AppendRequest::new([NewRecord::put("", "stale")]) };
        let errors = [
            client.append(append).await.unwrap_err(),
            client.read(ReadRequest { generation, ..ReadRequest::default() }).await.unwrap_err(),
            client.trim(TrimRequest { generation, ..TrimRequest::default() }).await.unwrap_err(),
            subscription.receive_records().await.unwrap().unwrap_err(),
        ];
        for error in errors {
            assert!(error.code() == ErrorCode::GenerationMismatch && error.is_not_applied(), "{error}");
            assert_eq!(error.header.unwrap().generation, next_generation);
        }
        assert_eq!(read_values(&client, 0).await, [""; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuilt_store_lets_groups_fail_over_again() {
    let cluster = TestCluster::start(2, 4).await;
    let client = cluster.connect_client().await;
    append_value(&client, 0, "before").await;
    assert_refused(&cluster, "init --groups 5", "already holds cluster");
    assert_refused(&cluster, "rebuild-store", "nothing to rebuild");
    run_cluster_command(&cluster, "retention --retention-age 30d").unwrap();

    let wipe = cluster.inject("wipe --target witness").await;
    cluster.undo_fault(wipe).await.unwrap();
    append_value(&client, 0, "without a store").await;
    assert_refused(&cluster, "init --groups 4", "rebuild-store");
    assert_refused(&cluster, "rebalance", "rebuild-store");
    assert_eq!(run_cluster_command(&cluster, "rebuild-store --timeout 120s").unwrap()["rebuilt_count"], 4);
    assert_eq!(run_cluster_command(&cluster, "retention").unwrap()["max_age_ms"], 30 * 86_400_000_u64);

    run_cluster_command(&cluster, "status --wait-paired 120s --safe-to-stop 0").unwrap();
    cluster.inject("kill --target node:0").await;
    assert_eq!(append_value(&client, 0, "after").await.copies, 1);
    assert_eq!(read_values(&client, 0).await, ["before", "without a store", "after"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn store_is_rebuilt_from_the_delta_on_the_disk_of_an_unrelated_node() {
    let cluster = TestCluster::start_with_options(&create_options(2, 256, create_setup_without_timeouts())).await;
    let address = cluster.start_extra_node("rack-a").await.unwrap().address;
    run_cluster_command(&cluster, &format!("add-node {address} --no-rebalance")).unwrap();
    assert!(cluster.get_directory().join("node-0/metadata-delta").exists());

    let outage = cluster.inject("kill --target nodes").await;
    cluster.inject("kill --target node:2").await;
    let wipe = cluster.inject("wipe --target witness").await;
    for fault in [wipe, outage] {
        cluster.undo_fault(fault).await.unwrap();
    }
    let has_restarted = |status: &ClusterStatus| status.nodes[..2].iter().all(|node| node.is_reachable);
    cluster.wait_for_status("nodes 0 and 1 to answer", has_restarted).await;
    assert_eq!(run_cluster_command(&cluster, "rebuild-store --timeout 120s").unwrap()["rebuilt_count"], 256);
    let client = cluster.connect_client().await;
    assert_eq!(client.get_metadata().nodes[2].client_address, address);
    append_value(&client, 0, "after").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_finds_the_busiest_group_and_moves_it_and_its_leader() {
    let cluster = TestCluster::start_with_options(&create_options(4, 8, create_setup_without_timeouts())).await;
    let client = cluster.connect_client().await;
    let placement = client.get_metadata().groups[5];
    let to_node_id = (placement.primary_node_id + 2) % 4;
    append_value(&client, 2, "x".repeat(1 << 20)).await;
    let load = tokio::spawn(async move {
        loop {
            assert_eq!(append_value(&client, 5, "").await.copies, 2);
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    });
    let top = run_cluster_command(&cluster, "top --count 1").unwrap();
    assert_eq!([&top["busiest"][0]["group"], &top["largest"][0]["group"]], [5, 2]);

    assert_refused(&cluster, &format!("move-leader 5 --to {to_node_id}"), "use move-group first");
    assert_refused(&cluster, "move-group 8 --to 0", "group 8 does not exist");
    assert_eq!(run_cluster_command(&cluster, &format!("move-group 5 --to {to_node_id}")).unwrap()["move_count"], 1);
    for node_id in [placement.secondary_node_id, to_node_id] {
        run_cluster_command(&cluster, &format!("move-leader 5 --to {node_id}")).unwrap();
        assert_eq!(cluster.get_status().await.unwrap().available_groups[5].leader_node_id, node_id);
    }
    load.abort();
    assert!(load.await.unwrap_err().is_cancelled());
    run_cluster_command(&cluster, &format!("drain-node {to_node_id}")).unwrap();
    assert_refused(&cluster, &format!("move-group 5 --to {to_node_id}"), "is draining");
}

#[tokio::test(flavor = "multi_thread")]
async fn rebalance_separates_two_busy_groups_of_equal_size() {
    let cluster = TestCluster::start_with_options(&create_options(4, 8, create_setup_without_timeouts())).await;
    let client = cluster.connect_client().await;
    let metadata = client.get_metadata();
    let is_on_node_0 = |group: &u32| metadata.list_placed_nodes(*group).any(|node_id| node_id == 0);
    let busy_groups = Vec::from_iter((0..8).filter(is_on_node_0).take(2));
    let loads = Vec::from_iter(busy_groups.iter().map(|&group| {
        let (client, records) = (client.clone(), vec![NewRecord::put("", ""); 200]);
        tokio::spawn(async move {
            loop {
                client
                    .append(AppendRequest { group: Some(group), ..AppendRequest::new(records.clone()) })
                    .await
                    .unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        })
    }));
    assert_eq!(run_cluster_command(&cluster, "rebalance --load-window 0s").unwrap()["move_count"], 0);
    // A busy machine can stall the load for half of the window.
    let is_separated = async || {
        run_cluster_command(&cluster, "rebalance").unwrap();
        let groups = cluster.get_status().await.unwrap().available_groups;
        let [first, second] = [0, 1].map(|index| groups.iter().find(|group| group.group == busy_groups[index]));
        first
            .zip(second)
            .is_some_and(|(first, second)| first.node_ids.iter().all(|node_id| !second.node_ids.contains(node_id)))
    };
    wait_until("the busy groups to share no node", CONDITION_TIMEOUT, is_separated).await.unwrap();
    for load in loads {
        load.abort();
        assert!(load.await.unwrap_err().is_cancelled());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_rack_moves_the_leaders_under_load_and_outlasts_a_drain() {
    let cluster = TestCluster::start_with_options(&create_options(4, 8, create_setup_without_timeouts())).await;
    assert_eq!(run_cluster_command(&cluster, "leader-rack").unwrap()["leader_rack"], Value::Null);
    assert_refused(&cluster, "leader-rack rack-c", r#"["rack-a", "rack-b"]"#);
    let (client, is_stopped) = (cluster.connect_client().await, Arc::new(AtomicBool::new(false)));
    let load = tokio::spawn({
        let (client, is_stopped) = (client.clone(), Arc::clone(&is_stopped));
        async move {
            let mut values = Vec::new();
            while !is_stopped.load(Ordering::Relaxed) {
                for group in 0..8 {
                    assert_eq!(append_value(&client, group, values.len()).await.copies, 2);
                }
                values.push(values.len().to_string());
            }
            values
        }
    });
    for (command, leader_rack, rack_b_leader_count) in
        [("leader-rack rack-b", Some("rack-b"), 8), ("drain-node 1", Some("rack-b"), 8), ("leader-rack both", None, 4)]
    {
        run_cluster_command(&cluster, command).unwrap();
        let has_expected_leaders = |status: &ClusterStatus| {
            let rack_b_groups = status.available_groups.iter().filter(|group| group.leader_node_id % 2 == 1);
            status.is_fully_paired()
                && status.displaced_leader_count == 0
                && rack_b_groups.count() == rack_b_leader_count
        };
        assert_eq!(cluster.wait_for_status(command, has_expected_leaders).await.leader_rack.as_deref(), leader_rack);
    }
    is_stopped.store(true, Ordering::Relaxed);
    let values = load.await.unwrap();
    for group in 0..8 {
        assert_eq!(read_values(&client, group).await, values);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_rack_is_safe_to_stop_and_both_are_not() {
    let cluster = TestCluster::start_with_options(&create_options(4, 8, create_setup_without_timeouts())).await;
    assert_eq!(run_cluster_command(&cluster, "restart-waves --wave-size 5").unwrap().to_string(), "[[0,2],[1,3]]");
    for selectors in ["0,2", "rack-b"] {
        run_cluster_command(&cluster, &format!("status --wait-paired 2m --safe-to-stop {selectors}")).unwrap();
    }
    assert_refused(&cluster, "status --safe-to-stop rack-a,1", "not safe to stop: 4 groups");
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_that_cannot_join_fails_the_command_and_drains_nothing() {
    let cluster = TestCluster::start(4, 4).await;
    let node = cluster.start_extra_node("rack-a").await.unwrap();
    cluster.inject("kill --target node:4").await;
    let command = [&node.command[..], &["--witness-prefix=mistyped".to_owned()]].concat();
    let mut process = spawn_process(&command, &node.log_file, true).unwrap();
    let admin = cluster.create_admin_client();
    wait_until("the node to answer", CONDITION_TIMEOUT, async || admin.get_node_info(&node.address).await.is_ok())
        .await
        .unwrap();
    for command in ["add-node", "replace-node 0"] {
        assert_refused(&cluster, &format!("{command} {} --stall-timeout 1s", node.address), "cannot take replicas");
    }
    assert!(cluster.get_status().await.unwrap().nodes.iter().all(|node| !node.is_draining));
    drop((process.kill(), process.wait()));
}

#[tokio::test(flavor = "multi_thread")]
async fn started_move_that_copies_nothing_fails_the_command() {
    let cluster = TestCluster::start_with_options(&create_options(4, 1, create_setup_without_timeouts())).await;
    for node_id in [0, 1] {
        cluster.inject(&format!("cut --from node:{node_id} --to node:3")).await;
    }
    assert_refused(&cluster, "move-group 0 --to 3 --stall-timeout 2s", "1 started moves have copied nothing");
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_takes_precedence_over_the_variables_of_another_cluster() {
    let (cluster, other_directory) = (TestCluster::start(2, 1).await, tempfile::tempdir().unwrap());
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_twinlog"));
    command.args(["cluster", "retention", "--retention-age", "1d", "--dir"]).arg(cluster.get_directory());
    command.env("TWINLOG_WITNESS_PREFIX", "production");
    for name in ["TWINLOG_NODE_CONFIG", "TWINLOG_TLS_CA", "TWINLOG_TLS_CERT", "TWINLOG_TLS_KEY"] {
        command.env(name, other_directory.path().join(name));
    }
    let output = command.arg("--yes").output().unwrap();
    assert_eq!(run_cluster_command(&cluster, "retention").unwrap()["max_age_ms"], 86_400_000, "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_selection_of_a_cluster_edits_no_store() {
    let cluster = TestCluster::start(2, 1).await;
    let store = cluster.get_layout().witness_endpoints.join(",");
    for selection in ["--endpoints=no-port".to_owned(), format!("--dir={}/mistyped", cluster.get_directory().display())]
    {
        let arguments =
            ["cluster", "retention", "--retention-age=1d", "--yes", "--witness-endpoints", &store, &selection];
        assert!(!crate::support::run_program(&arguments).status.success(), "{selection}");
    }
    assert_eq!(run_cluster_command(&cluster, "retention").unwrap()["max_age_ms"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_config_flag_takes_precedence_over_the_variables_of_another_store() {
    let cluster = TestCluster::start(2, 1).await;
    let path = cluster.get_directory().join("selected-node.toml");
    std::fs::write(&path, format!("[witness]\nendpoints = {:?}", cluster.get_layout().witness_endpoints)).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_twinlog"));
    command.args(["cluster", "retention", "--retention-age", "1d", "--yes", "--node-config"]).arg(path);
    command.arg("--endpoints").arg(cluster.get_layout().endpoints.join(","));
    let output = command.env("TWINLOG_WITNESS_PREFIX", "production").output().unwrap();
    assert_eq!(run_cluster_command(&cluster, "retention").unwrap()["max_age_ms"], 86_400_000, "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_refuse_the_endpoints_of_two_clusters() {
    let (cluster, other_cluster) = tokio::join!(TestCluster::start(2, 1), TestCluster::start(2, 1));
    let endpoints = [&cluster, &other_cluster].map(|cluster| cluster.get_layout().endpoints.join(",")).join(",");
    for command in ["restart-waves", "top"] {
        let output = crate::support::run_program(&["cluster", command, "--endpoints", &endpoints]);
        assert!(String::from_utf8_lossy(&output.stderr).contains("is not part of cluster"), "{output:?}");
    }
}
