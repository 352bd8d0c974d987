//! What the checker keeps of the records that transfers log, and of snapshots.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinlog_client::{GroupSnapshot, Hold, OutboxCredit, Record, Snapshot, SystemRow};

use crate::{
    records::{RECEIPT_KEY, RecordId, RecordSummary, mix_bits, parse_ledger_key},
    transfer::Accounts,
};

/// One record that concerns the accounts of transfers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerRecord {
    pub offset: u64,
    pub timestamp_ms: u64,
    pub logical_time: u64,
    /// True if its append has no further such record.
    pub ends_append: bool,
    pub event: LedgerEvent,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LedgerEvent {
    Receipt(RecordId),
    /// `source` is the group and the sequence of a credit.
    Change {
        account: u32,
        delta: i64,
        balance: i64,
        source: Option<(u32, u64)>,
    },
    Outbox(CreditSummary),
    Opened(HoldSummary),
    Closed(HoldSummary),
    Expired(HoldSummary),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreditSummary {
    pub group: u32,
    pub account: u32,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldSummary {
    pub id: RecordId,
    pub account: u32,
    pub amount: u64,
    pub deadline_ms: u64,
}

/// A snapshot of the accounts of transfers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotRecord {
    pub span_us: Range<u64>,
    pub logical_time: u64,
    pub account_count: u64,
    /// The sums of the balances, the holds, the rejected credits and the credits in transit.
    pub sums: [i128; 4],
    /// The end offset of each group, and the wrapping sum of the digests of its balances, holds and credits in transit.
    pub groups: Vec<(u64, u64)>,
}

/// Adds `record` to `ledger` if it concerns the accounts of transfers.
pub fn extend_ledger(ledger: &mut Vec<LedgerRecord>, record: &Record, summary: RecordSummary) {
    let Record { offset, timestamp: timestamp_ms, logical_time, .. } = *record;
    ledger.extend(LedgerEvent::from_record(record, summary).map(|event| LedgerRecord {
        offset,
        timestamp_ms,
        logical_time,
        ends_append: false,
        event,
    }));
    if let Some(last_record) = ledger.last_mut() {
        last_record.ends_append |= record.last_in_append;
    }
}

impl LedgerEvent {
    fn from_record(record: &Record, summary: RecordSummary) -> Option<Self> {
        match record.get_system_row() {
            Some(SystemRow::Outbox(outbox)) => CreditSummary::from_outbox(outbox).map(Self::Outbox),
            Some(SystemRow::Hold(hold)) => HoldSummary::from_hold(hold).map(Self::Opened),
            Some(SystemRow::ClosedHold(hold)) => HoldSummary::from_hold(hold).map(Self::Closed),
            Some(SystemRow::ExpiredHold(hold)) => HoldSummary::from_hold(hold).map(Self::Expired),
            // The receipt of a payment is its second record.
            _ if summary.key == RECEIPT_KEY => {
                (summary.id.get_record_index() == 0).then_some(Self::Receipt(summary.id))
            }
            _ => Some(Self::Change {
                account: parse_ledger_key(&record.key)?,
                delta: record.delta.unwrap_or(0),
                balance: record.parse_balance().unwrap_or(i64::MIN),
                source: record.source_group.map(|group| (group, record.sequence)),
            }),
        }
    }
}

fn hash_values(values: [u64; 4]) -> u64 {
    values.into_iter().fold(0, |digest, value| mix_bits(digest ^ value))
}

/// Returns the digest of a balance that differs from its opening balance by `change`. It is linear in `change`.
pub fn compute_change_digest(account: u32, change: i64) -> u64 {
    (mix_bits(account.into()) | 1).wrapping_mul(change as u64)
}

impl CreditSummary {
    fn from_outbox(outbox: &OutboxCredit) -> Option<Self> {
        let credit = outbox.credit.as_ref()?;
        Some(Self { group: credit.group?, account: parse_ledger_key(&credit.key)?, amount: credit.amount })
    }

    pub fn compute_digest(self, sequence: u64) -> u64 {
        hash_values([sequence, self.group.into(), self.account.into(), self.amount])
    }
}

impl HoldSummary {
    fn from_hold(hold: &Hold) -> Option<Self> {
        let (id, account) = (RecordId::from_hold_id(&hold.id), parse_ledger_key(&hold.key)?);
        Some(Self { id, account, amount: hold.amount, deadline_ms: hold.deadline_ms })
    }

    pub fn compute_digest(self) -> u64 {
        hash_values([self.id.get_bits(), self.account.into(), self.amount, self.deadline_ms])
    }
}

impl SnapshotRecord {
    pub fn new(snapshot: &Snapshot, accounts: Accounts, span_us: Range<u64>) -> Self {
        let summarize_group = |group: &GroupSnapshot| {
            let balances = group.records.iter().map(|record| {
                let account = parse_ledger_key(&record.key)?;
                Some(compute_change_digest(
                    account,
                    record.parse_balance()?.wrapping_sub(accounts.get_opening_balance(account)),
                ))
            });
            let holds = group.holds.iter().map(|hold| HoldSummary::from_hold(hold).map(HoldSummary::compute_digest));
            let credits = group
                .credits_in_transit
                .iter()
                .map(|outbox| Some(CreditSummary::from_outbox(outbox)?.compute_digest(outbox.sequence)));
            // An element that cannot be parsed changes the sum too.
            (
                group.end_offset,
                balances.chain(holds).chain(credits).map(|digest| digest.unwrap_or(1)).fold(0, u64::wrapping_add),
            )
        };
        let balance = snapshot.compute_trial_balance();
        Self {
            span_us,
            logical_time: snapshot.logical_time,
            account_count: balance.account_count,
            sums: [balance.balance_sum, balance.held_sum, balance.rejected_sum, balance.in_transit_sum],
            groups: snapshot.groups.iter().map(summarize_group).collect(),
        }
    }
}
