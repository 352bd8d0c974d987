//! A node that works, but slowly: the status names it, and the controller moves its replicas away.

use twinlog_client::{AppendRequest, NewRecord};
use twinlog_cluster::{ClusterStatus, SlowStage};
use twinlog_tools::local::ClusterSetup;

use crate::support::{TestCluster, create_options};

const GROUP_COUNT: u32 = 8;

/// Appends to every group in parallel without end, and requires each record to be in both racks. Even groups ask for two copies.
async fn append_continuously(cluster: &TestCluster) {
    let client = cluster.connect_client().await;
    loop {
        let create_request = |group| AppendRequest {
            group: Some(group),
            min_copies: 2 - group % 2,
            ..AppendRequest::new([NewRecord::put("key", "1")])
        };
        let appends = (0..GROUP_COUNT).map(|group| client.append(create_request(group)));
        for (group, reply) in futures::future::try_join_all(appends).await.unwrap().into_iter().enumerate() {
            assert!(reply.copies == 2 || (group % 2 == 1 && reply.tail_protected), "group {group}: {reply:?}");
        }
    }
}

/// Injects `fault`, which slows node 3 down, and waits until node 1 of the same rack has its replicas.
async fn check_evacuation(fault: &str, expected_stage: SlowStage) {
    // The timeouts keep a busy machine from turning the slow node into a failed one.
    let settings = [
        "controller.poll_interval=2s",
        "controller.slow_node_timeout=2s",
        "shard.fence_timeout=5s",
        "shard.campaign_timeout=10s",
        "shard.disk_stall_timeout=10s",
        "shard.link_timeout=30s",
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
        () = append_continuously(&cluster) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_a_slow_disk_with_two_copies_throughout() {
    check_evacuation("slow_disk --target node:3 --delay-ms 250", SlowStage::Flush).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_a_node_with_a_slow_network() {
    check_evacuation("delay --from node:3 --to rack-a --delay-ms 150", SlowStage::Acknowledgement).await;
}
