//! `twinlog cluster delete-archive`.

use std::collections::BTreeSet;

use anyhow::Context;
use serde_json::json;
use twinlog_cluster::{AdminClient, ClusterError};
use twinlog_proto::v1::DeleteArchivesRequest;

use super::inspect_selected_cluster;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::output::{print_json, print_line};

/// Delete the replicas that forced recoveries have archived on a node, to free their disk space
///
/// They may hold the only copy of acknowledged records. Save those first with `twinlog dump --archived`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node
    #[arg(long, value_name = "NODE")]
    node: u32,
    /// The groups whose archives are deleted
    #[arg(long = "group", value_name = "GROUP,...", value_delimiter = ',', required = true)]
    groups: Vec<u32>,
    /// Confirm that the archived records are no longer needed
    #[arg(long, required = true)]
    accept_data_loss: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let (admin, node_id) = (AdminClient::new(arguments.cluster.create_network()?), arguments.node);
    let (metadata, mut reports) = inspect_selected_cluster(&admin, &arguments.cluster).await?;
    let (node, report) =
        metadata.find_node(node_id).zip(reports.remove(&node_id)).ok_or(ClusterError::UnknownNode { node_id })?;
    let status = report.map_err(anyhow::Error::msg).with_context(|| format!("node {node_id} does not answer"))?;
    let groups = BTreeSet::from_iter(arguments.groups);
    let mut requests = Vec::new();
    for &group in &groups {
        let describe_error =
            || format!("nothing was deleted, because node {node_id} reports no archive of group {group}");
        let archive_hash = *status.archive_hashes.get(&group).with_context(describe_error)?;
        requests.push(DeleteArchivesRequest { group, archive_hash });
    }
    for request in requests {
        let result = admin.delete_archives(&node.client_address, request).await;
        result.with_context(|| format!("the archives of group {} and of higher groups may remain", request.group))?;
    }
    if output.json {
        return print_json(&json!({ "node_id": node_id, "groups": groups }));
    }
    print_line(format_args!("node {node_id} deletes its archives of the groups {groups:?}"))
}
