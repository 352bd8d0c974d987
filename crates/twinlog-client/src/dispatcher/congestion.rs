//! Congestion control for one node, and load shedding. journal/client-overload.md has the measurements.
//!
//! The number of unanswered calls has no limit until the node answers `OVERLOADED`. The groups then
//! take turns within a window, and calls that have waited too long fail without being sent. Only time in which the node
//! worked on a backlog counts as such a wait, so that a failover sheds no call.

use std::collections::VecDeque;

use super::Dispatcher;
use crate::{CallResult, Error, ErrorCode};

const MIN_WINDOW: usize = 32;
/// The window grows by 1 after this many successes, which is a quarter per round trip.
const SUCCESSES_PER_GROWTH: usize = 4;
/// The most calls that a group sends in one turn.
const TURN_CALL_COUNT: usize = 16;
/// A call that waits for the window fails after its timeout divided by this. That bounds the backlog.
const QUEUE_TIMEOUT_DIVISOR: u64 = 5;
/// A backlogged call with less than a tenth of its timeout left, and less than this, is not sent.
const MIN_REMAINING_MS: u64 = 500;

/// The load that this client puts on one connection.
#[derive(Default)]
pub struct Congestion {
    /// The attempts that are queued or sent, and not answered.
    pub outstanding_count: usize,
    /// The window, multiplied by [`SUCCESSES_PER_GROWTH`]. `None` before the first overload.
    scaled_window: Option<usize>,
    /// Refusals of the attempts that were outstanding at the last reduction do not reduce the window again.
    attempts_before_reduction: usize,
    /// The groups that wait for their turn.
    blocked_groups: VecDeque<u32>,
    /// Since when groups have waited for their turn without interruption, moved forward by each stall of the node.
    backlog_start_ms: u64,
    /// When the node last decided a call.
    progress_time_ms: u64,
}

impl Congestion {
    pub fn record_attempt_start(&mut self) {
        self.outstanding_count += 1;
    }

    /// Records that an attempt was answered, or discarded before it was sent.
    pub fn record_attempt_end(&mut self) {
        self.outstanding_count = self.outstanding_count.saturating_sub(1);
        self.attempts_before_reduction = self.attempts_before_reduction.saturating_sub(1);
    }

    pub fn record_overload(&mut self) {
        if self.attempts_before_reduction == 0 {
            self.attempts_before_reduction = self.outstanding_count;
            self.scaled_window = Some((self.outstanding_count / 2).max(MIN_WINDOW) * SUCCESSES_PER_GROWTH);
        }
    }

    /// Records a decided call. A node that has decided none for `stall_ms` was stalled, and not overloaded.
    pub fn record_success(&mut self, now_ms: u64, stall_ms: u64) {
        let silence_ms = now_ms.saturating_sub(self.progress_time_ms);
        if silence_ms >= stall_ms {
            self.backlog_start_ms = (self.backlog_start_ms + silence_ms).min(now_ms);
        }
        self.progress_time_ms = now_ms;
        self.scaled_window = self.scaled_window.map(|window| window.saturating_add(1));
    }

    /// Forgets the failed connection. The blocked groups still get their turns.
    pub fn reset_window(&mut self) {
        *self = Self { blocked_groups: std::mem::take(&mut self.blocked_groups), ..Self::default() };
    }

    pub fn get_progress_time_ms(&self) -> u64 {
        self.progress_time_ms
    }

    fn get_backlog_duration_ms(&self) -> u64 {
        self.progress_time_ms.saturating_sub(self.backlog_start_ms)
    }

    fn has_capacity(&self) -> bool {
        self.scaled_window.is_none_or(|window| self.outstanding_count < window / SUCCESSES_PER_GROWTH)
    }
}

impl Dispatcher {
    /// Returns true if `group` may send a call now. Otherwise the group waits for a turn.
    pub(super) fn acquire_window(&mut self, group: u32, has_turn: bool) -> bool {
        let state = &mut self.groups[group as usize];
        let node_id = state.target_node_id;
        let congestion = &mut self.links.entry(node_id).or_default().congestion;
        if congestion.has_capacity() && (has_turn || congestion.blocked_groups.is_empty()) {
            return true;
        }
        if state.blocking_node_id.replace(node_id) != Some(node_id) {
            if congestion.blocked_groups.is_empty() && !has_turn {
                congestion.backlog_start_ms = self.now_ms;
            }
            congestion.blocked_groups.push_back(group);
            if state.in_flight_count == 0 {
                self.restart_hedge_timer(group);
            }
        }
        false
    }

    /// Gives turns to the groups that wait for `node_id`, while its window has room.
    pub(super) fn resume_blocked_groups(&mut self, node_id: u32) {
        while let Some(link) = self.links.get_mut(&node_id).filter(|link| link.congestion.has_capacity())
            && let Some(group) = link.congestion.blocked_groups.pop_front()
        {
            if self.groups[group as usize].blocking_node_id.take_if(|id| *id == node_id).is_some() {
                self.shed_queued_calls(group, node_id);
                self.send_calls_with_turn(group, TURN_CALL_COUNT);
            }
        }
    }

    fn shed_queued_calls(&mut self, group: u32, node_id: u32) {
        let backlog_duration_ms = self.links[&node_id].congestion.get_backlog_duration_ms();
        while let Some(call_id) = self.groups[group as usize].waiting_calls.get_first() {
            let call = &self.calls[&call_id];
            let age_ms = call.get_age_ms(self.now_ms);
            if age_ms.min(backlog_duration_ms) <= call.timeout_ms / QUEUE_TIMEOUT_DIVISOR || call.has_unknown_outcome()
            {
                return;
            }
            let message = format!("group {group}: the call has waited {age_ms} ms for the overloaded node {node_id}");
            self.complete_call(call_id, CallResult::Error(Error::not_applied(ErrorCode::Overloaded, message)));
        }
    }

    /// Fails the group's first waiting call if it is about to time out and others wait behind it. Sending such calls
    /// would spend all capacity on results that come too late.
    pub(super) fn shed_late_call(&mut self, group: u32) -> bool {
        let waiting_calls = &self.groups[group as usize].waiting_calls;
        let Some(call_id) = waiting_calls.get_first().filter(|_| waiting_calls.get_count() > 1) else { return false };
        let call = &self.calls[&call_id];
        let is_late = call.deadline_ms < self.now_ms + (call.timeout_ms / 10).min(MIN_REMAINING_MS);
        if is_late {
            self.fail_with_timeout(call_id);
        }
        is_late
    }
}
