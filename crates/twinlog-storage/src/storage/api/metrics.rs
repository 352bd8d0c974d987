//! The values that storage reports for monitoring.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use twinlog_consensus::GroupId;

use crate::MetricKind::{Counter, Gauge};
use crate::{GroupLog, Metric, ProducerMemory, ReplicaHealth, Storage};

/// Sums over the segments and key runs of replicas.
#[derive(Default)]
pub struct LayoutTotals {
    segment_count: u64,
    segment_bytes: u64,
    scan_index_bytes: u64,
    scan_index_lag_bytes: u64,
    run_count: u64,
    run_bytes: u64,
    filter_bytes: u64,
    needed_filter_bytes: u64,
    rebuild_count: u64,
    lost_offset_count: u64,
}

impl LayoutTotals {
    /// Adds the segments and key runs of one replica.
    pub fn add_log(&mut self, log: &GroupLog) {
        let layout = &log.stored.layout;
        self.segment_count += layout.segments.len() as u64;
        self.segment_bytes += layout.segments.iter().map(|segment| segment.extent.length).sum::<u64>();
        self.scan_index_bytes += layout.scan_index.count_bytes();
        self.scan_index_lag_bytes += layout.count_scan_index_lag_bytes();
        self.run_count += layout.runs.len() as u64;
        for run in &layout.runs {
            let cost = run.estimate_summary_cost();
            self.run_bytes += run.extent.length;
            self.filter_bytes += run.get_resident_bytes();
            self.needed_filter_bytes += cost.partition_count * (cost.page_index_bytes + cost.filter_bytes);
        }
        self.rebuild_count += u64::from(!layout.is_indexed());
        for range in layout.losses.get_ranges() {
            self.lost_offset_count += range.offsets.end - range.offsets.start;
        }
    }
}

impl Storage {
    /// Returns the configured `memory_budget_bytes`.
    pub fn get_memory_budget_bytes(&self) -> u64 {
        self.context.disk.config.memory_budget_bytes
    }

    /// Returns the memory that producers take and may take.
    pub fn get_producer_memory(&self) -> ProducerMemory {
        ProducerMemory {
            used_bytes: self.context.replicas.get_producer_bytes(),
            budget_bytes: self.context.disk.config.memory_budget_bytes / 16,
            replica_count: self.context.replicas.get_logs().len() as u64,
        }
    }

    /// Returns the real time that the last flush of the WAL took on its thread. It is only for monitoring.
    pub fn get_last_flush_duration(&self) -> Duration {
        self.context.counters.last_flush_duration
    }

    /// Returns the number of entries that all replicas have appended since the start.
    pub fn get_appended_entry_count(&self) -> u64 {
        self.context.counters.appended_entries
    }

    /// Returns the bytes written to all files since the start.
    pub fn get_written_bytes(&self) -> u64 {
        self.context.counters.wal_written_bytes + self.context.disk.written_bytes.load(Relaxed)
    }

    /// Returns the current counters and gauges. It visits every replica, so call it rarely.
    pub fn get_metrics(&self) -> Vec<Metric> {
        let mut totals = LayoutTotals::default();
        self.context.replicas.get_logs().for_each(|log| totals.add_log(log));
        self.create_metrics(&totals)
    }

    /// Like [`Self::get_metrics`], for a caller that has added every replica to `totals`.
    pub fn create_metrics(&self, totals: &LayoutTotals) -> Vec<Metric> {
        let (counters, pressure) = (&self.context.counters, self.get_pressure());
        let needs_peer = |group_id: &GroupId| matches!(self.get_health(*group_id), ReplicaHealth::Corrupt { .. });
        let corrupt_group_count = self.list_groups_in_repair().into_iter().filter(needs_peer).count() as u64;
        let rows = [
            (Counter, "storage_appended_entries", counters.appended_entries),
            (Counter, "storage_wal_flushes", counters.wal_flushes),
            (Counter, "storage_wal_written_bytes", counters.wal_written_bytes),
            (Counter, "storage_background_written_bytes", self.context.disk.written_bytes.load(Relaxed)),
            (Counter, "storage_checkpoints", counters.checkpoints),
            (Counter, "storage_rewrites", counters.rewrites),
            (Counter, "storage_memory_key_reads", counters.memory_key_reads),
            (Counter, "storage_disk_reads", counters.disk_reads),
            (Counter, "storage_transfer_sent_bytes", counters.state_sync_sent_bytes),
            (Counter, "storage_transfer_received_bytes", counters.state_sync_received_bytes),
            (Counter, "storage_installed_snapshots", counters.installed_snapshots),
            (Counter, "storage_scrubbed_bytes", counters.scrubbed_bytes),
            (Counter, "storage_detected_damage", counters.detected_corruption),
            (Counter, "storage_repairs", counters.repairs),
            (Counter, "storage_salvages", counters.salvages),
            (Gauge, "storage_unflushed_bytes", pressure.unflushed_bytes),
            (Gauge, "storage_spare_bytes_per_second", self.context.jobs.get_spare_bytes_per_second()),
            (Gauge, "storage_memtable_bytes", self.context.replicas.get_memtable_bytes()),
            (Gauge, "storage_key_cache_bytes", self.context.disk.key_cache.get_allocated_bytes()),
            (Gauge, "storage_key_runs", totals.run_count),
            (Gauge, "storage_key_filter_bytes", totals.filter_bytes),
            (Gauge, "storage_key_filter_needed_bytes", totals.needed_filter_bytes),
            (Gauge, "storage_producer_bytes", self.context.replicas.get_producer_bytes()),
            (Gauge, "storage_wal_file_bytes", self.wal.get_file_bytes()),
            (Gauge, "storage_segments", totals.segment_count),
            (Gauge, "storage_segment_bytes", totals.segment_bytes),
            (Gauge, "storage_key_index_bytes", totals.run_bytes),
            (Gauge, "storage_scan_index_bytes", totals.scan_index_bytes),
            (Gauge, "storage_scan_index_lag_bytes", totals.scan_index_lag_bytes),
            (Gauge, "storage_available_bytes", self.context.space.get_available_bytes()),
            (Gauge, "storage_disk_full", pressure.is_disk_full.into()),
            (Gauge, "storage_damaged_groups", corrupt_group_count),
            (Gauge, "storage_lost_offsets", totals.lost_offset_count),
            (Gauge, "storage_index_rebuilds", totals.rebuild_count),
            (Gauge, "storage_incoming_transfers", self.fetcher.count_downloads()),
        ];
        rows.into_iter().map(|(kind, name, value)| Metric { name, kind, value }).collect()
    }
}
