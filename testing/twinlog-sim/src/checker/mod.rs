//! Checks the five promises and R16 from outside the replicas.
//!
//! After each step of a node, `commit` compares its logs with one reference history per group, and
//! `reply` compares each reply with that history. The commit order is known, so no search is needed.
//! `claims` compares the results of the client library with both, and `ledger` the groups with each other.

mod accounts;
mod ages;
mod claims;
mod commit;
mod consumers;
mod history;
mod idempotency;
mod key_history;
mod ledger;
mod reply;
mod scan;
mod transfer_model;

use std::collections::BTreeMap;

use smallvec::SmallVec;
use twinlog_consensus::{Entry, Epoch, Generation, LogIndex, NodeId, TailId};
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{AppendRequest, Error, call::Request};

pub(crate) use accounts::read_payment;
pub(crate) use commit::NodeView;
pub(crate) use history::{EntryId, History};
pub(crate) use reply::{Attempt, Contact};

/// Identifies a client's request, over all its attempts.
pub(crate) type OperationId = usize;

/// The reference state of every group and of every request.
pub(crate) struct Checker {
    groups: Vec<GroupModel>,
    operations: Vec<Operation>,
    /// For each library client, group and generation, the first offset of each successful append.
    acknowledged_offsets: BTreeMap<(usize, usize, u64), BTreeMap<OperationId, u64>>,
    ledger: ledger::LedgerChecks,
    /// The group, the start and the end of each range of offsets that a replica has lacked at a call of the backup.
    pub lost_ranges: std::collections::BTreeSet<(u32, u64, u64)>,
}

struct GroupModel {
    histories: BTreeMap<Generation, History>,
    /// Every entry that any replica has appended.
    proposals: BTreeMap<EntryId, Proposal>,
    /// Every fence that the store has applied (R3).
    fences: Vec<(NodeId, Generation, Epoch)>,
    /// The last index that is or was durable in each tail, by its holder.
    durable_tail_ends: BTreeMap<(NodeId, TailId), LogIndex>,
    /// The same for the retained tails. Only those count as a copy (T8).
    retained_tail_ends: BTreeMap<(NodeId, TailId), LogIndex>,
    /// The generations that an operator has requested (R12) are those up to this one.
    max_allowed_generation: Generation,
    /// False in a restored group, whose commands are the outcomes of another cluster's requests.
    checks_commands: bool,
}

struct Proposal {
    entry: Entry,
    /// When the entry was first appended.
    append_time: std::time::Duration,
    previous_id: Option<EntryId>,
    /// The nodes on which the entry is or was durable.
    durable_node_ids: SmallVec<[NodeId; 3]>,
}

struct Operation {
    group: usize,
    request: Request,
    /// The operation that tracks the outcome: this one, or the append of which this is one transmission.
    call_id: OperationId,
    /// The requests that a dispatcher has sent for this append.
    transmissions: Vec<AppendRequest>,
    /// The library client that promises to apply its appends in the order of their submission.
    ordering_client: Option<usize>,
    /// The newest generation in which an attempt reached a shard, and the lowest end offset at any attempt.
    first_attempt: Option<(Generation, u64)>,
    /// The attempts that reached a shard and were not answered "not applied".
    possible_attempt_count: u32,
    /// The entry and the first offset of each commit of an append. It can commit again if a forced recovery has lost it.
    commits: Vec<(EntryId, u64)>,
    /// The append must not commit up to this generation: a refusal was logged, or a dispatcher has reported "not applied".
    max_refused_generation: u64,
}

impl Operation {
    fn find_committed_offset(&self, history: &History) -> Option<u64> {
        self.commits.iter().find(|(entry_id, _)| history.contains(*entry_id)).map(|(_, offset)| *offset)
    }

    /// Returns the offset of a commit that contradicts `refusal`. A logged refusal describes only its generation's log.
    fn find_contradicting_offset(&self, group: &GroupModel, refusal: &Error) -> Option<u64> {
        let generation = Generation(get_refused_generation(refusal));
        match group.histories.get(&generation) {
            Some(history) => self.find_committed_offset(history),
            None => self.commits.first().map(|(_, offset)| *offset),
        }
    }

    fn record_final_refusal(&mut self, refusal: &Error) {
        self.max_refused_generation = self.max_refused_generation.max(get_refused_generation(refusal));
    }
}

/// Returns the generation of a logged refusal, and `u64::MAX` for any other.
fn get_refused_generation(refusal: &Error) -> u64 {
    refusal.header.filter(|_| refusal.is_logged_in_generation()).map_or(u64::MAX, |header| header.generation)
}

impl Checker {
    pub fn new(group_count: usize, format_version: ClusterVersion) -> Self {
        let create_group = |_| GroupModel {
            histories: BTreeMap::from([(Generation(1), History::default())]),
            proposals: BTreeMap::new(),
            fences: Vec::new(),
            durable_tail_ends: BTreeMap::new(),
            retained_tail_ends: BTreeMap::new(),
            max_allowed_generation: Generation(1),
            checks_commands: true,
        };
        Self {
            groups: (0..group_count).map(create_group).collect(),
            operations: Vec::new(),
            acknowledged_offsets: BTreeMap::new(),
            ledger: ledger::LedgerChecks::new(format_version),
            lost_ranges: Default::default(),
        }
    }

    /// Limits the checks of commits to their order and their copies.
    pub fn ignore_commands(&mut self) {
        self.groups.iter_mut().for_each(|group| group.checks_commands = false);
    }

    /// Returns the newest generation in which the group has committed, and its history.
    pub fn get_history(&self, group: usize) -> (Generation, &History) {
        self.groups[group].get_newest_history()
    }

    /// Returns the committed entries of each generation of the group, from old to new.
    pub fn list_committed_logs(&self, group: usize) -> Vec<Vec<&Entry>> {
        let GroupModel { histories, proposals, .. } = &self.groups[group];
        histories.values().map(|history| history.entry_ids.iter().map(|id| &proposals[id].entry).collect()).collect()
    }

    /// Registers a request. An append gets the operation's ID as a prefix of its first record's
    /// value, by which the checker recognizes it in the log.
    pub fn add_operation(&mut self, group: usize, mut request: Request) -> OperationId {
        let operation_id = self.operations.len();
        if let Request::Append(AppendRequest { records, .. }) = &mut request {
            records[0].value = [&(operation_id as u64).to_le_bytes(), &records[0].value[..]].concat().into();
        }
        self.push_operation(group, request)
    }

    fn push_operation(&mut self, group: usize, request: Request) -> OperationId {
        let operation_id = self.operations.len();
        self.operations.push(Operation {
            group,
            request,
            call_id: operation_id,
            transmissions: Vec::new(),
            ordering_client: None,
            first_attempt: None,
            possible_attempt_count: 0,
            commits: Vec::new(),
            max_refused_generation: 0,
        });
        operation_id
    }

    pub fn get_request(&self, operation_id: OperationId) -> &Request {
        &self.operations[operation_id].request
    }

    pub fn record_fence(&mut self, group: usize, node_id: NodeId, generation: Generation, epoch: Epoch) {
        self.groups[group].fences.push((node_id, generation, epoch));
    }

    /// Accepts the loss of entries at the start of `generation`.
    pub fn allow_generation(&mut self, group: usize, generation: Generation) {
        let allowed = &mut self.groups[group].max_allowed_generation;
        *allowed = generation.max(*allowed);
    }
}

/// Returns the ID with which [`Checker::add_operation`] has prefixed the value of a record.
fn read_operation_id(value: &[u8]) -> Option<OperationId> {
    value.first_chunk().map(|bytes| u64::from_le_bytes(*bytes) as OperationId)
}

impl GroupModel {
    /// Returns whether `request` may have had two outcomes, because its idempotency key has expired in between.
    fn is_key_reused(&self, request: &Request) -> bool {
        let Request::Append(append) = request else { return false };
        self.histories.values().any(|history| history.idempotency_keys.count_bindings(&append.idempotency_key) > 1)
    }

    fn get_newest_history(&self) -> (Generation, &History) {
        let (generation, history) = self.histories.last_key_value().expect("generation 1 always exists");
        (*generation, history)
    }
}
