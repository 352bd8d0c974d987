//! How the work after a peer's return is spread over time. journal/protocol/heal-storm.md has the measurements.

use std::time::Duration;

use crate::config::ShardConfig;

/// Resynchronizing more groups in one loop iteration would delay the commits of both nodes by over a millisecond.
const RESYNCHRONIZATION_BATCH_SIZE: u32 = 16;
const RESYNCHRONIZATION_INTERVAL: Duration = Duration::from_millis(4);
/// The survivors of a cut start within this time per node, so that their register writes do not arrive together.
const STAGGER_PER_NODE: Duration = Duration::from_millis(4);
const MAX_STAGGERED_NODE_COUNT: u32 = 600;
/// Catch-up by entries starts at this rate, which doubles in each period.
const INITIAL_BYTES_PER_SECOND: u64 = 1_000_000;
const RATE_DOUBLING_PERIOD: Duration = Duration::from_millis(200);

/// Returns the time from the return of a link to the resynchronization of the group with `group_index` among its
/// delayed ones.
pub(crate) fn get_resynchronization_delay(leader_node_id: u32, group_index: u32) -> Duration {
    STAGGER_PER_NODE * (leader_node_id % MAX_STAGGERED_NODE_COUNT)
        + RESYNCHRONIZATION_INTERVAL * (group_index / RESYNCHRONIZATION_BATCH_SIZE)
}

/// Returns the rate of a catch-up by entries that has run for `duration`. A small backlog then causes no burst of writes.
pub(crate) fn get_catch_up_bytes_per_second(config: &ShardConfig, duration: Duration) -> u64 {
    let factor = duration.div_duration_f64(RATE_DOUBLING_PERIOD).exp2();
    config.catch_up_bytes_per_second.min((INITIAL_BYTES_PER_SECOND as f64 * factor) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_grows_with_the_groups_and_is_bounded_in_the_nodes() {
        for (node_id, group_index, expected_ms) in [(0, 15, 0), (0, 16, 4), (599, 0, 2396), (1999, 0, 796)] {
            assert_eq!(get_resynchronization_delay(node_id, group_index).as_millis(), expected_ms);
        }
    }

    #[test]
    fn rate_reaches_the_setting_after_a_second() {
        let get_rate = |ms| get_catch_up_bytes_per_second(&ShardConfig::default(), Duration::from_millis(ms));
        assert_eq!([0, 400, 1000, u64::MAX].map(get_rate), [1_000_000, 4_000_000, 30_000_000, 30_000_000]);
    }
}
