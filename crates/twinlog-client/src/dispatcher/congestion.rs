//! Congestion control for one node, and load shedding. journal/clients/client-overload.md has the measurements.
//!
//! The number of unanswered calls has no limit until the node answers `OVERLOADED` or stops reading. The groups then
//! send in round-robin order, and calls that have waited too long fail without being sent.

use std::collections::VecDeque;

use super::Dispatcher;
use super::call::{AttemptId, CallId};
use crate::{CallResult, Error, ErrorCode};

/// Small, because a node can have thousands of clients.
const MIN_WINDOW: usize = 4;
/// The window grows by 1 after this many successes, which is a quarter per round trip.
pub const SUCCESSES_PER_GROWTH: usize = 4;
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
    /// Runs while `blocked_groups` is not empty.
    backlog: BacklogTimer,
}

/// Measures for how long calls have waited for a window while the node decided others.
#[derive(Default)]
pub struct BacklogTimer {
    /// Moved forward by each stall.
    start_ms: Option<u64>,
    /// When the node last decided a call.
    progress_time_ms: u64,
}

impl BacklogTimer {
    pub fn set_running(&mut self, is_running: bool, now_ms: u64) {
        self.start_ms = is_running.then(|| self.start_ms.unwrap_or(now_ms));
    }

    /// Records a decided call. The time beyond `stall_ms` since the previous one was a stall, and no overload.
    pub fn record_progress(&mut self, now_ms: u64, stall_ms: u64) {
        let stalled_ms = now_ms.saturating_sub(self.progress_time_ms + stall_ms);
        self.start_ms = self.start_ms.map(|start_ms| (start_ms + stalled_ms).min(now_ms));
        self.progress_time_ms = now_ms;
    }

    fn get_duration_ms(&self) -> u64 {
        self.start_ms.map_or(0, |start_ms| self.progress_time_ms.saturating_sub(start_ms))
    }
}

impl Congestion {
    pub fn record_attempt_start(&mut self, attempt_id: AttemptId) {
        self.outstanding_count += usize::from(attempt_id.uses_window());
    }

    /// Records that an attempt was answered, or discarded before it was sent.
    pub fn record_attempt_end(&mut self, attempt_id: AttemptId) {
        if !attempt_id.uses_window() {
            return;
        }
        self.outstanding_count = self.outstanding_count.saturating_sub(1);
        self.attempts_before_reduction = self.attempts_before_reduction.saturating_sub(1);
    }

    pub fn record_overload(&mut self) {
        if self.attempts_before_reduction == 0 {
            self.attempts_before_reduction = self.outstanding_count;
            self.scaled_window = Some((self.outstanding_count / 2).max(MIN_WINDOW) * SUCCESSES_PER_GROWTH);
        }
    }

    pub fn record_success(&mut self, now_ms: u64, stall_ms: u64) {
        self.backlog.record_progress(now_ms, stall_ms);
        self.scaled_window = self.scaled_window.map(|window| window.saturating_add(1));
    }

    /// Forgets the failed connection. The blocked groups still get their turns.
    pub fn reset_window(&mut self) {
        *self = Self { blocked_groups: std::mem::take(&mut self.blocked_groups), ..Self::default() };
    }

    pub fn get_progress_time_ms(&self) -> u64 {
        self.backlog.progress_time_ms
    }

    /// Returns whether a further call would leave less than half of the window free.
    pub fn is_window_short(&self) -> bool {
        self.scaled_window.is_some_and(|window| 2 * (self.outstanding_count + 1) > window / SUCCESSES_PER_GROWTH)
    }

    /// Returns whether the window is full, and the node has decided no call for `timeout_ms`.
    pub fn is_window_stuck(&self, now_ms: u64, timeout_ms: u64) -> bool {
        !self.is_window_open() && now_ms > self.get_progress_time_ms() + timeout_ms
    }

    pub fn is_window_open(&self) -> bool {
        self.scaled_window.is_none_or(|window| self.outstanding_count < window / SUCCESSES_PER_GROWTH)
    }
}

impl Dispatcher {
    /// Returns true if `group` may send a call now. Otherwise the group waits for a turn.
    pub(super) fn acquire_window(&mut self, group: u32, has_turn: bool) -> bool {
        let state = &mut self.groups[group as usize];
        let node_id = state.target_node_id;
        let link = self.links.entry(node_id).or_default();
        let (has_capacity, congestion) = (link.has_capacity(), &mut link.congestion);
        if has_capacity && (has_turn || congestion.blocked_groups.is_empty()) {
            return true;
        }
        if state.blocking_node_id.replace(node_id) != Some(node_id) {
            congestion.backlog.set_running(true, self.now_ms);
            congestion.blocked_groups.push_back(group);
            if state.in_flight_count == 0 {
                self.reset_hedge_delay(group);
            }
        }
        false
    }

    /// Admits one more call to a node that answers pings and has long decided no call. The calls of one unavailable
    /// group would otherwise fill the window, and block all groups.
    pub(super) fn reopen_window(&mut self, node_id: u32) {
        let congestion = &mut self.links.entry(node_id).or_default().congestion;
        if congestion.is_window_stuck(self.now_ms, self.hedge_delay_ms) {
            congestion.scaled_window = Some((congestion.outstanding_count + 1) * SUCCESSES_PER_GROWTH);
            self.resume_blocked_groups(node_id);
        }
    }

    /// Gives turns to the groups that wait for `node_id`, while its window has room.
    pub(super) fn resume_blocked_groups(&mut self, node_id: u32) {
        while let Some(link) = self.links.get_mut(&node_id).filter(|link| link.has_capacity())
            && let Some(group) = link.congestion.blocked_groups.pop_front()
        {
            if self.groups[group as usize].blocking_node_id.take_if(|id| *id == node_id).is_some() {
                self.send_calls_with_turn(group, TURN_CALL_COUNT);
            }
        }
        if let Some(link) = self.links.get_mut(&node_id).filter(|link| link.congestion.blocked_groups.is_empty()) {
            link.congestion.backlog.set_running(false, self.now_ms);
        }
    }

    /// Fails `call_id`, the first of a backlog, if it has waited too long. Sending such calls would spend all capacity on
    /// results that come too late. Only time in which the node decided calls counts as a wait, so a failover sheds none.
    pub(super) fn shed_call(&mut self, group: u32, call_id: CallId) -> bool {
        let (call, node_id) = (&self.calls[&call_id], self.groups[group as usize].target_node_id);
        let age_ms = call.get_age_ms(self.now_ms);
        let node_backlog_ms = self.links[&node_id].congestion.backlog.get_duration_ms();
        let wait_ms = age_ms.min(node_backlog_ms.max(self.groups[group as usize].backlog.get_duration_ms()));
        if wait_ms > call.timeout_ms / QUEUE_TIMEOUT_DIVISOR && !call.has_unknown_outcome() {
            let message = format!("group {group}: the call has waited {age_ms} ms for the overloaded node {node_id}");
            self.complete_call(call_id, CallResult::Error(Error::not_applied(ErrorCode::Overloaded, message)));
        } else if call.timeout_ms - age_ms < (call.timeout_ms / 10).min(MIN_REMAINING_MS) {
            self.fail_with_timeout(call_id);
        } else {
            return false;
        }
        true
    }
}
