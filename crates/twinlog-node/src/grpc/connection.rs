//! One HTTP/2 connection of a client.
//!
//! The node drives `h2` itself. That spares each call the layers of a general server, and shows each response the
//! window of its client (journal/front-end.md).

use std::{
    pin::pin,
    sync::Arc,
    task::{Context, Waker},
    time::Instant,
};

use h2::{Ping, PingPong};
use tokio::time::{sleep, timeout};
use tonic::service::Routes;
use twinlog_net::{Connection, HANDSHAKE_TIMEOUT, SERVER_KEEPALIVE_INTERVAL, create_http2_server};

use super::{
    caller::ClientConnection,
    log_service::{LOG_PATH_PREFIX, serve_log_request},
    other_services::serve_other_request,
    overload::{CallSample, OverloadDetector, draw_shedding_delay},
};
use crate::context::NodeContext;

/// Serves `socket` until its client closes it or is silent, or until the node drains and the calls are complete.
pub(super) async fn serve_connection(
    context: Arc<NodeContext>,
    other_services: Routes,
    overload: Arc<OverloadDetector>,
    socket: Connection,
) {
    let client = Arc::new(ClientConnection::new(context.clone(), socket.get_info().clone()));
    let invalid_certificate = socket.wait_for_invalid_certificate();
    let handshake = timeout(HANDSHAKE_TIMEOUT, create_http2_server().handshake(socket));
    let Some(Ok(Ok(mut connection))) = Box::pin(context.draining.run_until_cancelled(handshake)).await else { return };
    let mut silence = pin!(wait_for_silence(connection.ping_pong().expect("nothing else sends pings")));
    // A client with a renewed certificate moves to a new connection without a failed call.
    let mut draining = pin!(context.draining.child_token().run_until_cancelled_owned(invalid_certificate));
    let (mut is_draining, mut sample) = (false, CallSample::default());
    loop {
        tokio::select! {
            biased;
            stream = connection.accept() => {
                let Some(Ok((request, mut response))) = stream else { return };
                // After a pause or under overload, many calls arrive together with their cancellation.
                let is_cancelled = response.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready();
                if let Some(is_late) = sample.record_call(is_cancelled)
                    && overload.record_sample(is_late && context.spawner.is_busy(), Instant::now())
                {
                    let client = client.get_info().remote_address;
                    tracing::warn!(%client, "the node is overloaded, and closes a connection whose calls time out unread");
                    context.draining.run_until_cancelled(sleep(draw_shedding_delay())).await;
                    return;
                }
                if is_cancelled {
                    continue;
                }
                if request.uri().path().starts_with(LOG_PATH_PREFIX) {
                    serve_log_request(&context.spawner, client.clone(), request, response);
                } else {
                    serve_other_request(&other_services, &client, request, response);
                }
            }
            _ = &mut draining, if !is_draining => {
                is_draining = true;
                connection.graceful_shutdown();
            }
            () = &mut silence => return,
        }
    }
}

/// Returns once the client has left a ping unanswered.
async fn wait_for_silence(mut pings: PingPong) {
    loop {
        sleep(SERVER_KEEPALIVE_INTERVAL).await;
        if !matches!(timeout(SERVER_KEEPALIVE_INTERVAL, pings.ping(Ping::opaque())).await, Ok(Ok(_))) {
            return;
        }
    }
}
