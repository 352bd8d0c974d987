//! What an operator sees of a fault: the stages of a slow append, and the first line of the status.

use std::time::Duration;

use twinlog_client::{AppendRequest, Client, CommitStage, NewRecord};
use twinlog_tools::local::ClusterSetup;

use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

/// A leader replaces a holder that takes much longer.
const DELAY: Duration = Duration::from_millis(40);

/// The timeouts keep a delayed node from counting as a failed one.
async fn start_cluster_with_long_timeouts() -> TestCluster {
    let settings = [
        "fence_timeout=4s",
        "campaign_timeout=8s",
        "disk_stall_timeout=10s",
        "link_timeout=30s",
        "bypass_slow_nodes=false",
    ];
    let node_settings = settings.map(|setting| format!("shard.{setting}")).into();
    TestCluster::start_with_options(&create_options(4, 1, ClusterSetup { node_settings, ..Default::default() })).await
}

fn create_append() -> AppendRequest {
    AppendRequest { group: Some(0), ..AppendRequest::new([NewRecord::put("key", "1")]) }
}

/// Repeats an append until the delay of `expected_stage` decides it, which another stage of a busy machine can prevent.
async fn wait_for_slow_stage(client: &Client, expected_stage: CommitStage, expected_node_id: u32) {
    let repeat_append = async {
        loop {
            let stages = client.append(create_append()).await.unwrap().slow_stages.unwrap_or_default();
            if (stages.last_stage(), stages.node_id) == (expected_stage, expected_node_id) {
                return assert!(u128::from(stages.commit_us) >= DELAY.as_micros(), "{stages:?}");
            }
        }
    };
    tokio::time::timeout(CONDITION_TIMEOUT, repeat_append)
        .await
        .unwrap_or_else(|_| panic!("no reply named {expected_stage:?}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_names_the_replica_with_the_slow_disk() {
    for (is_leader, expected_stage) in [(true, CommitStage::Flush), (false, CommitStage::Peer)] {
        let cluster = start_cluster_with_long_timeouts().await;
        let client = cluster.connect_client().await;
        let status = cluster
            .wait_for_status("the preferred leader", |status| {
                status.is_fully_paired() && status.displaced_leader_count == 0
            })
            .await;
        let group = &status.available_groups[0];
        let node_id = *group.node_ids.iter().find(|node_id| (**node_id == group.leader_node_id) == is_leader).unwrap();
        cluster.inject(&format!("slow_disk --target node:{node_id} --delay-ms {}", DELAY.as_millis())).await;
        wait_for_slow_stage(&client, expected_stage, node_id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_on_one_copy_names_the_slow_holder_or_the_witness() {
    for expected_stage in [CommitStage::Holder, CommitStage::Witness] {
        let cluster = start_cluster_with_long_timeouts().await;
        let client = cluster.connect_client().await;
        cluster.inject("kill --target rack-b").await;
        let wait_for_tail =
            async { while !client.append(create_append()).await.is_ok_and(|reply| reply.tail_protected) {} };
        tokio::time::timeout(CONDITION_TIMEOUT, wait_for_tail).await.expect("no append was protected by a tail");
        let status = cluster.wait_for_status("one copy", |status| status.groups.solo == 1).await;
        let (group, delay_ms) = (&status.single_copy_groups[0], DELAY.as_millis());
        let node_id = if expected_stage == CommitStage::Holder {
            let node_id = group.holder_node_id.unwrap();
            cluster.inject(&format!("slow_disk --target node:{node_id} --delay-ms {delay_ms}")).await;
            node_id
        } else {
            cluster.inject(&format!("witness_delay --delay-ms {delay_ms}")).await;
            group.leader_node_id
        };
        wait_for_slow_stage(&client, expected_stage, node_id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_line_of_the_status_reports_a_cut_until_it_ends() {
    let cluster = TestCluster::start(4, 4).await;
    let get_first_line = || {
        let output = String::from_utf8(cluster.run_command(&["cluster", "status"]).stdout).unwrap();
        output.lines().next().unwrap().to_owned()
    };
    let fault_id = cluster.inject("cut --from rack-a --to rack-b").await;
    cluster.wait_for_status("the takeover", |status| status.rack_outage.is_some() && status.groups.solo == 4).await;
    let line = get_first_line();
    assert!(line.starts_with("RACK LINK DOWN for ") && line.contains(" leads "), "{line}");
    cluster.undo_fault(fault_id).await.unwrap();
    cluster.wait_for_status("the pairs", |status| status.is_fully_paired()).await;
    assert!(get_first_line().starts_with("cluster "));
}
