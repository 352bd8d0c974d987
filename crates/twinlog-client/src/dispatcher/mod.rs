//! The client's state machine: routing, retries and deadlines, without I/O or clock reads.
//!
//! A routed call belongs to a [`Group`], and either waits there or has a current attempt on a
//! [`Link`]. Backoff, the send window and hedging are per group, so the retry traffic grows with the
//! number of affected groups and not with the number of waiting calls.

mod call;
mod coalescing;
mod congestion;
mod gateway;
mod group;
mod health;
mod hedge_limits;
mod hedging;
mod link;
mod memory;
mod producer;
mod producer_replacement;
mod receive_gaps;
mod replies;
mod sorted_deque;
mod takeover;
#[cfg(test)]
mod tests;
mod timers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_core::Backoff;
use twinlog_proto::CursorHandshake;

use call::{CallId, CallKind, PendingCall};
use group::Group;
use hedge_limits::HedgeLimits;
pub use link::ConnectionRequest;
use link::Link;
use memory::CallMemory;
use receive_gaps::ReceiveGaps;
use takeover::Takeovers;
use timers::Timer;

use crate::{CallResult, ClientConfig, ClusterMetadata, Error, ErrorCode, Request};

/// Receives the result of a call.
pub type Callback = Box<dyn FnOnce(CallResult) + Send>;

/// A new call.
pub struct Submission {
    /// The node of a direct call, or `None` for a call that is routed to its group's leader.
    pub node_id: Option<u32>,
    pub request: Request,
    pub timeout: Duration,
    /// `timeout` restarts while replies of the attempt's node are arriving, because this one may be behind them on a slow
    /// link. The node still ends the attempt after the original `timeout`.
    pub is_idle_timeout: bool,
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
    /// The driver pings those of these nodes that are connected, and calls `handle_pong` for each answer.
    pub pinged_node_ids: Vec<u32>,
    /// A timer expires before the time that `handle_timers` last returned.
    pub has_earlier_timer: bool,
    pub needs_metadata: bool,
    pub has_new_metadata: bool,
}

/// The calls, groups and links of a client.
pub struct Dispatcher {
    /// Set in a node, whose leader queries do not show that clients reach its rack.
    pub is_in_node: bool,
    metadata: Arc<ClusterMetadata>,
    endpoints: Vec<String>,
    /// A node that has reported newer metadata.
    metadata_source: Option<u32>,
    /// The pending refresh is for a stalled group, so the connected nodes may be out of date too.
    has_stalled_group: bool,
    /// A stalled group requests no metadata before this time.
    stall_refresh_time_ms: u64,
    assign_producer: bool,
    allow_forwarding: bool,
    hedge_delay_ms: u64,
    hedge_limits: HedgeLimits,
    /// Set from the first call with an idle timeout on. Other calls must leave a silent node early.
    receive_gaps: Option<ReceiveGaps>,
    now_ms: u64,
    /// The Unix time at which `now_ms` was 0.
    start_unix_ms: Option<u64>,
    random: SmallRng,
    /// The first producer ID of every group.
    initial_producer_id: u128,
    last_call_id: u64,
    calls: HashMap<CallId, Box<PendingCall>>,
    /// The first call that the next sweep visits. `None` if no sweep is scheduled.
    first_unswept_id: Option<CallId>,
    /// Indexed by group ID.
    groups: Vec<Group>,
    /// By node ID or gateway ID.
    links: HashMap<u32, Link>,
    memory: CallMemory,
    takeovers: Takeovers,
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
            is_in_node: false,
            endpoints: Vec::new(),
            metadata_source: None,
            has_stalled_group: false,
            stall_refresh_time_ms: 0,
            assign_producer: config.assign_producer,
            allow_forwarding: config.allow_forwarding,
            hedge_delay_ms: convert_to_ms(config.hedge_delay),
            hedge_limits: HedgeLimits::new(),
            receive_gaps: None,
            now_ms: 0,
            start_unix_ms: None,
            initial_producer_id: random.random(),
            random,
            last_call_id: 1,
            calls: HashMap::default(),
            first_unswept_id: None,
            groups: Vec::new(),
            links: HashMap::default(),
            memory: CallMemory::new(config.max_pending_bytes),
            takeovers: Takeovers::default(),
            timers: BTreeSet::new(),
            wake_time_ms: u64::MAX,
            effects: Effects::default(),
        };
        dispatcher.add_new_groups();
        dispatcher
    }

    /// Sets the Unix time of the time 0 of [`Self::set_time`]. With it, groups can forget the client's idle producers.
    pub fn set_start_unix_ms(&mut self, unix_ms: u64) {
        self.start_unix_ms = Some(unix_ms);
    }

    /// Returns the `first_attempt_ms` of a new append.
    fn get_attempt_unix_ms(&self) -> Option<u64> {
        self.start_unix_ms.map(|start_ms| start_ms + self.now_ms)
    }

    /// Sets the time of the next input.
    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.hedge_limits.advance_time(now_ms);
    }

    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    pub fn get_metadata(&self) -> Arc<ClusterMetadata> {
        self.metadata.clone()
    }

    /// Returns the `two_copy_offset` of the group's last complete scan, if that ended at `end_offset` on one copy.
    pub fn get_scanned_two_copy_offset(&self, group: u32, end_offset: u64) -> Option<u64> {
        let offsets = &self.groups.get(group as usize)?.scanned_single_copy_offsets;
        (!offsets.is_empty() && offsets.end == end_offset).then_some(offsets.start)
    }

    pub fn take_metadata_source(&mut self) -> Option<u32> {
        self.metadata_source.take()
    }

    /// Returns whether a stalled group has requested metadata since the last call.
    pub fn take_stalled_group_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_stalled_group)
    }

    /// Returns the nodes that have left a ping unanswered.
    pub fn list_silent_nodes(&self) -> BTreeSet<u32> {
        self.links.iter().filter(|(_, link)| link.health.is_silent()).map(|(node_id, _)| *node_id).collect()
    }

    /// Adopts `metadata` if it is a newer version for the same cluster.
    pub fn update_metadata(&mut self, metadata: Arc<ClusterMetadata>) {
        let current = &self.metadata;
        let is_same_cluster = current.cluster_id == metadata.cluster_id || current.groups.is_empty();
        if is_same_cluster && metadata.version > current.version && metadata.groups.len() >= current.groups.len() {
            self.metadata = metadata;
            self.effects.has_new_metadata = true;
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
        let Submission { node_id, mut request, timeout, is_idle_timeout, reserved_bytes, callback } = submission;
        let kind = match node_id {
            Some(node_id) => self.check_direct_call(node_id, &request).map(|()| CallKind::Direct),
            None => self.check_routed_call(&request).and_then(|group| {
                self.check_stalled_call_limit(group, convert_to_ms(timeout)).map(|()| CallKind::Routed(group))
            }),
        };
        let kind = match kind {
            Ok(kind) => kind,
            Err(error) => {
                self.effects.released_bytes += reserved_bytes as usize;
                return self.effects.completions.push((callback, CallResult::Error(error)));
            }
        };
        if is_idle_timeout {
            self.receive_gaps.get_or_insert_default();
        }
        request.set_no_forward(true);
        let mut call = PendingCall::new(kind, request, self.now_ms, convert_to_ms(timeout));
        (call.is_idle_timeout, call.reserved_bytes, call.callback) = (is_idle_timeout, reserved_bytes, Some(callback));
        match (kind, node_id) {
            (CallKind::Routed(group), _) => {
                call.cursor_handshake = CursorHandshake::start(call.get_request_mut());
                self.submit_routed_call(group, call)
            }
            (_, node_id) => self.submit_single_attempt(node_id.expect("a direct call has a node ID"), call),
        }
    }

    /// Returns the group of a valid request.
    fn check_routed_call(&mut self, request: &Request) -> Result<u32, Error> {
        request.validate_and_resolve_group(&self.metadata)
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
        self.last_call_id += 1;
        CallId(self.last_call_id)
    }

    fn insert_call(&mut self, call_id: CallId, call: Box<PendingCall>) {
        let deadline_ms = call.deadline_ms;
        self.memory.pending_bytes += call.reserved_bytes as usize;
        self.calls.insert(call_id, call);
        self.watch_new_call(call_id, deadline_ms);
    }

    /// Removes a call and delivers its result. The caller sends the waiting calls of its group.
    fn complete_call(&mut self, call_id: CallId, mut result: CallResult) {
        let Some(call) = self.calls.remove(&call_id) else { return };
        if call.has_deadline_timer {
            self.timers.remove(&(call.deadline_ms, Timer::Deadline(call_id)));
        }
        if let CallResult::Error(error) = &mut result {
            call.correct_outcome(error);
        }
        match call.kind {
            CallKind::Routed(group) => self.groups[group as usize].remove_call(call_id, &call),
            CallKind::Probe { group, node_id } => self.handle_probe_result(group, node_id, &result),
            CallKind::Direct => {}
        }
        self.memory.pending_bytes -= call.reserved_bytes as usize;
        self.effects.released_bytes += call.reserved_bytes as usize;
        self.effects.completions.extend(call.callback.map(|callback| (callback, result)));
    }

    /// Returns the groups that have a call without a result.
    fn list_busy_groups(&self) -> BTreeSet<u32> {
        self.calls.values().filter_map(|call| call.get_routed_group()).collect()
    }

    /// Completes every call with an error.
    pub fn fail_all_calls(&mut self) {
        let call_ids: Vec<CallId> = self.calls.keys().copied().collect();
        for call_id in call_ids {
            let error = Error::not_applied(ErrorCode::Unavailable, "the client was dropped");
            self.complete_call(call_id, CallResult::Error(error));
        }
    }
}

/// Returns the delay of `backoff` after `failure_count` failures, rounded to the dispatcher's resolution.
fn draw_backoff_ms(random: &mut SmallRng, backoff: Backoff, failure_count: u32) -> u64 {
    convert_to_ms(backoff.with_failure_count(failure_count).draw_delay(random) + Duration::from_micros(500))
}

/// Converts to milliseconds, limited to 49 days so that sums of times cannot overflow.
fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().min(u32::MAX.into()) as u64
}
