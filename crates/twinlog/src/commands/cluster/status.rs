//! `twinlog cluster status`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytesize::ByteSize;
use twinlog_cluster::{
    AdminClient, ClusterError, ClusterStatus, GroupCounts, NodeSummary, TransferSummary, select_nodes,
};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::commands::data::cursor::print_cursor_table;
use crate::output::{print_json, print_line, print_table};

/// The status points out a holding cursor with this lag, as the alert `TwinlogHoldingCursorStalled` does.
const STALLED_CURSOR_LAG_MS: u64 = 3_600_000;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The most rows of each table without `--all`.
const DEFAULT_ROW_LIMIT: usize = 16;

/// Show the nodes, and the groups counted by state
#[derive(clap::Args)]
pub struct Arguments {
    /// Print every node and every group that is not paired
    #[arg(long)]
    all: bool,
    /// Fail unless every group stays available, complete and protected while these nodes are stopped; their peers ask the witness store now
    #[arg(long, value_name = "NODE|RACK,...", value_delimiter = ',')]
    safe_to_stop: Vec<String>,
    /// Wait until every group is paired and the nodes of --safe-to-stop are safe, and fail if that takes longer than this
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    wait_paired: Option<Duration>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let endpoints = arguments.cluster.resolve_endpoints()?;
    let network = arguments.cluster.create_network()?;
    if !arguments.safe_to_stop.is_empty() && network.check_own_role(twinlog_net::Role::Node).is_err() {
        // The check makes nodes write to the witness.
        network.check_own_role(twinlog_net::Role::Operator)?;
    }
    let admin = AdminClient::new(network);
    let start_time = Instant::now();
    let is_ready =
        |(status, obstacles): &(ClusterStatus, Vec<String>)| status.is_fully_paired() && obstacles.is_empty();
    let (status, obstacles) = loop {
        let result = fetch_status(&admin, &endpoints, &arguments.safe_to_stop).await;
        if result.as_ref().is_ok_and(is_ready) || start_time.elapsed() >= arguments.wait_paired.unwrap_or_default() {
            break result?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    if output.json {
        print_json(&status)?;
    } else {
        print_status(&status, if arguments.all { usize::MAX } else { DEFAULT_ROW_LIMIT })?;
    }
    if let Some(timeout) = arguments.wait_paired {
        let GroupCounts { paired, total, .. } = status.groups;
        ensure!(paired == total, "{paired} of {total} groups are paired after {timeout:?}");
    }
    let subject = match &arguments.safe_to_stop[..] {
        // With these flags, programs rely on the meaning of the exit status.
        [] if output.json || arguments.wait_paired.is_some() => return Ok(()),
        [] => return check_store_capacity(&status),
        [node_id] if node_id.parse::<u32>().is_ok() => format!("node {node_id} is"),
        selectors => format!("the nodes {} are", selectors.join(",")),
    };
    ensure!(obstacles.is_empty(), "{subject} not safe to stop: {}", obstacles.join("; "));
    if !output.json {
        print_line(format_args!("\n{subject} safe to stop"))?;
    }
    Ok(())
}

fn check_store_capacity(status: &ClusterStatus) -> anyhow::Result<()> {
    for node in &status.nodes {
        let problem = &node.store_capacity_problem;
        ensure!(
            problem.is_empty(),
            "node {} reports that the witness store is full or will fill: {problem}",
            node.node_id
        );
    }
    Ok(())
}

/// Returns the status, and why the nodes that `selectors` name must not stop.
async fn fetch_status(
    admin: &AdminClient,
    endpoints: &[String],
    selectors: &[String],
) -> Result<(ClusterStatus, Vec<String>), ClusterError> {
    if selectors.is_empty() {
        return Ok((admin.get_cluster_status(endpoints).await?, Vec::new()));
    }
    let node_ids = select_nodes(&admin.fetch_metadata(endpoints).await?, selectors)?;
    let status = admin.get_status_before_stop(endpoints, &node_ids).await?;
    let effects = [
        (status.find_dependent_groups(&node_ids), "would be unavailable or lack records"),
        (
            status.find_groups_losing_protection(&node_ids),
            "have one copy, and would lose the protection of their tail; `twinlog cluster drain-node` moves it if the rack has a third node and its entries are not trimmed",
        ),
    ];
    let obstacles = effects.iter().filter(|(groups, _)| !groups.is_empty());
    let obstacles =
        obstacles.map(|(groups, effect)| format!("{} groups {effect} ({})", groups.len(), format_group_list(groups)));
    Ok((status, obstacles.collect()))
}

/// Only leaders report credits and holds, so the counts omit the unavailable groups.
fn format_credit_counts(transfers: &TransferSummary, unavailable_group_count: usize) -> String {
    let format_count = |count: u64, state: &str, age_ms: u64| match count {
        0 => format!("0 {state}"),
        _ => format!(
            "{count} {state} (the oldest for {})",
            humantime::format_duration(Duration::from_secs(age_ms / 1000))
        ),
    };
    let remark = match unavailable_group_count {
        0 => String::new(),
        _ => format!("; without the {unavailable_group_count} unavailable groups"),
    };
    format!(
        "credits: {}, {}; {} open holds{remark}",
        format_count(transfers.pending_credit_count, "pending", transfers.oldest_pending_credit_age_ms),
        format_count(transfers.rejected_credit_count, "rejected", transfers.oldest_rejected_credit_age_ms),
        transfers.open_hold_count
    )
}

/// Prints nothing for a cluster without pending credits and holds.
fn print_transfers(ClusterStatus { transfers, groups, .. }: &ClusterStatus, row_limit: usize) -> anyhow::Result<()> {
    if *transfers == Default::default() {
        return Ok(());
    }
    print_line(format_credit_counts(transfers, groups.unavailable))?;
    if transfers.unrestored_group_count > 0 {
        print_line(format_args!(
            "UNFINISHED RESTORE: {} groups reject clients or await the repair of credits\n  action: run `twinlog backup restore`",
            transfers.unrestored_group_count
        ))?;
    } else if transfers.stopped_time_group_count > 0 {
        print_line(format_args!(
            "UNFINISHED RESTORE: {} groups expire no hold\n  action: keep the applications stopped until their leaders reach the witness store",
            transfers.stopped_time_group_count
        ))?;
    }
    if transfers.unchecked_group_count > 0 {
        print_line(format_args!(
            "UNCHECKED: {} groups had a forced recovery, so the trial balance can be wrong\n  action: run `twinlog credits repair`, which also names the groups that an incomplete repair has left unchecked",
            transfers.unchecked_group_count
        ))?;
    }
    let rows = transfers.stopped_channels.iter().map(|channel| {
        let (source_group, destination_group) = (channel.source_group, channel.destination_group);
        let (settled_sequence, received_sequence) = (channel.settled_sequence, channel.received_sequence);
        format!(
            "group {source_group} has settled sequence {settled_sequence}, and group {destination_group} has received \
             {received_sequence}\n  action: run `twinlog credits repair`"
        )
    });
    print_table("STOPPED CHANNELS", rows, row_limit)
}

fn print_status(status: &ClusterStatus, row_limit: usize) -> anyhow::Result<()> {
    let GroupCounts { total, paired, bypassing, solo, catching_up, unavailable } = status.groups;
    if let Some(outage) = &status.rack_outage {
        print_line(outage)?;
    }
    let reachable_count = status.nodes.iter().filter(|node| node.is_reachable).count();
    print_line(format_args!(
        "cluster {}, metadata version {}\n\
         format:  version {}{}\n\
         nodes:   {reachable_count} of {} reachable\n\
         groups:  {total} total, {paired} paired, {solo} solo, {catching_up} catching_up, {unavailable} unavailable\n\
         exposed: {} on one copy, {} of it without a tail\n\
         moving:  {} groups; {} leaders are not on their preferred node",
        status.cluster_id,
        status.metadata_version,
        status.format_version,
        if status.can_finalize_upgrade { "; every node is ready for `twinlog cluster finalize-upgrade`" } else { "" },
        status.nodes.len(),
        format_size(status.exposed_bytes),
        format_size(status.unprotected_bytes),
        status.moving_group_count,
        status.displaced_leader_count,
    ))?;
    if bypassing > 0 {
        print_line(format_args!("bypass:  {bypassing} paired groups commit with a holder in place of a slow node"))?;
    }
    if let Some(rack) = &status.leader_rack {
        print_line(format_args!("leaders: preferred in {rack}"))?;
    }
    if status.groups_without_rack_redundancy > 0 {
        print_line(format_args!(
            "racks:   {} groups lack rack redundancy; {} of them have both copies in one rack",
            status.groups_without_rack_redundancy, status.colocated_group_count
        ))?;
    }
    print_transfers(status, row_limit)?;
    print_cursor_table(&status.cursors, row_limit)?;
    let has_full_disk = status.nodes.iter().any(|node| node.is_disk_full);
    let blocking_cursors = status.cursors.iter().filter(|cursor| {
        cursor.is_holding && cursor.lag_records > 0 && (has_full_disk || cursor.lag_ms >= STALLED_CURSOR_LAG_MS)
    });
    let blocking_rows = blocking_cursors
        .map(|cursor| format!("{}: {}", cursor.name, twinlog_state_machine::Cursor::describe_release(&cursor.name)));
    let header = "HOLDING CURSORS that stop retention and trims, even on a full disk";
    print_table(header, Vec::from_iter(blocking_rows).into_iter(), row_limit)?;

    let mut nodes: Vec<_> = status.nodes.iter().collect();
    if nodes.len() > row_limit {
        nodes.sort_by_key(|node| {
            let is_working =
                node.is_reachable && node.fault.is_none() && !node.is_disk_full && node.inactive_reason.is_empty();
            (
                is_working,
                node.slow.is_none() && !node.is_bypassed,
                !node.is_store_unreachable,
                node.damaged_replica_count == 0,
                node.is_safe_to_stop,
            )
        });
    }
    let header = format_node_row([
        "NODE",
        "RACK",
        "ADDRESS",
        "REPLICAS",
        "LEADERS",
        "SAFE TO STOP",
        "RELEASE",
        "STORED",
        "FREE",
        "STATE",
    ]);
    print_table(&header, nodes.into_iter().map(format_node), row_limit)?;
    if let Some(node) = status.nodes.iter().find(|node| !node.store_error.is_empty()) {
        print_line(format_args!("\nnode {} cannot use the witness store: {}", node.node_id, node.store_error))?;
    }
    if let Some(node) = status.nodes.iter().find(|node| !node.store_loss_reason.is_empty()) {
        print_line(format_args!("\nnode {} reports: {}", node.node_id, node.store_loss_reason))?;
    }
    if let Some(node) = status.nodes.iter().find(|node| !node.inactive_reason.is_empty()) {
        print_line(format_args!("\nnode {} is inactive: {}", node.node_id, node.inactive_reason))?;
    }

    let single_copy_rows = status.single_copy_groups.iter().map(|group| {
        let duration = Duration::from_secs(group.duration_ms / 1000);
        format_single_copy_row([
            &group.group.to_string(),
            if group.is_catching_up { "catching_up" } else { "solo" },
            &group.leader_node_id.to_string(),
            &group.holder_node_id.map_or("-".to_owned(), |node_id| node_id.to_string()),
            &format_size(group.exposed_bytes),
            if group.is_tail_protected { "yes" } else { "no" },
            &if group.since_unix_ms == 0 { "-".to_owned() } else { humantime::format_duration(duration).to_string() },
            &group.remark,
        ])
    });
    let header = format_single_copy_row(["GROUP", "STATE", "ON NODE", "HOLDER", "EXPOSED", "IN TAIL", "FOR", "REMARK"]);
    print_table(&header, single_copy_rows, row_limit)?;

    let lost_rows = status.lost_records.iter().map(|lost| format!("{:<6} {:?}", lost.group, lost.offsets));
    print_table("GROUP  LOST OFFSETS", lost_rows, row_limit)?;

    let archive_rows = status.nodes.iter().filter(|node| !node.archived_groups.is_empty()).map(|node| {
        format!(
            "node {}: {} of groups {}",
            node.node_id,
            format_size(node.archived_bytes),
            format_group_list(&node.archived_groups)
        )
    });
    let header = "ARCHIVED REPLICAS, whose space only `twinlog cluster delete-archive` frees";
    print_table(header, Vec::from_iter(archive_rows).into_iter(), row_limit)?;
    let orphan_nodes = status.nodes.iter().filter(|node| node.orphaned_bytes > 0);
    let orphan_rows = orphan_nodes.map(|node| format!("node {}: {}", node.node_id, format_size(node.orphaned_bytes)));
    print_table("ORPHANED FILES (*.orphan), which no trim frees", Vec::from_iter(orphan_rows).into_iter(), row_limit)?;

    let mut groups_by_cause: BTreeMap<_, Vec<u32>> = BTreeMap::new();
    for group in &status.unavailable_groups {
        groups_by_cause.entry((&group.reason, &group.action)).or_default().push(group.group);
    }
    let unavailable_rows = groups_by_cause.iter().map(|((reason, action), groups)| {
        format!("{}\n  reason: {reason}\n  action: {action}", format_group_list(groups))
    });
    print_table("UNAVAILABLE GROUPS", unavailable_rows, row_limit)
}

fn format_node(node: &NodeSummary) -> String {
    let mut state = match (&node.error, &node.fault) {
        (Some(error), _) => format!("unreachable ({error})"),
        (None, Some(fault)) => format!("failed ({fault})"),
        (None, None) if node.is_bypassed => {
            node.slow.map_or("bypassed".to_owned(), |slowness| format!("bypassed ({slowness})"))
        }
        (None, None) => node.slow.map_or("up".to_owned(), |slowness| format!("slow ({slowness})")),
    };
    let remarks = [
        (node.is_draining, ", draining"),
        (node.is_disk_full, ", disk full"),
        (node.is_store_unreachable, ", no witness contact"),
        (!node.store_loss_reason.is_empty(), ", witness store lost"),
        (!node.inactive_reason.is_empty(), ", inactive"),
        (node.damaged_replica_count > 0, ", damaged data"),
    ];
    for (applies, remark) in remarks {
        state.push_str(if applies { remark } else { "" });
    }
    let show_if_reachable = |text: String| if node.is_reachable { text } else { "-".to_owned() };
    format_node_row([
        &node.node_id.to_string(),
        &node.rack,
        &node.address,
        &show_if_reachable(node.replica_count.to_string()),
        &show_if_reachable(node.leader_count.to_string()),
        &show_if_reachable(if node.is_safe_to_stop { "yes" } else { "no" }.to_owned()),
        node.release.as_deref().unwrap_or("-"),
        &show_if_reachable(format_size(node.stored_bytes)),
        &node.spare_disk_bytes.map_or("-".to_owned(), |spare_bytes| format_size(spare_bytes.max(0) as u64)),
        &state,
    ])
}

fn format_node_row(
    [node_id, rack, address, replicas, leaders, safety, release, stored, free, state]: [&str; 10],
) -> String {
    let identity = format!("{node_id:<5} {rack:<8} {address:<21}");
    format!("{identity} {replicas:>8} {leaders:>7}  {safety:<12}  {release:<7} {stored:>9} {free:>9}  {state}")
}

fn format_single_copy_row([group, state, node_id, holder, exposed, protected, duration, remark]: [&str; 8]) -> String {
    format!("{group:<6} {state:<11} {node_id:>7} {holder:>6} {exposed:>10}  {protected:<7}  {duration:<11}  {remark}")
        .trim_end()
        .to_owned()
}

pub fn format_size(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

/// Returns the first few of `groups`, separated by commas.
pub fn format_group_list(groups: &[u32]) -> String {
    let listed = groups.iter().take(DEFAULT_ROW_LIMIT).map(u32::to_string).collect::<Vec<_>>().join(", ");
    match groups.len().saturating_sub(DEFAULT_ROW_LIMIT) {
        _ if groups.is_empty() => "none".to_owned(),
        0 => listed,
        omitted_count => format!("{listed} and {omitted_count} more"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_of_credits_name_the_groups_that_they_omit() {
        let transfers = TransferSummary { open_hold_count: 3, ..Default::default() };
        let counts = "credits: 0 pending, 0 rejected; 3 open holds";
        assert_eq!(format_credit_counts(&transfers, 0), counts);
        assert_eq!(format_credit_counts(&transfers, 4), format!("{counts}; without the 4 unavailable groups"));
    }
}
