//! A leader whose metadata may be outdated.

use twinlog_shard::MetadataPollStatus;

use crate::*;

#[test]
fn paired_leader_stops_for_a_generation_that_its_node_cannot_save() {
    let mut pair = ShardPair::start(1);
    for (generation, expected_mode) in [(1, Some(CommitMode::Paired)), (2, None)] {
        let status = MetadataPollStatus { unsaved_generations: [(GROUP.0, generation)].into(), ..Default::default() };
        pair.nodes[LEADER].shard.set_metadata_poll_status(status);
        pair.run_for(Duration::from_secs(2));
        assert_eq!(pair.get_commit_mode(LEADER, GROUP), expected_mode);
    }
}
