//! Reads the files of a plan, and sends their entries to the groups.
//!
//! A group has one request in flight, and a file of a first backup has only a few groups. So each group has its own queue,
//! and the reads run many files ahead of the slowest one.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use twinlog_core::StoredVersion;
use twinlog_proto::v1::{RestorePhase, RestoreReply, RestoreRequest, RestoreSource};
use twinlog_state_machine::{CommandEncoder, RestoreStream, RestoreStreamError};

use super::progress::RestoreStage;
use super::target::{Target, get_phase};
use crate::{Backup, CURSOR_PREFIX, GroupPlan, Item, PartitionPlan, Payload, RestorePlan};

/// A file of release 0.6 takes up to 250 MB while it is decoded.
const CONCURRENT_FILE_COUNT: usize = 3;
/// Bounds the memory of the items in all queues.
const MAX_QUEUED_BYTES: usize = 640 << 20;
/// Partitions take turns until they have this many groups together.
const MIN_CONCURRENT_GROUP_COUNT: usize = 128;
const MAX_CONCURRENT_REQUEST_COUNT: usize = 128;
/// The incomplete requests of a partition's groups take this much memory, within the two limits below.
const PARTITION_BUFFER_BYTES: usize = 32 << 20;
const MIN_BATCH_BYTES: usize = 64 << 10;
const MAX_BATCH_BYTES: usize = 512 << 10;

/// The next items of a group with their share of [`MAX_QUEUED_BYTES`], or `None` after its last.
type QueuedItems = Option<(Vec<Item>, OwnedSemaphorePermit)>;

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
    let format_version = target.client.get_metadata().get_format_version()?.into();
    let request_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT));
    let (mut tasks, mut queues) = (JoinSet::new(), BTreeMap::new());
    for (group, stream) in partitions.iter().flat_map(|plan| create_streams(plan, begin_replies, format_version)) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let loader =
            GroupLoader { target: target.clone(), source, group, stream, request_permits: request_permits.clone() };
        tasks.spawn(loader.load_items(receiver));
        queues.insert(group, sender);
    }
    let wait_for_groups = async {
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(biased; wait_for_groups, distribute_items(backup, partitions, &queues)).map(drop)
}

/// Returns each partition with the index of each of its files, in the order of their reads.
fn interleave_files(partitions: Vec<PartitionPlan>) -> impl Iterator<Item = (Arc<PartitionPlan>, usize)> {
    let mut sets = Vec::<Vec<Arc<PartitionPlan>>>::new();
    for plan in partitions {
        match sets.last_mut() {
            Some(set) if set.iter().map(|plan| plan.groups.len()).sum::<usize>() < MIN_CONCURRENT_GROUP_COUNT => {
                set.push(plan.into())
            }
            _ => sets.push(vec![plan.into()]),
        }
    }
    sets.into_iter().flat_map(|set| {
        let indexes = 0..set.iter().map(|plan| plan.files.len()).max().unwrap_or(0);
        indexes.flat_map(move |index| {
            set.clone().into_iter().filter(move |plan| index < plan.files.len()).map(move |plan| (plan, index))
        })
    })
}

async fn distribute_items(
    backup: &Backup,
    partitions: Vec<PartitionPlan>,
    queues: &BTreeMap<u32, mpsc::UnboundedSender<QueuedItems>>,
) -> Result<()> {
    let reads = stream::iter(interleave_files(partitions)).map(|(plan, index)| {
        let backup = backup.clone();
        // A task makes progress while the previous file waits for memory.
        tokio::spawn(async move {
            backup.read_planned_file(&plan, plan.files[index]).await.map(|items| (plan, index, items))
        })
    });
    let (mut reads, memory_permits) =
        (reads.buffered(CONCURRENT_FILE_COUNT), Arc::new(Semaphore::new(MAX_QUEUED_BYTES)));
    // A group that has failed reports that itself.
    let send_items = |group: u32, items| drop(queues[&group].send(items));
    while let Some(result) = reads.next().await {
        let (plan, index, group_items) = result??;
        for (group, items) in group_items {
            let byte_count: usize = items.iter().map(|item| size_of::<Item>() + item.get_byte_count()).sum();
            let permit = memory_permits.clone().acquire_many_owned(byte_count.min(MAX_QUEUED_BYTES) as u32).await?;
            send_items(group, Some((items, permit)));
        }
        if index + 1 == plan.files.len() {
            plan.groups.keys().for_each(|group| send_items(*group, None));
        }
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

struct GroupLoader {
    target: Target,
    source: RestoreSource,
    group: u32,
    stream: RestoreStream,
    request_permits: Arc<Semaphore>,
}

impl GroupLoader {
    async fn load_items(mut self, mut queue: mpsc::UnboundedReceiver<QueuedItems>) -> Result<()> {
        while let Some((items, _permit)) = queue.recv().await.context("the reads of the backup have ended early")? {
            self.advance_stream(Some(items)).await?;
        }
        self.advance_stream(None).await
    }

    async fn advance_stream(&mut self, items: Option<Vec<Item>>) -> Result<()> {
        let (group, mut sent_bytes) = (self.group, 0);
        let read_bytes = items.iter().flatten().map(Item::get_byte_count).sum();
        add_items(&mut self.stream, items).with_context(|| format!("the backup is inconsistent in group {group}"))?;
        while let Some(request) = self.stream.pop_request() {
            sent_bytes += request.commands.len();
            let _permit = self.request_permits.acquire().await?;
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
