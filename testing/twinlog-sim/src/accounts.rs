//! The load that declares ledgers, changes their accounts, and moves the transfers into them.

use bytes::Bytes;
use rand::{Rng, seq::IteratorRandom};
use twinlog_proto::v1::{
    AccountChange, AccountState, AppendRequest, ErrorCode, GetRequest, LedgersRequest, NewRecord, call::Request,
    ledgers_request::Change, transfer::Funding,
};

use crate::{Simulation, SimulationConfig, config::choose};

/// Both are within the prefix of the trial balance. The keys of the load without them are in no ledger.
const LEDGER_PREFIXES: [&str; 2] = ["account-eur/", "account-jpy/"];
const ACCOUNT_NAMES: [&str; 4] = ["0", "1", "2", "external"];

impl SimulationConfig {
    pub(crate) fn draw_account_load(&mut self) {
        self.draw_transfer_load();
        self.has_ledgers = true;
    }
}

impl Simulation {
    /// Counts the payments by their outcome, and those that were applied within a ledger.
    pub(crate) fn count_account_outcomes(&mut self) {
        for history in (0..self.config.group_count).map(|group| self.checker.get_history(group as usize).1) {
            for (offset, payment) in &history.payments {
                let prefixes = history.get_prefixes(history.get_ledger_version(*offset));
                let name = match payment.get_decline() {
                    None if prefixes.iter().any(|prefix| payment.payer.starts_with(prefix)) => "ledger_payments",
                    Some(ErrorCode::AccountBlocked) => "blocked_payments",
                    Some(ErrorCode::AccountNotFound) => "payments_without_an_account",
                    Some(ErrorCode::InvalidArgument) => "payments_between_ledgers",
                    _ => continue,
                };
                self.statistics.add_count(name, 1);
            }
        }
    }

    /// Returns the requests with which an operator lets plain writes correct the accounts of `group`.
    pub(crate) fn create_ledger_removals(&self, group: u32) -> Vec<Request> {
        let history = self.checker.get_history(group as usize).1;
        let version = history.declarations.len();
        let create_removal = |(version, prefix): (u64, &Bytes)| {
            LedgersRequest { group, change: Some(Change::Remove(prefix.clone())), version, no_forward: true }.into()
        };
        (version as u64..).zip(history.get_prefixes(version)).map(create_removal).collect()
    }

    /// Replaces `request`, which is one of the load of transfers in `group`, or moves its accounts into a ledger.
    pub(crate) fn draw_account_request(&mut self, group: u32, request: Request) -> Request {
        let Request::Append(mut append) = request else { return request };
        let (random, history) = (&mut self.random, self.checker.get_history(group as usize).1);
        let prefix = choose(random, &[LEDGER_PREFIXES[0], LEDGER_PREFIXES[0], LEDGER_PREFIXES[1]]);
        let key = Bytes::from(format!("{prefix}{}", choose(random, &ACCOUNT_NAMES)));
        let version = history.declarations.len();
        let is_declared = history.get_prefixes(version).iter().any(|other| other == prefix);
        let record = match random.random_range(0..100) {
            // Transfers create accounts before the declaration, and some of their credits are in transit during it.
            kind @ 0..20 if kind == 0 || !is_declared => {
                let (add, remove) = (Some(Change::Add(prefix.into())), Some(Change::Remove(prefix.into())));
                let change = [add.clone(), add, remove, None].into_iter().choose(random).flatten();
                let version = version.saturating_sub(choose(random, &[0, 0, 0, 1])) as u64;
                return LedgersRequest { group, change, version, no_forward: true }.into();
            }
            20..25 => {
                let payments = history.payments.values().rev().take(choose(random, &[3, 1000]));
                let key = payments.choose(random).map(|payment| payment.reference.clone());
                let idempotency_keys = key.into_iter().chain([append.idempotency_key]).collect();
                return GetRequest { group: Some(group), idempotency_keys, ..Default::default() }.into();
            }
            25..27 => NewRecord::add_to_balance(key, 0, None),
            27..45 => {
                let is_absent = history.find_latest_record(&key, u64::MAX).is_none();
                let state = if random.random() { choose(random, &AccountState::ALL) } else { AccountState::Open };
                let minimum = if key.ends_with(b"external") {
                    Some(i64::MIN)
                } else {
                    choose(random, &[None, Some(-20), Some(0), Some(5)])
                };
                let create = is_absent != random.random_ratio(1, 8);
                let state = (minimum.is_none() || random.random()).then_some(state.into());
                NewRecord::change_account(key, AccountChange { create, state, minimum })
            }
            _ => {
                let hold_key = |id| {
                    history
                        .ledger
                        .list_open_holds(&history.records, u64::MAX)
                        .into_iter()
                        .find(|hold| hold.id == id)
                        .map(|hold| hold.key.clone())
                };
                let Some(transfer) = &mut append.transfer else { return append.into() };
                let mut prefix = choose(random, &[prefix, prefix, prefix, "account-"]);
                match &mut transfer.funding {
                    Some(Funding::Payer(payer)) => {
                        replace_prefix(&mut payer.key, prefix);
                        payer.minimum = choose(random, &[payer.minimum, payer.minimum, -30, 3]);
                    }
                    Some(Funding::HoldId(id)) => {
                        transfer.top_up = random.random();
                        let key = hold_key(id.clone()).unwrap_or_default();
                        prefix = LEDGER_PREFIXES
                            .into_iter()
                            .find(|prefix| key.starts_with(prefix.as_bytes()))
                            .unwrap_or("account-");
                    }
                    None => {}
                }
                for credit in &mut transfer.credits {
                    let other_prefix = choose(random, &[LEDGER_PREFIXES[1], "account-"]);
                    replace_prefix(&mut credit.key, if random.random_ratio(1, 30) { other_prefix } else { prefix });
                }
                return append.into();
            }
        };
        append.records.truncate(1);
        append.records.push(record);
        AppendRequest { transfer: None, conditions: Vec::new(), ..append }.into()
    }
}

fn replace_prefix(key: &mut Bytes, prefix: &str) {
    *key = [prefix.as_bytes(), &key["account-".len()..]].concat().into();
}
