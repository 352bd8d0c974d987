//! The calls of clients that a node holds outside its groups: their callers, replies and disk reads.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime};
use twinlog_proto::v1 as api;
use twinlog_proto::v1::call::Request;
use twinlog_state_machine::{CommandEncoder, IndexValue, Record};
use twinlog_storage::ReadId;
use twinlog_witness_scheduler::ProbeSequence;

use crate::{ClientId, Output, UnreadyReason};

/// The receiver of one reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    /// `None` for an operator request, whose ID is `call_id`.
    pub client_id: Option<ClientId>,
    pub call_id: u64,
    /// 0 until the call has been admitted.
    pub group_id: GroupId,
    pub arrived_at: MonotonicTime,
    pub deadline: MonotonicTime,
    /// The call's share of `max_pending_call_bytes`.
    pub charged_bytes: usize,
    /// Taken at the call's arrival (R9).
    pub probe_sequence: ProbeSequence,
    /// True once the keys of an append that waits for its predecessor have been requested from the disk.
    pub has_prefetched_keys: bool,
    /// True unless the request has `no_forward`. Such a caller does not watch the other replica, so a replica that is
    /// cut off must not hold its call.
    pub is_redirectable: bool,
}

/// A validated call that has not been answered or logged.
#[derive(Debug)]
pub(crate) struct Call<R = Request> {
    pub caller: Caller,
    pub request: R,
}

/// The call state that the groups of a node share.
#[derive(Default)]
pub(crate) struct NodeCalls {
    pub pending_bytes: usize,
    pub encoder: CommandEncoder,
    pub replies: BTreeMap<ClientId, Vec<api::CallReply>>,
    pub disk_reads: BTreeMap<ReadId, (GroupId, DiskRead)>,
    /// The groups that have had a waiting call since the last tick.
    pub waiting_groups: Vec<GroupId>,
    /// The groups in which a write waits for a probe (R9).
    pub probe_groups: BTreeSet<GroupId>,
    pub proven_sequence: Option<ProbeSequence>,
    /// As of the last tick.
    pub unready_reason: Option<UnreadyReason>,
    pub contact_check: Option<ContactCheck>,
}

impl NodeCalls {
    /// Outputs the replies of this loop iteration, in one batch per client.
    pub fn output_replies(&mut self, outputs: &mut Vec<Output>) {
        while let Some((client_id, replies)) = self.replies.pop_first() {
            outputs.push(Output::Replies { client_id, replies });
        }
    }
}

/// A call that waits for a disk read.
pub(crate) enum DiskRead {
    Append(WaitingAppend),
    Get { call: Call<api::GetRequest>, header: api::ReplyHeader },
    Records { call: Call<api::ReadRequest>, reply: api::ReadReply },
    History { call: Call<api::HistoryRequest>, header: api::ReplyHeader },
    Entries(EntryPage),
    Scan { caller: Caller, header: api::ReplyHeader },
}

impl DiskRead {
    pub(crate) fn get_caller(&self) -> Caller {
        match self {
            Self::Append(append) => append.call.caller,
            Self::Get { call, .. } => call.caller,
            Self::Records { call, .. } => call.caller,
            Self::History { call, .. } => call.caller,
            Self::Entries(page) => page.caller,
            Self::Scan { caller, .. } => *caller,
        }
    }
}

/// An append that waits for a disk read.
pub(crate) struct WaitingAppend {
    pub call: Call<api::AppendRequest>,
    pub reads: AppendReads,
}

/// What the latest disk read of an append has asked for, and its result. That is exact only when it is delivered.
#[derive(Default)]
pub(crate) struct AppendReads {
    pub includes_producer: bool,
    pub index_values: Option<Vec<Option<IndexValue>>>,
    /// The records of the result that the append may repeat. Empty if they cannot be read.
    pub logged_records: Option<Vec<Record>>,
}

impl AppendReads {
    /// Drops the results before a further wait, after which they would be out of date.
    pub fn discard_results(&mut self) {
        self.index_values = None;
        self.logged_records = None;
    }
}

/// A page of entries that is being read.
pub(crate) struct EntryPage {
    pub caller: Caller,
    /// Has the state at the start of the read, and as `last_index` the end of a page without entries.
    pub reply: Box<api::ReadEntriesReply>,
    pub idempotency_start_index: LogIndex,
}

/// A probe that tells an unreachable store from one whose register calls are slow or fail, as in a large failover.
#[derive(Clone, Copy)]
pub(crate) struct ContactCheck {
    pub sequence: ProbeSequence,
    pub started_at: MonotonicTime,
    /// As of the last tick.
    pub is_overdue: bool,
}
