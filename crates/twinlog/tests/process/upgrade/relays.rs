//! A relay beside nodes and witness processes of the other release.

use std::{fs, sync::Arc};

use rustix::process::Signal;
use twinlog_tools::{local::PortReservation, wait::wait_until};

use super::{
    GROUP_COUNT,
    cluster::{
        MixedCluster, Process,
        Release::{Current, Previous},
    },
    load::Ledger,
};
use crate::support::{CONDITION_TIMEOUT, fetch_http_page};

/// Without writes on one copy, two nodes make under one read in two seconds through the relay.
const MIN_RELAYED_READ_COUNT: u64 = 200;
/// Three for the witness, two for each of four nodes, and two for the relay.
const PORT_COUNT: usize = 13;

async fn find_metric(address: &str, name: &str) -> Option<u64> {
    let page = fetch_http_page(address, "/metrics").await.ok()?;
    page.lines().find_map(|line| line.strip_prefix("twinlog_relay_")?.strip_prefix(name)?.trim().parse().ok())
}

async fn wait_for_metric(address: &str, name: &str, is_expected: impl Fn(u64) -> bool) {
    let is_reached = async || find_metric(address, name).await.is_some_and(&is_expected);
    wait_until(&format!("the relay's {name}"), CONDITION_TIMEOUT, is_reached).await.unwrap();
}

async fn wait_for_relayed_reads(address: &str) {
    let min_count = find_metric(address, "record_reads_total").await.unwrap() + MIN_RELAYED_READ_COUNT;
    wait_for_metric(address, "record_reads_total", |count| count > min_count).await;
}

/// One rack is down throughout, so each write waits for a read of its node's record.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binary of the previous release"]
async fn writes_on_one_copy_go_on_with_each_mix_of_releases_around_a_relay() {
    let ports = PortReservation::reserve_ports(PORT_COUNT).unwrap();
    let mut addresses: Vec<_> = ports.ports[..PORT_COUNT].iter().map(|port| format!("127.0.0.1:{port}")).collect();
    let (relay_address, metrics_address) = (addresses.pop().unwrap(), addresses.pop().unwrap());
    let mut cluster = MixedCluster::new(&addresses, Some(ports), &[]);
    let config_path = cluster.directory.path().join("node.toml");
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + &format!("relays = [{relay_address:?}]\n"))
        .unwrap();
    let mut relay = Process::new_relay(cluster.directory.path(), &relay_address, &metrics_address);
    relay.start(Previous);
    cluster.start_all_processes(Previous).await;
    cluster.require_success(Previous, &format!("cluster init --groups {GROUP_COUNT} --node-timeout 2m")).await;
    cluster.restart_node(0, Current).await;
    let ledger = Arc::new(Ledger::connect(&cluster.list_endpoints(), 1..GROUP_COUNT).await);
    let load = ledger.start_load();
    cluster.wait_until_paired("").await;
    for node_id in [1, 3] {
        cluster.nodes[node_id].stop(Signal::KILL).await;
    }
    // Node 0 has the current release, and node 2 the previous one.
    ledger.wait_for_trims().await;
    relay.stop(Signal::TERM).await;
    relay.start(Current);
    wait_for_metric(&metrics_address, "ready", |value| value == 1).await;
    wait_for_relayed_reads(&metrics_address).await;
    assert_eq!(find_metric(&metrics_address, "parallel_reads").await, Some(0));

    // Each mix occurs in the upgrade and in the step back.
    for release in [Current, Previous] {
        for index in 0..cluster.witnesses.len() {
            cluster.replace_witness(index, release).await;
            wait_for_relayed_reads(&metrics_address).await;
            ledger.wait_for_trims().await;
        }
        wait_for_metric(&metrics_address, "parallel_reads", |value| value == u64::from(release == Current)).await;
    }
    cluster.nodes[1].start(Previous);
    cluster.start_node(3, Current).await;
    load.stop().await;
    ledger.verify_cluster().await;
    cluster.assert_no_decoding_failure();
}
