//! Copies a cluster to its backup: schedules the rounds of each chain.

mod base_reader;
mod base_writer;
mod cluster;
mod context;
mod corrupt_file;
mod file_budget;
mod log_writer;
mod other_parts;
mod progress;
mod read_ahead;
mod series_reader;
mod skipped_times;
mod undated_commands;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result, anyhow};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use twinlog_proto::v1::{self as api, ErrorCode};

use self::base_writer::BaseWriter;
pub use self::cluster::Cluster;
use self::context::CopierContext;
pub use self::context::CopierOptions;
use self::log_writer::LogWriter;
use self::other_parts::{follow_heads, read_logical_time};
pub use self::progress::CopierStatus;
use self::progress::{Progress, RoundResult};
use crate::catalog::{Backup, CONCURRENT_FILE_COUNT};
use crate::chain::Chain;
use crate::manifest::ChainKind;
use crate::store::ReplacedDirectoryError;

/// Leaves most files in memory to the log.
const CONCURRENT_BASE_ROUND_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// The pause between the rounds of a single run.
const SINGLE_RUN_DELAY: Duration = Duration::from_millis(200);
/// The pause between the reads of the other parts' heads in a single run.
const SINGLE_RUN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Copies a cluster to its backup. Any number of copiers may run at once, and each may be dropped at any time.
#[derive(Clone)]
pub struct Copier {
    backup: Backup,
    context: Arc<CopierContext>,
}

#[derive(Clone, Copy)]
enum Schedule {
    /// Rounds start at `next_time` and then once per interval.
    Continuous { next_time: Instant },
    /// The task fails after `timeout` without a round that succeeds.
    Single { timeout: Duration },
}

enum Writer {
    Log(LogWriter),
    Base(BaseWriter, Arc<Semaphore>),
}

impl Copier {
    pub fn new(cluster: Arc<dyn Cluster>, backup: Backup, options: CopierOptions) -> Self {
        let (file_permits, progress) =
            (Semaphore::new(CONCURRENT_FILE_COUNT), watch::Sender::new(Progress::new(&backup, options.part)));
        Self { backup, context: Arc::new(CopierContext { cluster, options, file_permits, progress }) }
    }

    pub fn get_status(&self) -> CopierStatus {
        self.context.progress.borrow().get_status().clone()
    }

    /// Returns only an error that no retry can end.
    pub async fn run_continuously(&self) -> Error {
        // The partitions take turns, which spreads the reads evenly.
        let CopierOptions { interval, part, .. } = self.context.options;
        let partitions = part.select_range(self.backup.count_partitions());
        let get_delay = |partition| interval / partitions.len() as u32 * (partition + 1 - partitions.start);
        tokio::select! {
            biased;
            error = self.run_tasks(|partition| Schedule::Continuous { next_time: Instant::now() + get_delay(partition) }) => error,
            error = follow_heads(&self.context, &self.backup, interval / 2, None), if !part.is_whole() => error,
        }
    }

    /// Returns once a snapshot has everything that is committed now, or for a part will have it when the others have ended.
    /// Waits up to `timeout` for a failing group or store.
    pub async fn run_once(&self, timeout: Duration) -> Result<CopierStatus> {
        let is_whole = self.context.options.part.is_whole();
        if !is_whole {
            let time = read_logical_time(&self.context, self.backup.get_descriptor().group_count, timeout).await?;
            self.context.progress.send_modify(|progress| progress.start_time = time);
        }
        let mut progress = self.context.progress.subscribe();
        tokio::select! {
            biased;
            result = progress.wait_for(Progress::has_initial_snapshot) => Ok(result?.get_status().clone()),
            error = self.run_tasks(|_| Schedule::Single { timeout }) => Err(error),
            error = follow_heads(&self.context, &self.backup, SINGLE_RUN_POLL_INTERVAL, Some(timeout)), if !is_whole => Err(error),
        }
    }

    async fn run_tasks(&self, create_schedule: impl Fn(u32) -> Schedule) -> Error {
        let (mut tasks, base_permits) = (JoinSet::new(), Arc::new(Semaphore::new(CONCURRENT_BASE_ROUND_COUNT)));
        for chain in self.backup.iterate_chains(self.context.options.part) {
            let (context, schedule) = (self.context.clone(), create_schedule(chain.partition));
            let is_single_run = matches!(schedule, Schedule::Single { .. });
            let writer = match chain.kind {
                ChainKind::Log => {
                    Writer::Log(LogWriter::new(context.clone(), chain.clone(), &self.backup.get_cursor_name()))
                }
                ChainKind::Base => {
                    Writer::Base(BaseWriter::new(context.clone(), chain.clone(), is_single_run), base_permits.clone())
                }
            };
            tasks.spawn(ChainTask { schedule, context, chain, writer }.run_rounds());
        }
        tasks.join_next().await.expect("a backup has a partition").unwrap_or_else(Error::from)
    }
}

struct ChainTask {
    context: Arc<CopierContext>,
    chain: Chain,
    writer: Writer,
    schedule: Schedule,
}

impl ChainTask {
    async fn run_rounds(mut self) -> Error {
        let mut failing_since = None;
        loop {
            let start_time = Instant::now();
            let result = match self.run_round().await {
                Err(error) if error.is::<ReplacedDirectoryError>() => return error,
                result => result,
            };
            let problem = describe_problem(&result);
            self.context.progress.send_modify(|progress| progress.finish_round(&self.chain, problem.clone()));
            if let Some((group, error)) =
                result.iter().flat_map(|round| &round.failures).find(|(_, error)| is_permanent(error))
            {
                return anyhow!("group {group} cannot be copied: {error:#}");
            }
            let has_backlog = result.as_ref().is_ok_and(|round| round.has_backlog);
            failing_since = failing_since.or(Some(start_time)).filter(|_| problem.is_some() && !has_backlog);
            match (self.schedule, problem) {
                (Schedule::Single { timeout }, Some(problem))
                    if failing_since.is_some_and(|time| time.elapsed() >= timeout) =>
                {
                    return anyhow!("the backup is incomplete after {timeout:?} of retries: {problem}");
                }
                (Schedule::Continuous { .. }, Some(problem)) => tracing::warn!(problem, "the backup falls behind"),
                _ => {}
            }
            if !has_backlog {
                self.wait_for_next_round(result.map_or(true, |round| round.has_conflict)).await;
            }
        }
    }

    async fn run_round(&mut self) -> Result<RoundResult> {
        match &mut self.writer {
            Writer::Log(writer) => writer.run_round().await,
            Writer::Base(writer, permits) => {
                let _permit = permits.acquire().await?;
                writer.run_round().await
            }
        }
    }

    async fn wait_for_next_round(&mut self, is_retry: bool) {
        match &mut self.schedule {
            Schedule::Continuous { next_time } => {
                while *next_time <= Instant::now() {
                    *next_time += self.context.options.interval;
                }
                sleep_until(if is_retry { (Instant::now() + RETRY_DELAY).min(*next_time) } else { *next_time }).await;
            }
            Schedule::Single { .. } => loop {
                sleep(SINGLE_RUN_DELAY).await;
                if self.chain.kind == ChainKind::Base || self.context.progress.borrow().awaits_log_round(&self.chain) {
                    return;
                }
            },
        }
    }
}

fn describe_problem(result: &Result<RoundResult>) -> Option<String> {
    match result.as_ref().map(|round| &round.failures[..]) {
        Err(error) => Some(format!("{error:#}")),
        Ok([]) => None,
        Ok([(group, error)]) => Some(format!("group {group}: {error:#}")),
        Ok([(group, error), others @ ..]) => Some(format!("group {group} and {} more: {error:#}", others.len())),
    }
}

fn is_permanent(error: &Error) -> bool {
    let code = error.downcast_ref::<api::Error>().map(api::Error::code);
    matches!(code, Some(ErrorCode::PermissionDenied | ErrorCode::TooManyCursors))
}
