//! `twinlog cluster rebuild-store`.

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde_json::json;
use twinlog_cluster::{ClusterEditor, summarize_reports};
use twinlog_consensus::{GroupId, StoreId};
use twinlog_proto::v1::ClusterMetadata;

use super::{StoreArguments, status::format_group_list};
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Rebuild a witness store that was emptied or restored from a backup, from the nodes' caches
///
/// A group gets its new register once both of its replicas run and are paired. It loses no write.
#[derive(clap::Args)]
pub struct Arguments {
    /// Print the groups that cannot get a register now, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for the registers
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    store: StoreArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let editor = arguments.store.create_editor()?;
    let (metadata, reports) = editor.admin.inspect_cluster(&arguments.store.cluster.resolve_endpoints()?).await?;
    let mut pending_groups: Vec<u32>;
    if arguments.dry_run {
        let status = summarize_reports(&metadata, &reports);
        pending_groups = status.single_copy_groups.iter().map(|group| group.group).collect();
        pending_groups.extend(status.unavailable_groups.iter().map(|group| group.group));
        pending_groups.sort_unstable();
    } else {
        pending_groups =
            wait_for_registers(&editor, &editor.rebuild_store(&metadata).await?, arguments.timeout).await?;
    }
    let rebuilt_count = metadata.groups.len() - pending_groups.len();
    if output.json {
        let result =
            json!({ "dry_run": arguments.dry_run, "rebuilt_count": rebuilt_count, "pending_groups": pending_groups });
        print_json(&result)?;
    } else if arguments.dry_run {
        print_line(format_args!(
            "dry run: the store would be rebuilt from metadata version {}; {rebuilt_count} groups are paired; not paired: {}",
            metadata.version,
            format_group_list(&pending_groups)
        ))?;
    } else {
        print_line(format_args!("rebuilt the metadata and {rebuilt_count} of {} registers", metadata.groups.len()))?;
    }
    ensure!(
        arguments.dry_run || pending_groups.is_empty(),
        "the groups {} have no register yet; start their nodes, and run `twinlog cluster recover` for each \
         group that `twinlog cluster status` then still does not show as paired",
        format_group_list(&pending_groups)
    );
    Ok(())
}

/// Returns the groups that have no register of the new store identity after `timeout`.
async fn wait_for_registers(
    editor: &ClusterEditor,
    metadata: &ClusterMetadata,
    timeout: Duration,
) -> anyhow::Result<Vec<u32>> {
    let start_time = Instant::now();
    let mut pending_groups: Vec<GroupId> = (0..).map(GroupId).take(metadata.groups.len()).collect();
    while !pending_groups.is_empty() && start_time.elapsed() < timeout {
        eprintln!("waiting for {} of {} registers", pending_groups.len(), metadata.groups.len());
        tokio::time::sleep(POLL_INTERVAL).await;
        let mut registers = editor.witness.read_registers(&pending_groups).await?.into_iter();
        pending_groups.retain(|_| {
            registers.next().flatten().is_none_or(|stored| stored.register.store_id != StoreId(metadata.store_id))
        });
    }
    Ok(pending_groups.into_iter().map(|group_id| group_id.0).collect())
}
