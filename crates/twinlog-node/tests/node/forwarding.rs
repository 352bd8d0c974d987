//! A generated client works against any node.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use twinlog_net::{
    Role,
    fault::{DirectionFaults, FaultFile, LinkRule},
};
use twinlog_proto::v1::{
    AppendRequest, BatchRequest, Call, Error, ErrorCode, GetLeaderRequest, GetMetadataRequest, GetRequest, ReadRequest,
    SubscribeRequest, TrimRequest, call_reply, log_client::LogClient,
};

use crate::cluster::{TestCluster, create_append};

#[tokio::test]
async fn every_node_serves_every_unary_call() {
    let cluster = TestCluster::start(4, false).await;
    for (offset, node) in (0..).zip(&cluster.nodes) {
        let mut client = node.create_client();
        let value = format!("value {offset}");
        let append = client.append(create_append(value.clone())).await.unwrap().into_inner();
        assert_eq!((append.first_offset, append.header.unwrap().leader_node_id), (offset, 0));
        let get = client.get(GetRequest { group: Some(0), ..GetRequest::new(["key"]) }).await.unwrap().into_inner();
        assert_eq!(get.results[0].record.as_ref().unwrap().value, value);
        let read = client.read(ReadRequest { from_offset: offset, ..ReadRequest::default() }).await.unwrap();
        assert_eq!(read.get_ref().records[0].value, value);
        let trim = client.trim(TrimRequest { before_offset: offset, ..TrimRequest::default() }).await.unwrap();
        assert_eq!(trim.get_ref().start_offset, offset);
        let leader =
            client.get_leader(GetLeaderRequest { group: 1, ..GetLeaderRequest::default() }).await.unwrap().into_inner();
        assert_eq!(leader.header.unwrap().leader_node_id, cluster.metadata.groups[1].primary_node_id);
        assert_eq!(client.get_metadata(GetMetadataRequest {}).await.unwrap().into_inner(), cluster.metadata);
    }
}

#[tokio::test]
async fn one_of_two_nodes_forwards_through_the_peer_port_if_the_client_port_is_cut() {
    for uses_tls in [false, true] {
        // No other test listens on this host, so the port is known before the node starts.
        let address = format!("127.{}.{}.9:7400", rand::random_range(100..200), rand::random_range(1..250));
        let directory = tempfile::TempDir::new().unwrap();
        let (fault_path, cut) = (directory.path().join("faults"), DirectionFaults { cut: true, ..Default::default() });
        let rule = LinkRule { remotes: vec![address.clone()], outbound: cut, inbound: cut };
        FaultFile { links: vec![rule], ..Default::default() }.save(&fault_path).unwrap();
        let mut cluster = TestCluster::start_nodes(2, uses_tls, |config| match config.node_id {
            Some(0) => config.client_address = address.clone(),
            _ => config.fault_file = Some(fault_path.clone()),
        })
        .await;
        cluster.initialize_metadata().await;
        let mut client = LogClient::new(cluster.nodes[1].create_channel(&cluster.create_network(Role::Client)));
        let reply = client.append(create_append("value")).await.unwrap().into_inner();
        assert_eq!((reply.copies, reply.header.unwrap().leader_node_id), (2, 0));
    }
}

#[tokio::test]
async fn refusal_states_its_code_and_outcome() {
    let cluster = TestCluster::start(2, false).await;
    let cases = [
        (AppendRequest { no_forward: true, ..create_append("") }, ErrorCode::NotLeader, "group 0"),
        (AppendRequest { group: Some(99), ..create_append("") }, ErrorCode::UnknownGroup, "99"),
        (create_append(vec![0; (1 << 20) + 1]), ErrorCode::InvalidArgument, "1048577"),
        (create_append(vec![0; 5 << 20]), ErrorCode::InvalidArgument, "the limit is 4194304"),
    ];
    let mut client = cluster.nodes[1].create_client();
    for (request, expected_code, expected_text) in cases {
        let status = client.append(request).await.unwrap_err();
        assert!(status.message().starts_with("not applied: ") && status.message().contains(expected_text), "{status}");
        assert_eq!(Error::from(status).code(), expected_code);
    }
    assert_eq!(client.append(create_append("")).await.unwrap().into_inner().first_offset, 0);
}

#[tokio::test]
async fn batch_forwards_calls_and_answers_each_under_its_id() {
    let cluster = TestCluster::start(2, false).await;
    let create_call = |id, request: Option<AppendRequest>| Call { id, timeout_ms: 0, request: request.map(Into::into) };
    let calls =
        vec![create_call(7, Some(create_append("a"))), create_call(7, Some(create_append("b"))), create_call(8, None)];
    let stream = cluster.nodes[1].create_client().batch(futures::stream::iter([BatchRequest { calls }])).await.unwrap();
    let replies = stream.into_inner().map_ok(|batch| batch.replies).try_concat().await.unwrap();
    let mut outcomes: Vec<_> = replies
        .into_iter()
        .map(|reply| match reply.result.unwrap() {
            call_reply::Result::Append(append) => (reply.id, Ok(append.first_offset)),
            call_reply::Result::Error(error) => (reply.id, Err(error.code())),
            result => panic!("unexpected result {result:?}"),
        })
        .collect();
    outcomes.sort();
    assert_eq!(outcomes, [(7, Ok(0)), (7, Ok(1)), (8, Err(ErrorCode::InvalidArgument))]);
}

#[tokio::test]
async fn subscription_continues_across_a_change_of_leader() {
    let mut cluster = TestCluster::start(2, false).await;
    let mut client = cluster.nodes[1].create_client();
    let mut subscription = client.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    assert_eq!(subscription.message().await.unwrap().unwrap().records, []);
    for index in 0..20 {
        if index == 10 {
            cluster.nodes.remove(0).stop_gracefully().await;
        }
        client.append(create_append(index.to_string())).await.unwrap();
    }
    let records = subscription.flat_map(|reply| futures::stream::iter(reply.unwrap().records));
    let actual: Vec<_> = records.take(20).map(|record| (record.offset, record.value)).collect().await;
    assert_eq!(actual, (0..20).map(|index| (index, index.to_string().into())).collect::<Vec<_>>());
}

#[tokio::test]
async fn forwarded_read_waits_for_its_whole_wait_ms() {
    let cluster = TestCluster::start(2, false).await;
    let mut request = tonic::Request::new(ReadRequest { wait_ms: 50_000, ..Default::default() });
    request.set_timeout(Duration::from_secs(60));
    let append_later = async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        cluster.nodes[0].create_client().append(create_append("late")).await.unwrap();
    };
    let mut client = cluster.nodes[1].create_client();
    let (reply, ()) = tokio::join!(client.read(request), append_later);
    assert_eq!(reply.unwrap().get_ref().records[0].value, "late");
}

#[tokio::test]
async fn winning_rack_sends_its_notices_only_on_request_and_forwards_to_the_new_leaders() {
    let directory = tempfile::TempDir::new().unwrap();
    let fault_paths = ["faults-0", "faults-1"].map(|name| directory.path().join(name));
    let end_cut = || fault_paths.iter().for_each(|path| FaultFile::default().save(path).unwrap());
    end_cut();
    let edit_config = |config: &mut twinlog_node::NodeConfig| {
        config.fault_file = config.node_id.map(|node_id| fault_paths[node_id as usize % 2].clone());
        (config.shard.fence_timeout, config.shard.campaign_timeout) = (Duration::from_secs(1), Duration::from_secs(2));
    };
    let cluster = TestCluster::start_with_configs(4, edit_config).await;
    let open_stream = async |node_id: usize, reports_progress| {
        let mut request = tonic::Request::new(futures::stream::pending::<BatchRequest>());
        if reports_progress {
            request.metadata_mut().insert(twinlog_net::PROGRESS_HEADER, 1.into());
        }
        let replies = cluster.nodes[node_id].create_client().batch(request).await.unwrap().into_inner();
        replies.map(move |reply| (node_id, reply.unwrap().is_taking_over))
    };
    let mut streams = futures::stream::select(open_stream(0, true).await, open_stream(1, true).await);
    let mut plain_streams = futures::stream::select(open_stream(0, false).await, open_stream(1, false).await);

    for (rack, path) in (0..).zip(&fault_paths) {
        let other_nodes = cluster.metadata.nodes.iter().filter(|node| node.node_id % 2 != rack);
        let remotes = other_nodes.flat_map(|node| [node.client_address.clone(), node.peer_address.clone()]).collect();
        let cut = DirectionFaults { cut: true, ..Default::default() };
        let links = vec![LinkRule { remotes, outbound: cut, inbound: cut }];
        FaultFile { links, ..Default::default() }.save(path).unwrap();
    }
    // The nodes run in this process, and read their fault files at this signal.
    let reload_faults =
        || rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1).unwrap();
    reload_faults();
    let timeout = Duration::from_secs(60);
    // On a busy machine, either rack can win.
    let (winner, is_taking_over) = tokio::time::timeout(timeout, streams.next()).await.unwrap().unwrap();
    assert_eq!(is_taking_over, Some(true));
    let first_notice = tokio::time::timeout(timeout, open_stream(winner, true).await.next()).await.unwrap();
    assert_eq!(first_notice, Some((winner, Some(true))));
    for (group, _) in cluster.metadata.list_placements() {
        let append = AppendRequest { group: Some(group), ..create_append("") }.with_idempotency_key("payment");
        let reply = cluster.nodes[winner].create_client().append(append).await.unwrap().into_inner();
        assert_eq!(reply.header.unwrap().leader_node_id as usize % 2, winner);
    }

    end_cut();
    reload_faults();
    assert_eq!(tokio::time::timeout(timeout, streams.next()).await.unwrap(), Some((winner, Some(false))));
    assert!(futures::FutureExt::now_or_never(plain_streams.next()).is_none());
}
