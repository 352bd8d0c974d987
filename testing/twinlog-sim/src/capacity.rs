//! Disks of a limited size and the operator who frees them, and loads that fill memtables and frames.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::GroupId;
use twinlog_proto::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS};
use twinlog_proto::v1::{AppendRequest, DeleteCursorRequest, NewRecord, RetentionPolicy, TrimRequest, call::Request};
use twinlog_state_machine::Cursor;
use twinlog_storage::{FileSystem, PAGE_BYTES};

use crate::{Fault, Simulation, SimulationConfig, Violation, config::choose};

/// The share of the seeds whose disks are small from the start.
const SMALL_DISK_PERCENTAGE: u32 = 15;
/// The retention with which the operator frees a disk.
const RETAINED_BYTES: u64 = 2 << 10;
/// Each append that fills a memtable has this size.
const LARGE_APPEND_BYTES: usize = 48 << 10;
/// The simulation puts this many bytes before the first value of an append.
const VALUE_PREFIX_BYTES: usize = 8;

impl SimulationConfig {
    /// Gives some seeds disks that their load fills within seconds. It leaves the other draws of a seed as they are.
    pub(crate) fn draw_disk_capacity(&mut self) {
        let random = &mut SmallRng::seed_from_u64(self.seed.rotate_left(32));
        if !random.random_ratio(SMALL_DISK_PERCENTAGE, 100) {
            return;
        }
        self.group_count = self.group_count.min(3);
        (self.request_rate, self.max_value_bytes, self.cold_key_count) = (150.0, 600, 10);
        (self.retention.max_bytes, self.retention.max_age_ms) = (0, 0);
        self.retention.idempotency_window_ms = 200;
        self.has_client_trims = false;
        // As with the defaults, the reserve exceeds what the peers can send before they learn of a full disk.
        (self.storage.min_free_disk_bytes, self.shard.replication_window_bytes) = (256 << 10, 8 << 10);
        let common_bytes = choose(random, &[500 << 10, 580 << 10]);
        let draw_capacity = |_| choose(random, &[Some(common_bytes), Some(common_bytes), Some(660 << 10), None]);
        self.disk_capacities = (0..self.node_count).map(draw_capacity).collect();
    }
}

impl Simulation {
    /// Limits the total size of the node's files.
    pub fn set_disk_capacity(&mut self, node_id: u32, capacity_bytes: Option<u64>) {
        let node = &mut self.nodes[node_id as usize];
        node.disk_capacity_bytes = capacity_bytes;
        node.file_system.set_capacity(capacity_bytes);
    }

    /// Lets another program take all but `free_bytes` of the node's disk.
    pub(crate) fn take_disk_space(&mut self, node_id: u32, free_bytes: u64) {
        let node = &self.nodes[node_id as usize];
        let has_reserve =
            node.file_system.list_files().is_ok_and(|files| files.iter().any(|(name, _)| name == "reserve"));
        if node.disk_capacity_bytes.is_some() && !has_reserve {
            // A program that also takes the released reserve leaves nothing to free space with, as documented.
            return;
        }
        let capacity_bytes = node.file_system.get_used_bytes() + free_bytes;
        self.set_disk_capacity(node_id, Some(capacity_bytes.min(node.disk_capacity_bytes.unwrap_or(u64::MAX))));
    }

    pub(crate) fn has_limited_disk(&self) -> bool {
        self.nodes.iter().any(|node| node.disk_capacity_bytes.is_some())
    }

    /// Returns whether a node refuses appends or a replica for lack of space.
    pub fn has_full_disk(&mut self) -> Result<bool, Violation> {
        let mut spaces = self.collect_reports()?.into_values().flatten().filter_map(|status| status.disk_space);
        Ok(spaces.any(|space| space.full || space.refused_replica_count > 0))
    }

    /// Lets the operator end a full disk with a trim or with retention. Returns whether there was one.
    pub(crate) fn free_full_disks(&mut self) -> Result<bool, Violation> {
        if !self.has_limited_disk() {
            return Ok(false);
        }
        for node_id in 0..self.config.node_count {
            self.enlarge_undersized_disk(node_id);
        }
        if self.enlarge_disks_for_tails()? {
            return Ok(true);
        }
        if !self.has_full_disk()? {
            return Ok(false);
        }
        self.release_backup_cursors()?;
        self.delete_holding_cursor()?;
        if self.config.seed.is_multiple_of(2) {
            self.statistics.add_count("full_disk_trims", 1);
            self.trim_all_groups()?;
            // The cursors advance with each step of a catch-up.
            for _ in 0..10 {
                if !self.trim_to_repair_cursors()? {
                    break;
                }
                self.run_for(Duration::from_millis(250))?;
            }
        } else {
            self.statistics.add_count("full_disk_retentions", 1);
            let retention = RetentionPolicy { max_bytes: RETAINED_BYTES, ..self.config.retention };
            self.set_retention(retention);
        }
        Ok(true)
    }

    /// Enlarges each disk whose node says that a tail does not fit, since a group without a leader cannot trim. Returns whether
    /// there was one.
    fn enlarge_disks_for_tails(&mut self) -> Result<bool, Violation> {
        let mut reports = self.collect_reports()?;
        reports.retain(|node_id, status| {
            // A survivor has every committed entry, and must lead without more space.
            let lacks_committed_entries = |group: u32| {
                let committed_count = self.checker.get_history(group as usize).1.entry_ids.len() as u64;
                self.get_replica(*node_id, group)
                    .is_some_and(|replica| replica.get_log().get_last_index().0 < committed_count)
            };
            let mut replicas = status.iter().flat_map(|status| &status.replicas);
            replicas.any(|replica| {
                replica.tail_check.as_ref().is_some_and(|check| check.description.contains("does not fit"))
                    && lacks_committed_entries(replica.group)
            })
        });
        for node_id in reports.keys() {
            self.statistics.add_count("disks_enlarged_for_tails", 1);
            self.set_disk_capacity(*node_id, None);
        }
        Ok(!reports.is_empty())
    }

    /// Sets `state_sync_bytes_per_second` for the processes that start from now on.
    pub fn set_transfer_rate(&mut self, bytes_per_second: u64) {
        self.config.storage.state_sync_bytes_per_second = bytes_per_second;
    }

    /// Gives up the records that leaders keep for a repair, as the runbook says for a full disk.
    pub fn delete_repair_cursors(&mut self) -> Result<(), Violation> {
        for group in self.list_groups_with_repair_cursor() {
            let request = DeleteCursorRequest {
                group,
                name: Cursor::REPAIR_NAME.into(),
                holding: true,
                no_forward: true,
                cursor_version: None,
            };
            self.execute_request(group, request.into())?;
        }
        Ok(())
    }

    /// Returns the groups in which a running replica has applied the cursor [`Cursor::REPAIR_NAME`].
    pub fn list_groups_with_repair_cursor(&self) -> Vec<u32> {
        (0..self.config.group_count).filter(|group| self.find_repair_offset(*group).is_some()).collect()
    }

    /// Returns the highest offset of that cursor on a running replica of `group`.
    fn find_repair_offset(&self, group: u32) -> Option<u64> {
        let processes = (0..self.config.node_count).filter_map(|node_id| self.get_process(node_id));
        let logs = processes.filter_map(|process| process.shard.get_storage().get_log(GroupId(group)));
        logs.filter_map(|log| log.get_state().get_cursors().find_repair_offset()).max()
    }

    /// Returns the use of each limited disk, for the message of a violation.
    pub fn describe_limited_disks(&mut self) -> String {
        let reports = self.collect_reports().unwrap_or_default();
        let mut description = String::new();
        for (node_id, node) in (0..).zip(&self.nodes) {
            let Some(capacity_bytes) = node.disk_capacity_bytes else { continue };
            let mut bytes_by_kind = BTreeMap::<String, u64>::new();
            for (name, size) in node.file_system.list_files().unwrap_or_default() {
                *bytes_by_kind.entry(name.trim_start_matches(char::is_numeric).to_owned()).or_default() += size;
            }
            description += &format!("\n  disk {node_id} of {capacity_bytes} bytes: {bytes_by_kind:?}");
            let Some(Ok(status)) = reports.get(&node_id) else { continue };
            let gauges = ["storage_unflushed_bytes", "storage_memtable_bytes"].map(|name| status.gauges.get(name));
            description += &format!(", {:?}, unflushed and memtable bytes {gauges:?}", status.disk_space);
            for replica in &status.replicas {
                let offsets = replica.start_offset..replica.end_offset;
                description += &format!(", group {} has {offsets:?} in {} bytes", replica.group, replica.stored_bytes);
            }
        }
        description
    }

    /// Trims the whole history of every group that has a leader.
    pub fn trim_all_groups(&mut self) -> Result<(), Violation> {
        for group in 0..self.config.group_count {
            let (generation, history) = self.checker.get_history(group as usize);
            let (before_offset, generation) = (history.get_end_offset(), generation.0);
            let request = TrimRequest { group, before_offset, generation, no_forward: true };
            self.execute_request(group, Request::Trim(request))?;
        }
        Ok(())
    }

    /// Trims each group with the cursor [`Cursor::REPAIR_NAME`] up to that, which is the offset that `HELD_BY_CURSOR` names.
    /// Returns whether there was one.
    fn trim_to_repair_cursors(&mut self) -> Result<bool, Violation> {
        let groups = self.list_groups_with_repair_cursor();
        for &group in &groups {
            if let Some(before_offset) = self.find_repair_offset(group) {
                let generation = self.checker.get_history(group as usize).0.0;
                self.execute_request(group, TrimRequest { group, before_offset, generation, no_forward: true }.into())?;
            }
        }
        Ok(!groups.is_empty())
    }

    /// Changes the retention of the cluster.
    pub fn set_retention(&mut self, retention: RetentionPolicy) {
        self.config.retention = retention;
        self.change_cluster(Some(MetadataChange::SetRetention(retention)), MoveGoal::default());
    }

    /// Enlarges a disk that would be full after any trim, to the size that would not be.
    pub(crate) fn enlarge_undersized_disk(&mut self, node_id: u32) {
        let Some(capacity_bytes) = self.nodes[node_id as usize].disk_capacity_bytes else { return };
        // A forced recovery quarantines a replica of any size for good.
        if !self.operator.recovering_groups.is_empty() {
            self.set_disk_capacity(node_id, None);
            return;
        }
        let min_bytes = self.compute_min_capacity(node_id);
        if capacity_bytes < min_bytes {
            self.statistics.add_count("enlarged_disks", 1);
            self.set_disk_capacity(node_id, Some(min_bytes));
        }
    }

    fn compute_min_capacity(&self, node_id: u32) -> u64 {
        let (node, storage) = (&self.nodes[node_id as usize], &self.config.storage);
        let files = node.file_system.list_files().unwrap_or_default();
        let manifest_bytes = files.iter().find(|(name, _)| name == "manifest").map_or(0, |(_, size)| *size);
        // The nodes must empty their outboxes without more space.
        let manifest_bytes = manifest_bytes.saturating_sub(self.count_outbox_bytes(node_id)).max(2 * PAGE_BYTES as u64);
        let node_file_bytes = 2 * PAGE_BYTES as u64;
        // The manifest and its successor, and the reserve file with its room for two more.
        let metadata_bytes = node_file_bytes + 4 * manifest_bytes + 2 * storage.segment_bytes;
        let largest_value_bytes = 30 * self.config.max_value_bytes as u64;
        let wal_bytes = 4 * storage.max_wal_file_bytes + largest_value_bytes;
        let group_sizes = (0..self.config.group_count).map(|group| self.estimate_untrimmable_bytes(group));
        // A snapshot is staged beside the replica that it replaces.
        let data_bytes = group_sizes.clone().sum::<u64>() + group_sizes.max().unwrap_or(0);
        // Each file is padded to whole pages, which matters only at the sizes of a simulation.
        let padding_bytes = files.iter().filter(|(_, size)| *size == PAGE_BYTES as u64).count().min(32) * PAGE_BYTES;
        let min_bytes =
            storage.min_free_disk_bytes * 9 / 8 + metadata_bytes + wal_bytes + data_bytes + padding_bytes as u64;

        // A node's own writes must leave the space that a trim needs.
        let initial_capacity_bytes = self.config.disk_capacities.get(node_id as usize).copied().flatten();
        if initial_capacity_bytes.is_some() && node.disk_capacity_bytes >= initial_capacity_bytes {
            return min_bytes;
        }
        // Another program can take that space. A trim is then logged behind the writes that wait for it.
        let metrics = node.process.iter().flat_map(|process| process.shard.get_storage().get_metrics());
        let is_unwritten = |name| ["storage_unflushed_bytes", "storage_memtable_bytes"].contains(&name);
        let unwritten_bytes: u64 = metrics.filter(|metric| is_unwritten(metric.name)).map(|metric| metric.value).sum();
        if unwritten_bytes > storage.min_free_disk_bytes / 2 {
            return min_bytes.max(node.file_system.get_used_bytes() + unwritten_bytes + metadata_bytes);
        }
        min_bytes
    }

    /// Returns a lower bound of the space that the node's outboxes take in a manifest.
    fn count_outbox_bytes(&self, node_id: u32) -> u64 {
        const MIN_CREDIT_BYTES: u64 = 32;
        let Some(storage) = self.get_process(node_id).map(|process| process.shard.get_storage()) else { return 0 };
        let logs = (0..self.config.group_count).filter_map(|group| storage.get_log(GroupId(group)));
        2 * MIN_CREDIT_BYTES * logs.map(|log| log.get_state().get_ledger().get_outbox().len() as u64).sum::<u64>()
    }

    fn estimate_untrimmable_bytes(&self, group: u32) -> u64 {
        /// The framing of a record that outlives a trim, or of a producer's expiry, with its rows in the key index.
        const OVERHEAD_BYTES: u64 = 100;
        let history = self.checker.get_history(group as usize).1;
        let latest_records = history.list_keys().filter_map(|key| history.find_latest_record(key, u64::MAX));
        let record_bytes: u64 = latest_records.map(|record| record.value.len() as u64 + OVERHEAD_BYTES).sum();
        // Every transfer and at most half of the other appends have an idempotency key, which outlives the run unless the
        // window is short.
        let has_long_window = self.config.retention.get_idempotency_window() > Duration::from_secs(10);
        let key_share = if has_long_window { (1.0 + self.config.transfer_share) / 2.0 } else { 0.0 };
        let idempotency_key_count = (history.append_indexes.len() as f64 * key_share) as usize;
        let hold_count = history.ledger.list_open_holds(&history.records, u64::MAX).len();
        // A hold has a record and a timer.
        let item_count = history.count_expired_producers() + idempotency_key_count + 2 * hold_count;
        let live_bytes = record_bytes + item_count as u64 * OVERHEAD_BYTES;
        // Replaced records stay until they are half of the live ones, and retention keeps one segment too many.
        live_bytes * 3 / 2 + self.config.storage.segment_bytes + 2 * PAGE_BYTES as u64
    }

    /// Fills the memtables and sends the largest append, if the memory budget is the smallest, and neither a
    /// disk nor catch-up has a limit that is scaled to small records.
    /// Returns the time at which the last stalled flush has ended.
    pub(crate) fn overload_nodes(&mut self, random: &mut impl Rng) -> Duration {
        if self.has_limited_disk() || self.is_catch_up_throttled() || self.config.storage.memory_budget_bytes > 1 << 20
        {
            return self.now;
        }
        let stall_duration = Duration::from_millis(choose(random, &[500, 2000, 6000]));
        self.fill_memtables(stall_duration);
        self.submit_largest_append(random.random_range(0..self.config.group_count));
        self.now + 2 * stall_duration
    }

    /// Stalls every disk for `duration`, while each node gets more appends than its memtable can hold.
    pub fn fill_memtables(&mut self, duration: Duration) {
        self.statistics.add_count("memtable_overloads", 1);
        for node_id in 0..self.config.node_count {
            self.inject_fault(Fault::SlowDisk { node_id, delay: duration }, duration);
        }
        let append_count = self.config.storage.memory_budget_bytes as usize / 2 / LARGE_APPEND_BYTES;
        for group in (0..self.config.group_count.min(2)).cycle().take(2 * append_count) {
            self.submit_unkeyed_append(group, 1, LARGE_APPEND_BYTES);
        }
    }

    /// Sends an append with the most records and bytes that the API allows.
    pub fn submit_largest_append(&mut self, group: u32) {
        self.statistics.add_count("largest_appends", 1);
        self.submit_unkeyed_append(group, MAX_APPEND_RECORDS, MAX_APPEND_BYTES / MAX_APPEND_RECORDS);
    }

    fn submit_unkeyed_append(&mut self, group: u32, record_count: usize, value_bytes: usize) {
        let get_size = |position| if position == 0 { value_bytes - VALUE_PREFIX_BYTES } else { value_bytes };
        let records = (0..record_count).map(|position| NewRecord::put("", vec![b'x'; get_size(position)]));
        let generation = self.checker.get_history(group as usize).0.0;
        let request = AppendRequest { group: Some(group), generation, ..AppendRequest::new(records) };
        self.submit_request(group, Request::Append(request));
    }
}
