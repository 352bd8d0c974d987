//! Decides from successive polls which slow nodes give up their replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

use super::{ControllerConfig, dead_nodes::is_rack_failure};
use crate::{NodeReports, SlowNodeGoal};

/// The controller acts on the start or the end of a slowness once this many consecutive polls have shown it.
const CONFIRMING_POLL_COUNT: u32 = 2;

struct SlowNodeHistory {
    last_slow_time: Instant,
    is_slow: bool,
    /// The number of consecutive polls with the current `is_slow`.
    poll_count: u32,
    /// Grows while the node is slow and shrinks while it is not, up to `slow_node_timeout`.
    slow_duration: Duration,
    is_evacuated: bool,
}

/// Turns the slow nodes of successive polls into a goal.
#[derive(Default)]
pub(crate) struct SlowNodeDetector {
    histories: BTreeMap<u32, SlowNodeHistory>,
    /// By group, at the previous poll.
    last_indexes: BTreeMap<u32, u64>,
    last_poll_time: Option<Instant>,
}

impl SlowNodeDetector {
    /// Records one poll. `slow_reports` has the report of each slow node, with its replicas. A node is avoided until it
    /// has not been slow for `dead_node_timeout`.
    pub fn record_poll(
        &mut self,
        racks: &[Vec<u32>; 2],
        slow_reports: &NodeReports,
        failed_node_ids: &BTreeSet<u32>,
        now: Instant,
        config: &ControllerConfig,
    ) -> SlowNodeGoal {
        let elapsed = self.last_poll_time.replace(now).map_or(Duration::ZERO, |time| now - time);
        let avoidance_duration = config.dead_node_timeout;
        for &node_id in slow_reports.keys() {
            let new_history = SlowNodeHistory {
                last_slow_time: now,
                is_slow: false,
                poll_count: 0,
                slow_duration: Duration::ZERO,
                is_evacuated: false,
            };
            self.histories.entry(node_id).or_insert(new_history).last_slow_time = now;
        }
        self.histories.retain(|_, history| history.is_evacuated || now - history.last_slow_time <= avoidance_duration);
        let mut goal = SlowNodeGoal { entry_counts: self.count_new_entries(slow_reports), ..SlowNodeGoal::default() };
        for (&node_id, history) in &mut self.histories {
            let is_slow = slow_reports.contains_key(&node_id);
            history.poll_count = if history.is_slow == is_slow { history.poll_count + 1 } else { 1 };
            history.slow_duration = match (history.is_slow, is_slow) {
                (true, true) => (history.slow_duration + elapsed).min(config.slow_node_timeout),
                (false, false) => history.slow_duration.saturating_sub(elapsed),
                _ => history.slow_duration,
            };
            history.is_slow = is_slow;
            goal.avoided_node_ids.insert(node_id);
            if history.poll_count < CONFIRMING_POLL_COUNT {
                continue;
            }
            let is_evacuated = is_slow && history.slow_duration >= config.slow_node_timeout;
            if is_evacuated {
                goal.evacuated_node_ids.insert(node_id);
            } else if history.is_evacuated {
                goal.recovered_node_ids.insert(node_id);
            }
            history.is_evacuated = is_evacuated;
        }
        // Many slow or failed nodes have a common cause, which copying would only add to.
        let impaired_node_ids = slow_reports.keys().chain(failed_node_ids).copied().collect();
        let mut racks_with_slow_node = racks.iter().filter(|rack| rack.iter().any(|id| slow_reports.contains_key(id)));
        if racks_with_slow_node.any(|rack| is_rack_failure(rack, &impaired_node_ids)) {
            goal.evacuated_node_ids.clear();
        }
        goal
    }

    /// Returns whether `node_id` has been slow recently.
    pub fn is_watched(&self, node_id: u32) -> bool {
        self.histories.contains_key(&node_id)
    }

    fn count_new_entries(&mut self, slow_reports: &NodeReports) -> BTreeMap<u32, u64> {
        let replicas = slow_reports.values().flatten().flat_map(|status| &status.replicas);
        let last_indexes = replicas.map(|replica| (replica.group, replica.last_index)).collect();
        let previous_indexes = std::mem::replace(&mut self.last_indexes, last_indexes);
        let count_entries = |(group, last_index): (&u32, &u64)| {
            let previous_index = previous_indexes.get(group)?;
            Some((*group, last_index.saturating_sub(*previous_index)))
        };
        self.last_indexes.iter().filter_map(count_entries).collect()
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{NodeStatus, ReplicaStatus};

    use super::*;

    /// Returns the goal after `polls`, each of which lists the slow nodes. Group 7 logs 100 entries between two polls.
    fn find_goal(polls: &[&[u32]]) -> SlowNodeGoal {
        find_goal_with_failures(polls, &BTreeSet::new())
    }

    fn find_goal_with_failures(polls: &[&[u32]], failed_node_ids: &BTreeSet<u32>) -> SlowNodeGoal {
        find_goal_with_timeout(polls, failed_node_ids, Duration::ZERO)
    }

    /// The polls have the default interval.
    fn find_goal_with_timeout(
        polls: &[&[u32]],
        failed_node_ids: &BTreeSet<u32>,
        slow_node_timeout: Duration,
    ) -> SlowNodeGoal {
        let (mut detector, mut now) = (SlowNodeDetector::default(), Instant::now());
        let config = ControllerConfig { slow_node_timeout, ..ControllerConfig::default() };
        let mut goal = SlowNodeGoal::default();
        for (poll_index, slow_node_ids) in (0..).zip(polls) {
            let replicas = vec![ReplicaStatus { group: 7, last_index: 100 * poll_index, ..ReplicaStatus::default() }];
            let status = NodeStatus { replicas, ..NodeStatus::default() };
            let reports = slow_node_ids.iter().map(|node_id| (*node_id, Ok(status.clone()))).collect();
            goal = detector.record_poll(&[vec![0, 2, 4], vec![1, 3, 5]], &reports, failed_node_ids, now, &config);
            now += config.poll_interval;
        }
        goal
    }

    #[test]
    fn node_is_evacuated_from_its_second_consecutive_slow_poll() {
        assert_eq!(find_goal(&[&[3], &[], &[3]]).evacuated_node_ids, BTreeSet::new());
        let goal = find_goal(&[&[3], &[3]]);
        assert_eq!((goal.evacuated_node_ids, goal.entry_counts), ([3].into(), [(7, 100)].into()));
    }

    /// Returns whether node 3 is evacuated after `poll_count` polls that repeat `pattern`.
    fn is_evacuated_by_default(pattern: &[&[u32]], poll_count: usize) -> bool {
        let polls: Vec<&[u32]> = pattern.iter().copied().cycle().take(poll_count).collect();
        let timeout = ControllerConfig::default().slow_node_timeout;
        find_goal_with_timeout(&polls, &BTreeSet::new(), timeout).evacuated_node_ids.contains(&3)
    }

    #[test]
    fn node_keeps_its_replicas_for_ten_minutes_of_slowness() {
        assert_eq!([120, 121].map(|poll_count| is_evacuated_by_default(&[&[3]], poll_count)), [false, true]);
    }

    #[test]
    fn interrupted_slowness_adds_up_only_if_it_is_the_longer_part() {
        assert!(is_evacuated_by_default(&[&[3], &[3], &[3], &[3], &[], &[]], 604));
        assert!(!is_evacuated_by_default(&[&[3], &[3], &[], &[], &[], &[]], 6002));
    }

    #[test]
    fn many_slow_nodes_are_not_evacuated() {
        assert_eq!(find_goal(&[&[0, 1, 3], &[0, 1, 3]]).evacuated_node_ids, BTreeSet::new());
    }

    #[test]
    fn recovery_is_reported_once_and_the_node_stays_avoided() {
        let polls: [&[u32]; 5] = [&[3], &[3], &[], &[], &[]];
        let recovered_counts = [3, 4, 5].map(|poll_count| find_goal(&polls[..poll_count]).recovered_node_ids.len());
        assert_eq!(recovered_counts, [0, 1, 0]);
        assert_eq!(find_goal(&polls).avoided_node_ids, [3].into());
    }

    #[test]
    fn failed_node_of_the_same_rack_counts_toward_a_rack_failure() {
        let goals = [5, 4].map(|failed_node_id| find_goal_with_failures(&[&[3], &[3]], &[failed_node_id].into()));
        assert_eq!(goals.map(|goal| goal.evacuated_node_ids.len()), [0, 1]);
    }
}
