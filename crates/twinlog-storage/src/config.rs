//! The settings of a node's storage.

use std::time::Duration;

/// Sizes and rates. The defaults suit production; tests and simulations scale them down.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageConfig {
    /// The memory of the whole node. Storage uses at most about 80% of it.
    pub memory_budget_bytes: u64,
    /// A checkpoint starts when the memtable holds this much, or an eighth of the budget if that is less.
    pub checkpoint_bytes: u64,
    /// The size of the first WAL file. Later ones grow with the WAL, up to `max_wal_file_bytes`, or an eighth of the
    /// budget if that is less, and half as far with parity. A file takes twice its limit, which is the size of one copy if it is mirrored.
    pub min_wal_file_bytes: u64,
    pub max_wal_file_bytes: u64,
    /// From this mean size of a flush, the next WAL file has parity instead of a second copy of each page. With `None`, no file has.
    pub min_striped_flush_bytes: Option<u64>,
    /// The size up to which a group's segments are merged.
    pub segment_bytes: u64,
    /// The unit of checksums and reads within a segment.
    pub block_bytes: u64,
    /// The unit of checksums and reads within a key run.
    pub index_page_bytes: u64,
    /// The pages of a key run that share a filter, which is loaded and evicted as a whole.
    pub index_partition_page_count: u64,
    /// Replaces the share of the memory budget for the filters and page indexes of key runs.
    pub key_filter_bytes: Option<u64>,
    /// Replaces the share of the memory budget for the cache of keys, which filters that need less can double.
    pub key_cache_bytes: Option<u64>,
    /// Small segments of similar size are merged once there are between this many and twice as many, by group.
    pub segment_merge_count: usize,
    /// Raises `segment_merge_count` to this many divided by the number of replicas, as far as the memory budget allows.
    pub unmerged_segment_count: usize,
    /// Key runs of one partition and similar size are merged once there are this many.
    pub small_run_merge_count: usize,
    /// From this many segments on, the manifest is written as an edit of a base.
    pub min_base_segment_count: usize,
    /// How long a file must stay mostly unused before its extents are moved. It should exceed one round of retention.
    pub move_delay: Duration,
    /// Below this much free disk space, storage reports a full disk. The rest lets trims proceed.
    pub min_free_disk_bytes: u64,
    /// The share of the free space and the data files that retained tails may take. 0 turns their retention off.
    pub tail_disk_percent: u64,
    /// Paces merges and the compaction of trimmed records, and checkpoints at half this rate. Both speed up as appends require.
    pub compaction_bytes_per_second: u64,
    /// Limits bulk catch-up and repairs. They get a sixteenth of this, and more while WAL flushes stay fast.
    pub state_sync_bytes_per_second: u64,
    /// The I/O of one step of a background job. A WAL flush waits for at most one step per job.
    pub step_bytes: u64,
    /// The size of one message of bulk catch-up.
    pub state_sync_chunk_bytes: u64,
    /// A page of a scan starts no further lookups in the key index after this time.
    pub scan_lookup_duration: Duration,
    /// Limits the scrub, which verifies all stored data in a loop. 0 turns it off.
    pub scrub_bytes_per_second: u64,
    /// The pause before each pass of the scrub.
    pub scrub_interval: Duration,
    /// Treats an unreadable WAL page as corrupt, which makes the replicas old. Otherwise it fails the start.
    pub skips_unreadable_wal_pages: bool,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 1_000_000_000,
            checkpoint_bytes: 64 << 20,
            min_wal_file_bytes: 256 << 10,
            max_wal_file_bytes: 16 << 20,
            min_striped_flush_bytes: None,
            segment_bytes: 16 << 20,
            block_bytes: 8 << 10,
            index_page_bytes: 4 << 10,
            index_partition_page_count: 256,
            key_filter_bytes: None,
            key_cache_bytes: None,
            segment_merge_count: 32,
            unmerged_segment_count: 100_000,
            small_run_merge_count: 12,
            min_base_segment_count: 2048,
            move_delay: Duration::from_secs(8),
            min_free_disk_bytes: 256 << 20,
            tail_disk_percent: 10,
            compaction_bytes_per_second: 32 << 20,
            state_sync_bytes_per_second: 512 << 20,
            step_bytes: 256 << 10,
            state_sync_chunk_bytes: 1 << 20,
            scan_lookup_duration: Duration::from_millis(50),
            scrub_bytes_per_second: 8 << 20,
            scrub_interval: Duration::from_secs(600),
            skips_unreadable_wal_pages: false,
        }
    }
}

impl StorageConfig {
    /// Returns tiny sizes, with which a few kilobytes of writes cause checkpoints, merges and WAL recycling.
    pub fn new_for_simulation() -> Self {
        Self {
            memory_budget_bytes: 16 << 20,
            checkpoint_bytes: 8 << 10,
            min_wal_file_bytes: 4 << 10,
            max_wal_file_bytes: 8 << 10,
            segment_bytes: 8 << 10,
            block_bytes: 256,
            index_page_bytes: 256,
            index_partition_page_count: 8,
            key_filter_bytes: Some(2 << 10),
            key_cache_bytes: Some(2 << 10),
            segment_merge_count: 3,
            unmerged_segment_count: 0,
            small_run_merge_count: 4,
            min_base_segment_count: 8,
            move_delay: Duration::from_millis(200),
            min_free_disk_bytes: 16 << 10,
            step_bytes: 8 << 10,
            state_sync_chunk_bytes: 1 << 10,
            scan_lookup_duration: Duration::from_millis(1),
            scrub_interval: Duration::from_secs(2),
            ..Self::default()
        }
    }

    /// Returns the settings for reading the directory of a stopped node, which may have had small WAL files.
    pub(crate) fn new_for_offline_use() -> Self {
        Self { min_wal_file_bytes: 0, skips_unreadable_wal_pages: true, ..Self::default() }
    }

    /// Returns the size of the largest new WAL file. It follows the budget, because recovery holds whole files in memory.
    pub(crate) fn get_max_wal_file_bytes(&self) -> u64 {
        // Recovery holds one copy of a mirrored file, but a whole striped file.
        let divisor = if self.min_striped_flush_bytes.is_some() { 2 } else { 1 };
        (self.max_wal_file_bytes.min(self.memory_budget_bytes / 8) / divisor).max(self.min_wal_file_bytes)
    }

    /// Returns the size from which a segment has a file of its own.
    pub(crate) fn get_large_segment_bytes(&self) -> u64 {
        self.segment_bytes / 4
    }

    /// Returns the size from which a segment is no longer merged. Its metadata is then 0.01% of it.
    pub(crate) fn get_final_segment_bytes(&self) -> u64 {
        self.get_large_segment_bytes().min(1 << 20)
    }

    /// Returns the least number of small segments that a group merges, on a node with `replica_count` replicas.
    pub(crate) fn get_segment_merge_count(&self, replica_count: usize) -> usize {
        let total_count = self.unmerged_segment_count.min((self.memory_budget_bytes / 10_000) as usize);
        self.segment_merge_count.max((total_count / replica_count).min(4 * self.segment_merge_count))
    }

    pub fn get_key_filter_bytes(&self) -> u64 {
        self.key_filter_bytes.unwrap_or(self.memory_budget_bytes / 16 * 3)
    }

    /// Returns the memory of the key cache while the filters take `filter_bytes`. It gets most of what they leave.
    pub(crate) fn get_key_cache_bytes(&self, filter_bytes: u64) -> u64 {
        let min_bytes = self.key_cache_bytes.unwrap_or(self.memory_budget_bytes / 8);
        let unused_bytes = self.get_key_filter_bytes().saturating_sub(filter_bytes);
        // Steps keep the cache from being resized with each checkpoint.
        let step_bytes = (min_bytes / 8).max(1);
        min_bytes + (unused_bytes / step_bytes * step_bytes).min(min_bytes)
    }

    pub(crate) fn validate(&self) -> Result<(), crate::OpenError> {
        let ranges = [
            ("memory_budget_bytes", self.memory_budget_bytes, 1 << 20, u64::MAX),
            ("checkpoint_bytes", self.checkpoint_bytes, 1 << 10, 1 << 30),
            ("min_wal_file_bytes", self.min_wal_file_bytes, 4 << 10, 1 << 30),
            ("max_wal_file_bytes", self.max_wal_file_bytes, self.min_wal_file_bytes, 1 << 30),
            ("min_striped_flush_bytes", self.min_striped_flush_bytes.unwrap_or(0), 0, 1 << 30),
            ("segment_bytes", self.segment_bytes, 1 << 10, 256 << 20),
            ("block_bytes", self.block_bytes, 64, 1 << 20),
            ("index_page_bytes", self.index_page_bytes, 256, 32 << 10),
            ("index_partition_page_count", self.index_partition_page_count, 1, 4096),
            ("key_cache_bytes", self.get_key_cache_bytes(u64::MAX), 256, u64::MAX),
            ("segment_merge_count", self.segment_merge_count as u64, 2, 1024),
            ("small_run_merge_count", self.small_run_merge_count as u64, 2, 32),
            ("compaction_bytes_per_second", self.compaction_bytes_per_second, 1 << 10, u64::MAX),
            ("state_sync_bytes_per_second", self.state_sync_bytes_per_second, 1 << 10, u64::MAX),
            ("tail_disk_percent", self.tail_disk_percent, 0, 100),
            ("step_bytes", self.step_bytes, 256, 16 << 20),
            ("state_sync_chunk_bytes", self.state_sync_chunk_bytes, 64, 4 << 20),
        ];
        match ranges.into_iter().find(|(_, value, minimum, maximum)| value < minimum || value > maximum) {
            Some((name, value, minimum, maximum)) => {
                Err(crate::OpenError::InvalidSetting { name, value, minimum, maximum })
            }
            None => Ok(()),
        }
    }
}
