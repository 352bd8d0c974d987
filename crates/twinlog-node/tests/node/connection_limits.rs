//! The calls of one connection or one address do not end or block the others.

use std::time::Duration;

use futures::StreamExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::timeout,
};
use tonic::{Code, Request, Streaming, transport::Channel};
use twinlog_net::{Network, ServerIdentity};
use twinlog_node::ClientLimits;
use twinlog_proto::v1::{
    AppendRequest, BatchRequest, Call, Error, ErrorCode, GetRequest, NewRecord, ReadReply, ReadRequest,
    SubscribeRequest, log_client::LogClient,
};

use crate::cluster::{TestCluster, create_append, wait_until};

const MEBIBYTE: usize = 1 << 20;
/// Only a failing test waits this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const LARGE_RECORD_COUNT: u64 = 8;

/// Starts a cluster with large records, and subscriptions that read none of them and fill their share of the budget.
async fn start_stalled_subscribers(stalled_reader_timeout: Duration) -> (TestCluster, Vec<Streaming<ReadReply>>) {
    let cluster = TestCluster::start_with_limits(ClientLimits { stalled_reader_timeout, ..Default::default() }).await;
    let mut client = cluster.nodes[0].create_client();
    // With a small window, a subscriber stalls within its first large reply.
    let endpoint = Channel::from_shared(format!("http://{}", cluster.nodes[0].info.client_address)).unwrap();
    let endpoint = endpoint.initial_stream_window_size(64 << 10).initial_connection_window_size(64 << 20);
    let mut subscriber = LogClient::new(endpoint.connect().await.unwrap());
    let mut subscriptions = Vec::new();
    for _ in 0..100 {
        subscriptions.push(subscriber.subscribe(SubscribeRequest::default()).await.unwrap().into_inner());
    }
    for _ in 0..LARGE_RECORD_COUNT {
        client.append(create_append(vec![7; MEBIBYTE])).await.unwrap();
    }
    let is_filled = async || cluster.get_gauge("client_buffer_bytes").await > 38 * MEBIBYTE as u64;
    wait_until("the subscribers fill their share", || Box::pin(is_filled())).await;
    (cluster, subscriptions)
}

/// Reads `subscription` up to `end_offset` or its error, and checks that it has no gap.
async fn read_subscription(mut subscription: Streaming<ReadReply>, end_offset: u64) -> Result<(), Error> {
    let mut next_offset = 0;
    while next_offset < end_offset {
        for record in timeout(CALL_TIMEOUT, subscription.message()).await.unwrap()?.unwrap().records {
            assert!(record.offset == next_offset && record.value.iter().all(|byte| *byte == record.value[0]));
            next_offset += 1;
        }
    }
    Ok(())
}

#[tokio::test]
async fn stalled_subscribers_leave_capacity_for_writes_and_gets_of_their_address() {
    let (cluster, _subscriptions) = start_stalled_subscribers(Duration::from_secs(3600)).await;
    let mut client = cluster.nodes[0].create_client();
    let records = ["a", "b"].map(|key| NewRecord::put(key, vec![1; MEBIBYTE - 1]));
    for _ in 0..5 {
        client.append(AppendRequest { group: Some(1), ..AppendRequest::new(records.clone()) }).await.unwrap();
        let reply = client.get(GetRequest { group: Some(1), ..GetRequest::new(["a"]) }).await.unwrap();
        assert_eq!(reply.get_ref().results[0].record.as_ref().unwrap().value.len(), MEBIBYTE - 1);
    }
    let error = Error::from(client.subscribe(SubscribeRequest::default()).await.unwrap_err());
    assert!(error.code() == ErrorCode::Overloaded && error.message.contains("max_buffer_per_address_mb"), "{error}");
}

#[tokio::test]
async fn stalled_subscribers_yield_their_memory_to_another_one_and_miss_nothing() {
    let (cluster, subscriptions) = start_stalled_subscribers(Duration::from_secs(1)).await;
    let client = cluster.nodes[0].create_client();
    let is_served = async || match client.clone().subscribe(SubscribeRequest::default()).await {
        Ok(response) => read_subscription(response.into_inner(), LARGE_RECORD_COUNT).await.is_ok(),
        Err(_) => false,
    };
    wait_until("a new subscriber gets every record", || Box::pin(is_served())).await;

    let readers = subscriptions.into_iter().map(|subscription| read_subscription(subscription, LARGE_RECORD_COUNT));
    futures::future::try_join_all(readers).await.unwrap();
}

#[tokio::test]
async fn unread_batch_streams_are_ended_and_free_their_replies() {
    let limits = ClientLimits { stalled_reader_timeout: Duration::from_millis(200), ..Default::default() };
    let cluster = TestCluster::start_with_limits(limits).await;
    let mut client = cluster.nodes[0].create_client();
    client.append(create_append(vec![7; MEBIBYTE])).await.unwrap();
    let calls = vec![Call { request: Some(ReadRequest::default().into()), ..Call::default() }; 100];
    let requests = futures::stream::iter([BatchRequest { calls }]).chain(futures::stream::pending());
    let replies = client.batch(requests).await.unwrap().into_inner();
    let is_answered = async || {
        let status = cluster.admin.get_node_status(&cluster.nodes[0].info.client_address).await.unwrap();
        status.counters["calls"] > 100 && status.gauges["pending_call_bytes"] == 0
    };
    wait_until("every read has its result", || Box::pin(is_answered())).await;
    let is_freed = async || cluster.get_gauge("client_buffer_bytes").await < MEBIBYTE as u64;
    wait_until("the replies are freed", || Box::pin(is_freed())).await;
    let results: Vec<_> = timeout(CALL_TIMEOUT, replies.collect()).await.unwrap();
    assert!(!Error::from(results.last().unwrap().clone().unwrap_err()).is_not_applied());
}

#[tokio::test]
async fn too_many_subscriptions_on_one_connection_are_refused_and_appends_continue() {
    let cluster = TestCluster::start(2, false).await;
    let mut client = cluster.nodes[0].create_client();
    let request = SubscribeRequest { group: 2, ..Default::default() };
    let mut subscriptions = Vec::new();
    for _ in 0..1024 {
        subscriptions.push(client.subscribe(request).await.unwrap());
    }
    let subscribe_status = timeout(CALL_TIMEOUT, client.subscribe(request)).await.unwrap().unwrap_err();
    let read_status = client.read(ReadRequest { wait_ms: 60_000, ..Default::default() }).await.unwrap_err();
    for status in [subscribe_status, read_status] {
        assert!(status.code() == Code::ResourceExhausted && status.message().contains("limit of 1024"), "{status}");
    }
    timeout(CALL_TIMEOUT, client.append(create_append("v"))).await.unwrap().unwrap();

    subscriptions.pop();
    wait_until("a subscription is accepted again", || {
        let mut client = client.clone();
        Box::pin(async move { client.subscribe(request).await.is_ok() })
    })
    .await;
}

/// Returns a channel to `address` through a proxy for one connection. While `is_paused` holds, the proxy collects
/// the client's bytes, as the kernel of a paused node does.
async fn connect_through_proxy(address: &str, mut is_paused: watch::Receiver<bool>) -> Channel {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    let (mut node_reader, mut node_writer) = TcpStream::connect(address).await.unwrap().into_split();
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await.unwrap().0.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
        let mut bytes = Vec::new();
        loop {
            tokio::select! {
                byte_count = client_reader.read_buf(&mut bytes) => if byte_count.unwrap_or(0) == 0 { return },
                Ok(()) = is_paused.changed() => {}
            }
            if !*is_paused.borrow() && node_writer.write_all(&std::mem::take(&mut bytes)).await.is_err() {
                return;
            }
        }
    });
    Network::default().create_channel(&proxy_address, ServerIdentity::Node).unwrap()
}

#[tokio::test]
async fn calls_that_expire_during_a_pause_do_not_end_their_connection() {
    let cluster = TestCluster::start(2, false).await;
    let (pause, is_paused) = watch::channel(false);
    let mut client = LogClient::new(connect_through_proxy(&cluster.nodes[0].info.client_address, is_paused).await);
    let subscription = client.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();

    pause.send_replace(true);
    for _ in 0..3 {
        let calls = (0..1000).map(|_| {
            let mut client = client.clone();
            async move { timeout(Duration::from_millis(200), client.get(GetRequest::new(["key"]))).await }
        });
        assert!(futures::future::join_all(calls).await.iter().all(Result::is_err));
    }
    pause.send_replace(false);

    timeout(CALL_TIMEOUT, client.append(create_append("v"))).await.unwrap().unwrap();
    read_subscription(subscription, 1).await.unwrap();
}

#[tokio::test]
async fn compressed_request_is_unimplemented_and_names_the_accepted_encoding() {
    let cluster = TestCluster::start(2, false).await;
    let mut request = Request::new(create_append("v"));
    request.metadata_mut().insert("grpc-encoding", "gzip".parse().unwrap());
    let status = cluster.nodes[0].create_client().append(request).await.unwrap_err();
    assert_eq!(status.code(), Code::Unimplemented, "{status}");
    assert_eq!(status.metadata().get("grpc-accept-encoding").unwrap(), "identity");
}

#[tokio::test]
async fn silent_connections_are_closed_and_free_the_limit_of_their_address() {
    const CONNECTION_LIMIT: usize = 32;
    let limits = ClientLimits { max_connections_per_address: CONNECTION_LIMIT, ..Default::default() };
    let cluster = TestCluster::start_with_limits(limits).await;
    let mut sockets = Vec::new();
    for index in 0..CONNECTION_LIMIT {
        sockets.push(TcpStream::connect(&cluster.nodes[0].info.client_address).await.unwrap());
        // Every other one sends the first byte of the HTTP/2 preface.
        sockets[index].write_all(&b"P"[..index % 2]).await.unwrap();
    }
    cluster.nodes[0].create_client().append(create_append("v")).await.unwrap_err();
    for mut socket in sockets {
        let _reset = timeout(CALL_TIMEOUT, socket.read_to_end(&mut Vec::new())).await.expect("the node closes it");
    }
    cluster.nodes[0].create_client().append(create_append("v")).await.unwrap();
}
