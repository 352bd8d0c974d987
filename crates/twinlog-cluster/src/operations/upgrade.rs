//! Raises the format version of a cluster once every node runs a release that supports it.

use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{ClusterMetadata, NodeStatus};

use crate::metadata::limits::select_higher_limits;
use crate::paced_calls::join_paced;
use crate::reports::{check_node_release, get_node_info};
use crate::{ClusterEditor, ClusterError, NodeReports};

/// The result of [`ClusterEditor::finalize_upgrade`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finalization {
    pub previous_version: u32,
    pub format_version: u32,
}

impl ClusterEditor {
    /// Returns what [`Self::finalize_upgrade`] would do or why it would be refused, and changes nothing.
    pub async fn preview_finalization(&self) -> Result<Finalization, ClusterError> {
        let (mut stored, mut reports) = self.load_cluster().await?;
        reports.extend(self.collect_empty_node_reports(&stored.metadata, &reports).await);
        let finalization = raise_format_version(&mut stored.metadata, &reports)?;
        if finalization.previous_version < finalization.format_version {
            self.witness.check_before_finalization().await?;
        }
        Ok(finalization)
    }

    /// Returns the releases of the members that run on an empty directory. They cannot join a migrated cluster
    /// before an edit has raised its stored format version.
    async fn collect_empty_node_reports(&self, metadata: &ClusterMetadata, reports: &NodeReports) -> NodeReports {
        let nodes = metadata.nodes.iter().filter(|node| get_node_info(node.node_id, reports).is_none());
        let infos = join_paced(nodes.map(|node| self.admin.get_node_info(&node.client_address))).await;
        let empty_infos = infos.into_iter().flatten().filter(|info| info.cluster_id == 0);
        empty_infos.map(|info| (info.node_id, Ok(NodeStatus { info: Some(info), ..NodeStatus::default() }))).collect()
    }

    /// Raises the format version to the newest one of this release, and returns once every node has that on disk.
    pub async fn finalize_upgrade(&self) -> Result<Finalization, ClusterError> {
        self.preview_finalization().await?;
        let (stored, reports) = self.load_cluster().await?;
        let group_ids = Vec::from_iter((0..).take(stored.metadata.get_group_count()).map(twinlog_consensus::GroupId));
        self.witness.prepare_register_writes(&group_ids).await?;
        let empty_node_reports = self.collect_empty_node_reports(&stored.metadata, &reports).await;
        let edit = |metadata: &mut ClusterMetadata, reports: &NodeReports| {
            let mut reports = reports.clone();
            reports.extend(empty_node_reports.clone());
            raise_format_version(metadata, &reports)
        };
        let (metadata, finalization) = self.edit_metadata(edit).await?;
        let failures = self.admin.distribute_metadata(&metadata, |_| true).await;
        if failures.is_empty() {
            return Ok(finalization);
        }
        let reasons = failures.iter().map(ToString::to_string).collect();
        Err(ClusterError::UpgradeNotConfirmed { format_version: finalization.format_version, reasons })
    }
}

/// Sets the newest format version in `metadata`, unless one of its nodes is not known to support that.
fn raise_format_version(metadata: &mut ClusterMetadata, reports: &NodeReports) -> Result<Finalization, ClusterError> {
    let (previous_version, format_version) = (metadata.format_version, ClusterVersion::NEWEST.get_number());
    if previous_version < format_version {
        let node_ids = metadata.nodes.iter().map(|node| node.node_id);
        let check =
            |node_id| check_node_release(node_id, reports).and_then(|()| check_limits(metadata, node_id, reports));
        let reasons: Vec<_> = node_ids.filter_map(|node_id| check(node_id).err()).collect();
        if !reasons.is_empty() {
            return Err(ClusterError::UpgradeBlocked { format_version, reasons });
        }
        metadata.format_version = format_version;
    }
    Ok(Finalization { previous_version, format_version })
}

/// The upgrade gives every retention limit a new version, which would hide an edit that the store has lost.
fn check_limits(metadata: &ClusterMetadata, node_id: u32, reports: &NodeReports) -> Result<(), String> {
    let stored_policy = metadata.get_retention();
    match reports.get(&node_id).and_then(|report| report.as_ref().ok()?.retention) {
        Some(policy) if select_higher_limits(stored_policy, policy) != stored_policy => Err(format!(
            "node {node_id} has higher retention limits than the witness store, which needs `twinlog cluster \
             rebuild-store` if it was restored"
        )),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{NodeDescriptor, NodeInfo};

    use super::*;
    use crate::{metadata::check_editable, reports::find_format_version};

    fn create_metadata(format_version: u32) -> ClusterMetadata {
        let nodes = (0..3).map(|node_id| NodeDescriptor { node_id, ..NodeDescriptor::default() }).collect();
        ClusterMetadata { format_version, nodes, ..ClusterMetadata::default() }
    }

    fn create_report(node_id: u32, format_version: u32, newest_format_version: u32) -> Result<NodeStatus, String> {
        let info = NodeInfo {
            node_id,
            format_version,
            newest_format_version,
            release: format!("0.{newest_format_version}.0"),
            ..NodeInfo::default()
        };
        Ok(NodeStatus { info: Some(info), ..NodeStatus::default() })
    }

    #[test]
    fn every_old_or_silent_node_blocks_the_upgrade_and_is_named() {
        let reports = [(0, create_report(0, 1, 7)), (1, create_report(1, 6, 6)), (2, Err("refused".into()))].into();
        let mut metadata = create_metadata(1);
        let message = raise_format_version(&mut metadata, &reports).unwrap_err().to_string();
        assert!(message.contains("node 1 runs twinlog 0.6.0") && message.contains("node 2 does not answer (refused)"));
        assert!(!message.contains("node 0"), "{message}");
        assert_eq!(metadata, create_metadata(1));
    }

    #[test]
    fn version_rises_once() {
        let reports = (0..3).map(|node_id| (node_id, create_report(node_id, 2, 7))).collect();
        let mut metadata = create_metadata(2);
        for previous_version in [2, 7] {
            let expected = Finalization { previous_version, format_version: 7 };
            assert_eq!(raise_format_version(&mut metadata, &reports).unwrap(), expected);
            assert_eq!(metadata, create_metadata(7));
        }
    }

    #[test]
    fn one_node_proves_the_newer_version() {
        let reports = [(0, create_report(0, 1, 2)), (1, create_report(1, 2, 2)), (2, Err("refused".into()))].into();
        assert_eq!(find_format_version(&create_metadata(1), &reports), 2);
    }

    #[test]
    fn metadata_of_a_later_release_is_not_edited() {
        let message = check_editable(&create_metadata(99)).unwrap_err().to_string();
        assert!(message.contains("format version 99 is not supported"), "{message}");
    }

    #[test]
    fn node_with_a_higher_limit_than_the_store_blocks_the_upgrade() {
        let retention = Some(twinlog_proto::v1::RetentionPolicy { max_age_ms: 8, ..Default::default() });
        let mut reports: NodeReports = (0..3).map(|node_id| (node_id, create_report(node_id, 6, 7))).collect();
        crate::test_support::get_node(&mut reports, 1).retention = Some(Default::default());
        let error =
            raise_format_version(&mut ClusterMetadata { retention, ..create_metadata(3) }, &reports).unwrap_err();
        assert!(error.to_string().contains("node 1 has higher retention limits"), "{error}");
    }
}
