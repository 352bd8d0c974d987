//! Requests at and beyond the limits. twinlog-proto tests each validation rule by itself.

use futures::future::try_join_all;
use twinlog_client::limits::*;
use twinlog_proto::v1::{BatchRequest, Call};
use twinlog_tools::wait::wait_until;

use crate::api::*;

#[tokio::test]
async fn largest_requests_round_trip_through_a_forwarding_node() {
    let cluster = start_without_failover(2, 2, &[]).await;
    let client = cluster.connect_client().await;
    let mut stub = connect_stub(&cluster, 1 - find_leader(&client).await);
    let create_key = |index: usize| format!("{index:0MAX_KEY_BYTES$}");
    let value: Vec<u8> = (0..MAX_VALUE_BYTES).map(|index| (index % 251) as u8).collect();
    for index in 0..4 {
        let second_value = value[..MAX_APPEND_BYTES - MAX_VALUE_BYTES - MAX_KEY_BYTES].to_vec();
        let records = [NewRecord::put(create_key(index), value.clone()), NewRecord::put("", second_value)];
        stub.append(create_append(records)).await.unwrap();
    }
    let request = AppendRequest {
        conditions: (4..).take(MAX_CONDITIONS).map(|index| Condition::require_absent(create_key(index))).collect(),
        producer_id: "p".repeat(MAX_PRODUCER_ID_BYTES),
        sequence: u64::MAX,
        ..create_append(
            (4..).take(MAX_APPEND_RECORDS).map(|index| NewRecord::add_to_balance(create_key(index), -1, None)),
        )
    };
    assert_eq!(stub.append(request.clone()).await.unwrap().get_ref().balances, [-1; MAX_APPEND_RECORDS]);
    assert_eq!(stub.append(request).await.unwrap().get_ref().balances, [-1; MAX_APPEND_RECORDS]);

    let create_get =
        |indexes: std::ops::Range<usize>| GetRequest { group: Some(0), ..GetRequest::new(indexes.map(create_key)) };
    let results = stub.get(create_get(2..2 + MAX_GET_KEYS)).await.unwrap().into_inner().results;
    assert!(results.iter().all(|result| result.record.is_some()) && results[0].record.as_ref().unwrap().value == value);
    let error = assert_refused(stub.get(create_get(0..4)).await, ErrorCode::InvalidArgument);
    assert!(error.message.contains(&MAX_REPLY_BYTES.to_string()), "{error}");

    let read =
        ReadRequest { max_records: MAX_READ_RECORDS as u32, max_bytes: MAX_REPLY_BYTES as u32, ..create_read(0) };
    assert!(stub.read(read).await.unwrap().get_ref().records[0].value == value);
    assert_eq!(read_log(&client, 0).await.len(), 8 + MAX_APPEND_RECORDS);
}

#[tokio::test]
async fn request_that_would_not_fit_into_a_forwarded_batch_is_refused() {
    let cluster = start_without_failover(2, 2, &[]).await;
    let mut stub = connect_stub(&cluster, 1 - find_leader(&cluster.connect_client().await).await);
    let request = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("shop", 1).with_group(0)]);
    let mut request = AppendRequest { group: Some(0), ..request.with_idempotency_key("key") };
    request.transfer.as_mut().unwrap().hold_key_prefixes = vec![vec![0; MAX_MESSAGE_BYTES - 1024].into()];
    let error = assert_refused(stub.append(request).await, ErrorCode::InvalidArgument);
    assert!(error.message.contains("3932160"), "{error}");
}

#[tokio::test]
async fn node_refuses_requests_beyond_a_limit_and_keeps_serving() {
    let cluster = start_without_failover(2, 2, &[]).await;
    let mut stub = connect_stub(&cluster, 0);
    let create_value = |size| create_append([NewRecord::put("", vec![0; size])]);
    for (request, limit) in [
        (create_value(MAX_VALUE_BYTES + 1), MAX_VALUE_BYTES),
        (create_append([NewRecord::put(vec![1; MAX_KEY_BYTES + 1], "")]), MAX_KEY_BYTES),
        (create_append(vec![NewRecord::default(); MAX_APPEND_RECORDS + 1]), MAX_APPEND_RECORDS),
    ] {
        let message = assert_refused(stub.append(request).await, ErrorCode::InvalidArgument).message;
        assert!(message.contains(&limit.to_string()) && message.contains(&(limit + 1).to_string()), "{message}");
    }
    let error = assert_refused(stub.append(create_value(MAX_MESSAGE_BYTES)).await, ErrorCode::InvalidArgument);
    assert!(error.message.contains(&MAX_MESSAGE_BYTES.to_string()), "{error}");
    assert_refused(stub.append(AppendRequest { group: Some(2), ..create_value(1) }).await, ErrorCode::UnknownGroup);

    let call = Call { request: Some(create_value(1).into()), ..Default::default() };
    let batch = BatchRequest { calls: vec![call; MAX_BATCH_CALLS + 1] };
    let mut replies = stub.batch(futures::stream::iter([batch])).await.unwrap().into_inner();
    assert_refused(replies.message().await, ErrorCode::InvalidArgument);
    assert_eq!(stub.append(create_value(1)).await.unwrap().get_ref().first_offset, 0);
}

#[tokio::test]
async fn client_absorbs_overload_and_keeps_the_order() {
    let cluster = start_with_settings(&["shard.max_pending_call_bytes=16384"], ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    let leader_node_id = find_leader(&client).await;
    let reads = (0..500).map(|_| client.execute_on_node(leader_node_id, create_read(0), CONDITION_TIMEOUT));
    let mut results = futures::future::join_all(reads).await.into_iter().map(ReadReply::try_from);
    assert_refused(results.find(Result::is_err).unwrap(), ErrorCode::Overloaded);

    let mut results = Vec::new();
    for index in 0..2000 {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        client.submit(create_put("key", index), CONDITION_TIMEOUT, |result| drop(sender.send(result)));
        results.push(receiver);
    }
    let replies = try_join_all(results).await.unwrap().into_iter().map(|result| AppendReply::try_from(result).unwrap());
    assert!(replies.map(|reply| reply.first_offset).eq(0..2000));
}

#[tokio::test]
async fn full_disks_refuse_appends_and_serve_reads() {
    // No file system has this much free space.
    let cluster = start_with_settings(&["storage.min_free_disk_mb=4000000000"], ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    let is_refused = async || {
        let result = client.append(create_put("key", 1)).await;
        result.is_err_and(|error| error.code() == ErrorCode::DiskFull && error.is_not_applied())
    };
    wait_until("DISK_FULL", CONDITION_TIMEOUT, is_refused).await.unwrap();
    client.read(create_read(0)).await.unwrap();
}
