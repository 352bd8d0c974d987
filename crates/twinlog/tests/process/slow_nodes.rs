//! A node that works, but slowly: the status names it, and the controller moves its replicas away.

use twinlog_client::{AppendRequest, NewRecord};
use twinlog_cluster::{ClusterStatus, SlowStage};
use twinlog_tools::local::ClusterSetup;

use crate::support::{TestCluster, create_options};

const GROUP_COUNT: u32 = 8;
const SLOW_DISK: &str = "slow_disk --target node:3 --delay-ms 250";
const SLOW_NETWORK: &str = "delay --from node:3 --to rack-a --delay-ms 150";

/// Appends to every group in parallel without end, and requires each record to be in both racks. With `may_bypass`, even
/// groups ask for two copies, and odd ones may have a tail instead.
async fn append_continuously(cluster: &TestCluster, may_bypass: bool) {
    let client = cluster.connect_client().await;
    loop {
        let create_request = |group| AppendRequest {
            group: Some(group),
            min_copies: if may_bypass { 2 - group % 2 } else { 1 },
            ..AppendRequest::new([NewRecord::put("key", "1")])
        };
        let appends = (0..GROUP_COUNT).map(|group| client.append(create_request(group)));
        for (group, reply) in futures::future::try_join_all(appends).await.unwrap().into_iter().enumerate() {
            let is_bypassed = may_bypass && group % 2 == 1 && reply.tail_protected;
            assert!(reply.copies == 2 || is_bypassed, "group {group}: {reply:?}");
        }
    }
}

/// Injects `fault`, which slows node 3 down, and waits until node 1 of the same rack has its replicas.
async fn check_evacuation(fault: &str, expected_stage: SlowStage, may_bypass: bool) {
    // The timeouts keep a busy machine from turning the slow node into a failed one.
    let settings = [
        "controller.poll_interval=2s",
        "controller.slow_node_timeout=2s",
        "shard.fence_timeout=5s",
        "shard.campaign_timeout=10s",
        "shard.disk_stall_timeout=10s",
        "shard.link_timeout=30s",
        &format!("shard.bypass_slow_nodes={may_bypass}"),
    ];
    let setup = ClusterSetup { node_settings: settings.map(str::to_owned).into(), ..ClusterSetup::default() };
    let cluster = TestCluster::start_with_options(&create_options(4, GROUP_COUNT, setup)).await;
    cluster.inject(fault).await;
    let observe_evacuation = async {
        let status = cluster.wait_for_status("node 3 to be slow", |status| status.nodes[3].slow.is_some()).await;
        assert_eq!(status.nodes[3].fault, None);
        let has_stage = |status: &ClusterStatus| status.nodes[3].slow.is_some_and(|slow| slow.stage == expected_stage);
        cluster.wait_for_status("the slow stage", has_stage).await;
        let is_evacuated = |status: &ClusterStatus| {
            status.moving_group_count == 0 && status.nodes[1].replica_count == GROUP_COUNT as usize
        };
        cluster.wait_for_status("node 1 to take over", is_evacuated).await;
    };
    tokio::select! {
        () = observe_evacuation => {}
        () = append_continuously(&cluster, may_bypass) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_a_slow_disk_with_two_copies_throughout() {
    check_evacuation(SLOW_DISK, SlowStage::Flush, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_a_bypassed_slow_disk() {
    check_evacuation(SLOW_DISK, SlowStage::Flush, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_a_node_with_a_slow_network_with_two_copies_throughout() {
    check_evacuation(SLOW_NETWORK, SlowStage::Acknowledgement, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_a_bypassed_node_with_a_slow_network() {
    check_evacuation(SLOW_NETWORK, SlowStage::Acknowledgement, true).await;
}
