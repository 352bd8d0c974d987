//! The pace of a node's catch-up, and its reads and transfers in progress.

mod transfer_queue;

use std::collections::BTreeMap;
use std::time::Duration;

use twinlog_consensus::{Entry, GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_storage::ReadId;

use self::transfer_queue::TransferQueue;
pub(crate) use self::transfer_queue::WaitingTransfer;
use crate::ShardConfig;

/// Unused time that later rounds may make up for, since timers fire late.
const MAX_BURST: Duration = Duration::from_millis(2);

/// The catch-up state of the node.
#[derive(Default)]
pub(crate) struct CatchUpScheduler {
    next_round_at: MonotonicTime,
    /// The node of the last round, so that peers are served round-robin.
    last_node_id: NodeId,
    pub entry_reads: BTreeMap<ReadId, (GroupId, ReplicaId)>,
    pub transfers: TransferQueue,
    /// An empty buffer that is reused for reads of entries.
    pub entry_buffer: Vec<Entry>,
}

impl CatchUpScheduler {
    pub fn postpone_rounds(&mut self, start_time: MonotonicTime) {
        self.next_round_at = self.next_round_at.max(start_time);
    }

    pub fn get_next_round_time(&self) -> MonotonicTime {
        self.next_round_at
    }

    pub fn select_next_node(&self, node_ids: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        node_ids.min_by_key(|node_id| (*node_id <= self.last_node_id, *node_id))
    }

    /// Delays the next round by the time that `paced_bytes` take at the catch-up rate.
    pub fn record_round(&mut self, now: MonotonicTime, config: &ShardConfig, node_id: NodeId, paced_bytes: usize) {
        let earliest_start = MonotonicTime(now.0.saturating_sub(MAX_BURST.as_nanos() as u64));
        self.next_round_at = self.next_round_at.max(earliest_start)
            + Duration::from_secs_f64(paced_bytes as f64 / config.catch_up_bytes_per_second as f64);
        self.last_node_id = node_id;
    }
}
