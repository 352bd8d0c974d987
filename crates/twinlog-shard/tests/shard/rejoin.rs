//! The return of a peer to a leader that has fenced it, or has started to (R7).

use twinlog_consensus::{Epoch, Register, Subterm, Term};

use crate::*;

#[test]
fn isolated_survivor_pairs_only_if_the_register_shows_its_follower_no_later_term() {
    for has_copy_taken_over in [false, true] {
        let mut pair = ShardPair::start(1);
        pair.fail_over_to(LEADER);
        pair.run_for(Duration::from_secs(2));
        pair.nodes[LEADER].reaches_witness = false;
        if has_copy_taken_over {
            pair.runtime.block_on(async {
                let fence = pair.witness.read_registers(&[GROUP]).await.unwrap().remove(0).unwrap().register;
                let last_epoch = Epoch { term: Term(2), subterm: Subterm(1) };
                let registers = [(GROUP, Register { term: Term(2), last_epoch, ..fence })];
                pair.witness.replace_registers(&registers, |_, _| true).await.unwrap();
            });
        }
        pair.is_link_cut = false;
        pair.replace_links();
        pair.run_for(Duration::from_secs(3));
        let read_id = pair.start_call(LEADER, api::GetRequest::new(["account"]));
        pair.run_for(Duration::from_secs(3));
        assert_eq!(matches!(pair.find_reply(read_id), Some(Reply::Get(_))), !has_copy_taken_over);
        let call_id = pair.start_call(LEADER, create_payment("a", 5));
        assert_eq!(matches!(pair.find_reply(call_id), Some(Reply::Append(_))), !has_copy_taken_over);
    }
}

#[test]
fn survivor_reads_its_record_before_it_pairs() {
    for (reaches_witness, expected_mode) in [(true, CommitMode::Paired), (false, CommitMode::Solo)] {
        let mut pair = ShardPair::start(1);
        pair.fail_over_to(LEADER);
        pair.nodes[LEADER].reaches_witness = reaches_witness;
        pair.is_link_cut = false;
        pair.run_for(Duration::from_millis(400));
        assert_eq!(pair.get_commit_mode(LEADER, GROUP), Some(expected_mode));
    }
}

#[test]
fn follower_records_a_rejoin_whose_leader_lacks_the_witness() {
    let mut pair = ShardPair::start(1);
    pair.fail_over_to(LEADER);
    pair.nodes[LEADER].reaches_witness = false;
    pair.is_link_cut = false;
    pair.run_for(Duration::from_secs(7));
    assert_eq!(pair.get_commit_mode(LEADER, GROUP), Some(CommitMode::Paired));
    let register = pair.runtime.block_on(pair.witness.read_registers(&[GROUP])).unwrap().remove(0).unwrap().register;
    assert!(pair.process_ids.iter().all(|id| register.replication_set.contains(id.replica_id)), "{register:?}");

    pair.nodes[LEADER].reaches_witness = true;
    pair.run_for(Duration::from_secs(15));
    let call_id = pair.start_call(LEADER, create_payment("a", 5));
    assert_eq!(pair.get_append_reply(call_id).copies, 2);
}
