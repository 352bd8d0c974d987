//! Sends each call exactly once to the node that the caller chose, and records it.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::StreamExt;
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};

use crate::api::{self, admin_client::AdminClient, log_client::LogClient};
use crate::api::{call::Request as WireRequest, call_reply::Result as WireReply};
use crate::conversion::{convert_reply, convert_status, get_group_and_generation};
use crate::history::{Attempt, Event, ReadSource, Recorder, Request, Route};

/// How long the client waits beyond the timeout that it gave the node, so that the node's own error arrives first.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const BATCH_QUEUE_CALLS: usize = 1024;

type PendingCalls = Arc<Mutex<HashMap<u64, oneshot::Sender<WireReply>>>>;

#[derive(Clone)]
struct BatchStream {
    sender: mpsc::Sender<api::Call>,
    pending_calls: PendingCalls,
}

struct Connection {
    channel: Channel,
    batch_stream: Mutex<Option<BatchStream>>,
}

/// The connections to every node, and the placement.
pub struct Client {
    pub recorder: Arc<Recorder>,
    connections: RwLock<BTreeMap<u32, Arc<Connection>>>,
    metadata: RwLock<api::ClusterMetadata>,
    next_call_id: AtomicU64,
    tls_config: Option<ClientTlsConfig>,
}

fn create_channel(address: &str, tls_config: Option<&ClientTlsConfig>) -> anyhow::Result<Channel> {
    let scheme = if tls_config.is_some() { "https" } else { "http" };
    let mut endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))
        .with_context(|| format!("the endpoint {address:?} is not HOST:PORT"))?
        .user_agent("twinlog-audit")?
        .connect_timeout(CONNECTION_TIMEOUT)
        .http2_keep_alive_interval(CONNECTION_TIMEOUT)
        .keep_alive_timeout(CONNECTION_TIMEOUT)
        .keep_alive_while_idle(true);
    if let Some(tls_config) = tls_config {
        endpoint = endpoint.tls_config(tls_config.clone())?;
    }
    Ok(endpoint.connect_lazy())
}

/// Fails `call` with an unknown outcome if it takes longer than `timeout` and a margin.
pub async fn limit_duration<T>(timeout: Duration, call: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    let result = tokio::time::timeout(timeout + TIMEOUT_MARGIN, call).await;
    result.unwrap_or_else(|_| Err(Status::deadline_exceeded("no reply")))
}

fn attach_timeout<T>(message: T, timeout: Duration) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(timeout);
    request
}

impl Client {
    pub fn new(recorder: Arc<Recorder>, tls_config: Option<ClientTlsConfig>) -> Self {
        Self {
            recorder,
            connections: RwLock::default(),
            metadata: RwLock::default(),
            next_call_id: AtomicU64::new(0),
            tls_config,
        }
    }

    /// Adopts the newest metadata that any of `endpoints` returns.
    pub async fn refresh_metadata(&self, endpoints: &[String]) -> anyhow::Result<()> {
        let mut last_error = None;
        for address in endpoints {
            let mut log = LogClient::new(create_channel(address, self.tls_config.as_ref())?);
            match limit_duration(CONNECTION_TIMEOUT, log.get_metadata(api::GetMetadataRequest {})).await {
                Ok(reply) => self.adopt_metadata(reply.into_inner())?,
                Err(status) => last_error = Some(status),
            }
        }
        if self.get_group_count() == 0 {
            bail!("none of the endpoints {endpoints:?} returned the metadata; last error: {last_error:?}");
        }
        Ok(())
    }

    fn adopt_metadata(&self, metadata: api::ClusterMetadata) -> anyhow::Result<()> {
        if metadata.version <= self.metadata.read().unwrap().version {
            return Ok(());
        }
        for node in &metadata.nodes {
            self.add_connection(node.node_id, &node.client_address)?;
        }
        *self.metadata.write().unwrap() = metadata;
        Ok(())
    }

    /// Makes `address` the destination of the routes that name `node_id`, unless they have one.
    pub fn add_connection(&self, node_id: u32, address: &str) -> anyhow::Result<()> {
        let connection =
            Connection { channel: create_channel(address, self.tls_config.as_ref())?, batch_stream: None.into() };
        self.connections.write().unwrap().entry(node_id).or_insert(Arc::new(connection));
        Ok(())
    }

    pub fn get_group_count(&self) -> u32 {
        self.metadata.read().unwrap().groups.len() as u32
    }

    pub fn get_node_ids(&self) -> Vec<u32> {
        self.metadata.read().unwrap().nodes.iter().map(|node| node.node_id).collect()
    }

    pub fn find_node_id(&self, client_address: &str) -> Option<u32> {
        let metadata = self.metadata.read().unwrap();
        metadata.nodes.iter().find(|node| node.client_address == client_address).map(|node| node.node_id)
    }

    pub fn get_rack(&self, node_id: u32) -> Option<String> {
        self.metadata.read().unwrap().nodes.iter().find(|node| node.node_id == node_id).map(|node| node.rack.clone())
    }

    /// Returns true if the metadata has a move that has not finished.
    pub fn has_moves(&self) -> bool {
        self.metadata.read().unwrap().groups.iter().any(|placement| placement.leaving_node_id.is_some())
    }

    /// Returns the two nodes on which `group` is placed.
    pub fn get_replica_node_ids(&self, group: u32) -> [u32; 2] {
        let placement = self.metadata.read().unwrap().groups[group as usize];
        [placement.primary_node_id, placement.secondary_node_id]
    }

    fn get_connection(&self, node_id: u32) -> Arc<Connection> {
        self.connections.read().unwrap()[&node_id].clone()
    }

    pub fn create_log_stub(&self, node_id: u32) -> LogClient<Channel> {
        LogClient::new(self.get_connection(node_id).channel.clone())
    }

    pub async fn send_append(&self, route: Route, id: u64, append: api::AppendRequest, timeout: Duration) -> Attempt {
        let request = Request::Append { id, min_copies: append.min_copies };
        let message = api::AppendRequest { no_forward: route.no_forward, ..append };
        self.send_call(route, request, WireRequest::Append(message), timeout).await
    }

    pub async fn send_get(&self, route: Route, group: u32, keys: Vec<String>, timeout: Duration) -> Attempt {
        let key_bytes = keys.iter().map(|key| key.clone().into_bytes()).collect();
        let message =
            api::GetRequest { group: Some(group), keys: key_bytes, no_forward: route.no_forward, ..Default::default() };
        self.send_call(route, Request::Get { keys }, WireRequest::Get(message), timeout).await
    }

    /// Sends `Log.Read`, or `Admin.ReadReplica` if that is the `source`.
    pub async fn send_read(
        &self,
        route: Route,
        source: ReadSource,
        read: api::ReadRequest,
        timeout: Duration,
    ) -> Attempt {
        let api::ReadRequest { from_offset, max_records, max_bytes, .. } = read;
        let request = Request::Read { source, from_offset, max_records, max_bytes };
        let message = api::ReadRequest { no_forward: route.no_forward, ..read };
        self.send_call(route, request, WireRequest::Read(message), timeout).await
    }

    pub async fn send_trim(&self, route: Route, trim: api::TrimRequest, timeout: Duration) -> Attempt {
        let message = api::TrimRequest { no_forward: route.no_forward, ..trim };
        self.send_call(route, Request::Trim { before_offset: trim.before_offset }, WireRequest::Trim(message), timeout)
            .await
    }

    /// Sends a call of the service `Log` without recording it.
    pub async fn send_message(
        &self,
        route: Route,
        message: WireRequest,
        timeout: Duration,
    ) -> Result<WireReply, Status> {
        let connection = self.get_connection(route.node_id);
        if route.uses_batch {
            connection.call_batch(self.next_call_id.fetch_add(1, Ordering::Relaxed), message, timeout).await
        } else {
            limit_duration(timeout, connection.call_unary(message, timeout)).await
        }
    }

    async fn send_call(&self, route: Route, request: Request, message: WireRequest, timeout: Duration) -> Attempt {
        let (group, generation) = get_group_and_generation(&message);
        let start_us = self.recorder.get_time_us();
        let result = match (&request, message) {
            (Request::Read { source: ReadSource::Replica, .. }, WireRequest::Read(read)) => {
                let mut admin = AdminClient::new(self.get_connection(route.node_id).channel.clone());
                limit_duration(timeout, admin.read_replica(read)).await.map(|reply| WireReply::Read(reply.into_inner()))
            }
            (_, message) => self.send_message(route, message, timeout).await,
        };
        let end_us = self.recorder.get_time_us();
        let reply = result.map_err(|status| convert_status(&status)).and_then(convert_reply);
        let attempt = Attempt { group, generation, route, start_us, end_us, request, reply };
        self.recorder.record_event(Event::Attempt(attempt.clone()));
        attempt
    }
}

impl Connection {
    async fn call_unary(&self, message: WireRequest, timeout: Duration) -> Result<WireReply, Status> {
        let mut log = LogClient::new(self.channel.clone());
        Ok(match message {
            WireRequest::Append(append) => {
                WireReply::Append(log.append(attach_timeout(append, timeout)).await?.into_inner())
            }
            WireRequest::Get(get) => WireReply::Get(log.get(attach_timeout(get, timeout)).await?.into_inner()),
            WireRequest::Read(read) => WireReply::Read(log.read(attach_timeout(read, timeout)).await?.into_inner()),
            WireRequest::Scan(scan) => WireReply::Scan(log.scan(attach_timeout(scan, timeout)).await?.into_inner()),
            WireRequest::Trim(trim) => WireReply::Trim(log.trim(attach_timeout(trim, timeout)).await?.into_inner()),
            request => unreachable!("the audit never sends {request:?}"),
        })
    }

    async fn call_batch(&self, id: u64, message: WireRequest, timeout: Duration) -> Result<WireReply, Status> {
        let stream = {
            let mut current_stream = self.batch_stream.lock().unwrap();
            current_stream.take_if(|stream| stream.sender.is_closed());
            current_stream.get_or_insert_with(|| open_batch_stream(self.channel.clone())).clone()
        };
        let (reply_sender, reply_receiver) = oneshot::channel();
        stream.pending_calls.lock().unwrap().insert(id, reply_sender);
        let call = api::Call { id, timeout_ms: timeout.as_millis() as u32, request: Some(message) };
        let result = limit_duration(timeout, async {
            let sent = stream.sender.send(call).await.ok();
            let reply = if sent.is_some() { reply_receiver.await.ok() } else { None };
            reply.ok_or_else(|| Status::unavailable("the Batch stream ended"))
        });
        let result = result.await;
        stream.pending_calls.lock().unwrap().remove(&id);
        result
    }
}

fn open_batch_stream(channel: Channel) -> BatchStream {
    let (sender, receiver) = mpsc::channel(BATCH_QUEUE_CALLS);
    let stream = BatchStream { sender, pending_calls: PendingCalls::default() };
    let pending_calls = stream.pending_calls.clone();
    tokio::spawn(async move {
        // Dropping `_stop_sender` ends the request stream, which closes `sender`.
        let (_stop_sender, stop_receiver) = oneshot::channel::<()>();
        let requests = ReceiverStream::new(receiver).ready_chunks(16).map(|calls| api::BatchRequest { calls });
        if let Ok(response) = LogClient::new(channel).batch(requests.take_until(stop_receiver)).await {
            let mut replies = response.into_inner();
            while let Ok(Some(batch)) = replies.message().await {
                for api::CallReply { id, result } in batch.replies {
                    if let (Some(reply_sender), Some(result)) = (pending_calls.lock().unwrap().remove(&id), result) {
                        // The caller may have timed out.
                        let _ = reply_sender.send(result);
                    }
                }
            }
        }
        pending_calls.lock().unwrap().clear();
    });
    stream
}
