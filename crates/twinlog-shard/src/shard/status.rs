//! The status that a node reports to operators and to its metrics endpoint.

use std::collections::BTreeMap;

use twinlog_proto::v1 as api;
use twinlog_storage::{LayoutTotals, MetricKind};

use super::Shard;

impl Shard {
    /// Returns whether this node's rack takes over all groups. The driver tells the clients of each change.
    pub fn is_taking_over(&self) -> bool {
        self.context.failure_monitor.has_won_cut()
    }

    pub(crate) fn get_node_status(&self, replicas: Vec<api::ReplicaStatus>, totals: &LayoutTotals) -> api::NodeStatus {
        let context = &self.context;
        let peers = context.peers.list_statuses(context.now.monotonic).map(|(node_id, peer)| api::PeerStatus {
            node_id: node_id.0,
            healthy: peer.is_connected && !peer.is_suspected,
            silence_ms: peer.silence.as_millis() as u64,
            ..Default::default()
        });
        let witness = context.witness.get_registers().get_statistics();
        let witness_counters = [
            ("witness_reads", witness.read_count),
            ("witness_cas", witness.cas_count),
            ("witness_unknown", witness.unknown_count),
        ];
        let writer = self.get_rollback_guard();
        let tail_usage = context.storage.get_tail_usage();
        let gauges = [
            ("record_counter", writer.get_confirmed_counter()),
            ("inactive", writer.get_inactive_reason().is_some().into()),
            ("store_lost", writer.get_store_loss().is_some().into()),
            ("slow", context.slowness.is_own_node_slow().into()),
            ("slow_peers", context.slowness.count_slow_peers() as u64),
            ("held_tails", self.get_holder().iterate_tails().len() as u64),
            ("held_tail_bytes", tail_usage.stored_bytes),
            ("held_tail_memory_bytes", tail_usage.memory_bytes),
            ("held_tail_budget_bytes", tail_usage.budget_bytes),
            ("pending_call_bytes", context.calls.get_pending_bytes() as u64),
            ("witness_queued_calls", witness.queued_calls as u64),
            ("witness_calls_in_flight", witness.calls_in_flight as u64),
            ("witness_window_calls", witness.window_calls as u64),
            ("witness_round_trip_us", context.witness.get_registers().get_round_trip().as_micros() as u64),
            ("probe_round_trip_us", context.witness.get_probes().get_round_trip().as_micros() as u64),
        ];
        let storage_metrics = context.storage.create_metrics(totals);
        let collect_metrics = |kind, values: &mut dyn Iterator<Item = (&'static str, u64)>| -> BTreeMap<String, u64> {
            let storage_values = storage_metrics.iter().filter(|metric| metric.kind == kind).map(|m| (m.name, m.value));
            values.chain(storage_values).map(|(name, value)| (name.to_owned(), value)).collect()
        };
        let archived_tails = self.context.tails.list_archived_tails(&self.context.metadata);
        let archive_hashes = context.storage.hash_archives(&archived_tails);
        let mut held_tail_groups: Vec<_> = self.get_holder().iterate_tails().map(|tail| tail.key.group_id.0).collect();
        held_tail_groups.dedup();
        let mut status = api::NodeStatus {
            replicas,
            held_tail_groups,
            bypassed: context.slowness.is_own_node_slow(),
            retained_tails: self.context.tails.list_retained_tails(),
            doubtful_tail_groups: self.context.tails.list_doubtful_groups(),
            peers: peers.collect(),
            inactive_reason: writer.get_inactive_reason().map(|reason| reason.to_string()).unwrap_or_default(),
            store_loss_reason: writer.get_store_loss().map(|loss| loss.to_string()).unwrap_or_default(),
            record_period_ms: context.witness.get_rollback_driver().get_period().as_millis() as u64,
            time: Some(api::ProcessTime {
                boot_id: context.process_id.boot_id.0,
                monotonic_ns: context.now.monotonic.0,
            }),
            unix_ms: if context.clock.has_confirmed_origin() { context.clock.estimate_unix_ms(context.now) } else { 0 },
            retention: Some(context.metadata.retention.unwrap_or_default()),
            disk_stall_ms: context.peers.get_disk_stall().as_millis() as u64,
            disk_space: Some(api::DiskSpace {
                full: context.storage.get_pressure().is_disk_full,
                spare_bytes: context.storage.get_usable_disk_bytes(),
                refused_replica_count: context.storage.count_replicas_without_space() as u32,
                archived_bytes: context.storage.get_quarantined_bytes()
                    + context.storage.count_tail_file_bytes(&archived_tails),
                orphaned_bytes: context.storage.get_orphaned_bytes(),
                ..Default::default()
            }),
            archive_hashes: archive_hashes.into_iter().map(|(group_id, hash)| (group_id.0, hash)).collect(),
            counters: collect_metrics(MetricKind::Counter, &mut context.counters.list_values().chain(witness_counters)),
            gauges: collect_metrics(MetricKind::Gauge, &mut gauges.into_iter().chain(context.clock.list_gauges())),
            ..Default::default()
        };
        context.stages.fill_status(context.now.monotonic, &mut status);
        status
    }
}
