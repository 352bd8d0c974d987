//! The open-loop load, and clients that do what the client library does not: they set their own sequences, call
//! deposed leaders, and replay old requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, seq::IndexedRandom};
use twinlog_proto::v1::{AppendRequest, Call, ErrorCode, call::Request, call_reply::Result as CallResult};
use twinlog_shard::{ClientId, Input};

use crate::{
    Simulation, SimulationConfig, Target, Violation,
    checker::OperationId,
    config::choose,
    event::Event,
    workload::{draw_request, draw_version_2_fields},
};

/// A client abandons a request after this time.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that has no answer after this time sends the request to the other replica too.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const MAX_BACKOFF: Duration = Duration::from_millis(400);

pub(crate) struct Clients {
    pending_operations: BTreeMap<OperationId, PendingOperation>,
    /// The state of each client for each group.
    sessions: BTreeMap<SessionKey, Session>,
    /// The results of scripted operations.
    results: BTreeMap<OperationId, CallResult>,
    request_rate: f64,
    call_count: u64,
    idempotency_key_count: u64,
    /// The appends with a producer or an idempotency key, which a later request may repeat.
    repeatable_operations: Vec<OperationId>,
}

/// The index of a client, and a group.
type SessionKey = (usize, u32);

#[derive(Default)]
struct Session {
    leader_node_id: Option<u32>,
    /// Counts the producer IDs that have expired.
    producer_number: u32,
    last_sequence: u64,
    unconfirmed_sequences: BTreeSet<u64>,
}

struct PendingOperation {
    session_key: SessionKey,
    start_time: Duration,
    attempt_count: u32,
    last_node_id: Option<u32>,
    /// Cleared while an append without a producer may have been applied.
    can_resend: bool,
    is_scripted: bool,
}

impl Clients {
    pub fn new(config: &SimulationConfig) -> Self {
        Self {
            pending_operations: BTreeMap::new(),
            sessions: BTreeMap::new(),
            results: BTreeMap::new(),
            request_rate: config.request_rate,
            call_count: 0,
            idempotency_key_count: 0,
            repeatable_operations: Vec::new(),
        }
    }
}

impl Session {
    fn get_producer_id(&self, (client, _): SessionKey) -> String {
        format!("client-{client}-{}", self.producer_number)
    }

    fn assign_sequence(&mut self, key: SessionKey, request: &mut AppendRequest, is_ordered: bool) {
        self.last_sequence += 1;
        request.after_sequence = self.unconfirmed_sequences.last().copied().filter(|_| is_ordered).unwrap_or(0);
        self.unconfirmed_sequences.insert(self.last_sequence);
        request.producer_id = self.get_producer_id(key);
        request.sequence = self.last_sequence;
        request.confirmed_sequence = self.unconfirmed_sequences.first().map_or(0, |sequence| sequence - 1);
    }
}

fn is_idempotent(request: &Request) -> bool {
    !matches!(request, Request::Append(append) if !append.is_deduplicated())
}

impl Simulation {
    /// Sets the new requests per second of the random load. 0 pauses it.
    pub fn set_request_rate(&mut self, request_rate: f64) {
        self.clients.request_rate = request_rate;
    }

    /// Runs `request` with retries, and returns its result, or `None` if the client gave up.
    ///
    /// An append needs its current `generation`, and its first record gets a prefix of 8 bytes.
    pub fn execute_request(&mut self, group: u32, request: Request) -> Result<Option<CallResult>, Violation> {
        let operation_id = self.add_operation((0, group), request, true);
        self.retry_operation(operation_id, 0);
        while self.clients.pending_operations.contains_key(&operation_id) && self.run_next_event(Duration::MAX)? {}
        Ok(self.clients.results.remove(&operation_id))
    }

    /// Starts `request` with retries, and does not wait for its result.
    pub(crate) fn submit_request(&mut self, group: u32, request: Request) {
        let operation_id = self.add_operation((0, group), request, false);
        self.retry_operation(operation_id, 0);
    }

    /// Sends `request` once to one node, and does not wait for its result.
    pub fn submit_call(&mut self, node_id: u32, group: u32, request: Request) {
        let operation_id = self.start_call(node_id, group, request);
        self.end_operation(operation_id);
    }

    fn start_call(&mut self, node_id: u32, group: u32, request: Request) -> OperationId {
        let operation_id = self.add_operation((0, group), request, true);
        self.send_message(Target::Clients, Target::Node(node_id), Event::DeliverCall { operation_id, node_id });
        operation_id
    }

    /// Sends `request` once to one node, and returns the result, or `None` if there is no answer.
    pub fn call_node(&mut self, node_id: u32, group: u32, request: Request) -> Result<Option<CallResult>, Violation> {
        let operation_id = self.start_call(node_id, group, request);
        let deadline = self.now + OPERATION_TIMEOUT;
        while !self.clients.results.contains_key(&operation_id) && self.run_next_event(deadline)? {}
        self.end_operation(operation_id);
        Ok(self.clients.results.remove(&operation_id))
    }

    /// Starts a burst of requests, and schedules the next one.
    pub(crate) fn create_operations(&mut self) -> Result<(), Violation> {
        let request_rate = self.clients.request_rate;
        if request_rate <= 0.0 {
            self.schedule(HEDGE_DELAY, Event::CreateOperation);
            return Ok(());
        }
        let group = self.random.random_range(0..self.config.group_count);
        let key = (self.random.random_range(0..self.config.client_count), group);
        let burst_size = choose(&mut self.random, &[1, 1, 1, 2, 5]);
        let uses_library = self.config.library_share > 0.0 && self.random.random_bool(self.config.library_share);
        for _ in 0..burst_size {
            let history = self.checker.get_history(group as usize);
            let mut request = draw_request(&mut self.random, group, history, &self.config);
            if self.config.transfer_share > 0.0 && self.random.random_bool(self.config.transfer_share) {
                request = self.draw_ledger_request(group, request);
                if self.config.has_ledgers {
                    request = self.draw_account_request(group, request);
                }
            }
            let share = self.config.idempotency_share;
            if let Request::Append(append) = &mut request
                && share > 0.0
            {
                draw_version_2_fields(&mut self.random, append, &mut self.clients.idempotency_key_count, share);
                if self.random.random_bool(share) {
                    self.repeat_old_append();
                }
            }
            if uses_library {
                self.submit_library_call(key.0, group, request)?;
                continue;
            }
            if let Request::Append(append) = &mut request
                && append.idempotency_key.is_empty()
                && self.random.random_ratio(4, 5)
            {
                let is_ordered = self.random.random_ratio(1, 3);
                self.clients.sessions.entry(key).or_default().assign_sequence(key, append, is_ordered);
            }
            let is_repeatable = matches!(&request, Request::Append(append) if append.is_deduplicated());
            let operation_id = self.add_operation(key, request, false);
            if is_repeatable {
                self.clients.repeatable_operations.push(operation_id);
            }
            self.retry_operation(operation_id, 0);
        }
        let gap_s = -(1.0 - self.random.random::<f64>()).ln() * f64::from(burst_size) / request_rate;
        self.schedule(Duration::from_secs_f64(gap_s), Event::CreateOperation);
        Ok(())
    }

    /// Sends an earlier append once more to both replicas, as another process would, or other contents under its sequence.
    fn repeat_old_append(&mut self) {
        let operations = &self.clients.repeatable_operations;
        let recent_operations =
            &operations[operations.len().saturating_sub(choose(&mut self.random, &[3, usize::MAX]))..];
        let Some(mut operation_id) = recent_operations.choose(&mut self.random).copied() else { return };
        let Request::Append(append) = self.checker.get_request(operation_id).clone() else { return };
        let group = append.group.unwrap_or_default() as usize;
        if !append.producer_id.is_empty() && self.random.random() {
            operation_id = self.checker.add_operation(group, Request::Append(append));
        }
        for node_id in self.get_metadata().groups[group].list_node_ids().collect::<Vec<_>>() {
            self.send_message(Target::Clients, Target::Node(node_id), Event::DeliverCall { operation_id, node_id });
        }
    }

    fn add_operation(&mut self, session_key: SessionKey, request: Request, is_scripted: bool) -> OperationId {
        let operation_id = self.checker.add_operation(session_key.1 as usize, request);
        let operation = PendingOperation {
            session_key,
            start_time: self.now,
            attempt_count: 0,
            last_node_id: None,
            can_resend: true,
            is_scripted,
        };
        self.clients.pending_operations.insert(operation_id, operation);
        operation_id
    }

    pub(crate) fn retry_operation(&mut self, operation_id: OperationId, attempt_count: u32) {
        let metadata = self.get_metadata().clone();
        let pending = self.clients.pending_operations.get_mut(&operation_id);
        let Some(operation) = pending.filter(|operation| operation.attempt_count == attempt_count) else { return };
        if !operation.can_resend || self.now - operation.start_time > OPERATION_TIMEOUT {
            self.statistics.add_count("abandoned_requests", 1);
            return self.end_operation(operation_id);
        }
        // A retry goes to another node, and so do some first attempts, which thereby reach a forgotten leader.
        let leader_node_id = self.clients.sessions.entry(operation.session_key).or_default().leader_node_id;
        let node_ids = metadata.groups[operation.session_key.1 as usize].list_node_ids();
        let other_node_ids: Vec<u32> = node_ids.filter(|node_id| Some(*node_id) != operation.last_node_id).collect();
        let node_id = leader_node_id
            .filter(|node_id| Some(*node_id) != operation.last_node_id && self.random.random_ratio(4, 5))
            .unwrap_or_else(|| choose(&mut self.random, &other_node_ids));
        operation.attempt_count += 1;
        operation.last_node_id = Some(node_id);
        operation.can_resend = is_idempotent(self.checker.get_request(operation_id));
        let timeout = match operation.can_resend {
            false => OPERATION_TIMEOUT,
            true if self.random.random_ratio(1, 10) => self.config.network_latency,
            true => HEDGE_DELAY,
        };
        self.send_message(Target::Clients, Target::Node(node_id), Event::DeliverCall { operation_id, node_id });
        self.schedule(timeout, Event::RetryOperation { operation_id, attempt_count: attempt_count + 1 });
    }

    pub(crate) fn deliver_call(&mut self, operation_id: OperationId, node_id: u32) {
        let timeout_ms = if self.random.random_ratio(1, 20) { 1 } else { choose(&mut self.random, &[400, 3000]) };
        // A script asserts the result of its call, so that call must not expire by chance.
        let is_scripted = self.clients.pending_operations.get(&operation_id).is_some_and(|pending| pending.is_scripted);
        self.deliver_call_with_timeout(
            operation_id,
            node_id,
            if is_scripted { timeout_ms.max(400) } else { timeout_ms },
        );
    }

    pub(crate) fn deliver_call_with_timeout(&mut self, operation_id: OperationId, node_id: u32, timeout_ms: u32) {
        self.clients.call_count += 1;
        let id = self.clients.call_count;
        let request = self.checker.get_request(operation_id).clone();
        let Some(process) = self.nodes[node_id as usize].process.as_deref_mut() else { return };
        tracing::trace!(time = ?self.now, node_id, operation = operation_id, ?request, "a call arrives");
        process.queued_calls.insert(id, operation_id);
        let (key, calls) = (process.key, vec![Call { id, timeout_ms, request: Some(request) }]);
        self.deliver_input(key, Input::Calls { client_id: ClientId(id % 3), calls });
    }

    pub(crate) fn handle_reply(&mut self, operation_id: OperationId, node_id: u32, result: CallResult) {
        if let Request::Append(append) = self.checker.get_request(operation_id) {
            self.statistics.add_count(get_repeat_name(append, &result), 1);
        }
        let Some(operation) = self.clients.pending_operations.get_mut(&operation_id) else { return };
        let session = self.clients.sessions.entry(operation.session_key).or_default();
        let request = self.checker.get_request(operation_id);
        self.statistics.add_count(get_result_name(&result), 1);
        let mut retry_limit = None;
        match (&result, request) {
            (CallResult::Error(error), _) if is_transient(error.code()) && !error.logged => {
                session.leader_node_id = error.leader_node_id;
                operation.can_resend |= error.is_not_applied();
                retry_limit = Some(MAX_BACKOFF.min(Duration::from_millis(5 << operation.attempt_count.min(8))));
            }
            (CallResult::Error(error), Request::Append(append))
                if error.code() == ErrorCode::ProducerExpired
                    && append.producer_id == session.get_producer_id(operation.session_key) =>
            {
                *session = Session { producer_number: session.producer_number + 1, ..Session::default() };
            }
            (CallResult::Append(reply), Request::Append(append)) => {
                session.leader_node_id = Some(node_id);
                self.statistics.add_count("single_copy_appends", u64::from(reply.copies == 1));
                self.statistics.add_count("deduplicated_appends", u64::from(reply.deduplicated));
                if append.min_copies < 2 {
                    let latency = &mut self.statistics.max_append_latency;
                    *latency = (self.now - operation.start_time).max(*latency);
                }
            }
            _ => session.leader_node_id = Some(node_id),
        }
        let (attempt_count, can_replay) = (operation.attempt_count, is_idempotent(request));
        if operation.is_scripted {
            self.clients.results.insert(operation_id, result);
        }
        if let Some(limit) = retry_limit {
            let backoff = self.draw_duration(limit);
            return self.schedule(backoff, Event::RetryOperation { operation_id, attempt_count });
        }
        self.end_operation(operation_id);
        // A copy of the request that the network delayed arrives long after the client has its answer.
        if can_replay && self.random.random_ratio(1, 10) {
            let (delay, node_id) =
                (self.draw_duration(OPERATION_TIMEOUT / 2), self.random.random_range(0..self.config.node_count));
            self.schedule(delay, Event::DeliverCall { operation_id, node_id });
        }
    }

    fn end_operation(&mut self, operation_id: OperationId) {
        let Some(operation) = self.clients.pending_operations.remove(&operation_id) else { return };
        if let Request::Append(append) = self.checker.get_request(operation_id)
            && let Some(session) = self.clients.sessions.get_mut(&operation.session_key)
            && append.producer_id == session.get_producer_id(operation.session_key)
        {
            session.unconfirmed_sequences.remove(&append.sequence);
        }
    }
}

fn is_transient(code: ErrorCode) -> bool {
    use ErrorCode::{DataDamaged, DeadlineExceeded, NotLeader, Overloaded, SequenceGap, Unavailable};
    matches!(code, NotLeader | Unavailable | Overloaded | DeadlineExceeded | SequenceGap | DataDamaged)
}

fn get_repeat_name(request: &AppendRequest, result: &CallResult) -> &'static str {
    let has_key = !request.idempotency_key.is_empty();
    match result {
        CallResult::Append(reply) if has_key && reply.deduplicated => "repeats_of_keyed_appends",
        CallResult::Error(error) if has_key && error.deduplicated => "repeats_of_keyed_refusals",
        CallResult::Error(error) if error.code() == ErrorCode::IdempotencyMismatch && has_key => "key_mismatches",
        CallResult::Error(error) if error.code() == ErrorCode::IdempotencyMismatch => "sequence_mismatches",
        _ => "other_append_replies",
    }
}

fn get_result_name(result: &CallResult) -> &'static str {
    match result {
        CallResult::Error(error) => error.code().as_str_name(),
        CallResult::Append(_) => "appends",
        CallResult::Get(_) => "gets",
        CallResult::Read(_) => "reads",
        CallResult::Scan(_) => "scans",
        CallResult::History(reply) if reply.changes.is_empty() => "empty_histories",
        CallResult::History(_) => "histories",
        CallResult::Trim(_) => "trims",
        CallResult::Fetch(_) => "fetches",
        CallResult::CommitCursor(_) | CallResult::DeleteCursor(_) => "cursor_changes",
        CallResult::ListCursors(_) => "cursor_lists",
        CallResult::GetLeader(_) => "leader_queries",
        CallResult::ReadEntries(_) => "entry_pages",
        CallResult::Seal(_) => "seals",
        CallResult::Ledgers(_) => "ledger_calls",
        CallResult::Restore(_) => "restore_steps",
        CallResult::ListCredits(_) => "credit_lists",
        CallResult::Reconcile(_) => "reconciliations",
        CallResult::Deliver(_) => "deliveries",
    }
}
