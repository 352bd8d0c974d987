//! The work that waits for one peer.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use twinlog_consensus::{GroupId, MonotonicTime, ReplicaId};

use super::entry_rounds::EntryRounds;
use super::fragments::{BulkQueue, Reassembly};
use super::probes::TransitTimes;
use crate::interface::LinkId;

/// What a follower waits for. A short outage must not wait for a rebuild that takes hours, so each kind has its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TaskKind {
    Entries,
    SmallStateSync,
    LargeStateSync,
}

/// The highest goes first, and stays first until it is done: a group has one copy until its last byte has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    /// Set if a disk read has interrupted the group's turn.
    pub is_started: bool,
    pub has_waiting_credits: bool,
    /// What the follower lacks.
    pub backlog_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Task {
    pub priority: Reverse<Priority>,
    pub group_id: GroupId,
    pub follower: ReplicaId,
}

#[derive(Default)]
pub(super) struct PeerQueue {
    /// By [`TaskKind`]. A task whose stream has ended stays until its turn.
    tasks: [BTreeSet<Task>; 3],
    pub bulk_queue: BulkQueue,
    pub reassembly: Reassembly,
    /// Whether the sends to this peer use the budget of the rack link.
    pub is_paced: bool,
    pub transit_times: TransitTimes,
    /// The connection on which a probe is in flight, and when that was sent.
    pub probe: Option<(LinkId, MonotonicTime)>,
    pub last_send_at: MonotonicTime,
    /// Set from a send until the next probe.
    pub has_unprobed_send: bool,
    pub rounds: EntryRounds,
}

impl PeerQueue {
    pub fn get_tasks(&self, kind: TaskKind) -> &BTreeSet<Task> {
        &self.tasks[kind as usize]
    }

    pub fn get_tasks_mut(&mut self, kind: TaskKind) -> &mut BTreeSet<Task> {
        &mut self.tasks[kind as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.iter().all(BTreeSet::is_empty) && self.bulk_queue.is_empty() && self.reassembly.is_empty()
    }
}
