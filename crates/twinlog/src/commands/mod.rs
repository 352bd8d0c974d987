//! The subcommands. Each module exports `Arguments` and `run(Arguments) -> anyhow::Result<()>`, and
//! builds the Tokio runtime that it needs. The doc comment of `Arguments` is the help text.

mod cluster;
mod locate;
mod tls;

/// A subcommand with its arguments.
#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process creates one value")]
pub enum Command {
    // Data commands.
    Locate(locate::Arguments),
    // Servers.

    // Operator commands.
    Cluster(cluster::Arguments),
    Tls(tls::Arguments),

    // Test tools.
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            // Data commands.
            Self::Locate(arguments) => locate::run(arguments),
            // Servers.

            // Operator commands.
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Tls(arguments) => tls::run(arguments),

            // Test tools.
        }
    }
}

/// Runs `future` on a new single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
