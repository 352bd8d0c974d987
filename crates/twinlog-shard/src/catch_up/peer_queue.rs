//! The work that waits for one peer.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, ReplicaId};

use super::fragments::{BulkQueue, Reassembly};
use super::rack_link::BaseDelay;
use crate::interface::LinkId;
use crate::peers::Link;

/// The entries of one round, of any number of groups. They share a frame, and prolong one loop iteration and one flush of the peer.
const ROUND_BYTES: isize = 32 << 10;
/// The most bytes that new writes add to one round.
pub(super) const MAX_REFUND_BYTES: usize = 4 << 20;
/// A round that is not flushed after this long no longer holds up the next, so a long round trip leaves 8 MiB/s.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(4);
/// Rounds overlap only while the link has fewer bytes than this in flight. Commits queue behind them.
const MAX_OVERLAP_BYTES: u64 = 2 << 20;

/// What a follower waits for. A short outage must not wait for a rebuild that takes hours, so each kind has its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TaskKind {
    Entries,
    SmallTransfer,
    LargeTransfer,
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
    pub base_delay: BaseDelay,
    /// The connection on which a probe is in flight.
    pub probed_link_id: Option<LinkId>,
    pub last_send_at: MonotonicTime,
    /// Set from a send until the next probe.
    pub has_unprobed_send: bool,
    /// The size of the current round, less the refunds.
    round_bytes: isize,
    /// The connection of that round, and its sent bytes at the end of the round.
    round_end: Option<(LinkId, u64)>,
    round_sent_at: MonotonicTime,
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

    /// Returns from when the peer's disk allows further entries, or `None` if that needs a report of the peer.
    pub fn get_round_time(&self, link: &Link) -> Option<MonotonicTime> {
        let is_flushed = self.round_end.is_none_or(|(id, end)| id != link.id || link.get_acknowledged_bytes() >= end);
        if self.round_bytes < ROUND_BYTES || is_flushed {
            return Some(self.round_sent_at);
        }
        (link.get_bytes_in_flight() < MAX_OVERLAP_BYTES).then(|| self.round_sent_at + MAX_ROUND_INTERVAL)
    }

    /// Starts the next round if the current one is full, and returns the bytes that are left of it.
    pub fn open_round(&mut self) -> usize {
        if self.round_bytes >= ROUND_BYTES {
            self.round_bytes = 0;
        }
        (ROUND_BYTES - self.round_bytes) as usize
    }

    pub fn extend_round(&mut self, now: MonotonicTime, link: Option<&Link>, byte_count: usize) {
        self.round_bytes += byte_count as isize;
        (self.round_end, self.round_sent_at) = (link.map(|link| (link.id, link.get_sent_bytes())), now);
    }

    pub fn refund_bytes(&mut self, byte_count: usize) {
        self.round_bytes = (self.round_bytes - byte_count as isize).max(-(MAX_REFUND_BYTES as isize));
    }
}
