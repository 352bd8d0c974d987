//! The client's state machine: routing, retries and deadlines, without I/O or clock reads.
//!
//! A routed call belongs to a [`Group`], and either waits there or has a current attempt on a
//! [`Link`]. Backoff, the send window and hedging are per group, so the retry traffic grows with the
//! number of affected groups and not with the number of waiting calls.

mod call;
mod congestion;
mod format_gate;
mod group;
mod hedging;
mod link;
mod producer;
mod replies;
mod sorted_deque;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use call::{CallId, CallKind, PendingCall};
use group::Group;
pub use link::ConnectionRequest;
use link::Link;

use crate::{CallResult, ClientConfig, ClusterMetadata, Error, ErrorCode, Request};

/// Receives the result of a call.
pub type Callback = Box<dyn FnOnce(CallResult) + Send>;

/// A new call.
pub struct Submission {
    /// The node of a direct call, or `None` for a call that is routed to its group's leader.
    pub node_id: Option<u32>,
    pub request: Request,
    pub timeout: Duration,
    /// The call's share of `max_pending_bytes`.
    pub reserved_bytes: u32,
    pub callback: Callback,
}

/// The work that the driver must do after an input.
#[derive(Default)]
pub struct Effects {
    pub completions: Vec<(Callback, CallResult)>,
    /// The sum of `reserved_bytes` of the completed calls.
    pub released_bytes: usize,
    pub connections: Vec<ConnectionRequest>,
    /// A timer expires before the time that `handle_timers` last returned.
    pub has_earlier_timer: bool,
    pub needs_metadata: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Deadline(CallId),
    /// The `wait_ms` of a read and the hedge delay have passed.
    ReadOverdue(CallId),
    /// The deadline of a call that waits for a refresh of the metadata.
    HeldCall(CallId),
    Retry {
        group: u32,
    },
    Hedge {
        group: u32,
    },
}

/// The calls, groups and links of a client.
pub struct Dispatcher {
    metadata: Arc<ClusterMetadata>,
    /// A node that has reported newer metadata.
    metadata_source: Option<u32>,
    assign_producer: bool,
    allow_forwarding: bool,
    hedge_delay_ms: u64,
    now_ms: u64,
    random: SmallRng,
    /// The first producer ID of every group.
    initial_producer_id: u128,
    next_call_id: u64,
    calls: HashMap<CallId, Box<PendingCall>>,
    held_calls: VecDeque<format_gate::HeldCall>,
    /// Indexed by group ID.
    groups: Vec<Group>,
    /// By node ID.
    links: HashMap<u32, Link>,
    timers: BTreeSet<(u64, Timer)>,
    /// The time at which the driver next calls `handle_timers`.
    wake_time_ms: u64,
    effects: Effects,
}

impl Dispatcher {
    /// `seed` must be unique among all clients, because it determines the producer IDs.
    pub fn new(metadata: Arc<ClusterMetadata>, config: &ClientConfig, seed: <SmallRng as SeedableRng>::Seed) -> Self {
        let mut random = SmallRng::from_seed(seed);
        let mut dispatcher = Self {
            metadata,
            metadata_source: None,
            assign_producer: config.assign_producer,
            allow_forwarding: config.allow_forwarding,
            hedge_delay_ms: convert_to_ms(config.hedge_delay),
            now_ms: 0,
            initial_producer_id: random.random(),
            random,
            next_call_id: 1,
            calls: HashMap::default(),
            held_calls: VecDeque::new(),
            groups: Vec::new(),
            links: HashMap::default(),
            timers: BTreeSet::new(),
            wake_time_ms: u64::MAX,
            effects: Effects::default(),
        };
        dispatcher.add_new_groups();
        dispatcher
    }

    /// Sets the time of the next input.
    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    pub fn get_metadata(&self) -> Arc<ClusterMetadata> {
        self.metadata.clone()
    }

    pub fn take_metadata_source(&mut self) -> Option<u32> {
        self.metadata_source.take()
    }

    /// Adopts `metadata` if it is a newer version for the same cluster.
    pub fn update_metadata(&mut self, metadata: Arc<ClusterMetadata>) {
        let current = &self.metadata;
        let is_same_cluster = current.cluster_id == metadata.cluster_id || current.groups.is_empty();
        if is_same_cluster && metadata.version > current.version && metadata.groups.len() >= current.groups.len() {
            self.metadata = metadata;
            self.add_new_groups();
        }
    }

    fn add_new_groups(&mut self) {
        let placements = &self.metadata.groups[self.groups.len()..];
        let producer_id = self.initial_producer_id;
        self.groups.extend(placements.iter().map(|placement| Group::new(placement.primary_node_id, producer_id)));
    }

    /// Accepts a call. Its callback appears in exactly one later (or this) set of effects.
    pub fn submit(&mut self, submission: Submission) {
        let Submission { node_id, mut request, timeout, reserved_bytes, callback } = submission;
        let kind = match node_id {
            Some(node_id) => self.check_direct_call(node_id, &request).map(|()| CallKind::Direct),
            None => request.validate_and_resolve_group(&self.metadata).map(CallKind::Routed),
        };
        let kind = match kind {
            Ok(kind) => kind,
            Err(error) => {
                self.effects.released_bytes += reserved_bytes as usize;
                return self.effects.completions.push((callback, CallResult::Error(error)));
            }
        };
        request.set_no_forward(true);
        let mut call = PendingCall::new(kind, request, self.now_ms, convert_to_ms(timeout));
        (call.reserved_bytes, call.callback) = (reserved_bytes, Some(callback));
        match (kind, node_id) {
            (CallKind::Routed(group), _) => self.submit_routed_call(group, call),
            (_, node_id) => self.submit_single_attempt(node_id.expect("a direct call has a node ID"), call),
        }
    }

    /// A direct call is not validated, but must not exceed the size at which the node closes the stream.
    fn check_direct_call(&self, node_id: u32, request: &Request) -> Result<(), Error> {
        if self.metadata.find_node(node_id).is_none() {
            let version = self.metadata.version;
            return Err(Error::invalid_argument(format!("node {node_id} is not in metadata version {version}")));
        }
        match request.encoded_len() {
            ..=link::MAX_REQUEST_BYTES => Ok(()),
            size => Err(Error::invalid_argument(format!(
                "the encoded request size in bytes is {size}, which exceeds the limit of {}",
                link::MAX_REQUEST_BYTES
            ))),
        }
    }

    fn submit_single_attempt(&mut self, node_id: u32, mut call: Box<PendingCall>) {
        let call_id = self.allocate_call_id();
        let attempt_id = call.start_attempt(call_id, node_id, 0);
        self.insert_call(call_id, call);
        self.enqueue_attempt(node_id, attempt_id);
    }

    fn allocate_call_id(&mut self) -> CallId {
        self.next_call_id += 1;
        CallId(self.next_call_id)
    }

    fn insert_call(&mut self, call_id: CallId, call: Box<PendingCall>) {
        self.start_timer(call.deadline_ms, Timer::Deadline(call_id));
        self.calls.insert(call_id, call);
    }

    /// Removes a call and delivers its result. The caller sends the waiting calls of its group.
    fn complete_call(&mut self, call_id: CallId, mut result: CallResult) {
        let Some(call) = self.calls.remove(&call_id) else { return };
        self.timers.remove(&(call.deadline_ms, Timer::Deadline(call_id)));
        if let CallResult::Error(error) = &mut result {
            call.correct_outcome(error);
        }
        match call.kind {
            CallKind::Routed(group) => self.groups[group as usize].remove_call(call_id, &call),
            CallKind::Probe { group, node_id } => self.handle_probe_result(group, node_id, &result),
            CallKind::Direct => {}
        }
        self.effects.released_bytes += call.reserved_bytes as usize;
        self.effects.completions.extend(call.callback.map(|callback| (callback, result)));
    }

    /// Completes every call with an error.
    pub fn fail_all_calls(&mut self) {
        self.finish_refresh(self.begin_refresh());
        let call_ids: Vec<CallId> = self.calls.keys().copied().collect();
        for call_id in call_ids {
            let error = Error::not_applied(ErrorCode::Unavailable, "the client was dropped");
            self.complete_call(call_id, CallResult::Error(error));
        }
    }

    fn start_timer(&mut self, time_ms: u64, timer: Timer) {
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
                Timer::Deadline(call_id) => self.expire_call(call_id),
                Timer::ReadOverdue(call_id) => self.handle_overdue_read(call_id),
                Timer::HeldCall(call_id) => self.expire_held_call(call_id),
                Timer::Retry { group } => self.send_waiting_calls(group),
                Timer::Hedge { group } => self.handle_hedge_timer(group, time_ms),
            }
        }
        let next_time_ms = self.timers.first().map(|&(time_ms, _)| time_ms);
        self.wake_time_ms = next_time_ms.unwrap_or(u64::MAX);
        next_time_ms
    }

    fn expire_call(&mut self, call_id: CallId) {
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

    fn fail_with_timeout(&mut self, call_id: CallId) {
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

/// Converts to milliseconds, limited to 49 days so that sums of times cannot overflow.
fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().min(u32::MAX.into()) as u64
}
