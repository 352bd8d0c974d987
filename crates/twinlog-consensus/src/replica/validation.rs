//! The invariants of one replica's state, and the halt of a replica that finds a defect.

use super::{Replica, leader::Leadership};
use crate::{CommitMode, Context, Defect, Output, Verification};

impl Replica {
    /// Halts the replica if an invariant is broken. Each change of status does this too, so call it periodically for
    /// a replica whose status does not change.
    pub fn check_invariants(&mut self, context: &mut Context) {
        self.halt_unless_valid(context, context.outputs.len());
    }

    /// Takes the replica out of its group until its process restarts. Its peer continues as if the replica had failed.
    pub fn halt(&mut self, context: &mut Context, defect: Defect) {
        if self.defect.is_none() {
            self.suspend(context);
            self.defect = Some(Box::new(defect));
            context.outputs.push(Output::StatusChanged);
        }
    }

    /// Returns why the replica has halted, if it has.
    pub fn get_defect(&self) -> Option<&Defect> {
        self.defect.as_deref()
    }

    /// If an invariant is broken, withdraws what the outputs from `first_output_index` would tell others, and halts.
    pub(super) fn halt_unless_valid(&mut self, context: &mut Context, first_output_index: usize) {
        if self.defect.is_some() {
            return;
        }
        let Err(invariant) = self.validate() else { return };
        let mut step_outputs = context.outputs.split_off(first_output_index);
        step_outputs.retain(|output| {
            !matches!(output, Output::Send { .. } | Output::CallRegister { .. } | Output::Committed { .. })
        });
        context.outputs.append(&mut step_outputs);
        self.halt(context, Defect::BrokenInvariant(invariant));
    }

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
            (self.is_in_move_epoch() == leadership.move_phase.is_some(), "exactly a move epoch has a move phase"),
            (
                self.get_tail_binding().get_holder() == self.get_holder().map(|holder| holder.replica_id),
                "the holder is that of the log",
            ),
            (is_paired || !leadership.is_register_paired, "a solo subterm is not reported as paired"),
            (is_paired || leadership.handover.is_none(), "only a paired leader transfers"),
        ])
    }
}

fn check_all<const COUNT: usize>(invariants: [(bool, &'static str); COUNT]) -> Result<(), &'static str> {
    invariants.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, description)| Err(description))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::*;

    /// Returns a replica whose commit index is beyond its empty log. No input produces that, so it sets the field.
    fn create_corrupt_replica() -> Replica {
        let create_id = |node| ReplicaId { node_id: NodeId(node), storage_id: StorageId(1) };
        let config = ReplicaConfig {
            process_id: ProcessId { replica_id: create_id(0), boot_id: BootId(1) },
            store_id: StoreId(1),
        };
        let hard_state = HardState::new_member(Pair::new(create_id(0), create_id(1)));
        let hard_state = HardState { verification: Verification::Verified, ..hard_state };
        Replica { commit_index: LogIndex(1), ..Replica::new(config, 1, hard_state, LogSummary::default()) }
    }

    #[test]
    fn broken_invariant_halts_the_replica_before_it_contacts_anyone() {
        let inputs: [fn(&mut Replica, &mut Context); 2] =
            [Replica::check_invariants, |replica, context| replica.campaign(context, PeerHealth::Failed)];
        for input in inputs {
            let (mut replica, mut outputs) = (create_corrupt_replica(), Vec::new());
            let now = MonotonicTime(0);
            input(
                &mut replica,
                &mut Context {
                    now,
                    witness_round_trip: Duration::ZERO,
                    random: 0,
                    holder: None,
                    outputs: &mut outputs,
                },
            );
            let expected = Defect::BrokenInvariant("the log holds every committed entry");
            assert_eq!(replica.get_status().blocked_reason, Some(BlockedReason::Halted(expected)));
            let is_expected = |output: &Output| match output {
                Output::Send { message, .. } => message.body == MessageBody::Unavailable,
                other => *other == Output::StatusChanged,
            };
            assert!(!outputs.is_empty() && outputs.iter().all(is_expected), "{outputs:?}");
        }
    }
}
