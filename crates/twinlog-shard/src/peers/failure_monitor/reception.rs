//! Holds the register calls of a node that may receive nothing.
//!
//! A fence needs no reply to land. If this node only sends, its fence would exclude the one replica that can serve. So
//! once the whole other rack is silent, the store must answer a later request first.

use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::ProbeSequence;

use super::{FailureMonitor, MonitorIo};
use crate::peers::{Peer, PeerTable};
use crate::witness::{RegisterPause, WitnessDriver};

/// The probe that follows the start of the other rack's silence.
#[derive(Clone, Copy)]
pub(super) struct ReceptionCheck {
    sequence: ProbeSequence,
    started_at: MonotonicTime,
}

impl FailureMonitor {
    /// Starts a check if every connected peer with a second copy is late, and ends it at a frame from one.
    pub(super) fn update_reception_check(&mut self, io: &MonitorIo) {
        let (now, config) = (io.now.monotonic, io.config);
        let list_remote_peers =
            || io.peers.nodes.values().filter(|peer| peer.link.is_some() && peer.may_hold_second_copy());
        // The last frames of the peers are up to a heartbeat apart, and the first fence does not wait for the latest.
        let has_failed_peer =
            list_remote_peers().any(|peer| peer.detector.get_unexpected_silence(now) >= config.fence_timeout);
        let min_silence = if has_failed_peer { config.fence_timeout / 2 } else { config.fence_timeout };
        let is_late = |peer: &Peer| {
            peer.detector.get_ping_timer().is_overdue(now, config)
                || peer.detector.get_unexpected_silence(now) >= min_silence
        };
        let current_check = self.reception_check.filter(|check| {
            list_remote_peers().all(|peer| peer.detector.get_silence(now) >= now.duration_since(check.started_at))
        });
        // On a slow link every ping is overdue for a while. A probe from that time can be answered just before a fault.
        let has_missed_frame =
            has_failed_peer || list_remote_peers().any(|peer| peer.detector.is_answer_late(now, config));
        let is_silent = has_missed_frame && list_remote_peers().all(is_late);
        let new_check = ReceptionCheck { sequence: io.witness.get_probes().take_sequence(), started_at: now };
        self.reception_check = current_check.or(is_silent.then_some(new_check));
    }

    /// Returns what the register calls wait for, if anything.
    pub fn get_register_pause(&self, peers: &PeerTable, witness: &WitnessDriver) -> Option<RegisterPause> {
        let awaits_claim = self.are_register_calls_held(peers);
        self.get_awaited_probe(witness)
            .map(RegisterPause::Probe)
            .or(awaits_claim.then_some(RegisterPause::TakeoverClaim))
    }

    /// Returns the probe for which register calls wait. A later reading of the node's record replaces it.
    pub(super) fn get_awaited_probe(&self, witness: &WitnessDriver) -> Option<ProbeSequence> {
        let check = self.reception_check?;
        let is_answered = check.sequence <= witness.get_probes().get_proven_sequence()
            || witness.get_rollback_guard().has_read_record_since(check.started_at);
        (!is_answered).then_some(check.sequence)
    }
}
