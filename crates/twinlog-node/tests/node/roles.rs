//! What each certificate role may do in a cluster with mutual TLS.

use futures::stream;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::{Code, Status};
use twinlog_net::{Network, Role, ServerIdentity};
use twinlog_proto::v1::{
    AppendRequest, BatchReply, BatchRequest, Call, DeliverReply, DeliverRequest, ErrorCode, GetNodeStatusRequest,
    GetWalPositionRequest, ReadRequest, ReconcileRequest, RecoverReplicaRequest, RetireReplicaRequest, SealRequest,
    TrimRequest, admin_client::AdminClient, call::Request, call_reply, log_client::LogClient,
};
use twinlog_witness::WitnessConfig;

use crate::cluster::{TestCluster, create_append};

/// Returns false for `PERMISSION_DENIED`, and true for success or `allowed_code`.
fn is_allowed<T>(result: Result<T, Status>, allowed_code: Code) -> bool {
    let Err(status) = result else { return true };
    assert!([Code::PermissionDenied, allowed_code].contains(&status.code()), "{status}");
    status.code() != Code::PermissionDenied
}

async fn execute_in_batch(client: &mut LogClient<tonic::transport::Channel>, request: Request) -> Result<(), Status> {
    let calls = vec![Call { request: Some(request), ..Call::default() }];
    let reply = client.batch(stream::iter([BatchRequest { calls }])).await?.into_inner().message().await?;
    match reply.unwrap().replies.remove(0).result.unwrap() {
        call_reply::Result::Error(error) => Err(error.into()),
        _ => Ok(()),
    }
}

/// Returns whether node 1 takes a channel message for node 0 from a caller with `user_agent`.
async fn is_delivery_accepted(cluster: &TestCluster, network: &Network, user_agent: &str) -> bool {
    let address = &cluster.nodes[1].info.client_address;
    let (client, connection) =
        h2::client::handshake(network.connect(address, ServerIdentity::Node).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("http://{address}/twinlog.v1.Log/Batch"))
        .header("content-type", "application/grpc");
    let request = request.header("user-agent", user_agent).body(()).unwrap();
    let (response, mut stream) = client.ready().await.unwrap().send_request(request, false).unwrap();
    let calls = vec![Call { request: Some(DeliverRequest::default().into()), ..Call::default() }];
    let message = BatchRequest { calls }.encode_to_vec();
    let _refused = stream.send_data([&[0, 0, 0, 0, message.len() as u8], &message[..]].concat().into(), true);
    let Some(Ok(reply)) = response.await.unwrap().into_body().data().await else { return false };
    is_allowed(
        DeliverReply::try_from(BatchReply::decode(&reply[5..]).unwrap().replies.remove(0).result.unwrap())
            .map_err(Status::from),
        Code::Ok,
    )
}

/// Returns whether node 0 answers the peer hello of a node with ID 9.
async fn is_accepted_as_peer(cluster: &TestCluster, network: &Network) -> bool {
    let mut connection = network.connect(&cluster.nodes[0].info.peer_address, ServerIdentity::Node).await.unwrap();
    let versions = [1, cluster.metadata.format_version].map(u32::to_be_bytes).concat();
    let hello =
        [b"TWINPEER", &versions[..], &cluster.metadata.cluster_id.to_be_bytes(), &[0, 0, 0, 9], &[0; 17]].concat();
    let hello = [&hello[..], &twinlog_storage::compute_checksum(&hello).to_be_bytes()].concat();
    connection.write_all(&hello).await.is_ok() && connection.flush().await.is_ok() && connection.read_u8().await.is_ok()
}

#[tokio::test]
async fn each_role_has_exactly_its_permissions() {
    let cluster = TestCluster::start(2, true).await;
    let expected_permissions = [
        (Role::ReadOnly, "read status"),
        (Role::Client, "read append batch_append status"),
        (
            Role::Operator,
            "read append batch_append trim batch_trim status metadata retire recover witness seal reconcile",
        ),
        (
            Role::Node,
            "read append batch_append trim batch_trim status metadata position witness peer seal reconcile deliver",
        ),
        (Role::Witness, ""),
        (Role::Relay, ""),
    ];
    for (role, expected) in expected_permissions {
        let network = cluster.create_network(role);
        // Node 1 forwards with its own certificate, so it must check the caller's role first.
        let channel = cluster.nodes[1].create_channel(&network);
        let (mut log, mut admin) = (LogClient::new(channel.clone()), AdminClient::new(channel));
        let witness = WitnessConfig { endpoints: cluster.witness.get_addresses(), ..WitnessConfig::default() };
        let retire = RetireReplicaRequest { group: 99, ..Default::default() };
        let recover = RecoverReplicaRequest { group: 99, ..Default::default() };
        let results = [
            ("read", is_allowed(log.read(ReadRequest::default()).await, Code::Ok)),
            ("append", is_allowed(log.append(create_append("")).await, Code::Ok)),
            ("batch_append", is_allowed(execute_in_batch(&mut log, create_append("").into()).await, Code::Ok)),
            ("trim", is_allowed(log.trim(TrimRequest::default()).await, Code::Ok)),
            ("batch_trim", is_allowed(execute_in_batch(&mut log, TrimRequest::default().into()).await, Code::Ok)),
            ("status", is_allowed(admin.get_node_status(GetNodeStatusRequest::default()).await, Code::Ok)),
            ("metadata", is_allowed(admin.update_metadata(cluster.metadata.clone()).await, Code::Ok)),
            ("position", is_allowed(admin.get_wal_position(GetWalPositionRequest::default()).await, Code::Ok)),
            ("retire", is_allowed(admin.retire_replica(retire).await, ErrorCode::NotLeader.to_status_code())),
            ("recover", is_allowed(admin.recover_replica(recover).await, ErrorCode::NotLeader.to_status_code())),
            ("witness", witness.connect(&network).unwrap().get_metadata_summary().await.is_ok()),
            ("peer", is_accepted_as_peer(&cluster, &network).await),
            ("seal", is_allowed(log.seal(SealRequest { group: 99, ..Default::default() }).await, Code::NotFound)),
            (
                "reconcile",
                is_allowed(
                    log.reconcile(ReconcileRequest { group: 99, generation: 2, ..Default::default() }).await,
                    Code::NotFound,
                ),
            ),
            ("deliver", is_delivery_accepted(&cluster, &network, "twinlog-node/0.99").await),
            ("deliver_as_client", is_delivery_accepted(&cluster, &network, "twinlog/0.5.0").await),
        ];
        let actual: Vec<_> = results.into_iter().filter_map(|(name, is_allowed)| is_allowed.then_some(name)).collect();
        assert_eq!(actual.join(" "), expected, "{role}");
    }
    assert!(cluster.nodes[0].create_client().read(ReadRequest::default()).await.is_err(), "a client without TLS");
}

#[tokio::test]
async fn writer_is_the_name_of_the_certificate_also_through_a_forwarding_node() {
    let cluster = TestCluster::start(2, true).await;
    let network = cluster.create_network(Role::Client);
    for node in &cluster.nodes {
        let mut log = LogClient::new(node.create_channel(&network));
        let request = AppendRequest { writer: "somebody".to_owned(), ..create_append("") };
        log.append(request.clone()).await.unwrap();
        execute_in_batch(&mut log, request.into()).await.unwrap();
    }
    let mut log = LogClient::new(cluster.nodes[0].create_channel(&network));
    let records = log.read(ReadRequest::default()).await.unwrap().into_inner().records;
    assert!(records[0].writer.starts_with("client-"), "{records:?}");
    assert_eq!(records.iter().map(|record| &record.writer).collect::<Vec<_>>(), [&records[0].writer; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn refused_certificate_is_reported_with_the_tls_alert() {
    let cluster = TestCluster::start_uninitialized(1, true).await;
    let other_authority =
        twinlog_net::CertificateAuthority::create(&cluster.directory.path().join("other"), 1).unwrap();
    let mut options = other_authority.issue_certificate("client", Role::Client, &[], 1).unwrap();
    options.ca = Some(cluster.directory.path().join("ca.pem"));
    let network = twinlog_net::Network::new(&options).unwrap();
    let config =
        twinlog_client::ClientConfig { network, timeout: std::time::Duration::from_secs(60), ..Default::default() };
    for _ in 0..300 {
        let error = twinlog_client::Client::connect(&[&cluster.nodes[0].info.client_address], config.clone())
            .await
            .unwrap_err();
        assert!(error.message.contains("fatal alert: UnknownCA"), "{error}");
    }
}

#[tokio::test]
async fn reader_consumes_and_commits_but_cannot_change_a_holding_cursor() {
    use twinlog_proto::v1::{CommitCursorRequest, ConsumeRequest, DeleteCursorRequest};
    let cluster = TestCluster::start(2, true).await;
    for role in [Role::ReadOnly, Role::Client, Role::Operator] {
        let mut log = LogClient::new(cluster.nodes[1].create_channel(&cluster.create_network(role)));
        for holding in [false, true] {
            let commit = CommitCursorRequest { name: "name".into(), holding, ..Default::default() };
            let deletion = DeleteCursorRequest { name: "name".into(), holding, ..Default::default() };
            let actual = [
                is_allowed(log.commit_cursor(commit).await, Code::Ok),
                is_allowed(log.delete_cursor(deletion).await, Code::Ok),
            ];
            assert_eq!(actual, [!holding || role == Role::Operator; 2], "{role}, holding {holding}");
        }
        let mut replies = log.consume(ConsumeRequest::default()).await.unwrap().into_inner();
        while replies.message().await.unwrap().unwrap().pages.is_empty() {}
    }
}
