//! What a copier of one [`crate::Part`] learns about the others. The parts share nothing but the store and the cluster.
//!
//! A snapshot needs an entry after its time in every group. So each part follows the heads of the other partitions, and
//! seals its groups after their changes too.

use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::context::CopierContext;
use super::{RETRY_DELAY, is_permanent};
use crate::catalog::{Backup, CONCURRENT_FILE_COUNT};
use crate::manifest::ChainKind;
use crate::part::format_parts;
use crate::store::ReplacedDirectoryError;

const CONCURRENT_CALL_COUNT: usize = 256;

/// Returns a logical time that no entry exceeds that is committed now. Waits up to `timeout` for a failing group.
pub(super) async fn read_logical_time(context: &CopierContext, group_count: u32, timeout: Duration) -> Result<u64> {
    let start_time = Instant::now();
    let read_group = |group| async move {
        loop {
            match context.create_client(group).read_status(0).await.map_err(Error::from) {
                Err(error) if start_time.elapsed() < timeout && !is_permanent(&error) => sleep(RETRY_DELAY).await,
                result => return result.with_context(|| format!("group {group} cannot be read")),
            }
        }
    };
    let replies = stream::iter(0..group_count).map(read_group).buffer_unordered(CONCURRENT_CALL_COUNT);
    replies.try_fold(0, async |time, reply| Ok(reply.logical_time.max(time))).await
}

/// Reads the heads of the other parts once per `interval`. With a `timeout`, fails once this part has waited that long
/// for others that store no file.
pub(super) async fn follow_heads(
    context: &CopierContext,
    backup: &Backup,
    interval: Duration,
    timeout: Option<Duration>,
) -> Error {
    let (part, partition_count) = (context.options.part, backup.count_partitions());
    let own_partitions = part.select_range(partition_count);
    let mut last_change_time = Instant::now();
    loop {
        let partitions = (0..partition_count).filter(|partition| !own_partitions.contains(partition));
        let reads = Vec::from_iter(partitions.map(|partition| read_partition(context, backup, partition)));
        let results: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_FILE_COUNT).collect().await;
        let has_changed = results.iter().any(|result| matches!(result, Ok(true)));
        let problem = match results.into_iter().find_map(Result::err) {
            Some(error) if error.is::<ReplacedDirectoryError>() => return error,
            error => error.map(|error| format!("{error:#}")),
        };
        context.progress.send_modify(|progress| progress.finish_poll_of_other_parts(problem.clone()));
        let awaited_partitions = context.progress.borrow().list_awaited_partitions();
        if has_changed || awaited_partitions.is_none() {
            last_change_time = Instant::now();
        }
        if let Some((timeout, partitions)) = timeout.zip(awaited_partitions)
            && last_change_time.elapsed() >= timeout
        {
            let parts = format_parts(&part.find_parts(partitions, partition_count));
            let cause = problem.unwrap_or(format!("the other parts have stored no file. Run these: {parts}"));
            return anyhow!("part {part} is copied, but the backup has no current snapshot after {timeout:?}: {cause}");
        }
        sleep(interval).await;
    }
}

/// Returns whether the partition has a new file.
async fn read_partition(context: &CopierContext, backup: &Backup, partition: u32) -> Result<bool> {
    let mut has_changed = false;
    // A base relies on the log files that precede it, so it is read first.
    for kind in [ChainKind::Base, ChainKind::Log] {
        let cached = context.progress.borrow().get_chain_state(kind, partition).clone();
        let file_number = cached.get_file_number();
        let state = backup.get_chain(kind, partition).load_head_state(cached).await?;
        has_changed |= state.get_file_number() > file_number;
        context.progress.send_if_modified(|progress| {
            progress.set_state_of_other_part(state);
            false
        });
    }
    Ok(has_changed)
}
