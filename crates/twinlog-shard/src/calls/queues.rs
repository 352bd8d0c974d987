//! The queues in which the calls of one group wait.

use std::collections::VecDeque;
use std::mem;

use twinlog_consensus::{LogIndex, MonotonicTime, ReadRound};
use twinlog_proto::v1::{self as api, call::Request, call_reply::Result as Reply};

use super::{Call, Caller, EntryLocation};
use crate::stages::CommitInput;

/// The size up to which [`RequestQueues::find_excess_caller`] keeps a single queued call.
const MAX_KEPT_CALL_BYTES: usize = 4 << 10;

/// Selects the calls that have waited long enough.
#[derive(Clone, Copy)]
pub(crate) struct Expiry {
    pub now: MonotonicTime,
    pub is_cut_off: bool,
    /// The other rack takes the group over, so even a caller with `no_forward` must go there.
    pub is_yielding: bool,
}

impl Expiry {
    fn ends_call(self, caller: &Caller) -> bool {
        caller.deadline <= self.now || self.is_yielding || (self.is_cut_off && caller.is_redirectable)
    }
}

/// A get or a read that waits for its proof of leadership.
pub(crate) struct UnconfirmedRead {
    pub read_round: ReadRound,
    pub call: Call,
}

/// A confirmed read at the end of the log that waits for a record. If none comes, its empty reply describes the time
/// of the confirmation.
pub(crate) struct LongPoll {
    pub end_time: MonotonicTime,
    /// The offset at which the read starts. `None` until its `from_time` is resolved.
    pub start_offset: Option<u64>,
    pub call: Call<api::ReadRequest>,
}

impl LongPoll {
    /// The `wait_ms` of `call` counts from `start_time`.
    pub fn new(call: Call<api::ReadRequest>, start_time: MonotonicTime, start_offset: Option<u64>) -> Self {
        let wait = std::time::Duration::from_millis(call.request.wait_ms.into());
        Self { end_time: call.caller.deadline.min(start_time + wait), start_offset, call }
    }

    /// Returns whether the poll is answered at its next turn, even without a record.
    pub fn has_ended(&self) -> bool {
        self.call.request.wait_ms == 0
    }

    /// Returns whether a log with these offsets may have something to report.
    pub fn is_due(&self, next_offset: u64, two_copy_offset: u64) -> bool {
        self.start_offset != Some(next_offset)
            || self.call.request.known_two_copy_offset.is_some_and(|known_offset| known_offset < two_copy_offset)
    }
}

/// A reply that is decided and not yet released.
pub(crate) struct PendingReply {
    pub caller: Caller,
    pub reply: Reply,
    /// The last entry that the decision saw.
    pub required_index: LogIndex,
    pub own_entry: EntryLocation,
    pub needs_two_copies: bool,
    /// Set unless the commit of a new entry proves the leadership.
    pub read_round: Option<ReadRound>,
    pub logged_at: MonotonicTime,
    pub committed_at: MonotonicTime,
    pub commit_input: CommitInput,
}

impl PendingReply {
    /// Returns the error for a reply that will not be released.
    pub fn create_failure(&self, error: api::Error) -> api::Error {
        if self.own_entry.index == LogIndex(0) {
            error
        } else {
            api::Error { outcome: api::Outcome::Unknown.into(), ..error }
        }
    }
}

/// The waiting calls of one group. Each is in exactly one queue, unless it waits for a disk read.
#[derive(Default)]
pub(crate) struct RequestQueues {
    awaiting_leader: VecDeque<Call>,
    /// Writes that a solo leader does not log, because the witness confirms no earlier ones.
    awaiting_witness: VecDeque<Call>,
    /// Appends whose `after_sequence` may belong to an append that waits for a disk read.
    awaiting_predecessor: VecDeque<Call>,
    append_disk_read_count: usize,
    /// In ascending order of index.
    awaiting_commit: VecDeque<PendingReply>,
    /// Committed, and waiting for a second copy or a confirmation of the leadership.
    held_replies: Vec<PendingReply>,
    /// Set if one of `held_replies` may have become releasable. An isolated leader holds thousands of them.
    is_reply_check_due: bool,
    two_copy_index: LogIndex,
    unconfirmed_reads: VecDeque<UnconfirmedRead>,
    long_polls: Vec<LongPoll>,
}

impl RequestQueues {
    /// Returns whether no client waits for the group.
    pub fn is_empty(&self) -> bool {
        !self.awaits_peer()
            && self.awaiting_leader.is_empty()
            && self.awaiting_witness.is_empty()
            && self.awaiting_predecessor.is_empty()
            && self.held_replies.is_empty()
            && self.long_polls.is_empty()
    }

    /// Returns whether a call of a paired leader needs an acknowledgement of the peer.
    pub fn awaits_peer(&self) -> bool {
        !self.awaiting_commit.is_empty() || !self.unconfirmed_reads.is_empty()
    }

    pub fn awaits_leader(&self) -> bool {
        !self.awaiting_leader.is_empty()
    }

    pub fn awaits_witness(&self) -> bool {
        !self.awaiting_witness.is_empty()
    }

    /// Returns whether a waiting call would be answered on one copy. A long poll is confirmed already.
    pub fn has_call_for_single_copy(&self) -> bool {
        self.awaits_leader()
            || self.awaits_witness()
            || !self.unconfirmed_reads.is_empty()
            || self.awaiting_commit.iter().chain(&self.held_replies).any(|pending| !pending.needs_two_copies)
    }

    /// Returns whether the oldest queued call is the query with which a client looks for the successor of a silent leader.
    fn has_hedged_call(&self) -> bool {
        self.awaiting_leader.front().is_some_and(|call| call.request.is_leader_query())
    }

    /// Returns whether the oldest or the newest queued call is a query whose client has found the leader silent.
    pub fn has_report_of_silent_leader(&self) -> bool {
        let calls = [self.awaiting_leader.front(), self.awaiting_leader.back()];
        calls
            .into_iter()
            .flatten()
            .any(|call| matches!(&call.request, Request::GetLeader(query) if query.is_leader_silent))
    }

    /// Returns whether calls wait for a leader, and the oldest and the newest of them are such queries.
    pub fn awaits_leader_only_for_queries(&self) -> bool {
        self.has_hedged_call() && self.awaiting_leader.back().is_some_and(|call| call.request.is_leader_query())
    }

    /// Returns whether the oldest or the newest call that waits for a leader is an append.
    pub fn has_queued_append(&self) -> bool {
        let calls = [self.awaiting_leader.front(), self.awaiting_leader.back()];
        calls.into_iter().flatten().any(|call| matches!(call.request, Request::Append(_)))
    }

    pub fn is_newest_call_redirectable(&self) -> bool {
        self.awaiting_leader.back().is_some_and(|call| call.caller.is_redirectable)
    }

    /// Returns the arrival time of the oldest call that waits for a leader, a commit or a confirmation.
    pub fn find_oldest_arrival_time(&self) -> Option<MonotonicTime> {
        let calls = [
            self.awaiting_leader.front(),
            self.awaiting_witness.front(),
            self.unconfirmed_reads.front().map(|read| &read.call),
        ];
        let replies = self.awaiting_commit.front().into_iter().chain(self.held_replies.first());
        let callers = calls.into_iter().flatten().map(|call| call.caller).chain(replies.map(|pending| pending.caller));
        callers.map(|caller| caller.arrived_at).min()
    }

    /// Returns when the first write that waits for its commit was logged.
    pub fn find_oldest_logging_time(&self) -> Option<MonotonicTime> {
        self.awaiting_commit.front().map(|pending| pending.logged_at)
    }

    pub fn queue_for_leader(&mut self, call: Call) {
        self.awaiting_leader.push_back(call);
    }

    /// Queues a call that had started, and therefore precedes all others.
    pub fn requeue_for_leader(&mut self, call: Call) {
        self.awaiting_leader.push_front(call);
    }

    /// Removes the oldest call that waits for a leader.
    pub fn pop_queued_call(&mut self) -> Option<Call> {
        self.awaiting_leader.pop_front()
    }

    pub fn queue_for_witness(&mut self, call: Call) {
        self.awaiting_witness.push_back(call);
    }

    /// Moves the writes that wait for the witness before the calls that wait for a leader.
    pub fn end_witness_wait(&mut self) {
        self.awaiting_witness.append(&mut self.awaiting_leader);
        mem::swap(&mut self.awaiting_witness, &mut self.awaiting_leader);
    }

    pub fn queue_for_predecessor(&mut self, call: Call) {
        self.awaiting_predecessor.push_back(call);
    }

    pub fn has_append_disk_read(&self) -> bool {
        self.append_disk_read_count > 0
    }

    pub fn start_append_disk_read(&mut self) {
        self.append_disk_read_count += 1;
    }

    pub fn end_append_disk_read(&mut self) {
        self.append_disk_read_count = self.append_disk_read_count.saturating_sub(1);
    }

    /// Removes the appends that wait for a predecessor.
    pub fn take_successors(&mut self) -> VecDeque<Call> {
        mem::take(&mut self.awaiting_predecessor)
    }

    /// Returns the caller of the newest call that has not started, unless that call is small and the only one.
    pub fn find_excess_caller(&self) -> Option<Caller> {
        let caller = self.awaiting_leader.back().or(self.awaiting_witness.back())?.caller;
        let call_count = self.awaiting_leader.len() + self.awaiting_witness.len();
        (call_count > 1 || caller.charged_bytes > MAX_KEPT_CALL_BYTES).then_some(caller)
    }

    /// Removes the call of [`Self::find_excess_caller`].
    pub fn remove_excess_call(&mut self) {
        self.awaiting_leader.pop_back().or_else(|| self.awaiting_witness.pop_back());
    }

    pub fn queue_for_commit(&mut self, pending: PendingReply) {
        self.awaiting_commit.push_back(pending);
    }

    pub fn pop_committed_reply(&mut self, commit_index: LogIndex) -> Option<PendingReply> {
        self.awaiting_commit.pop_front_if(|pending| pending.required_index <= commit_index)
    }

    pub fn hold_reply(&mut self, pending: PendingReply) {
        self.held_replies.push(pending);
    }

    pub fn has_held_replies(&self) -> bool {
        !self.held_replies.is_empty()
    }

    pub fn set_two_copy_index(&mut self, index: LogIndex) {
        self.is_reply_check_due |= mem::replace(&mut self.two_copy_index, index) != index;
    }

    /// Records that a held reply may have become releasable.
    pub fn request_reply_check(&mut self) {
        self.is_reply_check_due = true;
    }

    /// Removes the held replies if their check is due.
    pub fn take_replies_to_check(&mut self) -> Vec<PendingReply> {
        if mem::take(&mut self.is_reply_check_due) { mem::take(&mut self.held_replies) } else { Vec::new() }
    }

    pub fn queue_for_confirmation(&mut self, read: UnconfirmedRead) {
        self.unconfirmed_reads.push_back(read);
    }

    pub fn get_oldest_unconfirmed_read(&self) -> Option<&UnconfirmedRead> {
        self.unconfirmed_reads.front()
    }

    pub fn pop_unconfirmed_read(&mut self) -> Option<Call> {
        self.unconfirmed_reads.pop_front().map(|read| read.call)
    }

    pub fn add_long_poll(&mut self, poll: LongPoll) {
        self.long_polls.push(poll);
    }

    pub fn has_long_polls(&self) -> bool {
        !self.long_polls.is_empty()
    }

    pub fn has_due_long_poll(&self, is_due: impl Fn(&LongPoll) -> bool) -> bool {
        self.long_polls.iter().any(is_due)
    }

    /// Ends the wait of the polls whose time is over, and returns whether there are any.
    pub fn end_long_polls(&mut self, now: MonotonicTime) -> bool {
        self.long_polls.iter_mut().filter(|poll| poll.end_time <= now).for_each(|poll| poll.call.request.wait_ms = 0);
        self.has_due_long_poll(LongPoll::has_ended)
    }

    /// Removes the oldest `max_count` of the selected polls.
    pub fn take_long_polls(&mut self, max_count: usize, is_due: impl Fn(&LongPoll) -> bool) -> Vec<LongPoll> {
        self.long_polls.extract_if(.., |poll| is_due(poll)).take(max_count).collect()
    }

    /// Makes every call without a decided reply wait for the next leader.
    pub fn requeue_undecided_calls(&mut self) {
        self.end_witness_wait();
        let mut calls = self.take_successors();
        calls.extend(mem::take(&mut self.unconfirmed_reads).into_iter().map(|read| read.call));
        for LongPoll { call, .. } in mem::take(&mut self.long_polls) {
            calls.push_back(Call { caller: call.caller, request: Request::Read(call.request) });
        }
        calls.append(&mut self.awaiting_leader);
        self.awaiting_leader = calls;
    }

    /// Removes the expired calls that have no decided reply, other than long polls.
    pub fn take_expired_calls(&mut self, expiry: Expiry) -> Vec<Caller> {
        let mut callers = Vec::new();
        let mut retain_call = |call: &Call| {
            let is_expired = expiry.ends_call(&call.caller);
            callers.extend(is_expired.then_some(call.caller));
            !is_expired
        };
        self.unconfirmed_reads.retain(|read| retain_call(&read.call));
        for queue in [&mut self.awaiting_leader, &mut self.awaiting_witness, &mut self.awaiting_predecessor] {
            queue.retain(&mut retain_call);
        }
        callers
    }

    pub fn take_expired_replies(&mut self, expiry: Expiry) -> Vec<PendingReply> {
        let is_expired = |pending: &PendingReply| expiry.ends_call(&pending.caller);
        let mut expired: Vec<_> = self.held_replies.extract_if(.., |pending| is_expired(pending)).collect();
        if self.awaiting_commit.iter().any(is_expired) {
            let mut awaiting_commit = Vec::from(mem::take(&mut self.awaiting_commit));
            expired.extend(awaiting_commit.extract_if(.., |pending| is_expired(pending)));
            self.awaiting_commit = awaiting_commit.into();
        }
        expired
    }

    pub fn take_all_replies(&mut self) -> Vec<PendingReply> {
        let mut replies = mem::take(&mut self.held_replies);
        replies.extend(self.awaiting_commit.drain(..));
        replies
    }

    /// Starts to load the oldest reply that waits for a commit.
    pub fn prefetch_replies(&self) {
        twinlog_consensus::prefetch_front(&self.awaiting_commit);
    }

    /// Frees the capacity that a burst of calls has left.
    pub fn release_unused_memory(&mut self) {
        self.awaiting_leader.shrink_to_fit();
        self.awaiting_witness.shrink_to_fit();
        self.awaiting_predecessor.shrink_to_fit();
        self.awaiting_commit.shrink_to(4);
        self.held_replies.shrink_to_fit();
        self.unconfirmed_reads.shrink_to(4);
        self.long_polls.shrink_to_fit();
    }
}
