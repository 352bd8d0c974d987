//! Recovers groups from the tails of their lost survivors, which loses no write and keeps the generation (T5).

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use twinlog_consensus::BlockedReason;
use twinlog_proto::v1::{ClusterMetadata, ReplicaStatus, TailCheckState, TakeOverFromTailRequest};

use super::{ReplicaExtent, execution::POLL_INTERVAL};
use crate::{
    AdminClient, ClusterError, NodeReports,
    reports::{copies::find_complete_tail, describe_wait, find_leader, index_replicas},
};

/// A node that has read its registers needs up to this long to campaign.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(5);

/// A group whose kept replica has every acknowledged write once it has appended a tail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TailFailoverPlan {
    pub group: u32,
    pub kept_replica: ReplicaExtent,
    pub holder_node_id: u32,
}

pub(super) fn get_tail_state(replica: &ReplicaStatus) -> Option<TailCheckState> {
    replica.tail_check.as_ref().map(|check| check.state())
}

/// Plans a tail failover by `keep_node_id` for each group without a leader that `is_selected`, if its tail allows one.
pub fn plan_tail_failovers(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    keep_node_id: u32,
    is_selected: impl Fn(u32) -> bool,
) -> Vec<TailFailoverPlan> {
    let groups = (0..).zip(index_replicas(metadata, reports));
    let unavailable_groups = groups.filter(|(group, replicas)| is_selected(*group) && find_leader(replicas).is_none());
    let plans = unavailable_groups.filter_map(|(group, replicas)| {
        let replica = replicas.get(&keep_node_id)?;
        let holder_node_id = find_complete_tail(reports, replica)?;
        Some(TailFailoverPlan { group, kept_replica: ReplicaExtent::new(keep_node_id, replica), holder_node_id })
    });
    plans.collect()
}

/// Returns the leader's node of each group that has a leader.
pub fn index_leaders(metadata: &ClusterMetadata, reports: &NodeReports) -> BTreeMap<u32, u32> {
    let groups = (0..).zip(index_replicas(metadata, reports));
    groups.filter_map(|(group, replicas)| Some((group, find_leader(&replicas)?.0))).collect()
}

/// Inspects the cluster again until no selected replica of `keep_node_id` waits for a reachable holder, or for at most
/// `timeout`. An earlier plan could give up writes that a tail has. Fails if that node has been unable to look for tails.
pub async fn wait_for_tail_checks(
    admin: &AdminClient,
    (mut metadata, mut reports): (ClusterMetadata, NodeReports),
    keep_node_id: u32,
    is_selected: impl Fn(u32) -> bool,
    timeout: Duration,
) -> Result<(ClusterMetadata, NodeReports), ClusterError> {
    let kept_replicas = reports.get(&keep_node_id).into_iter().flatten().flat_map(|status| &status.replicas);
    let is_refused = |replica: &&ReplicaStatus| replica.tail_check.is_some() || !replica.fencing_node_ids.is_empty();
    let groups: Vec<_> = kept_replicas.filter(is_refused).map(|replica| replica.group).collect();
    // The survivor may have changed its holder since the kept replica has read the register.
    for group in groups.into_iter().filter(|group| is_selected(*group)) {
        request_tail_failover(admin, &metadata, keep_node_id, TakeOverFromTailRequest { group, check_only: true })
            .await?;
    }
    (metadata, reports) = admin.inspect_nodes(metadata).await?;
    let start_time = Instant::now();
    let mut campaign_deadline = start_time + CAMPAIGN_TIMEOUT;
    let no_quorum_reason = BlockedReason::NoQuorum.to_string();
    loop {
        let groups = (0..).zip(index_replicas(&metadata, &reports));
        let leaderless_groups =
            groups.filter(|(group, replicas)| is_selected(*group) && find_leader(replicas).is_none());
        let kept_replicas: Vec<_> =
            leaderless_groups.filter_map(|(_, replicas)| replicas.get(&keep_node_id).copied()).collect();
        let is_timed_out = start_time.elapsed() >= timeout;
        if let Some(reason) = describe_startup_wait(&reports, keep_node_id, &kept_replicas) {
            if is_timed_out {
                return Err(ClusterError::KeptNodeNotReady { node_id: keep_node_id, reason });
            }
            campaign_deadline = Instant::now() + CAMPAIGN_TIMEOUT;
        } else {
            let is_pending = |replica: &&ReplicaStatus| {
                let will_campaign = replica.blocked_reason.is_empty() || replica.blocked_reason == no_quorum_reason;
                get_tail_state(replica) == Some(TailCheckState::Pending)
                    || (will_campaign && Instant::now() < campaign_deadline)
            };
            if is_timed_out || !kept_replicas.iter().any(is_pending) {
                return Ok((metadata, reports));
            }
        }
        sleep(POLL_INTERVAL).await;
        (metadata, reports) = admin.inspect_nodes(metadata).await?;
    }
}

/// Returns why `replicas` of `node_id` cannot know yet whether their registers name tails.
fn describe_startup_wait(reports: &NodeReports, node_id: u32, replicas: &[&ReplicaStatus]) -> Option<String> {
    let status = reports.get(&node_id)?.as_ref().ok()?;
    // The plan names a lost store, which no wait ends.
    if replicas.is_empty() || !status.store_loss_reason.is_empty() {
        return None;
    }
    if !status.inactive_reason.is_empty() {
        return Some(format!("it is inactive: {}", status.inactive_reason));
    }
    let unread_reason = BlockedReason::RegisterNotRead.to_string();
    let group = replicas.iter().find(|replica| replica.blocked_reason == unread_reason)?.group;
    Some(format!("the witness store has not returned the register of group {group}"))
}

async fn request_tail_failover(
    admin: &AdminClient,
    metadata: &ClusterMetadata,
    node_id: u32,
    request: TakeOverFromTailRequest,
) -> Result<ReplicaStatus, ClusterError> {
    let address = &metadata.find_node(node_id).ok_or(ClusterError::UnknownNode { node_id })?.client_address;
    admin.change_node(address, async |mut stub| stub.take_over_from_tail(request).await).await
}

/// Starts the tail failovers of `plans`, and waits until each group has a leader. Fails once no kept log has grown for `timeout`.
pub async fn execute_tail_failovers(
    admin: &AdminClient,
    metadata: &ClusterMetadata,
    plans: &[TailFailoverPlan],
    timeout: Duration,
) -> Result<(), ClusterError> {
    for &TailFailoverPlan { group, kept_replica: ReplicaExtent { node_id, .. }, .. } in plans {
        request_tail_failover(admin, metadata, node_id, TakeOverFromTailRequest { group, check_only: false }).await?;
    }
    let (mut remaining_plans, mut progress_time) = (plans.to_vec(), Instant::now());
    while !remaining_plans.is_empty() {
        sleep(POLL_INTERVAL).await;
        let (metadata, reports) = admin.inspect_nodes(metadata.clone()).await?;
        let replicas_by_group = index_replicas(&metadata, &reports);
        let find_kept =
            |plan: &TailFailoverPlan| replicas_by_group[plan.group as usize].get(&plan.kept_replica.node_id);
        remaining_plans.retain(|plan| find_leader(&replicas_by_group[plan.group as usize]).is_none());
        for plan in &mut remaining_plans {
            if let Some(kept) = find_kept(plan).filter(|kept| kept.last_index > plan.kept_replica.last_index) {
                (plan.kept_replica.last_index, progress_time) = (kept.last_index, Instant::now());
            }
        }
        if let Some(plan) = remaining_plans.first().filter(|_| progress_time.elapsed() >= timeout) {
            let reason =
                find_kept(plan).map_or("the kept node does not answer".into(), |kept| describe_wait(&reports, kept));
            return Err(ClusterError::TailFailoverTimeout { group: plan.group, timeout, reason });
        }
    }
    Ok(())
}
