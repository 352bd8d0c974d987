//! Calls to the `Admin` service of many nodes.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    error::Error,
    sync::Mutex,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture};
use tokio::time::{Instant, timeout};
use tonic::{Response, Status, transport::Channel};
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{
    CheckStoreRequest, ClusterMetadata, DeleteArchivesRequest, GetMetadataDeltaRequest, GetMetadataRequest,
    GetNodeInfoRequest, GetNodeStatusRequest, MetadataDelta, NodeDescriptor, NodeInfo, NodeStatus,
    admin_client::AdminClient as AdminStub, log_client::LogClient,
};

use crate::{
    ClusterError, ClusterStatus, NodeReports,
    paced_calls::{PacedCalls, join_paced},
    reports::{find_newest_node, get_node_info, lists_replicas},
    summarize_reports,
};

/// Bounds a call that only reports. It lets a status complete within 2 s although nodes are silent.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1200);
/// Bounds the search for an endpoint that answers. Each is asked within the first half.
const METADATA_TIMEOUT: Duration = Duration::from_millis(2400);
/// Bounds how far a busy machine can extend the report timeout.
const MAX_REPORT_TIMEOUT_FACTOR: u32 = 4;
/// Bounds a call that includes a flush.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory that copies of the metadata take while it is distributed.
const MAX_CONCURRENT_UPDATES: usize = 256;
/// The status of 100,000 replicas and the metadata of 1,000,000 groups are below this size.
const MAX_REPLY_BYTES: usize = 64 << 20;

type StatusReader = Box<dyn Fn(GetNodeStatusRequest) -> BoxFuture<'static, Result<NodeStatus, String>> + Send + Sync>;

/// A client of the `Admin` service of any number of nodes. It keeps one connection per node.
pub struct AdminClient {
    network: Network,
    channels: Mutex<HashMap<String, Channel>>,
    local_node: Option<(u32, StatusReader)>,
}

impl AdminClient {
    /// Creates a client without connecting to any node.
    pub fn new(network: Network) -> Self {
        Self { network, channels: Mutex::default(), local_node: None }
    }

    /// Gets the reports of `node_id`, which runs in this process, from `read_status`. Behind a NAT, a node may not reach
    /// its own address.
    pub fn with_local_node(self, node_id: u32, read_status: StatusReader) -> Self {
        Self { local_node: Some((node_id, read_status)), ..self }
    }

    /// Returns the state of the cluster to which any of `endpoints` belongs.
    pub async fn get_cluster_status(&self, endpoints: &[String]) -> Result<ClusterStatus, ClusterError> {
        let (metadata, reports) = self.inspect_cluster(endpoints).await?;
        Ok(summarize_reports(&metadata, &reports))
    }

    /// Like [`Self::get_cluster_status`], but the peers of `node_ids` ask the witness store now. Without those nodes,
    /// their groups need the store, and the state that a node has from its last poll can be many seconds old.
    pub async fn get_status_before_stop(
        &self,
        endpoints: &[String],
        node_ids: &BTreeSet<u32>,
    ) -> Result<ClusterStatus, ClusterError> {
        let metadata = self.fetch_metadata(endpoints).await?;
        let mut peer_ids = BTreeSet::new();
        for (_, placement) in metadata
            .list_placements()
            .filter(|(_, placement)| placement.list_node_ids().any(|id| node_ids.contains(&id)))
        {
            peer_ids.extend(placement.list_node_ids().filter(|id| !node_ids.contains(id)));
        }
        // The leader of a tail needs the store to replace its holder.
        let reports = self.collect_reports(&metadata).await;
        let is_held = |replica: &twinlog_proto::v1::ReplicaStatus| {
            replica.holder_node_id.is_some_and(|id| node_ids.contains(&id))
        };
        let leaders =
            reports.iter().filter(|(_, report)| report.iter().flat_map(|status| &status.replicas).any(is_held));
        peer_ids.extend(leaders.map(|(node_id, _)| *node_id).filter(|id| !node_ids.contains(id)));
        let peers: Vec<_> = peer_ids.iter().filter_map(|peer_id| metadata.find_node(*peer_id)).collect();
        let results = join_paced(peers.iter().map(|peer| self.check_store(&peer.client_address))).await;
        let (metadata, mut reports) = self.inspect_cluster(endpoints).await?;
        for (peer, result) in peers.iter().zip(results) {
            if let Some(Ok(status)) = reports.get_mut(&peer.node_id) {
                status.store_unreachable |= result.is_err();
            }
        }
        Ok(summarize_reports(&metadata, &reports))
    }

    /// Succeeds if the node at `address` has now found the cluster's metadata in its store, and has written there.
    pub(crate) async fn check_store(&self, address: &str) -> Result<(), String> {
        self.observe_records(address, Vec::new(), Duration::ZERO).await.map(drop)
    }

    /// Like [`Self::check_store`], and returns the record counter of each of `observed_node_ids` that has one (R17).
    /// The store gets `store_timeout`, if that is longer than the node's default.
    pub(crate) async fn observe_records(
        &self,
        address: &str,
        observed_node_ids: Vec<u32>,
        store_timeout: Duration,
    ) -> Result<BTreeMap<u32, u64>, String> {
        let timeout_ms = u64::try_from(store_timeout.as_millis()).unwrap_or(u64::MAX);
        let request = CheckStoreRequest { observed_node_ids, timeout_ms, reads_command_write: false };
        let call = |channel| async move { create_stub(channel).check_store(request).await };
        let call_timeout = REPORT_TIMEOUT * MAX_REPORT_TIMEOUT_FACTOR;
        let reply = self
            .call_node(address, call_timeout.saturating_add(store_timeout), call)
            .await
            .map_err(|error| error.to_string())?;
        if reply.error.is_empty() { Ok(reply.record_counters) } else { Err(reply.error) }
    }

    /// Returns the result of [`crate::read_command_write`] at the node at `address`.
    pub(crate) async fn fetch_command_write(&self, address: &str) -> Result<Vec<u8>, ClusterError> {
        let request = CheckStoreRequest { reads_command_write: true, ..CheckStoreRequest::default() };
        let reply = self.change_node(address, async |mut stub| stub.check_store(request).await).await?;
        Ok(reply.command_write_version.unwrap_or_default().into())
    }

    /// Returns the newest metadata of the nodes at `endpoints` with their current addresses, if each has another address
    /// than that lists, and no node answers at a listed one.
    pub async fn find_relocated_cluster(&self, endpoints: &[String]) -> Option<ClusterMetadata> {
        let fetch_cache = async |address: &String| {
            let call = |channel| async move { create_stub(channel).get_cached_metadata(GetMetadataRequest {}).await };
            Some((self.get_node_info(address).await.ok()?, self.call_node(address, CHANGE_TIMEOUT, call).await.ok()?))
        };
        let (mut calls, mut infos) = (PacedCalls::new(endpoints.iter().map(fetch_cache)), Vec::new());
        let mut newest_cache = None::<ClusterMetadata>;
        while let Some(result) = calls.receive_result(None).await {
            let Some((info, cache)) = result else { continue };
            infos.push(info);
            newest_cache = newest_cache.into_iter().chain([cache]).max_by_key(|metadata| metadata.version);
        }
        let mut metadata = newest_cache?;
        let node_ids: BTreeSet<u32> = infos.iter().map(|info| info.node_id).collect();
        if node_ids.len() < infos.len() || self.collect_reports(&metadata).await.values().flatten().any(lists_replicas)
        {
            return None;
        }
        for info in infos {
            let node = metadata
                .nodes
                .iter_mut()
                .find(|node| (metadata.cluster_id, node.node_id) == (info.cluster_id, info.node_id))?;
            (node.client_address, node.peer_address) = (info.client_address, info.peer_address);
        }
        Some(metadata)
    }

    /// Returns the newest metadata that any node has, and the report of every node in it.
    pub async fn inspect_cluster(&self, endpoints: &[String]) -> Result<(ClusterMetadata, NodeReports), ClusterError> {
        let metadata = self.fetch_metadata(endpoints).await?;
        // The first answer can come from another cluster at the address of a removed node.
        let listed_addresses = BTreeSet::from_iter(metadata.nodes.iter().map(|node| &node.client_address));
        let unlisted_endpoints =
            Vec::from_iter(endpoints.iter().filter(|address| !listed_addresses.contains(address)).cloned());
        let (cluster_id, no_reports) = (metadata.cluster_id, NodeReports::new());
        let check = self.check_endpoints(&unlisted_endpoints, cluster_id, &no_reports);
        Ok(futures::future::try_join(check, self.inspect_nodes(metadata)).await?.1)
    }

    /// Fails if one of `endpoints` answers as a node of another cluster, or as a copy of a node of `reports`. A command
    /// that changes something must not act on another cluster than the operator has named. Returns whether any member answered.
    pub async fn check_endpoints(
        &self,
        endpoints: &[String],
        cluster_id: u64,
        reports: &NodeReports,
    ) -> Result<bool, ClusterError> {
        let infos = join_paced(endpoints.iter().map(|address| self.get_node_info(address))).await;
        let has_member = infos.iter().flatten().any(|info| info.cluster_id == cluster_id);
        for (address, info) in endpoints.iter().zip(infos) {
            let Some(info) = info.ok().filter(|info| info.cluster_id != 0) else { continue };
            let reason = match get_node_info(info.node_id, reports) {
                _ if info.cluster_id != cluster_id => format!("it belongs to cluster {:016x}", info.cluster_id),
                Some(listed) if listed.client_address != info.client_address => {
                    format!("it is a copy of node {}, which runs at {}", info.node_id, listed.client_address)
                }
                _ => continue,
            };
            return Err(ClusterError::ForeignEndpoint { address: address.clone(), cluster_id, reason });
        }
        Ok(has_member)
    }

    /// Like [`Self::inspect_cluster`], for the cluster of `metadata`.
    pub(crate) async fn inspect_nodes(
        &self,
        mut metadata: ClusterMetadata,
    ) -> Result<(ClusterMetadata, NodeReports), ClusterError> {
        let mut reports = self.collect_reports(&metadata).await;
        if let Some(info) = find_newest_node(&reports).filter(|info| info.metadata_version > metadata.version) {
            metadata = self.fetch_metadata(std::slice::from_ref(&info.client_address)).await?;
            let mut new_nodes = metadata.nodes.clone();
            new_nodes.retain(|node| !reports.contains_key(&node.node_id));
            let cluster_id = metadata.cluster_id;
            reports.extend(
                self.collect_reports(&ClusterMetadata { cluster_id, nodes: new_nodes, ..Default::default() }).await,
            );
            reports.retain(|node_id, _| metadata.find_node(*node_id).is_some());
        }
        // Without any report, the cause is on this side, such as a certificate that lacks the permission.
        match (metadata.nodes.first(), reports.values().next()) {
            (Some(node), Some(Err(reason))) if reports.values().all(Result::is_err) => {
                Err(ClusterError::Node { address: node.client_address.clone(), reason: reason.clone() })
            }
            _ => Ok((metadata, reports)),
        }
    }

    /// Returns the cached metadata of one of `endpoints`.
    pub async fn fetch_metadata(&self, endpoints: &[String]) -> Result<ClusterMetadata, ClusterError> {
        match twinlog_client::download_metadata(&self.network, endpoints, METADATA_TIMEOUT).await {
            Ok((_, metadata)) => Ok(metadata),
            Err(mut failures) => {
                let reason = failures.pop().unwrap_or_else(|| "no endpoint was given".into());
                Err(ClusterError::NoEndpoint { endpoint_count: endpoints.len(), reason })
            }
        }
    }

    /// Asks every node of `metadata` for its status, in parallel.
    pub async fn collect_reports(&self, metadata: &ClusterMetadata) -> NodeReports {
        let nodes: Vec<_> = metadata.nodes.iter().collect();
        self.request_reports(metadata.cluster_id, &nodes, &GetNodeStatusRequest::default()).await
    }

    /// Asks `nodes` for their status without their replicas, which costs their shards little.
    pub(crate) async fn collect_health_reports(&self, cluster_id: u64, nodes: &[&NodeDescriptor]) -> NodeReports {
        self.request_reports(cluster_id, nodes, &GetNodeStatusRequest::new_without_replicas()).await
    }

    /// A node counts as unreachable only after a second call, which starts once the other nodes have answered. The load of
    /// their calls may have delayed or dropped the first.
    pub(crate) async fn request_reports(
        &self,
        cluster_id: u64,
        nodes: &[&NodeDescriptor],
        request: &GetNodeStatusRequest,
    ) -> NodeReports {
        let create_call = |index: usize| {
            let node = nodes[index];
            self.get_report(cluster_id, node, request.clone()).map(move |report| (node.node_id, report))
        };
        let (start_time, mut calls, mut reports) = (Instant::now(), PacedCalls::new([]), NodeReports::new());
        let mut missing_ids = BTreeSet::from_iter(nodes.iter().map(|node| node.node_id));
        for (silence_timeout, is_last_round) in [(REPORT_TIMEOUT / 3, false), (REPORT_TIMEOUT * 2 / 3, true)] {
            calls.add_calls(
                (0..nodes.len()).filter(|index| missing_ids.contains(&nodes[*index].node_id)).map(create_call),
            );
            while !missing_ids.is_empty() {
                // Silence of all nodes shows a busy machine rather than dead nodes.
                let min_timeout = match is_last_round && missing_ids.len() == nodes.len() {
                    true => (REPORT_TIMEOUT * MAX_REPORT_TIMEOUT_FACTOR).saturating_sub(start_time.elapsed()),
                    false => Duration::ZERO,
                };
                let result = calls.receive_result(Some(silence_timeout.max(min_timeout))).await;
                let Some((node_id, report)) = result else { break };
                if missing_ids.contains(&node_id) {
                    if report.is_ok() {
                        missing_ids.remove(&node_id);
                    }
                    reports.insert(node_id, report);
                }
            }
        }
        for node_id in missing_ids {
            reports.entry(node_id).or_insert_with(|| Err(format!("no answer within {REPORT_TIMEOUT:?}")));
        }
        reports
    }

    async fn get_report(
        &self,
        cluster_id: u64,
        node: &NodeDescriptor,
        request: GetNodeStatusRequest,
    ) -> Result<NodeStatus, String> {
        if let Some((_, read_status)) = self.local_node.as_ref().filter(|(node_id, _)| *node_id == node.node_id) {
            return read_status(request).await;
        }
        let call_timeout = REPORT_TIMEOUT * MAX_REPORT_TIMEOUT_FACTOR;
        let status =
            self.fetch_status(&node.client_address, request, call_timeout).await.map_err(|error| match error {
                ClusterError::Node { reason, .. } => reason,
                error => error.to_string(),
            })?;
        match &status.info {
            Some(info) if (info.cluster_id, info.node_id) != (cluster_id, node.node_id) => Err(format!(
                "{} answers as node {} of cluster {:016x}",
                node.client_address, info.node_id, info.cluster_id
            )),
            _ => Ok(status),
        }
    }

    /// Returns the cached metadata of the node at `address`, without its nodes and groups. Needs format version 5.
    pub(crate) async fn fetch_settings(&self, address: &str) -> Result<ClusterMetadata, ClusterError> {
        let request = GetMetadataDeltaRequest { base_version: u64::MAX };
        let call = |channel| async move { LogClient::new(channel).get_metadata_delta(request).await };
        Ok(self.call_node(address, REPORT_TIMEOUT, call).await?.changes.unwrap_or_default())
    }

    /// Returns the identity of the node at `address`, also before the cluster is initialized.
    pub async fn get_node_info(&self, address: &str) -> Result<NodeInfo, ClusterError> {
        let call = |channel| async move { create_stub(channel).get_node_info(GetNodeInfoRequest {}).await };
        self.call_node(address, REPORT_TIMEOUT, call).await
    }

    /// Returns the status of every replica of the node at `address`.
    pub async fn get_node_status(&self, address: &str) -> Result<NodeStatus, ClusterError> {
        self.fetch_status(address, GetNodeStatusRequest::default(), REPORT_TIMEOUT).await
    }

    async fn fetch_status(
        &self,
        address: &str,
        request: GetNodeStatusRequest,
        call_timeout: Duration,
    ) -> Result<NodeStatus, ClusterError> {
        // On a runtime with several threads, the replies of a large cluster are decoded in parallel.
        let call = |channel| {
            let (task, result) = async move { create_stub(channel).get_node_status(request).await }.remote_handle();
            tokio::spawn(task);
            result
        };
        self.call_node(address, call_timeout, call).await
    }

    /// Sends `metadata` to each of its nodes for which `is_selected` holds, and returns the failures.
    /// A node that misses it reads it from the store later.
    pub async fn distribute_metadata(
        &self,
        metadata: &ClusterMetadata,
        is_selected: impl Fn(u32) -> bool,
    ) -> Vec<ClusterError> {
        let last_edit = metadata.create_delta(metadata.version.saturating_sub(1), metadata.compute_checksum());
        let updates: Vec<_> = (metadata.nodes.iter().filter(|node| is_selected(node.node_id)))
            .map(|node| self.send_metadata(&node.client_address, metadata, &last_edit))
            .collect();
        let results: Vec<_> = futures::stream::iter(updates).buffer_unordered(MAX_CONCURRENT_UPDATES).collect().await;
        results.into_iter().filter_map(Result::err).collect()
    }

    /// Sends `last_edit`, or else the delta from the node's version, or else the whole `metadata`.
    async fn send_metadata(
        &self,
        address: &str,
        metadata: &ClusterMetadata,
        last_edit: &MetadataDelta,
    ) -> Result<(), ClusterError> {
        let send_delta = |delta: MetadataDelta| {
            self.change_node(address, |mut stub| async move { stub.apply_metadata_delta(delta).await })
        };
        let mut reply = send_delta(last_edit.clone()).await?;
        if !reply.applied && (1..last_edit.base_version).contains(&reply.metadata_version) {
            reply = send_delta(metadata.create_delta(reply.metadata_version, last_edit.checksum)).await?;
        }
        if reply.applied {
            return Ok(());
        }
        self.change_node(address, |mut stub| async move { stub.update_metadata(metadata.clone()).await })
            .await
            .map(drop)
    }

    /// Deletes the archived replicas of a group on the node at `address`.
    pub async fn delete_archives(&self, address: &str, request: DeleteArchivesRequest) -> Result<(), ClusterError> {
        self.change_node(address, async |mut stub| stub.delete_archives(request).await).await.map(drop)
    }

    /// Makes a call that changes the durable state of the node at `address`.
    pub(crate) async fn change_node<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        address: &str,
        call: impl FnOnce(AdminStub<Channel>) -> F,
    ) -> Result<T, ClusterError> {
        self.call_node(address, CHANGE_TIMEOUT, |channel| call(create_stub(channel))).await
    }

    async fn call_node<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        address: &str,
        call_timeout: Duration,
        call: impl FnOnce(Channel) -> F,
    ) -> Result<T, ClusterError> {
        let create_error = |reason| ClusterError::Node { address: address.to_owned(), reason };
        // The channel returns to the map only after a success, so a silent connection is replaced.
        let cached_channel = self.lock_channels().remove(address);
        if cached_channel.is_none() && twinlog_net::parse_address(address).is_ok() {
            self.network.resolve_address(address).await.map_err(|error| create_error(error.to_string()))?;
        }
        let channel = cached_channel
            .map_or_else(|| self.network.create_channel(address, ServerIdentity::Node), Ok)
            .map_err(|error| create_error(error.to_string()))?;
        let response = timeout(call_timeout, call(channel.clone()))
            .await
            .map_err(|_| create_error(format!("no answer within {call_timeout:?}")))?
            .map_err(|status| create_error(describe_status(&status)))?;
        self.lock_channels().insert(address.to_owned(), channel);
        Ok(response.into_inner())
    }

    /// Makes the next call to `address` use a new connection.
    pub(crate) fn close_connection(&self, address: &str) {
        self.lock_channels().remove(address);
    }

    fn lock_channels(&self) -> std::sync::MutexGuard<'_, HashMap<String, Channel>> {
        self.channels.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

fn create_stub(channel: Channel) -> AdminStub<Channel> {
    AdminStub::new(channel).max_decoding_message_size(MAX_REPLY_BYTES)
}

/// Returns the root cause of a transport error, or else the message of the node.
fn describe_status(status: &Status) -> String {
    std::iter::successors(status.source(), |&error| error.source())
        .last()
        .map_or_else(|| status.message().to_owned(), ToString::to_string)
}
