//! The calls of clients, from admission to reply.
//!
//! After [`admission`], a call waits in exactly one queue of its group, or in [`disk_reads`]:
//! - without a leader that can serve it, it is *parked* in [`dispatch`];
//! - a write is evaluated in [`decision`] and logged in [`append`], and its reply waits in [`release`];
//! - a read waits for its proof of leadership in [`read`].

mod admission;
mod append;
mod cursors;
mod decision;
mod disk_reads;
mod dispatch;
mod entry_pages;
mod errors;
mod history;
mod log_tail;
mod producer_memory;
mod read;
mod readiness;
mod release;
mod restore;
mod scan;

use std::collections::VecDeque;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime};
use twinlog_proto::v1 as api;
use twinlog_proto::v1::call_reply::Result as Reply;
pub(crate) use twinlog_state_machine::LogTail;

pub(crate) use self::history::HistoryProgress;
use self::read::{LongPoll, UnconfirmedRead};
use self::release::PendingReply;
use crate::calls::{Call, Caller};
use crate::context::ShardContext;
use crate::{AdminReply, ClientId, Output};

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

/// The waiting calls of one group.
#[derive(Default)]
pub(crate) struct GroupCalls {
    parked: VecDeque<Call>,
    /// Appends whose `after_sequence` may belong to an append that waits for a disk read.
    awaiting_predecessor: VecDeque<Call>,
    append_disk_read_count: usize,
    /// In ascending order of index.
    awaiting_commit: VecDeque<PendingReply>,
    /// Committed, and waiting for a probe, a second copy or a proof of leadership.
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
            group_id: GroupId(0),
            arrived_at: self.now.monotonic,
            deadline,
            charged_bytes: 0,
            probe_sequence: self.probes.take_sequence(),
            has_prefetched_keys: false,
            is_redirectable: false,
        }
    }

    fn send_reply(&mut self, caller: Caller, mut reply: Reply) {
        self.calls.pending_bytes -= caller.charged_bytes;
        if let Reply::Error(error) = &mut reply {
            error.metadata_version = self.metadata.version;
            self.counters.failed_calls += 1;
            self.renumber_group(caller.group_id, error);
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
