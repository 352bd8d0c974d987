//! Sends a leader's log to its followers.
//!
//! Each follower has a [`Stream`]. A live stream sends new entries at the end of each loop iteration, within the
//! window of its node pair. A stream that is behind is queued in [`catch_up`], or receives segments in [`bulk`].

mod bulk;
mod catch_up;
pub(crate) mod commit_monitor;
mod full_follower;
mod holding;
mod partial_catch_up;

use std::mem;

use smallvec::SmallVec;
use twinlog_consensus::{
    CommitMode, Entries, Entry, EntryPayload, FollowerProgress, LogIndex, MonotonicTime, ReplicaId,
};
use twinlog_storage::{Lookup, ReadId};

pub(crate) use self::bulk::SnapshotContext;
use self::partial_catch_up::StepState;
use super::Group;
use crate::context::ShardContext;
use crate::peers::frame::Item;

/// The payload of one message, which bounds how long one group can occupy a link.
pub(super) const MAX_MESSAGE_BYTES: usize = 256 << 10;
/// A peer that lacks more committed bytes than this is fenced until it has caught up (R1).
const MAX_PAIRED_BACKLOG_BYTES: u64 = 64 << 10;
/// The same for a peer whose disk is full. The backlogs of all its groups must fit into its reserve file.
pub(super) const MAX_FULL_PEER_BACKLOG_BYTES: u64 = 2 << 10;
/// A follower that lacks more bytes than this is not paired with (R7).
const MAX_REJOIN_LAG_BYTES: u64 = 4 << 20;

/// A follower learns of a commit with the next entry, or once the log has not grown for about this long.
const COMMIT_NOTICE_DELAY: std::time::Duration = std::time::Duration::from_millis(150);

/// How a follower receives the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The follower is behind, and the stream waits for nothing.
    Behind,
    /// The stream waits for a grant of entries.
    Queued,
    /// The next entries are being read from disk.
    Reading(ReadId),
    /// The stream waits for the grant of a state sync.
    AwaitingStateSync,
    Syncing,
    /// The follower holds the entries that it was sent, and gets no more until the barrier (X23).
    Held,
    /// Like `Held`, for a state sync whose snapshot is staged up to this index.
    SnapshotHeld(LogIndex),
    /// The follower was sent the whole log when it ended at this index.
    Live(LogIndex),
}

impl Phase {
    /// Returns whether storage runs the group's state sync for this stream.
    pub fn has_state_sync(self) -> bool {
        matches!(self, Self::Syncing | Self::SnapshotHeld(_))
    }
}

/// The sending state for one synchronized follower.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stream {
    pub follower: ReplicaId,
    pub phase: Phase,
    /// Set while the group is in the peer's `blocked_groups`.
    pub is_blocked: bool,
}

/// The streams of one leader: to its peer, and to its learner.
#[derive(Default)]
pub(crate) struct Streams {
    pub streams: SmallVec<[Stream; 1]>,
    /// Set while a commit notice is scheduled: the last index of the log when that happened.
    commit_notice_index: Option<LogIndex>,
    /// After a failed read or state sync, catch-up resumes at this time.
    retry_at: MonotonicTime,
    /// The end of the time in which the follower of the last stopped stream is expected to synchronize again.
    resynchronization_deadline: MonotonicTime,
    /// The last state sync to each follower that has not been live since.
    last_state_syncs: Vec<bulk::StateSync>,
    /// A follower that had no space for its backlog at the last barrier, and has not been live since. It holds nothing, because
    /// it can free space only by applying entries, and credits stay exposed while its rack is full.
    unordered_follower: Option<ReplicaId>,
}

impl Streams {
    fn find_stream(&mut self, follower: ReplicaId) -> Option<&mut Stream> {
        self.streams.iter_mut().find(|stream| stream.follower == follower)
    }

    pub fn get_phase(&self, follower: ReplicaId) -> Option<Phase> {
        self.streams.iter().find(|stream| stream.follower == follower).map(|stream| stream.phase)
    }

    pub fn has_failed_state_sync(&self, follower: ReplicaId) -> bool {
        self.last_state_syncs
            .iter()
            .any(|state_sync| state_sync.follower == follower && !state_sync.retry_delay.is_zero())
    }

    /// Returns whether a stream has just stopped, as it does after each snapshot.
    pub fn is_resynchronizing(&self, now: MonotonicTime) -> bool {
        now < self.resynchronization_deadline
    }

    pub fn set_phase(&mut self, follower: ReplicaId, phase: Phase) {
        if let Some(stream) = self.find_stream(follower) {
            stream.phase = phase;
        }
    }
}

impl Group {
    /// Sends what each follower is due.
    pub fn replicate_log(&mut self, context: &mut ShardContext) {
        if self.leader_state.is_none() {
            return;
        }
        self.replicate_to_holder(context);
        for follower in [self.replica.get_peer(), self.replica.get_learner()].into_iter().flatten() {
            if let Some(progress) = self.replica.get_follower_progress(follower) {
                self.replicate_to_follower(context, follower, progress);
            }
        }
    }

    /// Ends all streams, because the replica no longer leads.
    pub fn stop_streams(&mut self, context: &mut ShardContext) {
        (self.streams.last_state_syncs, self.streams.unordered_follower) = (Vec::new(), None);
        context.credit_order.exposures.remove_group(self.id);
        for stream in mem::take(&mut self.streams.streams) {
            self.release_stream(context, stream);
        }
    }

    pub(super) fn schedule_commit_notice(&mut self, context: &mut ShardContext) {
        if self.streams.commit_notice_index.is_none() {
            self.streams.commit_notice_index = Some(self.replica.get_log().get_last_index());
            context.scheduler.schedule_commit_notice(context.now.monotonic + COMMIT_NOTICE_DELAY, self.id);
        }
    }

    /// Sends the commit index to the followers that have not learned it from a later entry.
    pub fn send_commit_notice(&mut self, context: &mut ShardContext) {
        let last_index = self.replica.get_log().get_last_index();
        if self.streams.commit_notice_index.take() != Some(last_index) {
            // A later entry has carried a commit index. So a busy group costs no packets for notices.
            return self.schedule_commit_notice(context);
        }
        self.send_commit_to_holder(context);
        for stream in self.streams.streams.clone() {
            let is_due = self.replica.get_follower_progress(stream.follower).is_some_and(|p| p.is_commit_index_due);
            if is_due && (stream.is_blocked || matches!(stream.phase, Phase::Live(_))) {
                self.send_append(context, stream.follower, Entries::new());
            }
        }
    }

    /// Returns whether a follower that is not live lacks too much to hold up commits for it (R1).
    pub fn is_far_behind(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        let Some(progress) = self.replica.get_follower_progress(follower) else { return false };
        if self.is_stream_live(follower) {
            return false;
        }
        if self.must_hold(context, follower) {
            return true;
        }
        // A new leader's commit index may lag, but earlier epochs are what a follower can have missed.
        let epoch_start_index = self.replica.get_log().get_runs().last().map_or(LogIndex(0), |run| run.first_index);
        let backlog_end_index = self.replica.get_commit_index().max(epoch_start_index);
        let log = context.get_log(self.id);
        let backlog_bytes = log
            .get_bytes_after(progress.next_index.get_previous())
            .saturating_sub(log.get_bytes_after(backlog_end_index));
        let is_full = context.peers.is_disk_full(follower);
        let max_bytes = if is_full { MAX_FULL_PEER_BACKLOG_BYTES } else { MAX_PAIRED_BACKLOG_BYTES };
        progress.next_index < log.get_first_sendable_index() || backlog_bytes > max_bytes
    }

    /// Returns whether `follower` has been sent the whole log.
    pub fn is_stream_live(&self, follower: ReplicaId) -> bool {
        matches!(self.streams.get_phase(follower), Some(Phase::Live(_)))
    }

    /// Returns whether `follower` lacks only entries that were appended while it was live (R7).
    pub fn is_nearly_caught_up(&self, context: &ShardContext, follower: ReplicaId) -> bool {
        let Some(Phase::Live(live_index)) = self.streams.get_phase(follower) else { return false };
        self.replica.get_follower_progress(follower).is_some_and(|progress| {
            // Without the witness, only the rejoin makes the entries sendable that a holder has not confirmed.
            let log = context.get_log(self.id);
            let lag_bytes = log
                .get_bytes_after(progress.durable_index)
                .saturating_sub(log.get_bytes_after(progress.sendable_index));
            progress.durable_index >= live_index && lag_bytes <= MAX_REJOIN_LAG_BYTES
        })
    }

    /// Ends the stream to `follower`, whose progress the replica has reset.
    pub fn stop_stream(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        if let Some(position) = self.streams.streams.iter().position(|stream| stream.follower == follower) {
            let stream = self.streams.streams.remove(position);
            self.streams.resynchronization_deadline = context.now.monotonic + context.config.link_timeout;
            self.release_stream(context, stream);
        }
    }

    fn get_next_index(&self, follower: ReplicaId) -> Option<LogIndex> {
        self.replica.get_follower_progress(follower).map(|progress| progress.next_index)
    }

    fn release_stream(&self, context: &mut ShardContext, stream: Stream) {
        if stream.phase.has_state_sync() {
            context.storage.cancel_state_sync(self.id);
            context.catch_up.record_state_sync_end(self.id);
        }
        context.credit_order.exposures.record_lost_stream(self.id);
    }

    fn replicate_to_follower(&mut self, context: &mut ShardContext, follower: ReplicaId, progress: FollowerProgress) {
        self.track_exposure(context, follower, progress);
        let phase = self.streams.get_phase(follower).unwrap_or_else(|| {
            let stream = Stream { follower, phase: Phase::Behind, is_blocked: false };
            self.streams.streams.push(stream);
            Phase::Behind
        });
        if context.peers.has_full_disk()
            && self.is_out_of_space(context, follower, progress)
            && !self.sends_step_to_full_follower(context, follower, progress.next_index)
        {
            self.replicate_without_entries(context, follower, progress);
            return self.renew_fence_for_cursor(context, follower, progress.next_index);
        }
        let mut is_step_due = false;
        if phase == Phase::Behind {
            let state = self.advance_step(context, follower, progress.next_index);
            is_step_due = state == StepState::Sending;
            if state != StepState::Sending {
                self.renew_fence_for_cursor(context, follower, progress.next_index);
            }
            if state == StepState::Waiting {
                return self.request_reconcile_at_tick(context);
            }
        }
        let is_paired = || {
            (self.replica.get_commit_mode() == Some(CommitMode::Paired) || self.replica.is_bypassing_peer())
                && self.replica.get_peer() == Some(follower)
                && !self.must_hold(context, follower)
        };
        match phase {
            Phase::Live(_) => self.send_without_pacing(context, follower),
            Phase::Behind | Phase::Queued if context.now.monotonic < self.streams.retry_at => {
                self.request_reconcile_at_tick(context)
            }
            Phase::Behind | Phase::Queued if is_paired() => self.send_without_pacing(context, follower),
            Phase::Behind if is_step_due || self.is_state_sync_due(context, follower) => {
                self.queue_catch_up(context, follower)
            }
            Phase::Behind => self.request_reconcile_at_tick(context),
            Phase::Queued | Phase::Reading(_) | Phase::AwaitingStateSync | Phase::Syncing => {}
            Phase::Held | Phase::SnapshotHeld(_) => {}
        }
    }

    /// Sends entries, a read round or nothing, as far as the window allows.
    fn send_without_pacing(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        while let Some(progress) = self.replica.get_follower_progress(follower) {
            let has_entries = progress.next_index <= progress.sendable_index;
            if !has_entries && !progress.is_read_round_due {
                if progress.is_commit_index_due {
                    self.schedule_commit_notice(context);
                }
                self.mark_live(context, follower, progress.sendable_index);
                return;
            }
            let (Some(has_window), Some(stream)) =
                (context.peers.has_window(&context.config, follower), self.streams.find_stream(follower))
            else {
                return;
            };
            context.peers.expect_frame(context.now.monotonic, follower);
            if !has_window {
                if !mem::replace(&mut stream.is_blocked, true) {
                    context.peers.wait_for_window(follower.node_id, self.id);
                }
                // The follower can move entries out of its memory only once it knows that they are committed.
                if progress.is_commit_index_due {
                    self.schedule_commit_notice(context);
                }
                return;
            }
            if !has_entries {
                self.send_append(context, follower, Entries::new());
            } else if self.send_next_entries(context, follower, MAX_MESSAGE_BYTES).is_none() {
                return;
            }
        }
    }

    fn mark_live(&mut self, context: &mut ShardContext, follower: ReplicaId, last_index: LogIndex) {
        if let Some(stream) =
            self.streams.find_stream(follower).filter(|stream| !matches!(stream.phase, Phase::Live(_)))
        {
            stream.phase = Phase::Live(last_index);
            self.streams.last_state_syncs.retain(|state_sync| state_sync.follower != follower);
            self.streams.unordered_follower.take_if(|unordered| *unordered == follower);
            // The records that a repair cursor has held can fill the disk, also after its deletion.
            if self.replica.get_learner().is_none() && context.get_log(self.id).get_state().has_ledger() {
                context.storage.release_compaction_hold(self.id);
            }
            if self.replica.get_commit_mode() == Some(CommitMode::Solo) {
                self.request_reconcile(context);
            }
        }
    }

    /// Sends about `max_bytes` of entries from memory, and returns their size. Otherwise the stream changes its
    /// phase to wait for them.
    fn send_next_entries(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        max_bytes: usize,
    ) -> Option<usize> {
        let next_index = self.get_next_index(follower)?;
        let mut entries = mem::take(&mut context.entry_buffer);
        let sent_bytes = match context.storage.read_entries(self.id, next_index, max_bytes, &mut entries) {
            Ok(Lookup::Ready(())) => Some(self.send_entries(context, follower, &mut entries)),
            Ok(Lookup::Pending(read_id)) => {
                context.catch_up.add_entry_read(read_id, self.id, follower);
                self.streams.set_phase(follower, Phase::Reading(read_id));
                None
            }
            Err(error) => {
                self.restart_after_failure(context, follower, &error);
                None
            }
        };
        context.entry_buffer = entries;
        sent_bytes
    }

    /// Sends and removes `entries` as far as they are sendable, and returns their size.
    fn send_entries(&mut self, context: &mut ShardContext, follower: ReplicaId, entries: &mut Vec<Entry>) -> usize {
        let sendable_index = self.replica.get_follower_progress(follower).map_or(LogIndex(0), |p| p.sendable_index);
        let entries: Entries = entries.drain(..).take_while(|entry| entry.index <= sendable_index).collect();
        let get_size = |entry: &Entry| match &entry.payload {
            EntryPayload::Command(command) => command.len(),
            EntryPayload::EpochStart(start) => size_of_val(&**start),
        };
        let size = entries.iter().map(get_size).sum();
        if self.must_hold(context, follower) {
            context.credit_order.exposures.add_held_bytes(self.id, size as u64);
        }
        self.send_append(context, follower, entries);
        size
    }

    fn send_append(&mut self, context: &mut ShardContext, follower: ReplicaId, entries: Entries) {
        let is_timed =
            |entry: &&Entry| entry.index > self.replica.get_commit_index() || self.replica.is_bypassing_peer();
        // A deferred flush says nothing about the follower's speed.
        if let Some(entry) = entries.last().filter(is_timed).filter(|_| !context.storage.are_new_writes_deferrable()) {
            context.stages.record_sent_entries(context.now.monotonic, follower.node_id, self.id, entry.index);
        }
        match self.replica.build_append(follower, entries) {
            Ok(message) if self.must_hold(context, follower) => {
                context.peers.send_to_replica(follower, &Item::HeldAppend { group_id: self.id, message })
            }
            Ok(message) => context.peers.send_to_replica(follower, &Item::Consensus { group_id: self.id, message }),
            Err(error) => self.restart_after_failure(context, follower, &error),
        }
    }

    /// Resynchronizes with `follower`, and resumes its catch-up after a pause.
    fn restart_after_failure(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        error: &dyn std::fmt::Display,
    ) {
        tracing::debug!(group = self.id.0, %follower, %error, "restarting replication");
        self.streams.retry_at = context.now.monotonic + context.config.fence_timeout;
        self.streams.set_phase(follower, Phase::Behind);
        self.resynchronize_with(context, follower);
        self.request_reconcile(context);
    }
}
