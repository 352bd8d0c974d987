//! Timers and deadlines.
//!
//! Nearly every call is answered within milliseconds, so a new call has no timer. One sweep finds the calls that have
//! become slow, and starts their deadline timers and the hedging of their groups.

use super::Dispatcher;
use super::call::{CallId, CallKind};
use crate::{CallResult, Error, ErrorCode};

/// Hedge timers expire at multiples of this, so that thousands of groups cause few wake-ups.
pub const TIMER_RESOLUTION_MS: u64 = 10;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Sweep,
    /// Sends an incomplete batch.
    Flush {
        node_id: u32,
    },
    Deadline(CallId),
    /// The `wait_ms` of a read and the hedge delay have passed.
    ReadOverdue(CallId),
    Retry {
        group: u32,
    },
    Hedge {
        group: u32,
    },
    Ping {
        node_id: u32,
    },
}

impl Dispatcher {
    /// Ensures that a sweep reaches the newest call, and that it expires in time.
    pub(super) fn watch_new_call(&mut self, call_id: CallId, deadline_ms: u64) {
        let sweep_time_ms = (self.now_ms + self.get_min_probe_delay_ms()).next_multiple_of(TIMER_RESOLUTION_MS);
        if self.first_unswept_id.is_none() {
            self.first_unswept_id = Some(call_id);
            self.start_timer(sweep_time_ms, Timer::Sweep);
        }
        if deadline_ms < sweep_time_ms {
            self.start_deadline_timer(call_id);
        }
    }

    fn start_deadline_timer(&mut self, call_id: CallId) {
        let call = self.calls.get_mut(&call_id).expect("the call is pending");
        call.has_deadline_timer = true;
        let deadline_ms = call.deadline_ms;
        self.start_timer(deadline_ms, Timer::Deadline(call_id));
    }

    fn sweep_slow_calls(&mut self) {
        let Some(first_id) = self.first_unswept_id.take() else { return };
        for call_id in (first_id.0..=self.last_call_id).map(CallId) {
            let Some(call) = self.calls.get(&call_id) else { continue };
            let slow_time_ms = call.get_submission_time_ms() + self.get_min_probe_delay_ms();
            if slow_time_ms > self.now_ms {
                self.first_unswept_id = Some(call_id);
                return self.start_timer(slow_time_ms.next_multiple_of(TIMER_RESOLUTION_MS), Timer::Sweep);
            }
            match (call.kind, call.attempt) {
                (CallKind::Routed(group), _) => self.start_hedging(group),
                (_, Some(attempt)) => self.send_ping(attempt.node_id),
                (_, None) => {}
            }
            self.start_deadline_timer(call_id);
        }
    }

    pub(super) fn start_timer(&mut self, time_ms: u64, timer: Timer) {
        self.timers.insert((time_ms, timer));
        if time_ms < self.wake_time_ms {
            self.wake_time_ms = time_ms;
            self.effects.has_earlier_timer = true;
        }
    }

    /// Handles the expired timers, and returns the time of the next one.
    pub fn handle_timers(&mut self) -> Option<u64> {
        while let Some(&(time_ms, timer)) = self.timers.first().filter(|(time_ms, _)| *time_ms <= self.now_ms) {
            self.timers.pop_first();
            match timer {
                Timer::Deadline(call_id) => self.handle_deadline_timer(call_id),
                Timer::ReadOverdue(call_id) => self.handle_overdue_read(call_id),
                Timer::Flush { node_id } => self.handle_flush_timer(node_id),
                Timer::Sweep => self.sweep_slow_calls(),
                Timer::Ping { node_id } => self.handle_ping_timer(node_id, time_ms),
                Timer::Retry { group } => self.send_waiting_calls(group),
                Timer::Hedge { group } => self.handle_hedge_timer(group, time_ms),
            }
        }
        let next_time_ms = self.timers.first().map(|&(time_ms, _)| time_ms);
        self.wake_time_ms = next_time_ms.unwrap_or(u64::MAX);
        next_time_ms
    }

    fn handle_deadline_timer(&mut self, call_id: CallId) {
        let margin_ms = self.get_silence_margin_ms();
        let Some(call) = self.calls.get_mut(&call_id) else { return };
        let attempt = call.attempt.filter(|_| call.is_idle_timeout);
        let progress_ms = attempt.and_then(|attempt| self.links.get(&attempt.node_id)?.receive_progress_ms);
        match progress_ms.map(|time_ms| time_ms + call.timeout_ms + margin_ms + 1) {
            Some(deadline_ms) if deadline_ms > self.now_ms => {
                call.deadline_ms = deadline_ms;
                self.start_deadline_timer(call_id);
            }
            _ => self.expire_call(call_id),
        }
    }

    pub(super) fn expire_call(&mut self, call_id: CallId) {
        let Some((kind, attempt)) = self.calls.get(&call_id).map(|call| (call.kind, call.attempt)) else { return };
        self.fail_with_timeout(call_id);
        if let CallKind::Routed(group) = kind {
            // A timeout below the hedge delay must not keep the group on a silent node.
            if attempt.is_some() {
                self.send_probe(group);
            }
            self.send_waiting_calls(group);
        }
    }

    pub(super) fn fail_with_timeout(&mut self, call_id: CallId) {
        let call = &self.calls[&call_id];
        let mut message = format!("no result after {} of {} ms", call.get_age_ms(self.now_ms), call.timeout_ms);
        if let Some(attempt) = call.attempt {
            message += &format!(" from node {}", attempt.node_id);
        }
        if let CallKind::Routed(group) = call.kind {
            let last_failure = self.groups[group as usize].last_failure.as_deref();
            message = format!("group {group}: {message}");
            message.extend(last_failure.into_iter().flat_map(|failure| ["; last failure: ", failure]));
        }
        self.complete_call(call_id, CallResult::Error(Error::not_applied(ErrorCode::DeadlineExceeded, message)));
    }
}
