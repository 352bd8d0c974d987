//! `twinlog log`.

mod access;
mod lifecycle;
mod show;

pub use self::show::format_log_table;
use super::cluster::{retention, run_procedure};
use crate::arguments::OutputArguments;

/// Create, inspect and delete logs, and control who may use them
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    Create(lifecycle::CreateArguments),
    List(show::ListArguments),
    Describe(show::DescribeArguments),
    /// Change a log's retention or idempotency window
    #[command(long_about = None)]
    Set {
        #[command(flatten)]
        log: LogName,
        #[command(flatten)]
        retention: retention::Arguments,
    },
    Delete(lifecycle::DeleteArguments),
    Grant(access::GrantArguments),
    Revoke(access::RevokeArguments),
}

#[derive(clap::Args)]
struct LogName {
    /// The name of the log
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let output = arguments.output;
    run_procedure(async {
        match arguments.command {
            Command::Create(arguments) => lifecycle::create_log(arguments, output).await,
            Command::List(arguments) => show::list_logs(arguments, output).await,
            Command::Describe(arguments) => show::describe_log(arguments, output).await,
            Command::Set { log, retention } => retention::run_for_log(retention, &log.name, output).await,
            Command::Delete(arguments) => lifecycle::delete_log(arguments, output).await,
            Command::Grant(arguments) => access::grant_access(arguments, output).await,
            Command::Revoke(arguments) => access::revoke_access(arguments, output).await,
        }
    })
}
