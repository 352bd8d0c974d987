//! How often an idle link carries a frame.
//!
//! Pings detect every failure for which a client waits, so heartbeats matter only to idle groups. One late heartbeat alerts a
//! whole rack to a cut, so a larger cluster needs fewer on each link. journal/protocol/heartbeats.md has their cost.

use std::time::Duration;

use crate::config::ShardConfig;

const NODES_PER_INTERVAL: usize = 8;
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the time between two heartbeats on a link without any sign of a failure.
pub(crate) fn get_idle_heartbeat_interval(config: &ShardConfig, node_count: usize) -> Duration {
    let factor = node_count.div_ceil(NODES_PER_INTERVAL);
    config.heartbeat_interval.saturating_mul(factor as u32).min(MAX_IDLE_INTERVAL).max(config.heartbeat_interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_with_the_cluster() {
        for (node_count, expected_ms) in [(0, 50), (8, 50), (40, 250), (600, 1000)] {
            let interval = get_idle_heartbeat_interval(&ShardConfig::default(), node_count);
            assert_eq!(interval.as_millis(), expected_ms);
        }
    }
}
