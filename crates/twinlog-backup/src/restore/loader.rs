//! Reads the files of a plan, and sends their entries to the groups.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use twinlog_core::StoredVersion;
use twinlog_proto::v1::{RestorePhase, RestoreReply, RestoreRequest, RestoreSource};
use twinlog_state_machine::{CommandEncoder, RestoreStream, RestoreStreamError};

use super::progress::RestoreStage;
use super::target::{Target, get_phase};
use crate::{Backup, CURSOR_PREFIX, GroupPlan, Item, PartitionPlan, Payload, RestorePlan};

/// A file of release 0.6 takes up to 250 MB while it is decoded.
const CONCURRENT_FILE_COUNT: usize = 6;
const CONCURRENT_PARTITION_COUNT: usize = 3;
const CONCURRENT_GROUPS_PER_PARTITION: usize = 32;
/// The incomplete requests of a partition's groups take this much memory, within the two limits below.
const PARTITION_BUFFER_BYTES: usize = 32 << 20;
const MIN_BATCH_BYTES: usize = 64 << 10;
const MAX_BATCH_BYTES: usize = 512 << 10;

/// Takes every group that is still loading to the phase `Loaded`.
pub(super) async fn load_groups(
    backup: &Backup,
    target: &Target,
    source: RestoreSource,
    plan: RestorePlan,
    begin_replies: &[RestoreReply],
) -> Result<()> {
    let mut partitions = plan.partitions;
    partitions.retain(|partition| {
        partition.groups.keys().any(|group| get_phase(&begin_replies[*group as usize]) == RestorePhase::Loading)
    });
    let byte_count = partitions.iter().flat_map(|plan| plan.groups.values()).map(|group| group.byte_count).sum();
    target.progress.set_stage(RestoreStage::Loading, 0, byte_count);
    // This includes the file that is being sent.
    let read_ahead_count = (CONCURRENT_FILE_COUNT / partitions.len().max(1)).max(2);
    let format_version = target.client.get_metadata().get_format_version()?.into();
    let mut tasks = JoinSet::<Result<()>>::new();
    for plan in partitions {
        if tasks.len() == CONCURRENT_PARTITION_COUNT {
            tasks.join_next().await.transpose()?.transpose()?;
        }
        let streams = create_streams(&plan, begin_replies, format_version);
        let loader = PartitionLoader { backup: backup.clone(), target: target.clone(), source, plan, read_ahead_count };
        tasks.spawn(loader.load_files(streams));
    }
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

fn create_streams(
    plan: &PartitionPlan,
    begin_replies: &[RestoreReply],
    format_version: StoredVersion,
) -> BTreeMap<u32, RestoreStream> {
    // The size of the commands with a base's state depends on this, so it must be the same for any part of the partition.
    let batch_bytes = (PARTITION_BUFFER_BYTES / plan.group_count).clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
    let streams = plan.groups.iter().map(|(&group, plan)| {
        let position = begin_replies[group as usize].state.and_then(|state| state.position).unwrap_or_default();
        (group, plan.create_stream(batch_bytes, position.command_count).with_format_version(format_version))
    });
    streams.collect()
}

impl GroupPlan {
    /// Returns the stream for the group's items, whose requests omit the first `logged_count` commands.
    pub fn create_stream(&self, batch_bytes: usize, logged_count: u64) -> RestoreStream {
        RestoreStream::new(batch_bytes, logged_count, is_backup_cursor, self.base.map(|base| base.start_offset))
            .with_idempotency_start_index(self.idempotency_start_index)
    }
}

/// Returns whether a holding cursor with `name` belongs to a backup. A restore omits those.
pub fn is_backup_cursor(name: &str) -> bool {
    name.strip_prefix(CURSOR_PREFIX).is_some_and(|id| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

struct PartitionLoader {
    backup: Backup,
    target: Target,
    source: RestoreSource,
    plan: PartitionPlan,
    read_ahead_count: usize,
}

impl PartitionLoader {
    async fn load_files(self, mut streams: BTreeMap<u32, RestoreStream>) -> Result<()> {
        let reads = stream::iter(self.plan.files.clone()).map(|file_id| {
            let (backup, plan) = (self.backup.clone(), self.plan.clone());
            // A task makes progress while the previous file is sent.
            tokio::spawn(async move { backup.read_planned_file(&plan, file_id).await })
        });
        let mut reads = reads.buffered(self.read_ahead_count);
        while let Some(result) = reads.next().await {
            let mut items = result??;
            self.advance_streams(&mut streams, |group| Some(items.remove(&group).unwrap_or_default())).await?;
        }
        self.advance_streams(&mut streams, |_| None).await
    }

    /// `take_items` returns the next items of a group, or `None` after its last.
    async fn advance_streams(
        &self,
        streams: &mut BTreeMap<u32, RestoreStream>,
        mut take_items: impl FnMut(u32) -> Option<Vec<Item>>,
    ) -> Result<()> {
        let loads: Vec<_> =
            streams.iter_mut().map(|(&group, stream)| self.advance_stream(group, stream, take_items(group))).collect();
        stream::iter(loads).buffer_unordered(CONCURRENT_GROUPS_PER_PARTITION).try_collect().await
    }

    async fn advance_stream(&self, group: u32, stream: &mut RestoreStream, items: Option<Vec<Item>>) -> Result<()> {
        let (read_bytes, mut sent_bytes) = (items.iter().flatten().map(Item::get_byte_count).sum(), 0);
        add_items(stream, items).with_context(|| format!("the backup is inconsistent in group {group}"))?;
        while let Some(request) = stream.pop_request() {
            sent_bytes += request.commands.len();
            self.target.send_request(RestoreRequest { group, source: Some(self.source), ..request }).await?;
        }
        self.target.progress.add_loaded_bytes(read_bytes, sent_bytes);
        Ok(())
    }
}

/// Adds the next `items` of a group to its `stream`, or ends that with `None`.
pub fn add_items(stream: &mut RestoreStream, items: Option<Vec<Item>>) -> Result<(), RestoreStreamError> {
    let encoder = &mut CommandEncoder::default();
    let Some(items) = items else { return stream.finish_entries(encoder) };
    for Item { index, payload, .. } in items {
        match payload {
            Payload::Command(command) => stream.add_entry(encoder, index, &command)?,
            Payload::State(state) => stream.add_base_state(index, &state),
        }
    }
    Ok(())
}
