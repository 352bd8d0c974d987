//! The entries and the reads of solo leaders that wait for a call on the node's record (R8, R9).

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use twinlog_consensus::{CommitMode, CounterWriter, GroupId, LogPosition, MonotonicTime, RecordRound, WriteRequestId};

use crate::Shard;
use crate::context::{ReplicaHandle, ShardContext};
use crate::group::Group;

/// Solo leaders log no further call after this time without a confirmation, because uncommitted entries stay in memory.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Nor do they log while unconfirmed commands take this fraction of the memory budget. Paired groups need the rest of the
/// quarter that uncommitted entries may take.
const MEMORY_BUDGET_DIVISOR: u64 = 16;

/// The ends of the logs that one write of the record commits.
struct EntryBatch {
    request_id: WriteRequestId,
    requested_at: MonotonicTime,
    /// The value of [`RecordWaits::logged_bytes`] before the first entry.
    start_bytes: u64,
    positions: Vec<(ReplicaHandle, LogPosition)>,
}

/// What the groups of a node wait for.
#[derive(Default)]
pub(crate) struct RecordWaits {
    /// The positions that were logged in this loop iteration.
    new_positions: Vec<(ReplicaHandle, LogPosition)>,
    /// Set if a pair has acknowledged a write with one copy in this loop iteration. No reply waits for that record.
    pub has_unrecorded_reply: bool,
    /// The total size of the commands that solo leaders have logged, and its value at the last request.
    pub logged_bytes: u64,
    requested_bytes: u64,
    /// In the order of their requests.
    batches: VecDeque<EntryBatch>,
    last_confirmed_at: MonotonicTime,
    /// The round of a call that arrives now.
    pub next_round: RecordRound,
    requested_round: RecordRound,
    confirmed_round: RecordRound,
    /// The groups in which a call waits for a round, or for the end of a timeout of the confirmations.
    waiting_groups: BTreeSet<GroupId>,
}

impl RecordWaits {
    /// Returns whether `round` is confirmed. Otherwise requests it, and resumes `group_id` after the next confirmation.
    pub fn require_round(&mut self, group_id: GroupId, round: RecordRound) -> bool {
        let is_confirmed = round <= self.confirmed_round;
        if !is_confirmed {
            self.requested_round = self.requested_round.max(round);
            self.waiting_groups.insert(group_id);
        }
        is_confirmed
    }

    /// Passes the requests of this loop iteration to `writer`.
    pub fn submit_requests(&mut self, now: MonotonicTime, writer: &mut CounterWriter) {
        writer.request_round(self.requested_round);
        if mem::take(&mut self.has_unrecorded_reply) {
            writer.request_write(now);
        }
        let start_bytes = mem::replace(&mut self.requested_bytes, self.logged_bytes);
        if self.new_positions.is_empty() && start_bytes == self.logged_bytes {
            return;
        }
        let (request_id, positions) = (writer.request_write(now), mem::take(&mut self.new_positions));
        match self.batches.back_mut().filter(|batch| batch.request_id == request_id) {
            Some(batch) => batch.positions.extend(positions),
            None => self.batches.push_back(EntryBatch { request_id, requested_at: now, start_bytes, positions }),
        }
    }

    fn get_unconfirmed_bytes(&self) -> u64 {
        self.logged_bytes - self.batches.front().map_or(self.requested_bytes, |batch| batch.start_bytes)
    }

    pub fn is_confirmation_overdue(&self, now: MonotonicTime) -> bool {
        let start_time = self.batches.front().map(|batch| batch.requested_at.max(self.last_confirmed_at));
        start_time.is_some_and(|start_time| now >= start_time + CONFIRMATION_TIMEOUT)
    }
}

impl Shard {
    /// Commits the entries and resumes the calls that the writer has confirmed.
    pub(crate) fn apply_record_confirmations(&mut self) {
        let (context, writer) = (&mut self.context, self.node_record.get_writer());
        let (now, confirmed_round) = (context.now.monotonic, writer.get_confirmed_round());
        context.record_waits.next_round = writer.get_next_round();
        let mut has_progress =
            mem::replace(&mut context.record_waits.confirmed_round, confirmed_round) != confirmed_round;
        while let Some(batch) =
            context.record_waits.batches.pop_front_if(|batch| writer.is_write_confirmed(batch.request_id))
        {
            has_progress = true;
            context.record_waits.last_confirmed_at = now;
            context.stages.record_probe_wait(now.duration_since(batch.requested_at));
            for (handle, position) in batch.positions {
                if let Some(group) = self.groups.get_by_handle(handle) {
                    group.step_replica(context, |replica, step_context| {
                        replica.handle_entries_recorded(step_context, position)
                    });
                }
            }
        }
        if has_progress {
            for group_id in mem::take(&mut context.record_waits.waiting_groups) {
                if let Some(group) = self.groups.get_mut(group_id) {
                    group.calls.has_new_proof = true;
                    group.mark_ready(context);
                }
            }
        }
    }
}

impl Group {
    pub fn is_solo(&self) -> bool {
        self.replica.get_commit_mode() == Some(CommitMode::Solo)
    }

    /// Requests the write of the record that commits a solo leader's new entries.
    pub fn request_record_write(&mut self, context: &mut ShardContext) {
        if let Some(position) = self.replica.get_unrecorded_position()
            && mem::replace(&mut self.record_requested_position, position) != position
        {
            context.record_waits.new_positions.push((self.get_handle(), position));
        }
    }

    /// Returns whether the leader may log a call. Otherwise the group is resumed after the next confirmation.
    pub fn check_record_progress(&self, context: &mut ShardContext) -> bool {
        let waits = &mut context.record_waits;
        let must_wait = self.is_solo()
            && (waits.is_confirmation_overdue(context.now.monotonic)
                || waits.get_unconfirmed_bytes() >= context.storage.get_memory_budget_bytes() / MEMORY_BUDGET_DIVISOR);
        if must_wait {
            waits.waiting_groups.insert(self.id);
        }
        !must_wait
    }
}
