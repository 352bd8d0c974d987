//! The state for one node: its connection, send queue, health and congestion window.

use std::collections::VecDeque;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use twinlog_core::Backoff;
use twinlog_proto::limits::{MAX_BATCH_CALLS, MAX_MESSAGE_BYTES};

use super::call::AttemptId;
use super::coalescing::Coalescing;
use super::congestion::Congestion;
use super::health::Health;
use super::receive_gaps::LongestGap;
use super::{Dispatcher, Timer, draw_backoff_ms};
use crate::{Error, ErrorCode};

/// A batch ends with the call that takes it to this size.
const TARGET_BATCH_BYTES: usize = 128 << 10;
/// The largest request that fits into a message behind other calls.
pub const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES - 2 * TARGET_BATCH_BYTES;
/// The protobuf key of `BatchRequest.calls`: field 1, length-delimited.
const CALLS_FIELD_KEY: u8 = 1 << 3 | 2;
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(128));
/// For a node that has accepted the connection, because each attempt then costs it a handshake.
const HANDSHAKE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(1024));
/// For a node that has never been reached while a gateway works, because a firewall probably blocks it.
const BLOCKED_NODE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_secs(8));

/// Asks the driver to open a stream, and to report its acceptance, its establishment and its failure.
pub struct ConnectionRequest {
    pub node_id: u32,
    pub connection_id: u64,
    pub address: String,
    /// Any node of the cluster may answer at `address`.
    pub is_gateway: bool,
    pub delay: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum ConnectionState {
    #[default]
    Closed,
    Connecting,
    Handshaking,
    Established,
}

#[derive(Default)]
pub struct Link {
    state: ConnectionState,
    /// Increases when a connection fails.
    connection_id: u64,
    /// The attempts that have not been sent. Superseded ones are skipped when they are dequeued.
    queue: VecDeque<AttemptId>,
    /// The task that polls for batches.
    waker: Option<Waker>,
    /// The connection failures since the last reply.
    failure_count: u32,
    /// The start of the current connection attempt, or the earliest start of the next.
    connect_time_ms: u64,
    coalescing: Coalescing,
    has_flush_timer: bool,
    /// The last time at which a part of a large reply has arrived on the current connection.
    pub receive_progress_ms: Option<u64>,
    /// Set if no reply has ended since then, and no call has been sent.
    pub is_receiving_reply: bool,
    /// Set while a `BatchReply` has arrived in part. The node then has bytes to send, whatever calls follow.
    pub has_reply_fragment: bool,
    longest_gap: LongestGap,
    pub health: Health,
    pub congestion: Congestion,
}

impl Link {
    /// Records that the node has sent replies.
    pub fn record_replies(&mut self) {
        self.failure_count = 0;
    }

    pub fn is_closed(&self) -> bool {
        self.state == ConnectionState::Closed
    }

    /// Returns whether the TCP handshake of the current connection has ended.
    pub fn is_accepted(&self) -> bool {
        matches!(self.state, ConnectionState::Handshaking | ConnectionState::Established)
    }

    /// Returns false if the node has refused this many calls before, or does not read them.
    pub fn has_capacity(&self) -> bool {
        self.congestion.is_window_open() && self.queue.len() < MAX_BATCH_CALLS
    }

    /// Sends the oldest calls first, so that those of the last group do not wait for the whole backlog of a failover.
    pub fn sort_queue_by_age(&mut self) {
        self.queue.make_contiguous().sort_by_key(|attempt_id| attempt_id.get_call_id());
    }

    fn get_batch_size(&self) -> usize {
        self.coalescing.get_batch_size(self.congestion.outstanding_count.saturating_sub(self.queue.len()))
    }

    fn wake_sender(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Dispatcher {
    /// Returns false if `node_id` is unknown or silent, or its last connection has failed. Starts to connect if necessary.
    pub(super) fn check_reachable(&mut self, node_id: u32) -> bool {
        if let Some(link) = self.links.get(&node_id).filter(|link| !link.is_closed()) {
            return link.health.is_reachable();
        }
        let is_gateway = self.is_gateway(node_id);
        let address = match is_gateway {
            true => Some(self.select_endpoint()),
            false => self.metadata.find_node(node_id).map(|node| node.client_address.clone()),
        };
        let link = self.links.entry(node_id).or_default();
        let Some(address) = address else {
            self.effects.needs_metadata = true;
            return false;
        };
        link.state = ConnectionState::Connecting;
        link.connect_time_ms = link.connect_time_ms.max(self.now_ms);
        let (connection_id, delay) = (link.connection_id, Duration::from_millis(link.connect_time_ms - self.now_ms));
        self.effects.connections.push(ConnectionRequest { node_id, connection_id, address, is_gateway, delay });
        link.health.is_reachable()
    }

    pub(super) fn enqueue_attempt(&mut self, node_id: u32, attempt_id: AttemptId) {
        let link = self.links.entry(node_id).or_default();
        link.queue.push_back(attempt_id);
        link.congestion.record_attempt_start(attempt_id);
        link.coalescing.record_call(self.now_ms);
        match link.state {
            ConnectionState::Established if link.queue.len() >= link.get_batch_size() => link.wake_sender(),
            ConnectionState::Established if !link.has_flush_timer => {
                link.has_flush_timer = true;
                let wait_ms = link.coalescing.get_max_wait_ms(link.get_batch_size());
                self.start_timer(self.now_ms + wait_ms, Timer::Flush { node_id });
            }
            ConnectionState::Closed => drop(self.check_reachable(node_id)),
            _ => {}
        }
    }

    pub(super) fn handle_flush_timer(&mut self, node_id: u32) {
        let link = self.links.entry(node_id).or_default();
        link.has_flush_timer = false;
        link.wake_sender();
    }

    /// Returns the next encoded `BatchRequest` of a connection, or `None` if that connection has failed.
    pub fn poll_batch(&mut self, node_id: u32, connection_id: u64, waker: &Waker) -> Poll<Option<Bytes>> {
        let Some(link) = self.links.get_mut(&node_id).filter(|link| link.connection_id == connection_id) else {
            return Poll::Ready(None);
        };
        let (mut batch, mut call_count) = (Vec::new(), 0);
        while link.state == ConnectionState::Established
            && batch.len() < TARGET_BATCH_BYTES
            && call_count < MAX_BATCH_CALLS
            && let Some(attempt_id) = link.queue.pop_front()
        {
            let call = self.calls.get_mut(&attempt_id.get_call_id());
            let Some(call) = call.filter(|call| call.is_current_attempt(attempt_id, node_id)) else {
                link.congestion.record_attempt_end(attempt_id);
                continue;
            };
            if batch.is_empty() {
                batch.reserve((call.reserved_bytes as usize * (link.queue.len() + 1)).min(TARGET_BATCH_BYTES));
            }
            batch.push(CALLS_FIELD_KEY);
            let message = call.prepare_transmission(attempt_id, self.now_ms);
            message.encode_length_delimited(&mut batch).expect("a Vec grows as needed");
            call_count += 1;
        }
        // The last bytes may have been metadata, after which the node had nothing to send.
        link.is_receiving_reply &= batch.is_empty();
        link.health.record_sent_batch(self.now_ms, batch.len());
        if batch.is_empty() {
            link.waker = Some(waker.clone());
        }
        self.resume_blocked_groups(node_id);
        if batch.is_empty() { Poll::Pending } else { Poll::Ready(Some(batch.into())) }
    }

    /// Handles the end of the TCP handshake, which the node's kernel answers however busy the node is.
    pub fn handle_connection_accepted(&mut self, node_id: u32) {
        let link = self.links.entry(node_id).or_default();
        link.state = ConnectionState::Handshaking;
        link.health.record_round_trip(self.now_ms.saturating_sub(link.connect_time_ms));
    }

    pub fn handle_connection_established(&mut self, node_id: u32) {
        let link = self.links.entry(node_id).or_default();
        link.state = ConnectionState::Established;
        link.wake_sender();
        self.record_contact(node_id);
    }

    /// Records that a connection has received more bytes than a ping's answer has, whether or not they complete a reply.
    pub fn handle_receive_progress(&mut self, node_id: u32, connection_id: u64) {
        let link = self.links.entry(node_id).or_default();
        if link.connection_id == connection_id && link.state == ConnectionState::Established {
            let previous_ms = link.receive_progress_ms.replace(self.now_ms);
            let was_receiving_reply = std::mem::replace(&mut link.is_receiving_reply, true) || link.has_reply_fragment;
            if let (Some(gaps), Some(previous_ms), true) = (&mut self.receive_gaps, previous_ms, was_receiving_reply) {
                gaps.record_gap(self.now_ms, link.longest_gap.filter_gap(self.now_ms, self.now_ms - previous_ms));
            }
            self.record_contact(node_id);
        }
    }

    /// Returns for how much longer a connection may be silent, because the client's link is slow.
    pub fn get_silence_margin_ms(&self) -> u64 {
        self.receive_gaps.as_ref().map_or(0, |gaps| gaps.get_margin_ms(self.now_ms))
    }

    /// Fails the attempts on the node. Those that were sent keep their unknown outcome.
    pub fn handle_connection_failure(&mut self, node_id: u32, cause: &str) {
        self.takeovers.remove_notice(node_id);
        let has_working_gateway = self.has_working_gateway();
        let link = self.links.entry(node_id).or_default();
        let mut attempt_ids = Vec::from(std::mem::take(&mut link.queue));
        if link.state == ConnectionState::Established {
            let attempts = self.calls.values().filter_map(|call| call.attempt);
            attempt_ids = attempts.filter(|attempt| attempt.node_id == node_id).map(|attempt| attempt.id).collect();
            attempt_ids.sort_unstable_by_key(|attempt_id| attempt_id.get_call_id());
        }
        let was_accepted = std::mem::take(&mut link.state) != ConnectionState::Connecting;
        link.health.record_failure(cause);
        (link.connection_id, link.receive_progress_ms) = (link.connection_id + 1, None);
        link.has_reply_fragment = false;
        link.congestion.reset_window();
        let backoff = match (was_accepted, has_working_gateway && !link.health.has_had_contact()) {
            (true, _) => HANDSHAKE_BACKOFF,
            (false, true) => BLOCKED_NODE_BACKOFF,
            (false, false) => RECONNECT_BACKOFF,
        };
        link.failure_count = link.failure_count.saturating_add(1);
        link.connect_time_ms = self.now_ms + draw_backoff_ms(&mut self.random, backoff, link.failure_count);
        link.wake_sender();
        for attempt_id in attempt_ids {
            self.handle_attempt_failure(node_id, attempt_id, Error::outcome_unknown(ErrorCode::Unavailable, cause));
        }
        self.resume_blocked_groups(node_id);
    }
}
