//! Changes the retention policy, and determines which existing records a change would delete.

use std::collections::BTreeSet;

use serde::Serialize;
use twinlog_proto::v1::{ClusterMetadata, GetNodeStatusRequest, GroupState, NodeStatus, RetentionPolicy};

use crate::{
    AdminClient, ClusterEditor, ClusterError, MetadataChange, NodeReports,
    metadata::{limits::select_higher_limits, placement::list_used_nodes},
    reports::{GroupReplicas, find_leader, index_replicas},
};

/// What a retention policy would delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RetentionImpact {
    /// An upper bound. It includes the latest records of keys, which leave the history and stay readable.
    pub deleted_record_count: u64,
    pub affected_group_count: usize,
    /// The groups for which no current leader has answered.
    pub unknown_group_count: usize,
}

impl ClusterEditor {
    /// Sets `policy`, unless a concurrent edit has replaced `expected_policy`, from which it is derived.
    ///
    /// A node that misses the change keeps its limits. So unless the change only lowers limits, this fails after the
    /// edit if a node with replicas has not confirmed it.
    pub async fn replace_retention(
        &self,
        expected_policy: RetentionPolicy,
        policy: RetentionPolicy,
    ) -> Result<(), ClusterError> {
        let edit = |metadata: &mut ClusterMetadata, _: &NodeReports| {
            if ![expected_policy, policy].contains(&metadata.get_retention()) {
                return Err(ClusterError::RetentionChanged);
            }
            MetadataChange::SetRetention(policy).apply_to(metadata)
        };
        let (metadata, ()) = self.edit_metadata(edit).await?;
        if policy != expected_policy && select_higher_limits(expected_policy, policy) == expected_policy {
            return Ok(());
        }
        self.require_adoption(&metadata).await
    }

    /// Fails unless each node with replicas has the policy of `metadata`, or adopts it now.
    async fn require_adoption(&self, metadata: &ClusterMetadata) -> Result<(), ClusterError> {
        let mut node_ids = list_used_nodes(metadata);
        let reports = self.remove_current_nodes(metadata, &mut node_ids).await;
        self.distribute_metadata(metadata, |node_id| node_ids.contains(&node_id) && reports[&node_id].is_ok()).await;
        self.remove_current_nodes(metadata, &mut node_ids).await;
        if node_ids.is_empty() {
            return Ok(());
        }
        Err(ClusterError::RetentionNotConfirmed { node_ids: node_ids.into_iter().collect() })
    }

    /// Removes those of `node_ids` that report the policy of `metadata`, and returns the reports.
    async fn remove_current_nodes(&self, metadata: &ClusterMetadata, node_ids: &mut BTreeSet<u32>) -> NodeReports {
        let nodes: Vec<_> = metadata.nodes.iter().filter(|node| node_ids.contains(&node.node_id)).collect();
        let reports = self.admin.collect_health_reports(metadata.cluster_id, &nodes).await;
        // A store that has lost an edit uses its version again, so the version alone proves less than the policy.
        let is_current = |status: &NodeStatus| status.retention == Some(metadata.get_retention());
        node_ids.retain(|node_id| !matches!(reports.get(node_id), Some(Ok(status)) if is_current(status)));
        reports
    }
}

impl AdminClient {
    /// Returns what `policy` would delete by the limits that are stricter than those of `metadata`.
    pub async fn preview_retention(&self, metadata: &ClusterMetadata, policy: RetentionPolicy) -> RetentionImpact {
        let current_policy = metadata.get_retention();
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
        summarize_previews(metadata, &reports)
    }
}

fn summarize_previews(metadata: &ClusterMetadata, reports: &NodeReports) -> RetentionImpact {
    let count_records = |replicas: &GroupReplicas| {
        let (_, leader) = find_leader(replicas)?;
        // A peer that does not answer may have taken over, unless the leader has fenced it.
        let is_current = leader.state() == GroupState::Solo
            || leader.pair_node_ids.iter().all(|node_id| replicas.contains_key(node_id));
        Some(leader.retention_offset.filter(|_| is_current)?.saturating_sub(leader.start_offset))
    };
    let record_counts: Vec<u64> = index_replicas(metadata, reports).iter().filter_map(count_records).collect();
    RetentionImpact {
        deleted_record_count: record_counts.iter().sum(),
        affected_group_count: record_counts.iter().filter(|count| **count > 0).count(),
        unknown_group_count: metadata.get_group_count() - record_counts.len(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_editor, create_healthy_reports, create_metadata, get_node};

    #[tokio::test]
    async fn change_of_the_age_does_not_undo_a_concurrent_change_of_the_window() {
        let editor = create_editor();
        editor.witness.create_metadata(ClusterMetadata { format_version: 6, ..Default::default() }).await.unwrap();
        let initial_policy = RetentionPolicy::default();
        let expected_policy = RetentionPolicy { idempotency_window_ms: 1 << 40, ..initial_policy };
        editor.replace_retention(initial_policy, expected_policy).await.unwrap();
        let result =
            editor.replace_retention(initial_policy, RetentionPolicy { max_age_ms: 5, ..initial_policy }).await;
        assert!(matches!(result, Err(ClusterError::RetentionChanged)), "{result:?}");
        assert_eq!(editor.load_cluster().await.unwrap().0.metadata.retention, Some(expected_policy));
    }

    #[tokio::test]
    async fn silent_nodes_fail_a_raised_limit_and_its_repetition_but_no_lowered_limit() {
        let editor = create_editor();
        editor.witness.create_metadata(create_metadata(2, 1)).await.unwrap();
        let create_policy = |max_age_ms| RetentionPolicy { max_age_ms, ..RetentionPolicy::default() };
        editor.replace_retention(create_policy(0), create_policy(5)).await.unwrap();
        for (previous_age_ms, age_ms) in [(5, 6), (6, 0), (0, 0)] {
            let result = editor.replace_retention(create_policy(previous_age_ms), create_policy(age_ms)).await;
            let Err(ClusterError::RetentionNotConfirmed { node_ids }) = result else { panic!("{result:?}") };
            assert_eq!(node_ids, [0, 2]);
        }
    }

    #[test]
    fn preview_of_a_leader_whose_silent_peer_may_have_taken_over_is_unknown() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 0).replicas[0].retention_offset = Some(0);
        assert_eq!(summarize_previews(&metadata, &reports), RetentionImpact::default());
        reports.insert(1, Err("timeout".to_owned()));
        for (state, expected_count) in [(GroupState::Paired, 1), (GroupState::Unavailable, 1), (GroupState::Solo, 0)] {
            get_node(&mut reports, 0).replicas[0].set_state(state);
            assert_eq!(summarize_previews(&metadata, &reports).unknown_group_count, expected_count, "{state:?}");
        }
    }
}
