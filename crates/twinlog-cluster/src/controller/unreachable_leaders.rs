//! Makes the peers of a node the preferred leaders while its client port is unreachable. Its peer links work, so no
//! group fails over, and no call reaches the groups that it leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;
use twinlog_proto::v1::{ClusterMetadata, GroupPlacement};

use super::{dead_nodes::is_rack_failure, is_controller};
use crate::MetadataChange;
use crate::reports::node_condition::{NodeCondition, NodeConditions, PollResult, filter_nodes};

/// A change of the leader copies nothing, so it need not wait for `dead_node_timeout`.
const MAX_SILENCE: Duration = Duration::from_secs(20);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(300);

/// The node in which a controller runs.
#[derive(Clone, Copy)]
pub(crate) struct ControllerHost {
    pub node_id: u32,
    /// Whether another node's controller has polled this one since the previous round.
    pub has_remote_poll: bool,
}

/// What one round of a controller has found.
pub(crate) struct LeaderPoll<'a> {
    pub host: ControllerHost,
    pub metadata: &'a ClusterMetadata,
    /// The nodes that hold replicas.
    pub racks: &'a [Vec<u32>; 2],
    pub conditions: &'a NodeConditions,
    /// [`crate::MovePlan::switched_groups`]. Their moves end only on the report of a reachable leader.
    pub switched_groups: &'a BTreeSet<u32>,
}

#[derive(Clone)]
struct SilentNode {
    first_change_time: Instant,
    /// By group, when this controller may take its leadership from the node again.
    repeat_times: BTreeMap<u32, Instant>,
}

/// Finds the nodes that do not answer the controller, although their peers find them healthy.
#[derive(Clone, Default)]
pub(crate) struct UnreachableLeaderDetector {
    silent_nodes: BTreeMap<u32, SilentNode>,
}

impl UnreachableLeaderDetector {
    /// Records one poll, and returns the changes of preferred leaders that are due. They repeat only rarely,
    /// because another controller may reach other nodes.
    pub fn record_poll(
        &mut self,
        LeaderPoll { host, metadata, racks, conditions, switched_groups }: LeaderPoll,
        now: Instant,
        dead_node_timeout: Duration,
    ) -> Vec<MetadataChange> {
        let reachable_ids = filter_nodes(conditions, NodeCondition::is_working);
        let silent_ids = filter_nodes(conditions, NodeCondition::is_client_port_unreachable);
        let failed_ids = filter_nodes(conditions, |node| node.poll_result == PollResult::Failed);
        let polled_ids = filter_nodes(conditions, |node| node.poll_result != PollResult::NotPolled);
        let has_common_cause = racks.iter().any(|rack| is_rack_failure(rack, &failed_ids));
        // A controller that reaches no majority may be on the unreachable node, unless the only other node reaches it.
        let is_host_reachable =
            failed_ids.len() * 2 < polled_ids.len() || (polled_ids.len() == 2 && host.has_remote_poll);
        let first_change_time = now + dead_node_timeout.min(MAX_SILENCE);
        for &node_id in &silent_ids {
            self.silent_nodes.entry(node_id).or_insert(SilentNode { first_change_time, repeat_times: BTreeMap::new() });
        }
        let mut changes = Vec::new();
        for (&node_id, node) in &mut self.silent_nodes {
            if !silent_ids.contains(&node_id) || has_common_cause {
                *node = SilentNode { first_change_time, repeat_times: BTreeMap::new() };
                continue;
            }
            if !is_host_reachable || now < node.first_change_time {
                continue;
            }
            for (group, placement) in metadata.list_placements() {
                if placement.primary_node_id == node_id
                    && (placement.leaving_node_id.is_none() || switched_groups.contains(&group))
                    && reachable_ids.contains(&placement.secondary_node_id)
                    && node.repeat_times.get(&group).is_none_or(|time| now >= *time)
                {
                    node.repeat_times.insert(group, now + dead_node_timeout.min(MAX_REPEAT_INTERVAL));
                    let (node_id, controller_node_id) = (placement.secondary_node_id, host.node_id);
                    changes.push(MetadataChange::DisplaceLeader { group, node_id, controller_node_id });
                }
            }
        }
        let settled_groups = metadata.list_placements().filter(|(_, placement)| placement.leaving_node_id.is_none());
        let mut controller_ids =
            BTreeSet::from_iter(metadata.displaced_leaders.values().map(|leader| leader.controller_node_id));
        controller_ids.retain(|node_id| is_controller(metadata, *node_id));
        for (group, GroupPlacement { secondary_node_id: node_id, .. }) in settled_groups {
            let Some(displaced) = metadata.displaced_leaders.get(&group) else { continue };
            // Only that controller has seen the failure. If it is gone, a node must still not judge its own client port.
            let is_gone = !controller_ids.contains(&displaced.controller_node_id)
                || conditions.get(&displaced.controller_node_id).is_some_and(|node| node.fault.is_some());
            let is_responsible = displaced.controller_node_id == host.node_id || (is_gone && node_id != host.node_id);
            if displaced.node_id == node_id && is_responsible && reachable_ids.contains(&node_id) {
                changes.push(MetadataChange::PreferLeader { group, node_id });
            }
        }
        self.silent_nodes.retain(|node_id, _| polled_ids.contains(node_id) && !reachable_ids.contains(node_id));
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reports::node_condition::assess_nodes;
    use crate::test_support::{create_healthy_reports, create_metadata};

    /// From this time on, the destination of each move is a member.
    const SWITCH_TIME_S: u64 = 25;

    /// Returns the number of groups that prefer node 0 after each poll, at a time in seconds with some silent nodes.
    fn count_leaders_after_polls(rack_size: u32, polls: &[(u64, &[u32])]) -> Vec<usize> {
        let metadata = create_metadata(rack_size, 4 * rack_size);
        run_polls(metadata, polls, |_, _| ControllerHost { node_id: 1, has_remote_poll: false })
    }

    /// `prepare_poll` receives the time in seconds, and returns the node that polls.
    fn run_polls(
        mut metadata: ClusterMetadata,
        polls: &[(u64, &[u32])],
        prepare_poll: impl Fn(u64, &mut UnreachableLeaderDetector) -> ControllerHost,
    ) -> Vec<usize> {
        let mut detector = UnreachableLeaderDetector::default();
        let racks = crate::metadata::placement::split_into_racks(&metadata.nodes).unwrap();
        let (start_time, timeout) = (Instant::now(), Duration::from_secs(900));
        let run_poll = |&(time_s, silent_ids): &(u64, &[u32])| {
            let mut reports = create_healthy_reports(&metadata);
            reports.extend(silent_ids.iter().map(|node_id| (*node_id, Err("timeout".to_owned()))));
            let mut conditions = assess_nodes(&metadata, &reports);
            conditions.values_mut().for_each(|condition| condition.fault = None);
            let now = start_time + Duration::from_secs(time_s);
            let host = prepare_poll(time_s, &mut detector);
            let switched_groups =
                &metadata.list_placements().map(|(group, _)| group).filter(|_| time_s >= SWITCH_TIME_S).collect();
            let poll =
                LeaderPoll { host, metadata: &metadata, racks: &racks, conditions: &conditions, switched_groups };
            for change in detector.record_poll(poll, now, timeout) {
                change.apply_to(&mut metadata).unwrap();
            }
            metadata.groups.iter().filter(|group| group.primary_node_id == 0).count()
        };
        polls.iter().map(run_poll).collect()
    }

    #[test]
    fn silent_node_with_healthy_links_gives_up_its_leaders_until_it_answers() {
        let counts = count_leaders_after_polls(2, &[(0, &[0]), (19, &[0]), (20, &[0]), (25, &[0]), (30, &[])]);
        assert_eq!(counts, [2, 2, 0, 0, 2]);
    }

    #[test]
    fn controller_that_reaches_no_majority_changes_nothing() {
        assert_eq!(count_leaders_after_polls(1, &[(0, &[0]), (20, &[0])]), [2, 2]);
    }

    #[test]
    fn one_of_two_nodes_takes_the_leaders_while_the_other_reaches_it() {
        let polls: [(u64, &[u32]); 5] = [(0, &[0]), (5, &[0]), (20, &[0]), (25, &[0]), (30, &[])];
        let counts = run_polls(create_metadata(1, 4), &polls, |time_s, _| ControllerHost {
            node_id: 1,
            has_remote_poll: [5, 25].contains(&time_s),
        });
        assert_eq!(counts, [2, 2, 2, 0, 2]);
    }

    #[test]
    fn only_the_controller_that_took_the_leaders_returns_them_also_after_its_restart() {
        let metadata = ClusterMetadata { format_version: 4, ..create_metadata(2, 8) };
        let counts = run_polls(metadata, &[(0, &[0]), (20, &[0]), (25, &[]), (30, &[])], |time_s, detector| {
            if time_s > 20 {
                *detector = UnreachableLeaderDetector::default();
            }
            ControllerHost { node_id: if time_s == 25 { 2 } else { 1 }, has_remote_poll: false }
        });
        assert_eq!(counts, [2, 0, 0, 2]);
    }

    #[test]
    fn moving_group_leaves_a_silent_leader_as_soon_as_its_destination_is_a_member() {
        let mut metadata = create_metadata(2, 8);
        let placement = metadata.groups.iter_mut().find(|placement| placement.primary_node_id == 0).unwrap();
        placement.leaving_node_id = Some(placement.secondary_node_id ^ 1);
        let polls: [(u64, &[u32]); 3] = [(0, &[0]), (20, &[0]), (SWITCH_TIME_S, &[0])];
        assert_eq!(
            run_polls(metadata, &polls, |_, _| ControllerHost { node_id: 1, has_remote_poll: false }),
            [2, 1, 0]
        );
    }
}
