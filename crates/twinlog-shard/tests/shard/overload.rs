//! The replies to calls that the driver rejects.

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
