//! Fills a new cluster from a backup. `docs/internals/restore.md` has the rules.
//!
//! Every group takes the step `Begin` before any is loaded, and `Complete` before any is opened. The progress is only in
//! the groups' logs, so any number of processes can run or continue one restore. Each can take a [`Part`] of the groups.
//! In a cluster that was created for a restore, a group is locked before its `Begin` too, so a part waits for no other.

mod loader;
mod preconditions;
mod progress;
mod selection;
mod target;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use twinlog_client::Client;
use twinlog_proto::v1::{RestorePhase, RestoreReply, RestoreRequest, RestoreSource, RestoreState, RestoreStep};
use xxhash_rust::xxh3::xxh3_64;

pub use self::loader::{add_items, is_backup_cursor};
pub use self::progress::{RestoreProgress, RestoreStage, RestoreStatus};
use self::target::{Target, get_phase, get_source};
use crate::{Backup, Part, RestorePlan, format_logical_time};

const CONTINUATION_HINT: &str = "the restore is unfinished, and the same command continues it";

/// The settings of [`Backup::restore_cluster`].
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions {
    /// The logical time of the snapshot. The default is that of an unfinished restore, or else the latest.
    pub until: Option<u64>,
    /// How long a group may be unavailable, or lack its second copy.
    pub group_timeout: Duration,
    /// Needed if the cluster has space only for what the backed-up trims leave.
    pub skips_disk_check: bool,
    /// Needed if the snapshot lacks keys that both replicas had lost.
    pub allows_lost_keys: bool,
    /// Selects the groups that this process checks and loads.
    pub part: Part,
}

/// How far a restore has come.
#[derive(Clone, Debug)]
pub enum RestoreOutcome {
    Finished(RestoreSummary),
    /// The cluster stays locked.
    PartLoaded(PartSummary),
}

/// The result of a part that was not the last to finish.
#[derive(Clone, Debug)]
pub struct PartSummary {
    pub logical_time: u64,
    pub sent_bytes: u64,
    /// Those with a group that is not loaded.
    pub missing_parts: Vec<Part>,
}

/// What a finished restore has produced.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RestoreSummary {
    /// That of the snapshot.
    pub logical_time: u64,
    pub generation: u64,
    /// Whether the backup has seen a forced recovery or an earlier restore, so that the channels need a comparison.
    pub had_recovery: bool,
    pub group_count: usize,
    /// The sum of the groups' next offsets.
    pub record_count: u64,
    /// Without what other runs have sent before this one.
    pub sent_bytes: u64,
}

impl Backup {
    /// Restores a snapshot into the cluster of `client`, or continues that.
    pub async fn restore_cluster(
        &self,
        client: &Client,
        options: RestoreOptions,
        progress: Arc<RestoreProgress>,
    ) -> Result<RestoreOutcome> {
        let target = Target::new(client.clone(), options.group_timeout, progress);
        preconditions::check_identity(&client.get_metadata(), self.get_descriptor())?;
        let (group_count, part_count) = (self.get_descriptor().group_count, options.part.get_count());
        ensure!(
            part_count <= group_count,
            "--part has {part_count} parts, but the backup has only {group_count} groups"
        );
        let own_groups = options.part.select_range(group_count);
        let (source, mut plan, mut replies) = loop {
            let replies = target.send_to_all_groups(RestoreRequest::default()).await?;
            let (source, plan) = self.prepare_restore(&target, options, &replies).await?;
            // Group 0 decides among concurrent runs.
            let first_reply = target.send_request(create_begin_requests(source, &plan).swap_remove(0)).await?;
            // Each run has chosen another generation, which no checked file depends on.
            let is_same_snapshot =
                |other: &RestoreSource| *other == RestoreSource { generation: other.generation, ..source };
            if let Some(source) = get_source(&first_reply).filter(is_same_snapshot) {
                break (source, plan, [&[first_reply], &replies[1..]].concat());
            }
        };
        let mut requests = create_begin_requests(source, &plan);
        requests.retain(|request| own_groups.contains(&request.group));
        let own_replies = target.send_requests(requests.clone()).await.context(CONTINUATION_HINT)?;
        let has_other_base =
            requests.iter().zip(&own_replies).any(|(request, reply)| Some(request.base_id) != get_base_id(reply));
        replies.splice(own_groups.start as usize..own_groups.end as usize, own_replies);
        reject_foreign_data(&target, &replies).await?;
        if has_other_base {
            plan = self.plan_for_target(&target, options, source.logical_time, &replies).await?;
        }
        let is_loading =
            |group| own_groups.contains(&group) && get_phase(&replies[group as usize]) == RestorePhase::Loading;
        let load_and_open_groups = async {
            let own_plan = self.add_key_expiries(plan.select_groups(is_loading)).await?;
            loader::load_groups(self, &target, source, own_plan, &replies).await?;
            open_groups(&target, source, &plan, options.part).await
        };
        load_and_open_groups.await.context(CONTINUATION_HINT)
    }

    /// Selects the snapshot, and checks it and the cluster, whose groups have given `replies`.
    async fn prepare_restore(
        &self,
        target: &Target,
        options: RestoreOptions,
        replies: &[RestoreReply],
    ) -> Result<(RestoreSource, RestorePlan)> {
        reject_foreign_data(target, replies).await?;
        ensure!(
            options.part.is_whole()
                || target.client.get_metadata().created_for_restore
                || replies.iter().all(|reply| get_source(reply).is_some()),
            "--part needs a cluster that was created with --for-restore, because nothing else locks the groups of a missing part"
        );
        let backup_hash = xxh3_64(self.get_descriptor().backup_id.as_bytes());
        let begun_source = replies.iter().find_map(get_source);
        if let Some(source) = begun_source {
            let mut until = options.until;
            if let Some(time) = until.filter(|time| *time > source.logical_time)
                && source.backup_hash == backup_hash
                && self.is_same_snapshot(source.logical_time, time).await?
            {
                until = Some(source.logical_time);
            }
            check_continuation(target, source, replies, backup_hash, until)?;
            return Ok((source, self.plan_for_target(target, options, source.logical_time, replies).await?));
        }
        let plan = self.plan_new_restore(target, options, replies).await?;
        let max_generation = plan.iterate_groups().map(|(_, group)| group.max_generation).fold(1, u64::max);
        let source = RestoreSource {
            backup_hash,
            logical_time: plan.logical_time,
            // As in a forced recovery, the time exceeds the generations that the backup has not seen.
            generation: (UNIX_EPOCH.elapsed()?.as_millis() as u64).max(max_generation.saturating_add(1)),
            had_recovery: max_generation > 1,
        };
        Ok((source, plan))
    }
}

/// Opens all groups, unless one is not loaded yet. Of parts that finish together, at least one sees all groups loaded.
async fn open_groups(target: &Target, source: RestoreSource, plan: &RestorePlan, part: Part) -> Result<RestoreOutcome> {
    let replies = target.send_to_all_groups(RestoreRequest::default()).await?;
    let (logical_time, sent_bytes) = (source.logical_time, target.progress.get_status().sent_bytes);
    if !part.is_whole() {
        let is_unloaded = |reply: &RestoreReply| matches!(get_phase(reply), RestorePhase::None | RestorePhase::Loading);
        let unloaded_groups = (0..).zip(&replies).filter(|(_, reply)| is_unloaded(reply)).map(|(group, _)| group);
        let missing_parts = part.find_parts(unloaded_groups, replies.len() as u32);
        if !missing_parts.is_empty() {
            return Ok(RestoreOutcome::PartLoaded(PartSummary { logical_time, sent_bytes, missing_parts }));
        }
        // Unlike `Inspect`, this step is answered only once the last step of the other part has two copies.
        target.send_to_all_groups(create_request(RestoreStep::Complete, source)).await?;
    }
    // A snapshot that has a restored group must be after every snapshot that has an empty one.
    let last_time = replies.iter().map(|reply| reply.logical_time).fold(logical_time, u64::max);
    let requests = plan.iterate_groups().map(|(&group, plan)| RestoreRequest {
        group,
        backed_up_generation: plan.max_generation,
        min_logical_time: last_time.saturating_add(1),
        ..create_request(RestoreStep::Open, source)
    });
    // The opening of group 0 ends the lock of empty groups, so it comes last.
    let (last_requests, first_requests) = requests.partition(|request| request.group == 0);
    target.send_requests(first_requests).await?;
    target.send_requests(last_requests).await?;
    Ok(RestoreOutcome::Finished(RestoreSummary {
        logical_time,
        generation: source.generation,
        had_recovery: source.had_recovery,
        group_count: replies.len(),
        record_count: replies.iter().map(|reply| reply.end_offset).sum(),
        sent_bytes,
    }))
}

fn create_request(step: RestoreStep, source: RestoreSource) -> RestoreRequest {
    RestoreRequest { step: step.into(), source: Some(source), ..RestoreRequest::default() }
}

fn create_begin_requests(source: RestoreSource, plan: &RestorePlan) -> Vec<RestoreRequest> {
    let request = create_request(RestoreStep::Begin, source);
    plan.iterate_groups()
        .map(|(&group, plan)| RestoreRequest { group, base_id: plan.get_source_id(), ..request.clone() })
        .collect()
}

fn get_base_id(reply: &RestoreReply) -> Option<u64> {
    reply.state.filter(|state| state.source.is_some()).map(|state| state.base_id)
}

/// Fails if a group has records that are not from a restore. A client may have appended them while the other groups were
/// being locked, so those are unlocked.
async fn reject_foreign_data(target: &Target, replies: &[RestoreReply]) -> Result<()> {
    let Some(group) = replies.iter().position(|reply| get_source(reply).is_none() && reply.end_offset > 0) else {
        return Ok(());
    };
    let can_cancel = |state: RestoreState| {
        matches!(state.phase(), RestorePhase::None | RestorePhase::Loading) && state.position.is_none()
    };
    if let Some(source) = replies.iter().find_map(get_source)
        && replies.iter().all(|reply| reply.state.is_none_or(can_cancel))
    {
        // Another run can have loaded or opened a group since `replies`.
        if let Err(error) = target.send_to_all_groups(create_request(RestoreStep::Cancel, source)).await {
            tracing::warn!(problem = format!("{error:#}"), "cannot unlock the other groups");
        }
    }
    let end_offset = replies[group].end_offset;
    bail!("the cluster has data: group {group} has records up to offset {end_offset}. Restore into a new cluster")
}

/// Fails unless the restore of `source` is the requested one, and unfinished.
fn check_continuation(
    target: &Target,
    source: RestoreSource,
    replies: &[RestoreReply],
    backup_hash: u64,
    until: Option<u64>,
) -> Result<()> {
    let time = format_logical_time(source.logical_time);
    let backup = if source.backup_hash == backup_hash { "this backup" } else { "another backup" };
    ensure!(
        replies.iter().any(|reply| reply.unfinished) || target.client.get_metadata().created_for_restore,
        "the cluster has data: its restore of {backup} to {time} is complete, and `twinlog credits pending` lists the credits that \
         are still in transit. For another restore, use a new cluster"
    );
    ensure!(
        source.backup_hash == backup_hash && until.is_none_or(|until| until == source.logical_time),
        "the cluster has an unfinished restore of {backup} to {time}. Continue that without --until, or use a new cluster"
    );
    let other_group = replies.iter().position(|reply| get_source(reply).is_some_and(|other| other != source));
    other_group.map_or(Ok(()), |group| bail!("group {group} has begun another restore. Restore into a new cluster"))
}
