//! How often an idle link carries a frame.
//!
//! Pings detect every failure for which a client waits, so heartbeats matter only to idle groups. One late heartbeat alerts a
//! whole rack to a cut, so a larger cluster needs fewer on each link. journal/protocol/heartbeats.md has their cost.

use std::time::Duration;

use twinlog_core::ClusterVersion;

use crate::config::ShardConfig;

const NODES_PER_INTERVAL: usize = 8;
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the time between two heartbeats on a link without any sign of a failure.
pub(crate) fn get_idle_heartbeat_interval(
    config: &ShardConfig,
    version: ClusterVersion,
    node_count: usize,
) -> Duration {
    // An older node would take a longer interval for a failure.
    let factor = if version >= ClusterVersion::V5 { node_count.div_ceil(NODES_PER_INTERVAL) } else { 1 };
    config.heartbeat_interval.saturating_mul(factor as u32).min(MAX_IDLE_INTERVAL).max(config.heartbeat_interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_with_the_cluster_from_version_5() {
        use ClusterVersion::{V4, V5};
        for (version, node_count, expected_ms) in
            [(V5, 0, 50), (V5, 8, 50), (V5, 40, 250), (V5, 600, 1000), (V4, 600, 50)]
        {
            let interval = get_idle_heartbeat_interval(&ShardConfig::default(), version, node_count);
            assert_eq!(interval.as_millis(), expected_ms);
        }
    }
}
