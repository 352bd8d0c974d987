//! Old copies of a disk that neither the restart marker nor the register shows.

use std::fs;

use twinlog_tools::local::ClusterSetup;

use crate::rollbacks::fixture::*;
use crate::support::{TestCluster, create_options};

#[tokio::test(flavor = "multi_thread")]
async fn survivor_that_reboots_onto_an_old_copy_is_old() {
    let (cluster, _) = TestCluster::start_with_survivor().await;
    let copy = cluster.copy_directory("node:0").await;
    cluster.set_balance(0, 30).await;
    cluster.inject("kill --target node:0 --reboot").await;
    cluster.replace_directory(cluster.get_node(0), &copy);
    cluster.heal_faults().await.unwrap();

    assert_no_service(&cluster.get_node(0).address).await;
    cluster.wait_until_old(0).await;
    tokio::join!(assert_no_service(&cluster.get_node(0).address), assert_no_service(&cluster.get_node(1).address));
}

/// A virtual machine that is reverted with its memory has its old restart marker again. The node restarts in between,
/// and writes its record before it leads, so this needs no period to pass.
#[tokio::test(flavor = "multi_thread")]
async fn survivor_that_is_reverted_with_its_marker_is_old() {
    let (cluster, _) = TestCluster::start_with_survivor().await;
    let (node, kill) = (cluster.get_node(0), cluster.inject("kill --target node:0").await);
    let marker_file = node.marker_file.as_ref().unwrap();
    let (copy, marker) = (cluster.copy_directory("node:0").await, fs::read(marker_file).unwrap());
    cluster.undo_fault(kill).await.unwrap();
    cluster.set_balance(0, 30).await;

    let kill = cluster.inject("kill --target node:0").await;
    cluster.replace_directory(node, &copy);
    fs::write(marker_file, marker).unwrap();
    // The marker of a memory image keeps its change time, so its origin file still matches.
    let origin_file = marker_file.with_added_extension("origin");
    let origin = fs::read_to_string(&origin_file).unwrap();
    fs::write(origin_file, format!("{} {:020}\n", origin.rsplit_once(' ').unwrap().0, i64::MAX)).unwrap();
    cluster.undo_fault(kill).await.unwrap();
    assert_no_service(&node.address).await;
    cluster.wait_until_old(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn both_replicas_on_old_copies_wait_for_a_forced_recovery() {
    let cluster = TestCluster::start(2, 1).await;
    cluster.set_balance(0, 100).await;
    let copies = [cluster.copy_directory("node:0").await, cluster.copy_directory("node:1").await];
    cluster.set_balance(0, 30).await;
    tokio::join!(cluster.wait_for_new_record(0), cluster.wait_for_new_record(1));
    cluster.inject("kill --target nodes --reboot").await;
    for (node_id, copy) in (0..).zip(&copies) {
        cluster.replace_directory(cluster.get_node(node_id), copy);
    }
    cluster.heal_faults().await.unwrap();

    for node_id in 0..2 {
        cluster.wait_until_old(node_id).await;
        assert_no_service(&cluster.get_node(node_id).address).await;
    }
    cluster.run_successfully("cluster recover --group 0 --keep-node 0 --accept-data-loss");
    wait_for_balance(&cluster.get_node(0).address, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_pair_that_trusts_its_markers_resumes_without_the_store() {
    let setup = ClusterSetup { node_settings: vec!["shard.trust_restart_marker=true".into()], ..Default::default() };
    let cluster = TestCluster::start_with_options(&create_options(2, 1, setup)).await;
    cluster.set_balance(0, 100).await;
    cluster.inject("kill --target witness").await;
    let kill = cluster.inject("kill --target nodes").await;
    cluster.undo_fault(kill).await.unwrap();
    let addresses = [0, 1].map(|node_id| &cluster.get_node(node_id).address);
    tokio::select! {
        () = wait_for_balance(addresses[0], 100) => {}
        () = wait_for_balance(addresses[1], 100) => {}
    }
}
