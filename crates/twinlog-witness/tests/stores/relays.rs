//! A node's reads through relays, and what the certificate of a relay allows.

use std::future::pending;

use tokio::{task::JoinSet, time::Instant};
use twinlog_cas_server::Relay;
use twinlog_consensus::{NodeId, RecordKey, RecordReading, RecordRequest, ReplicaId, StorageId};
use twinlog_net::{
    FaultInjector, ServerIdentity,
    fault::{DirectionFaults, FaultFile, LinkRule},
};
use twinlog_proto::v1::{
    WitnessOperation, WitnessOperations, witness_operation::Kind, witness_request::Kind as Request,
};
use twinlog_witness::{
    cas::{HealthCheck, Session},
    get_cas_process_status,
};

use super::*;
use crate::{conformance::STORE_ID, records::create_write, servers::EtcdCluster};

/// Starts a relay for the store of `config` in `tasks`, and returns its address.
async fn start_relay(tasks: &mut JoinSet<()>, config: &WitnessConfig, network: &Network) -> String {
    let listener = network.listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
    let (address, relay) = (listener.get_local_address().to_string(), Relay::new(config, network).unwrap());
    tasks.spawn(async move { relay.serve(listener, None, pending()).await.unwrap() });
    address
}

/// A node that has written its record.
pub struct TestNode {
    pub witness: Witness,
    pub key: RecordKey,
    reading: RecordReading,
}

impl TestNode {
    pub async fn start(tasks: &mut JoinSet<()>, config: &WitnessConfig, network: &Network, node_id: u32) -> Self {
        let witness = config.connect(network).unwrap();
        let replica_id = ReplicaId { node_id: NodeId(node_id), storage_id: StorageId(1) };
        let key = RecordKey { store_id: STORE_ID, replica_id };
        witness.create_identities([STORE_ID].into_iter()).await.unwrap();
        let reading = witness.execute_record_call(key, create_write(None, 1)).await.unwrap();
        tasks.spawn(witness.clone().maintain_relay_connection());
        Self { witness, key, reading }
    }

    pub async fn wait_for_relay(&self) {
        wait_until("the node uses a relay", async || self.witness.is_relay_in_use()).await;
    }

    async fn assert_probe_returns_record(&self) {
        let reading = self.witness.probe_record(self.key).await.unwrap();
        assert_eq!(
            (reading.stored, reading.identity_version),
            (self.reading.stored.clone(), self.reading.identity_version.clone())
        );
    }
}

/// Checks that more nodes than one etcd transaction holds read their own records through a relay, also after a write and after a forced recovery.
async fn check_reads_through_relay(config: &WitnessConfig) {
    let (mut tasks, network) = (JoinSet::new(), Network::default());
    let relays = vec![start_relay(&mut tasks, config, &network).await];
    let config = WitnessConfig { relays, ..config.clone() };
    let mut nodes = Vec::new();
    for node_id in 0..130 {
        nodes.push(TestNode::start(&mut tasks, &config, &network, node_id).await);
    }
    join_all(nodes.iter().map(TestNode::wait_for_relay)).await;
    join_all(nodes.iter().map(TestNode::assert_probe_returns_record)).await;
    assert!(nodes.iter().any(|node| node.witness.is_relay_in_use()), "every node has rejected the relay's reply");

    // The next write names the version that the relay has returned.
    let node = &mut nodes[0];
    node.wait_for_relay().await;
    let version = node.witness.probe_record(node.key).await.unwrap().stored.unwrap().version;
    node.reading = node.witness.execute_record_call(node.key, create_write(Some(version), 2)).await.unwrap();
    assert_eq!(node.reading.stored.as_ref().unwrap().record.stamp.counter, 2);
    node.assert_probe_returns_record().await;

    nodes[1].witness.announce_recovery(STORE_ID).await.unwrap();
    let reading = nodes[0].witness.probe_record(nodes[0].key).await.unwrap();
    assert!(reading.identity_version.is_some() && reading.identity_version != nodes[0].reading.identity_version);
    nodes[0].wait_for_relay().await;
}

async fn start_service(directory: &TempDir) -> (LocalService, WitnessConfig) {
    let service = LocalService::start(directory.path()).await.unwrap();
    let config = WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() };
    (service, config)
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_read_the_cas_service_through_a_relay() {
    check_reads_through_relay(&start_service(&TempDir::new().unwrap()).await.1).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs etcd"]
async fn nodes_read_etcd_through_a_relay() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    for tls in [Some(issue_certificate(&authority, "etcd", Role::Node)), None] {
        check_reads_through_relay(&EtcdCluster::start(3, tls).await.config).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_of_another_store_changes_no_reading() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let ((_service, config), (_other_service, other_config)) =
        (start_service(&directories[0]).await, start_service(&directories[1]).await);
    let (mut tasks, network) = (JoinSet::new(), Network::default());
    // The other store has the node's key and the identity, with other values.
    TestNode::start(&mut tasks, &other_config, &network, 0).await;
    let relays = vec![start_relay(&mut tasks, &other_config, &network).await];
    let node = TestNode::start(&mut tasks, &WitnessConfig { relays, ..config }, &network, 0).await;
    let end_time = Instant::now() + Duration::from_secs(1);
    while Instant::now() < end_time {
        node.assert_probe_returns_record().await;
        assert!(!node.witness.is_relay_in_use());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_leaves_a_relay_that_is_slower_than_the_store() {
    let directory = TempDir::new().unwrap();
    let ((_service, config), mut tasks) = (start_service(&directory).await, JoinSet::new());
    let injector = FaultInjector::from_faults(FaultFile::default());
    let relays = vec![start_relay(&mut tasks, &config, &Network::default().with_faults(injector.clone())).await];
    let delay = DirectionFaults { delay_ms: 1000, ..DirectionFaults::default() };
    let rule = LinkRule { remotes: config.endpoints.clone(), outbound: delay, inbound: delay };
    let node = TestNode::start(&mut tasks, &WitnessConfig { relays, ..config }, &Network::default(), 0).await;
    node.wait_for_relay().await;
    injector.set_faults(FaultFile { links: vec![rule], ..FaultFile::default() });
    // Like a node, it reads at the store while a probe is overdue.
    let probe_record = async { (node.witness.probe_record(node.key).await, Instant::now()) };
    let read_at_store = async {
        sleep(Duration::from_millis(50)).await;
        let start_time = Instant::now();
        node.witness.execute_record_call(node.key, RecordRequest::Read).await.unwrap();
        start_time
    };
    let ((reading, failure_time), read_start_time) = tokio::join!(probe_record, read_at_store);
    assert_eq!(reading, None);
    assert!(
        failure_time >= read_start_time + Duration::from_millis(30),
        "a stall of the store would end the use of the relay"
    );
    assert!(!node.witness.is_relay_in_use());
    node.assert_probe_returns_record().await;
    injector.set_faults(FaultFile::default());
    node.wait_for_relay().await;
}

#[tokio::test]
async fn certificate_of_a_relay_allows_only_reads_of_records() {
    let directory = TempDir::new().unwrap();
    let authority = CertificateAuthority::create(&directory.path().join("tls"), 1).unwrap();
    let create_network = |name: &str, role| Network::new(&issue_certificate(&authority, name, role)).unwrap();
    let networks = std::array::from_fn(|index| create_network(&format!("witness-{index}"), Role::Witness));
    let service = LocalService::start_with_networks(directory.path(), networks).await.unwrap();
    let (node_network, network) = (create_network("node", Role::Node), create_network("relay", Role::Relay));
    let (mut config, mut tasks) =
        (WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() }, JoinSet::new());
    config.relays = vec![start_relay(&mut tasks, &config, &network).await];
    TestNode::start(&mut tasks, &config, &node_network, 0).await.wait_for_relay().await;
    let error = get_cas_process_status(&node_network, &config.relays[0]).await.unwrap_err();
    assert!(error.to_string().contains("list it in witness.relays"), "{error}");
    let error = node_network.connect(&config.relays[0], ServerIdentity::Witness).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("not valid for name \"witness.twinlog.internal\""), "{error}");
    let session = Session::new(network, config.endpoints, HealthCheck::Majority);
    let create_operations = |operations: &[(Kind, &str)]| WitnessOperations {
        operations: Vec::from_iter(operations.iter().map(|&(kind, key)| WitnessOperation {
            kind: kind.into(),
            key: format!("twinlog/{key}"),
            ..Default::default()
        })),
        is_deferrable: false,
    };
    let record_read = (Kind::Read, "records/1/0-1");
    session.send_request(Request::Execute(create_operations(&[record_read]))).await.unwrap();
    for request in [
        Request::Execute(Default::default()),
        Request::Execute(create_operations(&[record_read, (Kind::Read, "registers/0")])),
        Request::Execute(create_operations(&[record_read, (Kind::Delete, "identity/1")])),
        Request::Execute(create_operations(&[(Kind::Create, "records/1/0-1")])),
        Request::ExecuteAsLeader(create_operations(&[record_read])),
        Request::QuorumRead(Default::default()),
        Request::Replicate(Default::default()),
    ] {
        let result = session.send_request(request).await;
        assert!(matches!(&result, Err(StoreError::Refused(reason)) if reason.contains("role relay")), "{result:?}");
    }
}
