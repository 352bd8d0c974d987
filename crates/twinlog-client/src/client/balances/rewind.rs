//! Derives the accounts of one group at a past time from a scan and from the log since that time.
//!
//! A scanned record from before the time is still the one of that time. Any other key or hold has a record in the log,
//! and its first one there repeats the earlier state. A credit was in transit if its debit precedes the boundary of its
//! source, and its outcome does not precede that of this group.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::RandomState;

use crate::client::past::{describe_time, undo_change};
use crate::{AccountBalance, Error, ErrorCode, Hold, Record, SystemRow};

/// The memory of an entry of a table besides its key, with that of its row in the result.
const ENTRY_OVERHEAD_BYTES: usize = 200;

/// What the readers of all groups share.
pub(super) struct Selection {
    pub time: u64,
    /// In ascending order. None starts with another.
    pub prefixes: Vec<Bytes>,
    /// By group.
    pub boundaries: Vec<GroupBoundary>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct GroupBoundary {
    /// The records below this offset precede the time.
    pub offset: u64,
    /// A repair has checked the group since the time, so it may have reversed credits from this group.
    pub has_later_repair: bool,
}

/// Returns the one of the sorted `prefixes` with which `key` starts.
pub(super) fn find_prefix<'a>(prefixes: &'a [Bytes], key: &[u8]) -> Option<&'a Bytes> {
    prefixes[..prefixes.partition_point(|prefix| prefix <= key)].last().filter(|prefix| key.starts_with(prefix))
}

/// The source group and the sequence of a credit.
pub(super) type CreditId = (u32, u64);

#[derive(Default)]
struct AccountState {
    /// Set once the balance is known. The inner value is `None` if the key was absent or no balance.
    balance: Option<Option<i64>>,
    held: u128,
    rejected: u128,
    in_transit: u128,
}

pub(super) struct Rewind {
    selection: Arc<Selection>,
    group: u32,
    accounts: HashMap<Box<[u8]>, AccountState, RandomState>,
    /// The holds that are open at the current position in the log, as far as they are known. Each is already counted, or
    /// is from after the time.
    known_hold_ids: HashSet<Box<[u8]>, RandomState>,
    credits_in_transit: BTreeMap<CreditId, (Box<[u8]>, u64)>,
    /// The outcomes after the time that a repair may have reversed.
    reversible_credits: HashSet<CreditId, RandomState>,
    /// The keys whose first record after the time is no `add`, and so does not repeat the earlier balance.
    overwritten_keys: Vec<Bytes>,
    key_bytes: usize,
}

impl Rewind {
    pub fn new(selection: Arc<Selection>, group: u32) -> Self {
        Self {
            selection,
            group,
            accounts: HashMap::default(),
            known_hold_ids: HashSet::default(),
            credits_in_transit: BTreeMap::new(),
            reversible_credits: HashSet::default(),
            overwritten_keys: Vec::new(),
            key_bytes: 0,
        }
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let entry_counts = [
            self.accounts.len(),
            self.known_hold_ids.len(),
            self.credits_in_transit.len(),
            self.reversible_credits.len(),
        ];
        self.key_bytes + entry_counts.iter().sum::<usize>() * ENTRY_OVERHEAD_BYTES
    }

    fn is_selected(&self, key: &[u8]) -> bool {
        !key.is_empty() && find_prefix(&self.selection.prefixes, key).is_some()
    }

    /// Copies `key`, which would keep the buffer of its page.
    fn get_account(&mut self, key: &[u8]) -> &mut AccountState {
        if !self.accounts.contains_key(key) {
            self.key_bytes += key.len();
            return self.accounts.entry(key.into()).or_default();
        }
        self.accounts.get_mut(key).expect("the key is present")
    }

    fn count_hold(&mut self, hold: &Hold) {
        let account = self.get_account(&hold.key);
        *if hold.is_rejected_credit() { &mut account.rejected } else { &mut account.held } += u128::from(hold.amount);
    }

    /// Takes a record of a scan. All scans precede [`Self::undo_record`].
    pub fn add_scanned_record(&mut self, record: &Record) {
        if record.offset >= self.selection.boundaries[self.group as usize].offset {
            return;
        }
        match record.get_system_row() {
            Some(SystemRow::Hold(hold)) => {
                if self.is_selected(&hold.key) && self.known_hold_ids.insert(hold.id[..].into()) {
                    self.count_hold(hold);
                }
            }
            // The log needs no entry for another value: it is not rewound unless it is overwritten.
            _ => record.parse_balance().into_iter().for_each(|balance| self.set_balance(&record.key, Some(balance))),
        }
    }

    /// Takes the next record of the log, which is read from the group's boundary up to the end of the scans.
    pub fn undo_record(&mut self, record: &Record) -> Result<(), Error> {
        match record.get_system_row() {
            Some(SystemRow::Hold(hold)) if self.is_selected(&hold.key) => {
                // A hold with a previous record only has a new deadline.
                if self.known_hold_ids.insert(hold.id[..].into()) && record.previous_offset.is_some() {
                    self.count_hold(hold);
                }
                self.undo_credit(record, &hold.key, hold.amount.cast_signed())
            }
            Some(SystemRow::ClosedHold(hold) | SystemRow::ExpiredHold(hold)) if self.is_selected(&hold.key) => {
                if !self.known_hold_ids.remove(&hold.id[..]) {
                    self.count_hold(hold);
                }
                self.undo_credit(record, &hold.key, -hold.amount.cast_signed())
            }
            None if self.is_selected(&record.key) => {
                let account = self.get_account(&record.key);
                if account.balance.is_none() {
                    account.balance = Some(if record.delta.is_some() { undo_change(record)? } else { None });
                    self.overwritten_keys.extend(record.delta.is_none().then(|| Bytes::copy_from_slice(&record.key)));
                }
                self.undo_credit(record, &record.key, record.delta())
            }
            _ => Ok(()),
        }
    }

    /// `amount` is negative if `record` reverses the credit.
    fn undo_credit(&mut self, record: &Record, key: &[u8], amount: i64) -> Result<(), Error> {
        let Some(source_group) = record.source_group else { return Ok(()) };
        let (id, source) = ((source_group, record.sequence), self.selection.boundaries[source_group as usize]);
        if amount >= 0 {
            if record.sequence < source.offset {
                self.add_credit_in_transit(id, key, amount.unsigned_abs());
            }
            self.reversible_credits.extend(source.has_later_repair.then_some(id));
        } else if self.reversible_credits.remove(&id) {
            // The debit is lost, and its sequence may be another record's by now.
            self.credits_in_transit.remove(&id);
        } else {
            let (time, repair_time) = (describe_time(self.selection.time), describe_time(record.logical_time));
            let message = format!(
                "group {} had a credit at {time} whose debit a forced recovery of group {source_group} has lost: use a \
                 time before that credit, or after the repair that has reversed it at {repair_time}",
                self.group
            );
            return Err(Error::not_applied(ErrorCode::GenerationMismatch, message));
        }
        Ok(())
    }

    /// Adds a credit from before the time whose outcome is later, unless it is already known.
    pub fn add_credit_in_transit(&mut self, id: CreditId, key: &[u8], amount: u64) {
        self.credits_in_transit.insert(id, (key.into(), amount));
    }

    /// Returns the keys that still need [`Self::set_balance`].
    pub fn take_overwritten_keys(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.overwritten_keys)
    }

    pub fn set_balance(&mut self, key: &[u8], balance: Option<i64>) {
        self.get_account(key).balance = Some(balance);
    }

    /// Returns the accounts in the order of their keys.
    pub fn into_accounts(mut self) -> Result<Vec<AccountBalance>, Error> {
        for (key, amount) in std::mem::take(&mut self.credits_in_transit).into_values() {
            self.get_account(&key).in_transit += u128::from(amount);
        }
        let (group, mut accounts) = (self.group, Vec::with_capacity(self.accounts.len()));
        for (key, AccountState { balance, held, rejected, in_transit }) in self.accounts {
            let balance = balance.flatten();
            let [Ok(held), Ok(rejected), Ok(in_transit)] = [held, rejected, in_transit].map(u64::try_from) else {
                let message =
                    format!("the holds or credits of \"{}\" in group {group} exceed 64 bits", key.escape_ascii());
                return Err(Error::not_applied(ErrorCode::BalanceOverflow, message));
            };
            if balance.is_some() || held > 0 || rejected > 0 || in_transit > 0 {
                accounts.push(AccountBalance { group, key: key.into(), balance, held, rejected, in_transit });
            }
        }
        accounts.sort_unstable_by(|account, other| account.key.cmp(&other.key));
        Ok(accounts)
    }
}
