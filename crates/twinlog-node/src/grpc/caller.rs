//! What a client may do and occupy, by its role and its budget.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use h2::server::SendResponse;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use twinlog_net::{ConnectionInfo, MAX_STREAMS_PER_CONNECTION, Permission};
use twinlog_proto::v1::{Error, ErrorCode};

use super::{
    backend::LogBackend,
    framing::{MessageReader, PauseLimits},
    writer::{MessageWriter, StreamClosed},
};
use crate::budget::{Budget, Charge, Priority};

/// The charge for the state of one open HTTP/2 stream. It limits the streams of a client address.
const STREAM_OVERHEAD_BYTES: usize = 4 << 10;
/// A gRPC library queues a call without any error while its connection is at the limit of streams. So half of them
/// are kept for calls that end by themselves.
const MAX_LONG_CALLS_PER_CONNECTION: usize = MAX_STREAMS_PER_CONNECTION as usize / 2;
/// A stream that waits for its budget holds a quarter of the connection's HTTP/2 window. Four would stop the streams
/// whose incomplete messages hold that budget.
const MAX_PAUSED_STREAMS_PER_CONNECTION: usize = 2;
/// These need no budget, so that a probe reaches a node whose buffers are full.
const UNCHARGED_HEALTH_STREAMS_PER_CONNECTION: usize = 4;
/// The tasks and buffers that tonic keeps for one stream.
const HEALTH_STREAM_BYTES: usize = 16 << 10;
const REFLECTION_STREAM_BYTES: usize = 128 << 10;
/// A call counts as recent for this long, which exceeds the detection of a rack cut.
const RECENT_CALL_DURATION: Duration = Duration::from_secs(2);

/// The state that the streams of one connection share.
pub(super) struct ClientConnection {
    backend: Arc<LogBackend>,
    info: ConnectionInfo,
    address_budget: Arc<Budget>,
    long_call_permits: Semaphore,
    pause_limits: PauseLimits,
    health_permits: Arc<Semaphore>,
    opened_at: Instant,
    /// The times from `opened_at` until which the last append and the last other call are recent.
    append_expiry_ms: AtomicU64,
    other_call_expiry_ms: AtomicU64,
}

/// What a health or reflection stream holds until its last byte is written.
pub(super) enum StreamReservation {
    Permit { _permit: OwnedSemaphorePermit },
    Charge { _charge: Charge },
}

impl ClientConnection {
    pub fn new(backend: Arc<LogBackend>, info: ConnectionInfo) -> Self {
        let address_budget = backend.budgets.get_address_budget(info.remote_address.ip());
        let unread_budget = backend.unread_budgets.get_address_budget(info.remote_address.ip());
        Self {
            backend,
            info,
            address_budget,
            long_call_permits: Semaphore::new(MAX_LONG_CALLS_PER_CONNECTION),
            pause_limits: PauseLimits { permits: Semaphore::new(MAX_PAUSED_STREAMS_PER_CONNECTION), unread_budget },
            health_permits: Semaphore::new(UNCHARGED_HEALTH_STREAMS_PER_CONNECTION).into(),
            opened_at: Instant::now(),
            append_expiry_ms: AtomicU64::new(0),
            other_call_expiry_ms: AtomicU64::new(0),
        }
    }

    pub fn has_recent_append(&self) -> bool {
        self.is_recent(&self.append_expiry_ms)
    }

    pub fn has_recent_call(&self) -> bool {
        self.has_recent_append() || self.is_recent(&self.other_call_expiry_ms)
    }

    fn is_recent(&self, expiry_ms: &AtomicU64) -> bool {
        self.opened_at.elapsed() < Duration::from_millis(expiry_ms.load(Ordering::Relaxed))
    }

    pub fn admit_health_stream(&self) -> Result<StreamReservation, Error> {
        match self.health_permits.clone().try_acquire_owned() {
            Ok(_permit) => Ok(StreamReservation::Permit { _permit }),
            Err(_) => self.charge_stream(Priority::ReadReply, HEALTH_STREAM_BYTES),
        }
    }

    pub fn admit_reflection_stream(&self) -> Result<StreamReservation, Error> {
        self.charge_stream(Priority::NewSubscription, REFLECTION_STREAM_BYTES)
    }

    fn charge_stream(&self, priority: Priority, byte_count: usize) -> Result<StreamReservation, Error> {
        self.address_budget.check_capacity_for(priority, byte_count)?;
        Ok(StreamReservation::Charge { _charge: self.address_budget.force_charge(byte_count) })
    }

    pub fn get_info(&self) -> &ConnectionInfo {
        &self.info
    }
}

/// The client of one gRPC stream.
pub(super) struct Caller {
    connection: Arc<ClientConnection>,
    budget: Arc<Budget>,
    _stream_charge: Charge,
}

/// One gRPC call.
pub(super) struct CallStream {
    pub caller: Caller,
    pub reader: MessageReader,
    pub response: SendResponse<Bytes>,
}

/// What became of the unsent bytes of a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SendOutcome {
    Sent,
    /// The client reads nothing, and others need the memory.
    Stalled,
}

impl Caller {
    /// Admits a new stream of `connection`.
    pub fn admit_stream(connection: Arc<ClientConnection>) -> Result<Self, Error> {
        let budget = connection.address_budget.create_stream_budget();
        let caller = Self { connection, _stream_charge: budget.force_charge(STREAM_OVERHEAD_BYTES), budget };
        caller.check_permission(Permission::Read)?;
        caller.check_budget(Priority::Call, 0)?;
        Ok(caller)
    }

    pub fn get_backend(&self) -> &LogBackend {
        &self.connection.backend
    }

    pub fn get_connection_info(&self) -> &ConnectionInfo {
        &self.connection.info
    }

    pub fn get_budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    /// Reports a call that no node has forwarded.
    pub fn record_client_call(&self, arrival_time: Instant, is_append: bool) {
        let ClientConnection { opened_at, append_expiry_ms, other_call_expiry_ms, .. } = &*self.connection;
        let expiry = arrival_time.saturating_duration_since(*opened_at) + RECENT_CALL_DURATION;
        if is_append { append_expiry_ms } else { other_call_expiry_ms }
            .store(expiry.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn get_pause_limits(&self) -> &PauseLimits {
        &self.connection.pause_limits
    }

    /// Admits the stream as one that stays open: a subscription, a `Batch` stream or a read that waits.
    pub fn admit_long_call(&self) -> Result<SemaphorePermit<'_>, Error> {
        self.connection.long_call_permits.try_acquire().map_err(|_| {
            let message = format!(
                "the connection has its limit of {MAX_LONG_CALLS_PER_CONNECTION} subscriptions, Batch streams and \
                 waiting reads; open another connection"
            );
            Error::not_applied(ErrorCode::Overloaded, message)
        })
    }

    /// Checks that the caller's role has `permission`.
    pub fn check_permission(&self, permission: Permission) -> Result<(), Error> {
        let result = self.connection.info.check_permission(permission);
        result.map_err(|error| Error::not_applied(ErrorCode::PermissionDenied, error.to_string()))
    }

    /// Checks that the budget admits `byte_count` more bytes of `priority`.
    pub fn check_budget(&self, priority: Priority, byte_count: usize) -> Result<(), Error> {
        Ok(self.budget.check_capacity_for(priority, byte_count)?)
    }

    /// Sends one chunk of `writer`, unless the client reads nothing for `stalled_reader_timeout` while the budget is
    /// short. Cancellation safe: the next call continues the timeout.
    pub async fn send_chunk(&self, writer: &mut MessageWriter) -> Result<SendOutcome, StreamClosed> {
        let timeout = self.get_backend().budgets.get_stalled_reader_timeout();
        loop {
            if let Ok(result) = tokio::time::timeout_at(writer.start_wait_timer() + timeout, writer.send_chunk()).await
            {
                return result.map(|()| SendOutcome::Sent);
            }
            writer.reset_wait_timer();
            if let Err(shortage) = self.budget.check_capacity_for(Priority::NewSubscription, 0) {
                let client = self.connection.info.remote_address;
                tracing::debug!(%client, ?timeout, %shortage, "dropping the replies of a client that reads nothing");
                return Ok(SendOutcome::Stalled);
            }
        }
    }

    /// Like [`Self::send_chunk`], and ends the call of a stalled client. Its outcome is then unknown.
    pub async fn send_chunk_or_reset(&self, writer: &mut MessageWriter) -> Result<(), StreamClosed> {
        match self.send_chunk(writer).await? {
            SendOutcome::Sent => Ok(()),
            SendOutcome::Stalled => Err(writer.reset_stream()),
        }
    }
}
