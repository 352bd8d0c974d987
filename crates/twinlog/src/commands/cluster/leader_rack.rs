//! `twinlog cluster leader-rack`.

use serde_json::json;
use twinlog_cluster::MetadataChange;

use super::StoreArguments;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

/// Show or change whether one rack has all preferred leaders
///
/// A rack cut then needs no election, but the nodes of that rack always carry the load of all leaders. The leaderships
/// move in the background, and no data is copied.
#[derive(clap::Args)]
pub struct Arguments {
    /// The rack that leads all groups, or `both`, with which each node leads half of its replicas
    #[arg(value_name = "RACK|both")]
    rack: Option<String>,
    #[command(flatten)]
    store: StoreArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let editor = arguments.store.create_checked_editor().await?;
    let metadata = match arguments.rack {
        Some(rack) => {
            let metadata = editor.apply_changes(&[MetadataChange::SetLeaderRack(rack)]).await?;
            // The edit has reached only the nodes of changed groups, and every node needs the rack in a cut.
            editor.distribute_metadata(&metadata, |_| true).await;
            metadata
        }
        None => editor.load_metadata().await?.metadata,
    };
    match metadata.get_leader_rack() {
        rack if output.json => print_json(&json!({ "leader_rack": rack, "metadata_version": metadata.version })),
        Some(rack) => print_line(format_args!("the preferred leaders are in rack {rack}")),
        None => print_line("the preferred leaders are in both racks"),
    }
}
