//! The side of a link that calls use: its state, and one attempt on it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::RemoteHandle;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor, call::Request, call_reply::Result as CallResult};

use super::{
    Forwarder,
    stream::{LinkState, QueuedAttempt, StreamSettings, keep_stream_open},
};

/// Each kind has its own connection, so that a payment never waits behind the pages of a reader.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum LinkKind {
    Calls,
    Pages,
    Credits,
}

/// The most bytes of one-way requests that wait for a link's stream.
const MAX_ONE_WAY_BYTES: usize = 4 << 20;
/// The time for which the other node may queue a one-way request.
const ONE_WAY_TIMEOUT: Duration = Duration::from_secs(1);

/// The connection to one node. Dropping it closes the connection.
pub(crate) struct Link {
    address: String,
    is_address_reassigned: Arc<AtomicBool>,
    attempts: mpsc::UnboundedSender<QueuedAttempt>,
    state: watch::Receiver<LinkState>,
    one_way_capacity: Arc<Semaphore>,
    _task: RemoteHandle<()>,
}

impl Link {
    pub fn start(forwarder: &Forwarder, metadata: &ClusterMetadata, node: &NodeDescriptor, kind: LinkKind) -> Self {
        let is_address_reassigned = Arc::<AtomicBool>::default();
        let settings = StreamSettings {
            own_node_id: forwarder.node_id,
            cluster_id: metadata.cluster_id,
            may_use_peer_port: metadata.nodes.len() == 2,
            node: node.clone(),
            is_address_reassigned: is_address_reassigned.clone(),
            network: forwarder.network.clone(),
            spawner: forwarder.spawner.clone(),
            // Waiting reads keep a link pinging all the time.
            tick_interval: forwarder.fence_timeout / if kind == LinkKind::Calls { 20 } else { 5 },
        };
        let (attempts, attempt_receiver) = mpsc::unbounded_channel();
        let (state_sender, state) = watch::channel(LinkState::Responsive);
        let _task = forwarder.spawner.spawn_owned_task(keep_stream_open(settings, attempt_receiver, state_sender));
        let one_way_capacity = Arc::new(Semaphore::new(MAX_ONE_WAY_BYTES));
        Self { address: node.client_address.clone(), is_address_reassigned, attempts, state, one_way_capacity, _task }
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns whether the last answer at the address came from another node.
    pub fn is_address_reassigned(&self) -> bool {
        self.is_address_reassigned.load(Relaxed)
    }

    pub fn get_state(&self) -> LinkState {
        self.state.borrow().clone()
    }

    /// Waits until the state meets `is_expected`, and returns that state.
    pub async fn wait_for_state(&self, is_expected: impl FnMut(&LinkState) -> bool) -> LinkState {
        let state = self.state.clone().wait_for(is_expected).await.map(|state| state.clone());
        state.unwrap_or_else(|_| LinkState::Failed("this node is stopping".into()))
    }

    /// Queues `request`, which the node gives up at `deadline`.
    pub fn start_attempt(&self, request: &Request, deadline: Instant) -> Attempt {
        let (reply, result) = oneshot::channel();
        let attempt = QueuedAttempt::new(request, deadline, Some(reply));
        let is_claimed = attempt.is_claimed.clone();
        let _stopped = self.attempts.send(attempt);
        Attempt { is_claimed, result }
    }

    /// Queues `request`, whose result the caller may ignore. Drops it if [`MAX_ONE_WAY_BYTES`] are waiting.
    pub fn send_one_way(&self, request: &Request) -> Option<oneshot::Receiver<CallResult>> {
        let (reply, result) = oneshot::channel();
        self.queue_one_way(request, Some(reply), Duration::ZERO).map(|()| result)
    }

    /// Like [`Self::send_one_way`], for a request that gets no reply. It waits up to `max_delay` for another request.
    pub fn send_without_reply(&self, request: &Request, max_delay: Duration) {
        self.queue_one_way(request, None, max_delay);
    }

    fn queue_one_way(
        &self,
        request: &Request,
        reply: Option<oneshot::Sender<CallResult>>,
        max_delay: Duration,
    ) -> Option<()> {
        let permit = self.one_way_capacity.clone().try_acquire_many_owned(request.encoded_len() as u32).ok()?;
        let attempt = QueuedAttempt::new(request, Instant::now() + max_delay + ONE_WAY_TIMEOUT, reply);
        self.attempts.send(QueuedAttempt { max_delay, _permit: Some(permit), ..attempt }).ok()
    }
}

/// One attempt of a call. If it is dropped before it was sent, it is never sent.
pub(crate) struct Attempt {
    is_claimed: Arc<AtomicBool>,
    result: oneshot::Receiver<CallResult>,
}

impl Attempt {
    /// Returns `None` if the connection has failed. Cancellation safe.
    pub async fn receive_result(&mut self) -> Option<CallResult> {
        (&mut self.result).await.ok()
    }

    /// Gives up the attempt, and returns whether it had been sent.
    pub fn abandon(self) -> bool {
        self.is_claimed.swap(true, Relaxed)
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.is_claimed.store(true, Relaxed);
    }
}
