//! The semantics of `Append`, `Get`, `Read` and `Batch`, and forwarding.

mod cold_keys;
mod whole_appends;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use twinlog_proto::v1::{BatchRequest, Call, GetMetadataRequest};

use crate::api::*;

#[tokio::test]
async fn generated_client_works_through_every_node() {
    let cluster = start_without_failover(4, 4, &[]).await;
    let leader_node_id = find_leader(&cluster.connect_client().await).await;
    for node_id in 0..4 {
        let (mut stub, offset) = (connect_stub(&cluster, node_id), u64::from(node_id));
        let append = stub.append(create_put("key", node_id)).await.unwrap().into_inner();
        let header = append.header.unwrap();
        assert_eq!((append.first_offset, header.generation, header.leader_node_id), (offset, 1, leader_node_id));
        assert!(header.term > 0);

        let get = stub.get(GetRequest { group: Some(0), ..GetRequest::new(["absent", "key"]) }).await.unwrap();
        let records: Vec<_> = get.get_ref().results.iter().map(|result| result.record.clone()).collect();
        let timestamp = records[1].as_ref().map_or(0, |record| record.timestamp);
        let record = Record {
            offset,
            key: "key".into(),
            value: node_id.to_string().into(),
            timestamp,
            logical_time: timestamp,
            last_in_append: true,
            ..Default::default()
        };
        assert_eq!((records, get.get_ref().end_offset), (vec![None, Some(record.clone())], offset + 1));
        assert_eq!(stub.read(create_read(offset)).await.unwrap().into_inner().records, [record]);
        assert_eq!(
            stub.trim(TrimRequest { before_offset: offset, ..Default::default() })
                .await
                .unwrap()
                .get_ref()
                .start_offset,
            offset
        );
        assert_eq!(stub.get_metadata(GetMetadataRequest {}).await.unwrap().get_ref().groups.len(), 4);

        if node_id != leader_node_id {
            let status = stub.append(AppendRequest { no_forward: true, ..create_put("key", "") }).await.unwrap_err();
            assert!(status.message().starts_with("not applied: "), "{status}");
            assert!(assert_refused(Err::<(), _>(status), ErrorCode::NotLeader).leader_node_id.is_some());
        }
    }
}

#[tokio::test]
async fn keys_route_by_the_documented_hash() {
    let cluster = start_without_failover(2, 7, &[]).await;
    let (client, mut stub) = (cluster.connect_client().await, connect_stub(&cluster, 0));
    for key in (0..30).map(|index| format!("account-{index}")) {
        let expected_group = ((u128::from(twinlog_proto::hash_key(key.as_bytes())) * 7) >> 64) as u32;
        let append =
            stub.append(AppendRequest::new([NewRecord::put(key.clone(), "value")])).await.unwrap().into_inner();
        let get = client.get(GetRequest::new([key])).await.unwrap();
        assert_eq!((append.header.unwrap().group, get.header.unwrap().group), (expected_group, expected_group));
        assert_eq!(get.results[0].record.as_ref().unwrap().offset, append.first_offset);
    }
}

#[tokio::test]
async fn failed_condition_refuses_the_whole_append() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    client
        .append(create_append([NewRecord::put("a", "1"), NewRecord::put("b", "1"), NewRecord::delete("b")]))
        .await
        .unwrap();
    let met_conditions =
        vec![Condition::require_version("a", 0), Condition::require_absent("b"), Condition::require_next_offset(3)];
    let create_request = |conditions| AppendRequest {
        conditions,
        ..create_append([NewRecord::put("a", "2"), NewRecord::put("c", "2")])
    };
    for failed_condition in [
        Condition::require_version("a", 1),
        Condition::require_version("b", 2),
        Condition::require_absent("a"),
        Condition::require_next_offset(2),
    ] {
        let result = client.append(create_request([met_conditions.clone(), vec![failed_condition]].concat())).await;
        assert_eq!(assert_refused(result, ErrorCode::ConditionFailed).failed_index, 3);
    }
    assert_eq!(get_key(&client, "c").await, None);

    // The conditions see the appends that are not committed yet, so exactly one of these succeeds.
    let results = join_all((0..20).map(|_| client.append(create_request(met_conditions.clone())))).await;
    assert_eq!(results.iter().flatten().map(|reply| reply.first_offset).collect::<Vec<_>>(), [3]);
    assert_eq!(get_key(&client, "c").await, Some((4, "2".to_owned())));
}

#[tokio::test]
async fn balance_changes_are_atomic_and_never_conflict() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let records = [NewRecord::add_to_balance("alice", 150, None), NewRecord::put("note", "text")];
    assert_eq!(client.append(create_append(records)).await.unwrap().balances, [150]);
    let credit = NewRecord::add_to_balance("house", 1, None);
    for (record, expected_code) in [
        (NewRecord::add_to_balance("alice", -151, Some(0)), ErrorCode::Overdraft),
        (NewRecord::add_to_balance("alice", i64::MAX, None), ErrorCode::BalanceOverflow),
        (NewRecord::add_to_balance("note", 1, None), ErrorCode::NotABalance),
    ] {
        let result = client.append(create_append([credit.clone(), record])).await;
        assert_eq!(assert_refused(result, expected_code).failed_index, 1);
    }
    assert_eq!(get_key(&client, "house").await, None);

    let transfer = create_append([NewRecord::add_to_balance("alice", -1, Some(0)), credit]);
    let clients = [client.clone(), cluster.connect_client().await];
    let results = join_all((0..200).map(|index| clients[index % 2].append(transfer.clone()))).await;
    let mut balances: Vec<_> = results.iter().flatten().map(|reply| (reply.balances[1], reply.balances[0])).collect();
    balances.sort_unstable();
    assert_eq!(balances, (1..=150).map(|house| (house, 150 - house)).collect::<Vec<_>>());
    assert!(
        results.iter().all(|result| result.as_ref().err().is_none_or(|error| error.code() == ErrorCode::Overdraft))
    );
    assert_eq!(get_key(&client, "house").await, Some((301, "150".to_owned())));
}

#[tokio::test]
async fn read_obeys_its_limits_and_waits_at_the_end() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let record = NewRecord::put("", vec![b'x'; 100]);
    try_join_all((0..3).map(|_| client.append(create_append(vec![record.clone(); 500])))).await.unwrap();
    for (request, expected_count) in [
        (create_read(0), limits::DEFAULT_READ_RECORDS),
        (ReadRequest { max_records: 7, ..create_read(490) }, 7),
        (ReadRequest { max_records: 7, ..create_read(497) }, 3),
        (ReadRequest { max_bytes: 1, ..create_read(3) }, 1),
        (create_read(1499), 1),
        (ReadRequest { wait_ms: 20, ..create_read(1500) }, 0),
    ] {
        let reply = client.read(request).await.unwrap();
        assert!(reply.records.iter().map(|record| record.offset).eq((request.from_offset..).take(expected_count)));
        assert_eq!((reply.start_offset, reply.end_offset), (0, 1500));
    }
    let page = client.read(ReadRequest { max_bytes: 1000, ..create_read(0) }).await.unwrap();
    assert!((2..=10).contains(&page.records.len()), "{} records", page.records.len());
    assert_refused(client.read(create_read(1501)).await, ErrorCode::OffsetOutOfRange);

    let waiting_read = client.read(ReadRequest { wait_ms: 60_000, ..create_read(1500) });
    let (page, _) = tokio::try_join!(biased; waiting_read, client.append(create_put("key", "awaited"))).unwrap();
    assert_eq!(list_values(&page.records), ["awaited"]);
}

#[tokio::test]
async fn wrong_generation_is_refused_by_every_call() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let (generation, code) = (2, ErrorCode::GenerationMismatch);
    let error = assert_refused(client.append(AppendRequest { generation, ..create_put("key", 1) }).await, code);
    assert_eq!(error.header.unwrap().generation, 1);
    assert_refused(client.read(ReadRequest { generation, ..create_read(0) }).await, code);
    assert_refused(client.trim(TrimRequest { generation, ..Default::default() }).await, code);
    let mut subscription = client.subscribe(SubscribeRequest { generation, ..Default::default() });
    assert_refused(subscription.receive_records().await.unwrap(), code);
    assert_eq!(client.append(AppendRequest { generation: 1, ..create_put("key", 1) }).await.unwrap().first_offset, 0);
}

#[tokio::test]
async fn batch_answers_each_call_and_survives_invalid_ones() {
    let cluster = start_without_failover(2, 2, &[]).await;
    let requests: [Option<Request>; 5] = [
        None,
        Some(create_put("key", "first").into()),
        Some(AppendRequest { group: Some(1), ..create_put("key", "second") }.into()),
        Some(ReadRequest { group: 2, ..Default::default() }.into()),
        Some(GetRequest::new(["absent"]).into()),
    ];
    let calls = (10..).zip(requests).map(|(id, request)| Call { id, timeout_ms: 60_000, request }).collect();
    let batches = futures::stream::iter([BatchRequest::default(), BatchRequest { calls }]);
    let mut replies = connect_stub(&cluster, 0).batch(batches).await.unwrap().into_inner();
    let mut results = BTreeMap::new();
    while let Some(batch) = replies.message().await.unwrap() {
        results.extend(batch.replies.into_iter().map(|reply| (reply.id, reply.result.unwrap())));
    }
    assert_refused(AppendReply::try_from(results[&10].clone()), ErrorCode::InvalidArgument);
    assert_eq!([11, 12].map(|id| AppendReply::try_from(results[&id].clone()).unwrap().header.unwrap().group), [0, 1]);
    assert_refused(ReadReply::try_from(results[&13].clone()), ErrorCode::UnknownGroup);
    assert_eq!(GetReply::try_from(results[&14].clone()).unwrap().results, [KeyResult::default()]);
}

#[tokio::test]
async fn single_copy_is_reported_and_min_copies_refuses_it() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let two_copy_append = AppendRequest { min_copies: 2, ..create_put("key", "two") };
    assert_eq!(client.append(two_copy_append.clone()).await.unwrap().copies, 2);
    cluster.inject(&format!("kill --target node:{}", 1 - find_leader(&client).await)).await;
    assert_eq!(client.append(create_put("key", "one")).await.unwrap().copies, 1);
    assert_refused(client.append(two_copy_append.clone()).await, ErrorCode::InsufficientCopies);
    let page = client.read(create_read(0)).await.unwrap();
    assert_eq!((page.two_copy_offset, page.end_offset), (1, 2));

    cluster.heal_faults().await.unwrap();
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    let reply = client.append(two_copy_append).await.unwrap();
    assert_eq!((reply.first_offset, reply.copies), (2, 2));
    assert_eq!(client.read(create_read(0)).await.unwrap().two_copy_offset, 3);
}

#[tokio::test]
async fn isolated_replicas_answer_no_call() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    client.append(create_put("key", 1)).await.unwrap();
    cluster.inject("cut --from nodes --to witness").await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    let timeout = Duration::from_secs(1);
    let (append, read) =
        tokio::join!(client.execute(create_put("key", 2), timeout), client.execute(create_read(0), timeout));
    assert_eq!(AppendReply::try_from(append).unwrap_err().code(), ErrorCode::DeadlineExceeded);
    assert_refused(ReadReply::try_from(read), ErrorCode::DeadlineExceeded);
    let direct_read = client.execute_on_node(0, create_read(0), timeout).await;
    assert!(ReadReply::try_from(direct_read).unwrap_err().is_not_applied());
}

#[tokio::test]
async fn client_reaches_a_leader_through_the_other_replica() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let leader_node_id = find_leader(&client).await;
    cluster.inject(&format!("cut --from clients --to node:{leader_node_id}")).await;
    let replies = try_join_all((0..10).map(|index| client.append(create_put("key", index)))).await.unwrap();
    assert!(replies.iter().map(|reply| reply.first_offset).eq(0..10));
}
