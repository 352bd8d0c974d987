//! The `Admin` service. Every call has passed the check for [`Permission::Read`].

use std::sync::Arc;

use tonic::{Request, Response, Status};
use twinlog_net::{Network, Permission, get_connection_info, require_permission};
use twinlog_proto::v1::{self as api, admin_server::Admin};
use twinlog_shard::{AdminReply, AdminRequest};

use super::audit_log::{describe_metadata_update, log_action};
use crate::context::NodeContext;
use crate::error::create_reply_type_error;

type Reply<T> = Result<Response<T>, Status>;

pub(super) struct AdminService {
    pub context: Arc<NodeContext>,
    pub network: Network,
}

#[tonic::async_trait]
impl Admin for AdminService {
    async fn get_node_info(&self, _request: Request<api::GetNodeInfoRequest>) -> Reply<api::NodeInfo> {
        Ok(self.context.get_node_info().into())
    }

    async fn update_metadata(&self, request: Request<api::ClusterMetadata>) -> Reply<api::NodeInfo> {
        require_permission(&request, Permission::UpdateMetadata)?;
        let previous = self.context.metadata.get_predecessor(request.get_ref().version);
        log_action(get_connection_info(&request)?, describe_metadata_update(&previous, request.get_ref()));
        self.context.metadata.adopt_pushed_metadata(&self.context.witness, request.into_inner()).await?;
        Ok(self.context.get_node_info().into())
    }

    async fn get_node_status(&self, request: Request<api::GetNodeStatusRequest>) -> Reply<api::NodeStatus> {
        Ok(self.context.get_node_status(request.into_inner()).await?.into())
    }

    async fn check_store(&self, request: Request<api::CheckStoreRequest>) -> Reply<api::CheckStoreReply> {
        require_permission(&request, Permission::Inspect)?;
        let result = self.context.metadata.check_store(&self.context.witness).await;
        Ok(api::CheckStoreReply { error: result.err().unwrap_or_default() }.into())
    }

    async fn get_witness_report(&self, _request: Request<api::GetWitnessReportRequest>) -> Reply<api::WitnessReport> {
        Ok(twinlog_witness::check_endpoints(&self.context.witness_config, &self.network).await.into())
    }

    async fn read_replica(&self, request: Request<api::ReadRequest>) -> Reply<api::ReadReply> {
        require_permission(&request, Permission::Inspect)?;
        match self.context.execute_admin_request(AdminRequest::ReadReplica(request.into_inner())).await? {
            AdminReply::Read(reply) => Ok(reply.into()),
            _ => Err(create_reply_type_error().into()),
        }
    }

    async fn erase_trimmed(&self, request: Request<api::EraseTrimmedRequest>) -> Reply<api::EraseTrimmedReply> {
        require_permission(&request, Permission::Administer)?;
        let api::EraseTrimmedRequest { group, delete_quarantined, .. } = *request.get_ref();
        if delete_quarantined {
            let action = format!("deletion of the quarantined replicas of group {group}");
            log_action(get_connection_info(&request)?, action);
        }
        match self.context.execute_admin_request(AdminRequest::EraseTrimmed(request.into_inner())).await? {
            AdminReply::Erasure(reply) => Ok(reply.into()),
            _ => Err(create_reply_type_error().into()),
        }
    }

    async fn retire_replica(&self, request: Request<api::RetireReplicaRequest>) -> Reply<api::ReplicaStatus> {
        let action = format!("retirement of the replica of group {}", request.get_ref().group);
        self.change_replica(request.map(AdminRequest::RetireReplica), &action).await
    }

    async fn recover_replica(&self, request: Request<api::RecoverReplicaRequest>) -> Reply<api::ReplicaStatus> {
        let action = format!("forced recovery of group {}", request.get_ref().group);
        self.change_replica(request.map(AdminRequest::RecoverReplica), &action).await
    }
}

impl AdminService {
    async fn change_replica(&self, request: Request<AdminRequest>, action: &str) -> Reply<api::ReplicaStatus> {
        require_permission(&request, Permission::Administer)?;
        log_action(get_connection_info(&request)?, action);
        match self.context.execute_admin_request(request.into_inner()).await? {
            AdminReply::ReplicaStatus(status) => Ok(Response::new(*status)),
            _ => Err(create_reply_type_error().into()),
        }
    }
}
