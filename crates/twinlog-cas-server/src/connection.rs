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
use prometheus_client::registry::Registry;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::io::InspectReader;
use twinlog_net::{Connection, ConnectionInfo, Listener, Network};
use twinlog_proto::v1::{WitnessRequest, WitnessStatus};
use twinlog_witness::cas::{receive_messages, send_messages};

use crate::faults::ReplyQueue;

const REPLY_QUEUE_MESSAGES: usize = 4096;
/// Enough for a probe, and for a health check whose refusal tells the caller that its role is wrong.
pub const MAX_CONTROL_FRAME_BYTES: usize = 256;
/// A client sends a health check as soon as it has connected.
const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is closed after one or two such intervals without a byte. Its client reconnects.
const IDLE_INTERVAL: Duration = Duration::from_secs(150);
/// At most one connection with a malformed message is logged in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A process that speaks the protocol: one of the CAS service, or a relay.
pub trait Service: Send + Sync + 'static {
    fn handle_request(self: &Arc<Self>, info: &ConnectionInfo, replies: &ReplyQueue, request: WitnessRequest);

    /// A message is buffered before it is checked, so its size limit depends on the caller's role.
    fn get_max_frame_bytes(info: &ConnectionInfo) -> usize;

    fn get_status(&self) -> WitnessStatus;

    fn collect_metrics(&self) -> Registry;

    /// Returns when the first certificate of the process expires. `network` has its own.
    fn get_certificate_expiry_s(&self, network: &Network) -> u64 {
        network.get_certificate_expiry_s()
    }
}

/// Serves the connections of `listener` until it closes. Dropping the future closes them.
pub async fn accept_connections(mut listener: Listener, service: &Arc<impl Service>) {
    let mut connections = JoinSet::new();
    let mut next_log_time = Instant::now();
    let mut total_count = 0u64;
    loop {
        tokio::select! {
            accepted = listener.next() => {
                let Some(Ok(connection)) = accepted else { return };
                let (service, remote_address) = (service.clone(), connection.get_info().remote_address);
                connections.spawn(async move { (remote_address, serve_connection(&service, connection).await) });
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

async fn serve_connection<S: Service>(service: &Arc<S>, connection: Connection) -> io::Result<()> {
    let info = connection.get_info().clone();
    let (reader, writer) = tokio::io::split(connection);
    let (replies, queued_replies) = mpsc::channel(REPLY_QUEUE_MESSAGES);
    let (has_message, has_new_bytes) = (AtomicBool::new(false), AtomicBool::new(false));
    let reader = InspectReader::new(reader, |_| has_new_bytes.store(true, Ordering::Relaxed));
    let handle_request = |request| {
        has_message.store(true, Ordering::Relaxed);
        service.handle_request(&info, &replies, request);
    };
    let wait_for_silence = async {
        sleep(FIRST_MESSAGE_TIMEOUT).await;
        while has_message.load(Ordering::Relaxed) && has_new_bytes.swap(false, Ordering::Relaxed) {
            sleep(IDLE_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = receive_messages(reader, S::get_max_frame_bytes(&info), handle_request) => result,
        result = send_messages(writer, queued_replies) => result,
        () = wait_for_silence => Ok(()),
    }
}
