//! The leader of a tail epoch: its appends to the holder (T1, T2), a change of holder (T6) and the release (T7).

use std::collections::VecDeque;

use super::{Replica, bypass::AwaitedEchoes};
use crate::tail::extend_checksum;
use crate::{
    CommitMode, Context, Entries, Entry, HolderProgress, LogIndex, LogPosition, NodeId, Output, ProcessId, ReplicaId,
    RequestError, TailAcknowledgement, TailAppend, TailBinding, TailId, TailRelease, TailReply, TailReplyBody,
    TailRequest, TailRequestBody,
};

/// What the leader of a tail epoch has sent to the holder, and what that and the witness have confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct TailWriter {
    pub holder: ProcessId,
    /// The commit position at the start of the epoch.
    first_base: LogPosition,
    base_index: LogIndex,
    pub durable_index: LogIndex,
    /// The running checksum at each index from `durable_index` to the highest that was ever sent.
    checksums: VecDeque<u64>,
    next_index: LogIndex,
    /// The last entry after whose append the witness has answered a probe, or a bypassed peer has echoed a round.
    pub probed_index: LogIndex,
    /// Set in a bypass epoch.
    pub awaited_echoes: Option<AwaitedEchoes>,
    sent_read_round: u64,
    pub confirmed_read_round: u64,
    /// The read round after whose echo the leader resigns (T11).
    pub resignation_round: Option<u64>,
    release: Release,
    is_rejected: bool,
    is_delayed: bool,
    is_retained: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Release {
    NotRequested,
    Due,
    Sent,
}

impl TailWriter {
    pub fn new(holder: ProcessId, first_base: LogPosition, is_bypass: bool) -> Self {
        let base_index = first_base.index;
        Self {
            holder,
            first_base,
            base_index,
            durable_index: base_index,
            checksums: VecDeque::from([0]),
            next_index: base_index.get_next(),
            probed_index: LogIndex(0),
            awaited_echoes: is_bypass.then(AwaitedEchoes::default),
            sent_read_round: 0,
            confirmed_read_round: 0,
            resignation_round: None,
            release: Release::NotRequested,
            is_rejected: false,
            is_delayed: false,
            is_retained: false,
        }
    }

    /// A holder that rejects a tail sends its last checksum first.
    pub fn allows_resignation(&self) -> bool {
        self.resignation_round.is_some_and(|round| self.is_rejected || self.confirmed_read_round >= round)
    }

    pub fn build_release(&self, tail_id: TailId, peer: ProcessId) -> Output {
        let body = TailRequestBody::Release(TailRelease {
            holder_boot_id: self.holder.boot_id,
            base: self.first_base,
            peer_replica_id: peer.replica_id,
            peer_boot_id: peer.boot_id,
        });
        Output::SendToHolder { holder: self.holder.replica_id, request: Box::new(TailRequest { tail_id, body }) }
    }

    fn only_moves_indexes(&self, acknowledgement: TailAcknowledgement) -> bool {
        !acknowledgement.is_released
            && self.resignation_round.is_none()
            && self.get_checksum(acknowledgement.durable_index) == Some(acknowledgement.checksum)
    }

    fn get_checksum(&self, index: LogIndex) -> Option<u64> {
        self.checksums.get(index.0.checked_sub(self.durable_index.0)? as usize).copied()
    }
}

impl Replica {
    /// Returns the holder of a leader's current epoch, if that is a tail epoch.
    pub fn get_holder(&self) -> Option<ProcessId> {
        Some(self.get_tail_writer()?.holder)
    }

    /// Declares a leader's last entry a time mark, which no client has asked for. If it is the only command that is
    /// uncommitted at the next fence, the peer can still take over by itself (T5).
    pub fn declare_time_mark(&mut self) {
        self.declare_background_commands(self.log.get_last_index().get_previous());
    }

    /// Declares that a leader's entries after `previous_index` change nothing that its clients have written. Unless they
    /// follow an uncommitted command, the peer can take over by itself from a tail with them (T5, T9).
    pub fn declare_background_commands(&mut self, previous_index: LogIndex) {
        let Some(leadership) = &mut self.leadership else { return };
        let is_epoch_start = previous_index == leadership.epoch_start_index;
        let committed_end = if is_epoch_start { self.commit_index.get_next() } else { self.commit_index };
        if leadership.tail.is_none() || previous_index <= committed_end {
            leadership.time_mark_index = self.log.get_last_index();
        }
    }

    /// Returns what the leader of a tail epoch has to send to its holder. Poll it after any call on a leader.
    pub fn get_holder_progress(&self) -> Option<HolderProgress> {
        let (leadership, tail) = (self.leadership.as_ref()?, self.get_tail_writer()?);
        let is_append_due = tail.next_index <= self.log.get_last_index()
            || tail.release == Release::Due
            || leadership.reads.is_round_requested_after(tail.sent_read_round);
        Some(HolderProgress {
            holder: tail.holder,
            base_index: tail.base_index,
            durable_index: tail.durable_index,
            next_index: tail.next_index,
            is_append_due: is_append_due && !tail.is_rejected,
            is_rejected: tail.is_rejected,
            is_delayed: tail.is_delayed,
            is_retained: tail.is_retained,
        })
    }

    /// Returns the commit index if a retained tail continues the peer's log up to there, and otherwise 0 (T6).
    pub fn get_tail_index(&self) -> LogIndex {
        let is_protected = self.get_tail_writer().is_some_and(|tail| {
            tail.is_retained
                && tail.base_index <= self.get_replicated_index()
                && !tail.is_rejected
                && self.get_commit_mode() == Some(CommitMode::Solo)
                && self.get_peer().is_some()
        });
        if is_protected { self.commit_index } else { LogIndex(0) }
    }

    /// Builds the request that makes a holder delete the tails which the replica knows to be obsolete (T8).
    pub fn build_tail_deletion(&self) -> Option<TailRequest> {
        let (_, rank) = self.hard_state.newest_register.filter(|(store_id, _)| *store_id == self.config.store_id)?;
        let includes_retained = self.are_earlier_epochs_protected();
        let tail_id = TailId { generation: rank.generation, epoch: rank.last_epoch };
        Some(TailRequest { tail_id, body: TailRequestBody::DeleteEarlierTails { includes_retained } })
    }

    /// Builds the answer to a holder whose tail `tail_id` ends at `last`, if this leader's log has every committed entry
    /// of that tail on two disks (T8).
    pub fn approve_tail_deletion(&self, tail_id: TailId, last: LogPosition) -> Option<TailRequest> {
        // A forced recovery has kept that generation only up to the end of its last run.
        let mut run_ends = self.log.get_runs().iter().rev().zip(self.log.iterate_run_ends());
        let is_in_log = tail_id.generation == self.hard_state.generation
            || run_ends.find(|(run, _)| run.start.generation == tail_id.generation).is_some_and(|(_, end)| end >= last);
        (is_in_log && tail_id < self.get_own_tail_id() && self.are_earlier_epochs_protected())
            .then_some(TailRequest { tail_id, body: TailRequestBody::Delete { last } })
    }

    /// Returns whether the replica leads, and the peer's log and the current tail reach its epoch.
    fn are_earlier_epochs_protected(&self) -> bool {
        let protected_index = self.get_two_copy_index().max(self.get_tail_index());
        self.leadership.as_ref().is_some_and(|leadership| protected_index >= leadership.epoch_start_index)
    }

    /// Builds the next append for the holder, which the caller must send. `entries` start at `next_index`, and need not
    /// be durable. They may be empty, to carry only the read round or the release.
    pub fn build_tail_append(&mut self, entries: Entries) -> Result<TailRequest, RequestError> {
        let (tail_id, replicated_index) = (self.get_own_tail_id(), self.get_replicated_index());
        let leadership = self.leadership.as_mut().ok_or(RequestError::NotLeader)?;
        let tail = leadership.tail.as_mut().ok_or(RequestError::NoHolder)?;
        let not_sendable = RequestError::EntriesNotSendable { next_index: tail.next_index };
        let previous = self.log.get_position(tail.next_index.get_previous()).ok_or(not_sendable)?;
        let previous_checksum = tail.get_checksum(previous.index).ok_or(not_sendable)?;
        let commit = self.log.get_position(self.commit_index).ok_or(not_sendable)?;
        let last = Entry::check_sequence(previous, &entries).ok().filter(|last| self.log.contains(*last));
        tail.next_index = last.ok_or(not_sendable)?.index.get_next();
        let mut checksum = previous_checksum;
        for entry in &entries {
            checksum = extend_checksum(checksum, entry);
            if tail.get_checksum(entry.index).is_none() {
                tail.checksums.push_back(checksum);
            }
        }
        tail.sent_read_round = leadership.reads.start_requested_round();
        if tail.release == Release::Due {
            tail.release = Release::Sent;
        }
        let append = TailAppend {
            holder_boot_id: tail.holder.boot_id,
            previous,
            previous_checksum,
            commit,
            peer_index: replicated_index.min(tail.base_index),
            time_mark_index: leadership.time_mark_index,
            read_round: tail.sent_read_round,
            is_released: tail.release == Release::Sent,
            entries,
        };
        Ok(TailRequest { tail_id, body: TailRequestBody::Append(append) })
    }

    /// Builds the request that extends the tail backwards by `entries`, which end at `base_index` (T6). The holder ignores
    /// it if it lacks space or has trimmed the tail. Otherwise `base_index` falls.
    pub fn build_tail_backfill(&self, entries: Entries) -> Result<TailRequest, RequestError> {
        let base_index = self.get_tail_writer().ok_or(RequestError::NoHolder)?.base_index;
        let previous_index = LogIndex(base_index.0.saturating_sub(entries.len() as u64));
        let ends_at_base = |previous: &LogPosition| {
            Entry::check_sequence(*previous, &entries)
                .is_ok_and(|last| last.index == base_index && self.log.contains(last))
        };
        let previous = self
            .log
            .get_position(previous_index)
            .filter(ends_at_base)
            .ok_or(RequestError::EntriesNotSendable { next_index: previous_index.get_next() })?;
        let body = TailRequestBody::Backfill { peer_index: self.get_replicated_index(), previous, entries };
        Ok(TailRequest { tail_id: self.get_own_tail_id(), body })
    }

    /// Builds the request that stores `entries` on the holder of the next epoch (T6). They must be committed.
    pub fn build_tail_prefill(&self, entries: Entries) -> Result<TailRequest, RequestError> {
        self.get_leadership()?;
        let next_index = entries.first().map_or(LogIndex(1), |entry| entry.index);
        let are_committed = |previous: &LogPosition| {
            Entry::check_sequence(*previous, &entries)
                .is_ok_and(|last| last.index <= self.commit_index && self.log.contains(last))
        };
        let previous = self.log.get_position(next_index.get_previous()).filter(are_committed);
        let previous = previous.ok_or(RequestError::EntriesNotSendable { next_index })?;
        Ok(TailRequest { tail_id: self.get_own_tail_id(), body: TailRequestBody::Prefill { previous, entries } })
    }

    /// Returns the end of the log of a tail epoch's leader, if it commits only after [`Self::handle_entries_probed`].
    pub fn get_unprobed_position(&self) -> Option<LogPosition> {
        let probed_index = self.get_tail_writer()?.probed_index;
        Some(self.log.get_last_position()).filter(|position| position.index > probed_index)
    }

    /// Reports that the witness has answered a probe that was sent after the append of the entry at `position` (T2).
    /// If the probe shows a new version of the store's identity, call [`Self::verify_fence`] first.
    pub fn handle_entries_probed(&mut self, context: &mut Context, position: LogPosition) {
        let handler = |replica: &mut Self, context: &mut Context| {
            let is_current_epoch = position.epoch == replica.get_epoch();
            if let Some(tail) = replica.get_tail_writer_mut().filter(|_| is_current_epoch) {
                tail.probed_index = tail.probed_index.max(position.index);
                replica.advance_leader_commit(context);
            }
        };
        if self.has_committed_alone() { handler(self, context) } else { self.process_input(context, handler) }
    }

    /// Makes a solo leader fence a new epoch with `context.holder`, or without a holder if that is `None` (T6).
    /// Does nothing if the current epoch has that holder, unless it has rejected the tail. Ignored by other roles.
    pub fn replace_holder(&mut self, context: &mut Context) {
        let is_rejected = self.get_tail_writer().is_some_and(|tail| tail.is_rejected);
        if is_rejected || self.get_holder() != context.holder {
            self.start_next_fence(context);
        }
    }

    /// Makes a leader whose fence has succeeded fence a new epoch. The entries that its peer has by then count as two copies
    /// (R7). Ignored in other states.
    pub fn renew_fence(&mut self, context: &mut Context) {
        if self.get_commit_mode() == Some(CommitMode::Solo) {
            self.start_next_fence(context);
        }
    }

    fn start_next_fence(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let is_solo = matches!(leadership.mode, CommitMode::Fencing | CommitMode::Solo);
        let is_changing_pair = leadership.move_phase.is_some() || leadership.promotes_learner_after_fence;
        if self.is_bypassing_peer() {
            self.process_input(context, Self::start_bypass_epoch);
        } else if is_solo && !is_changing_pair {
            self.process_input(context, |replica, context| replica.start_subterm(context, CommitMode::Fencing));
        }
    }

    /// Reports that messages to or from the holder on `node_id` may have been lost, so the replica repeats them. Call it
    /// for a new link before the next [`Self::build_tail_append`], and periodically for an awaited holder.
    pub fn resend_to_holder(&mut self, context: &mut Context, node_id: NodeId) {
        if let Some(tail) = self.get_tail_writer_mut().filter(|tail| tail.holder.replica_id.node_id == node_id) {
            tail.next_index = tail.durable_index.get_next();
            tail.sent_read_round = tail.confirmed_read_round;
            tail.release = tail.release.min(Release::Due);
        }
        if self.get_awaited_holder().is_some_and(|holder| holder.node_id == node_id) {
            self.request_tail_close(context);
        }
    }

    /// Handles a message of a holder. `sender` is the process at the other end of the link.
    pub fn handle_tail_reply(&mut self, context: &mut Context, sender: ProcessId, reply: TailReply) {
        let is_own_tail = reply.tail_id == self.get_own_tail_id()
            && self.get_holder().is_some_and(|holder| holder.replica_id == sender.replica_id);
        if let TailReplyBody::Acknowledge(acknowledgement) = reply.body
            && is_own_tail
            && self.has_committed_alone()
            && self.get_tail_writer().is_some_and(|tail| tail.only_moves_indexes(acknowledgement))
        {
            return self.handle_tail_acknowledgement(context, acknowledgement);
        }
        self.process_input(context, |replica, context| match reply.body {
            TailReplyBody::Closed(closed) => {
                replica.handle_closed_tail(context, sender.replica_id, reply.tail_id, *closed);
            }
            TailReplyBody::CloseRequested if replica.is_leader() => {}
            TailReplyBody::CloseRequested => {
                let request = Box::new(TailRequest::new_close_request(reply.tail_id));
                context.outputs.push(Output::SendToHolder { holder: sender.replica_id, request });
            }
            // The caller answers it, because only storage knows whether a repair needs the tail.
            TailReplyBody::DeletionQuery { .. } => {}
            TailReplyBody::Released { last_index, checksum } => {
                // With another checksum the process was reverted, and its log may lack committed entries.
                let is_released =
                    |tail: &TailWriter| tail.holder == sender && tail.get_checksum(last_index) == Some(checksum);
                replica.remove_former_tail(reply.tail_id, is_released);
                let tail =
                    replica.get_tail_writer().filter(|tail| is_own_tail && tail.release != Release::NotRequested);
                if tail.is_some_and(is_released) {
                    replica.start_subterm(context, CommitMode::Paired);
                }
            }
            _ if !is_own_tail => context.report_stale_message(),
            TailReplyBody::Acknowledge(acknowledgement) => {
                replica.handle_tail_acknowledgement(context, acknowledgement)
            }
            TailReplyBody::Rejected => {
                if replica.get_tail_writer_mut().is_some_and(|tail| !std::mem::replace(&mut tail.is_rejected, true)) {
                    context.outputs.push(Output::StatusChanged);
                }
            }
        });
    }

    /// Returns whether a tail epoch follows the log's last paired epoch.
    pub fn is_tail_bound(&self) -> bool {
        self.get_tail_binding().is_bound()
    }

    pub(super) fn get_tail_binding(&self) -> TailBinding {
        let start = self.log.get_last_epoch_start().filter(|start| start.generation == self.hard_state.generation);
        start.map_or(TailBinding::Unbound, |start| start.tail)
    }

    fn handle_tail_acknowledgement(&mut self, context: &mut Context, acknowledgement: TailAcknowledgement) {
        let TailAcknowledgement {
            base_index,
            durable_index,
            checksum,
            read_round,
            is_released,
            is_retained,
            is_delayed,
        } = acknowledgement;
        let Some(leadership) = &mut self.leadership else { return };
        let Some(tail) = leadership.tail.as_mut().filter(|tail| tail.durable_index <= durable_index) else {
            return context.report_stale_message();
        };
        if tail.get_checksum(durable_index) != Some(checksum) || (is_released && tail.release == Release::NotRequested)
        {
            return self.handle_memory_revert(context);
        }
        tail.checksums.drain(..(durable_index.0 - tail.durable_index.0) as usize);
        (tail.base_index, tail.durable_index) = (base_index, durable_index);
        tail.next_index = tail.next_index.max(durable_index.get_next());
        (tail.is_retained, tail.is_delayed) = (is_retained, is_delayed);
        let is_round_new = read_round > tail.confirmed_read_round && leadership.reads.has_started_round(read_round);
        if is_round_new {
            tail.confirmed_read_round = read_round;
        }
        self.advance_leader_commit(context);
        if is_released {
            self.start_subterm(context, CommitMode::Paired);
        } else if is_round_new {
            context.outputs.push(Output::ReadsConfirmed);
        }
    }

    /// Ends a tail epoch whose leader has found entries that it has forgotten.
    pub(super) fn handle_memory_revert(&mut self, context: &mut Context) {
        self.suspend(context);
        self.mark_rolled_back(context);
    }

    /// Starts a paired subterm with `peer` once no register can name an unreleased tail of this log (T7).
    pub(super) fn start_rejoin(&mut self, context: &mut Context, peer: ReplicaId) -> Result<(), RequestError> {
        let leadership = self.get_leadership()?;
        // After a release, this replica needs its peer's vote if it reboots.
        let voter = leadership
            .get_peer_progress()
            .filter(|progress| progress.is_verified && progress.durable_index >= leadership.epoch_start_index)
            .map(|progress| ProcessId { replica_id: peer, boot_id: progress.boot_id });
        if !self.are_former_tails_released() {
            voter.into_iter().for_each(|voter| self.request_releases(context, voter));
            return Err(RequestError::FenceInProgress);
        }
        match (self.get_tail_writer_mut(), voter) {
            (None, _) => self.start_subterm(context, CommitMode::Paired),
            (Some(_), None) => return Err(RequestError::FollowerNotReady { replica_id: peer }),
            (Some(tail), Some(voter)) => {
                tail.release = tail.release.max(Release::Due);
                if tail.is_rejected {
                    self.request_releases(context, voter);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the current epoch is solo and has committed, so that no further commit changes the status.
    fn has_committed_alone(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            leadership.mode == CommitMode::Solo
                && leadership.is_converged()
                && self.commit_index >= leadership.epoch_start_index
        })
    }

    pub(super) fn get_own_tail_id(&self) -> TailId {
        TailId { generation: self.hard_state.generation, epoch: self.get_epoch() }
    }

    pub(super) fn get_tail_writer(&self) -> Option<&TailWriter> {
        self.leadership.as_ref()?.tail.as_deref()
    }

    pub(super) fn get_tail_writer_mut(&mut self) -> Option<&mut TailWriter> {
        self.leadership.as_mut()?.tail.as_deref_mut()
    }
}
