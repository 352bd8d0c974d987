//! The connection state and the send queue for one node.

use std::collections::VecDeque;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use twinlog_proto::limits::{MAX_BATCH_CALLS, MAX_MESSAGE_BYTES};

use super::Dispatcher;
use super::call::AttemptId;
use super::congestion::Congestion;
use crate::{Error, ErrorCode};

/// A batch ends with the call that takes it to this size.
const TARGET_BATCH_BYTES: usize = 128 << 10;
/// The largest request that fits into a message behind other calls.
pub const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES - 2 * TARGET_BATCH_BYTES;
/// The protobuf key of `BatchRequest.calls`: field 1, length-delimited.
const CALLS_FIELD_KEY: u8 = 1 << 3 | 2;
/// The delay between connection attempts doubles from 1 ms up to 2 to the power of this, in milliseconds.
const MAX_RECONNECT_EXPONENT: u32 = 7;

/// Asks the driver to open a stream, and to report its establishment and its failure.
pub struct ConnectionRequest {
    pub node_id: u32,
    pub connection_id: u64,
    pub address: String,
    pub delay: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum ConnectionState {
    #[default]
    Closed,
    Connecting,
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
    /// The cause of the last failure, until a connection is established. Routed calls avoid the node meanwhile.
    pub last_failure: Option<String>,
    /// The connection failures since the last reply.
    failure_count: u32,
    reconnect_time_ms: u64,
    /// The node has stayed silent about a group that it no longer leads, and has decided no call since.
    pub is_suspected: bool,
    pub congestion: Congestion,
}

impl Link {
    /// Records that the node has sent replies.
    pub fn record_replies(&mut self) {
        self.failure_count = 0;
    }

    fn wake_sender(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Dispatcher {
    /// Returns false if `node_id` is unknown or its last connection has failed. Starts to connect if necessary.
    pub(super) fn check_reachable(&mut self, node_id: u32) -> bool {
        let link = self.links.entry(node_id).or_default();
        if link.state == ConnectionState::Closed {
            let Some(node) = self.metadata.find_node(node_id) else {
                self.effects.needs_metadata = true;
                return false;
            };
            link.state = ConnectionState::Connecting;
            self.effects.connections.push(ConnectionRequest {
                node_id,
                connection_id: link.connection_id,
                address: node.client_address.clone(),
                delay: Duration::from_millis(link.reconnect_time_ms.saturating_sub(self.now_ms)),
            });
        }
        link.last_failure.is_none()
    }

    pub(super) fn enqueue_attempt(&mut self, node_id: u32, attempt_id: AttemptId) {
        let link = self.links.entry(node_id).or_default();
        link.queue.push_back(attempt_id);
        link.congestion.record_attempt_start();
        match link.state {
            ConnectionState::Established => link.wake_sender(),
            ConnectionState::Connecting => {}
            ConnectionState::Closed => drop(self.check_reachable(node_id)),
        }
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
                link.congestion.record_attempt_end();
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
        if !batch.is_empty() {
            return Poll::Ready(Some(batch.into()));
        }
        link.waker = Some(waker.clone());
        // No reply follows a skipped attempt, so the room that it leaves is used here.
        self.resume_blocked_groups(node_id);
        Poll::Pending
    }

    pub fn handle_connection_established(&mut self, node_id: u32) {
        let link = self.links.entry(node_id).or_default();
        (link.state, link.last_failure) = (ConnectionState::Established, None);
        link.wake_sender();
    }

    /// Fails the attempts on the node. Those that were sent keep their unknown outcome.
    pub fn handle_connection_failure(&mut self, node_id: u32, cause: &str) {
        let link = self.links.entry(node_id).or_default();
        let mut attempt_ids = Vec::from(std::mem::take(&mut link.queue));
        if link.state == ConnectionState::Established {
            let attempts = self.calls.values().filter_map(|call| call.attempt);
            attempt_ids = attempts.filter(|attempt| attempt.node_id == node_id).map(|attempt| attempt.id).collect();
            attempt_ids.sort_unstable_by_key(|attempt_id| attempt_id.get_call_id());
        }
        (link.state, link.last_failure) = (ConnectionState::Closed, Some(cause.to_owned()));
        link.connection_id += 1;
        link.congestion.reset_window();
        link.reconnect_time_ms = self.now_ms + (1 << link.failure_count.min(MAX_RECONNECT_EXPONENT));
        link.failure_count = link.failure_count.saturating_add(1);
        link.wake_sender();
        for attempt_id in attempt_ids {
            self.handle_attempt_failure(node_id, attempt_id, Error::outcome_unknown(ErrorCode::Unavailable, cause));
        }
        self.resume_blocked_groups(node_id);
    }
}
