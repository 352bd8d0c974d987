//! The command line of the example.

use std::time::Duration;

use anyhow::ensure;
use twinlog_client::{Client, ClientConfig, Network, TlsOptions};

use crate::{Capture, Ledger, Order, Transfer, TransferResult};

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
    /// Declare the ledger, and open its own accounts
    Init,
    /// Open accounts
    Open {
        #[arg(required = true)]
        accounts: Vec<String>,
    },
    /// Stop the debits and credits of an account
    Freeze { account: String },
    /// Move money. Repeating the command with the same --id moves nothing more
    Transfer(Transfer),
    /// Print the balance of an account
    Balance { account: String },
    /// Reserve an amount of the payer
    Authorize {
        #[command(flatten)]
        order: Order,
        /// The amount in minor units
        #[arg(long, allow_negative_numbers = true)]
        amount: i64,
        /// The seconds after which the amount returns to the payer
        #[arg(long, default_value_t = 7 * 24 * 60 * 60)]
        timeout_s: u64,
        /// Change the amount of an open authorization
        #[arg(long)]
        raise: bool,
    },
    /// Pay a merchant from an authorization, less a fee of 1%, and release the rest
    Capture {
        #[command(flatten)]
        order: Order,
        #[command(flatten)]
        capture: Capture,
    },
    /// Release an authorization
    Void(Order),
    /// Return a part or all of a captured payment
    Refund {
        #[command(flatten)]
        order: Order,
        /// The idempotency key, unique among the refunds to the payer
        #[arg(long)]
        id: String,
        /// The amount in minor units
        #[arg(long, allow_negative_numbers = true)]
        amount: i64,
    },
    /// Move what a merchant had at the day's close out of the ledger, and print that amount
    Settle {
        /// The merchant's account
        #[arg(long)]
        merchant: String,
        /// The time of the close in Unix milliseconds
        #[arg(long)]
        at: u64,
    },
    /// Print what an account has paid and received
    Statement { account: String },
    /// Check that all balances, holds and credits in transit sum to 0, while payments go on
    Audit {
        /// A past time in Unix milliseconds [default: the present, which needs the role operator]
        #[arg(long)]
        at: Option<u64>,
    },
}

impl CommandLine {
    /// Runs the command, and returns the line to print.
    pub async fn run(self) -> anyhow::Result<String> {
        let config = ClientConfig { network: Network::new(&self.tls)?, ..ClientConfig::default() };
        let ledger = Ledger::new(Client::connect(&self.endpoints, config).await?);
        let result = match self.command {
            Command::Init => ledger.create_ledger().await.map(|()| TransferResult::Completed)?,
            Command::Open { accounts } => {
                for account in accounts {
                    ledger.open_account(&account).await?;
                }
                TransferResult::Completed
            }
            Command::Freeze { account } => ledger.freeze_account(&account).await.map(|()| TransferResult::Completed)?,
            Command::Transfer(transfer) => ledger.execute_transfer(&transfer).await?,
            Command::Authorize { order, amount, timeout_s, raise: true } => {
                ledger.raise_authorization(&order, amount, Duration::from_secs(timeout_s)).await?
            }
            Command::Authorize { order, amount, timeout_s, raise: false } => {
                ledger.authorize_payment(&order, amount, Duration::from_secs(timeout_s)).await?
            }
            Command::Capture { order, capture } => ledger.capture_payment(&order, &capture).await?,
            Command::Void(order) => ledger.void_payment(&order).await?,
            Command::Refund { order, id, amount } => ledger.refund_payment(&order, &id, amount).await?,
            Command::Settle { merchant, at } => match ledger.settle_merchant(&merchant, at).await? {
                (TransferResult::Completed, amount) => return Ok(format!("completed: pay out {amount}")),
                (result, _) => result,
            },
            Command::Statement { account } => {
                let statement = ledger.read_statement(&account, 0, 0).await?;
                let payments = statement.lines.iter().filter(|line| line.amount != 0);
                let lines = payments.map(|line| format!("{:+} {}\n", line.amount, line.reference.escape_ascii()));
                return Ok(format!("{}balance {}", String::from_iter(lines), statement.closing_balance));
            }
            Command::Balance { account } => return Ok(ledger.get_balance(&account).await?.to_string()),
            Command::Audit { at } => {
                let trial_balance = match at {
                    Some(time) => ledger.read_trial_balance(time).await?,
                    None => ledger.read_snapshot().await?.compute_trial_balance(),
                };
                ensure!(trial_balance.compute_total() == 0, "{trial_balance}, expected 0");
                return Ok(trial_balance.to_string());
            }
        };
        ensure!(result == TransferResult::Completed, "rejected: that amount is not available");
        Ok("completed".to_owned())
    }
}
