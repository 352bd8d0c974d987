//! The invariants of one replica's state.

use super::{Replica, leader::Leadership};
use crate::{CommitMode, Verification};

impl Replica {
    /// Checks the invariants of the replica's state, and returns the first that is broken.
    pub fn validate(&self) -> Result<(), &'static str> {
        let last = self.log.get_last_position();
        let is_active = self.is_leader() || self.campaign.is_some() || self.following.leader.is_some();
        let is_commit_durable = self.commit_index <= self.disk.durable_index || self.disk.is_installing_snapshot();
        check_all([
            (self.log.validate().is_ok(), "the log summary is well formed"),
            (last.epoch.term <= self.hard_state.term, "no entry has a term above the current term"),
            (self.log.get_compacted_index() <= self.commit_index, "only committed entries are compacted"),
            (self.commit_index <= last.index, "the log holds every committed entry"),
            (is_commit_durable, "committed entries are durable"),
            (self.disk.durable_index <= last.index, "the durable index is within the log"),
            (self.has_pending_writes() || self.disk.durable_index == last.index, "an idle disk holds the whole log"),
            (self.following.matched_index <= last.index, "the matched index is within the log"),
            (!(is_active && self.is_suspended()), "a stopped or recovering replica has no role"),
            (self.campaign.is_none() || self.may_campaign(), "only a member that is not old campaigns"),
        ])?;
        self.leadership.as_ref().map_or(Ok(()), |leadership| self.validate_leadership(leadership))
    }

    fn validate_leadership(&self, leadership: &Leadership) -> Result<(), &'static str> {
        let last = self.log.get_last_position();
        let is_paired = leadership.mode == CommitMode::Paired;
        let is_mode_logged = self
            .log
            .get_runs()
            .last()
            .is_some_and(|run| run.first_index == leadership.epoch_start_index && run.start.is_solo != is_paired);
        let is_progress_ordered =
            leadership.iterate_followers().filter_map(|follower| follower.progress.as_ref()).all(|progress| {
                progress.durable_index < progress.next_index && progress.next_index <= last.index.get_next()
            });
        check_all([
            (self.hard_state.verification == Verification::Verified, "a leader is verified"),
            (self.following.leader.is_none(), "a leader follows nobody"),
            (last.epoch.term == self.hard_state.term, "a leader's last entry has its term"),
            (is_mode_logged, "the commit mode matches the last epoch"),
            (self.get_peer() == leadership.peer.as_ref().map(|peer| peer.replica_id), "the peer is that of the log"),
            (is_progress_ordered, "each follower's indexes are ordered and within the log"),
            (leadership.mode != CommitMode::Solo || self.is_epoch_committed(), "a fence commits its epoch"),
            (is_paired || !leadership.is_register_paired, "a solo subterm is not reported as paired"),
            (is_paired || leadership.transfer.is_none(), "only a paired leader transfers"),
        ])
    }
}

fn check_all<const COUNT: usize>(invariants: [(bool, &'static str); COUNT]) -> Result<(), &'static str> {
    invariants.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, description)| Err(description))
}
