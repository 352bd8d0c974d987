//! One connection to a process of the CAS service, with many calls in flight.

use std::{
    collections::HashMap,
    io::ErrorKind,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use prost::Message;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};
use tokio_util::{io::InspectReader, sync::CancellationToken, task::AbortOnDropHandle};
use twinlog_net::{Connection, Network, ServerIdentity};
use twinlog_proto::v1::{WitnessReply, WitnessRequest, witness_reply::Kind as Reply, witness_request};

use super::framing::{MAX_FRAME_BYTES, PROTOCOL_VERSION, get_transfer_timeout, receive_messages, send_messages};
use crate::StoreError;

/// The reason for which a relay refuses any request but a read of node records.
pub const RELAY_REFUSAL: &str = "this is a relay: list it in witness.relays, not in witness.endpoints";
const SEND_QUEUE_MESSAGES: usize = 1024;
/// A reply of which no byte arrives for this long has stalled. It allows for one retransmission by TCP.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(320);

/// Dropping it closes the socket.
pub(super) struct CallConnection {
    address: String,
    requests: mpsc::Sender<WitnessRequest>,
    next_id: AtomicU64,
    closed: CancellationToken,
    shared: Arc<SharedState>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct SharedState {
    pending_calls: Mutex<HashMap<u64, oneshot::Sender<Reply>>>,
    pending_request_bytes: AtomicUsize,
    /// Set by each received byte, and cleared by each complete reply.
    is_receiving: AtomicBool,
    close_reason: OnceLock<String>,
}

impl SharedState {
    fn lock_pending_calls(&self) -> MutexGuard<'_, HashMap<u64, oneshot::Sender<Reply>>> {
        self.pending_calls.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn deliver_reply(&self, reply: WitnessReply) {
        self.is_receiving.store(false, Ordering::Relaxed);
        if let (Some(caller), Some(kind)) = (self.lock_pending_calls().remove(&reply.id), reply.kind) {
            let _caller_is_gone = caller.send(kind);
        }
    }
}

/// Forgets a call when its future is dropped, because its reply may never come.
struct PendingCall<'a> {
    shared: &'a SharedState,
    id: u64,
    request_bytes: usize,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.shared.lock_pending_calls().remove(&self.id);
        self.shared.pending_request_bytes.fetch_sub(self.request_bytes, Ordering::Relaxed);
    }
}

/// Connects to a process of the service or to a relay. The error names a relay that is listed as a process.
async fn connect_to_role(network: &Network, address: &str, identity: ServerIdentity) -> Result<Connection, StoreError> {
    let error = match network.connect(address, identity).await {
        Ok(connection) => return Ok(connection),
        Err(error) => error,
    };
    if error.kind() == ErrorKind::InvalidData
        && identity == ServerIdentity::Witness
        && network.connect(address, ServerIdentity::Relay).await.is_ok()
    {
        return Err(StoreError::Refused(format!("{address}: {RELAY_REFUSAL}")));
    }
    Err(StoreError::Unavailable(format!("cannot connect to {address}: {error}")))
}

impl CallConnection {
    /// Connects to `address`, and cancels `closed` when the connection ends. The caller sets the timeout.
    pub async fn open(
        network: &Network,
        address: &str,
        identity: ServerIdentity,
        closed: CancellationToken,
    ) -> Result<Self, StoreError> {
        let (reader, writer) = tokio::io::split(connect_to_role(network, address, identity).await?);
        let (requests, queued_requests) = mpsc::channel(SEND_QUEUE_MESSAGES);
        let shared = Arc::<SharedState>::default();
        let (task_state, close_guard) = (shared.clone(), closed.clone().drop_guard());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let reader = InspectReader::new(reader, |_| task_state.is_receiving.store(true, Ordering::Relaxed));
            let result = tokio::select! {
                biased;
                result = send_messages(writer, queued_requests) => result,
                result = receive_messages(reader, MAX_FRAME_BYTES, |reply| task_state.deliver_reply(reply)) => result,
            };
            if let Err(error) = result {
                task_state.close_reason.get_or_init(|| error.to_string());
            }
            drop(close_guard);
        }));
        Ok(Self { address: address.into(), requests, next_id: AtomicU64::new(0), closed, shared, _task: task })
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Waits while a pending request may still be on its way, or a reply is arriving. The buffers of TCP hide the
    /// progress of a request, so only its size bounds the wait.
    pub async fn wait_for_transfers(&self) {
        let get_pending_bytes = || self.shared.pending_request_bytes.load(Ordering::Relaxed);
        let deadline = Instant::now() + get_transfer_timeout(get_pending_bytes());
        while get_pending_bytes() > 0 {
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            if self.shared.is_receiving.swap(false, Ordering::Relaxed) {
                sleep(RECEIVE_TIMEOUT).await;
            } else if remaining_time.is_zero() {
                return;
            } else {
                sleep(remaining_time.min(RECEIVE_TIMEOUT)).await;
            }
        }
    }

    /// Sends a request once, and waits until its reply arrives or the connection ends.
    pub async fn send_request(&self, kind: witness_request::Kind) -> Result<Reply, StoreError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, reply) = oneshot::channel();
        self.shared.lock_pending_calls().insert(id, sender);
        let request = WitnessRequest { protocol_version: PROTOCOL_VERSION, id, kind: Some(kind) };
        let request_bytes = request.encoded_len();
        self.shared.pending_request_bytes.fetch_add(request_bytes, Ordering::Relaxed);
        let _pending_call = PendingCall { shared: &self.shared, id, request_bytes };
        let exchange = async {
            self.requests.send(request).await.ok()?;
            reply.await.ok()
        };
        match self.closed.run_until_cancelled(exchange).await.flatten() {
            Some(Reply::Unavailable(reason)) => Err(StoreError::Unavailable(format!("{}: {reason}", self.address))),
            Some(Reply::Refused(reason)) => Err(StoreError::Refused(format!("{}: {reason}", self.address))),
            Some(reply) => Ok(reply),
            None => {
                let reason = self.shared.close_reason.get().map_or("it was closed", String::as_str);
                Err(StoreError::Unavailable(format!("the connection to {} has ended: {reason}", self.address)))
            }
        }
    }
}
