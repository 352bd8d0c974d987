//! Finds the rows that the accounts would decline or reject now, before any row is paid.

use anyhow::{bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_client::limits::MAX_GET_KEYS;
use twinlog_client::{AccountState, Client, Error, GetRequest, Ledger, Record};

use super::input::{Account, Row, TransferFile};
use super::problems::Problems;
use super::sender::RowOptions;
use crate::output::escape_text;

const CONCURRENT_GET_COUNT: usize = 16;

/// What decides the transfers of an account.
#[derive(Clone, Copy, Default)]
pub struct AccountRules {
    is_present: bool,
    /// With the rows so far. `None` for another kind of value.
    balance: Option<i128>,
    state: AccountState,
    minimum: Option<i64>,
    ledger_index: Option<usize>,
}

impl AccountRules {
    fn new(key: &[u8], record: Option<Record>, ledgers: &[Ledger]) -> Self {
        let ledger_index = ledgers.iter().position(|ledger| key.starts_with(&ledger.prefix));
        let account = record.as_ref().and_then(|record| record.account.as_deref()).filter(|_| ledger_index.is_some());
        Self {
            is_present: record.is_some(),
            balance: record.as_ref().map_or(Some(0), Record::parse_balance).map(i128::from),
            state: account.map(|account| account.state()).unwrap_or_default(),
            minimum: account.and_then(|account| account.minimum),
            ledger_index,
        }
    }

    /// Returns the balance, if the account is in one of `states`.
    fn require_state(self, account: &Account, states: &[AccountState], must_exist: bool) -> anyhow::Result<i128> {
        let (key, group) = (&account.key, account.group);
        ensure!(self.is_present || !must_exist, "group {group} has no account {}", escape_text(key));
        ensure!(states.contains(&self.state), "{} has the state {}", escape_text(key), self.state.get_short_name());
        let Some(balance) = self.balance else { bail!("the value of {} is not a balance", escape_text(key)) };
        Ok(balance)
    }
}

/// Returns the rules of each of `accounts`.
pub async fn read_rules(client: &Client, accounts: &[Account]) -> Result<Vec<AccountRules>, Error> {
    let (ledgers, mut indexes) = (client.list_ledgers().await?, Vec::from_iter(0..accounts.len()));
    indexes.sort_unstable_by_key(|index| accounts[*index].group);
    let groups = indexes.chunk_by(|index, next_index| accounts[*index].group == accounts[*next_index].group);
    let read_chunk = async |indexes| {
        let indexes: &[usize] = indexes;
        let request = GetRequest::new(indexes.iter().map(|index| accounts[*index].key.clone()));
        client
            .get(GetRequest { group: Some(accounts[indexes[0]].group), ..request })
            .await
            .map(|reply| (indexes, reply))
    };
    let chunks = stream::iter(groups.flat_map(|indexes| indexes.chunks(MAX_GET_KEYS)));
    let (mut replies, mut rules) =
        (chunks.map(read_chunk).buffer_unordered(CONCURRENT_GET_COUNT), vec![AccountRules::default(); accounts.len()]);
    while let Some((indexes, reply)) = replies.try_next().await? {
        for (index, result) in indexes.iter().zip(reply.results) {
            rules[*index] = AccountRules::new(&accounts[*index].key, result.record, &ledgers);
        }
    }
    Ok(rules)
}

/// Pays the rows of `file` in their order within `rules`, and names those that fail.
pub fn check_rows(file: &TransferFile, mut rules: Vec<AccountRules>, options: RowOptions) -> anyhow::Result<()> {
    let mut check_row = |row: &Row| {
        let (payer, payee) = (&file.accounts[row.payer], &file.accounts[row.payee]);
        let (payer_rules, payee_rules) = (rules[row.payer], rules[row.payee]);
        ensure!(payer_rules.ledger_index == payee_rules.ledger_index, "from and to are not in the same ledger");
        let is_in_ledger = payer_rules.ledger_index.is_some();
        let payer_balance = payer_rules.require_state(payer, &[AccountState::Open], is_in_ledger)?;
        let states = [AccountState::Open, AccountState::NoDebits];
        let payee_balance = payee_rules.require_state(payee, &states, is_in_ledger || options.require_existing)?;
        let (amount, minimum) = (i128::from(row.amount), payer_rules.minimum.unwrap_or(options.get_minimum()));
        ensure!(
            payer_balance - amount >= minimum.into(),
            "{} has {payer_balance} after the earlier rows, and {amount} would take it below its minimum of {minimum}",
            escape_text(&payer.key)
        );
        ensure!(payee_balance + amount <= i64::MAX.into(), "the balance of {} would overflow", escape_text(&payee.key));
        for (index, balance) in [(row.payer, payer_balance - amount), (row.payee, payee_balance + amount)] {
            rules[index] = AccountRules { is_present: true, balance: Some(balance), ..rules[index] };
        }
        Ok(())
    };
    let mut problems = Problems::default();
    file.rows.iter().for_each(|row| problems.check_line(row.line_number, check_row(row)));
    problems.require_none()
}

/// Returns for each row whether its payer needs the credits of earlier rows to cover it. In a repeat, the balances lack
/// some debits twice, which only makes more rows wait.
pub fn find_dependent_rows(file: &TransferFile, rules: &[AccountRules], options: RowOptions) -> Vec<bool> {
    let get_available_amount = |rules: &AccountRules| {
        rules.balance.map_or(0, |balance| balance - i128::from(rules.minimum.unwrap_or(options.get_minimum())))
    };
    let mut available_amounts = Vec::from_iter(rules.iter().map(get_available_amount));
    let debit_row = |row: &Row| {
        available_amounts[row.payer] -= i128::from(row.amount);
        available_amounts[row.payer] < 0
    };
    file.rows.iter().map(debit_row).collect()
}
