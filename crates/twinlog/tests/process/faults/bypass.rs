//! Commits bypass a slow node, and other faults strike meanwhile.

use anyhow::Result;
use twinlog_client::{AppendRequest, NewRecord};
use twinlog_cluster::ClusterStatus;
use twinlog_proto::v1::ReplicaStatus;
use twinlog_tools::bench::FaultDriver;
use twinlog_tools::wait::wait_until;

use super::scenario::{GROUP_COUNT, RACK_CUT, create_setup};
use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

const SLOW_NODE_ID: usize = 1;
const SLOW_DISK: &str = "slow_disk --target node:1 --delay-ms 100";

async fn start_cluster() -> TestCluster {
    TestCluster::start_with_options(&create_options(6, GROUP_COUNT, create_setup())).await
}

/// Injects `fault`, and waits until the slow node leads no group and all its groups bypass it. Returns the fault, and the node
/// and the status of one of their leaders.
async fn start_bypass(
    cluster: &TestCluster,
    driver: &FaultDriver<'_>,
    fault: &str,
) -> Result<(usize, u32, ReplicaStatus)> {
    let (fault_index, mut leaders) = (driver.inject_fault(fault).await?, Vec::new());
    wait_until("every group of the slow node to bypass it", CONDITION_TIMEOUT, async || {
        let statuses = cluster.get_node_statuses().await;
        let replicas = statuses.iter().flat_map(|status| {
            status.replicas.iter().map(|replica| (status.info.as_ref().unwrap().node_id, replica.clone()))
        });
        let replicas = Vec::from_iter(replicas.filter(|(_, replica)| replica.pair_node_ids.contains(&1)));
        let is_bypassing =
            |(node_id, leader): &(u32, ReplicaStatus)| *node_id != 1 && leader.bypasses_peer && leader.tail_protected;
        leaders = replicas.iter().filter(|replica| is_bypassing(replica)).cloned().collect();
        !leaders.is_empty() && leaders.len() * 2 == replicas.len()
    })
    .await?;
    let (node_id, leader) = leaders.swap_remove(0);
    Ok((fault_index, node_id, leader))
}

async fn check_bypass_and_return(fault: &str) {
    let cluster = start_cluster().await;
    let script = cluster.run_scenario(async |driver| {
        let (fault_index, _, leader) = start_bypass(&cluster, driver, fault).await?;
        let is_reported = |status: &ClusterStatus| {
            status.nodes[SLOW_NODE_ID].is_bypassed && status.groups.bypassing > 0 && status.is_fully_paired()
        };
        cluster.wait_for_status("the status to show the bypass", is_reported).await;
        let metrics = cluster.fetch_monitoring_page(SLOW_NODE_ID, "/metrics").await;
        assert!(metrics.contains("twinlog_slow 1"), "{metrics}");
        assert_eq!(leader.holder_node_id.map(|node_id| node_id % 2), Some(1));
        cluster.wait_for_commits().await?;
        driver.undo_faults(&[fault_index]).await?;
        let has_returned = |status: &ClusterStatus| status.groups.bypassing == 0 && status.displaced_leader_count == 0;
        cluster.wait_for_status("the node to get its groups back", has_returned).await;
        cluster.wait_for_paired_commits().await
    });
    script.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_disk_is_bypassed_until_it_recovers() {
    check_bypass_and_return(SLOW_DISK).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_network_is_bypassed_until_it_recovers() {
    check_bypass_and_return("delay --from node:1 --to rack-a --delay-ms 50").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bypassed_node_takes_over_from_a_dead_leader_and_in_a_rack_cut() {
    let cluster = start_cluster().await;
    let script = cluster.run_scenario(async |driver| {
        let (slow_disk, leader_node_id, _) = start_bypass(&cluster, driver, SLOW_DISK).await?;
        cluster.wait_for_commits().await?;
        let kill = driver.inject_fault(&format!("kill --target node:{leader_node_id}")).await?;
        cluster.wait_for_commits().await?;
        driver.undo_faults(&[kill, slow_disk]).await?;
        let (slow_disk, ..) = start_bypass(&cluster, driver, SLOW_DISK).await?;
        let cut = driver.inject_fault(RACK_CUT).await?;
        cluster.wait_for_solo_commits().await?;
        driver.undo_faults(&[cut, slow_disk]).await?;
        cluster.wait_for_paired_commits().await
    });
    script.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bypass_gives_two_copies_on_request_without_the_witness() {
    let cluster = start_cluster().await;
    let client = cluster.connect_client().await;
    cluster.inject(SLOW_DISK).await;
    let append_to_all_groups = async |min_copies| {
        let request = AppendRequest { min_copies, ..AppendRequest::new([NewRecord::put("key", "1")]) };
        let appends =
            (0..GROUP_COUNT).map(|group| client.append(AppendRequest { group: Some(group), ..request.clone() }));
        futures::future::try_join_all(appends).await.unwrap()
    };
    let replica_count = cluster.wait_for_status("a status", |_| true).await.nodes[SLOW_NODE_ID].replica_count;
    wait_until("each group of the slow node to reply before its flush", CONDITION_TIMEOUT, async || {
        append_to_all_groups(1).await.iter().filter(|reply| reply.tail_protected).count() >= replica_count
    })
    .await
    .unwrap();
    cluster.inject("cut --from nodes --to witness").await;
    for _ in 0..20 {
        assert!(append_to_all_groups(2).await.iter().all(|reply| reply.copies == 2));
        assert!(append_to_all_groups(1).await.iter().all(|reply| reply.copies == 2 || reply.tail_protected));
    }
}
