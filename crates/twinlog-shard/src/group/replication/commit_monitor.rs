//! Notices a leader that cannot commit, whatever the cause, so that its status does not claim a healthy group, and it logs no
//! append that would time out.

use std::time::Duration;

use twinlog_consensus::{CommitMode, LogIndex, MonotonicTime};

use crate::context::ShardContext;
use crate::group::Group;

/// A call with the default timeout fails during a stall of this length.
const MAX_STALL_DURATION: Duration = Duration::from_secs(5);
/// An append is logged only if its remaining time is this many times as long as its group has gone without a commit. It must
/// outlast the flush in progress, and then its own.
const STALLS_PER_TIMEOUT: u32 = 3;

#[derive(Default)]
pub(crate) struct CommitMonitor {
    /// Set while a leader has uncommitted entries: its commit index, and since when that has not advanced.
    waiting: Option<(LogIndex, MonotonicTime)>,
    /// Takes the place of `waiting` while the entries wait only for the witness store.
    waiting_for_store: Option<(LogIndex, MonotonicTime)>,
    /// The end of the last election, fence or move.
    serving_since: Option<MonotonicTime>,
}

impl Group {
    pub fn observe_commits(&mut self, now: MonotonicTime) {
        let commit_index = self.replica.get_commit_index();
        let is_waiting = self.leader_state.is_some() && commit_index != self.replica.get_log().get_last_index();
        let is_waiting_for_store = self.is_waiting_for_store();
        let update_wait = |wait: Option<(LogIndex, MonotonicTime)>, is_active: bool| {
            let unchanged_wait = wait.filter(|(previous_index, _)| *previous_index == commit_index);
            (is_waiting && is_active).then(|| unchanged_wait.unwrap_or((commit_index, now)))
        };
        let monitor = &mut self.commit_monitor;
        monitor.waiting = update_wait(monitor.waiting, !is_waiting_for_store);
        monitor.waiting_for_store = update_wait(monitor.waiting_for_store, is_waiting_for_store);
        let is_serving = matches!(self.replica.get_commit_mode(), Some(CommitMode::Paired | CommitMode::Solo));
        monitor.serving_since = is_serving.then(|| monitor.serving_since.unwrap_or(now));
    }

    /// Flushed solo entries wait for the witness store. That time is no stall of a disk or of the peer.
    fn is_waiting_for_store(&self) -> bool {
        self.replica.get_unrecorded_position().or(self.replica.get_unprobed_position()).is_some()
            && !self.replica.has_pending_writes()
    }

    /// Returns whether an entry that is logged now would probably commit after `deadline`, because of a disk, the peer or the
    /// holder. A delay below `fence_timeout` predicts nothing, and neither does one before the last fence.
    pub fn would_commit_after(&self, context: &ShardContext, deadline: MonotonicTime) -> bool {
        let (now, monitor) = (context.now.monotonic, &self.commit_monitor);
        let Some(((observed_index, since), serving_since)) = monitor.waiting.zip(monitor.serving_since) else {
            return false;
        };
        let is_too_long = |start_time: MonotonicTime, factor| {
            let delay = now.duration_since(start_time.max(serving_since));
            delay >= context.config.fence_timeout && now + delay * factor >= deadline
        };
        (observed_index == self.replica.get_commit_index() && is_too_long(since, STALLS_PER_TIMEOUT))
            || self.calls.find_oldest_logging_time().is_some_and(|time| is_too_long(time, 1))
    }

    /// Returns whether this paired leader has had an uncommitted entry, and no commit, since `start_time`.
    pub fn is_stalled_since(&self, start_time: MonotonicTime) -> bool {
        self.replica.get_commit_mode() == Some(CommitMode::Paired)
            && self.commit_monitor.waiting.is_some_and(|(_, since)| since <= start_time)
    }

    /// Returns why the calls of a leader have waited for the witness store for [`MAX_STALL_DURATION`], or would have.
    pub fn describe_store_stall(&self, context: &ShardContext) -> Option<String> {
        let now = context.now.monotonic;
        let is_write_overdue =
            self.commit_monitor.waiting_for_store.is_some_and(|(_, since)| now >= since + MAX_STALL_DURATION);
        (is_write_overdue || (self.has_lost_peer() && context.witness.are_solo_reads_overdue(now, MAX_STALL_DURATION)))
            .then(|| {
                format!("the leader needs the witness store, which has confirmed nothing for {MAX_STALL_DURATION:?}")
            })
    }

    /// Returns why a leader that should be able to commit has been unable to for [`MAX_STALL_DURATION`].
    pub fn describe_commit_stall(&self, context: &ShardContext) -> Option<String> {
        let paired_node_id = match self.replica.get_commit_mode()? {
            CommitMode::Paired => self.replica.get_peer().map(|peer| peer.node_id),
            CommitMode::Solo => None,
            CommitMode::Fencing | CommitMode::Moving => return None,
        };
        let now = context.now.monotonic;
        let flush_duration = now.duration_since(context.storage.get_flush_start_time().unwrap_or(now));
        if flush_duration >= MAX_STALL_DURATION {
            return Some(format!("a flush of the leader's disk has not finished for {MAX_STALL_DURATION:?}"));
        }
        if let Some(node_id) = paired_node_id
            && context.peers.get_report(node_id).is_some_and(|report| report.flush_duration >= MAX_STALL_DURATION)
        {
            return Some(format!("the disk of node {node_id} has stalled for {MAX_STALL_DURATION:?}"));
        }
        if self.is_waiting_for_store() {
            return None;
        }
        let (_, since) = self.commit_monitor.waiting?;
        (now.duration_since(since) >= MAX_STALL_DURATION)
            .then(|| format!("no entry has committed for {MAX_STALL_DURATION:?}"))
    }
}
