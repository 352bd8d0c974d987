//! Fills an empty log from an archive.
//!
//! All groups take each step before any takes the next, and each group's log records how far it is:
//! 1. *Begin* checks that the group is empty, and makes it refuse every other call.
//! 2. A forced recovery that loses nothing raises its generation above all archived ones.
//! 3. *Append* logs the archived commands.
//! 4. *Finish* opens the group.

mod group_loader;
mod selection;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use twinlog_client::Client;
use twinlog_cluster::{AdminClient, raise_generations};
use twinlog_proto::v1::{RestoreReply, RestoreRequest, RestoreStep};
use xxhash_rust::xxh3::xxh3_64;

use self::{group_loader::GroupLoader, selection::select_series};
use crate::catalog::{Partition, check_format_version, create_descriptor};
use crate::manifest::GroupManifest;
use crate::verification::{CheckDepth, Inventory, read_file};
use crate::{Archive, ArchiveSummary, ProgressCallback};

/// Each holds up to two decoded files.
const CONCURRENT_PARTITION_COUNT: usize = 8;
const CONCURRENT_GROUPS_PER_PARTITION: usize = 8;
/// For the steps that carry no commands.
const CONCURRENT_REQUEST_COUNT: usize = 256;

/// The settings of [`restore_archive`].
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// Omits the appends with a later timestamp, in Unix milliseconds.
    pub until_ms: Option<u64>,
    /// Accepts an incomplete archive, and ends groups before their first missing or damaged file.
    pub accepts_data_loss: bool,
}

/// What a restore has done.
#[derive(Clone, Debug, Serialize)]
pub struct RestoreTotals {
    /// The lowest generation of the restored groups.
    pub generation: u64,
    pub record_count: u64,
    /// Without what an interrupted run had sent.
    pub sent_bytes: u64,
    pub archive: ArchiveSummary,
}

/// Restores `archive` into the log of `client`, or continues that. The client must not use forwarding.
pub async fn restore_archive(
    client: &Client,
    archive: &Archive,
    options: RestoreOptions,
    report_progress: ProgressCallback<'_>,
) -> Result<RestoreTotals> {
    check_target_shape(client, archive)?;
    let states = send_step(client, RestoreStep::Inspect, 0).await?;
    check_target_is_empty(&states)?;
    let depth = if options.accepts_data_loss { CheckDepth::IntactPrefix } else { CheckDepth::Checksums };
    let inventory = Inventory::read_archive(archive, depth, report_progress).await;
    let inventory = inventory.context("the archive fails its check")?;
    let series = select_all_series(archive, &inventory, options)?;
    if !options.accepts_data_loss {
        check_completeness(&inventory, &series)?;
    }
    let restore_id = compute_restore_id(archive, &series, options);
    if let Some(group) = states.iter().position(|state| ![0, restore_id].contains(&state.restore_id)) {
        bail!(
            "group {group} holds a restore with another archive or --until: repeat that one, or use a new cluster or log"
        );
    }

    if states.iter().all(|state| state.command_count == 0 && !state.finished) {
        send_step(client, RestoreStep::Begin, restore_id).await?;
        start_generation(client, &inventory).await?;
    }
    // This also waits until every group has its second copy again.
    let states = send_step(client, RestoreStep::Begin, restore_id).await?;
    let get_generation = |state: &RestoreReply| state.header.unwrap_or_default().generation;
    // Once a group is open, no other gets what the archive has gained since then.
    let is_loaded = states.iter().any(|state| state.finished);
    let mut loaders = Vec::new();
    for ((group, series), state) in (0..).zip(series).zip(&states) {
        let template = RestoreRequest { group, restore_id, generation: get_generation(state), ..Default::default() };
        let logged_command_count = if is_loaded { u64::MAX } else { state.command_count };
        loaders.push(GroupLoader::new(template, series, options.until_ms, logged_command_count));
    }
    report_progress("restoring", 0, inventory.count_files());
    load_partitions(client, &inventory, &mut loaders, report_progress).await?;
    send_requests(client, loaders.iter().map(GroupLoader::create_finish_request)).await?;
    let generation = states.iter().map(get_generation).min().unwrap_or_default();
    let mut totals =
        RestoreTotals { generation, record_count: 0, sent_bytes: 0, archive: inventory.summarize(archive) };
    loaders.iter().for_each(|loader| loader.add_to_totals(&mut totals));
    Ok(totals)
}

async fn start_generation(client: &Client, inventory: &Inventory) -> Result<()> {
    let last_series = inventory.partitions.iter().flat_map(|(_, manifest)| manifest.groups.values());
    let generation =
        inventory.series.values().flatten().chain(last_series).map(|series| series.generation).fold(1, u64::max) + 1;
    let (admin, timeout) = (AdminClient::new(client.get_config().network.clone()), client.get_config().timeout);
    let endpoints: Vec<_> = client.get_metadata().nodes.iter().map(|node| node.client_address.clone()).collect();
    let result = raise_generations(&admin, &endpoints, client.get_log_id(), generation, timeout).await;
    result.with_context(|| {
        format!("the restore has stopped before generation {generation}, and the same command continues it")
    })
}

fn check_target_shape(client: &Client, archive: &Archive) -> Result<()> {
    check_format_version(client)?;
    let (target, expected_count) = (create_descriptor(client), archive.descriptor.group_count);
    let (log, actual_count) = (client.get_log_name(), target.group_count);
    ensure!(
        actual_count == expected_count,
        "log {log} has {actual_count} groups, but the archive has {expected_count}: create it with --groups {expected_count}"
    );
    ensure!(target.routing == archive.descriptor.routing, "log {log} has another --routing than the archived log");
    Ok(())
}

/// Accepts empty groups, and those of a restore that is unfinished in any group.
fn check_target_is_empty(states: &[RestoreReply]) -> Result<()> {
    let has_data = |(_, state): &(usize, &RestoreReply)| state.restore_id == 0 && state.end_offset > 0;
    if let Some((group, state)) = states.iter().enumerate().find(has_data) {
        let end_offset = state.end_offset;
        bail!(
            "the log is not empty: group {group} has data up to offset {end_offset}; restore into a new cluster or log"
        );
    }
    let is_finished = states.iter().all(|state| state.finished);
    ensure!(
        !is_finished,
        "the log is not empty: it has the data of a finished restore; restore into a new cluster or log"
    );
    Ok(())
}

fn select_all_series(archive: &Archive, inventory: &Inventory, options: RestoreOptions) -> Result<Vec<GroupManifest>> {
    let select = |group| match inventory.series.get(&group) {
        Some(series) if !options.accepts_data_loss || series.iter().any(GroupManifest::is_consistent) => {
            select_series(series, options.until_ms).with_context(|| format!("cannot restore group {group}"))
        }
        _ => Ok(GroupManifest::default()),
    };
    (0..archive.descriptor.group_count).map(select).collect()
}

/// Fails if a key of the source could be absent from the restored `series`.
fn check_completeness(inventory: &Inventory, series: &[GroupManifest]) -> Result<()> {
    ensure!(
        inventory.get_complete_until_ms().is_some(),
        "the archive's first copy is unfinished, so groups can lack any of their records; --accept-data-loss restores the rest"
    );
    if let Some(group) = series.iter().position(|series| series.has_lost_keys) {
        bail!("group {group} was archived without its lost keys; --accept-data-loss restores the other keys");
    }
    Ok(())
}

/// Covers everything that decides the commands of a group, except for how far the archive has grown. Never 0.
fn compute_restore_id(archive: &Archive, series: &[GroupManifest], options: RestoreOptions) -> u64 {
    let mut bytes = [archive.descriptor.source.as_bytes(), archive.descriptor.cursor.as_bytes()].concat();
    bytes.extend(options.until_ms.unwrap_or(u64::MAX).to_le_bytes());
    bytes.extend(series.iter().flat_map(|series| series.series.to_le_bytes()));
    xxh3_64(&bytes).max(1)
}

async fn load_partitions(
    client: &Client,
    inventory: &Inventory,
    mut loaders: &mut [GroupLoader],
    report_progress: ProgressCallback<'_>,
) -> Result<()> {
    let (loaded_count, file_count) = (AtomicU64::new(0), inventory.count_files());
    let count_files = |count| report_progress("restoring", loaded_count.fetch_add(count, Relaxed) + count, file_count);
    let loads = inventory.partitions.iter().map(|(partition, manifest)| {
        let own_loaders = loaders.split_off_mut(..partition.groups.len()).expect("each group has a loader");
        load_partition(client, partition, manifest.file_count, own_loaders, &count_files)
    });
    stream::iter(loads).buffer_unordered(CONCURRENT_PARTITION_COUNT).try_collect().await
}

async fn load_partition(
    client: &Client,
    partition: &Partition,
    file_count: u64,
    loaders: &mut [GroupLoader],
    count_files: &impl Fn(u64),
) -> Result<()> {
    // The next file is read and decoded while this one is sent.
    let reads = (0..file_count).map(|number| tokio::spawn(read_file(partition.clone(), number, CheckDepth::Rows)));
    let (mut reads, mut remaining_count) = (reads.peekable(), file_count);
    while !loaders.iter().all(GroupLoader::is_loaded) {
        let read = reads.next().context("the files end before their manifests do")?;
        let (file, commands) = read.await??;
        reads.peek();
        let (manifest, mut commands) = (file.into_manifest(), commands.unwrap_or_default());
        let parts = partition.groups.clone().zip(&mut *loaders).filter_map(|(group, loader)| {
            Some(loader.load_part(client, *manifest.groups.get(&group)?, commands.remove(&group).unwrap_or_default()))
        });
        stream::iter(parts).buffer_unordered(CONCURRENT_GROUPS_PER_PARTITION).try_collect::<()>().await?;
        remaining_count -= 1;
        count_files(1);
    }
    count_files(remaining_count);
    Ok(())
}

/// Sends a step without commands to every group, and returns their states.
async fn send_step(client: &Client, step: RestoreStep, restore_id: u64) -> Result<Vec<RestoreReply>> {
    let create_request = |group| RestoreRequest { group, step: step.into(), restore_id, ..RestoreRequest::default() };
    send_requests(client, (0..client.get_group_count()).map(create_request)).await
}

async fn send_requests(client: &Client, requests: impl Iterator<Item = RestoreRequest>) -> Result<Vec<RestoreReply>> {
    let replies = stream::iter(requests).map(|request| send_request(client, request));
    replies.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
}

async fn send_request(client: &Client, request: RestoreRequest) -> Result<RestoreReply> {
    let group = request.group;
    let reply = RestoreReply::try_from(client.execute(request, client.get_config().timeout).await);
    reply.with_context(|| format!("the restore has stopped at group {group}, and the same command continues it"))
}
