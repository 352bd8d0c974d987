//! The entries and the reads of solo leaders that wait for a call on the node's record (R8, R9, T2).

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogPosition, MonotonicTime, RecordRound, RollbackGuard, WriteRequestId};

use super::interface::WitnessEvent;
use crate::replica_handle::ReplicaHandle;

/// Solo leaders log no further call after this time without a confirmation, because uncommitted entries stay in memory.
/// The round trip of a slow store is added.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Nor do they log while unconfirmed commands take this fraction of the memory budget. Paired groups need the rest of the
/// quarter that uncommitted entries may take.
const MEMORY_BUDGET_DIVISOR: u64 = 16;

type Positions = Vec<(ReplicaHandle, LogPosition)>;

/// The ends of the logs that wait for the confirmation of one `request`.
struct EntryBatch<R> {
    request: R,
    requested_at: MonotonicTime,
    /// The value of [`RecordWaits::logged_bytes`] before the first entry.
    start_bytes: u64,
    positions: Positions,
}

/// The entries that wait for one kind of call. `R` identifies a call.
struct BatchQueue<R> {
    /// The positions that were logged in this loop iteration.
    new_positions: Positions,
    /// In the order of their requests.
    batches: VecDeque<EntryBatch<R>>,
    last_confirmed_at: MonotonicTime,
}

impl<R> Default for BatchQueue<R> {
    fn default() -> Self {
        Self { new_positions: Vec::new(), batches: VecDeque::new(), last_confirmed_at: MonotonicTime::default() }
    }
}

impl<R: Copy + PartialEq> BatchQueue<R> {
    fn submit_positions(&mut self, now: MonotonicTime, start_bytes: u64, make_request: impl FnOnce() -> R) {
        if self.new_positions.is_empty() {
            return;
        }
        let (request, positions) = (make_request(), mem::take(&mut self.new_positions));
        match self.batches.back_mut().filter(|batch| batch.request == request) {
            Some(batch) => batch.positions.extend(positions),
            None => self.batches.push_back(EntryBatch { request, requested_at: now, start_bytes, positions }),
        }
    }

    /// Removes the first batch if it is confirmed, and returns its positions and how long they have waited.
    fn pop_confirmed_batch(
        &mut self,
        now: MonotonicTime,
        is_confirmed: impl FnOnce(R) -> bool,
    ) -> Option<(Positions, Duration)> {
        let batch = self.batches.pop_front_if(|batch| is_confirmed(batch.request))?;
        self.last_confirmed_at = now;
        Some((batch.positions, now.duration_since(batch.requested_at)))
    }

    fn get_start_bytes(&self) -> u64 {
        self.batches.front().map_or(u64::MAX, |batch| batch.start_bytes)
    }

    fn is_overdue(&self, now: MonotonicTime, timeout: Duration) -> bool {
        let start_time = self.batches.front().map(|batch| batch.requested_at.max(self.last_confirmed_at));
        start_time.is_some_and(|start_time| now >= start_time + timeout)
    }
}

/// What the groups of a node wait for.
#[derive(Default)]
pub(crate) struct RecordWaits {
    writes: BatchQueue<WriteRequestId>,
    probes: BatchQueue<RecordRound>,
    is_background_write_due: bool,
    /// One of the new positions in `writes` starts a tail epoch.
    is_epoch_write_due: bool,
    /// The latest request of the holder that skips the call spacing.
    urgent_request_id: Option<WriteRequestId>,
    /// The total size of the commands that solo leaders have logged, and its value at the last request.
    logged_bytes: u64,
    requested_bytes: u64,
    next_round: RecordRound,
    requested_round: RecordRound,
    confirmed_round: RecordRound,
    /// The last time at which a round was confirmed, or the node requested no periodic rounds.
    round_confirmed_at: MonotonicTime,
    /// The groups in which a call waits for a round, or for the end of a timeout of the confirmations.
    waiting_groups: BTreeSet<GroupId>,
    /// The groups whose wait a confirmation has ended.
    resumed_groups: BTreeSet<GroupId>,
}

impl RecordWaits {
    pub(super) fn new(guard: &RollbackGuard) -> Self {
        Self { next_round: guard.get_next_round(), ..Self::default() }
    }

    /// Returns the round of a call that arrives now.
    pub fn get_next_round(&self) -> RecordRound {
        self.next_round
    }

    /// Returns whether `round` is confirmed. Otherwise requests it, and resumes `group_id` after the next confirmation.
    pub fn require_round(&mut self, group_id: GroupId, round: RecordRound) -> bool {
        let is_confirmed = round <= self.confirmed_round;
        if !is_confirmed {
            self.requested_round = self.requested_round.max(round);
            self.waiting_groups.insert(group_id);
        }
        is_confirmed
    }

    /// Requests a write of the record that covers the log of `handle` up to `position`.
    pub fn request_write(&mut self, handle: ReplicaHandle, position: LogPosition) {
        self.writes.new_positions.push((handle, position));
    }

    /// Does the same for the first entry of a tail epoch, which needs no further write and so skips the call spacing.
    pub fn request_epoch_write(&mut self, handle: ReplicaHandle, position: LogPosition) {
        self.request_write(handle, position);
        self.is_epoch_write_due = true;
    }

    /// See [`RollbackGuard::expedite_write`].
    pub fn expedite_write(&mut self, request_id: WriteRequestId) {
        self.urgent_request_id = Some(request_id);
    }

    /// Requests a call that is sent after the append of the entry at `position`.
    pub fn request_probe(&mut self, handle: ReplicaHandle, position: LogPosition) {
        self.probes.new_positions.push((handle, position));
    }

    /// Requests a write of the record for which no reply waits.
    pub fn request_background_write(&mut self) {
        self.is_background_write_due = true;
    }

    /// Accounts for a command of a solo leader.
    pub fn record_logged_bytes(&mut self, byte_count: usize) {
        self.logged_bytes += byte_count as u64;
    }

    /// See [`super::WitnessDriver::require_capacity`].
    pub(super) fn require_capacity(
        &mut self,
        now: MonotonicTime,
        round_trip: Duration,
        memory_budget_bytes: u64,
        group_id: GroupId,
    ) -> bool {
        let confirmed_bytes =
            self.requested_bytes.min(self.writes.get_start_bytes()).min(self.probes.get_start_bytes());
        let must_wait = self.is_confirmation_overdue(now, CONFIRMATION_TIMEOUT + round_trip)
            || self.logged_bytes - confirmed_bytes >= memory_budget_bytes / MEMORY_BUDGET_DIVISOR;
        if must_wait {
            self.waiting_groups.insert(group_id);
        }
        !must_wait
    }

    pub fn is_confirmation_overdue(&self, now: MonotonicTime, timeout: Duration) -> bool {
        self.writes.is_overdue(now, timeout) || self.probes.is_overdue(now, timeout)
    }

    /// Returns for how long the periodic rounds of a node with a solo leader have had no confirmation.
    pub(super) fn get_unconfirmed_duration(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.round_confirmed_at)
    }

    /// Passes the requests of this loop iteration to `guard`.
    pub(super) fn submit_requests(&mut self, now: MonotonicTime, guard: &mut RollbackGuard, has_solo_leader: bool) {
        if !has_solo_leader {
            self.round_confirmed_at = now;
        }
        guard.request_round(self.requested_round);
        if mem::take(&mut self.is_background_write_due) {
            guard.request_write(now);
        }
        let start_bytes = mem::replace(&mut self.requested_bytes, self.logged_bytes);
        self.writes.submit_positions(now, start_bytes, || guard.request_write_for_commit(now));
        let epoch_batch = mem::take(&mut self.is_epoch_write_due).then(|| self.writes.batches.back()).flatten();
        for request_id in epoch_batch.map(|batch| batch.request).into_iter().chain(self.urgent_request_id.take()) {
            guard.expedite_write(request_id);
        }
        self.probes.submit_positions(now, start_bytes, || guard.request_round_for_entries());
    }

    /// Returns the next effect of what `guard` has confirmed. Drain it after each call of the guard that can start a round.
    pub(super) fn poll_event(&mut self, now: MonotonicTime, guard: &RollbackGuard) -> Option<WitnessEvent> {
        self.next_round = guard.get_next_round();
        if mem::replace(&mut self.confirmed_round, guard.get_confirmed_round()) != self.confirmed_round {
            self.round_confirmed_at = now;
            self.resumed_groups.append(&mut self.waiting_groups);
        }
        if let Some((positions, wait_duration)) =
            self.writes.pop_confirmed_batch(now, |id| guard.is_write_confirmed(id))
        {
            self.resumed_groups.append(&mut self.waiting_groups);
            return Some(WitnessEvent::EntriesRecorded { positions, wait_duration });
        }
        if let Some((positions, wait_duration)) =
            self.probes.pop_confirmed_batch(now, |round| round <= self.confirmed_round)
        {
            return Some(WitnessEvent::EntriesProbed { positions, wait_duration });
        }
        self.resumed_groups.pop_first().map(WitnessEvent::GroupResumed)
    }
}
