//! Decides which writes a leader may log for the free space of its replicas.
//!
//! | Free space of a replica | Who may take it |
//! |---|---|
//! | Above `min_free_disk_mb` | Every write |
//! | Down to a quarter of that | The writes that finish accepted work: deliveries, expiries, seals and commits of cursors |
//! | The rest, and the reserve file | The writes that free space, whose number the log's contents bound, and a few seals |
//!
//! Trims, settlements, the expiries of producers and idempotency keys, the deletions of cursors and the marks of a repair
//! are in the last row, and ask for no admission.

use twinlog_consensus::CommitMode;
use twinlog_proto::v1 as api;

use super::Group;
use super::reconcile::full_disk::Capacity;
use crate::context::ShardContext;

/// The seals of all groups of a node that may take the last of the space, so that snapshots and backups can still read.
const MAX_RESERVE_SEAL_COUNT: usize = 4096;
/// The bounds of each group's share of those.
const GROUP_RESERVE_SEAL_COUNTS: (usize, usize) = (4, 64);

/// What a write does, which determines the space that it may take.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WriteClass {
    /// New data. With `min_copies` of 1, it moves the group away from a full disk.
    Append {
        min_copies: u32,
    },
    /// Credits, which their source keeps in its manifest until they are applied.
    Delivery,
    HoldExpiry,
    Seal,
    /// The next offset of a plain cursor.
    CursorAdvance,
    /// A write without which no space can be freed, such as the commit of a holding cursor.
    Release,
}

impl Group {
    /// Fails if a write of `class` may not be logged now. It can request a fence or a leadership transfer.
    pub(super) fn admit_write(&mut self, context: &mut ShardContext, class: WriteClass) -> Result<(), api::Error> {
        let min_copies = match class {
            WriteClass::Append { min_copies } => min_copies,
            WriteClass::Release => return Ok(()),
            WriteClass::Seal if self.take_space_for_seal(context) => return Ok(()),
            WriteClass::HoldExpiry | WriteClass::CursorAdvance if self.can_borrow_space(context) => return Ok(()),
            WriteClass::Delivery | WriteClass::HoldExpiry | WriteClass::Seal => 1,
            WriteClass::CursorAdvance => 2,
        };
        let capacity = self.get_capacity(context, min_copies);
        // Transfers from other groups have no bound, so their deliveries borrow only if no replica has space.
        if matches!(class, WriteClass::Delivery)
            && matches!(capacity, Capacity::LeaderDiskFull { has_successor: false, .. } | Capacity::PeerDiskFull { .. })
            && !context.storage.get_pressure().is_memory_full
            && self.can_borrow_space(context)
        {
            return Ok(());
        }
        self.request_capacity(context, capacity)
    }

    /// Returns whether each replica that a commit needs has more than a quarter of `min_free_disk_mb`.
    fn can_borrow_space(&self, context: &ShardContext) -> bool {
        let peer = self.replica.get_peer().filter(|_| self.replica.get_commit_mode() != Some(CommitMode::Solo));
        let report =
            peer.and_then(|peer| context.peers.nodes.get(&peer.node_id)).map(|peer| peer.detector.get_report());
        !context.storage.is_free_space_nearly_used()
            && report.is_none_or(|report| !report.extension.is_free_space_nearly_used)
    }

    fn take_space_for_seal(&mut self, context: &ShardContext) -> bool {
        if self.can_borrow_space(context) {
            self.reserve_seal_count = 0;
            return true;
        }
        let replica_count = context.storage.get_producer_memory().replica_count.max(1) as usize;
        let (min_count, max_count) = GROUP_RESERVE_SEAL_COUNTS;
        let max_count = (MAX_RESERVE_SEAL_COUNT / replica_count).clamp(min_count, max_count);
        let is_admitted = usize::from(self.reserve_seal_count) < max_count;
        self.reserve_seal_count += u16::from(is_admitted);
        is_admitted
    }
}
