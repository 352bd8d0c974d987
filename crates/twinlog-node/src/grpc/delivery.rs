//! Carries the channel messages of transfers between nodes. The shard repeats what is lost, so nothing here waits or
//! retries.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tokio::sync::oneshot::{self, error::TryRecvError};
use twinlog_proto::v1::{ClusterMetadata, DeliverRequest, Error, ErrorCode, call_reply::Result as CallResult};

use super::forwarding::{Forwarder, Link, LinkKind, LinkState};
use crate::metadata::MetadataCache;

/// For this long after a relay has reported that it has no route, the others go first.
const RELAY_FAILURE_RETENTION: Duration = Duration::from_secs(5);

pub(crate) struct ChannelTransport {
    metadata: Arc<MetadataCache>,
    forwarder: Arc<Forwarder>,
    /// By relay and destination.
    relay_checks: Mutex<HashMap<(u32, u32), RelayCheck>>,
}

/// Observes the result of one message at a time.
#[derive(Default)]
struct RelayCheck {
    result: Option<oneshot::Receiver<CallResult>>,
    failure_time: Option<Instant>,
}

impl RelayCheck {
    fn poll_failure(&mut self) -> bool {
        match self.result.as_mut().map(oneshot::Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => {}
            Some(Ok(CallResult::Error(_))) => (self.result, self.failure_time) = (None, Some(Instant::now())),
            Some(_) => (self.result, self.failure_time) = (None, None),
        }
        self.failure_time.is_some_and(|time| time.elapsed() < RELAY_FAILURE_RETENTION)
    }
}

impl ChannelTransport {
    pub(super) fn new(metadata: Arc<MetadataCache>, forwarder: Arc<Forwarder>) -> Self {
        Self { metadata, forwarder, relay_checks: Mutex::default() }
    }

    /// Sends a message of this node's shard to that of `node_id`.
    pub fn send_message(&self, node_id: u32, message: Bytes, max_delay: Option<Duration>) {
        let max_delay_ms = max_delay.map(|delay| delay.as_millis() as u32);
        let _repeated_by_shard = self.route_request(DeliverRequest { message, node_id, hop_count: 0, max_delay_ms });
    }

    /// Sends `request` one hop toward its node, or drops it. Fails unless the next node answers.
    pub(super) fn route_request(&self, request: DeliverRequest) -> Result<(), Error> {
        let destination = request.node_id;
        let hop = self.metadata.get_current().and_then(|metadata| self.select_hop(&metadata, &request));
        if let Some((node_id, link)) = hop {
            let is_relay = node_id != destination;
            // Only a reply shows that a relay has a route again.
            let needs_reply =
                is_relay && self.update_relay_check(node_id, destination, |check| check.failure_time.is_some());
            let total_delay_ms = request.max_delay_ms.filter(|_| !needs_reply);
            let max_delay_ms = total_delay_ms.map(|delay_ms| if is_relay { delay_ms / 2 } else { 0 });
            let hop_count = request.hop_count.saturating_add(1);
            let request = DeliverRequest { hop_count, max_delay_ms, ..request }.into();
            if let Some((total_delay_ms, later_delay_ms)) = total_delay_ms.zip(max_delay_ms) {
                link.send_without_reply(&request, Duration::from_millis((total_delay_ms - later_delay_ms).into()));
            } else {
                let result = link.send_one_way(&request);
                if is_relay {
                    self.update_relay_check(node_id, destination, |check| {
                        check.result = check.result.take().or(result)
                    });
                }
            }
            if link.get_state() == LinkState::Responsive {
                return Ok(());
            }
        }
        Err(Error::outcome_unknown(ErrorCode::Unavailable, format!("no link toward node {destination} answers")))
    }

    /// Returns the first node of the route that answers and has not lacked a route itself. Without one, that is the first
    /// that answers, or that may yet answer.
    fn select_hop(&self, metadata: &ClusterMetadata, request: &DeliverRequest) -> Option<(u32, Arc<Link>)> {
        let (mut failed_relay, mut silent_hop) = (None, None);
        for node_id in self.forwarder.list_next_hops(metadata, request.node_id, request.hop_count) {
            let is_relay = node_id != request.node_id;
            // In a rack cut every relay fails, and each node of a grid would then dial the whole other rack.
            if !is_relay && failed_relay.is_some() {
                break;
            }
            let Some(link) = self.forwarder.get_link(metadata, node_id, LinkKind::Credits) else { continue };
            match link.get_state() {
                LinkState::Responsive
                    if is_relay && self.update_relay_check(node_id, request.node_id, RelayCheck::poll_failure) =>
                {
                    failed_relay = failed_relay.or(Some((node_id, link)))
                }
                LinkState::Responsive => return Some((node_id, link)),
                LinkState::Silent => silent_hop = silent_hop.or(Some((node_id, link))),
                LinkState::Failed(_) => {}
            }
        }
        failed_relay.or(silent_hop)
    }

    fn update_relay_check<T>(&self, relay: u32, destination: u32, update: impl FnOnce(&mut RelayCheck) -> T) -> T {
        update(
            self.relay_checks.lock().unwrap_or_else(PoisonError::into_inner).entry((relay, destination)).or_default(),
        )
    }
}
