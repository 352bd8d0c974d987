//! The operator's procedures in a cluster that has named logs.

use super::*;

/// Starts a cluster whose log `orders` has the group IDs 5 and 6, after a gap.
async fn start_with_log(node_count: u32) -> (Shell, Client) {
    let shell = Shell::new(TestCluster::start(node_count, 2).await);
    run_as_operator(&shell, "log create temporary --groups 3");
    run_as_operator(&shell, "log delete temporary --yes");
    run_as_operator(&shell, "log create orders --groups 2 --routing group");
    let client = connect_to_log(&shell, "orders").await;
    client.append(create_put("key", "first")).await.unwrap();
    (shell, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_and_idempotency_window_apply_to_one_log() {
    let shell = Shell::new(
        start_with_settings(&["shard.maintenance_interval=100ms", "storage.checkpoint_mb=1"], ClusterSetup::default())
            .await,
    );
    run_as_operator(&shell, "log create orders --groups 1 --idempotency-window 30d");
    let (default_client, orders) = (shell.cluster.connect_client().await, connect_to_log(&shell, "orders").await);
    run_as_operator(&shell, "log set orders --retention-size 10KB");
    let has_trimmed = async || {
        for client in [&default_client, &orders] {
            client.append(create_put("", "x".repeat(50_000))).await.unwrap();
        }
        orders.get_offset_range(0).await.unwrap().start > 0
    };
    wait_until("the trim", CONDITION_TIMEOUT, has_trimmed).await.unwrap();
    assert_eq!(default_client.get_offset_range(0).await.unwrap().start, 0);
    assert_operator_fails(&shell, "log set orders --idempotency-window 8d", "would fall from 30d to 8d");
    assert_eq!(shell.get_json("log describe orders")["max_bytes"], 10_000);
    assert_eq!(run_as_operator(&shell, "cluster retention")["max_bytes"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_of_a_node_moves_the_groups_of_a_named_log() {
    let (shell, client) = start_with_log(4).await;
    let placement = client.get_metadata().groups[0];
    run_as_operator(&shell, &format!("cluster move-leader 0 --log orders --to {}", placement.secondary_node_id));
    assert_eq!(find_leader(&client).await, placement.secondary_node_id);
    for node_id in placement.list_node_ids() {
        run_as_operator(&shell, &format!("cluster remove-node {node_id}"));
    }
    assert_eq!(get_key(&client, "key").await, Some((0, "first".into())));
    let leader_node_id = find_leader(&client).await;
    assert!(placement.list_node_ids().all(|node_id| node_id != leader_node_id));
}

#[tokio::test(flavor = "multi_thread")]
async fn named_log_fails_over_after_a_store_rebuild_and_is_recovered_and_deleted() {
    let (shell, client) = start_with_log(2).await;
    assert_eq!(
        run_as_operator(&shell, "cluster rebuild-store --restored-from-backup --timeout 2m")["rebuilt_count"],
        4
    );
    shell.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    let fault_id = shell.cluster.inject("kill --target node:1").await;
    assert_eq!(client.append(create_put("key", "lost")).await.unwrap().copies, 1);

    shell.cluster.inject("kill --target node:0").await;
    shell.cluster.undo_fault(fault_id).await.unwrap();
    let command =
        "cluster recover --log orders --group 0 --keep-node 1 --stopped-node 0 --accept-data-loss --timeout 2m";
    let has_recovered = async || shell.run_with_input(command, b"").status.success();
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    let result = shell.get_json("get --log orders --group 0 key --timeout 2m");
    assert_eq!(result["generation"], 2);
    assert_eq!(get_key(&client, "key").await, Some((0, "first".into())));

    shell.cluster.heal_faults().await.unwrap();
    wait_for_quarantined_replicas(&shell, 1).await;
    run_as_operator(&shell, "log delete orders --yes --force");
    wait_for_quarantined_replicas(&shell, 0).await;
}

async fn wait_for_quarantined_replicas(shell: &Shell, expected_count: u64) {
    let admin = shell.cluster.create_admin_client();
    let has_expected_count = async || {
        let status = admin.get_node_status(&shell.cluster.get_layout().endpoints[0]).await;
        status.is_ok_and(|status| status.gauges.get("storage_quarantined_replicas") == Some(&expected_count))
    };
    wait_until("the quarantined replicas of node 0", CONDITION_TIMEOUT, has_expected_count).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_new_disk_regains_its_replicas_and_takes_those_of_a_new_log() {
    let (shell, client) = start_with_log(2).await;
    for node_id in 0..2 {
        shell.cluster.inject(&format!("wipe --target node:{node_id}")).await;
        shell.cluster.heal_faults().await.unwrap();
        let is_refilled = |status: &ClusterStatus| {
            status.is_fully_paired() && status.nodes.iter().all(|node| node.replica_count == 4 && node.is_safe_to_stop)
        };
        shell.cluster.wait_for_status("the catch-up", is_refilled).await;
    }
    assert_eq!(get_key(&client, "key").await, Some((0, "first".into())));
    run_as_operator(&shell, "log create refunds --groups 2");
}
