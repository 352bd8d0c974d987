//! Plans the forced recovery of unavailable groups (R12).

mod execution;
mod tail_failover;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use serde::Serialize;
use twinlog_proto::v1::{
    ClusterMetadata, Epoch, ExpectedLog, GroupPlacement, GroupState, RecoverReplicaRequest, ReplicaRole, ReplicaStatus,
    RetainedTail, RetireReplicaRequest, TailCheckState,
};

pub use self::execution::execute_recovery;
use self::tail_failover::get_tail_state;
pub use self::tail_failover::{
    TailFailoverPlan, execute_tail_failovers, index_leaders, plan_tail_failovers, wait_for_tail_checks,
};
use crate::{
    ClusterError, NodeReports,
    metadata::check_supported,
    reports::copies::{CopyIndex, confirm_tail_check, find_active_status},
    reports::{GroupReplicas, find_leader, find_leader_awaiting_store, index_replicas, lists_replicas},
};

/// Bounds the step to the next generation if the command's clock is behind the previous one.
const MAX_GENERATION_STEP: u64 = 1 << 24;

/// The operator's decisions for a forced recovery.
#[derive(Clone, Debug)]
pub struct RecoveryRequest {
    pub groups: Vec<u32>,
    /// The node whose replica of each group is kept.
    pub keep_node_id: u32,
    /// The nodes that the operator attests to be stopped for good.
    pub stopped_node_ids: BTreeSet<u32>,
    /// The time of the request by the clock of the kept node. Backups take the new generation for that time.
    pub unix_ms: u64,
}

/// The steps of one group's forced recovery, and what it can lose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RecoveryPlan {
    pub group: u32,
    /// The highest generation that the group is known to have had.
    pub previous_generation: u64,
    /// The lowest generation that the group can have afterwards.
    pub new_generation: u64,
    /// The replica that is kept. Without one, the group restarts empty.
    pub kept_replica: Option<ReplicaExtent>,
    /// The replicas that must acknowledge their retirement first.
    pub retired_replicas: Vec<ReplicaExtent>,
    /// The nodes whose replicas cannot be inspected, and may hold any number of later records.
    pub stopped_node_ids: Vec<u32>,
    /// The node with the best log, if that is one of `retired_replicas`. Keeping it would lose less.
    pub better_node_id: Option<u32>,
    /// The offsets that the kept replica is known to have lost to damage.
    pub lost_offsets: Vec<Range<u64>>,
    /// Whether the kept replica has further damage, whose offsets are unknown. Only another replica can repair it.
    pub has_unrepaired_damage: bool,
    /// Why the survivor's tail does not exclude a loss. The recovery still appends whatever it gets of that tail.
    pub tail_problem: Option<String>,
    /// The tails on running nodes that the recovery appends, also those of earlier holders.
    #[serde(skip)]
    pub retained_tails: Vec<RetainedTail>,
    /// The nodes without a replica that may have further ones, but are unreachable or inactive.
    pub unavailable_holder_node_ids: Vec<u32>,
}

/// How much of a group's log one replica holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaExtent {
    pub node_id: u32,
    pub generation: u64,
    /// The epoch of the last entry.
    pub term: u64,
    pub subterm: u64,
    pub last_index: u64,
    /// The replica knows the records below this offset to be committed. It may hold more.
    pub end_offset: u64,
    /// Whether the replica reports that it leads and can commit.
    #[serde(skip)]
    is_available: bool,
}

impl ReplicaExtent {
    fn new(node_id: u32, replica: &ReplicaStatus) -> Self {
        let Epoch { term, subterm } = replica.last_epoch.unwrap_or_default();
        Self {
            node_id,
            generation: replica.generation,
            term,
            subterm,
            last_index: replica.last_index,
            end_offset: replica.end_offset,
            is_available: replica.state() != GroupState::Unavailable,
        }
    }

    /// Compares two logs of one generation as an election does.
    fn is_better_than(&self, other: &Self) -> bool {
        (self.term, self.subterm, self.last_index) > (other.term, other.subterm, other.last_index)
    }
}

impl RecoveryPlan {
    /// Returns the node and the request of each retirement.
    pub fn list_retirements(&self) -> impl Iterator<Item = (u32, RetireReplicaRequest)> {
        let create_request = |&ReplicaExtent { node_id, generation, is_available, .. }: &ReplicaExtent| {
            (
                node_id,
                RetireReplicaRequest {
                    group: self.group,
                    generation,
                    unless_available: !is_available,
                    has_checked_holders: true,
                },
            )
        };
        self.retired_replicas.iter().map(create_request)
    }

    /// Returns the request for the kept replica, which abandons it after `timeout`. Send it only after every retirement
    /// has succeeded.
    pub fn create_recovery_request(&self, timeout: Duration) -> RecoverReplicaRequest {
        let kept_log = self.kept_replica.map(|extent| ExpectedLog {
            generation: extent.generation,
            last_epoch: Some(Epoch { term: extent.term, subterm: extent.subterm }),
            last_index: extent.last_index,
        });
        RecoverReplicaRequest {
            group: self.group,
            previous_generation: Some(self.previous_generation),
            minimum_generation: self.new_generation,
            expected_log: Some(kept_log.unwrap_or_default()),
            timeout_ms: Some(u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX)),
            start_time: None,
            retained_tails: self.retained_tails.clone(),
            has_checked_holders: true,
        }
    }

    /// Fails while the recovery would give up the tails of a node that `request` does not attest to be stopped for good.
    pub fn check_holders(&self, request: &RecoveryRequest) -> Result<(), ClusterError> {
        let mut node_ids = self.unavailable_holder_node_ids.clone();
        node_ids.retain(|node_id| !request.stopped_node_ids.contains(node_id));
        if node_ids.is_empty() { Ok(()) } else { Err(ClusterError::HoldersUnavailable { group: self.group, node_ids }) }
    }
}

/// The unavailable groups of which one node has a replica.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct GroupSelection {
    /// The groups of which no reachable node has a better log.
    pub groups: Vec<u32>,
    /// The node with the best log of each other group.
    pub skipped_groups: BTreeMap<u32, u32>,
}

/// Selects the unavailable groups that should continue from `keep_node_id`.
pub fn select_unavailable_groups(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    keep_node_id: u32,
) -> GroupSelection {
    let mut selection = GroupSelection::default();
    for (group, replicas) in (0..).zip(index_replicas(metadata, reports)) {
        if !replicas.contains_key(&keep_node_id)
            || find_leader(&replicas).or(find_leader_awaiting_store(&replicas)).is_some()
            || can_elect_leader(reports, &replicas)
        {
            continue;
        }
        match find_better_node(&list_usable_logs(metadata, group, &replicas), keep_node_id) {
            Some(node_id) => selection.skipped_groups.extend([(group, node_id)]),
            None => selection.groups.push(group),
        }
    }
    selection
}

/// Returns `groups` without those that an interrupted command has recovered from `keep_node_id`, and that have a second
/// replica again. If that leaves none, it returns them all, so that the plan names why each is refused.
pub fn select_remaining_groups(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    keep_node_id: u32,
    groups: Vec<u32>,
) -> Vec<u32> {
    let replicas_by_group = index_replicas(metadata, reports);
    let is_recovered = |replicas: &GroupReplicas| {
        replicas.get(&keep_node_id).is_some_and(|replica| replica.started_generation == Some(true))
            && find_leader(replicas)
                .is_some_and(|(node_id, leader)| node_id != keep_node_id || leader.state() == GroupState::Paired)
    };
    let mut remaining_groups = groups.clone();
    remaining_groups.retain(|group| !replicas_by_group.get(*group as usize).is_some_and(is_recovered));
    if remaining_groups.is_empty() { groups } else { remaining_groups }
}

/// Fails if one of `groups` has a leader that only waits for the witness store.
pub fn check_store_waits(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    groups: &[u32],
) -> Result<(), ClusterError> {
    let replicas_by_group = index_replicas(metadata, reports);
    let mut known_groups = groups.iter().filter_map(|group| Some((*group, replicas_by_group.get(*group as usize)?)));
    known_groups.try_for_each(|(group, replicas)| check_store_wait(group, replicas))
}

fn check_store_wait(group: u32, replicas: &GroupReplicas) -> Result<(), ClusterError> {
    let leader = find_leader_awaiting_store(replicas);
    leader.map_or(Ok(()), |(leader_node_id, _)| Err(ClusterError::LeaderAwaitsStore { group, leader_node_id }))
}

/// Returns the logs that a recovery can keep. They are of the newest generation of which any replica has an entry.
fn list_usable_logs(metadata: &ClusterMetadata, group: u32, replicas: &GroupReplicas) -> Vec<ReplicaExtent> {
    let generation = replicas.values().map(|replica| replica.generation).fold(metadata.get_generation(group), u64::max);
    // The replica that a recovery has kept can return on an earlier disk, before its new peer has any entry.
    let log_generation =
        replicas.values().filter(|replica| replica.last_index > 0).map(|replica| replica.generation).max();
    let is_usable = |replica: &ReplicaStatus| {
        let is_excluded = replica.superseding_generation > 0
            || (replica.generation < generation && replica.role() == ReplicaRole::Stopped && !replica.outdated);
        Some(replica.generation) == log_generation && replica.last_index > 0 && !is_excluded
    };
    let usable_replicas = replicas.iter().filter(|(_, replica)| is_usable(replica));
    usable_replicas.map(|(&node_id, replica)| ReplicaExtent::new(node_id, replica)).collect()
}

/// Returns the node with the best of `logs`, unless that of `node_id` is as good.
fn find_better_node(logs: &[ReplicaExtent], node_id: u32) -> Option<u32> {
    let own_log = logs.iter().find(|log| log.node_id == node_id);
    let best_log =
        own_log.into_iter().chain(logs).reduce(|best, log| if log.is_better_than(best) { log } else { best })?;
    Some(best_log.node_id).filter(|best_node_id| *best_node_id != node_id)
}

/// Returns whether both members of the newest pair are intact and connected, so that they elect a leader by themselves.
fn can_elect_leader(reports: &NodeReports, replicas: &GroupReplicas) -> bool {
    let get_rank = |replica: &&&ReplicaStatus| {
        (replica.generation, replica.last_epoch.map(|epoch| (epoch.term, epoch.subterm)), replica.last_index)
    };
    let Some(newest) = replicas.values().max_by_key(get_rank) else { return false };
    let [first_node_id, second_node_id] = newest.pair_node_ids[..] else { return false };
    let can_vote = |node_id: u32, peer_node_id: u32| {
        let mut peers = reports.get(&node_id).into_iter().flatten().flat_map(|status| &status.peers);
        replicas.get(&node_id).is_some_and(|replica| {
            (replica.generation, &replica.pair_node_ids) == (newest.generation, &newest.pair_node_ids)
                && ![ReplicaRole::Learner, ReplicaRole::Stopped].contains(&replica.role())
                && !replica.unverified
                && !replica.register_invalid
        }) && peers.any(|peer| peer.node_id == peer_node_id && peer.healthy)
    };
    // The register has elected the learner of a move, so neither member may win with the other's vote (R11).
    let is_fenced = |node_id| replicas.get(node_id).is_some_and(|replica| !replica.fencing_node_ids.is_empty());
    !newest.pair_node_ids.iter().all(is_fenced)
        && get_tail_state(newest) != Some(TailCheckState::Unavailable)
        && can_vote(first_node_id, second_node_id)
        && can_vote(second_node_id, first_node_id)
}

/// Records `generations`, which `leader_node_id` leads after a forced recovery, and returns whether one was new.
///
/// Calls reach only the nodes of a group's placement. So a leader that had left the group replaces the placed node of
/// its rack.
pub fn record_recoveries(
    metadata: &mut ClusterMetadata,
    leader_node_id: u32,
    generations: &BTreeMap<u32, u64>,
) -> bool {
    for (&group, &generation) in generations {
        let Some(placement) = metadata.find_placement(group) else { continue };
        let get_rack = |node_id| metadata.find_node(node_id).map(|node| &node.rack);
        if generation > metadata.get_generation(group)
            && placement.list_node_ids().all(|node_id| node_id != leader_node_id)
            && let Some(leader_rack) = get_rack(leader_node_id)
            && let Some(secondary_node_id) =
                placement.list_node_ids().min_by_key(|id| get_rack(*id) == Some(leader_rack))
            && let Some(placement) = metadata.find_placement_mut(group)
        {
            *placement = GroupPlacement {
                primary_node_id: leader_node_id,
                secondary_node_id,
                moved: true,
                leaving_node_id: None,
            };
        }
    }
    metadata.raise_generations(generations)
}

/// Plans the forced recovery of each group of `request`, or refuses all of them.
pub fn plan_recovery(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    request: &RecoveryRequest,
) -> Result<Vec<RecoveryPlan>, ClusterError> {
    check_supported(metadata.format_version)?;
    let listed_node_ids = request.stopped_node_ids.iter().filter(|node_id| metadata.find_node(**node_id).is_some());
    for &node_id in listed_node_ids.chain([&request.keep_node_id]) {
        let node = metadata.find_node(node_id).ok_or(ClusterError::UnknownNode { node_id })?;
        match reports.get(&node_id) {
            Some(Ok(_)) if request.stopped_node_ids.contains(&node_id) => {
                return Err(ClusterError::NodeNotStopped { node_id });
            }
            Some(Err(reason)) if node_id == request.keep_node_id => {
                return Err(ClusterError::Node { address: node.client_address.clone(), reason: reason.clone() });
            }
            Some(Ok(status)) if !status.store_loss_reason.is_empty() => {
                return Err(ClusterError::KeptNodeNotReady { node_id, reason: status.store_loss_reason.clone() });
            }
            _ => {}
        }
    }
    let replicas_by_group = index_replicas(metadata, reports);
    let copy_index = CopyIndex::new(metadata, reports);
    let restored_generation = find_restored_generation(reports);
    let plan_group = |&group: &u32| {
        let unknown_group = ClusterError::UnknownGroup { group, group_count: metadata.get_group_count() };
        plan_group_recovery(
            metadata,
            reports,
            &copy_index,
            request,
            restored_generation,
            group,
            replicas_by_group.get(group as usize).ok_or(unknown_group)?,
        )
    };
    request.groups.iter().map(plan_group).collect()
}

/// Returns the generation that a restore has given all groups, or 0. Clients and channels see it instead of a lower one of
/// a replica, and the kept replica may have lost it.
fn find_restored_generation(reports: &NodeReports) -> u64 {
    let replicas = reports.values().flatten().flat_map(|status| &status.replicas);
    replicas.map(|replica| replica.restored_generation).max().unwrap_or(0)
}

fn plan_group_recovery(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    copy_index: &CopyIndex,
    request: &RecoveryRequest,
    restored_generation: u64,
    group: u32,
    replicas: &GroupReplicas,
) -> Result<RecoveryPlan, ClusterError> {
    let keep_node_id = request.keep_node_id;
    check_store_wait(group, replicas)?;
    // A leader without a second copy may be kept, which loses nothing. After the loss of the store,
    // that is how it gets the register without which a rebooted or empty peer cannot follow it.
    let leader = find_leader(replicas);
    match leader {
        Some((leader_node_id, leader)) if leader_node_id != keep_node_id || leader.state() == GroupState::Paired => {
            return Err(ClusterError::GroupAvailable { group, leader_node_id });
        }
        None if can_elect_leader(reports, replicas) => return Err(ClusterError::GroupIsElecting { group }),
        _ => {}
    }
    let mut stopped_node_ids = Vec::new();
    let copies = copy_index.locate_copies(group, replicas);
    for &node_id in &copies.replica_node_ids {
        match reports.get(&node_id) {
            // A rebuild of the store from an outdated cache can drop a node that still runs.
            None if !request.stopped_node_ids.contains(&node_id) => {
                return Err(ClusterError::MemberNotListed { group, node_id });
            }
            None | Some(Err(_)) => stopped_node_ids.push(node_id),
            Some(Ok(status)) if !lists_replicas(status) => {
                return Err(ClusterError::ReplicaUnknown { group, node_id, reason: status.inactive_reason.clone() });
            }
            _ => {}
        }
    }
    if replicas.get(&keep_node_id).is_some_and(|replica| replica.halted) {
        let reason = format!("its replica of group {group} has halted, so the node must restart first");
        return Err(ClusterError::KeptNodeNotReady { node_id: keep_node_id, reason });
    }
    let usable_logs = list_usable_logs(metadata, group, replicas);
    let kept_replica = usable_logs.iter().copied().find(|log| log.node_id == keep_node_id);
    // An empty log is the last resort, so a mistyped node ID must not select one.
    let is_placed = metadata.list_placed_nodes(group).any(|node_id| node_id == keep_node_id);
    if kept_replica.is_none() && !(is_placed && usable_logs.is_empty()) {
        return Err(ClusterError::NoReplica { group, node_id: keep_node_id });
    }
    if let Some(&node_id) = stopped_node_ids.iter().find(|node_id| !request.stopped_node_ids.contains(node_id)) {
        return Err(ClusterError::ReplicaNotRetired { group, node_id });
    }
    let generation = replicas.values().map(|replica| replica.generation).max().unwrap_or(1);
    let extents = replicas.iter().map(|(&node_id, replica)| ReplicaExtent::new(node_id, replica));
    // A kept log may be completing the very recovery that superseded its peer. An empty or older log must follow it.
    let may_complete_recovery = kept_replica.is_some_and(|extent| extent.generation == generation);
    let superseding_generations = replicas.values().map(|replica| replica.superseding_generation);
    // The metadata remembers a generation whose replicas and register are lost.
    let last_generation = (superseding_generations.filter(|_| !may_complete_recovery))
        .fold(generation.max(metadata.get_generation(group)), u64::max);
    let kept_status = kept_replica.map(|_| replicas[&keep_node_id]);
    let lost_ranges = kept_status.into_iter().flat_map(|replica| &replica.lost_ranges);
    // A leader has every write of its tails.
    let is_unavailable = |node_id: &u32| {
        leader.is_none()
            && !copies.replica_node_ids.contains(node_id)
            && find_active_status(reports, *node_id).is_none()
    };
    Ok(RecoveryPlan {
        group,
        retained_tails: copy_index.list_retained_tails(group),
        unavailable_holder_node_ids: Vec::from_iter(BTreeSet::from_iter(copies.list_holders().filter(is_unavailable))),
        tail_problem: kept_status.and_then(|replica| Some(confirm_tail_check(reports, replica)?.description)),
        has_unrepaired_damage: kept_status.is_some_and(|replica| replica.damaged),
        lost_offsets: lost_ranges.map(|range| range.start_offset..range.end_offset).collect(),
        previous_generation: last_generation,
        new_generation: choose_generation(last_generation.max(restored_generation), request.unix_ms),
        kept_replica,
        retired_replicas: extents
            .filter(|extent| Some(*extent) != kept_replica)
            .filter(|extent| extent.node_id != keep_node_id || extent.generation < last_generation)
            .collect(),
        stopped_node_ids,
        // The reports are not simultaneous, so a follower can seem to be ahead of its leader.
        better_node_id: find_better_node(&usable_logs, keep_node_id).filter(|_| leader.is_none()),
    })
}

/// Returns the successor of `previous_generation`. The register prevents a repetition, but a lost or restored store may
/// have had generations that no remaining node knows. The time exceeds those.
fn choose_generation(previous_generation: u64, unix_ms: u64) -> u64 {
    if unix_ms > previous_generation {
        unix_ms
    } else {
        previous_generation.saturating_add(1 + unix_ms % MAX_GENERATION_STEP)
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{NodeStatus, PeerStatus, TailCheck};

    use super::*;
    use crate::test_support::{create_healthy_reports, create_metadata, get_node};

    /// Plans the recovery of group 0, whose leader was on node 0 and whose follower is on node 2.
    fn plan(is_leader_lost: bool, keep_node_id: u32, stopped_node_ids: &[u32]) -> Result<RecoveryPlan, ClusterError> {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        if is_leader_lost {
            reports.insert(0, Err("timeout".to_owned()));
        }
        let stopped_node_ids = stopped_node_ids.iter().copied().collect();
        let request = RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids, unix_ms: 0 };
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
                &RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids: [].into(), unix_ms: 0 },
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
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 2, stopped_node_ids: [].into(), unix_ms: 0 };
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
        let request = RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids: [].into(), unix_ms: 0 };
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
    fn silent_node_in_the_rack_of_the_lost_survivor_needs_an_attestation() {
        let (metadata, mut reports) = crate::test_support::create_lost_survivor();
        reports.insert(3, Err("timeout".to_owned()));
        let check_holders = |stopped_node_ids: BTreeSet<u32>| {
            let request = RecoveryRequest { groups: vec![0], keep_node_id: 4, stopped_node_ids, unix_ms: 0 };
            plan_recovery(&metadata, &reports, &request).unwrap()[0].check_holders(&request)
        };
        let result = check_holders([0].into());
        assert!(matches!(result, Err(ClusterError::HoldersUnavailable { group: 0, node_ids }) if node_ids == [3]));
        check_holders([0, 3].into()).unwrap();
    }

    #[test]
    fn attestation_for_a_running_node_is_refused() {
        assert!(matches!(plan(true, 2, &[0, 1]), Err(ClusterError::NodeNotStopped { node_id: 1 })));
    }

    #[test]
    fn node_without_a_replica_is_refused() {
        assert!(matches!(plan(true, 3, &[0]), Err(ClusterError::NoReplica { group: 0, node_id: 3 })));
    }

    /// Returns reports in which no replica leads, and each log ends at index 1 of epoch 1.0.
    pub(super) fn create_leaderless_reports(metadata: &ClusterMetadata) -> NodeReports {
        let mut reports = create_healthy_reports(metadata);
        for replica in reports.values_mut().flatten().flat_map(|status| &mut status.replicas) {
            replica.set_role(ReplicaRole::Candidate);
            replica.set_state(GroupState::Unavailable);
            replica.last_epoch = Some(Epoch { term: 1, subterm: 0 });
        }
        reports
    }

    pub(super) fn plan_group(
        metadata: &ClusterMetadata,
        reports: &NodeReports,
        keep_node_id: u32,
    ) -> Result<RecoveryPlan, ClusterError> {
        let stopped_node_ids = reports.iter().filter(|(_, report)| report.is_err()).map(|(id, _)| *id).collect();
        Ok(plan_recovery(
            metadata,
            reports,
            &RecoveryRequest { groups: vec![0], keep_node_id, stopped_node_ids, unix_ms: 0 },
        )?
        .remove(0))
    }

    #[test]
    fn replica_that_a_recorded_recovery_has_retired_is_not_planned_as_kept() {
        let mut metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        reports.insert(0, Err("timeout".to_owned()));
        get_node(&mut reports, 1).replicas[0].set_role(ReplicaRole::Stopped);
        assert!(plan_group(&metadata, &reports, 1).unwrap().kept_replica.is_some());
        metadata.generations.insert(0, 2);
        let plan = plan_group(&metadata, &reports, 1).unwrap();
        assert_eq!((plan.kept_replica, plan.new_generation), (None, 3));
        assert_eq!(plan.retired_replicas[0].node_id, 1);
    }

    #[test]
    fn node_that_answers_without_its_replicas_blocks_the_recovery() {
        let metadata = create_metadata(1, 1);
        let inactive_status = NodeStatus { inactive_reason: "another address".into(), ..NodeStatus::default() };
        let result = plan_group(&metadata, &[(0, Ok(inactive_status)), (1, Ok(NodeStatus::default()))].into(), 1);
        assert!(matches!(result, Err(ClusterError::ReplicaUnknown { group: 0, node_id: 0, .. })), "{result:?}");
    }

    #[test]
    fn later_epoch_is_better_than_a_longer_log_whatever_the_current_terms_are() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        for (node_id, term, last_index) in [(0, 1, 53), (1, 2, 9)] {
            let replica = &mut get_node(&mut reports, node_id).replicas[0];
            (replica.term, replica.last_epoch, replica.last_index) = (3, Some(Epoch { term, subterm: 0 }), last_index);
        }
        let plans = [0, 1].map(|node_id| plan_group(&metadata, &reports, node_id).unwrap());
        let results = plans.map(|plan| (plan.kept_replica.unwrap().term, plan.better_node_id));
        assert_eq!(results, [(1, Some(1)), (2, None)]);
    }

    #[test]
    fn selection_skips_a_group_that_has_left_the_kept_node_unless_its_members_are_lost() {
        let metadata = create_metadata(2, 1);
        let mut reports = create_leaderless_reports(&metadata);
        reports.insert(0, Err("timeout".to_owned()));
        let former_replica =
            ReplicaStatus { pair_node_ids: vec![0, 3], ..get_node(&mut reports, 2).replicas[0].clone() };
        get_node(&mut reports, 3).replicas.push(former_replica);
        get_node(&mut reports, 2).replicas[0].last_epoch = Some(Epoch { term: 1, subterm: 2 });
        let selected = GroupSelection { groups: vec![0], skipped_groups: [].into() };
        let skipped = GroupSelection { groups: vec![], skipped_groups: [(0, 2)].into() };
        assert_eq!(select_unavailable_groups(&metadata, &reports, 2), selected);
        assert_eq!(select_unavailable_groups(&metadata, &reports, 3), skipped);
        reports.insert(2, Err("timeout".to_owned()));
        assert_eq!(select_unavailable_groups(&metadata, &reports, 3), selected);
    }

    #[test]
    fn intact_and_connected_pair_is_not_recovered_between_two_leaders() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        for node_id in [0, 1] {
            get_node(&mut reports, node_id).peers =
                vec![PeerStatus { node_id: 1 - node_id, healthy: true, ..PeerStatus::default() }];
        }
        assert_eq!(select_unavailable_groups(&metadata, &reports, 1), GroupSelection::default());
        assert!(matches!(plan_group(&metadata, &reports, 1), Err(ClusterError::GroupIsElecting { group: 0 })));
        get_node(&mut reports, 0).replicas[0].unverified = true;
        assert_eq!(plan_group(&metadata, &reports, 1).unwrap().new_generation, 2);
    }

    #[test]
    fn state_of_the_tail_decides_between_a_tail_failover_an_election_and_a_forced_recovery() {
        use TailCheckState::{Complete, Incomplete, Pending, Unavailable};
        let metadata = create_metadata(1, 1);
        for state in [Pending, Unavailable, Incomplete, Complete] {
            let mut reports = create_leaderless_reports(&metadata);
            reports.insert(7, Ok(NodeStatus { held_tail_groups: vec![0], ..NodeStatus::default() }));
            let check = TailCheck { holder_node_id: 7, state: state.into(), description: "the cause".into() };
            for node_id in [0, 1] {
                let status = get_node(&mut reports, node_id);
                status.peers = vec![PeerStatus { node_id: 1 - node_id, healthy: true, ..PeerStatus::default() }];
                status.replicas[0].tail_check = Some(check.clone());
            }
            let holder_node_id =
                plan_tail_failovers(&metadata, &reports, 1, |_| true).pop().map(|plan| plan.holder_node_id);
            assert_eq!(holder_node_id, (state == Complete).then_some(7));
            assert_eq!(plan_tail_failovers(&metadata, &reports, 1, |_| false), []);
            let tail_problem = plan_group(&metadata, &reports, 1).ok().and_then(|plan| plan.tail_problem);
            assert_eq!(tail_problem, (state == Unavailable).then_some(check.description));
        }
    }

    #[test]
    fn silent_node_that_has_fenced_the_pair_needs_an_attestation_although_it_is_not_placed() {
        let metadata = create_metadata(2, 1);
        let mut reports = create_leaderless_reports(&metadata);
        for node_id in [0, 2] {
            let status = get_node(&mut reports, node_id);
            status.peers = vec![PeerStatus { node_id: 2 - node_id, healthy: true, ..PeerStatus::default() }];
            status.replicas[0].fencing_node_ids = vec![3];
        }
        reports.insert(3, Err("timeout".to_owned()));
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 0, stopped_node_ids: [].into(), unix_ms: 0 };
        let result = plan_recovery(&metadata, &reports, &request);
        assert!(matches!(result, Err(ClusterError::ReplicaNotRetired { node_id: 3, .. })), "{result:?}");
        assert_eq!(plan_group(&metadata, &reports, 0).unwrap().stopped_node_ids, [3]);
    }

    #[test]
    fn recovery_that_the_kept_node_would_refuse_has_no_plan() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        get_node(&mut reports, 0).store_loss_reason = "the store is empty".into();
        get_node(&mut reports, 1).replicas[0].halted = true;
        for node_id in [0, 1] {
            assert!(matches!(plan_group(&metadata, &reports, node_id), Err(ClusterError::KeptNodeNotReady { .. })));
        }
    }

    #[test]
    fn recovered_leader_replaces_the_placed_node_of_its_rack_once() {
        let mut metadata = create_metadata(2, 1);
        let expected = GroupPlacement { primary_node_id: 3, secondary_node_id: 0, moved: true, leaving_node_id: None };
        for (leader_node_id, generation, is_new) in [(3, 2, true), (2, 2, false), (0, 3, true)] {
            assert_eq!(record_recoveries(&mut metadata, leader_node_id, &[(0, generation)].into()), is_new);
            assert_eq!((metadata.groups[0], metadata.get_generation(0)), (expected, generation));
        }
    }

    #[test]
    fn repeated_command_omits_only_the_groups_that_it_has_recovered() {
        let metadata = create_metadata(1, 2);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 1).replicas[0].started_generation = Some(true);
        for (keep_node_id, groups, expected) in
            [(1, vec![0, 1], vec![1]), (0, vec![0, 1], vec![0, 1]), (1, vec![0], vec![0])]
        {
            assert_eq!(select_remaining_groups(&metadata, &reports, keep_node_id, groups), expected);
        }
    }

    #[test]
    fn member_that_the_metadata_does_not_list_needs_an_attestation() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        get_node(&mut reports, 0).replicas[0].pair_node_ids = vec![0, 3];
        assert!(matches!(plan_group(&metadata, &reports, 0), Err(ClusterError::MemberNotListed { node_id: 3, .. })));
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 0, stopped_node_ids: [3].into(), unix_ms: 0 };
        assert_eq!(plan_recovery(&metadata, &reports, &request).unwrap()[0].stopped_node_ids, [3]);
    }

    #[test]
    fn cluster_of_an_unsupported_format_is_refused_with_the_upgrade_step() {
        let metadata = ClusterMetadata { format_version: 3, ..create_metadata(1, 1) };
        let message = plan_group(&metadata, &create_leaderless_reports(&metadata), 0).unwrap_err().to_string();
        assert!(message.contains("format version 3") && message.contains("twinlog migrate"), "{message}");
    }

    #[test]
    fn replica_that_only_the_metadata_has_stopped_is_kept() {
        let mut metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        metadata.generations.insert(0, 3);
        for node_id in [0, 1] {
            let replica = &mut get_node(&mut reports, node_id).replicas[0];
            (replica.role, replica.outdated) = (ReplicaRole::Stopped.into(), true);
        }
        let plan = plan_group(&metadata, &reports, 1).unwrap();
        assert_eq!((plan.kept_replica.map(|replica| replica.node_id), plan.new_generation), (Some(1), 4));
    }

    #[test]
    fn recoveries_from_the_same_state_get_ascending_generations_after_a_rebuild() {
        for recorded_generation in [1, 1 << 50] {
            let mut metadata = create_metadata(1, 1);
            metadata.generations.insert(0, recorded_generation);
            let reports = create_leaderless_reports(&metadata);
            let generations = [0, 1, 2].map(|index| {
                let unix_ms = 1_800_000_000_000 + index;
                let request =
                    RecoveryRequest { groups: vec![0], keep_node_id: 0, stopped_node_ids: [].into(), unix_ms };
                let plan = plan_recovery(&metadata, &reports, &request).unwrap().remove(0);
                metadata = crate::build_rebuilt_metadata(&metadata, index);
                plan.new_generation
            });
            assert!(generations[0] > recorded_generation, "{generations:?}");
            assert!(generations.is_sorted_by(|first, second| first < second), "{generations:?}");
        }
    }

    #[test]
    fn generation_exceeds_the_restored_one_that_any_group_reports() {
        let (metadata, restored_generation) = (create_metadata(1, 2), 1 << 50);
        let mut reports = create_leaderless_reports(&metadata);
        get_node(&mut reports, 1).replicas[1].restored_generation = restored_generation;
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 0, stopped_node_ids: [].into(), unix_ms: 5 };
        assert!(plan_recovery(&metadata, &reports, &request).unwrap()[0].new_generation > restored_generation);
    }

    #[test]
    fn generation_is_the_time_for_every_kept_replica() {
        let (metadata, unix_ms) = (create_metadata(1, 1), 1_800_000_000_000);
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 0, stopped_node_ids: [1].into(), unix_ms };
        for (last_index, old, role) in [
            (1, false, ReplicaRole::Follower),
            (0, false, ReplicaRole::Learner),
            (1, true, ReplicaRole::Follower),
            (1, false, ReplicaRole::Stopped),
        ] {
            let mut reports = create_leaderless_reports(&metadata);
            reports.insert(1, Err("timeout".to_owned()));
            let kept = &mut get_node(&mut reports, 0).replicas[0];
            (kept.last_index, kept.old, kept.role) = (last_index, old, role.into());
            assert_eq!(plan_recovery(&metadata, &reports, &request).unwrap()[0].new_generation, unix_ms);
        }
    }

    #[test]
    fn plan_names_the_offsets_that_the_kept_replica_has_lost() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        let range = twinlog_proto::v1::OffsetRange { start_offset: 3, end_offset: 7 };
        get_node(&mut reports, 0).replicas[0].lost_ranges.push(range);
        get_node(&mut reports, 1).replicas[0].damaged = true;
        let plans = [0, 1].map(|node_id| plan_group(&metadata, &reports, node_id).unwrap());
        let losses = plans.map(|mut plan| (plan.lost_offsets.pop(), plan.has_unrepaired_damage));
        assert_eq!(losses, [(Some(3..7), false), (None, true)]);
    }
}
