//! Recognizes a cut, and starts the takeover: no peer in the other rack answers, while this node runs and reaches the witness.
//!
//! Independent peers rarely pause together, so this needs a shorter silence than the failure of one peer.

use twinlog_consensus::{CommitMode, NodeId, Replica, ReplicaId};
use twinlog_core::ClusterVersion;

use super::Shard;
use crate::context::ShardContext;
use crate::group::table::GroupTable;
use crate::peers::{Peer, RackNotice, TakeoverPreparation};
use crate::policy::rack::{TakeoverRole, choose_takeover_role, is_rack_preferred};
use crate::policy::timeouts::{get_ping_delay, get_rack_timeout};

/// With fewer connected peers in the other rack, a cut looks like the pause of one process.
pub(super) const MIN_SILENT_PEER_COUNT: usize = 2;

impl ShardContext {
    /// Returns an empty name for a node that the metadata does not list.
    fn get_rack(&self, node_id: NodeId) -> &str {
        self.metadata.find_node(node_id.0).map_or("", |node| &node.rack)
    }

    /// Returns the peer, which is created if necessary. The silence of a new one counts after `grace`.
    pub(super) fn add_peer(&mut self, node_id: NodeId, grace: std::time::Duration) -> &mut Peer {
        let is_in_other_rack = self.get_rack(node_id) != self.get_rack(self.get_node_id());
        let peer = self.peers.get_or_insert(node_id, self.now.monotonic + grace);
        peer.is_in_other_rack = is_in_other_rack;
        peer
    }

    /// Collects the evidence for a cut, and marks the peers in the other rack as cut off once it is complete.
    pub(super) fn detect_rack_cut(&mut self) {
        let (now, config) = (self.now.monotonic, &self.config);
        let probe_sequence = self.peers.rack_cut.probe_sequence.take();
        let is_overdue = |peer: &Peer| peer.detector.get_ping_timer().is_overdue(now, config);
        let has_late_peer = self.peers.nodes.values().any(|peer| {
            is_overdue(peer) && peer.detector.get_ping_timer().is_urgent() && !peer.detector.is_suspected()
        });
        if !has_late_peer {
            return;
        }

        let mut remote_peers: Vec<_> =
            self.peers.nodes.values_mut().filter(|peer| peer.is_linked_across_racks()).collect();
        remote_peers.iter_mut().for_each(|peer| peer.detector.request_ping());
        if remote_peers.len() < MIN_SILENT_PEER_COUNT || !remote_peers.iter().all(|peer| is_overdue(peer)) {
            return;
        }

        // Without the witness's answer, the pause may be in this node's own network interface.
        let probe_sequence = probe_sequence.unwrap_or(self.witness.get_probes().take_sequence());
        self.peers.rack_cut.probe_sequence = Some(probe_sequence);
        if self.witness.get_probes().get_proven_sequence() < probe_sequence {
            return self.witness.request_contact(probe_sequence);
        }
        // A node that waited for its own jitter would lose its groups to the other rack.
        let own_health = Some(self.peers.own_health).filter(|_| !self.peers.rack_cut.has_takeover_notice(now, config));
        if remote_peers.iter().all(|peer| peer.detector.has_reached_rack_timeout(now, config, own_health)) {
            remote_peers.iter_mut().for_each(|peer| peer.detector.record_rack_cut(now, config, self.peers.own_health));
        } else if remote_peers.iter().all(|peer| peer.detector.is_answer_late(now, config)) {
            let next_check_time = now + get_ping_delay(config);
            let is_last_check = remote_peers
                .iter()
                .all(|peer| peer.detector.has_reached_rack_timeout(next_check_time, config, own_health));
            self.notify_own_rack(false);
            if is_last_check {
                self.peers.rack_cut.record_imminent_cut(now, &self.config);
            }
        }
    }

    fn choose_role(&self, groups: &GroupTable) -> TakeoverRole {
        let own_rack = self.get_rack(self.get_node_id());
        let remote_peer = self.peers.nodes.iter().find(|(_, peer)| peer.is_in_other_rack);
        let is_preferred =
            remote_peer.is_some_and(|(node_id, _)| is_rack_preferred(&self.config, own_rack, self.get_rack(*node_id)));
        let has_transfers = || groups.list_groups().any(|group| self.get_log(group.id).get_state().has_ledger());
        choose_takeover_role(is_preferred, self.peers.rack_cut.get_load(self.now.monotonic), has_transfers)
    }

    /// Returns whether a takeover would make the followers of `leader` campaign.
    fn is_takeover_target(&self, leader: ReplicaId) -> bool {
        let is_target =
            |peer: &Peer| peer.is_in_other_rack && !peer.detector.is_flapping(self.now.monotonic, &self.config);
        self.config.fail_over_to_one_rack
            && self.get_format_version() >= ClusterVersion::V5
            && self.peers.nodes.get(&leader.node_id).is_some_and(is_target)
    }

    fn notify_own_rack(&mut self, is_takeover: bool) {
        // The links of a rack form a ring, on which no node is further away than this.
        let hop_limit = self.metadata.nodes.len() as u32 / 2;
        self.peers.rack_cut.accept_notice(self.now.monotonic, &self.config, RackNotice { is_takeover, hop_limit });
    }

    pub(super) fn handle_rack_notice(&mut self, notice: RackNotice) {
        let notice = RackNotice { hop_limit: notice.hop_limit - 1, ..notice };
        if self.peers.rack_cut.accept_notice(self.now.monotonic, &self.config, notice) {
            let remote_peers = self.peers.nodes.values_mut().filter(|peer| peer.is_linked_across_racks());
            remote_peers.for_each(|peer| peer.detector.request_urgent_ping());
            self.peers.is_full_check_due = true;
        }
    }

    /// Nodes of an older format fence without waiting for the preferred rack, so they get no takeover.
    fn update_cut(&mut self, groups: &GroupTable) {
        let remote_peers = self.peers.nodes.iter().filter(|(_, peer)| peer.is_in_other_rack);
        if self.get_format_version() < ClusterVersion::V5
            || remote_peers.clone().any(|(_, peer)| peer.get_healthy_link().is_some())
            || remote_peers.clone().filter(|(_, peer)| peer.detector.is_suspected()).count() < MIN_SILENT_PEER_COUNT
        {
            self.peers.rack_cut.end_cut();
        } else if !self.peers.rack_cut.is_cut() {
            let role = self.choose_role(groups);
            self.peers.rack_cut.start_cut(self.now.monotonic, &self.config, role);
        }
    }
}

impl Shard {
    fn prepare_takeover(&mut self) {
        let (now, context) = (self.context.now.monotonic, &mut self.context);
        let is_early_start =
            context.peers.rack_cut.take_imminent_cut() && context.choose_role(&self.groups) == TakeoverRole::First;
        if context.peers.rack_cut.poll_preparation_start(now, is_early_start)
            && context.witness.get_rollback_guard().get_slow_round_trip().is_zero()
        {
            let followers = self.groups.list_groups().filter(|group| !group.replica.is_leader());
            let targets =
                followers.filter(|group| group.replica.get_peer().is_some_and(|peer| context.is_takeover_target(peer)));
            let preparation = TakeoverPreparation::new(now, targets.map(|group| group.id).collect());
            context.peers.rack_cut.start_preparation(now, &context.config, preparation);
        }
        let Some(preparation) = context.peers.rack_cut.get_preparation() else { return };
        let check_fenced =
            |group_id| self.groups.get(group_id).map_or(Some(false), |group| group.replica.check_behind_register());
        for group_id in preparation.start_next_round(now, get_rack_timeout(&context.config), check_fenced) {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.step_replica(context, Replica::prepare_campaign);
            }
        }
    }

    /// Enters the stage of the takeover that is due. Without `has_checked_peers`, no suspicion has changed.
    pub(super) fn advance_takeover(&mut self, has_checked_peers: bool) {
        let previous_stage = self.context.peers.rack_cut.get_stage();
        if has_checked_peers {
            self.context.update_cut(&self.groups);
        }
        self.prepare_takeover();
        let (now, context) = (self.context.now.monotonic, &mut self.context);
        // A term without an entry shows a fence that the other rack's vote has rejected.
        let has_unfinished_fence = || {
            self.groups.list_groups().map(|group| &group.replica).any(|replica| {
                replica.get_commit_mode() == Some(CommitMode::Fencing)
                    || replica.get_epoch().term > replica.get_log().get_last_position().epoch.term
            })
        };
        if context.peers.rack_cut.advance_stage(now, &context.config, has_unfinished_fence) {
            context.notify_own_rack(true);
        }
        if let Some(notice) = context.peers.rack_cut.take_unsent_notice()
            && context.get_format_version() >= ClusterVersion::V5
        {
            context.peers.send_to_own_rack(notice);
        }
        let stage = context.peers.rack_cut.get_stage();
        if stage > previous_stage {
            self.groups.for_each_group(|group| group.request_reconcile(context));
        }
    }
}
