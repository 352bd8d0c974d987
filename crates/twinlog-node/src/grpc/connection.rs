//! One HTTP/2 connection of a client.
//!
//! The node drives `h2` itself. That spares each call the layers of a general server, and shows each response the
//! window of its client (journal/node/front-end.md).

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use h2::{Ping, PingPong, RecvStream, server::SendResponse};
use http::Request;
use tokio::time::{timeout, timeout_at};
use twinlog_net::{Connection, HANDSHAKE_TIMEOUT, SERVER_KEEPALIVE_INTERVAL, create_http2_server};
use twinlog_proto::v1::{Error, ErrorCode};

use super::{
    LOG_PATH_PREFIX,
    backend::LogBackend,
    call_scheduler::{CALLS_PER_ROUND, CallScheduler},
    caller::ClientConnection,
    log_service::{UnaryCall, accept_log_request},
    other_services::{OtherServices, serve_other_request},
    read_limit::{LimitedSocket, ReadLimit},
};

/// A unary call that has been read is rejected if it cannot start within this time.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that stays unread for a time in this range is closed. Closing it sooner would spend the node's CPU on
/// handshakes.
const UNREAD_TIMEOUT_RANGE_MS: std::ops::Range<u64> = 5000..15_000;
/// Parsing this many bytes of small requests takes about as long as one round.
const BACKLOG_CHUNK_BYTES: usize = 32 << 10;

/// The client has closed the connection, or the node must.
struct ConnectionEnded;

struct ConnectionDriver {
    connection: h2::server::Connection<LimitedSocket, Bytes>,
    read_limit: ReadLimit,
    client: Arc<ClientConnection>,
    other_services: OtherServices,
    scheduler: Arc<CallScheduler>,
}

/// Serves `socket` until its client closes it or is silent, or until the node drains and the calls are complete.
pub(super) async fn serve_connection(
    backend: Arc<LogBackend>,
    other_services: OtherServices,
    [scheduler, read_scheduler]: [Arc<CallScheduler>; 2],
    socket: Connection,
) {
    let client = Arc::new(ClientConnection::new(backend.clone(), socket.get_info().clone()));
    let invalid_certificate = socket.wait_for_invalid_certificate();
    let (socket, read_limit) = LimitedSocket::new(socket, read_scheduler);
    let handshake = timeout(HANDSHAKE_TIMEOUT, create_http2_server().handshake(socket));
    let Some(Ok(Ok(mut connection))) =
        Box::pin(backend.shard.get_draining_token().run_until_cancelled(handshake)).await
    else {
        return;
    };
    let pings = connection.ping_pong().expect("nothing else sends pings");
    let mut silence = pin!(wait_for_silence(pings, read_limit.clone(), &backend, client.clone()));
    // A client with a renewed certificate moves to a new connection without a failed call.
    let mut draining =
        pin!(backend.shard.get_draining_token().child_token().run_until_cancelled_owned(invalid_certificate));
    let mut driver = ConnectionDriver { connection, read_limit, client, other_services, scheduler };
    let mut is_draining = false;
    loop {
        tokio::select! {
            biased;
            stream = driver.connection.accept() => {
                let Some(Ok((request, response))) = stream else { return };
                let Some(call) = driver.accept_request(request, response) else { continue };
                if driver.scheduler.try_start_call() {
                    call.start();
                } else if Box::pin(driver.serve_backlog(call)).await.is_err() {
                    return;
                }
            }
            _ = &mut draining, if !is_draining => {
                is_draining = true;
                driver.connection.graceful_shutdown();
            }
            () = &mut silence => return,
        }
    }
}

impl ConnectionDriver {
    /// Serves `request`, unless it is a unary call of the `Log` service, which the caller must start.
    fn accept_request(&self, request: Request<RecvStream>, mut response: SendResponse<Bytes>) -> Option<UnaryCall> {
        // After a pause or under overload, many calls arrive together with their cancellation.
        if response.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready() {
            return None;
        }
        if request.uri().path().starts_with(LOG_PATH_PREFIX) {
            return accept_log_request(self.client.clone(), request, response);
        }
        serve_other_request(&self.other_services, &self.client, request, response);
        None
    }

    /// Starts `first_call` and the later calls in the scheduler's rounds, until none is left.
    async fn serve_backlog(&mut self, first_call: UnaryCall) -> Result<(), ConnectionEnded> {
        let (mut calls, mut backlog_start_time) = (VecDeque::from_iter(first_call.charge_request()), Instant::now());
        loop {
            self.read_limit.set_remaining_bytes(0);
            let read_time = Instant::now();
            loop {
                let Poll::Ready(stream) = futures::poll!(pin!(self.connection.accept())) else { break };
                let (request, response) = stream.and_then(Result::ok).ok_or(ConnectionEnded)?;
                calls.extend(self.accept_request(request, response).and_then(UnaryCall::charge_request));
            }
            if calls.is_empty() {
                self.read_limit.set_remaining_bytes(usize::MAX);
                return Ok(());
            }
            while !calls.is_empty() {
                let call_count = calls.len().min(CALLS_PER_ROUND);
                if self.wait_for_turn(call_count, backlog_start_time, read_time + START_TIMEOUT).await? {
                    calls.drain(..call_count).for_each(UnaryCall::start);
                } else {
                    let message = format!("the call waited for more than {START_TIMEOUT:?} for the node's CPU");
                    calls.drain(..).for_each(|call| call.reject(Error::not_applied(ErrorCode::Overloaded, &message)));
                    self.wait_for_read_turn(1, read_time).await?;
                }
            }
            backlog_start_time = read_time;
            self.read_backlog(backlog_start_time).await?;
        }
    }

    /// Reads the socket to its end, so that no call starts whose cancellation has already arrived. A backlog that is
    /// both large and old holds mostly expired calls, and closing the connection discards it at no cost.
    async fn read_backlog(&mut self, backlog_start_time: Instant) -> Result<(), ConnectionEnded> {
        loop {
            self.read_limit.set_remaining_bytes(BACKLOG_CHUNK_BYTES);
            if futures::poll!(poll_fn(|context| self.connection.poll_closed(context))).is_ready() {
                return Err(ConnectionEnded);
            }
            if self.read_limit.get_remaining_bytes() > 0 {
                return Ok(());
            }
            if backlog_start_time.elapsed() > START_TIMEOUT {
                return Err(self.shed_connection());
            }
            self.wait_for_read_turn(CALLS_PER_ROUND, backlog_start_time).await?;
        }
    }

    /// Waits until the node has time for a read that costs as much as `call_count` calls.
    async fn wait_for_read_turn(
        &mut self,
        call_count: usize,
        backlog_start_time: Instant,
    ) -> Result<(), ConnectionEnded> {
        let deadline = Instant::now() + Duration::from_millis(rand::random_range(UNREAD_TIMEOUT_RANGE_MS));
        let has_turn = self.wait_for_turn(call_count, backlog_start_time, deadline).await?;
        if has_turn { Ok(()) } else { Err(self.shed_connection()) }
    }

    fn shed_connection(&self) -> ConnectionEnded {
        let client = self.client.get_info().remote_address;
        tracing::warn!(%client, "the node is overloaded, and closes a connection whose calls time out unread");
        ConnectionEnded
    }

    /// Returns false at `deadline`. Replies are written meanwhile.
    async fn wait_for_turn(
        &mut self,
        call_count: usize,
        backlog_start_time: Instant,
        deadline: Instant,
    ) -> Result<bool, ConnectionEnded> {
        tokio::select! {
            biased;
            result = timeout_at(deadline.into(), self.scheduler.wait_for_turn(call_count, backlog_start_time)) => Ok(result.is_ok()),
            _ = poll_fn(|context| self.connection.poll_closed(context)) => Err(ConnectionEnded),
        }
    }
}

/// Returns once the client has left a ping unanswered. In a rack cut, tells the shard whether a recent caller still reaches this node.
async fn wait_for_silence(
    mut pings: PingPong,
    read_limit: ReadLimit,
    backend: &LogBackend,
    client: Arc<ClientConnection>,
) {
    let mut client_pings = backend.shard.subscribe_to_client_pings();
    loop {
        let wait_for_request = async { while client_pings.changed().await.is_ok() && !client.has_recent_call() {} };
        let is_requested = timeout(SERVER_KEEPALIVE_INTERVAL, wait_for_request).await.is_ok();
        if !matches!(wait_while_reading(pings.ping(Ping::opaque()), &read_limit).await, Some(Ok(_))) {
            return;
        }
        if is_requested {
            backend.shard.report_client_answer(client.has_recent_append());
        }
    }
}

/// Returns `None` after a keepalive interval without `answer` or any other byte. On a slow link, a ping waits behind pages.
async fn wait_while_reading<T>(answer: impl Future<Output = T>, read_limit: &ReadLimit) -> Option<T> {
    let mut answer = pin!(answer);
    read_limit.take_read_flag();
    loop {
        match timeout(SERVER_KEEPALIVE_INTERVAL, &mut answer).await {
            Err(_) if read_limit.take_read_flag() => {}
            result => return result.ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ping_times_out_only_after_an_interval_without_a_byte() {
        let (read_limit, start_time) = (ReadLimit::default(), tokio::time::Instant::now());
        let send_bytes = async {
            for _ in 0..4 {
                tokio::time::sleep(SERVER_KEEPALIVE_INTERVAL * 2 / 3).await;
                read_limit.record_read(5);
            }
            std::future::pending::<()>().await
        };
        assert_eq!(wait_while_reading(send_bytes, &read_limit).await, None);
        assert_eq!(start_time.elapsed(), SERVER_KEEPALIVE_INTERVAL * 4);
    }
}
