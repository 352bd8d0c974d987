//! Fences, and the return to two copies under the preferred leader.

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
