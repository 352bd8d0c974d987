//! Forced recovery of unavailable groups (R12).

use std::{collections::BTreeSet, time::Duration};

use serde::Serialize;
use tokio::time::{Instant, sleep};
use twinlog_proto::v1::{ClusterMetadata, GroupState, RecoverReplicaRequest, ReplicaRole, RetireReplicaRequest};

use crate::{
    AdminClient, ClusterError, NodeReports,
    status::{GroupReplicas, find_leader, index_replicas},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The operator's decisions for a forced recovery.
#[derive(Clone, Debug)]
pub struct RecoveryRequest {
    pub groups: Vec<u32>,
    /// The node whose replica of each group is kept.
    pub keep_node_id: u32,
    /// The nodes that the operator attests to be stopped for good.
    pub stopped_node_ids: BTreeSet<u32>,
}

/// The steps of one group's forced recovery, and what it can lose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RecoveryPlan {
    pub group: u32,
    /// The lowest generation that the group can have afterwards.
    pub new_generation: u64,
    /// The replica that is kept. Without one, the group restarts empty.
    pub kept_replica: Option<ReplicaExtent>,
    /// The replicas that must acknowledge their retirement first.
    pub retired_replicas: Vec<ReplicaExtent>,
    /// The nodes whose replicas cannot be inspected, and may hold any number of later records.
    pub stopped_node_ids: Vec<u32>,
}

/// How much of a group's log one replica holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaExtent {
    pub node_id: u32,
    pub generation: u64,
    pub term: u64,
    pub last_index: u64,
    /// The replica knows the records below this offset to be committed. It may hold more.
    pub end_offset: u64,
}

impl RecoveryPlan {
    /// Returns the node and the request of each retirement.
    pub fn list_retirements(&self) -> impl Iterator<Item = (u32, RetireReplicaRequest)> {
        let create_request = |replica: &ReplicaExtent| {
            (replica.node_id, RetireReplicaRequest { group: self.group, generation: replica.generation })
        };
        self.retired_replicas.iter().map(create_request)
    }

    /// Returns the request for the kept replica. Send it only after every retirement has succeeded.
    pub fn create_recovery_request(&self) -> RecoverReplicaRequest {
        RecoverReplicaRequest { group: self.group, minimum_generation: self.new_generation }
    }
}

/// Plans the forced recovery of each group of `request`, or refuses all of them.
pub fn plan_recovery(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    request: &RecoveryRequest,
) -> Result<Vec<RecoveryPlan>, ClusterError> {
    for &node_id in request.stopped_node_ids.iter().chain([&request.keep_node_id]) {
        let node = metadata.find_node(node_id).ok_or(ClusterError::UnknownNode { node_id })?;
        match reports.get(&node_id) {
            Some(Ok(_)) if request.stopped_node_ids.contains(&node_id) => {
                return Err(ClusterError::NodeNotStopped { node_id });
            }
            Some(Err(reason)) if node_id == request.keep_node_id => {
                return Err(ClusterError::Node { address: node.client_address.clone(), reason: reason.clone() });
            }
            _ => {}
        }
    }
    let replicas_by_group = index_replicas(metadata, reports);
    let plan_group = |&group: &u32| {
        let unknown_group = ClusterError::UnknownGroup { group, group_count: metadata.groups.len() };
        plan_group_recovery(
            metadata,
            reports,
            request,
            group,
            replicas_by_group.get(group as usize).ok_or(unknown_group)?,
        )
    };
    request.groups.iter().map(plan_group).collect()
}

fn plan_group_recovery(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    request: &RecoveryRequest,
    group: u32,
    replicas: &GroupReplicas,
) -> Result<RecoveryPlan, ClusterError> {
    let keep_node_id = request.keep_node_id;
    // A leader without a second copy may be kept, which loses nothing. After the loss of the store,
    // that is how it gets the register without which a rebooted or empty peer cannot follow it.
    if let Some((leader_node_id, leader)) = find_leader(replicas)
        && (leader_node_id != keep_node_id || leader.state() == GroupState::Paired)
    {
        return Err(ClusterError::GroupAvailable { group, leader_node_id });
    }
    let mut node_ids: BTreeSet<u32> = metadata.groups[group as usize].list_node_ids().collect();
    let generation = replicas.values().map(|replica| replica.generation).max().unwrap_or(1);
    let log_generation =
        replicas.values().filter(|replica| replica.last_index > 0).map(|replica| replica.generation).max();
    let holds_entries = |node_id: &u32| {
        replicas.get(node_id).is_some_and(|replica| {
            // The replica that a recovery has kept can return on an earlier disk, before its new peer has any entry.
            let is_excluded = replica.superseding_generation > 0
                || (replica.generation < generation && replica.role() == ReplicaRole::Stopped);
            Some(replica.generation) == log_generation && replica.last_index > 0 && !is_excluded
        })
    };
    // An empty log is the last resort, so a mistyped node ID must not select one.
    let is_candidate = node_ids.contains(&keep_node_id) && !replicas.keys().any(holds_entries);
    if !holds_entries(&keep_node_id) && !is_candidate {
        return Err(ClusterError::NoReplica { group, node_id: keep_node_id });
    }
    node_ids.extend(replicas.values().flat_map(|replica| &replica.pair_node_ids));
    let stopped_node_ids: Vec<u32> =
        node_ids.into_iter().filter(|id| reports.get(id).is_some_and(Result::is_err)).collect();
    if let Some(&node_id) = stopped_node_ids.iter().find(|node_id| !request.stopped_node_ids.contains(node_id)) {
        return Err(ClusterError::ReplicaNotRetired { group, node_id });
    }
    let extents = replicas.iter().map(|(&node_id, replica)| ReplicaExtent {
        node_id,
        generation: replica.generation,
        term: replica.term,
        last_index: replica.last_index,
        end_offset: replica.end_offset,
    });
    let kept_replica = extents.clone().find(|extent| extent.node_id == keep_node_id && holds_entries(&keep_node_id));
    // A kept log may be completing the very recovery that superseded its peer. An empty or older log must follow it.
    let may_complete_recovery = kept_replica.is_some_and(|extent| extent.generation == generation);
    let superseding_generations = replicas.values().map(|replica| replica.superseding_generation);
    let last_generation = superseding_generations.filter(|_| !may_complete_recovery).fold(generation, u64::max);
    Ok(RecoveryPlan {
        group,
        // The metadata remembers a generation whose replicas and register are lost.
        new_generation: last_generation.max(metadata.get_generation(group)) + 1,
        kept_replica,
        retired_replicas: extents
            .filter(|extent| Some(*extent) != kept_replica)
            .filter(|extent| extent.node_id != keep_node_id || extent.generation < last_generation)
            .collect(),
        stopped_node_ids,
    })
}

/// Executes the `plans` of `request`, and waits up to `timeout` until every group has a leader of its new generation.
/// Returns the plans that took effect.
pub async fn execute_recovery(
    admin: &AdminClient,
    metadata: &ClusterMetadata,
    request: &RecoveryRequest,
    mut plans: Vec<RecoveryPlan>,
    timeout: Duration,
) -> Result<Vec<RecoveryPlan>, ClusterError> {
    for plan in &plans {
        start_recovery(admin, metadata, request.keep_node_id, plan).await?;
    }
    let deadline = Instant::now() + timeout;
    loop {
        let reports = admin.collect_reports(metadata).await;
        let replicas_by_group = index_replicas(metadata, &reports);
        let is_recovered = |plan: &&RecoveryPlan| {
            let leader = find_leader(&replicas_by_group[plan.group as usize]);
            leader.is_some_and(|(_, leader)| leader.generation >= plan.new_generation)
        };
        match plans.iter().find(|plan| !is_recovered(plan)) {
            None => return Ok(plans),
            Some(plan) if Instant::now() >= deadline => {
                return Err(ClusterError::RecoveryTimeout { group: plan.group, timeout });
            }
            Some(_) => {}
        }
        for plan in &mut plans {
            let replicas = &replicas_by_group[plan.group as usize];
            if let Some(next_plan) = replan_empty_restart(metadata, &reports, request, plan, replicas) {
                *plan = next_plan;
                start_recovery(admin, metadata, request.keep_node_id, plan).await?;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn start_recovery(
    admin: &AdminClient,
    metadata: &ClusterMetadata,
    keep_node_id: u32,
    plan: &RecoveryPlan,
) -> Result<(), ClusterError> {
    let get_address = |node_id| {
        metadata.find_node(node_id).map(|node| &node.client_address).ok_or(ClusterError::UnknownNode { node_id })
    };
    for (node_id, request) in plan.list_retirements() {
        admin.change_node(get_address(node_id)?, |mut stub| async move { stub.retire_replica(request).await }).await?;
    }
    let request = plan.create_recovery_request();
    admin
        .change_node(get_address(keep_node_id)?, |mut stub| async move { stub.recover_replica(request).await })
        .await?;
    Ok(())
}

/// Returns the successor of an empty restart whose generation the register shows to be taken. Nodes on empty disks know
/// no earlier recovery until the kept one has read the register. A plan that keeps entries is never replaced, because
/// the operator has accepted only its loss.
fn replan_empty_restart(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    request: &RecoveryRequest,
    plan: &RecoveryPlan,
    replicas: &GroupReplicas,
) -> Option<RecoveryPlan> {
    let superseding_generation = replicas.get(&request.keep_node_id)?.superseding_generation;
    if plan.kept_replica.is_some() || superseding_generation < plan.new_generation {
        return None;
    }
    plan_group_recovery(metadata, reports, request, plan.group, replicas)
        .ok()
        .filter(|plan| plan.kept_replica.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::tests::{create_healthy_reports, create_metadata, get_node};

    /// Plans the recovery of group 0, whose leader was on node 0 and whose follower is on node 2.
    fn plan(is_leader_lost: bool, keep_node_id: u32, stopped_node_ids: &[u32]) -> Result<RecoveryPlan, ClusterError> {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        if is_leader_lost {
            reports.insert(0, Err("timeout".to_owned()));
        }
        let stopped_node_ids = stopped_node_ids.iter().copied().collect();
        let request = RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids };
        Ok(plan_recovery(&metadata, &reports, &request)?.remove(0))
    }

    #[test]
    fn available_group_is_refused() {
        assert!(matches!(plan(false, 2, &[]), Err(ClusterError::GroupAvailable { group: 0, leader_node_id: 0 })));
    }

    #[test]
    fn leader_without_a_second_copy_can_be_kept() {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 0).replicas[0].set_state(GroupState::Solo);
        let keep = |keep_node_id| {
            plan_recovery(
                &metadata,
                &reports,
                &RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids: [].into() },
            )
        };
        assert_eq!(keep(0).unwrap()[0].retired_replicas[0].node_id, 2);
        assert!(matches!(keep(2), Err(ClusterError::GroupAvailable { .. })));
    }

    #[test]
    fn group_without_its_newest_generation_restarts_empty() {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 0).replicas.clear();
        get_node(&mut reports, 2).replicas[0].superseding_generation = 2;
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 2, stopped_node_ids: [].into() };
        let plan = plan_recovery(&metadata, &reports, &request).unwrap().remove(0);
        assert_eq!((plan.kept_replica, plan.new_generation), (None, 3));
    }

    /// Plans the recovery of group 0 with entries of generation 1 on node 2, and an empty log of generation 2 on node 0.
    fn plan_with_empty_peer(keep_node_id: u32, superseding_generation: u64) -> Result<RecoveryPlan, ClusterError> {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        let peer = &mut get_node(&mut reports, 0).replicas[0];
        (peer.generation, peer.last_index, peer.superseding_generation) = (2, 0, superseding_generation);
        peer.set_role(if superseding_generation > 0 { ReplicaRole::Stopped } else { ReplicaRole::Learner });
        let request = RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids: [].into() };
        Ok(plan_recovery(&metadata, &reports, &request)?.remove(0))
    }

    #[test]
    fn log_of_an_older_generation_is_kept_while_the_peer_is_empty() {
        let plan = plan_with_empty_peer(2, 0).unwrap();
        let retired_node_ids: Vec<u32> = plan.list_retirements().map(|(node_id, _)| node_id).collect();
        assert_eq!((plan.kept_replica.unwrap().node_id, retired_node_ids, plan.new_generation), (2, vec![0], 3));
        assert!(matches!(plan_with_empty_peer(0, 0), Err(ClusterError::NoReplica { group: 0, node_id: 0 })));
    }

    #[test]
    fn log_of_an_older_generation_does_not_repeat_the_generation_that_superseded_its_peer() {
        assert_eq!(plan_with_empty_peer(2, 3).unwrap().new_generation, 4);
    }

    #[test]
    fn silent_replica_needs_an_attestation() {
        assert!(matches!(plan(true, 2, &[]), Err(ClusterError::ReplicaNotRetired { group: 0, node_id: 0 })));
        let plan = plan(true, 2, &[0]).unwrap();
        assert_eq!((plan.new_generation, plan.stopped_node_ids), (2, vec![0]));
    }

    #[test]
    fn attestation_for_a_running_node_is_refused() {
        assert!(matches!(plan(true, 2, &[0, 1]), Err(ClusterError::NodeNotStopped { node_id: 1 })));
    }

    #[test]
    fn node_without_a_replica_is_refused() {
        assert!(matches!(plan(true, 3, &[0]), Err(ClusterError::NoReplica { group: 0, node_id: 3 })));
    }
}
