//! The calls of clients, from admission to reply.
//!
//! After [`admission`], a call waits in exactly one queue of its group, or in [`disk_reads`]:
//! - without a leader that can serve it, it is *parked* in [`dispatch`];
//! - a write is evaluated in [`decision`] and logged in [`append`], and its reply waits in [`release`];
//! - a read waits for its proof of leadership in [`read`].

mod admission;
mod append;
mod decision;
mod disk_reads;
mod dispatch;
mod errors;
mod log_tail;
mod producer_memory;
mod read;
mod read_reply;
mod readiness;
mod release;
mod scan;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime, RecordRound};
use twinlog_proto::v1::{self as api, call::Request, call_reply::Result as Reply};
use twinlog_state_machine::CommandEncoder;
pub(crate) use twinlog_state_machine::LogTail;
use twinlog_storage::ReadId;

use self::disk_reads::DiskRead;
use self::read::{LongPoll, UnconfirmedRead};
pub use self::read_reply::UnbuiltReadReply;
pub use self::readiness::UnreadyReason;
use self::release::PendingReply;
use crate::context::ShardContext;
use crate::{AdminReply, ClientId, Output};

/// The receiver of one reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    /// `None` for an operator request, whose ID is `call_id`.
    client_id: Option<ClientId>,
    call_id: u64,
    arrived_at: MonotonicTime,
    deadline: MonotonicTime,
    /// The call's share of `max_pending_call_bytes`.
    charged_bytes: usize,
    /// Taken at the call's arrival (R8).
    record_round: RecordRound,
    /// True once the keys of an append that waits for its predecessor have been requested from the disk.
    has_prefetched_keys: bool,
    /// True unless the request has `no_forward`. Such a caller does not watch the other replica, so a replica that is
    /// cut off must not hold its call.
    is_redirectable: bool,
}

/// Selects the calls that have waited long enough.
#[derive(Clone, Copy)]
struct Expiry {
    now: MonotonicTime,
    is_cut_off: bool,
}

impl Expiry {
    fn ends_call(self, caller: &Caller) -> bool {
        caller.deadline <= self.now || (self.is_cut_off && caller.is_redirectable)
    }
}

/// A validated call that has not been answered or logged.
#[derive(Debug)]
struct Call<R = Request> {
    caller: Caller,
    request: R,
}

/// The call state that the groups of a node share.
#[derive(Default)]
pub(crate) struct NodeCalls {
    pub pending_bytes: usize,
    pub encoder: CommandEncoder,
    replies: BTreeMap<ClientId, Vec<api::CallReply>>,
    disk_reads: BTreeMap<ReadId, (GroupId, DiskRead)>,
    /// The groups that have had a waiting call since the last tick.
    waiting_groups: Vec<GroupId>,
    /// As of the last tick.
    unready_reason: Option<UnreadyReason>,
    contact_check: Option<readiness::ContactCheck>,
}

impl NodeCalls {
    /// Outputs the replies of this loop iteration, in one batch per client.
    pub fn output_replies(&mut self, outputs: &mut Vec<Output>) {
        while let Some((client_id, replies)) = self.replies.pop_first() {
            outputs.push(Output::Replies { client_id, replies });
        }
    }
}

/// The waiting calls of one group.
#[derive(Default)]
pub(crate) struct GroupCalls {
    parked: VecDeque<Call>,
    /// Writes that a solo leader does not log, because the store confirms no record of the node.
    awaiting_store: VecDeque<Call>,
    /// Appends whose `after_sequence` may belong to an append that waits for a disk read.
    awaiting_predecessor: VecDeque<Call>,
    append_disk_read_count: usize,
    /// In ascending order of index.
    awaiting_commit: VecDeque<PendingReply>,
    /// Committed, and waiting for a second copy or a proof of leadership.
    awaiting_proof: Vec<PendingReply>,
    /// Set if a reply in `awaiting_proof` may have become releasable. An isolated leader holds thousands of them.
    pub has_new_proof: bool,
    two_copy_index: LogIndex,
    unconfirmed_reads: VecDeque<UnconfirmedRead>,
    long_polls: Vec<LongPoll>,
    is_in_waiting_groups: bool,
}

impl GroupCalls {
    /// Returns whether no client waits for the group.
    pub fn is_empty(&self) -> bool {
        self.awaiting_commit.is_empty()
            && self.parked.is_empty()
            && self.awaiting_store.is_empty()
            && self.awaiting_predecessor.is_empty()
            && self.awaiting_proof.is_empty()
            && self.unconfirmed_reads.is_empty()
            && self.long_polls.is_empty()
    }

    /// Starts to load the oldest reply that waits for a commit.
    pub fn prefetch_replies(&self) {
        twinlog_consensus::prefetch_front(&self.awaiting_commit);
    }

    /// Frees the capacity that a burst of calls has left.
    pub fn release_unused_memory(&mut self) {
        self.parked.shrink_to_fit();
        self.awaiting_store.shrink_to_fit();
        self.awaiting_predecessor.shrink_to_fit();
        self.awaiting_commit.shrink_to(4);
        self.awaiting_proof.shrink_to_fit();
        self.unconfirmed_reads.shrink_to(4);
        self.long_polls.shrink_to_fit();
    }
}

impl ShardContext {
    fn create_caller(&self, client_id: Option<ClientId>, call_id: u64, timeout_ms: u32) -> Caller {
        let deadline = self.now.monotonic + Duration::from_millis(timeout_ms.into());
        Caller {
            client_id,
            call_id,
            arrived_at: self.now.monotonic,
            deadline,
            charged_bytes: 0,
            record_round: self.record_waits.next_round,
            has_prefetched_keys: false,
            is_redirectable: false,
        }
    }

    fn send_reply(&mut self, caller: Caller, mut reply: Reply) {
        self.calls.pending_bytes -= caller.charged_bytes;
        if let Reply::Error(error) = &mut reply {
            error.metadata_version = self.metadata.version;
            self.counters.failed_calls += 1;
        }
        let request_id = caller.call_id;
        match (caller.client_id, reply) {
            (Some(client_id), reply) => {
                let reply = api::CallReply { id: caller.call_id, result: Some(reply) };
                self.calls.replies.entry(client_id).or_default().push(reply);
            }
            (None, reply) => {
                self.outputs.push(Output::AdminReply { request_id, reply: reply.try_into().map(AdminReply::Read) });
            }
        }
    }

    fn record_key_lookup(&mut self, caller: Caller) {
        self.stages.record_key_lookup(self.now.monotonic.duration_since(caller.arrived_at));
    }

    fn refuse_call(&mut self, caller: Caller, error: api::Error) {
        self.send_reply(caller, Reply::Error(error));
    }
}
