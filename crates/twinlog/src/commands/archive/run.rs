//! `twinlog archive run`.

use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use twinlog_archive::{Archive, ArchiveStore, ArchiverOptions, ArchiverTotals, Share, StoreOptions, run_archiver};
use twinlog_net::{LogOptions, initialize_logging, listen_for_termination};

use super::StoreArguments;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::output::{print_json, print_line};

/// Copy a log's history and live keys to an archive, until stopped. Retention and trims wait for it
#[derive(clap::Args)]
pub struct Arguments {
    /// The archive: s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    to: String,
    /// Stop at the current end of the log
    #[arg(long)]
    once: bool,
    /// The time between two files of the same groups
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// The size of a file before compression, at which the next one starts at once
    #[arg(long, value_name = "SIZE", default_value = "64MiB")]
    max_file_size: ByteSize,
    /// Archive only this part of the groups, such as 2/3. Other processes must take the other parts
    #[arg(long, value_name = "NUMBER/COUNT", default_value = "1/1")]
    share: Share,
    /// The time limit of each call. With --once, also the wait for a group that fails or has one copy
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    logging: LogOptions,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { interval, max_file_size, share, .. } = arguments;
    let intervals = Duration::from_millis(10)..=Duration::from_hours(24);
    ensure!(intervals.contains(&interval), "--interval is {interval:?}, but must be between 10ms and 24h");
    let sizes = ByteSize::kib(1)..=ByteSize::gib(1);
    ensure!(sizes.contains(&max_file_size), "--max-file-size is {max_file_size}, but must be between 1KiB and 1GiB");
    initialize_logging(&arguments.logging)?;
    let store =
        ArchiveStore::open(&arguments.to, StoreOptions { creates_directory: true, ..arguments.store.get_options() })?;
    let client = arguments.cluster.connect_client(arguments.timeout).await?;
    let archive = Archive::open_or_create(store, &client).await?;
    let (log, cursor) = (client.get_log_name(), archive.get_cursor_name());
    tracing::info!(log, cursor, "archiving; retention and trims wait for this cursor until it is deleted");
    let interval = Some(interval).filter(|_| !arguments.once);
    let options = ArchiverOptions { interval, max_file_bytes: max_file_size.as_u64(), share };
    let termination = listen_for_termination()?;
    let totals = tokio::select! {
        result = run_archiver(&client, &archive, options) => result?,
        () = termination => {
            ensure!(!arguments.once, "interrupted by a signal; the same command continues the archive");
            return Ok(());
        }
    };
    if arguments.output.json {
        return print_json(&totals);
    }
    let ArchiverTotals { file_count, record_count, byte_count } = totals;
    print_line(format_args!("archived {record_count} records in {file_count} files, {}", ByteSize(byte_count)))
}
