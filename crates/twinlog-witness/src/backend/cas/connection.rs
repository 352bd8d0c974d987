//! One connection to a process of the CAS service, with many calls in flight.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
};

use tokio::sync::{Notify, mpsc, oneshot};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{WitnessReply, WitnessRequest, witness_reply, witness_request};

use super::framing::{PROTOCOL_VERSION, receive_messages, send_messages};
use crate::StoreError;

const SEND_QUEUE_MESSAGES: usize = 1024;

/// Dropping it closes the socket.
pub(super) struct CallConnection {
    address: String,
    requests: mpsc::Sender<WitnessRequest>,
    next_id: AtomicU64,
    shared: Arc<SharedState>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct SharedState {
    pending_calls: Mutex<HashMap<u64, oneshot::Sender<witness_reply::Kind>>>,
    call_started: Notify,
    /// Counts the replies other than `Unavailable`.
    answer_count: AtomicU64,
    closed: CancellationToken,
    close_reason: Mutex<String>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Forgets a call when its future is dropped, because its reply may never come.
struct PendingCall<'a> {
    shared: &'a SharedState,
    id: u64,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        lock(&self.shared.pending_calls).remove(&self.id);
    }
}

impl SharedState {
    fn deliver_reply(&self, reply: WitnessReply) {
        let Some(kind) = reply.kind else { return };
        if !matches!(kind, witness_reply::Kind::Unavailable(_)) {
            self.answer_count.fetch_add(1, Ordering::Relaxed);
        }
        if let Some(caller) = lock(&self.pending_calls).remove(&reply.id) {
            let _caller_is_gone = caller.send(kind);
        }
    }

    fn close(&self, reason: String) {
        *lock(&self.close_reason) = reason;
        self.closed.cancel();
    }
}

impl CallConnection {
    /// Connects to `address`. The caller sets the timeout.
    pub async fn open(network: &Network, address: &str) -> Result<Self, StoreError> {
        let stream = network.connect(address, ServerIdentity::Witness).await;
        let stream =
            stream.map_err(|error| StoreError::Unavailable(format!("cannot connect to {address}: {error}")))?;
        let (reader, writer) = tokio::io::split(stream);
        let (requests, queued_requests) = mpsc::channel(SEND_QUEUE_MESSAGES);
        let shared = Arc::<SharedState>::default();
        let task_state = shared.clone();
        let task = tokio::spawn(async move {
            let result: io::Result<()> = tokio::select! {
                biased;
                result = send_messages(writer, queued_requests) => result,
                result = receive_messages(reader, |reply| task_state.deliver_reply(reply)) => result,
                () = task_state.closed.cancelled() => return,
            };
            task_state.close(result.map_or_else(|error| error.to_string(), |()| "the process closed it".into()));
        });
        Ok(Self {
            address: address.into(),
            requests,
            next_id: AtomicU64::new(0),
            shared,
            _task: AbortOnDropHandle::new(task),
        })
    }

    /// Sends a request once, and waits until its reply arrives or the connection closes.
    pub async fn call(&self, kind: witness_request::Kind) -> Result<witness_reply::Kind, StoreError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, reply) = oneshot::channel();
        lock(&self.shared.pending_calls).insert(id, sender);
        let _pending_call = PendingCall { shared: &self.shared, id };
        self.shared.call_started.notify_one();
        let exchange = async {
            let request = WitnessRequest { protocol_version: PROTOCOL_VERSION, id, kind: Some(kind) };
            self.requests.send(request).await.ok()?;
            reply.await.ok()
        };
        match self.shared.closed.run_until_cancelled(exchange).await.flatten() {
            Some(witness_reply::Kind::Unavailable(reason)) => {
                Err(StoreError::Unavailable(format!("{}: {reason}", self.address)))
            }
            Some(witness_reply::Kind::Refused(reason)) => {
                Err(StoreError::Refused(format!("{}: {reason}", self.address)))
            }
            Some(reply) => Ok(reply),
            None => {
                let reason = lock(&self.shared.close_reason);
                Err(StoreError::Unavailable(format!("the connection to {} ended: {reason}", self.address)))
            }
        }
    }

    /// Fails every pending and later call.
    pub fn close(&self, reason: &str) {
        self.shared.close(reason.into());
    }

    pub fn is_closed(&self) -> bool {
        self.shared.closed.is_cancelled()
    }

    pub async fn wait_until_closed(&self) {
        self.shared.closed.cancelled().await;
    }

    /// Waits until a call starts, unless one is pending or has started since the last wait.
    pub async fn wait_for_call(&self) {
        if !self.has_pending_calls() {
            self.shared.call_started.notified().await;
        }
    }

    pub fn has_pending_calls(&self) -> bool {
        !lock(&self.shared.pending_calls).is_empty()
    }

    pub fn get_answer_count(&self) -> u64 {
        self.shared.answer_count.load(Ordering::Relaxed)
    }
}
