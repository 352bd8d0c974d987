//! The client's connections, tasks and public API, against mock nodes on loopback.

mod server;

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::oneshot;
use twinlog_client::*;

use server::MockCluster;

const LONG_TIMEOUT: Duration = Duration::from_secs(60);

fn create_config() -> ClientConfig {
    ClientConfig { timeout: LONG_TIMEOUT, hedge_delay: Duration::from_millis(20), ..Default::default() }
}

fn create_append(number: u64) -> AppendRequest {
    AppendRequest { group: Some(0), ..AppendRequest::new([NewRecord::put("", number.to_string())]) }
}

/// Appends `numbers` concurrently, and checks that each gets its own value as its offset.
async fn append_numbers(client: &Client, numbers: std::ops::Range<u64>) {
    let submit_number = |number| {
        let (sender, receiver) = oneshot::channel();
        client.submit(create_append(number), LONG_TIMEOUT, |result| sender.send(result).unwrap());
        receiver
    };
    let results = try_join_all(numbers.clone().map(submit_number)).await.unwrap();
    let offsets = results.into_iter().map(|result| AppendReply::try_from(result).unwrap().first_offset);
    assert_eq!(offsets.collect::<Vec<_>>(), numbers.collect::<Vec<_>>());
}

/// Returns a socket that reserves a port and refuses connections, and its address.
fn reserve_closed_port() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

#[tokio::test]
async fn ready_calls_share_a_batch() {
    let cluster = MockCluster::start().await;
    append_numbers(&cluster.connect_client(create_config()).await, 0..500).await;
    assert!(cluster.lock_state().batch_count < 10);
}

#[tokio::test]
async fn connect_skips_closed_and_silent_endpoints() {
    let cluster = MockCluster::start().await;
    let (_socket, closed_address) = reserve_closed_port();
    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints = [closed_address, silent_listener.local_addr().unwrap().to_string(), cluster.get_address()];
    let client = Client::connect(&endpoints, create_config()).await.unwrap();
    assert_eq!(client.get_metadata().nodes.len(), 2);
}

#[tokio::test]
async fn connect_error_names_each_endpoint_and_its_cause() {
    let (_socket, address) = reserve_closed_port();
    let (_other_socket, other_address) = reserve_closed_port();
    for (endpoint, causes) in
        [(&*other_address, [&*address, "refused"]), ("no-port", ["INVALID_ARGUMENT", "the port is missing"])]
    {
        let error = Client::connect(&[&address, endpoint], create_config()).await.unwrap_err();
        for expected_text in [["not applied", endpoint], causes].concat() {
            assert!(error.to_string().contains(expected_text), "{error}");
        }
    }
}

#[tokio::test]
async fn connect_reaches_an_endpoint_behind_many_silent_ones() {
    let cluster = MockCluster::start().await;
    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut endpoints = vec![silent_listener.local_addr().unwrap().to_string(); 120];
    endpoints.push(cluster.get_address());
    let config = ClientConfig { timeout: Duration::from_secs(11), ..create_config() };
    assert_eq!(Client::connect(&endpoints, config).await.unwrap().get_metadata().nodes.len(), 2);
}

#[tokio::test]
async fn connect_does_not_adopt_the_cluster_of_a_reassigned_endpoint() {
    let (cluster, other_cluster) = (MockCluster::start().await, MockCluster::start().await);
    other_cluster.lock_state().metadata.cluster_id = 9;
    let metadata = cluster.lock_state().metadata.clone();
    let endpoints =
        [&other_cluster.get_address(), &metadata.nodes[0].client_address, &metadata.nodes[1].client_address];
    assert_eq!(*Client::connect(&endpoints, create_config()).await.unwrap().get_metadata(), metadata);
    let error = Client::connect(&endpoints[..2], create_config()).await.unwrap_err();
    assert!(error.message.contains("the endpoints belong to two clusters"), "{error}");
}

/// Like release 0.3.0, a mock node sends no identity header.
#[tokio::test]
async fn recreated_cluster_without_identity_headers_gets_no_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    cluster.lock_state().metadata.cluster_id = 9;
    let (sender, result) = oneshot::channel();
    client.submit_to_node(0, create_append(0), LONG_TIMEOUT, |result| sender.send(result).unwrap());
    let error = AppendReply::try_from(result.await.unwrap()).unwrap_err();
    assert!(error.is_not_applied() && error.message.contains("of cluster 0000000000000009"), "{error}");
    assert_eq!(cluster.lock_state().batch_count, 0);
}

#[tokio::test]
async fn lost_replies_cause_no_duplicates() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    cluster.lock_state().resets_next_stream = true;
    append_numbers(&client, 0..100).await;
    assert_eq!(cluster.lock_state().records.len(), 100);
}

#[tokio::test]
async fn client_follows_the_leader_to_a_node_that_was_added_later() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    cluster.add_node().await;
    cluster.lock_state().leader_node_id = 2;
    assert_eq!(client.append(create_append(0)).await.unwrap().header.unwrap().leader_node_id, 2);
}

#[tokio::test]
async fn client_adopts_the_metadata_that_its_subscription_has_fetched() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.connect_client(ClientConfig { hedge_delay: LONG_TIMEOUT, ..create_config() }).await;
    append_numbers(&client, 0..1).await;
    cluster.add_node().await;
    cluster.lock_state().leader_node_id = 2;
    client.subscribe(SubscribeRequest::default()).receive_records().await.unwrap().unwrap();
    let wait_for_new_node = async {
        while client.get_metadata().nodes.len() < 3 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, wait_for_new_node).await.unwrap();
}

#[tokio::test]
async fn subscription_crosses_a_silent_failover_and_ends_at_a_new_generation() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    append_numbers(&client, 0..20).await;
    let mut subscription = client.subscribe(SubscribeRequest { from_offset: 3, ..Default::default() });
    let mut records = subscription.receive_records().await.unwrap().unwrap().records;
    cluster.lock_state().silent_nodes.insert(0);
    cluster.lock_state().leader_node_id = 1;
    append_numbers(&client, 20..40).await;
    while records.len() < 37 {
        records.extend(subscription.receive_records().await.unwrap().unwrap().records);
    }
    assert_eq!(records, cluster.lock_state().records[3..]);

    cluster.lock_state().generation = 2;
    assert_eq!(subscription.receive_records().await.unwrap().unwrap_err().code(), ErrorCode::GenerationMismatch);
    assert_eq!(subscription.receive_records().await, None);
}

#[tokio::test]
async fn memory_limit_refuses_submit_and_delays_async_calls() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(ClientConfig { max_pending_bytes: 1, ..create_config() }).await;
    client.submit(create_append(0), LONG_TIMEOUT, drop);
    let (sender, mut receiver) = oneshot::channel();
    client.submit(create_append(1), LONG_TIMEOUT, |result| sender.send(result).unwrap());
    let error = AppendReply::try_from(receiver.try_recv().unwrap()).unwrap_err();
    assert_eq!((error.code(), error.outcome()), (ErrorCode::Overloaded, Outcome::NotApplied));

    let results = join_all((1..20).map(|number| client.append(create_append(number)))).await;
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!(cluster.lock_state().records.len(), 20);
}

#[tokio::test]
async fn silent_cluster_causes_a_timeout_with_an_unknown_outcome() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    append_numbers(&client, 0..1).await;
    cluster.lock_state().silent_nodes.extend([0, 1]);
    let result = client.execute(create_append(1), Duration::from_millis(500)).await;
    let error = AppendReply::try_from(result).unwrap_err();
    assert_eq!((error.code(), error.outcome()), (ErrorCode::DeadlineExceeded, Outcome::Unknown));
}

#[tokio::test]
async fn dropping_the_client_fails_its_pending_calls() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    let (sender, mut receiver) = oneshot::channel();
    client.submit(create_append(0), Duration::MAX, |result| sender.send(result).unwrap());
    drop(client);
    assert!(AppendReply::try_from(receiver.try_recv().unwrap()).unwrap_err().is_not_applied());
}

#[tokio::test]
async fn metadata_refresh_opens_no_connection() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.connect_client(ClientConfig { hedge_delay: LONG_TIMEOUT, ..create_config() }).await;
    cluster.add_node().await;
    cluster.lock_state().leader_node_id = 2;
    append_numbers(&client, 0..1).await;
    assert_eq!(client.get_metadata().nodes.len(), 3);
    assert_eq!(cluster.lock_state().connection_count, 3, "one for `connect`, and one each for the nodes 0 and 2");
}

#[tokio::test]
async fn messages_above_the_http2_windows_pass_in_both_directions() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    let record = NewRecord::put("", vec![7; limits::MAX_VALUE_BYTES]);
    let append = AppendRequest { records: vec![record.clone()], ..create_append(0) };
    try_join_all((0..6).map(|_| client.append(append.clone()))).await.unwrap();
    let records = client.read(ReadRequest::default()).await.unwrap().records;
    assert!(records.len() == 6 && records.iter().all(|found| found.value == record.value));
}

#[tokio::test]
async fn panic_of_a_callback_affects_no_other_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    client.submit(AppendRequest::default(), LONG_TIMEOUT, |result| panic!("{result:?}"));
    append_numbers(&client, 0..10).await;
    append_numbers(&client, 10..20).await;
}

/// Copies the bytes of one connection, and 4 KiB of replies each 100 ms.
async fn relay_slowly(client: tokio::net::TcpStream, node_address: String) -> std::io::Result<()> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (mut client_reader, mut client_writer) = client.into_split();
    let (mut node_reader, mut node_writer) = tokio::net::TcpStream::connect(node_address).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut node_writer).await });
    let mut buffer = [0; 4 << 10];
    while let byte_count @ 1.. = node_reader.read(&mut buffer).await? {
        client_writer.write_all(&buffer[..byte_count]).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test]
async fn connection_survives_a_frame_that_takes_longer_than_its_silence_timeout() {
    let cluster = MockCluster::start().await;
    let (listener, node_address) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.get_address());
    let metadata = {
        let mut state = cluster.lock_state();
        state.records.push(Record { value: vec![b'x'; 250_000].into(), ..Default::default() });
        state.metadata.nodes[0].client_address = listener.local_addr().unwrap().to_string();
        state.metadata.clone()
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_slowly(client, node_address.clone()));
        }
    });
    let client = Client::with_metadata(metadata.into(), create_config());
    // The first call establishes the connection, so that the answer to the second one's ping is behind its reply.
    client.execute_on_node(0, GetRequest::default(), LONG_TIMEOUT).await;
    // A node with recent contact gets no ping.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let page = ReadReply::try_from(client.execute_on_node(0, ReadRequest::default(), LONG_TIMEOUT).await).unwrap();
    assert_eq!(page.records[0].value.len(), 250_000);
}

#[tokio::test]
async fn client_without_calls_learns_of_new_nodes() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.connect_client(create_config()).await;
    cluster.add_node().await;
    for _ in 0..100 {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_millis(50)).await;
        if client.get_metadata().nodes.len() == 3 {
            return;
        }
    }
    panic!("the client knows {} nodes after 100 s, expected 3", client.get_metadata().nodes.len());
}
