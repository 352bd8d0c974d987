//! An example ledger on twinlog. docs/payment-service.md explains its design.
//!
//! Every step is one append with an idempotency key. So it has one result, however often and from however many
//! processes it runs, and a crash leaves nothing to recover.

mod cli;
mod payments;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use twinlog_client::{
    AccountState, AppendRequest, BalancesRequest, Client, Credit, ErrorCode, GetRequest, NewRecord, Payer, Snapshot,
    StatementReply, StatementRequest, TrialBalance,
};

pub use cli::CommandLine;
pub use payments::{Capture, Order};

/// The source of deposits, and the only account whose balance may be negative.
pub const EXTERNAL_ACCOUNT: &str = "external";
/// The prefix of the declared ledger.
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
    /// The debit is durable, and every credit will be applied, or else kept as a rejected credit.
    Completed,
    /// The account, the hold or the refundable amount was insufficient, the hold is closed, or the payer is not open.
    /// Nothing has changed.
    Rejected,
}

fn format_account_key(account: &str) -> anyhow::Result<String> {
    join_names(ACCOUNT_PREFIX, &[account])
}

/// One fee account for the cluster would receive every payment.
fn format_fee_key(group: u32) -> String {
    format!("{ACCOUNT_PREFIX}fees/{group}")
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

    /// Declares the ledger, and opens the external account and the fee account of each group. It is safe to repeat.
    pub async fn create_ledger(&self) -> anyhow::Result<()> {
        self.client.declare_ledger(ACCOUNT_PREFIX).await?;
        for group in 0..self.client.get_metadata().groups.len() as u32 {
            self.open_key(format_fee_key(group), Some(group), 0).await?;
        }
        // This limit on the sum of all deposits ensures that no credit overflows.
        self.open_key(format_account_key(EXTERNAL_ACCOUNT)?, None, -i64::MAX).await
    }

    /// Opens `account`, unless it exists.
    pub async fn open_account(&self, account: &str) -> anyhow::Result<()> {
        self.open_key(format_account_key(account)?, None, 0).await
    }

    async fn open_key(&self, key: String, group: Option<u32>, minimum: i64) -> anyhow::Result<()> {
        match self
            .client
            .append(AppendRequest { group, ..AppendRequest::new([NewRecord::open_account(key, minimum)]) })
            .await
        {
            Err(error) if error.code() != ErrorCode::AccountExists => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Stops the debits and credits of `account`, whichever process sends them.
    pub async fn freeze_account(&self, account: &str) -> anyhow::Result<()> {
        let record = NewRecord::set_account_state(format_account_key(account)?, AccountState::Frozen);
        Ok(self.client.append(AppendRequest::new([record])).await.map(drop)?)
    }

    /// Returns the group that holds `account`.
    pub fn find_account_group(&self, account: &str) -> anyhow::Result<u32> {
        let group = self.client.get_metadata().find_group(format_account_key(account)?.as_bytes());
        group.context("the cluster metadata has no hash ranges")
    }

    /// Returns what `account` can spend.
    pub async fn get_balance(&self, account: &str) -> anyhow::Result<i64> {
        let reply = self.client.get(GetRequest::new([format_account_key(account)?])).await?;
        let balance = reply.results[0].record.as_ref().and_then(|record| record.parse_balance());
        balance.with_context(|| format!("account {account} does not exist"))
    }

    /// Executes `transfer` at most once, and returns its result. After an error, call this again.
    pub async fn execute_transfer(&self, transfer: &Transfer) -> anyhow::Result<TransferResult> {
        let payer = Payer::new(format_account_key(&transfer.from)?);
        let credit = Credit::new(format_account_key(&transfer.to)?, check_amount(transfer.amount)?);
        let request = AppendRequest { credit_wait_ms: CREDIT_WAIT_MS, ..AppendRequest::new_transfer(payer, [credit]) };
        self.execute_step(join_names("transfer/", &[&transfer.from, &transfer.id])?, request).await
    }

    /// Moves what `merchant` had at `close_ms` out of the ledger, and returns that amount. Then pay it to the merchant's
    /// bank. A past balance never changes, so a repeat needs no stored amount.
    pub async fn settle_merchant(&self, merchant: &str, close_ms: u64) -> anyhow::Result<(TransferResult, i64)> {
        let amount = self.read_statement(merchant, close_ms.saturating_sub(1), close_ms).await?.closing_balance;
        if amount == 0 {
            return Ok((TransferResult::Completed, 0));
        }
        let credit = Credit::new(format_account_key(EXTERNAL_ACCOUNT)?, check_amount(amount)?);
        let request = AppendRequest::new_transfer(Payer::new(format_account_key(merchant)?), [credit]);
        // Another system acts on this debit, so no lost disk may undo it.
        let idempotency_key = join_names("settle/", &[merchant, &close_ms.to_string()])?;
        Ok((self.execute_step(idempotency_key, AppendRequest { min_copies: 2, ..request }).await?, amount))
    }

    /// Returns the changes of `account` from `from_time` to before `to_time`, for which 0 is the present.
    pub async fn read_statement(&self, account: &str, from_time: u64, to_time: u64) -> anyhow::Result<StatementReply> {
        let request = StatementRequest { group: None, key: format_account_key(account)?.into(), from_time, to_time };
        Ok(self.client.read_statement(request).await?)
    }

    /// Returns the trial balance just before `time`, in Unix milliseconds.
    pub async fn read_trial_balance(&self, time: u64) -> anyhow::Result<TrialBalance> {
        let request =
            BalancesRequest { time, prefixes: vec![ACCOUNT_PREFIX.into()], only_totals: true, totals_depth: 0 };
        Ok(TrialBalance::try_from(&self.client.read_balances(request).await?.totals[0])?)
    }

    /// Returns all accounts, holds and credits in transit at one time, while payments go on.
    pub async fn read_snapshot(&self) -> anyhow::Result<Snapshot> {
        Ok(self.client.read_snapshot(ACCOUNT_PREFIX).await?)
    }

    async fn execute_step(&self, idempotency_key: String, request: AppendRequest) -> anyhow::Result<TransferResult> {
        use ErrorCode::{AccountBlocked, BalanceOverflow, HoldExceeded, HoldNotOpen, IdempotencyMismatch, Overdraft};
        let Err(error) = self.client.append(request.with_idempotency_key(idempotency_key.clone())).await else {
            return Ok(TransferResult::Completed);
        };
        match error.code() {
            Overdraft | AccountBlocked | BalanceOverflow | HoldNotOpen | HoldExceeded => Ok(TransferResult::Rejected),
            IdempotencyMismatch => bail!("{idempotency_key:?} was used for another transfer"),
            _ => Err(error.into()),
        }
    }
}
