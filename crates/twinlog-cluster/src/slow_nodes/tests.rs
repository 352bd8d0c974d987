use twinlog_proto::v1::{PeerStatus, ReplicaStatus};

use super::*;
use crate::status::tests::get_node;

/// Returns the reports of six nodes with flushes of 1 ms. Even and odd nodes are peers, and
/// `get_replication_ms(reporter_id, peer_id)` is what one reports about another.
fn create_reports(get_replication_ms: impl Fn(u32, u32) -> u64) -> NodeReports {
    let create_report = |node_id: u32| {
        let peer_ids = (0..6).filter(|peer_id| peer_id % 2 != node_id % 2);
        let describe_peer = |peer_id| PeerStatus {
            node_id: peer_id,
            sustained_replication_us: Some(get_replication_ms(node_id, peer_id) * 1000),
            ..PeerStatus::default()
        };
        let peers = peer_ids.map(describe_peer).collect();
        (node_id, Ok(NodeStatus { peers, sustained_flush_us: Some(1000), ..NodeStatus::default() }))
    };
    (0..6).map(create_report).collect()
}

fn list_slow_stages(reports: &NodeReports) -> Vec<(u32, SlowStage)> {
    find_slow_nodes(reports).into_iter().map(|(node_id, slowness)| (node_id, slowness.stage)).collect()
}

#[test]
fn slow_disk_counts_unless_its_own_writes_explain_it() {
    let mut reports = create_reports(|_, peer_id| if peer_id == 3 { 45 } else { 2 });
    get_node(&mut reports, 3).sustained_flush_us = Some(30_000);
    assert_eq!(list_slow_stages(&reports), [(3, SlowStage::Flush)]);
    get_node(&mut reports, 3).load = Some(NodeLoad { written_bytes_per_second: 300 << 20, ..NodeLoad::default() });
    assert_eq!(list_slow_stages(&reports), []);
    for status in reports.values_mut().flatten() {
        status.load = Some(NodeLoad { written_bytes_per_second: 300 << 20, operations_per_second: 100_000 });
    }
    assert_eq!(list_slow_stages(&reports), [(3, SlowStage::Flush)]);
}

#[test]
fn flush_within_the_latency_target_is_not_slow() {
    let mut reports = create_reports(|_, _| 2);
    get_node(&mut reports, 3).sustained_flush_us = Some(5000);
    assert_eq!(list_slow_stages(&reports), []);
}

#[test]
fn slow_network_interface_counts_against_its_node_only() {
    let mut reports = create_reports(|reporter_id, peer_id| if reporter_id == 3 || peer_id == 3 { 20 } else { 2 });
    assert_eq!(list_slow_stages(&reports), [(3, SlowStage::Acknowledgement)]);
    get_node(&mut reports, 3).load = Some(NodeLoad { operations_per_second: 90_000, ..NodeLoad::default() });
    assert_eq!(list_slow_stages(&reports), []);
}

#[test]
fn slow_link_makes_no_node_slow() {
    assert_eq!(list_slow_stages(&create_reports(|_, _| 20)), []);
    let reports = create_reports(|reporter_id, peer_id| if reporter_id + peer_id == 1 { 20 } else { 2 });
    assert_eq!(list_slow_stages(&reports), []);
}

/// Returns the goal after `polls`, each of which lists the slow nodes. Group 7 logs 100 entries between two polls.
fn find_goal(polls: &[&[u32]]) -> SlowNodeGoal {
    find_goal_with_failures(polls, &BTreeSet::new())
}

fn find_goal_with_failures(polls: &[&[u32]], failed_node_ids: &BTreeSet<u32>) -> SlowNodeGoal {
    let (mut detector, now) = (SlowNodeDetector::default(), Instant::now());
    let mut goal = SlowNodeGoal::default();
    for (poll_index, slow_node_ids) in (0..).zip(polls) {
        let replicas = vec![ReplicaStatus { group: 7, last_index: 100 * poll_index, ..ReplicaStatus::default() }];
        let status = NodeStatus { replicas, ..NodeStatus::default() };
        let reports = slow_node_ids.iter().map(|node_id| (*node_id, Ok(status.clone()))).collect();
        goal = detector.record_poll(
            &[vec![0, 2, 4], vec![1, 3, 5]],
            &reports,
            failed_node_ids,
            now,
            Duration::from_secs(60),
        );
    }
    goal
}

#[test]
fn node_is_evacuated_from_its_second_consecutive_slow_poll() {
    assert_eq!(find_goal(&[&[3], &[], &[3]]).evacuated_node_ids, BTreeSet::new());
    let goal = find_goal(&[&[3], &[3]]);
    assert_eq!((goal.evacuated_node_ids, goal.entry_counts), ([3].into(), [(7, 100)].into()));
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
