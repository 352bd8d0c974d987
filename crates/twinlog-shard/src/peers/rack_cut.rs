//! Recognizes a cut: no peer in the other rack answers, while this node runs and reaches the witness.
//!
//! Independent peers rarely pause together, so this needs a shorter silence than the failure of one peer.

use twinlog_consensus::{MonotonicTime, NodeId};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness_scheduler::ProbeScheduler;

use super::PeerTable;
use crate::ShardConfig;

/// With fewer connected peers in the other rack, a cut looks like the pause of one process.
const MIN_SILENT_PEER_COUNT: usize = 2;

impl PeerTable {
    /// Collects the evidence for a cut, and marks the peers in the other rack as cut off once it is complete.
    pub fn detect_rack_cut(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        metadata: &ClusterMetadata,
        own_node_id: NodeId,
        probes: &mut ProbeScheduler,
    ) {
        let probe_sequence = self.rack_cut_probe_sequence.take();
        if !self.nodes.values().any(|peer| peer.detector.is_delaying_client(now, config)) {
            return;
        }

        let get_rack = |node_id: u32| metadata.find_node(node_id).map(|node| &node.rack);
        let own_rack = get_rack(own_node_id.0);
        let own_health = self.own_health;
        let mut detectors = Vec::new();
        for (node_id, peer) in &mut self.nodes {
            if peer.link.is_some() && get_rack(node_id.0) != own_rack {
                peer.detector.request_ping();
                detectors.push(&mut peer.detector);
            }
        }
        if detectors.len() < MIN_SILENT_PEER_COUNT
            || !detectors.iter().all(|detector| detector.is_ping_overdue(now, config))
        {
            return;
        }

        // Without the witness's answer, the pause may be in this node's own network interface.
        let probe_sequence = probe_sequence.unwrap_or(probes.take_sequence());
        self.rack_cut_probe_sequence = Some(probe_sequence);
        if probes.get_proven_sequence(now) < probe_sequence {
            probes.request_contact(probe_sequence);
        } else if detectors.iter().all(|detector| detector.has_reached_rack_timeout(now, config, own_health)) {
            detectors.iter_mut().for_each(|detector| detector.record_rack_cut());
        }
    }
}
