//! The calls of one group: which node gets them, and when.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use twinlog_core::Backoff;

use super::call::{CallId, PendingCall};
use super::congestion::{BacklogTimer, SUCCESSES_PER_GROWTH};
use super::producer::Producer;
use super::sorted_deque::SortedDeque;
use super::takeover::TakeoverState;
use super::{Dispatcher, Timer, draw_backoff_ms};
use crate::{ReplyHeader, Request};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(256));
/// A group that is stalled for longer than an ordinary failover may have a placement that the client does not know.
const STALL_REFRESH_DELAY_MS: u64 = 500;
const STALL_REFRESH_INTERVAL_MS: u64 = 1000;

/// How many calls a group may have in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Window {
    Unlimited,
    /// The leader is not known. One call searches for it, and its success removes the limit.
    Searching(usize),
    /// The leader has refused a sequence, and so all that follow it. Each success raises the limit by 1.
    Congested(usize),
    /// The leader has reported an overload of this group alone. The limit is multiplied by [`SUCCESSES_PER_GROWTH`].
    Saturated(usize),
}

#[derive(Default)]
pub struct HedgeState {
    /// When the group last had an answer, or began to wait for one.
    pub start_time_ms: u64,
    /// The expiry of the group's hedge timer, which runs only from the time at which one of its calls is slow.
    pub timer_ms: Option<u64>,
    /// The probes since the last progress.
    pub probe_count: u32,
    /// The node of the last probe, until that has a result.
    pub probed_node_id: Option<u32>,
}

pub struct Group {
    /// The node that gets the calls.
    pub target_node_id: u32,
    /// The leader to which the target forwards, because this client cannot reach it.
    pub unreachable_leader_id: Option<u32>,
    /// The highest generation and term in any reply.
    pub generation: u64,
    pub term: u64,
    pub producer: Producer,
    /// The pending calls of replaced producers, in submission order, and the generation in which each is logged.
    pub detached_calls: VecDeque<(CallId, u64)>,
    /// The calls without a current attempt. They are sent in this order.
    pub waiting_calls: SortedDeque<CallId>,
    pub attempted_calls: SortedDeque<CallId>,
    /// The number of `attempted_calls`, without the reads that wait for records.
    pub in_flight_count: usize,
    pub window: Window,
    /// Runs while calls wait for [`Window::Saturated`].
    pub backlog: BacklogTimer,
    /// Increases at each failure. The other attempts of the failed round do not count as failures.
    pub round: u32,
    /// The failed rounds since the leader last answered.
    pub failure_count: u32,
    pub last_failure: Option<String>,
    /// The time of the first failure or probe since the leader last answered.
    stall_start_ms: Option<u64>,
    /// No call is sent before this time.
    pub retry_time_ms: u64,
    /// The node in whose congestion window the group waits for a turn.
    pub blocking_node_id: Option<u32>,
    pub hedge: HedgeState,
    pub takeover: TakeoverState,
    /// The offsets that had one copy at the end of the last scan.
    pub scanned_single_copy_offsets: Range<u64>,
}

impl Group {
    pub fn new(target_node_id: u32, producer_id: u128) -> Self {
        Self {
            target_node_id,
            unreachable_leader_id: None,
            generation: 1,
            term: 0,
            producer: Producer::new(producer_id),
            detached_calls: VecDeque::new(),
            waiting_calls: SortedDeque::new(),
            attempted_calls: SortedDeque::new(),
            in_flight_count: 0,
            window: Window::Unlimited,
            backlog: BacklogTimer::default(),
            round: 0,
            failure_count: 0,
            last_failure: None,
            stall_start_ms: None,
            retry_time_ms: 0,
            blocking_node_id: None,
            hedge: HedgeState::default(),
            takeover: TakeoverState::default(),
            scanned_single_copy_offsets: 0..0,
        }
    }

    /// Forgets a completed call.
    pub fn remove_call(&mut self, call_id: CallId, call: &PendingCall) {
        if call.attempt.is_some() {
            self.remove_attempt(call_id, call);
        } else {
            self.waiting_calls.remove(call_id);
        }
        if let Some(sequence) = call.assigned_sequence {
            self.producer.release_sequence(sequence, call_id);
        } else if let Ok(index) = self.detached_calls.binary_search_by_key(&call_id, |(id, _)| *id) {
            self.detached_calls.remove(index);
        }
    }

    /// Returns the first detached call if a forced recovery may have lost it. No sequence orders the later appends
    /// behind it, so they wait for its result.
    fn find_outdated_call(&self) -> Option<CallId> {
        self.detached_calls.front().filter(|(_, generation)| *generation != self.generation).map(|(id, _)| *id)
    }

    /// Makes a call wait for its next attempt. A late success of the ended attempt still completes it.
    pub fn requeue_call(&mut self, call_id: CallId, call: &mut PendingCall) {
        if call.attempt.take().is_some() {
            self.remove_attempt(call_id, call);
            self.waiting_calls.insert(call_id);
        }
    }

    fn remove_attempt(&mut self, call_id: CallId, call: &PendingCall) {
        self.attempted_calls.remove(call_id);
        self.in_flight_count -= usize::from(call.get_wait_ms() == 0);
    }

    /// Records the generation and term of `header`, and compares them with the earlier highest.
    pub fn observe_header(&mut self, header: &ReplyHeader) -> std::cmp::Ordering {
        let ordering = (header.generation, header.term).cmp(&(self.generation, self.term));
        if ordering.is_gt() {
            if header.generation != self.generation {
                self.producer.logged_sequence = 0;
            }
            (self.generation, self.term) = (header.generation, header.term);
        }
        ordering
    }

    /// Records that the leader has decided a call.
    pub fn record_progress(&mut self, now_ms: u64, stall_ms: u64) {
        self.backlog.record_progress(now_ms, stall_ms);
        let has_backlog = matches!(self.window, Window::Saturated(_)) && self.waiting_calls.get_count() > 0;
        self.backlog.set_running(has_backlog, now_ms);
        (self.failure_count, self.last_failure, self.stall_start_ms) = (0, None, None);
        self.window = match self.window {
            Window::Congested(limit) => Window::Congested(limit + 1),
            Window::Saturated(scaled_limit) => Window::Saturated(scaled_limit + 1),
            _ => Window::Unlimited,
        };
    }

    /// Returns for how long the group has failed its attempts or left them unanswered, if it has a call.
    pub fn get_stall_duration_ms(&self, now_ms: u64) -> Option<u64> {
        let has_call = self.in_flight_count + self.waiting_calls.get_count() > 0;
        self.stall_start_ms.filter(|_| has_call).map(|start_ms| now_ms - start_ms)
    }

    /// Raises the limit of the window so that one more call can be sent.
    pub fn reopen_window(&mut self) {
        let min_limit = self.in_flight_count + 1;
        match &mut self.window {
            Window::Unlimited => {}
            Window::Searching(limit) | Window::Congested(limit) => *limit = min_limit.max(*limit),
            Window::Saturated(scaled_limit) => *scaled_limit = (min_limit * SUCCESSES_PER_GROWTH).max(*scaled_limit),
        }
    }

    fn get_window_limit(&self) -> usize {
        match self.window {
            Window::Unlimited => usize::MAX,
            Window::Searching(limit) | Window::Congested(limit) => limit,
            Window::Saturated(scaled_limit) => scaled_limit / SUCCESSES_PER_GROWTH,
        }
    }

    /// Returns whether the first waiting call would leave less than half of the window to the group's other calls.
    fn is_window_short(&self) -> bool {
        self.in_flight_count + self.waiting_calls.get_count() > 1
            && 2 * (self.in_flight_count + 1) > self.get_window_limit()
    }

    fn find_sendable_call(&self, now_ms: u64) -> Option<CallId> {
        let is_window_open = self.in_flight_count < self.get_window_limit();
        self.waiting_calls.get_first().filter(|_| is_window_open && now_ms >= self.retry_time_ms)
    }
}

impl Dispatcher {
    pub(super) fn submit_routed_call(&mut self, group: u32, mut call: Box<PendingCall>) {
        let (call_id, unix_ms) = (self.allocate_call_id(), self.get_attempt_unix_ms());
        let state = &mut self.groups[group as usize];
        // The group is fixed here, so that the node does not hash the keys again.
        match call.get_request_mut() {
            Request::Append(append) => {
                append.group = Some(group);
                let needs_producer = self.assign_producer && !append.is_deduplicated();
                let required_generation = append.get_required_generation();
                append.generation = required_generation.unwrap_or(0);
                call.has_assigned_generation = needs_producer && required_generation.is_none();
                if needs_producer {
                    state.producer.assign_sequence(call_id, &mut call, unix_ms);
                }
            }
            Request::Get(get) => get.group = Some(group),
            Request::History(history) => history.group = Some(group),
            _ => {}
        }
        state.waiting_calls.insert(call_id);
        self.insert_call(call_id, call);
        self.send_waiting_calls(group);
    }

    /// Starts attempts in submission order, as far as the backoff, the windows and the sequences allow.
    pub(super) fn send_waiting_calls(&mut self, group: u32) {
        self.send_calls_with_turn(group, 0);
    }

    /// The first `turn_call_count` calls go ahead of the other groups that wait for the same node.
    pub(super) fn send_calls_with_turn(&mut self, group: u32, mut turn_call_count: usize) {
        if self.groups[group as usize].producer.is_expired {
            self.replace_expired_producer(group);
        }
        self.follow_takeover(group);
        if self.groups[group as usize].find_sendable_call(self.now_ms).is_some() && !self.select_target(group) {
            self.effects.needs_metadata = true;
            return self.record_unreachable_group(group);
        }
        while let Some(call_id) = self.groups[group as usize].find_sendable_call(self.now_ms) {
            let has_backlog = turn_call_count > 0 || self.groups[group as usize].waiting_calls.get_count() > 1;
            if has_backlog && self.shed_call(group, call_id) {
                continue;
            }
            if self.groups[group as usize].find_outdated_call().is_some_and(|outdated_id| outdated_id < call_id) {
                return;
            }
            let sequence = self.calls[&call_id].assigned_sequence;
            let is_blocked = sequence.is_some_and(|sequence| !self.can_send_sequence(group, sequence, call_id));
            if (is_blocked && !self.replace_blocked_producer(group)) || !self.acquire_window(group, turn_call_count > 0)
            {
                return;
            }
            turn_call_count = turn_call_count.saturating_sub(1);
            self.start_routed_attempt(group, call_id);
        }
    }

    /// Leaves an unreachable target, and a forwarding one that is not needed any more. Returns false if no node can get calls.
    pub(super) fn select_target(&mut self, group: u32) -> bool {
        let Group { target_node_id, unreachable_leader_id, .. } = self.groups[group as usize];
        let mut direct_node_id = unreachable_leader_id.filter(|&node_id| self.check_reachable(node_id));
        if direct_node_id.is_none() && self.is_gateway(target_node_id) {
            direct_node_id = self.find_other_replica(group, 0);
        }
        if let Some(node_id) = direct_node_id {
            self.switch_target(group, node_id);
            return true;
        }
        self.check_reachable(target_node_id)
            || self.switch_to_next_replica(group)
            || self.links[&target_node_id].health.is_silent()
    }

    fn record_unreachable_group(&mut self, group: u32) {
        let node_id = self.groups[group as usize].target_node_id;
        let cause = self.links.get(&node_id).and_then(|link| link.health.get_failure()).map(str::to_owned);
        self.record_failure(group, cause.unwrap_or_else(|| format!("node {node_id} is not in the metadata")));
        self.start_backoff(group);
    }

    fn start_routed_attempt(&mut self, group: u32, call_id: CallId) {
        let is_gateway = self.is_gateway(self.groups[group as usize].target_node_id);
        let state = &mut self.groups[group as usize];
        let call = self.calls.get_mut(&call_id).expect("a waiting call is pending");
        let sets_generation = call.has_assigned_generation;
        let assigned_sequence = call.assigned_sequence;
        // A transfer that waits for its credits occupies both windows, although the node has no work with it.
        let is_node_window_short =
            || self.links.get(&state.target_node_id).is_some_and(|link| link.congestion.is_window_short());
        let may_wait =
            call.credit_wait_ms > 0 && !self.memory.is_short() && !state.is_window_short() && !is_node_window_short();
        let credit_wait_ms = if may_wait { call.credit_wait_ms } else { 0 };
        if let Some(append) = call.get_append_mut() {
            append.credit_wait_ms = credit_wait_ms;
            if sets_generation {
                append.generation = state.generation;
            }
            if state.find_outdated_call() == Some(call_id) {
                // Its predecessor has its result, but may be lost.
                append.after_sequence = 0;
            }
            if let Some(sequence) = assigned_sequence {
                append.confirmed_sequence = state.producer.get_confirmed_sequence();
                append.after_sequence =
                    state.producer.find_predecessor(sequence, call_id).map_or(0, |(sequence, _)| sequence);
            }
        }
        call.get_request_mut().set_no_forward(state.unreachable_leader_id.is_none() && !is_gateway);
        let (node_id, wait_ms) = (state.target_node_id, call.get_wait_ms());
        let attempt_id = call.start_attempt(call_id, node_id, state.round);
        state.waiting_calls.remove(call_id);
        state.attempted_calls.insert(call_id);
        if wait_ms > 0 {
            self.start_timer(self.now_ms + wait_ms + self.hedge_delay_ms, Timer::ReadOverdue(call_id));
        } else {
            state.in_flight_count += 1;
            if state.in_flight_count == 1 {
                self.reset_hedge_delay(group);
            }
        }
        self.enqueue_attempt(node_id, attempt_id);
    }

    /// Ends the current round.
    pub(super) fn record_failure(&mut self, group: u32, cause: String) {
        let state = &mut self.groups[group as usize];
        state.round = state.round.wrapping_add(1);
        state.failure_count = state.failure_count.saturating_add(1);
        state.last_failure = Some(cause);
        self.record_stall(group);
    }

    /// Requests metadata if the group stays without an answer. A success does not reveal that a replica has moved.
    pub(super) fn record_stall(&mut self, group: u32) {
        let stall_start_ms = *self.groups[group as usize].stall_start_ms.get_or_insert(self.now_ms);
        if self.now_ms >= (stall_start_ms + STALL_REFRESH_DELAY_MS).max(self.stall_refresh_time_ms) {
            self.stall_refresh_time_ms = self.now_ms + STALL_REFRESH_INTERVAL_MS;
            (self.has_stalled_group, self.effects.needs_metadata) = (true, true);
        }
    }

    /// Delays the group's calls by a time that grows with its failures, with jitter.
    pub(super) fn start_backoff(&mut self, group: u32) {
        let state = &mut self.groups[group as usize];
        let retry_time_ms = self.now_ms + draw_backoff_ms(&mut self.random, RETRY_BACKOFF, state.failure_count);
        state.retry_time_ms = retry_time_ms;
        self.start_timer(retry_time_ms, Timer::Retry { group });
    }

    /// Returns a reachable node of the group's placement other than the target. Successive values of
    /// `rotation` select different ones during a move, when the placement has three nodes.
    pub(super) fn find_other_replica(&mut self, group: u32, rotation: u32) -> Option<u32> {
        let target_node_id = self.groups[group as usize].target_node_id;
        let others = self.metadata.groups[group as usize].list_node_ids().filter(move |&id| id != target_node_id);
        let count = others.clone().count();
        others.cycle().skip(rotation as usize % count.max(1)).take(count).find(|&id| self.check_reachable(id))
    }

    /// Returns false, and keeps the target, if no other replica and no gateway is reachable.
    pub(super) fn switch_to_next_replica(&mut self, group: u32) -> bool {
        let rotation = self.random.random();
        let node_id = self.find_other_replica(group, rotation).or_else(|| self.find_next_gateway(group));
        node_id.map(|node_id| self.switch_target(group, node_id)).is_some()
    }

    /// Like [`Self::switch_target`], and ends the backoff and the window that the earlier target has caused.
    pub(super) fn redirect_group(&mut self, group: u32, node_id: u32) {
        self.switch_target(group, node_id);
        let state = &mut self.groups[group as usize];
        (state.window, state.retry_time_ms) = (Window::Unlimited, 0);
    }

    /// Makes `node_id` the target. Calls that can be sent again do not wait for the earlier target.
    pub(super) fn switch_target(&mut self, group: u32, node_id: u32) {
        let state = &mut self.groups[group as usize];
        (state.target_node_id, state.unreachable_leader_id, state.blocking_node_id) = (node_id, None, None);
        state.round = state.round.wrapping_add(1);
        for call_id in state.attempted_calls.iterate_from(CallId(0)).collect::<Vec<_>>() {
            if let Some(call) = self.calls.get_mut(&call_id).filter(|call| call.can_resend()) {
                state.requeue_call(call_id, call);
            }
        }
    }
}
