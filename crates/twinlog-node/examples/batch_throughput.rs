//! Measures the appends per second of one `Batch` stream to group 0, at its leader and through another node.
//!
//! ```sh
//! twinlog local up --dir cluster --nodes 4 --detach
//! cargo run --release -p twinlog-node --example batch_throughput -- --endpoint HOST:PORT
//! ```

use std::{
    error::Error,
    time::{Duration, Instant},
};

use clap::Parser;
use tonic::transport::Channel;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{
    AppendRequest, BatchRequest, Call, GetMetadataRequest, NewRecord, call_reply::Result as CallResult,
    log_client::LogClient,
};

#[derive(Parser)]
struct Arguments {
    /// The client address of any node
    #[arg(long)]
    endpoint: String,
    /// The calls of one message
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(1..=4096))]
    batch_size: u16,
    /// The messages whose calls may be unanswered
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    window: u16,
    /// The duration of each measurement
    #[arg(long, default_value_t = 3)]
    duration_s: u64,
}

fn create_client(address: &str) -> Result<LogClient<Channel>, Box<dyn Error>> {
    Ok(LogClient::new(Network::default().create_channel(address, ServerIdentity::Node)?))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let metadata = create_client(&arguments.endpoint)?.get_metadata(GetMetadataRequest::default()).await?.into_inner();
    let placement = metadata.groups.first().ok_or("the cluster has no group")?;
    let other_node = metadata.nodes.iter().find(|node| placement.list_node_ids().all(|id| id != node.node_id));
    for (name, node) in [("leader", metadata.find_node(placement.primary_node_id)), ("other node", other_node)] {
        let Some(node) = node else { continue };
        let (rate, error_count) = measure_rate(create_client(&node.client_address)?, &arguments).await?;
        println!("{name}: {rate:.0} appends/s, {error_count} errors");
    }
    Ok(())
}

/// Returns the successes per second, and the number of errors.
async fn measure_rate(mut client: LogClient<Channel>, arguments: &Arguments) -> Result<(f64, usize), Box<dyn Error>> {
    let append = AppendRequest { group: Some(0), ..AppendRequest::new([NewRecord::put("", vec![7; 200])]) };
    let batch_size = usize::from(arguments.batch_size);
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    let mut replies = client.batch(receiver).await?.into_inner();
    let (start_time, mut sent_count, mut reply_count, mut success_count) = (Instant::now(), 0, 0, 0);
    while start_time.elapsed() < Duration::from_secs(arguments.duration_s) {
        while sent_count - reply_count <= batch_size * usize::from(arguments.window - 1) {
            let create_call = |id| Call { id: id as u64, timeout_ms: 0, request: Some(append.clone().into()) };
            sender
                .unbounded_send(BatchRequest { calls: (sent_count..).take(batch_size).map(create_call).collect() })?;
            sent_count += batch_size;
        }
        let batch = replies.message().await?.ok_or("the node has ended the stream")?;
        reply_count += batch.replies.len();
        success_count +=
            batch.replies.iter().filter(|reply| matches!(reply.result, Some(CallResult::Append(_)))).count();
    }
    Ok((success_count as f64 / start_time.elapsed().as_secs_f64(), reply_count - success_count))
}
