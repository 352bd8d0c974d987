//! What the clients sent and got back, which faults were active, and what the replicas held at the end.
//!
//! All times are microseconds since the start of the load.

mod credits;
mod deliveries;
mod file;
mod ledger;

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::{
    credits::CreditMatches,
    deliveries::{DeliveredPage, Deliveries},
    ledger::{
        CreditSummary, HoldSummary, LedgerEvent, LedgerRecord, SnapshotRecord, compute_change_digest, extend_ledger,
    },
};
use crate::{
    records::{RECEIPT_KEY, RecordId, RecordSummary},
    transfer::{Accounts, TransferAction, TransferCall},
    workload::{Fault, Workload},
};

/// Everything that the checker needs.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    pub workload: Workload,
    pub settings: ClusterSettings,
    pub faults: Vec<FaultRecord>,
    pub streams: Vec<Stream>,
    /// Indexed by group ID.
    pub groups: Vec<GroupLog>,
    /// Each snapshot of the accounts of transfers, or why it failed. The last one follows the load.
    pub snapshots: Vec<Result<SnapshotRecord, String>>,
}

/// The settings of the cluster that change what it promises.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// `witness.contact_grace`: how long an isolated leader may still acknowledge writes.
    pub contact_grace_us: u64,
    /// The number of `witness.relays`.
    pub relay_count: u32,
    /// True if the cluster trims old records by itself.
    pub has_retention: bool,
    /// The time between two writes of a node's record (R17). `None` if the cluster's format version has no records.
    pub record_period_us: Option<u64>,
    /// The Unix time of the start of the load, which relates the timestamps of records to the run.
    pub start_unix_ms: u64,
}

/// The operations of one client, in the order in which it sent them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    /// Part of the ID of each record that the stream writes.
    pub id: u32,
    pub role: StreamRole,
    /// The index of the load machine. The streams of one machine share a clock.
    pub machine: u32,
    /// The most by which the stream's clock differs from that of machine 0.
    pub clock_error_us: u64,
    /// The CPU time of the stream's thread, client library included, from the end of the warm-up.
    pub cpu_us: u64,
    /// The share of the machine's CPU time that its host withheld, from the end of the warm-up.
    pub steal_percent: Option<f64>,
    pub operations: Vec<Operation>,
    /// The number of errors by code.
    pub error_counts: BTreeMap<String, u64>,
}

/// What a stream is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamRole {
    /// The measured load.
    #[default]
    Load,
    /// Calls with `no_forward` to chosen replicas. They are verified, but not measured.
    Direct,
    /// One subscription. Each operation is one delivery.
    Subscriber,
    /// Reads of whole logs. They are verified, but not measured.
    Scanner,
}

/// One call and its result, in 64 bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    pub kind: OperationKind,
    pub outcome: Outcome,
    pub group: u32,
    /// The key of an `Append`, the account of a payment, or a payer.
    pub key: u32,
    pub payee: u32,
    /// The balance that a payment's reply states, or the low bits of that of a payer.
    pub balance: i32,
    pub is_deduplicated: bool,
    /// A time before the first attempt was sent.
    pub start_us: u64,
    /// `start_us` plus this is a time after the result arrived.
    pub duration_us: u32,
    /// The time from the scheduled time to `start_us`.
    pub delay_us: u32,
    /// The time from `start_us` to the send. It belongs to the call, because another client's repeat can apply it meanwhile.
    pub permit_wait_us: u32,
    /// The time that the leader states for the last attempt, or 0 if it states none.
    pub leader_time_us: u32,
    /// The first offset of a write, or the group's next offset that a read reported.
    pub offset: u64,
    /// The leader that answered.
    pub node_id: u16,
    /// The term of that leader.
    pub term: u32,
    pub detail: Option<Box<Detail>>,
}

/// The kinds of call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationKind {
    /// An unconditional append of one record.
    #[default]
    Append,
    Get,
    Read,
    /// The first call of a transfer, which gets its keys.
    TransferGet,
    /// The second call of a transfer, which appends to each key if none has changed.
    TransferAppend,
    /// Records that a subscription delivered.
    Delivery,
    /// The first attempt of a [`Payment`](crate::payment::Payment).
    Payment,
    /// Another attempt of a payment, usually by another client.
    PaymentRepeat,
    /// The first attempts of the kinds of [`TransferCall`].
    RemoteTransfer,
    Hold,
    Capture,
    Void,
    /// Another attempt of a `RemoteTransfer` or a `Hold`.
    TransferRepeat,
}

/// What the client learned about a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    #[default]
    Unknown,
    NotApplied,
    /// A condition did not hold, a payment was declined, or a hold was not open.
    Conflict,
    /// A read that succeeded, or a write that was acknowledged with two copies.
    Succeeded,
    /// A write that was acknowledged with one copy.
    SucceededSingleCopy,
}

/// The arguments and results that do not fit in [`Operation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detail {
    /// The results of a get, or the keys and conditions of a `TransferAppend`.
    Keys(KeyStates),
    /// The records of a read or a delivery.
    Range(RecordRange),
    /// The ID of the call that is repeated.
    Repeat(RecordId),
    /// The ID of the call whose hold is captured or voided.
    Hold(RecordId),
}

/// The state of each key of one call.
pub type KeyStates = SmallVec<[KeyState; 2]>;

/// A key, with the version and contents of its latest record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyState {
    pub key: u32,
    pub latest: Option<(u64, RecordSummary)>,
}

/// Consecutive records that a node returned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordRange {
    pub offsets: Range<u64>,
    /// False if the offsets of the records were not those of `offsets`.
    pub is_contiguous: bool,
    /// The result of [`compute_digest`](crate::records::compute_digest).
    pub digest: u64,
}

/// When a fault was active.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub fault: Fault,
    /// From the time at which the injection began to the time at which undoing it began.
    pub span_us: Range<u64>,
    /// The intervals in which the fault was certainly in effect. A flapping cut has several.
    pub effective_us: Vec<Range<u64>>,
    /// For a rollback, a time before the copy was taken.
    pub copy_us: Option<u64>,
    /// The first time after the fault at which every group was seen paired.
    pub restored_us: Option<u64>,
}

/// A group at the end of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupLog {
    /// The nodes that held a replica at the start or at the end.
    pub node_ids: Vec<u32>,
    /// The group's next offset before the load started.
    pub initial_offset: u64,
    /// The accounts that the preload left with another balance than the opening balance, in ascending order.
    pub initial_balances: Vec<(u32, i64)>,
    /// The offset of the first element of `records`. Above `initial_offset` if records were trimmed unread.
    pub first_offset: u64,
    pub records: Vec<RecordSummary>,
    /// Those of `records` that concern the accounts of transfers.
    pub ledger: Vec<LedgerRecord>,
    /// The lowest offset that had not been trimmed at the end.
    pub start_offset: u64,
    /// What each replica returned for the same range of offsets.
    pub copies: Vec<CopySummary>,
    /// Set if the group was not paired at the end.
    pub unpaired: Option<UnpairedGroup>,
}

/// The records of one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopySummary {
    pub node_id: u32,
    pub end_offset: u64,
    /// A hash of every offset, key and value.
    pub digest: u64,
    /// Why the replica could not be read to its end.
    pub error: Option<String>,
}

/// Why a group is not paired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnpairedGroup {
    /// What its replicas report.
    pub description: String,
    /// The only node in the replication set of the group's register, if it names one.
    pub survivor_node_id: Option<u32>,
    /// Whether a replica leads or may be elected, and none has stopped. The group must then pair by itself.
    pub has_electable_replica: bool,
}

impl History {
    pub fn get_accounts(&self) -> Accounts {
        Accounts { customer_count: self.workload.load.key_count, group_count: self.groups.len() as u32 }
    }
}

impl OperationKind {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Append | Self::TransferAppend) || self.has_idempotency_key()
    }

    pub fn has_idempotency_key(self) -> bool {
        self.is_payment() || self.is_transfer_call()
    }

    pub fn is_transfer_call(self) -> bool {
        matches!(self, Self::RemoteTransfer | Self::Hold | Self::Capture | Self::Void | Self::TransferRepeat)
    }

    pub fn is_payment(self) -> bool {
        matches!(self, Self::Payment | Self::PaymentRepeat)
    }
}

impl Outcome {
    pub fn is_success(self) -> bool {
        matches!(self, Self::Succeeded | Self::SucceededSingleCopy)
    }

    /// Returns true if the call failed or stayed unknown.
    pub fn is_miss(self) -> bool {
        matches!(self, Self::Unknown | Self::NotApplied)
    }
}

impl Operation {
    pub fn get_scheduled_us(&self) -> u64 {
        self.start_us.saturating_sub(self.delay_us.into())
    }

    pub fn get_end_us(&self) -> u64 {
        self.start_us.saturating_add(self.duration_us.into())
    }

    /// Returns the results of a get, or the conditions of a `TransferAppend`.
    pub fn get_key_states(&self) -> &[KeyState] {
        match self.detail.as_deref() {
            Some(Detail::Keys(states)) => states,
            _ => &[],
        }
    }

    /// Returns the records of a read or a delivery.
    pub fn get_range(&self) -> Option<&RecordRange> {
        match self.detail.as_deref() {
            Some(Detail::Range(range)) => Some(range),
            _ => None,
        }
    }

    /// Returns the ID of the call that a `PaymentRepeat` or a `TransferRepeat` repeats.
    pub fn get_repeated_id(&self) -> Option<RecordId> {
        match self.detail.as_deref() {
            Some(Detail::Repeat(id)) => Some(*id),
            _ => None,
        }
    }

    /// Returns the arguments, if this is the first attempt of the transfer call `id`.
    pub fn get_transfer_call(&self, id: RecordId) -> Option<TransferCall> {
        let action = match (self.kind, self.detail.as_deref()) {
            (OperationKind::RemoteTransfer, _) => TransferAction::Pay,
            (OperationKind::Hold, _) => TransferAction::Hold,
            (OperationKind::Capture, Some(Detail::Hold(hold_id))) => TransferAction::Capture(*hold_id),
            (OperationKind::Void, Some(Detail::Hold(hold_id))) => TransferAction::Void(*hold_id),
            _ => return None,
        };
        Some(TransferCall { id, action, group: self.group, payer: self.key, payee: self.payee })
    }

    /// Returns the key of each record that the operation appends.
    pub fn get_written_keys(&self) -> SmallVec<[u32; 2]> {
        match self.kind {
            OperationKind::Append => SmallVec::from_slice(&[self.key]),
            OperationKind::TransferAppend => self.get_key_states().iter().map(|state| state.key).collect(),
            OperationKind::Payment | OperationKind::PaymentRepeat => SmallVec::from_buf([self.key, RECEIPT_KEY]),
            kind if kind.is_transfer_call() => SmallVec::from_slice(&[RECEIPT_KEY]),
            _ => SmallVec::new(),
        }
    }
}

impl GroupLog {
    /// Returns the group's next offset.
    pub fn get_end_offset(&self) -> u64 {
        self.first_offset.saturating_add(self.records.len() as u64)
    }

    /// Returns the records at `offsets`, if all of them were collected.
    pub fn get_records(&self, offsets: Range<u64>) -> Option<&[RecordSummary]> {
        let get_index = |offset: u64| usize::try_from(offset.checked_sub(self.first_offset)?).ok();
        self.records.get(get_index(offsets.start)?..get_index(offsets.end)?)
    }
}
