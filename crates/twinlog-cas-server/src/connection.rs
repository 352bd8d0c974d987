//! Accepts connections, and closes those that are silent or malformed.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::StreamExt;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};
use twinlog_net::{Connection, ConnectionInfo, Listener, Permission};
use twinlog_witness::cas::{MAX_FRAME_BYTES, receive_messages, send_messages};

use crate::{frontend::Frontend, key_value::MAX_REQUEST_BYTES};

const REPLY_QUEUE_MESSAGES: usize = 4096;
/// Enough for a health check, whose refusal tells the caller that its role is wrong.
const MAX_UNAUTHORIZED_FRAME_BYTES: usize = 256;
/// A client sends a health check as soon as it has connected.
const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is closed after one or two such intervals without a message. Its client reconnects.
const IDLE_INTERVAL: Duration = Duration::from_secs(150);
/// At most one connection with a malformed message is logged in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Serves the connections of `listener` until it closes. Dropping the future closes them.
pub async fn accept_connections(mut listener: Listener, frontend: &Arc<Frontend>) {
    let mut connections = JoinSet::new();
    let mut next_log_time = Instant::now();
    let mut total_count = 0u64;
    loop {
        tokio::select! {
            accepted = listener.next() => {
                let Some(Ok(connection)) = accepted else { return };
                let (frontend, remote_address) = (frontend.clone(), connection.get_info().remote_address);
                connections.spawn(async move { (remote_address, serve_connection(&frontend, connection).await) });
            }
            Some(finished) = connections.join_next() => {
                if let Ok((remote_address, Err(error))) = finished && error.kind() == io::ErrorKind::InvalidData {
                    total_count += 1;
                    if Instant::now() >= next_log_time {
                        next_log_time = Instant::now() + LOG_INTERVAL;
                        tracing::warn!(%error, %remote_address, total_count, "closed a connection with a malformed message");
                    }
                }
            }
        }
    }
}

async fn serve_connection(frontend: &Arc<Frontend>, connection: Connection) -> io::Result<()> {
    let info = connection.get_info().clone();
    let (reader, writer) = tokio::io::split(connection);
    let (replies, queued_replies) = mpsc::channel(REPLY_QUEUE_MESSAGES);
    let has_new_message = AtomicBool::new(false);
    let handle_request = |request| {
        has_new_message.store(true, Ordering::Relaxed);
        frontend.handle_request(&info, &replies, request);
    };
    let wait_for_silence = async {
        sleep(FIRST_MESSAGE_TIMEOUT).await;
        while has_new_message.swap(false, Ordering::Relaxed) {
            sleep(IDLE_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = receive_messages(reader, get_max_frame_bytes(&info), handle_request) => result,
        result = send_messages(writer, queued_replies) => result,
        () = wait_for_silence => Ok(()),
    }
}

/// A message is buffered before it is checked, so its size limit depends on the caller's role.
fn get_max_frame_bytes(info: &ConnectionInfo) -> usize {
    if info.check_permission(Permission::ReplicateWitness).is_ok() {
        MAX_FRAME_BYTES
    } else if info.check_permission(Permission::UseWitness).is_ok() {
        // The margin lets a slightly oversized request get a refusal that names the limit.
        2 * MAX_REQUEST_BYTES
    } else {
        MAX_UNAUTHORIZED_FRAME_BYTES
    }
}
