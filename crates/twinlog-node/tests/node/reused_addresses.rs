//! No call reaches a node of another cluster that has taken over the address of a member.

use twinlog_client::{Client, ClientConfig};
use twinlog_node::NodeConfig;
use twinlog_proto::v1::{ConsumeRequest, Error, ReadRequest};

use crate::cluster::{TestCluster, create_append};

/// Returns a cluster of 4 nodes without its node 0, and another cluster whose node 0 has the same client address.
async fn start_clusters_with_shared_address() -> (TestCluster, TestCluster) {
    // No other test uses this IP address, so the port stays free between the two nodes.
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
    let set_address = |config: &mut NodeConfig, address: &str| {
        if config.node_id == Some(0) {
            config.client_address = address.into();
        }
    };
    let address = format!("127.{second}.{third}.{fourth}:0");
    let mut cluster = TestCluster::start_with_configs(4, |config| set_address(config, &address)).await;
    let address = cluster.nodes[0].info.client_address.clone();
    cluster.nodes.remove(0).stop_gracefully().await;
    (cluster, TestCluster::start_with_configs(4, |config| set_address(config, &address)).await)
}

async fn get_end_offset(cluster: &TestCluster) -> u64 {
    cluster.nodes[0].create_client().read(ReadRequest::default()).await.unwrap().get_ref().end_offset
}

#[tokio::test]
async fn node_forwards_only_within_its_cluster() {
    let (cluster, other_cluster) = start_clusters_with_shared_address().await;
    for node in &cluster.nodes {
        let append = create_append("value").with_idempotency_key(node.info.node_id.to_string());
        node.create_client().append(append).await.unwrap();
    }
    assert_eq!((get_end_offset(&cluster).await, get_end_offset(&other_cluster).await), (3, 0));
}

#[tokio::test]
async fn client_sends_only_within_its_cluster() {
    let (cluster, other_cluster) = start_clusters_with_shared_address().await;
    let client = Client::with_metadata(cluster.metadata.clone().into(), ClientConfig::default());
    client.append(create_append("value")).await.unwrap();
    assert_eq!((get_end_offset(&cluster).await, get_end_offset(&other_cluster).await), (1, 0));
}

#[tokio::test]
async fn error_has_no_leader_address_of_another_cluster() {
    let (mut cluster, _other_cluster) = start_clusters_with_shared_address().await;
    let secondary_index = cluster.metadata.groups[0].secondary_node_id as usize - 1;
    let mut client = cluster.nodes[(secondary_index + 1) % 3].create_client();
    cluster.nodes.remove(secondary_index).stop_gracefully().await;
    let reused_address = &cluster.metadata.nodes[0].client_address;
    for _ in 0..4 {
        let error = Error::from(client.append(create_append("value")).await.unwrap_err());
        assert!(error.is_not_applied() && error.leader_address != *reused_address, "{error:?}");
    }
}

#[tokio::test]
async fn consumer_gets_no_leader_address_of_another_cluster() {
    assert_eq!(get_leader_address_of_consumer(4, 0).await, "");
}

#[tokio::test]
async fn consumer_gets_no_leader_address_at_which_only_it_has_met_another_cluster() {
    // On a busy machine, the first replies can precede the answer of the other cluster.
    assert_eq!(get_leader_address_of_consumer(0, 30).await, "");
}

/// Returns the address for a stalled group, from a node that has tried to forward `append_count` appends to it.
/// Skips up to `skip_count` replies with an address.
async fn get_leader_address_of_consumer(append_count: usize, mut skip_count: usize) -> String {
    let (mut cluster, _other_cluster) = start_clusters_with_shared_address().await;
    let (metadata, secondary_node_id) = (cluster.metadata.clone(), cluster.metadata.groups[0].secondary_node_id);
    cluster.nodes.remove(secondary_node_id as usize - 1).stop_gracefully().await;
    let is_in_other_rack = |node_id: u32| metadata.nodes[node_id as usize].rack != metadata.nodes[0].rack;
    let mut client = cluster.nodes.iter().find(|node| is_in_other_rack(node.info.node_id)).unwrap().create_client();
    for _ in 0..append_count {
        client.append(create_append("value")).await.unwrap_err();
    }
    let mut replies =
        client.consume(ConsumeRequest { groups: vec![0], ..Default::default() }).await.unwrap().into_inner();
    loop {
        match replies.message().await {
            Ok(ref reply) if let Some(stall) = reply.as_ref().unwrap().stalled_groups.first() => {
                if stall.leader_address.is_empty() || skip_count == 0 {
                    break stall.leader_address.clone();
                }
                skip_count -= 1;
            }
            Ok(_) => {}
            Err(status) => break Error::from(status).leader_address,
        }
    }
}
