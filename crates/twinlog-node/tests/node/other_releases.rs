//! No field of a request is dropped, whichever release the client or the forwarding node has.

use bytes::Bytes;
use futures::stream;
use http_body_util::Full;
use prost::Message;
use tonic::{Status, body::Body, codegen::Service, transport::Endpoint};
use twinlog_net::{Network, Role, ServerIdentity};
use twinlog_proto::v1::{
    AppendReply, AppendRequest, BatchRequest, Call, Error, ErrorCode, ReadRequest, log_client::LogClient,
};

use crate::cluster::{TestCluster, create_append};

/// Sends `append` to node 0 as a forwarding node with `user_agent` does.
async fn forward_append(
    cluster: &TestCluster,
    user_agent: &str,
    append: AppendRequest,
) -> Result<AppendReply, ErrorCode> {
    let (network, address) = (cluster.create_network(Role::Node), cluster.nodes[0].info.client_address.clone());
    let connector = tower::service_fn(move |_uri| {
        let (network, address) = (network.clone(), address.clone());
        async move { network.connect(&address, ServerIdentity::Node).await.map(hyper_util::rt::TokioIo::new) }
    });
    let channel =
        Endpoint::from_static("http://node").user_agent(user_agent).unwrap().connect_with_connector_lazy(connector);
    let calls = vec![Call { request: Some(AppendRequest { no_forward: true, ..append }.into()), ..Call::default() }];
    let mut replies = LogClient::new(channel).batch(stream::iter([BatchRequest { calls }])).await.unwrap().into_inner();
    let result = replies.message().await.unwrap().unwrap().replies.remove(0).result.unwrap();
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
async fn request_with_an_unknown_field_is_refused() {
    let cluster = TestCluster::start(2, false).await;
    // Field 15, alone and inside a further element of `AppendRequest.records`.
    let (field, field_in_record) = ([15 << 3, 1], [2 << 3 | 2, 2, 15 << 3, 1]);
    let append = create_append("").encode_to_vec();
    let cases = [
        ("Append", [&append[..], &field].concat(), "AppendRequest has the field number 15"),
        ("Append", [&append[..], &field_in_record].concat(), "NewRecord has the field number 15"),
        ("Trim", field.to_vec(), "TrimRequest has the field number 15"),
        ("Subscribe", field.to_vec(), "SubscribeRequest has the field number 15"),
    ];
    for node in &cluster.nodes {
        let mut channel = node.create_channel(&Network::default());
        for (method, message, expected) in &cases {
            let frame = Bytes::from([&[0][..], &(message.len() as u32).to_be_bytes(), message].concat());
            let request = http::Request::post(format!("/twinlog.v1.Log/{method}")).body(Body::new(Full::new(frame)));
            std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
            let response = channel.call(request.unwrap()).await.unwrap();
            let error = Error::from(Status::from_header_map(response.headers()).unwrap());
            assert!(error.code() == ErrorCode::InvalidArgument && error.message.contains(expected), "{error}");
        }
    }
    assert_eq!(cluster.nodes[0].create_client().read(ReadRequest::default()).await.unwrap().get_ref().end_offset, 0);
}
