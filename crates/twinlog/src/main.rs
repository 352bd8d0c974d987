//! The `twinlog` binary: servers, data commands, operator commands and test tools.

mod allocator;
mod arguments;
mod commands;
mod cpu_affinity;
mod huge_pages;
mod output;

use std::process::ExitCode;

use clap::Parser;

/// A two-copy replicated log with a compare-and-swap witness
#[derive(Parser)]
#[command(name = "twinlog", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    #[cfg(feature = "tools")]
    twinlog_harness::local::exit_with_parent_if_requested();
    let error = CommandLine::parse().command.run().err().filter(|error| !error.is::<output::StdoutClosed>());
    twinlog_net::finish_logging(&error.as_ref().map(|error| format!("error: {error:#}\n")).unwrap_or_default());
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
