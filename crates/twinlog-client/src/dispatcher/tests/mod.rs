//! Drives the dispatcher on virtual time, with the test in the role of the nodes.

mod coalescing;
mod cursors;
mod gateways;
mod health;
mod overload;
mod random_faults;
mod retries;
mod routing;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::Duration;

use prost::Message;
use twinlog_proto::v1::{BatchRequest, Call, CallReply, GroupPlacement, HashRangeMap, NodeDescriptor};

use super::{Dispatcher, Submission};
use crate::*;

const NODE_A: u32 = 0;
const NODE_B: u32 = 1;
const NODE_C: u32 = 2;
const TIMEOUT_MS: u64 = 5000;

/// Two groups that prefer `NODE_A`, with their other replicas on `NODE_B`.
fn create_metadata(version: u64, node_count: u32) -> Arc<ClusterMetadata> {
    let placement = GroupPlacement { primary_node_id: NODE_A, secondary_node_id: NODE_B, ..Default::default() };
    Arc::new(ClusterMetadata {
        version,
        nodes: (0..node_count).map(|node_id| NodeDescriptor { node_id, ..Default::default() }).collect(),
        groups: vec![placement; 2],
        hash_ranges: Some(HashRangeMap::create_even(2)),
        ..Default::default()
    })
}

fn create_append(group: u32) -> AppendRequest {
    AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::put("key", "value")]) }
}

fn create_header(leader_node_id: u32, term: u64) -> ReplyHeader {
    ReplyHeader { group: 0, generation: 1, term, subterm: 0, leader_node_id, leader_time_us: 0 }
}

fn create_success(leader_node_id: u32, term: u64) -> CallResult {
    CallResult::Append(AppendReply { header: Some(create_header(leader_node_id, term)), ..Default::default() })
}

fn create_refusal(code: ErrorCode) -> CallResult {
    CallResult::Error(Error::not_applied(code, "refused by the test"))
}

fn create_redirect(leader_node_id: u32) -> CallResult {
    CallResult::Error(Error::not_applied(ErrorCode::NotLeader, "follower").with_leader_hint(Some(leader_node_id)))
}

fn get_append(call: &Call) -> &AppendRequest {
    match &call.request {
        Some(Request::Append(append)) => append,
        other => panic!("expected an append, got {other:?}"),
    }
}

/// Returns `(sequence, after_sequence, confirmed_sequence)` of each call.
fn list_sequences(calls: &[Call]) -> Vec<(u64, u64, u64)> {
    calls
        .iter()
        .map(get_append)
        .map(|append| (append.sequence, append.after_sequence, append.confirmed_sequence))
        .collect()
}

struct TestClient {
    dispatcher: Dispatcher,
    now_ms: u64,
    /// Indexed by submission.
    results: Arc<Mutex<Vec<Option<CallResult>>>>,
    /// The nodes that refuse connections.
    stopped_nodes: BTreeSet<u32>,
    /// The nodes that answer no ping and no connection attempt.
    silent_nodes: BTreeSet<u32>,
    ping_count: usize,
    /// The connection ID of each connected node.
    connections: BTreeMap<u32, u64>,
    /// The connection ID and start time of each requested connection.
    delayed_connections: BTreeMap<u32, (u64, u64)>,
    needs_metadata: bool,
    uses_idle_timeout: bool,
}

impl TestClient {
    fn new() -> Self {
        Self::with_config(&ClientConfig::default())
    }

    fn with_config(config: &ClientConfig) -> Self {
        Self {
            dispatcher: Dispatcher::new(create_metadata(1, 2), config, [7; _]),
            now_ms: 0,
            results: Arc::default(),
            stopped_nodes: BTreeSet::new(),
            silent_nodes: BTreeSet::new(),
            ping_count: 0,
            connections: BTreeMap::new(),
            delayed_connections: BTreeMap::new(),
            needs_metadata: false,
            uses_idle_timeout: false,
        }
    }

    fn perform_effects(&mut self) {
        loop {
            let effects = self.dispatcher.take_effects();
            self.needs_metadata |= effects.needs_metadata;
            effects.completions.into_iter().for_each(|(callback, result)| callback(result));
            for node_id in effects.pinged_node_ids {
                self.ping_count += 1;
                if self.connections.contains_key(&node_id) && !self.silent_nodes.contains(&node_id) {
                    self.dispatcher.handle_pong(node_id);
                }
            }
            for request in effects.connections {
                let start_ms = self.now_ms + request.delay.as_millis() as u64;
                assert!(self.delayed_connections.insert(request.node_id, (request.connection_id, start_ms)).is_none());
            }
            let mut due = self.delayed_connections.extract_if(.., |node_id, (_, start_ms)| {
                *start_ms <= self.now_ms && !self.silent_nodes.contains(node_id)
            });
            let Some((node_id, (connection_id, _))) = due.next() else { return };
            if self.stopped_nodes.contains(&node_id) {
                self.dispatcher.handle_connection_failure(node_id, "connection refused");
            } else {
                self.connections.insert(node_id, connection_id);
                self.dispatcher.handle_connection_established(node_id);
            }
        }
    }

    /// Returns the index of the call's result.
    fn submit(&mut self, request: impl Into<Request>) -> usize {
        self.submit_with(None, request.into(), TIMEOUT_MS)
    }

    fn submit_with(&mut self, node_id: Option<u32>, request: Request, timeout_ms: u64) -> usize {
        let results = self.results.clone();
        let index = results.lock().unwrap().len();
        results.lock().unwrap().push(None);
        let callback = Box::new(move |result| results.lock().unwrap()[index] = Some(result));
        let (timeout, is_idle_timeout) = (Duration::from_millis(timeout_ms), self.uses_idle_timeout);
        self.dispatcher.submit(Submission { node_id, request, timeout, is_idle_timeout, reserved_bytes: 1, callback });
        self.perform_effects();
        index
    }

    fn submit_appends(&mut self, count: usize) {
        for _ in 0..count {
            self.submit(create_append(0));
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            self.dispatcher.set_time(self.now_ms);
            self.dispatcher.handle_timers();
            self.perform_effects();
        }
    }

    /// Returns the calls that the client sends to `node_id` now.
    fn receive_calls(&mut self, node_id: u32) -> Vec<Call> {
        let mut calls = Vec::new();
        while let Some(&connection_id) = self.connections.get(&node_id)
            && let Poll::Ready(Some(batch)) = self.dispatcher.poll_batch(node_id, connection_id, Waker::noop())
        {
            assert!(batch.len() <= limits::MAX_MESSAGE_BYTES);
            let batch = BatchRequest::decode(batch).unwrap();
            assert!(batch.calls.len() <= limits::MAX_BATCH_CALLS);
            calls.extend(batch.calls);
        }
        calls
    }

    #[track_caller]
    fn receive_one_call(&mut self, node_id: u32) -> Call {
        let [call] = self.receive_calls(node_id).try_into().expect("exactly one call");
        call
    }

    fn send_reply(&mut self, node_id: u32, call: &Call, result: CallResult) {
        self.dispatcher.handle_replies(node_id, vec![CallReply { id: call.id, result: Some(result) }]);
        self.perform_effects();
    }

    fn reset_connection(&mut self, node_id: u32) {
        if self.connections.remove(&node_id).is_some() {
            self.dispatcher.handle_connection_failure(node_id, "connection reset");
            self.perform_effects();
        }
    }

    fn stop_node(&mut self, node_id: u32) {
        self.stopped_nodes.insert(node_id);
        self.reset_connection(node_id);
    }

    fn get_result(&self, index: usize) -> Option<CallResult> {
        self.results.lock().unwrap()[index].clone()
    }

    #[track_caller]
    fn get_error(&self, index: usize) -> Error {
        match self.get_result(index) {
            Some(CallResult::Error(error)) => error,
            other => panic!("expected an error, got {other:?}"),
        }
    }

    #[track_caller]
    fn assert_error(&self, index: usize, code: ErrorCode, outcome: Outcome) {
        let error = self.get_error(index);
        assert_eq!((error.code(), error.outcome()), (code, outcome), "{error}");
    }
}
