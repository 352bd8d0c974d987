//! Times unary appends to group 0 through its leader, its follower and a node without a replica.
//!
//! ```sh
//! twinlog local up --dir cluster --nodes 4 --detach
//! cargo run --release -p twinlog-node --example unary_latency -- --endpoint HOST:PORT
//! ```

use std::{
    collections::BTreeSet,
    error::Error,
    time::{Duration, Instant},
};

use clap::Parser;
use tonic::transport::Channel;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{AppendRequest, GetMetadataRequest, NewRecord, log_client::LogClient};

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
    for (name, node) in [
        ("leader", metadata.find_node(placement.primary_node_id)),
        ("follower", metadata.find_node(placement.secondary_node_id)),
        ("other node", other_node),
    ] {
        let Some(node) = node else { continue };
        let latencies = measure_latencies(&runtime, create_client(&node.client_address)?, &arguments)?;
        let get_percentile = |percent: usize| latencies[latencies.len() * percent / 100];
        println!("{name}: p50 {:.2?}, p99 {:.2?}", get_percentile(50), get_percentile(99));
    }
    Ok(())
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
