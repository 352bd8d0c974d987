//! The catch-up state that the groups of a node share.

mod backfill_queue;
mod transfer_queue;

use std::collections::BTreeMap;

use twinlog_consensus::{Entry, GroupId, MonotonicTime, NodeId, ReplicaId};
use twinlog_storage::ReadId;

use self::backfill_queue::BackfillQueue;
use self::transfer_queue::TransferQueue;

/// The catch-up state of the node.
#[derive(Default)]
pub(crate) struct CatchUpScheduler {
    pub next_round_at: MonotonicTime,
    /// The time of the first round after a pause.
    pub rounds_started_at: MonotonicTime,
    /// The node of the last round, so that peers are served round-robin.
    pub last_node_id: NodeId,
    pub(super) entry_reads: BTreeMap<ReadId, (GroupId, ReplicaId)>,
    pub(super) transfers: TransferQueue,
    pub(super) backfills: BackfillQueue,
    /// An empty buffer that is reused for reads of entries.
    pub(super) entry_buffer: Vec<Entry>,
}
