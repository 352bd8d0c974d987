//! `Consume`, the client's consumer, and `twinlog tail` for many groups.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::api::shell::Shell;
use crate::api::*;

/// One consumer of either kind, and the records that it has delivered, by group.
struct TestConsumer {
    replies: BoxStream<'static, Result<ConsumeReply, Error>>,
    logs: Vec<Vec<Record>>,
}

impl TestConsumer {
    fn start_in_client(client: &Client, request: ConsumeRequest) -> Self {
        let replies = stream::unfold(client.consume(request).unwrap(), async |mut consumer| {
            let reply = consumer.receive_pages().await.map(|pages| ConsumeReply { pages, ..Default::default() });
            Some((reply, consumer))
        });
        Self { replies: replies.boxed(), logs: Vec::new() }
    }

    async fn start_on_node(cluster: &TestCluster, node_id: u32, request: ConsumeRequest) -> Self {
        let replies = connect_stub(cluster, node_id).consume(request).await.unwrap().into_inner();
        Self { replies: replies.map_err(Error::from).boxed(), logs: Vec::new() }
    }

    async fn start_both(cluster: &TestCluster, node_id: u32, request: ConsumeRequest) -> [Self; 2] {
        let in_client = Self::start_in_client(&cluster.connect_client().await, request.clone());
        [in_client, Self::start_on_node(cluster, node_id, request).await]
    }

    async fn receive_reply(&mut self) -> Result<ConsumeReply, Error> {
        let reply = self.replies.next().await.expect("the stream ends only with an error")?;
        for page in &reply.pages {
            assert!(page.records.last().is_none_or(|record| record.last_in_append), "a page ends inside an append");
            let group = page.get_next_position().group as usize;
            self.logs.resize(self.logs.len().max(group + 1), Vec::new());
            self.logs[group].extend(page.records.iter().cloned());
        }
        Ok(reply)
    }

    async fn receive_until(&mut self, is_done: impl Fn(&Self, &ConsumeReply) -> bool) -> Result<ConsumeReply, Error> {
        let receive_replies = async {
            loop {
                let reply = self.receive_reply().await?;
                if is_done(self, &reply) {
                    return Ok(reply);
                }
            }
        };
        tokio::time::timeout(CONDITION_TIMEOUT, receive_replies).await.expect("the replies before the timeout")
    }

    /// Receives until all groups together have delivered `record_count` records.
    async fn receive_records(&mut self, record_count: usize) -> Result<(), Error> {
        self.receive_until(|consumer, _| consumer.logs.iter().flatten().count() >= record_count).await.map(drop)
    }
}

async fn append_to_group(client: &Client, group: u32, value_bytes: usize) {
    let records = vec![NewRecord::put("key", vec![b'x'; value_bytes]); 2];
    let request = AppendRequest { group: Some(group), ..AppendRequest::new(records) };
    AppendReply::try_from(client.execute(request, CONDITION_TIMEOUT).await).unwrap();
}

#[tokio::test]
async fn consumers_have_no_gap_or_repeat_across_faults() {
    const GROUP_COUNT: u32 = 8;
    const APPEND_COUNT: usize = 120;
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let [mut in_client, mut on_node] = TestConsumer::start_both(&cluster, 3, ConsumeRequest::default()).await;
    let faults =
        ["kill --target node:0", "pause --target node:2", "stop --target node:1", "cut --from rack-a --to rack-b"];
    for (round, fault) in (1..).zip(faults) {
        let append_records = async {
            for index in 0..APPEND_COUNT as u32 {
                if index == 40 {
                    cluster.inject(fault).await;
                }
                // A large append exceeds the reply of a feed.
                append_to_group(&client, index % GROUP_COUNT, if index % 37 == 0 { 300_000 } else { 10 }).await;
            }
        };
        let record_count = round * APPEND_COUNT * 2;
        tokio::join!(append_records, in_client.receive_records(record_count)).1.unwrap();
        if !fault.starts_with("cut") {
            on_node.receive_records(record_count).await.unwrap();
            assert!(on_node.logs == in_client.logs, "the consumers differ after {fault}");
        }
        cluster.heal_faults().await.unwrap();
        cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    }
    for group in 0..GROUP_COUNT {
        assert!(in_client.logs[group as usize] == read_log(&client, group).await, "group {group} differs from its log");
    }
}

#[tokio::test]
async fn stream_in_a_rack_cut_names_a_node_that_continues_it() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    append_to_group(&client, 0, 10).await;
    let leader_node_id = find_leader(&client).await;
    let mut consumer = TestConsumer::start_on_node(&cluster, 1 - leader_node_id, ConsumeRequest::default()).await;
    let address = match consumer.receive_until(|_, reply| !reply.stalled_groups.is_empty()).await {
        Ok(mut reply) => reply.stalled_groups.remove(0).leader_address,
        Err(error) => error.leader_address,
    };
    assert_eq!(address, cluster.get_layout().endpoints[leader_node_id as usize]);
    let mut consumer = TestConsumer::start_on_node(&cluster, leader_node_id, ConsumeRequest::default()).await;
    consumer.receive_records(2).await.unwrap();
}

#[tokio::test]
async fn stream_at_the_fenced_one_of_two_nodes_ends() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    append_to_group(&client, 0, 10).await;
    let leader_node_id = find_leader(&client).await;
    let mut consumer = TestConsumer::start_on_node(&cluster, 1 - leader_node_id, ConsumeRequest::default()).await;
    let error = assert_refused(consumer.receive_until(|_, _| false).await, ErrorCode::Unavailable);
    assert_eq!(error.leader_address, cluster.get_layout().endpoints[leader_node_id as usize]);
}

#[tokio::test]
async fn two_copies_holds_records_until_the_peer_returns() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    append_to_group(&client, 0, 10).await;
    let request = ConsumeRequest { two_copies: true, ..Default::default() };
    let mut early_consumer = TestConsumer::start_on_node(&cluster, 0, request.clone()).await;
    early_consumer.receive_records(2).await.unwrap();
    cluster.inject("kill --target node:1").await;
    append_to_group(&client, 0, 10).await;
    let mut consumers = [early_consumer, TestConsumer::start_in_client(&client, request)];
    consumers[1].receive_records(2).await.unwrap();
    for consumer in &mut consumers {
        tokio::time::timeout(Duration::from_secs(1), consumer.receive_records(3)).await.unwrap_err();
        assert_eq!(consumer.logs[0].len(), 2);
    }
    cluster.heal_faults().await.unwrap();
    for consumer in &mut consumers {
        consumer.receive_records(4).await.unwrap();
    }
}

#[tokio::test]
async fn stalled_consumer_is_not_buffered_for_and_fails_behind_a_trim() {
    const RECORD_COUNT: usize = 40;
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    let mut consumers = TestConsumer::start_both(&cluster, 0, ConsumeRequest::default()).await;
    for consumer in &mut consumers {
        consumer.receive_until(|_, reply| !reply.pages.is_empty()).await.unwrap();
    }
    for _ in 0..RECORD_COUNT / 2 {
        append_to_group(&client, 0, 1_000_000).await;
    }
    client.trim(TrimRequest { before_offset: RECORD_COUNT as u64, ..Default::default() }).await.unwrap();
    for mut consumer in consumers {
        let error = assert_refused(consumer.receive_records(RECORD_COUNT / 2).await, ErrorCode::OffsetOutOfRange);
        assert!(error.message.starts_with(&format!("group 0: offset {} ", consumer.logs[0].len())), "{error}");
    }
}

#[tokio::test]
async fn streams_are_limited_by_the_budget_and_free_it_when_cancelled() {
    let cluster = TestCluster::start(2, 8).await;
    let (mut stub, mut streams) = (connect_stub(&cluster, 0), Vec::new());
    let rejection = loop {
        assert!(streams.len() < 200, "the node has accepted {} streams", streams.len());
        match stub.consume(ConsumeRequest::default()).await {
            Ok(stream) => streams.push(stream),
            rejection => break rejection,
        }
    };
    assert_refused(rejection, ErrorCode::Overloaded);
    append_to_group(&cluster.connect_client().await, 0, 1_000_000).await;
    drop(streams);
    let is_accepted = async || stub.clone().consume(ConsumeRequest::default()).await.is_ok();
    twinlog_tools::wait::wait_until("a further stream", CONDITION_TIMEOUT, is_accepted).await.unwrap();

    let position = GroupPosition { group: 1, ..Default::default() };
    for (request, code) in [
        (ConsumeRequest { groups: vec![8], ..Default::default() }, ErrorCode::UnknownGroup),
        (ConsumeRequest { positions: vec![position; 2], ..Default::default() }, ErrorCode::InvalidArgument),
        (
            ConsumeRequest { groups: vec![0], positions: vec![position], ..Default::default() },
            ErrorCode::InvalidArgument,
        ),
        (ConsumeRequest { cursor: "a b".into(), ..Default::default() }, ErrorCode::InvalidArgument),
        (
            ConsumeRequest { cursor: "a".into(), last_records: Some(0), ..Default::default() },
            ErrorCode::InvalidArgument,
        ),
    ] {
        assert_refused(stub.consume(request).await, code);
    }
}

#[tokio::test]
async fn tail_continues_at_its_cursor_and_stops_at_a_forced_recovery() {
    let shell = Shell::start().await;
    let client = shell.cluster.connect_client().await;
    append_to_group(&client, 0, 1).await;
    let tail = "tail --all --cursor billing --timeout 2m --count 1";
    assert_eq!([shell.get_text(tail), shell.get_text(tail)], ["0\t0\tkey\tx\n", "0\t1\tkey\tx\n"]);
    append_to_group(&client, 3, 1).await;
    assert_eq!(shell.get_json(tail)["group"], 3);
    assert_eq!(shell.get_text("tail --group 2,3 --last 1 --count 1"), "3\t1\tkey\tx\n");

    let mut consumer = TestConsumer::start_in_client(&client, ConsumeRequest { groups: vec![0], ..Default::default() });
    shell.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    shell.cluster.inject("kill --target node:1").await;
    append_to_group(&client, 0, 1).await;
    consumer.receive_records(4).await.unwrap();
    shell.recover_group_from_node_1().await;
    for _ in 0..2 {
        append_to_group(&client, 0, 2).await;
    }
    assert_refused(consumer.receive_records(5).await, ErrorCode::GenerationMismatch);
    let tail = "tail --group 0 --cursor billing --count 1";
    shell.assert_fails(tail, "`twinlog cursor set billing --to stored` accepts that");
    shell.get_text("cursor set billing --to stored --group 0");
    assert_eq!(shell.get_text(tail), "2\tkey\txx\n");
}

/// The Python iterator calls `clear_error` before each step.
#[tokio::test]
async fn error_behind_the_pages_of_another_group_is_not_cleared_before_it_is_returned() {
    let cluster = TestCluster::start(2, 2).await;
    let client = cluster.connect_client().await;
    // An attempt counts only if both statuses have arrived, in this order, before the first poll.
    let has_kept_error = async || {
        let positions = vec![GroupPosition { group: 1, offset: 1, generation: 1 }];
        let mut consumer = client.consume(ConsumeRequest { positions, ..Default::default() }).unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        let has_page = consumer.receive_pages().await.is_ok();
        consumer.clear_error();
        let result = futures::FutureExt::now_or_never(consumer.receive_pages());
        has_page && result.is_some_and(|result| result.is_err_and(|error| error.code() == ErrorCode::OffsetOutOfRange))
    };
    twinlog_tools::wait::wait_until("the error after a page", CONDITION_TIMEOUT, has_kept_error).await.unwrap();
}
