//! A client that does not read its replies, does not finish its requests or never pauses leaves room for others.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use tonic::{body::Body, codegen::Service, transport::Channel};
use twinlog_net::{FaultInjector, Network, fault::FaultFile};
use twinlog_node::ClientLimits;
use twinlog_proto::{
    limits::{MAX_BATCH_CALLS, MAX_MESSAGE_BYTES},
    v1::{BatchRequest, Call, CallReply, ErrorCode, ReadRequest, SubscribeRequest, call_reply, log_client::LogClient},
};

use crate::cluster::{TestCluster, create_append, wait_until};

const MEBIBYTE: u64 = 1 << 20;
const BUFFER_GAUGE: &str = "client_buffer_bytes";

/// Returns a channel to node 0 from 127.0.0.2, so that it has another budget than the test's other clients.
fn create_second_address_channel(cluster: &TestCluster) -> Channel {
    cluster.nodes[0].create_channel(&Network::default().with_faults(FaultInjector::from_faults(FaultFile::default())))
}

fn is_overloaded(reply: &CallReply) -> bool {
    matches!(&reply.result, Some(call_reply::Result::Error(error)) if error.code() == ErrorCode::Overloaded)
}

async fn start_cluster_with_large_records(record_count: usize, limits: ClientLimits) -> TestCluster {
    let cluster = TestCluster::start_with_limits(limits).await;
    let mut client = cluster.nodes[0].create_client();
    for _ in 0..record_count {
        client.append(create_append(vec![7; MEBIBYTE as usize])).await.unwrap();
    }
    cluster
}

async fn wait_until_buffered(cluster: &TestCluster, range: std::ops::Range<u64>) {
    let description = format!("{BUFFER_GAUGE} is in {range:?}");
    wait_until(&description, || Box::pin(async { range.contains(&cluster.get_gauge(BUFFER_GAUGE).await) })).await;
}

/// Checks that one address's budget bounds the buffered bytes, and that the node serves another address.
async fn assert_other_client_is_served(cluster: &TestCluster) {
    let mut client = cluster.nodes[0].create_client();
    for _ in 0..10 {
        let from_offset = client.append(create_append(vec![1; 500_000])).await.unwrap().get_ref().first_offset;
        let reply = client.read(ReadRequest { from_offset, ..ReadRequest::default() }).await.unwrap();
        assert_eq!(reply.get_ref().records[0].value.len(), 500_000);
        let limit_bytes = u64::from(ClientLimits::default().max_buffer_per_address_mb) * MEBIBYTE;
        assert!(cluster.get_gauge(BUFFER_GAUGE).await <= limit_bytes + MAX_MESSAGE_BYTES as u64);
    }
}

#[tokio::test]
async fn unread_replies_are_bounded() {
    // This test checks the bounds that hold before a stalled reader is ended.
    let limits = ClientLimits { stalled_reader_timeout: std::time::Duration::from_secs(3600), ..Default::default() };
    let cluster = start_cluster_with_large_records(1, limits).await;
    let mut client = LogClient::new(create_second_address_channel(&cluster));
    let calls = vec![Call { request: Some(ReadRequest::default().into()), ..Call::default() }; 200];
    let mut streams = Vec::new();
    for _ in 0..4 {
        let requests = stream::iter([BatchRequest { calls: calls.clone() }]);
        streams.extend(client.batch(requests).await.map(tonic::Response::into_inner));
    }
    wait_until_buffered(&cluster, 32 * MEBIBYTE..u64::MAX).await;
    assert_other_client_is_served(&cluster).await;

    let replies = streams.remove(0).flat_map(|batch| stream::iter(batch.unwrap().replies)).collect::<Vec<_>>().await;
    assert_eq!(replies.len(), calls.len());
    assert!(replies.iter().any(is_overloaded));
    drop((streams, client));
    wait_until_buffered(&cluster, 0..1).await;
}

#[tokio::test]
async fn incomplete_requests_are_bounded() {
    let cluster = TestCluster::start(2, false).await;
    let mut channel = create_second_address_channel(&cluster);
    let mut responses = tokio::task::JoinSet::new();
    for _ in 0..200 {
        let prefix = Bytes::from([&[0][..], &(MAX_MESSAGE_BYTES as u32).to_be_bytes()].concat());
        let frames = stream::iter([Ok::<_, Infallible>(Frame::data(prefix))]).chain(stream::pending());
        let request = http::Request::post("/twinlog.v1.Log/Append").body(Body::new(StreamBody::new(frames))).unwrap();
        std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        responses.spawn(channel.call(request));
    }
    wait_until_buffered(&cluster, 32 * MEBIBYTE..u64::MAX).await;
    assert_other_client_is_served(&cluster).await;
}

#[tokio::test]
async fn unread_bytes_of_many_connections_are_bounded() {
    check_limit_of_unread_bytes(Duration::ZERO).await;
}

/// HTTP/2 then has only the rest of its window, because the node has taken the first frame and sent no window update.
#[tokio::test]
async fn first_frames_count_as_unread_bytes() {
    check_limit_of_unread_bytes(Duration::from_millis(300)).await;
}

async fn check_limit_of_unread_bytes(delay_after_first_frame: Duration) {
    let cluster = TestCluster::start(2, false).await;
    // Each message lacks its last byte. About 15 fill the budget, and 64 more may wait with 1 MiB each.
    let prefix = [&[0][..], &(MAX_MESSAGE_BYTES as u32).to_be_bytes()].concat();
    let message = Bytes::from([prefix, vec![0; MAX_MESSAGE_BYTES - 1]].concat());
    let mut statuses = tokio::task::JoinSet::new();
    let start = tokio_util::sync::CancellationToken::new();
    for _ in 0..100 {
        let mut channel = create_second_address_channel(&cluster);
        let (first_part, second_part) = (message.slice(..256 << 10), message.slice(256 << 10..));
        let parts =
            stream::once(start.clone().cancelled_owned().map(|()| first_part)).chain(stream::once(async move {
                if !delay_after_first_frame.is_zero() {
                    tokio::time::sleep(delay_after_first_frame).await;
                }
                second_part
            }));
        let frames = parts.map(|part| Ok::<_, Infallible>(Frame::data(part))).chain(stream::pending());
        let request = http::Request::post("/twinlog.v1.Log/Batch").body(Body::new(StreamBody::new(frames))).unwrap();
        std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        let mut response = channel.call(request).await.unwrap().into_body();
        statuses.spawn(async move {
            let frame = response.frame().await.unwrap().unwrap();
            tonic::Status::from_header_map(frame.trailers_ref().unwrap()).unwrap()
        });
    }
    start.cancel();
    for _ in 0..20 {
        let status = statuses.join_next().await.unwrap().unwrap();
        assert_eq!(status.code(), tonic::Code::ResourceExhausted, "{status}");
    }
    assert_other_client_is_served(&cluster).await;
}

#[tokio::test]
async fn slow_subscriber_holds_few_replies_and_misses_nothing() {
    let cluster = start_cluster_with_large_records(16, ClientLimits::default()).await;
    let mut client = LogClient::new(create_second_address_channel(&cluster));
    let subscription = client.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    assert_other_client_is_served(&cluster).await;
    assert!(cluster.get_gauge(BUFFER_GAUGE).await < 4 * MEBIBYTE);

    let offsets = subscription.flat_map(|reply| stream::iter(reply.unwrap().records)).map(|record| record.offset);
    assert_eq!(offsets.take(26).collect::<Vec<_>>().await, Vec::from_iter(0..26));
}

#[tokio::test]
async fn endless_stream_of_calls_does_not_starve_another_client() {
    let cluster = TestCluster::start(2, false).await;
    let calls = vec![Call { request: Some(create_append("flood").into()), ..Call::default() }; MAX_BATCH_CALLS];
    let mut client = LogClient::new(create_second_address_channel(&cluster));
    let mut replies = client.batch(stream::repeat(BatchRequest { calls })).await.unwrap().into_inner();
    let mut wait_until_refused = async || {
        while !replies.message().await.unwrap().unwrap().replies.iter().any(is_overloaded) {}
    };
    wait_until_refused().await;
    tokio::select! {
        () = assert_other_client_is_served(&cluster) => {}
        _ = async { loop { wait_until_refused().await } } => unreachable!("the loop does not end"),
    }
}
