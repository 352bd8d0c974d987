//! Recognizes a cut: no peer in the other rack answers, while this node runs and reaches the witness.
//!
//! Independent peers rarely pause together, so this needs a shorter silence than the failure of one peer.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::delegates::RingPosition;
use super::rack_claim::RackClaim;
use super::rack_cut::{Cut, RackSilence};
use super::{FailureMonitor, MonitorIo};
use crate::interface::Output;
use crate::peers::report::{NoticeKind, RackNotice};
use crate::peers::{MIN_SILENT_PEER_COUNT, Peer, PeerTable};
use crate::policy::failure::FailureCause;
use crate::policy::rack::{ClientContact, CutProperties, is_rack_preferred};
use crate::policy::timeouts::{get_ping_delay, get_rack_timeout};

impl FailureMonitor {
    /// Returns whether the racks are cut apart, or the other one is lost.
    pub fn is_cut(&self) -> bool {
        self.rack_cut.is_cut()
    }

    /// Returns whether several peers in the other rack are suspected, and none is healthy.
    pub fn is_other_rack_lost(&self) -> bool {
        self.rack_cut.is_other_rack_lost
    }

    /// Collects the evidence for a cut, and marks the peers in the other rack as cut off once it is complete.
    pub(super) fn detect_rack_cut(&mut self, io: &mut MonitorIo) {
        let (now, config) = (io.now.monotonic, io.config);
        let silence = self.rack_cut.silence.take();
        let is_overdue = |peer: &Peer| peer.detector.get_ping_timer().is_overdue(now, config);
        let has_late_peer = io.peers.nodes.values().any(|peer| {
            is_overdue(peer) && peer.detector.get_ping_timer().is_urgent() && !peer.detector.is_suspected()
        });
        if !has_late_peer {
            return;
        }

        let mut remote_peers: Vec<_> =
            io.peers.nodes.values_mut().filter(|peer| peer.is_linked_across_racks()).collect();
        remote_peers.iter_mut().for_each(|peer| peer.detector.request_ping());
        if remote_peers.len() < MIN_SILENT_PEER_COUNT || !remote_peers.iter().all(|peer| is_overdue(peer)) {
            return;
        }

        let are_answers_late = remote_peers.iter().all(|peer| peer.detector.is_answer_late(now, config));
        let probe_sequence = io.witness.get_probes().take_sequence();
        let mut silence = silence.unwrap_or(RackSilence { probe_sequence, claim: None });
        if are_answers_late && self.rack_cut.cut.is_none() && silence.claim.is_none() {
            let mut claim = start_claim(io);
            if config.fail_over_to_one_rack && claim.get_position().is_delegate() {
                io.outputs.push(Output::TakeoverCall { sent_at: now, request: claim.start_early_read(now) });
            }
            silence.claim = Some(claim);
        }
        // Without the witness's answer, the pause may be in this node's own network interface.
        let probe_sequence = self.rack_cut.silence.insert(silence).probe_sequence;
        if io.witness.get_probes().get_proven_sequence() < probe_sequence {
            return io.witness.request_contact(probe_sequence);
        }
        let mut remote_peers: Vec<_> =
            io.peers.nodes.values_mut().filter(|peer| peer.is_linked_across_racks()).collect();
        let has_timed_out =
            |peer: &Peer, head_start| peer.detector.has_reached_rack_timeout(now, config, self.own_health, head_start);
        // The other pings follow the first one by the ping delay.
        let is_silence_complete = remote_peers.iter().any(|peer| has_timed_out(peer, Duration::ZERO))
            && remote_peers.iter().all(|peer| has_timed_out(peer, get_ping_delay(config)));
        // A node that waited for its own timeouts would lose its groups to the other rack.
        let has_rack_won = self.rack_cut.find_notice(NoticeKind::Won, now, config).is_some();
        if is_silence_complete || (has_rack_won && are_answers_late) {
            remote_peers.iter_mut().for_each(|peer| peer.detector.record_rack_cut(now, config, self.own_health));
        } else if are_answers_late {
            self.notify_whole_rack(io, NoticeKind::Silence);
        }
    }

    pub(super) fn notify_whole_rack(&mut self, io: &MonitorIo, kind: NoticeKind) {
        // The links of a rack form a ring, on which no node is further away than this.
        let hop_limit = io.metadata.nodes.len() as u32 / 2;
        self.rack_cut.accept_notice(io.now.monotonic, io.config, RackNotice { kind, hop_limit });
    }

    pub fn handle_rack_notice(&mut self, io: &mut MonitorIo, notice: RackNotice) {
        let notice = RackNotice { hop_limit: notice.hop_limit - 1, ..notice };
        if self.rack_cut.accept_notice(io.now.monotonic, io.config, notice) {
            let remote_peers = io.peers.nodes.values_mut().filter(|peer| peer.is_linked_across_racks());
            remote_peers.for_each(|peer| peer.detector.request_urgent_ping());
            self.is_full_check_due = true;
        }
    }

    /// Starts or ends the cut. `has_new_failure` says that a peer in the other rack has just been cut off.
    pub(super) fn update_cut(&mut self, io: &mut MonitorIo, has_new_failure: bool, has_solo_leader: bool) {
        let now = io.now.monotonic;
        let cut_off_count = io.peers.list_remote_peers().filter(|peer| peer.is_cut_off()).count();
        // A single group cannot be split.
        let min_count = if io.metadata.groups.len() > 1 { 1 } else { MIN_SILENT_PEER_COUNT };
        let has_healthy_peer = io.peers.list_remote_peers().any(|peer| peer.get_healthy_link().is_some());
        let suspected_count = io.peers.list_remote_peers().filter(|peer| peer.detector.is_suspected()).count();
        self.rack_cut.is_other_rack_lost = !has_healthy_peer && suspected_count >= MIN_SILENT_PEER_COUNT;
        let cut = &mut self.rack_cut.cut;
        if has_healthy_peer {
            cut.take_if(|cut| cut_off_count == 0 || now >= *cut.healed_at.get_or_insert(now) + io.config.link_timeout);
        } else if cut_off_count < min_count {
            *cut = None;
        } else if cut.as_ref().is_none_or(|cut| cut.healed_at.is_some()) {
            self.rack_cut.cut = Some(self.create_cut(io, has_solo_leader));
        }
        // The links of a cut fail one after another. A failover for the first would ignore the claim.
        if !has_healthy_peer || cut_off_count == 0 {
            self.rack_cut.unconfirmed_since = None;
        } else if has_new_failure {
            self.rack_cut.unconfirmed_since = Some(now);
            io.peers.request_answers(true);
        }
    }

    /// Applies the answers to the pings of [`Self::update_cut`].
    pub(super) fn check_answers(&mut self, peers: &PeerTable) {
        let list_peers = |is_remote| peers.nodes.values().filter(move |peer| peer.is_in_other_rack == is_remote);
        self.rack_cut.unconfirmed_since.take_if(|time| {
            list_peers(true).any(|peer| !peer.detector.is_suspected() && peer.detector.has_heard_since(*time))
        });
        if let Some(cut) = self.rack_cut.cut.as_mut().filter(|cut| !cut.reaches_own_rack) {
            cut.reaches_own_rack = list_peers(false).all(|peer| peer.detector.get_report().is_stopped)
                || list_peers(false).any(|peer| peer.detector.has_heard_since(cut.pinged_at));
        }
    }

    fn create_cut(&mut self, io: &mut MonitorIo, has_solo_leader: bool) -> Cut {
        let prepared_claim = self.rack_cut.silence.as_mut().and_then(|silence| silence.claim.take());
        let mut claim = prepared_claim.unwrap_or_else(|| start_claim(io));
        let (now, config) = (io.now.monotonic, io.config);
        let remote_peers = io.peers.list_remote_peers();
        let silence = io.peers.get_rack_silence(now);
        // A peer that failed before the cut tells nothing about it.
        let recent_peers =
            remote_peers.clone().filter(|peer| peer.detector.get_silence(now) <= silence + config.link_timeout);
        let has_remote_solo_leader =
            recent_peers.clone().any(|peer| peer.detector.get_report().extension.has_solo_leader);
        let remote_node_id = io.peers.nodes.iter().find(|(_, peer)| peer.is_in_other_rack).map(|(id, _)| *id);
        let racks = [Some(io.node_id), remote_node_id].map(|id| id.map_or("", |id| io.get_rack(id)));
        let has_refusal = recent_peers
            .clone()
            .any(|peer| peer.detector.get_failure().is_some_and(|failure| failure.cause == FailureCause::ProcessExit));
        let single_failure = recent_peers.clone().next().and_then(|peer| peer.detector.get_failure());
        let single_failure = single_failure.filter(|_| recent_peers.clone().count() < MIN_SILENT_PEER_COUNT);
        let is_flapping = recent_peers.clone().all(|peer| peer.detector.is_flapping(now, config));
        // The ranks of a flapping link are far enough apart already.
        let claim_lags_ms =
            recent_peers.clone().filter(|_| !is_flapping).map(|peer| peer.detector.get_report().extension.claim_lag_ms);
        let properties = CutProperties {
            remote_claim_lag: Duration::from_millis(claim_lags_ms.clone().max().unwrap_or(0).into()),
            min_remote_claim_lag: Duration::from_millis(claim_lags_ms.min().unwrap_or(0).into()),
            detection_duration: recent_peers
                .clone()
                .filter_map(|peer| peer.detector.get_ping_timer().get_wait_duration(now, config))
                .max()
                .unwrap_or_default(),
            slow_round_trip: io.witness.get_rollback_guard().get_slow_round_trip(),
            idle_group_delay: single_failure.map_or(Duration::ZERO, |failure| {
                failure.get_timeouts(config).idle_fence.saturating_sub(failure.duration)
            }),
            is_preferred: is_rack_preferred(
                config,
                io.metadata.get_leader_rack(),
                racks,
                [has_solo_leader, has_remote_solo_leader],
            ),
            has_solo_leader,
            is_known_full: io.peers.disks.full_disk_reported_at.is_some_and(|time| {
                recent_peers.clone().all(|peer| peer.detector.has_heard_since(time + config.heartbeat_interval))
            }),
            is_flapping,
            is_process_exit: has_refusal && recent_peers.count() == 1,
        };
        // A silence is detected at least a rack timeout after its start, and a refusal at once.
        let min_age = if has_refusal { Duration::ZERO } else { get_rack_timeout(config) / 2 };
        let started_by = MonotonicTime(now.0.saturating_sub(min_age.as_nanos() as u64));
        claim.set_probe_round_trip(io.witness.get_probes().get_round_trip());
        let pinged_at = claim.get_start_time();
        let started_by = started_by.min(pinged_at);
        if !properties.is_preferred || self.rack_cut.get_client_contact(started_by) != ClientContact::Writer {
            claim.discard_unanswered_read(now);
        }
        Cut { properties, detected_at: now, started_by, pinged_at, reaches_own_rack: false, healed_at: None, claim }
    }
}

/// Returns a new claim, and pings the own rack and the clients, whose answers rank it.
fn start_claim(io: &mut MonitorIo) -> RackClaim {
    io.peers.request_answers(false);
    io.outputs.push(Output::PingClients);
    let min_timeout = io.witness.get_registers().get_config().min_claim_timeout;
    RackClaim::new(io.now.monotonic, min_timeout, RingPosition::new(io.metadata, io.node_id))
}
