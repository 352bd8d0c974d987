//! A feed sends only committed records, only on request, and reports a change of leader.

use twinlog_shard::{FeedId, FeedInput, Input};

use crate::*;

/// Starts a pair in which a feed on each node watches group 0 from its start.
fn start_watched_pair() -> ShardPair {
    let mut pair = ShardPair::start(1);
    let call_id = pair.start_call(LEADER, create_payment("a", 5));
    let api::ReplyHeader { generation, term, leader_node_id, .. } = pair.get_append_reply(call_id).header.unwrap();
    let watch = api::GroupWatch { generation, term, leader_node_id, ..Default::default() };
    for node_index in [LEADER, FOLLOWER] {
        pair.queue_input(
            node_index,
            Input::Feed { feed_id: FeedId(0), input: FeedInput::Watch(vec![(GroupId(0), watch)]) },
        );
    }
    pair
}

fn request_batch(pair: &mut ShardPair, node_index: usize) -> Option<api::FeedReply> {
    pair.queue_input(node_index, Input::Feed { feed_id: FeedId(0), input: FeedInput::RequestBatch });
    pair.run_for(COMMIT_TIME);
    pair.feed_replies.pop()
}

#[test]
fn feed_sends_a_record_after_its_commit_and_a_request() {
    let mut pair = start_watched_pair();
    let list_offsets =
        |reply: api::FeedReply| Vec::from_iter(reply.pages[0].records.iter().map(|record| record.offset));
    pair.start_call(LEADER, create_payment("b", 5));
    assert!(pair.feed_replies.is_empty());
    pair.nodes[FOLLOWER].is_wal_stalled = true;
    pair.start_call(LEADER, create_payment("c", 5));
    assert_eq!(request_batch(&mut pair, LEADER).map(list_offsets), Some(vec![0, 1, 2, 3]));
    assert_eq!(request_batch(&mut pair, LEADER), None);
    pair.nodes[FOLLOWER].is_wal_stalled = false;
    pair.run_for(COMMIT_TIME);
    assert_eq!(pair.feed_replies.pop().map(list_offsets), Some(vec![4, 5]));
    assert_eq!(request_batch(&mut pair, FOLLOWER), None);
}

#[test]
fn both_replicas_report_a_failover() {
    let mut pair = start_watched_pair();
    request_batch(&mut pair, LEADER).unwrap();
    pair.nodes[LEADER].reaches_witness = false;
    pair.fail_over_to(FOLLOWER);
    pair.run_for(Duration::from_secs(1));
    assert_eq!(request_batch(&mut pair, LEADER).unwrap().lost_groups, [0]);
    assert_eq!(request_batch(&mut pair, FOLLOWER).unwrap().new_leaders[0].leader_node_id, FOLLOWER as u32);
}

#[test]
fn feed_reports_every_group_of_a_large_commit_at_once() {
    const GROUP_COUNT: u32 = 200;
    let mut pair = ShardPair::start(GROUP_COUNT);
    let create_call = |group, idempotency_key| {
        let request = api::AppendRequest { group: Some(group), ..create_payment(idempotency_key, 5) };
        api::Call { request: Some(request.into()), ..Default::default() }
    };
    pair.submit_calls(LEADER, (0..GROUP_COUNT).map(|group| create_call(group, "a")).collect());
    pair.run_for(COMMIT_TIME);
    let mut watches = Vec::new();
    for reply in &pair.replies {
        let Some(Reply::Append(reply)) = &reply.result else { continue };
        let api::ReplyHeader { group, generation, term, leader_node_id, .. } = reply.header.unwrap();
        let watch = api::GroupWatch { group, from_offset: 2, generation, term, leader_node_id, two_copies: false };
        watches.push((GroupId(group), watch));
    }
    let calls: Vec<_> = watches.iter().map(|(_, watch)| create_call(watch.group, "b")).collect();
    let expected_page_count = calls.len();
    assert!(expected_page_count >= 100);
    pair.queue_input(LEADER, Input::Feed { feed_id: FeedId(0), input: FeedInput::Watch(watches) });
    assert_eq!(request_batch(&mut pair, LEADER), None);

    pair.replies.clear();
    pair.submit_calls(LEADER, calls);
    while pair.replies.len() < expected_page_count {
        pair.run_for(Duration::from_micros(1));
    }
    assert_eq!(pair.feed_replies.pop().map(|reply| reply.pages.len()), Some(expected_page_count));
}
