//! `twinlog locate`.

use std::ffi::OsString;

use anyhow::Context;
use serde_json::json;

use super::CommonArguments;
use crate::output::{print_json, print_line};

/// Print the group of a key, and the nodes on which that group is placed
#[derive(clap::Args)]
pub struct Arguments {
    /// The key
    key: OsString,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.common.run_with_client(async |client| {
        let metadata = client.get_metadata();
        let group = metadata.find_group(arguments.key.as_encoded_bytes()).context("no hash range contains the key")?;
        let placement = metadata.groups.get(group as usize).with_context(|| format!("group {group} is not placed"))?;
        let (primary, secondary) = (placement.primary_node_id, placement.secondary_node_id);
        if arguments.common.output.json {
            print_json(&json!({ "group": group, "primary_node_id": primary, "secondary_node_id": secondary }))
        } else {
            print_line(format_args!("group {group}: primary node {primary}, secondary node {secondary}"))
        }
    })
}
