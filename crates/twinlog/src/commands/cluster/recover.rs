//! `twinlog cluster recover`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::Value;
use twinlog_cluster::{
    AdminClient, ClusterError, GroupSelection, NodeReports, RecoveryPlan, RecoveryRequest, ReplicaExtent,
    TailFailoverPlan, check_store_waits, execute_recovery, execute_tail_failovers, index_leaders, plan_recovery,
    plan_tail_failovers, select_remaining_groups, select_unavailable_groups, wait_for_tail_checks,
};
use twinlog_proto::v1::{ClusterMetadata, TransferStatus};

use super::inspect_selected_cluster;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::commands::data::repair::{RepairOptions, repair_channels};
use crate::output::{print_json, print_line};

/// How long the repair waits for a group without a leader, which may only be changing it.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Make unavailable groups continue from one replica. With --accept-data-loss, this can lose acknowledged writes
///
/// A group whose lost survivor has left a complete tail replica loses nothing, and keeps its generation. Any other group
/// needs --accept-data-loss, and gets a new generation. Its other replica is retired, and that data stays on its disk.
/// The command then runs `twinlog credits repair`. In a cluster with transfers, it fails if that cannot finish.
#[derive(clap::Args)]
pub struct Arguments {
    /// The groups to recover
    #[arg(
        long = "group",
        value_name = "GROUP,...",
        value_delimiter = ',',
        required_unless_present = "all_unavailable"
    )]
    groups: Vec<u32>,
    /// Recover every unavailable group of which the kept node has the best reachable replica
    #[arg(long, conflicts_with = "groups")]
    all_unavailable: bool,
    /// The node whose replica is kept
    #[arg(long, value_name = "NODE")]
    keep_node: u32,
    /// Attest that this node is stopped and never starts again on its current disk
    #[arg(long = "stopped-node", value_name = "NODE,...", value_delimiter = ',')]
    stopped_nodes: Vec<u32>,
    /// Print what may be lost, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Confirm the possible loss that --dry-run prints
    #[arg(long)]
    accept_data_loss: bool,
    /// Leave the channels of transfers as they are: other groups are still to be recovered, or you want to read
    /// `twinlog credits repair --dry-run` first
    #[arg(long)]
    skip_repair: bool,
    /// How long to wait for the witness store, and then for the new leaders. The node abandons the recovery after this
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The output of `--json`.
#[derive(Default, Serialize)]
struct Report {
    dry_run: bool,
    takeovers: Vec<TailFailoverPlan>,
    groups: Vec<RecoveryPlan>,
    skipped_groups: BTreeMap<u32, u32>,
    channels: Vec<Value>,
}

impl Report {
    /// Removes the plans that a failed step has not completed.
    async fn retain_completed_plans(&mut self, admin: &AdminClient, metadata: &ClusterMetadata) {
        let reports = admin.collect_reports(metadata).await;
        let leaders = index_leaders(metadata, &reports);
        self.takeovers.retain(|plan| leaders.contains_key(&plan.group));
        self.groups.retain(|plan| {
            let status = leaders.get(&plan.group).and_then(|node_id| reports[node_id].as_ref().ok());
            let mut replicas = status.into_iter().flat_map(|status| &status.replicas);
            replicas.any(|replica| replica.group == plan.group && replica.generation >= plan.new_generation)
        });
    }
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let mut report = Report { dry_run: arguments.dry_run, ..Report::default() };
    let result = recover_groups(arguments, output, &mut report).await;
    let has_changes = !report.dry_run && report.takeovers.len() + report.groups.len() + report.channels.len() > 0;
    if output.json && (result.is_ok() || has_changes) {
        print_json(&report)?;
    }
    result
}

/// Adds each step to `report` as it completes.
async fn recover_groups(arguments: Arguments, output: OutputArguments, report: &mut Report) -> anyhow::Result<()> {
    let admin = AdminClient::new(arguments.cluster.create_network()?);
    let (keep_node_id, timeout) = (arguments.keep_node, arguments.timeout);
    let listed_groups: BTreeSet<u32> = arguments.groups.iter().copied().collect();
    let is_selected = |group| arguments.all_unavailable || listed_groups.contains(&group);
    let inspection = inspect_selected_cluster(&admin, &arguments.cluster).await?;
    let (metadata, reports) = wait_for_tail_checks(&admin, inspection, keep_node_id, is_selected, timeout).await?;
    let takeovers = plan_tail_failovers(&metadata, &reports, keep_node_id, is_selected);
    if !output.json {
        takeovers.iter().try_for_each(print_takeover)?;
    }
    report.takeovers.clone_from(&takeovers);
    if !arguments.dry_run
        && let Err(error) = execute_tail_failovers(&admin, &metadata, &takeovers, timeout).await
    {
        report.retain_completed_plans(&admin, &metadata).await;
        return Err(error.into());
    }

    let GroupSelection { mut groups, mut skipped_groups } = if arguments.all_unavailable {
        select_unavailable_groups(&metadata, &reports, keep_node_id)
    } else {
        let groups = select_remaining_groups(&metadata, &reports, keep_node_id, listed_groups.into_iter().collect());
        GroupSelection { groups, ..GroupSelection::default() }
    };
    let needs_force = |group: &u32| takeovers.binary_search_by_key(group, |plan| plan.group).is_err();
    groups.retain(needs_force);
    check_store_waits(&metadata, &reports, &groups)?;
    let selected_count = groups.len();
    if !(arguments.dry_run || arguments.accept_data_loss) {
        // A peer can take over by itself while this command waits for its tail.
        let leaders = index_leaders(&metadata, &reports);
        for group in groups.extract_if(.., |group| leaders.contains_key(group)) {
            let leader_node_id = leaders[&group];
            ensure!(leader_node_id == keep_node_id, ClusterError::GroupAvailable { group, leader_node_id });
            eprintln!("group {group} is skipped, because node {keep_node_id} leads it");
        }
    }
    let has_led_group = groups.len() < selected_count;
    skipped_groups.retain(|group, _| needs_force(group));
    for (group, node_id) in &skipped_groups {
        eprintln!(
            "group {group} is skipped, because node {node_id} has a better log; recover it with --keep-node {node_id}"
        );
    }
    report.skipped_groups = skipped_groups;
    let request = RecoveryRequest {
        groups,
        keep_node_id,
        stopped_node_ids: arguments.stopped_nodes.into_iter().collect(),
        unix_ms: match reports.get(&keep_node_id) {
            Some(Ok(status)) if status.unix_ms > 0 => status.unix_ms,
            _ => UNIX_EPOCH.elapsed()?.as_millis().try_into()?,
        },
    };
    if !(arguments.dry_run || arguments.accept_data_loss || request.groups.is_empty()) {
        bail!(
            "{} groups were recovered without a loss, and {} have no complete tail and were left unchanged; --dry-run \
             prints why and what they may lose, and --accept-data-loss recovers them",
            takeovers.len(),
            request.groups.len()
        );
    }
    let resumes_repair = !arguments.skip_repair && lacks_only_repair(&metadata, &reports, &request);
    let is_finished = resumes_repair || (request.groups.is_empty() && (has_led_group || !takeovers.is_empty()));
    let plans = if is_finished { Vec::new() } else { plan_recovery(&metadata, &reports, &request)? };
    ensure!(
        is_finished || !plans.is_empty(),
        "node {keep_node_id} has the best replica of no group that needs a forced recovery"
    );
    if !output.json {
        plans.iter().try_for_each(print_plan)?;
    }
    report.groups.clone_from(&plans);
    if !arguments.dry_run && !is_finished {
        match execute_recovery(&admin, &metadata, &request, plans.clone(), timeout).await {
            Ok(executed_plans) => report.groups = executed_plans,
            Err(error) => {
                report.retain_completed_plans(&admin, &metadata).await;
                return Err(error.into());
            }
        }
        if !output.json {
            report.groups.iter().filter(|plan| !plans.contains(plan)).try_for_each(print_plan)?;
        }
    }
    if !output.json {
        print_line(match (arguments.dry_run, is_finished) {
            (true, true) => "dry run: nothing was changed; to recover, remove --dry-run".to_owned(),
            (true, false) => {
                "dry run: nothing was changed; to recover, replace --dry-run with --accept-data-loss".to_owned()
            }
            (false, _) => {
                format!("recovered {} groups from node {keep_node_id}", takeovers.len() + report.groups.len())
            }
        })?;
    }
    if arguments.dry_run {
        return Ok(());
    }
    // The kept node has read the store during the recovery, so its metadata is current.
    let endpoints = Vec::from_iter(metadata.find_node(keep_node_id).map(|node| node.client_address.clone()));
    let has_transfers = admin.fetch_metadata(&endpoints).await.is_ok_and(|current| current.has_transfers);
    let metadata = ClusterMetadata { has_transfers: has_transfers || metadata.has_transfers, ..metadata };
    let repair = ChannelRepairStep {
        admin: &admin,
        cluster: &arguments.cluster,
        timeout,
        is_skipped: arguments.skip_repair,
        has_forced_recovery: resumes_repair || !report.groups.is_empty(),
    };
    repair
        .run_repair(&metadata, output.json.then_some(&mut report.channels))
        .await
        .context("the groups are recovered, but the trial balance can be wrong until `twinlog credits repair` succeeds")
}

/// Returns whether an earlier run has recovered all groups of `request`, and has not finished the repair.
fn lacks_only_repair(metadata: &ClusterMetadata, reports: &NodeReports, request: &RecoveryRequest) -> bool {
    let leaders = index_leaders(metadata, reports);
    let kept_replicas = reports.get(&request.keep_node_id).into_iter().flatten().flat_map(|status| &status.replicas);
    let recovered_groups: BTreeSet<_> =
        kept_replicas.filter(|replica| replica.started_generation == Some(true)).map(|replica| replica.group).collect();
    request.groups.iter().all(|group| recovered_groups.contains(group) && leaders.contains_key(group))
        && iterate_transfer_statuses(reports).any(|status| status.unchecked_group_count > 0)
}

fn iterate_transfer_statuses(reports: &NodeReports) -> impl Iterator<Item = &TransferStatus> {
    reports.values().flatten().filter_map(|status| status.transfers.as_ref())
}

/// The metadata also knows of the transfers in unavailable groups.
fn has_transfers(metadata: &ClusterMetadata, reports: &NodeReports) -> bool {
    metadata.has_transfers || iterate_transfer_statuses(reports).any(|status| status.ledger_group_count > 0)
}

/// The last step of the command.
struct ChannelRepairStep<'a> {
    admin: &'a AdminClient,
    cluster: &'a ClusterArguments,
    timeout: Duration,
    is_skipped: bool,
    /// Only a leader reports an unchecked group, and one of these may have lost its leader again.
    has_forced_recovery: bool,
}

impl ChannelRepairStep<'_> {
    /// Returns the reports once every group has a leader, no repair needs that, or [`LEADER_TIMEOUT`] has passed.
    async fn wait_for_leaders(&self, metadata: &ClusterMetadata) -> NodeReports {
        let start_time = Instant::now();
        loop {
            let reports = self.admin.collect_reports(metadata).await;
            if self.is_skipped
                || !has_transfers(metadata, &reports)
                || index_leaders(metadata, &reports).len() == metadata.groups.len()
                || start_time.elapsed() >= LEADER_TIMEOUT
            {
                return reports;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Repairs the channels of the recovered groups if all groups are available, and otherwise fails.
    async fn run_repair(
        &self,
        metadata: &ClusterMetadata,
        json_channels: Option<&mut Vec<Value>>,
    ) -> anyhow::Result<()> {
        let reports = self.wait_for_leaders(metadata).await;
        let has_transfers = has_transfers(metadata, &reports);
        let unavailable_count = metadata.groups.len() - index_leaders(metadata, &reports).len();
        let is_unchecked = iterate_transfer_statuses(&reports).any(|status| status.unchecked_group_count > 0);
        if !(is_unchecked || (self.has_forced_recovery && unavailable_count > 0)) {
            return Ok(());
        }
        if self.is_skipped || unavailable_count > 0 {
            ensure!(
                self.is_skipped || !has_transfers,
                "{unavailable_count} groups are unavailable, so no channel was compared. The recovery of the last one \
                 runs the repair; if they resume by themselves, run this command again"
            );
            if has_transfers || unavailable_count > 0 {
                eprintln!(
                    "warning: if you use transfers, the trial balance can be wrong until `twinlog credits repair` succeeds"
                );
            }
            return Ok(());
        }
        let repair = async |json_channels| {
            repair_channels(&self.cluster.connect_client(self.timeout).await?, RepairOptions::default(), json_channels)
                .await
        };
        if has_transfers {
            return repair(json_channels).await;
        }
        // This only marks the groups as checked, which spares the alert at the cluster's first transfer.
        if let Err(error) = repair(Some(&mut Vec::new())).await {
            tracing::debug!(%error, "cannot mark the recovered groups as checked");
        }
        Ok(())
    }
}

fn describe_replica(replica: &ReplicaExtent) -> String {
    let ReplicaExtent { node_id, generation, term, subterm, last_index, end_offset, .. } = replica;
    format!(
        "node {node_id}: generation {generation}, last epoch {term}.{subterm}, last index {last_index}, \
         end offset {end_offset}"
    )
}

fn print_takeover(plan: &TailFailoverPlan) -> anyhow::Result<()> {
    print_line(format_args!("group {}: keeps generation {}", plan.group, plan.kept_replica.generation))?;
    print_line(format_args!("  keep     {}", describe_replica(&plan.kept_replica)))?;
    print_line(format_args!("  append   the survivor's tail on node {}", plan.holder_node_id))?;
    print_line("  at risk  nothing: no acknowledged write is lost")
}

fn print_plan(plan: &RecoveryPlan) -> anyhow::Result<()> {
    print_line(format_args!("group {}: new generation {}", plan.group, plan.new_generation))?;
    let kept = plan
        .kept_replica
        .as_ref()
        .map_or_else(|| "an empty log, because no replica is left that can be kept".to_owned(), describe_replica);
    print_line(format_args!("  keep     {kept}"))?;
    plan.retired_replicas
        .iter()
        .try_for_each(|replica| print_line(format_args!("  retire   {}", describe_replica(replica))))?;
    for node_id in &plan.stopped_node_ids {
        print_line(format_args!("  stopped  node {node_id}: its log is unknown"))?;
    }
    if let Some(node_id) = plan.better_node_id {
        print_line(format_args!(
            "  warning  node {node_id} has a better log, so --keep-node {node_id} loses less unless it is damaged"
        ))?;
    }
    if plan.kept_replica.is_some_and(|replica| replica.generation < plan.previous_generation) {
        print_line(format_args!(
            "  warning  the kept log precedes generation {}, whose records it can lack at any offset",
            plan.previous_generation
        ))?;
    }
    for node_id in plan.retained_tails.iter().map(|tail| tail.holder_node_id).collect::<BTreeSet<_>>() {
        print_line(format_args!("  append   the tails on node {node_id}"))?;
    }
    for node_id in &plan.unavailable_holder_node_ids {
        print_line(format_args!(
            "  warning  node {node_id} is unreachable or inactive, and may have a tail with protected writes; start it, or \
             give those up with --stopped-node"
        ))?;
    }
    if let Some(problem) = &plan.tail_problem {
        print_line(format_args!("  warning  {problem}"))?;
    }
    for offsets in &plan.lost_offsets {
        print_line(format_args!("  lost     offsets {offsets:?}, which are damaged in the kept replica"))?;
    }
    if plan.has_unrepaired_damage {
        print_line(
            "  warning  the kept replica is damaged, and loses those records unless a running replica repairs it",
        )?;
    }
    let first_offset =
        plan.kept_replica.filter(|_| !plan.has_unrepaired_damage).map_or(0, |replica| replica.end_offset);
    print_line(format_args!(
        "  at risk  acknowledged records from offset {first_offset} on; their offsets can be reused"
    ))
}
