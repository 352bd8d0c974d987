//! The errors that several kinds of call share.

use twinlog_consensus::{GroupId, ReplicaId};
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_storage::StorageError;

use crate::context::ShardContext;
use crate::group::Group;
use crate::peers::Suspicion;

impl ShardContext {
    /// Returns the refusal of a call for a group of which this node has no replica.
    pub(crate) fn create_no_replica_error(&self, group_id: GroupId) -> api::Error {
        let node_id = self.get_node_id().0;
        let hint =
            self.get_placement(group_id).and_then(|placement| placement.list_node_ids().find(|id| *id != node_id));
        api::Error::not_applied(ErrorCode::NotLeader, format!("node {node_id} has no replica of group {group_id}"))
            .with_leader_hint(hint)
    }
}

impl Group {
    /// Returns the error "node N `failed_action` group G" with the blocked reason and a hint to another node.
    pub(super) fn create_leader_error(
        &self,
        context: &ShardContext,
        code: ErrorCode,
        failed_action: &str,
    ) -> api::Error {
        let status = self.replica.get_status();
        let mut message = format!("node {} {failed_action} group {}", context.get_node_id(), self.id);
        if let Some(reason) = status.blocked_reason {
            message = format!("{message}: {reason}");
        }
        let other_replica = status.leader.filter(|_| !self.replica.is_leader()).or(self.replica.get_peer());
        // If the leader fails during a move, its successor is neither the peer nor the leader that this replica knows.
        let is_healthy = |other: &ReplicaId| context.peers.get_healthy_replica(other.node_id) == Some(*other);
        let successor = self.replica.list_registered_replicas().find(is_healthy).filter(|_| !self.replica.is_leader());
        let other_replica = other_replica.filter(is_healthy).or(successor).or(other_replica);
        let hint =
            other_replica.map(|replica| replica.node_id.0).or(context.create_no_replica_error(self.id).leader_node_id);
        let leader_unreachable =
            other_replica.is_some_and(|other| context.peers.get_suspicion(other) != Suspicion::None);
        let error = api::Error { leader_unreachable, ..api::Error::not_applied(code, message) };
        error.with_header(self.create_header(context)).with_leader_hint(hint)
    }

    /// Returns an error unless the group is in `expected_generation`.
    pub fn check_generation(&self, context: &ShardContext, expected_generation: Option<u64>) -> Result<(), api::Error> {
        let generation = self.replica.get_generation().0;
        match expected_generation {
            Some(expected) if expected != generation => {
                let message = format!("group {} is in generation {generation}, expected {expected}", self.id);
                Err(api::Error::not_applied(ErrorCode::GenerationMismatch, message)
                    .with_header(self.create_header(context)))
            }
            _ => Ok(()),
        }
    }
}

/// Converts the failure of a read from storage. The call that needed it has changed nothing.
pub(super) fn convert_storage_error(error: StorageError) -> api::Error {
    let code = match error {
        StorageError::OffsetOutOfRange { .. } | StorageError::ScanTrimmed { .. } => ErrorCode::OffsetOutOfRange,
        StorageError::ValuesTooLarge { .. } => ErrorCode::InvalidArgument,
        StorageError::TooManyReads(_) | StorageError::SlowLookups(_) | StorageError::TooManyScans(_) => {
            ErrorCode::Overloaded
        }
        StorageError::Damaged { .. } | StorageError::Lost { .. } => ErrorCode::DataDamaged,
        _ => ErrorCode::Unavailable,
    };
    let repair_pending = matches!(error, StorageError::Damaged { .. });
    api::Error { repair_pending, ..api::Error::not_applied(code, error.to_string()) }
}
