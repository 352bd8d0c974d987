//! Makes the calls that decide which rack takes over in a cut, and tells each group what follows for it.

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, ReplicaId};
use twinlog_core::ClusterVersion;
use twinlog_witness_scheduler::{TakeoverClaim, TakeoverReading};

use super::rack_claim::{ClaimState, Claimant};
use super::{FailureMonitor, MonitorIo};
use crate::config::ShardConfig;
use crate::interface::Output;
use crate::peers::{Peer, PeerTable};
use crate::policy::rack::{ClientContact, TakeoverStage};

impl FailureMonitor {
    /// Returns the stage that applies to a group with the peer `replica_id`. No cut separates a pair within one rack.
    pub fn get_takeover_stage(&self, peers: &PeerTable, replica_id: Option<ReplicaId>) -> TakeoverStage {
        let is_cut_off = |id: ReplicaId| peers.nodes.get(&id.node_id).is_some_and(Peer::is_cut_off);
        let stage = self.rack_cut.get_stage();
        match replica_id {
            _ if stage == TakeoverStage::PerGroup => stage,
            // A winner with a full disk leaves its groups to the losers.
            Some(id) if stage == TakeoverStage::Yielding && peers.is_disk_full(id) => TakeoverStage::PerGroup,
            Some(id) if is_cut_off(id) => stage,
            _ => TakeoverStage::PerGroup,
        }
    }

    /// Returns whether this node's rack has won the claim of the current cut, and no link has returned since.
    #[allow(dead_code, reason = "the replies to clients do not name the winner yet")]
    pub fn has_won_cut(&self) -> bool {
        self.rack_cut
            .cut
            .as_ref()
            .is_some_and(|cut| cut.healed_at.is_none() && cut.claim.get_state() == ClaimState::Won)
    }

    /// Returns whether the node must send no register call, because the other rack may take over all its groups.
    pub fn are_register_calls_held(&self, peers: &PeerTable) -> bool {
        let has_full_peer =
            || peers.disks.full_node_ids.iter().any(|id| peers.nodes.get(id).is_some_and(Peer::is_cut_off));
        self.rack_cut.cut.as_ref().filter(|cut| cut.healed_at.is_none()).is_some_and(|cut| {
            match cut.claim.get_state() {
                ClaimState::Undecided => true,
                // The winners cannot take a solo group, and leave those of a full disk to this node.
                ClaimState::Lost => !cut.properties.has_solo_leader && !has_full_peer(),
                ClaimState::Won | ClaimState::Expired | ClaimState::Unused => false,
            }
        })
    }

    /// Returns whether the link to `replica_id` flaps, and the other rack has won one of its latest cuts.
    pub fn has_lost_flapping_cut(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        peers: &PeerTable,
        replica_id: ReplicaId,
    ) -> bool {
        self.rack_cut.lost_at.is_some_and(|time| now < time + config.max_rejoin_delay)
            && peers.nodes.get(&replica_id.node_id).is_some_and(|peer| peer.is_in_other_rack)
            && peers.is_flapping(now, config, replica_id)
    }

    pub fn record_client_contact(&mut self, now: MonotonicTime, contact: ClientContact) {
        self.rack_cut.record_client_contact(now, contact);
    }

    /// Records a register reply after which its replica leads, or can still be elected.
    pub fn record_useful_reply(&mut self, now: MonotonicTime) {
        if let Some(cut) = &mut self.rack_cut.cut {
            cut.claim.record_useful_reply(now);
        }
    }

    /// Enters the stage of the takeover that is due, and returns whether it is another. `is_store_late` says that the witness has
    /// not answered a probe in time.
    pub fn advance_takeover(&mut self, io: &mut MonitorIo, is_store_late: bool) -> bool {
        self.check_answers(io.peers);
        self.advance_claim(io);
        if let Some(notice) = self.rack_cut.take_unsent_notice()
            && io.format_version >= ClusterVersion::V5
        {
            io.peers.send_to_own_rack(notice);
        }
        self.rack_cut.update_stage(io.now.monotonic, io.config, is_store_late)
    }

    /// `reading` is `None` if the call has failed.
    pub fn handle_takeover_reply(
        &mut self,
        io: &mut MonitorIo,
        sent_at: MonotonicTime,
        reading: Option<TakeoverReading>,
    ) {
        let now = io.now.monotonic;
        let claimant = self.identify_claimant(io, reading.as_ref().and_then(|reading| reading.claim.as_ref()));
        // The reply of a slow store can follow the end of a short cut.
        if claimant == (Claimant::OtherRack { is_recent: true }) {
            self.rack_cut.lost_at = Some(now);
        }
        let Some(claim) = self.rack_cut.cut.as_mut().map(|cut| &mut cut.claim) else { return };
        let Some(reading) = reading else {
            claim.handle_failure(now, |time| io.witness.get_rollback_guard().has_read_record_since(time));
            io.witness.request_record_read();
            return;
        };
        let had_won = claim.get_state() == ClaimState::Won;
        claim.handle_reading(now, io.config, sent_at, reading, claimant);
        if !had_won && claim.get_state() == ClaimState::Won {
            self.notify_own_rack(io, true);
        }
    }

    /// A claim is recent if it follows the last frame from the other rack. The racks' clocks may differ, so any clock counts
    /// that a peer there has reported, and the writer's may differ from all of them by a margin.
    fn identify_claimant(&self, io: &MonitorIo, claim: Option<&TakeoverClaim>) -> Claimant {
        let Some(claim) = claim else { return Claimant::None };
        if claim.rack == io.get_rack(io.node_id) {
            return Claimant::OwnRack;
        }
        // In a one-way cut, the writer's frames still arrive after its claim.
        let writer_report = io.peers.nodes.get(&claim.writer).map(|peer| peer.detector.get_report());
        let last_exchange_ms = writer_report
            .map_or(0, |report| report.extension.unix_ms.saturating_sub(report.silence.as_millis() as u64));
        if last_exchange_ms > claim.unix_ms && self.rack_cut.is_cut() {
            return Claimant::OtherRack { is_recent: false };
        }
        let now = io.now.monotonic;
        let margin_ms = io.config.max_clock_offset.as_millis() as u64 * 2;
        let max_age_ms = io.peers.get_rack_silence(now).as_millis() as u64 + margin_ms;
        let remote_clocks_ms = io.peers.list_remote_peers().map(|peer| {
            let silence_ms = peer.detector.get_silence(now).as_millis() as u64;
            peer.detector.get_report().extension.unix_ms.saturating_add(silence_ms)
        });
        let is_recent = remote_clocks_ms.chain([io.now.unix_ms]).any(|clock_ms| {
            (clock_ms.saturating_sub(max_age_ms)..=clock_ms.saturating_add(margin_ms)).contains(&claim.unix_ms)
        });
        Claimant::OtherRack { is_recent }
    }

    /// Applies a notice of the own rack's takeover, or makes the call that is due.
    fn advance_claim(&mut self, io: &mut MonitorIo) {
        let (now, monitor) = (io.now.monotonic, &self.rack_cut);
        let Some(cut) = &monitor.cut else { return };
        let has_notice = monitor.has_takeover_notice(cut.detected_at, io.config);
        let is_call_due = monitor.get_call_time(io.config).is_some_and(|time| time <= now);
        let guard = io.witness.get_rollback_guard();
        // The replicas must learn from their own calls why they cannot lead.
        let is_blocked = guard.get_store_loss().is_some() || guard.get_inactive_reason().is_some();
        let state = match cut.claim.get_state() {
            ClaimState::Undecided if is_blocked || (is_call_due && !io.config.fail_over_to_one_rack) => {
                ClaimState::Unused
            }
            ClaimState::Undecided | ClaimState::Lost if has_notice && io.config.fail_over_to_one_rack => {
                ClaimState::Won
            }
            state => state,
        };
        let own_claim = (is_call_due && state == cut.claim.get_state()).then(|| TakeoverClaim {
            rack: io.get_rack(io.node_id).into(),
            writer: io.node_id,
            unix_ms: io.now.unix_ms,
        });
        let Some(cut) = &mut self.rack_cut.cut else { return };
        cut.claim.set_state(now, state);
        // A batch of register calls can take far longer than a call on the key, by which the losers time the claim.
        let registers = io.witness.get_registers();
        let has_calls = !registers.get_busy_duration(now).is_zero() && registers.is_store_answering(now, Duration::MAX);
        if has_calls || (cut.healed_at.is_none() && cut.are_idle_groups_delayed(now)) {
            cut.claim.record_progress(now);
        }
        self.rack_cut.lost_at.take_if(|_| state == ClaimState::Won);
        if let Some(own_claim) = own_claim {
            io.outputs.push(Output::TakeoverCall { sent_at: now, request: cut.claim.start_call(now, own_claim) });
        }
    }
}
