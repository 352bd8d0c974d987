//! A node before and after `cluster init`, its monitoring endpoints, and its graceful stop.

use std::sync::Arc;

use futures::StreamExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::Code;
use tonic_health::pb::{HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};
use twinlog_cluster::{ClusterEditor, ClusterError, InitOptions, initialize_cluster};
use twinlog_net::Network;
use twinlog_node::NodeConfig;
use twinlog_proto::v1::{
    CheckStoreRequest, ClusterMetadata, GetMetadataRequest, ProcessTime, RecoverReplicaRequest, RetentionPolicy,
    SubscribeRequest, admin_client::AdminClient,
};
use twinlog_witness::{Key, MemoryStore, Operation, Witness, WitnessConfig};

use crate::cluster::{TestCluster, TestNode, create_append, create_config, wait_until};

async fn fetch_http(node: &TestNode, path: &str) -> String {
    fetch_page(&node.metrics_address, path).await
}

async fn fetch_page(address: &str, path: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

async fn get_health_status(node: &TestNode) -> ServingStatus {
    let mut client = HealthClient::new(node.create_channel(&Network::default()));
    client.check(HealthCheckRequest::default()).await.unwrap().get_ref().status()
}

#[tokio::test]
async fn node_is_ready_only_after_cluster_init() {
    let mut cluster = TestCluster::start_uninitialized(2, false).await;
    let node = &cluster.nodes[0];
    assert!(fetch_http(node, "/healthz").await.starts_with("HTTP/1.1 200"));
    assert!(fetch_http(node, "/readyz").await.starts_with("HTTP/1.1 503"));
    assert_eq!(get_health_status(node).await, ServingStatus::NotServing);
    let status = node.create_client().append(create_append("")).await.unwrap_err();
    assert!(status.message().starts_with("not applied: node 0 belongs to no cluster yet"), "{status}");

    cluster.initialize_metadata().await;
    assert!(fetch_http(&cluster.nodes[0], "/readyz").await.starts_with("HTTP/1.1 200"));
    assert_eq!(get_health_status(&cluster.nodes[0]).await, ServingStatus::Serving);
}

#[tokio::test]
async fn health_port_of_a_node_with_tls_needs_no_certificate_and_reveals_only_a_status_code() {
    let mut cluster = TestCluster::start_uninitialized(2, true).await;
    let address = cluster.nodes[0].health_address.clone();
    let assert_status = async |path: &str, expected_status: u16| {
        let response = fetch_page(&address, path).await;
        let has_status = response.starts_with(&format!("HTTP/1.1 {expected_status}"));
        assert!(has_status && response.ends_with("\r\n\r\n"), "{path}: {response}");
    };
    for (path, expected_status) in [("/healthz", 200), ("/readyz", 503), ("/metrics", 404), ("/", 404)] {
        assert_status(path, expected_status).await;
    }
    cluster.initialize_metadata().await;
    assert_status("/readyz", 200).await;
}

#[tokio::test]
async fn metrics_count_calls_and_cover_the_alert_rules() {
    let cluster = TestCluster::start(2, false).await;
    let mut client = cluster.nodes[0].create_client();
    client.append(create_append("")).await.unwrap();
    client.append(create_append(vec![0; 2 << 20])).await.unwrap_err();
    // The lag metrics have one sample per cursor.
    let cursor = twinlog_proto::v1::CommitCursorRequest {
        name: "backup-test".into(),
        generation: 1,
        holding: true,
        ..Default::default()
    };
    client.commit_cursor(cursor).await.unwrap();
    let metrics = fetch_http(&cluster.nodes[0], "/metrics").await;
    for expected in [
        "twinlog_node_info{node_id=\"0\",rack=\"rack-0\",release=\"",
        "twinlog_call_duration_seconds_count{method=\"append\"} 1\n",
        "twinlog_call_errors_total{method=\"append\",code=\"INVALID_ARGUMENT\"} 1\n",
        "twinlog_led_groups{state=\"paired\"} 2\n",
    ] {
        assert!(metrics.contains(expected), "{expected} is not in {metrics}");
    }
    let alert_words = include_str!("../../../../deploy/alerts.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    // The tests of the CAS service, of the relays and of the backup cover the metrics of those processes.
    let other_prefixes = ["twinlog_cas_", "twinlog_relay_", "twinlog_backup_"];
    for name in alert_words
        .filter(|word| word.starts_with("twinlog_") && !other_prefixes.iter().any(|prefix| word.starts_with(prefix)))
    {
        assert!(
            metrics.contains(&format!("\n{name} ")) || metrics.contains(&format!("\n{name}{{")),
            "{name} is missing"
        );
    }
}

#[tokio::test]
async fn reflection_lists_the_services() {
    let cluster = TestCluster::start_uninitialized(1, false).await;
    let mut client = ServerReflectionClient::new(cluster.nodes[0].create_channel(&Network::default()));
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests = futures::stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
    let reply = client.server_reflection_info(requests).await.unwrap().into_inner().next().await;
    assert!(format!("{reply:?}").contains("twinlog.v1.Log"), "{reply:?}");
}

fn connect_store(cluster: &TestCluster) -> Witness {
    let config = WitnessConfig { endpoints: cluster.witness.get_addresses(), ..WitnessConfig::default() };
    config.connect(&Network::default()).unwrap()
}

fn create_editor(witness: Witness) -> ClusterEditor {
    ClusterEditor::new(twinlog_cluster::AdminClient::new(Network::default()), witness)
}

async fn store_metadata(witness: &Witness, metadata: &ClusterMetadata) {
    let stored = witness.get_metadata().await.unwrap().unwrap();
    witness.replace_metadata(&stored, metadata.clone()).await.unwrap().unwrap();
}

#[tokio::test]
async fn copy_of_the_store_is_refused_by_the_command_and_by_the_node() {
    let cluster = TestCluster::start(2, false).await;
    let witness = Witness::new(Arc::new(MemoryStore::default()));
    witness.create_metadata(cluster.metadata.clone()).await.unwrap();
    let editor = create_editor(witness);
    let result = editor.check_installation(&[]).await;
    assert!(matches!(result, Err(ClusterError::OtherStore { .. })), "{result:?}");

    let retention = Some(RetentionPolicy { max_age_ms: 1, ..RetentionPolicy::default() });
    let edited_copy = ClusterMetadata { version: 2, retention, ..cluster.metadata.clone() };
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Network::default()));
    for version in [1, 2] {
        let expected = ClusterMetadata { version, ..cluster.metadata.clone() };
        store_metadata(&connect_store(&cluster), &expected).await;
        let status = admin.update_metadata(edited_copy.clone()).await.unwrap_err();
        assert!(status.message().contains("the sender uses another store"), "{status}");
        let cached = cluster.nodes[0].create_client().get_metadata(GetMetadataRequest {}).await.unwrap();
        assert_eq!(cached.into_inner(), expected);
    }
}

#[tokio::test]
async fn endpoint_of_another_cluster_is_refused() {
    let (cluster, other_cluster) = tokio::join!(TestCluster::start(2, false), TestCluster::start(2, false));
    let editor = create_editor(connect_store(&cluster));
    let endpoints = [&cluster, &other_cluster].map(|cluster| cluster.nodes[0].info.client_address.clone());
    editor.check_installation(&endpoints[..1]).await.unwrap();
    let result = editor.check_installation(std::slice::from_ref(&other_cluster.nodes[0].metrics_address)).await;
    assert!(matches!(result, Err(ClusterError::ForeignEndpoint { .. })), "{result:?}");
    assert!(matches!(cluster.admin.get_cluster_status(&endpoints).await, Err(ClusterError::ForeignEndpoint { .. })));
    let result = editor.check_installation(&endpoints).await;
    assert!(
        matches!(&result, Err(ClusterError::ForeignEndpoint { address, .. }) if *address == endpoints[1]),
        "{result:?}"
    );
}

#[tokio::test]
async fn store_that_has_lost_an_edit_is_reported() {
    let cluster = TestCluster::start(2, false).await;
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Network::default()));
    for (version, max_bytes, is_error_expected) in [(2, 1 << 40, false), (1, 0, true), (2, 1 << 41, true)] {
        let retention = Some(RetentionPolicy { max_bytes, ..RetentionPolicy::default() });
        store_metadata(&connect_store(&cluster), &ClusterMetadata { version, retention, ..cluster.metadata.clone() })
            .await;
        let error = admin.check_store(CheckStoreRequest::default()).await.unwrap().into_inner().error;
        assert_eq!(error.contains("the store has lost an edit"), is_error_expected, "{error}");
    }
}

#[tokio::test]
async fn node_restores_a_limit_that_a_rebuild_from_an_outdated_cache_has_lowered() {
    let cluster = TestCluster::start(2, false).await;
    let editor = create_editor(connect_store(&cluster));
    let low_policy = RetentionPolicy { max_bytes: 1, ..RetentionPolicy::default() };
    editor.replace_retention(RetentionPolicy::default(), low_policy).await.unwrap();
    let outdated_cache = editor.load_cluster().await.unwrap().0.metadata;
    editor.replace_retention(low_policy, RetentionPolicy::default()).await.unwrap();
    let condition = editor.check_store(&outdated_cache, true).await.unwrap();
    editor.rebuild_store(&outdated_cache, condition).await.unwrap();
    assert_eq!(editor.load_cluster().await.unwrap().0.metadata.retention, cluster.metadata.retention);
}

#[tokio::test]
async fn delayed_recovery_request_is_refused() {
    let cluster = TestCluster::start(2, false).await;
    let time = cluster.admin.get_node_status(&cluster.nodes[1].info.client_address).await.unwrap().time.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    let mut admin = AdminClient::new(cluster.nodes[1].create_channel(&Network::default()));
    for (boot_id, timeout_ms) in [(time.boot_id, Some(10)), (time.boot_id ^ 1, None)] {
        let start_time = Some(ProcessTime { boot_id, ..time });
        let request = RecoverReplicaRequest { minimum_generation: 2, timeout_ms, start_time, ..Default::default() };
        let status = admin.recover_replica(request).await.unwrap_err();
        assert!(status.message().contains("has timed out, or precedes a restart"), "{status}");
    }
}

#[tokio::test]
async fn invalid_or_older_metadata_is_not_adopted() {
    let cluster = TestCluster::start(2, false).await;
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Network::default()));
    type Change = fn(&mut ClusterMetadata);
    let cases: [(Change, &str); 5] = [
        (|metadata| metadata.cluster_id ^= 1, "the data directory belongs to cluster"),
        (|metadata| metadata.format_version = 99, "format version 99 is not supported"),
        (|metadata| metadata.groups[1].primary_node_id = 77, "group 1 is placed on nodes 77"),
        (|metadata| metadata.groups.truncate(1), "hash_ranges"),
        (|metadata| metadata.nodes[1].node_id = 0, "node 0 is listed twice"),
    ];
    let newer_metadata = ClusterMetadata { version: 9, ..cluster.metadata.clone() };
    for (change_metadata, expected) in cases {
        let mut metadata = newer_metadata.clone();
        change_metadata(&mut metadata);
        let status = admin.update_metadata(metadata).await.unwrap_err();
        assert!(status.code() == Code::InvalidArgument && status.message().contains(expected), "{status}");
    }
    store_metadata(&connect_store(&cluster), &newer_metadata).await;
    for metadata in [newer_metadata, cluster.metadata.clone()] {
        assert_eq!(admin.update_metadata(metadata).await.unwrap().get_ref().metadata_version, 9);
    }
}

#[tokio::test]
async fn newer_metadata_does_not_lower_the_format_version() {
    let cluster = TestCluster::start(2, false).await;
    let channel = cluster.nodes[0].create_channel(&Network::default());
    let metadata = ClusterMetadata { version: 9, format_version: 2, ..cluster.metadata.clone() };
    store_metadata(&connect_store(&cluster), &metadata).await;
    let info = AdminClient::new(channel.clone()).update_metadata(metadata).await.unwrap().into_inner();
    assert_eq!((info.metadata_version, info.format_version), (10, cluster.metadata.format_version));
    let stored = connect_store(&cluster).get_metadata().await.unwrap().unwrap().metadata;
    assert_eq!((stored.version, stored.format_version), (10, cluster.metadata.format_version));
    let mut stub = twinlog_proto::v1::log_client::LogClient::new(channel);
    let published = stub.get_metadata(twinlog_proto::v1::GetMetadataRequest {}).await.unwrap().into_inner();
    assert_eq!(published.format_version, cluster.metadata.format_version);
}

#[tokio::test]
async fn generation_that_the_store_has_lost_is_kept_and_returns_to_it() {
    let cluster = TestCluster::start(2, false).await;
    let config = WitnessConfig { endpoints: cluster.witness.get_addresses(), ..WitnessConfig::default() };
    let witness = config.connect(&Network::default()).unwrap();
    let mut expected =
        ClusterMetadata { version: 100, generations: [(u32::MAX, 4)].into(), ..cluster.metadata.clone() };
    for metadata in [expected.clone(), ClusterMetadata { version: 101, ..cluster.metadata.clone() }] {
        let stored = witness.get_metadata().await.unwrap().unwrap();
        witness.replace_metadata(&stored, metadata.clone()).await.unwrap().unwrap();
        assert!(cluster.admin.distribute_metadata(&metadata, |_| true).await.is_empty());
    }
    let published =
        cluster.nodes[0].create_client().get_metadata(GetMetadataRequest::default()).await.unwrap().into_inner();
    assert_eq!(published, ClusterMetadata { version: published.version.max(101), ..expected.clone() });
    expected.version = 102;
    wait_until("the store has the generation again", || {
        Box::pin(async { witness.get_metadata().await.unwrap().unwrap().metadata == expected })
    })
    .await;
}

#[tokio::test]
async fn initialization_with_another_prefix_than_the_nodes_is_refused_and_can_be_repeated() {
    let mut cluster = TestCluster::start_uninitialized(2, false).await;
    let endpoints = cluster.witness.get_addresses();
    let config = WitnessConfig { endpoints, prefix: "mistyped".into(), ..WitnessConfig::default() };
    let witness = config.connect(&Network::default()).unwrap();
    let options = InitOptions::new(cluster.nodes.iter().map(|node| node.info.client_address.clone()).collect(), 1);
    let error = initialize_cluster(&cluster.admin, &witness, &options).await.unwrap_err();
    assert!(error.to_string().contains("does not find store_id"), "{error}");
    cluster.initialize_metadata().await;
}

#[tokio::test]
async fn empty_node_joins_from_the_store_only_at_its_listed_address() {
    let mut cluster = TestCluster::start(2, false).await;
    let directory = tempfile::tempdir().unwrap();
    let create_empty_config = |name| create_config(&directory.path().join(name), 1, cluster.witness.get_addresses());
    let duplicate = TestNode::start(create_empty_config("duplicate")).await;
    let mut admin = AdminClient::new(duplicate.create_channel(&Network::default()));
    let status = admin.update_metadata(cluster.metadata.clone()).await.unwrap_err();
    assert!(status.message().contains("lists node 1 with peer_address"), "{status}");

    let peer_address = cluster.nodes[1].info.peer_address.clone();
    let config =
        NodeConfig { peer_address, peer_listen_address: Some("127.0.0.1:0".into()), ..create_empty_config("new") };
    cluster.nodes.remove(1).stop_gracefully().await;
    let node = TestNode::start(config).await;
    wait_until("the node is ready", || Box::pin(async { get_health_status(&node).await == ServingStatus::Serving }))
        .await;
}

#[tokio::test]
async fn graceful_stop_ends_streams_with_a_status() {
    let mut cluster = TestCluster::start(2, false).await;
    let mut client = cluster.nodes[0].create_client();
    let mut subscription = client.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    subscription.message().await.unwrap();
    let mut batch = client.batch(futures::stream::pending()).await.unwrap().into_inner();
    cluster.nodes.remove(0).stop_gracefully().await;
    for status in [subscription.message().await.unwrap_err(), batch.message().await.unwrap_err()] {
        assert_eq!(status.message(), "not applied: the node is stopping (UNAVAILABLE)");
    }
}

#[tokio::test]
async fn node_restores_a_limit_whose_edit_the_store_has_lost() {
    let cluster = TestCluster::start(2, false).await;
    let editor = create_editor(connect_store(&cluster));
    let [low_policy, high_policy] =
        [1 << 30, 1 << 40].map(|max_bytes| RetentionPolicy { max_bytes, ..Default::default() });
    editor.replace_retention(RetentionPolicy::default(), low_policy).await.unwrap();
    let backup = editor.load_cluster().await.unwrap().0.metadata;
    editor.replace_retention(low_policy, high_policy).await.unwrap();
    store_metadata(&editor.witness, &ClusterMetadata { version: backup.version + 2, ..backup }).await;
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Network::default()));
    admin.check_store(CheckStoreRequest { timeout_ms: 30_000, ..Default::default() }).await.unwrap();
    assert_eq!(editor.load_cluster().await.unwrap().0.metadata.retention, Some(high_policy));
}

#[tokio::test]
async fn store_that_no_node_reads_is_not_rebuilt() {
    let cluster = TestCluster::start(2, false).await;
    store_metadata(&connect_store(&cluster), &ClusterMetadata { cluster_id: 1, ..cluster.metadata.clone() }).await;
    let editor = create_editor(twinlog_witness::Witness::new(Arc::new(twinlog_witness::MemoryStore::default())));
    editor.witness.create_metadata(cluster.metadata.clone()).await.unwrap();
    let condition = editor.check_store(&cluster.metadata, true).await.unwrap();
    let result = editor.rebuild_store(&cluster.metadata, condition).await;
    assert_eq!(editor.witness.get_metadata().await.unwrap().unwrap().metadata, cluster.metadata);
    assert!(matches!(result, Err(ClusterError::WriteNotVisible { .. })), "{result:?}");
}

#[tokio::test]
async fn identity_that_a_backup_brings_back_after_a_rebuild_is_revoked_again() {
    let cluster = TestCluster::start(2, false).await;
    let editor = create_editor(connect_store(&cluster));
    let condition = editor.check_store(&cluster.metadata, true).await.unwrap();
    editor.rebuild_store(&cluster.metadata, condition).await.unwrap();
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Network::default()));
    let request = CheckStoreRequest { timeout_ms: 30_000, ..Default::default() };
    admin.check_store(request.clone()).await.unwrap();
    store_metadata(&editor.witness, &cluster.metadata).await;
    admin.check_store(request).await.unwrap();
    assert_eq!(editor.witness.has_identity(twinlog_consensus::StoreId(cluster.metadata.store_id)).await, Ok(false));
}

#[tokio::test]
async fn node_replaces_its_former_mount_in_the_metadata() {
    let cluster = TestCluster::start_with_configs(2, |config| config.metadata_poll_interval /= 50).await;
    let (witness, mut metadata) = (connect_store(&cluster), cluster.metadata.clone());
    metadata.version += 1;
    metadata.nodes[0].mount.as_mut().unwrap().path_in_file_system ^= 1;
    store_metadata(&witness, &metadata).await;
    wait_until("the store has the current mount", || {
        Box::pin(async { witness.get_metadata().await.unwrap().unwrap().metadata.nodes == cluster.metadata.nodes })
    })
    .await;
}

#[tokio::test]
async fn node_polls_the_metadata_as_soon_as_the_store_lacks_its_identity() {
    let cluster = TestCluster::start_with_configs(2, |config| config.metadata_poll_interval *= 100).await;
    // The polls that the start has requested must not find the loss.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let store_id = twinlog_consensus::StoreId(cluster.metadata.store_id);
    let witness = connect_store(&cluster);
    witness.get_store().execute(vec![(Key::Named("metadata".into()), Operation::Delete)]).await.unwrap();
    witness.revoke_identities([store_id].into_iter()).await.unwrap();
    let address = &cluster.nodes[0].info.client_address;
    wait_until("a poll has failed", || {
        Box::pin(async { cluster.admin.get_node_status(address).await.unwrap().store_unreachable })
    })
    .await;
}
