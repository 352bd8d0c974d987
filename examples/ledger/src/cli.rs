//! The command line of the example.

use anyhow::ensure;
use twinlog_client::{Client, ClientConfig, Network, TlsOptions};

use crate::{Ledger, Transfer, TransferResult};

/// An example ledger on twinlog. Deposit money with a transfer from the account `external`
#[derive(clap::Parser)]
#[command(name = "twinlog-ledger")]
pub struct CommandLine {
    /// The client addresses of one or more nodes
    #[arg(long, env = "TWINLOG_ENDPOINTS", value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    endpoints: Vec<String>,
    #[command(flatten)]
    tls: TlsOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move money. Repeating the command with the same --id moves nothing more
    Transfer(Transfer),
    /// Print the balance of an account
    Balance { account: String },
    /// Complete the transfers that a crash has interrupted
    Recover,
    /// Check that all balances and the money in transit sum to 0. Run it while no transfer runs
    Audit,
}

impl CommandLine {
    /// Runs the command, and returns the line to print.
    pub async fn run(self) -> anyhow::Result<String> {
        let config = ClientConfig { network: Network::new(&self.tls)?, ..ClientConfig::default() };
        let ledger = Ledger::new(Client::connect(&self.endpoints, config).await?);
        match self.command {
            Command::Transfer(transfer) => {
                let result = ledger.execute_transfer(&transfer).await?;
                ensure!(result == TransferResult::Completed, "rejected: {} had insufficient funds", transfer.from);
                Ok("completed".to_owned())
            }
            Command::Balance { account } => Ok(ledger.get_balance(&account).await?.to_string()),
            Command::Recover => Ok(format!("completed {} transfers", ledger.recover_transfers().await?)),
            Command::Audit => {
                let audit = ledger.run_audit().await?;
                let (account_count, total) = (audit.balances.len(), audit.compute_total());
                ensure!(total == 0, "the balances and the money in transit sum to {total}, expected 0");
                Ok(format!("{account_count} accounts, {} in transit, total 0", audit.amount_in_transit))
            }
        }
    }
}
