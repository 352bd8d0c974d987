//! Recognizes a rack cut, or the loss of a rack, in the nodes' reports about their peers.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;
use twinlog_proto::v1::{ClusterMetadata, NodeStatus};

use super::NodeSummary;
use crate::NodeReports;

/// Nodes that have just started need this long to connect.
const MIN_DURATION_MS: u64 = 1000;

/// A state in which no node has a healthy peer in the other rack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RackOutage {
    /// The rack in which no node answers. If there is none, both racks run, and their link is down.
    pub silent_rack: Option<String>,
    /// The median silence of the peers, because a node that has restarted counts from its start.
    pub duration_ms: u64,
    pub leader_counts_by_rack: BTreeMap<String, usize>,
    #[serde(skip)]
    group_count: usize,
}

pub(super) fn find_rack_outage(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    nodes: &BTreeMap<u32, NodeSummary>,
) -> Option<RackOutage> {
    let mut silences_ms = Vec::new();
    let mut leader_counts_by_rack = BTreeMap::<String, usize>::new();
    for node in nodes.values() {
        let Some(Ok(NodeStatus { peers, .. })) = reports.get(&node.node_id) else { continue };
        *leader_counts_by_rack.entry(node.rack.clone()).or_default() += node.leader_count;
        for peer in peers.iter().filter(|peer| nodes.get(&peer.node_id).is_some_and(|other| other.rack != node.rack)) {
            if peer.healthy {
                return None;
            }
            silences_ms.push(peer.silence_ms);
        }
    }
    silences_ms.sort_unstable();
    let duration_ms = *silences_ms.get(silences_ms.len() / 2).filter(|duration_ms| **duration_ms >= MIN_DURATION_MS)?;
    let silent_rack =
        nodes.values().map(|node| &node.rack).find(|rack| !leader_counts_by_rack.contains_key(*rack)).cloned();
    Some(RackOutage { silent_rack, duration_ms, leader_counts_by_rack, group_count: metadata.get_group_count() })
}

impl fmt::Display for RackOutage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let duration_s = Duration::from_millis(self.duration_ms).as_secs();
        match &self.silent_rack {
            None => write!(formatter, "RACK LINK DOWN for {duration_s} s")?,
            Some(rack) => write!(formatter, "RACK DOWN OR CUT OFF for {duration_s} s: no node of {rack} answers")?,
        }
        for (rack, leader_count) in self.leader_counts_by_rack.iter().filter(|(_, leader_count)| **leader_count > 0) {
            write!(formatter, "; {rack} leads {leader_count} of {} groups", self.group_count)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::PeerStatus;

    use crate::{
        summarize_reports,
        test_support::{create_healthy_reports, create_metadata, get_node},
    };

    #[test]
    fn outage_needs_every_link_between_the_racks_to_be_down() {
        let metadata = create_metadata(2, 4);
        let mut reports = create_healthy_reports(&metadata);
        for node_id in 0..4 {
            let create_peer = |peer_id: u32| {
                let healthy = peer_id / 2 == node_id / 2;
                // Node 3 has restarted during the cut.
                PeerStatus {
                    node_id: peer_id,
                    healthy,
                    silence_ms: if healthy || node_id == 3 { 5 } else { 42_300 },
                    ..Default::default()
                }
            };
            get_node(&mut reports, node_id).peers = (0..4).map(create_peer).collect();
        }
        let describe_outage =
            |reports: &_| summarize_reports(&metadata, reports).rack_outage.map(|outage| outage.to_string());
        let expected = "RACK LINK DOWN for 42 s; rack-a leads 2 of 4 groups; rack-b leads 2 of 4 groups";
        assert_eq!(describe_outage(&reports).unwrap(), expected);

        reports.extend([2, 3].map(|node_id| (node_id, Err("timeout".to_owned()))));
        let expected = "RACK DOWN OR CUT OFF for 42 s: no node of rack-b answers; rack-a leads 2 of 4 groups";
        assert_eq!(describe_outage(&reports).unwrap(), expected);

        get_node(&mut reports, 0).peers[2].healthy = true;
        assert_eq!(describe_outage(&reports), None);
    }
}
