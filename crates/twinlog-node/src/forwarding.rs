//! Forwards a call to the leader of its group, through the routing of the client library.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use twinlog_client::{Client, ClientConfig};
use twinlog_net::Network;
use twinlog_proto::v1::{Call, Error, ErrorCode, call_reply};

use crate::metadata::MetadataCache;

/// Returns a copy of `call` if its caller allows forwarding. The shard consumes the original.
pub(crate) fn copy_for_forwarding(call: &Call) -> Option<Call> {
    call.request.as_ref().is_some_and(|request| !request.get_no_forward()).then(|| call.clone())
}

/// Returns whether `result` shows that this node did not apply the call, and that another node may.
pub(crate) fn is_forwardable(result: &call_reply::Result) -> bool {
    matches!(result, call_reply::Result::Error(error) if error.code() == ErrorCode::NotLeader && error.is_not_applied())
}

/// Holds the client through which a node forwards. It connects to a node when a call first needs it.
pub(crate) struct Forwarder {
    network: Network,
    metadata: Arc<MetadataCache>,
    client: OnceLock<Client>,
}

impl Forwarder {
    pub fn new(network: Network, metadata: Arc<MetadataCache>) -> Self {
        Self { network, metadata, client: OnceLock::new() }
    }

    /// Executes `call` at the leader, within what is left of its timeout since `arrival_time`. An append without a
    /// producer ID is never sent again after an attempt with an unknown outcome.
    pub async fn forward_call(&self, call: Call, arrival_time: Instant) -> call_reply::Result {
        let timeout = Duration::from_millis(call.get_effective_timeout_ms().into());
        let remaining_time = timeout.saturating_sub(arrival_time.elapsed());
        let (Some(request), Some(metadata), false) =
            (call.request, self.metadata.get_current(), remaining_time.is_zero())
        else {
            let message = format!("the timeout of {timeout:?} ended before the call could be forwarded");
            return call_reply::Result::Error(Error::not_applied(ErrorCode::DeadlineExceeded, message));
        };
        let client = self.client.get_or_init(|| {
            let network = self.network.clone();
            let config =
                ClientConfig { network, allow_forwarding: false, assign_producer: false, ..ClientConfig::default() };
            Client::with_metadata(metadata.clone(), config)
        });
        client.update_metadata(metadata);
        client.execute(request, remaining_time).await
    }
}
