//! Decides when the fenced replicas of this node read their registers again (T4).
//!
//! In a rack cut they do not poll, so they miss each change of holder. That matters only once the other rack is reachable.

use std::mem;
use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId, ProcessId};
use twinlog_proto::v1::ClusterMetadata;

use crate::peers::PeerTable;

/// Longer than the detection of a cut on all links, and than the return of all peers after a heal.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A survivor can replace its holder without a change of this node's links.
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Tracks the healthy processes of the other rack.
#[derive(Default)]
pub(super) struct LinkChangeMonitor {
    last_processes: Vec<ProcessId>,
    next_scan_at: MonotonicTime,
    next_read_at: MonotonicTime,
    /// The possible holders of one survivor. The node may have no other link that shows the end of a cut.
    survivor_neighbors: Vec<NodeId>,
}

impl LinkChangeMonitor {
    /// Returns whether the scan is due, and schedules the next.
    pub fn start_scan(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_scan_at;
        if is_due {
            self.next_scan_at = now + SCAN_INTERVAL;
        }
        is_due
    }

    /// Returns true once those processes have stayed the same for one scan, and then periodically, unless there is none.
    pub fn poll_read(&mut self, now: MonotonicTime, peers: &PeerTable) -> bool {
        let processes = peers.list_healthy_remote_processes();
        if mem::replace(&mut self.last_processes, processes.collect()) != self.last_processes {
            self.next_read_at = self.next_scan_at;
        }
        let is_due = now >= self.next_read_at && !self.last_processes.is_empty();
        if is_due {
            self.next_read_at = now + POLL_INTERVAL;
        }
        is_due
    }

    /// Sets the node of a suspected replica that has fenced one of this node. Returns whether that changes the nodes to dial.
    pub fn set_survivor(&mut self, metadata: &ClusterMetadata, node_id: Option<NodeId>) -> bool {
        let neighbors = node_id.into_iter().flat_map(|node_id| metadata.list_holder_candidates(node_id.0)).map(NodeId);
        mem::replace(&mut self.survivor_neighbors, neighbors.collect()) != self.survivor_neighbors
    }

    pub fn get_survivor_neighbors(&self) -> &[NodeId] {
        &self.survivor_neighbors
    }
}
