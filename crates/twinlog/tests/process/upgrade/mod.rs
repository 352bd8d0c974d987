//! Upgrades from the previous release, with its real binary, and from stored clusters of every release.
//! `.ci/test-upgrade` runs the ignored tests.

mod cluster;
mod fixtures;
mod load;
mod producers;
mod relays;
mod transfer_fixture;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::support::{CONDITION_TIMEOUT, TestCluster};
use cluster::MixedCluster;
use cluster::Release::{self, Current, Previous};
use load::Ledger;
use producers::Producers;
use rustix::process::Signal;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_tools::wait::wait_until;

const VERSION_ERROR: &str = "format version 7 is not supported: twinlog 0.6.0";
const GROUP_COUNT: u32 = 7;
const FINALIZE_COMMAND: &str = "cluster finalize-upgrade";

/// Starts a cluster of the previous release, which the command line of `init_release` initializes.
async fn start_cluster(node_count: usize, init_release: Release, settings: &[&str]) -> (MixedCluster, Arc<Ledger>) {
    let cluster = MixedCluster::start(node_count, Previous, settings).await;
    cluster.require_success(init_release, &format!("cluster init --groups {GROUP_COUNT} --node-timeout 2m")).await;
    assert_eq!(cluster.wait_until_paired("").await["format_version"], 6);
    let ledger = Ledger::connect(&cluster.list_endpoints(), 1..GROUP_COUNT).await;
    (cluster, Arc::new(ledger))
}

/// Waits until every running process has written checkpoints and compacted trimmed records.
async fn wait_for_new_files(cluster: &MixedCluster, ledger: &Ledger) {
    ledger.wait_for_trims().await;
    for counter_name in ["storage_checkpoints", "storage_rewrites"] {
        cluster.wait_for_increase(0..cluster.nodes.len(), counter_name).await;
    }
}

/// Changes the release of one process after the other, under load, and then verifies all data.
async fn roll_cluster(cluster: &mut MixedCluster, ledger: &Arc<Ledger>, producers: &Producers, release: Release) {
    let load = ledger.start_load();
    for node_id in 0..cluster.nodes.len() {
        cluster.restart_node(node_id, release).await;
        producers.verify_results(&cluster.list_endpoints()).await;
    }
    for index in 0..cluster.witnesses.len() {
        cluster.restart_witness(index, release).await;
    }
    wait_for_new_files(cluster, ledger).await;
    load.stop().await;
    ledger.verify_cluster().await;
    cluster.assert_no_decoding_failure();
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binary of the previous release"]
async fn rolling_upgrade_with_a_step_back_fails_no_write_and_keeps_every_record() {
    let (mut cluster, ledger) = start_cluster(4, Previous, &[]).await;
    let producers = Producers::create(&ledger.client, "previous").await;
    for command in ["balances --at 2020-01-01", "statement alice"] {
        assert!(cluster.require_failure(command).await.contains("UPGRADE_NOT_FINALIZED"), "{command}");
    }
    let load = ledger.start_load();
    wait_for_new_files(&cluster, &ledger).await;
    load.stop().await;
    roll_cluster(&mut cluster, &ledger, &producers, Current).await;

    // The previous release must also read the producer state that the current one writes.
    let producers = Producers::create(&ledger.client, "current").await;
    let load = ledger.start_load();
    wait_for_new_files(&cluster, &ledger).await;
    load.stop().await;
    // The previous release edits no metadata with a field that it does not know.
    cluster.require_success(Current, "cluster retention --idempotency-window 30d").await;
    roll_cluster(&mut cluster, &ledger, &producers, Previous).await;
    cluster.require_success(Previous, "cluster retention --idempotency-window 60d").await;
    roll_cluster(&mut cluster, &ledger, &producers, Current).await;

    let load = ledger.start_load();
    cluster.require_success(Current, FINALIZE_COMMAND).await;
    wait_for_new_files(&cluster, &ledger).await;
    load.stop().await;
    for process in cluster.nodes.iter_mut().chain(&mut cluster.witnesses) {
        process.stop(Signal::KILL).await;
    }
    for marker_path in read_files(&cluster.get_marker_directory()).into_keys() {
        fs::remove_file(marker_path).unwrap();
    }
    cluster.start_all_processes(Current).await;
    assert_eq!(cluster.wait_until_paired("").await["format_version"], 7);
    ledger.verify_cluster().await;
    producers.verify_results(&cluster.list_endpoints()).await;
    cluster.assert_no_decoding_failure();

    // Clients of the previous release keep working.
    cluster.require_success(Previous, "append --group 0 --key previous-client value").await;
    assert!(cluster.require_success(Previous, "get --group 0 previous-client").await.contains("value"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binary of the previous release"]
async fn each_release_catches_up_from_the_segments_of_the_other() {
    let (mut cluster, ledger) = start_cluster(2, Previous, &[]).await;
    let producers = Producers::create(&ledger.client, "previous").await;
    // In the last step, the previous release also recovers the WAL of a crashed process of the current one.
    for (node_id, is_wiped, release) in
        [(0, false, Current), (1, false, Previous), (1, true, Previous), (0, true, Current), (0, false, Previous)]
    {
        let load = ledger.start_load();
        cluster.stop_node(node_id, Signal::KILL).await;
        if is_wiped {
            fs::remove_dir_all(&cluster.nodes[node_id].data_directory).unwrap();
        }
        ledger.wait_for_trims().await;
        cluster.wait_for_increase([1 - node_id], "storage_checkpoints").await;
        cluster.start_node(node_id, release).await;
        assert!(cluster.get_counter(node_id, "storage_installed_snapshots").await > 0);
        load.stop().await;
        ledger.verify_cluster().await;
        producers.verify_results(&cluster.list_endpoints()).await;
    }
    cluster.assert_no_decoding_failure();
}

/// With large files and no trim there is no checkpoint, so every record since the creation of the replicas is replayed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binary of the previous release"]
async fn previous_release_replays_the_whole_wal_of_the_current_one() {
    let (mut cluster, ledger) = start_cluster(2, Previous, &["storage.small_files=false"]).await;
    for (is_wiped, release) in [(true, Current), (false, Current), (false, Previous)] {
        cluster.stop_node(0, Signal::KILL).await;
        if is_wiped {
            fs::remove_dir_all(&cluster.nodes[0].data_directory).unwrap();
        }
        cluster.start_node(0, release).await;
        cluster.restart_node(1, release).await;
        for group in 1..GROUP_COUNT {
            ledger.append_records(group).await;
        }
        ledger.verify_cluster().await;
    }
    cluster.assert_no_decoding_failure();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binary of the previous release"]
async fn finalization_needs_every_node_and_disturbs_no_link() {
    // With these timeouts, a busy machine causes no fence and no reconnect.
    let settings = ["fence", "campaign", "disk_stall", "link"].map(|name| format!("shard.{name}_timeout=30s"));
    let (mut cluster, ledger) = start_cluster(2, Current, &settings.each_ref().map(String::as_str)).await;
    let load = ledger.start_load();
    cluster.restart_node(0, Current).await;
    let status = cluster.wait_until_paired("").await;
    assert_eq!([&status["nodes"][0]["release"], &status["nodes"][1]["release"]], [env!("CARGO_PKG_VERSION"), "0.6.0"]);
    assert!(cluster.require_failure(FINALIZE_COMMAND).await.contains("node 1 runs twinlog 0.6.0"));
    cluster.stop_node(1, Signal::TERM).await;
    assert!(cluster.require_failure(FINALIZE_COMMAND).await.contains("node 1 does not answer"));
    cluster.start_node(1, Current).await;
    cluster.upgrade_witnesses().await;
    cluster.require_success(Current, &format!("{FINALIZE_COMMAND} --dry-run")).await;
    assert_eq!(cluster.wait_until_paired("").await["format_version"], 6);

    let count_disturbances = async || {
        let link_count = cluster.nodes[0].read_log().matches("the peer link is established").count();
        (link_count, cluster.get_counter(0, "fences_started").await, cluster.get_counter(1, "fences_started").await)
    };
    ledger.wait_for_trims().await;
    let expected_counts = count_disturbances().await;
    assert!(cluster.require_success(Current, FINALIZE_COMMAND).await.contains("from 6 to 7"));
    assert!(cluster.require_success(Current, FINALIZE_COMMAND).await.contains("already has format version 7"));
    ledger.wait_for_trims().await;
    assert_eq!(count_disturbances().await, expected_counts);
    load.stop().await;
    ledger.verify_cluster().await;
    cluster.assert_no_decoding_failure();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binary of the previous release"]
async fn previous_release_is_refused_after_finalization_and_changes_nothing() {
    let (mut cluster, ledger) = start_cluster(2, Previous, &[]).await;
    let load = ledger.start_load();
    for node_id in 0..2 {
        cluster.restart_node(node_id, Current).await;
    }
    cluster.upgrade_witnesses().await;
    cluster.require_success(Current, FINALIZE_COMMAND).await;
    for command in ["cluster retention --retention-age 99d", "cluster rebuild-store --restored-from-backup"] {
        let output = cluster.run_command(Previous, command).await;
        assert!(String::from_utf8_lossy(&output.stderr).contains(VERSION_ERROR), "{output:?}");
    }
    cluster.stop_node(0, Signal::KILL).await;

    let node = &mut cluster.nodes[0];
    let expected_files = read_files(&node.data_directory);
    node.start(Previous);
    assert!(!node.wait_for_exit().await);
    assert!(node.read_log().contains(VERSION_ERROR));
    assert!(read_files(&node.data_directory) == expected_files);

    // On an empty directory it runs, but cannot join.
    fs::remove_dir_all(&node.data_directory).unwrap();
    let earlier_count = node.read_log().matches(VERSION_ERROR).count();
    node.start(Previous);
    let has_refused_metadata = async || node.read_log().matches(VERSION_ERROR).count() > earlier_count;
    wait_until("the refusal of the metadata", CONDITION_TIMEOUT, has_refused_metadata).await.unwrap();
    let arguments = format!("cluster add-node {}", node.address);
    assert!(cluster.require_failure(&arguments).await.contains("upgrade the node first"));
    cluster.nodes[0].stop(Signal::TERM).await;
    cluster.start_node(0, Current).await;
    load.stop().await;
    ledger.verify_cluster().await;
    cluster.assert_no_decoding_failure();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebuilt_store_keeps_the_format_version_and_a_later_version_is_not_edited() {
    let cluster = TestCluster::start(2, 2).await;
    let witness = cluster.get_layout().witness.connect(cluster.get_network()).unwrap();
    let read_metadata = async || witness.get_metadata().await.unwrap().unwrap();
    let store_format_version = async |format_version| {
        let stored = read_metadata().await;
        let metadata =
            ClusterMetadata { format_version, version: stored.metadata.version + 1, ..stored.metadata.clone() };
        witness.replace_metadata(&stored, metadata).await.unwrap().unwrap().metadata
    };
    store_format_version(4).await;
    let output = cluster.run_command(&["cluster", "rebuild-store", "--restored-from-backup", "--timeout", "2m"]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(read_metadata().await.metadata.format_version, 7);

    let expected_metadata = store_format_version(8).await;
    for command in ["finalize-upgrade", "rebalance", "rebuild-store --restored-from-backup"] {
        let output = cluster.run_command(&["cluster"].into_iter().chain(command.split(' ')).collect::<Vec<_>>());
        assert!(String::from_utf8_lossy(&output.stderr).contains("format version 8 is not supported"), "{output:?}");
    }
    assert_eq!(read_metadata().await.metadata, expected_metadata);
}
