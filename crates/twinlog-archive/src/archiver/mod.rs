//! Schedules the rounds of each partition.

mod group_reader;
mod live_keys;
mod partition_writer;

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};
use tokio::{sync::Semaphore, task::JoinSet};
use twinlog_client::{Client, Error, ErrorCode};

use self::{group_reader::ReadEnd, partition_writer::PartitionWriter};
use crate::Archive;

/// Bounds the memory, at about twice the size of a file for each round.
const CONCURRENT_ROUND_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The settings of [`run_archiver`].
#[derive(Clone, Copy, Debug)]
pub struct ArchiverOptions {
    /// The time between two files of a partition. With `None` the archiver stops at the current end of the log.
    pub interval: Option<Duration>,
    /// The size of a file before compression, at which the next one starts at once.
    pub max_file_bytes: u64,
    pub share: Share,
}

/// Selects every `count`-th partition, so that several processes can divide a log.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: usize,
    count: usize,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(number, count)| number.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((number, count)) if (1..=count).contains(&number) => Ok(Self { index: number - 1, count }),
            _ => Err("expected NUMBER/COUNT with NUMBER from 1 to COUNT, such as 2/3"),
        }
    }
}

/// What one run has stored.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ArchiverTotals {
    pub file_count: u64,
    pub record_count: u64,
    pub byte_count: u64,
}

impl ArchiverTotals {
    fn add_totals(&mut self, other: Self) {
        self.file_count += other.file_count;
        self.record_count += other.record_count;
        self.byte_count += other.byte_count;
    }
}

/// Copies the log of `client` to `archive`. With an interval, only an error that no retry can end stops it.
pub async fn run_archiver(client: &Client, archive: &Archive, options: ArchiverOptions) -> Result<ArchiverTotals> {
    let (partitions, Share { index, count }) = (archive.list_partitions(), options.share);
    let partition_count = partitions.len();
    ensure!(count <= partition_count, "the archive has {partition_count} partitions, too few for {count} shares");
    let permits = Arc::new(Semaphore::new(CONCURRENT_ROUND_COUNT));
    let mut tasks = JoinSet::new();
    for (position, partition) in partitions.into_iter().enumerate().skip(index).step_by(count) {
        let writer = PartitionWriter::new(client, partition, archive.get_cursor_name(), options.max_file_bytes);
        let task = PartitionTask { writer, permits: permits.clone() };
        match options.interval {
            Some(interval) => {
                // The partitions take turns, which spreads the reads evenly.
                let phase = interval.mul_f64((position + 1) as f64 / partition_count as f64);
                tasks.spawn(task.run_continuously(Instant::now() + phase, interval))
            }
            None => tasks.spawn(task.run_to_current_end(client.get_config().timeout)),
        };
    }
    let (mut totals, mut first_error) = (ArchiverTotals::default(), None);
    while let Some(result) = tasks.join_next().await {
        match result? {
            Ok(partition_totals) => totals.add_totals(partition_totals),
            Err(error) if options.interval.is_some() => return Err(error),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    first_error.map_or(Ok(totals), Err)
}

struct PartitionTask {
    writer: PartitionWriter,
    permits: Arc<Semaphore>,
}

impl PartitionTask {
    async fn run_round(&mut self) -> Result<()> {
        let _permit = self.permits.acquire().await?;
        self.writer.run_round().await
    }

    async fn run_continuously(mut self, mut next_time: Instant, interval: Duration) -> Result<ArchiverTotals> {
        loop {
            if let Err(error) = self.run_round().await {
                tracing::warn!(error = format!("{error:#}"), "the store has failed, so the round is repeated");
                sleep(RETRY_DELAY.min(interval)).await;
                continue;
            }
            self.check_permanent_failures()?;
            if let Some((group, error)) = self.writer.list_failures().next() {
                let group_count = self.writer.list_failures().count();
                tracing::warn!(group, group_count, error = format!("{error:#}"), "groups cannot be archived now");
            }
            if !self.writer.has_backlog() {
                while next_time <= Instant::now() {
                    next_time += interval;
                }
                sleep_until(next_time).await;
            }
        }
    }

    /// Waits up to `timeout` for the groups that fail or have records with only one copy.
    async fn run_to_current_end(mut self, timeout: Duration) -> Result<ArchiverTotals> {
        let mut deadline = Instant::now() + timeout;
        loop {
            self.run_round().await?;
            self.check_permanent_failures()?;
            let is_advancing = |(_, end): (u32, &ReadEnd)| matches!(end, ReadEnd::NotStarted | ReadEnd::Unfinished);
            if self.writer.list_incomplete_groups().any(is_advancing) {
                deadline = Instant::now() + timeout;
                continue;
            }
            match self.writer.list_incomplete_groups().next() {
                None => return Ok(self.writer.get_totals()),
                Some(_) if Instant::now() < deadline => {}
                Some((group, ReadEnd::Failed(error))) => bail!("group {group} is not archived to its end: {error:#}"),
                Some((group, _)) => bail!(
                    "group {group} is not archived to its end: its last records still have only one copy after {timeout:?}"
                ),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn check_permanent_failures(&self) -> Result<()> {
        for (group, error) in self.writer.list_failures() {
            let code = error.downcast_ref::<Error>().map(Error::code);
            if matches!(code, Some(ErrorCode::PermissionDenied | ErrorCode::InvalidArgument | ErrorCode::UnknownLog)) {
                bail!("group {group} cannot be archived: {error:#}");
            }
        }
        Ok(())
    }
}
