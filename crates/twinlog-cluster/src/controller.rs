//! The controller: it completes moves, empties draining nodes and rebuilds the replicas of dead nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use twinlog_proto::v1::{ClusterMetadata, NodeState};

use crate::{ClusterEditor, ClusterError, MoveGoal, MoveLimits, placement::split_into_racks};

/// The number of nodes of each rack that run the controller.
const CONTROLLERS_PER_RACK: usize = 2;
/// A rack in which more than one node, and more than one in this many, is silent has failed as a whole.
const RACK_FAILURE_DIVISOR: usize = 5;

/// The `[controller]` table of a node's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControllerConfig {
    /// Whether this node may run the controller.
    pub enabled: bool,
    /// How long a node must stay silent before its replicas are rebuilt elsewhere in its rack.
    #[serde(with = "humantime_serde")]
    pub dead_node_timeout: Duration,
    /// The time between two rounds of the controller.
    #[serde(with = "humantime_serde")]
    pub poll_interval: Duration,
    /// The most moves for which one node sends or receives the data.
    pub max_moves_per_node: usize,
    /// The most moves in the whole cluster.
    pub max_moves: usize,
}

impl Default for ControllerConfig {
    fn default() -> Self {
        let MoveLimits { max_moves_per_node, max_moves } = MoveLimits::default();
        let (dead_node_timeout, poll_interval) = (Duration::from_secs(15 * 60), Duration::from_secs(5));
        Self { enabled: true, dead_node_timeout, poll_interval, max_moves_per_node, max_moves }
    }
}

/// Runs the controller of node `node_id` until it is dropped, or returns at once if it is disabled.
/// `cached_metadata` is the node's copy of the metadata.
///
/// Every node calls this, and only the first two nodes of each rack that hold replicas do any work.
/// They need no election, because each edit is a compare-and-swap.
pub async fn run_controller(
    config: ControllerConfig,
    node_id: u32,
    editor: ClusterEditor,
    cached_metadata: watch::Receiver<Arc<ClusterMetadata>>,
) {
    if !config.enabled {
        return;
    }
    let mut detector = DeadNodeDetector::default();
    loop {
        // The jitter keeps the controllers from editing at the same moment.
        sleep(config.poll_interval.mul_f64(rand::random_range(0.75..1.25))).await;
        let metadata = Arc::clone(&cached_metadata.borrow());
        if let Err(error) = run_round(&config, node_id, &editor, &metadata, &mut detector).await {
            tracing::warn!(%error, "a round of the controller failed");
        }
    }
}

async fn run_round(
    config: &ControllerConfig,
    node_id: u32,
    editor: &ClusterEditor,
    metadata: &ClusterMetadata,
    detector: &mut DeadNodeDetector,
) -> Result<(), ClusterError> {
    let used_node_ids: BTreeSet<u32> = metadata.groups.iter().flat_map(|placement| placement.list_node_ids()).collect();
    let mut racks = split_into_racks(&metadata.nodes)?;
    racks.iter_mut().for_each(|rack| rack.retain(|node_id| used_node_ids.contains(node_id)));
    if !racks.iter().any(|rack| rack.iter().take(CONTROLLERS_PER_RACK).any(|id| *id == node_id)) {
        *detector = DeadNodeDetector::default();
        return Ok(());
    }
    // GetNodeInfo does not involve a node's shard, so an idle controller never delays a commit.
    let used_nodes: Vec<_> = metadata.nodes.iter().filter(|node| used_node_ids.contains(&node.node_id)).collect();
    let infos = join_all(used_nodes.iter().map(|node| editor.admin.get_node_info(&node.client_address))).await;
    let silent_node_ids = used_nodes.iter().zip(infos).filter(|(_, info)| info.is_err()).map(|(node, _)| node.node_id);
    let dead_node_ids = detector.update(&racks, &silent_node_ids.collect(), Instant::now(), config.dead_node_timeout);
    let has_work = !dead_node_ids.is_empty()
        || used_nodes.iter().any(|node| node.state() == NodeState::Draining)
        || metadata.groups.iter().any(|placement| placement.leaving_node_id.is_some());
    if has_work {
        let limits = MoveLimits { max_moves_per_node: config.max_moves_per_node, max_moves: config.max_moves };
        let goal = MoveGoal { dead_node_ids, rebalance: false };
        let plan = editor.advance_moves(&goal, limits).await?;
        if !plan.started_moves.is_empty() {
            tracing::info!(
                dead_node_ids = ?goal.dead_node_ids,
                started_count = plan.started_moves.len(),
                waiting_count = plan.waiting_count,
                "the controller started to move replicas"
            );
        }
    }
    Ok(())
}

/// Finds the nodes that stay silent while their rack works. A restart only delays its verdict.
#[derive(Default)]
struct DeadNodeDetector {
    silent_since: BTreeMap<u32, Instant>,
}

impl DeadNodeDetector {
    /// Records one poll, and returns the nodes that have been silent for `dead_node_timeout`.
    fn update(
        &mut self,
        racks: &[Vec<u32>; 2],
        silent_node_ids: &BTreeSet<u32>,
        now: Instant,
        dead_node_timeout: Duration,
    ) -> BTreeSet<u32> {
        let mut silent_since = BTreeMap::new();
        for rack in racks {
            let silent_in_rack: Vec<u32> = rack.iter().copied().filter(|id| silent_node_ids.contains(id)).collect();
            // The timers restart after the failure of a rack, so that its nodes have time to boot.
            if silent_in_rack.len() <= (rack.len() / RACK_FAILURE_DIVISOR).max(1) {
                let get_start = |node_id| (node_id, self.silent_since.get(&node_id).copied().unwrap_or(now));
                silent_since.extend(silent_in_rack.into_iter().map(get_start));
            }
        }
        self.silent_since = silent_since;
        self.silent_since.iter().filter(|(_, since)| now - **since >= dead_node_timeout).map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the dead nodes after `polls`, each a time in seconds and the silent nodes. The timeout is 60 s.
    fn detect_dead_nodes(polls: &[(u64, &[u32])]) -> Vec<u32> {
        let (mut detector, start) = (DeadNodeDetector::default(), Instant::now());
        let mut dead_node_ids = BTreeSet::new();
        for (time_s, silent_node_ids) in polls {
            let (racks, now) = ([vec![0, 2, 4], vec![1, 3, 5]], start + Duration::from_secs(*time_s));
            dead_node_ids =
                detector.update(&racks, &silent_node_ids.iter().copied().collect(), now, Duration::from_secs(60));
        }
        dead_node_ids.into_iter().collect()
    }

    #[test]
    fn node_is_dead_after_an_uninterrupted_silence() {
        assert_eq!(detect_dead_nodes(&[(0, &[3]), (60, &[3])]), [3]);
        assert_eq!(detect_dead_nodes(&[(0, &[3]), (30, &[]), (60, &[3])]), [0; 0]);
    }

    #[test]
    fn failure_of_a_rack_makes_no_node_dead() {
        assert_eq!(detect_dead_nodes(&[(0, &[1, 3, 5]), (600, &[1, 3, 5])]), [0; 0]);
        assert_eq!(detect_dead_nodes(&[(0, &[1, 3, 5]), (600, &[5]), (659, &[5])]), [0; 0]);
        assert_eq!(detect_dead_nodes(&[(0, &[1, 3, 5]), (600, &[5]), (660, &[5])]), [5]);
    }
}
