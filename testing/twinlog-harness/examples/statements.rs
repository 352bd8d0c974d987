//! Times `History` and reads from a time on a local cluster, with and without the page cache.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_client::{AppendRequest, Client, ClientConfig, HistoryRequest, NewRecord, ReadRequest};
use twinlog_harness::bench::cold_cache::evict_directory;
use twinlog_harness::local::{ClusterOptions, LocalCluster, Ownership, create_temporary_directory};
use twinlog_harness::workload::ClusterShape;
use twinlog_net::ServerIdentity;
use twinlog_proto::v1::log_client::LogClient;

const ROW_COUNT: u32 = 100;
const SAMPLE_COUNT: u32 = 21;

/// Time the last 100 changes of an account, which are spread evenly over its group, and a read from a time
#[derive(Parser)]
struct Arguments {
    /// A release build of twinlog
    program: PathBuf,
    #[arg(long, default_value_t = 1)]
    groups: u32,
    /// The payments of all groups
    #[arg(long, default_value_t = 3_000_000)]
    payments: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { program, groups, payments } = Arguments::parse();
    let directory = create_temporary_directory()?;
    let shape = ClusterShape { nodes: 2, groups, witness_delay_ms: 0.0 };
    let options = ClusterOptions { program: program.canonicalize()?, shape, setup: Default::default(), sites: None };
    let cluster = LocalCluster::start_cluster(directory.path(), &options, Ownership::Owned).await?;
    let endpoints = &cluster.get_layout().endpoints;
    let client =
        Client::connect(endpoints, ClientConfig { timeout: Duration::from_secs(60), ..Default::default() }).await?;
    append_payments(&client, groups, payments).await?;

    let history = client.history(create_history_request(0)).await?;
    ensure!(history.records.len() == ROW_COUNT as usize, "the history has {} rows", history.records.len());
    let get_time = |sample: u32| history.records[4 * sample as usize].timestamp;
    let create_read =
        |sample| ReadRequest { from_time: get_time(sample), max_records: ROW_COUNT, ..Default::default() };
    let stub = LogClient::new(cluster.get_network().create_channel(&endpoints[0], ServerIdentity::Node)?);
    let run_command = |arguments: String| {
        let mut command = Command::new(&options.program);
        command.args(arguments.split(' ')).args(["--group", "0", "--count", "100", "--endpoints", &endpoints[0]]);
        ensure!(command.stdout(Stdio::null()).status()?.success(), "the command {arguments} has failed");
        Ok(())
    };
    let format_time = |sample| humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(get_time(sample)));
    time_call(&cluster, "history, Rust", async |sample| Ok(client.history(create_history_request(sample)).await?))
        .await?;
    time_call(&cluster, "history, gRPC", async |sample| {
        Ok(stub.clone().history(create_history_request(sample)).await?)
    })
    .await?;
    time_call(&cluster, "history, CLI", async |sample| run_command(format!("history account-{sample}"))).await?;
    time_call(&cluster, "from_time, Rust", async |sample| Ok(client.read(create_read(sample)).await?)).await?;
    time_call(&cluster, "from_time, gRPC", async |sample| Ok(stub.clone().read(create_read(sample)).await?)).await?;
    time_call(&cluster, "from_time, CLI", async |sample| {
        run_command(format!("read --from-time {}", format_time(sample)))
    })
    .await
}

fn create_history_request(account: u32) -> HistoryRequest {
    HistoryRequest { group: Some(0), max_records: ROW_COUNT, ..HistoryRequest::new(format!("account-{account}")) }
}

async fn append_payments(client: &Client, group_count: u32, payment_count: u32) -> Result<()> {
    let account_count = payment_count / group_count / ROW_COUNT;
    ensure!(account_count >= SAMPLE_COUNT, "--payments must be at least {} per group", SAMPLE_COUNT * ROW_COUNT);
    let appends = stream::iter(0..payment_count).map(|index| {
        let details = vec![b'x'; if rand::random_ratio(1, 20) { 1200 } else { 200 }];
        let records = [
            NewRecord::add_to_balance(format!("account-{}", index / group_count % account_count), 1, None),
            NewRecord::put(format!("payment-{index}"), details).with_expiry(),
        ];
        client.append(AppendRequest { group: Some(index % group_count), ..AppendRequest::new(records) })
    });
    Ok(appends.buffer_unordered(2000).try_for_each(async |_| Ok(())).await?)
}

/// Prints the median and the maximum duration of `call`, after an eviction of the data files and when it is repeated.
async fn time_call<T>(cluster: &LocalCluster, name: &str, call: impl AsyncFn(u32) -> Result<T>) -> Result<()> {
    let mut durations = [Vec::new(), Vec::new()];
    for sample in 0..SAMPLE_COUNT {
        cluster.get_layout().processes[..2].iter().try_for_each(|node| evict_directory(&node.data_dir))?;
        for durations in &mut durations {
            let start_time = Instant::now();
            call(sample).await?;
            durations.push(start_time.elapsed());
        }
    }
    let [uncached, cached] = durations.map(|mut durations| {
        durations.sort_unstable();
        format!("{:.1?} (max {:.1?})", durations[durations.len() / 2], durations[durations.len() - 1])
    });
    println!("{name}: not cached {uncached}, cached {cached}");
    Ok(())
}
