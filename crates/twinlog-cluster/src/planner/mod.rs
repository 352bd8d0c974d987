//! Decides which replicas move next. It performs no I/O and keeps no state outside the metadata.

mod full_nodes;
mod node_actions;
mod racks;
mod rebalance;
mod rebuilds;
mod slow_nodes;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinlog_proto::v1::{ClusterMetadata, GroupPlacement, GroupState, NodeDescriptor, NodeState, ReplicaStatus};

use self::node_actions::{NodeAction, choose_action};
use self::racks::{Rack, Racks};
pub use self::slow_nodes::SlowNodeGoal;
use crate::ClusterError;
use crate::metadata::leader_rack::assign_leaders;
use crate::metadata::placement::{find_placement, swap_leader};
use crate::reports::{
    GroupReplicas, NodeReports,
    disk_space::SpaceLedger,
    find_leader, has_two_intact_copies, index_replicas, is_latest_member, is_placed,
    node_condition::{NodeCondition, NodeConditions, assess_nodes},
};

/// Under the default limits, a group counts as one move from this many times [`BYTES_PER_UNIT`] on, and a smaller one as a
/// fraction. Its move takes less time than the edit that starts it.
const UNITS_PER_MOVE: usize = 32;
const BYTES_PER_UNIT: u64 = 128 << 10;

/// Bounds the number of replicas that are copied at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MoveLimits {
    /// The most moves for which one node sends or receives the data.
    pub max_moves_per_node: usize,
    /// The most moves in the whole cluster.
    pub max_moves: usize,
}

impl MoveLimits {
    /// Lets one plan contain every move, for a dry run.
    pub const UNLIMITED: Self = Self { max_moves_per_node: usize::MAX, max_moves: usize::MAX };

    /// Returns the limits for the moves off `node`.
    fn restrict_to_drain(self, node: Option<&NodeDescriptor>) -> Self {
        let Some(node) = node.filter(|_| self != Self::UNLIMITED) else { return self };
        let restrict =
            |limit: usize, drain_limit: u32| if drain_limit == 0 { limit } else { limit.min(drain_limit as usize) };
        Self {
            max_moves_per_node: restrict(self.max_moves_per_node, node.drain_max_moves_per_node),
            max_moves: restrict(self.max_moves, node.drain_max_moves),
        }
    }
}

impl Default for MoveLimits {
    fn default() -> Self {
        Self { max_moves_per_node: 8, max_moves: 128 }
    }
}

/// What a plan has to achieve, besides emptying the draining nodes and placing each group in both racks.
#[derive(Clone, Debug, Default)]
pub struct MoveGoal {
    /// The nodes whose replicas are rebuilt elsewhere, for groups that are solo without them.
    pub dead_node_ids: BTreeSet<u32>,
    /// Like `dead_node_ids`. If their rack is lost, their groups get both copies in the other rack.
    pub lost_node_ids: BTreeSet<u32>,
    /// The nodes that give up groups if they are short of disk space.
    pub full_node_ids: BTreeSet<u32>,
    pub slow_nodes: SlowNodeGoal,
    /// The [`MovePlan::refused_moves`] of recent plans, which are not repeated.
    pub refused_moves: BTreeSet<(u32, u32)>,
    /// Evens out the replica counts and sizes within each rack, assigns the preferred leaders, and relieves every full node.
    pub rebalance: bool,
    /// The records per second of each group, which a rebalance evens out too. All its plans need the same values to end.
    pub record_rates: BTreeMap<u32, u64>,
    pub requested_move: Option<RequestedMove>,
    /// A new node that replaces another. It receives replicas even while it is slow, as its first flushes can be.
    pub replacement_node_id: Option<u32>,
}

impl MoveGoal {
    fn is_dead(&self, node_id: u32) -> bool {
        self.dead_node_ids.contains(&node_id) || self.lost_node_ids.contains(&node_id)
    }
}

/// An operator's choice of the node for the replica that `group` has in that node's rack.
#[derive(Clone, Copy, Debug)]
pub struct RequestedMove {
    pub group: u32,
    pub to_node_id: u32,
}

/// The replacement of one replica by a replica on another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Move {
    pub group: u32,
    pub from_node_id: u32,
    pub to_node_id: u32,
}

/// The next placement, and the work that remains after it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MovePlan {
    #[serde(skip)]
    pub groups: Vec<GroupPlacement>,
    pub started_moves: Vec<Move>,
    /// The moves that are in progress under this placement, `started_moves` included.
    pub running_count: usize,
    /// The running moves that cannot advance, because their destination lacks disk space.
    pub blocked_count: usize,
    /// The moves that wait for a limit, a healthy group, or a reachable destination with disk space.
    pub waiting_count: usize,
    /// The groups that should move, and for which no node has disk space.
    pub groups_without_space: BTreeSet<u32>,
    /// The destination and the group of each move that this plan redirects for lack of disk space.
    #[serde(skip)]
    pub refused_moves: BTreeSet<(u32, u32)>,
    /// The groups whose preferred leader changes without a move.
    pub changed_leader_count: usize,
    /// The failed and slow nodes that a rebalance leaves out.
    #[serde(skip)]
    pub omitted_node_ids: BTreeSet<u32>,
    /// By group, the state of the destination of each running move.
    #[serde(skip)]
    pub copies: BTreeMap<usize, CopyState>,
    /// The moving groups whose destination reports that it has joined the pair, and so can lead.
    #[serde(skip)]
    pub switched_groups: BTreeSet<u32>,
}

/// How far the destination of a move is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyState {
    stored_bytes: u64,
    last_index: u64,
    leader_last_index: u64,
}

impl MovePlan {
    /// Returns whether a destination has received data since `previous`, other than the writes that it keeps up with.
    pub fn has_copied_since(&self, previous: &Self) -> bool {
        self.copies.iter().any(|(group, copy)| {
            previous.copies.get(group).is_none_or(|earlier| {
                let has_new_writes = copy.leader_last_index != earlier.leader_last_index;
                (copy.stored_bytes, copy.last_index) != (earlier.stored_bytes, earlier.last_index)
                    && (copy.last_index < earlier.leader_last_index || !has_new_writes)
            })
        })
    }
}

/// Returns the placement that follows that of `metadata`: completed moves end and new ones start.
pub fn plan_moves(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    goal: &MoveGoal,
    limits: MoveLimits,
) -> Result<MovePlan, ClusterError> {
    let conditions = assess_nodes(metadata, reports);
    let racks = Racks::new(metadata, &conditions, goal)?;
    if let Some(RequestedMove { group, to_node_id }) = goal.requested_move {
        find_placement(metadata, group)?;
        let node = metadata.find_node(to_node_id).ok_or(ClusterError::UnknownNode { node_id: to_node_id })?;
        if node.state() == NodeState::Draining {
            return Err(ClusterError::DestinationIsDraining { node_id: to_node_id });
        }
    }
    let replicas_by_group = index_replicas(metadata, reports);
    let mut space = SpaceLedger::new(metadata, reports, &replicas_by_group);
    space.refused_moves.clone_from(&goal.refused_moves);
    let mut planner = Planner::new(metadata, goal, &racks, conditions, &replicas_by_group, space, limits);
    let had_running_moves = planner.plan.running_count > 0;
    planner.finish_moves(metadata);
    planner.record_unplaced_members(metadata);
    planner.separate_colocated_groups();
    racks.0.iter().for_each(|rack| planner.plan_rack(metadata, rack));
    // A move makes the remaining replica the preferred leader, so the last move ends with a correction.
    if (goal.rebalance || had_running_moves) && planner.plan.running_count + planner.plan.waiting_count == 0 {
        let is_swappable =
            |placement: &GroupPlacement| placement.list_node_ids().all(|id| may_lead(&planner.conditions, id));
        planner.plan.changed_leader_count += assign_leaders(metadata, &mut planner.plan.groups, is_swappable)?;
    }
    let switched_groups = list_switched_groups(metadata, &replicas_by_group);
    Ok(MovePlan { copies: planner.list_copy_states(), switched_groups, ..planner.plan })
}

fn list_switched_groups(metadata: &ClusterMetadata, replicas_by_group: &[GroupReplicas]) -> BTreeSet<u32> {
    let find_switched_group = |((group, placement), replicas): ((u32, GroupPlacement), &GroupReplicas)| {
        let destination = placement.leaving_node_id.and(replicas.get(&placement.secondary_node_id))?;
        is_placed(metadata, destination).then_some(group)
    };
    metadata.list_placements().zip(replicas_by_group).filter_map(find_switched_group).collect()
}

fn may_lead(conditions: &NodeConditions, node_id: u32) -> bool {
    conditions.get(&node_id).is_none_or(NodeCondition::may_become_preferred_leader)
}

/// The result of an attempt to start a move.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MoveStart {
    Started,
    /// A limit, the state of the group or the lack of a reachable destination delays the move.
    Delayed,
    NoSpace,
    /// Every destination is on the machine of the staying replica.
    NoOtherMachine,
}

#[derive(Clone, Copy, Default)]
struct MoveLoad {
    move_count: usize,
    units: usize,
}

struct Planner<'a> {
    plan: MovePlan,
    limits: MoveLimits,
    goal: &'a MoveGoal,
    racks: &'a Racks,
    conditions: NodeConditions,
    space: SpaceLedger<'a>,
    replicas_by_group: &'a [GroupReplicas<'a>],
    /// The current leader of each group.
    leaders: Vec<Option<(u32, &'a ReplicaStatus)>>,
    /// The groups that the placement assigns to each node.
    groups_by_node: BTreeMap<u32, BTreeSet<usize>>,
    /// The running moves for which each node sends or receives the data.
    node_loads: BTreeMap<u32, MoveLoad>,
    /// The size of all running moves.
    running_units: usize,
    /// The number of groups that each ordered pair of nodes shares.
    shared_counts: BTreeMap<(u32, u32), usize>,
}

impl<'a> Planner<'a> {
    fn new(
        metadata: &ClusterMetadata,
        goal: &'a MoveGoal,
        racks: &'a Racks,
        conditions: NodeConditions,
        replicas_by_group: &'a [GroupReplicas<'a>],
        space: SpaceLedger<'a>,
        limits: MoveLimits,
    ) -> Self {
        let mut planner = Self {
            plan: MovePlan { groups: metadata.groups.clone(), ..MovePlan::default() },
            limits,
            goal,
            racks,
            conditions,
            space,
            replicas_by_group,
            leaders: replicas_by_group.iter().map(find_leader).collect(),
            groups_by_node: metadata.nodes.iter().map(|node| (node.node_id, BTreeSet::new())).collect(),
            node_loads: BTreeMap::new(),
            running_units: 0,
            shared_counts: BTreeMap::new(),
        };
        (0..metadata.get_group_count()).for_each(|group| planner.update_counts(group, true));
        planner
    }

    fn plan_rack(&mut self, metadata: &ClusterMetadata, rack: &Rack) {
        let goal = self.goal;
        let (mut destinations, rack) = (rack.destinations.clone(), &rack.node_ids);
        for &node_id in rack {
            let action = choose_action(node_id, &self.conditions[&node_id], goal);
            if !matches!(action, NodeAction::Rebuild | NodeAction::Drain) {
                self.redirect_moves(node_id, &destinations);
            }
            match action {
                NodeAction::Rebuild => self.evacuate_node(node_id),
                NodeAction::Drain => {
                    let limits = self.limits;
                    self.limits = limits.restrict_to_drain(metadata.find_node(node_id));
                    self.evacuate_node(node_id);
                    self.limits = limits;
                }
                NodeAction::FreeSpace => self.plan_moves_from_node(node_id, &destinations),
                NodeAction::Evacuate => self.evacuate_slow_node(node_id, &goal.slow_nodes, &destinations),
                NodeAction::CancelEvacuation if destinations.contains(&node_id) => self.cancel_moves_from_node(node_id),
                NodeAction::CancelEvacuation | NodeAction::Keep => {}
            }
        }
        if goal.requested_move.is_none() {
            self.spread_rebuilds(&destinations);
        }
        if let Some(request) = goal.requested_move.filter(|request| rack.contains(&request.to_node_id)) {
            self.start_requested_move(request, rack, &destinations);
        }
        if goal.rebalance {
            let is_omitted = |node_id: &&u32| !destinations.contains(node_id) && !self.conditions[node_id].is_draining;
            self.plan.omitted_node_ids.extend(rack.iter().filter(is_omitted));
            destinations.retain(|node_id| !self.conditions[node_id].is_short_of_space);
            self.rebalance_rack(&destinations);
        }
    }

    /// Adds the group's current placement to the counts, or removes it from them.
    fn update_counts(&mut self, group: usize, is_added: bool) {
        let placement = self.plan.groups[group];
        let update = |sum: &mut usize, value| *sum = if is_added { *sum + value } else { *sum - value };
        let units = self.get_move_units(group);
        let (primary, secondary) = (placement.primary_node_id, placement.secondary_node_id);
        for (node_id, peer_id) in [(primary, secondary), (secondary, primary)] {
            let groups = self.groups_by_node.entry(node_id).or_default();
            if is_added {
                groups.insert(group);
            } else {
                groups.remove(&group);
            }
            update(self.shared_counts.entry((node_id, peer_id)).or_default(), 1);
            // A move with a dead node copies nothing, and must not use up the capacity that its redirection needs.
            if placement.leaving_node_id.is_some() && !self.goal.is_dead(peer_id) {
                let load = self.node_loads.entry(node_id).or_default();
                update(&mut load.move_count, 1);
                update(&mut load.units, units);
            }
        }
        if placement.leaving_node_id.is_some() {
            update(&mut self.plan.running_count, 1);
            update(&mut self.running_units, units);
        }
    }

    fn set_placement(&mut self, group: usize, placement: GroupPlacement) {
        self.update_counts(group, false);
        let previous = std::mem::replace(&mut self.plan.groups[group], placement);
        self.update_counts(group, true);
        self.space.remove_group(previous.primary_node_id, group);
        self.space.remove_group(previous.secondary_node_id, group);
        self.space.add_group(placement.primary_node_id, group);
        self.space.add_group(placement.secondary_node_id, group);
    }

    /// Ends each move whose group has two intact copies on its new nodes.
    fn finish_moves(&mut self, metadata: &ClusterMetadata) {
        for group in 0..self.plan.groups.len() {
            let placement = self.plan.groups[group];
            let is_complete = self.leaders[group].is_some_and(|(_, leader)| {
                has_two_intact_copies(&self.replicas_by_group[group], leader) && is_placed(metadata, leader)
            });
            if placement.leaving_node_id.is_some() && is_complete {
                self.set_placement(group, GroupPlacement { leaving_node_id: None, ..placement });
            }
        }
    }

    /// Makes each member that its group's placement lacks the leaving node, because calls reach only placed nodes. That
    /// happens if a move is redirected just as its first destination joins the pair.
    fn record_unplaced_members(&mut self, metadata: &ClusterMetadata) {
        let get_rack = |node_id| metadata.find_node(node_id).map(|node| &node.rack);
        for group in 0..self.plan.groups.len() {
            let (mut placement, Some((leader_node_id, leader))) = (self.plan.groups[group], self.leaders[group]) else {
                continue;
            };
            let is_unplaced = |node_id: &u32| {
                ![placement.primary_node_id, placement.secondary_node_id].contains(node_id)
                    && get_rack(*node_id).is_some()
            };
            let Some(node_id) = [leader_node_id].iter().chain(&leader.pair_node_ids).copied().find(is_unplaced) else {
                continue;
            };
            if placement.leaving_node_id.replace(node_id) != Some(node_id) {
                // The destination of a move is the secondary node.
                let (primary_id, is_member) = (placement.primary_node_id, |id| leader.pair_node_ids.contains(&id));
                if !is_member(primary_id)
                    && (is_member(placement.secondary_node_id) || get_rack(primary_id) == get_rack(node_id))
                {
                    swap_leader(&mut placement);
                }
                self.set_placement(group, placement);
            }
        }
    }

    fn list_copy_states(&self) -> BTreeMap<usize, CopyState> {
        let find_copy_state = |(group, placement): (usize, &GroupPlacement)| {
            let node_id = placement.leaving_node_id.map(|_| placement.secondary_node_id)?;
            let &&ReplicaStatus { stored_bytes, last_index, .. } = self.replicas_by_group[group].get(&node_id)?;
            let leader_last_index = self.leaders[group].map_or(0, |(_, leader)| leader.last_index);
            Some((group, CopyState { stored_bytes, last_index, leader_last_index }))
        };
        self.plan.groups.iter().enumerate().filter_map(find_copy_state).collect()
    }

    fn evacuate_node(&mut self, node_id: u32) {
        let is_draining = self.conditions[&node_id].is_draining;
        // The destination of a reversed move can be a member of a group whose leader has failed since.
        let is_unplaced_member = |(placement, replicas): &(&GroupPlacement, &GroupReplicas)| {
            is_latest_member(replicas, node_id) && placement.list_node_ids().all(|id| id != node_id)
        };
        self.plan.waiting_count +=
            self.plan.groups.iter().zip(self.replicas_by_group).filter(is_unplaced_member).count();
        for group in self.groups_by_node[&node_id].clone() {
            let can_move = self.leaders[group].is_some_and(|(_, leader)| match leader.state() {
                // A paired group shows that the node is alive, unless the node is only its destination.
                GroupState::Paired => is_draining || !leader.pair_node_ids.contains(&node_id),
                // The only complete copy stays where it is.
                _ => self.has_copy_without(group, node_id),
            });
            let is_lost = self.goal.lost_node_ids.contains(&node_id);
            if !can_move || self.move_to_best_rack(group, node_id, is_lost) != MoveStart::Started {
                self.plan.waiting_count += 1;
                if is_draining {
                    self.replace_unreachable_peer(group, node_id);
                }
            }
        }
    }

    /// Moves the other replica first if its client port stays unreachable, because it could not lead the move from `node_id`.
    fn replace_unreachable_peer(&mut self, group: usize, node_id: u32) {
        let placement = self.plan.groups[group];
        let is_unreachable = |peer_node_id: &u32| {
            self.conditions.get(peer_node_id).is_some_and(|peer| peer.is_displaced && peer.is_client_port_unreachable())
        };
        if placement.leaving_node_id.is_none()
            && self.conditions[&node_id].is_working()
            && self.leaders[group].is_some_and(|(_, leader)| leader.state() == GroupState::Paired)
            && let Some(peer_node_id) = placement.list_node_ids().find(is_unreachable)
        {
            self.move_to_best_rack(group, peer_node_id, false);
        }
    }

    fn start_requested_move(&mut self, request: RequestedMove, rack: &[u32], destinations: &[u32]) {
        let group = request.group as usize;
        let GroupPlacement { primary_node_id, secondary_node_id, .. } = self.plan.groups[group];
        let replaces_primary =
            rack.contains(&primary_node_id) && !self.racks.is_same_machine(secondary_node_id, request.to_node_id);
        let from_node_id = if replaces_primary { primary_node_id } else { secondary_node_id };
        if [primary_node_id, secondary_node_id].contains(&request.to_node_id) {
            return;
        }
        let can_move = destinations.contains(&request.to_node_id) && self.has_copy_without(group, from_node_id);
        if !can_move || self.start_move(group, from_node_id, &[request.to_node_id]) != MoveStart::Started {
            self.plan.waiting_count += 1;
        }
    }

    /// Returns whether the replica that stays in a move from `from_node_id` is complete.
    fn has_copy_without(&self, group: usize, from_node_id: u32) -> bool {
        self.leaders[group].is_some_and(|(leader_node_id, leader)| {
            leader.state() == GroupState::Paired || self.find_staying_node(group, from_node_id) == Some(leader_node_id)
        })
    }

    /// Returns the member of the pair that a move from the placed node `from_node_id` keeps.
    ///
    /// The leader's pair, not the placement, says where the data is. So a move that replaces an unfinished one still
    /// changes only one side of the pair.
    fn find_staying_node(&self, group: usize, from_node_id: u32) -> Option<u32> {
        let (leader_node_id, leader) = self.leaders[group]?;
        let GroupPlacement { primary_node_id, secondary_node_id, .. } = self.plan.groups[group];
        let mut other_members = leader.pair_node_ids.iter().copied().filter(|node_id| *node_id != from_node_id);
        if leader.pair_node_ids.contains(&from_node_id) {
            return other_members.next();
        }
        (other_members.clone().find(|node_id| [primary_node_id, secondary_node_id].contains(node_id)))
            .or_else(|| other_members.clone().find(|node_id| !self.racks.is_same_rack(*node_id, from_node_id)))
            .or_else(|| other_members.any(|node_id| node_id != leader_node_id).then_some(leader_node_id))
    }

    fn get_replica_count(&self, node_id: u32) -> usize {
        self.groups_by_node[&node_id].len()
    }

    fn get_move_units(&self, group: usize) -> usize {
        let stored_bytes = self.leaders[group].map_or(u64::MAX, |(_, leader)| leader.stored_bytes);
        stored_bytes.div_ceil(BYTES_PER_UNIT).clamp(1, UNITS_PER_MOVE as u64) as usize
    }

    /// Returns whether a move of `group` beside `load` stays within `max_moves`.
    fn is_within_limit(&self, group: usize, load: MoveLoad, max_moves: usize) -> bool {
        if self.limits != MoveLimits::default() {
            return load.move_count < max_moves;
        }
        load.units + self.get_move_units(group) <= max_moves * UNITS_PER_MOVE
    }

    fn has_capacity(&self, node_id: u32, group: usize) -> bool {
        let load = self.node_loads.get(&node_id).copied().unwrap_or_default();
        self.is_within_limit(group, load, self.limits.max_moves_per_node)
    }

    /// Replaces `from_node_id` in the group's placement.
    fn start_move(&mut self, group: usize, from_node_id: u32, destinations: &[u32]) -> MoveStart {
        let Some((leader_node_id, leader)) = self.leaders[group] else { return MoveStart::Delayed };
        let Some(staying_node_id) = self.find_staying_node(group, from_node_id) else { return MoveStart::Delayed };
        // The staying replica leads during the move.
        let leads_alone = staying_node_id == leader_node_id && leader.state() != GroupState::Paired;
        if !leads_alone && !may_lead(&self.conditions, staying_node_id) {
            return MoveStart::Delayed;
        }
        // After a forced recovery the leader is the only member.
        let leaving_node_id =
            leader.pair_node_ids.iter().copied().find(|id| *id != staying_node_id).unwrap_or(from_node_id);
        let replicas = &self.replicas_by_group[group];
        let is_staying_damaged = replicas.get(&staying_node_id).is_some_and(|replica| replica.damaged);
        if is_staying_damaged && replicas.contains_key(&leaving_node_id) && leader.state() == GroupState::Paired {
            // The replica that would leave is the source of the repair.
            return MoveStart::Delayed;
        }
        let placement = self.plan.groups[group];
        let is_running = placement.leaving_node_id.is_some();
        let changes_running_move = is_running && placement.secondary_node_id == from_node_id;
        if is_running && !changes_running_move && leader.state() == GroupState::Paired {
            return MoveStart::Delayed;
        }
        let has_destination = destinations.iter().any(|node_id| *node_id != staying_node_id);
        let destinations = destinations.iter().copied().filter(|id| !self.racks.is_same_machine(staying_node_id, *id));
        if has_destination && destinations.clone().next().is_none() {
            return MoveStart::NoOtherMachine;
        }
        let destinations = destinations.filter(|&node_id| {
            // A move within the rack does not add to its data.
            let is_additional_copy =
                self.racks.is_same_rack(node_id, staying_node_id) && !self.racks.is_same_rack(node_id, leaving_node_id);
            self.space.can_add_group(node_id, group)
                && (!is_additional_copy || self.space.keeps_growth_reserve(node_id, group))
        });
        if has_destination && destinations.clone().next().is_none() {
            self.plan.groups_without_space.insert(leader.group);
            return MoveStart::NoSpace;
        }
        let cluster_load = MoveLoad { move_count: self.plan.running_count, units: self.running_units };
        if !(is_running
            || (self.is_within_limit(group, cluster_load, self.limits.max_moves)
                && self.has_capacity(staying_node_id, group)))
        {
            return MoveStart::Delayed;
        }
        let destinations: Vec<u32> = destinations.collect();
        // Only the emptiest nodes qualify, so that a limit delays a move and never unbalances the rack.
        // An existing peer is preferred, because it needs no new connection.
        let min_replica_count = destinations.iter().map(|node_id| self.get_replica_count(*node_id)).min();
        let destination = (destinations.iter().copied())
            .filter(|node_id| {
                Some(self.get_replica_count(*node_id)) == min_replica_count && self.has_capacity(*node_id, group)
            })
            .max_by_key(|node_id| self.shared_counts.get(&(staying_node_id, *node_id)).copied().unwrap_or(0));
        let Some(to_node_id) = destination else { return MoveStart::Delayed };
        self.set_placement(
            group,
            GroupPlacement {
                primary_node_id: staying_node_id,
                secondary_node_id: to_node_id,
                moved: true,
                leaving_node_id: Some(leaving_node_id).filter(|node_id| *node_id != to_node_id),
            },
        );
        self.plan.started_moves.push(Move { group: leader.group, from_node_id, to_node_id });
        MoveStart::Started
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{PeerStatus, ReplicaRole};

    use super::*;
    use crate::test_support::{assert_balanced, create_healthy_reports, create_metadata, get_node};

    const LIMITS: MoveLimits = MoveLimits { max_moves_per_node: 2, max_moves: 5 };

    /// Applies plans until none has work left, as if each move completed at once. Returns the moves.
    fn run_plans(metadata: &mut ClusterMetadata, goal: &MoveGoal) -> Vec<Move> {
        let mut moves = Vec::new();
        for _ in 0..1000 {
            let plan = plan_moves(metadata, &create_healthy_reports(metadata), goal, LIMITS).unwrap();
            assert!(plan.running_count <= LIMITS.max_moves);
            metadata.groups = plan.groups;
            moves.extend(plan.started_moves);
            if plan.running_count + plan.waiting_count == 0 {
                return moves;
            }
        }
        panic!("the plans do not converge");
    }

    #[test]
    fn rebalance_fills_a_new_node_with_the_fewest_moves() {
        let mut metadata = create_metadata(3, 120);
        metadata.nodes.push(NodeDescriptor { node_id: 6, rack: "rack-a".to_owned(), ..NodeDescriptor::default() });
        let moves = run_plans(&mut metadata, &MoveGoal { rebalance: true, ..MoveGoal::default() });
        assert_eq!(moves.len(), 30);
        assert_balanced(&metadata.nodes, &metadata.groups);
    }

    #[test]
    fn drain_spreads_the_replicas_over_the_same_rack() {
        let mut metadata = create_metadata(4, 120);
        metadata.nodes[1].set_state(NodeState::Draining);
        let moves = run_plans(&mut metadata, &MoveGoal::default());
        assert_eq!(moves.len(), 30);
        metadata.nodes.remove(1);
        assert_balanced(&metadata.nodes, &metadata.groups);
    }

    #[test]
    fn small_groups_count_as_a_fraction_of_a_move_only_under_the_default_limits() {
        let defaults = MoveLimits::default();
        for (limits, stored_bytes, expected_count) in
            [(defaults, 0, 256), (defaults, 1 << 20, 32), (defaults, 1 << 30, 8), (LIMITS, 0, 2)]
        {
            let mut metadata = create_metadata(2, 600);
            metadata.nodes[0].set_state(NodeState::Draining);
            let mut reports = create_healthy_reports(&metadata);
            let replicas = reports.values_mut().flatten().flat_map(|status| &mut status.replicas);
            replicas.for_each(|replica| replica.stored_bytes = stored_bytes);
            assert_eq!(
                plan_moves(&metadata, &reports, &MoveGoal::default(), limits).unwrap().running_count,
                expected_count
            );
        }
    }

    #[test]
    fn writes_that_the_destination_keeps_up_with_are_no_copy_progress() {
        let create_plan = |(stored_bytes, last_index, leader_last_index)| MovePlan {
            copies: [(0, CopyState { stored_bytes, last_index, leader_last_index })].into(),
            ..MovePlan::default()
        };
        let cases = [
            ("a destination that leads", (10, 100, 100), (11, 105, 105), false),
            ("a destination that follows the writes", (10, 99, 100), (11, 104, 105), false),
            ("a destination that receives nothing", (10, 50, 100), (10, 50, 105), false),
            ("a catch-up", (10, 50, 100), (11, 60, 105), true),
            ("a snapshot", (10, 0, 100), (11, 0, 105), true),
            ("a repair of an idle group", (10, 100, 100), (11, 100, 100), true),
        ];
        for (name, previous, current, expected) in cases {
            assert_eq!(create_plan(current).has_copied_since(&create_plan(previous)), expected, "{name}");
        }
    }

    #[test]
    fn only_copy_does_not_move() {
        let mut metadata = create_metadata(2, 1);
        metadata.nodes[0].set_state(NodeState::Draining);
        let mut reports = create_healthy_reports(&metadata);
        get_node(&mut reports, 0).replicas[0].set_state(GroupState::Solo);
        let plan = plan_moves(&metadata, &reports, &MoveGoal::default(), LIMITS).unwrap();
        assert_eq!((plan.started_moves.len(), plan.waiting_count), (0, 1));
    }

    #[test]
    fn only_intact_copy_neither_starts_nor_finishes_to_leave() {
        let mut metadata = create_metadata(2, 1);
        metadata.nodes[2].set_state(NodeState::Draining);
        let plan_with_damage = |metadata: &ClusterMetadata, is_damaged| {
            let mut reports = create_healthy_reports(metadata);
            get_node(&mut reports, 0).replicas[0].damaged = is_damaged;
            plan_moves(metadata, &reports, &MoveGoal::default(), LIMITS).unwrap()
        };
        let plan = plan_with_damage(&metadata, true);
        assert_eq!((plan.running_count, plan.waiting_count), (0, 1));
        metadata.groups = plan_with_damage(&metadata, false).groups;
        assert_eq!([true, false].map(|is_damaged| plan_with_damage(&metadata, is_damaged).running_count), [1, 0]);
    }

    #[test]
    fn dead_node_is_replaced_only_in_groups_that_lost_it() {
        let metadata = create_metadata(2, 1);
        let goal = MoveGoal { dead_node_ids: BTreeSet::from([2]), ..MoveGoal::default() };
        let mut reports = create_healthy_reports(&metadata);
        reports.insert(2, Err("timeout".to_owned()));
        assert_eq!(plan_moves(&metadata, &reports, &goal, LIMITS).unwrap().started_moves, []);
        get_node(&mut reports, 0).replicas[0].set_state(GroupState::Solo);
        let plan = plan_moves(&metadata, &reports, &goal, LIMITS).unwrap();
        assert_eq!(plan.started_moves, [Move { group: 0, from_node_id: 2, to_node_id: 3 }]);
    }

    #[test]
    fn death_of_the_staying_node_keeps_the_leaving_replica() {
        let mut metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        metadata.groups[0] =
            GroupPlacement { primary_node_id: 0, secondary_node_id: 3, moved: true, leaving_node_id: Some(2) };
        reports.insert(0, Err("timeout".to_owned()));
        let survivor = &mut get_node(&mut reports, 2).replicas[0];
        survivor.set_role(ReplicaRole::Leader);
        survivor.set_state(GroupState::Solo);
        let goal = MoveGoal { dead_node_ids: BTreeSet::from([0]), ..MoveGoal::default() };
        let expected_placement =
            GroupPlacement { primary_node_id: 2, secondary_node_id: 1, moved: true, leaving_node_id: Some(0) };
        assert_eq!(plan_moves(&metadata, &reports, &goal, LIMITS).unwrap().groups, [expected_placement]);
    }

    #[test]
    fn dead_node_is_replaced_after_a_forced_recovery() {
        let metadata = create_metadata(2, 1);
        let mut reports = create_healthy_reports(&metadata);
        reports.insert(2, Err("timeout".to_owned()));
        let leader = &mut get_node(&mut reports, 0).replicas[0];
        leader.pair_node_ids = vec![0, 0];
        leader.set_state(GroupState::Solo);
        let goal = MoveGoal { dead_node_ids: BTreeSet::from([2]), ..MoveGoal::default() };
        let expected_placement =
            GroupPlacement { primary_node_id: 0, secondary_node_id: 3, moved: true, leaving_node_id: Some(2) };
        assert_eq!(plan_moves(&metadata, &reports, &goal, LIMITS).unwrap().groups, [expected_placement]);
    }

    #[test]
    fn first_destination_that_has_joined_the_pair_stays_placed_after_a_redirection() {
        let mut metadata = create_metadata(3, 1);
        metadata.groups[0].secondary_node_id = 4;
        let reports = create_healthy_reports(&metadata);
        for (secondary_node_id, leaving_node_id) in [(5, Some(3)), (3, None)] {
            metadata.groups[0] = GroupPlacement { primary_node_id: 0, secondary_node_id, moved: true, leaving_node_id };
            let plan = plan_moves(&metadata, &reports, &MoveGoal::default(), LIMITS).unwrap();
            assert_eq!(plan.groups, [GroupPlacement { leaving_node_id: Some(4), ..metadata.groups[0] }]);
        }
    }

    #[test]
    fn limit_of_a_drain_binds_other_planners() {
        for (limits, expected_count) in [(LIMITS, 1), (MoveLimits::UNLIMITED, 4)] {
            let mut metadata = create_metadata(2, 8);
            metadata.nodes[0].set_state(NodeState::Draining);
            crate::MetadataChange::LimitDrain { node_id: 0, max_moves: 1, max_moves_per_node: 0 }
                .apply_to(&mut metadata)
                .unwrap();
            let plan = plan_moves(&metadata, &create_healthy_reports(&metadata), &MoveGoal::default(), limits).unwrap();
            assert_eq!(plan.running_count, expected_count);
        }
    }

    #[test]
    fn limit_of_a_drain_does_not_bind_the_rebuild_of_a_dead_node() {
        let mut metadata = create_metadata(2, 8);
        metadata.nodes[0].set_state(NodeState::Draining);
        metadata.nodes[0].drain_max_moves = 1;
        let goal = MoveGoal { dead_node_ids: [0].into(), ..MoveGoal::default() };
        assert_eq!(plan_moves(&metadata, &create_healthy_reports(&metadata), &goal, LIMITS).unwrap().running_count, 2);
    }

    #[test]
    fn rebalance_names_a_silent_node() {
        let metadata = create_metadata(2, 8);
        let mut reports = create_healthy_reports(&metadata);
        reports.insert(1, Err("timeout".to_owned()));
        let goal = MoveGoal { rebalance: true, ..MoveGoal::default() };
        assert_eq!(plan_moves(&metadata, &reports, &goal, LIMITS).unwrap().omitted_node_ids, [1].into());
    }

    #[test]
    fn replacement_receives_the_replicas_although_it_is_slow() {
        let mut metadata = create_metadata(2, 24);
        metadata.nodes[0].set_state(NodeState::Draining);
        metadata.nodes.push(NodeDescriptor { node_id: 4, rack: "rack-a".to_owned(), ..NodeDescriptor::default() });
        let mut reports = create_healthy_reports(&metadata);
        for node_id in 0..5 {
            get_node(&mut reports, node_id).sustained_flush_us = Some(if node_id == 4 { 50_000 } else { 1000 });
        }
        for (replacement_node_id, expected_node_id) in [(None, 1), (Some(4), 4)] {
            let goal = MoveGoal { replacement_node_id, ..MoveGoal::default() };
            let plan = plan_moves(&metadata, &reports, &goal, LIMITS).unwrap();
            assert_eq!(plan.started_moves[0].to_node_id, expected_node_id);
        }
    }

    #[test]
    fn node_whose_client_port_is_unreachable_becomes_no_preferred_leader() {
        for (is_displaced, is_draining) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut metadata = create_metadata(2, 16);
            for (group, placement) in metadata.clone().list_placements().filter(|(_, group)| group.primary_node_id == 0)
            {
                let node_id = placement.secondary_node_id;
                let change = crate::MetadataChange::DisplaceLeader { group, node_id, controller_node_id: 1 };
                change.apply_to(&mut metadata).unwrap();
            }
            let mut reports = create_healthy_reports(&metadata);
            if !is_displaced {
                metadata.displaced_leaders.clear();
                reports.insert(0, Err("timeout".to_owned()));
                get_node(&mut reports, 2).peers = vec![PeerStatus { node_id: 0, healthy: true, ..Default::default() }];
            }
            metadata.nodes[3].set_state(if is_draining { NodeState::Draining } else { NodeState::Active });
            let goal = MoveGoal { rebalance: true, ..MoveGoal::default() };
            let plan = plan_moves(&metadata, &reports, &goal, MoveLimits::UNLIMITED).unwrap();
            assert!(plan.groups.iter().all(|placement| placement.primary_node_id != 0), "{plan:?}");
            assert_eq!((plan.running_count > 0, plan.waiting_count > 0), (is_draining, is_draining));
        }
    }

    #[test]
    fn drain_first_replaces_a_peer_whose_client_port_stays_unreachable() {
        for is_displaced in [false, true] {
            let mut metadata = create_metadata(2, 16);
            let (group, placement) = metadata.list_placements().find(|(_, group)| group.primary_node_id == 0).unwrap();
            let node_id = placement.secondary_node_id;
            let change = crate::MetadataChange::DisplaceLeader { group, node_id, controller_node_id: 1 };
            change.apply_to(&mut metadata).unwrap();
            metadata.displaced_leaders.retain(|_, _| is_displaced);
            metadata.nodes[node_id as usize].set_state(NodeState::Draining);
            let mut reports = create_healthy_reports(&metadata);
            reports.insert(0, Err("timeout".to_owned()));
            get_node(&mut reports, node_id).peers =
                vec![PeerStatus { node_id: 0, healthy: true, ..Default::default() }];
            let plan = plan_moves(&metadata, &reports, &MoveGoal::default(), MoveLimits::UNLIMITED).unwrap();
            let started_move = plan.started_moves.iter().find(|step| step.group == group);
            assert_eq!(started_move, is_displaced.then_some(&Move { group, from_node_id: 0, to_node_id: 1 }));
            assert!(plan.waiting_count > 0, "the drain must not count as complete");
        }
    }

    #[test]
    fn moving_group_with_a_silent_leader_has_switched_once_its_destination_is_a_member() {
        let mut metadata = create_metadata(2, 1);
        metadata.groups[0].leaving_node_id = Some(3);
        let mut reports = create_healthy_reports(&metadata);
        reports.insert(0, Err("timeout".to_owned()));
        for (pair_node_ids, expected_count) in [(vec![0, 3], 0), (vec![0, 2], 1)] {
            get_node(&mut reports, 2).replicas[0].pair_node_ids = pair_node_ids;
            let plan = plan_moves(&metadata, &reports, &MoveGoal::default(), LIMITS).unwrap();
            assert_eq!(plan.switched_groups.len(), expected_count);
        }
    }
}
