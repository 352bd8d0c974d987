//! Fetches the cluster metadata.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, TryFutureExt};
use h2::Ping;
use prost::Message;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::task::JoinSet;
use twinlog_net::Network;
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{GetMetadataDeltaRequest, MetadataDelta};

use super::Driver;
use super::channel::{Channel, create_transport_error};
use super::source_race::SourceRace;
use crate::{ClusterMetadata, Error, ErrorCode};

/// How long a new client waits for the metadata of further endpoints, if the first does not match its endpoints.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_COMPARED_ENDPOINTS: usize = 8;
/// A longer list of endpoints is tried in random order, so that its first node does not serve all clients of a deployment.
const MAX_ORDERED_ENDPOINTS: usize = 8;
/// The delay between two refreshes is random, from this to twice as much.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// The same without a request. A client that makes no call must learn of new nodes before all that it knows are replaced.
const MIN_IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(15);
/// After this many refreshes that find nothing newer on the established connections, one opens a connection.
const MAX_UNCHANGED_COUNT: u32 = 8;
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
/// The most sources that one refresh tries, and that one error message lists.
const MAX_SOURCE_COUNT: usize = 4;

/// Returns the metadata of the cluster at `endpoints`. One endpoint that answers is enough.
///
/// An endpoint may have been reassigned to another cluster. So metadata that lists at most half of `endpoints` is
/// compared with that of the endpoints that it does not list, until a majority agrees.
pub async fn fetch_metadata(
    network: &Network,
    endpoints: &[String],
    timeout: Duration,
) -> Result<ClusterMetadata, Error> {
    if endpoints.is_empty() {
        return Err(Error::invalid_argument("endpoints is empty: pass at least one HOST:PORT"));
    }
    let (source, metadata) = download_metadata(network, endpoints, timeout).await.map_err(create_race_error)?;
    check_format_version(check_cluster(network, endpoints, source, metadata, timeout).await?)
}

/// The nodes of an older cluster would ignore or reject fields of the requests, such as the idempotency key.
pub fn check_format_version(metadata: ClusterMetadata) -> Result<ClusterMetadata, Error> {
    if !metadata.allows_format_version(ClusterVersion::OLDEST) {
        return Err(Error::upgrade_not_finalized("this client", ClusterVersion::OLDEST));
    }
    Ok(metadata)
}

/// Returns one of `endpoints` and its metadata, or else the message of each failure. `timeout` ends no download that
/// makes progress.
pub async fn download_metadata<'a>(
    network: &Network,
    endpoints: &'a [String],
    timeout: Duration,
) -> Result<(&'a str, ClusterMetadata), Vec<String>> {
    let mut endpoints = Vec::from_iter(endpoints.iter().map(String::as_str));
    if endpoints.len() > MAX_ORDERED_ENDPOINTS {
        endpoints.shuffle(&mut rand::rng());
    }
    // A silent name server would take the whole `timeout`. The requests report a failed lookup.
    let lookups =
        endpoints.iter().take(Network::MAX_CONCURRENT_LOOKUPS).map(|endpoint| network.resolve_address(endpoint));
    lookups.collect::<FuturesUnordered<_>>().next().await;
    let race = SourceRace::new();
    let request_from_endpoint = |endpoint| {
        connect_and_request(network, endpoint, &race, Subject::Metadata(None))
            .map_ok(move |metadata| (endpoint, metadata))
    };
    race.run_requests(endpoints.into_iter().map(request_from_endpoint).collect(), timeout).await
}

/// Returns the `metadata` of `source`, or that of another cluster which lists most of `endpoints`.
async fn check_cluster(
    network: &Network,
    endpoints: &[String],
    source: &str,
    metadata: ClusterMetadata,
    timeout: Duration,
) -> Result<ClusterMetadata, Error> {
    if lists_majority(&metadata, endpoints) {
        return Ok(metadata);
    }
    let other_endpoints =
        list_unknown_endpoints(&metadata, endpoints).into_iter().filter(|endpoint| *endpoint != source);
    let other_endpoints = other_endpoints.choose_multiple(&mut rand::rng(), MAX_COMPARED_ENDPOINTS);
    let request_from_endpoint = |endpoint| {
        let race = SourceRace::new();
        let subject = Subject::OtherCluster(metadata.cluster_id);
        async move { Ok::<_, Error>((endpoint, connect_and_request(network, endpoint, &race, subject).await?)) }
    };
    let mut requests: FuturesUnordered<_> = other_endpoints.into_iter().map(request_from_endpoint).collect();
    let find_conflict = async {
        let mut agreement_count = 1;
        while agreement_count * 2 <= endpoints.len() {
            match requests.next().await? {
                Ok(answer) if answer.1.cluster_id != metadata.cluster_id => return Some(answer),
                result => agreement_count += usize::from(result.is_ok()),
            }
        }
        None
    };
    let Ok(Some((other_source, other_metadata))) =
        tokio::time::timeout(timeout.min(COMPARISON_TIMEOUT), find_conflict).await
    else {
        return Ok(metadata);
    };
    if lists_majority(&other_metadata, endpoints) {
        return Ok(other_metadata);
    }
    Err(Error::invalid_argument(format!(
        "the endpoints belong to two clusters: {source} to {:016x}, and {other_source} to {:016x}",
        metadata.cluster_id, other_metadata.cluster_id
    )))
}

/// Returns those of `endpoints` that are the address of no node in `metadata`.
fn list_unknown_endpoints<'a>(metadata: &ClusterMetadata, endpoints: &'a [String]) -> Vec<&'a str> {
    let addresses: HashSet<_> = metadata.nodes.iter().map(|node| node.client_address.as_str()).collect();
    endpoints.iter().map(String::as_str).filter(|endpoint| !addresses.contains(endpoint)).collect()
}

fn lists_majority(metadata: &ClusterMetadata, endpoints: &[String]) -> bool {
    list_unknown_endpoints(metadata, endpoints).len() * 2 < endpoints.len()
}

fn create_race_error(mut failures: Vec<String>) -> Error {
    // The last one is the timeout, if any source was silent.
    let last_failure = failures.pop();
    failures.truncate(MAX_SOURCE_COUNT);
    failures.extend(last_failure);
    let message = format!("no endpoint returned the cluster metadata: {}", failures.join("; "));
    Error::not_applied(ErrorCode::Unavailable, message)
}

/// What a new connection requests.
#[derive(Clone, Copy)]
enum Subject<'a> {
    /// The argument of [`request_metadata`].
    Metadata(Option<&'a ClusterMetadata>),
    /// The metadata, which lacks its nodes and groups if it has this cluster ID.
    OtherCluster(u64),
}

async fn connect_and_request(
    network: &Network,
    address: &str,
    race: &SourceRace,
    subject: Subject<'_>,
) -> Result<ClusterMetadata, Error> {
    let request = async {
        let (channel, mut transport) =
            Channel::connect(network, address, || (), race.create_progress_callback()).await?;
        let mut pings = transport.ping_pong().expect("a new connection has its ping handle");
        let mut transport_task = JoinSet::new();
        transport_task.spawn(transport);
        let _turn = race.acquire_turn(pings.ping(Ping::opaque())).await;
        match subject {
            Subject::Metadata(known) => request_metadata(channel, known, || ()).await,
            Subject::OtherCluster(cluster_id) => match request_delta(&channel, u64::MAX, || ()).await?.changes {
                Some(settings) if settings.cluster_id == cluster_id => Ok(settings),
                _ => request_metadata(channel, None, || ()).await,
            },
        }
    };
    request.await.map_err(|error| Error { message: format!("{address}: {}", error.message), ..error })
}

async fn request_delta(channel: &Channel, base_version: u64, on_fragment: impl Fn()) -> Result<MetadataDelta, Error> {
    let request = GetMetadataDeltaRequest { base_version }.encode_to_vec();
    let (_request, mut response) = channel.start_call("GetMetadataDelta", Some(&request)).await?;
    response.receive_message(on_fragment).await
}

/// Requests only the changes since the `known` metadata, if those suffice. Calls `on_fragment` while a reply arrives.
pub async fn request_metadata(
    channel: Channel,
    known: Option<&ClusterMetadata>,
    on_fragment: impl Fn(),
) -> Result<ClusterMetadata, Error> {
    if let Some(known) = known {
        let delta = request_delta(&channel, known.version, &on_fragment).await?;
        if known.supersedes_delta(&delta) {
            return Ok(known.clone());
        }
        if let Some(metadata) = known.apply_delta(&delta) {
            return Ok(metadata);
        }
    }
    let (_request, mut response) = channel.start_call("GetMetadata", Some(&[])).await?;
    response.receive_message(on_fragment).await
}

/// Resolves each node's name once, so that no failover waits for DNS.
pub async fn resolve_node_addresses(driver: Arc<Driver>) {
    let mut changes = driver.metadata_changed.subscribe();
    loop {
        let metadata = driver.update_dispatcher(|dispatcher| dispatcher.get_metadata());
        let addresses = metadata.nodes.iter().map(|node| node.client_address.clone()).collect();
        let lookups = driver.config.network.resolve_new_addresses(addresses);
        tokio::select! {
            () = lookups.then(|()| std::future::pending()) => {}
            result = changes.changed() => result.expect("the driver owns the sender"),
        }
    }
}

/// Fetches the metadata periodically and whenever the dispatcher asks for it, at a bounded rate.
pub async fn refresh_metadata(driver: Arc<Driver>) {
    let mut unchanged_count = 0;
    loop {
        let interval = MIN_IDLE_REFRESH_INTERVAL.mul_f64(rand::random_range(1.0..2.0));
        let is_requested = tokio::time::timeout(interval, driver.metadata_requested.notified()).await.is_ok();
        // A client without endpoints gets its metadata from a node or a program that has its own source.
        if !is_requested && driver.endpoints.is_empty() {
            continue;
        }
        let current = driver.update_dispatcher(|dispatcher| dispatcher.get_metadata());
        let mut result = request_from_connected_nodes(&driver, &current).await;
        let is_newer = result.as_ref().is_ok_and(|metadata| metadata.version > current.version);
        unchanged_count = if is_newer { 0 } else { unchanged_count + 1 };
        let has_stalled_group = driver.update_dispatcher(|dispatcher| dispatcher.take_stalled_group_flag());
        // The connected nodes may all be isolated, or have been removed from the cluster.
        if result.is_err() || unchanged_count > MAX_UNCHANGED_COUNT || (has_stalled_group && unchanged_count > 1) {
            unchanged_count = 0;
            let mut addresses: Vec<_> =
                current.nodes.iter().map(|node| &node.client_address).chain(&driver.endpoints).collect();
            addresses.shuffle(&mut rand::rng());
            let connected_addresses: HashSet<_> = {
                let connections = driver.lock_connections();
                current
                    .nodes
                    .iter()
                    .filter(|node| connections.contains_key(&node.node_id))
                    .map(|node| &node.client_address)
                    .collect()
            };
            addresses.sort_by_key(|address| connected_addresses.contains(address));
            let race = SourceRace::new();
            let create_request =
                |address: &&String| request_from_member(&driver.config.network, (*address).clone(), &race, &current);
            let requests = addresses.iter().take(MAX_SOURCE_COUNT).map(create_request).collect();
            result = race.run_requests(requests, REFRESH_TIMEOUT).await.map_err(create_race_error);
        }
        match result {
            Ok(metadata) => driver.update_dispatcher(|dispatcher| dispatcher.update_metadata(Arc::new(metadata))),
            Err(error) => tracing::debug!(%error, "cannot refresh the cluster metadata"),
        }
        tokio::time::sleep(MIN_REFRESH_INTERVAL.mul_f64(rand::random_range(1.0..2.0))).await;
    }
}

/// Fails if `address` does not belong to `cluster_id`, so that another source is tried.
async fn request_from_member(
    network: &Network,
    address: String,
    race: &SourceRace,
    known: &ClusterMetadata,
) -> Result<ClusterMetadata, Error> {
    let metadata = connect_and_request(network, &address, race, Subject::Metadata(Some(known))).await?;
    let cluster_id = known.cluster_id;
    if metadata.cluster_id != cluster_id {
        let actual_id = metadata.cluster_id;
        return Err(create_transport_error(format!(
            "{address} belongs to cluster {actual_id:016x}, expected {cluster_id:016x}"
        )));
    }
    Ok(metadata)
}

/// Asks the node that has reported newer metadata first, and then random ones that are not silent.
pub async fn request_from_connected_nodes(
    driver: &Arc<Driver>,
    known: &ClusterMetadata,
) -> Result<ClusterMetadata, Error> {
    let source_node_id = driver.update_dispatcher(|dispatcher| dispatcher.take_metadata_source());
    let silent_node_ids = driver.update_dispatcher(|dispatcher| dispatcher.list_silent_nodes());
    let race = SourceRace::new();
    let requests = {
        let connections = driver.lock_connections();
        let others = connections.iter().filter(|(node_id, _)| !silent_node_ids.contains(node_id));
        let mut others =
            others.map(|(_, connection)| connection).choose_multiple(&mut rand::rng(), MAX_SOURCE_COUNT - 1);
        others.shuffle(&mut rand::rng());
        let sources = source_node_id.and_then(|node_id| connections.get(&node_id)).into_iter().chain(others);
        sources
            .map(|connection| {
                request_metadata(connection.channel.clone(), Some(known), race.create_progress_callback())
            })
            .collect()
    };
    race.run_requests(requests, REFRESH_TIMEOUT).await.map_err(create_race_error)
}
