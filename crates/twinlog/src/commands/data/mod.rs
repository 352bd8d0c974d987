//! The commands that write and read records.

pub mod accept_loss;
pub mod account;
pub mod append;
pub mod balances;
mod consume;
pub mod credits;
pub mod cursor;
pub mod export;
pub mod get;
pub mod history;
pub mod hold;
mod import;
mod input_form;
pub mod ledger;
pub mod locate;
pub mod outcome;
mod output_file;
mod page_size;
mod page_spool;
pub mod payment_format;
mod range_reader;
pub mod read;
mod record_format;
pub mod repair;
pub mod scan;
mod scan_reader;
pub mod statement;
mod table;
pub mod tail;
pub mod transfer;
pub mod transfer_file;
pub mod transfer_format;
pub mod trim;

use std::ffi::OsString;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, stream};
use twinlog_client::{Client, Error, ErrorCode, Header};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::output::{convert_stdout_error, open_buffered_stdout};
use crate::time_arguments::parse_time_ms;

const CONCURRENT_GROUP_COUNT: usize = 8;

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
        self.run_with_client_threads(1, command)
    }

    fn run_with_client_threads(
        &self,
        thread_count: usize,
        command: impl AsyncFnOnce(Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // A command for all groups connects to every node.
        twinlog_net::raise_open_file_limit();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
        runtime.block_on(async { command(self.cluster.connect_client(self.timeout).await?).await })
    }
}

/// Returns the bytes of an argument, which need not be UTF-8.
fn convert_to_bytes(argument: &OsString) -> Bytes {
    Bytes::copy_from_slice(argument.as_encoded_bytes())
}

fn parse_header(text: &str) -> anyhow::Result<Header> {
    let (key, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok(Header { key: key.to_owned(), value: value.to_owned().into() })
}

/// Returns `group`, or else every group.
fn select_groups(client: &Client, group: Option<u32>) -> Vec<u32> {
    group.map_or_else(|| (0..client.get_metadata().groups.len() as u32).collect(), |group| vec![group])
}

/// Prints the lines that `list_lines` returns for `group`, or else for every group in order.
fn print_group_lines(
    common: &CommonArguments,
    group: Option<u32>,
    list_lines: impl AsyncFn(&Client, u32) -> Result<Vec<String>, Error>,
) -> anyhow::Result<()> {
    common.run_with_client(async |client| {
        let list_group = async |group| {
            list_lines(&client, group)
                .await
                .with_context(|| format!("the output is incomplete: cannot list group {group}"))
        };
        let mut groups =
            stream::iter(select_groups(&client, group)).map(list_group).buffered(client.get_scan_concurrency());
        let mut stdout = open_buffered_stdout();
        while let Some(lines) = groups.next().await {
            lines?.iter().try_for_each(|line| writeln!(stdout, "{line}")).map_err(convert_stdout_error)?;
        }
        stdout.flush().map_err(convert_stdout_error)
    })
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
