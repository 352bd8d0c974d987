//! The task of a link: keeps a `Batch` stream to the node open, and finds out whether the node answers.
//!
//! Silence is counted in ticks of this task and not by the clock, so a pause of this process is no evidence.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{BoxFuture, RemoteHandle},
    stream,
};
use h2::{Ping, PingPong, SendStream, client::SendRequest};
use http::header::{CONTENT_TYPE, HeaderMap, TE, USER_AGENT};
use prost::{
    Message,
    encoding::{WireType, encode_key, encode_varint},
};
use slab::Slab;
use tokio::{
    io::AsyncWriteExt,
    sync::{OwnedSemaphorePermit, mpsc, oneshot, watch},
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tonic::Status;
use twinlog_core::Backoff;
use twinlog_net::{
    Connection, HANDSHAKE_TIMEOUT, Network, NodeIdentity, PROGRESS_HEADER, ServerIdentity, create_http2_client,
    split_into_frames,
};
use twinlog_proto::{
    limits::MAX_BATCH_CALLS,
    v1::{BatchReply, Call, Error, ErrorCode, NodeDescriptor, call::Request, call_reply::Result as CallResult},
};

use crate::{
    budget::Budget,
    client_threads::ClientSpawner,
    grpc::{
        LOG_PATH_PREFIX,
        decoding::CALLS_FIELD,
        framing::{MessageReader, PREFIX_BYTES, write_prefix},
        origin::create_node_user_agent,
        writer::MessageWriter,
    },
    peer::FORWARDING_MAGIC,
};

/// The ticks without an answer after which the node is pinged, is silent, and has failed.
const PING_TICK_COUNT: u32 = 2;
const SILENCE_TICK_COUNT: u32 = 4;
const FAILURE_TICK_COUNT: u32 = 40;
/// The kernel repeats a lost SYN after 1 s, and ever more rarely, so a new attempt finds a healed link sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The head start of the client port, and the time that the peer port gets after its failure.
const PEER_PORT_DELAY: Duration = Duration::from_millis(200);
/// The delay between connection attempts doubles from the first value to the second.
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A stream that is closed after this long is replaced at once, and its link fails only if that does.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(1);
/// A batch ends with the call that takes it to this size.
const TARGET_BATCH_BYTES: usize = 128 << 10;
/// A request up to this size fits into a message behind the other calls of its batch.
pub(crate) const MAX_FORWARDED_REQUEST_BYTES: usize = twinlog_proto::limits::MAX_MESSAGE_BYTES - 2 * TARGET_BATCH_BYTES;
/// All other sockets are served before each reply of this size is decoded.
const LARGE_REPLY_BYTES: usize = 16 << 10;

/// Delayed attempts leave at once when they reach this number.
const MAX_DELAYED_ATTEMPT_COUNT: usize = 32;
/// The ID of a call that needs no reply. It is no key of `sent_attempts`.
const UNANSWERED_CALL_ID: u64 = u32::MAX as u64;

type ConnectError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct StreamSettings {
    pub own_node_id: u32,
    pub cluster_id: u64,
    pub node: NodeDescriptor,
    /// Set in a cluster of two nodes, where no third can pass calls around a failed client network.
    pub may_use_peer_port: bool,
    /// Whether the last answer at the address of `node` came from another node.
    pub is_address_reassigned: Arc<AtomicBool>,
    pub network: Network,
    pub spawner: ClientSpawner,
    pub tick_interval: Duration,
}

struct OpenStream {
    writer: MessageWriter,
    reader: MessageReader,
    pings: PingPong,
    /// Completes once the end of the connection is announced.
    closing_notice: BoxFuture<'static, ()>,
    _connection_task: RemoteHandle<()>,
}

struct LinkTask<'a> {
    settings: &'a StreamSettings,
    attempts: mpsc::UnboundedReceiver<QueuedAttempt>,
    state: watch::Sender<LinkState>,
    /// The attempts that have been sent and not answered, by call ID.
    sent_attempts: Slab<oneshot::Sender<CallResult>>,
    /// The attempts that wait to share a packet with another.
    delayed_attempts: VecDeque<QueuedAttempt>,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum LinkState {
    /// The node answers, or its first connection has only just started.
    Responsive,
    /// An answer to a ping or to the first connection is overdue. Attempts wait unsent.
    Silent,
    /// The connection has failed for this cause, and no later one has been established.
    Failed(Arc<str>),
}

/// An attempt on its way to the stream.
pub(super) struct QueuedAttempt {
    /// The field `request` of a `Call`.
    pub encoded_request: Vec<u8>,
    pub deadline: Instant,
    /// Set by whichever comes first: the stream that sends the attempt, or the call that abandons it.
    pub is_claimed: Arc<AtomicBool>,
    /// `None` if the node sends no reply.
    pub reply: Option<oneshot::Sender<CallResult>>,
    /// For how long the attempt may wait for another.
    pub max_delay: Duration,
    /// Limits the queue's memory for an attempt that no client's budget covers.
    pub _permit: Option<OwnedSemaphorePermit>,
}

impl QueuedAttempt {
    pub fn new(request: &Request, deadline: Instant, reply: Option<oneshot::Sender<CallResult>>) -> Self {
        let mut encoded_request = Vec::with_capacity(request.encoded_len());
        request.encode(&mut encoded_request);
        Self { encoded_request, deadline, is_claimed: Arc::default(), reply, max_delay: Duration::ZERO, _permit: None }
    }
}

/// Sends `attempts` to the node, and reconnects after each failure, until the task is dropped.
pub(super) async fn keep_stream_open(
    settings: StreamSettings,
    attempts: mpsc::UnboundedReceiver<QueuedAttempt>,
    state: watch::Sender<LinkState>,
) {
    let mut task = LinkTask {
        settings: &settings,
        attempts,
        state,
        sent_attempts: Slab::new(),
        delayed_attempts: VecDeque::new(),
    };
    let mut backoff = Backoff::new(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
    loop {
        // An abandoned handshake would only add to the work of a busy node.
        let cause = match task.run_disconnected(timeout(2 * HANDSHAKE_TIMEOUT, Box::pin(open_stream(&settings)))).await
        {
            Ok(Ok(stream)) => {
                backoff.record_success();
                let start_time = Instant::now();
                let cause = task.exchange_messages(stream).await;
                if start_time.elapsed() >= MIN_STABLE_DURATION && *task.state.borrow() == LinkState::Responsive {
                    task.sent_attempts.clear();
                    continue;
                }
                cause
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => "the handshake has timed out".into(),
        };
        task.record_failure(&cause);
        backoff.record_failure();
        let delay = backoff.draw_delay(&mut rand::rng());
        task.run_disconnected(sleep(delay)).await;
    }
}

async fn connect_to_address(network: &Network, address: &str) -> Result<Connection, ConnectError> {
    let socket = timeout(CONNECT_TIMEOUT, network.connect_without_tls(address)).await;
    let socket = socket.map_err(|_| format!("no connection within {CONNECT_TIMEOUT:?}"))??;
    Ok(network.start_tls(socket, address, ServerIdentity::Node).await?)
}

/// Connects to the client port, or to the peer port if that is allowed and answers first after [`PEER_PORT_DELAY`].
async fn connect_to_node(settings: &StreamSettings) -> Result<Connection, ConnectError> {
    let mut client_port = pin!(connect_to_address(&settings.network, &settings.node.client_address));
    if !settings.may_use_peer_port {
        return client_port.await;
    }
    let connect_to_peer_port = async || {
        let mut socket = connect_to_address(&settings.network, &settings.node.peer_address).await?;
        socket.write_all(&FORWARDING_MAGIC).await?;
        Ok::<_, ConnectError>(socket)
    };
    tokio::select! {
        result = &mut client_port => match result {
            Err(error) => timeout(PEER_PORT_DELAY, connect_to_peer_port()).await.ok().and_then(Result::ok).ok_or(error),
            socket => socket,
        },
        Ok(socket) = async { sleep(PEER_PORT_DELAY).await; connect_to_peer_port().await } => Ok(socket),
    }
}

/// Returns when the node has sent its response headers. No call is sent before that, so the calls for a node that
/// never answers remain not applied, and another node at its address gets none.
async fn open_stream(settings: &StreamSettings) -> Result<OpenStream, ConnectError> {
    let socket = connect_to_node(settings).await?;
    let invalid_certificate = socket.wait_for_invalid_certificate();
    let (mut client, mut connection) = create_http2_client().handshake(socket).await?;
    let pings = connection.ping_pong().expect("nothing else sends pings");
    let _connection_task = settings.spawner.spawn_owned_task(connection);
    let (stream, headers, reader) = start_batch_call(settings, &client).await?;
    let identity = NodeIdentity::from_headers(&headers)
        .ok_or("the response names no node; if it is from a release before 0.4, upgrade that node")?;
    let result = identity.check_match(NodeIdentity { cluster_id: settings.cluster_id, node_id: settings.node.node_id });
    settings.is_address_reassigned.store(result.is_err(), Relaxed);
    result?;
    // A `GOAWAY` wakes no task, so it is noticed before the next attempt is sent.
    let go_away = poll_fn(move |context| match client.poll_ready(context) {
        Poll::Ready(Err(_)) => Poll::Ready(()),
        _ => Poll::Pending,
    });
    let closing_notice = Box::pin(async { drop(futures::future::select(pin!(invalid_certificate), go_away).await) });
    Ok(OpenStream {
        writer: MessageWriter::new(stream, Budget::new_unlimited()),
        reader,
        pings,
        closing_notice,
        _connection_task,
    })
}

/// Opens a `Batch` stream, and waits for the response headers.
async fn start_batch_call(
    settings: &StreamSettings,
    client: &SendRequest<Bytes>,
) -> Result<(SendStream<Bytes>, HeaderMap, MessageReader), ConnectError> {
    let request = http::Request::post(format!("http://{}{LOG_PATH_PREFIX}Batch", settings.node.client_address))
        .header(CONTENT_TYPE, "application/grpc")
        .header(TE, "trailers")
        .header(PROGRESS_HEADER, "1")
        .header(USER_AGENT, create_node_user_agent(settings.own_node_id))
        .body(())?;
    let (response, stream) = client.clone().ready().await?.send_request(request, false)?;
    let (head, body) = response.await?.into_parts();
    if let Some(status) = Status::from_header_map(&head.headers) {
        return Err(Error::from(status).message.into());
    }
    Ok((stream, head.headers, MessageReader::new(body, Budget::new_unlimited())))
}

impl LinkTask<'_> {
    fn set_state(&self, state: LinkState) {
        self.state.send_if_modified(|current| std::mem::replace(current, state) != *current);
    }

    fn record_failure(&mut self, cause: &str) {
        let cause = format!("node {} at {}: {cause}", self.settings.node.node_id, self.settings.node.client_address);
        tracing::debug!(cause, "cannot forward calls");
        self.set_state(LinkState::Failed(cause.into()));
        self.sent_attempts.clear();
        self.delayed_attempts.clear();
    }

    /// Runs `future`. Meanwhile the attempts of a failed link are dropped, and those of a new link wait.
    async fn run_disconnected<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            let state = self.state.borrow().clone();
            tokio::select! {
                biased;
                output = &mut future => return output,
                Some(_) = self.attempts.recv(), if matches!(state, LinkState::Failed(_)) => {}
                () = sleep(self.settings.tick_interval * SILENCE_TICK_COUNT), if state == LinkState::Responsive => {
                    self.set_state(LinkState::Silent);
                }
                () = sleep(self.settings.tick_interval * FAILURE_TICK_COUNT), if state == LinkState::Silent => {
                    self.record_failure("no connection yet");
                }
            }
        }
    }

    /// Sends attempts and delivers their results until the stream fails. Returns the cause.
    async fn exchange_messages(&mut self, stream: OpenStream) -> String {
        let OpenStream { mut writer, mut reader, mut pings, mut closing_notice, _connection_task } = stream;
        let fragment_received = reader.watch_fragments();
        let mut batches =
            pin!(stream::unfold(reader, async |mut reader| Some((read_batch(&mut reader).await, reader))));
        let mut ticks = interval(self.settings.tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent_tick_count, mut is_ping_pending, mut is_closing) = (0, false, false);
        let mut delay_timer = pin!(sleep(Duration::ZERO));
        self.set_state(LinkState::Responsive);
        loop {
            if is_closing && self.sent_attempts.is_empty() {
                return "the connection is closing".into();
            }
            let can_send = !is_closing && silent_tick_count < SILENCE_TICK_COUNT && !writer.has_unsent_bytes();
            // Unanswered calls can fill the window of a silent node, and no other could then reveal that silence.
            let awaits_node = !self.sent_attempts.is_empty() || writer.has_unsent_bytes();
            let (mut has_answered, mut first_attempt) = (false, None);
            tokio::select! {
                biased;
                Some(batch) = batches.next() => match batch {
                    Ok(batch) => {
                        has_answered = true;
                        self.deliver_results(batch);
                    }
                    Err(error) => return self.end_stream(error),
                },
                () = fragment_received.notified() => has_answered = true,
                result = writer.send_chunk(), if writer.has_unsent_bytes() => {
                    // The reader then gets the remaining replies and the status.
                    if result.is_err() {
                        writer.discard_unsent_bytes();
                    }
                    has_answered = self.sent_attempts.is_empty();
                }
                pong = poll_fn(|context| pings.poll_pong(context)), if is_ping_pending => {
                    (has_answered, is_ping_pending) = (pong.is_ok(), false);
                }
                _ = ticks.tick(), if awaits_node => {
                    silent_tick_count += 1;
                    // A node that reads no further call is of no use, even if it answers pings.
                    if silent_tick_count >= PING_TICK_COUNT && !is_ping_pending && !writer.has_unsent_bytes() {
                        is_ping_pending = pings.send_ping(Ping::opaque()).is_ok();
                    }
                    match silent_tick_count {
                        SILENCE_TICK_COUNT => self.set_state(LinkState::Silent),
                        FAILURE_TICK_COUNT => return format!("no answer for {:?}", self.settings.tick_interval * FAILURE_TICK_COUNT),
                        _ => {}
                    }
                }
                () = &mut closing_notice, if !is_closing => is_closing = true,
                Some(attempt) = self.attempts.recv(), if can_send => {
                    if attempt.max_delay.is_zero() || self.delayed_attempts.len() >= MAX_DELAYED_ATTEMPT_COUNT {
                        first_attempt = Some(attempt);
                    } else {
                        let deadline = tokio::time::Instant::now() + attempt.max_delay;
                        if self.delayed_attempts.is_empty() || deadline < delay_timer.deadline() {
                            delay_timer.as_mut().reset(deadline);
                        }
                        self.delayed_attempts.push_back(attempt);
                    }
                }
                () = &mut delay_timer, if can_send && !self.delayed_attempts.is_empty() => {
                    first_attempt = self.delayed_attempts.pop_front();
                }
            }
            if let Some(attempt) = first_attempt {
                if self.sent_attempts.is_empty() {
                    ticks.reset();
                }
                split_into_frames(self.encode_batch(attempt).into()).for_each(|frame| writer.queue_bytes(frame));
            }
            if has_answered && std::mem::take(&mut silent_tick_count) >= SILENCE_TICK_COUNT {
                self.set_state(LinkState::Responsive);
            }
        }
    }

    /// Returns a `BatchRequest` with `first_attempt` and those behind it, except for the abandoned ones.
    fn encode_batch(&mut self, first_attempt: QueuedAttempt) -> Vec<u8> {
        let now = Instant::now();
        let mut batch = Vec::with_capacity(first_attempt.encoded_request.len() + 1024);
        batch.resize(PREFIX_BYTES, 0);
        let later_attempts =
            std::iter::from_fn(|| self.attempts.try_recv().ok().or_else(|| self.delayed_attempts.pop_front()));
        for attempt in std::iter::once(first_attempt).chain(later_attempts).take(MAX_BATCH_CALLS) {
            if attempt.is_claimed.swap(true, Relaxed) {
                continue;
            }
            let timeout_ms = attempt.deadline.saturating_duration_since(now).as_millis().max(1) as u32;
            let id = attempt.reply.map_or(UNANSWERED_CALL_ID, |reply| self.sent_attempts.insert(reply) as u64);
            let call = Call { id, timeout_ms, request: None };
            encode_key(CALLS_FIELD, WireType::LengthDelimited, &mut batch);
            encode_varint((call.encoded_len() + attempt.encoded_request.len()) as u64, &mut batch);
            call.encode_raw(&mut batch);
            batch.extend_from_slice(&attempt.encoded_request);
            if batch.len() >= TARGET_BATCH_BYTES {
                break;
            }
        }
        write_prefix(&mut batch);
        batch
    }

    fn deliver_results(&mut self, batch: BatchReply) {
        for reply in batch.replies {
            if let (Some(sender), Some(result)) = (self.sent_attempts.try_remove(reply.id as usize), reply.result) {
                let _abandoned = sender.send(result);
            }
        }
    }

    /// A node that ends a stream with "not applied", as a stopping one does, has answered every call that it has read.
    fn end_stream(&mut self, error: Error) -> String {
        if error.is_not_applied() {
            for sender in self.sent_attempts.drain() {
                let _abandoned =
                    sender.send(CallResult::Error(Error::not_applied(ErrorCode::Unavailable, &error.message)));
            }
        }
        error.message
    }
}

/// The error is "not applied" only if the node's status says so.
async fn read_batch(reader: &mut MessageReader) -> Result<BatchReply, Error> {
    let create_error = |message: String| Error::outcome_unknown(ErrorCode::Unavailable, message);
    match reader.read_message().await.map_err(|error| create_error(error.message))? {
        Some(message) => {
            if message.len() > LARGE_REPLY_BYTES {
                tokio::task::yield_now().await;
            }
            BatchReply::decode(message).map_err(|error| create_error(error.to_string()))
        }
        None => {
            Err(reader.read_status().await.map_or_else(|| create_error("the stream has ended".into()), Error::from))
        }
    }
}
