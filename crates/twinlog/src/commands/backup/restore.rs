//! `twinlog backup restore`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use twinlog_backup::{
    Part, PartSummary, RestoreOptions, RestoreOutcome, RestoreProgress, RestoreStage, RestoreStatus, RestoreSummary,
    format_logical_time, format_parts,
};
use twinlog_client::Client;
use twinlog_cluster::AdminClient;
use twinlog_proto::v1::{NodeDescriptor, RestoreReply, RestoreRequest};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::commands::data::repair::{RepairOptions, repair_channels};
use crate::output::{print_json, print_line};
use crate::store_arguments::StoreArguments;
use crate::time_arguments::parse_snapshot_time_ms;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_GROUP_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Fill a new, empty cluster from a backup, or continue an interrupted restore
///
/// The cluster needs as many groups as the backup has, on any nodes. Create it with `cluster init --for-restore`, so that
/// it rejects all calls of clients until every group is restored on two copies.
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://BUCKET/PREFIX, file:///DIRECTORY or the path of a directory. AWS_ variables configure S3
    #[arg(long, value_name = "URL")]
    from: String,
    /// Restore the snapshot at this time, in RFC 3339 or Unix milliseconds [default: the latest]
    // An age is not accepted, because a repeated command must name the same snapshot.
    #[arg(long, value_name = "TIME", value_parser = parse_snapshot_time_ms)]
    until: Option<u64>,
    /// Load only this share of the groups. Run each number from 1 to COUNT, on any machines. The last one opens the cluster
    #[arg(long, value_name = "NUMBER/COUNT", default_value_t = Part::WHOLE)]
    part: Part,
    /// Stop once a group has been unavailable, or on one copy, for this long
    #[arg(long, value_name = "DURATION", default_value = "5min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Start although the disks cannot hold every backed-up record, because the backed-up trims free enough
    #[arg(long)]
    skip_disk_check: bool,
    /// Restore a snapshot that lacks the keys which damage had destroyed on both replicas
    #[arg(long)]
    allow_lost_keys: bool,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    summary: RestoreSummary,
    duration_s: f64,
    /// Those that the repair has corrected.
    channels: Vec<serde_json::Value>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from, until, part, timeout, skip_disk_check, allow_lost_keys, store, output, cluster } = arguments;
    let (start_time, progress) = (Instant::now(), Arc::<RestoreProgress>::default());
    let (backup, client) = (store.open_backup(&from).await?, cluster.connect_client(CONNECT_TIMEOUT).await?);
    // The nodes clear the flag once a restore has opened all groups.
    if part.is_whole()
        && !client.get_metadata().created_for_restore
        && !has_begun_restore(&client, timeout.min(CONNECT_TIMEOUT)).await
    {
        eprintln!(
            "warning: the cluster was created without --for-restore. Until the restore has locked it, it answers clients \
             as an empty ledger, and declines the retry of a paid transfer"
        );
    }
    let options = RestoreOptions {
        until,
        group_timeout: timeout,
        skips_disk_check: skip_disk_check,
        allows_lost_keys: allow_lost_keys,
        part,
    };
    let outcome = tokio::select! {
        result = backup.restore_cluster(&client, options, progress.clone()) => result?,
        never = print_progress(&progress) => match never {},
    };
    let duration_s = start_time.elapsed().as_secs_f64();
    let summary = match outcome {
        RestoreOutcome::Finished(summary) => summary,
        RestoreOutcome::PartLoaded(summary) => return print_part_summary(part, summary, duration_s, output),
    };
    if !output.json {
        print_summary(summary, duration_s)?;
    }
    let (mut channels, mut repair_result) = (Vec::new(), Ok(()));
    // The snapshot can be from between the loss of a forced recovery and its repair. A recovery of the new cluster could
    // not check its groups while they were locked.
    if summary.had_recovery || !client.get_metadata().generations.is_empty() {
        repair_result = repair_channels(&client, RepairOptions::default(), output.json.then_some(&mut channels)).await;
    }
    if output.json {
        print_json(&Report { summary, duration_s, channels })?;
    }
    repair_result.context(
        "the groups are restored, but until this command or `twinlog credits repair` succeeds, the trial balance can be wrong, \
         and with --for-restore no hold starts or expires",
    )?;
    let groups = stream::iter(0..summary.group_count as u32).map(Ok);
    let deadline = Instant::now() + timeout;
    groups
        .try_for_each_concurrent(CONCURRENT_GROUP_COUNT, |group| wait_for_pending_credits(&client, group, deadline))
        .await
        .context(
            "the groups are restored. Repeat no payment until `twinlog credits pending` lists no restored credit",
        )?;
    wait_for_recorded_end(&client, deadline).await
}

/// Waits until the metadata of each node with a replica has lost `created_for_restore`. Until then, the time of the groups
/// that it leads stands still.
async fn wait_for_recorded_end(client: &Client, deadline: Instant) -> anyhow::Result<()> {
    let wait_for_next_poll = async |subject: &str| {
        ensure!(
            Instant::now() < deadline,
            "the groups are restored, but no hold expires until {subject} that in the witness store. Keep the applications \
             stopped until `twinlog cluster status` shows that all nodes reach the store again. After a repair of credits, all \
             groups must also be paired across the racks, or the cursor `credits-repair` of group 0 must be deleted"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    };
    let metadata = loop {
        // Only the client's own refresh opens a connection, and no call does so any more.
        if client.refresh_metadata().await.is_err() {
            client.request_metadata_refresh();
        }
        match client.get_metadata() {
            metadata if !metadata.created_for_restore => break metadata,
            _ => wait_for_next_poll("the nodes have recorded").await?,
        }
    };
    let admin = AdminClient::new(client.get_config().network.clone());
    let node_ids = BTreeSet::from_iter(metadata.groups.iter().flat_map(|placement| placement.list_node_ids()));
    let wait_for_node = async |node: &NodeDescriptor| {
        while !admin
            .get_node_info(&node.client_address)
            .await
            .is_ok_and(|info| info.metadata_version >= metadata.version)
        {
            wait_for_next_poll(&format!("node {} has read", node.node_id)).await?;
        }
        Ok(())
    };
    let nodes = metadata.nodes.iter().filter(|node| node_ids.contains(&node.node_id));
    stream::iter(nodes).map(Ok).try_for_each_concurrent(CONCURRENT_GROUP_COUNT, wait_for_node).await
}

/// Waits until the credits that `group` has debited so far have arrived. The repeat of a payment can depend on them.
async fn wait_for_pending_credits(client: &Client, group: u32, deadline: Instant) -> anyhow::Result<()> {
    let mut end_offset = None;
    loop {
        let error = match client.list_pending_credits(group).await {
            Ok(list) => {
                let end_offset = *end_offset.get_or_insert(list.end_offset);
                let Some(record) = list.records.iter().find(|record| record.offset < end_offset) else { return Ok(()) };
                anyhow!("the credit at offset {} of group {group} is still pending", record.offset)
            }
            Err(error) => error.into(),
        };
        if Instant::now() >= deadline {
            return Err(error);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn has_begun_restore(client: &Client, timeout: Duration) -> bool {
    let reply = RestoreReply::try_from(client.execute(RestoreRequest::default(), timeout).await);
    reply.is_ok_and(|reply| reply.state.is_some_and(|state| state.source.is_some()))
}

fn print_summary(summary: RestoreSummary, duration_s: f64) -> anyhow::Result<()> {
    let RestoreSummary { logical_time, generation, group_count, record_count, sent_bytes, .. } = summary;
    print_line(format_args!(
        "restored {group_count} groups with {record_count} offsets to the snapshot at {}, on two copies\n\
         sent {} MB in {duration_s:.1} s\n\
         the groups are in generation {generation}: offsets that were read after the snapshot now name other records",
        format_logical_time(logical_time),
        sent_bytes / 1_000_000
    ))
}

fn print_part_summary(
    part: Part,
    summary: PartSummary,
    duration_s: f64,
    output: OutputArguments,
) -> anyhow::Result<()> {
    let PartSummary { logical_time, sent_bytes, missing_parts } = summary;
    if output.json {
        let missing_parts = Vec::from_iter(missing_parts.iter().map(Part::to_string));
        return print_json(&json!({
            "logical_time": logical_time, "sent_bytes": sent_bytes, "duration_s": duration_s, "missing_parts": missing_parts
        }));
    }
    print_line(format_args!(
        "loaded part {part} of the snapshot at {}, and sent {} MB in {duration_s:.1} s\n\
         the cluster stays locked until these have finished too: {}",
        format_logical_time(logical_time),
        sent_bytes / 1_000_000,
        format_parts(&missing_parts)
    ))
}

async fn print_progress(progress: &RestoreProgress) -> Infallible {
    let mut last_sent_bytes = 0;
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let RestoreStatus { stage, done_count, total_count, sent_bytes } = progress.get_status();
        let new_bytes = sent_bytes - std::mem::replace(&mut last_sent_bytes, sent_bytes);
        let text = match stage {
            RestoreStage::Planning => "inspecting the cluster and the backup".to_owned(),
            RestoreStage::Checking => format!("checked {done_count} of {total_count} files"),
            RestoreStage::Loading => format!(
                "loaded {} of {} MB ({}%), at {:.0} MB/s",
                done_count / 1_000_000,
                total_count / 1_000_000,
                100 * done_count / total_count.max(1),
                new_bytes as f64 / 1e6 / PROGRESS_INTERVAL.as_secs_f64()
            ),
        };
        match progress.take_last_failure() {
            Some(cause) => eprintln!("{text}; retrying: {cause}"),
            None => eprintln!("{text}"),
        }
    }
}
