//! The `Admin` service. Every call has passed the check of [`crate::access::get_admin_permission`].

use std::{sync::Arc, time::Duration};

use tonic::{Request, Response, Status};
use twinlog_net::get_connection_info;
use twinlog_proto::v1::{self as api, admin_server::Admin};
use twinlog_shard::{AdminReply, AdminRequest};
use twinlog_witness::Witness;

use crate::{
    access::{authorize_admin_request, describe_admin_request, filter_status, log_metadata_edit},
    metadata::{MetadataSync, read_record_counters},
    metrics::NodeMetrics,
    shard_handle::{ShardHandle, create_reply_type_error},
    status::StatusReporter,
    wal_positions::WalPositionKeeper,
};

type Reply<T> = Result<Response<T>, Status>;

pub(crate) struct AdminService {
    pub status: Arc<StatusReporter>,
    pub metadata: Arc<MetadataSync>,
    pub shard: Arc<ShardHandle>,
    pub metrics: Arc<NodeMetrics>,
    pub witness: Witness,
    pub wal_positions: WalPositionKeeper,
    /// Serializes the status requests of clients, which take time from the shard.
    pub client_status_lock: tokio::sync::Mutex<()>,
}

#[tonic::async_trait]
impl Admin for AdminService {
    async fn get_node_info(&self, _request: Request<api::GetNodeInfoRequest>) -> Reply<api::NodeInfo> {
        Ok(self.status.get_node_info().into())
    }

    async fn update_metadata(&self, request: Request<api::ClusterMetadata>) -> Reply<api::NodeInfo> {
        log_metadata_edit(get_connection_info(&request)?, request.get_ref());
        self.metadata.adopt_pushed_metadata(request.get_ref().compute_checksum(), request.into_inner()).await?;
        Ok(self.status.get_node_info().into())
    }

    async fn apply_metadata_delta(&self, request: Request<api::MetadataDelta>) -> Reply<api::ApplyMetadataDeltaReply> {
        if let Some(changes) = &request.get_ref().changes {
            log_metadata_edit(get_connection_info(&request)?, changes);
        }
        let applied = self.metadata.adopt_pushed_delta(request.get_ref()).await?;
        let metadata_version = self.status.get_node_info().metadata_version;
        Ok(api::ApplyMetadataDeltaReply { applied, metadata_version }.into())
    }

    async fn get_cached_metadata(&self, _request: Request<api::GetMetadataRequest>) -> Reply<api::ClusterMetadata> {
        let cache = self.metadata.get_cache();
        let metadata = cache.get_current().map_or_else(|| cache.get_usable(), Ok)?;
        Ok(Arc::unwrap_or_clone(metadata).into())
    }

    async fn get_node_status(&self, request: Request<api::GetNodeStatusRequest>) -> Reply<api::NodeStatus> {
        let connection = get_connection_info(&request)?.clone();
        let is_client = connection.check_permission(twinlog_net::Permission::Inspect).is_err();
        let _lock = if is_client { Some(self.client_status_lock.lock().await) } else { None };
        if !is_client
            && request
                .get_ref()
                .controller_node_id
                .is_some_and(|node_id| node_id != self.metadata.get_cache().get_node_id())
        {
            self.metrics.record_remote_poll();
        }
        let mut status = self.status.get_node_status(request.into_inner()).await?;
        filter_status(&connection, &self.metadata.get_cache().get_access_metadata(), &mut status);
        Ok(status.into())
    }

    async fn check_store(&self, request: Request<api::CheckStoreRequest>) -> Reply<api::CheckStoreReply> {
        let Self { metadata, witness, .. } = self;
        if request.get_ref().reads_command_write {
            let version = twinlog_cluster::read_command_write(witness).await;
            let command_write_version = Some(version.map_err(|error| Status::unavailable(error.to_string()))?.into());
            return Ok(api::CheckStoreReply { command_write_version, ..Default::default() }.into());
        }
        let check = async {
            metadata.check_store(Duration::from_millis(request.get_ref().timeout_ms)).await?;
            read_record_counters(
                witness,
                &metadata.get_cache().get_current().unwrap_or_default(),
                &request.get_ref().observed_node_ids,
            )
            .await
        };
        let reply = match check.await {
            Ok(record_counters) => api::CheckStoreReply { record_counters, ..Default::default() },
            Err(error) => api::CheckStoreReply { error, ..Default::default() },
        };
        Ok(reply.into())
    }

    async fn save_wal_position(
        &self,
        request: Request<api::SaveWalPositionRequest>,
    ) -> Reply<api::SaveWalPositionReply> {
        let metadata = self.metadata.get_cache().get_usable()?;
        self.wal_positions.save_position(&metadata, request.into_inner()).await?;
        Ok(api::SaveWalPositionReply {}.into())
    }

    async fn get_wal_position(&self, request: Request<api::GetWalPositionRequest>) -> Reply<api::WalPosition> {
        Ok(self.wal_positions.get_position(request.get_ref().node_id).into())
    }

    async fn read_replica(&self, request: Request<api::ReadRequest>) -> Reply<api::ReadReply> {
        match self.execute_admin_request(request.map(AdminRequest::ReadReplica)).await? {
            AdminReply::Read(reply) => Ok(reply.into()),
            _ => Err(create_reply_type_error().into()),
        }
    }

    async fn verify_replica(&self, request: Request<api::VerifyReplicaRequest>) -> Reply<api::ReplicaStatus> {
        self.change_replica(request.map(AdminRequest::VerifyReplica)).await
    }

    async fn delete_archives(&self, request: Request<api::DeleteArchivesRequest>) -> Reply<api::DeleteArchivesReply> {
        self.execute_admin_request(request.map(AdminRequest::DeleteArchives)).await?;
        Ok(api::DeleteArchivesReply {}.into())
    }

    async fn retire_replica(&self, request: Request<api::RetireReplicaRequest>) -> Reply<api::ReplicaStatus> {
        self.change_replica(request.map(AdminRequest::RetireReplica)).await
    }

    async fn take_over_from_tail(&self, request: Request<api::TakeOverFromTailRequest>) -> Reply<api::ReplicaStatus> {
        self.change_replica(request.map(AdminRequest::TakeOverFromTail)).await
    }

    async fn recover_replica(&self, request: Request<api::RecoverReplicaRequest>) -> Reply<api::ReplicaStatus> {
        self.change_replica(request.map(AdminRequest::RecoverReplica)).await
    }
}

impl AdminService {
    async fn execute_admin_request(&self, request: Request<AdminRequest>) -> Result<AdminReply, Status> {
        let connection = get_connection_info(&request)?;
        self.metadata.get_cache().get_usable()?;
        authorize_admin_request(connection, &self.metadata.get_cache().get_access_metadata(), request.get_ref())?;
        describe_admin_request(request.get_ref()).inspect(|action| connection.log_admin_action(action));
        Ok(self.shard.execute_admin_request(request.into_inner()).await?)
    }

    async fn change_replica(&self, request: Request<AdminRequest>) -> Reply<api::ReplicaStatus> {
        match self.execute_admin_request(request).await? {
            AdminReply::ReplicaStatus(status) => Ok((*status).into()),
            _ => Err(create_reply_type_error().into()),
        }
    }
}
