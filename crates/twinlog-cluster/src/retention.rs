//! Determines which existing records a change of the retention policy would delete.

use std::collections::BTreeMap;

use serde::Serialize;
use twinlog_proto::v1::{ClusterMetadata, GetNodeStatusRequest, ReplicaRole, RetentionPolicy};

use crate::AdminClient;

/// What a retention policy would delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RetentionImpact {
    /// An upper bound. It includes the latest records of keys, which leave the history and stay readable.
    pub deleted_record_count: u64,
    pub affected_group_count: usize,
    /// The groups for which no leader has answered.
    pub unknown_group_count: usize,
}

impl AdminClient {
    /// Returns what `policy` would delete by the limits that are stricter than those of `metadata`.
    pub async fn preview_retention(&self, metadata: &ClusterMetadata, policy: RetentionPolicy) -> RetentionImpact {
        let current_policy = metadata.retention.unwrap_or_default();
        // 0 is no limit.
        let select_stricter = |limit: u64, current: u64| if current == 0 || limit < current { limit } else { 0 };
        let stricter_limits = RetentionPolicy {
            max_age_ms: select_stricter(policy.max_age_ms, current_policy.max_age_ms),
            max_bytes: select_stricter(policy.max_bytes, current_policy.max_bytes),
            ..RetentionPolicy::default()
        };
        if stricter_limits == RetentionPolicy::default() {
            return RetentionImpact::default();
        }
        let request = GetNodeStatusRequest { retention_preview: Some(stricter_limits), ..Default::default() };
        let nodes: Vec<_> = metadata.nodes.iter().collect();
        let reports = self.request_reports(metadata.cluster_id, &nodes, &request).await;

        let mut counts_by_group = BTreeMap::<u32, u64>::new();
        for replica in reports.values().flatten().flat_map(|status| &status.replicas) {
            if let (ReplicaRole::Leader, Some(retention_offset)) = (replica.role(), replica.retention_offset) {
                let count = counts_by_group.entry(replica.group).or_default();
                *count = retention_offset.saturating_sub(replica.start_offset).max(*count);
            }
        }
        RetentionImpact {
            deleted_record_count: counts_by_group.values().sum(),
            affected_group_count: counts_by_group.values().filter(|count| **count > 0).count(),
            unknown_group_count: metadata.groups.len().saturating_sub(counts_by_group.len()),
        }
    }
}
