//! `twinlog cluster init`.

use std::time::Duration;

use serde_json::json;
use twinlog_cluster::{InitOptions, initialize_cluster};
use twinlog_proto::v1::RetentionPolicy;

use super::{StoreArguments, retention::RetentionArguments};
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

/// Create the placement, the registers and the metadata of a new cluster
///
/// --endpoints must list every node. After an interruption, run the same command again.
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of groups. It cannot change later
    #[arg(long, value_name = "COUNT")]
    groups: u32,
    /// The rack that leads all groups, or `both` [default: the preferred rack with at least 32 nodes in all and at most 64
    /// replicas on each, and otherwise both]
    #[arg(long, value_name = "RACK|both")]
    leader_rack: Option<String>,
    /// Reject all calls of clients until `twinlog backup restore` has filled the cluster
    #[arg(long)]
    for_restore: bool,
    /// How long to wait for nodes that are still starting
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    node_timeout: Duration,
    #[command(flatten)]
    retention: RetentionArguments,
    #[command(flatten)]
    store: StoreArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let options = InitOptions {
        node_addresses: arguments.store.cluster.resolve_endpoints()?,
        group_count: arguments.groups,
        retention: arguments.retention.apply_to(RetentionPolicy::default()),
        leader_rack: arguments.leader_rack,
        is_for_restore: arguments.for_restore,
        node_start_timeout: arguments.node_timeout,
    };
    let editor = arguments.store.create_editor()?;
    let metadata = initialize_cluster(&editor.admin, &editor.witness, &options).await?;
    let cluster_id = format!("{:016x}", metadata.cluster_id);
    let (node_count, group_count) = (metadata.nodes.len(), metadata.get_group_count());
    if output.json {
        print_json(&json!({ "cluster_id": cluster_id, "node_count": node_count, "group_count": group_count }))
    } else {
        print_line(format_args!("cluster {cluster_id} is initialized: {group_count} groups on {node_count} nodes"))
    }
}
