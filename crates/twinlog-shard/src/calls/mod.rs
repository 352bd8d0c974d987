//! The state of client calls, from their admission to their reply.

mod credit_waits;
mod disk_reads;
mod queues;
mod replication_state;

use std::collections::BTreeMap;

use twinlog_consensus::{GroupId, MonotonicTime, RecordRound};
use twinlog_proto::v1::call::Request;
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_storage::{ReadId, StorageError};

pub(crate) use self::credit_waits::{CreditWait, CreditWaits};
pub(crate) use self::disk_reads::{AppendReads, DiskRead, KeyLookupResult, WaitingAppend};
pub(crate) use self::queues::{Expiry, LongPoll, PendingReply, RequestQueues, UnconfirmedRead};
pub(crate) use self::replication_state::{EntryLocation, ReplicationState};
use crate::interface::{ClientId, Output};

impl From<Call<api::AppendRequest>> for Call {
    fn from(call: Call<api::AppendRequest>) -> Self {
        Self { caller: call.caller, request: Request::Append(call.request) }
    }
}

/// The receiver of one reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    /// `None` for an operator request, whose ID is `call_id`.
    pub client_id: Option<ClientId>,
    pub call_id: u64,
    pub arrived_at: MonotonicTime,
    pub deadline: MonotonicTime,
    /// The call's share of `max_pending_call_bytes`.
    pub charged_bytes: usize,
    /// Taken at the call's arrival (R8).
    pub record_round: RecordRound,
    /// True once the keys of an append that waits for its predecessor have been requested from the disk.
    pub has_prefetched_keys: bool,
    /// True unless the request has `no_forward`. Such a caller does not watch the other replica, so a replica that is
    /// cut off must not hold its call. One that has lost the cut holds none.
    pub is_redirectable: bool,
    /// That of a transfer, once it has started.
    pub credit_wait_ms: u32,
}

/// A validated call that has not been answered or logged.
#[derive(Debug)]
pub(crate) struct Call<R = Request> {
    pub caller: Caller,
    pub request: R,
}

/// The memory, the disk reads and the unsent replies of a node's calls.
#[derive(Default)]
pub(crate) struct NodeCalls {
    pending_bytes: usize,
    replies: BTreeMap<ClientId, Vec<api::CallReply>>,
    disk_reads: BTreeMap<ReadId, (GroupId, DiskRead)>,
    pub credit_waits: CreditWaits,
}

impl NodeCalls {
    /// Returns the memory of the unanswered calls.
    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub fn charge_memory(&mut self, caller: &mut Caller, byte_count: usize) {
        caller.charged_bytes += byte_count;
        self.pending_bytes += byte_count;
    }

    pub fn release_memory(&mut self, caller: Caller) {
        self.pending_bytes -= caller.charged_bytes;
    }

    pub fn add_disk_read(&mut self, read_id: ReadId, group_id: GroupId, read: DiskRead) {
        self.disk_reads.insert(read_id, (group_id, read));
    }

    pub fn take_disk_read(&mut self, read_id: ReadId) -> Option<(GroupId, DiskRead)> {
        self.disk_reads.remove(&read_id)
    }

    pub fn find_disk_read_caller(&self, read_id: ReadId) -> Option<Caller> {
        self.disk_reads.get(&read_id).map(|(_, read)| read.get_caller())
    }

    /// Returns the disk reads whose group and deadline satisfy `is_selected`.
    pub fn select_disk_reads(&self, is_selected: impl Fn(GroupId, MonotonicTime) -> bool) -> Vec<ReadId> {
        let reads =
            self.disk_reads.iter().filter(|(_, (group_id, read))| is_selected(*group_id, read.get_caller().deadline));
        reads.map(|(read_id, _)| *read_id).collect()
    }

    pub fn add_reply(&mut self, client_id: ClientId, reply: api::CallReply) {
        self.replies.entry(client_id).or_default().push(reply);
    }

    /// Outputs the replies of this loop iteration, in one batch per client.
    pub fn output_replies(&mut self, outputs: &mut Vec<Output>) {
        while let Some((client_id, replies)) = self.replies.pop_first() {
            outputs.push(Output::Replies { client_id, replies });
        }
    }
}

/// Converts the failure of a read from storage. The call that needed it has changed nothing.
pub(super) fn convert_storage_error(error: StorageError) -> api::Error {
    let code = match error {
        StorageError::OffsetOutOfRange { .. } | StorageError::ScanTrimmed { .. } => ErrorCode::OffsetOutOfRange,
        StorageError::ValuesTooLarge { .. } => ErrorCode::InvalidArgument,
        StorageError::TooManyReads(_) | StorageError::SlowLookups(_) | StorageError::TooManyScans(_) => {
            ErrorCode::Overloaded
        }
        StorageError::Damaged { .. } | StorageError::Lost { .. } => ErrorCode::DataDamaged,
        _ => ErrorCode::Unavailable,
    };
    let repair_pending = matches!(error, StorageError::Damaged { .. });
    api::Error { repair_pending, ..api::Error::not_applied(code, error.to_string()) }
}
