//! The `Batch` stream to one node.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use h2::{Ping, PingPong, SendStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use twinlog_net::{NodeIdentity, split_into_frames};
use twinlog_proto::v1::BatchReply;

use super::Driver;
use super::channel::{
    Channel, HANDSHAKE_TIMEOUT, MessageReader, create_transport_error, frame_message, run_with_timeout,
};
use super::metadata::{check_format_version, request_metadata};
use crate::Error;
use crate::dispatcher::ConnectionRequest;

/// A connection is replaced if nothing arrives for this long after a ping. Its calls have left it much earlier.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);

/// What the tasks of an established connection share.
pub struct Connection {
    pub channel: Channel,
    pub ping_requested: Notify,
    /// An empty batch keeps the node from closing a connection on which its own ping waits behind pages.
    empty_batch_requested: Notify,
    node_id: u32,
    connection_id: u64,
    has_received_bytes: Arc<AtomicBool>,
}

/// Connects, delivers replies until the stream fails, and reports the failure.
pub async fn run_connection(driver: Arc<Driver>, request: ConnectionRequest) {
    if !request.delay.is_zero() {
        tokio::time::sleep(request.delay).await;
    }
    let Err(error) = serve_connection(&driver, &request).await;
    let subject = if request.is_gateway { "endpoint".into() } else { format!("node {} at", request.node_id) };
    let cause = format!("{subject} {}: {}", request.address, error.message);
    tracing::debug!(cause, "the connection has failed");
    driver.update_dispatcher(|dispatcher| dispatcher.handle_connection_failure(request.node_id, &cause));
}

async fn serve_connection(driver: &Arc<Driver>, request: &ConnectionRequest) -> Result<Infallible, Error> {
    let &ConnectionRequest { node_id, connection_id, .. } = request;
    let report_acceptance = || driver.update_dispatcher(|dispatcher| dispatcher.handle_connection_accepted(node_id));
    let has_received_bytes = Arc::new(AtomicBool::new(false));
    let report_progress = {
        let (driver, has_received_bytes) = (driver.clone(), has_received_bytes.clone());
        move || {
            has_received_bytes.store(true, Ordering::Relaxed);
            driver.update_dispatcher(|dispatcher| dispatcher.handle_receive_progress(node_id, connection_id));
        }
    };
    let (channel, mut transport) =
        Channel::connect(&driver.config.network, &request.address, report_acceptance, report_progress).await?;
    let ping_pong = transport.ping_pong().expect("a new connection has its ping handle");
    // An error of the transport also ends the stream, after the replies that have arrived.
    let mut transport_task = JoinSet::new();
    transport_task.spawn(transport);
    // No call is sent before the response headers, so the calls for a node that never answers remain not applied.
    let (requests, replies) =
        run_with_timeout("response", HANDSHAKE_TIMEOUT, channel.start_call("Batch", None)).await?;
    let expected_node_id = replies.identity.filter(|_| request.is_gateway).map_or(node_id, |identity| identity.node_id);
    check_node_identity(driver, &channel, replies.identity, expected_node_id, &request.address).await?;
    let (ping_requested, empty_batch_requested) = Default::default();
    let connection = Arc::new(Connection {
        channel,
        ping_requested,
        empty_batch_requested,
        node_id,
        connection_id,
        has_received_bytes,
    });
    driver.lock_connections().insert(node_id, connection.clone());
    driver.update_dispatcher(|dispatcher| dispatcher.handle_connection_established(node_id));
    let mut tasks = JoinSet::new();
    tasks.spawn(connection.clone().send_batches(driver.clone(), requests));
    tasks.spawn(connection.clone().receive_replies(driver.clone(), replies));
    tasks.spawn(connection.send_pings(driver.clone(), ping_pong));
    tasks.spawn(watch_node_address(driver.clone(), node_id, request.address.clone()));
    let error = loop {
        match tasks.join_next().await.expect("the receiver ends only with an error") {
            Ok(Ok(())) => {}
            Ok(Err(error)) => break error,
            Err(panic) => break create_transport_error(panic),
        }
    };
    tasks.shutdown().await;
    driver.lock_connections().remove(&node_id);
    Err(error)
}

/// Fails once the metadata gives `node_id` another address. Its former machine may go on answering.
async fn watch_node_address(driver: Arc<Driver>, node_id: u32, address: String) -> Result<(), Error> {
    let mut changes = driver.metadata_changed.subscribe();
    loop {
        let metadata = driver.update_dispatcher(|dispatcher| dispatcher.get_metadata());
        if let Some(node) = metadata.find_node(node_id).filter(|node| node.client_address != address) {
            return Err(create_transport_error(format_args!("the node has moved to {}", node.client_address)));
        }
        changes.changed().await.expect("the driver owns the sender");
    }
}

/// Fails, and requests new metadata, unless `channel` leads to `node_id` of the client's cluster.
async fn check_node_identity(
    driver: &Arc<Driver>,
    channel: &Channel,
    header_identity: Option<NodeIdentity>,
    node_id: u32,
    address: &str,
) -> Result<(), Error> {
    let identity = match header_identity {
        Some(identity) => identity,
        // A release without the header reveals only its cluster to a client.
        None => {
            let metadata =
                run_with_timeout("metadata", HANDSHAKE_TIMEOUT, request_metadata(channel.clone(), None, || ())).await?;
            NodeIdentity { cluster_id: check_format_version(metadata)?.cluster_id, node_id }
        }
    };
    let cluster_id = driver.update_dispatcher(|dispatcher| dispatcher.get_metadata().cluster_id);
    identity.check_match(NodeIdentity { cluster_id, node_id }).map_err(|mismatch| {
        driver.lock_reassigned_addresses().insert(node_id, address.to_owned());
        driver.metadata_requested.notify_one();
        create_transport_error(mismatch)
    })?;
    driver.lock_reassigned_addresses().remove(&node_id);
    Ok(())
}

impl Connection {
    /// Ends when the stream does, and leaves it to the receiver to report the cause.
    async fn send_batches(self: Arc<Self>, driver: Arc<Driver>, mut stream: SendStream<Bytes>) -> Result<(), Error> {
        loop {
            // A batch is built only when HTTP/2 can send, so it has all calls that have accumulated meanwhile.
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                let Some(Ok(_)) = poll_fn(|context| stream.poll_capacity(context)).await else { return Ok(()) };
            }
            let batch = poll_fn(|context| {
                driver.update_dispatcher(|dispatcher| {
                    dispatcher.poll_batch(self.node_id, self.connection_id, context.waker())
                })
            });
            let batch = tokio::select! {
                biased;
                batch = batch => batch,
                () = self.empty_batch_requested.notified() => Some(Bytes::new()),
            };
            let Some(batch) = batch else { return Ok(()) };
            if split_into_frames(frame_message(&batch)).any(|frame| stream.send_data(frame, false).is_err()) {
                return Ok(());
            }
        }
    }

    async fn receive_replies(self: Arc<Self>, driver: Arc<Driver>, mut reader: MessageReader) -> Result<(), Error> {
        let record_fragment = || {
            self.has_received_bytes.store(true, Ordering::Relaxed);
            driver.update_dispatcher(|dispatcher| dispatcher.handle_reply_fragment(self.node_id));
        };
        loop {
            let batch: BatchReply = reader.receive_message(record_fragment).await?;
            self.has_received_bytes.store(true, Ordering::Relaxed);
            driver.update_dispatcher(|dispatcher| dispatcher.handle_batch_reply(self.node_id, batch));
        }
    }

    async fn send_pings(self: Arc<Self>, driver: Arc<Driver>, mut ping_pong: PingPong) -> Result<(), Error> {
        loop {
            self.ping_requested.notified().await;
            self.has_received_bytes.store(false, Ordering::Relaxed);
            let mut pong = pin!(ping_pong.ping(Ping::opaque()));
            let mut silence_duration = Duration::ZERO;
            loop {
                match tokio::time::timeout(SILENCE_TIMEOUT, &mut pong).await {
                    Ok(Ok(_)) => break driver.update_dispatcher(|dispatcher| dispatcher.handle_pong(self.node_id)),
                    Ok(Err(_closed)) => return Ok(()),
                    Err(_) if self.has_received_bytes.swap(false, Ordering::Relaxed) => {
                        silence_duration = Duration::ZERO;
                        self.empty_batch_requested.notify_one();
                    }
                    Err(_) => {
                        silence_duration += SILENCE_TIMEOUT;
                        let margin_ms = driver.update_dispatcher(|dispatcher| dispatcher.get_silence_margin_ms());
                        if silence_duration > Duration::from_millis(margin_ms) {
                            return Err(create_transport_error(format_args!("no answer within {silence_duration:?}")));
                        }
                    }
                }
            }
        }
    }
}
