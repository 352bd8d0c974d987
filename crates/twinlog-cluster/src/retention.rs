//! Changes the retention policy, and determines which existing records a change would delete.

use std::collections::BTreeMap;

use serde::Serialize;
use twinlog_proto::v1::{ClusterMetadata, GetNodeStatusRequest, ReplicaRole, RetentionPolicy};

use crate::{AdminClient, ClusterEditor, ClusterError, MetadataChange, NodeReports};

/// What a retention policy would delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RetentionImpact {
    /// An upper bound. It includes the latest records of keys, which leave the history and stay readable.
    pub deleted_record_count: u64,
    pub affected_group_count: usize,
    /// The groups for which no leader has answered.
    pub unknown_group_count: usize,
}

impl ClusterEditor {
    /// Sets `policy`, unless a concurrent edit has replaced `expected_policy`, from which it is derived.
    pub async fn replace_retention(
        &self,
        expected_policy: RetentionPolicy,
        policy: RetentionPolicy,
    ) -> Result<(), ClusterError> {
        let edit = |metadata: &mut ClusterMetadata, _: &NodeReports| {
            if ![expected_policy, policy].contains(&metadata.retention.unwrap_or_default()) {
                return Err(ClusterError::RetentionChanged);
            }
            MetadataChange::SetRetention(policy).apply_to(metadata)
        };
        self.edit_metadata(edit).await.map(drop)
    }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use twinlog_net::Network;
    use twinlog_witness::{MemoryStore, Witness};

    use super::*;

    #[tokio::test]
    async fn change_of_the_age_does_not_undo_a_concurrent_change_of_the_window() {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        witness.create_metadata(ClusterMetadata { format_version: 3, ..Default::default() }).await.unwrap();
        let editor = ClusterEditor { admin: AdminClient::new(Network::default()), witness };
        let initial_policy = RetentionPolicy::default();
        let expected_policy = RetentionPolicy { idempotency_window_ms: 1 << 40, ..initial_policy };
        editor.replace_retention(initial_policy, expected_policy).await.unwrap();
        let result =
            editor.replace_retention(initial_policy, RetentionPolicy { max_age_ms: 5, ..initial_policy }).await;
        assert!(matches!(result, Err(ClusterError::RetentionChanged)), "{result:?}");
        assert_eq!(editor.load_cluster().await.unwrap().0.metadata.retention, Some(expected_policy));
    }
}
