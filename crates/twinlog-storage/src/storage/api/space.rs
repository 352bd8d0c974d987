//! The state of the disk and of the memory, and the files that only take space.

use twinlog_core::GroupId;

use crate::disk::data_file::Extent;
use crate::{GroupLog, Pressure, Storage};

impl Storage {
    /// Returns the state that admission control needs.
    pub fn get_pressure(&self) -> Pressure {
        Pressure {
            unflushed_bytes: self.wal.get_unflushed_bytes(),
            is_memory_full: self.is_memtable_full() || self.has_too_many_uncommitted_entries(),
            is_disk_full: self.context.space.is_exhausted() || self.wal.is_waiting_for_space(),
        }
    }

    /// Returns whether the memtable is full and a checkpoint is going to free a good part of it, without any input.
    pub fn is_checkpoint_behind(&self) -> bool {
        // This much makes a checkpoint due. On a full disk that may have to wait for a trim.
        let freeable_bytes =
            self.context.replicas.get_applied_memtable_bytes() + self.context.replicas.tails.get_memory_bytes();
        let is_checkpoint_due = freeable_bytes >= self.context.disk.config.memory_budget_bytes / 8;
        self.is_memtable_full() && is_checkpoint_due && !self.context.space.is_full()
    }

    /// Returns whether a compaction of the group's trimmed records is running or due.
    pub fn is_compaction_due(&self, group_id: GroupId) -> bool {
        self.get_log(group_id).is_some_and(|log| self.compactor.can_compact_group(&self.context, log))
    }

    fn is_memtable_full(&self) -> bool {
        self.context.replicas.get_entry_memory_bytes() >= self.context.disk.config.memory_budget_bytes / 8 * 3
    }

    /// Returns whether the entries that no checkpoint can free have taken their share of the memtable.
    fn has_too_many_uncommitted_entries(&self) -> bool {
        let uncommitted_bytes =
            self.context.replicas.get_memtable_bytes() - self.context.replicas.get_applied_memtable_bytes();
        uncommitted_bytes >= self.context.disk.config.memory_budget_bytes / 4
    }

    /// Returns whether the disk is full, or has had no space for a snapshot.
    pub fn lacks_space(&self) -> bool {
        self.context.space.is_full() || self.fetcher.count_replicas_without_space(&self.context) > 0
    }

    /// Returns how many more bytes the disk can take. A negative result is what must be freed.
    pub fn get_usable_disk_bytes(&self) -> i64 {
        self.context.space.get_usable_bytes()
    }

    /// Returns whether so little of `min_free_disk_bytes` is left that only the writes that free space may take any.
    pub fn is_free_space_nearly_used(&self) -> bool {
        !self.can_borrow_space(0)
    }

    /// Returns whether entries of `byte_count` bytes would leave the space that the writes that free space need.
    pub fn can_borrow_space(&self, byte_count: u64) -> bool {
        !self.context.space.is_nearly_used_after(self.wal.estimate_disk_bytes(byte_count))
            && !self.wal.is_waiting_for_space()
    }

    /// Returns whether only the reserve file is left, which has the space that a trim needs.
    pub fn is_free_space_used_up(&self) -> bool {
        !self.has_free_space(0)
    }

    /// Returns whether entries of `byte_count` bytes fit without the space of the reserve file.
    pub fn has_free_space(&self, byte_count: u64) -> bool {
        !self.context.space.is_used_up_after(self.wal.estimate_disk_bytes(byte_count))
            && !self.wal.is_waiting_for_space()
    }

    /// Returns each replica's share of the part of the reserve file that small entries may take before a trim.
    pub fn get_reserve_bytes_per_replica(&self) -> u64 {
        2 * self.context.disk.config.min_wal_file_bytes / self.context.replicas.get_logs().len().max(1) as u64
    }

    /// Returns whether further pending credits could make the disk full, which would stop their own delivery.
    pub fn lacks_space_for_outboxes(&self) -> bool {
        self.context.space.lacks_space_for_outboxes()
    }

    /// Returns the disk space of a replica, with its entries in memory and what it has received of a snapshot.
    pub fn get_stored_bytes(&self, log: &GroupLog) -> u64 {
        let layout = &log.stored.layout;
        let extent_bytes: u64 = layout.get_extents().map(Extent::estimate_disk_bytes).sum();
        let staged_bytes = log.stored.staged.as_ref().map_or(0, |staged| staged.layout.count_exclusive_bytes(layout));
        extent_bytes + staged_bytes + log.get_bytes_after(log.get_checkpoint_index())
    }

    /// Returns whether [`Self::delete_orphaned_files`] may delete any. A repeat does only once space has become short.
    pub fn has_deletable_orphans(&self) -> bool {
        self.file_checker.can_delete_orphans(self.lacks_space())
    }

    /// Deletes the orphaned files, unless they hold entries that a group has lost. After a failure, the next check finds them.
    pub fn delete_orphaned_files(&mut self) {
        if self.has_deletable_orphans() {
            let own_losses =
                self.context.replicas.get_logs().filter_map(|log| self.get_lost_entries(log.get_group_id()));
            let lost_entries = own_losses.chain(self.snapshots.iterate_leader_losses().cloned()).collect();
            let lacks_space = self.lacks_space();
            self.file_checker.delete_orphans(&mut self.context, lost_entries, lacks_space);
        }
    }

    /// Returns whether the directory holds the files of an earlier one that had lost its manifest or its node file.
    pub fn has_orphaned_files(&self) -> bool {
        self.file_checker.has_orphaned_files()
    }

    /// Returns the size of those files at the last check.
    pub fn get_orphaned_bytes(&self) -> u64 {
        self.file_checker.get_orphaned_bytes()
    }
}
