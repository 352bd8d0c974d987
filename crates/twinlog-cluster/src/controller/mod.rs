//! The controller: it completes moves, empties draining and slow nodes, and rebuilds the replicas of dead nodes.

mod condition_timers;
mod dead_nodes;
mod slow_nodes;
mod unreachable_leaders;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use twinlog_proto::v1::{ClusterMetadata, GetNodeStatusRequest};

use self::{
    condition_timers::ConditionTimers,
    dead_nodes::DeadNodeDetector,
    slow_nodes::SlowNodeDetector,
    unreachable_leaders::{ControllerHost, LeaderPoll, UnreachableLeaderDetector},
};
use crate::metadata::placement::{list_used_nodes, split_into_racks};
use crate::reports::node_condition::{NodeConditions, assess_nodes, filter_nodes};
use crate::reports::slowness::SlowStage;
use crate::{ClusterEditor, ClusterError, MoveGoal, MoveLimits, MovePlan, NodeReports};

/// The number of nodes of each rack that run the controller.
const CONTROLLERS_PER_RACK: usize = 2;
/// The rounds after which a controller reconnects to a node. A firewall can drop only new connections.
const ROUNDS_PER_CONNECTION: usize = 6;

/// The `[controller]` table of a node's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControllerConfig {
    /// Whether this node may run the controller.
    pub enabled: bool,
    /// How long a node must be unable to work before its replicas are rebuilt elsewhere in its rack.
    #[serde(with = "humantime_serde")]
    pub dead_node_timeout: Duration,
    /// How long a node must be slow before its replicas move elsewhere in its rack.
    #[serde(with = "humantime_serde")]
    pub slow_node_timeout: Duration,
    /// How long a rack must be down before its groups get their second copy in the other rack.
    #[serde(with = "humantime_serde")]
    pub lost_rack_timeout: Duration,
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
        Self {
            enabled: true,
            dead_node_timeout: Duration::from_secs(15 * 60),
            slow_node_timeout: Duration::from_secs(10 * 60),
            lost_rack_timeout: Duration::from_secs(4 * 3600),
            poll_interval: Duration::from_secs(5),
            max_moves_per_node,
            max_moves,
        }
    }
}

/// Runs the controller of node `node_id` until it is dropped, or returns at once if it is disabled.
/// `cached_metadata` is the node's copy of the metadata. Each round calls `report_slow_nodes` with their number.
/// `take_remote_poll` returns whether another node's controller has polled this one since it was last called.
///
/// It works only while [`is_controller`] holds. Controllers need no election, because each edit is a compare-and-swap.
pub async fn run_controller(
    config: ControllerConfig,
    node_id: u32,
    editor: ClusterEditor,
    cached_metadata: watch::Receiver<Arc<ClusterMetadata>>,
    report_slow_nodes: impl Fn(usize),
    take_remote_poll: impl Fn() -> bool,
) {
    if !config.enabled {
        return;
    }
    let mut detectors = Detectors::default();
    loop {
        // The jitter keeps the controllers from editing at the same moment.
        sleep(config.poll_interval.mul_f64(rand::random_range(0.75..1.25))).await;
        let metadata = Arc::clone(&cached_metadata.borrow());
        let host = ControllerHost { node_id, has_remote_poll: take_remote_poll() };
        if let Err(error) = run_round(&config, host, &editor, &metadata, &mut detectors, &report_slow_nodes).await {
            tracing::warn!(%error, "a round of the controller failed");
        }
    }
}

/// What a controller remembers between its rounds.
#[derive(Default)]
struct Detectors {
    dead_nodes: DeadNodeDetector,
    full_nodes: ConditionTimers,
    /// Unlike `dead_nodes`, these also run during the failure of a rack.
    failed_nodes: ConditionTimers,
    slow_nodes: SlowNodeDetector,
    /// The nodes whose acknowledgements have been slow recently. Without replicas they send none.
    slow_link_node_ids: BTreeSet<u32>,
    unreachable_leaders: UnreachableLeaderDetector,
    /// When each destination and group of [`MovePlan::refused_moves`] was last seen.
    refusal_times: BTreeMap<(u32, u32), Instant>,
    /// The metadata version at the latest round that succeeded.
    metadata_version: Option<u64>,
    round_count: usize,
}

async fn run_round(
    config: &ControllerConfig,
    host: ControllerHost,
    editor: &ClusterEditor,
    metadata: &ClusterMetadata,
    detectors: &mut Detectors,
    report_slow_nodes: impl Fn(usize),
) -> Result<(), ClusterError> {
    if !is_controller(metadata, host.node_id) {
        *detectors = Detectors::default();
        report_slow_nodes(0);
        return Ok(());
    }
    let used_node_ids = list_used_nodes(metadata);
    let mut racks = split_into_racks(&metadata.nodes)?;
    racks.iter_mut().for_each(|rack| rack.retain(|node_id| used_node_ids.contains(node_id)));
    // A slow node that has lost its replicas still needs an operator.
    let is_watched = |node_id| used_node_ids.contains(&node_id) || detectors.slow_nodes.is_watched(node_id);
    let mut nodes: Vec<_> = metadata.nodes.iter().filter(|node| is_watched(node.node_id)).collect();
    detectors.round_count += 1;
    for node in nodes.iter().skip(detectors.round_count % ROUNDS_PER_CONNECTION).step_by(ROUNDS_PER_CONNECTION) {
        editor.admin.close_connection(&node.client_address);
    }
    let request =
        GetNodeStatusRequest { controller_node_id: Some(host.node_id), ..GetNodeStatusRequest::new_without_replicas() };
    let reports = editor.admin.request_reports(metadata.cluster_id, &nodes, &request).await;
    let (now, timeout) = (Instant::now(), config.dead_node_timeout);
    let conditions = assess_nodes(metadata, &reports);
    let failed_node_ids = list_failed_nodes(&conditions, &reports, &mut detectors.dead_nodes);
    let dead_node_ids = detectors.dead_nodes.record_poll(&racks, &failed_node_ids, now, timeout);
    let short_node_ids = filter_nodes(&conditions, |node| node.is_short_of_space);
    let full_node_ids = detectors.full_nodes.record_poll(&short_node_ids, now, timeout);
    let has_colocated_group = (metadata.list_placements())
        .any(|(_, placement)| !metadata.spans_racks(&[placement.primary_node_id, placement.secondary_node_id]));
    // A colocated group shows that a command or an earlier controller has given the rack up.
    let rack_timeout = if has_colocated_group { timeout } else { timeout.max(config.lost_rack_timeout) };
    let lost_node_ids = detectors.failed_nodes.record_poll(&failed_node_ids, now, rack_timeout);

    let slow_node_ids = filter_nodes(&conditions, |node| node.slowness.is_some());
    detectors.slow_link_node_ids.retain(|node_id| detectors.slow_nodes.is_watched(*node_id));
    detectors.slow_link_node_ids.extend(filter_nodes(&conditions, |node| {
        node.slowness.is_some_and(|slowness| slowness.stage == SlowStage::Acknowledgement)
    }));
    let emptied_node_ids =
        detectors.slow_link_node_ids.difference(&used_node_ids).filter(|id| reports.contains_key(id));
    report_slow_nodes(BTreeSet::from_iter(slow_node_ids.iter().chain(emptied_node_ids)).len());
    nodes.retain(|node| slow_node_ids.contains(&node.node_id));
    let slow_reports = editor.admin.request_reports(metadata.cluster_id, &nodes, &Default::default()).await;
    let slow_nodes = detectors.slow_nodes.record_poll(&racks, &slow_reports, &failed_node_ids, now, config);

    // An edit that reverses a move can leave a member outside the placement.
    let has_work = detectors.metadata_version.is_some_and(|version| version != metadata.version)
        || !dead_node_ids.is_empty()
        || !lost_node_ids.is_empty()
        || has_colocated_group
        // The rebuild of a wiped node may be faster on several.
        || reports.values().flatten().any(|status| status.gauges.get("storage_incoming_transfers") > Some(&1))
        || !full_node_ids.is_empty()
        || !slow_nodes.evacuated_node_ids.is_disjoint(&used_node_ids)
        || !filter_nodes(&conditions, |node| node.is_draining).is_disjoint(&used_node_ids)
        || metadata.list_placements().any(|(_, placement)| placement.leaving_node_id.is_some());
    let mut switched_groups = BTreeSet::new();
    if has_work {
        let limits = MoveLimits { max_moves_per_node: config.max_moves_per_node, max_moves: config.max_moves };
        detectors.refusal_times.retain(|_, time| now - *time < timeout);
        let refused_moves = detectors.refusal_times.keys().copied().collect();
        let goal =
            MoveGoal { dead_node_ids, lost_node_ids, full_node_ids, slow_nodes, refused_moves, ..MoveGoal::default() };
        let plan = editor.advance_moves(&goal, limits).await?;
        detectors.refusal_times.extend(plan.refused_moves.iter().map(|refused_move| (*refused_move, now)));
        log_plan(&goal, &plan);
        switched_groups = plan.switched_groups;
    }
    detectors.metadata_version = Some(metadata.version);

    // After a failed edit, the next round finds the same changes.
    let mut detector = detectors.unreachable_leaders.clone();
    let poll = LeaderPoll { host, metadata, racks: &racks, conditions: &conditions, switched_groups: &switched_groups };
    let changes = detector.record_poll(poll, now, timeout);
    if !changes.is_empty() {
        editor.apply_changes(&changes).await?;
        tracing::warn!(
            group_count = changes.len(),
            "changed preferred leaders, because a node's client port has failed or returned"
        );
    }
    detectors.unreachable_leaders = detector;
    Ok(())
}

/// Returns whether `node_id` is among the first nodes of its rack that hold replicas.
pub fn is_controller(metadata: &ClusterMetadata, node_id: u32) -> bool {
    let (mut earlier_node_ids, mut is_used) = (BTreeSet::new(), false);
    for used_id in metadata.list_placements().flat_map(|(_, placement)| placement.list_node_ids()) {
        is_used |= used_id == node_id;
        if used_id < node_id && !metadata.spans_racks(&[used_id, node_id]) {
            earlier_node_ids.insert(used_id);
        }
        if earlier_node_ids.len() >= CONTROLLERS_PER_RACK {
            return false;
        }
    }
    is_used
}

fn log_plan(goal: &MoveGoal, plan: &MovePlan) {
    if let Some(first_group) = plan.groups_without_space.first() {
        let group_count = plan.groups_without_space.len();
        tracing::warn!(group_count, first_group, "replicas cannot move, because no node of their rack has disk space");
    }
    if !plan.started_moves.is_empty() {
        tracing::info!(
            dead_node_ids = ?goal.dead_node_ids,
            lost_node_count = goal.lost_node_ids.len(),
            full_node_ids = ?goal.full_node_ids,
            slow_node_ids = ?goal.slow_nodes.evacuated_node_ids,
            started_count = plan.started_moves.len(),
            waiting_count = plan.waiting_count,
            "the controller started to move replicas"
        );
    }
    for node_id in &goal.slow_nodes.recovered_node_ids {
        tracing::info!(node_id, "the node is no longer slow, and keeps the replicas that have not left it");
    }
}

/// Returns the nodes that cannot work now, or have restarted since the previous round.
fn list_failed_nodes(
    conditions: &NodeConditions,
    reports: &NodeReports,
    detector: &mut DeadNodeDetector,
) -> BTreeSet<u32> {
    let mut failed_node_ids = filter_nodes(conditions, |node| node.fault.is_some());
    for info in reports.values().flatten().filter_map(|status| status.info.as_ref()) {
        if detector.record_boot_id(info.node_id, info.boot_id) {
            failed_node_ids.insert(info.node_id);
        }
    }
    failed_node_ids
}
