//! A survivor whose rack has a second node, which holds its tail.

use twinlog_proto::v1::{NodeStatus, TailCheckState};
use twinlog_tools::{local::ClusterSetup, wait::wait_until};

use crate::rollbacks::fixture::*;
use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

/// Writes through node 0 until it leads a tail epoch, and returns the holder.
async fn wait_for_holder(cluster: &TestCluster) -> u32 {
    let (address, mut holder_node_id) = (&cluster.get_node(0).address, None);
    let has_holder = async || {
        let is_acknowledged = add_to_balance(address, 0).await.is_ok();
        holder_node_id = cluster.wait_for_node(address, |_| true).await.replicas[0].holder_node_id;
        is_acknowledged && holder_node_id.is_some()
    };
    wait_until("node 0 to have a holder", CONDITION_TIMEOUT, has_holder).await.unwrap();
    holder_node_id.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_outlives_its_holder_and_repairs_a_stale_copy_from_its_tail() {
    let cluster = TestCluster::start(4, 1).await;
    let survivor = cluster.get_node(0);
    cluster.inject("kill --target rack-b").await;

    let holder_kill = cluster.inject(&format!("kill --target node:{}", wait_for_holder(&cluster).await)).await;
    cluster.set_balance(0, 100).await;
    cluster.undo_fault(holder_kill).await.unwrap();
    wait_for_holder(&cluster).await;

    let copy = cluster.copy_directory("node:0").await;
    for balance in [70, 50, 30] {
        cluster.set_balance(0, balance).await;
    }
    let reboot = cluster.inject("kill --target node:0 --reboot").await;
    cluster.replace_directory(survivor, &copy);
    cluster.undo_fault(reboot).await.unwrap();
    wait_for_balance(&survivor.address, 30).await;
}

/// Returns a cluster whose survivor has lost its disk at a balance of 30, and the ID of its peer, which has rebooted.
/// `holder_fault` strikes while the survivor is paused, so that the tail is neither sealed nor replaced.
async fn start_with_lost_survivor(node_settings: Vec<String>, holder_fault: Option<&str>) -> (TestCluster, u32) {
    let setup = ClusterSetup { node_settings, ..Default::default() };
    let cluster = TestCluster::start_with_options(&create_options(4, 1, setup)).await;
    let status = cluster.wait_for_node(&cluster.get_node(0).address, |_| true).await;
    let peer_node_id = *status.replicas[0].pair_node_ids.iter().max().unwrap();
    cluster.inject("kill --target rack-b --reboot").await;
    let holder_node_id = wait_for_holder(&cluster).await;
    for balance in [70, 50, 30] {
        cluster.set_balance(0, balance).await;
    }
    if let Some(fault) = holder_fault {
        cluster.inject("pause --target node:0").await;
        cluster.inject(&format!("{fault} --target node:{holder_node_id}")).await;
    }
    cluster.inject("wipe --target node:0").await;
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_node(&cluster.get_node(peer_node_id).address, |status| !status.replicas.is_empty()).await;
    (cluster, peer_node_id)
}

/// Asserts that the first successful read from node 0 or `peer_node_id` returns `expected`. Node 0 is the preferred
/// leader, so the peer can hand over to its rebuilt replica before that read.
async fn wait_for_pair_balance(cluster: &TestCluster, peer_node_id: u32, expected: i64) {
    tokio::select! {
        () = wait_for_balance(&cluster.get_node(0).address, expected) => {}
        () = wait_for_balance(&cluster.get_node(peer_node_id).address, expected) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recover_takes_the_tail_of_a_lost_survivor_without_a_loss_or_a_new_generation() {
    let (cluster, peer_node_id) = start_with_lost_survivor(Vec::new(), None).await;
    let (address, recover) = (
        &cluster.get_node(peer_node_id).address,
        format!("cluster recover --all-unavailable --keep-node {peer_node_id}"),
    );
    let plan = cluster.run_successfully(&format!("{recover} --dry-run"));
    assert!(plan.contains("keeps generation 1") && plan.contains("no acknowledged write is lost"), "{plan}");
    assert_no_service(address).await;
    cluster.run_successfully(&recover);
    wait_for_pair_balance(&cluster, peer_node_id, 30).await;
    cluster.wait_for_status("a new pair", |status| status.is_fully_paired()).await;
    assert_eq!(cluster.wait_for_node(address, |_| true).await.replicas[0].generation, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn recover_reports_the_tail_of_a_rebooted_holder_and_still_appends_it() {
    let (cluster, peer_node_id) = start_with_lost_survivor(Vec::new(), Some("kill --reboot")).await;
    let has_answer = |status: &NodeStatus| {
        status.replicas[0].tail_check.as_ref().is_some_and(|check| check.state() == TailCheckState::Incomplete)
    };
    cluster.wait_for_node(&cluster.get_node(peer_node_id).address, has_answer).await;
    let recover = format!("cluster recover --group 0 --keep-node {peer_node_id}");
    let plan = cluster.run_successfully(&format!("{recover} --dry-run"));
    assert!(plan.contains("new generation") && plan.contains("may lack the last writes"), "{plan}");
    assert!(!cluster.run_command(&recover.split(' ').collect::<Vec<_>>()).status.success());
    cluster.run_successfully(&format!("{recover} --accept-data-loss"));
    wait_for_pair_balance(&cluster, peer_node_id, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recover_finds_a_holder_that_was_chosen_after_the_refusal_of_the_peer() {
    let cluster = TestCluster::start(6, 1).await;
    let survivor_address = &cluster.get_node(0).address;
    let status = cluster.wait_for_node(survivor_address, |_| true).await;
    let peer_node_id = *status.replicas[0].pair_node_ids.iter().max().unwrap();
    let peer_address = &cluster.get_node(peer_node_id).address;
    let rack_kill = cluster.inject("kill --target rack-b").await;
    wait_for_holder(&cluster).await;
    let cut = cluster.inject("cut --from rack-a --to rack-b").await;
    cluster.undo_fault(rack_kill).await.unwrap();
    let get_checked_holder = |status: &NodeStatus| Some(status.replicas.first()?.tail_check.as_ref()?.holder_node_id);
    let status = cluster.wait_for_node(peer_address, |status| get_checked_holder(status).is_some()).await;
    let first_holder = get_checked_holder(&status).unwrap();

    cluster.inject(&format!("kill --target node:{first_holder}")).await;
    cluster.set_balance(0, 30).await;
    wait_for_holder(&cluster).await;
    cluster.wait_for_node(survivor_address, |status| status.replicas[0].tail_protected).await;
    cluster.inject("kill --target node:0").await;
    cluster.undo_fault(cut).await.unwrap();
    let recover = format!("cluster recover --group 0 --keep-node {peer_node_id}");
    cluster.run_successfully(&recover);
    wait_for_balance(peer_address, 30).await;
    assert!(cluster.run_successfully(&recover).contains("recovered 0 groups"));
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_with_tail_takeover_needs_no_operator() {
    let (cluster, peer_node_id) = start_with_lost_survivor(vec!["shard.tail_takeover=true".into()], None).await;
    wait_for_pair_balance(&cluster, peer_node_id, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recover_advises_no_loss_while_the_kept_node_cannot_read_its_register() {
    let (cluster, peer_node_id) = start_with_lost_survivor(Vec::new(), None).await;
    let cut = cluster.inject(&format!("cut --from node:{peer_node_id} --to witness")).await;
    let reboot = cluster.inject(&format!("kill --target node:{peer_node_id} --reboot")).await;
    cluster.undo_fault(reboot).await.unwrap();
    cluster.wait_for_node(&cluster.get_node(peer_node_id).address, |status| !status.replicas.is_empty()).await;
    let recover = format!("cluster recover --group 0 --keep-node {peer_node_id}");
    let output = cluster.run_command(&Vec::from_iter(format!("{recover} --timeout 6s").split(' ')));
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("cannot recover a group now") && !message.contains("--accept-data-loss"), "{message}");

    cluster.undo_fault(cut).await.unwrap();
    cluster.run_successfully(&format!("{recover} --timeout 120s"));
    wait_for_pair_balance(&cluster, peer_node_id, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_recover_lists_its_completed_takeovers() {
    let (cluster, peer_node_id) = start_with_lost_survivor(Vec::new(), None).await;
    let recover = format!("cluster recover --json --group 0,1 --keep-node {peer_node_id} --timeout 120s");
    let output = cluster.run_command(&Vec::from_iter(recover.split(' ')));
    assert_eq!(output.status.code(), Some(1), "group 1 does not exist: {output:?}");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["takeovers"][0]["group"], &report["groups"]), (&0.into(), &serde_json::json!([])));
    wait_for_pair_balance(&cluster, peer_node_id, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_survivor_without_the_store_is_unavailable_and_blocks_no_takeover() {
    let cluster = TestCluster::start(4, 1).await;
    let status = cluster.wait_for_node(&cluster.get_node(0).address, |_| true).await;
    let peer_node_id = *status.replicas[0].pair_node_ids.iter().max().unwrap();
    let rack_kill = cluster.inject("kill --target rack-b").await;
    wait_for_holder(&cluster).await;
    cluster.set_balance(0, 30).await;

    let store_cut = cluster.inject("cut --from node:0 --to witness").await;
    let status = cluster.wait_for_status("an unavailable group", |status| status.groups.unavailable == 1).await;
    assert!(status.unavailable_groups[0].reason.contains("witness store"), "{status:?}");
    cluster.undo_fault(store_cut).await.unwrap();
    cluster
        .wait_for_status("a protected solo group", |status| {
            status.single_copy_groups.first().is_some_and(|group| group.is_tail_protected)
        })
        .await;

    cluster.inject("cut --from node:0 --to witness").await;
    cluster.inject("cut --from node:0 --to nodes").await;
    cluster.undo_fault(rack_kill).await.unwrap();
    cluster.wait_for_status("an unavailable group", |status| status.groups.unavailable == 1).await;
    let peer_address = &cluster.get_node(peer_node_id).address;
    cluster.wait_for_node(peer_address, |status| !status.replicas.is_empty()).await;
    cluster.run_successfully(&format!("cluster recover --group 0 --keep-node {peer_node_id} --timeout 120s"));
    wait_for_balance(peer_address, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_that_only_lacks_the_store_is_not_given_up() {
    let cluster = TestCluster::start(2, 1).await;
    let peer_kill = cluster.inject("kill --target node:1").await;
    cluster.set_balance(0, 100).await;
    cluster.inject("cut --from node:0 --to node:1").await;
    cluster.inject("cut --from node:0 --to witness").await;
    cluster.undo_fault(peer_kill).await.unwrap();
    cluster.wait_for_node(&cluster.get_node(1).address, |status| !status.replicas.is_empty()).await;
    let has_stalled = |status: &twinlog_cluster::ClusterStatus| {
        status.unavailable_groups.first().is_some_and(|group| group.reason.contains("has confirmed nothing"))
    };
    let status = cluster.wait_for_status("the survivor to wait for the store", has_stalled).await;
    assert!(status.unprotected_bytes > 0 && status.unavailable_groups[0].action.contains("access"), "{status:?}");
    for flags in ["--keep-node 0", "--keep-node 1", "--keep-node 1 --accept-data-loss"] {
        let output = cluster.run_command(&Vec::from_iter(format!("cluster recover --group 0 {flags}").split(' ')));
        assert!(String::from_utf8_lossy(&output.stderr).contains("only waits for the witness store"), "{output:?}");
    }
    cluster.heal_faults().await.unwrap();
    wait_for_pair_balance(&cluster, 1, 100).await;
}
