//! A client that behaves as generated stubs do: unary calls to any node, and the retry loop of docs/reference/api.md.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use tokio::{sync::Semaphore, time::Instant};
use tonic::{Code, transport::Channel};
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::{
    limits::MAX_MESSAGE_BYTES,
    v1::{
        ClusterMetadata, Error, ErrorCode, Outcome, call::Request, call_reply::Result as CallResult,
        log_client::LogClient,
    },
};

use super::Submitter;
use crate::lock_mutex;

/// Covers the calls of one thread during a failover. A further call waits for up to half of its timeout, and is then refused.
const MAX_CALLS_IN_PROGRESS: usize = 2048;
/// The timeout of an attempt doubles from the first value to the second.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay after an attempt is random, up to this times the square of the attempt's index.
const BACKOFF_UNIT: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// Knows the addresses of the nodes, and of leaders only the hints of errors.
pub struct UnaryClient {
    network: Network,
    addresses: Vec<String>,
    /// Modulo the address count, the node that gets the first attempts. A failure without a hint advances it.
    rotation: AtomicUsize,
    /// By group, the usable hint of its last failure, or an empty string.
    leader_addresses: Mutex<HashMap<u32, String>>,
    channels: Mutex<HashMap<String, Channel>>,
    call_permits: Semaphore,
}

impl UnaryClient {
    /// `first_rotation` spreads the clients over the nodes.
    pub fn new(network: Network, metadata: &ClusterMetadata, first_rotation: usize) -> Arc<Self> {
        let addresses = metadata.nodes.iter().map(|node| node.client_address.clone()).collect();
        Arc::new(Self {
            network,
            addresses,
            rotation: first_rotation.into(),
            leader_addresses: Mutex::default(),
            channels: Mutex::default(),
            call_permits: Semaphore::new(MAX_CALLS_IN_PROGRESS),
        })
    }

    /// Also returns the time for which the call has waited for its permit.
    async fn execute_with_permit(&self, request: Request, deadline: Instant) -> (CallResult, Duration) {
        let start_time = Instant::now();
        let permit = tokio::time::timeout((deadline - start_time) / 2, self.call_permits.acquire()).await;
        let wait = start_time.elapsed();
        if permit.is_err() {
            let message = format!("the call waited for {wait:?} behind {MAX_CALLS_IN_PROGRESS} calls in progress");
            return (CallResult::Error(Error::not_applied(ErrorCode::Overloaded, message)), wait);
        }
        (self.execute_with_retries(request, deadline).await, wait)
    }

    /// Returns a result whose outcome covers all attempts.
    async fn execute_with_retries(&self, request: Request, deadline: Instant) -> CallResult {
        let group = get_group(&request);
        let mut leader_address =
            group.and_then(|group| lock_mutex(&self.leader_addresses).get(&group).cloned()).unwrap_or_default();
        let mut has_unknown_attempt = false;
        let mut attempt_index: u32 = 0;
        let mut rotation = self.rotation.load(Ordering::Relaxed);
        loop {
            if leader_address.is_empty() {
                rotation = self.rotation.load(Ordering::Relaxed);
            }
            let own_address = &self.addresses[rotation % self.addresses.len()];
            let address = if leader_address.is_empty() { own_address } else { &leader_address };
            let timeout = MIN_ATTEMPT_TIMEOUT.saturating_mul(2u32.saturating_pow(attempt_index));
            let timeout = timeout.min(MAX_ATTEMPT_TIMEOUT).min(deadline - Instant::now());
            let mut error = match self.send_attempt(address, request.clone(), timeout).await {
                Ok(result) => return result,
                Err(error) => error,
            };
            has_unknown_attempt |= request.is_write() && !error.is_not_applied();
            if error.leader_address == *address || address != own_address {
                error.leader_address.clear();
            }
            let is_final = is_final_error(&error);
            if !is_final && error.leader_address.is_empty() {
                self.rotation.fetch_max(rotation + 1, Ordering::Relaxed);
            }
            if let Some(group) = group.filter(|_| !is_final) {
                lock_mutex(&self.leader_addresses).insert(group, error.leader_address.clone());
            }
            let max_backoff = BACKOFF_UNIT.saturating_mul(attempt_index.saturating_pow(2)).min(MAX_BACKOFF);
            let retry_time = Instant::now() + max_backoff.mul_f64(rand::random());
            if is_final || retry_time >= deadline {
                let is_unknown = has_unknown_attempt && !error.logged;
                error.set_outcome(if is_unknown { Outcome::Unknown } else { Outcome::NotApplied });
                return CallResult::Error(error);
            }
            if attempt_index > 0 {
                tokio::time::sleep_until(retry_time).await;
            }
            leader_address = error.leader_address;
            attempt_index += 1;
        }
    }

    async fn send_attempt(&self, address: &str, request: Request, timeout: Duration) -> Result<CallResult, Error> {
        let mut stub = LogClient::new(self.get_channel(address)?).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let call = async {
            Ok(match request {
                Request::Append(append) => {
                    CallResult::Append(stub.append(set_timeout(append, timeout)).await?.into_inner())
                }
                Request::Get(get) => CallResult::Get(stub.get(set_timeout(get, timeout)).await?.into_inner()),
                Request::Read(read) => CallResult::Read(stub.read(set_timeout(read, timeout)).await?.into_inner()),
                _ => return Err(Error::invalid_argument("the load consists of appends, gets and reads")),
            })
        };
        // The timeout of a tonic request excludes the wait for a connection.
        tokio::time::timeout(timeout, call).await.unwrap_or_else(|_| {
            Err(Error::outcome_unknown(ErrorCode::DeadlineExceeded, format!("no reply within {timeout:?}")))
        })
    }

    fn get_channel(&self, address: &str) -> Result<Channel, Error> {
        let mut channels = lock_mutex(&self.channels);
        if let Some(channel) = channels.get(address) {
            return Ok(channel.clone());
        }
        let channel = self.network.create_channel(address, ServerIdentity::Node);
        let channel = channel.map_err(|error| Error::invalid_argument(error.to_string()))?;
        channels.insert(address.to_owned(), channel.clone());
        Ok(channel)
    }
}

impl Submitter for Arc<UnaryClient> {
    fn submit_request(&self, request: Request, timeout: Duration, callback: impl FnOnce(CallResult) + Send + 'static) {
        self.submit_with_wait_time(request, timeout, |result, _| callback(result));
    }

    fn submit_with_wait_time(
        &self,
        mut request: Request,
        timeout: Duration,
        callback: impl FnOnce(CallResult, Duration) + Send + 'static,
    ) {
        // Without a key, the retry loop could apply an append twice.
        if let Request::Append(append) = &mut request
            && append.idempotency_key.is_empty()
        {
            append.idempotency_key = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
        }
        let (client, deadline) = (self.clone(), Instant::now() + timeout);
        tokio::spawn(async move {
            let (result, wait) = client.execute_with_permit(request, deadline).await;
            callback(result, wait);
        });
    }
}

fn get_group(request: &Request) -> Option<u32> {
    match request {
        Request::Append(append) => append.group,
        Request::Get(get) => get.group,
        Request::Read(read) => Some(read.group),
        _ => None,
    }
}

fn set_timeout<T>(message: T, timeout: Duration) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(timeout);
    request
}

fn is_final_error(error: &Error) -> bool {
    let code = error.code().to_status_code();
    matches!(code, Code::FailedPrecondition | Code::InvalidArgument | Code::NotFound | Code::PermissionDenied)
}
