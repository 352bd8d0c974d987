//! The part of a history that describes transfers, holds and snapshots.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use crate::api::{CreditState, ErrorCode};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LedgerEvent {
    Transfer(Transfer),
    Snapshot {
        logical_time: u64,
        contents: Snapshot,
    },
    /// The whole log of a group, after every credit and hold should have ended.
    FinalLog {
        group: u32,
        generation: u64,
        records: Vec<LedgerRecord>,
    },
}

/// A request, and the final replies to its attempts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// The idempotency key, and the value of the request's only record.
    pub id: String,
    pub group: u32,
    pub credits: Vec<Credit>,
    pub replies: Vec<TransferReply>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The value of the credit's header.
    pub id: String,
    pub group: u32,
    pub key: String,
    pub amount: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferReply {
    Committed {
        generation: u64,
        copies: u32,
        credit_states: Vec<CreditState>,
    },
    /// A logged rejection.
    Declined {
        generation: u64,
        code: ErrorCode,
    },
}

/// The amounts of all groups, each under its group and its key or ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub balances: BTreeMap<String, i64>,
    pub holds: BTreeMap<String, i64>,
    /// By the ID of the credit.
    pub credits_in_transit: BTreeMap<String, i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerRecord {
    pub offset: u64,
    pub timestamp: u64,
    pub logical_time: u64,
    pub last_in_append: bool,
    /// The source group and the ID of the credit that the record applies or rejects.
    pub origin: Option<(u32, String)>,
    pub change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Request { id: String },
    Balance { key: String, delta: i64, balance: i64 },
    Outbox(Credit),
    Received { source_group: u32, sequence: u64 },
    OpenedHold(Hold),
    ClosedHold { hold: Hold, has_expired: bool },
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub id: String,
    pub key: String,
    pub amount: i64,
    pub deadline_ms: u64,
}

impl Snapshot {
    /// Applies the change of a balance or a hold in `group`.
    pub fn apply_change(&mut self, group: u32, change: &Change) {
        match change {
            Change::Balance { key, balance, .. } => self.balances.insert(format!("{group}/{key}"), *balance),
            Change::OpenedHold(hold) => self.holds.insert(format!("{group}/{}", hold.id), hold.amount),
            Change::ClosedHold { hold, .. } => self.holds.remove(&format!("{group}/{}", hold.id)),
            _ => None,
        };
    }

    pub fn compute_total(&self) -> i64 {
        [&self.balances, &self.holds, &self.credits_in_transit].into_iter().flat_map(BTreeMap::values).sum()
    }
}
