//! Makes the calls that decide which rack takes over in a cut, and tells each group what follows for it.

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, ReplicaId};
use twinlog_witness_scheduler::{TakeoverClaim, TakeoverReading, TakeoverRequest};

use super::rack_claim::{ClaimState, Claimant};
use super::{FailureMonitor, MonitorIo};
use crate::config::ShardConfig;
use crate::interface::Output;
use crate::peers::report::{NoticeKind, RackNotice};
use crate::peers::{Peer, PeerTable};
use crate::policy::rack::{ClientContact, TakeoverStage};
use crate::witness::WitnessDriver;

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
    pub fn has_won_cut(&self) -> bool {
        self.rack_cut
            .cut
            .as_ref()
            .is_some_and(|cut| cut.healed_at.is_none() && cut.claim.get_state() == ClaimState::Won)
    }

    /// Returns whether the node must send no register call, because the other rack may take over all its groups.
    pub(super) fn are_register_calls_held(&self, peers: &PeerTable) -> bool {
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

    /// Returns for how long register calls may be unanswered before the node probes the store. That is `delay` outside a cut.
    pub fn get_register_probe_delay(&self, config: &ShardConfig, peers: &PeerTable, delay: Duration) -> Duration {
        if self.are_register_calls_held(peers) {
            // The calls have not been sent.
            Duration::MAX
        } else if self.has_won_cut() {
            // The store has just answered the claim, and the probes of a whole rack would queue ahead of its first writes.
            config.campaign_timeout
        } else {
            delay
        }
    }

    /// Returns whether the takeover waits for an answer of the store: to a probe, or for `delay` to a call on the key `takeover`.
    pub fn awaits_store(&self, now: MonotonicTime, delay: Duration, witness: &WitnessDriver) -> bool {
        self.rack_cut.cut.as_ref().filter(|cut| cut.healed_at.is_none()).is_some_and(|cut| {
            matches!(cut.claim.get_state(), ClaimState::Undecided | ClaimState::Lost)
                && (cut.claim.get_unanswered_duration(now) >= delay || self.get_awaited_probe(witness).is_some())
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
        if let Some(notice) = self.rack_cut.take_unsent_notice() {
            io.peers.send_to_own_rack(notice);
        }
        let has_changed = self.rack_cut.update_stage(io.now.monotonic, io.config, is_store_late);
        // Only in a cut without a winner do the reads of campaigns compete with the fences of the other rack.
        io.witness
            .set_campaign_reads_limited(self.rack_cut.is_cut() && self.rack_cut.get_stage() == TakeoverStage::PerGroup);
        has_changed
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
        let Some(claim) = self.rack_cut.get_claim_mut() else { return };
        let Some(reading) = reading else {
            claim.handle_failure(now, |time| io.witness.get_rollback_guard().has_read_record_since(time));
            io.witness.request_record_read();
            return;
        };
        let had_won = claim.get_state() == ClaimState::Won;
        let Some(kind) = claim.handle_reading(now, io.config, sent_at, reading, claimant) else { return };
        let hop_limit = claim.get_position().get_hop_limit();
        if kind == NoticeKind::Won && !had_won {
            self.notify_whole_rack(io, kind);
        } else if hop_limit > 0 {
            self.rack_cut.accept_notice(now, io.config, RackNotice { kind, hop_limit });
        }
    }

    fn identify_claimant(&self, io: &MonitorIo, claim: Option<&TakeoverClaim>) -> Claimant {
        let Some(claim) = claim else { return Claimant::None };
        if claim.rack == io.get_rack(io.node_id) {
            return Claimant::OwnRack;
        }
        let is_from_earlier_cut =
            (self.rack_cut.is_cut() || self.rack_cut.silence.is_some()) && io.has_link_worked_since(claim);
        Claimant::OtherRack { is_recent: !is_from_earlier_cut && io.is_claim_recent(claim) }
    }

    /// Applies the notices of the own rack, or makes the call that is due.
    fn advance_claim(&mut self, io: &mut MonitorIo) {
        let (now, config) = (io.now.monotonic, io.config);
        let Some(detected_at) = self.rack_cut.cut.as_ref().map(|cut| cut.detected_at) else { return };
        let kinds = [NoticeKind::Won, NoticeKind::Lost, NoticeKind::Expired, NoticeKind::Pending];
        let notices = kinds.map(|kind| Some((kind, self.rack_cut.find_notice(kind, detected_at, config)?)));
        let guard = io.witness.get_rollback_guard();
        let Some(cut) = &mut self.rack_cut.cut else { return };
        // The replicas must learn from their own calls why they cannot lead.
        if guard.get_store_loss().is_some() || guard.get_inactive_reason().is_some() {
            cut.claim.give_up(now);
        }
        for (kind, time) in notices.into_iter().flatten().filter(|_| config.fail_over_to_one_rack) {
            cut.claim.handle_notice(now, config, kind, time);
        }
        // A batch of register calls can take far longer than a call on the key, by which the losers time the claim.
        let registers = io.witness.get_registers();
        let has_calls = !registers.get_busy_duration(now).is_zero() && registers.is_store_answering(now, Duration::MAX);
        if has_calls || (cut.healed_at.is_none() && cut.are_idle_groups_delayed(now)) {
            cut.claim.record_progress(now);
        }
        match cut.claim.get_state() {
            ClaimState::Won => self.rack_cut.lost_at = None,
            ClaimState::Lost => self.rack_cut.lost_at = self.rack_cut.lost_at.max(notices[1].map(|(_, time)| time)),
            _ => {}
        }
        if self.rack_cut.get_call_time(config).is_some_and(|time| time <= now) {
            self.call_takeover_key(io);
        }
    }

    fn call_takeover_key(&mut self, io: &mut MonitorIo) {
        let (now, Some(cut)) = (io.now.monotonic, &mut self.rack_cut.cut) else { return };
        if !io.config.fail_over_to_one_rack {
            return cut.claim.give_up(now);
        }
        self.claim_offset_ms = io.compute_claim_offset_ms();
        let unix_ms = io.now.unix_ms.saturating_add_signed(self.claim_offset_ms);
        let own_claim = TakeoverClaim { rack: io.get_rack(io.node_id).into(), writer: io.node_id, unix_ms };
        let is_first_call =
            cut.claim.get_state() == ClaimState::Undecided && cut.claim.get_unanswered_duration(now).is_zero();
        let (request, hop_limit) = (cut.claim.start_call(now, own_claim), cut.claim.get_position().get_hop_limit());
        // The reply can queue behind the other rack's fences. The nodes that wait for it would add their own calls meanwhile.
        if is_first_call && hop_limit > 0 && request != TakeoverRequest::Read {
            self.rack_cut.accept_notice(now, io.config, RackNotice { kind: NoticeKind::Pending, hop_limit });
        }
        io.outputs.push(Output::TakeoverCall { sent_at: now, request });
    }
}
