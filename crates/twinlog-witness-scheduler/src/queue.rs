//! The register calls that have not been sent, ordered by priority and then by arrival.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
};

use foldhash::fast::FixedState;
use twinlog_consensus::{GroupId, RegisterRequest};

/// The urgency of a register call. A greater priority is sent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// No commit depends on the call, such as the write that records a paired epoch (R7).
    Background,
    /// The group cannot commit before the reply, but no client waits.
    Idle,
    /// A client asks this replica who leads, and its calls wait at the other.
    ClientsAsking,
    /// A client waits for the reply.
    ClientsWaiting,
}

/// Sorts the most urgent and then the oldest group first.
type Position = (Reverse<Priority>, u64);

struct QueuedCalls {
    requests: VecDeque<RegisterRequest>,
    position: Position,
}

/// Hands out one call per group at a time, in the order in which the group submitted them.
#[derive(Default)]
pub(super) struct CallQueue {
    calls: HashMap<GroupId, QueuedCalls, FixedState>,
    /// The groups that have a queued call and none in flight.
    ready_groups: BTreeMap<Position, GroupId>,
    groups_in_flight: HashSet<GroupId, FixedState>,
    next_sequence: u64,
}

impl CallQueue {
    pub fn push(&mut self, group_id: GroupId, request: RegisterRequest, priority: Priority) {
        if let Some(calls) = self.calls.get_mut(&group_id) {
            calls.requests.push_back(request);
            self.raise_priority(group_id, priority);
            return;
        }
        let position = (Reverse(priority), self.next_sequence);
        self.next_sequence += 1;
        self.calls.insert(group_id, QueuedCalls { requests: VecDeque::from([request]), position });
        if !self.groups_in_flight.contains(&group_id) {
            self.ready_groups.insert(position, group_id);
        }
    }

    pub fn raise_priority(&mut self, group_id: GroupId, priority: Priority) {
        let Some(calls) = self.calls.get_mut(&group_id).filter(|calls| calls.position.0.0 < priority) else { return };
        let was_ready = self.ready_groups.remove(&calls.position).is_some();
        calls.position.0.0 = priority;
        if was_ready {
            self.ready_groups.insert(calls.position, group_id);
        }
    }

    /// Returns the priority of the call that `pop` would return.
    pub fn get_next_priority(&self) -> Option<Priority> {
        self.ready_groups.first_key_value().map(|(position, _)| position.0.0)
    }

    /// Removes the most urgent call. Its group is in flight until `release_group`.
    pub fn pop(&mut self) -> Option<(GroupId, RegisterRequest)> {
        let (_, group_id) = self.ready_groups.pop_first()?;
        let calls = self.calls.get_mut(&group_id)?;
        let request = calls.requests.pop_front()?;
        if calls.requests.is_empty() {
            self.calls.remove(&group_id);
        }
        self.groups_in_flight.insert(group_id);
        Some((group_id, request))
    }

    pub fn release_group(&mut self, group_id: GroupId) {
        self.groups_in_flight.remove(&group_id);
        if let Some(calls) = self.calls.get(&group_id) {
            self.ready_groups.insert(calls.position, group_id);
        }
    }

    pub fn count_queued_groups(&self) -> usize {
        self.calls.len()
    }

    pub fn count_groups_in_flight(&self) -> usize {
        self.groups_in_flight.len()
    }
}
