//! `twinlog locate`.

use anyhow::Context;
use serde_json::json;
use twinlog_net::ServerIdentity;
use twinlog_proto::v1::{GetMetadataRequest, log_client::LogClient};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::output::{print_json, print_line};

/// Print the group of a key, and the nodes on which that group is placed
#[derive(clap::Args)]
pub struct Arguments {
    /// The key
    key: String,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let metadata = super::block_on(async {
        let endpoints = arguments.cluster.resolve_endpoints()?;
        let channel = arguments.cluster.create_network()?.create_channel(&endpoints[0], ServerIdentity::Node)?;
        Ok(LogClient::new(channel).get_metadata(GetMetadataRequest {}).await?.into_inner())
    })?;
    let group = metadata.find_group(arguments.key.as_bytes()).context("the metadata has no hash range for the key")?;
    let placement = metadata.groups.get(group as usize).with_context(|| format!("group {group} has no placement"))?;
    let (primary, secondary) = (placement.primary_node_id, placement.secondary_node_id);
    if arguments.output.json {
        print_json(&json!({ "group": group, "primary_node_id": primary, "secondary_node_id": secondary }))
    } else {
        print_line(format_args!("group {group}: primary node {primary}, secondary node {secondary}"))
    }
}
