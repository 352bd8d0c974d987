//! Makes the calls that decide which rack takes over in a cut, and applies the decision to all groups.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;
use twinlog_core::ClusterVersion;
use twinlog_witness_scheduler::{TakeoverClaim, TakeoverReading};

use super::Shard;
use crate::context::ShardContext;
use crate::interface::Output;
use crate::peers::{ClaimState, Claimant};

impl ShardContext {
    /// `reading` is `None` if the call has failed.
    pub(super) fn handle_takeover_reply(&mut self, sent_at: MonotonicTime, reading: Option<TakeoverReading>) {
        let now = self.now.monotonic;
        let claimant = self.identify_claimant(reading.as_ref().and_then(|reading| reading.claim.as_ref()));
        // The reply of a slow store can follow the end of a short cut.
        if claimant == (Claimant::OtherRack { is_recent: true }) {
            self.peers.rack_cut.lost_at = Some(now);
        }
        let Some(claim) = self.peers.rack_cut.cut.as_mut().map(|cut| &mut cut.claim) else { return };
        let Some(reading) = reading else {
            claim.handle_failure(now, |time| self.witness.get_rollback_guard().has_read_record_since(time));
            self.witness.request_record_read();
            return;
        };
        let had_won = claim.get_state() == ClaimState::Won;
        claim.handle_reading(now, &self.config, sent_at, reading, claimant);
        if !had_won && claim.get_state() == ClaimState::Won {
            self.notify_own_rack(true);
        }
    }

    /// A claim is recent if it follows the last frame from the other rack. The racks' clocks may differ, so any clock counts
    /// that a peer there has reported, and the writer's may differ from all of them by a margin.
    fn identify_claimant(&self, claim: Option<&TakeoverClaim>) -> Claimant {
        let Some(claim) = claim else { return Claimant::None };
        if claim.rack == self.get_rack(self.get_node_id()) {
            return Claimant::OwnRack;
        }
        // In a one-way cut, the writer's frames still arrive after its claim.
        let writer_report = self.peers.nodes.get(&claim.writer).map(|peer| peer.detector.get_report());
        let last_exchange_ms = writer_report
            .map_or(0, |report| report.extension.unix_ms.saturating_sub(report.silence.as_millis() as u64));
        if last_exchange_ms > claim.unix_ms && self.peers.rack_cut.is_cut() {
            return Claimant::OtherRack { is_recent: false };
        }
        let now = self.now.monotonic;
        let margin_ms = self.config.max_clock_offset.as_millis() as u64 * 2;
        let max_age_ms = self.peers.get_rack_silence(now).as_millis() as u64 + margin_ms;
        let remote_clocks_ms = self.peers.list_remote_peers().map(|peer| {
            let silence_ms = peer.detector.get_silence(now).as_millis() as u64;
            peer.detector.get_report().extension.unix_ms.saturating_add(silence_ms)
        });
        let is_recent = remote_clocks_ms.chain([self.now.unix_ms]).any(|clock_ms| {
            (clock_ms.saturating_sub(max_age_ms)..=clock_ms.saturating_add(margin_ms)).contains(&claim.unix_ms)
        });
        Claimant::OtherRack { is_recent }
    }

    /// Applies a notice of the own rack's takeover, or makes the call that is due.
    fn advance_claim(&mut self) {
        let (now, monitor) = (self.now.monotonic, &self.peers.rack_cut);
        let Some(cut) = &monitor.cut else { return };
        let has_notice = monitor.has_takeover_notice(cut.detected_at, &self.config);
        let is_call_due = monitor.get_call_time(&self.config).is_some_and(|time| time <= now);
        let guard = self.witness.get_rollback_guard();
        // The replicas must learn from their own calls why they cannot lead.
        let is_blocked = guard.get_store_loss().is_some() || guard.get_inactive_reason().is_some();
        let state = match cut.claim.get_state() {
            ClaimState::Undecided if is_blocked || (is_call_due && !self.config.fail_over_to_one_rack) => {
                ClaimState::Unused
            }
            ClaimState::Undecided | ClaimState::Lost if has_notice && self.config.fail_over_to_one_rack => {
                ClaimState::Won
            }
            state => state,
        };
        let own_claim = (is_call_due && state == cut.claim.get_state()).then(|| TakeoverClaim {
            rack: self.get_rack(self.get_node_id()).into(),
            writer: self.get_node_id(),
            unix_ms: self.now.unix_ms,
        });
        let Some(cut) = &mut self.peers.rack_cut.cut else { return };
        cut.claim.set_state(now, state);
        // A batch of register calls can take far longer than a call on the key, by which the losers time the claim.
        let registers = self.witness.get_registers();
        let has_calls = !registers.get_busy_duration(now).is_zero() && registers.is_store_answering(now, Duration::MAX);
        if has_calls || (cut.healed_at.is_none() && cut.are_idle_groups_delayed(now)) {
            cut.claim.record_progress(now);
        }
        self.peers.rack_cut.lost_at.take_if(|_| state == ClaimState::Won);
        if let Some(own_claim) = own_claim {
            self.outputs.push(Output::TakeoverCall { sent_at: now, request: cut.claim.start_call(now, own_claim) });
        }
    }
}

impl Shard {
    /// Enters the stage of the takeover that is due.
    pub(super) fn advance_takeover(&mut self) {
        let context = &mut self.context;
        context.check_answers();
        context.advance_claim();
        if let Some(notice) = context.peers.rack_cut.take_unsent_notice()
            && context.get_format_version() >= ClusterVersion::V5
        {
            context.peers.send_to_own_rack(notice);
        }
        let is_store_late = context.is_contact_check_overdue();
        if context.peers.rack_cut.update_stage(context.now.monotonic, &context.config, is_store_late) {
            self.groups.for_each_group(|group| {
                if group.replica.get_peer().is_some_and(|peer| context.peers.is_suspected(peer)) {
                    group.request_reconcile(context);
                }
            });
        }
    }
}
