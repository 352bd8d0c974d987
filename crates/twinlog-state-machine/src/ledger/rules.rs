//! The rules of the accounts in a declared ledger (X25 to X27).

use twinlog_proto::v1::{self as api, AccountState};

use super::transaction::Transaction;
use crate::conditions::{BalanceUpdate, KeyState, apply_change};
use crate::{Account, CreditRef, HoldRef, Ledgers, Refusal};

/// Fails unless exactly those `records` whose keys are in `ledgers` change an account.
#[inline]
pub(crate) fn check_record_keys(records: &[api::NewRecord], ledgers: &Ledgers) -> Result<(), Refusal> {
    (0..).zip(records).try_for_each(|(index, record)| match (ledgers.contains_key(&record.key), &record.account) {
        (true, None) => Err(Refusal::KeyInLedger { index }),
        (false, Some(_)) => Err(Refusal::KeyOutsideLedgers { index }),
        _ => Ok(()),
    })
}

/// Returns the effect of the record at `index`, which changes the account with the state `previous`.
pub(crate) fn apply_account_change(
    index: u32,
    change: &api::AccountChange,
    previous: Option<KeyState>,
) -> Result<BalanceUpdate, Refusal> {
    let mut update = apply_change(index, api::BalanceChange::default(), previous, 0)?;
    match (change.create, previous) {
        (true, Some(_)) => return Err(Refusal::AccountExists { index }),
        (false, None) => return Err(Refusal::AccountNotFound { index }),
        _ => {}
    }
    if change.state() == AccountState::Closed && (update.balance != 0 || update.account.held != 0) {
        return Err(Refusal::AccountNotEmpty { index });
    }
    let Account { state, minimum, .. } = &mut update.account;
    *state = change.state.map_or(*state, |_| change.state());
    *minimum = change.minimum.or(*minimum).or(change.create.then_some(0));
    Ok(update)
}

impl<'a> Transaction<'a> {
    /// Returns the prefix of the ledger that has `payer_key`. Fails if one of `credits` is in another ledger or in none.
    pub(super) fn find_ledger(&self, payer_key: &[u8], credits: &[api::Credit]) -> Result<Option<&'a [u8]>, Refusal> {
        let ledgers = self.state.get_ledgers();
        let prefix = ledgers.find_prefix(payer_key);
        let is_outside =
            |key: &[u8]| prefix.map_or_else(|| ledgers.contains_key(key), |prefix| !key.starts_with(prefix));
        match credits.iter().position(|credit| is_outside(&credit.key)) {
            Some(index) => Err(Refusal::MixedLedgers { index: index as u32 }),
            None => Ok(prefix),
        }
    }

    /// Returns the account's own minimum if it applies instead of the caller's `minimum`. `key` is in a ledger.
    pub(super) fn check_payer(&self, key: &[u8], minimum: i64) -> Result<Option<i64>, Refusal> {
        let account = self.get_account(key).ok_or(Refusal::PayerNotFound)?;
        if account.state != AccountState::Open {
            return Err(Refusal::PayerBlocked);
        }
        Ok(account.minimum.filter(|own_minimum| minimum == 0 || minimum < *own_minimum))
    }

    /// Fails if the account of `hold`, which is in a ledger, keeps it from funding `transfer`.
    pub(super) fn check_hold_account(&self, hold: HoldRef<'_>, transfer: &api::Transfer) -> Result<(), Refusal> {
        let get_account = || self.get_account(hold.credit.key).unwrap_or_default();
        let is_blocked = if hold.deadline_ms > 0 {
            transfer.compute_debit() > 0 && get_account().state != AccountState::Open
        } else {
            // A rejected credit was never in the account, but the return of `new_hold` would bypass the rules.
            transfer.new_hold.is_some() && !get_account().accepts_credits()
        };
        if is_blocked { Err(Refusal::PayerBlocked) } else { Ok(()) }
    }

    /// Returns whether the rules of its account reject `credit`.
    pub(super) fn is_credit_blocked(&self, credit: &CreditRef<'_>) -> bool {
        match self.get_account(credit.key) {
            None => credit.is_in_ledger,
            Some(account) => !account.accepts_credits() && self.state.get_ledgers().contains_key(credit.key),
        }
    }
}
