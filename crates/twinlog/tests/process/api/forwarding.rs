//! A node that cannot serve a call takes another route, or fails it with the address of a node that can.
//!
//! Each call has the longest deadline, so one that a node holds ends with another error than the expected one.

use std::time::Duration;

use twinlog_tools::{local::ClusterSetup, wait::wait_until, workload::ClusterShape};

use crate::api::*;

const CALL_TIMEOUT: Duration = Duration::from_millis(limits::MAX_CALL_TIMEOUT_MS as u64);

async fn append_at(cluster: &TestCluster, address: &str, append: &AppendRequest) -> Result<AppendReply, Error> {
    let mut stub = LogClient::new(cluster.get_network().create_channel(address, ServerIdentity::Node).unwrap());
    let mut request = tonic::Request::new(append.clone());
    request.set_timeout(CALL_TIMEOUT);
    let result = tokio::time::timeout(CALL_TIMEOUT / 2, stub.append(request)).await.expect("the node held the call");
    Ok(result?.into_inner())
}

fn create_deposit(group: u32, idempotency_key: String) -> AppendRequest {
    let append = AppendRequest::new([NewRecord::add_to_balance("alice", 1, None)]);
    AppendRequest { group: Some(group), ..append }.with_idempotency_key(idempotency_key)
}

#[tokio::test]
async fn in_a_rack_cut_the_wrong_side_names_a_node_that_serves_the_call() {
    let cluster = TestCluster::start(4, 8).await;
    let (client, endpoints) = (cluster.connect_client().await, &cluster.get_layout().endpoints);
    // The second half of the groups is reached through connections that exist before the cut.
    for (group, address) in (4..8).flat_map(|group| endpoints.iter().map(move |address| (group, address))) {
        append_at(&cluster, address, &AppendRequest { group: Some(group), ..create_put("key", 0) }).await.unwrap();
    }
    cluster.inject("cut --from rack-a --to rack-b").await;
    cluster.wait_for_status("every group to be solo", |status| status.groups.solo == 8).await;
    for group in 0..8 {
        let mut redirection_count = 0;
        for (balance, address) in (1..).zip(endpoints) {
            let deposit = create_deposit(group, format!("deposit-{balance}"));
            let mut result = append_at(&cluster, address, &deposit).await;
            if let Err(error) = &result {
                assert!(error.code() == ErrorCode::Unavailable && error.leader_unreachable, "{error}");
                redirection_count += 1;
                result = append_at(&cluster, &error.leader_address, &deposit).await;
            }
            assert_eq!(result.unwrap().balances, [balance]);
        }
        assert_eq!(redirection_count, 2, "group {group}");
    }

    // By now each node knows which nodes it cannot reach, so it sends nothing to them.
    let leader_node_id = find_leader(&client).await as usize;
    for address in [&endpoints[leader_node_id ^ 1], &endpoints[leader_node_id ^ 3]] {
        assert_refused(append_at(&cluster, address, &create_put("refused", 0)).await, ErrorCode::Unavailable);
    }
    cluster.heal_faults().await.unwrap();
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    assert_eq!(list_values(&read_log(&client, 0).await), ["1", "2", "3", "4"]);
}

#[tokio::test]
async fn leader_whose_reads_fail_calls_hands_over() {
    let setup = ClusterSetup { node_settings: vec!["storage.checkpoint_mb=1".into()], ..ClusterSetup::default() };
    let cluster = TestCluster::start_with(ClusterShape { nodes: 2, groups: 1, witness_delay_ms: 0.0 }, setup).await;
    let client = cluster.connect_client().await;
    for index in 0..40 {
        client.append(create_put(&format!("key-{index}"), "v".repeat(200_000))).await.unwrap();
    }
    let leader_node_id = find_leader(&client).await;
    // The peer takes only an operation of 10 s for a failure.
    cluster.inject(&format!("slow_disk --target node:{leader_node_id} --data-files --delay-ms 6000")).await;
    let mut stub = connect_stub(&cluster, leader_node_id ^ 1);
    let mut offset = 0;
    let has_new_leader = async || {
        let mut request = tonic::Request::new(ReadRequest { max_records: 1, ..create_read(offset % 20) });
        request.set_timeout(Duration::from_secs(3));
        offset += 1;
        stub.read(request).await.is_ok_and(|reply| reply.get_ref().header.unwrap().leader_node_id != leader_node_id)
    };
    wait_until("the other replica to serve a read", CONDITION_TIMEOUT / 2, has_new_leader).await.unwrap();
}

/// The CAS service delays only the replies to register calls, so the winner's first success follows many polls of the losers.
#[tokio::test]
async fn one_rack_takes_over_although_register_calls_are_far_slower_than_its_claim() {
    // The claim then expires after 2 s without a renewal, which a busy machine alone must not cause.
    let setup = ClusterSetup { node_settings: vec!["shard.campaign_timeout=2s".into()], ..ClusterSetup::default() };
    let cluster = TestCluster::start_with(ClusterShape { nodes: 4, groups: 8, witness_delay_ms: 0.0 }, setup).await;
    cluster.inject("witness_delay --delay-ms 3000").await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    let status = cluster.wait_for_status("every group to be solo", |status| status.groups.solo == 8).await;
    let racks = Vec::from_iter(status.single_copy_groups.iter().map(|group| group.leader_node_id % 2));
    assert!(racks == [0; 8] || racks == [1; 8], "{racks:?}");
}

/// The writer's only call arrives before the detection of the cut, and it sends nothing while that call waits.
#[tokio::test]
async fn rack_that_a_waiting_writer_reaches_takes_over() {
    // The longer timeouts keep a busy machine from reordering the claims.
    let node_settings = ["fence_timeout=2s", "campaign_timeout=4s", "disk_stall_timeout=5s", "link_timeout=10s"];
    let setup = ClusterSetup {
        node_settings: node_settings.map(|setting| format!("shard.{setting}")).into(),
        ..ClusterSetup::default()
    };
    let cluster = TestCluster::start_with(ClusterShape { nodes: 4, groups: 8, witness_delay_ms: 0.0 }, setup).await;
    let (placements, endpoints) =
        (cluster.connect_client().await.get_metadata().groups.clone(), &cluster.get_layout().endpoints);
    let group = placements.iter().position(|placement| placement.primary_node_id == 1).unwrap() as u32;
    cluster.inject("cut --from rack-a --to rack-b").await;
    let reply = append_at(&cluster, &endpoints[1], &create_deposit(group, "first".into())).await.unwrap();
    assert_eq!(reply.copies, 1);
    for group in 0..8 {
        let reply = append_at(&cluster, &endpoints[1], &create_deposit(group, "second".into())).await.unwrap();
        assert_eq!(reply.header.unwrap().leader_node_id % 2, 1, "group {group}");
    }
}

/// Sends `append` through the follower after the leader has been paused. Returns the result and the log's values.
async fn forward_to_paused_leader(append: AppendRequest) -> (Result<AppendReply, Error>, Vec<String>) {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let leader_node_id = find_leader(&client).await;
    let follower_address = &cluster.get_layout().endpoints[leader_node_id as usize ^ 1];
    append_at(&cluster, follower_address, &create_put("key", "first")).await.unwrap();
    cluster.inject(&format!("pause --target node:{leader_node_id}")).await;
    (append_at(&cluster, follower_address, &append).await, list_values(&read_log(&client, 0).await))
}

#[tokio::test]
async fn call_that_was_sent_to_a_paused_leader_is_repeated_only_if_that_is_safe() {
    let (result, values) = forward_to_paused_leader(create_put("key", "blind")).await;
    assert_unknown(result, ErrorCode::Unavailable);
    assert_eq!(values, ["first"]);

    let (result, values) = forward_to_paused_leader(create_deposit(0, "deposit".into())).await;
    assert_eq!(result.unwrap().copies, 1);
    assert_eq!(values, ["first", "1"]);
}

#[tokio::test]
async fn follower_relays_for_a_node_that_only_lacks_its_link_to_the_leader() {
    let cluster = TestCluster::start(4, 4).await;
    let placement = cluster.connect_client().await.get_metadata().groups[0];
    let (leader_node_id, other_node_id) = (placement.primary_node_id, placement.primary_node_id ^ 2);
    cluster.inject(&format!("cut --from node:{other_node_id} --to node:{leader_node_id}")).await;
    let address = &cluster.get_layout().endpoints[other_node_id as usize];
    let reply = append_at(&cluster, address, &create_put("key", "value")).await.unwrap();
    assert_eq!((reply.first_offset, reply.header.unwrap().leader_node_id), (0, leader_node_id));
}

#[tokio::test]
async fn isolated_rack_is_not_ready_and_redirects_its_calls() {
    let cluster = TestCluster::start(4, 4).await;
    let endpoints = &cluster.get_layout().endpoints;
    cluster.inject("cut --from rack-a --to witness").await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    for (group, node_id) in (0..4).flat_map(|group| [(group, 2), (group, 0)]) {
        let deposit = create_deposit(group, format!("deposit-{node_id}"));
        let error = append_at(&cluster, &endpoints[node_id], &deposit).await.unwrap_err();
        assert!([&endpoints[1], &endpoints[3]].contains(&&error.leader_address), "{error}");
        append_at(&cluster, &error.leader_address, &deposit).await.unwrap();
    }
    wait_until("node 0 to be not ready", CONDITION_TIMEOUT, async || !cluster.is_node_ready(0).await).await.unwrap();
    assert!(cluster.is_node_ready(1).await);
    cluster.heal_faults().await.unwrap();
    wait_until("node 0 to be ready", CONDITION_TIMEOUT, async || cluster.is_node_ready(0).await).await.unwrap();
}

#[tokio::test]
async fn subscription_ends_on_the_wrong_side_of_a_cut_and_reports_the_second_copy_on_the_other() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    let mut streams = Vec::new();
    for node_id in 0..2 {
        streams
            .push(connect_stub(&cluster, node_id).subscribe(SubscribeRequest::default()).await.unwrap().into_inner());
    }
    cluster.inject("cut --from rack-a --to rack-b").await;
    let leader_node_id = client.append(create_put("key", 0)).await.unwrap().header.unwrap().leader_node_id as usize;
    let check_streams = async {
        let error = loop {
            match streams[leader_node_id ^ 1].message().await {
                Ok(reply) => assert_eq!(reply.unwrap().records, []),
                Err(status) => break Error::from(status),
            }
        };
        assert_eq!(error.leader_address, cluster.get_layout().endpoints[leader_node_id], "{error}");

        let mut receive_reply = async || streams[leader_node_id].message().await.unwrap().unwrap();
        while receive_reply().await.records.is_empty() {}
        let idle_reply = receive_reply().await;
        assert_eq!((idle_reply.records.len(), idle_reply.end_offset, idle_reply.two_copy_offset), (0, 1, 0));
        cluster.heal_faults().await.unwrap();
        while receive_reply().await.two_copy_offset == 0 {}
    };
    tokio::time::timeout(CONDITION_TIMEOUT, check_streams).await.unwrap();
}

#[tokio::test]
async fn waiting_read_ends_when_the_second_copy_passes_the_known_offset() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    assert_eq!(client.append(create_put("key", 0)).await.unwrap().copies, 1);
    let read = ReadRequest { wait_ms: limits::MAX_CALL_TIMEOUT_MS, known_two_copy_offset: Some(0), ..create_read(1) };
    let heal_after_read = async {
        // Reads are confirmed in order, so the waiting one has started when this one ends.
        assert_eq!(client.read(create_read(1)).await.unwrap().two_copy_offset, 0);
        cluster.heal_faults().await.unwrap();
    };
    let (reply, ()) = tokio::join!(tokio::time::timeout(CALL_TIMEOUT / 2, client.read(read)), heal_after_read);
    assert_eq!(reply.unwrap().unwrap().two_copy_offset, 1);
}

/// Starts two nodes with five times the default timeouts, so that the delays of a busy machine do not reach them.
async fn start_with_long_timeouts() -> TestCluster {
    let settings = [
        "shard.fence_timeout=1s",
        "shard.campaign_timeout=2s",
        "shard.disk_stall_timeout=20s",
        "shard.link_timeout=30s",
    ];
    start_with_settings(&settings, ClusterSetup::default()).await
}

#[tokio::test]
async fn store_with_slow_registers_is_not_taken_for_unreachable() {
    let cluster = start_with_long_timeouts().await;
    let leader_node_id = find_leader(&cluster.connect_client().await).await as usize;
    cluster.inject("witness_delay --delay-ms 2500").await;
    cluster.inject(&format!("kill --target node:{}", leader_node_id ^ 1)).await;
    let result = append_at(&cluster, &cluster.get_layout().endpoints[leader_node_id], &create_put("key", 0)).await;
    assert_eq!(result.unwrap().copies, 1);
    assert!(cluster.is_node_ready(leader_node_id).await);
}

/// The append is above the HTTP/2 window, so it is still being sent when the first ping is due.
#[tokio::test]
async fn leader_with_a_slow_commit_of_a_large_append_is_not_taken_for_failed() {
    let cluster = start_with_long_timeouts().await;
    let follower_node_id = find_leader(&cluster.connect_client().await).await as usize ^ 1;
    let address = &cluster.get_layout().endpoints[follower_node_id];
    append_at(&cluster, address, &create_put("key", 0)).await.unwrap();
    cluster.inject("delay --from rack-a --to rack-b --delay-ms 70").await;
    cluster.inject("slow_disk --target nodes --delay-ms 3000").await;
    let append = create_append(vec![NewRecord::put("", vec![0; limits::MAX_VALUE_BYTES]); 2]);
    assert_eq!(append_at(&cluster, address, &append).await.unwrap().first_offset, 1);
}

#[tokio::test]
async fn call_that_expires_during_a_failover_names_the_replica_that_answers() {
    let cluster = TestCluster::start(4, 4).await;
    let endpoints = &cluster.get_layout().endpoints;
    let client = cluster.connect_client().await;
    let leader_node_id = find_leader(&client).await;
    let follower_node_id = client.get_metadata().groups[0].list_node_ids().find(|id| *id != leader_node_id).unwrap();
    cluster.inject("witness_delay --delay-ms 30000").await;
    cluster.inject(&format!("pause --target node:{leader_node_id}")).await;
    // On a busy machine the client's own timeout can precede the node's error.
    let get_hint = async |node_id: u32| {
        let mut hint = String::new();
        let has_hint = async || {
            let mut request = tonic::Request::new(create_deposit(0, "deposit".into()));
            request.set_timeout(Duration::from_secs(2));
            let channel = cluster.get_network().create_channel(&endpoints[node_id as usize], ServerIdentity::Node);
            hint = Error::from(LogClient::new(channel.unwrap()).append(request).await.unwrap_err()).leader_address;
            !hint.is_empty()
        };
        wait_until("an error with an address", CONDITION_TIMEOUT, has_hint).await.unwrap();
        hint
    };
    let hints = futures::future::join_all([leader_node_id ^ 2, follower_node_id ^ 2].map(get_hint)).await;
    assert_eq!(hints, [endpoints[follower_node_id as usize].as_str(); 2]);
}
