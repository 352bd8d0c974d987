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
    match CommandLine::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if error.is::<arguments::UsageError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
        }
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
