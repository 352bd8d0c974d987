//! Fills a new cluster from a backup. `docs/internals/restore.md` has the rules.
//!
//! Every group takes the step `Begin` before any is loaded, and `Complete` before any is opened. The progress is only in
//! the groups' logs, so any number of processes can run or continue one restore.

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
use self::target::{Target, get_source};
use crate::{Backup, RestorePlan, format_logical_time};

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
    ) -> Result<RestoreSummary> {
        let target = Target::new(client.clone(), options.group_timeout, progress);
        preconditions::check_identity(&client.get_metadata(), self.get_descriptor())?;
        let (source, mut plan, requests) = loop {
            let (source, plan) = self.prepare_restore(&target, options).await?;
            let requests = create_begin_requests(source, &plan);
            // Group 0 decides among concurrent runs.
            if get_source(&target.send_request(requests[0].clone()).await?) == Some(source) {
                break (source, plan, requests);
            }
        };
        let replies = target.send_requests(requests.clone()).await.context(CONTINUATION_HINT)?;
        reject_foreign_data(&target, &replies).await?;
        if requests.iter().zip(&replies).any(|(request, reply)| Some(request.base_id) != get_base_id(reply)) {
            plan = self.plan_for_target(&target, source.logical_time, &replies).await?;
        }
        self.load_and_open_groups(&target, source, plan, &replies).await.context(CONTINUATION_HINT)
    }

    /// Selects the snapshot, and checks it and the cluster.
    async fn prepare_restore(&self, target: &Target, options: RestoreOptions) -> Result<(RestoreSource, RestorePlan)> {
        let replies = target.send_to_all_groups(RestoreRequest::default()).await?;
        reject_foreign_data(target, &replies).await?;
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
            check_continuation(target, source, &replies, backup_hash, until)?;
            return Ok((source, self.plan_for_target(target, source.logical_time, &replies).await?));
        }
        let plan = self.plan_new_restore(target, options).await?;
        let groups = plan.partitions.iter().flat_map(|partition| partition.groups.values());
        let max_generation = groups.map(|group| group.max_generation).fold(1, u64::max);
        let source = RestoreSource {
            backup_hash,
            logical_time: plan.logical_time,
            // As in a forced recovery, the time exceeds the generations that the backup has not seen.
            generation: (UNIX_EPOCH.elapsed()?.as_millis() as u64).max(max_generation.saturating_add(1)),
            had_recovery: max_generation > 1,
        };
        Ok((source, plan))
    }

    async fn load_and_open_groups(
        &self,
        target: &Target,
        source: RestoreSource,
        plan: RestorePlan,
        begin_replies: &[RestoreReply],
    ) -> Result<RestoreSummary> {
        let groups = plan.partitions.iter().flat_map(|partition| &partition.groups);
        let generations = Vec::from_iter(groups.map(|(&group, plan)| (group, plan.max_generation)));
        loader::load_groups(self, target, source, plan, begin_replies).await?;
        let replies = target.send_to_all_groups(RestoreRequest::default()).await?;
        // A snapshot that has a restored group must be after every snapshot that has an empty one.
        let last_time = replies.iter().map(|reply| reply.logical_time).fold(source.logical_time, u64::max);
        let requests = generations.into_iter().map(|(group, backed_up_generation)| RestoreRequest {
            group,
            backed_up_generation,
            min_logical_time: last_time.saturating_add(1),
            ..create_request(RestoreStep::Open, source)
        });
        // The opening of group 0 ends the lock of empty groups, so it comes last.
        let (last_requests, first_requests) = requests.partition(|request| request.group == 0);
        target.send_requests(first_requests).await?;
        target.send_requests(last_requests).await?;
        Ok(RestoreSummary {
            logical_time: source.logical_time,
            generation: source.generation,
            had_recovery: source.had_recovery,
            group_count: replies.len(),
            record_count: replies.iter().map(|reply| reply.end_offset).sum(),
            sent_bytes: target.progress.get_status().sent_bytes,
        })
    }
}

fn create_request(step: RestoreStep, source: RestoreSource) -> RestoreRequest {
    RestoreRequest { step: step.into(), source: Some(source), ..RestoreRequest::default() }
}

fn create_begin_requests(source: RestoreSource, plan: &RestorePlan) -> Vec<RestoreRequest> {
    let request = create_request(RestoreStep::Begin, source);
    let groups = plan.partitions.iter().flat_map(|partition| &partition.groups);
    groups.map(|(&group, plan)| RestoreRequest { group, base_id: plan.get_source_id(), ..request.clone() }).collect()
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
