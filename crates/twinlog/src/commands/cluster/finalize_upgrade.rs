//! `twinlog cluster finalize-upgrade`.

use serde_json::json;
use twinlog_cluster::Finalization;

use super::StoreArguments;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

/// Switch the cluster to the formats of this release, once every node runs it
///
/// Until then a node can go back to the previous release, and a call that needs a new format is refused.
/// Afterwards no node can go back. The command is safe to repeat.
#[derive(clap::Args)]
pub struct Arguments {
    /// Check the nodes, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    store: StoreArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let editor = arguments.store.create_checked_editor().await?;
    let Finalization { previous_version, format_version } =
        if arguments.dry_run { editor.preview_finalization().await? } else { editor.finalize_upgrade().await? };
    if output.json {
        return print_json(&json!({
            "dry_run": arguments.dry_run,
            "previous_format_version": previous_version,
            "format_version": format_version,
        }));
    }
    if previous_version == format_version {
        print_line(format_args!("the cluster already has format version {format_version}"))
    } else if arguments.dry_run {
        print_line(format_args!("dry run: the format version would rise from {previous_version} to {format_version}"))
    } else {
        print_line(format_args!("raised the format version from {previous_version} to {format_version}"))
    }
}
