//! Evens out the replicas of a rack, by their number, and then by their load and their size.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{Add, Sub};

use twinlog_proto::v1::GroupState;

use super::{MoveStart, Planner};

/// Smaller differences do not change the choice of a group.
const SIZE_UNIT_BYTES: u64 = 1 << 20;
/// A node exchanges groups if it is this far above the average of its rack.
const MAX_EXCESS_PERCENT: i64 = 20;
/// An exchange must bring two nodes this much closer to each other, so that growing groups cannot keep a rebalance running.
const MIN_GAIN_PERCENT: i64 = 10;
/// And at least by this. The rate is under 1% of what a node can log, and well above the noise of a quiet one.
const MIN_GAIN: Weight = Weight([1000, 32]);

/// The records per second and the size of a group or of a node. Both replicas of a group log every record.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Weight([i64; 2]);

impl Weight {
    fn combine_values(self, other: Self, combine: impl Fn(i64, i64) -> i64) -> Self {
        Self(std::array::from_fn(|index| combine(self.0[index], other.0[index])))
    }

    /// Returns 0 for a `divisor` of 0.
    fn divide_by(self, divisor: i64) -> Self {
        Self(self.0.map(|value| value.checked_div(divisor).unwrap_or(0)))
    }

    /// Returns the Euclidean length, where each value of `unit` counts as 1.
    fn compute_length(self, unit: Self) -> f64 {
        let [load, size] = [0, 1].map(|index| self.0[index] as f64 / unit.0[index] as f64);
        load.hypot(size)
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_values(other, i64::add)
    }
}

impl Sub for Weight {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_values(other, i64::sub)
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        weights.fold(Self::default(), Self::add)
    }
}

/// Returns the least gain of an exchange in a rack whose nodes have the `average` weight.
fn compute_min_gain(average: Weight) -> Weight {
    average.combine_values(MIN_GAIN, |average, min_gain| min_gain.max(average * MIN_GAIN_PERCENT / 100))
}

impl Planner<'_> {
    pub(super) fn rebalance_rack(&mut self, node_ids: &[u32]) {
        let total: Weight = node_ids.iter().map(|node_id| self.get_node_weight(*node_id)).sum();
        let average = total.divide_by(node_ids.len() as i64);
        self.balance_counts(node_ids, average);
        for dimension in 0..average.0.len() {
            if self.plan.running_count + self.plan.waiting_count == 0 {
                self.balance_weights(node_ids, average, dimension);
            }
        }
    }

    fn get_group_weight(&self, group: usize) -> Weight {
        let size = self.leaders[group].map_or(0, |(_, leader)| leader.stored_bytes / SIZE_UNIT_BYTES);
        Weight([self.goal.record_rates.get(&(group as u32)).copied().unwrap_or(0), size].map(u64::cast_signed))
    }

    fn get_node_weight(&self, node_id: u32) -> Weight {
        self.groups_by_node[&node_id].iter().map(|group| self.get_group_weight(*group)).sum()
    }

    fn is_converged(&self, group: usize) -> bool {
        self.plan.groups[group].leaving_node_id.is_none()
            && self.leaders[group].is_some_and(|(_, leader)| leader.state() == GroupState::Paired)
    }

    fn balance_counts(&mut self, node_ids: &[u32], average: Weight) {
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
                        let excess: Weight = node_ids.iter().map(|id| self.get_node_weight(*id) - average).sum();
                        let count_differences =
                            node_ids.iter().map(|id| self.get_replica_count(*id) as i64 - target_counts[id] as i64);
                        excess.divide_by(count_differences.sum())
                    };
                    let share = compute_share(&destinations).combine_values(compute_share(&[node_id]), i64::max);
                    let compute_distance =
                        |group| (self.get_group_weight(group) - share).compute_length(compute_min_gain(average));
                    // The bits of a float that is not negative have its order.
                    groups.sort_by_cached_key(|group| Reverse((compute_distance(*group).to_bits(), *group)));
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

    /// Lets each node that is far above the average in `dimension` exchange a group with the lowest node that has no partner yet.
    fn balance_weights(&mut self, node_ids: &[u32], average: Weight, dimension: usize) {
        let mut nodes = Vec::from_iter(node_ids.iter().map(|node_id| (self.get_node_weight(*node_id), *node_id)));
        nodes.sort_unstable_by_key(|(weight, node_id)| (weight.0[dimension], *node_id));
        while let Some((large_weight, large_node_id)) = nodes.pop()
            && large_weight.0[dimension] * 100 > average.0[dimension] * (100 + MAX_EXCESS_PERCENT)
            && let Some(&(small_weight, small_node_id)) = nodes.first()
        {
            let node_ids = [large_node_id, small_node_id];
            let exchange = self.select_exchange(node_ids, large_weight - small_weight, compute_min_gain(average));
            if exchange.is_some_and(|groups| self.start_exchange(node_ids, groups)) {
                nodes.remove(0);
            }
        }
    }

    /// Returns the group of each node whose exchange shortens their `difference` most, if that is by at least `min_gain`.
    /// Load and size count together, so an exchange for one never undoes an earlier one for the other.
    fn select_exchange(&self, node_ids: [u32; 2], difference: Weight, min_gain: Weight) -> Option<[usize; 2]> {
        let [large_groups, small_groups] = node_ids.map(|node_id| {
            let groups = self.groups_by_node[&node_id].iter().copied().filter(|group| self.is_converged(*group));
            Vec::from_iter(groups.map(|group| (group, self.get_group_weight(group))))
        });
        let exchanges = large_groups.iter().flat_map(|&(large_group, large)| {
            small_groups.iter().map(move |&(small_group, small)| {
                let rest = difference - (large - small) - (large - small);
                (rest.compute_length(min_gain).to_bits(), large + small, [large_group, small_group])
            })
        });
        let (rest_bits, _, groups) = exchanges.min()?;
        (difference.compute_length(min_gain) - f64::from_bits(rest_bits) >= 1.0).then_some(groups)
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
        rebalance_with_load(metadata, get_bytes, |_| 0)
    }

    fn rebalance_with_load(
        metadata: &mut ClusterMetadata,
        get_bytes: impl Fn(u32) -> u64,
        get_rate: impl Fn(u32) -> u64,
    ) -> usize {
        let record_rates = metadata.list_placements().map(|(group, _)| (group, get_rate(group))).collect();
        let (goal, mut move_count) = (MoveGoal { rebalance: true, record_rates, ..MoveGoal::default() }, 0);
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

    #[test]
    fn busy_groups_and_large_ones_are_both_spread() {
        let mut metadata = create_metadata(4, 64);
        let busy_groups = BTreeSet::from_iter(list_groups(&metadata, 0).into_iter().take(8));
        let large_groups = BTreeSet::from_iter(list_groups(&metadata, 1).into_iter().take(8));
        let get_bytes = |group| if large_groups.contains(&group) { 20 << 30 } else { 1 << 20 };
        let get_rate = |group| if busy_groups.contains(&group) { 5000 } else { 10 };
        assert!(rebalance_with_load(&mut metadata, get_bytes, get_rate) <= 56);
        for node_id in 0..8 {
            let counts = [&busy_groups, &large_groups]
                .map(|groups| list_groups(&metadata, node_id).intersection(groups).count());
            assert_eq!(counts, [2, 2], "node {node_id}");
        }
        assert_eq!(rebalance_with_load(&mut metadata, get_bytes, get_rate), 0);
    }

    #[test]
    fn low_or_indivisible_load_moves_nothing() {
        let mut metadata = create_metadata(4, 64);
        let groups = list_groups(&metadata, 0);
        assert_eq!(rebalance_with_load(&mut metadata, |_| 1 << 30, |group| 50 * u64::from(groups.contains(&group))), 0);
        assert_eq!(rebalance_with_load(&mut metadata, |_| 1 << 30, |group| if group == 0 { 100_000 } else { 10 }), 0);
    }

    #[test]
    fn plans_end_for_any_sizes_and_loads() {
        for seed in 0..50_u64 {
            let draw = |salt: u64, group: u32| {
                1 << ((seed * 31 + salt + u64::from(group)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60)
            };
            rebalance_with_load(&mut create_metadata(6, 60), |group| draw(0, group) << 20, |group| draw(1000, group));
        }
    }
}
