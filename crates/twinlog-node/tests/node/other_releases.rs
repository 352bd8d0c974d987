//! No field of a request is dropped, whichever release the client or the forwarding node has.

use bytes::Bytes;
use http_body_util::Full;
use prost::Message;
use tonic::{Status, body::Body, codegen::Service, transport::Endpoint};
use twinlog_net::{Network, Role, ServerIdentity};
use twinlog_proto::v1::{
    AppendReply, AppendRequest, BatchReply, BatchRequest, Call, Error, ErrorCode, GetNodeInfoRequest, ReadRequest,
    admin_client::AdminClient,
};

use crate::cluster::{TestCluster, create_append};

fn frame_message(message: &[u8]) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into()
}

/// Sends `append` to node 0 as a forwarding node with `user_agent` does.
async fn forward_append(
    cluster: &TestCluster,
    user_agent: &str,
    append: AppendRequest,
) -> Result<AppendReply, ErrorCode> {
    let network = cluster.create_network(Role::Node);
    let socket = network.connect(&cluster.nodes[0].info.client_address, ServerIdentity::Node).await.unwrap();
    // tonic would append its own name to `user_agent`.
    let (sender, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post("http://node/twinlog.v1.Log/Batch").header("user-agent", user_agent).body(());
    let (response, mut requests) = sender.ready().await.unwrap().send_request(request.unwrap(), false).unwrap();
    let calls = vec![Call { request: Some(AppendRequest { no_forward: true, ..append }.into()), ..Call::default() }];
    requests.send_data(frame_message(&BatchRequest { calls }.encode_to_vec()), true).unwrap();
    let frame = response.await.unwrap().into_body().data().await.unwrap().unwrap();
    let result = BatchReply::decode(&frame[5..]).unwrap().replies.remove(0).result.unwrap();
    AppendReply::try_from(result).inspect_err(|error| assert!(error.is_not_applied())).map_err(|error| error.code())
}

#[tokio::test]
async fn call_of_a_removed_or_outdated_node_is_refused() {
    for uses_tls in [false, true] {
        let cluster = TestCluster::start(2, uses_tls).await;
        let version = cluster.metadata.format_version;
        let cases = [
            (format!("twinlog/0.3.0 twinlog-node/1.{version}"), true),
            (format!("twinlog/0.3.0 twinlog-node/7.{version}"), false),
            (format!("twinlog/0.3.0 twinlog-node/1.{}", version - 1), false),
            // Releases 0.1 and 0.2 send only the name of their gRPC library.
            ("tonic/0.14.11".to_owned(), false),
            ("tonic/0.14".to_owned(), !uses_tls),
        ];
        for (user_agent, is_accepted) in cases {
            let result = forward_append(&cluster, &user_agent, create_append("")).await;
            assert_eq!(result.err(), (!is_accepted).then_some(ErrorCode::ForwardingRefused), "{user_agent}");
        }
    }
}

#[tokio::test]
async fn admin_service_rejects_only_commands_before_release_0_4() {
    let cluster = TestCluster::start(2, false).await;
    for (user_agent, is_accepted) in
        [(None, false), (Some("twinlog/0.3.0"), false), (Some("twinlog/0.4.0"), true), (Some("grpcurl/1.9"), true)]
    {
        let mut endpoint = Endpoint::from_shared(format!("http://{}", cluster.nodes[0].info.client_address)).unwrap();
        if let Some(user_agent) = user_agent {
            endpoint = endpoint.user_agent(user_agent).unwrap();
        }
        let result = AdminClient::new(endpoint.connect_lazy()).get_node_info(GetNodeInfoRequest {}).await;
        let names_upgrade_step = result.err().map(|status| status.message().contains("run the command of release"));
        assert_eq!(names_upgrade_step, (!is_accepted).then_some(true), "{user_agent:?}");
    }
}

#[tokio::test]
async fn request_with_an_unknown_field_is_refused() {
    let cluster = TestCluster::start(2, false).await;
    // Field 1000, alone and inside a further element of `AppendRequest.records`.
    let (field, field_in_record) = ([0xc0, 0x3e, 1], [2 << 3 | 2, 3, 0xc0, 0x3e, 1]);
    let append = create_append("").encode_to_vec();
    let cases = [
        ("Append", [&append[..], &field].concat(), "AppendRequest has the field number 1000"),
        ("Append", [&append[..], &field_in_record].concat(), "NewRecord has the field number 1000"),
        ("Trim", field.to_vec(), "TrimRequest has the field number 1000"),
        ("Subscribe", field.to_vec(), "SubscribeRequest has the field number 1000"),
    ];
    for node in &cluster.nodes {
        let mut channel = node.create_channel(&Network::default());
        for (method, message, expected) in &cases {
            let frame = frame_message(message);
            let request = http::Request::post(format!("/twinlog.v1.Log/{method}")).body(Body::new(Full::new(frame)));
            std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
            let response = channel.call(request.unwrap()).await.unwrap();
            let error = Error::from(Status::from_header_map(response.headers()).unwrap());
            assert!(error.code() == ErrorCode::InvalidArgument && error.message.contains(expected), "{error}");
        }
    }
    assert_eq!(cluster.nodes[0].create_client().read(ReadRequest::default()).await.unwrap().get_ref().end_offset, 0);
}
