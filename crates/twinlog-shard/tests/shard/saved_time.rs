//! The confirmed time that a node keeps for its next process.

use twinlog_shard::Output;

use crate::*;

#[test]
fn time_is_saved_before_the_tick_that_follows_its_confirmation() {
    let mut pair = ShardPair::new(1, Duration::ZERO, &Default::default(), |_| {});
    let mut is_saved = [false; 2];
    // These 10 ms contain several round trips, and only the tick at the start.
    for node_index in [LEADER, FOLLOWER].repeat(50) {
        pair.advance_time(Duration::from_micros(100));
        pair.run_iteration(node_index);
        is_saved[node_index] |=
            pair.nodes[node_index].outputs.iter().any(|output| matches!(output, Output::SaveTime(_)));
        pair.perform_outputs(node_index);
        pair.run_jobs(node_index, |_| true);
    }
    assert_eq!(is_saved, [true; 2]);
}
