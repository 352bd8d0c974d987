//! Checks the five promises and R16 from outside the replicas.
//!
//! After each step of a node, `commit` compares its logs with one reference history per group, and
//! `reply` compares each reply with that history. The commit order is known, so no search is needed.

mod commit;
mod history;
mod reply;

use std::collections::BTreeMap;

use smallvec::SmallVec;
use twinlog_consensus::{Entry, Epoch, Generation, NodeId};
use twinlog_proto::v1::{AppendRequest, call::Request};

pub(crate) use commit::NodeView;
pub(crate) use history::{EntryId, History};
pub(crate) use reply::{Attempt, Contact};

/// Identifies a client's request, over all its attempts.
pub(crate) type OperationId = usize;

/// The reference state of every group and of every request.
pub(crate) struct Checker {
    groups: Vec<GroupModel>,
    operations: Vec<Operation>,
}

struct GroupModel {
    histories: BTreeMap<Generation, History>,
    /// Every entry that any replica has appended.
    proposals: BTreeMap<EntryId, Proposal>,
    /// Every fence that the store has applied (R3).
    fences: Vec<(NodeId, Generation, Epoch)>,
    /// The generations that an operator has requested (R12) are those up to this one.
    max_allowed_generation: Generation,
}

struct Proposal {
    entry: Entry,
    previous_id: Option<EntryId>,
    /// The nodes on which the entry is or was durable.
    durable_node_ids: SmallVec<[NodeId; 3]>,
}

struct Operation {
    group: usize,
    request: Request,
    /// The end offset when the first attempt reached a shard.
    first_end_offset: Option<u64>,
    /// The attempts that reached a shard and were not answered "not applied".
    possible_attempt_count: u32,
    /// The first offset of an append that has committed.
    committed_offset: Option<u64>,
    has_logged_refusal: bool,
}

impl Checker {
    pub fn new(group_count: usize) -> Self {
        let create_group = |_| GroupModel {
            histories: BTreeMap::from([(Generation(1), History::default())]),
            proposals: BTreeMap::new(),
            fences: Vec::new(),
            max_allowed_generation: Generation(1),
        };
        Self { groups: (0..group_count).map(create_group).collect(), operations: Vec::new() }
    }

    /// Returns the newest generation in which the group has committed, and its history.
    pub fn get_history(&self, group: usize) -> (Generation, &History) {
        self.groups[group].get_newest_history()
    }

    /// Registers a request. An append gets the operation's ID as a prefix of its first record's
    /// value, by which the checker recognizes it in the log.
    pub fn add_operation(&mut self, group: usize, mut request: Request) -> OperationId {
        let operation_id = self.operations.len();
        if let Request::Append(AppendRequest { records, .. }) = &mut request {
            records[0].value = [&(operation_id as u64).to_le_bytes(), &records[0].value[..]].concat().into();
        }
        self.operations.push(Operation {
            group,
            request,
            first_end_offset: None,
            possible_attempt_count: 0,
            committed_offset: None,
            has_logged_refusal: false,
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

impl GroupModel {
    fn get_newest_history(&self) -> (Generation, &History) {
        let (generation, history) = self.histories.last_key_value().expect("generation 1 always exists");
        (*generation, history)
    }
}
