//! Fences, and the return to two copies under the preferred leader.

use twinlog_shard::{Input, LinkId};

use crate::*;

#[test]
fn idle_group_is_fenced_later_than_a_busy_one() {
    let mut pair = ShardPair::start(2);
    pair.fail_over_to(LEADER);
    assert_eq!(pair.get_commit_mode(LEADER, GroupId(1)), Some(CommitMode::Paired));
    pair.run_for(FAILOVER_TIME);
    assert_eq!(pair.get_commit_mode(LEADER, GroupId(1)), Some(CommitMode::Solo));
}

#[test]
fn idle_group_follows_a_busy_one_in_a_takeover() {
    for node_index in [LEADER, FOLLOWER] {
        let mut pair = ShardPair::start(2);
        pair.is_link_cut = true;
        pair.run_for(Duration::from_millis(250));
        pair.fail_over_to(node_index);
        pair.run_for(FAILOVER_TIME);
        assert_eq!(pair.get_commit_mode(node_index, GroupId(1)), Some(CommitMode::Solo));
    }
}

#[test]
fn primary_leads_on_two_copies_again_after_a_cut() {
    for node_index in [LEADER, FOLLOWER] {
        let mut pair = ShardPair::start(1);
        pair.fail_over_to(node_index);
        pair.is_link_cut = false;
        pair.run_for(Duration::from_secs(30));
        let call_id = pair.start_call(LEADER, create_payment("a", 5));
        let reply = pair.get_append_reply(call_id);
        assert_eq!((reply.balances[0], reply.copies), (105, 2));
    }
}

#[test]
fn follower_adds_no_delay_to_its_ping_timeout_for_a_client_that_has_waited_for_the_leader() {
    let create_query = |is_leader_silent| api::GetLeaderRequest { is_leader_silent, ..Default::default() }.into();
    let cases: [(api::call::Request, bool); 3] =
        [(create_query(true), true), (create_query(false), false), (api::ReadRequest::default().into(), false)];
    for (request, is_leader_expected) in cases {
        let mut pair = ShardPair::start(1);
        pair.is_link_cut = true;
        pair.run_for(Duration::from_millis(75));
        // The first call starts the ping, and the second is parked.
        for _ in 0..2 {
            pair.start_call(FOLLOWER, request.clone());
            pair.run_for(Duration::from_millis(55) - COMMIT_TIME);
        }
        assert_eq!(pair.get_commit_mode(FOLLOWER, GroupId(0)).is_some(), is_leader_expected);
    }
}

#[test]
fn peer_whose_slow_connections_end_at_each_large_frame_is_fenced() {
    let mut pair = ShardPair::start(1);
    pair.max_frame_bytes = 1450;
    let mut request = create_payment("large", 5);
    request.records.push(api::NewRecord::put("settlement", vec![1; 2000]));
    let call_id = pair.start_call(LEADER, request);
    // Frames arrive every 110 ms, so a connection lasts longer than `fence_timeout`.
    for _ in 0..20 {
        pair.is_link_cut = true;
        pair.run_for(Duration::from_millis(110));
        pair.is_link_cut = false;
        (0..2).for_each(|node_index| pair.perform_outputs(node_index));
    }
    assert_eq!(pair.get_append_reply(call_id).copies, 1);
}

#[test]
fn peer_whose_connections_end_at_each_large_frame_is_fenced_and_rejoins_afterwards() {
    let mut pair = ShardPair::start(1);
    pair.max_frame_bytes = 1450;
    let mut request = create_payment("large", 5);
    request.records.push(api::NewRecord::put("settlement", vec![1; 2000]));
    let call_id = pair.start_call(LEADER, request);
    pair.run_for(FAILOVER_TIME);
    assert_eq!(pair.get_append_reply(call_id).copies, 1);
    for (max_frame_bytes, idempotency_key, expected_copies) in [(1450, "a", 1), (usize::MAX, "b", 2)] {
        pair.max_frame_bytes = max_frame_bytes;
        pair.run_for(Duration::from_secs(10));
        let call_id = pair.start_call(LEADER, create_payment(idempotency_key, 5));
        pair.run_for(Duration::from_millis(50));
        assert_eq!(pair.get_append_reply(call_id).copies, expected_copies);
    }
}

#[test]
fn connection_stays_open_while_a_frame_keeps_arriving() {
    let mut pair = ShardPair::start(1);
    pair.is_link_cut = true;
    for _ in 0..50 {
        pair.nodes.iter_mut().for_each(|node| node.inputs.push(Input::PartialFrame { link_id: LinkId(1) }));
        pair.run_for(Duration::from_millis(100));
    }
    assert_eq!(pair.closed_link_ids, []);
    pair.run_for(Duration::from_secs(2));
    assert!(pair.closed_link_ids.contains(&LinkId(1)));
}

/// The hard state does not record that stop, so a restarted process has only the metadata.
#[test]
fn pair_that_starts_with_a_later_generation_in_its_metadata_commits_nothing() {
    let mut pair =
        ShardPair::new(2, Duration::ZERO, &Default::default(), |metadata| metadata.generations = [(GROUP.0, 2)].into());
    pair.run_for(Duration::from_secs(5));
    for node in &pair.nodes {
        let has_committed = [GROUP, GroupId(1)].map(|id| node.shard.get_replica(id).unwrap().get_commit_index().0 > 0);
        assert_eq!(has_committed, [false, true]);
    }
}
