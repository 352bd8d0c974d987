//! A candidate's wait for the tail that the register names (T4).

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, Replica, ReplicaId};

use super::Group;
use crate::context::ShardContext;

/// A holder that is inactive, or that hears the leader, leaves a seal request unanswered.
const SEAL_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A holder that has not answered a seal request within this time has failed.
const SEAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The timers of an unanswered seal request.
pub(super) struct SealWait {
    holder: ReplicaId,
    deadline: MonotonicTime,
    retry_at: MonotonicTime,
}

impl Group {
    /// Connects to the holder that the replica awaits, if any, and repeats the request for a seal when that is due.
    pub(super) fn await_seal(&mut self, context: &mut ShardContext) {
        let wait = self.seal_wait.take();
        let Some(holder) = self.replica.get_awaited_holder() else { return };
        let now = context.now.monotonic;
        let mut wait = wait
            .filter(|wait| wait.holder == holder)
            .unwrap_or_else(|| Box::new(SealWait { holder, deadline: now + SEAL_TIMEOUT, retry_at: now }));
        let is_local = holder.node_id == context.get_node_id();
        if !is_local {
            context.peers.require_node(holder.node_id);
        }
        if now >= wait.retry_at && (is_local || context.peers.get_healthy_replica(holder.node_id).is_some()) {
            wait.retry_at = now + SEAL_RETRY_INTERVAL;
            self.step_replica(context, |replica, context| replica.resend_to_holder(context, holder.node_id));
        }
        if now >= wait.deadline || context.peers.is_suspected(holder) {
            self.step_replica(context, Replica::handle_holder_failure);
        }
        self.seal_wait = Some(wait);
        self.request_reconcile_at_tick(context);
    }
}
