//! Decides which writes a leader may log for the free space of its replicas.
//!
//! | Free space of a replica | Who may take it |
//! |---|---|
//! | Above `min_free_disk_mb` | Every write |
//! | Down to a quarter of that | The writes that finish accepted work: deliveries, expiries and commits of cursors |
//! | All that is outside the reserve file | Seals |
//! | The reserve file | The writes that free space, whose number the log's contents bound, and a few seals |
//!
//! Trims, settlements, the expiries of producers and idempotency keys, the deletions of cursors and the marks of a repair
//! are in the last row, and ask for no admission.

use twinlog_consensus::CommitMode;
use twinlog_proto::v1 as api;

use super::Group;
use super::reconcile::full_disk::Capacity;
use crate::context::ShardContext;
use crate::peers::report::ReportExtension;

/// The space of a seal, with the framing of its own flush.
const SEAL_BYTES: u64 = 128;
/// Each group may log this many seals with the space of the reserve file, however many replicas share that.
const MIN_RESERVE_SEAL_COUNT: u64 = 4;

/// What a write does, which determines the space that it may take.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WriteClass {
    /// New data. With `min_copies` of 1, it moves the group away from a full disk.
    Append {
        min_copies: u32,
    },
    /// Credits, which their source keeps in its manifest until they are applied.
    Delivery {
        byte_count: u64,
    },
    HoldExpiry,
    Seal,
    /// The next offset of a plain cursor.
    CursorAdvance,
    /// A write without which no space can be freed, such as the commit of a holding cursor.
    Release,
}

impl Group {
    /// Fails if a write of `class` may not be logged now. It can request a fence or a handover.
    pub(super) fn admit_write(&mut self, context: &mut ShardContext, class: WriteClass) -> Result<(), api::Error> {
        let min_copies = match class {
            WriteClass::Append { min_copies } => min_copies,
            WriteClass::Release => return Ok(()),
            WriteClass::Seal if self.take_space_for_seal(context) => return Ok(()),
            WriteClass::HoldExpiry | WriteClass::CursorAdvance if self.can_borrow_space(context) => return Ok(()),
            WriteClass::Delivery { .. } | WriteClass::HoldExpiry | WriteClass::Seal | WriteClass::CursorAdvance => 1,
        };
        let capacity = self.get_capacity(context, min_copies);
        // Transfers from other groups have no bound, so their deliveries borrow only if no replica has space.
        if let WriteClass::Delivery { byte_count } = class
            && matches!(capacity, Capacity::LeaderDiskFull { has_successor: false, .. } | Capacity::PeerDiskFull { .. })
            && !context.storage.get_pressure().is_memory_full
            && self.can_borrow_space(context)
            // Until the entry is applied, a checkpoint can put it into two manifests with two copies each.
            && context.storage.can_borrow_space(3 * byte_count)
        {
            return Ok(());
        }
        self.request_capacity(context, capacity)
    }

    /// Returns whether each replica that a commit needs has more than three eighths of `min_free_disk_mb`.
    fn can_borrow_space(&self, context: &ShardContext) -> bool {
        !context.storage.is_free_space_nearly_used()
            && !self.get_required_peer_report(context).is_free_space_nearly_used
    }

    /// Returns whether the disk of this replica or of its peer is full.
    pub(super) fn has_full_replica(&self, context: &ShardContext) -> bool {
        context.storage.get_pressure().is_disk_full || self.get_peer_report(context).is_disk_full
    }

    /// Returns the last report of the peer, or the default if commits do not need that.
    fn get_required_peer_report(&self, context: &ShardContext) -> ReportExtension {
        let is_solo = self.replica.get_commit_mode() == Some(CommitMode::Solo);
        if is_solo { ReportExtension::default() } else { self.get_peer_report(context).extension }
    }

    /// One group that rejects seals stops the snapshots and the backup of all groups, so they get the space that others leave.
    fn take_space_for_seal(&mut self, context: &ShardContext) -> bool {
        if !context.storage.is_free_space_used_up() && !self.get_required_peer_report(context).is_free_space_used_up {
            self.reserve_seal_count = 0;
            return true;
        }
        let max_count = (context.storage.get_reserve_bytes_per_replica() / SEAL_BYTES).max(MIN_RESERVE_SEAL_COUNT);
        let is_admitted = u64::from(self.reserve_seal_count) < max_count;
        self.reserve_seal_count = self.reserve_seal_count.saturating_add(is_admitted.into());
        is_admitted
    }
}
