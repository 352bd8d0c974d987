//! The values that storage reports for monitoring.

use std::sync::atomic::Ordering::Relaxed;

use super::Storage;
use crate::Metric;
use crate::MetricKind::{Counter, Gauge};
use crate::ProducerMemory;

#[derive(Default)]
pub(super) struct Counters {
    pub appended_entries: u64,
    pub wal_flushes: u64,
    pub wal_written_bytes: u64,
    pub checkpoints: u64,
    pub rewrites: u64,
    pub memory_key_reads: u64,
    pub disk_reads: u64,
    pub transfer_sent_bytes: u64,
    pub transfer_received_bytes: u64,
    pub installed_snapshots: u64,
    pub scrubbed_bytes: u64,
    pub detected_damage: u64,
    pub repairs: u64,
    pub salvages: u64,
}

impl Storage {
    /// Returns the memory that producers take and may take.
    pub fn get_producer_memory(&self) -> ProducerMemory {
        ProducerMemory {
            used_bytes: self.replicas.get_producer_bytes(),
            budget_bytes: self.disk.config.memory_budget_bytes / 16,
            replica_count: self.replicas.get_logs().len() as u64,
        }
    }

    /// Returns the current counters and gauges. It visits every replica, so call it rarely.
    pub fn get_metrics(&self) -> Vec<Metric> {
        let (counters, pressure) = (&self.counters, self.get_pressure());
        let (mut segment_count, mut segment_bytes, mut run_bytes, mut rebuild_count) = (0, 0, 0, 0);
        let (mut lost_offset_count, mut filter_bytes, mut needed_filter_bytes) = (0, 0, 0);
        for layout in self.replicas.get_logs().map(|log| &log.stored.layout) {
            segment_count += layout.segments.len() as u64;
            segment_bytes += layout.segments.iter().map(|segment| segment.extent.length).sum::<u64>();
            run_bytes += layout.runs.iter().map(|run| run.extent.length).sum::<u64>();
            for run in &layout.runs {
                let cost = run.estimate_summary_cost();
                filter_bytes += run.get_resident_bytes();
                needed_filter_bytes += cost.partition_count * (cost.page_index_bytes + cost.filter_bytes);
            }
            rebuild_count += u64::from(!layout.is_indexed());
            lost_offset_count +=
                layout.losses.get_ranges().iter().map(|range| range.offsets.end - range.offsets.start).sum::<u64>();
        }
        #[rustfmt::skip]
        let rows = [
            (Counter, "storage_appended_entries", "Entries appended to the WAL", counters.appended_entries),
            (Counter, "storage_wal_flushes", "Flushes of the WAL", counters.wal_flushes),
            (Counter, "storage_wal_written_bytes", "Bytes that WAL flushes wrote", counters.wal_written_bytes),
            (Counter, "storage_background_written_bytes", "Other bytes written", self.disk.written_bytes.load(Relaxed)),
            (Counter, "storage_checkpoints", "Completed checkpoints", counters.checkpoints),
            (Counter, "storage_rewrites", "Merges, compactions and index rebuild steps", counters.rewrites),
            (Counter, "storage_memory_key_reads", "Key lookups answered from memory", counters.memory_key_reads),
            (Counter, "storage_disk_reads", "Reads that went to the disk", counters.disk_reads),
            (Counter, "storage_transfer_sent_bytes", "Catch-up bytes sent", counters.transfer_sent_bytes),
            (Counter, "storage_transfer_received_bytes", "Catch-up bytes received", counters.transfer_received_bytes),
            (Counter, "storage_installed_snapshots", "Snapshots installed", counters.installed_snapshots),
            (Counter, "storage_scrubbed_bytes", "Bytes that the scrub verified", counters.scrubbed_bytes),
            (Counter, "storage_detected_damage", "Segments and key runs found damaged", counters.detected_damage),
            (Counter, "storage_repairs", "Repairs from a peer", counters.repairs),
            (Counter, "storage_salvages", "Rewrites that gave up damaged blocks", counters.salvages),
            (Gauge, "storage_unflushed_bytes", "Bytes that wait for a WAL flush", pressure.unflushed_bytes),
            (Gauge, "storage_memtable_bytes", "Memory of entries not yet in segments", self.replicas.memtable_bytes),
            (Gauge, "storage_key_cache_bytes", "Memory of the key cache", self.disk.key_cache.get_allocated_bytes()),
            (Gauge, "storage_key_filter_bytes", "Memory of the filters and page indexes of key runs", filter_bytes),
            (Gauge, "storage_key_filter_needed_bytes", "Memory that all of them would take", needed_filter_bytes),
            (Gauge, "storage_producer_bytes", "Memory of producers and their results", self.replicas.get_producer_bytes()),
            (Gauge, "storage_wal_file_bytes", "Size of the WAL files", self.wal.get_file_bytes()),
            (Gauge, "storage_segments", "Segments of all replicas", segment_count),
            (Gauge, "storage_segment_bytes", "Size of all segments", segment_bytes),
            (Gauge, "storage_key_index_bytes", "Size of the key index", run_bytes),
            (Gauge, "storage_available_bytes", "Free disk space at the last check", self.space.get_available_bytes()),
            (Gauge, "storage_disk_full", "1 while writes are refused for lack of space", pressure.is_disk_full.into()),
            (Gauge, "storage_damaged_groups", "Replicas that wait for a repair", self.count_damaged_groups()),
            (Gauge, "storage_lost_offsets", "Offsets whose records damage has destroyed", lost_offset_count),
            (Gauge, "storage_index_rebuilds", "Replicas whose key index is being rebuilt", rebuild_count),
            (Gauge, "storage_incoming_transfers", "Transfers and repairs being received", self.transfers.receiver.count_downloads()),
        ];
        rows.into_iter().map(|(kind, name, help, value)| Metric { name, help, kind, value }).collect()
    }
}
