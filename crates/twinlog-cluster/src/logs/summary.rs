//! The state of each log, from the reports of the nodes.

use std::collections::BTreeMap;

use serde::Serialize;
use twinlog_proto::LogView;
use twinlog_proto::v1::{Access, ClusterMetadata, LogRouting, LogState, ReplicaStatus};

use crate::NodeReports;
use crate::status::{GroupReplicas, ReplicasByGroup, find_leader, has_two_intact_copies, index_replicas};

/// The settings and the contents of one log. The sums leave out the groups that have no leader.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LogSummary {
    pub name: String,
    /// Also the cluster-wide ID of the log's group 0.
    pub log_id: u32,
    /// `creating`, `active` or `deleting`.
    pub state: &'static str,
    /// `key`, `group` or `key-or-group`.
    pub routing: &'static str,
    pub group_count: usize,
    pub single_copy_group_count: usize,
    pub unavailable_group_count: usize,
    /// The records that have not been trimmed.
    pub record_count: u64,
    /// The records that no archive has, whether they are trimmed or not.
    pub unarchived_record_count: u64,
    /// The disk space of one copy.
    pub stored_bytes: u64,
    pub max_age_ms: u64,
    pub max_bytes: u64,
    pub idempotency_window_ms: u64,
    /// `read` or `write`, by certificate name.
    pub grants: BTreeMap<String, &'static str>,
}

/// Returns the default log, and then the named ones in whichever state they are.
pub(crate) fn summarize_logs(metadata: &ClusterMetadata, replicas_by_group: &ReplicasByGroup) -> Vec<LogSummary> {
    let named_logs = metadata.logs.iter().map(|log| (log.get_view(), log.state()));
    let logs = std::iter::once((metadata.get_default_log(), LogState::Active)).chain(named_logs);
    logs.map(|(log, state)| summarize_log(&log, state, replicas_by_group)).collect()
}

pub(super) fn summarize_log(log: &LogView, state: LogState, replicas_by_group: &ReplicasByGroup) -> LogSummary {
    let describe_access = |access| Access::try_from(access).unwrap_or_default().get_short_name();
    let grants = log.get_access_list().grants.into_iter();
    let mut summary = LogSummary {
        name: log.name.to_owned(),
        log_id: log.log_id,
        state: match state {
            LogState::Reserved | LogState::Starting => "creating",
            LogState::Active => "active",
            LogState::Deleting => "deleting",
        },
        routing: match log.routing {
            LogRouting::KeyOrGroup => "key-or-group",
            LogRouting::Key => "key",
            LogRouting::Group => "group",
        },
        group_count: log.placements.len(),
        unavailable_group_count: log.placements.len(),
        max_age_ms: log.retention.max_age_ms,
        max_bytes: log.retention.max_bytes,
        idempotency_window_ms: log.retention.get_idempotency_window().as_millis() as u64,
        grants: grants.map(|(certificate_name, access)| (certificate_name, describe_access(access))).collect(),
        ..LogSummary::default()
    };
    for (_, replicas) in replicas_by_group.range(log.get_group_ids()) {
        let Some((_, leader)) = find_leader(replicas) else { continue };
        summary.unavailable_group_count -= 1;
        summary.single_copy_group_count += usize::from(!has_two_intact_copies(replicas, leader));
        summary.record_count += leader.end_offset.saturating_sub(leader.start_offset);
        summary.unarchived_record_count += leader.end_offset.saturating_sub(get_archived_offset(leader));
        summary.stored_bytes += leader.stored_bytes;
    }
    summary
}

/// Each archive has a holding cursor.
fn get_archived_offset(leader: &ReplicaStatus) -> u64 {
    leader.cursors.iter().filter(|cursor| cursor.holding).map(|cursor| cursor.offset).max().unwrap_or(0)
}

/// Returns how many groups of the log `log_id` could not yet survive the loss of either replica.
pub fn count_unready_groups(metadata: &ClusterMetadata, reports: &NodeReports, log_id: u32) -> usize {
    let replicas_by_group = index_replicas(metadata, reports);
    let is_ready = |replicas: &GroupReplicas| {
        let is_verified = |node_id| replicas.get(node_id).is_some_and(|replica| !replica.unverified && !replica.old);
        find_leader(replicas).is_some_and(|(_, leader)| {
            has_two_intact_copies(replicas, leader) && leader.pair_node_ids.iter().all(is_verified)
        })
    };
    let group_ids = metadata.find_log_descriptor(log_id).into_iter().flat_map(|log| log.get_view().get_group_ids());
    group_ids.filter(|group_id| !replicas_by_group.get(group_id).is_some_and(is_ready)).count()
}
