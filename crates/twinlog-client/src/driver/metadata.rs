//! Fetches the cluster metadata.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{GetMetadataRequest, log_client::LogClient};

use super::Driver;
use super::connection::MAX_RECEIVED_MESSAGE_BYTES;
use crate::{ClusterMetadata, Error, ErrorCode};

/// The next address is tried in parallel if the earlier ones have been silent for this long.
const STAGGER_DELAY: Duration = Duration::from_millis(100);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// The most addresses that one refresh tries, and that one error message lists.
const MAX_SAMPLED_ADDRESSES: usize = 4;

/// Returns the metadata of the first of `addresses` that answers. Fails at once if all refuse.
pub async fn fetch_metadata(
    network: &Network,
    addresses: &[String],
    timeout: Duration,
) -> Result<ClusterMetadata, Error> {
    if addresses.is_empty() {
        return Err(Error::invalid_argument("endpoints is empty: pass at least one HOST:PORT"));
    }
    let mut failures = Vec::new();
    let race = async {
        let mut remaining = addresses.iter();
        let mut requests = FuturesUnordered::new();
        loop {
            requests.extend(remaining.next().map(|address| async move {
                request_metadata(network, address).await.map_err(|error| format!("{address}: {}", error.message))
            }));
            match tokio::time::timeout(STAGGER_DELAY, requests.next()).await {
                Ok(Some(Ok(metadata))) => return Some(metadata),
                Ok(Some(Err(failure))) => failures.push(failure),
                Ok(None) => return None,
                Err(_silent) => {}
            }
        }
    };
    let result = tokio::time::timeout(timeout, race).await;
    failures.truncate(MAX_SAMPLED_ADDRESSES);
    match result {
        Ok(Some(metadata)) => return Ok(metadata),
        Ok(None) => {}
        Err(_) => failures.push(format!("no answer within {timeout:?}")),
    }
    let message = format!("no endpoint returned the cluster metadata: {}", failures.join("; "));
    Err(Error::not_applied(ErrorCode::Unavailable, message))
}

async fn request_metadata(network: &Network, address: &str) -> Result<ClusterMetadata, Error> {
    let channel = network
        .create_channel(address, ServerIdentity::Node)
        .map_err(|error| Error::invalid_argument(error.to_string()))?;
    let mut client = LogClient::new(channel).max_decoding_message_size(MAX_RECEIVED_MESSAGE_BYTES);
    Ok(client.get_metadata(GetMetadataRequest {}).await?.into_inner())
}

/// Fetches the metadata whenever the dispatcher asks for it, at a bounded rate.
pub async fn refresh_metadata(driver: Arc<Driver>, endpoints: Vec<String>) {
    loop {
        driver.metadata_requested.notified().await;
        let refresh_id = driver.update_dispatcher(|dispatcher| dispatcher.begin_refresh());
        let (metadata, source_node_id) =
            driver.update_dispatcher(|dispatcher| (dispatcher.get_metadata(), dispatcher.take_metadata_source()));
        let mut addresses: Vec<&String> = metadata.nodes.iter().map(|node| &node.client_address).collect();
        addresses.extend(&endpoints);
        addresses.shuffle(&mut rand::rng());
        let source = source_node_id.and_then(|node_id| metadata.find_node(node_id)).map(|node| &node.client_address);
        let sample: Vec<String> = source.into_iter().chain(addresses).take(MAX_SAMPLED_ADDRESSES).cloned().collect();
        match fetch_metadata(&driver.config.network, &sample, REFRESH_TIMEOUT).await {
            Ok(metadata) => driver.update_dispatcher(|dispatcher| dispatcher.update_metadata(Arc::new(metadata))),
            Err(error) => tracing::debug!(%error, "cannot refresh the cluster metadata"),
        }
        driver.update_dispatcher(|dispatcher| dispatcher.finish_refresh(refresh_id));
        tokio::time::sleep(MIN_REFRESH_INTERVAL).await;
    }
}
