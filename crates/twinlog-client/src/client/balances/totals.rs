//! Sums accounts by the prefixes of their keys.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::rewind::find_prefix;
use crate::{AccountBalance, BalanceTotal, Error, TrialBalance};

/// Bounds the memory of a `totals_depth` that reaches a level with a prefix for each account.
const MAX_TOTAL_COUNT: usize = 10_000;

pub(super) struct Totals {
    prefixes: Vec<Bytes>,
    depth: usize,
    sums: BTreeMap<Bytes, TrialBalance>,
}

impl Totals {
    pub fn new(prefixes: Vec<Bytes>, depth: u32) -> Self {
        let sums = prefixes.iter().map(|prefix| (prefix.clone(), TrialBalance::default())).collect();
        Self { prefixes, depth: depth as usize, sums }
    }

    pub fn add_account(&mut self, account: &AccountBalance) -> Result<(), Error> {
        let prefix_length = find_prefix(&self.prefixes, &account.key).map_or(0, Bytes::len);
        let longer_lengths = (prefix_length + 1..=account.key.len()).filter(|length| account.key[length - 1] == b'/');
        for length in std::iter::once(prefix_length).chain(longer_lengths.take(self.depth)) {
            let sums = match self.sums.get_mut(&account.key[..length]) {
                Some(sums) => sums,
                None => self.sums.entry(account.key.slice(..length)).or_default(),
            };
            sums.account_count += u64::from(account.balance.is_some());
            sums.balance_sum += i128::from(account.balance());
            sums.held_sum += i128::from(account.held);
            sums.rejected_sum += i128::from(account.rejected);
            sums.in_transit_sum += i128::from(account.in_transit);
        }
        if self.sums.len() > MAX_TOTAL_COUNT {
            let message = format!("totals_depth is {}, which gives more than {MAX_TOTAL_COUNT} totals", self.depth);
            return Err(Error::invalid_argument(message));
        }
        Ok(())
    }

    /// Returns the totals in the order of their prefixes.
    pub fn list_totals(&self, ledger_prefixes: &[Bytes]) -> Vec<BalanceTotal> {
        let create_total = |(prefix, sums): (&Bytes, &TrialBalance)| BalanceTotal {
            prefix: prefix.clone(),
            is_ledger: ledger_prefixes.contains(prefix),
            account_count: sums.account_count,
            balance_sum: sums.balance_sum.to_string(),
            held_sum: sums.held_sum.to_string(),
            rejected_sum: sums.rejected_sum.to_string(),
            in_transit_sum: sums.in_transit_sum.to_string(),
            total: sums.compute_total().to_string(),
        };
        self.sums.iter().map(create_total).collect()
    }
}

impl TryFrom<&BalanceTotal> for TrialBalance {
    type Error = std::num::ParseIntError;

    fn try_from(total: &BalanceTotal) -> Result<Self, Self::Error> {
        Ok(Self {
            account_count: total.account_count,
            balance_sum: total.balance_sum.parse()?,
            held_sum: total.held_sum.parse()?,
            rejected_sum: total.rejected_sum.parse()?,
            in_transit_sum: total.in_transit_sum.parse()?,
        })
    }
}
