//! An example ledger on twinlog.
//!
//! An account is a balance key, and the key's hash selects its group. A transfer starts with one append in the group of
//! its source account. Its idempotency key gives it one result, however often and from however many processes it runs.
//!
//! | Accounts | Appends |
//! |---|---|
//! | In one group | Debit and credit, atomically. |
//! | In two groups | 1. Debit, a pending record and a counter. 2. Credit, and a credit record. 3. Deletion of the pending record. |
//!
//! Steps 1 and 2 need two copies before the next one starts. Otherwise a lost disk could undo a step and leave its
//! successor, which creates or destroys money. After a crash between the steps, executing the transfer again or
//! [`Ledger::recover_transfers`] completes it.

mod audit;
mod cli;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use twinlog_client::{AppendRequest, Client, Condition, ErrorCode, GetRequest, NewRecord};

pub use audit::Audit;
pub use cli::CommandLine;

/// The source of deposits, and the only account whose balance may be negative. All balances sum to 0.
pub const EXTERNAL_ACCOUNT: &str = "external";

const ACCOUNT_PREFIX: &str = "account/";
const PENDING_PREFIX: &str = "pending/";
const DEBIT_COUNT_PREFIX: &str = "debits/";
const CREDIT_PREFIX: &str = "credit/";
/// An account name, an ID and a number fit in an idempotency key.
const MAX_NAME_BYTES: usize = 48;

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
    #[arg(long, allow_negative_numbers = true)]
    pub amount: i64,
}

/// The final result of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferResult {
    /// Both balances have changed.
    Completed,
    /// The source account had insufficient funds. Nothing has changed.
    Rejected,
}

/// The value of a pending record.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum PendingValue {
    /// Release 0.3.0 refuses this form. It would look for another credit record, and credit the transfer again.
    Counted { transfer: Transfer },
    /// Written by release 0.3.0, without a counter.
    Uncounted(Transfer),
}

/// A transfer across groups whose source account has paid.
#[derive(Debug)]
struct PendingTransfer {
    transfer: Transfer,
    /// The offset of the pending record.
    offset: u64,
    /// The generation in which `offset` was read.
    generation: u64,
    /// Counts the debits with this ID and source, from 1. `None` for [`PendingValue::Uncounted`].
    debit_number: Option<i64>,
}

impl Transfer {
    fn format_key(&self, prefix: &str) -> String {
        format!("{prefix}{}/{}", self.from, self.id)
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

impl PendingTransfer {
    /// The number tells two debits apart that used one ID more than an idempotency window apart. Unlike an offset, it
    /// survives an export and an import.
    fn format_credit_key(&self) -> String {
        let suffix = self.debit_number.map_or_else(|| self.offset.to_string(), |number| format!("#{number}"));
        format!("{}/{suffix}", self.transfer.format_key(CREDIT_PREFIX))
    }
}

fn format_account_key(account: &str) -> String {
    format!("{ACCOUNT_PREFIX}{account}")
}

fn check_name(kind: &str, name: &str) -> anyhow::Result<()> {
    let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains('/');
    ensure!(is_valid, "{kind} {name:?} must have 1 to {MAX_NAME_BYTES} bytes and no '/'");
    Ok(())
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
        check_name("account name", account)?;
        let group = self.client.get_metadata().find_group(format_account_key(account).as_bytes());
        group.context("the cluster metadata has no hash ranges")
    }

    /// Returns the balance of `account`, which is 0 for an account that was never used.
    pub async fn get_balance(&self, account: &str) -> anyhow::Result<i64> {
        let group = Some(self.find_account_group(account)?);
        let reply = self.client.get(GetRequest { group, ..GetRequest::new([format_account_key(account)]) }).await?;
        match &reply.results[0].record {
            Some(record) => record.parse_balance().with_context(|| format!("account {account} holds no balance")),
            None => Ok(0),
        }
    }

    /// Executes `transfer` at most once, and returns its result. After an error, call this again.
    pub async fn execute_transfer(&self, transfer: &Transfer) -> anyhow::Result<TransferResult> {
        ensure!(transfer.amount > 0, "amount is {}, but must be positive", transfer.amount);
        check_name("id", &transfer.id)?;
        let source_group = self.find_account_group(&transfer.from)?;
        let is_local = source_group == self.find_account_group(&transfer.to)?;
        let mut request = AppendRequest {
            group: Some(source_group),
            idempotency_key: transfer.format_key("transfer/").into(),
            ..AppendRequest::new([transfer.create_debit()])
        };
        if is_local {
            request.records.push(transfer.create_credit());
        } else {
            let pending_key = transfer.format_key(PENDING_PREFIX);
            request.conditions.push(Condition::require_absent(pending_key.clone()));
            request.records.push(NewRecord::put(
                pending_key,
                serde_json::to_vec(&PendingValue::Counted { transfer: transfer.clone() })?,
            ));
            request.records.push(NewRecord::add_to_balance(transfer.format_key(DEBIT_COUNT_PREFIX), 1, None));
            request.min_copies = 2;
        }
        let reply = match self.client.append(request).await {
            Ok(reply) => reply,
            Err(error) => match error.code() {
                ErrorCode::Overdraft | ErrorCode::BalanceOverflow => return Ok(TransferResult::Rejected),
                ErrorCode::IdempotencyMismatch => bail!("id {:?} was used for another transfer", transfer.id),
                ErrorCode::ConditionFailed => bail!("id {:?} has an old pending transfer: run recover", transfer.id),
                _ => return Err(error.into()),
            },
        };
        if !is_local {
            let pending = PendingTransfer {
                transfer: transfer.clone(),
                offset: reply.first_offset + 1,
                generation: reply.header.unwrap_or_default().generation,
                debit_number: reply.balances.last().copied(),
            };
            let result = self.complete_transfer(&pending).await;
            result.context("the source account has paid, so repeat the transfer or run recover")?;
        }
        Ok(TransferResult::Completed)
    }

    /// Runs steps 2 and 3 of a transfer whose debit has two copies.
    async fn complete_transfer(&self, pending: &PendingTransfer) -> anyhow::Result<()> {
        let (transfer, credit_key) = (&pending.transfer, pending.format_credit_key());
        // A recovery can come after the idempotency window. The credit record then prevents a second credit.
        let credit = AppendRequest {
            group: Some(self.find_account_group(&transfer.to)?),
            idempotency_key: credit_key.clone().into(),
            conditions: vec![Condition::require_absent(credit_key.clone())],
            min_copies: 2,
            ..AppendRequest::new([transfer.create_credit(), NewRecord::put(credit_key, transfer.amount.to_string())])
        };
        self.append_unless_done(credit).await?;
        // Another process may have completed this transfer, and the key may now belong to a newer one.
        let pending_key = transfer.format_key(PENDING_PREFIX);
        let deletion = AppendRequest {
            group: Some(self.find_account_group(&transfer.from)?),
            conditions: vec![Condition::require_version(pending_key.clone(), pending.offset)],
            generation: pending.generation,
            ..AppendRequest::new([NewRecord::delete(pending_key)])
        };
        self.append_unless_done(deletion).await
    }

    /// Appends a step whose condition fails only if that step is already done.
    async fn append_unless_done(&self, request: AppendRequest) -> anyhow::Result<()> {
        match self.client.append(request).await {
            Err(error) if error.code() != ErrorCode::ConditionFailed => Err(error.into()),
            _ => Ok(()),
        }
    }
}
