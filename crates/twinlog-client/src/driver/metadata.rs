//! Fetches the cluster metadata.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::task::JoinSet;
use twinlog_net::Network;

use super::Driver;
use super::channel::Channel;
use crate::{ClusterMetadata, Error, ErrorCode};

/// The next source is tried in parallel if the earlier ones have been silent for this long.
const STAGGER_DELAY: Duration = Duration::from_millis(100);
/// The delay between two refreshes is random, from this to twice as much.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// After this many refreshes that find nothing newer on the established connections, one opens a connection.
const MAX_UNCHANGED_COUNT: u32 = 8;
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
/// The most sources that one refresh tries, and that one error message lists.
const MAX_SOURCE_COUNT: usize = 4;

/// Returns the metadata of the first of `addresses` that answers. Fails at once if all refuse.
pub async fn fetch_metadata(
    network: &Network,
    addresses: &[String],
    timeout: Duration,
) -> Result<ClusterMetadata, Error> {
    if addresses.is_empty() {
        return Err(Error::invalid_argument("endpoints is empty: pass at least one HOST:PORT"));
    }
    race_requests(addresses.iter().map(|address| connect_and_request(network, address)).collect(), timeout).await
}

/// Starts `requests` one after the other, and returns the first success.
async fn race_requests(
    requests: Vec<impl Future<Output = Result<ClusterMetadata, Error>>>,
    timeout: Duration,
) -> Result<ClusterMetadata, Error> {
    let mut failures = Vec::new();
    let race = async {
        let mut remaining = requests.into_iter();
        let mut started = FuturesUnordered::new();
        loop {
            started.extend(remaining.next());
            match tokio::time::timeout(STAGGER_DELAY, started.next()).await {
                Ok(Some(Ok(metadata))) => return Some(metadata),
                Ok(Some(Err(error))) => failures.push(error.message),
                Ok(None) => return None,
                Err(_silent) => {}
            }
        }
    };
    let result = tokio::time::timeout(timeout, race).await;
    failures.truncate(MAX_SOURCE_COUNT);
    match result {
        Ok(Some(metadata)) => return Ok(metadata),
        Ok(None) => {}
        Err(_) => failures.push(format!("no answer within {timeout:?}")),
    }
    let message = format!("no endpoint returned the cluster metadata: {}", failures.join("; "));
    Err(Error::not_applied(ErrorCode::Unavailable, message))
}

async fn connect_and_request(network: &Network, address: &str) -> Result<ClusterMetadata, Error> {
    let add_address = |error: Error| Error { message: format!("{address}: {}", error.message), ..error };
    let (channel, transport) = Channel::connect(network, address, || ()).await.map_err(add_address)?;
    let mut transport_task = JoinSet::new();
    transport_task.spawn(transport);
    request_metadata(channel).await.map_err(add_address)
}

async fn request_metadata(channel: Channel) -> Result<ClusterMetadata, Error> {
    let (_request, mut response) = channel.start_call("GetMetadata", Some(&[])).await?;
    response.receive_message(|| ()).await
}

/// Fetches the metadata whenever the dispatcher asks for it, at a bounded rate.
pub async fn refresh_metadata(driver: Arc<Driver>, endpoints: Vec<String>) {
    let mut unchanged_count = 0;
    loop {
        driver.metadata_requested.notified().await;
        let current = driver.update_dispatcher(|dispatcher| dispatcher.get_metadata());
        let mut result = request_from_connected_nodes(&driver).await;
        let is_newer = result.as_ref().is_ok_and(|metadata| metadata.version > current.version);
        unchanged_count = if is_newer { 0 } else { unchanged_count + 1 };
        // The connected nodes may all have been removed from the cluster.
        if result.is_err() || unchanged_count > MAX_UNCHANGED_COUNT {
            unchanged_count = 0;
            let mut addresses: Vec<_> =
                current.nodes.iter().map(|node| &node.client_address).chain(&endpoints).collect();
            addresses.shuffle(&mut rand::rng());
            let addresses: Vec<String> = addresses.into_iter().take(MAX_SOURCE_COUNT).cloned().collect();
            result = fetch_metadata(&driver.config.network, &addresses, REFRESH_TIMEOUT).await;
        }
        match result {
            Ok(metadata) => driver.update_dispatcher(|dispatcher| dispatcher.update_metadata(Arc::new(metadata))),
            Err(error) => tracing::debug!(%error, "cannot refresh the cluster metadata"),
        }
        tokio::time::sleep(MIN_REFRESH_INTERVAL.mul_f64(rand::random_range(1.0..2.0))).await;
    }
}

/// Asks the node that has reported newer metadata first, and then random ones.
async fn request_from_connected_nodes(driver: &Arc<Driver>) -> Result<ClusterMetadata, Error> {
    let source_node_id = driver.update_dispatcher(|dispatcher| dispatcher.take_metadata_source());
    let requests = {
        let connections = driver.lock_connections();
        let mut others = connections.values().choose_multiple(&mut rand::rng(), MAX_SOURCE_COUNT - 1);
        others.shuffle(&mut rand::rng());
        let sources = source_node_id.and_then(|node_id| connections.get(&node_id)).into_iter().chain(others);
        sources.map(|connection| request_metadata(connection.channel.clone())).collect()
    };
    race_requests(requests, REFRESH_TIMEOUT).await
}
