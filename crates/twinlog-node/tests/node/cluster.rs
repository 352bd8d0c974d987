//! A cluster of in-process nodes with the CAS service, on loopback.

use std::{path::Path, time::Duration};

use futures::future::BoxFuture;
use tempfile::TempDir;
use tokio::{sync::oneshot, task::JoinHandle};
use tonic::transport::Channel;
use twinlog_cas_server::LocalService;
use twinlog_cluster::{AdminClient, InitOptions, initialize_cluster};
use twinlog_net::{CertificateAuthority, Network, Role, ServerIdentity, TlsOptions};
use twinlog_node::{ClientLimits, Node, NodeConfig, NodeError};
use twinlog_proto::v1::{AppendRequest, ClusterMetadata, NewRecord, NodeInfo, log_client::LogClient};
use twinlog_witness::WitnessConfig;

const GROUP_COUNT: u32 = 4;
/// Only a failing test waits this long.
const CONDITION_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the config of a node with free ports, whose files are in `directory`.
pub fn create_config(directory: &Path, node_id: u32, witness_endpoints: Vec<String>) -> NodeConfig {
    NodeConfig {
        node_id: Some(node_id),
        rack: format!("rack-{}", node_id % 2),
        data_dir: directory.join(format!("node-{node_id}")),
        marker_file: Some(directory.join(format!("marker-{node_id}"))),
        client_address: "127.0.0.1:0".into(),
        peer_address: "127.0.0.1:0".into(),
        // The tests cover both kinds of node.
        client_threads: (node_id % 2) as u8,
        metrics_address: Some("127.0.0.1:0".into()),
        health_address: Some("127.0.0.1:0".into()),
        witness: WitnessConfig { endpoints: witness_endpoints, ..WitnessConfig::default() },
        ..NodeConfig::default()
    }
}

/// Returns an append of one record to group 0.
pub fn create_append(value: impl Into<bytes::Bytes>) -> AppendRequest {
    AppendRequest { group: Some(0), ..AppendRequest::new([NewRecord::put("key", value)]) }
}

/// Polls `condition` until it holds.
pub async fn wait_until<'a>(description: &str, mut condition: impl FnMut() -> BoxFuture<'a, bool>) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(CONDITION_TIMEOUT, poll_condition).await.expect(description);
}

pub struct TestNode {
    pub info: NodeInfo,
    pub metrics_address: String,
    pub health_address: String,
    stop_signal: oneshot::Sender<()>,
    task: JoinHandle<Result<(), NodeError>>,
}

impl TestNode {
    pub async fn start(config: NodeConfig) -> Self {
        let node = Node::start(config).await.unwrap();
        let (stop_signal, stop) = oneshot::channel();
        Self {
            info: node.get_info(),
            metrics_address: node.get_metrics_address().unwrap().to_string(),
            health_address: node.get_health_address().unwrap().to_string(),
            stop_signal,
            task: tokio::spawn(node.run_until(async { drop(stop.await) })),
        }
    }

    pub async fn stop_gracefully(self) {
        drop(self.stop_signal);
        self.task.await.unwrap().unwrap();
    }

    pub fn create_channel(&self, network: &Network) -> Channel {
        network.create_channel(&self.info.client_address, ServerIdentity::Node).unwrap()
    }

    pub fn create_client(&self) -> LogClient<Channel> {
        LogClient::new(self.create_channel(&Network::default()))
    }
}

pub struct TestCluster {
    /// By node ID. Node 0 leads group 0.
    pub nodes: Vec<TestNode>,
    pub metadata: ClusterMetadata,
    pub admin: AdminClient,
    pub witness: LocalService,
    authority: Option<CertificateAuthority>,
    pub directory: TempDir,
}

impl TestCluster {
    /// Starts nodes that belong to no cluster yet.
    pub async fn start_uninitialized(node_count: u32, uses_tls: bool) -> Self {
        Self::start_nodes(node_count, uses_tls, |_| ()).await
    }

    /// Starts a cluster of two nodes with `limits`, and waits until every group is paired.
    pub async fn start_with_limits(limits: ClientLimits) -> Self {
        Self::start_with_configs(2, |config| config.limits = limits.clone()).await
    }

    /// Starts a cluster without TLS, with `edit_config` applied to each node, and waits until every group is paired.
    pub async fn start_with_configs(node_count: u32, edit_config: impl Fn(&mut NodeConfig)) -> Self {
        let mut cluster = Self::start_nodes(node_count, false, edit_config).await;
        cluster.initialize_metadata().await;
        cluster
    }

    pub async fn start_nodes(node_count: u32, uses_tls: bool, edit_config: impl Fn(&mut NodeConfig)) -> Self {
        let directory = TempDir::new().unwrap();
        let authority = uses_tls.then(|| CertificateAuthority::create(directory.path(), 1).unwrap());
        let create_network = |role| Network::new(&issue_tls_options(authority.as_ref(), role)).unwrap();
        let witness_networks = [Role::Witness; 3].map(create_network);
        let witness = LocalService::start_with_networks(directory.path(), witness_networks).await.unwrap();
        let mut nodes = Vec::new();
        for node_id in 0..node_count {
            let tls = issue_tls_options(authority.as_ref(), Role::Node);
            let mut config = NodeConfig { tls, ..create_config(directory.path(), node_id, witness.get_addresses()) };
            // The clients of these tests repeat no call, so a busy machine must cause no failover.
            let shard = &mut config.shard;
            [shard.fence_timeout, shard.campaign_timeout, shard.disk_stall_timeout, shard.link_timeout] =
                [Duration::from_secs(20); 4];
            edit_config(&mut config);
            nodes.push(TestNode::start(config).await);
        }
        let admin = AdminClient::new(create_network(Role::Operator));
        Self { nodes, metadata: ClusterMetadata::default(), admin, witness, authority, directory }
    }

    /// Starts a cluster, and waits until every group is paired.
    pub async fn start(node_count: u32, uses_tls: bool) -> Self {
        let mut cluster = Self::start_uninitialized(node_count, uses_tls).await;
        cluster.initialize_metadata().await;
        cluster
    }

    pub async fn initialize_metadata(&mut self) {
        let config = WitnessConfig { endpoints: self.witness.get_addresses(), ..WitnessConfig::default() };
        let witness = config.connect(&self.create_network(Role::Operator)).unwrap();
        let addresses: Vec<_> = self.nodes.iter().map(|node| node.info.client_address.clone()).collect();
        let options = InitOptions::new(addresses.clone(), GROUP_COUNT);
        self.metadata = initialize_cluster(&self.admin, &witness, &options).await.unwrap();
        wait_until("every group is paired and has its preferred leader", || {
            Box::pin(async {
                let status = self.admin.get_cluster_status(&addresses).await;
                status.is_ok_and(|status| status.is_fully_paired() && status.displaced_leader_count == 0)
            })
        })
        .await;
    }

    /// Returns a network with a new certificate of `role`, if the cluster uses TLS.
    pub fn create_network(&self, role: Role) -> Network {
        Network::new(&issue_tls_options(self.authority.as_ref(), role)).unwrap()
    }

    /// Returns a gauge of node 0.
    pub async fn get_gauge(&self, name: &str) -> u64 {
        self.admin.get_node_status(&self.nodes[0].info.client_address).await.unwrap().gauges[name]
    }
}

fn issue_tls_options(authority: Option<&CertificateAuthority>, role: Role) -> TlsOptions {
    let name = format!("{role}-{}", rand::random::<u64>());
    authority.map(|authority| authority.issue_certificate(&name, role, &[], 1).unwrap()).unwrap_or_default()
}
