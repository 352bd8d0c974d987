//! The migration of a stopped cluster of format version 1.

use std::fs;

use rustix::process::Signal;

use crate::cluster::MixedCluster;
use crate::cluster::Release::{self, Current, First, Previous};
use crate::producers::Producers;
use crate::{FINALIZE_COMMAND, read_files, start_cluster, wait_for_new_files};

/// Follows the runbook for nodes that are stopped, and checks that none of them starts before it.
pub async fn migrate_nodes(cluster: &mut MixedCluster) {
    for node_id in 0..cluster.nodes.len() {
        let node = &mut cluster.nodes[node_id];
        if !node.data_directory.exists() {
            continue;
        }
        let expected_files = read_files(&node.data_directory);
        node.start(Current);
        assert!(!node.wait_for_exit().await);
        assert!(node.read_log().contains("twinlog migrate --data-dir"));
        assert!(read_files(&node.data_directory) == expected_files);
        let command = format!("migrate --data-dir {}", node.data_directory.display());
        for _ in 0..2 {
            assert!(cluster.require_success(Current, &command).await.contains("has format version 2"));
        }
    }
    cluster.upgrade_witnesses().await;
    cluster.nodes.iter_mut().for_each(|node| node.start(Current));
    for node_id in 0..cluster.nodes.len() {
        cluster.wait_for_node(node_id).await;
    }
    assert!(cluster.require_success(Current, FINALIZE_COMMAND).await.contains("from 1 to 4"));
    assert_eq!(cluster.wait_until_paired("").await["format_version"], 4);
}

/// Creates a cluster with release 0.1.0, runs it with `last_release`, stops it with `signal`, and migrates it.
async fn migrate_cluster(last_release: Release, signal: Signal) {
    let (mut cluster, ledger) = start_cluster(4, First, First, &[]).await;
    let producers = Producers::create(&ledger.client, "first").await;
    let load = ledger.start_load();
    for node_id in 0..cluster.nodes.len() {
        cluster.restart_node(node_id, last_release).await;
    }
    wait_for_new_files(&cluster, &ledger).await;
    load.stop().await;
    let command = format!("migrate --data-dir {}", cluster.nodes[0].data_directory.display());
    assert!(cluster.require_failure(&command).await.contains("is locked by another process"));

    for process in cluster.nodes.iter_mut().chain(&mut cluster.witnesses) {
        process.stop(signal).await;
    }
    if signal == Signal::KILL {
        read_files(&cluster.get_marker_directory()).into_keys().for_each(|path| fs::remove_file(path).unwrap());
    }
    cluster.start_witnesses(Current).await;
    migrate_nodes(&mut cluster).await;
    ledger.verify_cluster().await;
    producers.verify_results(&cluster.list_endpoints()).await;

    let load = ledger.start_load();
    wait_for_new_files(&cluster, &ledger).await;
    cluster.restart_node(0, Current).await;
    load.stop().await;
    ledger.verify_cluster().await;
    cluster.assert_no_decoding_failure();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binaries of the earlier releases"]
async fn cluster_of_the_first_release_migrates_after_a_power_loss() {
    migrate_cluster(First, Signal::KILL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binaries of the earlier releases"]
async fn unfinalized_cluster_of_the_previous_release_migrates() {
    migrate_cluster(Previous, Signal::TERM).await;
}
