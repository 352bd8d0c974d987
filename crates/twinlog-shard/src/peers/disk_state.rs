//! The state of this node's disk as its reports show it, and the nodes whose disks are full.

use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use twinlog_consensus::{MonotonicTime, NodeId, ReplicaId};

use super::PeerTable;
use crate::config::ShardConfig;

/// Withholding the replication window for this many times `disk_stall_timeout` counts as a stalled flush.
const CHECKPOINT_STALL_FACTOR: u32 = 10;
/// A file operation outside the WAL that takes this long counts like a flush that does not finish. Such a disk serves
/// no read and frees no memory, so the peers must take over.
const BACKGROUND_STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct DiskState {
    /// The duration of the last `Input::DiskStall`.
    stall_duration: Duration,
    /// Set while this node prefers not to lead, because calls have failed on its slow reads.
    slow_reads_until: Option<MonotonicTime>,
    /// The nodes, this one included, whose disks were full at the last reconciliation of their groups.
    pub(super) full_node_ids: BTreeSet<NodeId>,
    /// When this node reported that its own disk is full.
    pub(super) full_disk_reported_at: Option<MonotonicTime>,
    /// Since when this node has withheld the replication window of its peers.
    pub(super) window_withheld_since: Option<MonotonicTime>,
}

impl PeerTable {
    pub fn record_full_disk(&mut self, now: MonotonicTime, config: &ShardConfig, node_id: NodeId) {
        if let Some(peer) = self.nodes.get_mut(&node_id) {
            peer.detector.record_full_disk(now, config);
        }
    }

    pub fn get_disk_stall(&self) -> Duration {
        self.disks.stall_duration
    }

    pub fn record_disk_stall(&mut self, duration: Duration) {
        self.disks.stall_duration = duration;
    }

    /// Returns for how long the disk has held up replication: by the flush from `flush_start_time`, by a checkpoint that is long
    /// overdue, or by another operation that hangs.
    pub fn get_flush_duration(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        flush_start_time: Option<MonotonicTime>,
    ) -> Duration {
        let checkpoint_deadline =
            self.disks.window_withheld_since.map(|since| since + config.disk_stall_timeout * CHECKPOINT_STALL_FACTOR);
        let start_time = flush_start_time.into_iter().chain(checkpoint_deadline).min();
        let duration = start_time.map_or(Duration::ZERO, |start_time| now.duration_since(start_time));
        let stall = self.disks.stall_duration;
        if stall >= BACKGROUND_STALL_TIMEOUT { duration.max(stall) } else { duration }
    }

    /// Returns whether this node prefers not to lead, because calls have failed on its slow reads.
    pub fn has_slow_reads(&self) -> bool {
        self.disks.slow_reads_until.is_some()
    }

    /// Makes [`Self::has_slow_reads`] true until `new_end_time`, if there is one, and false once the end time has passed.
    pub fn update_slow_reads(&mut self, now: MonotonicTime, new_end_time: Option<MonotonicTime>) {
        self.disks.slow_reads_until = new_end_time.or(self.disks.slow_reads_until).filter(|time| now < *time);
    }

    /// Returns the nodes, this one included, whose disks have become full or have space again.
    pub fn update_full_disks(
        &mut self,
        now: MonotonicTime,
        own_node_id: NodeId,
        is_own_disk_full: bool,
    ) -> SmallVec<[NodeId; 8]> {
        let mut states: SmallVec<[_; 8]> = smallvec![(own_node_id, is_own_disk_full)];
        self.for_each_active_peer(|node_id, peer| states.push((node_id, peer.detector.get_report().is_disk_full)));
        let full_node_ids = &mut self.disks.full_node_ids;
        states.retain(
            |(node_id, is_full)| if *is_full { full_node_ids.insert(*node_id) } else { full_node_ids.remove(node_id) },
        );
        if states.first().is_some_and(|(node_id, _)| *node_id == own_node_id) {
            self.disks.full_disk_reported_at = is_own_disk_full.then_some(now);
        }
        states.into_iter().map(|(node_id, _)| node_id).collect()
    }

    /// Returns whether the disk of this node or of any peer is full.
    pub fn has_full_disk(&self) -> bool {
        !self.disks.full_node_ids.is_empty()
    }

    pub fn is_disk_full(&self, replica_id: ReplicaId) -> bool {
        self.is_node_full(replica_id.node_id)
    }

    pub fn is_node_full(&self, node_id: NodeId) -> bool {
        self.disks.full_node_ids.contains(&node_id)
    }
}
