//! Forwarded calls in a cluster above `limits.max_mesh_nodes`.
//!
//! With 8 nodes, the relays of node 0 are node 2 and then node 6 for an odd primary, and node 0 itself for an even one.

use std::time::Duration;

use twinlog_net::ServerIdentity;
use twinlog_proto::v1::{AppendRequest, Error, NewRecord, Outcome, log_client::LogClient};
use twinlog_tools::{bench::FaultDriver, workload::ClientKind};

use super::scenario::{RACK_CUT, create_setup, create_workload};
use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

async fn start_grid_cluster(extra_settings: &[&str]) -> TestCluster {
    let mut setup = create_setup();
    setup.node_settings.extend(["limits.max_mesh_nodes=4"].iter().chain(extra_settings).map(ToString::to_string));
    TestCluster::start_with_options(&create_options(8, 16, setup)).await
}

async fn has_served_append(cluster: &TestCluster, node_id: usize) -> bool {
    let page = cluster.fetch_monitoring_page(node_id, "/metrics").await.to_lowercase();
    page.lines().any(|line| line.contains("call_duration_seconds_count{method=\"append\"}") && !line.ends_with(" 0"))
}

#[tokio::test(flavor = "multi_thread")]
async fn call_passes_through_the_first_relay_that_answers_and_is_applied_at_most_once() {
    // A relay counts as silent after a fifth of this time, which a busy machine alone must not cause.
    let timeouts = ["fence", "campaign", "disk_stall", "link"].map(|name| format!("shard.{name}_timeout=4s"));
    let cluster = start_grid_cluster(&timeouts.each_ref().map(String::as_str)).await;
    let metadata = cluster.create_admin_client().fetch_metadata(&cluster.get_layout().endpoints).await.unwrap();
    let mut placements = metadata.list_placements();
    let (group, _) = placements.find(|(_, placement)| placement.secondary_node_id == 4).unwrap();
    let channel =
        cluster.get_network().create_channel(&metadata.nodes[0].client_address, ServerIdentity::Node).unwrap();
    let append_record = async |idempotency_key: &'static str| {
        let mut request = tonic::Request::new(AppendRequest {
            group: Some(group),
            idempotency_key: idempotency_key.into(),
            ..AppendRequest::new([NewRecord::put("key", "value")])
        });
        request.set_timeout(CONDITION_TIMEOUT);
        let result = LogClient::new(channel.clone()).append(request).await;
        result.map(|reply| reply.get_ref().first_offset).map_err(|status| Error::from(status).outcome())
    };

    assert_eq!(append_record("first").await, Ok(0));
    assert!(has_served_append(&cluster, 2).await && !has_served_append(&cluster, 6).await);
    let first_pause = cluster.inject("pause --target node:2").await;
    assert_eq!(append_record("second").await, Ok(1));
    assert!(has_served_append(&cluster, 6).await);
    cluster.inject("pause --target node:6").await;
    assert_eq!(append_record("").await, Err(Outcome::Unknown));
    assert_eq!(append_record("").await, Ok(2));

    // Node 2 now forwards its copy of the second call.
    cluster.undo_fault(first_pause).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(append_record("third").await, Ok(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn unary_clients_keep_a_valid_history_through_failed_relays_and_a_rack_cut() {
    let cluster = start_grid_cluster(&[]).await;
    let mut workload = create_workload();
    (workload.load.client, workload.load.clients, workload.load.repeat_share) = (ClientKind::Unary, 8, 0.1);
    (workload.load.mix.append, workload.load.mix.payment) = (0.2, 0.3);
    let script = async |driver: &FaultDriver<'_>| {
        for arguments in ["pause --target node:2", "kill --target node:3"] {
            let fault = driver.inject_fault(arguments).await?;
            cluster.wait_for_commits().await?;
            driver.undo_faults(&[fault]).await?;
            cluster.wait_for_paired_commits().await?;
        }
        driver.inject_fault(RACK_CUT).await?;
        cluster.wait_for_solo_commits().await
    };
    let verdict = cluster.run_workload(&workload, script).await.report.verdict;
    assert!(verdict.verified_records > 0 && verdict.unverified_records == 0, "{verdict}");
}
