//! Recognizes a replica or a node that cannot serve a call until its network returns.

use std::time::Duration;

use twinlog_consensus::{InactiveReason, MonotonicTime, NodeId};
use twinlog_witness_scheduler::ProbeSequence;

use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;
use crate::peers::Suspicion;

/// Calls on the record that fail for this long make a node without peers unready, even if a relay answers its probes.
const RECORD_FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

/// Why no replica of a node can serve a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnreadyReason {
    #[error("{0}")]
    Inactive(InactiveReason),
    #[error("the node reaches neither a peer nor the witness store")]
    CutOff,
    #[error("the node reaches no peer, and the witness store is lost")]
    StoreLost,
}

/// A probe that tells an unreachable store from one whose register calls are slow or fail, as in a large failover.
#[derive(Clone, Copy)]
pub(super) struct ContactCheck {
    sequence: ProbeSequence,
    started_at: MonotonicTime,
    /// As of the last tick.
    is_overdue: bool,
    /// Set while several calls on the node's record have failed, as of the last tick.
    record_unanswered_since: Option<MonotonicTime>,
}

impl Shard {
    /// Returns why the node served no call at the last tick.
    pub fn get_unready_reason(&self) -> Option<UnreadyReason> {
        self.context.calls.unready_reason
    }

    pub(super) fn update_unready_reason(&mut self) {
        let unanswered_call_count = self.node_record.count_unanswered_calls();
        self.context.update_contact_check(unanswered_call_count);
        let context = &self.context;
        // A move leaves a link within the rack, which survives a cut and lets no group commit.
        let get_rack = |node_id: NodeId| context.metadata.find_node(node_id.0).map(|node| &node.rack);
        let mut healthy_peers = context.peers.nodes.iter().filter(|(_, peer)| peer.get_healthy_link().is_some());
        let unanswered_since = context.calls.contact_check.and_then(|check| check.record_unanswered_since);
        let is_record_failing =
            unanswered_since.is_some_and(|time| context.now.monotonic >= time + RECORD_FAILURE_TIMEOUT);
        let is_store_lost = self.get_counter_writer().get_store_loss().is_some() && context.has_suspected_peer();
        let store_reason = (context.is_store_silent() || is_record_failing)
            .then_some(UnreadyReason::CutOff)
            .or(is_store_lost.then_some(UnreadyReason::StoreLost))
            .filter(|_| healthy_peers.all(|(node_id, _)| get_rack(*node_id) == get_rack(context.get_node_id())));
        let inactive_reason = self.get_counter_writer().get_inactive_reason().map(UnreadyReason::Inactive);
        self.context.calls.unready_reason = inactive_reason.or(store_reason);
    }
}

impl ShardContext {
    fn has_suspected_peer(&self) -> bool {
        self.peers.nodes.values().any(|peer| peer.detector.get_suspicion() != Suspicion::None)
    }

    /// Keeps one check in progress while a peer is suspected and calls on registers or on the record are unanswered.
    fn update_contact_check(&mut self, unanswered_record_call_count: u8) {
        let (now, delay) = (self.now.monotonic, self.config.fence_timeout / 4);
        let previous_check = self.calls.contact_check.take();
        if (self.registers.is_store_answering(now, delay) && unanswered_record_call_count == 0)
            || !self.has_suspected_peer()
        {
            return;
        }
        let new_check = ContactCheck {
            sequence: self.probes.take_sequence(),
            started_at: now,
            is_overdue: false,
            record_unanswered_since: None,
        };
        let proven_sequence = self.probes.get_proven_sequence();
        let mut check = previous_check.filter(|check| check.sequence > proven_sequence).unwrap_or(new_check);
        check.is_overdue = now.duration_since(check.started_at) >= delay + self.probes.get_round_trip() * 2;
        let unanswered_since = previous_check.and_then(|check| check.record_unanswered_since).unwrap_or(now);
        check.record_unanswered_since = (unanswered_record_call_count > 1).then_some(unanswered_since);
        self.calls.contact_check = Some(check);
    }

    /// Replaces the requests for probes. The detector of rack cuts repeats its own while it needs one.
    pub(super) fn request_contact_check_probe(&mut self) {
        self.probes.cancel_requests();
        if let Some(check) = self.calls.contact_check {
            self.probes.request_contact(check.sequence);
        }
    }

    fn is_store_silent(&self) -> bool {
        let timeout = self.config.fence_timeout.max(self.registers.get_round_trip() * 2);
        self.calls.contact_check.is_some_and(|check| {
            check.is_overdue
                && (check.record_unanswered_since.is_some()
                    || !self.registers.is_store_answering(self.now.monotonic, timeout))
        })
    }
}

impl Group {
    /// Returns whether the replica cannot serve, and hears neither from its peer nor from the witness store.
    pub(super) fn is_cut_off(&self, context: &ShardContext) -> bool {
        let is_inactive = matches!(context.calls.unready_reason, Some(UnreadyReason::Inactive(_)));
        let has_lost_peer =
            || self.replica.get_peer().is_none_or(|peer| context.peers.get_suspicion(peer) != Suspicion::None);
        (!self.can_serve_calls(context) || self.is_solo())
            && (is_inactive || (context.is_store_silent() && has_lost_peer()))
    }
}
