//! Times unary appends to group 0 through its leader, its follower and a node without a replica, optionally beside
//! subscribers that catch up.
//!
//! ```sh
//! twinlog local up --dir cluster --nodes 4 --detach
//! cargo run --release -p twinlog-node --example unary_latency -- --endpoint HOST:PORT
//! ```

use std::{
    collections::BTreeSet,
    error::Error,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use clap::Parser;
use tonic::transport::Channel;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{AppendRequest, GetMetadataRequest, NewRecord, SubscribeRequest, log_client::LogClient};

const SUBSCRIBED_RECORD_COUNT: u64 = 100_000;
const SUBSCRIBERS_PER_CONNECTION: u32 = 50;
static RECEIVED_RECORD_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Arguments {
    /// The client address of any node
    #[arg(long)]
    endpoint: String,
    /// Appends per second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The appends that each node receives
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Meanwhile this many subscribers read the first 100,000 records of another group of the leader, again and again
    #[arg(long, default_value_t = 0)]
    subscribers: u32,
}

fn create_client(address: &str) -> Result<LogClient<Channel>, Box<dyn Error>> {
    Ok(LogClient::new(Network::default().create_channel(address, ServerIdentity::Node)?))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _guard = runtime.enter();
    let metadata = runtime.block_on(create_client(&arguments.endpoint)?.get_metadata(GetMetadataRequest {}))?;
    let metadata = metadata.into_inner();
    let placement = metadata.groups.first().ok_or("the cluster has no group")?;
    let other_node = metadata.nodes.iter().find(|node| placement.list_node_ids().all(|id| id != node.node_id));
    let subscribed_group = metadata.groups.iter().rposition(|other| other == placement).unwrap_or(0) as u32;
    for _ in (0..SUBSCRIBED_RECORD_COUNT / 100).filter(|_| arguments.subscribers > 0) {
        let records = (0..100).map(|index| NewRecord::put(format!("payment/{index}"), vec![7; 200]));
        let append = AppendRequest { group: Some(subscribed_group), ..AppendRequest::new(records) };
        runtime.block_on(create_client(&arguments.endpoint)?.append(append))?;
    }
    for (name, node) in [
        ("leader", metadata.find_node(placement.primary_node_id)),
        ("follower", metadata.find_node(placement.secondary_node_id)),
        ("other node", other_node),
    ] {
        let Some(node) = node else { continue };
        let _subscribers = start_subscribers(&node.client_address, subscribed_group, arguments.subscribers)?;
        let latencies = measure_latencies(&runtime, create_client(&node.client_address)?, &arguments)?;
        let get_percentile = |percent: usize| latencies[latencies.len() * percent / 100];
        let record_count = RECEIVED_RECORD_COUNT.swap(0, Relaxed);
        println!(
            "{name}: p50 {:.2?}, p99 {:.2?}, {record_count} records to subscribers",
            get_percentile(50),
            get_percentile(99)
        );
    }
    Ok(())
}

/// Returns the runtime of the subscribers, which end with it.
fn start_subscribers(
    address: &str,
    group: u32,
    subscriber_count: u32,
) -> Result<tokio::runtime::Runtime, Box<dyn Error>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let _guard = runtime.enter();
    for first_index in (0..subscriber_count).step_by(SUBSCRIBERS_PER_CONNECTION as usize) {
        let client = create_client(address)?;
        for _ in 0..SUBSCRIBERS_PER_CONNECTION.min(subscriber_count - first_index) {
            runtime.spawn(subscribe_repeatedly(client.clone(), group));
        }
    }
    Ok(runtime)
}

async fn subscribe_repeatedly(mut client: LogClient<Channel>, group: u32) {
    loop {
        let Ok(mut replies) = client.subscribe(SubscribeRequest { group, ..Default::default() }).await else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let mut next_offset = 0;
        while next_offset < SUBSCRIBED_RECORD_COUNT
            && let Ok(Some(reply)) = replies.get_mut().message().await
        {
            assert!(reply.records.iter().zip(next_offset..).all(|(record, offset)| record.offset == offset));
            next_offset += reply.records.len() as u64;
            RECEIVED_RECORD_COUNT.fetch_add(reply.records.len() as u64, Relaxed);
        }
    }
}

/// Sends appends open-loop, and returns their sorted latencies from the scheduled times. Any failure is an error.
fn measure_latencies(
    runtime: &tokio::runtime::Runtime,
    mut client: LogClient<Channel>,
    arguments: &Arguments,
) -> Result<Vec<Duration>, Box<dyn Error>> {
    let request = AppendRequest { group: Some(0), ..AppendRequest::new([NewRecord::put("", vec![7; 256])]) };
    runtime.block_on(client.append(request.clone()))?;
    let start_time = Instant::now();
    let start_append = |index| {
        let scheduled_time = start_time + Duration::from_secs(1) * index / arguments.rate;
        std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
        let (mut client, request) = (client.clone(), request.clone());
        runtime.spawn(async move {
            client.append(request).await.map(|reply| (reply.get_ref().first_offset, scheduled_time.elapsed()))
        })
    };
    let tasks: Vec<_> = (0..arguments.count).map(start_append).collect();
    let (mut offsets, mut latencies) = (BTreeSet::new(), Vec::new());
    for task in tasks {
        let (offset, latency) = runtime.block_on(task)??;
        if !offsets.insert(offset) {
            return Err(format!("offset {offset} was acknowledged twice").into());
        }
        latencies.push(latency);
    }
    latencies.sort();
    Ok(latencies)
}
