//! The `twinlog` binary: servers, data commands, operator commands and test tools.

mod allocator;
mod arguments;
mod commands;
mod cpu_affinity;
mod huge_pages;
mod output;
mod store_arguments;
mod thread_pinning;
mod time_arguments;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::{CommandFactory, FromArgMatches, Parser, parser::ValueSource};

use crate::arguments::ClusterFile;
use crate::commands::Command;

/// How long an exit waits for a blocked standard error.
const LOG_EXIT_TIMEOUT: Duration = Duration::from_millis(500);

/// A two-copy replicated log with a compare-and-swap witness
#[derive(Parser)]
#[command(name = "twinlog", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

/// Parses the arguments. If `--dir` selects a local cluster and the variables do not name its store, they describe
/// another cluster, and are ignored. The flag `--node-config` also takes precedence over the store's variables.
fn parse_command_line() -> CommandLine {
    let mut matches = CommandLine::command().get_matches();
    let list_commands = || std::iter::successors(Some(&matches), |matches| Some(matches.subcommand()?.1));
    let has_node_config_flag = list_commands().any(|matches| {
        matches.try_contains_id("node_config").unwrap_or(false)
            && matches.value_source("node_config") == Some(ValueSource::CommandLine)
    });
    let local_cluster =
        list_commands().find_map(|matches| ClusterFile::read_from(matches.try_get_one::<PathBuf>("dir").ok()??).ok());
    let witness_endpoints = std::env::var("TWINLOG_WITNESS_ENDPOINTS").unwrap_or_default();
    if local_cluster.is_some_and(|cluster| cluster.witness_endpoints.join(",") != witness_endpoints) {
        matches = remove_cluster_variables(CommandLine::command(), "").get_matches();
    } else if has_node_config_flag {
        matches = remove_cluster_variables(CommandLine::command(), "witness_").get_matches();
    }
    CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

/// Removes the variable of each argument whose ID starts with `id_prefix`.
fn remove_cluster_variables(command: clap::Command, id_prefix: &str) -> clap::Command {
    let remove_variable = |argument: clap::Arg| {
        let id = argument.get_id().as_str();
        if id != "log_level" && id.starts_with(id_prefix) { argument.env(None) } else { argument }
    };
    command.mut_args(remove_variable).mut_subcommands(|subcommand| remove_cluster_variables(subcommand, id_prefix))
}

fn main() -> ExitCode {
    #[cfg(feature = "tools")]
    twinlog_tools::local::exit_with_parent_if_requested();
    let command = parse_command_line().command;
    let is_server = matches!(command, Command::Node(_) | Command::Witness(_) | Command::WitnessRelay(_));
    if is_server {
        twinlog_net::install_panic_hook(LOG_EXIT_TIMEOUT);
    }
    let error = command.run().err().filter(|error| !error.is::<output::StdoutClosed>());
    // Any other command waits until a slow reader, such as a pager, has taken its error.
    let timeout = if is_server || error.is_none() { LOG_EXIT_TIMEOUT } else { Duration::MAX };
    twinlog_net::finish_logging(
        &error.as_ref().map(|error| format!("error: {error:#}\n")).unwrap_or_default(),
        timeout,
    );
    match error {
        None => ExitCode::SUCCESS,
        Some(error) if error.is::<arguments::UsageError>() => ExitCode::from(2),
        Some(_) => ExitCode::FAILURE,
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::CommandLine::command().debug_assert();
    }
}
