//! The `twinlog cluster` commands that move replicas: those for nodes, racks and groups, and the rebalance.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::slice;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde_json::json;
use twinlog_cluster::{
    ClusterEditor, ClusterStatus, MetadataChange, MoveGoal, MoveLimits, MovePlan, RequestedMove, find_needed_holder,
    summarize_reports,
};
use twinlog_proto::v1::{ClusterMetadata, GroupPlacement, NodeInfo, NodeState};

use super::StoreArguments;
use super::record_rates::measure_record_rates;
use super::status::format_group_list;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A small replica has moved before the first full interval ends.
const MIN_MOVE_POLL_INTERVAL: Duration = Duration::from_millis(60);
/// In a larger cluster, the other nodes learn of the move of one group from their peers and polls, as of a controller's.
const MAX_NOTIFIED_NODE_COUNT: usize = 256;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a running node to the cluster, and move replicas to it
    ///
    /// For a node that the cluster has already, this ends a drain and records a changed address.
    AddNode {
        /// The node's client address
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// Leave the node empty, for example to add several nodes before one rebalance
        #[arg(long)]
        no_rebalance: bool,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Move every replica of a node to other nodes of its rack
    DrainNode {
        #[arg(value_name = "NODE")]
        node_id: u32,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Drain a running or dead node, and delete it from the cluster
    RemoveNode {
        #[arg(value_name = "NODE")]
        node_id: u32,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Add a running node, and remove a running or dead node of the same rack in its favor
    ReplaceNode {
        /// The node to remove
        #[arg(value_name = "NODE")]
        node_id: u32,
        /// The client address of the new node, which has another node ID
        #[arg(value_name = "HOST:PORT")]
        address: String,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Give the groups of a lost rack their second copy in the surviving rack, as far as its disk space allows
    ///
    /// Each node keeps a quarter of its space free. The controller moves the copies back if the rack returns.
    EvacuateRack {
        /// The lost rack
        rack: String,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Add running nodes, and remove the running or dead nodes of a rack in their favor
    ReplaceRack {
        /// The rack to replace
        rack: String,
        /// The client addresses of the new nodes, whose rack has the same name or a new one
        #[arg(value_name = "HOST:PORT", value_delimiter = ',', required = true)]
        addresses: Vec<String>,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Move a group's replica to another node of the same rack
    MoveGroup {
        group: u32,
        #[arg(long = "to", value_name = "NODE")]
        to_node_id: u32,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Make the other replica of a group its leader, until the next move or rebalance evens out the leaders
    MoveLeader {
        group: u32,
        #[arg(long = "to", value_name = "NODE")]
        to_node_id: u32,
        #[command(flatten)]
        options: MoveOptions,
    },
    /// Even out the replicas within each rack, and the preferred leaders
    Rebalance {
        #[command(flatten)]
        options: MoveOptions,
    },
}

#[derive(clap::Args)]
pub struct MoveOptions {
    /// Print the moves without making them
    #[arg(long)]
    dry_run: bool,
    /// The most moves for which one node sends or receives data at a time [default: 8]
    #[arg(long, value_name = "COUNT")]
    max_moves_per_node: Option<NonZeroUsize>,
    /// The most moves in the cluster at a time [default: 128]
    #[arg(long, value_name = "COUNT")]
    max_moves: Option<NonZeroUsize>,
    /// Fail if moves remain and none starts or copies data for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    stall_timeout: Duration,
    /// How long a rebalance first measures the write rate of each group. With 0s it ignores the load
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = humantime::parse_duration)]
    load_window: Duration,
    #[command(flatten)]
    store: StoreArguments,
}

/// What a command does before, during and after its moves.
#[derive(Default)]
struct Procedure {
    first_changes: Vec<MetadataChange>,
    goal: MoveGoal,
    last_changes: Vec<MetadataChange>,
}

impl Procedure {
    fn new_removal(metadata: &ClusterMetadata, node_id: u32) -> Self {
        let was_listed = metadata.edit_history.iter().any(|history| history.node_versions.contains_key(&node_id));
        if was_listed && metadata.find_node(node_id).is_none() {
            return Self::default();
        }
        Self {
            first_changes: vec![MetadataChange::DrainNode { node_id }],
            last_changes: vec![MetadataChange::RemoveNode { node_id }],
            ..Self::default()
        }
    }

    fn new_rack_replacement(
        mut metadata: ClusterMetadata,
        rack: &str,
        new_nodes: Vec<NodeInfo>,
    ) -> anyhow::Result<Self> {
        let change = MetadataChange::ReplaceRack { rack: rack.to_owned(), new_nodes: new_nodes.clone() };
        change.apply_to(&mut metadata)?;
        // After a finished run, a new node can be draining for its maintenance.
        let is_new = |node_id| new_nodes.iter().any(|info| info.node_id == node_id);
        metadata.nodes.retain(|node| {
            node.rack == new_nodes[0].rack && node.state() == NodeState::Draining && !is_new(node.node_id)
        });
        let last_changes =
            metadata.nodes.iter().map(|node| MetadataChange::RemoveNode { node_id: node.node_id }).collect();
        Ok(Self { first_changes: vec![change], last_changes, ..Self::default() })
    }

    fn list_leaving_nodes(&self) -> BTreeSet<u32> {
        let find_node_id = |change: &MetadataChange| match change {
            MetadataChange::DrainNode { node_id } | MetadataChange::RemoveNode { node_id } => Some(*node_id),
            _ => None,
        };
        self.first_changes.iter().chain(&self.last_changes).filter_map(find_node_id).collect()
    }

    /// Returns `change`, and the limits of the drains that it starts. The controller must never see one without the other.
    fn add_drain_limits(
        &self,
        change: &MetadataChange,
        max_moves: Option<NonZeroUsize>,
        max_moves_per_node: Option<NonZeroUsize>,
    ) -> Vec<MetadataChange> {
        let mut changes = vec![change.clone()];
        if matches!(change, MetadataChange::DrainNode { .. } | MetadataChange::ReplaceRack { .. }) {
            let [max_moves, max_moves_per_node] = [max_moves, max_moves_per_node]
                .map(|limit| limit.map_or(0, |limit| u32::try_from(limit.get()).unwrap_or(0)));
            let limit_drain = |node_id| MetadataChange::LimitDrain { node_id, max_moves, max_moves_per_node };
            changes.extend(self.list_leaving_nodes().into_iter().map(limit_drain));
        }
        changes
    }
}

pub async fn run(command: Command, output: OutputArguments) -> anyhow::Result<()> {
    let (Command::AddNode { options, .. }
    | Command::DrainNode { options, .. }
    | Command::RemoveNode { options, .. }
    | Command::ReplaceNode { options, .. }
    | Command::EvacuateRack { options, .. }
    | Command::ReplaceRack { options, .. }
    | Command::MoveGroup { options, .. }
    | Command::MoveLeader { options, .. }
    | Command::Rebalance { options }) = &command;
    let editor = options.store.create_checked_editor().await?;
    let mut procedure = create_procedure(&command, &editor).await?;
    if procedure.goal.rebalance {
        procedure.goal.record_rates = measure_load(&editor, options.load_window).await?;
    }
    let mut planned_count = 1;
    // The preview costs a report from every node.
    if options.dry_run || procedure.goal.requested_move.is_none() {
        let preview = editor.preview_moves(&procedure.first_changes, &procedure.goal).await?;
        if options.dry_run {
            return print_preview(&preview, output);
        }
        planned_count = preview.running_count + preview.waiting_count;
    }
    let previous_groups = editor.load_metadata().await?.metadata.groups;
    for change in &procedure.first_changes {
        editor
            .apply_changes(&procedure.add_drain_limits(change, options.max_moves, options.max_moves_per_node))
            .await?;
        let new_nodes = match change {
            MetadataChange::AddNode(info) => slice::from_ref(info),
            MetadataChange::ReplaceRack { new_nodes, .. } => new_nodes,
            _ => continue,
        };
        let needs_replicas = !matches!(command, Command::AddNode { no_rebalance: true, .. });
        wait_for_new_nodes(&editor, options, new_nodes, needs_replicas).await?;
    }
    wait_for_moves(&editor, &procedure.goal, options, planned_count).await?;
    if let Command::ReplaceNode { node_id, .. } = command
        && let Some(new_node_id) = procedure.goal.replacement_node_id
    {
        // Large groups with one copy are rebuilt on many nodes. The new node gets its share once they are paired.
        let groups = editor.load_metadata().await?.metadata.groups;
        if count_replicas(&groups, new_node_id) + 1 < count_replicas(&previous_groups, node_id) {
            let record_rates = measure_load(&editor, options.load_window).await?;
            wait_for_moves(&editor, &MoveGoal { rebalance: true, record_rates, ..procedure.goal.clone() }, options, 1)
                .await?;
        }
    }
    let leaving_node_ids = procedure.list_leaving_nodes();
    wait_for_tails(&editor, options, &leaving_node_ids).await?;
    let metadata = match &procedure.last_changes[..] {
        [] => editor.load_metadata().await?.metadata,
        changes => editor.apply_changes(changes).await?,
    };
    check_drains(&metadata, &leaving_node_ids)?;
    let move_count: usize = previous_groups.iter().zip(&metadata.groups).map(count_moved_replicas).sum();
    // An edit of the placement reaches only the affected nodes, and clients ask any node.
    let concerns_one_group = matches!(command, Command::MoveGroup { .. } | Command::MoveLeader { .. });
    if !concerns_one_group || metadata.nodes.len() <= MAX_NOTIFIED_NODE_COUNT {
        editor.distribute_metadata(&metadata, |_| true).await;
    }
    if let Command::MoveLeader { group, to_node_id, .. } = command {
        wait_for_leader(&editor, options, group, to_node_id).await?;
    }
    if output.json {
        print_json(&json!({ "move_count": move_count, "metadata_version": metadata.version }))
    } else {
        print_line(format_args!("done: {move_count} replicas moved, metadata version {}", metadata.version))
    }
}

/// Returns the lower of each group's records per second in the two halves of `window`, so that one burst moves nothing.
async fn measure_load(editor: &ClusterEditor, window: Duration) -> anyhow::Result<BTreeMap<u32, u64>> {
    if window.is_zero() {
        return Ok(BTreeMap::new());
    }
    let fetch_status =
        async || editor.load_cluster().await.map(|(stored, reports)| summarize_reports(&stored.metadata, &reports));
    let (_, first_rates) = measure_record_rates(window / 2, fetch_status).await?;
    let (_, mut rates) = measure_record_rates(window / 2, fetch_status).await?;
    rates.iter_mut().for_each(|(group, rate)| *rate = first_rates.get(group).map_or(*rate, |first| *first.min(rate)));
    Ok(rates)
}

/// Fails unless each of `node_ids` is removed, or is draining and empty. Another command may have ended its drain.
fn check_drains(metadata: &ClusterMetadata, node_ids: &BTreeSet<u32>) -> anyhow::Result<()> {
    for node in node_ids.iter().filter_map(|node_id| metadata.find_node(*node_id)) {
        let node_id = node.node_id;
        let replica_count = count_replicas(&metadata.groups, node_id);
        ensure!(
            node.state() == NodeState::Draining && replica_count == 0,
            "another command, such as `twinlog cluster add-node`, has ended the drain of node {node_id}, which has \
             {replica_count} replicas; to drain it, run this command again"
        );
    }
    Ok(())
}

fn count_replicas(groups: &[GroupPlacement], node_id: u32) -> usize {
    groups.iter().filter(|placement| placement.list_node_ids().any(|id| id == node_id)).count()
}

/// Counts the nodes of `current` that had no complete replica under `previous`.
fn count_moved_replicas((previous, current): (&GroupPlacement, &GroupPlacement)) -> usize {
    let holder_node_ids = [previous.primary_node_id, previous.leaving_node_id.unwrap_or(previous.secondary_node_id)];
    [current.primary_node_id, current.secondary_node_id].iter().filter(|id| !holder_node_ids.contains(id)).count()
}

async fn create_procedure(command: &Command, editor: &ClusterEditor) -> anyhow::Result<Procedure> {
    let mut procedure = Procedure::default();
    match command {
        Command::AddNode { address, no_rebalance, .. } => {
            procedure
                .first_changes
                .push(MetadataChange::AddNode(editor.get_joining_nodes(slice::from_ref(address)).await?.remove(0)));
            procedure.goal.rebalance = !no_rebalance;
        }
        Command::DrainNode { node_id, .. } => {
            procedure.first_changes.push(MetadataChange::DrainNode { node_id: *node_id });
        }
        Command::RemoveNode { node_id, .. } => {
            procedure = Procedure::new_removal(&editor.load_metadata().await?.metadata, *node_id)
        }
        Command::ReplaceNode { node_id, address, .. } => {
            let info = editor.get_joining_nodes(slice::from_ref(address)).await?.remove(0);
            ensure!(
                info.node_id != *node_id,
                "the node at {address} has node_id {node_id} too; use add-node to record its new address"
            );
            let metadata = editor.load_metadata().await?.metadata;
            if let Some(old_node) = metadata.find_node(*node_id) {
                let (old_rack, new_rack) = (&old_node.rack, &info.rack);
                ensure!(old_rack == new_rack, "the node at {address} is in rack {new_rack:?}, expected {old_rack:?}");
            }
            procedure = Procedure::new_removal(&metadata, *node_id);
            procedure.goal.replacement_node_id = Some(info.node_id);
            procedure.first_changes.insert(0, MetadataChange::AddNode(info));
        }
        Command::EvacuateRack { rack, .. } => procedure.goal.lost_node_ids = editor.list_lost_nodes(rack).await?,
        Command::ReplaceRack { rack, addresses, .. } => {
            let new_nodes = editor.get_joining_nodes(addresses).await?;
            procedure = Procedure::new_rack_replacement(editor.load_metadata().await?.metadata, rack, new_nodes)?;
        }
        &Command::MoveGroup { group, to_node_id, .. } => {
            procedure.goal.requested_move = Some(RequestedMove { group, to_node_id });
        }
        &Command::MoveLeader { group, to_node_id, .. } => {
            procedure.first_changes.push(MetadataChange::PreferLeader { group, node_id: to_node_id });
        }
        Command::Rebalance { .. } => procedure.goal.rebalance = true,
    }
    Ok(procedure)
}

fn print_preview(plan: &MovePlan, output: OutputArguments) -> anyhow::Result<()> {
    warn_of_omitted_nodes(plan);
    if output.json {
        return print_json(plan);
    }
    for step in &plan.started_moves {
        print_line(format_args!("group {}: node {} -> node {}", step.group, step.from_node_id, step.to_node_id))?;
    }
    if let Some(description) = describe_lack_of_space(plan) {
        print_line(description)?;
    }
    print_line(format_args!(
        "dry run: {} replicas would move, {} cannot move now, and {} other groups would get another preferred leader",
        plan.started_moves.len(),
        plan.waiting_count,
        plan.changed_leader_count
    ))
}

fn warn_of_omitted_nodes(plan: &MovePlan) {
    if !plan.omitted_node_ids.is_empty() {
        eprintln!(
            "warning: the rebalance leaves out the nodes {:?}, which have failed or are slow; run `twinlog cluster \
             rebalance` once they work",
            Vec::from_iter(&plan.omitted_node_ids)
        );
    }
}

fn describe_lack_of_space(plan: &MovePlan) -> Option<String> {
    let groups: Vec<u32> = plan.groups_without_space.iter().copied().collect();
    let group_list = format_group_list(&groups);
    (!groups.is_empty()).then(|| format!("no node of their rack has disk space for the groups {group_list}"))
}

/// Waits until each of `new_nodes` answers as a member and, if it `needs_replicas`, is a destination that the planner accepts.
async fn wait_for_new_nodes(
    editor: &ClusterEditor,
    options: &MoveOptions,
    new_nodes: &[NodeInfo],
    needs_replicas: bool,
) -> anyhow::Result<()> {
    let find_problem = |status: &ClusterStatus, node_id| {
        let Some(node) = status.nodes.iter().find(|node| node.node_id == node_id).cloned() else {
            return Some(format!("node {node_id} has been removed again"));
        };
        let cause = node.error.or(node.fault.filter(|_| needs_replicas).map(|fault| fault.to_string()))?;
        Some(format!(
            "node {node_id} is listed, but cannot take replicas ({cause}); check its log and its witness settings"
        ))
    };
    wait_for_status(editor, options, |status| new_nodes.iter().find_map(|info| find_problem(&status, info.node_id)))
        .await
}

/// Waits until no group needs a tail on one of `node_ids`, for as long as some leader copies tails.
async fn wait_for_tails(editor: &ClusterEditor, options: &MoveOptions, node_ids: &BTreeSet<u32>) -> anyhow::Result<()> {
    let (mut activity_time, mut previous_bytes) = (Instant::now(), 0);
    while !node_ids.is_empty() {
        let (stored, reports) = editor.load_cluster().await?;
        check_drains(&stored.metadata, node_ids)?;
        let Some((node_id, groups)) = find_needed_holder(&stored.metadata, &reports, node_ids) else { break };
        let leaders = reports
            .values()
            .flatten()
            .filter(|status| status.replicas.iter().any(|replica| replica.holder_node_id == Some(node_id)));
        let copied_bytes: u64 = leaders.filter_map(|status| status.counters.get("tail_backfill_bytes")).sum();
        if std::mem::replace(&mut previous_bytes, copied_bytes) != copied_bytes {
            activity_time = Instant::now();
        }
        ensure!(
            activity_time.elapsed() < options.stall_timeout,
            "node {node_id} {} tails of the groups {}. A tail moves only while its group has a leader, another holder and \
             the untrimmed entries, and otherwise stays until the group is recovered or paired. A group with lost offsets \
             needs the node's answer: start it, on an empty disk if its own is lost. See `twinlog cluster status`, then run \
             this command again",
            if reports.get(&node_id).is_some_and(Result::is_ok) {
                "still holds"
            } else {
                "does not answer, and may hold"
            },
            format_group_list(&groups)
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn wait_for_leader(
    editor: &ClusterEditor,
    options: &MoveOptions,
    group: u32,
    node_id: u32,
) -> anyhow::Result<()> {
    let find_problem = |status: ClusterStatus| {
        let mut leaders = status.available_groups.iter().map(|available| (available.group, available.leader_node_id));
        (!leaders.any(|leader| leader == (group, node_id))).then(|| {
            format!(
                "node {node_id} does not lead group {group} yet; it stays the preferred leader, and takes over once it \
                 has caught up and merged its key indexes"
            )
        })
    };
    wait_for_status(editor, options, find_problem).await
}

/// Waits until `find_problem` returns `None`, for at most the stall timeout.
async fn wait_for_status(
    editor: &ClusterEditor,
    options: &MoveOptions,
    find_problem: impl Fn(ClusterStatus) -> Option<String>,
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    loop {
        let (stored, reports) = editor.load_cluster().await?;
        let Some(problem) = find_problem(summarize_reports(&stored.metadata, &reports)) else { return Ok(()) };
        ensure!(
            start_time.elapsed() < options.stall_timeout,
            "after {:?}, {problem}; see `twinlog cluster status`, then run this command again",
            options.stall_timeout
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_for_moves(
    editor: &ClusterEditor,
    goal: &MoveGoal,
    options: &MoveOptions,
    mut move_count: usize,
) -> anyhow::Result<()> {
    let defaults = MoveLimits::default();
    let limits = MoveLimits {
        max_moves_per_node: options.max_moves_per_node.map_or(defaults.max_moves_per_node, NonZeroUsize::get),
        max_moves: options.max_moves.map_or(defaults.max_moves, NonZeroUsize::get),
    };
    let (mut activity_time, mut next_progress_time) = (Instant::now(), Instant::now());
    let (mut previous, mut poll_interval) = ((0, MovePlan::default()), MIN_MOVE_POLL_INTERVAL);
    loop {
        let plan = editor.advance_moves(goal, limits).await?;
        let (running_count, waiting_count) =
            (plan.running_count - plan.blocked_count, plan.waiting_count + plan.blocked_count);
        // A reversed move has no leaving node, and only the next reports show whether it is complete.
        if running_count + waiting_count == 0 && plan.started_moves.is_empty() {
            if let Some(description) = describe_lack_of_space(&plan) {
                eprintln!("warning: {description}, so they stay where they are");
            }
            warn_of_omitted_nodes(&plan);
            return Ok(());
        }
        let (previous_running_count, previous_plan) = &previous;
        let has_advanced = running_count != *previous_running_count || plan.has_copied_since(previous_plan);
        if (has_advanced && running_count > 0) || !plan.started_moves.is_empty() {
            activity_time = Instant::now();
        }
        ensure!(
            running_count == 0 || activity_time.elapsed() < options.stall_timeout,
            "{running_count} started moves have copied nothing for {:?}; check that their nodes reach each other, see \
             `twinlog cluster status`, then run this command again",
            options.stall_timeout
        );
        ensure!(
            activity_time.elapsed() < options.stall_timeout,
            "{waiting_count} replicas could not start to move for {:?}, because {}; see `twinlog cluster status`, then \
             run this command again",
            options.stall_timeout,
            describe_lack_of_space(&plan).unwrap_or(
                "a group is not paired, its other node is unreachable, or every destination is unreachable or on that \
                 node's machine"
                    .to_owned()
            )
        );
        if Instant::now() >= next_progress_time {
            next_progress_time = Instant::now() + PROGRESS_INTERVAL;
            eprintln!("{}", format_move_progress(&mut move_count, running_count, waiting_count));
        }
        previous = (running_count, plan);
        tokio::time::sleep(poll_interval).await;
        poll_interval = POLL_INTERVAL.min(poll_interval * 2);
    }
}

/// Raises `move_count` by the moves that the first plan lacked, such as those that restore rack redundancy.
fn format_move_progress(move_count: &mut usize, running_count: usize, waiting_count: usize) -> String {
    *move_count = (running_count + waiting_count).max(*move_count);
    let done_count = *move_count - running_count - waiting_count;
    format!("moved {done_count} of {move_count} replicas: {running_count} copying, {waiting_count} waiting")
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::NodeDescriptor;

    use super::*;

    #[test]
    fn progress_counts_the_moves_that_the_first_plan_lacked() {
        let mut move_count = 0;
        assert_eq!(format_move_progress(&mut move_count, 16, 4), "moved 0 of 20 replicas: 16 copying, 4 waiting");
        assert_eq!(format_move_progress(&mut move_count, 5, 0), "moved 15 of 20 replicas: 5 copying, 0 waiting");
    }

    /// Returns the IDs of the nodes that `replace-rack old` with `--max-moves 3` removes, and applies its first edit.
    fn start_rack_replacement(metadata: &mut ClusterMetadata) -> Vec<u32> {
        let new_nodes = Vec::from([3, 4].map(|node_id| NodeInfo {
            node_id,
            rack: "new".into(),
            client_address: format!("node-{node_id}:1"),
            peer_address: format!("node-{node_id}:2"),
            ..NodeInfo::default()
        }));
        let procedure = Procedure::new_rack_replacement(metadata.clone(), "old", new_nodes).unwrap();
        for change in procedure.add_drain_limits(&procedure.first_changes[0], NonZeroUsize::new(3), None) {
            change.apply_to(metadata).unwrap();
        }
        procedure.list_leaving_nodes().into_iter().collect()
    }

    fn create_metadata() -> ClusterMetadata {
        let create_node =
            |(node_id, rack): (u32, &str)| NodeDescriptor { node_id, rack: rack.into(), ..Default::default() };
        let nodes = (0..).zip(["other", "old", "old"]).map(create_node).collect();
        ClusterMetadata { nodes, ..Default::default() }
    }

    #[test]
    fn replacement_of_a_rack_stores_the_limits_of_its_drains() {
        let mut metadata = create_metadata();
        assert_eq!(start_rack_replacement(&mut metadata), [1, 2]);
        assert_eq!(Vec::from_iter(metadata.nodes.iter().map(|node| node.drain_max_moves)), [0, 3, 3, 0, 0]);
    }

    #[test]
    fn repeated_replacement_of_a_rack_removes_no_new_node() {
        let mut metadata = create_metadata();
        start_rack_replacement(&mut metadata);
        MetadataChange::DrainNode { node_id: 4 }.apply_to(&mut metadata).unwrap();
        assert_eq!(start_rack_replacement(&mut metadata), [1, 2]);
    }
}
