//! Consumers of many groups: in the Rust client, behind gRPC, and in `twinlog tail`.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;

use crate::shell::Shell;
use crate::*;

const GROUP_COUNT: u32 = 8;

/// The records that a consumer has delivered, by group.
#[derive(Default)]
struct Delivery(BTreeMap<u32, Vec<Record>>);

impl Delivery {
    fn add_pages(&mut self, pages: Vec<ConsumedPage>) {
        for page in pages {
            self.0.entry(page.get_next_position().group).or_default().extend(page.records);
        }
    }

    fn count_records(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Receives until every group has started, and `record_count` records have arrived in all.
    async fn receive_until(&mut self, consumer: &mut Consumer, record_count: usize) {
        while self.0.len() < GROUP_COUNT as usize || self.count_records() < record_count {
            self.add_pages(timeout(CONDITION_TIMEOUT, consumer.receive_records()).await.unwrap().unwrap());
        }
    }

    async fn assert_equals_log(&self, client: &Client) {
        for group in 0..GROUP_COUNT {
            assert!(self.0[&group] == read_log(client, group).await, "group {group} differs from its log");
        }
    }
}

/// Appends two records to each group, and returns the lowest number of copies.
async fn append_to_each_group(client: &Client, value_bytes: usize) -> u32 {
    let appends = (0..GROUP_COUNT).map(async |group| {
        let request = AppendRequest::new(vec![NewRecord::put("", vec![b'v'; value_bytes]); 2]);
        client.append(AppendRequest { group: Some(group), ..request }).await.unwrap().copies
    });
    futures::future::join_all(appends).await.into_iter().min().unwrap()
}

const ROUND_RECORDS: usize = 2 * GROUP_COUNT as usize;

async fn count_calls(cluster: &TestCluster) -> u64 {
    let (_, reports) = cluster.create_admin_client().inspect_cluster(&cluster.get_layout().endpoints).await.unwrap();
    reports.values().map(|report| report.as_ref().unwrap().counters["calls"]).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_are_pushed_without_reads_and_each_fault_leaves_no_gap_or_repeat() {
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let mut consumer = client.consume(ConsumeRequest::default()).unwrap();
    let mut delivery = Delivery::default();
    let mut run_round = async |value_bytes| {
        append_to_each_group(&client, value_bytes).await;
        delivery.receive_until(&mut consumer, delivery.count_records() + ROUND_RECORDS).await;
    };
    let wait_for_pushed_round = async {
        loop {
            let call_count = count_calls(&cluster).await;
            run_round(10).await;
            if count_calls(&cluster).await == call_count + u64::from(GROUP_COUNT) {
                break;
            }
        }
    };
    timeout(CONDITION_TIMEOUT, wait_for_pushed_round).await.expect("a round takes no call besides its appends");
    run_round(limits::MAX_VALUE_BYTES).await;

    let faults = [
        "cut --from rack-a --to rack-b",
        "pause --target node:0",
        "kill --target node:1",
        "cut --from clients --to node:0",
    ];
    for fault in faults {
        cluster.inject(fault).await;
        run_round(10).await;
        run_round(10).await;
        cluster.heal_faults().await.unwrap();
        run_round(10).await;
        cluster.wait_for_status("paired groups", |status| status.groups.paired == GROUP_COUNT as usize).await;
    }
    delivery.assert_equals_log(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn record_with_one_copy_is_held_back_on_request() {
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let mut consumer = client.consume(ConsumeRequest { two_copies: true, ..Default::default() }).unwrap();
    let mut delivery = Delivery::default();
    delivery.receive_until(&mut consumer, 0).await;

    cluster.inject("kill --target node:1").await;
    assert_eq!(append_to_each_group(&client, 10).await, 1);
    Delivery::default().receive_until(&mut client.consume(ConsumeRequest::default()).unwrap(), ROUND_RECORDS).await;
    timeout(Duration::from_millis(500), consumer.receive_records()).await.unwrap_err();
    cluster.heal_faults().await.unwrap();
    delivery.receive_until(&mut consumer, ROUND_RECORDS).await;
    delivery.assert_equals_log(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn consumer_that_is_behind_reads_from_the_disk_and_ends_at_a_trim() {
    let setup = ClusterSetup { node_settings: vec!["storage.checkpoint_mb=1".into()], ..ClusterSetup::default() };
    let cluster = TestCluster::start_with_options(&create_options(2, GROUP_COUNT, setup)).await;
    let client = cluster.connect_client().await;
    let mut consumer = client.consume(ConsumeRequest::default()).unwrap();
    let mut delivery = Delivery::default();
    delivery.receive_until(&mut consumer, 0).await;
    for _ in 0..20 {
        append_to_each_group(&client, 100_000).await;
    }
    let call_count = count_calls(&cluster).await;
    delivery.receive_until(&mut consumer, 20 * ROUND_RECORDS).await;
    assert!(count_calls(&cluster).await > call_count, "the consumer has made no read");
    delivery.assert_equals_log(&client).await;

    client.trim(TrimRequest { group: 3, before_offset: 10, ..Default::default() }).await.unwrap();
    for (offset, generation, code) in [(9, 1, ErrorCode::OffsetOutOfRange), (10, 2, ErrorCode::GenerationMismatch)] {
        let positions = vec![GroupPosition { group: 3, offset, generation }];
        let mut consumer = client.consume(ConsumeRequest { positions, ..Default::default() }).unwrap();
        assert!(assert_refused(consumer.receive_records().await, code).message.starts_with("group 3"));
    }
    let request = ConsumeRequest { groups: vec![GROUP_COUNT], ..Default::default() };
    assert_refused(client.consume(request).map(drop), ErrorCode::UnknownGroup);
}

#[tokio::test(flavor = "multi_thread")]
async fn grpc_stream_names_the_groups_behind_a_rack_cut_and_follows_moved_ones() {
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    let client = cluster.connect_client().await;
    let mut stream = connect_stub(&cluster, 0).consume(ConsumeRequest::default()).await.unwrap().into_inner();
    let mut delivery = Delivery::default();
    let mut receive_until = async |record_count: usize, stalled_count: usize| {
        let receive_replies = async {
            loop {
                let reply = stream.message().await.unwrap().unwrap();
                delivery.add_pages(reply.pages);
                if delivery.count_records() == record_count && reply.stalled_groups.len() == stalled_count {
                    return reply.stalled_groups;
                }
            }
        };
        timeout(CONDITION_TIMEOUT, receive_replies).await.unwrap()
    };
    append_to_each_group(&client, 10).await;
    receive_until(ROUND_RECORDS, 0).await;

    cluster.inject("cut --from rack-a --to witness").await;
    cluster.inject("cut --from rack-a --to rack-b").await;
    append_to_each_group(&client, 10).await;
    let metadata = client.get_metadata();
    for stalled in receive_until(ROUND_RECORDS, GROUP_COUNT as usize).await {
        let node = metadata.nodes.iter().find(|node| node.client_address == stalled.leader_address).unwrap();
        assert_ne!(node.rack, metadata.nodes[0].rack);
    }
    cluster.heal_faults().await.unwrap();
    receive_until(2 * ROUND_RECORDS, 0).await;

    let output = cluster.run_command(&["cluster", "drain-node", "3"]);
    assert!(output.status.success(), "{output:?}");
    append_to_each_group(&client, 10).await;
    receive_until(3 * ROUND_RECORDS, 0).await;
    delivery.assert_equals_log(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tail_of_all_groups_continues_at_its_cursor() {
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    append_to_each_group(&cluster.connect_client().await, 1).await;
    let shell = Shell::new(cluster);
    let mut positions = Vec::new();
    for count in [5, ROUND_RECORDS - 5] {
        let text = shell.get_text(&format!("tail --all-groups --cursor billing --count {count}"));
        positions.extend(text.lines().map(|line| line.split_whitespace().take(2).collect::<Vec<_>>().join("/")));
    }
    positions.sort();
    let expected_positions = (0..GROUP_COUNT).flat_map(|group| [format!("{group}/0"), format!("{group}/1")]);
    assert_eq!(positions, expected_positions.collect::<Vec<_>>());
    shell.assert_fails("tail --group 1,2 --from 0", "--from needs exactly one --group");
    shell.assert_fails("tail --group 1 --generation 2", "generation");
    assert_eq!(shell.get_text("tail --group 1 --from-time 2020-01-01T00:00:00Z --count 2").lines().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn grpc_stream_follows_4000_groups_with_the_default_limits() {
    let cluster = TestCluster::start(4, 4000).await;
    let mut stream = connect_stub(&cluster, 0).consume(ConsumeRequest::default()).await.unwrap().into_inner();
    let receive_first_pages = async {
        let mut page_count = 0;
        while page_count < 4000 {
            page_count += stream.message().await.unwrap().unwrap().pages.len();
        }
        page_count
    };
    assert_eq!(timeout(CONDITION_TIMEOUT, receive_first_pages).await.unwrap(), 4000);
}
