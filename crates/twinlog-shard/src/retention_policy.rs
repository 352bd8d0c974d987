//! Previews changes of the retention policy.

use std::time::Duration;

use twinlog_consensus::GroupId;
use twinlog_proto::v1 as api;
use twinlog_storage::RetentionLimits;

use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;

impl Shard {
    /// Sets `retention_offset` in each of `replicas` to what `policy` would trim.
    pub(crate) fn preview_retention(&self, policy: api::RetentionPolicy, replicas: &mut [api::ReplicaStatus]) {
        for replica in replicas {
            let group = self.groups.get(GroupId(replica.group));
            replica.retention_offset = group.map(|group| group.estimate_retention_offset(&self.context, policy));
        }
    }
}

impl Group {
    /// Counts the records that are certainly too old, and also those whose timestamps only suggest it.
    fn estimate_retention_offset(&self, context: &ShardContext, policy: api::RetentionPolicy) -> u64 {
        let log = context.get_log(self.id);
        let max_bytes = (policy.max_bytes > 0).then_some(policy.max_bytes);
        if policy.max_age_ms == 0 {
            return log.estimate_retention_offset(RetentionLimits { min_timestamp_ms: None, max_bytes });
        }
        let age_limit = self.get_age_limit(context, Duration::from_millis(policy.max_age_ms));
        let suggested_ms = context.clock.estimate_unix_ms(context.now).saturating_sub(policy.max_age_ms);
        let limits = RetentionLimits { min_timestamp_ms: Some(suggested_ms.max(age_limit.timestamp_ms)), max_bytes };
        log.estimate_retention_offset(limits).max(log.get_end_offset_at(age_limit.index))
    }
}
