//! Old copies of a disk that neither the restart marker nor the register shows.

use std::fs;

use twinlog_tools::{local::ClusterSetup, wait::wait_until};

use crate::rollbacks::fixture::*;
use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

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

/// The power loss includes the two other nodes, so only their disks have the positions.
#[tokio::test(flavor = "multi_thread")]
async fn other_nodes_show_the_copies_of_a_pair_from_during_a_witness_outage() {
    for (is_restarted, is_restored) in [(false, false), (false, true), (true, false), (true, true)] {
        let node_settings = vec![format!("shard.trust_restart_marker={is_restarted}")];
        let setup = ClusterSetup { node_settings, ..Default::default() };
        let cluster = TestCluster::start_with_options(&create_options(4, 1, setup)).await;
        let group =
            cluster.wait_for_status("two copies", |status| status.is_fully_paired()).await.available_groups.remove(0);
        let (node_ids, leader_id) = (group.node_ids, group.leader_node_id);
        cluster.set_balance(leader_id, 100).await;
        let cut = cluster.inject("cut --from nodes --to witness").await;
        if is_restarted {
            let kill = cluster.inject("kill --target nodes").await;
            cluster.undo_fault(kill).await.unwrap();
            for node_id in 0..4 {
                cluster.wait_for_node(&cluster.get_node(node_id).address, |_| true).await;
            }
        }
        let other_ids = Vec::from_iter((0..4).filter(|node_id| !node_ids.contains(node_id)));
        let (admin, keeper_address) = (cluster.create_admin_client(), &cluster.get_node(other_ids[0]).address);
        let mut copies = Vec::new();
        for &node_id in &node_ids {
            let is_saved = async || admin.fetch_wal_position(keeper_address, node_id).await.unwrap().sequence > 0;
            wait_until("the first WAL position", CONDITION_TIMEOUT, is_saved).await.unwrap();
            copies.push(cluster.copy_directory(&format!("node:{node_id}")).await);
        }
        let mut balance = 100;
        // The first later position can have been on its way during the copy.
        for node_id in [&node_ids[..], &node_ids[..]].concat() {
            let fetch_position = async || admin.fetch_wal_position(keeper_address, node_id).await.unwrap();
            let previous_position = fetch_position().await;
            balance += 1;
            tokio::select! {
                () = cluster.set_balance(node_ids[0], balance) => {}
                () = cluster.set_balance(node_ids[1], balance) => {}
            }
            let is_saved = async || fetch_position().await != previous_position;
            wait_until("a later WAL position", CONDITION_TIMEOUT, is_saved).await.unwrap();
        }
        let mut kills = Vec::new();
        for node_id in other_ids.iter().chain(&node_ids) {
            kills.push(cluster.inject(&format!("kill --target node:{node_id} --reboot")).await);
        }
        for (&node_id, copy) in node_ids.iter().zip(&copies).filter(|_| is_restored) {
            cluster.replace_directory(cluster.get_node(node_id), copy);
        }
        cluster.undo_fault(cut).await.unwrap();
        for (node_id, kill) in other_ids.iter().chain(&node_ids).zip(kills) {
            cluster.undo_fault(kill).await.unwrap();
            cluster.wait_for_node(&cluster.get_node(*node_id).address, |_| true).await;
        }

        if is_restored {
            for node_id in node_ids {
                cluster.wait_until_old(node_id).await;
                assert_no_service(&cluster.get_node(node_id).address).await;
            }
        } else {
            let addresses = [0, 1].map(|index| &cluster.get_node(node_ids[index]).address);
            tokio::select! {
                () = wait_for_balance(addresses[0], balance) => {}
                () = wait_for_balance(addresses[1], balance) => {}
            }
        }
    }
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
