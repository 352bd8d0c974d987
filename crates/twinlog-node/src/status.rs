//! What the node reports about itself, to the `Admin` service and to monitoring.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use twinlog_core::ClusterVersion;
use twinlog_proto::v1::{Error, ErrorCode, GetNodeStatusRequest, GroupState, NodeInfo, NodeStatus, ReplicaRole};
use twinlog_shard::{AdminReply, AdminRequest};
use twinlog_witness::Witness;

use crate::{
    budget::ClientBudgets,
    metadata::MetadataSync,
    metrics::add_process_metrics,
    shard_handle::{ShardHandle, create_reply_type_error, create_stopping_error},
    startup::STORE_WAIT_REASON,
};

pub(crate) struct StatusReporter {
    /// Without the fields that depend on the metadata.
    info: NodeInfo,
    metadata: Arc<MetadataSync>,
    shard: Arc<ShardHandle>,
    budgets: Arc<ClientBudgets>,
    witness: Witness,
    file_system_id: u64,
    /// Set while the node waits until another has attested the store.
    pub awaits_attestation: Arc<AtomicBool>,
}

impl StatusReporter {
    pub fn new(
        info: NodeInfo,
        metadata: Arc<MetadataSync>,
        shard: Arc<ShardHandle>,
        budgets: Arc<ClientBudgets>,
        witness: Witness,
        file_system_id: u64,
    ) -> Self {
        Self { info, metadata, shard, budgets, witness, file_system_id, awaits_attestation: Arc::default() }
    }

    /// Returns the node's identity, and the versions of its program, formats and metadata.
    pub fn get_node_info(&self) -> NodeInfo {
        let cache = self.metadata.get_cache();
        let metadata = cache.get_current().unwrap_or_default();
        NodeInfo {
            cluster_id: metadata.cluster_id,
            metadata_version: metadata.version,
            release: env!("CARGO_PKG_VERSION").into(),
            format_version: cache.get_format_version().get_number(),
            newest_format_version: ClusterVersion::NEWEST.get_number(),
            ..self.info.clone()
        }
    }

    /// Succeeds if the node is a member of a cluster, can serve calls and is not stopping.
    pub fn check_readiness(&self) -> Result<(), Error> {
        if self.shard.get_stopping_token().is_cancelled() {
            return Err(create_stopping_error());
        }
        let (metadata, unready_reason) =
            (self.metadata.get_cache().get_usable()?, *self.shard.subscribe_to_unready_reason().borrow());
        let cause = match (metadata.find_node(self.info.node_id), unready_reason) {
            (None, _) => format!("node {} has been removed from the cluster", self.info.node_id),
            (_, Some(reason)) => reason.to_string(),
            (_, None) => return Ok(()),
        };
        Err(Error::not_applied(ErrorCode::Unavailable, cause))
    }

    /// Returns the status of the process and, once the cluster is initialized, of the shard.
    pub async fn get_node_status(&self, request: GetNodeStatusRequest) -> Result<NodeStatus, Error> {
        let (cache, mut status) = (self.metadata.get_cache(), NodeStatus::default());
        if let Some(Err(cause)) = cache.get_current().map(|metadata| cache.check_address(&metadata)) {
            status.inactive_reason = cause;
            status.gauges.insert("inactive".into(), 1);
        } else if cache.get_current().is_some() {
            match self.shard.execute_admin_request(AdminRequest::GetNodeStatus(request)).await? {
                AdminReply::NodeStatus(reply) => status = *reply,
                _ => return Err(create_reply_type_error()),
            }
        }
        add_process_metrics(&mut status);
        if let Some(space) = &mut status.disk_space {
            space.file_system_id = self.file_system_id;
        }
        status.gauges.insert("client_buffer_bytes".into(), self.budgets.get_used_bytes() as u64);
        let metadata = cache.get_current().unwrap_or_default();
        status.gauges.insert("cluster_groups".into(), metadata.get_group_count() as u64);
        let single_rack_groups = status.replicas.iter().filter(|replica| {
            replica.role() == ReplicaRole::Leader
                && (replica.state() != GroupState::Paired || !metadata.spans_racks(&replica.pair_node_ids))
        });
        status.gauges.insert("groups_without_rack_redundancy".into(), single_rack_groups.count() as u64);
        let store_error = self.metadata.get_store_error();
        let (store_unreachable, store_error) = (store_error.is_some(), store_error.unwrap_or_default());
        let store_capacity_problem = self.witness.find_capacity_problem().unwrap_or_default();
        if self.awaits_attestation.load(Ordering::Relaxed) {
            status.store_wait_reason = STORE_WAIT_REASON.into();
        }
        Ok(NodeStatus {
            info: Some(self.get_node_info()),
            store_unreachable,
            store_error,
            store_capacity_problem,
            ..status
        })
    }
}
