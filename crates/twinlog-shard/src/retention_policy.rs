//! Previews and logs changes of the retention policy.

use twinlog_consensus::GroupId;
use twinlog_proto::v1 as api;
use twinlog_storage::RetentionLimits;

use crate::host::Host;

impl Host {
    /// Sets `retention_offset` in each of `replicas` to what `policy` would trim.
    pub(crate) fn preview_retention(&self, policy: api::RetentionPolicy, replicas: &mut [api::ReplicaStatus]) {
        let limits = RetentionLimits {
            min_timestamp_ms: (policy.max_age_ms > 0).then(|| self.now.unix_ms.saturating_sub(policy.max_age_ms)),
            max_bytes: (policy.max_bytes > 0).then_some(policy.max_bytes),
        };
        for replica in replicas {
            let log = self.storage.get_log(GroupId(replica.group));
            replica.retention_offset = log.map(|log| log.estimate_retention_offset(limits));
        }
    }

    /// Logs the retention policy of the current metadata if it differs from that of `previous_metadata`.
    pub(crate) fn log_retention_change(&self, previous_metadata: &api::ClusterMetadata) {
        let previous_policy = previous_metadata.retention.unwrap_or_default();
        let policy = self.metadata.retention.unwrap_or_default();
        if policy != previous_policy {
            tracing::warn!(
                max_age_ms = policy.max_age_ms,
                max_bytes = policy.max_bytes,
                previous_max_age_ms = previous_policy.max_age_ms,
                previous_max_bytes = previous_policy.max_bytes,
                metadata_version = self.metadata.version,
                "the retention policy has changed; 0 is no limit"
            );
        }
    }
}
