//! The thread and the client that all streams of `Consume`, `ReadBalances` and `ReadStatement` of a node share.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::runtime::Handle;
use twinlog_client::{Client, ClientConfig};
use twinlog_net::{BackgroundRuntime, Network};
use twinlog_proto::v1::{Error, ErrorCode};

use super::origin::create_consumer_user_agent;
use crate::metadata::MetadataCache;

/// Starts with the first stream. One stream can carry the records of the whole cluster, so it must not share a thread
/// with payments.
pub(super) struct ConsumerHost {
    network: Network,
    started: Mutex<Option<(Client, BackgroundRuntime)>>,
}

impl ConsumerHost {
    pub fn new(network: Network) -> Self {
        Self { network, started: Mutex::default() }
    }

    /// Returns the client, which has the node's certificate, and its runtime.
    pub fn get_client(&self, cache: &MetadataCache) -> Result<(Client, Handle), Error> {
        let metadata = cache.get_usable()?;
        let mut started = self.started.lock().unwrap_or_else(PoisonError::into_inner);
        let (client, runtime) = match &mut *started {
            Some(started) => started,
            None => {
                let runtime = BackgroundRuntime::start("consumer", 1, Duration::ZERO).map_err(|error| {
                    Error::not_applied(ErrorCode::Overloaded, format!("cannot start the thread for consumers: {error}"))
                })?;
                let guard = runtime.get_handle().enter();
                let network = self.network.clone().with_user_agent(create_consumer_user_agent(cache.get_node_id()));
                let config = ClientConfig { network, ..ClientConfig::default() };
                let client = Client::for_node(metadata.clone(), config);
                drop(guard);
                started.insert((client, runtime))
            }
        };
        client.update_metadata(metadata);
        Ok((client.clone(), runtime.get_handle().clone()))
    }
}
