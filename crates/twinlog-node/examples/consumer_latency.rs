//! Follows every group of a cluster on this machine, and checks that no offset is missing or repeated. Prints the time
//! from a record's timestamp to its delivery. That includes the commit, and up to 1 ms of the timestamp's rounding.
//!
//! ```sh
//! cargo run --release -p twinlog-node --example consumer_latency -- --endpoint HOST:PORT
//! ```

use std::{
    collections::HashMap,
    error::Error,
    time::{Duration, UNIX_EPOCH},
};

use clap::Parser;
use tokio::time::{Instant, timeout_at};
use twinlog_client::{Client, ClientConfig, ConsumeRequest, ConsumedPage};
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::log_client::LogClient;

#[derive(Parser)]
struct Arguments {
    /// The client address of any node
    #[arg(long)]
    endpoint: String,
    /// How long to measure, from the first record on
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
    /// Call `Consume` at the endpoint instead of using the Rust client
    #[arg(long)]
    grpc: bool,
    /// Start at the oldest record instead of the end
    #[arg(long)]
    from_start: bool,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let request = ConsumeRequest { last_records: (!arguments.from_start).then_some(0), ..Default::default() };
    if arguments.grpc {
        let channel = Network::default().create_channel(&arguments.endpoint, ServerIdentity::Node)?;
        let mut stream = LogClient::new(channel).consume(request).await?.into_inner();
        return measure_pages(&arguments, async || Ok(stream.message().await?.ok_or("the stream has ended")?.pages))
            .await;
    }
    let mut consumer = Client::connect(&[&arguments.endpoint], ClientConfig::default()).await?.consume(request)?;
    measure_pages(&arguments, async || Ok(consumer.receive_records().await?)).await
}

async fn measure_pages(
    arguments: &Arguments,
    mut receive_pages: impl AsyncFnMut() -> Result<Vec<ConsumedPage>, Box<dyn Error>>,
) -> Result<(), Box<dyn Error>> {
    let mut next_offsets = HashMap::new();
    let mut latencies_by_second = vec![Vec::new(); arguments.duration_s as usize + 1];
    let mut start_time = None;
    loop {
        let end_time = start_time.unwrap_or_else(Instant::now) + Duration::from_secs(arguments.duration_s);
        let Ok(pages) = timeout_at(end_time, receive_pages()).await else { break };
        let (now, unix_us) = (Instant::now(), UNIX_EPOCH.elapsed()?.as_micros() as u64);
        if now >= end_time {
            break;
        }
        for page in pages? {
            let group = page.get_next_position().group;
            let next_offset = next_offsets.entry(group).or_insert(page.next_offset);
            for record in page.records {
                if record.offset != *next_offset {
                    return Err(format!("group {group}: offset {}, expected {next_offset}", record.offset).into());
                }
                *next_offset += 1;
                let second = (now - *start_time.get_or_insert(now)).as_secs() as usize;
                latencies_by_second[second].push(unix_us.saturating_sub(record.timestamp * 1000));
            }
        }
    }
    let mut latencies = latencies_by_second.concat();
    let [p50, p99, maximum] = [0.5, 0.99, 1.0].map(|quantile| compute_quantile_ms(&mut latencies, quantile));
    println!(
        "{} records of {} groups: p50 {p50:.1} ms, p99 {p99:.1} ms, max {maximum:.0} ms",
        latencies.len(),
        next_offsets.len()
    );
    for latencies in latencies_by_second.iter_mut().filter(|latencies| !latencies.is_empty()) {
        print!("{}k:{:.0} ", latencies.len() / 1000, compute_quantile_ms(latencies, 0.99));
    }
    println!("(records and p99 of each second)");
    Ok(())
}

fn compute_quantile_ms(latencies_us: &mut [u64], quantile: f64) -> f64 {
    latencies_us.sort_unstable();
    let index = (latencies_us.len().saturating_sub(1) as f64 * quantile) as usize;
    latencies_us.get(index).map_or(f64::NAN, |latency_us| *latency_us as f64 / 1000.0)
}
