//! An example ledger on twinlog. docs/payment-service.md explains its design.
//!
//! Every step is one append with an idempotency key. So it has one result, however often and from however many
//! processes it runs, and a crash leaves nothing to recover.

mod cli;
mod payments;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use twinlog_client::{AppendRequest, Client, Credit, ErrorCode, GetRequest, Payer, Snapshot};

pub use cli::CommandLine;
pub use payments::{Capture, Order};

/// The source of deposits, and the only account whose balance may be negative.
pub const EXTERNAL_ACCOUNT: &str = "external";
/// Starts the key of every account, and no other key.
pub const ACCOUNT_PREFIX: &str = "account/";
/// Two names fit in an idempotency key.
const MAX_NAME_BYTES: usize = 48;
/// A transfer waits this long for its credit, so that the payee can usually spend it at once.
const CREDIT_WAIT_MS: u32 = 1000;

/// An order to move money.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args)]
pub struct Transfer {
    /// The idempotency key, unique among the transfers of the source account
    #[arg(long)]
    pub id: String,
    /// The source account
    #[arg(long)]
    pub from: String,
    /// The destination account
    #[arg(long)]
    pub to: String,
    /// The amount in minor units, such as cents
    #[arg(long, allow_negative_numbers = true)]
    pub amount: i64,
}

/// The final result of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferResult {
    /// The debit is durable, and every credit is applied or will be.
    Completed,
    /// The account, the hold or the refundable amount was insufficient, or the hold is closed. Nothing has changed.
    Rejected,
}

fn format_account_key(account: &str) -> anyhow::Result<String> {
    join_names(ACCOUNT_PREFIX, &[account])
}

fn join_names(prefix: &str, names: &[&str]) -> anyhow::Result<String> {
    for name in names {
        let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains('/');
        ensure!(is_valid, "the name or ID {name:?} must have 1 to {MAX_NAME_BYTES} bytes and no '/'");
    }
    Ok(format!("{prefix}{}", names.join("/")))
}

fn check_amount(amount: i64) -> anyhow::Result<u64> {
    ensure!(amount > 0, "amount is {amount}, but must be positive");
    Ok(amount.unsigned_abs())
}

/// A ledger in one cluster. It keeps no state of its own.
#[derive(Clone, Debug)]
pub struct Ledger {
    client: Client,
}

impl Ledger {
    /// Creates a ledger that uses `client`.
    pub fn new(client: Client) -> Self {
        Self { client }
    }

    /// Returns the group that holds `account`.
    pub fn find_account_group(&self, account: &str) -> anyhow::Result<u32> {
        let group = self.client.get_metadata().find_group(format_account_key(account)?.as_bytes());
        group.context("the cluster metadata has no hash ranges")
    }

    /// Returns what `account` can spend, which is 0 for an account that was never used.
    pub async fn get_balance(&self, account: &str) -> anyhow::Result<i64> {
        let reply = self.client.get(GetRequest::new([format_account_key(account)?])).await?;
        match &reply.results[0].record {
            Some(record) => record.parse_balance().with_context(|| format!("account {account} holds no balance")),
            None => Ok(0),
        }
    }

    /// Executes `transfer` at most once, and returns its result. After an error, call this again.
    pub async fn execute_transfer(&self, transfer: &Transfer) -> anyhow::Result<TransferResult> {
        let payer_key = format_account_key(&transfer.from)?.into();
        // This limit on the sum of all deposits ensures that no credit overflows.
        let payer = Payer { key: payer_key, minimum: if transfer.from == EXTERNAL_ACCOUNT { -i64::MAX } else { 0 } };
        let credit = Credit::new(format_account_key(&transfer.to)?, check_amount(transfer.amount)?);
        let request = AppendRequest { credit_wait_ms: CREDIT_WAIT_MS, ..AppendRequest::new_transfer(payer, [credit]) };
        self.execute_step(join_names("transfer/", &[&transfer.from, &transfer.id])?, request).await
    }

    /// Moves `amount` out of the ledger. Once this has completed, pay it to the merchant's bank under the same `id`.
    pub async fn settle_merchant(&self, id: &str, merchant: &str, amount: i64) -> anyhow::Result<TransferResult> {
        let credit = Credit::new(format_account_key(EXTERNAL_ACCOUNT)?, check_amount(amount)?);
        let request = AppendRequest::new_transfer(Payer::new(format_account_key(merchant)?), [credit]);
        // Another system acts on this debit, so no lost disk may undo it.
        self.execute_step(join_names("settle/", &[merchant, id])?, AppendRequest { min_copies: 2, ..request }).await
    }

    /// Returns all accounts, holds and credits in transit at one time, while payments go on.
    pub async fn read_snapshot(&self) -> anyhow::Result<Snapshot> {
        Ok(self.client.read_snapshot(ACCOUNT_PREFIX).await?)
    }

    async fn execute_step(&self, idempotency_key: String, request: AppendRequest) -> anyhow::Result<TransferResult> {
        use ErrorCode::{BalanceOverflow, HoldExceeded, HoldNotOpen, IdempotencyMismatch, Overdraft};
        let Err(error) = self.client.append(request.with_idempotency_key(idempotency_key.clone())).await else {
            return Ok(TransferResult::Completed);
        };
        match error.code() {
            Overdraft | BalanceOverflow | HoldNotOpen | HoldExceeded => Ok(TransferResult::Rejected),
            IdempotencyMismatch => bail!("{idempotency_key:?} was used for another transfer"),
            _ => Err(error.into()),
        }
    }
}
