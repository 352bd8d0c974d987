//! `twinlog archive restore`.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use twinlog_archive::{Archive, RestoreOptions, RestoreTotals, restore_archive};
use twinlog_client::{Client, ClientConfig};

use super::{StoreArguments, create_progress_printer, describe_coverage, print_warnings};
use crate::arguments::{ClusterArguments, OutputArguments, parse_time_ms};
use crate::output::{print_json, print_line};

/// Fill a new, empty cluster or log from an archive. After an interruption, the same command continues
#[derive(clap::Args)]
pub struct Arguments {
    /// The archive: s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    from: String,
    /// Restore only the appends up to this RFC 3339 time, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: Option<u64>,
    /// The archived log, if it has another name than the one to fill
    #[arg(long, value_name = "NAME")]
    from_log: Option<String>,
    /// Restore a damaged or incomplete archive: each group ends before its first missing or damaged file
    #[arg(long)]
    accept_data_loss: bool,
    /// The time limit of each call, with its retries
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (start_time, store) = (Instant::now(), arguments.store.open_store(&arguments.from)?);
    // A node may not restore, so it cannot forward these calls.
    let config = ClientConfig { allow_forwarding: false, ..arguments.cluster.create_client_config(arguments.timeout)? };
    let client = Client::connect(&arguments.cluster.resolve_endpoints()?, config).await?;
    let archive = Archive::open(store, arguments.from_log.as_deref().unwrap_or(client.get_log_name())).await?;
    let options = RestoreOptions { until_ms: arguments.until, accepts_data_loss: arguments.accept_data_loss };
    let totals = restore_archive(&client, &archive, options, &create_progress_printer()).await?;
    print_warnings(&totals.archive);
    if arguments.output.json {
        return print_json(&totals);
    }
    let RestoreTotals { generation, record_count, sent_bytes, .. } = totals;
    print_line(format_args!(
        "restored {record_count} records in generation {generation}, and sent {} in {:.1?}; the archive is {}",
        ByteSize(sent_bytes),
        start_time.elapsed(),
        describe_coverage(&totals.archive)
    ))
}
