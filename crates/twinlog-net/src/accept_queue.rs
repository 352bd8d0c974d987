//! The authenticated connections that the owner of a listener has not taken yet.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, PoisonError},
    task::{Context, Poll},
    time::Duration,
};

use futures::task::AtomicWaker;
use tokio::time::{Instant, sleep_until};

use crate::Connection;

/// A peer node gives up its handshake after this time, and dials again.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// The connection limits bound its length.
#[derive(Default)]
pub(crate) struct AcceptQueue {
    /// Each with its deadline, in ascending order.
    connections: Mutex<VecDeque<(Instant, Connection)>>,
    waker: AtomicWaker,
}

impl AcceptQueue {
    pub fn push_connection(&self, connection: Connection) {
        self.lock_connections().push_back((Instant::now() + QUEUE_TIMEOUT, connection));
        self.waker.wake();
    }

    pub fn poll_connection(&self, context: &Context<'_>) -> Poll<Connection> {
        self.waker.register(context.waker());
        self.lock_connections().pop_front().map_or(Poll::Pending, |(_, connection)| Poll::Ready(connection))
    }

    /// Waits for the first deadline, and closes the connections that have passed theirs. Their remote ends have timed out,
    /// and each further attempt would take another descriptor. Returns `None` at once if the queue is empty.
    pub async fn close_expired_connections(&self) -> Option<()> {
        let first_deadline = self.lock_connections().front()?.0;
        sleep_until(first_deadline).await;
        let (mut connections, now) = (self.lock_connections(), Instant::now());
        let expired_count = connections.partition_point(|(deadline, _)| *deadline <= now);
        connections.drain(..expired_count);
        Some(())
    }

    fn lock_connections(&self) -> MutexGuard<'_, VecDeque<(Instant, Connection)>> {
        self.connections.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
