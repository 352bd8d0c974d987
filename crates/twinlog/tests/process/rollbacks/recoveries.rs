//! Forced recoveries whose conditions do not hold: an attested node that runs, and a generation that nobody holds.

use twinlog_cluster::ClusterStatus;
use twinlog_proto::v1::{AppendRequest, Credit, NodeStatus, Payer, RecoverReplicaRequest, admin_client::AdminClient};
use twinlog_tools::wait::wait_until;

use crate::rollbacks::fixture::*;
use crate::support::{CONDITION_TIMEOUT, TestCluster};

async fn wait_for_recorded_generation(cluster: &TestCluster, node_id: u32) {
    let has_edit = |status: &NodeStatus| status.info.as_ref().is_some_and(|info| info.metadata_version > 1);
    cluster.wait_for_node(&cluster.get_node(node_id).address, has_edit).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_that_was_attested_to_be_gone_stops() {
    let (cluster, peer_kill) = TestCluster::start_with_survivor().await;
    cluster.inject("cut --from node:0 --to node:1").await;
    cluster.undo_fault(peer_kill).await.unwrap();
    let kept_address = &cluster.get_node(1).address;
    cluster.wait_for_node(kept_address, |status| !status.replicas.is_empty()).await;

    // The command refuses to attest for a node that it reaches, so the test sends its request.
    let channel = cluster.get_network().create_channel(kept_address, twinlog_net::ServerIdentity::Node).unwrap();
    let request = RecoverReplicaRequest { group: 0, minimum_generation: 2, ..Default::default() };
    let mut admin = AdminClient::new(channel);
    let refusal = admin.recover_replica(request.clone()).await.unwrap_err();
    assert!(refusal.message().contains("lacks has_checked_holders"), "{refusal}");
    admin.recover_replica(RecoverReplicaRequest { has_checked_holders: true, ..request }).await.unwrap();
    let address = &cluster.get_node(0).address;
    cluster
        .wait_for_node(address, |status| status.replicas[0].outdated || status.replicas[0].superseding_generation == 2)
        .await;
    assert_no_service(address).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn generation_is_not_reused_after_its_replicas_and_the_store_are_lost() {
    let cluster = TestCluster::start(4, 1).await;
    let metadata = cluster.create_admin_client().fetch_metadata(&cluster.get_layout().endpoints).await.unwrap();
    let holder_ids: Vec<u32> = metadata.groups[0].list_node_ids().collect();
    let other_id = (0..4).find(|node_id| !holder_ids.contains(node_id)).unwrap();
    let recover = format!("cluster recover --group 0 --keep-node {} --accept-data-loss", holder_ids[0]);
    let wipe_holders = async || {
        for node_id in &holder_ids {
            cluster.inject(&format!("wipe --target node:{node_id}")).await;
        }
    };
    let has_all_nodes =
        |status: &ClusterStatus| status.nodes.iter().all(|node| node.is_reachable && node.inactive_reason.is_empty());
    wipe_holders().await;
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_status("the emptied nodes", has_all_nodes).await;
    let result: serde_json::Value = cluster.run_successfully(&format!("{recover} --json")).parse().unwrap();
    let generation = result["groups"][0]["new_generation"].as_u64().filter(|generation| *generation > 1).unwrap();
    wait_for_recorded_generation(&cluster, other_id).await;

    wipe_holders().await;
    cluster.inject("kill --target witness --reboot").await;
    cluster.inject("wipe --target witness").await;
    cluster.heal_faults().await.unwrap();
    // The command fails after it has rebuilt the metadata, because the group gets no register.
    cluster.run_command(&["cluster", "rebuild-store", "--timeout", "0s"]);
    cluster.wait_for_status("the emptied nodes", has_all_nodes).await;
    let result: serde_json::Value = cluster.run_successfully(&format!("{recover} --json")).parse().unwrap();
    let plan = &result["groups"][0];
    assert!(plan["previous_generation"] == generation && plan["new_generation"].as_u64() > Some(generation), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn attestation_for_a_silent_node_that_writes_its_record_is_refused() {
    let (cluster, peer_kill) = TestCluster::start_with_survivor().await;
    cluster.inject("cut --from node:0 --to node:1").await;
    let client_cut = cluster.inject("cut --from node:0 --to clients").await;
    cluster.undo_fault(peer_kill).await.unwrap();
    cluster.wait_for_node(&cluster.get_node(1).address, |status| !status.replicas.is_empty()).await;
    let command = "cluster recover --group 0 --keep-node 1 --stopped-node 0 --accept-data-loss";
    let output = cluster.run_command(&command.split(' ').collect::<Vec<_>>());
    assert!(String::from_utf8_lossy(&output.stderr).contains("still writes to the witness store"), "{output:?}");
    cluster.undo_fault(client_cut).await.unwrap();
    wait_for_balance(&cluster.get_node(0).address, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn isolated_node_that_answers_the_command_learns_the_new_generation() {
    let (cluster, peer_kill) = TestCluster::start_with_survivor().await;
    for target in ["node:0", "witness"] {
        cluster.inject(&format!("cut --from node:1 --to {target}")).await;
    }
    cluster.undo_fault(peer_kill).await.unwrap();
    let address = &cluster.get_node(1).address;
    cluster.wait_for_node(address, |status| !status.replicas.is_empty()).await;
    let output = cluster.run_successfully("cluster recover --group 0 --keep-node 0 --accept-data-loss --json");
    let result: serde_json::Value = output.parse().unwrap();
    let generation = result["groups"][0]["new_generation"].as_u64().filter(|generation| *generation > 1).unwrap();
    let metadata = cluster.create_admin_client().fetch_metadata(std::slice::from_ref(address)).await.unwrap();
    assert_eq!(metadata.get_generation(0), generation);
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_fails_while_the_only_group_with_a_transfer_is_unavailable() {
    let cluster = TestCluster::start(4, 2).await;
    let client = cluster.connect_client().await;
    let transfer = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("shop", 5).with_group(1)]);
    client
        .append(AppendRequest { group: Some(0), credit_wait_ms: 50_000, ..transfer.with_idempotency_key("first") })
        .await
        .unwrap();
    let (admin, endpoints) = (cluster.create_admin_client(), [cluster.get_node(2).address.clone()]);
    let is_recorded = async || admin.fetch_metadata(&endpoints).await.is_ok_and(|metadata| metadata.has_transfers);
    wait_until("has_transfers in the metadata", CONDITION_TIMEOUT, is_recorded).await.unwrap();
    for node_id in [0, 1] {
        cluster.inject(&format!("wipe --target node:{node_id}")).await;
    }
    cluster.heal_faults().await.unwrap();
    for node_id in [2, 3] {
        cluster.inject(&format!("kill --target node:{node_id}")).await;
    }
    let command =
        "cluster recover --group 0 --keep-node 1 --stopped-node 2 --stopped-node 3 --accept-data-loss --timeout 2m";
    let has_recovered = async || {
        let output = cluster.run_command(&command.split(' ').collect::<Vec<_>>());
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("groups are unavailable, so no channel was compared")
    };
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
}
