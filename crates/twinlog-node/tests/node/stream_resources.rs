//! A stream that is cancelled, stalled or short of buffer space releases what other calls need.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use h2::{RecvStream, SendStream, client::SendRequest};
use prost::Message;
use tokio::{net::TcpStream, time::timeout};
use tonic::Status;
use twinlog_node::ClientLimits;
use twinlog_proto::{
    limits::{MAX_BATCH_CALLS, MAX_MESSAGE_BYTES},
    v1::{
        AppendRequest, BatchRequest, Call, ConsumeRequest, Error, ErrorCode, GetRequest, HistoryReply, HistoryRequest,
        ListCreditsRequest, NewRecord, ReadRequest, admin_client::AdminClient, call::Request,
    },
};

use crate::cluster::{TestCluster, create_append, wait_until};

const MEBIBYTE: usize = 1 << 20;
/// Only a failing test waits this long. It is below the `wait_ms` of [`create_waiting_read`].
const RELEASE_TIMEOUT: Duration = Duration::from_secs(45);
const BATCH_PATH: &str = "/twinlog.v1.Log/Batch";

fn create_batch(request: impl Into<Request>, call_count: usize) -> BatchRequest {
    BatchRequest { calls: vec![Call { id: 0, timeout_ms: 60_000, request: Some(request.into()) }; call_count] }
}

fn create_waiting_read() -> ReadRequest {
    ReadRequest { wait_ms: 59_000, ..Default::default() }
}

fn create_get(key: &'static str) -> GetRequest {
    GetRequest { group: Some(0), ..GetRequest::new([key]) }
}

/// Returns the prefix of a message of `message_bytes`, followed by `content`.
fn frame_bytes(message_bytes: usize, content: &[u8]) -> Bytes {
    [&[0][..], &(message_bytes as u32).to_be_bytes(), content].concat().into()
}

async fn connect_to_first_node(cluster: &TestCluster) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(&cluster.nodes[0].info.client_address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let (sender, connection) = twinlog_net::create_http2_client().handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn open_stream(sender: &SendRequest<Bytes>, path: &str) -> Result<(SendStream<Bytes>, RecvStream), Error> {
    let request = http::Request::post(format!("http://node{path}")).body(()).unwrap();
    let (response, requests) = sender.clone().ready().await.unwrap().send_request(request, false).unwrap();
    let (head, replies) = response.await.unwrap().into_parts();
    Status::from_header_map(&head.headers).map_or(Ok((requests, replies)), |status| Err(status.into()))
}

async fn wait_until_buffered(cluster: &TestCluster, range: std::ops::Range<usize>) {
    let is_in_range = async || range.contains(&(cluster.get_gauge("client_buffer_bytes").await as usize));
    let description = format!("client_buffer_bytes is in {range:?}");
    timeout(RELEASE_TIMEOUT, wait_until(&description, || Box::pin(is_in_range()))).await.expect(&description);
}

#[tokio::test]
async fn cancelled_batch_stream_releases_its_permits_and_waiting_reads() {
    let cluster = TestCluster::start(2, false).await;
    let sender = connect_to_first_node(&cluster).await;
    for (get_message_count, ends_requests) in [(0, true), (0, false), (20, false), (20, false), (20, false)] {
        let (mut requests, mut replies) = open_stream(&sender, BATCH_PATH).await.unwrap();
        let mut batches = vec![create_batch(create_waiting_read(), 1), create_batch(create_get("key"), 1)];
        batches.extend(vec![create_batch(create_get("key"), MAX_BATCH_CALLS); get_message_count]);
        for batch in batches {
            requests.send_data(frame_bytes(batch.encoded_len(), &batch.encode_to_vec()), false).unwrap();
        }
        requests.send_data(Bytes::new(), ends_requests).unwrap();
        replies.data().await.unwrap().unwrap();
        requests.send_reset(h2::Reason::CANCEL);
        wait_until_buffered(&cluster, 0..1).await;
    }
    assert_eq!(cluster.nodes[0].create_client().append(create_append("v")).await.unwrap().get_ref().first_offset, 0);
}

#[tokio::test]
async fn streams_that_wait_for_buffer_space_leave_the_connection_window_to_the_others() {
    let cluster = TestCluster::start(2, false).await;
    let sender = connect_to_first_node(&cluster).await;
    let mut streams = Vec::new();
    for _ in 0..23 {
        streams.push(open_stream(&sender, BATCH_PATH).await.unwrap());
    }
    // The prefixes of 15 messages take the budget of the address.
    let (charged_streams, waiting_streams) = streams.split_at_mut(15);
    for (requests, _) in charged_streams.iter_mut() {
        requests.send_data(frame_bytes(MAX_MESSAGE_BYTES, &[]), false).unwrap();
    }
    wait_until_buffered(&cluster, 15 * MAX_MESSAGE_BYTES..usize::MAX).await;
    for (requests, _) in waiting_streams.iter_mut() {
        requests.send_data(frame_bytes(MAX_MESSAGE_BYTES, &vec![0; 2 * MEBIBYTE]), false).unwrap();
    }
    let read_status = async |replies: &mut RecvStream| {
        let trailers = timeout(RELEASE_TIMEOUT, replies.trailers()).await.expect("the stream ends");
        Error::from(Status::from_header_map(&trailers.unwrap().unwrap()).unwrap())
    };
    let statuses = stream::iter(waiting_streams).map(|(_, replies)| read_status(replies)).buffer_unordered(8);
    for error in statuses.take(6).collect::<Vec<_>>().await {
        assert!(error.code() == ErrorCode::Overloaded && error.is_not_applied(), "{error}");
    }
    // The node finds out that a message is malformed only after it has received all of it.
    let (requests, replies) = &mut charged_streams[0];
    requests.send_data(vec![0; MAX_MESSAGE_BYTES].into(), true).unwrap();
    assert_eq!(read_status(replies).await.code(), ErrorCode::InvalidArgument);
}

#[tokio::test]
async fn unread_batch_stream_is_reset_although_its_client_sends_calls() {
    let limits = ClientLimits { stalled_reader_timeout: Duration::from_secs(1), ..Default::default() };
    let cluster = TestCluster::start_with_limits(limits).await;
    cluster.nodes[0].create_client().append(create_append(vec![7; MEBIBYTE])).await.unwrap();
    let (mut requests, _replies) = open_stream(&connect_to_first_node(&cluster).await, BATCH_PATH).await.unwrap();
    let message = create_batch(create_get("key"), 1).encode_to_vec();
    let send_until_reset = async {
        while requests.send_data(frame_bytes(message.len(), &message), false).is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(RELEASE_TIMEOUT, send_until_reset).await.expect("the node resets the stream");
    wait_until_buffered(&cluster, 0..1).await;
}

#[tokio::test]
async fn reflection_streams_count_toward_the_budget_of_their_address() {
    let cluster = TestCluster::start(2, false).await;
    let sender = connect_to_first_node(&cluster).await;
    let mut streams = Vec::new();
    let error = loop {
        match open_stream(&sender, "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo").await {
            Ok(stream) => streams.push(stream),
            Err(error) => break error,
        }
        assert!(streams.len() < 500, "the node has admitted 500 reflection streams");
    };
    assert!(error.code() == ErrorCode::Overloaded && error.message.contains("max_buffer_per_address_mb"), "{error}");

    cluster.nodes[0].create_client().append(create_append(vec![7; MEBIBYTE])).await.unwrap();
    let channel = cluster.nodes[0].create_channel(&Default::default());
    let request = tonic_health::pb::HealthCheckRequest::default();
    tonic_health::pb::health_client::HealthClient::new(channel).check(request).await.unwrap();
    drop(streams);
    wait_until_buffered(&cluster, 0..1).await;
}

#[tokio::test]
async fn cancelled_forwarded_read_ends_at_the_leader() {
    let cluster = TestCluster::start(2, false).await;
    let requests = stream::iter([create_batch(create_waiting_read(), 1000)]);
    let replies = cluster.nodes[1].create_client().batch(requests).await.unwrap();
    wait_until_buffered(&cluster, 200_000..usize::MAX).await;
    drop(replies);
    // The streams of the forwarding links remain.
    wait_until_buffered(&cluster, 0..10_000).await;
}

#[tokio::test]
async fn graceful_stop_answers_a_waiting_read_and_ends_its_stream_as_not_applied() {
    let mut cluster = TestCluster::start(2, false).await;
    let requests = stream::iter([create_batch(create_waiting_read(), 1), create_batch(create_get("key"), 1)]);
    let mut replies =
        cluster.nodes[0].create_client().batch(requests.chain(stream::pending())).await.unwrap().into_inner();
    replies.message().await.unwrap().expect("the get has its reply");
    let read_to_end = async move { (replies.message().await.unwrap().unwrap(), replies.message().await.unwrap_err()) };
    let ((), (batch, status)) = tokio::join!(cluster.nodes.remove(0).stop_gracefully(), read_to_end);
    assert_eq!((batch.replies.len(), status.message()), (1, "not applied: the node is stopping (UNAVAILABLE)"));
}

/// Fills `eighths` of the address's buffer, apart from less than the smallest page and enough for a call.
async fn fill_buffer(cluster: &TestCluster, eighths: usize) -> Vec<(SendStream<Bytes>, RecvStream)> {
    let target_bytes = 60 * MEBIBYTE / 8 * eighths - (14 << 10);
    let (sender, mut streams) = (connect_to_first_node(cluster).await, Vec::new());
    for _ in 0..target_bytes.div_ceil(MAX_MESSAGE_BYTES) {
        streams.push(open_stream(&sender, BATCH_PATH).await.unwrap());
    }
    let mut remaining_bytes = target_bytes - cluster.get_gauge("client_buffer_bytes").await as usize;
    for (requests, _) in &mut streams {
        let message_bytes = remaining_bytes.min(MAX_MESSAGE_BYTES);
        requests.send_data(frame_bytes(message_bytes, &[]), false).unwrap();
        remaining_bytes -= message_bytes;
    }
    wait_until_buffered(cluster, target_bytes..target_bytes + 1024).await;
    streams
}

#[tokio::test]
async fn history_and_list_of_credits_reserve_their_page_before_it_is_built() {
    let cluster = TestCluster::start(2, false).await;
    let (mut client, _streams) = (cluster.nodes[0].create_client(), fill_buffer(&cluster, 7).await);
    let history = HistoryRequest { group: Some(0), ..HistoryRequest::new("key") };
    for result in
        [client.history(history).await.map(drop), client.list_credits(ListCreditsRequest::default()).await.map(drop)]
    {
        assert_eq!(result.map_err(|status| Error::from(status).code()), Err(ErrorCode::Overloaded));
    }
    client.get(create_get("key")).await.unwrap();
}

#[tokio::test]
async fn read_of_a_replica_waits_for_buffer_space() {
    let cluster = TestCluster::start(2, false).await;
    let streams = fill_buffer(&cluster, 7).await;
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Default::default()));
    let mut read = std::pin::pin!(admin.read_replica(ReadRequest::default()));
    assert!(timeout(Duration::from_secs(1), &mut read).await.is_err(), "the read has not waited");
    drop(streams);
    timeout(RELEASE_TIMEOUT, read).await.expect("the read ends").unwrap();
}

#[tokio::test]
async fn concurrent_histories_get_their_whole_page() {
    let cluster = TestCluster::start(2, false).await;
    let mut client = cluster.nodes[0].create_client();
    let records = vec![NewRecord::add_to_balance("key", 1, None); 20];
    client.append(AppendRequest { group: Some(0), ..AppendRequest::new(records) }).await.unwrap();
    let history = HistoryRequest { group: Some(0), ..HistoryRequest::new("key") };
    let batches = client.batch(stream::iter([create_batch(history, 10)])).await.unwrap().into_inner();
    let replies = batches.flat_map(|batch| stream::iter(batch.unwrap().replies));
    let lengths = replies.map(|reply| HistoryReply::try_from(reply.result.unwrap()).unwrap().changes.len());
    assert_eq!(lengths.collect::<Vec<_>>().await, [20; 10]);
}

#[tokio::test]
async fn consumer_of_all_groups_fits_into_the_smallest_memory_budget() {
    let cluster = TestCluster::start_with_configs(2, |config| config.storage.memory_budget_mb = Some(128)).await;
    let mut client = cluster.nodes[0].create_client();
    client.append(create_append("value")).await.unwrap();
    let mut replies = client.consume(ConsumeRequest::default()).await.unwrap().into_inner();
    while replies.message().await.unwrap().unwrap().pages.iter().all(|page| page.records.is_empty()) {}
}

#[tokio::test]
async fn read_of_a_replica_does_not_wait_for_the_share_of_subscriptions() {
    let cluster = TestCluster::start(2, false).await;
    let _streams = fill_buffer(&cluster, 5).await;
    let mut admin = AdminClient::new(cluster.nodes[0].create_channel(&Default::default()));
    timeout(RELEASE_TIMEOUT, admin.read_replica(ReadRequest::default())).await.expect("the read ends").unwrap();
}
