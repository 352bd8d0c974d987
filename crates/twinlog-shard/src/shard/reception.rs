//! Holds the register calls of a node that may receive nothing.
//!
//! A fence needs no reply to land. If this node only sends, its fence would exclude the one replica that can serve. So
//! once the whole other rack is silent, the store must answer a later request first.

use twinlog_witness_scheduler::ProbeSequence;

use super::Shard;
use crate::peers::{Peer, ReceptionCheck};
use crate::witness::RegisterHold;

impl Shard {
    /// Starts a check if every connected peer with a second copy is late, and ends it at a frame from one.
    pub(super) fn update_reception_check(&mut self) {
        let context = &mut self.context;
        let (now, config) = (context.now.monotonic, &context.config);
        let list_remote_peers =
            || context.peers.nodes.values().filter(|peer| peer.link.is_some() && peer.may_hold_second_copy());
        // The last frames of the peers are up to a heartbeat apart, and the first fence does not wait for the latest.
        let has_failed_peer =
            list_remote_peers().any(|peer| peer.detector.get_unexpected_silence(now) >= config.fence_timeout);
        let min_silence = if has_failed_peer { config.fence_timeout / 2 } else { config.fence_timeout };
        let is_late = |peer: &Peer| {
            peer.detector.get_ping_timer().is_overdue(now, config)
                || peer.detector.get_unexpected_silence(now) >= min_silence
        };
        let current_check = context.peers.reception_check.filter(|check| {
            list_remote_peers().all(|peer| peer.detector.get_silence(now) >= now.duration_since(check.started_at))
        });
        // On a slow link every ping is overdue for a while. A probe from that time can be answered just before a fault.
        let has_missed_frame =
            has_failed_peer || list_remote_peers().any(|peer| peer.detector.is_answer_late(now, config));
        let is_silent = has_missed_frame && list_remote_peers().all(is_late);
        let new_check = ReceptionCheck { sequence: context.witness.get_probes().take_sequence(), started_at: now };
        context.peers.reception_check = current_check.or(is_silent.then_some(new_check));
    }

    /// Returns what the register calls wait for, if anything.
    pub(crate) fn get_register_hold(&self) -> Option<RegisterHold> {
        let awaits_claim = self.context.peers.are_register_calls_held();
        self.get_awaited_probe().map(RegisterHold::Probe).or(awaits_claim.then_some(RegisterHold::TakeoverClaim))
    }

    /// Returns the probe for which register calls wait. A later reading of the node's record replaces it.
    fn get_awaited_probe(&self) -> Option<ProbeSequence> {
        let check = self.context.peers.reception_check?;
        let is_answered = check.sequence <= self.context.witness.get_probes().get_proven_sequence()
            || self.get_rollback_guard().has_read_record_since(check.started_at);
        (!is_answered).then_some(check.sequence)
    }
}
