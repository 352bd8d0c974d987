//! The operator's procedures for logs. Each can be interrupted at any step, and run again.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use twinlog_consensus::GroupId;
use twinlog_proto::parse_log_selector;
use twinlog_proto::v1::{Access, ClusterMetadata, GetNodeStatusRequest, LogDescriptor, LogState};

use super::edits::{find_undeleted_log, set_grant};
use super::summary::summarize_log;
use super::{
    LogError, LogSummary, NewLog, activate_log, build_log_registers, count_unready_groups, mark_log_deleted,
    reserve_log, start_log,
};
use crate::status::index_replicas;
use crate::{ClusterEditor, ClusterError, NodeReports};

const START_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl ClusterEditor {
    /// Creates `new_log`, and returns its ID once it accepts writes. Its groups get `start_timeout` to pair.
    pub async fn create_log(&self, new_log: &NewLog, start_timeout: Duration) -> Result<u32, ClusterError> {
        let (metadata, log_id) =
            self.edit_metadata(|metadata, reports| reserve_log(metadata, reports, new_log)).await?;
        let registers = build_log_registers(&metadata, log_id);
        self.witness.add_registers(&registers).await?;
        match self.start_groups(log_id, metadata.store_id, start_timeout).await {
            Err(ClusterError::Log(error)) => {
                self.remove_log(log_id, |_, _| Ok(())).await?;
                // Another command may have purged the log before these registers were written.
                self.witness.delete_registers(registers.iter().map(|(group_id, _)| *group_id)).await?;
                Err(error.into())
            }
            result => self.purge_deleted_logs(&result?).await.map(|()| log_id),
        }
    }

    /// Takes a reserved log to the state in which it accepts calls, and returns that metadata.
    async fn start_groups(
        &self,
        log_id: u32,
        store_id: u64,
        timeout: Duration,
    ) -> Result<ClusterMetadata, ClusterError> {
        let (mut metadata, ()) = self.edit_metadata(|metadata, _| Ok(start_log(metadata, log_id, store_id)?)).await?;
        let start_time = Instant::now();
        loop {
            sleep(START_POLL_INTERVAL.max(start_time.elapsed() / 10)).await;
            let groups = find_undeleted_log(&mut metadata, log_id)?.get_view().get_group_ids().collect();
            let request = GetNodeStatusRequest { groups, ..GetNodeStatusRequest::default() };
            let nodes: Vec<_> = metadata.nodes.iter().collect();
            let reports = self.admin.request_reports(metadata.cluster_id, &nodes, &request).await;
            let unready_count = count_unready_groups(&metadata, &reports, log_id);
            if unready_count == 0 {
                return Ok(self.edit_metadata(|metadata, _| Ok(activate_log(metadata, log_id)?)).await?.0);
            }
            if start_time.elapsed() >= timeout {
                return Err(LogError::StartTimeout { unready_count, timeout }.into());
            }
            metadata = self.witness.get_metadata().await?.ok_or(ClusterError::StoreEmpty)?.metadata;
        }
    }

    /// Returns the log that [`Self::delete_log`] would delete for `selector`. It may be an incomplete one.
    pub async fn find_deletable_log(&self, selector: &str) -> Result<LogSummary, ClusterError> {
        let (name, log_id) = parse_log_selector(selector);
        let (stored, reports) = self.load_cluster().await?;
        let is_selected = |log: &&LogDescriptor| log.name == name && log_id.is_none_or(|log_id| log_id == log.log_id);
        let Some(log) = stored.metadata.logs.iter().rfind(is_selected) else {
            stored.metadata.find_log(selector)?;
            return Err(LogError::DefaultLogDeletion.into());
        };
        Ok(summarize_log(&log.get_view(), log.state(), &index_replicas(&stored.metadata, &reports)))
    }

    /// Deletes the log `log_id` with its replicas and registers. Unless `is_forced`, an archive must have its records.
    pub async fn delete_log(&self, log_id: u32, is_forced: bool) -> Result<(), ClusterError> {
        let check_deletion = |metadata: &ClusterMetadata, reports: &NodeReports| {
            if is_forced { Ok(()) } else { check_archived(metadata, reports, log_id) }
        };
        self.remove_log(log_id, check_deletion).await
    }

    async fn remove_log(
        &self,
        log_id: u32,
        check_deletion: impl Fn(&ClusterMetadata, &NodeReports) -> Result<(), LogError>,
    ) -> Result<(), ClusterError> {
        let edit = |metadata: &mut ClusterMetadata, reports: &NodeReports| {
            check_deletion(metadata, reports)?;
            mark_log_deleted(metadata, log_id);
            Ok(())
        };
        let (metadata, ()) = self.edit_metadata(edit).await?;
        self.purge_deleted_logs(&metadata).await
    }

    /// Deletes the registers of the logs that `metadata` lists as deleted, and then their entries.
    pub(crate) async fn purge_deleted_logs(&self, metadata: &ClusterMetadata) -> Result<(), ClusterError> {
        for deleted_log in metadata.logs.iter().filter(|log| log.state() == LogState::Deleting) {
            self.witness.delete_registers(deleted_log.get_view().get_group_ids().map(GroupId)).await?;
            let edit = |metadata: &mut ClusterMetadata, _: &NodeReports| {
                metadata.logs.retain(|log| log.log_id != deleted_log.log_id);
                Ok(())
            };
            self.edit_metadata(edit).await?;
        }
        Ok(())
    }

    /// Sets the `access` of `certificate_name` to the log `selector`, or removes its grant for [`Access::None`].
    /// Returns the new metadata, and the nodes that have not answered, and so learn of the change later.
    pub async fn set_access(
        &self,
        selector: &str,
        certificate_name: &str,
        access: Access,
    ) -> Result<(ClusterMetadata, Vec<u32>), ClusterError> {
        let stored = self.witness.get_metadata().await?.ok_or(ClusterError::StoreEmpty)?;
        let log = stored.metadata.find_log(selector)?;
        // A mistyped name must not look like a successful revocation.
        if access == Access::None && !log.get_access_list().grants.contains_key(certificate_name) {
            return Err(LogError::NoGrant { name: log.name.into(), certificate_name: certificate_name.into() }.into());
        }
        let edit = |metadata: &mut ClusterMetadata, reports: &NodeReports| {
            set_grant(metadata, &log.get_pinned_name(), certificate_name, access)?;
            Ok(reports.iter().filter(|(_, report)| report.is_err()).map(|(node_id, _)| *node_id).collect())
        };
        self.edit_metadata(edit).await
    }
}

/// Fails unless an archive is known to have every record of the log `log_id`. Only an active log has records.
pub(super) fn check_archived(metadata: &ClusterMetadata, reports: &NodeReports, log_id: u32) -> Result<(), LogError> {
    let Some(log) = metadata.find_log_descriptor(log_id).filter(|log| log.state() == LogState::Active) else {
        return Ok(());
    };
    let summary = summarize_log(&log.get_view(), log.state(), &index_replicas(metadata, reports));
    match (summary.unarchived_record_count, summary.unavailable_group_count) {
        (0, 0) => Ok(()),
        (0, group_count) => Err(LogError::ArchiveStateUnknown { name: summary.name, group_count }),
        (record_count, _) => Err(LogError::NotArchived { name: summary.name, record_count }),
    }
}
