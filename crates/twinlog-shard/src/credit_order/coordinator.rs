//! Finds out when the other rack holds every exposed debit of this one.
//!
//! A round has two phases. In the first, each node has its followers mark what they hold. In the second, each confirms that it
//! has exposed nothing since. A marked credit was logged before the second phase, so its debit was exposed before its
//! source's confirmation, and is marked too. No clock takes part in that, and rounds of several coordinators may overlap.

use std::collections::BTreeMap;
use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId};

use super::message::{NodeStatus, RackMessage, RoundId};
use super::{BarrierIo, get_poll_interval};

/// The round is released although debits are missing once no node has been copying for this long. The links of a real partition have
/// returned up to 3 s apart.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);
/// The same once no node has advanced for this long, or half of the nodes with debits have been ready for this long, or for as long as they took if that is more. One
/// crawling disk would otherwise stop the credits of all groups for hours.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(60);
/// A node that has started again more often than this, as on a flapping link, no longer counts as advancing.
const MAX_SETBACK_COUNT: u32 = 3;
/// After this many polls without a waiting node, the racks are cut again. That time must not count toward the timeouts.
const MAX_IDLE_POLL_COUNT: u32 = 10;

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
struct NodeProgress {
    /// That of the latest status. A late one must not look like progress.
    poll_number: u32,
    missing_count: Option<u64>,
    is_advancing: bool,
    /// How often the count has risen after a fall.
    setback_count: u32,
    has_had_missing_entries: bool,
    has_completed_phase: bool,
}

impl NodeProgress {
    /// A repeated question can get two answers, which can arrive in either order. Only the last of a phase follows them unasked.
    fn accepts_status(&self, status: NodeStatus) -> bool {
        self.poll_number < status.poll_number
            || (self.poll_number == status.poll_number && status.missing_entry_count == 0)
    }

    /// Returns whether the node has advanced.
    fn record_status(&mut self, status: NodeStatus) -> bool {
        let NodeStatus { poll_number, missing_entry_count: missing_count, .. } = status;
        self.poll_number = poll_number;
        self.has_had_missing_entries |= missing_count > 0;
        let Some(previous_count) = self.missing_count.replace(missing_count) else { return true };
        if missing_count > previous_count {
            self.setback_count += u32::from(std::mem::take(&mut self.is_advancing));
            return false;
        }
        let has_advanced = missing_count < previous_count;
        self.is_advancing |= has_advanced;
        has_advanced && self.setback_count <= MAX_SETBACK_COUNT
    }
}

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
struct Round {
    id: RoundId,
    is_confirming: bool,
    nodes: BTreeMap<NodeId, NodeProgress>,
    completed_count: usize,
    poll_number: u32,
    started_at: MonotonicTime,
    requested_at: MonotonicTime,
    progress_at: MonotonicTime,
    /// When a node last advanced, or reported that it is copying.
    activity_at: MonotonicTime,
    straggler_deadline: Option<MonotonicTime>,
    next_poll_at: MonotonicTime,
    /// A failed confirmation repeats the first phase at once only from this time on.
    next_restart_at: MonotonicTime,
    restart_count: u32,
    /// The node that has completed the first phase last.
    last_ready_node_id: NodeId,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(super) struct Coordinator {
    round: Option<Round>,
}

impl Coordinator {
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.round.as_ref().map(|round| round.next_poll_at)
    }

    pub fn handle_request(&mut self, io: &mut BarrierIo) {
        self.abandon_idle_round(io);
        let now = io.now;
        let round = self.round.get_or_insert_with(|| Round {
            id: io.draw_round_id(),
            is_confirming: false,
            nodes: io.list_rack_nodes().into_iter().map(|node_id| (node_id, NodeProgress::default())).collect(),
            completed_count: 0,
            poll_number: 0,
            started_at: now,
            requested_at: now,
            progress_at: now,
            activity_at: now,
            straggler_deadline: None,
            next_poll_at: now,
            next_restart_at: now,
            restart_count: 0,
            last_ready_node_id: io.node_id,
        });
        round.requested_at = now;
    }

    pub fn handle_status(&mut self, io: &mut BarrierIo, sender: NodeId, status: NodeStatus) {
        self.abandon_idle_round(io);
        let Some(round) = self.round.as_mut().filter(|round| round.id == status.round_id) else { return };
        let Some(node) = round.nodes.get_mut(&sender).filter(|node| node.accepts_status(status)) else { return };
        if status.is_waiting {
            round.requested_at = io.now;
        }
        if node.record_status(status) {
            (round.progress_at, round.activity_at) = (io.now, io.now);
        } else if status.is_copying {
            round.activity_at = io.now;
        }
        if status.missing_entry_count == 0 && !round.is_confirming && round.complete_phase(sender) {
            tracing::debug!(node_id = sender.0, "the barrier starts its second phase");
            round.last_ready_node_id = sender;
            round.start_phase(true, io.now);
        }
    }

    pub fn handle_confirmation(&mut self, io: &mut BarrierIo, sender: NodeId, id: RoundId, is_unchanged: bool) {
        let Some(round) = self.round.as_mut().filter(|round| round.id == id && round.is_confirming) else { return };
        if !is_unchanged {
            tracing::debug!(node_id = sender.0, "the barrier repeats its first phase");
            round.restart_count += 1;
            round.id = io.draw_round_id();
            round.start_phase(false, round.next_restart_at.max(io.now));
            round.next_restart_at = round.next_poll_at + get_poll_interval(io.metadata);
        } else if round.complete_phase(sender) {
            self.release_round(io);
        }
    }

    /// Repeats the question of the current phase, or ends a round that has timed out.
    pub fn poll_nodes(&mut self, io: &mut BarrierIo) {
        self.abandon_idle_round(io);
        let Some(round) = self.round.as_mut().filter(|round| round.next_poll_at <= io.now) else { return };
        round.next_poll_at = io.now + get_poll_interval(io.metadata);
        round.poll_number += 1;
        round.start_straggler_timer(io.now);
        let pending_nodes = || round.nodes.iter().filter(|(_, node)| !node.has_completed_phase).map(|(id, _)| *id);
        if io.now >= (round.activity_at + ACTIVITY_TIMEOUT).min(round.progress_at + STRAGGLER_TIMEOUT)
            || round.straggler_deadline.is_some_and(|time| io.now >= time)
        {
            tracing::warn!(
                node_count = pending_nodes().count(),
                first_nodes = ?Vec::from_iter(pending_nodes().take(8).map(|node_id| node_id.0)),
                "the catch-up continues although the other rack may lack debits of these nodes; until it has them, the \
                 loss of this rack can reverse their credits"
            );
            io.counters.credit_barrier_timeouts += 1;
            return self.release_round(io);
        }
        for (node_id, node) in &round.nodes {
            let is_unconfirmed = round.is_confirming && !node.has_completed_phase;
            io.send_in_rack(
                *node_id,
                if is_unconfirmed {
                    RackMessage::Confirm(round.id)
                } else {
                    RackMessage::Prepare { round_id: round.id, poll_number: round.poll_number }
                },
            );
        }
    }

    fn abandon_idle_round(&mut self, io: &BarrierIo) {
        self.round.take_if(|round| io.now >= round.requested_at + get_poll_interval(io.metadata) * MAX_IDLE_POLL_COUNT);
    }

    fn release_round(&mut self, io: &mut BarrierIo) {
        let Some(round) = self.round.take() else { return };
        io.counters.credit_barriers += 1;
        tracing::info!(
            duration_ms = io.now.duration_since(round.started_at).as_millis() as u64,
            restart_count = round.restart_count,
            last_ready_node = round.last_ready_node_id.0,
            "the other rack may apply the credits of the cut"
        );
        round.nodes.keys().for_each(|node_id| io.send_in_rack(*node_id, RackMessage::Release(round.id)));
    }
}

impl Round {
    /// Records the answer of `node_id`, and returns whether all nodes have answered.
    fn complete_phase(&mut self, node_id: NodeId) -> bool {
        if let Some(node) = self.nodes.get_mut(&node_id) {
            self.completed_count += usize::from(!std::mem::replace(&mut node.has_completed_phase, true));
        }
        self.completed_count == self.nodes.len()
    }

    fn start_phase(&mut self, is_confirming: bool, start_time: MonotonicTime) {
        (self.is_confirming, self.completed_count, self.next_poll_at) = (is_confirming, 0, start_time);
        self.nodes.values_mut().for_each(|node| node.has_completed_phase = false);
    }

    fn start_straggler_timer(&mut self, now: MonotonicTime) {
        let senders = || self.nodes.values().filter(|node| node.has_had_missing_entries);
        let ready_count = senders().filter(|node| node.missing_count == Some(0)).count();
        if self.straggler_deadline.is_none() && ready_count > 0 && 2 * ready_count >= senders().count() {
            self.straggler_deadline = Some(now + STRAGGLER_TIMEOUT.max(now.duration_since(self.started_at)));
        }
    }
}
