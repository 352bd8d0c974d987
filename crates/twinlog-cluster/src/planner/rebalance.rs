//! Evens out the replicas of a rack, by their number and then by their size.
//!
//! A group's size also stands for its load, because retention by age keeps the same period of each.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use twinlog_proto::v1::GroupState;

use super::{MoveStart, Planner};

/// Smaller differences do not change the choice of a group.
const SIZE_UNIT_BYTES: u64 = 1 << 20;
/// A node exchanges groups if it is this far above the average of its rack.
const MAX_EXCESS_PERCENT: i64 = 20;
/// An exchange must bring two nodes this much closer to each other, so that growing groups cannot keep a rebalance running.
const MIN_GAIN_PERCENT: i64 = 10;
const MIN_GAIN_UNITS: i64 = 32;

impl Planner<'_> {
    pub(super) fn rebalance_rack(&mut self, node_ids: &[u32]) {
        let total_size: i64 = node_ids.iter().map(|node_id| self.get_node_size(*node_id)).sum();
        let average_size = total_size / node_ids.len().max(1) as i64;
        self.balance_counts(node_ids, average_size);
        if self.plan.running_count + self.plan.waiting_count == 0 {
            self.balance_sizes(node_ids, average_size);
        }
    }

    fn get_group_size(&self, group: usize) -> i64 {
        self.leaders[group].map_or(0, |(_, leader)| (leader.stored_bytes / SIZE_UNIT_BYTES).cast_signed())
    }

    fn get_node_size(&self, node_id: u32) -> i64 {
        self.groups_by_node[&node_id].iter().map(|group| self.get_group_size(*group)).sum()
    }

    fn is_converged(&self, group: usize) -> bool {
        self.plan.groups[group].leaving_node_id.is_none()
            && self.leaders[group].is_some_and(|(_, leader)| leader.state() == GroupState::Paired)
    }

    fn balance_counts(&mut self, node_ids: &[u32], average_size: i64) {
        let total_count: usize = node_ids.iter().map(|node_id| self.get_replica_count(*node_id)).sum();
        let mut sorted_node_ids = node_ids.to_vec();
        sorted_node_ids.sort_by_cached_key(|node_id| Reverse(self.get_replica_count(*node_id)));
        // The fullest nodes keep the remainder of the division, which needs the fewest moves.
        let target_counts: BTreeMap<u32, usize> = (sorted_node_ids.iter().enumerate())
            .map(|(rank, &node_id)| {
                (node_id, total_count / node_ids.len() + usize::from(rank < total_count % node_ids.len()))
            })
            .collect();
        for node_id in sorted_node_ids {
            let (mut groups, mut is_delayed) =
                (Vec::from_iter(self.groups_by_node[&node_id].iter().rev().copied()), false);
            let (mut destinations, mut sorted_count) = (Vec::new(), None);
            while let count = self.get_replica_count(node_id)
                && count > target_counts[&node_id]
            {
                if sorted_count.replace(count) != Some(count) {
                    let needs_replica = |node_id: &u32| self.get_replica_count(*node_id) < target_counts[node_id];
                    destinations = node_ids.iter().copied().filter(needs_replica).collect();
                    // The last group comes closest to an equal share of what the destinations lack or the node has too much.
                    let compute_share = |node_ids: &[u32]| {
                        let size: i64 = node_ids.iter().map(|id| self.get_node_size(*id) - average_size).sum();
                        let count_differences =
                            node_ids.iter().map(|id| self.get_replica_count(*id) as i64 - target_counts[id] as i64);
                        size.checked_div(count_differences.sum()).unwrap_or(0)
                    };
                    let share = compute_share(&destinations).max(compute_share(&[node_id]));
                    groups.sort_by_key(|group| Reverse(((self.get_group_size(*group) - share).abs(), *group)));
                }
                let Some(group) = groups.pop() else { break };
                is_delayed |=
                    !self.is_converged(group) || self.start_move(group, node_id, &destinations) == MoveStart::Delayed;
            }
            // An imbalance that no node has the space to correct stays.
            if is_delayed {
                self.plan.waiting_count += self.get_replica_count(node_id).saturating_sub(target_counts[&node_id]);
            }
        }
    }

    /// Lets each node that is far above the average exchange a group with the smallest node that has no partner yet.
    fn balance_sizes(&mut self, node_ids: &[u32], average_size: i64) {
        let mut nodes = Vec::from_iter(node_ids.iter().map(|node_id| (self.get_node_size(*node_id), *node_id)));
        nodes.sort_unstable();
        let min_gain = MIN_GAIN_UNITS.max(average_size * MIN_GAIN_PERCENT / 100);
        while let Some((large_size, large_node_id)) = nodes.pop()
            && large_size * 100 > average_size * (100 + MAX_EXCESS_PERCENT)
            && let Some(&(small_size, small_node_id)) = nodes.first()
        {
            let exchange = self.select_exchange([large_node_id, small_node_id], large_size - small_size, min_gain);
            if exchange.is_some_and(|groups| self.start_exchange([large_node_id, small_node_id], groups)) {
                nodes.remove(0);
            }
        }
    }

    /// Returns the group of each node whose exchange reduces their `difference` most, if that is by at least `min_gain`.
    fn select_exchange(&self, node_ids: [u32; 2], difference: i64, min_gain: i64) -> Option<[usize; 2]> {
        let [large_groups, small_groups] = node_ids.map(|node_id| {
            let groups = self.groups_by_node[&node_id].iter().copied().filter(|group| self.is_converged(*group));
            Vec::from_iter(groups.map(|group| (group, self.get_group_size(group))))
        });
        let exchanges = large_groups.iter().flat_map(|&(large_group, large_size)| {
            small_groups.iter().map(move |&(small_group, small_size)| {
                (
                    (difference - 2 * (large_size - small_size)).abs(),
                    large_size + small_size,
                    [large_group, small_group],
                )
            })
        });
        exchanges.min().filter(|(rest, ..)| difference - rest >= min_gain).map(|(.., groups)| groups)
    }

    /// Starts both moves or neither, because one alone can leave the nodes further apart than before.
    fn start_exchange(
        &mut self,
        [large_node_id, small_node_id]: [u32; 2],
        [large_group, small_group]: [usize; 2],
    ) -> bool {
        let previous_placement = self.plan.groups[large_group];
        if self.start_move(large_group, large_node_id, &[small_node_id]) != MoveStart::Started {
            return false;
        }
        let is_started = self.start_move(small_group, small_node_id, &[large_node_id]) == MoveStart::Started;
        if !is_started {
            self.set_placement(large_group, previous_placement);
            self.plan.started_moves.pop();
        }
        is_started
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use twinlog_proto::v1::{ClusterMetadata, NodeDescriptor};

    use crate::planner::{MoveGoal, MoveLimits, plan_moves};
    use crate::test_support::{assert_balanced, create_healthy_reports, create_metadata};

    /// Rebalances until no move is left, as if each completed at once. Returns their number.
    fn rebalance(metadata: &mut ClusterMetadata, get_bytes: impl Fn(u32) -> u64) -> usize {
        let (goal, mut move_count) = (MoveGoal { rebalance: true, ..MoveGoal::default() }, 0);
        for _ in 0..1000 {
            let mut reports = create_healthy_reports(metadata);
            let replicas = reports.values_mut().flatten().flat_map(|status| &mut status.replicas);
            replicas.for_each(|replica| replica.stored_bytes = get_bytes(replica.group));
            let plan = plan_moves(metadata, &reports, &goal, MoveLimits::default()).unwrap();
            (metadata.groups, move_count) = (plan.groups, move_count + plan.started_moves.len());
            if plan.running_count + plan.waiting_count == 0 {
                assert_balanced(&metadata.nodes, &metadata.groups);
                return move_count;
            }
        }
        panic!("the plans do not converge");
    }

    fn list_groups(metadata: &ClusterMetadata, node_id: u32) -> BTreeSet<u32> {
        let placements =
            metadata.list_placements().filter(|(_, placement)| placement.list_node_ids().any(|id| id == node_id));
        placements.map(|(group, _)| group).collect()
    }

    #[test]
    fn node_with_all_large_groups_exchanges_them_for_small_ones() {
        let mut metadata = create_metadata(4, 64);
        let large_groups = BTreeSet::from_iter(list_groups(&metadata, 0).into_iter().rev().take(8));
        let get_bytes = |group| if large_groups.contains(&group) { 20 << 30 } else { 1 << 20 };
        assert!(rebalance(&mut metadata, get_bytes) <= 28);
        for node_id in 0..8 {
            assert_eq!(list_groups(&metadata, node_id).intersection(&large_groups).count(), 2, "node {node_id}");
        }
        assert_eq!(rebalance(&mut metadata, get_bytes), 0);
    }

    #[test]
    fn new_node_gets_its_share_of_the_bytes_with_at_most_one_exchange() {
        let mut metadata = create_metadata(4, 96);
        for (node_id, rack) in [(8, "rack-a"), (9, "rack-b")] {
            metadata.nodes.push(NodeDescriptor { node_id, rack: rack.to_owned(), ..NodeDescriptor::default() });
        }
        // On each node, the groups with the lowest numbers are empty.
        let large_groups = BTreeSet::from_iter((0..4).flat_map(|id| list_groups(&metadata, id).into_iter().skip(12)));
        let get_bytes = |group: u32| if large_groups.contains(&group) { 10 << 30 } else { 0 };
        // The numbers need 19 moves in each rack.
        assert!(rebalance(&mut metadata, get_bytes) <= 2 * (19 + 2));
        for node_id in [8, 9] {
            let gibibytes: u64 = list_groups(&metadata, node_id).into_iter().map(|group| get_bytes(group) >> 30).sum();
            assert!((80..=110).contains(&gibibytes), "node {node_id} has {gibibytes} GiB");
        }
    }
}
