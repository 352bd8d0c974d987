//! The replies to calls that the driver rejects, or that would time out.

use twinlog_shard::ClientId;

use crate::*;

#[test]
fn only_the_rejection_of_a_leader_has_a_header() {
    let mut pair = ShardPair::start(1);
    for (node_index, call_id) in [(LEADER, 1), (FOLLOWER, 2)] {
        let error = api::Error::not_applied(api::ErrorCode::Overloaded, "the call has expired in the queue");
        pair.nodes[node_index].shard.reject_call(ClientId(0), call_id, error, Some(GROUP));
        pair.run_iteration(node_index);
        pair.perform_outputs(node_index);
        assert_eq!(pair.get_error(call_id).header.is_some(), node_index == LEADER, "node_index {node_index}");
    }
}

#[test]
fn leader_logs_no_append_that_would_time_out_behind_stalled_flushes() {
    let mut pair = ShardPair::start(1);
    pair.nodes.iter_mut().for_each(|node| node.is_wal_stalled = true);
    let create_direct_payment = |key| api::AppendRequest { no_forward: true, ..create_payment(key, 1) };
    let first_id = pair.start_call(LEADER, create_direct_payment("first"));
    pair.run_for(CALL_TIMEOUT / 6);
    let timely_id = pair.start_call(LEADER, create_direct_payment("timely"));
    pair.run_for(CALL_TIMEOUT / 4);
    let late_id = pair.start_call(LEADER, create_direct_payment("late"));
    let error = pair.get_error(late_id);
    assert_eq!((error.code(), error.is_not_applied()), (api::ErrorCode::Overloaded, true), "{error:?}");

    pair.nodes.iter_mut().for_each(|node| node.is_wal_stalled = false);
    pair.run_for(COMMIT_TIME);
    let retry_id = pair.start_call(LEADER, create_direct_payment("late"));
    let balances = [first_id, timely_id, retry_id].map(|id| pair.get_append_reply(id).balances[0]);
    assert_eq!((balances, pair.get_append_reply(retry_id).deduplicated), ([1, 2, 3], false));
}
