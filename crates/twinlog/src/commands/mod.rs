//! The subcommands. Each module exports `Arguments` and `run(Arguments) -> anyhow::Result<()>`, and
//! builds the Tokio runtime that it needs. The doc comment of `Arguments` is the help text.

mod backup;
mod cluster;
mod data;
mod dump;
mod migrate;
mod node;
mod tls;
#[cfg(feature = "tools")]
mod tools;
mod witness;
mod witness_relay;

/// A subcommand with its arguments.
#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process creates one value")]
pub enum Command {
    // Data commands.
    Append(data::append::Arguments),
    Transfer(data::transfer::Arguments),
    TransferFile(data::transfer_file::Arguments),
    Hold(data::hold::Arguments),
    Credits(data::credits::Arguments),
    Ledger(data::ledger::Arguments),
    Account(data::account::Arguments),
    Outcome(data::outcome::Arguments),
    Get(data::get::Arguments),
    History(data::history::Arguments),
    Statement(data::statement::Arguments),
    Balances(data::balances::Arguments),
    Read(data::read::Arguments),
    Tail(data::tail::Arguments),
    Cursor(data::cursor::Arguments),
    Scan(data::scan::Arguments),
    Trim(data::trim::Arguments),
    AcceptLoss(data::accept_loss::Arguments),
    Export(data::export::Arguments),
    Locate(data::locate::Arguments),

    // Servers.
    Node(node::Arguments),
    Witness(witness::Arguments),
    WitnessRelay(witness_relay::Arguments),

    // Operator commands.
    Cluster(cluster::Arguments),
    Backup(backup::Arguments),
    Tls(tls::Arguments),
    Dump(dump::Arguments),
    Migrate(migrate::Arguments),

    #[cfg(feature = "tools")]
    #[command(flatten)]
    Tool(tools::Command),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            // Data commands.
            Self::Append(arguments) => data::append::run(arguments),
            Self::Transfer(arguments) => data::transfer::run(arguments),
            Self::TransferFile(arguments) => data::transfer_file::run(arguments),
            Self::Hold(arguments) => data::hold::run(arguments),
            Self::Credits(arguments) => data::credits::run(arguments),
            Self::Ledger(arguments) => data::ledger::run(arguments),
            Self::Account(arguments) => data::account::run(arguments),
            Self::Outcome(arguments) => data::outcome::run(arguments),
            Self::Get(arguments) => data::get::run(arguments),
            Self::History(arguments) => data::history::run(arguments),
            Self::Statement(arguments) => data::statement::run(arguments),
            Self::Balances(arguments) => data::balances::run(arguments),
            Self::Read(arguments) => data::read::run(arguments),
            Self::Tail(arguments) => data::tail::run(arguments),
            Self::Cursor(arguments) => data::cursor::run(arguments),
            Self::Scan(arguments) => data::scan::run(arguments),
            Self::Trim(arguments) => data::trim::run(arguments),
            Self::AcceptLoss(arguments) => data::accept_loss::run(arguments),
            Self::Export(arguments) => data::export::run(arguments),
            Self::Locate(arguments) => data::locate::run(arguments),

            // Servers.
            Self::Node(arguments) => node::run(arguments),
            Self::Witness(arguments) => witness::run(arguments),
            Self::WitnessRelay(arguments) => witness_relay::run(arguments),

            // Operator commands.
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Backup(arguments) => backup::run(arguments),
            Self::Tls(arguments) => tls::run(arguments),
            Self::Dump(arguments) => dump::run(arguments),
            Self::Migrate(arguments) => migrate::run(arguments),

            #[cfg(feature = "tools")]
            Self::Tool(command) => command.run(),
        }
    }
}

/// Runs `future` on a new single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
