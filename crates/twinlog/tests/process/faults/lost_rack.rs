//! A rack that stays down: its groups get both copies in the other rack, and later one in each again.
//!
//! The rack fails without the driver, because the checker would judge `copies` by the final placement.

use twinlog_cluster::ClusterStatus;

use crate::faults::scenario::*;
use crate::support::{TestCluster, create_options};

/// Runs `twinlog cluster` with the space-separated `arguments`, and asserts its result and a part of its output.
#[track_caller]
fn assert_command_result(cluster: &TestCluster, arguments: &str, is_success: bool, expected_text: &str) {
    let arguments: Vec<&str> = ["cluster"].into_iter().chain(arguments.split(' ')).collect();
    let output = tokio::task::block_in_place(|| cluster.run_command(&arguments));
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() == is_success && text.contains(expected_text), "{arguments:?}: {text}");
}

async fn wait_for_colocated_groups(cluster: &TestCluster, group_count: u32) -> ClusterStatus {
    let is_settled = |status: &ClusterStatus| {
        status.is_fully_paired()
            && (status.moving_group_count, status.colocated_group_count) == (0, group_count as usize)
    };
    cluster.wait_for_status(&format!("{group_count} colocated groups"), is_settled).await
}

#[tokio::test(flavor = "multi_thread")]
async fn evacuated_rack_survives_a_lost_disk_and_is_replaced_under_a_new_name() {
    let cluster = TestCluster::start_with_options(&create_options(4, GROUP_COUNT, create_setup())).await;
    assert_command_result(&cluster, "evacuate-rack rack-b", false, "is not lost");
    let script = cluster.run_scenario(async |driver| {
        cluster.inject("kill --target rack-b").await;
        cluster.wait_for_solo_commits().await?;
        assert_command_result(&cluster, "status", true, "8 groups lack rack redundancy; 0 of them");
        assert_command_result(&cluster, "evacuate-rack rack-b", true, "8 replicas moved");
        wait_for_colocated_groups(&cluster, GROUP_COUNT).await;
        assert_command_result(&cluster, "status --wait-paired 2m", true, "8 groups lack rack redundancy; 8 of them");
        assert_command_result(&cluster, "status --safe-to-stop rack-a", false, "not safe to stop: 8 groups");

        let wipe = driver.inject_fault("wipe --target node:2").await?;
        cluster.wait_for_solo_commits().await?;
        let metrics = cluster.fetch_monitoring_page(0, "/metrics").await;
        assert!(metrics.contains("twinlog_groups_without_rack_redundancy 8"), "{metrics}");
        driver.undo_faults(&[wipe]).await?;
        wait_for_colocated_groups(&cluster, GROUP_COUNT).await;

        let [first_node, second_node] =
            [cluster.start_extra_node("rack-c").await?, cluster.start_extra_node("rack-c").await?];
        let command = format!("replace-rack rack-b {},{}", first_node.address, second_node.address);
        assert_command_result(&cluster, &command, true, "8 replicas moved");
        assert_command_result(&cluster, &command, true, "done: 0 replicas moved");
        let status = wait_for_colocated_groups(&cluster, 0).await;
        assert_eq!(Vec::from_iter(status.nodes.iter().map(|node| node.node_id)), [0, 2, 4, 5]);
        cluster.wait_for_commits().await
    });
    script.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_colocates_the_groups_after_the_timeout_and_separates_them_when_the_rack_returns() {
    let mut setup = create_setup();
    let settings = ["dead_node_timeout=2s", "lost_rack_timeout=3s", "poll_interval=200ms"];
    setup.node_settings.extend(settings.map(|setting| format!("controller.{setting}")));
    let cluster = TestCluster::start_with_options(&create_options(4, GROUP_COUNT, setup)).await;
    let script = cluster.run_scenario(async |_| {
        let outage = cluster.inject("kill --target rack-a").await;
        wait_for_colocated_groups(&cluster, GROUP_COUNT).await;
        cluster.wait_for_commits().await?;
        cluster.undo_fault(outage).await?;
        assert_eq!(wait_for_colocated_groups(&cluster, 0).await.groups_without_rack_redundancy, 0);
        cluster.wait_for_commits().await
    });
    script.await;
}
