//! Finds the idempotency keys that have expired in a snapshot. A restore must know them before it loads their entries.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_state_machine::{AppliedState, Command};

use crate::catalog::{Backup, CONCURRENT_FILE_COUNT};
use crate::item::{Item, Payload};
use crate::plan::{GroupPlan, PartitionPlan, RestorePlan};

impl Backup {
    /// Returns `plan` with the `idempotency_start_index` of each group.
    pub(crate) async fn add_key_expiries(&self, plan: RestorePlan) -> Result<RestorePlan> {
        let partitions = stream::iter(plan.partitions).map(|partition| self.add_partition_expiries(partition));
        Ok(RestorePlan { partitions: partitions.buffered(CONCURRENT_FILE_COUNT).try_collect().await?, ..plan })
    }

    /// Reads the files backward, until the last expiry of each group is known.
    async fn add_partition_expiries(&self, mut plan: PartitionPlan) -> Result<PartitionPlan> {
        // Only the key of a trimmed entry expires. The log of a restored group can lack the command of its trim.
        let may_be_trimmed =
            |plan: &GroupPlan| plan.series.start_offset > 0 || plan.series.min_snapshot_time > 0 || plan.base.is_some();
        let trimmed_groups = plan.groups.iter().filter(|(_, group)| may_be_trimmed(group));
        let mut pending_groups = BTreeSet::from_iter(trimmed_groups.map(|(group, _)| *group));
        let mut files = plan.files.clone();
        while !pending_groups.is_empty()
            && let Some(file_id) = files.pop()
        {
            for (group, items) in self.read_planned_file(&plan, file_id).await? {
                let source = plan.groups.get_mut(&group).expect("the items belong to the plan");
                for item in &items {
                    let Some(start_index) = parse_start_index(item)? else { continue };
                    source.idempotency_start_index = source.idempotency_start_index.max(start_index);
                    // The state of a base can be later than the first entries of the log files.
                    if source.base.is_none_or(|base| base.state_index <= item.index) {
                        pending_groups.remove(&group);
                    }
                }
            }
        }
        Ok(plan)
    }
}

/// Returns the index below which `item` declares all idempotency keys as expired.
fn parse_start_index(item: &Item) -> Result<Option<u64>> {
    Ok(match &item.payload {
        Payload::State(bytes) => Some(AppliedState::decode(bytes)?.get_trim_point().idempotency_start_index.0),
        Payload::Command(bytes) => match Command::parse(bytes)? {
            Command::ExpireIdempotencyKeys { before_index } => Some(before_index.0.min(item.index)),
            _ => None,
        },
    })
}
