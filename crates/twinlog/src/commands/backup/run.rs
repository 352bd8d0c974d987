//! `twinlog backup run`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use bytesize::ByteSize;
use serde_json::json;
use tokio::time::{Instant, sleep};
use twinlog_backup::{
    Backup, BackupStore, Copier, CopierOptions, CopierStatus, CreationOptions, Part, StoreOptions, format_logical_time,
};
use twinlog_net::{LogOptions, Network, TlsOptions, initialize_logging, listen_for_server_signals};

use super::monitor::Monitor;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::commands::witness::listen_for_monitoring;
use crate::output::{print_json, print_line};
use crate::store_arguments::StoreArguments;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const FILE_CHECK_INTERVAL: Duration = Duration::from_hours(1);
const FILE_CHECK_RETRY_DELAY: Duration = Duration::from_secs(2);
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// Copy all groups continuously. From the first run on, retention keeps the records that the backup lacks
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://BUCKET/PREFIX, file:///DIRECTORY or the path of a directory. AWS_ variables configure S3
    #[arg(long, value_name = "URL")]
    to: String,
    /// Exit once the backup can restore everything that is committed now
    #[arg(long)]
    once: bool,
    /// Copy only this share of the groups. Run each number from 1 to COUNT at the same time, on any machines
    #[arg(long, value_name = "NUMBER/COUNT", default_value_t = Part::WHOLE)]
    part: Part,
    /// With --once, how long to wait for an unavailable group, a second copy, a failing store or another part
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// The time between two files of the same groups. The lag is up to twice this
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_interval)]
    interval: Duration,
    /// The time between two copies of the live keys, at which a restore can start
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_interval)]
    base_interval: Duration,
    /// Serve /metrics on this address, without TLS
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "once")]
    metrics_address: Option<String>,
    /// Allow a --metrics-address beyond loopback
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    log: LogOptions,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    ensure!((MIN_INTERVAL..Duration::from_secs(u32::MAX.into())).contains(&interval), "expected 100ms to 100y");
    Ok(interval)
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { to, once, part, timeout, interval, base_interval, metrics_address, insecure, .. } = arguments;
    initialize_logging(&arguments.log)?;
    // An operator's certificate is not valid for a server.
    let network = Network::new(&TlsOptions::default())?.with_insecure(insecure);
    let listener = listen_for_monitoring(&network, metrics_address).await?;
    let client = arguments.cluster.connect_client(CONNECT_TIMEOUT).await?;
    let store = BackupStore::open(&to, StoreOptions { creates_directory: true, ..arguments.store.get_options() })?;
    let metadata = client.get_metadata();
    let (group_count, part_count) = (metadata.groups.len() as u32, part.get_count());
    ensure!(part_count <= group_count, "--part has {part_count} parts, but the cluster has only {group_count} groups");
    let backup =
        Backup::open_or_create(store, &metadata, CreationOptions::new_for_parts(group_count, part_count)).await?;
    backup.check_part_count(part)?;
    let cursor = backup.get_cursor_name();
    let copier = Copier::new(
        Arc::new(client),
        backup.clone(),
        CopierOptions { interval, base_interval, part, ..Default::default() },
    );
    if once {
        check_files(&backup, part, timeout).await?;
        return print_result(&copier.run_once(timeout).await?, &cursor, arguments.output);
    }
    let termination = listen_for_server_signals()?;
    tracing::info!(url = to, cursor, "the backup is running");
    let monitor = Monitor::new(copier.clone());
    tokio::select! {
        _ = termination => Ok(()),
        error = copier.run_continuously() => Err(error),
        Err(error) = check_files_periodically(&backup, part) => Err(error),
        Err(error) = monitor.serve_metrics(listener) => Err(error),
        Err(error) = monitor.print_status_lines(), if arguments.output.json => Err(error),
    }
}

/// Fails if the latest snapshot lacks a file, or if the store fails for `timeout`.
async fn check_files(backup: &Backup, part: Part, timeout: Duration) -> anyhow::Result<()> {
    let start_time = Instant::now();
    loop {
        match backup.find_missing_file(part).await {
            Ok(None) => return Ok(()),
            Ok(Some(url)) => bail!(
                "{url} is missing, and the latest snapshot needs it: repair it from a copy, or start a backup at a new \
                 URL and delete the cursor {}",
                backup.get_cursor_name()
            ),
            Err(error) if start_time.elapsed() >= timeout => return Err(error),
            Err(error) => tracing::warn!(problem = format!("{error:#}"), "cannot check the files of the backup yet"),
        }
        sleep(FILE_CHECK_RETRY_DELAY).await;
    }
}

async fn check_files_periodically(backup: &Backup, part: Part) -> anyhow::Result<()> {
    loop {
        check_files(backup, part, Duration::MAX).await?;
        sleep(FILE_CHECK_INTERVAL).await;
    }
}

fn print_result(status: &CopierStatus, cursor: &str, output: OutputArguments) -> anyhow::Result<()> {
    let CopierStatus { file_count, byte_count, restorable_time, .. } = *status;
    if output.json {
        return print_json(
            &json!({ "file_count": file_count, "byte_count": byte_count, "restorable_time": restorable_time, "cursor": cursor }),
        );
    }
    print_line(format_args!(
        "stored {file_count} files with {}: the backup can restore the snapshot at {}\n\
         retention keeps all later records until the next run, or until `twinlog cursor delete {cursor} --holding`",
        ByteSize(byte_count),
        format_logical_time(restorable_time.unwrap_or(0)),
    ))
}
