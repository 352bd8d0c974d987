//! An example ledger on twinlog.
//!
//! An account is a balance key, and the key's hash selects its group. A transfer has a record in
//! the group of its source account. Every append that moves money also creates a record under the
//! condition that its key is absent, so the money moves once, however often and from however many
//! processes the transfer is executed. Unlike a producer ID, such a key never expires.
//!
//! | Accounts | Appends |
//! |---|---|
//! | In one group | Debit, credit and the transfer record (`Completed`), atomically. |
//! | In two groups | 1. Debit and the transfer record (`Debited`). 2. Credit and a credit record. 3. `Completed`. |
//!
//! After a crash between those steps, executing the transfer again or [`Ledger::recover_transfers`]
//! completes it.

mod audit;
mod cli;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use twinlog_client::{AppendRequest, Client, Condition, ErrorCode, GetRequest, NewRecord, Record};

pub use audit::Audit;
pub use cli::CommandLine;

/// The source of deposits, and the only account whose balance may be negative. All balances sum to 0.
pub const EXTERNAL_ACCOUNT: &str = "external";

const ACCOUNT_PREFIX: &str = "account/";
const TRANSFER_PREFIX: &str = "transfer/";
const CREDIT_PREFIX: &str = "credit/";

/// An order to move money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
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
    #[arg(long)]
    pub amount: i64,
}

/// The state of a transfer. `Completed` and `Rejected` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferState {
    /// The source account has paid, and the destination account may not have been credited.
    Debited,
    /// Both balances have changed.
    Completed,
    /// The source account had insufficient funds. Nothing has changed.
    Rejected,
}

/// The value of a transfer record.
#[derive(Serialize, Deserialize)]
struct TransferRecord {
    transfer: Transfer,
    state: TransferState,
}

impl Transfer {
    fn format_key(&self, prefix: &str) -> String {
        format!("{prefix}{}/{}", self.from, self.id)
    }

    fn create_record(&self, state: TransferState) -> anyhow::Result<NewRecord> {
        let value = serde_json::to_vec(&TransferRecord { transfer: self.clone(), state })?;
        Ok(NewRecord::put(self.format_key(TRANSFER_PREFIX), value))
    }

    fn create_debit(&self) -> NewRecord {
        // This limit on the sum of all deposits ensures that no credit overflows.
        let minimum = if self.from == EXTERNAL_ACCOUNT { -i64::MAX } else { 0 };
        NewRecord::add_to_balance(format_account_key(&self.from), -self.amount, Some(minimum))
    }

    fn create_credit(&self) -> NewRecord {
        NewRecord::add_to_balance(format_account_key(&self.to), self.amount, None)
    }
}

fn format_account_key(account: &str) -> String {
    format!("{ACCOUNT_PREFIX}{account}")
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
        let is_valid = (1..=200).contains(&account.len()) && !account.contains('/');
        ensure!(is_valid, "account name {account:?} must have 1 to 200 bytes and no '/'");
        let group = self.client.get_metadata().find_group(format_account_key(account).as_bytes());
        group.context("the cluster metadata has no hash ranges")
    }

    /// Returns the balance of `account`, which is 0 for an account that was never used.
    pub async fn get_balance(&self, account: &str) -> anyhow::Result<i64> {
        match self.get_record(self.find_account_group(account)?, format_account_key(account)).await? {
            Some(record) => record.parse_balance().with_context(|| format!("account {account} holds no balance")),
            None => Ok(0),
        }
    }

    /// Executes `transfer` at most once, and returns its final state. After an error, call this again.
    pub async fn execute_transfer(&self, transfer: &Transfer) -> anyhow::Result<TransferState> {
        ensure!(transfer.amount > 0, "amount is {}, but must be positive", transfer.amount);
        ensure!((1..=200).contains(&transfer.id.len()), "id must have 1 to 200 bytes, not {}", transfer.id.len());
        let source_group = self.find_account_group(&transfer.from)?;
        let destination_group = self.find_account_group(&transfer.to)?;
        let state = self.start_transfer(transfer, source_group, source_group == destination_group).await?;
        if state != TransferState::Debited {
            return Ok(state);
        }
        let credit_record = NewRecord::put(transfer.format_key(CREDIT_PREFIX), transfer.amount.to_string());
        self.append_once(destination_group, credit_record, vec![transfer.create_credit()]).await?;
        let completion = AppendRequest::new([transfer.create_record(TransferState::Completed)?]);
        self.client.append(AppendRequest { group: Some(source_group), ..completion }).await?;
        Ok(TransferState::Completed)
    }

    /// Creates the transfer record, or returns the state of the one that an earlier execution created.
    async fn start_transfer(&self, transfer: &Transfer, group: u32, is_local: bool) -> anyhow::Result<TransferState> {
        let (mut state, changes) = match is_local {
            true => (TransferState::Completed, vec![transfer.create_debit(), transfer.create_credit()]),
            false => (TransferState::Debited, vec![transfer.create_debit()]),
        };
        let is_created = match self.append_once(group, transfer.create_record(state)?, changes).await {
            // The rejection is recorded too, so that a retry after a deposit gets the same answer.
            Err(error) if matches!(error.code(), ErrorCode::Overdraft | ErrorCode::BalanceOverflow) => {
                state = TransferState::Rejected;
                self.append_once(group, transfer.create_record(state)?, Vec::new()).await?
            }
            result => result?,
        };
        if is_created {
            return Ok(state);
        }
        let record = self.get_record(group, transfer.format_key(TRANSFER_PREFIX)).await?;
        let stored: TransferRecord = serde_json::from_slice(&record.context("the transfer record was deleted")?.value)?;
        ensure!(
            stored.transfer == *transfer,
            "id {:?} was used for another transfer: {:?}",
            transfer.id,
            stored.transfer
        );
        Ok(stored.state)
    }

    /// Atomically appends `changes` and `marker`, unless the key of `marker` exists. Returns false if it does.
    async fn append_once(
        &self,
        group: u32,
        marker: NewRecord,
        mut changes: Vec<NewRecord>,
    ) -> Result<bool, twinlog_client::Error> {
        let conditions = vec![Condition::require_absent(marker.key.clone())];
        changes.push(marker);
        match self.client.append(AppendRequest { group: Some(group), conditions, ..AppendRequest::new(changes) }).await
        {
            Ok(_) => Ok(true),
            Err(error) if error.code() == ErrorCode::ConditionFailed => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn get_record(&self, group: u32, key: String) -> anyhow::Result<Option<Record>> {
        let mut reply = self.client.get(GetRequest { group: Some(group), ..GetRequest::new([key]) }).await?;
        Ok(reply.results.pop().and_then(|result| result.record))
    }
}
