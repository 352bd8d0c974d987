//! Decides when the fenced replicas of this node read their registers again (T4).
//!
//! They do not poll, so in a cut they miss each change of holder. That matters only once the other rack is reachable.

use std::mem;
use std::time::Duration;

use twinlog_consensus::{MonotonicTime, ProcessId};

use crate::peers::PeerTable;

/// Longer than the detection of a cut on all links, and than the return of all peers after a heal.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Tracks the healthy processes of the other rack.
#[derive(Default)]
pub(crate) struct LinkChangeMonitor {
    last_processes: Vec<ProcessId>,
    has_changed: bool,
    next_scan_at: MonotonicTime,
}

impl LinkChangeMonitor {
    /// Returns true once those processes have changed and then stayed the same for one scan, unless there is none.
    pub fn poll_change(&mut self, now: MonotonicTime, peers: &PeerTable) -> bool {
        if now < self.next_scan_at {
            return false;
        }
        self.next_scan_at = now + SCAN_INTERVAL;
        let other_rack = peers.nodes.values().filter(|peer| peer.is_in_other_rack);
        let processes: Vec<_> = other_rack.filter_map(|peer| Some(peer.get_healthy_link()?.remote)).collect();
        let had_changed = mem::replace(&mut self.has_changed, processes != self.last_processes);
        self.last_processes = processes;
        had_changed && !self.has_changed && !self.last_processes.is_empty()
    }
}
