//! Reads the logs from both replicas, for the checker.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use prost::Message;
use tonic::transport::Channel;
use twinlog_client::Client;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::{
    limits::{MAX_MESSAGE_BYTES, MAX_READ_RECORDS, MAX_REPLY_BYTES},
    v1::{
        ClusterMetadata, Error, ErrorCode, GetRequest, NodeDescriptor, ReadReply, ReadRequest, Record,
        admin_client::AdminClient,
    },
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    history::{CopySummary, GroupLog, extend_ledger},
    load::GroupCursor,
    lock_mutex,
    records::{format_key, summarize_record},
};

const CURSOR_CONCURRENCY: usize = 256;
const MIN_CONNECTION_COUNT: usize = 64;
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a replica may fail or lag behind its leader's commit index in the final pass.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns the state of `group` by linearizable reads.
pub async fn read_cursor(client: &Client, group: u32) -> Result<GroupCursor, Error> {
    let keys = vec![format_key(u32::MAX).to_vec().into()];
    let end_offset =
        client.get(GetRequest { group: Some(group), keys, no_forward: false, ..Default::default() }).await?.end_offset;
    let reply =
        client.read(ReadRequest { group, from_offset: end_offset, max_records: 1, ..ReadRequest::default() }).await?;
    let generation = reply.header.unwrap_or_default().generation;
    Ok(GroupCursor { start_offset: reply.start_offset, end_offset: reply.end_offset, generation })
}

/// Returns the result of [`read_cursor`] for each of `groups`, with retries.
pub async fn read_cursors(client: &Client, groups: impl Iterator<Item = u32>) -> Vec<Result<GroupCursor, Error>> {
    let start = Instant::now();
    let read_with_retries = async |group| loop {
        match read_cursor(client, group).await {
            Err(_) if start.elapsed() < STALL_TIMEOUT => tokio::time::sleep(RETRY_DELAY).await,
            result => return result,
        }
    };
    stream::iter(groups).map(read_with_retries).buffered(CURSOR_CONCURRENCY).collect().await
}

/// One group's part of a pass.
pub struct CollectionJob {
    pub group: u32,
    /// The first of `log.copies` supplies the records. All are read from the end of `log`.
    pub log: GroupLog,
    /// The job does not start before this time.
    pub start_time: Instant,
    /// The offset that every copy must reach. Without it, the pass ends where the shortest copy does.
    pub end_offset: Option<u64>,
}

/// Reads logs through `Admin.ReadReplica`.
#[derive(Clone)]
pub struct Collector {
    pub network: Network,
    pub metadata: Arc<ClusterMetadata>,
    pub client: Client,
    pub seed: u64,
}

/// Returns a summary of a copy of which nothing has been read.
pub fn create_copy_summary(node_id: u32) -> CopySummary {
    CopySummary { node_id, end_offset: 0, digest: 0, error: None }
}

fn extend_digest(digest: u64, record: &Record) -> u64 {
    let seed = digest ^ (record.offset << 1 | u64::from(record.tombstone));
    let seed = record.system.as_ref().map_or(seed, |system| xxh3_64_with_seed(&system.encode_to_vec(), seed));
    xxh3_64_with_seed(&record.value, xxh3_64_with_seed(&record.key, seed))
}

impl Collector {
    /// Runs `jobs` on `worker_count` tasks, and returns their logs in the order of their groups.
    pub async fn collect_logs(&self, jobs: Vec<CollectionJob>, worker_count: usize) -> Result<Vec<GroupLog>> {
        let queue = Arc::new(Mutex::new(jobs.into_iter()));
        let mut workers = tokio::task::JoinSet::new();
        // One HTTP/2 connection uses one core, so a small cluster gets several to each node.
        let set_count = MIN_CONNECTION_COUNT.div_ceil(self.metadata.nodes.len().max(1)).min(worker_count);
        let channel_sets: Vec<_> =
            (0..set_count).map(|_| self.create_channels().map(Arc::new)).collect::<Result<_>>()?;
        for channels in channel_sets.iter().cycle().take(worker_count) {
            let (collector, queue, channels) = (self.clone(), queue.clone(), channels.clone());
            let take_job = move || lock_mutex(&queue).next();
            workers.spawn(async move {
                let mut finished_jobs = Vec::new();
                while let Some(mut job) = take_job() {
                    if job.start_time > Instant::now() {
                        tokio::time::sleep_until(job.start_time.into()).await;
                    }
                    collector.run_job(&mut job, &channels).await?;
                    finished_jobs.push(job);
                }
                anyhow::Ok(finished_jobs)
            });
        }
        let mut jobs = Vec::new();
        while let Some(result) = workers.join_next().await {
            jobs.extend(result??);
        }
        jobs.sort_by_key(|job| job.group);
        Ok(jobs.into_iter().map(|job| job.log).collect())
    }

    fn create_channels(&self) -> Result<HashMap<u32, Channel>> {
        let create_channel = |node: &NodeDescriptor| {
            Ok((node.node_id, self.network.create_channel(&node.client_address, ServerIdentity::Node)?))
        };
        self.metadata.nodes.iter().map(create_channel).collect()
    }

    async fn run_job(&self, job: &mut CollectionJob, channels: &HashMap<u32, Channel>) -> Result<()> {
        let CollectionJob { group, log, end_offset, .. } = job;
        for CopySummary { node_id, .. } in &log.copies {
            ensure!(channels.contains_key(node_id), "group {group} has a replica on the unknown node {node_id}");
        }
        let mut last_progress = Instant::now();
        while !log.copies.is_empty() && end_offset.is_none_or(|end_offset| log.get_end_offset() < end_offset) {
            let from_offset = log.get_end_offset();
            let reads =
                log.copies.iter().map(|copy| read_replica(channels[&copy.node_id].clone(), *group, from_offset));
            let replies = join_all(reads).await;
            let max_count = end_offset.map_or(usize::MAX, |end_offset| (end_offset - from_offset) as usize);
            if self.append_common_records(log, &replies, max_count) > 0 {
                last_progress = Instant::now();
                let is_at_end = |reply: &ReadReply| reply.end_offset <= log.get_end_offset();
                if end_offset.is_none() && replies.iter().flatten().any(is_at_end) {
                    break;
                }
                continue;
            }
            let has_error = |code| replies.iter().any(|reply| reply.as_ref().is_err_and(|error| error.code() == code));
            if has_error(ErrorCode::OffsetOutOfRange)
                && log.unpaired.is_none()
                && let Ok(cursor) = read_cursor(&self.client, *group).await
                && cursor.start_offset > from_offset
            {
                (log.first_offset, log.records) = (cursor.start_offset, Vec::new());
            } else if end_offset.is_none() || has_error(ErrorCode::NotLeader) || last_progress.elapsed() > STALL_TIMEOUT
            {
                break;
            } else {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        let collected_offset = log.get_end_offset();
        for copy in &mut log.copies {
            if end_offset.is_none_or(|end_offset| collected_offset >= end_offset) {
                (copy.end_offset, copy.error) = (collected_offset, None);
            } else {
                copy.error.get_or_insert_with(|| format!("the leader's log ends at {end_offset:?}"));
            }
        }
        Ok(())
    }

    /// Adds the records that every reply has to `log` and to the digests of its copies, and returns their count.
    fn append_common_records(
        &self,
        log: &mut GroupLog,
        replies: &[Result<ReadReply, Error>],
        max_count: usize,
    ) -> usize {
        let from_offset = log.get_end_offset();
        let count_records = |reply: &Result<ReadReply, Error>| {
            let records = reply.iter().flat_map(|reply| &reply.records);
            records.zip(from_offset..).take_while(|(record, offset)| record.offset == *offset).count()
        };
        let common_count = replies.iter().map(count_records).min().unwrap_or(0).min(max_count);
        for (index, (copy, reply)) in log.copies.iter_mut().zip(replies).enumerate() {
            copy.error = reply.as_ref().err().map(ToString::to_string);
            let Ok(reply) = reply else { continue };
            let records = &reply.records[..common_count];
            (copy.end_offset, copy.digest) = (reply.end_offset, records.iter().fold(copy.digest, extend_digest));
            if index == 0 {
                for record in records {
                    let summary = summarize_record(self.seed, &record.key, &record.value);
                    log.records.push(summary);
                    extend_ledger(&mut log.ledger, record, summary);
                }
            }
        }
        common_count
    }
}

async fn read_replica(channel: Channel, group: u32, from_offset: u64) -> Result<ReadReply, Error> {
    let (max_records, max_bytes) = (MAX_READ_RECORDS as u32, MAX_REPLY_BYTES as u32);
    let request = ReadRequest { group, from_offset, max_records, max_bytes, ..ReadRequest::default() };
    let mut stub = AdminClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    match tokio::time::timeout(READ_TIMEOUT, stub.read_replica(request)).await {
        Ok(result) => Ok(result?.into_inner()),
        Err(_) => Err(Error::not_applied(ErrorCode::DeadlineExceeded, format!("no answer within {READ_TIMEOUT:?}"))),
    }
}
