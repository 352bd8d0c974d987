//! The calls of clients, from admission to reply.
//!
//! A call waits in exactly one queue of its group, or for one disk read:
//! - without a leader that can serve it, it is *parked* (this module);
//! - a write is evaluated and logged in [`append`], and its reply waits in [`release`];
//! - a read waits for its proof of leadership in [`read`].

mod append;
mod conditions;
mod log_tail;
mod read;
mod release;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use twinlog_consensus::{BlockedReason, CommitMode, GroupId, LogIndex, MonotonicTime};
use twinlog_proto::v1::{self as api, ErrorCode, call::Request, call_reply::Result as Reply};
use twinlog_storage::{CommandEncoder, StorageError, Ticket};
use twinlog_witness::ProbeTicket;

pub(crate) use self::log_tail::LogTail;
use self::read::{LongPoll, UnconfirmedRead};
use self::release::PendingReply;
use crate::group::Group;
use crate::host::Host;
use crate::peers::Suspicion;
use crate::prefetch::PREFETCH_BATCH_SIZE;
use crate::{AdminReply, ClientId, Output, Shard};

/// The memory of a waiting call, apart from its keys and values.
const CALL_OVERHEAD_BYTES: usize = 512;

/// The receiver of one reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    /// `None` for an operator request, whose ID is `call_id`.
    client_id: Option<ClientId>,
    call_id: u64,
    deadline: MonotonicTime,
    /// The call's share of `max_pending_call_bytes`.
    charged_bytes: usize,
    /// Taken at the call's arrival (R9).
    probe_ticket: ProbeTicket,
}

/// A validated call that has not been answered or logged.
#[derive(Debug)]
struct Call<R = Request> {
    caller: Caller,
    request: R,
}

/// A call that waits for a disk read.
enum DiskRead {
    Append(append::WaitingAppend),
    Get { call: Call<api::GetRequest>, header: api::ReplyHeader },
    Records { caller: Caller, reply: api::ReadReply },
}

impl DiskRead {
    fn get_caller(&self) -> Caller {
        match self {
            Self::Append(append) => append.call.caller,
            Self::Get { call, .. } => call.caller,
            Self::Records { caller, .. } => *caller,
        }
    }
}

/// The call state that the groups of a node share.
#[derive(Default)]
pub(crate) struct NodeCalls {
    pub pending_bytes: usize,
    pub encoder: CommandEncoder,
    replies: BTreeMap<ClientId, Vec<api::CallReply>>,
    disk_reads: BTreeMap<Ticket, (GroupId, DiskRead)>,
    /// The groups that have had a waiting call since the last tick.
    waiting_groups: Vec<GroupId>,
    /// The groups in which a write waits for a probe (R9).
    probe_groups: BTreeSet<GroupId>,
    proven_ticket: Option<ProbeTicket>,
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

impl Host {
    fn create_caller(&self, client_id: Option<ClientId>, call_id: u64, timeout_ms: u32) -> Caller {
        let deadline = self.now.monotonic + Duration::from_millis(timeout_ms.into());
        Caller { client_id, call_id, deadline, charged_bytes: 0, probe_ticket: self.probes.take_ticket() }
    }

    fn reply(&mut self, caller: Caller, mut reply: Reply) {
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

    fn refuse(&mut self, caller: Caller, error: api::Error) {
        self.reply(caller, Reply::Error(error));
    }

    /// Returns the refusal of a call for a group of which this node has no replica.
    pub(crate) fn create_no_replica_error(&self, group_id: GroupId) -> api::Error {
        let node_id = self.get_node_id().0;
        let hint =
            self.get_placement(group_id).and_then(|placement| placement.list_node_ids().find(|id| *id != node_id));
        api::Error::not_applied(ErrorCode::NotLeader, format!("node {node_id} has no replica of group {group_id}"))
            .with_leader_hint(hint)
    }
}

/// Converts the failure of a read from storage. The call that needed it has changed nothing.
fn convert_storage_error(error: StorageError) -> api::Error {
    let code = match error {
        StorageError::OffsetOutOfRange { .. } => ErrorCode::OffsetOutOfRange,
        StorageError::ValuesTooLarge { .. } => ErrorCode::InvalidArgument,
        StorageError::TooManyReads(_) => ErrorCode::Overloaded,
        StorageError::Damaged { .. } => ErrorCode::DataDamaged,
        _ => ErrorCode::Unavailable,
    };
    api::Error::not_applied(code, error.to_string())
}

/// Returns the memory that `request` holds while it waits.
fn estimate_call_bytes(request: &Request) -> usize {
    CALL_OVERHEAD_BYTES
        + match request {
            Request::Append(append) => {
                let record_bytes =
                    append.records.iter().map(|record| size_of_val(record) + record.key.len() + record.value.len());
                let condition_bytes = append
                    .conditions
                    .iter()
                    .map(|condition| size_of_val(condition) + condition.get_key().map_or(0, |key| key.len()));
                record_bytes.chain(condition_bytes).sum()
            }
            Request::Get(get) => get.keys.iter().map(|key| size_of_val(key) + key.len()).sum(),
            Request::Read(_) | Request::Trim(_) => 0,
        }
}

impl Shard {
    pub(crate) fn handle_calls(&mut self, client_id: ClientId, calls: Vec<api::Call>) {
        self.host.counters.calls += calls.len() as u64;
        let mut calls = calls.into_iter();
        while calls.len() > 0 {
            self.prefetch_for_calls(&calls.as_slice()[..calls.len().min(PREFETCH_BATCH_SIZE)]);
            for call in calls.by_ref().take(PREFETCH_BATCH_SIZE) {
                let caller = self.host.create_caller(Some(client_id), call.id, call.get_effective_timeout_ms());
                if let Err(error) = self.admit_call(caller, call.request) {
                    self.host.refuse(caller, error);
                }
            }
        }
    }

    fn admit_call(&mut self, mut caller: Caller, request: Option<Request>) -> Result<(), api::Error> {
        let host = &mut self.host;
        let request = request.ok_or_else(|| api::Error::invalid_argument("the call has no request"))?;
        let group_id = GroupId(request.validate_and_resolve_group(&host.metadata)?);
        let group = self.groups.get_mut(group_id).ok_or_else(|| host.create_no_replica_error(group_id))?;
        if host.calls.pending_bytes >= host.config.max_pending_call_bytes {
            host.counters.overloaded_calls += 1;
            let limit = host.config.max_pending_call_bytes;
            let message = format!("the unanswered calls of the node have reached the limit of {limit} bytes");
            return Err(api::Error::not_applied(ErrorCode::Overloaded, message));
        }
        caller.charged_bytes = estimate_call_bytes(&request);
        host.calls.pending_bytes += caller.charged_bytes;
        group.accept_call(host, Call { caller, request });
        Ok(())
    }

    /// Answers the calls whose deadline has passed.
    pub(crate) fn expire_calls(&mut self) {
        let now = self.host.now.monotonic;
        self.refuse_disk_reads(|_, deadline| deadline <= now);
        let mut group_ids = mem::take(&mut self.host.calls.waiting_groups);
        group_ids.retain(|&group_id| {
            self.groups.get_mut(group_id).is_some_and(|group| {
                group.expire_calls(&mut self.host);
                group.calls.is_in_waiting_groups = !group.calls.is_empty();
                group.calls.is_in_waiting_groups
            })
        });
        self.host.calls.waiting_groups = group_ids;
        self.cancel_unneeded_probes();
    }

    /// Refuses the calls that wait for a disk read and meet `is_selected`. The late results are ignored.
    pub(crate) fn refuse_disk_reads(&mut self, is_selected: impl Fn(GroupId, MonotonicTime) -> bool) {
        let reads = &mut self.host.calls.disk_reads;
        let selected = reads.extract_if(.., |_, (group_id, read)| is_selected(*group_id, read.get_caller().deadline));
        for (_, (group_id, read)) in selected.collect::<Vec<_>>() {
            let message =
                format!("node {} could not read group {group_id} from its disk in time", self.host.get_node_id());
            let error = api::Error::not_applied(ErrorCode::Unavailable, message);
            match read {
                DiskRead::Append(append) => self.resume_append(group_id, append, Err(error)),
                read => self.host.refuse(read.get_caller(), error),
            }
        }
    }

    pub(crate) fn handle_keys_read(&mut self, ticket: Ticket, result: conditions::KeyLookupResult) {
        match self.host.calls.disk_reads.remove(&ticket) {
            Some((group_id, DiskRead::Append(append))) => {
                self.resume_append(
                    group_id,
                    append,
                    result.map(append::ReadResult::Keys).map_err(convert_storage_error),
                );
            }
            Some((group_id, DiskRead::Get { call, header })) => match self.groups.get(group_id) {
                // The result is of the current state, whose offsets a forced recovery may have reused.
                Some(group) if group.replica.get_generation().0 != header.generation => {
                    let error = group.create_leader_error(&self.host, ErrorCode::Unavailable, "has just recovered");
                    self.host.refuse(call.caller, error);
                }
                _ => self.host.finish_get(group_id, call, header, result),
            },
            Some((_, DiskRead::Records { .. })) | None => {}
        }
    }

    pub(crate) fn handle_producer_expiry_read(&mut self, ticket: Ticket, result: Result<bool, StorageError>) {
        if let Some((group_id, DiskRead::Append(append))) = self.host.calls.disk_reads.remove(&ticket) {
            self.resume_append(
                group_id,
                append,
                result.map(append::ReadResult::IsProducerExpired).map_err(convert_storage_error),
            );
        }
    }
}

impl Group {
    fn accept_call(&mut self, host: &mut Host, call: Call) {
        if self.calls.parked.is_empty() && self.can_serve_calls(host) {
            self.serve_call(host, call);
        } else {
            self.calls.parked.push_back(call);
        }
        self.track_waiting_calls(host);
        if !self.reconcile.is_settled {
            host.registers.raise_priority(self.id, self.get_register_priority());
        }
    }

    /// Makes sure that the group's calls make progress and time out.
    fn track_waiting_calls(&mut self, host: &mut Host) {
        if !mem::replace(&mut self.calls.is_in_waiting_groups, true) {
            host.calls.waiting_groups.push(self.id);
        }
        self.mark_ready(host);
    }

    /// A leader that cannot commit logs nothing, so that calls that time out meanwhile are certainly not applied.
    fn can_serve_calls(&self, host: &Host) -> bool {
        matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo))
            && host.lifecycle.is_serving()
            && !(self.reconcile.is_transferring_leadership() && self.replica.get_status().is_transferring_leadership)
    }

    fn serve_call(&mut self, host: &mut Host, Call { caller, request }: Call) {
        match request {
            Request::Append(request) => self.start_append(host, Call { caller, request }),
            Request::Trim(request) => self.start_trim(host, Call { caller, request }),
            Request::Get(_) | Request::Read(_) => self.start_read(Call { caller, request }),
        }
    }

    /// Serves, refuses or keeps each waiting call, as the replica's state now allows.
    pub fn resume_calls(&mut self, host: &mut Host) {
        while !self.calls.parked.is_empty() && self.can_serve_calls(host) {
            if let Some(call) = self.calls.parked.pop_front() {
                self.serve_call(host, call);
            }
        }
        if !self.calls.parked.is_empty() && !self.is_leadership_undecided(host) {
            self.refuse_parked_calls(host);
        }
        self.serve_confirmed_reads(host);
        if self.calls.has_new_proof {
            self.release_proven_replies(host);
        }
    }

    /// Returns whether this replica may serve calls soon, or soon know which one does.
    fn is_leadership_undecided(&self, host: &Host) -> bool {
        let status = self.replica.get_status();
        let has_healthy_leader =
            status.leader.is_some_and(|leader| host.peers.get_suspicion(leader) == Suspicion::None);
        let may_lead =
            matches!(status.blocked_reason, None | Some(BlockedReason::NoQuorum | BlockedReason::RegisterNotRead));
        host.lifecycle.is_serving() && (self.replica.is_leader() || (may_lead && !has_healthy_leader))
    }

    /// Sends the parked calls to the replica that probably leads.
    pub fn refuse_parked_calls(&mut self, host: &mut Host) {
        if self.calls.parked.is_empty() {
            return;
        }
        let error = self.create_leader_error(host, ErrorCode::NotLeader, "does not lead");
        for call in mem::take(&mut self.calls.parked) {
            host.refuse(call.caller, error.clone());
        }
    }

    /// Returns an error that says what this replica `fails_to_do` for its group and why, with a hint to another node.
    fn create_leader_error(&self, host: &Host, code: ErrorCode, fails_to_do: &str) -> api::Error {
        let status = self.replica.get_status();
        let mut message = format!("node {} {fails_to_do} group {}", host.get_node_id(), self.id);
        if let Some(reason) = status.blocked_reason {
            message = format!("{message}: {reason}");
        }
        let other_replica = status.leader.filter(|_| !self.replica.is_leader()).or(self.replica.get_peer());
        let hint =
            other_replica.map(|replica| replica.node_id.0).or(host.create_no_replica_error(self.id).leader_node_id);
        api::Error::not_applied(code, message).with_header(self.create_header(host)).with_leader_hint(hint)
    }

    /// Returns an error unless the group is in `expected_generation`.
    pub fn check_generation(&self, host: &Host, expected_generation: Option<u64>) -> Result<(), api::Error> {
        let generation = self.replica.get_generation().0;
        match expected_generation {
            Some(expected) if expected != generation => {
                let message = format!("group {} is in generation {generation}, expected {expected}", self.id);
                Err(api::Error::not_applied(ErrorCode::GenerationMismatch, message)
                    .with_header(self.create_header(host)))
            }
            _ => Ok(()),
        }
    }

    /// Ends the calls of a leader that has stepped down. Those that are not logged wait for the next leader.
    pub fn abandon_leader_calls(&mut self, host: &mut Host) {
        self.abandon_pending_replies(host);
        let reads = self.take_waiting_reads();
        let mut calls = mem::take(&mut self.calls.awaiting_predecessor);
        calls.extend(reads.chain(self.calls.parked.drain(..)));
        self.calls.parked = calls;
    }

    fn expire_calls(&mut self, host: &mut Host) {
        let now = host.now.monotonic;
        let mut callers = self.take_expired_reads(host);
        for queue in [&mut self.calls.parked, &mut self.calls.awaiting_predecessor] {
            callers.extend(queue.iter().map(|call| call.caller).filter(|caller| caller.deadline <= now));
            queue.retain(|call| call.caller.deadline > now);
        }
        if !callers.is_empty() {
            let error = self.create_leader_error(host, ErrorCode::Unavailable, "could not serve the call in time for");
            for caller in callers {
                host.refuse(caller, error.clone());
            }
        }
        self.expire_pending_replies(host);
    }
}
