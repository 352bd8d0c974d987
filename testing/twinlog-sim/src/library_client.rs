//! Clients that run the dispatcher of `twinlog-client`, on simulated `Batch` streams.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex, mpsc},
    task::{Poll, Wake, Waker},
    time::Duration,
};

use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_client::{
    ClientConfig,
    dispatcher::{Dispatcher, Submission},
};
use twinlog_proto::v1::{BatchReply, BatchRequest, Call, CallReply, call::Request, call_reply::Result as CallResult};

use crate::{
    Simulation, Target, Violation,
    benchmark::{CALL_TIMEOUT, CallSample},
    checker::OperationId,
    config::choose,
    event::{Event, LibraryEvent, ProcessKey, StreamId},
    violation::{require, violation},
};

/// The period at which a client notices a broken connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);
/// A connection fails after this much silence, as with the real driver.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_millis(2500);
const PING_LATENCY: Duration = Duration::from_millis(10);
const METADATA_LATENCY: Duration = Duration::from_millis(250);
/// The dispatcher's clock has a resolution of 1 ms, and it rounds deadlines up.
const DEADLINE_MARGIN: Duration = Duration::from_millis(2);

pub(crate) struct LibraryClients {
    clients: Vec<LibraryClient>,
    /// Every stream that was ever requested. A batch can still arrive after the client has given up on its stream.
    streams: Vec<Stream>,
    /// The stream and the `Call.id` of each transmission without a reply.
    transmissions: BTreeMap<OperationId, (StreamId, u64)>,
    /// The submission time of each call without a result.
    pending_calls: BTreeMap<OperationId, Duration>,
    /// By node ID, the process whose last notice has said that it takes over.
    winning_processes: BTreeMap<u32, ProcessKey>,
    /// Every completed call of a benchmark.
    pub call_samples: Vec<CallSample>,
    /// The callbacks of all calls send their results through this channel.
    result_sender: mpsc::Sender<(OperationId, CallResult)>,
    result_receiver: mpsc::Receiver<(OperationId, CallResult)>,
}

impl Default for LibraryClients {
    fn default() -> Self {
        let (result_sender, result_receiver) = mpsc::channel();
        let (clients, streams, transmissions, pending_calls, winning_processes, call_samples) = Default::default();
        Self {
            clients,
            streams,
            transmissions,
            pending_calls,
            winning_processes,
            call_samples,
            result_sender,
            result_receiver,
        }
    }
}

impl LibraryClients {
    pub fn has_pending_calls(&self) -> bool {
        !self.pending_calls.is_empty()
    }
}

/// Marks a stream of a client for the next poll, as the real driver wakes its task.
struct StreamWaker {
    node_id: u32,
    woken_node_ids: Arc<Mutex<BTreeSet<u32>>>,
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        self.woken_node_ids.lock().expect("no holder panics").insert(self.node_id);
    }
}

struct LibraryClient {
    dispatcher: Dispatcher,
    assigns_producer: bool,
    /// The established streams, by node ID.
    stream_ids: BTreeMap<u32, StreamId>,
    /// The nodes whose stream may have a batch to send.
    woken_node_ids: Arc<Mutex<BTreeSet<u32>>>,
    /// The time of the earliest [`LibraryEvent::FireTimers`].
    timer_time: Option<Duration>,
    is_fetching_metadata: bool,
}

struct Stream {
    client: usize,
    node_id: u32,
    connection_id: u64,
    /// The process that accepted the stream.
    process: Option<ProcessKey>,
    last_contact_time: Duration,
    has_failed: bool,
    /// The batches in flight. Each call is a transmission with its timeout in ms.
    batches: VecDeque<Vec<(OperationId, u32)>>,
    replies: VecDeque<BatchReply>,
}

impl Simulation {
    /// Creates the clients, once the cluster has metadata. Every third one has no producer, like a forwarding node.
    pub(crate) fn create_library_clients(&mut self) {
        for client in 0..self.config.client_count {
            let assigns_producer = client % 3 != 2 || self.machines.is_some();
            let config =
                ClientConfig { assign_producer: assigns_producer, allow_forwarding: false, ..ClientConfig::default() };
            let seed = SmallRng::seed_from_u64(client as u64).random();
            let mut dispatcher = Dispatcher::new(Arc::clone(self.get_metadata()), &config, seed);
            let clock_error_ms = [0, 900, -2000, -3_600_000, 5000][(self.config.seed % 5) as usize];
            dispatcher.set_start_unix_ms(
                crate::clock::convert_to_unix_ms(Duration::ZERO).saturating_add_signed(clock_error_ms),
            );
            self.library.clients.push(LibraryClient {
                dispatcher,
                assigns_producer,
                stream_ids: BTreeMap::new(),
                woken_node_ids: Arc::default(),
                timer_time: None,
                is_fetching_metadata: false,
            });
        }
    }

    /// Gives `request` to the dispatcher of `client`.
    pub(crate) fn submit_library_call(
        &mut self,
        client: usize,
        group: u32,
        mut request: Request,
    ) -> Result<(), Violation> {
        let assigns_producer = self.library.clients[client].assigns_producer;
        if let Request::Append(append) = &mut request
            && assigns_producer
            && append.conditions.is_empty()
            && self.random.random()
        {
            // The dispatcher then chooses the generation.
            append.generation = 0;
        }
        let operation_id = self.checker.add_operation(group as usize, request);
        if assigns_producer {
            self.checker.require_submission_order(operation_id, client);
        }
        let timeout = match self.machines {
            Some(_) => CALL_TIMEOUT,
            None => Duration::from_millis(choose(&mut self.random, &[20, 700, 5000, 5000])),
        };
        let sender = self.library.result_sender.clone();
        let submission = Submission {
            node_id: None,
            request: self.checker.get_request(operation_id).clone(),
            timeout,
            is_idle_timeout: false,
            reserved_bytes: 0,
            callback: Box::new(move |result| {
                sender.send((operation_id, result)).expect("the simulation keeps the receiver")
            }),
        };
        self.library.pending_calls.insert(operation_id, self.now);
        self.schedule(timeout + DEADLINE_MARGIN, Event::Library(LibraryEvent::CheckCompletion(operation_id)));
        self.update_dispatcher(client, |dispatcher| dispatcher.submit(submission))
    }

    pub(crate) fn handle_library_event(&mut self, event: LibraryEvent) -> Result<(), Violation> {
        match event {
            LibraryEvent::FireTimers { client } => {
                if self.library.clients[client].timer_time != Some(self.now) {
                    return Ok(());
                }
                self.library.clients[client].timer_time = None;
                self.update_dispatcher(client, |_| {})
            }
            LibraryEvent::RefreshMetadata { client } => {
                self.library.clients[client].is_fetching_metadata = false;
                let metadata = Arc::clone(self.get_metadata());
                self.update_dispatcher(client, |dispatcher| dispatcher.update_metadata(metadata))
            }
            LibraryEvent::Connect(stream_id) => self.connect_stream(stream_id),
            LibraryEvent::CheckKeepalive(stream_id) => self.check_keepalive(stream_id),
            LibraryEvent::DeliverPong(stream_id) => self.deliver_pong(stream_id),
            LibraryEvent::DeliverBatch(stream_id) => {
                self.deliver_batch(stream_id);
                Ok(())
            }
            LibraryEvent::DeliverReply(stream_id) => {
                let stream = &mut self.library.streams[stream_id];
                let reply = stream.replies.pop_front().expect("each event has a reply");
                if stream.has_failed {
                    return Ok(());
                }
                let (client, node_id) = (stream.client, stream.node_id);
                self.update_dispatcher(client, |dispatcher| dispatcher.handle_batch_reply(node_id, reply))
            }
            LibraryEvent::CheckCompletion(operation_id) => {
                let is_pending = self.library.pending_calls.contains_key(&operation_id);
                require!(!is_pending, Liveness, "the dispatcher has not completed call {operation_id} at its timeout");
                Ok(())
            }
        }
    }

    /// Sends a node's reply to its client: on a stream if a dispatcher made the call, and otherwise as a datagram.
    pub(crate) fn send_result(&mut self, operation_id: OperationId, node_id: u32, result: CallResult) {
        let Some((stream_id, id)) = self.library.transmissions.remove(&operation_id) else {
            let event = Event::DeliverReply { operation_id, node_id, result: Box::new(result) };
            self.send_message(Target::Node(node_id), Target::Clients, event);
            return;
        };
        let replies = vec![CallReply { id, result: Some(result) }];
        self.send_batch_reply(stream_id, BatchReply { replies, is_taking_over: None });
    }

    /// Tells each client of the process `key` if its takeover has begun or ended.
    pub(crate) fn send_takeover_notices(&mut self, key: ProcessKey) {
        let Some(is_taking_over) = self.find_process(key).map(|process| process.shard.is_taking_over()) else { return };
        let winners = &mut self.library.winning_processes;
        let last_winner = if is_taking_over { winners.insert(key.node_id, key) } else { winners.remove(&key.node_id) };
        if (last_winner == Some(key)) == is_taking_over {
            return;
        }
        let stream_ids = self.library.clients.iter().filter_map(|client| client.stream_ids.get(&key.node_id));
        for stream_id in Vec::from_iter(stream_ids.copied().filter(|id| self.library.streams[*id].process == Some(key)))
        {
            self.send_takeover_notice(stream_id, is_taking_over);
        }
    }

    fn send_takeover_notice(&mut self, stream_id: StreamId, is_taking_over: bool) {
        self.statistics.add_count("takeover_notices", is_taking_over.into());
        self.send_batch_reply(stream_id, BatchReply { replies: Vec::new(), is_taking_over: Some(is_taking_over) });
    }

    fn send_batch_reply(&mut self, stream_id: StreamId, reply: BatchReply) {
        let stream = &mut self.library.streams[stream_id];
        stream.replies.push_back(reply);
        let (node_id, event) = (stream.node_id, Event::Library(LibraryEvent::DeliverReply(stream_id)));
        self.send_reliable_message(Target::Node(node_id), Target::Clients, event);
    }

    /// Calls `update`, and then does the work of the real driver's tasks until none is left.
    fn update_dispatcher(&mut self, client: usize, update: impl FnOnce(&mut Dispatcher)) -> Result<(), Violation> {
        let dispatcher = &mut self.library.clients[client].dispatcher;
        dispatcher.set_time(self.now.as_millis() as u64);
        update(dispatcher);
        let next_timer_ms = loop {
            let next_timer_ms = self.library.clients[client].dispatcher.handle_timers();
            let has_sent = self.send_batches(client)?;
            let has_earlier_timer = self.perform_effects(client)?;
            if !has_sent && !has_earlier_timer {
                break next_timer_ms;
            }
        };
        let timer_time = &mut self.library.clients[client].timer_time;
        if let Some(time) = next_timer_ms.map(Duration::from_millis)
            && timer_time.is_none_or(|timer_time| time < timer_time)
        {
            *timer_time = Some(time);
            self.events.push(time, Event::Library(LibraryEvent::FireTimers { client }));
        }
        Ok(())
    }

    /// Returns whether the dispatcher has started a timer that is earlier than the others.
    fn perform_effects(&mut self, client: usize) -> Result<bool, Violation> {
        let state = &mut self.library.clients[client];
        let effects = state.dispatcher.take_effects();
        if effects.needs_metadata && !state.is_fetching_metadata {
            state.is_fetching_metadata = true;
            self.schedule(METADATA_LATENCY, Event::Library(LibraryEvent::RefreshMetadata { client }));
        }
        for request in effects.connections {
            let delay = request.delay + self.draw_latency(self.config.network_latency);
            self.schedule(delay, Event::Library(LibraryEvent::Connect(self.library.streams.len())));
            self.library.streams.push(Stream {
                client,
                node_id: request.node_id,
                connection_id: request.connection_id,
                process: None,
                last_contact_time: self.now + delay,
                has_failed: false,
                batches: VecDeque::new(),
                replies: VecDeque::new(),
            });
        }
        for node_id in effects.pinged_node_ids {
            if let Some(&stream_id) = self.library.clients[client].stream_ids.get(&node_id) {
                self.schedule(PING_LATENCY, Event::Library(LibraryEvent::DeliverPong(stream_id)));
            }
        }
        for (callback, result) in effects.completions {
            callback(result);
        }
        while let Ok((operation_id, result)) = self.library.result_receiver.try_recv() {
            if let Some(start_time) = self.library.pending_calls.remove(&operation_id)
                && matches!(self.checker.get_request(operation_id), Request::Append(append) if append.min_copies < 2)
            {
                let latency = &mut self.statistics.max_append_latency;
                *latency = (self.now - start_time).max(*latency);
                if self.machines.is_some() {
                    let (latency, has_failed) = (self.now - start_time, matches!(result, CallResult::Error(_)));
                    self.library.call_samples.push(CallSample { start_time, latency, has_failed });
                }
            }
            tracing::trace!(time = ?self.now, client, operation = operation_id, ?result, "a dispatcher completes a call");
            self.statistics.add_count(get_claim_name(&result), 1);
            if self.has_checks() {
                self.checker.check_claim(operation_id, &result)?;
            }
        }
        Ok(effects.has_earlier_timer)
    }

    /// Returns whether any stream had a batch to send.
    fn send_batches(&mut self, client: usize) -> Result<bool, Violation> {
        let mut has_sent = false;
        let woken_node_ids = Arc::clone(&self.library.clients[client].woken_node_ids);
        let mut next_node_id = 0;
        // A poll can wake other streams. Those with a lower node ID wait for the next call.
        while let Some(node_id) = take_next_node_id(&woken_node_ids, next_node_id) {
            next_node_id = node_id + 1;
            let Some(&stream_id) = self.library.clients[client].stream_ids.get(&node_id) else { continue };
            let waker = Waker::from(Arc::new(StreamWaker { node_id, woken_node_ids: Arc::clone(&woken_node_ids) }));
            let connection_id = self.library.streams[stream_id].connection_id;
            let dispatcher = &mut self.library.clients[client].dispatcher;
            let Poll::Ready(Some(bytes)) = dispatcher.poll_batch(node_id, connection_id, &waker) else {
                continue;
            };
            waker.wake();
            let calls = BatchRequest::decode(bytes)
                .map_err(|error| violation!(Stability, "client {client} sends a malformed batch: {error}"))?
                .calls;
            let mut batch = Vec::new();
            for Call { id, timeout_ms, request } in calls {
                let request = request.ok_or_else(|| violation!(Stability, "call {id} of client {client} is empty"))?;
                let operation_id = self.checker.add_transmission(request)?;
                self.library.transmissions.insert(operation_id, (stream_id, id));
                batch.push((operation_id, timeout_ms));
            }
            self.library.streams[stream_id].batches.push_back(batch);
            let event = Event::Library(LibraryEvent::DeliverBatch(stream_id));
            self.send_reliable_message(Target::Clients, Target::Node(node_id), event);
            has_sent = true;
        }
        Ok(has_sent)
    }

    fn deliver_batch(&mut self, stream_id: StreamId) {
        let stream = &mut self.library.streams[stream_id];
        let batch = stream.batches.pop_front().expect("each event has a batch");
        let Some(key) = stream.process else { return };
        if self.find_process(key).is_some() {
            for (operation_id, timeout_ms) in batch {
                self.deliver_call_with_timeout(operation_id, key.node_id, timeout_ms);
            }
        }
    }

    fn connect_stream(&mut self, stream_id: StreamId) -> Result<(), Violation> {
        let Stream { client, node_id, .. } = self.library.streams[stream_id];
        if !self.is_answering_clients(node_id) {
            return self.wait_for_contact(stream_id, LibraryEvent::Connect(stream_id));
        }
        let Some(key) = self.get_process(node_id).map(|process| process.key) else {
            return self.fail_stream(stream_id, "the connection was refused");
        };
        let stream = &mut self.library.streams[stream_id];
        (stream.process, stream.last_contact_time) = (Some(key), self.now);
        let state = &mut self.library.clients[client];
        state.stream_ids.insert(node_id, stream_id);
        state.woken_node_ids.lock().expect("no holder panics").insert(node_id);
        self.schedule(KEEPALIVE_INTERVAL, Event::Library(LibraryEvent::CheckKeepalive(stream_id)));
        if self.library.winning_processes.get(&node_id) == Some(&key) {
            self.send_takeover_notice(stream_id, true);
        }
        self.update_dispatcher(client, |dispatcher| dispatcher.handle_connection_established(node_id))
    }

    fn check_keepalive(&mut self, stream_id: StreamId) -> Result<(), Violation> {
        let Stream { node_id, process, .. } = self.library.streams[stream_id];
        if self.is_answering_clients(node_id) {
            // A stream also breaks now and then while its process runs, with calls and replies in flight.
            if self.get_process(node_id).map(|process| process.key) != process
                || (self.machines.is_none() && self.random.random_ratio(1, 100))
            {
                return self.fail_stream(stream_id, "the connection was reset");
            }
            self.library.streams[stream_id].last_contact_time = self.now;
        }
        self.wait_for_contact(stream_id, LibraryEvent::CheckKeepalive(stream_id))
    }

    fn deliver_pong(&mut self, stream_id: StreamId) -> Result<(), Violation> {
        let Stream { client, node_id, has_failed: false, .. } = self.library.streams[stream_id] else { return Ok(()) };
        if self.is_answering_clients(node_id) {
            return self.update_dispatcher(client, |dispatcher| dispatcher.handle_pong(node_id));
        }
        self.schedule(PING_LATENCY, Event::Library(LibraryEvent::DeliverPong(stream_id)));
        Ok(())
    }

    /// Schedules `next_event`, unless the stream has been silent for too long.
    fn wait_for_contact(&mut self, stream_id: StreamId, next_event: LibraryEvent) -> Result<(), Violation> {
        if self.now >= self.library.streams[stream_id].last_contact_time + KEEPALIVE_TIMEOUT {
            return self.fail_stream(stream_id, "the connection timed out");
        }
        self.schedule(KEEPALIVE_INTERVAL, Event::Library(next_event));
        Ok(())
    }

    fn fail_stream(&mut self, stream_id: StreamId, cause: &str) -> Result<(), Violation> {
        let stream = &mut self.library.streams[stream_id];
        stream.has_failed = true;
        let (client, node_id) = (stream.client, stream.node_id);
        self.library.clients[client].stream_ids.remove(&node_id);
        self.update_dispatcher(client, |dispatcher| dispatcher.handle_connection_failure(node_id, cause))
    }

    /// Returns whether the node's machine answers a client's packets, be it with a reset.
    fn is_answering_clients(&self, node_id: u32) -> bool {
        self.nodes[node_id as usize].is_powered
            && !self.is_paused(node_id)
            && self.is_connected(Target::Clients, Target::Node(node_id))
    }
}

fn take_next_node_id(node_ids: &Mutex<BTreeSet<u32>>, min_node_id: u32) -> Option<u32> {
    node_ids.lock().expect("no holder panics").extract_if(min_node_id.., |_| true).next()
}

fn get_claim_name(result: &CallResult) -> &'static str {
    match result {
        CallResult::Error(error) if error.is_not_applied() => "library_calls_not_applied",
        CallResult::Error(_) => "library_calls_unknown",
        CallResult::Append(reply) if reply.deduplicated => "library_appends_deduplicated",
        _ => "library_calls_succeeded",
    }
}
