//! The errors that several kinds of call share.

use twinlog_consensus::ReplicaId;
use twinlog_proto::v1::{self as api, ErrorCode};

use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Returns the error "node N `failed_action` group G" with the blocked reason and a hint to another node.
    pub fn create_leader_error(&self, context: &ShardContext, code: ErrorCode, failed_action: &str) -> api::Error {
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
        let leader_unreachable = other_replica.is_some_and(|other| context.peers.is_suspected(other));
        let error = api::Error { leader_unreachable, ..api::Error::not_applied(code, message) };
        error.with_header(self.create_header(context)).with_leader_hint(hint)
    }

    /// Returns an error unless the group is in `expected_generation`.
    pub fn check_generation(&self, context: &ShardContext, expected_generation: Option<u64>) -> Result<(), api::Error> {
        let generation = self.get_generation(context).0;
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
