//! The steps of `twinlog log create` and `twinlog log delete`, with the real edits of `twinlog-cluster` (R18).
//!
//! The load and the checkers know only group IDs. A request gets its log and its group number when it reaches a node.

use std::ops::Range;

use rand::Rng;
use twinlog_cluster::{
    NewLog, activate_log, build_log_registers, count_unready_groups, mark_log_deleted, reserve_log, start_log,
};
use twinlog_proto::v1::{
    ClusterMetadata, GroupPlacement, LogRouting, LogState, NodeInfo, call::Request, call_reply::Result as CallResult,
};

use crate::{Simulation, Violation, violation::violation};

impl Simulation {
    /// Reserves a log, creates its registers and starts it. Returns its ID, or `None` if that is refused.
    pub fn start_log(&mut self, name: &str, group_count: u32) -> Result<Option<u32>, Violation> {
        let (mut reports, mut metadata) = (self.collect_reports()?, ClusterMetadata::clone(self.get_metadata()));
        // A node adds its identity to the status of its shard.
        for (&node_id, status) in
            reports.iter_mut().filter_map(|(node_id, report)| Some((node_id, report.as_mut().ok()?)))
        {
            status.info = Some(NodeInfo {
                node_id,
                storage_id: self.nodes[node_id as usize].storage_id.0,
                ..NodeInfo::default()
            });
        }
        let new_log =
            NewLog { name: name.into(), group_count, routing: LogRouting::Group, retention: self.config.retention };
        let Ok(log_id) = reserve_log(&mut metadata, &reports, &new_log) else { return Ok(None) };
        tracing::info!(time = ?self.now, name, log_id, "the operator starts a log");
        self.checker.add_groups(group_count as usize);
        self.store.create_registers(build_log_registers(&metadata, log_id).into_iter().map(|(_, register)| register));
        let store_id = metadata.store_id;
        start_log(&mut metadata, log_id, store_id).map_err(|error| violation!(Stability, "{error}"))?;
        self.commit_edit(metadata);
        Ok(Some(log_id))
    }

    /// Activates a started log if its groups are ready, and returns whether they are. The load then uses it too.
    pub fn try_activate_log(&mut self, log_id: u32) -> Result<bool, Violation> {
        let (reports, mut metadata) = (self.collect_reports()?, ClusterMetadata::clone(self.get_metadata()));
        if count_unready_groups(&metadata, &reports, log_id) > 0 {
            return Ok(false);
        }
        activate_log(&mut metadata, log_id).map_err(|error| violation!(Stability, "{error}"))?;
        self.commit_edit(metadata);
        Ok(true)
    }

    /// Deletes a log and its registers.
    pub fn delete_log(&mut self, log_id: u32) {
        tracing::info!(time = ?self.now, log_id, "the operator deletes a log");
        let mut metadata = ClusterMetadata::clone(self.get_metadata());
        mark_log_deleted(&mut metadata, log_id);
        for group in metadata.find_log_descriptor(log_id).into_iter().flat_map(|log| log.get_view().get_group_ids()) {
            self.store.contents.registers[group as usize] = None;
            self.checker.record_deletion(group as usize);
        }
        self.commit_edit(metadata);
    }

    /// Returns whether the step that has produced `result` has also removed its replica, because the log is deleted. The
    /// checkers observe storage after each step, so they cannot know what that replica committed last.
    pub(crate) fn is_from_discarded_replica(&self, node_id: u32, result: &CallResult) -> bool {
        let group = result.get_header().map(|header| header.log_id + header.group);
        group.is_some_and(|group| {
            self.get_metadata().is_deleted_group(group) && self.get_replica(node_id, group).is_none()
        })
    }

    /// Returns the IDs of the groups that accept calls.
    pub fn list_active_groups(&self) -> Vec<u32> {
        list_active_ranges(self.get_metadata()).flatten().collect()
    }

    /// Returns the ID of a random group that accepts calls.
    pub(crate) fn draw_active_group(&mut self) -> u32 {
        let group_count: usize = list_active_ranges(self.get_metadata()).map(|group_ids| group_ids.len()).sum();
        let index = self.random.random_range(0..group_count as u32);
        list_active_ranges(self.get_metadata()).flatten().nth(index as usize).expect("index is below group_count")
    }

    /// Returns the last placement that `group` has had. Clients keep calling a deleted group for a while.
    pub(crate) fn get_placement(&self, group: u32) -> GroupPlacement {
        let mut versions = self.metadata_versions.values().rev();
        versions.find_map(|metadata| metadata.get_placement(group)).expect("the group has existed")
    }

    /// Replaces the group ID in `request` by the log and the group number that a client would send.
    pub(crate) fn address_request(&self, request: &mut Request) {
        let group = match request {
            Request::Append(append) => append.group.as_mut(),
            Request::Get(get) => get.group.as_mut(),
            Request::Read(read) => Some(&mut read.group),
            Request::Scan(scan) => Some(&mut scan.group),
            Request::Trim(trim) => Some(&mut trim.group),
            _ => None,
        };
        let Some(group) = group else { return };
        let log;
        (log, *group) = self.find_log_and_number(*group);
        *request.get_log_mut() = log;
    }

    pub(crate) fn find_log_and_number(&self, group: u32) -> (String, u32) {
        let mut versions = self.metadata_versions.values().rev();
        let log = versions.find_map(|metadata| metadata.find_log_of_group(group)).expect("the group has existed");
        (log.get_pinned_name(), group - log.log_id)
    }
}

fn list_active_ranges(metadata: &ClusterMetadata) -> impl Iterator<Item = Range<u32>> {
    let named_logs = metadata.logs.iter().filter(|log| log.state() == LogState::Active).map(|log| log.get_view());
    std::iter::once(metadata.get_default_log()).chain(named_logs).map(|log| log.get_group_ids())
}
