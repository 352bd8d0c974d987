//! The commands that write and read records.

pub mod append;
pub mod export;
pub mod get;
mod import;
pub mod locate;
mod output_file;
mod page_size;
mod range_reader;
pub mod read;
mod record_format;
pub mod scan;
mod scan_reader;
pub mod tail;
pub mod trim;

use std::ffi::OsString;
use std::time::{Duration, Instant};

use bytes::Bytes;
use twinlog_client::{Client, Error, ErrorCode};

use crate::arguments::{ClusterArguments, OutputArguments};

/// The arguments of every data command.
#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    output: OutputArguments,
    /// The time limit of each call, with its retries
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl CommonArguments {
    /// Connects, and runs `command` on this thread. The client has its own thread, so it keeps its
    /// connections alive while `command` blocks on a pipe.
    fn run_with_client(&self, command: impl AsyncFnOnce(Client) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        runtime.block_on(async { command(self.cluster.connect_client(self.timeout).await?).await })
    }
}

/// Returns the bytes of an argument, which need not be UTF-8.
fn convert_to_bytes(argument: &OsString) -> Bytes {
    Bytes::copy_from_slice(argument.as_encoded_bytes())
}

/// Returns whether `error` is that of a call whose offset is outside the log.
fn is_out_of_range(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.code() == ErrorCode::OffsetOutOfRange)
}

/// Repeats `attempt` for up to the client's timeout while trims overtake the first offset, if that is not fixed.
async fn retry_after_trims<T>(
    client: &Client,
    can_restart: impl Fn() -> bool,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let start_time = Instant::now();
    loop {
        match attempt().await {
            Err(error)
                if is_out_of_range(&error) && can_restart() && start_time.elapsed() < client.get_config().timeout => {}
            result => return result,
        }
    }
}
