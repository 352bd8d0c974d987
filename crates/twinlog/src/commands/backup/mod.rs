//! `twinlog backup`.

mod common;
mod compact;
mod monitor;
mod prune;
mod restore;
mod run;
mod verify;

/// Copy a cluster to S3 or a directory, as Parquet files, and restore it
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process creates one value")]
enum Command {
    Run(run::Arguments),
    Verify(verify::Arguments),
    Restore(restore::Arguments),
    Compact(compact::Arguments),
    Prune(prune::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // The client connects to every node.
    twinlog_net::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let result = runtime.block_on(async {
        match arguments.command {
            Command::Run(arguments) => run::run(arguments).await,
            Command::Verify(arguments) => verify::run(arguments).await,
            Command::Restore(arguments) => restore::run(arguments).await,
            Command::Compact(arguments) => compact::run(arguments).await,
            Command::Prune(arguments) => prune::run(arguments).await,
        }
    });
    // A file operation that hangs must not prevent the exit.
    runtime.shutdown_timeout(std::time::Duration::from_secs(2));
    result
}
