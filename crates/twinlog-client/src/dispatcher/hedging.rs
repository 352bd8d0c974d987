//! Leaving a silent or isolated leader.
//!
//! When a group's calls stay unanswered, the client sends a probe to the other replica: a leader query,
//! which a replica holds during an election. A probe has no payload and adds no attempt with an unknown outcome.
//!
//! The client pings the leader at the same time. If that times out, the calls go to the other replica, which forwards
//! them if only this client is cut off.

use std::collections::BTreeMap;

use twinlog_core::ClusterVersion;

use super::call::{CallId, CallKind, PendingCall};
use super::group::Group;
use super::link::Link;
use super::timers::TIMER_RESOLUTION_MS;
use super::{Dispatcher, Timer};
use crate::{CallResult, ErrorCode, Request};

/// The hedge delay for a node that has lost another group without telling this client.
const ISOLATED_HEDGE_DELAY_MS: u64 = 5;
/// A node that decides no call of any group is probed after the hedge delay divided by this.
const SILENT_NODE_DIVISOR: u64 = 6;
/// The same while leaders are slow.
const STALLED_NODE_DIVISOR: u64 = 4;
/// The interval between probes doubles from the first value to the second.
const MIN_PROBE_INTERVAL_MS: u64 = 50;
const MAX_PROBE_INTERVAL_MS: u64 = 400;
/// The timeout of a probe grows with the silence, because a solo leader answers only after a call to its store.
const PROBE_TIMEOUT_MS: u64 = 2000;
const MAX_PROBE_TIMEOUT_MS: u64 = 30_000;
/// A query that only reports a silent node expires before the follower's timeout, so it elects no group without a call.
const SILENCE_REPORT_TIMEOUT_MS: u64 = 40;

impl Dispatcher {
    /// Returns after how long without a decided call a node counts as stalled.
    pub(super) fn get_node_stall_ms(&self) -> u64 {
        self.hedge_delay_ms / STALLED_NODE_DIVISOR
    }

    pub(super) fn get_min_probe_delay_ms(&self) -> u64 {
        self.hedge_delay_ms / SILENT_NODE_DIVISOR
    }

    fn lacks_recent_progress(&self, node_id: u32) -> bool {
        let progress_time_ms = self.links.get(&node_id).map_or(0, |link| link.congestion.get_progress_time_ms());
        self.now_ms >= progress_time_ms + self.get_min_probe_delay_ms()
    }

    /// A probe can also follow a short timeout, a long poll or a refusal. Those must not hasten a failover.
    fn is_target_silent(&self, group: u32) -> bool {
        let Group { hedge, target_node_id, in_flight_count, .. } = &self.groups[group as usize];
        self.now_ms.checked_sub(self.get_min_probe_delay_ms()).is_some_and(|start_ms| {
            *in_flight_count > 0
                && hedge.start_time_ms <= start_ms
                && !self.links[target_node_id].health.has_had_contact_after(start_ms)
        })
    }

    /// Starts to measure the silence of the group's target.
    pub(super) fn reset_hedge_delay(&mut self, group: u32) {
        let state = &mut self.groups[group as usize];
        let has_probed = std::mem::take(&mut state.hedge.probe_count) > 0;
        state.hedge.start_time_ms = self.now_ms;
        if has_probed || self.links[&state.target_node_id].health.is_isolated() {
            self.schedule_hedge(group, self.get_probe_time_ms(group));
        }
    }

    /// Progress of the target in any group postpones the first probe, up to the hedge delay.
    fn get_probe_time_ms(&self, group: u32) -> u64 {
        let Group { hedge, target_node_id, .. } = &self.groups[group as usize];
        let link = &self.links[target_node_id];
        let max_delay_ms = if link.health.is_isolated() { ISOLATED_HEDGE_DELAY_MS } else { self.hedge_delay_ms };
        let progress_time_ms = link.congestion.get_progress_time_ms().max(hedge.start_time_ms);
        // A follower confirms a hung leader until its own ping is overdue, so that probe does not show this node to be only slow.
        let is_slow = self.hedge_limits.has_slow_leader() && link.health.get_ping_deadline_ms().is_none();
        let min_delay_ms = if is_slow { self.get_node_stall_ms() } else { self.get_min_probe_delay_ms() };
        (progress_time_ms + min_delay_ms).min(hedge.start_time_ms + max_delay_ms)
    }

    fn schedule_hedge(&mut self, group: u32, due_time_ms: u64) {
        let hedge = &mut self.groups[group as usize].hedge;
        let timer_ms = due_time_ms.next_multiple_of(TIMER_RESOLUTION_MS);
        if hedge.timer_ms.is_none_or(|current_ms| timer_ms < current_ms) {
            hedge.timer_ms = Some(timer_ms);
            self.start_timer(timer_ms, Timer::Hedge { group });
        }
    }

    /// Starts the hedge timer of a group with a slow call, unless it runs.
    pub(super) fn start_hedging(&mut self, group: u32) {
        if self.groups[group as usize].hedge.timer_ms.is_none() {
            self.schedule_hedge(group, self.get_probe_time_ms(group));
        }
    }

    pub(super) fn handle_hedge_timer(&mut self, group: u32, timer_ms: u64) {
        let state = &mut self.groups[group as usize];
        if state.hedge.timer_ms.take_if(|current_ms| *current_ms == timer_ms).is_none() {
            return;
        }
        if state.in_flight_count == 0 && state.blocking_node_id.is_none() {
            if state.waiting_calls.get_count() > 0 {
                self.schedule_hedge(group, self.now_ms + MIN_PROBE_INTERVAL_MS);
            }
            return;
        }
        // A healthy leader can hold a call for long (`min_copies` = 2), which must not block the others.
        state.reopen_window();
        let interval_ms = (MIN_PROBE_INTERVAL_MS << state.hedge.probe_count.min(8)).min(MAX_PROBE_INTERVAL_MS);
        let probe_time_ms = self.get_probe_time_ms(group);
        if self.now_ms < probe_time_ms {
            self.schedule_hedge(group, probe_time_ms);
        } else {
            self.schedule_hedge(group, self.now_ms + interval_ms);
            self.send_probe(group);
        }
        self.send_waiting_calls(group);
    }

    pub(super) fn handle_overdue_read(&mut self, call_id: CallId) {
        if let Some(group) = self.calls.get(&call_id).and_then(|call| call.get_routed_group()) {
            self.send_probe(group);
            self.send_waiting_calls(group);
            self.start_timer(self.now_ms + MAX_PROBE_INTERVAL_MS, Timer::ReadOverdue(call_id));
        }
    }

    pub(super) fn send_ping(&mut self, node_id: u32) {
        let Some(link) = self.links.get_mut(&node_id).filter(|link| !link.is_closed()) else { return };
        // The answer admits a call of another group, so that ping must not become rarer.
        let is_urgent = link.congestion.is_window_stuck(self.now_ms, self.hedge_delay_ms);
        if let Some(deadline_ms) = link.health.start_ping(self.now_ms, is_urgent) {
            self.effects.pinged_node_ids.push(node_id);
            self.start_timer(deadline_ms, Timer::Ping { node_id });
        }
    }

    pub fn handle_pong(&mut self, node_id: u32) {
        if let Some(round_trip_ms) = self.record_contact(node_id) {
            self.links.entry(node_id).or_default().health.record_round_trip(round_trip_ms);
        }
        self.reopen_window(node_id);
    }

    /// Returns for how long a ping has waited for bytes from `node_id`.
    pub(super) fn record_contact(&mut self, node_id: u32) -> Option<u64> {
        let wait_ms = self.links.entry(node_id).or_default().health.record_contact(self.now_ms)?;
        self.hedge_limits.record_delay(wait_ms);
        Some(wait_ms)
    }

    pub(super) fn handle_ping_timer(&mut self, node_id: u32, timer_ms: u64) {
        self.hedge_limits.record_delay(self.now_ms - timer_ms);
        let margin_ms = self.hedge_limits.get_ping_margin_ms() + self.get_silence_margin_ms();
        let health = &mut self.links.entry(node_id).or_default().health;
        let Some(deadline_ms) = health.get_ping_deadline_ms() else { return };
        let deadline_ms = deadline_ms + margin_ms;
        if self.now_ms < deadline_ms {
            return self.start_timer(deadline_ms, Timer::Ping { node_id });
        }
        health.record_ping_timeout();
        for group in self.list_busy_groups() {
            if self.groups[group as usize].target_node_id == node_id && self.switch_to_next_replica(group) {
                self.send_waiting_calls(group);
            }
        }
    }

    /// Pings the target, and asks another replica whether it leads the group, unless such a probe is in flight.
    /// The caller sends the group's waiting calls.
    pub(super) fn send_probe(&mut self, group: u32) {
        self.record_stall(group);
        self.select_target(group);
        let target_node_id = self.groups[group as usize].target_node_id;
        self.links.entry(target_node_id).or_default().health.record_overdue_call(self.now_ms);
        self.send_ping(target_node_id);
        let hedge = &self.groups[group as usize].hedge;
        // A probed node that has become the target may be the silent one.
        if hedge.probed_node_id.is_some_and(|node_id| node_id != target_node_id) {
            return;
        }
        let Some(node_id) = self.find_other_replica(group, hedge.probe_count) else { return };
        let health = &mut self.links.entry(target_node_id).or_default().health;
        if !(health.is_isolated() || (health.acquire_probe(self.now_ms) && self.hedge_limits.acquire_probe())) {
            return;
        }
        let hedge = &mut self.groups[group as usize].hedge;
        (hedge.probed_node_id, hedge.probe_count) = (Some(node_id), hedge.probe_count.saturating_add(1));
        let timeout_ms = (3 * (self.now_ms - hedge.start_time_ms)).clamp(PROBE_TIMEOUT_MS, MAX_PROBE_TIMEOUT_MS);
        let query = self.create_query(group, self.is_target_silent(group));
        let call = PendingCall::new(CallKind::Probe { group, node_id }, query, self.now_ms, timeout_ms);
        self.submit_single_attempt(node_id, call);
    }

    fn create_query(&self, group: u32, is_leader_silent: bool) -> Request {
        let mut query = Request::create_leader_query(group);
        if let Request::GetLeader(request) = &mut query {
            let Group { attempted_calls, waiting_calls, .. } = &self.groups[group as usize];
            let mut call_ids = attempted_calls.iterate_from(CallId(0)).chain(waiting_calls.iterate_from(CallId(0)));
            request.for_reads = !call_ids.any(|id| self.calls.get(&id).is_some_and(|call| call.is_append()));
            request.from_node = self.is_in_node;
            // Release 0.6.0 rejects the field.
            request.is_leader_silent = is_leader_silent && self.metadata.allows_format_version(ClusterVersion::V7);
        }
        query
    }

    /// Redirects all groups of a node that has lost one group and answers none. A wrong guess costs one redirect.
    ///
    /// If the node `is_silent`, each of its followers without a probe gets a query that says so. It would otherwise begin its
    /// whole timeout at the first redirected call.
    fn leave_node(&mut self, lost_node_id: u32, successor_id: u32, is_silent: bool) {
        // For each follower, the group to ask about, or `None` if it has been asked.
        let mut followers = BTreeMap::from([(successor_id, None)]);
        for group in 0..self.groups.len() as u32 {
            if self.groups[group as usize].target_node_id == lost_node_id
                && let Some(node_id) = self.find_other_replica(group, 0)
            {
                let is_asked = self.groups[group as usize].hedge.probed_node_id == Some(node_id);
                followers.entry(node_id).or_insert(Some(group)).take_if(|_| is_asked);
                self.redirect_group(group, node_id);
                self.send_waiting_calls(group);
            }
        }
        self.links.values_mut().for_each(Link::sort_queue_by_age);
        for (node_id, group) in followers {
            if let Some(group) = group.filter(|_| is_silent) {
                let call = PendingCall::new(
                    CallKind::Direct,
                    self.create_query(group, true),
                    self.now_ms,
                    SILENCE_REPORT_TIMEOUT_MS,
                );
                self.submit_single_attempt(node_id, call);
            }
        }
    }

    pub(super) fn handle_probe_result(&mut self, group: u32, node_id: u32, result: &CallResult) {
        let state = &mut self.groups[group as usize];
        state.hedge.probed_node_id.take_if(|probed_node_id| *probed_node_id == node_id);
        let leader_node_id = match result {
            CallResult::Error(error) if error.code() == ErrorCode::NotLeader => error.leader_node_id,
            _ => result.confirms_leadership().then_some(node_id),
        };
        let Some(leader_node_id) = leader_node_id else { return };
        let is_stale = result.get_header().is_some_and(|header| state.observe_header(&header).is_lt());
        let silent_node_id = state.target_node_id;
        if leader_node_id == silent_node_id && node_id != silent_node_id {
            self.hedge_limits.record_needless_probe();
        }
        if is_stale || leader_node_id == silent_node_id || !self.check_reachable(leader_node_id) {
            return;
        }
        let is_silent = self.is_target_silent(group) && self.metadata.allows_format_version(ClusterVersion::V7);
        let health = &mut self.links.entry(silent_node_id).or_default().health;
        let was_healthy = health.is_reachable() && !health.is_isolated();
        health.set_isolated(true);
        self.redirect_group(group, leader_node_id);
        self.send_waiting_calls(group);
        if was_healthy && self.lacks_recent_progress(silent_node_id) {
            self.leave_node(silent_node_id, leader_node_id, is_silent);
        }
    }
}
