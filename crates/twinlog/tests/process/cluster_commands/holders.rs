//! What replies and commands say about a retained tail, and its move away from a drained holder.

use twinlog_cluster::ClusterStatus;
use twinlog_proto::v1::{AppendRequest, NewRecord};

use super::{assert_refused, run_cluster_command};
use crate::support::{TestCluster, create_options};

/// More than the memtable of the holder, and than a graceful stop moves.
const VALUE_COUNT: usize = 70;
const VALUE_BYTES: usize = 1_000_000;

async fn wait_for_protecting_holder(cluster: &TestCluster) -> u32 {
    let is_protected = |status: &ClusterStatus| status.single_copy_groups.iter().any(|group| group.is_tail_protected);
    let status = cluster.wait_for_status("a tail to protect the group", is_protected).await;
    assert_eq!(status.unprotected_bytes, 0);
    status.single_copy_groups[0].holder_node_id.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn large_tail_protects_writes_and_keeps_its_holder_from_being_stopped_until_a_drain() {
    let mut options = create_options(6, 1, Default::default());
    options.setup.node_settings.push("storage.memory_budget_mb=256".to_owned());
    let cluster = TestCluster::start_with_options(&options).await;
    let client = cluster.connect_client().await;
    cluster.inject("kill --target rack-b").await;
    let create_request = |number: usize| AppendRequest {
        group: Some(0),
        idempotency_key: number.to_string().into(),
        ..AppendRequest::new([NewRecord::put("", vec![1; VALUE_BYTES])])
    };
    for number in 0..VALUE_COUNT {
        client.append(create_request(number)).await.unwrap();
    }
    let holder_id = wait_for_protecting_holder(&cluster).await;
    let repeat = client.append(create_request(0)).await.unwrap();
    assert_eq!((repeat.deduplicated, repeat.copies, repeat.tail_protected), (true, 1, true));

    assert_refused(&cluster, &format!("status --safe-to-stop {holder_id}"), "would lose the protection of their tail");
    run_cluster_command(&cluster, &format!("drain-node {holder_id}")).unwrap();
    run_cluster_command(&cluster, &format!("status --safe-to-stop {holder_id}")).unwrap();

    let holder_id = wait_for_protecting_holder(&cluster).await;
    cluster.inject("kill --target node:0").await;
    assert_refused(&cluster, &format!("status --safe-to-stop {holder_id}"), "1 groups would be unavailable");
    assert_refused(&cluster, &format!("remove-node {holder_id} --stall-timeout 0s"), "holds tails of the groups 0");
}
