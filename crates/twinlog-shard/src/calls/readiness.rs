//! Recognizes a replica or a node that cannot serve a call until its network returns.

use twinlog_consensus::InactiveReason;

use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;
use crate::peers::Suspicion;

/// Why no replica of a node can serve a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnreadyReason {
    #[error("{0}")]
    Inactive(InactiveReason),
    #[error("the node reaches neither a peer nor the witness store")]
    CutOff,
}

impl Shard {
    /// Returns why the node served no call at the last tick.
    pub fn get_unready_reason(&self) -> Option<UnreadyReason> {
        self.context.calls.unready_reason
    }

    pub(super) fn update_unready_reason(&mut self) {
        let context = &self.context;
        let is_cut_off =
            context.is_store_silent() && context.peers.nodes.values().all(|peer| peer.get_healthy_link().is_none());
        let inactive_reason = self.get_counter_writer().get_inactive_reason().map(UnreadyReason::Inactive);
        self.context.calls.unready_reason = inactive_reason.or(is_cut_off.then_some(UnreadyReason::CutOff));
    }
}

impl ShardContext {
    fn is_store_silent(&self) -> bool {
        let timeout = self.config.fence_timeout.max(self.registers.get_round_trip() * 2);
        !self.registers.is_store_answering(self.now.monotonic, timeout)
    }
}

impl Group {
    /// Returns whether the replica cannot serve, and hears neither from its peer nor from the witness store.
    pub(super) fn is_cut_off(&self, context: &ShardContext) -> bool {
        let is_inactive = matches!(context.calls.unready_reason, Some(UnreadyReason::Inactive(_)));
        let has_lost_peer =
            || self.replica.get_peer().is_none_or(|peer| context.peers.get_suspicion(peer) != Suspicion::None);
        !self.can_serve_calls(context) && (is_inactive || (context.is_store_silent() && has_lost_peer()))
    }
}
