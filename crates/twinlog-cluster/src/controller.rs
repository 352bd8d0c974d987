//! The controller: it completes moves, empties draining nodes and rebuilds the replicas of dead nodes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use twinlog_proto::v1::{ClusterMetadata, NodeState};

use crate::{
    ClusterEditor, ClusterError, MoveGoal, MoveLimits, NodeReports, dead_nodes::DeadNodeDetector,
    disk_space::FullNodeDetector, node_health::find_node_faults, placement::split_into_racks,
};

/// The number of nodes of each rack that run the controller.
const CONTROLLERS_PER_RACK: usize = 2;

/// The `[controller]` table of a node's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControllerConfig {
    /// Whether this node may run the controller.
    pub enabled: bool,
    /// How long a node must be unable to work before its replicas are rebuilt elsewhere in its rack.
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
    let (mut detector, mut full_node_detector) = (DeadNodeDetector::default(), FullNodeDetector::default());
    loop {
        // The jitter keeps the controllers from editing at the same moment.
        sleep(config.poll_interval.mul_f64(rand::random_range(0.75..1.25))).await;
        let metadata = Arc::clone(&cached_metadata.borrow());
        if let Err(error) =
            run_round(&config, node_id, &editor, &metadata, &mut detector, &mut full_node_detector).await
        {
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
    full_node_detector: &mut FullNodeDetector,
) -> Result<(), ClusterError> {
    let used_node_ids: BTreeSet<u32> = metadata.groups.iter().flat_map(|placement| placement.list_node_ids()).collect();
    let mut racks = split_into_racks(&metadata.nodes)?;
    racks.iter_mut().for_each(|rack| rack.retain(|node_id| used_node_ids.contains(node_id)));
    if !racks.iter().any(|rack| rack.iter().take(CONTROLLERS_PER_RACK).any(|id| *id == node_id)) {
        *detector = DeadNodeDetector::default();
        *full_node_detector = FullNodeDetector::default();
        return Ok(());
    }
    let used_nodes: Vec<_> = metadata.nodes.iter().filter(|node| used_node_ids.contains(&node.node_id)).collect();
    let reports = editor.admin.collect_health_reports(metadata.cluster_id, &used_nodes).await;
    let failed_node_ids = list_failed_nodes(metadata, &reports, detector);
    let dead_node_ids = detector.record_poll(&racks, &failed_node_ids, Instant::now(), config.dead_node_timeout);
    let full_node_ids = full_node_detector.record_poll(&reports, Instant::now(), config.dead_node_timeout);
    let has_work = !dead_node_ids.is_empty()
        || !full_node_ids.is_empty()
        || used_nodes.iter().any(|node| node.state() == NodeState::Draining)
        || metadata.groups.iter().any(|placement| placement.leaving_node_id.is_some());
    if has_work {
        let limits = MoveLimits { max_moves_per_node: config.max_moves_per_node, max_moves: config.max_moves };
        let goal = MoveGoal { dead_node_ids, full_node_ids, rebalance: false };
        let plan = editor.advance_moves(&goal, limits).await?;
        if let Some(first_group) = plan.groups_without_space.first() {
            let group_count = plan.groups_without_space.len();
            tracing::warn!(
                group_count,
                first_group,
                "replicas cannot move, because no node of their rack has disk space"
            );
        }
        if !plan.started_moves.is_empty() {
            tracing::info!(
                            dead_node_ids = ?goal.dead_node_ids,
            full_node_ids = ?goal.full_node_ids,
                            started_count = plan.started_moves.len(),
                            waiting_count = plan.waiting_count,
                            "the controller started to move replicas"
                        );
        }
    }
    Ok(())
}

/// Returns the nodes that cannot work now, or have restarted since the previous round.
fn list_failed_nodes(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    detector: &mut DeadNodeDetector,
) -> BTreeSet<u32> {
    let mut failed_node_ids: BTreeSet<u32> = find_node_faults(metadata, reports).into_keys().collect();
    for info in reports.values().flatten().filter_map(|status| status.info.as_ref()) {
        if detector.record_boot_id(info.node_id, info.boot_id) {
            failed_node_ids.insert(info.node_id);
        }
    }
    failed_node_ids
}
