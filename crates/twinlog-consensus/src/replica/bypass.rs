//! Bypass epochs, in which a holder commits in place of a slow peer that keeps following (B1 to B5).

use std::collections::VecDeque;

use super::Replica;
use crate::{
    CommitMode, Context, LogIndex, ReadRound, Register, RequestError, TailBinding, TailId, TailLocation, Verification,
};

/// The entries of a bypass epoch that wait for the peer's echo or for a probe (B2).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct AwaitedEchoes {
    /// Ascending read rounds, each with the last entry that was appended before its start.
    rounds: VecDeque<(u64, LogIndex)>,
}

impl Replica {
    /// Makes a leader start a bypass epoch with `context.holder` (B1). Idempotent.
    ///
    /// Only call it from format version 7. [`Self::pair_with`] ends the bypass when the peer is fast again, and
    /// [`Self::fence_peer`] when it has failed. A change of holder and a renewed fence continue it.
    pub fn bypass_peer(&mut self, context: &mut Context) -> Result<(), RequestError> {
        let leadership = self.get_leadership()?;
        if self.is_bypassing_peer() {
            return Ok(());
        }
        if leadership.handover.is_some() {
            return Err(RequestError::HandoverInProgress);
        }
        if !matches!(leadership.mode, CommitMode::Paired | CommitMode::Solo) {
            return Err(RequestError::FenceInProgress);
        }
        let replica_id = self.get_peer().ok_or(RequestError::NotPaired { group_state: self.get_group_state() })?;
        if !leadership.get_peer_progress().is_some_and(|progress| progress.is_verified) {
            return Err(RequestError::FollowerNotReady { replica_id });
        }
        context.holder.ok_or(RequestError::NoHolder)?;
        self.process_input(context, Self::start_bypass_epoch);
        Ok(())
    }

    /// Returns whether the replica leads a bypass epoch, whose fence may not have succeeded yet.
    pub fn is_bypassing_peer(&self) -> bool {
        self.get_tail_writer().is_some_and(|tail| tail.awaited_echoes.is_some())
    }

    /// Returns whether the peer of a bypass epoch has echoed `read_round`. The read then needs no call on the node's record.
    pub fn is_read_echoed(&self, read_round: ReadRound) -> bool {
        let is_echoed =
            self.leadership.as_ref().is_some_and(|leadership| leadership.reads.is_confirmed(read_round.round));
        is_echoed && read_round.term == self.hard_state.term && self.is_bypassing_peer()
    }

    /// Starts an ordinary solo epoch instead if there is no holder.
    pub(super) fn start_bypass_epoch(&mut self, context: &mut Context) {
        self.start_subterm_with_holder(context, CommitMode::Fencing, context.holder, true);
    }

    /// Returns the first entry of a bypass epoch while it lacks a flush of the leader or of the holder. The peer must not get
    /// it before, because it would then wait for a tail that does not exist (B5), and would refuse its vote to the leader.
    pub(super) fn find_withheld_bypass_start(&self) -> Option<LogIndex> {
        let (start_index, tail) = (self.leadership.as_ref()?.epoch_start_index, self.get_tail_writer()?);
        (self.is_bypassing_peer() && self.disk.durable_index.min(tail.durable_index) < start_index)
            .then_some(start_index)
    }

    /// Returns whether the fence must wait. Only the epoch's first entry lets the peer take over without consent (B4).
    pub(super) fn is_bypass_unknown_to_peer(&self) -> bool {
        self.is_bypassing_peer() && !self.get_peer().is_some_and(|peer| self.is_epoch_shared_with(peer))
    }

    /// Requests a read round whose echo covers the leader's log, if the epoch is a bypass epoch.
    #[inline]
    pub(super) fn request_echo(&mut self) {
        let Some(leadership) = self.leadership.as_deref_mut() else { return };
        let Some(tail) = leadership.tail.as_deref_mut() else { return };
        let Some(AwaitedEchoes { rounds }) = &mut tail.awaited_echoes else { return };
        let round = leadership.reads.request_round();
        // While the peer is silent, only probes shorten the queue.
        while rounds.pop_front_if(|(_, index)| *index <= tail.probed_index).is_some() {}
        rounds.pop_back_if(|(last_round, _)| *last_round == round);
        rounds.push_back((round, self.log.get_last_index()));
    }

    /// Counts the peer's echo of `echoed_round` as a probe for the entries that were appended before that round.
    pub(super) fn record_echo(&mut self, echoed_round: u64) {
        let Some(tail) = self.get_tail_writer_mut() else { return };
        let Some(AwaitedEchoes { rounds }) = &mut tail.awaited_echoes else { return };
        while let Some((_, index)) = rounds.pop_front_if(|(round, _)| *round <= echoed_round) {
            tail.probed_index = tail.probed_index.max(index);
        }
    }

    /// Counts the entries that the peer of a fenced bypass epoch has flushed as two copies (B3). An old copy of this disk is
    /// elected only after it has appended the tail, which has them too (T5).
    pub(super) fn raise_two_copy_limit(&mut self) {
        if self.is_bypassing_peer() && self.get_commit_mode() == Some(CommitMode::Solo) {
            let replicated_index = self.get_replicated_index();
            if let Some(limit) = self.leadership.as_mut().and_then(|leadership| leadership.two_copy_limit.as_mut()) {
                *limit = replicated_index.max(*limit);
            }
        }
    }

    /// Returns the tail of the log's last epoch, if that is a bypass epoch and this replica is its peer.
    pub(super) fn find_bypass_tail(&self) -> Option<TailLocation> {
        let TailBinding::Bypass { holder, peer } = self.get_tail_binding() else { return None };
        let tail_id = TailId { generation: self.hard_state.generation, epoch: self.log.get_last_position().epoch };
        (peer == self.get_replica_id()).then_some(TailLocation { tail_id, holder })
    }

    /// Returns whether this replica is the peer of the bypass epoch of `tail_id`, and its log has no later epoch.
    pub(super) fn is_bypassed_in(&self, tail_id: TailId) -> bool {
        self.find_bypass_tail().is_some_and(|tail| tail.tail_id == tail_id)
    }

    /// Returns the tail of a bypass epoch whose fence `register` lacks, if the admission test alone would elect this peer.
    /// The store may have been restored from before that fence, which no echo shows, so the peer appends the tail first (B5).
    pub(super) fn find_unregistered_tail(&self, register: &Register) -> Option<TailLocation> {
        let is_verified = self.hard_state.verification == Verification::Verified;
        self.find_bypass_tail().filter(|tail| is_verified && TailId::from_register(register) < tail.tail_id)
    }
}
